# Trends: the cheapest way to fetch a hundred values

An alarm gave a distance and nothing else, and distance misleads: a hanger that kept losing strain read 4, 36 and then
6 times d as it neared the deck's readings. An engineer needs its value over time, and its neighbours'. Those lie in the
crowd, where the detector only counts. Every byte of them passes the gateway's neighbour on shift, at 0.66 µC a byte and
about 85 µC a frame.

## Options

`python -m benchmarks.alternatives.watch_lists SITE --rounds 308` (at commit e8101b7), on the `steady` and `drift` reference sites, with
100 watched sensors. The figure is the radio charge of the gateway's six neighbours together, in µC a round. It is
steadier than the worst-off sensor's life, which in so short a run depends on who had which shift.

| design | `steady` | `drift` | plan, summary on `steady` |
|---|---|---|---|
| no watching | 1,996 | 3,962 | 50 B, 509 B |
| each value with its sensor's number | 2,466 | 4,380 | 172 B, 799 B |
| in list order, and not if the summary names it anyway | 2,113 | 4,226 | 172 B, 590 B |
| the same, against a guess in the list | 2,097 | 4,196 | 201 B, 577 B |
| that, with a new list whenever the alarms change | 2,520 | 4,575 | 204 B, 570 B |
| **a guess for every sensor that the plan would not name** | **2,078** | **4,162** | 212 B, 565 B |
| that, with the planner told what the list adds to a plan | 2,075 | 4,157 | 212 B, 565 B |

- **When the list is sent matters as much as how values are coded.** `steady` has about 60 alarms, and those near d come
  and go all the time. Following them at once costs six times as much as the chosen design. So the list waits for a plan
  that is going out anyway. Only a pin, or the neighbours of the five worst alarms, are worth a plan of their own. An
  outlier loses nothing by the wait, as the verdict names it.
- **Guesses gain less than I expected.** I reckoned on 30 bytes a round, and got 13. The first version gave no guess to
  a sensor that any pass had named. Under drift that is the second pass, so the standing pass sent those values in full.
- The last row is not worth a tie between the planner and the list, and was dropped.
- A pass of its own for the list was not built. The cost model puts any pass at 220 µC before its first byte, which is
  more than the whole of the chosen design.
- Leaving sensors in alarm off the list, because the plan names them, would save some 50 bytes a plan. But a value
  would be lost in just the round in which a failing hanger enters the crowd.

Half a day at commit fcb5e82, checked against a centralized computation, is in [the manual](../docs/alarms.md#trends). The
worst-off sensor lost a year on `steady` and gained 0.4 on `drift`. I take both for the luck of the trees: on `steady`
the twenty worst-off spent the same as without a list, and on `drift` the gateway's neighbours spent 4.7% more. No whole
day has been run both ways.

The list is a field of the query, so the firmware did not change at all.

## Who keeps the list

It follows from the saved alarms and pins, which each station's index holds. The index tells the desk after every round,
so a new leader has it. But the index runs on a thread of its own, and `run` must repeat byte for byte. In lockstep the
conductor therefore runs the same rules on its own decisions, and there are no pins.

## Finding a sensor's values

They are saved in the round, so the hash chain and the pair's guarantees cover them: 410 B a round on the built-in
bridge. Rounds of the first release have none, and keep their bytes and digests.

Without an index, a request for a sensor with no values would read three years of rounds. A row for each value would be
some 180 rows a round. The derived file instead lists, for each sensor, the blocks of 256 rounds in which it has any.
That adds 10 B a round to 98, and 70 µs a round to the 150 of a rebuild.

That was not enough for a watched sensor, which has a value in every block. Each request decoded every round, with all
176 of its values, to keep one. Twelve clients that each read 4,096 rounds took 36 s together, on a busy 32-core machine.

| option | result |
|---|---|
| Shorter pages | The same work in more requests: a year is still a million rounds decoded |
| Columns in the alarms' index | Not built. Filing takes about 1 ms a round, which would make a rebuild, and so the time without alarms, several times as long |
| **Columns in a file of their own, filed in the background** | The same twelve took 1.5 s. It costs 322 B a round, beside 713 B in the log |

Each row is sealed with the digest of its block's last round. The log's hash chain makes that vouch for the whole block, so
the file needs no version, no check at a start and no care after a restore: a row that does not fit is read from the log.
My first version remembered how far it had filed, and so skipped a block for good when the first write failed. It now asks the file.

## A side effect

A longer plan shifted a few frames in the test of a gateway's return after 30 rounds, and it failed. Without any list it
fails for three of the first six seeds too: the last sensors come back after 9 to over 12 rounds, and it allows 10. One
cause is mended: a helper that also missed a child spent its errand's train on its own frequencies. Over eight seeds
that took the tail from 278 sensor-rounds to 239, which is within the noise. Three of them still take over 10 rounds.

## The chosen design, measured

The list rides with the standing plan, and the values with the standing pass, so watching adds no pass. Only a round whose plan
lacks a value that is due, as after a revision or a restart, asks for it in a pass of its own, if there is time for two. A value costs
about a byte on each link above its aggregator, and nothing if the plan names it anyway.

| 6,000 sensors, 100 of them watched | the radios of the gateway's neighbours | share of raw | values saved | a round's record |
|---|---|---|---|---|
| `steady` | +4.1% | 12.3% to 12.4% | 176 | 1,060 B; at most 1,300 |
| `drift` | +5.0% | 13.6% to 13.7% | 151 | 1,010 B; at most 1,320 |

These are from `python -m benchmarks.alternatives.watch_lists SITE --rounds 308 --designs none chosen` (at commit e8101b7).

Over 1,460 rounds of `oddspan run`, with `watched_sensors` at 0 and at 100:

| | whole charge of the gateway's neighbours, mean | of the 20 worst-off, mean | the worst-off sensor's life, as metered | as projected |
|---|---|---|---|---|
| `steady` | 463 to 476 µC | 577 to 575 µC | 10.6 to 9.6 years | 11.3 to 10.7 |
| `drift` | 764 to 800 µC | 661 to 673 µC | 7.8 to 8.2 years | 8.3 to 7.7 |

Each is one run, with an earlier firmware that had shifts of 48 rounds. The two grow different trees, which moves a single sensor's charge by 100 µC either way, so the means
say more than the lives do. Expect watching to cost up to 5% of the life.
