# Open: a retired column that only the log explains stops a start

**Found by** the model that made [the fix for its relatives](retired-column-stopped-a-restart.md).

**How it shows.** Beside `S3 (ue)`, a retired `S3 (spare)` is a "duplicate sensor". A retired `Time_2` "may hold other times". `headings` in the folder passes either over.

**Cause.** A host or station needs its folder's rounds before it has any revision, and these headings are also those of faulty files.

**Not done.** Letting them pass would guess which column is `S3`, or read past a true second clock. A fix must put off reading the file until the log is known.

**Test.** `test_a_retired_column_that_only_the_log_explains_stops_no_start`.
