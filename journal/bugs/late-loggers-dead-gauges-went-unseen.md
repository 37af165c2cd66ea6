# A late logger's gauges all died, and nothing said so

**Found by** a model testing the alarms.

**How it showed.** A logger delivered 15 rounds late, and then wrote only NaN. There was no late verdict of that, and no `no_reading` alarm.

**Cause.** Only a new reading gave a late verdict, and not a record that had none.

**Fix.** The spool keeps which sensors no verdict has heard. Hearing one of those is news.

**Cost.** A further column in `feed.sqlite`. The log does not tell a new folder who was unheard, so that takes such a record for a repeat if the round has other readings.

**Test.** `test_a_late_record_without_any_reading_gives_one_verdict_that_says_so`.
