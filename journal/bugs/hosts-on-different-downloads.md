# Hosts on different downloads were judged together by stations without readings

**Found by** a model testing the stations.

**How it showed.** One of two hosts was restarted on a download that began 40 records later. Rounds were `complete`, matched no record of either file, and missed an outlier.

**Cause.** A station held a host's dates only against its own file.

**Fix and cost.** It also holds them against the hosts that are connected, and drops the later comer. So hosts that are restarted one by one on a new download
are out until the last has been.

**Test.** `test_a_station_without_readings_holds_each_host_against_those_that_are_connected`.

**Attempts that failed.** None.
