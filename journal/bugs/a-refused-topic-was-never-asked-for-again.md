# A refused topic was never asked for again

**Found by** a model testing the feed against the forms of public brokers.

**How it showed.** A broker refused the subscription for a moment. The feed stayed connected without one, and the broker kept no message for it.

**Cause.** The feed subscribed only when it connected.

**Fix.** It asks again every two seconds, as it does after a refused connection.

**Test.** `test_a_topic_that_the_broker_has_refused_is_asked_for_again`.
