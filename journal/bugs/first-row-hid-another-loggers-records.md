# One logger's first_row hid another's records

**Found by** a model testing the feed.

**How it showed.** With `first_row = 6`, the first four records of each file of a second logger were lost without a warning.

**Cause.** The setting counted for every table.

**Fix.** Dated records above `first_row` are held with their cause, and judged once a revision takes the setting out. A wide table that has every sensor skips them, as the setting is its own.

**Cost.** Any other table's dated rows of zeros are counted among the held lines.

**Test.** `test_records_above_another_logger_s_first_row_are_held_until_that_is_taken_out`.

**Still open.** The records are not judged while the setting stays. Reading them was tried, and [judged a logger's dated checks](dated-checks-above-first-row-were-judged.md).
A second logger that also has every sensor still loses them. Both need settings for each source. `test_one_logger_s_first_row_hides_no_records_of_another` is expected to fail.
