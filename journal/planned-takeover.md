# Taking over from an absent gateway

## The problem

On the planned mesh, only a gateway beside a dead one stood in for it, with no mends. None stood in for one that had only lost the stations.
On `outage-2`, where one of two gateways is off for 160 rounds, it covered 0.634 against 0.995 for grown trees.

Grown trees lose two or three rounds of that mesh. A schedule for 3,000 sensors takes over 15 rounds to deliver, so no design that sends one can match them.
[An earlier attempt](bugs/planned-standby-never-took-over.md) did send one, and had 57% of the mesh after 200 rounds.

## The options

| option | verdict |
|---|---|
| Treat the absence as a revision that retires the gateway | Too slow, as above |
| Plan a spare trunk in advance | Not built. Both gateways would have to agree on it at every change of schedule, and it wears relays that are seldom needed |
| Tunnel the dead gateway's traffic through a chain of relays | Not built. A whole mesh's summary would cross 20 more hops, and the chain needs mends of its own |
| Learn the running trunk by radio | Not built. It takes a further round trip, and gives no link estimates |
| **Pass the routes on by wire, and change only the trunk** | 50 to 115 mends. It also serves a return, a retirement and a move |

## Getting the mends there

A sensor listens for parcels once in a round, those near its gateway first. So a parcel from the far side lost a round at each hop.
The rows are single runs of 2,400 sensors with two gateways, and each adds to the one before.

| parcels go | rounds until the ward was whole |
|---|---|
| Inward in the fallback's cells, which come in the opposite order | 5, with relapses |
| By ways that turn inward only once | 3 for most of it. A branch was still out after 7 |
| Along both trunks, whose nodes listen all the while for a call | 2 |

I had assumed that the downlink was reliable. Its receiver listens in one slot, so twelve hops at 5% loss succeed in about half of the rounds.

## On links that follow distance

That design failed on `steel` with two gateways, where the joined trunk has 60 to 70 hops. Seven tenths of the ward were still out after 40 rounds.

| cause | change |
|---|---|
| A parcel covers about 20 hops a round, and whole routes took 58 bytes each | A mend can give a role alone, in 13 bytes |
| I sent the furthest first, as they have furthest to go. The trunk then joined up last, after the clocks had parted | The nearest go first |
| A trunk node that awaited a late child acknowledged a parcel, and dropped it | It takes parcels from the standing pass on |
| The old hops made a trunk of 997 slots. Its pass ran into the calls, and cost the deputy's own mesh too | Old hops are preferred only while the trunk fits 1.6 times the usual time. This one then took 811 |

With all four, that ward was whole in the seventh round, at a cost of 3.3 rounds of its readings and 940 of the deputy's own. I did not measure them singly.

## What else failed

- **An aggregator for each child of the dead gateway.** About a dozen under one parent jammed each other, and lost half of the ward in two rounds of twelve.
  Now they keep their cells, and one of them, or the deputy, listens there.
- **A joint schedule at once.** It was in mid-delivery when the gateway came back, and its clusters straddled the border. A deputy now waits 240 rounds.
- **Handing back as the mends arrive.** With half of them in place, a branch belonged to neither gateway: three of three bridges lost 770 to 1,600 readings in a round.
  I first blamed the returning gateway for not waiting, which cured none. With mends dated three rounds ahead, one of the three still did.
- **Announcing a schedule before it was deposited.** A gateway that died in the next round left a start that its deputy could not know.
- **A graft for a mesh that was asleep** reached nobody. Whoever cannot hand it on now hails, which wakes about one hop a round: 18 and 23 rounds on a strip of 400.

## Why nothing is counted twice

A label names its schedule, and reports merge only within one. A graft keeps every cluster and its name. The few clusters that it makes bear a new name,
and no schedule is made in that round. Two gateways may still both hear a sensor, and the stations then have one of them leave it out.

## Scores

Single runs on seed 4401. Cells are the settled coverage, the share of raw, and the worst-off sensor's years. No verdict was wrong.
Other work on this mesh came between the two columns for it, so the differences are not the takeover's alone.

