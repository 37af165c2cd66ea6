# Sensors' histories, and snapshots

## The problem

A cracked hanger's trend began after the crack, so its line was flat, and an engineer could not tell whether to reset its alarm.
After a ship's strike, 45 of 1,500 values were saved. The readings had existed, but nobody kept them.

## What a sensor keeps

Flash may hold hourly medians but no round's readings, so a reboot loses the readings, and a snapshot says so. A ring of 300 readings and 169 medians
take 0.9 KB at two bytes each, and widen only when a value needs it. Learning takes up to 2.6 KB of the same 4 KiB. Where both together need more, the pool gives way.

Recording takes 0.7 µs a reading, which is 1.2% of the simulator's time on `steady`, timed around each call over 120 rounds. It takes 0.9 KB of a host's 46 KB for
each sensor, and 1.3 KB after a week. An order and a summons are trailing fields, so no bit on the air changes while nothing is fetched.

A reply must never be taken for another round's. A short tag would wrap, and a whole number would double each reply. So the note's topic names the round,
and a message writes that once for all its notes. Each value also bears its calibration's version, which the gateway turns into a revision.

## How a snapshot is ordered

| 6,000 sensors on `traffic`, seed 7101 | fetched after 14 rounds | after 18 | after 27 | the most that a verdict was later |
|---|---|---|---|---|
| An order for each sensor, in three parcels a round | 2,810 | 4,439 | 5,751 | 1.3 s |
| **A summons in final calls and confirmations, then orders for the rest** | 5,951 | 5,993 | 5,996 | 1.4 s |

The first was the plan, as letters go that way. It is in the commit "Keep a history in each sensor, and fetch it by orders in parcels". The guess of 900 orders a round was
wrong: about 550 left, and many were repeats, as long parcels take several rounds. Naming a sensor also costs more than its reply.

A summons goes down one level of a cluster in a round, since the deepest families meet first. That costs little, as the replies must be spread anyway: all of them are about
20 KB, and a relay's pool is 7.3 KB.

At first only that pool set the pace, so 500 sensors answered within four rounds. The promise check then saw rounds at 24% of raw. Every mesh now gets at least the 11 rounds
that 6,000 sensors get. On three bridges of 500, the dearest round fell from 20.8%, 19.9% and 19.7% to 16.5%, 16.6% and 17.7%. A small mesh's snapshot takes up to seven rounds longer,
so `test_a_snapshot_comes_up_a_trunk_and_costs_no_round_a_reading` now allows 15 rounds, not 12. The manual promises 19.

On `traffic` and `hot`, five and four sensors that had delivered every reading were still lacking after 18 rounds. They had answered no summons, and up to five parcels in a row
failed to reach them. The last came after 33 and 30 rounds. So the command stops waiting after 19 rounds if at most one sensor in 200 is left, names those, and the cluster
goes on. A summons that helpers repeat might reach them sooner. That was not built.

At first a snapshot of the newest round gave up at once on the sensors that were unreached in it, which are those that it is for. It now waits ten rounds for them.

## Where it is saved

| option | |
|---|---|
| In the rounds in which the replies come, as learned lines are | Not built. A refused or late round would lose them, and a reader would have to decode every later round |
| **Notes whose ids name their request** | The log saves an id once, so repeats and rival leaders do no harm, and its index of ids finds them. Backups need nothing new |

The gateway keeps nothing in flash. Each Finish says what is still lacking, and each Answer offers what has come, until it is saved. `run` applies the same rules at its desk,
so its figures include the fetching, and its files repeat. The first tests on 40 sensors proved nothing, as so small a mesh saves every value with its round.
Sensors whose values are saved are now not waited for, and the tests use meshes with a trunk.

On a real cluster of 6,000 (`traffic`, seed 7102), the leader was killed when 3,311 readings were saved. The command ended 19 rounds after it began, with 5,994.
Two sensors had rebooted, and four had not answered. Every fetched value in this entry was compared with the site's readings, and none differed.

## What it costs

These are from `python -m benchmarks.fetching`: the same 40 rounds with and without the request, one run each. No round was inexact.

| | more charge: the hardest-hit sensor | mean of the 20 worst-off | verdicts later: mean, and most | readings covered, of 240,000 |
|---|---|---|---|---|
| A snapshot on `steady` | 30 mC | 13 mC | 0.01 s, 0.2 s | the same |
| on `traffic` | 21 mC | 11 mC | 0.00 s, 0.8 s | 1 fewer |
| on `hot` | 23 mC | 12 mC | 0.02 s, 1.1 s | 11 more |
| on `fades` | 60 mC | 31 mC | -0.1 s, 9.6 s | 75 fewer |
| 16 histories of 242 values on `traffic`, in 27 rounds | 5 mC | 2.5 mC | 0.03 s, 0.6 s | the same |

The replies share the standing pass, so a single verdict can be later. Under fades, any change of timing also meets other fades, and one run cannot tell the two apart.
A pass of their own after the final call would spare the verdicts altogether, but keep the trunk awake for it. That was not built.

A sensor that is to last ten years may spend 1,970 mC a day. So a daily snapshot takes 1 to 3% of the hardest-hit relay's budget. By proportion, the 56 whole histories that alarms
may fetch in a day take 1.5%. Without budgets, an untuned site's 1,500 alarms a day would take about 40%.

| the worst-off sensor's years over a day | nothing fetched | alarms' histories and one snapshot |
|---|---|---|
| 240 hangers, raw values, tuned on April | 14.61 | 14.61 |
| the same with baselines, which raise more alarms | 14.83 | 14.83 |
| `steady`, 6,000 sensors, seed 7101 | 10.70 | 10.98 |

The last row is no gain. The two runs get different schedules, which moves the worst-off sensor by more than fetching does. That is why the short paired runs are given.
