# A new unit ended the case against a retired hanger

**Found by** a model testing the alarms across revisions.

**How it showed.** Its channel went to another unit while it was retired. It was put back slack, with its old zero in the new unit. No alarm rose.

**Cause.** The two zeros were compared as bare numbers. The promise check did the same.

**Fix and cost.** The old zero is converted with each revision. There is no cost.

**Test.** `test_a_zero_that_is_converted_with_the_unit_is_the_one_that_it_had`, in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