| site | grown trees | planned, before | now |
|---|---|---|---|
| `outage`, one gateway | 0.9798, 16.4%, 4.9 | 0.9965, 19.0%, 6.1 | 0.9999, 14.5%, 5.9 |
| `outage-2` | 0.9955, 14.5%, 1.5 | 0.634, 15.5%, 4.3 | 0.9930, 11.9%, 3.1 |
| `storms-2` | | 0.914, 20.9%, 2.7 | 0.972, 21.0%, 2.3 |

`outage` and `storms-2` were played before the last two changes, for sleeping wards and dated mends. `outage-2` gave 0.9955 and 0.9884 on two earlier versions.
Each time the takeover cost two rounds. The rest is single rounds in which the ward lost a branch.

## A change of shift during a takeover

Seed 7101 of `outage-2` covered 0.984. Its gateway dies two rounds before an announced change of shift, so the ward was grafted twice and lost six rounds.
A deputy now grafts an announced schedule four rounds ahead, with mends dated to its start. That holds for its own as well as its ward's. Each row adds to the one before.

| change | rounds lost in the takeover | settled coverage |
|---|---|---|
| None | 6 | 0.984 |
| No requests for hails for a ward that only awaits its graft. They collided with its parcels | 5 | 0.989, partly by luck: a later break did not recur |
| Grafts are made ahead | 3 | 0.993 |

Three more causes showed in tests.

- Each repeat of a graft took new ways, and collided with the parcels that were still held. With steady ways, a blind ward of 88 was whole 5 rounds after its power, where it had taken 8 or never come.
- A deputy's parcels outlived its work, and turned sensors away from a gateway that was back. They are now given up after two rounds.
- A gateway without stations went on calling its former children, which then ignored their deputy's calls. Half of a ward stayed out. It now calls only those that report to it.

## A region's return

Four tests of a return failed, and I had blamed a deputy's late mends for all. Traces showed two causes.

| cause | change | what it gains by itself |
|---|---|---|
| A parcel's age starts anew at each hop, so a deputy's mends crept on for four rounds after the gateway was back | For six rounds after it is woken, a sensor that has heard a gateway since refuses a deputy's older mend that changes its parent | Two tests. One had lost 58 sensors for two rounds |
| A gateway that has announced a schedule keeps an old plan, and needs a pass in each round. A neighbour's repair ended at 26 or 27 s. The stations judged that too late, by a `pass_slots` that included a wait long past, and left a whole mesh out | A gateway with another plan is asked however late it is, and waits for that as long as a pass would fit | The other two. A round lacks 8 in place of 415, and 427 in place of 808, of which 407 are dead |

An earlier attempt had every served sensor refuse such a mend. That stopped each takeover from a gateway that had only lost the stations, as that one still serves.
Its sensors have not slept, so the present rule leaves them alone. Telling a mending gateway the round's plan at once changed nothing, as in lockstep the stations await its repair anyway.

## A return that lost its mesh again

