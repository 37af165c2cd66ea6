# A changed topic abandoned its queue at the broker

**Found by** a model reviewing the code.

**How it showed.** By reading: records that were published during that restart were lost, and the broker queued for the old session for ever.

**Cause.** Each topic has its own session, and nothing remembered the old ones.

**Fix.** The spool does. Once the new topics are subscribed, an old session at the same broker is emptied and ended.

**Cost.** None is known.

**Test.** `test_the_queue_of_a_topic_that_is_no_longer_given_is_emptied_and_ended`.

**Attempts that failed.** None.
