# What a gauge logged while it was retired was judged once it was back

**Found by** a model testing the feed.

**How it showed.** A repeated upload of an open input's zeros latched an alarm.

**Cause.** A reading went to the first later revision that had its sensor, though `ignore` had listed it at its time.

**Fix.** Such a value is no reading, whenever it is read.

**Cost.** None.

**Test.** `test_what_an_ignored_gauge_logged_is_not_judged_once_it_is_back`.
