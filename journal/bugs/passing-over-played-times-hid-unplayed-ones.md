# Passing over played times hid unplayed ones

**Found by.** A model testing downloads.

**How it showed.** Two downloads were forgotten, and one was caught up. The first answer offered for a cumulative file dropped the other without a word.

**Cause.** The question did not look at what lay between the bookmark and the last played time.

**Fix.** It counts those records, and names the shorter file that plays them once.

**Cost.** The operator must cut a copy of the file, as one placing cannot skip records.

**Test.** `test_unplayed_records_before_played_times_are_told_of_with_a_way_to_play_each_once`.

**Attempts that failed.** None.
