# A station answered 500 when it decided a round while it listed the pending ones

**Found by** a test of a lone station, which failed once.

**How it showed.** `/api/pending` failed with a `KeyError`. The pager reads pending rounds through the same function.

**Cause.** `foreseen` took the same slice of the queue's forecast twice, once for the numbers and once for the verdicts. The
replica's thread appends to that list, so the second slice could hold a round that had no number.

**Fix and cost.** It reads one copy of the list. `tests/log/test_queue_readers.py` runs each change of the queue before each
line of the reader, and the reader before each line of each change. Two of its twelve cases failed before.
