# A sound gauge can keep its alarm if it was first listed under a load or a fast change of temperature

**Found by** the property test of the alarms.

**How it showed.** In about 1 in 100 seeds of `WideSite`, a sound gauge stands, and asks for a reset. In fewer, its repair raises it again.

**Cause.** Until its neighbours are watched, only the bands tell the shift, and they can be over 1.5 d off. Neighbours that are first heard under a load are off by that load.

**Why it is open.** More slack would clear real damage.

**Test.** `test_a_sound_gauge_that_an_outage_lists_while_it_cools_fast_clears` and the next two, in `tests/alarms/test_proof.py`, are expected to fail.

**Attempts that failed.** Moving the earlier value by the mean of its crowd's edges mended most such seeds, but not those in which the shift goes wrong after the listing.
To go by the anchor where home is unknown cleared hangers that had failed alike unseen.
In 238feaa a gauge was also back at its anchor, if its neighbours were at theirs. That left 2 seeds in 600, but [cleared real damage](return-of-neighbours-cleared-damage.md), and was undone.

**Closed** by [the latch](../latched-alarms.md). No rule guesses a sensor's home any more: an unlisted alarm stays active, shows its values, and awaits a reset.
