# Two kinds of restore refused a feed's records of the outage

**Found by** a model testing the operator's tools, on real processes.

**How it showed.** The rounds of the outage were `refused` for good, and an overload in them had no value, exceedance or page. It took either a sound station that had been away
before the others lost their disks, or a second restore from the same backup.

**The cause.** A feed judges everything again after a loss, so the verdicts that it made before [must be withdrawn](restore-beside-a-running-feed-refused-the-lost-rounds.md). That rule had two holes.
A station that had lost nothing took the mark off its verdicts, though it could be far behind. And a mark counted only if the log listed it among its earlier losses, which a backup from before that loss does not.

**The fix.** The stations now have the feed's own rule. Every verdict keeps its mark, and it is withdrawn if that differs from the last loss of a log that has a leader.

**The cost.** If the feed's folder is lost during a restore too, the verdicts that a sound station held are judged again only if their sources still have them.

**Test.** `test_a_verdict_that_a_sound_but_outdated_station_took_refuses_no_lost_round`.
