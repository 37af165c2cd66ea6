# A jam still gives a sound gauge two homes

**Found by** a model testing the fix for [a jam](jam-gave-two-homes.md). It is what remains of that bug, and of [another](jam-whose-end-was-not-saved.md).

**How it shows.** A gauge is saved through a jam of five rounds, and none of its neighbours is. It later spikes and returns, and needs a reset.

**Cause.** Neighbours with no saved value count as not having moved.

**Why it is open.** Without their values, a hanger that was mended for five rounds reads the same. To take it for a load would clear that one's alarm at its damage.

**Test.** `test_a_jam_leaves_one_home_though_no_neighbour_was_saved`, in `tests/alarms/test_proof.py`, is expected to fail.

**Attempts that failed.** None was built.

**Closed** by [the latch](../latched-alarms.md). No rule guesses a sensor's home any more: an unlisted alarm stays active, shows its values, and awaits a reset.
