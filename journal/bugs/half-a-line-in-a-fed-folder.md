# Half a line in a fed folder was taken for the last

**Found by** a model testing the feed.

**How it showed.** A logger that writes in blocks left half a line for seven seconds. The status then counted a held line for good. With `uneven_rows = "whole"`, 601.2 was judged as 60, and raised an alarm.

**Cause.** A folder's file counted as finished after five quiet seconds, and nothing took that back.

**Fix.** A held half line is dropped once the line comes again. If the file has been growing for over five seconds, its unended line counts only if it ends like those above, whatever `uneven_rows` says.

**Cost.** In such a file, a last line that is whole but short is held until it is ended or the file is renamed. The spool has two more columns.

**Test.** `test_a_line_that_a_folder_s_logger_ends_much_later_counts_only_then`.
