# A Unix time that also spelt an old date was held

**Found by** the model that fixed the feed.

**How it showed.** A message with the time 1805201530 gave no record.

**Cause.** A file is refused if all its times could be dates such as `yymmddhhmm`. One message is a file of one time.

**Fix.** A number that is a Unix time within a year of now is that.

**Cost.** None is known.

**Test.** `test_a_unix_time_that_also_spells_an_old_date_is_read`.

**Attempts that failed.** None.
