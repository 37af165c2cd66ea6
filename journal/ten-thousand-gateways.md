# Ten thousand gateways at one station

At a91ea8c1 a leader with 1,000 model gateways took 4.7 CPU-seconds a round and 929 MB. With 3,000 the pair broke for 12 s while they
connected. With 10,000 the cold round overran, and left the next one cold. The summaries of 1,000 gateways are 200 KB, and their
19,000 messages should cost about 0.2 s, so the design was not at fault. A tier of merging stations was therefore not built.

All figures here are single runs on a 32-core EPYC at loads of 30 to 70, which inflate CPU times. The runs in one table had the same seed,
but only the first two ran side by side. [docs/scale.md](../docs/scale.md) has the figures of the final code.

## What each change gained

`python -m benchmarks.scale_rehearsal --real 0 --rounds 7 --kill-rounds 2 99`, with 1,000 stand-ins. Each row adds to the one above.

| change | leader's CPU-s a round | peak MB | cold round |
|---|---|---|---|
| Before, on a rehearsal that said about as much | 4.7 | 929 | 24 s |
| "Compile the bit codes, and hold a summary's counts in arrays" | 4.4 | 664 | 17.5 s |
| "Serve TLS on plain sockets, in short turns" | 3.0 | 391 | 17.5 s |
| "Judge thousands of Answers in linear time, and wait little for stragglers" | 2.6 | 290 | 19.7 s |
| "Let only ten hosts of a crowd keep the usual beat", with rarer collections and idle steps, and models that break off a repair | 1.7 | 291 | 16.6 s |

The parts of the last row were not measured apart. By thread, the replica's idle steps fell from 0.67 to 0.33 s, and the sockets and the desk from 2.0 to 1.3 s.

**The codes.** `bits.py`, `cells.py` and `summary.py` are plain Python with C types beside them. On random summaries, decoding became 3.4 times as fast,
encoding 2.8 times, and merging 1.9 times. 20,000 damaged summaries decoded to the same result, or the same refusal, as before. Relays and the station share one
form of counts, a sorted array. A second form for the station alone would have meant a second `merge`. Adding halves took 24 µs a summary, and one sweep over
a dense array takes 7, so that is used where the cells are few.

The old writer took a negative number without a word, and wrote garbage. The new one refuses it, and so found two callers that had passed a set with
repeats: the cost model's drawn sensors, and the grown firmware's errands.

**TLS.** asyncio keeps 256 KiB for each connection, and serves every ready socket before anything else. `net/tls.py` uses `ssl` on plain sockets, and gives the
event loop a turn every 20 ms. Setting asyncio's private buffer size had saved the memory, and uvloop a fifth of the sockets' CPU, but neither paces handshakes.

**Idle reports.** A lower rate for all was the plain way. But a cut shows only after three beats, which with 10,000 hosts was two minutes already. Ten
sentinels at the usual beat show it in 4 s, and move the clock on. A gateway states its beat in its greeting, as a station may know of fewer gateways than it does.

## What 10,000 showed

| run | result | cause | change |
|---|---|---|---|
| First | Nothing worked | The stand-ins took 5 ms a summary | They use NumPy, and take 0.7 ms |
| Second | The lead changed three times in 22 s | While gateways connect, the stations' counts pass each other by turns | The wait to give way begins again with every ten that the leader gains. It has still changed once since |
| | Rounds 0 and 1 were `incomplete` | The third query went to 8,167 gateways, as only a gateway's first and coarsest summary could rule it out | Any summary can: 205 were asked |
| | Round 1 was cold again | A fifth of the round is set aside for judging, so round 0 counted as overdue at 21 s, and its review was put off | Only the round's real last tenth puts it off |
| | Round 2 kept the station busy for over 25 s, in 4.9 GB | Most of that went on names, so its plan must have named millions. Each mesh could afford its share | A plan that is likely to name over 500,000 takes only the values. No run has set this off since |
| Third | Exact from round 0; warm rounds saved in 10.4 to 16.0 s, and 23.2 s with two queries | | The verdict goes to the log before the replies are made |
| Fourth, another seed | Warm rounds in 10.1 to 14.8 s, but the leader fell silent for over 2 s twice, and lost the lead | Most likely full garbage collections amid the Answers. Between rounds they were later timed at 0.4 to 1.2 s | Saved rounds' Answers are forgotten, and a crowded station collects only between rounds |
| Fifth, the same seed | 10.2 to 14.4 s, and no change of leader but the planned one | | It collected every two minutes. That is now once an hour |

