# The feed fought itself for a client id

**Found by** a model testing the feed as its users would.

**How it showed.** A source with a `client_id` moved to a new topic, and another took the old one. After a restart, two connections had one id, and half of the messages were lost.

**Cause.** The moved source had a derived name. At the next start it did not find its session under the declared one, and added a twin. The first was then ended as a former session.

**Fix.** It finds its session under the derived name too. No former session is ended under a name that is in use.

**Test.** `test_a_restart_opens_no_second_connection_under_one_client_id`.
