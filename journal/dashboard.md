# The dashboard: drawing 60,000 sensors, leaving a station, and not reassuring wrongly

Measured in Chromium 156 without a GPU, on a 32-core Xeon with a load average of 14 to 29.

## Drawing

The elevation has to stay smooth at 60,000 sensors, and a dead host can turn 30,000 of them blue in one round. Four
ways to draw 60,000 dots are in `benchmarks/alternatives/dashboard_dots.py` (at commit e8101b7). Each figure is a median of nine, until
the second frame after the call, so 33 ms is the floor.

| way | first run | second run |
|---|---|---|
| drawing nothing | 33 ms | 33 ms |
| writing pixels into an `ImageData` | 33 ms | 33 ms |
| `fillRect` for each | 51 ms | 50 ms |
| `arc` for each | 117 ms | 100 ms |
| an SVG circle for each | 718 ms | 621 ms |

Pixels cost less than a frame, so the page uses them for the structure and for any kind of mark with over 400
members. WebGL was not tried: there was nothing left for it to win. Nor is there a spatial index. A scan of two typed
arrays at every pointer move holds 60 frames a second.

On the whole page (`benchmarks/dashboard.py`, seeds 1 to 3, both pixel densities) an ordinary round gave 59 to 60
frames a second, half the site unreached 51 to 60, and 1,000 alarms with 6,000 scattered absences 47 to 57. The worst
frame of all was 150 ms.

## A flood drawn in part points at the wrong place

The first version (7c74c81) fetched 300 alarms and marked those. The benchmark's screenshot showed what no test had:
1,000 outliers spread evenly over 20 km appeared as a mass of alarms on the first 9 km. Alarms raised in one round
are listed by their ids, so the first 300 are neighbours. An engineer would have gone to the wrong end of the bridge.

Raising the limit only moves the fault. The page now fetches 1,000, and marks a state's alarms only if it has them
all. Otherwise it says so, and the outliers, which come with the round, show the spread. A test holds both sides.

Two smaller faults were also found only by looking. A name's label could cover another alarm, so labels now go under
the marks. And a grey band for a reading's distance looked like a pruned bucket, so it became a bracket.

## What counts as new

On the faults site after 41 rounds there were 53 outliers, of which 8 were new since the round before. Colouring all
outliers would hide those, so only an unacknowledged alarm has colour. "New outlier" needs proof that the sensor was
read a round ago and was none. Comparing the two lists would call every standing outlier new after an absence or a
refused round.

## Leaving a station

`EventSource` was ruled out without a trial. It reconnects only to the same URL, cannot send a token in a header, and
hides keep-alive comments from the page. A watchdog on the stream is not enough either: a station that is cut off
from the others keeps sending keep-alives.

So the page polls every station's status on its own clock, ranks them, and aborts all requests to one that it leaves.
That costs each station one small request a second for each tab. On the real demo at 15 times real time, one trial
each:

| fault | the page |
|---|---|
| leader killed | moved after 0.4 s, and showed the next round after 1.6 s |
| leader paused | moved after 3.1 s, and showed a new round after 3.5 s |
| both other stations killed | said that rounds were not being saved after 2.6 s |
| the host killed | said "Stale" after 10.2 s |

One case was missed at first. Starting the demo again under an open tab makes a new log with lower round numbers, and
a page that only accepts higher ones would keep showing the old log's round. It now compares its newest round's
digest whenever it reconnects, and reloads if that differs or if a saving station stays behind it.

## When the newest round is no longer the present

With every host dead, the first version went on showing "Complete, 100%". It had a banner for a late round, but that
rested on the station's `since_saved_s`, and a restarted station took the rounds on its disk for ones just saved. Its
fallback, the round's own time against the browser's clock, fails as well: a fast cluster's times lie in the future,
and replayed readings' in the past.

The page now times the wait itself, a station gives no age for rounds that it only found, and the leader's `reason`
counts at once. A banner alone was not enough, since the large figures under it still read as good news. They now say
"Unknown". On a real cluster at 20 times real time, the cause was shown within 1.5 s of killing the host. It was there
again after all three stations were restarted, and on a page opened afterwards.

Thin coverage is judged for each channel. By the whole site, a channel of 100 sensors among 6,000 could lose 89 and
leave coverage at 98.5%. The limit of 5% is a judgement: five times what a mesh on real links should lack.

## Cancel during a save

A request that has left cannot be recalled, so Cancel could only mislead. Locking the dialog was the simpler cure, but
a try can take 30 s, and the alarms behind a modal dialog are out of reach meanwhile. The button becomes "Close", and a
banner follows the action to its end. A retry keeps its `Idempotency-Key` only while its words are the same: a station
refuses other words under a key that it has saved.

## Frame rates, and what is left out to keep them

At 60,000 sensors, with the pointer sweeping the elevation and two rounds arriving each second:

| the round has | first shown after | frames a second | worst frame | the same at double pixel density |
|---|---|---|---|---|
| 40 outliers, 6 unreached | 1.2 s | 58 | 100 ms | 1.2 s, 59, 33 ms |
| 40 outliers, 30,000 unreached | 1.1 s | 54 | 67 ms | 1.1 s, 50, 83 ms |
| 1,000 outliers, 6,000 unreached | 1.3 s | 52 | 83 ms | 1.4 s, 50, 117 ms |

Each is the worst of three runs of `python -m benchmarks.dashboard --seed 3`, and `--scale 2`, in Chromium 156
without a GPU, on a 32-core EPYC at a load average of about 3. 60 is the browser's limit.

| beyond | the page |
|---|---|
| 100,000 sensors | draws an even sample of them, unreached ones included. Outliers are still all drawn, and any sensor can be found by its whole name |
| 400 marks of one kind | draws them as dots |
| 2,000 flags in a channel | draws the furthest |
| 1,000 alarms | marks no alarms of a state that it has only in part. Their outliers are still drawn, and shelves are still listed |
| 100 rows in a list | turns pages |

The elevation's heading says when sensors, outliers or alarms are left out.
