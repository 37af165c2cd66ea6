# A lone station with a damaged first revision judged nothing

**Found by.** A model testing the cluster.

**How it showed.** One flipped bit in a note of the site's files stopped all verdicts and pages, until another station was back. An empty folder did better.

**Cause.** Only a station without a log took revision 0 from a gateway.

**Fix.** One that is alone and cannot read it does so too, if the gateway's has the fingerprint in the log's identity.

**Cost.** It first waits 15 s for another station.

**Test.** `test_a_lone_station_judges_though_it_cannot_read_its_first_revision`.

**Attempts that failed.** None.
