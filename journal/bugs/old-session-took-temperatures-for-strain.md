# After a topic was changed, queued temperatures were judged as strain

**Found by** a model that tried to break the feed's redesign.

**How it showed.** Five rounds were saved with a temperature as their strain.

**Cause.** The session that is emptied did not leave a narrower topic's messages to that topic.

**Fix.** It does, like any other. It has no known cost, and no attempt failed.

**Test.** `test_an_old_session_leaves_the_temperatures_to_their_own`.
