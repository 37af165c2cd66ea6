# Shelves and works of 0.2.0 moved when the interval changed

**Found by.** A model testing the upgrade.

**How it showed.** A shelf ended in round 7 in place of 26, so events swapped numbers. It took numbered rounds with an
`interval_seconds`, which 0.2.0 ignored, or a later download with another interval.

**Cause.** Those actions saved no step between rounds, and were given today's interval.

**Fix and cost.** They go by the times of the rounds before them, and on numbered rounds by `round_seconds`. An action in a dated log's first two
rounds has no such times, and still goes by the file.

**Test.** `test_an_earlier_versions_action_keeps_its_step_whatever_interval_the_file_now_has`.

A model testing the upgrade found the same where dated rounds were followed by a file without dates. Steps other than `round_seconds`
now count whatever the file: `test_the_last_releases_works_on_dated_rounds_keep_their_step_when_the_next_file_has_no_dates`.

**Attempts that failed.** None.
