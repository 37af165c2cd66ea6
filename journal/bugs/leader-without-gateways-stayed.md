# A leader without gateways stayed, if the station that had them was two links away

**Found by.** A model testing the stations.

**How it showed.** The leader's link to one station was cut, and only that one reached the gateways. No round was
judged for as long as this lasted.

**Cause.** The leader compared itself only with its own voters, and the far station kept quiet because it knew of a
leader.

**Fix.** Each station passes on the third one's rank. A station that alone has gateways also judges if it cannot lead,
as when its disk is full. Beats are a few bytes longer.

**Test.** `test_a_leader_gives_way_to_a_station_two_links_away_that_alone_has_the_gateway` and the test after it, in
`tests/log/test_pending_rounds.py`.
