# An old excuse cleared a hanger that had since gone slack

**Found by** a model testing the alarms.

**How it showed.** A hanger was excused after one outage, and went slack in the next. Temperature lifted it to its old value, and it cleared.

**Cause.** The place for which it was excused outlasted its move.

**Fix and cost.** An excuse or a reset ends when the sensor leaves that place.

**Test.** `test_an_excuse_does_not_outlast_a_move` in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
