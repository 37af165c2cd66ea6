# A clock that was set back by under a round lost a record

**Found by** a model testing the feed.

**How it showed.** An overload gave no verdict and no warning.

**Cause.** Its time did not go back, so it passed for a fast logger's spare record.

**Fix.** A logger counts as fast only if it has spares in two rounds running. A lone spare gives a late verdict.

**Cost.** Its verdict waits for two more rounds. A logger that records every two thirds of a round now gives late verdicts.

**Test.** `test_a_clock_that_is_set_back_by_at_most_a_round_loses_no_record`.

**Attempts that failed.** None.
