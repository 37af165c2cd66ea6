# After a retirement, repeats of autumn's first hour were judged in the second

**Found by** the model that fixed the feed, by reading, and by a model testing the feed.

**How it showed.** A wide logger's repeated upload gave late verdicts an hour after their time.

**Cause.** A row's checksum covered the columns that the roster reads, so two rosters gave two.

**Fix.** A wide row is also known by its text.

**Cost.** A second checksum for each time of that hour.

**Test.** `test_a_wide_record_keeps_its_hour_of_autumn_through_a_change_of_the_roster`.
