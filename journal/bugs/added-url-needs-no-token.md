# A `url` that was added to a running cluster needed no token

**Found by** a model testing the operator's tools, on real processes.

**How it showed.** An operator put a proxy before a station on loopback, and gave its `url` in the cluster file. The stations published it at once. Anyone who came through
the proxy could read all data and add an administrator.

**The cause.** The stations followed the file's URLs, but decided at their start whether they needed a token.

**The fix.** The step that takes up the URLs first makes the token necessary, and streams that were opened without one end. That lasts until the station restarts, even if the `url` goes again.

**Test.** `test_a_url_that_is_added_to_a_running_cluster_makes_every_station_need_a_token`.
