# One legal MQTT 5 message stopped the feed for good

**Found by** a model that checked the code against its libraries' manuals.

**How it showed.** A byte-order mark in a user property broke the connection at each attempt.

**Cause.** The client refuses that property, so the message was never acknowledged.

**Fix.** The feed then resumes its session by MQTT 3.1.1, which carries no properties, until the broker has been quiet for 3 s.

**Cost.** Meanwhile a burst is bounded by the broker's queue.

**Test.** `test_a_property_that_the_client_refuses_stops_no_message`.

**Attempts that failed.** None.
