# After a gateway's power cut, a race decided whether pending verdicts were saved

**Found by** a model that read the desk while fixing [another bug](stand-in-moved-gateways-to-old-numbers.md).

**How it showed.** Station c judged 20 rounds while cut off with the gateway. That was then off for 35 s, and came back in reach of all
stations. In two seeds of four the leader started it at the first of c's numbers, and all of c's verdicts were late.

**Cause.** Each station waits for as long as the gateways were gone, so the one that heard them last goes first. But both waits ended at 30 s.

**Fix and cost.** A stand-in with pending rounds waits at most 27 s. If those rounds are late already and it does not know that, it now
always wins, and the log skips to its numbers.

**Test.** `test_after_a_long_power_cut_the_station_with_pending_rounds_starts_the_gateway`.

**Attempts that failed.** None.
