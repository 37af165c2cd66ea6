# Growth is read in the order of the readings

An outlier's alarm rises again once its damage has doubled. In time that is a small state machine: a size, a baseline and a count. With late verdicts,
the first version kept that state as the pages had left it, and moved parts of it when an earlier listing came. Each order of arrival needed its own repair.
On damage that swings between two values it hid readings of 150 times the size that had been paged.

## Options

| option | for | against |
|---|---|---|
| More repairs | No new design | The state still depends on the order of arrival |
| Page any late listing that is far worse than all pages | Least code | One lorry in a backlog pages |
| Count such listings in a track | The order cannot matter | It misses growth from a smaller start, which a late verdict can show |
| **Keep the listings as facts, and derive the state** | One function for both. It gives the rises that would have come in time | More listings are kept |

## What was built

A listing keeps the state that it leaves. A late, fuller or overruled one has those after it read again, until the state is as it was. The tracks say where each spell was due.
Pages change no state. They only mark a listing as shown, so that a rise which has merely moved does not page twice.

A trail forgets what precedes its sensor's track, and the middle of an unbroken row that reads alike. Beyond 24 times `on_rounds` listings it forgets those that add least, far from the last one to come.
There the order of arrival can still matter. Freezing the state after every such cut hid growth in 1 of 2,000 seeds, so that is done only if the listing counted.

## Cost

The bound on a trail is three times what it was. A listing that shows less now takes back half of a worse one, where it wiped the count.
Twelve hours of 6,000 sensors under lorries, with every page acknowledged at once, gave 1,061 pages in place of 1,057. With the readings of `drift` they gave 770 in place of 769.

## Evidence

`python -m benchmarks.late_alarms --swinging` lets damage alternate between two values. For each rise that the records give in time, its check now demands a page that shows as much,
unless a reset has covered some of the listings that make that rise.
The first version failed 8 of 320 such seeds.
