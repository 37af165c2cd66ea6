# A new resolution gave a sensor that was put back a wrong severity, or a false alarm

**Found by** a model testing the fix for [a sensor that is put back](put-back-without-its-alarm.md), with which it came.

**How it showed.** `resolution` changed while a sensor was retired. Still slack, it got severity 1 or 7 in place of 4. Mended, it got an alarm that needed a reset.

**Cause.** Its last distance stayed in the old steps, and its anchor was dropped.

**Fix and cost.** Both are converted when it is put back. There is no cost.

**Test.** `test_a_new_resolution_while_it_is_retired_changes_nothing`, in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
