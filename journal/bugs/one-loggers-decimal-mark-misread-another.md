# One logger's decimal mark misread another

**Found by** a model testing the feed.

**How it showed.** A German logger needed `decimal_mark = ","`. A TOA5 file and a CSV file beside it then gave 601234 for 601.234.

**Cause.** The setting counted for every table.

**Fix.** It does not count for a table whose cells are parted by commas, unless a quoted number there has one.

**Cost.** None.

**Test.** `test_a_stated_decimal_comma_makes_no_thousands_where_commas_part_the_cells`.

**Still open.** With tabs or semicolons, the line `605.325` is the same whether its logger groups thousands or has a decimal point. The setting is the only way to say which, so overruling it would misread a site with one logger.
`headings` counts for all loggers too. Both need settings for each source, which the site does not have. `test_a_setting_that_one_logger_needs_misreads_no_other` is expected to fail.
