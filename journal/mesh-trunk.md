# The trunk: a second way for the spine

## The problem

The spine has about 27 links, and each carries the summary of everything beyond it. On [`fades`](mesh-fades.md) one of them is
down in three rounds of four. The sweeps end at 15 s, so the standing pass and any query must share the other 14. To lose half of the mesh
once in 500 rounds already misses the target, so what counts is the tail of a pass's delay.

The graph limits the choice. A sensor hears 16 of the 600 in its range, so two neighbours seldom share a third. But 97% of
links have a way round of at most three hops, and most have three that share no relay.

## What was built

All four have the same sweeps. Each row is 120 rounds on the same three seeds, or two for the short spine.
The code of the rows marked *gone* was never merged, and is lost.

| trunk | commit | coverage | rounds not exact | standing pass late by: median, 97th centile | share of raw |
|---|---|---|---|---|---|
| one that waits | gone | 0.979, 0.946, 0.950 | 15 of 360 | 4 s, 12 to 13 s | 15 to 16% |
| six rings long, that waits | gone | 0.920, 0.870 | 7 of 240 | 0 to 1 s, 8 to 10 s | 23 to 24% |
| paired: a twin of two hops beside a link | gone | 0.9992, 0.988, 0.978 | 6 of 360 | 1 to 2.5 s, 10 to 11 s | 16% |
| **sealed, relayed by any neighbours** | c37cb14 | **0.9996, 0.9996, 0.9995** | 1 of 360, in the warm-up | 0.5 to 1 s, 2.5 to 4 s | 15% |

**The short spine** is exposed less, but the values from its far ends then travel by name through a few forwarders. That cost eight points of raw,
and 700 or so went missing in many rounds. The cause was not traced; a sensor holds at most 1,500 named values.

**The paired trunk** gives up a hop of progress for a successor that has a twin, which relays when the link fails. Too few links have one,
and a single twin is itself down for a tenth of the time.
A ladder of two rails, with an aggregator on each, needs even more shared neighbours, and was not built.

**Sealed relaying** sends the report or call unopened, by a path from the survey, to the node that it was meant for. The parent stays the parent.
So the rules against counting twice needed no change, and no node agrees on anything by radio. It takes about 10 KB a round.
An earlier objection, that sealed summaries grow with the depth, does not apply: each is merged three hops later.

## What it took to make detours work

The first version, whose code is gone, lost a round in every 100 or so. Tracing each slow link against its fades showed why.

| fault | what mended it |
|---|---|
| Two tries arrived at the last cell together, and did so again on every beat | Tries are spaced, and each hop is acknowledged |
| A sender stopped at a lost acknowledgement, so a fade in either direction stopped it | It goes on, and repeats only what is unconfirmed |
| A report of ten frames met the receiver's own poll, and was dropped whole | The receiver listens past a gap, and a hop goes on while it makes progress |
| A tenth of the spine's neighbours had missed its one offer, and so relayed nothing | The spine offers again in the next round |
| The gateway's neighbour has no forwarders, so its three links had no relays | Sensors within two hops listen, on every second beat |
| A new spine's plan waited at each fade, and one shift in five began with a query | Relays listen from the start of a shift's first round. It is now one in nine |

A long stride has few ways round it, so a spine node prefers a successor with two. Asking for three made the spine wander, to 36 nodes from 25.
Doubling the weight made it 46, and coverage fell to 0.98.

A beat of 37 slots for the relays left the 97th centile at 4 to 6 s. With 23 it was about 3 s, for more listening.

## What to build next

- **A way round a dead node.** A detour mends a link. If a child also knew paths to its grandparent, that could merge the sealed report in place of the dead node's,
  as contributors are checked at every merge. That is the one step that could also help `faults`.
- **Detours on demand, on any site.** They would carry the spine over a link that dies in `field`, with no rescue. Their relays spend about 500 µC a round
  on listening, so they would have to be woken only once a poll has failed.
- **Paths that follow the real links.** They come from the survey and are never corrected. If a fifth of its links are wrong, half of them are dead.
