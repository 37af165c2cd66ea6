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
A round costs about 0.13 ms to read and render, so a page of 100 takes 16 ms and one of 1,000 takes 131 ms. A cap of
about 300 would keep every page under 50 ms. The cap stays at 1,000 and the default at 100: a client that takes a short
page for the last one loses rounds silently, which is worse than a slow answer that it asked for.

## A station that is up, but cut off
Its stream is alive and its keep-alives arrive, so a client that fails over only on silence would wait there for ever.
Probing the other stations from the client would stall it on each dead one. The keep-alive therefore says whether the
station is saving, and a client with another URL moves on when it is not.
