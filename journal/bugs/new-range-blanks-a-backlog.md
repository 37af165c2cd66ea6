# Open: a new `range` blanks a backlog

**Found by** a model testing the fixes of the feed.

**How it shows.** A logger is tared while the feed is stopped, and a revision sets a `range` to match. The earlier records then have no readings.

**Cause.** Lines are read by the latest revision, which applies its `range` before the spool.

**Why it is open.** Applying it in the verdict would do, but the choice among a round's records and the guard against markers need it first. No fix has been tried.

**Test.** `test_a_new_range_blanks_no_reading_from_before_its_revision` is expected to fail.
