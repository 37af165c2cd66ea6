# What does not fit the round

## The problem

The planner assumed that things fit. A family with too many children got no seats, a trunk that was too long lost even its nearest reports, and a fourth absent mesh got no deputy.
[Four](bugs/crowded-relay-seated-nobody.md) [bugs](bugs/takeover-blinded-the-deputy.md) [showed](bugs/long-takeover-hung-the-host.md) [that](bugs/fourth-absent-mesh-was-never-served.md). The fault simulation had drawn no such mesh.

The rule is now to serve as much as fits. The rest are `unreached`. No change may alter an ordinary mesh's run, since any change draws the luck of its seeded tests anew.

## A trunk that is too long

Sensors stand in single file with a gateway amid each run of them, and all gateways but the first die in round 5. Rounds last 30 s. The cells give the sensors covered in the last round of 40 or 60, and the rounds that lacked most of the deputy's own mesh.

| meshes | the trunk's span, in slots | as long as it needs | ending by the downlink |
|---|---|---|---|
| 4 of 40 | 1,497 | 139, 0 | 139, 0 |
| 4 of 60 | 2,257 | 125, 7 | 149, 0 |
| 3 of 80 | 1,939 | 81, 16 | 198, 0 |
| 4 of 80 | 2,740 | 81, 16 | 200, 0 |
| 4 of 120 | 3,440 | 26, 34, with the hang mended | 180, 0 |

The first guess was to cut the graft back until it fits, by clusters or by whole meshes. That was judged on paper. A cut cluster needs mends that cannot reach it, and a cut by meshes needs a guess at the span before the deposits are opened.
Bounding the pass needs no guess: each node works its times out from the span in its role, so the bound holds for every schedule, graft and mend. A mesh that never answers is set aside, as before.

None of these runs ends whole. Each stops at a sensor that has gone to rest 120 to 160 hops from the deputy. Its neighbour must invite it, but is awaiting a call until the round's end.
Counting a deputy's parcel as a call, so that the neighbour does not scan, gained one sensor and was taken out. A cure has to change when a far node gives up its call.

## A family that is too large

140 gauges hear two hubs, and one hub dies in round 5. The next schedule starts in about round 90.

| | seated under the living hub | covered after that, of 141 |
|---|---|---|
| Before | 0 | None to half |
| As many seats as fit | 91 | 99 to 113 |
| And cells that allow for the hub | 122 | 141, but for the first rounds of a shift |

Sizing the cells by a sensor's most links would change every bridge with hubs, which have about 260. Their neighbours have many other ways, though. So each neighbour counts as one over its other links, which gives 14 on such a bridge and 140 here.

## How many meshes a deputy gets

A trunk has time for about 150 hops before the downlink, and a mesh is crossed in at most twice the site's depth. That gives six meshes of 12 hops. A second bound of 18,000 sensors keeps full-size spans at three.

## What the fault simulation now finds

`--odd` draws hubs, files, rings and rows, with gateways that die together, ranges, and revisions while a host is cut off. Of the first 19 seeds that were played to their end, none gave a wrong verdict or a hang. Three do not end whole.
In seed 5, a hub that hears only its gateway never gets its letter. In seeds 22 and 40, a part of the dead gateways' meshes is still out 150 rounds after the last fault, which is not traced. Girders are slow to play, as their gauges jam the fallback until the next schedule, which can take 70 minutes.

## What it costs an ordinary mesh

Three seeds of `traffic` were played for 840 rounds and one of `rough` for 600, with these changes, the mended wake-up and the mended search, and with 0.5.0. Three runs have the same radio bytes and meters, byte for byte.
The third seed of `traffic` parts in round 144, for a cause that is not traced. Its worst 20 sensors then spend 1,194 µC a round for 1,173, or 1.9% more. Its worst-off lasts 4.73 years for 4.96, and it covers 99.9885% for 99.9915%.
