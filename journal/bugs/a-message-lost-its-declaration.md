# A message lost its declaration

**Found by** a model testing the feed.

**How it showed.** After a source got a new topic, the messages that had waited under the old one were read as undeclared: two hours early, and as another sensor's. So was every message of a `$share/` topic. The held lines of a removed source were read by guess.

**Cause.** The feed looked a message's source up by the present topics, when it read the message.

**Fix.** Each session keeps its sources' names, and each piece is stamped with its own as it arrives. A shared subscription is matched without its group. [The design](../whose-record-it-is.md) has the rule.

**Cost.** What came for a source that has been removed is held, and no longer read.

**Test.** `tests/feed/test_claims.py`.
