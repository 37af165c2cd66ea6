# The rule for cascades keeps sound gauges in alarm

**Found by** a model testing the stations.

**How it shows.** An alarm stands until a reset in three cases, which cleared before [that rule](cascade-cleared-every-alarm.md). A load on all others is there from round 0.
A jam reaches one gauge four rounds early, and eases over ten. A gauge is mended while unplugged, as all cool by about the size of its damage.

**Cause.** Home seems to leap to a gauge whose value stays. Only a leap of the gauge ends that doubt, and all that home moves between two of its values counts as one leap.

**Test.** `test_a_sound_gauge_clears_after_any_load` and `test_a_gauge_that_is_mended_unheard_clears_though_all_have_cooled_by_as_much`, in `tests/alarms/test_cascade.py`, are expected to fail.

**Attempts that failed.** [Sparing a gauge whose crowd comes back](share-of-a-load-kept-an-alarm.md) mends none of these. Nothing else was tried, as each has the readings of real damage:
a cascade to a gauge that was slack from the start, a cascade and then a change of temperature, and a slow cascade to a gauge that is unheard. The rule stays, since a false clear is worse.

**Closed** by [the latch](../latched-alarms.md). No rule guesses a sensor's home any more: an unlisted alarm stays active, shows its values, and awaits a reset.
