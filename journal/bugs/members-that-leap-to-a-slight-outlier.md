# Members that leapt to a slight outlier paged nobody

**Found by** a model comparing the tests of 0.5.0 with those of 0.4.1.

**How it showed.** A hanger lay 1.5 d low, paged, and was acknowledged. Five more leapt to its value. Its spell ended, and nobody was paged. 0.4.1 had paged.

**Cause.** Only the end of a spell of 2 d paged. The test that demanded more had had its value moved from 5700 to 5550.

**Fix.** The end of a slighter spell pages if the others have come to the sensor, and not it to them. Take any `on_rounds` listings of the spell, and subtract from their least distance
how far the value has swung since. What is left must be d/8 over the threshold, or d/2 over the present distance if that is known. The rule waits for the first value after the spell.
Listings from before a revision that changes distances do not count, so a new zero ends a slight spell in silence.

**The margins** were chosen on 240 seeds of `python -m benchmarks.weathered_pages`. Its damage lies 1.1 to 2 d from the built-in bridge's hangers, under their own traffic and weather.
Its mesh never knows an unlisted sensor's distance.

| what is left must be | feed, missed of 40 | mesh, missed of 40 | further pages of 258 sound alarms |
|---|---|---|---|
| (0.5.0) | 38 | 38 | 211 |
| d/8 over the threshold | 15 | 10 | 211 |
| d/2 over the distance, or else the threshold | 5 | 29 | 211 |
| d/4 over the distance, or else the threshold | 2 | 20 | 216 |
| At the threshold, or d/4 over the distance | 1 | 7 | 218 |
| **d/8 over the threshold, or d/2 over the distance** | **5** | **10** | **211** |

"Page if the value stands and most of the channel has not moved" was not built. It misses the case in which all the others fail alike, which the old test has.

**Before and after,** on 480 fresh seeds from 6000. This includes [the rule for a growing distance](growing-distance-paged-nobody.md).

| | feed, 0.5.0 | feed, now | mesh, 0.5.0 | mesh, now |
|---|---|---|---|---|
| It takes none of a load: missed of 40 | 40 | 0 | 40 | 0 |
| Twelve leap to it: missed of 40 | 39 | 4 | 39 | 12 |
| Twelve creep to it: missed of 40 | 37 | 4 | 38 | 15 |
| Further pages of 40 unchanged and 40 mended hangers | 0 | 0 | 2 | 2 |
| Further pages of some 270 sound gauges under a tight threshold | 245 | 245 | 278 | 278 |

**What stays open.** An outlier that lay beyond d by no more than its own noise gives the verdicts of a sound gauge at its channel's edge.
`test_members_that_leap_to_an_outlier_at_the_very_threshold_raise_an_alarm` is expected to fail.

**Tests.** `test_members_that_fail_to_where_an_alarmed_one_reads_raise_an_alarm` and `test_members_that_snap_just_after_an_alarmed_one_page_though_it_has_moved` have their old value again.
`test_members_that_creep_to_a_slightly_damaged_one_raise_an_alarm`, which failed in 0.4.1 too, now passes. `test_members_that_leap_to_a_slight_outlier_raise_its_alarm_again` is of a feed.

**A real mesh does better than that model.** The expected failure and the benchmark withhold every unlisted sensor's distance. A real conductor names the place of a recent outlier, and so has it.
With 50, 600 and 6,000 sensors, and with five members or a fifth of them leaping to an outlier at 1.025 d, all 24 cases paged. In `python -m benchmarks.crowd_pages 100 72`, a mesh and a feed each missed 2 of 24.
So no rule was changed. `test_a_mesh_pages_members_that_leap_to_an_outlier_at_the_very_threshold` holds that, and the expected failure stands for a round that only bounds the distance.
