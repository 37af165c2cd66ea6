# The tests' broker lost messages that were in flight

**Found by** a model that ran the checks on a busy machine.

**How it showed.** `test_each_message_is_judged_once_through_kills` failed now and then.

**Cause.** Mosquitto's autosave counts no change for a message to a connected client, so a kill lost what it had acknowledged. The feed was not at fault.

**Fix.** The harness has the broker save before it is killed, and the test always leaves messages in flight. Another model than its author checked that it is as strict: it fails if the feed drops a message, begins a clean session, or judges a record twice. A feed that acknowledges too early passes it, and fails a new test.

**Cost.** None is known.

**Test.** `test_a_message_that_was_received_but_not_spooled_comes_again`.

**Attempts that failed.** None.
