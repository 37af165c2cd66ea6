# A peer without a gateway got a partition's exact rounds refused

**Found by.** A model testing the fix for [pending rounds](heal-refused-pending-rounds.md).

**How it showed.** One station and the only gateway were cut off for 30 s. The pair still reached a second host, or a
retired gateway's program, and saved 12 of 15 rounds as `refused`, which the other station had judged exactly.

**Cause.** That peer kept the pair's clock. So the refusals came one by one, and each was given only 3 s.

**Fix.** While a station and a gateway are both out of reach and no gateway is up, no round ends. The cost: with one
station dead and every gateway gone, the refusals and their `unreached` alarms come only when either is back. The status
tells of the standstill meanwhile.

**Test.** The two tests `..._ends_no_round_while_a_station_is_away` in `tests/station/test_reach.py`.
