# An acknowledgement covered a late rise that nobody saw

**Found by** a model testing the paging.

**How it showed.** A late verdict raised an alarm again just after the list was read, and an acknowledgement with that list's round got
200.

**Cause.** The rise bore the last round's number, which the operator had seen.

**Fix.** A latch records the note too, and every action takes the list's `notes`.

**Cost.** A client that sends only `round` is refused until the next round.

**Test.** `test_no_action_covers_a_late_rise_that_its_operator_has_not_seen`.
