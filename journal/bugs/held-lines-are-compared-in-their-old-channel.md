# Held lines that got their own channel were compared in the old one

**Found by** a model testing the fixes of the feed.

**How it showed.** Two sensors are held for their unit, and a revision gives them their own channel. Their held readings become false outliers among the others.

**Cause.** Units were checked by the latest revision's channels, and a late verdict went by its round's.

**Fix.** Each reading keeps its unit, and [goes by the first revision that takes it](../feed-revisions.md).

**Cost.** A few bytes for each round in the spool.

**Tests.** `test_held_readings_that_get_their_own_channel_are_not_compared_in_the_old_one`, `test_a_backlog_in_two_units_goes_by_the_revision_that_has_each`.
