# A lone station paged no damage if its disk failed reads too

**Found by.** A model testing the cluster.

**How it showed.** It went on judging, but no page went ahead. The same happened after a restart with one damaged round.

**Cause.** Each page was first dated by reading the last saved round, though that time was then thrown away. The old fallback also stopped at a round that it could not read.

**Fix.** A page is made from its verdict and the revisions in memory alone. The fallback passes over what it cannot read within 3 s.

**Cost.** None.

**Test.** `test_a_lone_station_pages_though_it_can_read_nothing_of_its_disk`.

**Attempts that failed.** None.
