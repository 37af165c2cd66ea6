# Blips that a stuck station had passed over added up

**Found by** a model testing [the fallback](../paging-without-the-index.md).

**How it showed.** The index was stuck amid a backlog. Two blips of two readings, half an hour apart, paged as one outlier, which stayed until it was reset.

**Cause.** The verdicts that the fallback had passed over were judged oldest first. The rest of the gap was still unknown then, so the first blip joined the count of the one after the gap.

**Fix.** They are judged newest first. Each verdict then adjoins those whose counts it joins.

**Cost.** Of two overloads in one gap, the later pages first.

**Still open.** The listings just before a gap are forgotten, and are not judged again. So damage of under twice `on_rounds` readings that a gap cuts in two pages only once the index runs again.
The new seeded test found that in 2 of 12 seeds with damage of three readings. `test_brief_damage_pages_though_it_passes_over_the_last_of_it` is expected to fail.

**Tests.** `test_a_blip_that_it_had_passed_over_does_not_add_to_one_in_its_last_sample` and `test_what_it_had_passed_over_pages_five_rounds_of_damage_and_no_blips`.
