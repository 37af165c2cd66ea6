# A restart made a rotated file unreadable if it had a held line

**Found by** a model testing the feed.

**How it showed.** No further record of the file was judged.

**Cause.** The held piece had its sound lines blanked, and at its retry the blank first line began a new head.

**Fix.** The same as for [a first line with `ERR`](err-after-rotation-lost-the-file.md).

**Cost.** None is known.

**Test.** `test_each_record_of_unlike_loggers_is_judged_once_or_held`.

**Attempts that failed.** None.
