# A backlog raised false outlier alarms

**Found by** a model testing [the fallback](../paging-without-the-index.md), on the day that it was written.

**How it showed.** A feed's backlog of 10,000 rounds put the index 4 s behind. Blips of two readings paged 54 of 60 gauges, and the log adopted those pages as latched alarms.

**Cause.** The fallback kept the newest six verdicts of each slice. To the rules a verdict that never came is unknown, and changes no count. So blips from different minutes added up.

**Fix.** Wherever the fallback passes over verdicts, it breaks the counts of outliers, limits and absences. A gap among late verdicts spares the last rounds, or a flood of them would silence live damage.
After a gap, it judges `on_rounds` rounds in a row before it skips again. Otherwise slow verdicts would never complete a count.

**Not built.** Counting the gap as sound readings would end the spells of known damage, which would then page again.

**Cost.** Absences, and gauges that read seldom, wait for the index amid a backlog. If the index is stuck too, the verdicts that were passed over are judged as late ones, and [a blip among those once added to one in the last sample](passed-over-blips-added-up.md).

**Test.** `test_blips_on_either_side_of_what_it_passes_over_do_not_add_up` and `test_lasting_damage_pages_though_rounds_keep_coming_faster_than_they_are_judged`.
