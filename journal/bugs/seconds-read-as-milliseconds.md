# One publisher's seconds were read as another's milliseconds

**Found by** a model testing the feed.

**How it showed.** After a restart, a logger's records were dated in January 1970.

**Cause.** Messages were read as one table, whose median chose the unit.

**Fix.** Messages are read together only if their times have the same digits, and numbers of different lengths are read one by one.

**Cost.** None is known.

**Test.** `test_seconds_and_milliseconds_may_come_together`.

**Attempts that failed.** None.
