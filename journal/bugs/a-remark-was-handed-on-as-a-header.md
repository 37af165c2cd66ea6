# A remark was handed on to later files as their header

**Found by** the feed's seeded trials.

**How it showed.** A source had a wrong separator, and a rotated file without a header began with a remark. After the declaration was mended, all later files stayed held, as `no line is headed 'time'`.

**Cause.** Each file keeps the head that it lies under. While no head could be read, the remark had passed for one.

**Fix and cost.** Once an opening turns out to have no head, the files that had taken it get the one before. That is one more statement for each headless file.

**Test.** `test_a_remark_that_a_wrong_declaration_took_for_a_header_is_handed_on_to_no_later_file`.
