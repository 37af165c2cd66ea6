# An alarm that a mistaken revision ends does not return

**Found by** a model testing the stations.

**How it shows.** A slack hanger is hidden among the deck. A new zero, or a threshold that puts it within 1.5 d of home, is undone after the alarm has cleared. None rises again.
If it had a slight new zero while it was still listed, a later mistake clears it even if that is undone within four rounds.

**Cause.** Nothing is kept of an alarm that has cleared. For an active one, `_undo` compares only with the revision of its first listing.

**Test.** `test_a_hidden_alarm_that_a_mistaken_revision_has_ended_is_back_once_that_is_undone` and `test_a_zero_that_is_undone_ends_no_alarm_that_has_outlasted_an_earlier_one`, in `tests/alarms/test_many_revisions.py`, are expected to fail.

**Attempts that failed.** None was made. Left to try: keep such a home as that of a retired sensor is kept, and compare with every revision under which a listing confirmed the alarm.

**Closed** by [the latch](../latched-alarms.md). No rule guesses a sensor's home any more: an unlisted alarm stays active, shows its values, and awaits a reset.
