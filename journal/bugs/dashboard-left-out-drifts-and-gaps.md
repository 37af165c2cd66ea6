# The dashboard left out a drift alarm's figures and the reasons for gaps, and offered radios on a wired site

**Found by** a model using the dashboard in a browser.

**How it showed.** A drift alarm named three sensors and gave figures for one. The plot of a sensor's whole past had holes with no reason. A wired site had *Mesh health*, *Links*, *Batteries* and *Fetch its past*, which could never show anything.

**Cause.** The page named an alarm's sensors from one list and took its figures from another. It never asked the archive for gaps. And `/api/site` did not say whether a site has radios.

**Fix and cost.** The names and the figures both come from `drifts`. The panel counts the sensor's gaps by reason, for one more request. `/api/site` has `wired`, and the page hides those four parts by it.

**Tests.** `test_a_drift_alarm_gives_the_figures_of_each_sensor_that_it_names`, `test_a_sensor_s_whole_past_says_why_it_has_gaps`, `test_a_wired_site_offers_nothing_that_takes_a_radio`.
