# New zeros for the other gauges cleared a slack hanger's alarm

**Found by** a model that added large revisions to the alarms' seeded sites.

**How it showed.** All sound gauges of a channel with one crowd got new zeros, while a hanger was in alarm. It went slack, and so read like them. Its alarm cleared.

**Cause.** Home moved with the only crowd, also where a revision had moved that.

**Fix and cost.** Once more than k of its channel have had [any new zero](small-new-zeros-moved-home.md) since the listing, in any number of revisions, only temperature since then moves home.

**Test.** `test_home_does_not_follow_the_only_crowd_where_new_zeros_move_that`, and the next, in `tests/alarms/test_proof.py`.

**An attempt that failed.** The first fix looked at one revision, and asked whether it moved most. A model testing it cleared the alarm with zeros that came a third at a time.
