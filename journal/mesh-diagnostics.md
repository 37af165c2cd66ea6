# The mesh explains itself

## The problem

In a trial, a sensor without power and one behind a blocked link both read "unreached". Links at 60% loss were never named, though the gateway
had measured them. Only the ten lowest batteries could be listed, with no dates.

## Where the facts come from

| option | cost | outcome |
|---|---|---|
| Read the deposits that gateways already make for takeovers, when a client asks | Nothing per round | Chosen |
| A second message from each gateway, in a format of its own | A second copy of 94,000 edges for each mesh, at three stations | Not built |
| Save them in the log | Eight deposits a day for each mesh, for ever, of data that can be measured again | Not built |

A deposit lacked three facts, so the gateway now keeps a logbook in its ledger.

- A dead sensor's parent is gone with the next schedule. The logbook has it, and the log has the round.
- The planner's estimate blends the survey, earlier censuses and troubles that fade. By its arithmetic a link that went from 5% to 60% would read 38% after the next
  census, and a dead sensor's links 60%. So the last report's grade is kept beside it, and a node whose probes nobody heard has no measured links.
- A seat also fails while its parent has no power. The logbook takes those rounds off before it blames the link.

A follower that restarts gets no deposit for up to three hours, as gateways deposit again only for the leader. Having the leader ask for all of them would make
10,000 gateways send theirs at once, and a file would not serve an empty disk. So a station borrows from the others when it is asked, and only what it lacks.

I first took a route to be one parent for each sensor. The test with a deputy showed a loop: after a graft, a sensor can send its value to an aggregator and
carry that aggregator's summaries too. A way now follows seats to the aggregator, and the trunk from there.

## How well it names links

On 6,000 sensors of `steady`, 200 of 47,045 links lost 60% from the start. 199 were named poor, and no sound link was. Nine in ten of them read 50% to 72%.
A link in use that turned poor in round 70 was named by round 199, at 65%. The export was then saved as a revision, which cost no reading.

One request each to a follower, on a busy machine: links 18 ms, routes 37 ms, missing sensors 7 ms, batteries 73 ms, `batteries.csv` 0.11 s and `links.csv` 0.38 s.
Each command took 0.7 to 1.2 s, most of it Python's start.

## Due dates

I expected the gateway's mean of each sensor's charge to serve. It is the planner's reckoning, corrected only by the hardest workers' reports, and it was too low for
every sensor. The table gives each rule's life over the one that the meters showed in rounds 240 to 3,180, as median and greatest, on 1,500 sensors of `steel` with lorries (one seed).
Over 1 is too long.

| rule | round 20 | 740 | 1,460 | 2,180 | 2,900 |
|---|---|---|---|---|---|
| The gateway's mean | 1.59, 6.53 | 1.47, 3.67 | 1.39, 2.64 | 1.34, 2.69 | 1.27, 1.50 |
| The last report plus one step of 2 C, capped at 8 times that mean | 0.20, 0.82 | 0.20, 0.62 | 0.30, 1.23 | 0.43, 1.56 | 0.52, 1.32 |
| The same with two steps (chosen) | 0.20, 0.82 | 0.18, 0.46 | 0.18, 0.61 | 0.23, 0.92 | 0.29, 0.72 |

With one step, up to 7 sensors were given too long. The second step also covers a lost report. Both constants were chosen on this run.
The rate between the last two reports was no candidate: a saved report is rounded to 0.72 C, and at half charge to 5 C, which is more than a step.

With batteries of 0.06 mAh, which last about one shift, half of the dates were still late, by up to 43%, as the next shift gave leaves more work.
So every date allows for one shift of the mesh's hardest work. That moves a real battery's date by a day or so.

## Relays that measure nothing

A relay is a row of the roster whose channel is -1 and whose resolution is 0. So numbers, routes, letters, batteries and the absence alarm needed no new case.
A table of its own would have needed a third range of numbers in every revision. An empty channel would have let a forgotten cell drop a gauge in silence.
The saved round keeps a lost relay among its unreached, and only the interface parts them.

A sensor without a reading is named in every label up the trunk. A relay sends an odd value of the same kind, which no label names. On 6,000 nodes of `steel`,
300 of them without a gauge, in rounds 100 to 149 of one seed:

| the 300 are | bytes a round | dearest node, µC a round |
|---|---|---|
| Sensors without readings | 302,406 | 2,376 |
| Relays | 298,375 | 2,310 |

The plans of the two runs differ too, as relays pay for no sample, so this shows only that relays cost no more.
