# Deciding a round whose coverage changes late

*This mechanism has gone. Its code last stood at 06183f1.*

## The problem

On `faults`, five fresh seeds often passed and sometimes did not, so five seeds were no measure. On 128 (724, and 1001
to 1127) at 1d4bb07, six fell below a coverage of 0.995. Five had an `incomplete` round, which alone costs 0.008.

Each had the same story. A repair or a second death changed the coverage late in the round. With a branch missing,
crowded places turn sparse, the standing plan no longer decides, and there was no time for another pass. To avoid
that, repairs kept time for two more passes, and so were often not made: 51 rounds lost over 300 sensors.

## Options

| option | verdict |
|---|---|
| The repair's call carries the refining query | On paper: that query is made for the old coverage, which is what changes |
| Ship all values in the last pass | On paper: a relay would carry a thousand values, and the pass would be the slowest of all |
| Summaries that prune themselves as they merge | On paper: a branch cannot know what the others will lack |
| **A second standing query, with wide margins, sent only when needed** | Built |

I tried its shapes without radios, on 1,888 rounds of 32 seeds, with all six branches, four and two. The counts are
rounds left undecided, and the bytes are one branch's summary.

| shape | bytes | 6 branches | 4 | 2 |
|---|---|---|---|---|
| The standing plan alone | | 51 | 1,265 | 1,888 |
| Only extra names and values, on top of the plan | | 1,888 | 1,888 | 1,888 |
| A direct plan for a sample thinned 2, 3 and 4 times | 222, 280, 342 | 3, 10, 24 | 121, 41, 47 | 1,844, 1,464, 687 |
| Names where fewer than 3(k + 1) are near, counts in D/3 elsewhere | 256 | 0 | 52 | 1,877 |
| The same with 4 and 6 | 286, 339 | 0 | 8, 0 | 1,650, 646 |
| **The same with 8** | 397 | 0 | 0 | 126 |
| With 6, and counts in D/2 | 311 | 0 | 1 | 874 |
| With 6, and nearly exact values everywhere | 607 | 0 | 0 | 268 |

The second row was my first guess. Its zones cut through the plan's buckets, so that neither proved anything.

## With radios

The same 128 seeds. Each row adds to the one above.

| change | mean coverage | below 0.995 | not exact | rounds that lose 300 | share of raw |
|---|---|---|---|---|---|
| 1d4bb07 | 0.99878 | 6 | 5 | 51 | 11.16% |
| The wide query in every repair | 0.99936 | 3 | 1 | 22 | 12.08% |
| Only in large repairs and unsettled passes; a limb may run a relay 30% hot | 0.99942 | 2 | 1 | 22 | 11.21% |
| A wide query in round 0 too; a further repair once the round is safe (a72243a) | 0.99953 | 0 | 0 | 16 | 11.21% |

Trunks of 27 to 34 levels had come from limbs that went 7 to 10 hops round a hot relay, which made every later pass
slow. Two later sets of 128 fresh seeds, from 2001 and from 3001, had no seed below 0.995 and no inexact round. The
first showed one more bug: a dead relay that a keeper had been told to forget counted as heard, and was not blamed
for three rounds. `python -m benchmarks.reboots --rules` plays the rules that lost, on the built-in bridge.

## What it cost elsewhere

- On a site whose plan expects a pull, the wide query names nearly everything, and tripled a mended round's summaries.
  Such sites now have none, so `drift` with failing relays gains little from this.
- At a steady 30% loss on a 25-hop strip, the worst-off life fell from 1.70 years to 0.77 (median of 8 seeds), and the
  share of raw rose from 6.8% to 9.3%. I blamed the query's bytes, and neither sending it less often nor rationing it
  helped (0.76 and 0.83). A trace showed that it was not being sent at all. Because a repair would now have *fitted*,
  the gateway blamed at once, and changed its tree for passing losses. Blame again needs room for two passes. Life
  is back at 1.70, and `faults` did not change.
- Simulating 50 rounds each of `steady` and `faults` took 66, 69 and 73 s, against 67, 79 and 84 s at 1d4bb07, run in
  turn on a quiet 32-core EPYC. That is within the noise.

## Left

The margin is thin on the worst seeds: the least coverage in each set of 128 was 0.9951 to 0.9958. Those rounds have
two or three relays dying within seconds, or one during 30% loss, and lose up to half the mesh for a round.

`benchmarks.reboots --rules` on seeds 100 to 131, at 7223836:

| rule | mean coverage | least | seeds below 0.995 | rounds not exact | share of raw |
| --- | --- | --- | --- | --- | --- |
| As built | 0.99580 | 0.98768 | 10 | 0 | 10.94% |
| No wide query | 0.99565 | 0.99040 | 11 | 1 | 10.81% |
| A margin of 3 | 0.99683 | 0.98614 | 4 | 1 | 11.04% |
| Wide in every pass | 0.99545 | 0.98806 | 10 | 1 | 11.09% |
| No last chance | 0.99580 | 0.98768 | 10 | 0 | 10.94% |
| Limbs avoid hot relays | 0.99637 | 0.99024 | 7 | 0 | 11.20% |

The wide query hardly helps on the bridge, where it is mostly too dear to be drafted. That led to
[repairs after the decision](safe-repairs.md). The margin stays at 8, as 3 decides far fewer rounds on `faults`.
