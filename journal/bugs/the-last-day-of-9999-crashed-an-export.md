# A period that ended on 31 December 9999 crashed the client

**Found by.** A model trying the ends of a period.

**How it showed.** Asking a station for the archive or the exceedances up to that day raised `OverflowError`.

**Cause.** A period's end is not included, so it lay in the year 10000, which cannot be spelt.

**Fix.** One function spells every period, and leaves such an end open.

**Test.** `test_a_period_may_end_with_the_calendar`.
