# The search: offers go out, and only the needed sensors join

This replaces the open offers of [the first rescue](mesh-rescue.md), whose code is at b261958.
The mesh protocol has the present rules.

The figures come from [6,000-sensor sites](ruler.md) played in one process, on the seeds that the design was tuned on.
The variants that failed were not committed, so their figures cannot be made again.

## The problem

At b261958 `field` had a coverage of 0.9995 to 0.9999, and its worst-off sensor lasted 5.9 years. Two things were wrong with a rescue:

- **A join tried one parent once,** and succeeded about 75% of the time.
- **After a cut of the spine, every sensor that heard an offer joined, and offered in turn.** That failed for about 40% of
  such cuts on `field`. It also left junk paths of 8 to 12 hops in the tree.

## The choice

Behind a cut, nearly every sensor still has a good parent. Only the heads of the cut-off branches need a way. So offers
now spread without joins, and the joins retrace them, from a head back to a helper. Only the sensors on that path move.
A joiner asks each offerer that it heard, up to five.

| option | built | what decided it |
|---|---|---|
| every hearer joins | yes, b261958 | failed for about 40% of the spine's cuts |
| **a search that the whole cut-off region passes on** | yes | about 4 failures in 55 trials |
| a search with only part of the region awake, and the rest told to wait | yes | too sparse for offers to get through |
| an escalation in which all aggregators join | yes | left 128 aggregators of junk |
| a sensor that hears nothing withholds its report | not in full | argument |
| offers to sensors that are scanning | not in full | argument |
| a spare tree | not in full | argument |
| a rolling change of tree | not in full | argument |

The last four have no measurements, and are weaker evidence than the rest.

## What it took to make it work

| first version | what happened | now |
|---|---|---|
| 6 offer slots in each step | They saturated | 18, after the helpers' step |
| A call of 128 errands starts a search | It reached the far end of the spine too late | 14, and 6 for each newly silent sensor |
| A sensor listens for offers whatever else is due | That blocked calls | The listening yields to a call |
| A call takes whichever frequency its hop gives | 1 to 3% of calls were acknowledged by chance, by a radio that awaited another frame | A call avoids those frequencies |
| A child's patience is cut to 3 periods | It caused drops | Reverted |
| Any stranded sensor listens for a search from afar | Up to 6,000 µC a round | Only a branch that gets the `STRANDED` wave does |
| The spine appoints without testing the link again | An appointee on a poor link, which never acknowledged, became the spine in 4 of 15 changes of tree | A probe comes first |

## What it bought

The same change brought [doors](mesh-doors.md), [longer shifts](mesh-shift-length.md), a fourth window and new timing for
the spine. These figures are of them all together.

| case | at b261958 | after |
|---|---|---|
| a cut of the spine is not mended | about 40% on `field` | about 4 in 55 trials that kill a spine sensor |
| `field`, coverage | 0.9995 to 0.9999 | 0.99991 to 0.99999 once settled, in 120 rounds, at 14.5 to 18.5% of raw |
| `faults`, coverage over the whole run | | 0.99991 to 0.99996 |
| `outage` with two gateways | 0.966 at 29% of raw | 0.9957 at 13.4% |

## What it cost

I tuned the search on runs of 120 rounds, and compared it with its predecessor on long runs only afterwards. That was the
wrong order. On the same `field` sites, one run each, **the design at b261958 is the better one**:

| site seed | design | rounds | settled coverage | share of raw | worst-off |
|---|---|---|---|---|---|
| 905 | b261958 | 616 | 0.99989 | 16.0% | 5.7 years |
| 905 | the search, with shifts of 96 | 616 | 0.9972 | 19.4% | 4.0 years |
| 701 | b261958 | 700 | 0.99958 | 16.0% | 6.1 years |
| 701 | the search, with shifts of 96 | 964 | 0.9953 (0.9998 up to round 700) | 17.5% | 3.8 years |

These lives hold half as many shifts for the search, which counts against it. Coverage and bytes have no such excuse.
Among the unlike sites, a low threshold went from no `incomplete` round to 46 of 78, a disc of 24,000 sensors from 0.9955 to 0.898,
and a strip at 30% loss from 0.66 to 0.33.

The change bundled the search, doors, longer shifts, new timing and a new way to appoint the spine, so the cause is not known.
The trees are the first suspect: [poor ones](mesh-turns.md) come with each long failure, and a longer shift keeps them twice as long.
The parts should be put back one at a time on b261958, and each kept only if it wins on these two sites.

## What is left

- The trials that still fail are mostly of Wi-Fi near the gateway, or of a death in the middle of a query.
- In 700 rounds of one hard `field` seed, several cuts near the gateway were not mended within their round. Two of them
  cascaded, for about 8 rounds each. That run had a coverage of 0.988, and 4.6 years. [The errands had not arrived](mesh-turns.md).
