# A station that lagged denied confirmed works and revisions, and ended lists early

**Found by.** A model testing the stations.

**How it showed.** Just after a cut had healed, a station answered 404 for works and a revision that the leader had
confirmed. A cut-off one gave an empty page of rounds, which says that there are no more.

**Cause.** The poll before a denial counted only rounds. Lists and sensors' names made no poll.

**Fix.** The poll waits for notes too, and precedes an empty page and an unknown name. The cost: an empty page takes a
round trip between stations, and one that is alone of three answers 503 there, so `export` must read its folder.

**Test.** `test_a_poll_ends_only_once_the_notes_that_were_confirmed_elsewhere_have_come` in `tests/log/test_pair.py`,
and `tests/web/test_periods.py`.
