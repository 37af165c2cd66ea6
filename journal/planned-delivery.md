# Getting a schedule to 6,000 sensors

Figures are from runs of 60 to 240 rounds, with a script outside the project that followed each update from hop to hop.

## The problem
A schedule is about 13 bytes a sensor, and is useless in part: a parent without its route cuts off its subtree. Delivering it was
harder than making it. On `steel` the installed schedule, which knows only the survey, covered 0.9999. The first measured one covered 0.7 to 0.97.

## When it starts
| rule | what happened |
|---|---|
| At a round that is fixed when it is made | Wherever delivery was slow, the mesh collapsed at that round |
| Once all but one in 400 have sent a receipt. A flood announces it six rounds ahead | On `steel`, 120 to 450 sensors were unreached on the old schedule, though under 40 had lacked their routes. A flood of 25 hops loses a round at each lost frame |
| **The same, announced 11 rounds ahead, and also in calls and confirmations** | 13 and 30, on two of those seeds |
| Cancel it if one of its aggregators dies | `decay` never got a schedule. Dropped |
| **Count those who would be cut off, and bear a third as many as now do badly** | A sound mesh waits for all but a handful. A failing one moves at once |

The last rule first used the present round's trouble. One bad round then started a schedule that nobody had. It now takes the least of eight rounds.

## The way down
A parcel names its way, so no sensor keeps a table. Each listens in one cell a round, which costs 22 µC.

| fault | how it showed | cure |
|---|---|---|
| Parcels merged into one that no hub could hand on within the round, and hubs shared their cells | 25 updates a round on `steel` | Parcels of 1,250 bytes on disjoint ways, and more listening after a long one: 170 |
| The gateway never learnt of a dead link on the cheapest way down | The same sensors stayed without routes | A sensor reports who took no parcel, and that link gets a toll |
| Ranks were spread by the square of the number of links, so a hub's leaves shared a few cells | Some updates had not been sent once after 60 rounds | Hubs and leaves are spread separately, and two parcels may share a slot |

The second cause was inferred, and its cure did not end the stalls on `steel`. Following single updates then showed that
many had never left the gateway. A sound `field` now takes about 30 rounds, and `steel` 60 to 100.

## A bad start must not make a bad schedule
Before the census, `field` loses up to half of its sensors in a round, and their reports with them.

- Missing sensors could not be parents. A region that was merely cut off got no seats, and lost 300 readings a round for good. They are now dear, not barred.
- Links without a report count as poor, which gave trunks of 50 aggregators. A route now asks for a missing report again.
- A new trunk held no standing plan, so its first round hung on one call. An aggregator now gets the plan with its route.

## Asking again
Where links fade, a call often loses a branch. Each pass used to stand alone, so a call for one stale aggregator put all the others at risk, and
ran so late that the new plan could not be sent. After one change of shift `fades` lost 400 to 2,800 readings in most rounds.
A repeated question now keeps its name. Only those who have not answered do so, and the gateway adds up both passes.

## Since then
A whole schedule cost `steel`'s hubs about 600 µC a round while it was being sent. Routes now travel [in broods](planned-broods.md).
