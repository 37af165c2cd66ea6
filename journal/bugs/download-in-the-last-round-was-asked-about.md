# A download that began in the last played round was asked about

**Found by.** A model testing the fixes to downloads and baselines.

**How it showed.** A file that ended at 9:40 was followed by one that began at 10:00, in hourly rounds, and `up` asked where to go on. The
reverse was found with the fix: a part of the last played record was played again if it was stamped a second late.

**Cause.** The times of two rounds were compared, and not those of their readings.

**Fix.** A bookmark has the time of its record's last reading. A file is later if its first reading is.

**Cost.** With the span of [the same sensors](backfilled-readings-were-passed-over.md), a bookmark takes up to 20 more bytes. 0.4.0 ignores
them.

**Test.** `test_a_record_that_ended_a_download_between_rounds_does_not_stand_in_for_the_next` and
`test_sound_downloads_with_gaps_and_jitter_are_played_once_and_unasked`.

**Attempts that failed.** Holding the first round against the last reading [played a record
twice](overlap-inside-a-record-played-it-twice.md).
