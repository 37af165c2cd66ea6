# `import-toa5` refused or misdated downloads within the repeated hour

**Found by** a model testing the readers.

**How it showed.** Hourly files were refused though they were in order. A file of the hour's second pass that was named before its forerunner was put an hour early.

**Cause.** Each file was a series by itself, and the order of the arguments was taken for the order of time.

**Fix and cost.** Files of one table through which `RECORD` counts on are one series. The order of the arguments counts for nothing, so a file within the hour
that no record number joins to others is refused, with the advice to join the files.

**Tests.** `test_record_numbers_join_downloads_across_the_repeated_hour`, `test_the_order_in_which_files_are_named_dates_no_record`.
