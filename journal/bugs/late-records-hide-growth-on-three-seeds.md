# Late records can hide an outlier's growth

**Found by** three of 2,000 fresh seeds of `benchmarks.late_alarms`: 4600314, 4600486 and 4601629.

**How it showed.** "S12 grew to 5950 by tick 182, and no rise showed as much." The same records give that rise when they come in time.

**Cause.** It is not known, and no fix has been tried. On 4600314, a page for records out of order showed 2,750 at a distance of 2,547, where the last timely one showed 1,550. The move to 5,950 then raised nothing. On the other two, the timely rise shows a value that lasted one record, -950 or 20,600. That record first came in an uncertain listing, among false ones that fuller verdicts overruled.

**Test.** `test_growth_that_rises_in_time_is_shown_though_records_come_late` is marked as a known issue, with a case for each seed.

**A later trace** suggests three causes, none of them confirmed.

- 4600314: the alarm is reset before earlier records arrive, which probably drops its trail. `risen_at` stays at 2547, where the timely run has 1550.
- 4600486: the reading first comes as an uncertain listing, and has left the trail when the certain one comes.
- 4601629: the reading lies among false listings that are later overruled, and its score stays at 4 of 10. This is the worst: a distance of 19,992 goes unshown after a page of 397.
