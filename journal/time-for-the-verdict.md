# Time for the verdict

## The problem

`hot` and `rough` had up to six rounds a day without an exact verdict, and `traffic` lost a branch about every second day. One verdict in three or more also waited 6 s for a sensor that never came.

Whole days show such a round too rarely to compare designs. So a script outside the project played a [reference site](../docs/measurements.md#reference-sites) of 6,000 sensors into a measured schedule, and forked it once for each fault.
Each fork loaded the code under trial, and played the same round with the same fault. Verdicts were checked, except where a *load* moved all strain readings to force a call. Times are slots of 10 ms.

A cell gives the forks without an exact verdict, the other forks that lost their branch, and all lost readings in thousands. An inexact round counts as 6,000.

## An aggregator dies between two passes

The site is `hot`, where every verdict needs a call. The death falls between slots 835 and 1,635. Each row adds one change to the row above.

| change | seed 22001, 48 forks | seed 22002, 32 forks | 22001 in rain, 48 forks |
|---|---|---|---|
| Before, at 4a966edf | 8, 21, 86 | 4, 13, 40 | 22, 10, 145 |
| [A late call's delay counts once](bugs/a-relay-gave-up-after-the-pass-had-ended.md) | 8, 22, 88 | 4, 13, 40 | |
| [No pass is repeated](bugs/a-pass-was-repeated-for-a-dead-aggregator.md) | 5, 23, 74 | 4, 13, 40 | |
| [Each way past the dead node has its turn](bugs/the-way-past-a-dead-node-never-had-its-turn.md) | 2, 12, 38 | 3, 5, 27 | |
| [The second call keeps its time, and takes a late branch](bugs/a-slow-branch-cost-the-second-call.md) | 1, 13, 34 | 3, 5, 27 | 18, 7, 116 |

The first change gains nothing here. It is what a deck of 30 hops needed, where both of two such rounds were lost before and none now.

The first guess was that the second call only lacked time. But in nearly half of the forks the way past the dead node was too slow, and in four a whole pass was spent for nothing.
A death before the standing pass and a cut link cost no verdict in 12 and 20 forks on dry links, with only the first change.

## A branch is lost under fades

The site is `rough`, with a load. An aggregator dies before the standing pass, with the first escorts of its children's detours.

| | seed 22001, 24 forks | seed 22002, 24 forks |
|---|---|---|
| With the changes above | 7, 3, 47 | 2, 5, 21 |
| [The stations judge at once](bugs/a-lost-branch-took-the-verdicts-time-under-fades.md) | 0, 9, 14 | 1, 6, 17 |

Three other designs lost on paper.

| design | why not |
|---|---|
| Always call while the escorts watch | It gives up a late branch in rounds that need no call, which are most |
| The station sends its real query to a mending gateway | If the branch then comes, that query was made for the wrong set, and costs a further pass |
| Watches until the round's end | Each costs every escort 22 µC in every round, and a call that leaves in slot 2,250 has no time for a detour anyway |

In 130 rounds of lasting rain without added faults, `rough` lost 4,751 readings before and 3,413 with a draft of these changes, and no verdict in either. Its 20 worst paid 6,280 and 6,091 µC. Such runs soon diverge, so that shows only that nothing collapsed.

[Answering the commonest plan](bugs/one-old-plan-had-every-cluster-asked-again.md) was tried on ten forks with one stale cluster and a load. The first pass ended in slot 2,116 for 2,197, at the median, and two verdicts were lost for three. That is little, and only one seed. It was taken back, as it lost half of a mesh in another test.

## A link breaks before a call

The site is `traffic` 22001 in two of its schedules, with a load.

| | 24 forks | 18 forks |
|---|---|---|
| No escort watches for calls | 0, 22, 43 | 1, 16, 26 |
| [One watch on a hop's own detours](bugs/a-link-that-broke-before-a-call-cost-its-branch.md) | 0, 5, 13 | 0, 3, 4 |

That adds 90 watches to 663. It is 22 µC for 88 of 184 escorts, or by arithmetic about 1% of the 20 worst's charge. Watching the ways that skip a node would cost as much again, for a third as many faults.
The other changes together cost `traffic`'s 20 worst 1,331 µC for 1,332 over 120 rounds, with the same lost readings and bytes. On `hot` it was 2,286 for 2,295 over 60.

## Waiting

Over 200 rounds of `traffic` and 100 of `rough`, no sensor came by the fallback that the round before had lacked. Sensors that were missing for the first time did, in 10 and 55 rounds, and as late as slots 1,272 and 1,509.
So [a trial](patches/await-no-lone-absentee.patch) kept the first wait, and gave the second only to groups of four or more. Over 120 rounds of `traffic` 22001 the mean verdict came after 10.7 s for 11.5, and both runs lost 581 readings.
**It was taken back,** as a sensor that a revision had added was then covered a round later in all 60 draws, against 2 of 60.

`python -m benchmarks.timing.mesh` played rounds 240 to 359 of `traffic` 22002. Each cell has the seconds before and after. The later run also has the same day's cheaper cells, and that trial. Without the trial, the waits are those of the earlier run.

| phase | rounds of 120 | 50% | 90% | last |
|---|---|---|---|---|
| Cells | 120 | 0.55, 0.61 | 1.17, 1.20 | 4.07, 4.06 |
| Backups | 120 | 4.92, 4.85 | 5.72, 5.54 | 6.18, 6.14 |
| Standing pass | 120 | 7.56, 7.52 | 8.46, 8.45 | 8.79, 8.72 |
| Fallback, while the gateway waits | 55, 35 | 11.03, 11.03 | 11.38, 11.55 | 13.16, 12.05 |
| Calls | 6, 6 | 18.09, 17.69 | 19.16, 19.07 | 19.36, 19.40 |
| The gateway has a reading | 120 | 8.55, 8.55 | 8.70, 8.72 | 8.75, 8.75 |
| Decision | 120 | | | 8.91, 8.80 |

| the verdict waited for | rounds | decided |
|---|---|---|
| Nobody, only the timetable | 62, 81 | 8.80, 8.76 |
| A missing sensor, in vain | **49, 28** | 15.20, 15.20 |
| A call | 6, 6 | 19.45, 19.48 |
| A few readings that came by the fallback | 3, 5 | 13.74, 12.13 |

The slowest 1% took 19.48 s in both. Until the gateway has 90% of the readings, a radio sends in 0.14% of the slots, receives in 0.24%, listens in vain in 0.54% and sleeps in 99.08%, as before.
The limit is 0.16 s, and the longest chain of these very frames is 1.1 to 1.2 s.

## What lost

| try | result |
|---|---|
| [Leaving the first pass while one and a half would fit](patches/wide-margin-for-a-second-call.patch), and not one | The three columns of the first table were 0, 16, 35 and 2, 27, 52 and 8, 20, 77. It is better in rain, but on the longer trunk it gives no detour its time. That run also ended a pass without a silent neighbour |
| That margin, except for the time of one detour | 5, 6, 39 on seed 22002, and 13, 13, 95 in rain. It rains in 4% of a day |
| A watch for calls 84 slots sooner, and a shorter wait for a skipped node | 5, 4, 37 on seed 22002. More branches came back in time for the first pass, and then missed the second |
| [Every way at once under fades too](patches/every-way-at-once-under-fades.patch) | Two of 30 deaths lost their branch, for three. The 20 worst paid 2,575 µC for 2,540. Both may be luck |
| A trunk that always listens for an early call | `traffic`'s 20 worst paid 1,378 µC for 1,331. One of its two calls left in slot 1,036 for 1,447, and the other no sooner, as a sensor was missing |

## What stands in the way

- **A death between two passes still costs the verdict in one fork of 20 on dry links, and in one of three in rain.** The first call leaves in slot 1,450 to 1,520. Two passes of 410 to 590 slots, each 150 to 400 longer through a dead node, then barely fit.
  The query for half a mesh brings up to 2,700 bytes, and takes 600 slots by itself. By arithmetic that is under 0.2 verdicts a day. Whole days were not played for this entry.
- **A round with a call cannot be saved within 15 s.** The standing pass ends at 8.8 s and a pass takes over 4 s, so the call would have to leave by 10.5 s. Only a trunk that listens early allows that, at 3.5% of the worst sensors' charge,
  and only if no sensor is missing. Among 1,000 meshes some always lack one, or a branch.
- **A late branch still holds a fleet's verdict until 13 s.** Those were installers' schedules, on which copies go in turn. Nothing here was measured on a fleet.
- **Two in five of `traffic`'s verdicts still wait in vain.** No node can tell a sensor that has just lost power from one whose reading is in the fallback.
