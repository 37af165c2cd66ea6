# A restore that lost a wider range blanked damage for good

**Found by** the model that fixed the feed, by reading, and by a model testing the feed.

**How it showed.** Readings of 900 had raised an alarm. After the restore they were `no_reading`, also once the range was saved again.

**Cause.** The spool did not keep a revision's `range`.

**Fix.** It does, and a reading that the lost range admits waits for a revision that does too. Its late verdict compares it with all readings that both ranges admit.

**Still open.** A lost limit is not waited for. A reading that waits is in no query, so the very readings that may be damage would raise no outlier's alarm.
To judge them again once the limit is back would count them twice. `test_a_reading_beyond_a_lost_limit_is_listed_once_that_is_saved_again` is expected to fail.
In a trial with the alarm rules alone, such a late verdict did raise the limit's alarm. But the rules take it for a second record of every sensor, and the spool keeps no limits by which to choose the rounds. It has not been built into the feed.

**Cost.** None.

**Test.** `test_a_reading_that_only_a_lost_range_admits_waits_for_that`.
