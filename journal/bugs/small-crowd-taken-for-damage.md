# A small sound crowd was taken for damage

**Found by** a model testing the alarms.

**How it showed.** Two of a group of seven were listed in round 0. When they settled, the other five were raised as hiders.

**Cause.** Without the two, the group was no crowd, so the channel seemed to have only one.

**Fix and cost.** A group counts as a crowd by all its members, unless all are outliers in alarm. Otherwise eight scattered hangers,
all listed from round 0, took the deck for their home, and one cleared there when it went slack.

**Test.** `test_a_small_crowd_with_outliers_at_its_edges_is_not_taken_for_damage` in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
