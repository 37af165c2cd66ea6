# New zeros for the other gauges cleared a slack hanger's alarm

**Found by** a model that added large revisions to the alarms' seeded sites.

**How it showed.** All sound gauges of a channel with one crowd got new zeros, while a hanger was in alarm. It went slack, and so read like them. Its alarm cleared.

**Cause.** Home moved with the only crowd, also where a revision had moved that.

**Fix and cost.** Once new zeros displace most of a channel, only temperature since then moves home. There is no cost.

**Test.** `test_home_does_not_follow_the_only_crowd_where_new_zeros_move_that`, in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
