# A download on a shifted grid can play one reading again

**Found by.** A model fixing downloads.

**How it showed.** A logger of 10 s was played in rounds of 30 s, up to the row of 300 s. The next download had a round at 310 s, in which
one gauge's cell was empty. That round took the gauge's reading of 300 s again. Two staggered loggers can do the same.

**Cause.** Each file has its own grid, and a round plays all of its readings or none.

**Fix.** A host leaves out of the first new round each reading that has the played value and is no later than the played record. It keeps
those sensors' names in its tally.

**Cost.** Those sensors have no reading in that round.

**Test.** `test_a_download_on_a_shifted_grid_plays_no_single_reading_again` and
`test_a_reading_that_two_downloads_put_in_different_rounds_is_judged_once`.

**Attempts that failed.** None.
