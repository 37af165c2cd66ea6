# Whether a day predicts the years

Every published life is the battery over the worst-off sensor's mean charge in one day. That could be too short, if rotation evens out more over weeks.
It could be too long, if deaths and weather add up. `python -m benchmarks.battery_life days` and `aged` test it on 800 sensors of `steel` with lorries, seed 6101.
Each was run once, with every verdict checked. The first two runs are of the commit "Compare each day's projected life with a week's, and with real deaths",
before the sleeping detours. The last is of "Replay the first deaths of small batteries far apart".

## A week

A tenth of the sensors die for good during it, as the site's script has them do.

| day | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| years by that day alone | 4.7 | 5.0 | 5.2 | 4.6 | 3.6 | 4.5 | 4.1 |
| by all days so far | 4.7 | 5.3 | 5.3 | 5.2 | 4.8 | 4.8 | 4.8 |

The first day is within 2% of the week. No day is more than 8% too long, and one is 24% too short.

## Small batteries

With 1.6 mAh, the first day projected the first death for round 3,901. It came in round 4,417, so the projection was 12% short.

| empty batteries | round | coverage since the last row, of those with power and a path |
|---|---|---|
| 1 | 4,417 | 0.9994 |
| 8 | 5,009 | 0.991 |
| 40 | 5,183 | **0.13** |

Our first guess was that only poor links were left. A run with 0.3 mAh showed otherwise: with 40 empty, all 755 others had a path over links that lose under 30%,
and about 60 were covered. Rotation has the hubs run out together. Each death then has the next hub spend 10,000 µC a round until the trunk is mended,
which empties so small a battery within minutes. With a real battery the same deaths would be days apart.

## The same deaths, far apart

So the first 40 sensors to run out were switched off in the same order, one every 60 rounds, among full batteries.

| dead | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 |
|---|---|---|---|---|---|---|---|---|
| the rest, all with a path | 795 | 790 | 785 | 780 | 775 | 770 | 765 | 760 |
| covered in the median round since the last column | 794 | 784 | 775 | 773 | 764 | 758 | 748 | 690 |
| in the mean | 774 | 772 | 737 | 764 | 745 | 743 | 746 | 663 |

Coverage outlasts the first deaths, but not whole. Most columns have a round that was not exact, and the median round lacks 1 to 2% until the last column.
Half an hour is still far closer than real deaths would be, and shorter than a shift. Whether the next schedule makes the mesh whole again was not measured.
