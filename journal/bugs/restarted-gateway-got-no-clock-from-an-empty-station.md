# A lone station on an empty disk judged nothing for a gateway that had restarted

**Found by.** A model testing the cluster.

**How it showed.** After a power cut, the only station that came back had lost its disk. The gateway never got a clock, so an overload paged nobody.

**Cause.** A station without a log passed over reports that named none, and a real gateway learns the log's id only from a station.

**Fix.** Such a station serves a real gateway that knows of no log. A gateway that has kept revisions names their log, so that they count too.

**Cost.** A new cluster's station that has no log yet judges and pages after 15 s, if it is alone with a real gateway.

**Test.** `test_a_lone_station_on_an_empty_disk_judges_for_a_gateway_that_has_restarted_too`.

**Attempts that failed.** None.
