# A download on a shifted grid can play one reading again (open)

**Found by.** A model fixing downloads.

**How it showed.** A logger of 10 s was played in rounds of 30 s, up to the row of 300 s. The next download had a round at 310 s, in which
one gauge's cell was empty. That round took the gauge's reading of 300 s again. Two staggered loggers can do the same.

**Cause.** Each file has its own grid, and a round plays all of its readings or none.

**Fix.** None yet. The first new round would have to leave out single readings, on every host and after each restart, so the placing must
hold their time.

**Cost.** None.

**Test.** `test_a_download_on_a_shifted_grid_plays_no_single_reading_again` is expected to fail.

**Attempts that failed.** None was built. Passing over that round would lose the other sensors' readings, and a question has no right
answer.
