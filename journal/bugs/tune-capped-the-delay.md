# `tune` misjudged a delay of over 30 rounds

**Found by.** A model testing the commands as a user.

**How it showed.** It said that `on_rounds = 60` needs a threshold of 50 where 0.3 would do, and wrote settings that were ten times less
sensitive than the site's.

**Cause.** To save time, heights were worked out for at most 30 rounds, and shown as those of the longer delay.

**Fix.** The cap is gone.

**Cost.** The time for heights grows in proportion to `on_rounds`.

**Test.** `test_heights_follow_a_delay_of_any_length`.

**Attempts that failed.** None.
