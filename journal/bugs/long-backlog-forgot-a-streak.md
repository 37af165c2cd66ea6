# A long backlog or a flood lost an alarm across an outage's end

**Found by** a model testing under load.

**How it showed.** Two late listings and the next round's raised nothing after a backlog of 240 rounds. A flood lost all 2,100 alarms.

**Cause.** The listings of all sensors shared one budget, and the oldest were dropped.

**Fix.** Rounds and late verdicts share [one count](../late-alarms.md). Each sensor has its own track.

**Test.** `test_a_long_backlog_amid_a_flood_completes_what_the_rounds_after_it_began`.
