# One logger's decimal mark misread another

**Found by** a model testing the feed.

**How it showed.** A German logger needed `decimal_mark = ","`. A TOA5 file and a CSV file beside it then gave 601234 for 601.234.

**Cause.** The setting counted for every table.

**Fix.** Where commas part the cells, a point is decimal in TOA5 and in temperatures. In other such tables, `601.234` is held until its logger shows its own mark, unless the table has every sensor.

**Cost.** A CSV logger that always writes three decimals can stay held while the setting stays. Taking its point for decimal was tried, and [misread a German logger](a-stated-decimal-comma-was-dropped.md).

**Test.** `test_a_stated_decimal_comma_makes_no_thousands_where_commas_part_the_cells`.

**Still open.** With tabs or semicolons, the line `605.325` is the same whether its logger groups thousands or has a decimal point. The setting is the only way to say which, so overruling it would misread a site with one logger.
`headings` counts for all loggers too. Both need settings for each source, which the site does not have. `test_a_setting_that_one_logger_needs_misreads_no_other` is expected to fail.
