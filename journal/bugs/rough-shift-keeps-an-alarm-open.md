# A sound gauge can keep its alarm if it was first listed under a load or a fast change of temperature

**Found by** the property test of the alarms.

**How it showed.** In one of 600 seeds of `WideSite`, a sound gauge stands, and asks for a reset. In another, its repair raises it again.

**Cause.** Until its neighbours are watched, only the bands tell the shift, and they can be over 1.5 d off. Neighbours that are first heard under a load are off by that load.

**What was mended.** A gauge whose home is its own earlier value is also back if it lies within d of its anchor, and most of its neighbours lie likewise by theirs.
That needs no shift. Its tests are `test_a_sound_gauge_that_an_outage_lists_while_it_cools_fast_clears` and the next. Nothing changed on saved rounds of `steady` and `drift`.

**Why it is open.** More slack would clear real damage.

**Test.** `test_a_rough_shift_neither_keeps_a_sound_gauge_in_alarm_nor_raises_it_again`, in `tests/alarms/test_proof.py`, is expected to fail.

**Attempts that failed.** Moving the earlier value by the mean of its crowd's edges mended most such seeds, but not those in which the shift goes wrong after the listing.
To go by the anchor where home is unknown cleared hangers that had failed alike unseen.