[The promise check](promise-check-0.4.md#the-failed-returns-played-again) found that a span lost up to half of its sensors just after it had rebooted with its host.
In one process, power cuts of 3 to 12 rounds on a bridge of three spans of 500 showed that in 3 of 18 runs.

A list of every parcel's hops gave the cause. The deputy's last graft waited at the border for up to four rounds, and then turned the trunk that had just woken.
The deputy had meanwhile taken its own relays back, and the gateway's mends came two rounds later, in any order. The refusal of the last section could not help, as the parcel outran the first call.

I had taken every half-finished hand-back for unsafe, and so had dated it. But one order is safe: **a node turns only after its new parent has.** Those that have turned then
reach the gateway, and the rest still reach the deputy. A parcel that goes down the new trunk keeps that order by itself, and the trunk is listening for a call anyway.

Each row adds to the one before. A run fails if a round loses over 1% of the site.

| change | what it cured |
|---|---|
| The hand-back is undated, and goes down the gateway's trunk. The deputy delays its final call for it. A gateway that has heard nobody floods at once, in place of calling | 0 of those 18 fail, and they lose 9,217 readings in place of 13,005. Nine hand-backs of 2,000 sensors lose 7 readings in all, where one in five had lost hundreds |
| The old refusal is removed | Worse: 2 of 24 fail. I had expected the gateway's later mends always to come first |
| A deputy's parcel bears its round, and a sensor refuses one from before it woke. The deputy keeps its relays for six rounds, heard or not | Both of those |
| A deputy's graft of the *coming* schedule is undone only once that serves | Two runs. The gateway had undone it with routes of the old schedule, dated to the start of the new. Undoing it ahead, as routes in the downlink, cured those but failed two others, for want of order |
| A node takes no hold from one that has not taken its report | Two runs, which lost a cluster each. The gateway's hold had used up the number of the deputy's call |
| Messages that share their slots take turns; a trunk that has just woken stays for a late call | One mesh's round, from 86 sensors to 408. A call for a sleeping child had taken all slots of its sibling |
| A minority of living gateways no longer decides which Answers count | The same round, which had left out both sound meshes, as they had ended their round |
| A deputy votes twice for the round's first query, even if it has no time left | One round, which had left out both of its meshes for holding another plan |

Then none of 48 power cuts on new seeds failed, half of them timed around a change of shift. Nor did six on spans of 2,000.
With real processes, both failed rows of the promise check passed on their seeds, with four clients and on that bridge without its nine relays. Their author ran them, so they are no independent check.

Two options were not built. A parcel that expires a round after it is sent would be simpler, but most takeovers need a third round. Mends that are prepared,
and then committed by the deputy's final call, need receipts that go to the wrong gateway.

### Two changes of shift in a row

A strip of 400 loses a gateway some rounds before its change of shift, which comes three rounds after the deputy's. Cells are the readings lost. Each row adds to the one before.

| change | 1 round before | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|
| None | 561 | 1,731 or more | 675 or more | 1,452 or more | 857 |
| A deputy's parcel may take any hop in the fallback, and not only inward ones | 831 | 888 | 675 or more | 1,452 or more | 860 |
| A route that is sent again keeps its mend's date. It had served early, and then been replaced at the start | 831 | 888 | 585 | 571 | 761 |
| A mend that is dated past the first three rounds cannot be refused | 831 | 807 | 584 | 571 | 761 |
| A new graft waits for no receipt of the last | 831 | 693 | 561 | 561 | 748 |

The second row was kept although the first column is worse: on bridges of three spans of 500, the usual takeover fell from three rounds to two.

## Still open

- A sensor holds one dated mend, so the second of two changes of shift is grafted only once the first has begun. If they are under four rounds apart, the ward loses a round or two.
- Of 36 further returns on the last code, the 24 of whole spans passed, and one of the 12 of a gateway alone left a mesh out for a round. A graft that was dated ahead moved the mesh to
  the deputy after the return, and the deputy's two passes did not fit that round. The gateway should cancel such a graft before its date, from the top down.
- A joined trunk of over 700 slots does not fit the round. On four `steel` sites of 2,400 with two gateways, 217 to 901 of the ward were still out after 12 to 18 rounds, and in some rounds
  the deputy lost its own. The twelve rounds after the return lost 16,487 readings, against 28,396 before, and two of the four were not whole by then.
  One of those took 19 rounds. The other still lacked 165 after 29, with a call that ran to the end of every round. That was not traced further.
  A deputy should take only the clusters that fit, and two neighbours should share a ward. That would also reach a part that is cut off from the first.
- A gateway that a revision adds still loses clusters for a round, most likely as their old gateway lets go of them at once. It should keep them as a deputy does.
- The fallback cannot cross two deep meshes in one sweep, so a distant ward has none. A break in its trunk then costs the branch for that round.
- A deposit is held in the stations' memory. If they all restart while its gateway is dead and has no deputy, the mesh needs a whole schedule: 45 rounds on a strip of 400.
