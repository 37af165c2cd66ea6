# With hosts in real time, a heal saved a station's verdicts as `refused`

**Found by** a model testing the stations.

**How it showed.** A station judged rounds 6 to 29 while cut off with one host. The other host restarted beside the pair, who saved 6 to 8.
At the heal, 9 to 28 were saved as `refused`, and a crack that had been paged was in no saved round.

**Cause.** Drafts that were older than the log's last round were late, so that readings stay in order. But a host plays record N in round N, and one that
is ahead is followed. Those numbers never got new readings.

**Fix.** With hosts, no draft is late for its time. The leader gives an earlier one the time of the round before. A holder that sees such a round saved
moves its own drafts likewise, as the leader cannot tell them from a time that rightly goes back after a fast play.

**Cost.** Those rounds share one time, as the refusals did. A host that is behind is moved on to the holder's numbers, which reboots its nodes.

**Test.** `test_with_hosts_such_verdicts_are_saved_with_the_time_before`, and the next.

**Attempts that failed.** The holder at first only said so in its offers. A restart forgot that, and the log's time went back.
