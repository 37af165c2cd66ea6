# The stream: readers pull from one shared rendering

Figures are from `python -m benchmarks.web_stream`: 20 rounds, one a second, each with 30 outliers, on a shared
32-core Xeon under other load. All clients are in one other process, whose own delay is included.

## The problem
1,000 clients must each have a round within 1 s of its saving, a stalled client must cost the others nothing, and a
client must be able to resume at any round on any station.

## Options
**Push to a queue for each client** needs a rule for a full queue, and a second path, with a seam, for catching up.
It was not built. **Pull** needs neither: a client is one number, the next round that it needs, and a full socket just
suspends its own task. That left the question of whether sharing the rendering is worth a cache.

Delay from saving to arrival, as median and worst:

| load | shared | rendered for each client (`--unshared`) |
|---|---|---|
| 1,000 clients | 85 ms, 445 ms | 477 ms, 1,087 ms |
| and 100 stalled clients, and 2 readers of history at full speed | 93 ms, 402 ms | 1,282 ms, 2,679 ms |
| 1,000 clients, 6,000 sensors unreached | 238 ms, 523 ms | with only 200 clients: 4,910 ms, 9,502 ms |

Without sharing the target is missed even in the plain case. The 100 stalled clients and the readers together added
75 MiB, which includes the 32 MiB cache.

## What a huge round changes
A refused round on a site of 6,000,000 sensors names them all: 113 MB, and 6.2 s to render. Hence:
- Names are encoded 20,000 at a time on a thread. The slowest `/api/status` during that rendering took 0.28 s.
- 6.2 s is longer than a client's 5 s limit on silence. It would have moved to the next station, started the same
  rendering there, and gone round again. So the stream sends `: working` meanwhile.
- Events are written in pieces of 64 KiB, or the server would copy the whole round for each stalled client.
- The dashboard reads a *view*, which has ranges in place of names: 842 bytes for that round.

## The size of a page
The target is 50 ms for any page. A page of 1,000 misses it. CPU time for 1,000 of the built-in bridge's rounds:

| step | first version | now |
|---|---|---|
| reading and checking | 11 ms, 32 at a time | 2.5 ms if read at once; 250 are read at a time |
| decoding the stored bits | 58 ms | unchanged |
| names, units and JSON | 30 ms | 15 ms, with the flagged sensors' names remembered |

Over HTTP, in alternate runs on a busy machine, the median fell from 195 and 210 ms to 104 and 94 ms. (The first
version took 131 ms on a quieter one.) The rendered bytes are the same. Decoding alone is over the target.

### Cold, and on uneven rounds
Those figures came from 60 rounds repeated. `--uneven` makes every round different, with lists of up to 500 entries,
missing limbs and a few refusals: 29 entries a round where the bridge has 18. CPU time for 1,000 rounds, as the
median of 15 pages:

| step | the bridge | uneven |
|---|---|---|
| reading and checking | 3.6 ms | 3.9 ms |
| decoding, as it is | 53 ms | 74 ms |
| … trimmed: flags read at once, tuples made directly | 43 ms | 62 ms |
| … in *lanes*, 250 rounds at a time | 15 ms | 51 ms |
| … in lanes, 1,000 at a time | 11 ms | 38 ms |
| names, units and JSON | 15 ms | 38 ms |
| … of which the lists, as dictionaries / as structs | 9.6 / 8.2 ms | 21 / 18 ms |
| in place of all that, inflating stored JSON | 2.8 ms | 5.8 ms |

A code's place depends on the length of the one before, so one round cannot be vectorised, but a page can. In lanes,
NumPy reads the same field of every round at once. A round with a reason or a long list leaves its lane for the plain
decoder; any limit from 16 to 80 entries gave 37 to 40 ms.

A prototype of lanes was timed over HTTP, alternately with the product, on a 32-core EPYC that ran nothing else. Each
figure is the median of 50 pages that had not been served before, from a log of 60,000 rounds. All answers were byte
for byte the same.

| page of 1,000, in ms | four runs | worst page |
|---|---|---|
| the bridge, as it is | 133, 127, 133, 125 | 222 |
| the bridge, in lanes | 66, 61, 55, 65 | 110 |
| uneven, as it is | 219, 201, 196, 207 | 330 |
| uneven, in lanes | 117, 123, 126, 133 | 219 |

**The product stays as it is.** The guess was that a vectorised decoder would be enough. It halves the time and still
misses, as rendering and sending then take the whole budget. The other ways cost more than they give:

- Lanes are a second reader of the stored verdicts and of three bit codes, which must agree with the first for ever.
- Trimming saves about 10 ms of CPU, and was not timed over HTTP.
- Stored JSON is the only design whose own work fits easily. Deflated in blocks of 100 it takes 171 bytes a round
  (368 uneven), within the limit of 2 KB, which plain JSON is not. But it is a new stored format, to be checked against
  damage and rebuilt whenever a rendering changes. Try it first if the target must be met.
- A pool of processes needs the site in each, and idle cores. Compiled code needs a compiler or wheels. Neither was built.
- A cap of about 250 would do. But a client that takes a short page for the last one loses rounds silently, which is
  worse than a slow answer that it asked for.

## A station that is up, but cut off
Its stream is alive and its keep-alives arrive, so a client that fails over only on silence would wait there for ever.
Probing the other stations from the client would stall it on each dead one. The keep-alive therefore says whether the
station is saving, and a client with another URL moves on when it is not.

## The stream and the history, measured

One station, in three runs on a 32-core EPYC at a load average of about 3:

| `python -m benchmarks.web_stream` | from saving to the client: medians | worst |
|---|---|---|
| 1,000 clients | 86 to 125 ms | 347 ms |
| `--stalled 100 --readers 2` | 225 to 265 ms | 544 ms |
| `--unreached 6000` | 230 to 258 ms | 571 ms |

With three years in the store (3,200,000 rounds of the built-in bridge), at random places, on a 32-core EPYC at a
load average of about 3:

| `python -m benchmarks.web_history DIR` | median | worst of 50 |
|---|---|---|
| One round | 3.7 ms | 5.3 ms |
| One view | 5.5 ms | 9.6 ms |
| A page of 100 | 12 ms | 17 ms |
| A page of 1,000 | 87 ms | 122 ms |
| A sensor's history | 46 ms | 108 ms |
| A list of 200 alarms | 20 ms | 35 ms |

A page of 1,000 misses the target of 50 ms. Its time grows with the entries and the missing sensors in it. Four runs
with `--rounds 60000` on an idle 32-core EPYC gave:

| | a page of 100: medians | worst | a page of 1,000: medians | worst |
|---|---|---|---|---|
| The bridge: 1.5 KB a round | 16 to 21 ms | 30 ms | 125 to 133 ms | 222 ms |
| `--uneven`: 2.7 KB a round | 22 to 29 ms | 60 ms | 196 to 219 ms | 330 ms |

The index of alarms fills about 110 bytes a round, and a start loads three years of it in 1 s. The tables' runs had no [saved values](../docs/alarms.md#trends).
With `--rounds 1051200`, a year, and 131,072 events, on 32 busy cores:

| start | takes |
|---|---|
| Alarms, with no [derived file](../docs/operating.md#what-a-station-needs) | 1.4 to 3.9 s. The 700,000 events of an untuned site's year take 20 s |
| Sensors' histories, with no derived file | About 4 minutes |
| [Converting a log of 0.3.0](../docs/operating.md#upgrading), with its derived file | 2.9 s |
| The same, without | From 11 minutes to hours, by how many sensors were listed |
