# An outage that regrouped the crowds cleared a slack hanger's alarm

**Found by** a model testing the alarms.

**How it showed.** One outage took the hangers and split the deck's crowd. The hanger's home moved to the deck's upper half.

**Cause.** Crowds were paired by rank whenever there were as many as before.

**Fix and cost.** Crowds that share no common move are not paired if sensors have come or gone, or if one has another's width or place. The alarm then stands.
Nor does a crowd carry off the home of a sensor that has stayed, unless that is proved an outlier (`UnseenSite` 40086).

**Test.** `test_an_outage_that_takes_one_crowd_and_splits_another_moves_no_home` in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
