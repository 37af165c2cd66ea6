# A new `range` blanked a backlog

**Found by** a model testing the fixes of the feed.

**How it showed.** A logger is tared while the feed is stopped, and a revision sets a `range` to match. The earlier records then have no readings.

**Cause.** Lines were read by the latest revision, which applied its `range` before the spool.

**Fix.** A reading meets the `range` of [the revision that it goes by](../feed-revisions.md). That is still done as it is read, since the choice among a round's records and the guard against markers need it.

**Cost.** None.

**Test.** `test_a_new_range_blanks_no_reading_from_before_its_revision`.
