# A logger that was switched to a faster rate was thinned

**Found by.** A model testing the input files.

**How it showed.** Of 50 records at 10 minutes, after 60 hourly ones, 40 were passed over. The hourly ones were dated
24 minutes early.

**Cause.** Each logger had only its median gap, and the rounds moved for any gain.

**Fix.** A faster rate counts if a tenth of the time goes by at it, in runs of five, and it outlasts a slow round. The
rounds move only to save half of the records that would be passed over. The cost: in the slow part most rounds are
empty. Runs of two were tried first, and took heavy jitter for a change of rate in 53 of 6,000 random files. A tenth
of the readings was tried next: two fast hours then emptied 94% of a week's rounds.

**Test.** `tests/readings/test_doubts.py`.
