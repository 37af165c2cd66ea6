# An upgrade forgot a long file's order of dates

**Found by** a model that tried to break the feed's redesign.

**How it showed.** On a day up to the 12th, all its records were held.

**Cause.** The habits of 0.4.0 were dropped for long tables, as several loggers may have shared them.

**Fix.** They go to each logger with that header that writes within a week of the upgrade, which is no worse than before. It has no known cost, and no attempt failed.

**Test.** `test_a_long_file_keeps_the_order_of_dates_that_0_4_0_had_learnt`.
