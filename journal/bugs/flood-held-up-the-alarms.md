# A flood of outliers kept the alarms from being served

**Found by** a model that followed a tester's lead.

**How it showed.** A cluster had 5,998 outliers and two dead gauges. On a busy machine `/api/alarms` answered 503 to between a ninth and all of the requests in each round.
No round was lost. Without dead gauges it did so only in the first two rounds.

**Cause.** A missing reading makes each listing need a proof, and each proof went through all saved values.

**Fix and cost.** The values are sorted once. A round of the rules went from 8 to 14 s to under 1 s, and no request was refused. No event changes.

**Test.** `test_the_proofs_of_a_flood_grow_with_its_outliers_and_not_with_their_square`, in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
