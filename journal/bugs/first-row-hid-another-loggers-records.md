# One logger's first_row hid another's records

**Found by** a model testing the feed.

**How it showed.** With `first_row = 6`, the first four records of each file of a second logger were lost without a warning.

**Cause.** The setting counted for every table.

**Fix.** Dated records just above `first_row` are read. A single one is held instead, as it may be a row of zeros that the setting is meant to skip.

**Cost.** `first_row` no longer skips dated records of a fed file. `--from` does that. A dated row of zeros is counted among the held lines.

**Test.** `test_one_logger_s_first_row_hides_no_records_of_another` and `test_a_single_record_above_first_row_is_held`.
