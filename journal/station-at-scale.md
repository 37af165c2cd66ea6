# A round with 1,000 gateways, of which 70 are mending

At 06183f1, 6,000,000 sensors that each reboot about once a month took 15 to 29 s a round, and up to 18 CPU-seconds at a
station. One round lacked 72,000 healthy sensors. Every step waited for every gateway, every query went to all of them, and a
gateway that could not answer in time lost its whole mesh, as an exact verdict outranked an incomplete one.

## What a reboot costs one mesh

From the built-in bridge of 6,000 sensors: 400 rounds with a reboot in every third, and eight reboots chosen on the spine.

| case | first answer | answer after the repair | sensors that it lacked meanwhile |
|---|---|---|---|
| no reboot | 4.1 to 5.3 s, and up to 8.7 s in one round of twenty | | |
| most reboots | the same | 12.0 to 13.6 s | 1 in two cases of three, and up to 31 |
| one of the 20 sensors with over 300 below it | 4.4 to 5.6 s, and 7.8 to 14.1 s in the next round | 19.0 to 21.9 s | 660 to 2,654 |

So most repairs bring nothing: the only missing sensor is the rebooted one. And among 1,000 meshes the last row comes in one
round of four or five. `benchmarks/model_gateway.py` has these times, and a second rescue in one repair of 200, which is a guess.

## Whom to ask

A gateway's first summary shows where its readings lie. A later query that touches none of those places has an empty answer,
which the station need not fetch. A gateway that does owe an answer, and has not given it, still counts: its places stay as
coarse as they were (`Picture.except_within`), and the bounds say whether that leaves a doubt.

| a live gateway that has not answered a later query | result |
|---|---|
| Leave its mesh out, and be exact over the rest (06183f1) | Loses 6,000 sensors, although five gateways in six hold nothing that a warm round asks for |
| Keep it, and drop the later query for all | Not built: every outlier of the site stays unproved |
| **Keep it, with its places left coarse** (fb426b9) | Exact unless a doubt lies near its own readings. Then `incomplete`, with the rest proved |

A gateway that is down, or silent for twice its pass, is still left out if that makes the round exact. So is one that holds
another plan and has no time for a pass, since its counts add to nobody's. Treating its places as crowded to an unknown
degree was thought through and not built: any reading of its own in a thin tail would be a doubt.

## What to wait for

`python -m benchmarks.station_rounds --seed 11`: one conductor, 1,000 model gateways, 20 rounds, all verdicts right.

| design | cold round | median | worst | asks in a round of two queries | unreached, median |
|---|---|---|---|---|---|
| Wait for every repair (the conductor of b205a27) | 21.0 s | 13.4 s | 21.5 s | 1,000 | 68 |
| **With over 50 gateways, wait for repairs only while they seek one sensor in 1,000** (3abea04) | 18.0 s | 8.6 s | 16.8 s | 160 | 380 |

The price is about 300 sensors a round, or 0.005%, that a repair would have brought in 4 s later, and the cut-off part of a mesh
whose spine broke. They are listed as unreached, and the repair serves the next round. Sites of up to 50 gateways wait as before.

fb426b9 waited for any repair of one sensor in 20,000. With the model's first guess of 16 s for a repair of the spine, that
looked fine. Real meshes took 19 to 22 s, which one round in four or five would then have taken too.

A round of two queries still takes 16 to 17 s, as some mending gateway nearly always owes the second. Only firmware that
answers a query before its rescue would shorten that. With real stations (seed 32), three such rounds took 19, 22 and 24 s, and 5
to 8 CPU-seconds: in each, a gateway with a long repair or a deep tree owed an answer. So they had better be rare.

| plans with over 50 gateways | rounds 2 to 19 with a further query, seeds 11, 31 and 32 | a gateway's first summary in round 19, seed 32 |
|---|---|---|
| The usual margins | 2, 2 and 2 | 287 bytes |
| **The wide margins of a mesh that has no time for a pass** | 0, 0 and 1 | 301 bytes |

The figure for seed 31 with the usual margins is from real stations. The run of seed 32 also showed that a gateway which answered
after the verdict could get a newer plan than the others had got. It was then asked again in the next round, before anybody else.
Now it gets the same plan, and while such gateways are few, the others' next query does not wait for them.

## The cold round

