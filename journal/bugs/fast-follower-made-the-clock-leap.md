# A follower whose clock had gained time made the radio clock leap at a failover

**Found by** a model testing the stations.

**How it showed.** A follower's clock was slewed forward by 31 s. At the next failover 15 rounds that never took place were saved as `refused`, and a false `unreached` alarm rose.

**Cause.** A station placed slot 0 by the least delayed report ever. It could not tell a report that was late from a clock of its own that had gained, so the gain stayed, unseen, until the gateways obeyed it.

**Fix.** Each reply bears the station's steady time, and each report says by that when it left at the earliest. With its arrival, that bounds the gateway's slot 0 on both sides.
The station keeps one estimate for each connected gateway, and moves it only as far as those bounds demand. Forgetting old reports would have been simpler, but takes a long congestion for a drift.

**Cost.** About 60 bytes in a report and 13 in a reply. A gateway of 0.4.0 gives no such bound, so there a gain still builds up for as long as one connection lasts.

**Test.** `test_what_the_followers_clocks_have_gained_makes_up_no_round`.

**Attempts that failed.** None.
