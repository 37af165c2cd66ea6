# `replace-station` refused a site's folder on which a station starts

**Found by** a model reading the operator's tools.

**How it showed.** The command loaded the whole site, and more strictly than a station does, so a fault in a table could hold up a replacement.

**Cause.** It needs only the length of a round, to greet the other stations.

**Fix and cost.** It reads only the settings. It costs nothing.

**Test.** `test_replace_station_hears_every_survivor_over_the_clusters_own_links`, whose `sensors.csv` is now half edited.
