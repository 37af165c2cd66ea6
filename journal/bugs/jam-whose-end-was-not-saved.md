# A gauge whose last saved value was from a jam has two homes

**Found by** a model testing the fix for [a jam](jam-gave-two-homes.md).

**How it shows.** A jam loads half the deck for five rounds. An hour later 30 gauges spike and return. Two that would clear without the jam need a reset.

**Cause.** They and their neighbours were saved in the jam, but not as it ended. A leap is taken for a load's only if that was under 120 rounds ago, and the
neighbours have values in the very round of the first listing, before any is watched.

**Test.** `test_a_shared_move_whose_end_was_not_saved_leaves_one_home_if_its_neighbours_are_back`, in `tests/alarms/test_proof.py`, is expected to fail.

**An attempt that failed.** In c7644c6 an anchor remembered which neighbours were away with it, and their return showed a load. But the anchor itself can be
from a jam. Their return is then a second jam, and [a damaged gauge's alarm cleared](return-of-neighbours-cleared-damage.md). It was undone.

**Closed** by [the latch](../latched-alarms.md). No rule guesses a sensor's home any more: an unlisted alarm stays active, shows its values, and awaits a reset.
