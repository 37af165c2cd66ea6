# One record of two loggers was split into two rounds

**Found by.** A model testing downloads.

**How it showed.** Two loggers recorded every 600 s, 20 s apart. A download of one record became two rounds of 30 s, and each listed a sound
gauge as an outlier.

**Cause.** A file in which no sensor has two readings shows no interval. It was laid out on `round_seconds` before the last file's interval
was known.

**Fix.** Such a file is refused if it spans several rounds and the last file had a longer interval. The message gives the `interval_seconds`
to set, with which it is played whole.

**Cost.** The operator must set that, or download more records. The interval is not taken from the log, because every process lays the file
out from the site's settings alone.

**Test.** `test_one_record_of_staggered_loggers_is_not_split_into_rounds`.

**Attempts that failed.** None.
