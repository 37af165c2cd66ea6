# Fades: sweeps for the values, detours for the spine

## The problem

On `fades` each link's 5% of loss comes in spells of 5 s, on all frequencies at once and in each direction apart. Hopping does
not help, and at any moment about 300 of a tree's 6,000 links are down. The target is a coverage of 0.999, at a fifth of raw, for six years.

The first answer was a poll period of 1 s, so that polls outlast a spell. A forwarder then waited for all of its children, so
the waits added up along a path, and the slowest of 6,000 paths set the time: 16 to 29 s. That left no time for a query.

There are two problems, with different answers. A forwarder holds few values, and 0.999 allows six to be lost in a round, so
it may wait as long as nobody waits for it. A link of the spine holds up to all of them, so it may neither be lost nor wait.
This entry covers the first. [The trunk](mesh-trunk.md) covers the second.

## What was built

Each row is 120 rounds of 6,000 sensors, less 20 of warm-up, on two or three seeds. A round that is not exact counts as nothing.
The code of the rows marked *gone* was never merged, and is lost.

| design | commit | coverage | share of raw |
|---|---|---|---|
| the usual patience, then rescue | | nearly every round needs an open rescue, which meets new fades | |
| a forwarder gives up early, and reports once | | 0.05 | |
| polls with a period of 1 s | 8b68117 | 0.92, 0.89, 0.68; 0.46 on another seed | 17 to 54% |
| a detour round every faded link, with every sensor relaying | gone | 0.56, 0.25 | 43%, 152% |
| sweeps, and a spine that waits | gone | 0.979, 0.946, 0.950 | 15 to 16% |
| **sweeps, and detours on the spine** | c37cb14 | **0.9996, 0.9996, 0.9995** | **15%** |

**Detours everywhere** was the first choice, as it is one rule and not two. It took 70 to 160 KB a round.
The median sensor's radio took 900 to 1,200 µC, and the last forwarder was still 7 s late.
Its detours had faults that were mended later, so its coverage is too harsh. Its costs would remain.

**Sweeps** cost nothing where nothing fades: a leaf sends once and listens once, as before. A late value climbs to its aggregator within one sweep,
and the aggregators start after 11 s whatever is missing. About three values a round meet more fades than that allows.
Repeating an unconfirmed report in every fourth sweep, for links that fade both ways, took that down from about four.

**A backup parent** was not built. On this graph it saves nothing over a detour: every sensor must listen, and the value then needs a late
way up from a neighbour that has reported. It would also let two aggregators hold one value.

## What it gives

Five seeds that nothing was tuned on, at 1ef9a6d, by the acceptance checker:

| coverage | most unreached | share of raw | worst round | p99 | wrong |
|---|---|---|---|---|---|
| 0.9992 to 0.9995 | 40 | 14.8 to 15.9% | 20.0% | 19 to 27 s | 0 |

Five others, at c37cb14, gave 0.9987 to 0.9995. The miss was one round that lacked 518 sensors, as a query ran out of time.

A whole day at c37cb14 gave 0.9994 at 15.2% of raw, with no `incomplete` round. Two of its rounds lacked over 100 sensors, and the
dearest took 26% of raw. The worst-off sensor lasts **6.0 years**, on that one seed and with no margin.

| other sites | polls | sweeps and detours |
|---|---|---|
| `fades` with spells of 1 s, 50 rounds | 0.99999 at 15.4% | 1 at 12.9% |
| `fades` with spells of 2 s, 50 rounds | 0.99997 at 15.2%, one early round `incomplete` | 1 at 13.3% |
| a strip of 3,000 with spells of 5 s | 0.15 | 0.986 |
| `fades` under `packed`, 60 rounds | 0.27 | 0.58 |
| `faults` with spells of 5 s, 60 rounds | 0.48 | 0.90 |
| `field` with spells of 5 s, 60 rounds | 0.14 | 0.17 |

`steady`, `drift` and `field` played the same frames as before in 36 rounds, since they have no sweeps.

## Wrong guesses

- **That growth was at fault.** Most loss did follow a change of shift, but only because passes ran into the steps of growth, and a new spine
  needs a query. A join is three frames within a second, and a link that passes the first nearly always passes the rest. Growth kept its rules.
- **That sweeps would also help with heavy random loss.** On a strip at 20% they gave 0.75 against 0.82 for polls, at twice the bytes
  (that code is gone). So they are a mode, which the site's `burst_slots` selects, and they add about 480 lines and replace nothing.
- **That sweeps had no clashes.** A child whose slot lay whole sweeps before its parent's shared that cell for ever. That doubled the loss.

## What is left

- **Fades with other faults.** Sweeps take the time that a rescue needs, so a dead spine node costs its branch for a round or more. With a wrong
  survey as well the mesh does not heal: a tree cannot be regrown within round 0. Of 179 seeded fault simulations with spells of 1 to 5 s,
  none gave a wrong verdict, and six did not return to complete rounds in time. In the two that were traced, errands seldom reached their helpers.
- **Round 0** needs three passes. It or the next was `incomplete` in about one run in five. Readings that need a query in every round have not been measured.
- **`packed`** shares both rules, but its reports take most of a period at each hop, and the second pass that it needs in most rounds does not fit.
  Letting detours carry reports of over 24 frames changed nothing.
- **Life.** The worst-off are sensors that are dear to sample and two hops from the gateway. They listen for detours for 11 s in every round,
  since no wave tells them that it is over. Waking only those beside the neighbour on shift should save up to 400 µC of their 1,140.
- **The mode should follow the links.** A gateway that sees many reports fail their polls could announce sweeps with the next tree.
