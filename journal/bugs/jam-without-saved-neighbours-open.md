# A jam still gives a sound gauge two homes (open)

**Found by** a model testing the fix for [a jam](jam-gave-two-homes.md). It is what remains of that bug.

**How it shows.** A jam loads half the deck for five rounds. An hour later 30 gauges spike and return. Two that would clear without the jam need a reset.

**Cause.** Neighbours with no saved value count as not having moved. The test shows this; that it is the cause for those two gauges is likely, but was not shown.

**Why it is open.** Without their values, a hanger that was mended for five rounds reads the same. To take it for a load would clear that one's alarm at its damage.

**Test.** `test_a_jam_leaves_one_home_though_no_neighbour_was_saved`, in `tests/alarms/test_proof.py`, is expected to fail.

**Attempts that failed.** None was built.
