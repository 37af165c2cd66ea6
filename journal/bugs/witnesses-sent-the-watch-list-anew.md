# Witnesses took a small bridge past a fifth of raw

**Found by** a test of snapshots, after the new rule for `back`.

**How it showed.** One round of a bridge of 500 took 20.2% of raw, where it had taken 19.4%.

**Cause.** Witnesses were pressing, so they could send the watch list anew by themselves.

**Fix and cost.** They go with the next list, which any of the five worst alarms sends at once. That round takes 19.6%. A lesser alarm in a further channel may get its witnesses too late to be called `back`. A round of another seed, before the snapshot, still rose from 15.4% to 20.3%, which is not traced. In the end witnesses were [taken off the mesh](../value-is-back.md#witnesses-were-taken-off-the-mesh).

**Test.** `test_a_snapshot_keeps_a_small_bridge_under_a_fifth_of_raw`.
