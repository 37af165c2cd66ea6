# A leader with an edited folder saved a refusal that no station could read

**Found by.** A model testing the stations.

**How it showed.** The leader's folder had fewer channels than the log's site, and it saved a round that nobody had
decided. From then on `/api/rounds` gave 500 at every station, and `export` crashed.

**Cause.** Such a refusal was made with the folder's counts of sensors and channels.

**Fix.** It lists neither, and readers take both from the round's revision, also for the records that logs already hold.

**Test.** `test_a_refusal_that_was_saved_with_the_counts_of_another_folder_is_served` in `tests/web/test_rounds.py`, and
the choice among pending rounds in `tests/log/test_pair.py`.
