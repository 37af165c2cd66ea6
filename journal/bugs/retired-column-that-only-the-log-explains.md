# Open: a retired column that only the log explains stops a start

**Found by** the model that made [the fix for its relatives](retired-column-stopped-a-restart.md).

**How it shows.** Beside `S3 (ue)`, a retired `S3 (spare)` is a "duplicate sensor". A retired `Time_2` "may hold other times". `headings` in the folder passes either over.

**Cause.** A host or station needs its folder's rounds before it has any revision, and these headings are also those of faulty files.

**Attempts that failed.** Passing such columns over until the log is known lets these folders start. But a true second clock, `Time.1`, is then read past, and a
sensor with two columns has no readings. A fix must put off reading the file until the log is known, which was not tried.

**Test.** `test_a_retired_column_that_only_the_log_explains_stops_no_start`.

**Fixed** by [keeping each objection](../site-one-meaning.md#names) until the log's names are known.
