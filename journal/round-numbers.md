# The source names a round, and the pair numbers it

## The problem

Up to 0.3.0 one counter was the radio's clock, a verdict's identity, its place in the log and a file's row. Parties that could not hear each other all advanced it.
When two had given one number to different readings, `intake.py` guessed from wall clocks which was right, and the loser stayed on one disk, where only `verify` showed it.
On real processes, a gateway's restart with a station away left 14 exact verdicts unsaved. Ten of the README's 45 known issues were of this family.

Each fix had added a rule of inference: `even_ms`, `outruns`, `overtook`, `_wastes`, and six fields that the desk's thread set in the node, some in a required order.
Two of the bug entries show [pairs of histories](bugs/missed-rounds-and-clocks-set-back.md) that leave the same bytes on every disk and need opposite answers. So no further rule could have worked.

## The options

They were compared in an abstract model, before this code was written. It had partitions, pauses, lost and old Answers, wrong clocks, week-long power cuts, old disks, restores and revisions.
The rivals were bare schemes, without 0.3.0's repairs.

| design | histories that fail | how |
|---|---|---|
| **A name from a drawn clock, ordered by proof, with late notes** | **0 of 100,000** | |
| A shared counter | 6,044 of 10,000 | mostly losses |
| The same, with late notes | 238 | order; rounds that never took place |
| The number from the wall clock | 4,435 | losses, also with right clocks |
| The same, with late notes | 710 | a clock that was ahead stops the log |
| The name from the wall clock, numbered by the pair | 263 | the log stops; order |
| Late verdicts appended as rounds | 1,397 | order |
| The chosen rules, trusting times where proof is lacking | 168 | order |

The shared counter with all its repairs is 91df9bd. With late notes added, it is the commit "Save late verdicts in the log, and serve and export them".
The price of proof is that 1.1% of the model's verdicts were late though they were in fact later.

## What the model left open

| question | chosen | not chosen |
|---|---|---|
| How does a station learn that its log holds a verdict? | It looks the name up. A round's number is its tick less an offset, which is 0 unless a note says otherwise | A table of names would be derived state, with its own damage and repair. A note for each round would double the log's rows. "Delete what the log has passed" is one of the planted bugs |
| When are two verdicts the same? | By a digest of the name, revision, placing, coverage and lists | Equal bytes: two stations that judge the same Answers differ in their timing and explanation, so every failover would make late copies |
| Where does an offer begin, without numbers? | At the position that the receiver says it wants | At the queue's head: a station that cannot write never learns what was saved, and would offer its first 128 for ever |
| A late verdict over 1 MiB | The leader puts it into its proposal, as it does a round of that size | Pieces, as for revisions, were planned and not needed. That limit is for notes that wait in beats |
| Where does the queue live? | On disk and in memory, at about 1.5 kB a round | On disk alone, as before. That needed three more lists for full, broken and displaced stores, and dropped verdicts beyond 20,000 |
| A verdict under a lost revision | Late, inside a refusal that keeps its bytes | Showing it under another revision would give wrong names and units |
| Old pending rows | Read as clock 0, and never rewritten | A new store format would have to migrate backups too |
| How long does a change of clock await an absent station? | As long as a round was overdue: up to 30 s, or 10 minutes if its `after` proves that several ticks are missing | A cap of 30 s throughout made 20 verdicts late that 0.3.0 had saved as rounds. A floor of a minute, as for refusals, doubled 0.3.0's pause after an outage of 25 s |

## What went wrong

- A refusal under a borrowed revision is wrapped like a verdict. It was taken for one, so it waited in its queue for a record that never came. The simulation missed that, as it only looked for losses. It now requires that every queue drains.
- A returning station's forecast counted verdicts that a new placing had made late, which moved hosts past records. A forecast now counts only under the latest placing.
- A refusal has no readings, so it was given all the names that its station knew as it decided. A station that refused an old tick again thereby proved an order that was false, and older verdicts followed it as rounds. One history in 300 showed it.
- The planted leader that hears only its voters had shown on 3 of 300 random seeds, one of them among the 60 that the test ran. It now shows on 1 of 300, so the test sets its scene directly.
- The log's code was expected to shrink, and grew by about 400 lines. The 423 lines of `intake.py` became about 650 in seven files, as a queue needs its forecast and its look-up by name.
  The folder is smaller only because the clocks' vote, the trends' columns, the survivors' client and the logging of troubles have left it.

## Two bugs of dating

- While the leader's disk hung, the desk overwrote its one field of sightings, but the other station's beats queued. So rounds were dated by that station's clock alone, even an hour wrong. Sightings now queue with the verdicts.
- A stepped clock counted as wrong only after two rounds. A station now goes by its steady clock from the last round on which the clocks agreed.

## Measurements

All on a shared machine of 32 cores, at a load of 40 to 67.

A backlog of 20,000 rounds on three processes took 8.7, 5.4 and 6.1 s at 91df9bd, and 6.7, 7.5 and 6.1 s with queues, run by turns. An earlier pair of runs at less load gave 3.8 and 4.1 s against 9.9 and 5.7 s. So it may be slower, by the digest that each round now needs.

| backlog, with real stores | CPU for 200, at all three stations | for 20,000 |
|---|---|---|
| Ticks are the numbers | 0.08 s | 7.0 s |
| Ticks have an offset | 0.20 s | 12.2 s; 34.4 s before the offsets were cached |
| All late | 0.04 s | 12.0 s |

A start with 20,000 pending verdicts takes 0.5 s, and the last page of 20,000 late ones 15 ms.

`python -m benchmarks.wired_faults --planted` runs the real ports, desks and nodes. These are the first 40 seeds, from before the fault `revise_apart` was added:

| planted bug | seeds that fail | as |
|---|---|---|
| An equal tick follows | 6 | a tick twice |
| Any tick of the clock is proof | 2 | order |
| A verdict is deleted once the log has passed it | 5 | lost |
| Any revision fits | 0; 1 with that fault, which was added for it | a revision goes back |
| A second verdict of a name is dropped | 8 | lost |
| A late verdict is saved again | 27 | twice |
| Gaps between clocks are filled | 40 | made up |
| No gap is filled | 6 | a skipped tick |
| The wait has no end | 7 | stuck |

## The waits that were chosen

A station that is away may hold verdicts that the next round would make late, so the leader waits for it:

| the leader would save | it waits for |
|---|---|
| Several refusals at once | As long as no round had been saved, but 1 to 10 minutes |
| A round of a new clock | As long as a round had been overdue, but 3 to 30 s; or up to 10 minutes, if its gateways know of several ticks that the log lacks |
| One refusal | 3 s |
| An `incomplete` round, just after gateways have returned or a time with no leader | 3 s |

It does not wait in a failover, when it has overheard the gateways itself. During a wait, new rounds are judged and stay pending. After 3 s the leader's
status says `saving: false`, and names the station in `awaiting`. A new leader counts the time that the pair has waited.

While a station is away and no gateway can be reached either, the pair refuses nothing, since the gateways may be with that
station. A last round that their loss left `incomplete` stays pending too. The `reason` says that no gateway is reached, and the rounds are saved once either is back.

If a station loses its last host or gateway while that owes an Answer, it keeps the round open for 10 s.
