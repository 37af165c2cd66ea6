# A remark passed for a header

**Found by** a model testing the latest fixes to the feed.

**How it showed.** A table's last column was blank. Below the remark `RESTART,watchdog,ok`, all lines were held.

**Cause.** [An earlier fix](a-new-header-passed-for-a-cut-one.md) compared any line's width with the records' filled cells only.

**Fix.** That holds only for a line with two names of headings, roles or sensors. Any other is compared with the whole width again.

**Test.** `test_a_remark_is_no_header_though_the_last_column_is_blank`.
