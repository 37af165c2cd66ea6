# Hosts that lagged skipped to the round of one that had been cut off with a station

**Found by.** A test of the simulated cluster, with two of three hosts held to a third of the speed.

**How it showed.** After a cut of 24 rounds, the two hosts that had stayed with the pair were unreached in 18 rounds. On real processes
at a high `--speed` it was about 220.

**Cause.** The lone station had judged its host's rounds, and the leader saved those verdicts as soon as it was offered them. That moved the
log's end beyond the other hosts, which may not play a round that is saved.

**Fix.** A leader saves no round that its running hosts have yet to play. It judges those rounds too, while the returning host waits, and of each
round's two verdicts the one that covers more becomes the round. The other is saved as late. The waiting host says that it is held, so the station
that was cut off with it goes back to the others' clock, and can take the lead meanwhile without a skip.

**Cost.** The lone station's verdicts stay pending until the others are level. Their alarms go ahead to the webhook.

**Test.** `test_a_cut_off_host_that_outruns_the_others_costs_them_no_readings`.

**Attempts that failed.** None was built. Slowing a cut-off host to real time does nothing for hosts that lag real time. Holding back only the
rounds that the hosts have not *begun* would save the lone verdict of each round before the pair had judged it.
