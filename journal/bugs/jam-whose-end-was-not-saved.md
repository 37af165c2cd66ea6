# A gauge whose last saved value was from a jam had two homes

**Found by** a model testing the fix for [a jam](jam-gave-two-homes.md).

**How it showed.** A jam loaded half the deck for five rounds. An hour later 30 gauges spiked and returned. Two that would clear without the jam needed a reset.

**Cause.** They and their neighbours were saved in the jam, but not as it ended. A leap was taken for a load's only if that was under 120 rounds ago, and the
neighbours had values in the very round of the first listing, before any is watched.

**Fix and cost.** An anchor remembers which neighbours were away with it. Its alarm stands until most of them are seen to be back. There is no cost.

**Test.** `test_a_shared_move_whose_end_was_not_saved_leaves_one_home_if_its_neighbours_are_back`, in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
