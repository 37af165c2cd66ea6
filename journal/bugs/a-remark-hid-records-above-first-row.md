# A remark hid records above first_row

**Found by** a model testing the feed.

**How it showed.** A second logger's records above `first_row` were lost without a warning if a remark, a blank line or a record with `ERR` followed them.

**Cause.** The search went upwards, and ended at the first line that was no record.

**Fix.** Each line between the header and `first_row` is looked at by itself, and held if it is a dated record.

**Test.** `test_records_above_another_logger_s_first_row_are_held_until_that_is_taken_out`.
