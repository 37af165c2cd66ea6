# Gateways that heard each other's sensors were all left out

**Found by.** A model testing wired gateways.

**How it showed.** Where a round had passed before a station could ask, as during a failover, it was refused with
"counts do not match".

**Cause.** Every gateway that counted another's sensor was dropped at once, though one of them could have stayed.

**Fix.** They are taken back one by one, the one that heard most first, for as long as no sensor counts twice.

**Test.** `test_of_gateways_that_hear_each_other_s_sensors_one_counts_if_there_is_no_time_to_ask` in
`tests/station/test_wired_gateways.py`.
