# A backlog paged one id for two gauges

**Found by** a model testing [the fallback](../paging-without-the-index.md), on the day that it was written.

**How it showed.** In a feed's backlog, 28 of 60 ids were paged for one gauge's gap and saved for another's.

**Cause.** The shared alarms between two mesh rounds are numbered in one series. The fallback had not seen all of it, and so gave numbers that the index gave to others.

**Fix.** Once it has missed verdicts, its shared alarms get a nine-digit serial from a checksum of their sensors. The log merges each into its own alarm.

**Cost.** Such damage pages under two ids until that `merged`.

**Test.** `test_the_fallback_pages_no_id_that_the_log_gives_to_other_sensors`.
