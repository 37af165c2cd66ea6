# An aggregator held more than its 16 KiB

**How it showed.** With 64 channels beyond their limits, an aggregator's state reached 18.5 KB.

**Cause.** It still held a standing report of 7.6 KB, which it had given up, while it sent an answer as long. Nor did anything bound what its own members added to its children's answers.

**Fix.** It lets go of the old report. If an answer would fit no sensor's pool, its members are left out of it and listed as `unreached`. Before, the next relay lost the whole branch.

**Test.** `test_an_aggregators_state_fits_with_64_channels_that_are_beyond_their_limits`, `test_members_that_would_make_an_answer_too_long_give_way_and_the_verdict_stays_exact`.
