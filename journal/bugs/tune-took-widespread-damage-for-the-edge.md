# `tune` took widespread damage for the healthy edge

**Found by** a model reading the project's records.

**How it showed.** With 12 of 400 gauges far out from the start, `tune` named none, and suggested a threshold above them.

**Cause.** The healthy edge was the height 1% of the way down the ranking, whatever lay there.

**Fix and cost.** If up to a fifth stand 3.5 times as high as the edge below them, that lower edge counts. The suggestions for
`steady`, `drift` and the built-in bridge are unchanged.

**Test.** `test_damage_that_many_have_from_the_start_is_not_taken_for_the_healthy_edge` in `tests/site/test_tune.py`.

**Still open.** Slight damage that was there from the start reads like the far end of a healthy tail, and no rule on
unlabelled readings can name the one without the other: `test_slight_damage_from_the_start_is_named`.
That test's gauge stands 3.6 times as high as the eleventh, and 1.8 times as high as the second. Of 300 seeded healthy channels
of 400 normally spread gauges, 29 have one that stands out at least as far by both measures.
