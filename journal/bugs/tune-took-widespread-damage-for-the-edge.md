# `tune` took widespread damage for the healthy edge

**Found by** a model reading the project's records.

**How it showed.** With 12 of 400 gauges far out from the start, `tune` named none, and suggested a threshold above them.

**Cause.** The healthy edge was the height 1% of the way down the ranking, whatever lay there.

**Fix and cost.** If up to a fifth stand 3.5 times as high as the edge below them, that lower edge counts. The suggestions for
`steady`, `drift` and the built-in bridge are unchanged.

**Test.** `test_damage_that_many_have_from_the_start_is_not_taken_for_the_healthy_edge` in `tests/tuning/test_tune.py`.

**Still open, and beyond any fix.** Slight damage that was there from the start reads like the far end of a healthy tail:
`test_slight_damage_from_the_start_is_named`. Its gauge reads -340 in every round. A healthy gauge that rests at -340 gives the same file,
and that is 2.8 standard deviations from the middle, which two of 400 normally spread gauges pass. So any rule that names the one names the other,
and suggests a threshold that keeps it in alarm. Only a reading from before the damage could tell them apart.

The present rule already leans that way. Of 300 seeded healthy channels of 400 gauges, it names a gauge in 3 with the test's triangular spread,
and in 118 with a normal one. In 7 and 126 of them a gauge stands 3.5 times as high as the eleventh, as the test's does.

A lower fence was tried. At 3.25 it names the test's gauge, and a sound one in 6 and 154 of 300 such channels, against 3 and 121 at 3.5.
At 3 those are 21 and 183. That trades one wrong answer for another, so it was not kept.
