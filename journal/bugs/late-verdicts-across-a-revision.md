# Late verdicts from before a revision hid growth

**Found by** a model testing the paging on running clusters.

| how it showed | cause | fix |
|---|---|---|
| While any logger was late after a revision, an outlier grew tenfold without a page | Its terms followed each verdict's revision, back and forth, and each change emptied its trail | The terms only go forward, with the trail. An older listing is converted to them |
| Afterwards it had to grow ten times as far to rise again | Each change added the revision's effect to its size anew | The same |
| A backlog's growth beyond a limit did not page after a new zero | Its values were compared with one under the new zero | That value is converted to the verdict's revision |

**Attempts that failed.** In a new unit a sensor first grew from its limit, so a late logger paged every ten rounds. The limits of the two units now stand for each other.

**Test.** `test_late_verdicts_under_an_earlier_revision_hide_no_growth` and `test_growth_beyond_a_limit_in_a_backlog_is_judged_under_its_own_revision`.
