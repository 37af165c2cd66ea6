# A crashed broker lost records, and nothing told

**Found by** a model that checked the code against its libraries' manuals.

**How it showed.** Five queued records were gone after Mosquitto was killed while the feed was down.

**Cause.** Mosquitto saves only now and then. The feed noticed a lost session only if it had been running.

**Fix.** The spool records each session. The feed also warns of a broken connection, and of records that are missing from its absence. It cannot get them back.

**Cost.** A broker's clean restart gives the warning too.

**Test.** `test_a_broker_that_forgot_the_session_while_the_feed_was_down_is_named`, `test_a_gap_in_what_a_broker_kept_for_the_feed_is_named`.

**Attempts that failed.** None.
