# A new file's first block gives a cut number

**Found by** a model testing the feed.

**How it showed.** A file in a fed folder was empty until a block came that ended within a number. With `uneven_rows = "whole"`, 601.2 was judged as 60.

**Cause.** Under that setting, a last line counts once it has rested for five seconds.

**Still open.** It is a case of [half a line in a fed folder](half-a-line-in-a-fed-folder.md), which has the attempt that failed.

**Test.** `test_a_line_that_a_folder_s_logger_ends_much_later_counts_only_then` is expected to fail with the setting.