## Slow gateways

A held gateway used to hold up the others' next query too: once they had all answered, no step was taken until it came back. Their Answers now count as news.

| a gateway that is mending | result |
|---|---|
| Ask it once it has mended | A repair that outlasts the round leaves it `incomplete` |
| Ask it with the others | A short repair then ends just before the others' pass does, and starts on their last query as the next goes out. That costs a cold round a pass |
| Ask it once it has been mending for longer than a pass | Chosen for up to 50 gateways. Among 1,000, some repair has always just begun, and a round of two queries took 16.9 s |
| Ask it with the others, if there are over 50 gateways | Chosen. The same round took 12.6 s |

Both gain only where a gateway breaks off for the query, which the models do and the firmware does not yet.

With 10,000 meshes, two a round answer between 8 and 14 s, and one that falls silent held the verdict until 19 s. Stragglers now get until 13.2 s. A mesh that
misses that is unreached for one round, and is waited for in the next, so one that is always slow is lost only once.

An overrun round cannot send its plan, as its gateways are in the next round and ignore its `Finish`. The plan goes out as that round's second query.

## A second query still misses 15 s

It came once in 18 warm rounds on a simulated clock, and was decided at 17.4 s. The first step must wait for the slowest first Answers, at 8.5 s, and a pass takes 3.3 s more.
The guess was that the plan had worn out between reviews. But with a review in every round, the same round needed the same query. It asked every gateway for
317 bytes of values, so most likely the top-n cut had fallen below the width of the plan's buckets. Finer buckets made the next plan's summaries 720 bytes in place of 421. To pay that in every round
would cost the batteries more than a rare second pass, so it was left.

## Memory and long lists

- A lone station kept every pending verdict in memory, which is 135 MB a day with 10,000 gateways. It now keeps 32 MB, and 590 bytes for each further verdict. Paging those heads too would
  make it flat, but numbering looks ahead through the whole queue, and that code must lose nothing.
- Over 50,000 rounds with a dead host and 50 revisions, a station still gained 16 MiB after round 10,000, or 0.4 KB a round. A bounded cache of times explains half. The rest was not traced.
- A refused round of 6,000,000 sensors took 5.7 CPU-seconds and 345 MB to serve, and held the interpreter for up to 0.14 s. It now takes 0.56 s and 5 MB, and holds it for 0.004 s.
  Names are spelt a span at a time, and only as the client takes them. With `ranges=true` it is 485 bytes.
- Reading a roster of 10,000,000 had not ended after 170 s. Its table of names held tuples, so each young garbage collection walked all of it. It now takes 75 s.
  A station then fell silent for 7 s once, spelling out the roster for a cache's key, and each gateway's neighbours took a sweep over all links.

## Later tries at what was left

| | tried | result |
|---|---|---|
| The second query | Redraft a hurried plan once a bucket is wider than a recent deciding distance. The review had compared only the zones | None in 39 warm rounds at 10,000, where the same seed had one in round 7. Summaries grew from 421 to 821 bytes in round 6, and to 720 in round 8 before. It was not kept, as the planner's risk has since come to cover this |
| Memory, with a client that polls | Nothing | 188 MiB at round 10,000, 197 at 20,000, 206 at 25,000 and 210 at 50,000. Five threads' heaps held 68 MB. The stations that nobody polled had 130 MiB |
| | One heap for all threads, and 8,192 cached times in place of 65,536, measured only together | 165 MiB at round 10,000, and 167 at 20,000. A later run had 173 MiB at round 10,000, 177 at 30,000 and 180 at 50,000. That is 0.2 KB a round, or 180 KB a revision. It comes in small steps that do not keep to the revisions, and was not traced |
| `Port.answer` | Rows only for the sensors that it is given | 60 to 4.9 ms, on a site of 1,800,000 |
| Keys | 64 threads, so that syncs overlap | 425 a second before and 417 after on an idle disk. Beside a writer, 165 and 215 before, and 447 and 495 after. The 17 a second were not seen again |
| Catching up on 428 MB | Chunks of 8 MB in place of 1 | 10 and 11 s against 13, starts included. Not kept: on a slow link such a chunk holds up the beats. Commits are a third of the stations' busy time |
| A simulated sensor's 27 KB | Nothing | Cores, not memory, limit how many meshes a machine holds |

