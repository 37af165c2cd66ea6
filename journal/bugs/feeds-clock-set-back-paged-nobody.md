# A feed whose clock alone was set back paged nobody

**Found by** a model testing faults under load.

**How it showed.** All records were held as lying ahead, and not even a refused round was made.

**Cause.** By the same clock, no round was due.

**Fix.** If no record comes for as long as `unreached` takes, and its clock is behind its last round, the feed tells of a standstill.

**Cost.** The records are judged only once that clock is set.

**Test.** `test_a_feed_whose_clock_alone_is_set_back_tells_of_the_standstill`.
