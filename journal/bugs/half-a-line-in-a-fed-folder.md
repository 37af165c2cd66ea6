# Half a line in a fed folder was taken for the last

**Found by** a model testing the feed.

**How it showed.** A logger that writes in blocks left half a line for seven seconds. The status then counted a held line for good. With `uneven_rows = "whole"`, 601.2 was judged as 60, and raised an alarm.

**Cause.** A folder's file counted as finished after five quiet seconds, and nothing took that back.

**Fix.** A held half line is dropped once the line comes again.

**Cost.** The spool has one more column.

**Test.** `test_a_line_that_a_folder_s_logger_ends_much_later_counts_only_then`.

**Still open.** With `uneven_rows = "whole"`, the cut number is still judged, and that test's cases with the setting are expected to fail. The whole line gives a late verdict when it comes.
Holding the line if its file had been growing was tried and undone. It [held whole last lines for good](a-whole-last-line-was-held-for-good.md), as the bytes do not tell the two apart.