## Deposits and deputies

The models made no deposits, which hid two costs. They now make them, in the firmware's sizes and turns.

**Memory.** At half a megabyte a mesh, each station would have held 4 to 7 GB.

| option | result |
|---|---|
| Only the leader keeps them | Rejected. A new leader would lack them for 32 rounds, and it would save the leader nothing |
| Files in the station's folder | Rejected. They would need clearing after a crash, and keeping out of backups |
| A mapped file | Rejected. A full disk would kill the process |
| SQLite's nameless temporary database, written by a thread of its own | Chosen, beyond the first 50 gateways. With 1,000 meshes, 595 MB became 359. With 10,000, a station stays at 2.2 GB |

**Naming a deputy** reads the absent mesh's links, which took 40 ms. So the 100 dead hosts of the benchmark would have held a verdict up for 4 s, and a region's outage
for minutes. It now happens after the verdict has gone to the log, only for meshes that a live gateway can reach, and for at most 100 new ones in a round.
The round in which that work is done took 22 CPU-seconds, and was still saved after 14.7 s.

## Back under 15 s

With the planned firmware's times, some mesh among 10,000 always lacks a branch. The verdict waited for it until 13.8 s, and was saved after 15.5 s on a busy machine.
We guessed that the conductor's last step was the cost. It takes 0.35 s. Saving and serving take about one more, amid 10,000 replies. So the wait now ends a second sooner
at that size, and a tenth of a second sooner at 1,000. On a simulated clock, that alone moved the decision from 14.1 to 13.1 s. The price is any branch that comes within that second.

| idle machine, one run each | before the two changes below: 16 cores, seed 94 | after: 8 cores, seed 102 |
|---|---|---|
| cold rounds | 5, of which 3 were `incomplete` | 5, all exact |
| warm rounds of one query | 11, saved after 13.4 to 14.4 s | 15, saved after 13.5 to 14.9 s |
| warm rounds of two | 2, saved after 20.7 and 20.9 s | none |
| the leader's CPU-s a round | 11.9 | 12.9 |

The seeds differ, so the table does not prove either change.

**A fleet without a plan is asked the plan,** even if its one pass leaves no slack. The rule had supposed that a plan's replies are longer than a refinement's.
Here they were 480 bytes against 801, and the refinement failed three times in four.

**A fleet's plan names all its values.** Both second queries went to three gateways or fewer, for a few bytes. Most likely a top-ten reading had come as a value without its name.
Such values are about 2,000 in the whole site, so naming them costs a mesh 2 or 3 bytes.

| 1,000 models, 98 warm rounds for each seed | second queries |
|---|---|
| As before | none, on two seeds |
| All values named | one, on those two. The wider names made the plan look safe for longer, so it was renewed too late |
| The same, but reviews judge the plan without its spare names. Chosen | none on those two, and one on four more |

So at 1,000 no gain could be shown, and second queries still happen. It was kept because it only adds names to the plan that would have gone out anyway.

| still misses | why | what would be next |
|---|---|---|
| Five cold rounds | Each ends after 21.8 s, too late for its plan to go out before the census | A gateway keeps the plan that it was asked, or that comes during its census |
| 12.9 CPU-s a round, where it was 8.8 | The machines differ, and 128 MB of deposits now come in each of the first 32 rounds. The two were not measured apart | A run of over 32 rounds |
