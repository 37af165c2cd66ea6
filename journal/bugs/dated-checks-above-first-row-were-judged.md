# Dated checks above first_row were judged

**Found by** a model testing the feed.

**How it showed.** A logger wrote a dated zero and a dated shunt check under its header. They were judged in spite of `first_row`, and every gauge paged.

**Cause.** The first fix for [another bug](first-row-hid-another-loggers-records.md) took several dated rows for the records of a second logger.

**Fix.** No row above `first_row` is judged. A wide table that has every sensor skips its dated ones. Any other holds them, at the cost of a warning.

**Test.** `test_dated_checks_above_first_row_are_not_judged`.
