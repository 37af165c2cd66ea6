# With real gateways on a fast link, rounds came faster than `round_seconds`

**Found by** a model testing the stations.

**How it showed.** With 30 gateways the rounds gained about 100 s a day.

**Cause.** A station told the nearest slot, which could be 5 ms ahead. A gateway took any later slot and reported it back, and the station then counted from there.

**Fix.** The station rounds down.

**Cost.** None.

**Test.** `test_a_station_never_tells_a_later_slot_than_its_gateway_has_reached`.

**Attempts that failed.** None.
