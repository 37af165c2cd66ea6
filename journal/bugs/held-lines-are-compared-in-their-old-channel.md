# Open: held lines that get their own channel are compared in the old one

**Found by** a model testing the fixes of the feed.

**How it shows.** Two sensors are held for their unit, and a revision gives them their own channel. Their held readings become false outliers among the others.

**Cause.** Units are checked by the latest revision's channels, and a late verdict goes by its round's.

**Why it is open.** The spool does not say which readings were held for their unit. No fix has been tried.

**Test.** `test_held_readings_that_get_their_own_channel_are_not_compared_in_the_old_one` is expected to fail.
