# The report drew plots of a single point

**Found by** a model testing the report.

**How it showed.** A period of one round had two empty frames with a dot for each outlier.

**Cause.** A plot was drawn for any number of points.

**Fix.** Trends, fetched pasts and drifts each need two times.

**Cost.** None. The text still gives the value.

**Test.** `test_a_report_draws_no_plot_of_a_single_point`.
