# A large revision gave two homes to every sound gauge that was not being saved

**Found by** a model reading the fix for [an anchor that cannot be placed](unplaced-anchor-let-damage-clear.md), with which it came.

**How it showed.** Six other gauges got new zeros while a sound one went unsaved for 130 rounds. It later spiked and returned. It was raised again, and needed a reset.

**Cause.** A revision of more than k sensors took the crowds from every anchor of the channel, as it might have moved them.

**Fix and cost.** The last round before it is held against the first after. If they have the same crowds, the anchors go on. If not, as when the revision
comes with a download at another temperature, such a gauge still needs a reset.

**Test.** `test_a_sound_gauge_that_goes_unsaved_across_a_large_revision_keeps_its_one_home` and the test after it, in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
