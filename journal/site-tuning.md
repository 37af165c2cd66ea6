# Suggesting a threshold

## The problem

`oddspan tune` has unlabelled readings, and must tell a few damaged members from healthy gauges at the edge of
a population. The first two rules rank the sensors by their greatest distance in 60 sampled rounds, with k = 10.

- **Jump:** cut at the last place, in the top 1%, where one rank's distance is twice the next.
- **Fence:** cut at five times the distance that lies 1% of the way down.

The jump was built first (commit 4deade1), and worked on the built-in bridge. On the `steady` reference site it
suggested a threshold of 300 microstrain, above all six cracks. Their distances ran from 178 down to 72, and the
healthy tail began at 39: no step was a factor of two. The fence's factor was chosen on that seed and three more.

## On fresh seeds

| | jump | fence |
|---|---|---|
| `steady`, 40 seeds: flags exactly six strain gauges, the number that are cracked | 33 | 40 |
| `steady`, 40 seeds: flags a healthy vibration gauge | 2 | 6 |
| built-in bridge, 10 seeds: flags five gauges, the number that are cracked | 10 | 10 |
| built-in bridge, 10 seeds: flags a healthy vibration gauge | 0 | 0 |

The fence was chosen. When the jump fails it misses every crack and says that nothing stands apart. When the
fence fails it names one gauge from the far tail of a lognormal population, which a reader can judge. The first
ten seeds showed no difference on strain; it took the next thirty.

Neither rule sees damage to more than about 1% of a channel. The table of counts is printed for that reason.

## From outliers to alarms

Users act on alarms, and the fence on 60 scattered rounds could raise false ones all day: it missed the worst
hour, or took a healthy vibration gauge for damage. `tune` now plays consecutive rounds through the stations'
`Tracker`, which the command hands in, as `site` may not import `station`.

The first guess was that playing the whole day would be enough. It was not. On 24 seeds of `steady`, the
distance that a healthy vibration gauge held for three rounds reached 7.9 times the edge, and the least of the
cracks only 4.6. What tells them apart is that a crack stays out. The lower quartile of a sensor's distance, once
it had reached half its height, was at most 3.5 edges for any healthy gauge, and over 4 for 143 of 144 cracks. So
that is the fence. A second one at 10 edges keeps a gauge that comes and goes from lifting the threshold above it.

On 30 fresh seeds, with the cracks left out for the healthy days:

| | 60 rounds, greatest distance | every round, heights |
|---|---|---|
| healthy day, vibration: seeds with false alarms | 2 (42 and 2 alarms) | 0 |
| the day after, at the same threshold | 1 (39 alarms) | 0 |
| healthy days, strain: seeds with false alarms | 0 | 0 |
| cracked day: all six cracks alarm | 29 | 30 |
| mean suggestion, strain and vibration | 57 µε, 9.9 mg | 60 µε, 12.7 mg |

The price is the higher thresholds, and time: a day of 6,000 sensors takes about 15 s, where the sample took 5.

## Spikes, and damage among them

A height was the third greatest distance, wherever in the readings the three lay. Three lone spikes raise no alarm, and
set it all the same, so more healthy data gave a higher suggestion. On 40 hangers that each spiked now and then, the
edge became the spikes' size: one that lost 100 of 600 for good was a false alarm, and 150 was suggested.

| height | |
|---|---|
| the least of three rounds running | misses a gauge that is out in two rounds of three, which does raise an alarm |
| a search over thresholds with the stations' `Tracker` | exact, at a dozen plays for each sensor |
| the timer's recurrence, for all thresholds at once | chosen; a test holds it to the `Tracker` |

Spells of noise that are long enough to raise alarms still lift the edge. So a sensor is also odd if it began among the
others and ends far out, and those are left out of the edge however many they are. On 96 plays of the built-in bridge
(8 seeds, 1,500 and 6,000 sensors, 60 to 2,880 rounds, two and eight channels) no crack was missed with or without that
rule, and it raised the healthy gauges named from 17 to 19. Twelve of those were in the small channels of 1,500 sensors.

With the spikes gone the edge fell to two steps, and the two gauges that had read just what the broken one did were
named too: they had lost a twin. Where most values are shared, the gap between them is now the least edge.

## What channels and zeros gain

On the built-in bridge, hangers' raw values are about 560 to 680 microstrain over a day, and the deck 80 to 250. The table
shows whether the median hanger is flagged after it sheds some strain, with k = 10 and a threshold of 20. It is
`oddspan.verdict` on every tenth round of `oddspan new DIR --rounds 2880 --no-baselines`, with zeros from round 0.

| it sheds | and reads about | one strain channel | a channel of hangers | hangers, with `zero` |
|---|---|---|---|---|
| 20 | 600 | no | no | in 2 rounds of 288 |
| 50 | 570 | no | no | yes |
| 100 | 520 | yes | yes | yes |
| 250 | 370 | yes | yes | yes |
| 450 | 170 | **no: it reads like the deck** | yes | yes |
