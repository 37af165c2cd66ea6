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
version took 131 ms on a quieter one.) The rendered bytes are the same. Decoding alone is over the target, and the
ways past it cost more than they give, so none was built:

- Storing the JSON adds 1.6 KB to a round of 536 bytes, past the limit of 2 KB.
- A pool of processes needs the site in each, and idle cores.
- A cap of about 400 would do. But a client that takes a short page for the last one loses rounds silently, which is
  worse than a slow answer that it asked for.

## A station that is up, but cut off
Its stream is alive and its keep-alives arrive, so a client that fails over only on silence would wait there for ever.
Probing the other stations from the client would stall it on each dead one. The keep-alive therefore says whether the
station is saving, and a client with another URL moves on when it is not.
