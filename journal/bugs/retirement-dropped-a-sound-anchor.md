# A hanger that was retired while sound, and put back slack, had its home at the damage

**Found by** a model testing the alarms across revisions.

**How it showed.** It came back with its old zero, and read like the deck. A later alarm cleared there.

**Cause.** Only a sensor that was retired in alarm kept its anchor.

**Fix and cost.** Every retired sensor keeps it, for as long as any other. One that is mounted anew, and reads otherwise, needs a new `zero`, or its next alarm needs a reset.

**Test.** `test_a_hanger_that_is_retired_while_it_is_sound_keeps_its_anchor_with_its_zero`, in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