It takes three queries at this size, and a dozen gateways are mending. They came back just before the others' second pass ended,
and were asked the second query at once. The third then waited for them: 20.8 s with real stations. Now a gateway that returns
at the end of a pass waits for the next step, which plans without the few that owe and sends them both queries together: 17.6 s
with the same seed. Forcing a pull as the second query did not save the third.

If a spine sensor reboots in the first seconds of round 0, or a mesh needs a second rescue then, the round takes 22 to 25 s. That
happened with two seeds of eight.

## The station's CPU

The conductor was not the cost: 0.6 s of 5.4 s a round. Each of the 250 idle reports a second woke the desk's thread, and the
threads then passed the interpreter back and forth. With over 250 peers the desk now takes reports ten times a second, and the
median fell to 3.0 s. Summaries are decoded as they come, while the station would only wait.

## With real stations

`benchmarks.scale_rehearsal`, 20 rounds each, with ten hosts and the leader killed, at loads of 6 to 28. No verdict was wrong or late.

| code | seed | cold round | median | worst | station's CPU, median / most |
|---|---|---|---|---|---|
| 3abea04 | 31 | 18.4 s | 8.8 s | 16.7 s | 2.9 / 5.2 s |
| fa661e9 | 32 | 17.9 s | 8.8 s | 24.1 s | 2.9 / 8.3 s |
| d011c9c, with wide margins | 33 | 21.5 s | 8.9 s | 17.1 s | 3.4 / 6.4 s |

The target of 4 CPU-seconds holds for the median, and not for a round with further queries.

52 real meshes, with ten times the reboots, ran on four busy cores at 3abea04. They took 22.2 s cold, then 9.0 s in the median and
20.3 s at worst. That round waited for a repair of 1,329 sensors, which at that size is over one in 1,000.

## With 1,000 real meshes, on 53 machines

One run, at 3c1e7f7 with seed 72. docs/scale.md had every round at a91ea8c1. The runs of the first protocol on 32 and 200
machines, which that page used to hold, are in its version of a9fb253. This run did not ask for 1,000 machines.

| | 06183f1, 35 machines | rehearsal, d011c9c | this run | target |
|---|---|---|---|---|
| cold round | 27 s | 21.5 s | 20.4 s | 20 s |
| later rounds | 15 to 29 s | median 8.9 s, worst 17.1 s | median 7.3 s, worst 25.9 s | 12 s, 20 s |
| station's CPU a round | up to 18 s | median 3.4 s, most 6.4 s | median 4.8 s, most 10.1 s | 4 s |
| live meshes lack, in a usual round | 72,000 in the worst | 250 to 650 | 84 to 273 | no mesh dropped |

Seeds and machines differ between the columns. No verdict was wrong or late.

- **The usual round is solved, and the round of two queries is not.** Rounds 3 and 14 took 20.9 and 25.9 s. Half the gateways had
  answered the second query by 10.5 s, but 63 and 49 still owed it at 15 s. In round 14, one that sought 15 sensors repaired until
  23.2 s and answered at 25.9 s, after the last call, so the round was `incomplete`. A gateway must answer a query before it goes on
  with a rescue, or the worst case stays over 20 s.
- **Two guesses were wrong.** Wide margins were to make a second query rare: it came in 2 rounds of 18, against 1 of 54 with model
  gateways. And it was to go to one gateway in six: both times every live gateway answered it. Why was not looked into.
- **The cold round** took three queries, whose median answers came at 4.9, 11.1 and 18.7 s. The third's last came at 20.2 s.
- **The station's CPU** was over 4 s in 15 rounds of 19, and a follower used nearly as much as the leader until round 13. It was not
  profiled there. The leader's peak memory grew from 552 MB in round 0 to 847 MB in round 8, while a follower's stayed near 500 MB.
- **A host costs four times the guess of 0.5 CPU-seconds a round.** A trial on four machines showed 2 s, so the hosts got 400 cores,
  not 256. They kept up: no answer reached station `a` over 0.4 s after its slot.
- **The lead changed once without a fault,** as the hosts connected and round 0 began. The cause was not found. After the leader
  was killed, the others paired within 1.4 s of finding it gone, and saved that round at 8.4 s.
- **A dead host keeps its neighbours busy.** In the trial, with 8 gateways, two rounds after a host was killed both neighbouring
  gateways repaired until 22 s with none of their own sensors missing, and the verdict waited. With 1,000 gateways it did not wait.
