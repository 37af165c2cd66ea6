# A trend ended where its channel was renamed

**Found by.** A model testing the reports.

**How it showed.** The report showed a crack that went from 400 to 250 as 400 to 400. The dashboard's trend lost its past.

**Cause.** Both kept only the values whose channel had one name.

**Fix.** Each round goes by the channel that the sensor then had, if its unit is the same.

**Test.** `test_a_trend_goes_on_through_a_channels_new_name` in `tests/web/test_report_truth.py`.
