# Rotating relays

*This mechanism has gone. Its code last stood at 06183f1.*

On a fixed tree the gateway's neighbours work every round and die first. The gateway cannot see batteries, so
it keeps a ledger from its charge model and reshapes the tree a few routes at a time, every 16 rounds.

## The first design gained almost nothing

It minimised the worst total at a horizon of half the rounds so far (commit 2185570). That finds the even load,
which the first tree already has. But a summary grows with the square root of its subtree, so two neighbours
that carry 3,000 sensors for a third of the time spend less than six that always carry 1,000. A long horizon
never sees this: it assumes that the hot relay stays hot. A horizon of a sixteenth of the past does.

By the model, over 2,880 rounds on one span of 6,000 (`tests/mesh/routing/meshes.py`, seed 102), orders
included. *Busy* is two passes and three times the summary bytes, like `drift`. Each cell is the worst-off
sensor's mean µC a round, and the mean air bytes a sensor. The last two rows are from a later search.

| design | steady | busy |
|---|---|---|
| fixed tree | 679, 33.5 | 1,529, about 42 |
| long horizon | 668, 33.5 | 1,480, about 42 |
| short horizon, charge valued as in the first tree | 593, 37.7 | 1,146, 58.0 |
| short horizon, charge valued less | 610, 34.5 | 1,178, 46.9 |
| **the same, under a ceiling** | 624, 34.6 | 1,308, 45.6 |

Valued in full, rotation leaves over 200 trunk nodes where there were 80, as retired stretches keep their
twigs. Demoting them first in each call helped little. Valuing charge less gave up 3% of the life for most of
those bytes.

## On the meters

Reference sites of seed 24, against the fixed tree's whole day:

| site | fixed | rotated | rounds |
|---|---|---|---|
| `steady` | 672 µC, 8.37% of raw | 611 µC, 8.71% | 2,880, about commit e6021c0 |
| `steady` | | 614 µC, 8.62% | 1,000, commit cb5d33c |
| `drift` | 1,435 µC, 10.02% | **3,378 µC**, 10.70% | 2,880, about commit e6021c0 |
| `drift` | | 1,340 µC, 10.30% | 1,000, commit cb5d33c |

Over 120 rounds it changes little. On `drift`, seeds 21 to 23, it took 1,629, 1,564 and 1,582 µC to 1,606,
1,578 and 1,566. On `steady` it changed at most ten routes.

## Why there is a ceiling

In the 3,378 µC run, rotation changed only 315 routes all day, and left one relay carrying 3,625 sensors. A
replay showed a single order staying undelivered from round 47 until at least round 607, and the gateway
improves nothing while an order is owed. Whatever holds orders up, a design that runs relays hot on the promise
of relieving them must survive that promise being broken. So rotation now never puts a relay above the charge
that three years allow, unless one is there already. That costs about a tenth of the life under a busy trunk.
The rows above were metered before the ceiling.

## Whole days with the ceiling

The gateway now also improves the tree past an order that is 16 rounds overdue. `oddspan run`, 2,880 rounds, every
verdict checked; the charge is the busiest radio's.

| site | seed, commit | of raw | worst round | µC a round | life, years |
|---|---|---|---|---|---|
| `steady` | 71, aaded89 | 8.40% | 10.0% | 500 | 11.41 |
| `steady` | 72, 16dc27f | 8.61% | 10.5% | 514 | 11.16 |
| `drift` | 71, aaded89 | 10.22% | **20.4%** | 1,042 | 6.00 |
| `drift` | 72, 16dc27f | 10.83% | 14.6% | 1,132 | 5.56 |

So rotation takes `drift` from about 4.5 years in its first hour to 5.6 or 6 over a day. The 20.4% was round 2,486,
which was complete and took 26 s. The next dearest was 14.9%. [The dearest rounds](dearest-rounds.md) gives its cause.
