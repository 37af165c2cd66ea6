# A gauge that never moved stayed in alarm after an outage of others

**Found by** a model testing the alarms.

**How it showed.** Those that read nearest to the highest gauge were out for 12 rounds. It was rightly raised, and then never cleared.

**Cause.** It was taken to have crept out of its crowd, so home began at its distance from it. That was up to 2 d from the only value that it ever had.

**Fix and cost.** Home begins within d of the earlier value, as it was no outlier there. If the sensors that have just gone missing can explain the listing, home begins at that value. A gauge that did creep out as they went counts as back up to d sooner.

**Test.** `test_a_gauge_that_never_moved_clears_when_those_that_read_like_it_are_back`, and the seeds of `WideSite`, in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
