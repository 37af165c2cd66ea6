# A reset declared a value right that nobody had seen

**Found by** a model testing the stations.

**How it showed.** An operator saw a mended hanger's value. It went slack again before the reset came, with that list's `round`. The alarm cleared.

**Cause.** Only an alarm that was raised again refused a late action, and a move that is smaller than its size raises none.

**Fix and cost.** A home notes the round in which its value left, by over 1.5 d, the place where it had come to rest. A reset that saw only earlier rounds gets 409.
A gauge that leaps in every round is hard to reset. Resets after rounds of version 4 are taken as before.

**Test.** `test_a_reset_declares_no_value_right_that_its_operator_has_not_seen`, in `tests/alarms/test_many_revisions.py`. No attempt failed.
