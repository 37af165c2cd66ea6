# Suggesting a threshold

## The problem

`oddspan tune` has unlabelled readings, and must tell a few damaged members from healthy gauges at the edge of
a population. Both rules below rank the sensors by their greatest distance in 60 sampled rounds, with k = 10.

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
