# A drift alarm never rose again

**Found by** a model testing restores, and one reviewing the manual's limits.

**How it showed.** A restore brought back an acknowledged alarm that had been reset, and further damage paged nobody. Nor did any growth under an active alarm.

**Cause.** A sensor with an active drift alarm was not judged, and a restore passed over that kind.

**Fix and cost.** The alarm rises once after a restore, and at each doubling. Among 95 damaged gauges, lines that stayed for two years gave 5 further pages for damage that had not grown. [The design's entry](../drift-goes-on.md) has the options and the figures.

**Tests.** `test_an_acknowledged_drift_rises_once_more_after_a_restore`, `test_an_acknowledged_drift_pages_each_time_that_it_has_doubled`, `test_a_backtest_raises_each_drift_on_its_day`.
