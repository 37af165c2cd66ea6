# Naming the readings that failed members hide

## The problem
A reading with k others near it is no outlier. So once k members had failed to one value, as slack hangers do, each further one paged nobody.
[A feed's alarms](marks-and-deadbands.md) leave failed members out of the count, but that needs every value, and a mesh sends only a few.

## The design
1. The alarms tell the station which members have failed, and where each last lay 2 d apart.
2. A *failed crowd* is a group of over k readings that a gap of d parts from the others, and that lies within 2 d of failed members. Where leaving those out would make one of its readings an outlier, the verdict saves the readings around it. It also says within which *whole spans* it has left none out.
3. The alarms ask their usual second query within those spans. They assume k peers just outside each, so they never list a reading wrongly.
4. The planner sees such a crowd as one outlier, so its plans go on naming that place. If a plan does not, the round asks once more, in the pass that fetches watched values.

The firmware and the wire are unchanged. The spans follow the values in a verdict, where 0.5.0 stops reading.
A feed without values does not know who has failed. It takes its watched sensors and the last verdict's outliers and hidden readings instead, which include them.

| option | why it lost |
|---|---|
| Name everything within d of each failed member's present value | A mended member would lead the names among thousands of sound ones for ten rounds |
| Subtract the failed members from the counts, and judge again | Counts stop at k + 1. One mended member in a full bucket would put that whole bucket in doubt |
| Let the station save its own second list | Its list of the failed lags, and in a feed's backlog by thousands of rounds. Late verdicts could not be judged again |
| Save every small crowd, whoever is in it | A sound group of deck gauges is a small crowd too, and would be named for ever |
| Page when a crowd's count grows | Counts are capped, and the page could name no sensor |
| **Whole spans around hidden readings** | Chosen |

These were reasoned, and only the last was built.

## What it gains and costs
`python -m benchmarks.crowd_pages 100 72` fails 16 of the built-in bridge's hangers to one value, one by one, with k = 10. Half of the sites have 900 sensors and half 6,000.
The mesh is the real conductor behind a paper mesh. Each figure is the mean of 24 cases.

| | before | now |
|---|---|---|
| Failed members that never paged, on a mesh | 39% | 0 |
| The same on a feed without values | 39% | 0 |
| The same on a feed | 0 | 0 |
| Further pages of the same members, on a mesh or a feed without values | 9.8 | 0 |
| The busiest relay's charge for queries and summaries | 91.0 µC a round | 95.3 |
| The same in 48 cases without a failed crowd | 75.4 | 75.4 |

The further pages were those of the first ten, whose spells ended when the eleventh came.

## A wrong guess: any hidden reading
The first version knew no crowds. It saved and asked around every reading that failed members hid, and I expected that to be none on a site without such a crowd.
The made-up hangers agreed. The reference sites did not: their thresholds are tight, so some 30 sound gauges in the channels' tails count as failed, and leaving those out made the next ones outliers.

| 600 rounds of `traffic` behind a paper mesh | before | any hidden reading | only in failed crowds |
|---|---|---|---|
| Pages | 770 | 847 | 770 |
| Rounds with whole spans | 0 | 543 | 7 |
| Rounds that asked for names | 0 | 35 | 0 |
| The busiest relay's charge for queries and summaries | 298 µC a round | 334 | 293 |

`hot`, `steady` and `field` had asked in 16, 60 and 80 rounds, and then asked in none. The fall to 293 is the luck of the plans.
With the real firmware, 600 rounds of `shallow` on two fresh seeds gave the same coverage, share of raw, life and p99 with the naming as without it.

The same version took a backtest's verdict on 6,000 sensors from 0.33 to 3.4 ms. Looking for crowds first makes that 0.6 to 0.7 ms.
In a flood, the further values of a feed without values also made `back` call 155 of 1,609 sound sensors `not back`, where it had been 113. It now saves none there, as alarms leave nobody out in a flood.

## A wrong guess: loads pass
So that a mended member would not lead the names among the sound ones, the station followed no member that had left its place. A model testing it lifted a whole channel by 1.25 d for twelve rounds.
The crowd went unnamed, all its spells ended, and its next member paged nobody. The station now follows members that have left together. Two that are mended at once can so cost a tight channel a pass in each of ten rounds.
`test_a_mesh_follows_a_failed_crowd_that_a_lasting_load_moves` shows it.

## What stays
A crowd that stragglers join to the sound readings is not named, so it pages as it did before. A feed with every value finds it.
More than k members that fail in the same rounds were never outliers, so none is known to have failed. A feed misses those too.
A crowd that had formed under 0.5.0 has ended its spells, and stays company until its members are mended.
A model testing the upgrade found the same while one station still ran 0.5.0: two joiners paged nobody, and two unmoved members paged again. That station lists no hidden reading, and may save what it finds. How the spells then end at the others was not traced.
`test_a_failed_crowd_that_0_5_0_has_judged_hides_no_later_member` is expected to fail.
A round without time for a further pass saves no span if its plan names none. After ten such rounds in a row, the spells end and page as they did before.
