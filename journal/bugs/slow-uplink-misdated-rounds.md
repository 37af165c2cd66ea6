# A congested uplink misdated rounds, though every clock was right

**Found by** a model testing the stations.

**How it showed.** While a gateway's reports took 12 s, its rounds were saved 12 s late.

**Cause.** Stations dated a round by a report's arrival. All were late alike, and outvoted the gateway.

**Fix.** They now take off the report's delay, which they know by [the bounds on the gateway's clock](fast-follower-made-the-clock-leap.md).

**Cost.** None beyond those bounds. Reports of simulated hosts, and of gateways of 0.4.0, still count as they arrive.

**Test.** `test_a_congested_uplink_misdates_no_round`.

**Attempts that failed.** None.
