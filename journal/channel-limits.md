# Limits: readings that are too high or too low

## The problem

The k-th-nearest-neighbour verdict cannot see sensors that move together. In 0.3.0, +1,500 microstrain on all 207 cable gauges raised nothing,
and nor did +3,000 on three gauges for two rounds. The latch also removed the rule by which a sensor that came to read like an alarmed one got its
own alarm. Fixed limits take that place. They must be exact, cost next to nothing while all is well, and flood no relay when a whole channel is beyond one.

## How the mesh finds them

| option | why not, or why |
|---|---|
| Cut the plan's buckets at each limit, and pull what lies beyond in a second pass | Not built. Counts are capped at k + 1, so the first pass cannot say how many are beyond. A strike would need a second pass, which short rounds lack, and every drafted plan would have to keep the edges |
| Ask for names and values beyond each limit, as for outliers | Priced with the existing codec: the last column below. A whole channel costs the busiest branch 1,357 bytes a round |
| A count and the furthest few, with no other names | Not built. It cannot say whether a given reading is beyond, so the delay could not go by sensor, and an event could not name its sensors |
| **A count, the furthest eight, and the sensors as runs, capped at 256 a link** | Chosen. A count that equals the coverage names a whole channel. Any other large group takes a query with no cap |

The busiest of six branches' bytes a round, in `harness/paper_mesh.py`, for 4,500 readings with a threshold query, ten rounds after the change:

| readings beyond one limit | without limits | with limits | names and values would add |
|---|---|---|---|
| none | 37 | 38 | 1 |
| 3, beyond both `high` and `high_high` | 44 | 61 | 9 |
| 207, scattered | 66 | 134 | 89 |
| half, scattered | 44 | 339 | 753 |
| all but one | 42 | 449 | 1,357 |
| all | 37 | 67 | 1,357 |

The paper mesh deals sensors to its branches by turns, which is the worst case for runs. A reading beyond both limits on one side is sent twice.
Disjoint bands would spare that, but a whole channel that straddled `high_high` would then need every name.

On the planned mesh (`steel` with lorries, 6,000 sensors, site seed 771, rounds 110 to 199), no verdict was wrong or `incomplete`:

| | share of raw, without limits | with limits | hottest radio in µC, without | with |
|---|---|---|---|---|
| none beyond, four radio seeds | 17.5, 17.6, 17.8, 18.1% | 17.8, 17.7, 17.6, 18.1% | 2,307, 3,076, 2,190, 2,403 | 3,241, 2,185, 2,348, 2,523 |
| all 4,500 strain gauges beyond | 17.8% | 17.9% | 2,410 | 2,826 |
| every second one beyond | 18.6% | 19.2% | 3,517 | 4,384 |

The first pair of runs, 2,307 against 3,241 µC, looked like a real cost of idle limits. Three more seeds showed that the hottest radio of so short a run
moves that much by itself. The last two rows are single runs, so their charges are as uncertain.

## Who shares an alarm

Sensors that go missing share an alarm if they reach the delay in the same round. That rule was the first thought here, and it fails the simplest case.
In the run with the whole channel beyond, two of 4,481 sensors were unreached in one of the first three rounds, and would have made a second alarm.
A channel that heat carries slowly over a limit would make one in every round.

So a channel has one alarm, and newcomers raise it again. Two things followed from that choice.

- Joining in silence would hide a broken hanger behind last week's lorry, and raising at once would page every 30 s during a slow crossing.
  Newcomers at `low` or `high` therefore gather for `off_rounds`. Those at a wider limit never wait.
- A gauge that is stuck at its rail keeps the alarm active, and someone will shelve it. Newcomers must not join a shelved alarm, or that shelf would blind the channel.
  That includes those that were still gathering when it was shelved.

## A second strike

At first an alarm held its sensors until it was reset, so a second strike on the same gauges paged nobody. Letting them be due again once the alarm is resettable
is not enough: one stuck gauge keeps it from ever being so, and after one jam the alarm holds the whole channel. So each sensor is let go by itself, for each limit,
after `off_rounds` within it.

Late verdicts first raised alarms of their own, and a slow crossing among them made one for each verdict. Their due sensors now join the channel's alarm by the same rules.
