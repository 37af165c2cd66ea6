# Hidden outliers: an alarm clears by its value, not by the verdict

Figures are from `python -m benchmarks.web_alarms SITE`, with 480 rounds of each reference site.

## The problem
Two small sites showed alarms ending while the damage grew. A hanger lost 400 of 600 microstrain, reached the deck's readings, and
its alarm cleared. Six hangers went slack in turn with k = 5: the sixth raised nothing and cleared the other five. Both verdicts
were right. Being no outlier had been taken for being well.

## What "back" means
| option | fails because |
|---|---|
| Never clear without an operator | The reference sites raise over 300 alarms in four hours, nearly all of which end by themselves |
| The value moved when it left the list | That catches the six hangers, but the one that reaches the deck has moved too |
| The value is near its neighbours' | A hanger's nearest neighbours may be deck gauges, and the six hangers are each other's |
| Follow the crowd by value and distance in each round | Past the midpoint the nearest crowd is the deck, and a slow crack there looks just like a cure in falling temperature |
| The value is near a fixed home | Temperature moves a hanger by 5 d in a day, so a mended gauge would keep its alarm |
| **A home that is fixed at the rise, and moves with the watched neighbours** | It needs their values, which only the worst alarms are sure to have |

A distance has no sign, so the side on which home lies comes from the round's histogram, which is decoded only when an alarm rises.
A value from before the leap is better where a round has saved one: a hanger that drops to just above the deck is nearest to the wrong crowd.

## Who else gets an alarm
Every sensor that now hides an outlier would mean alarms on thousands of healthy deck gauges. The two cases differ in who moved. If the
outlier still lies where its last distance proved the range to be empty, then whatever is near it has come there, and has failed alike.
On a mesh of 1,500 sensors that named the sixth and the seventh hanger, none of them neighbours, each in its third round.

## What it costs
The thresholds of `steady` and `drift` cut through the healthy tail, and their noise is about d, so no alarm on them is damage.

| `steady`, `drift` | alarms | raised again | called hidden | active in the end |
|---|---|---|---|---|
| The verdict clears; least growth 4 d | 378, 313 | 5, 6 | 0, 0 | 81, 61 |
| Back within 1 d | 302, 244 | 100, 87 | 89, 102 | 92, 79 |
| **Back within 1.5 d** | 327, 258 | 75, 71 | 60, 75 | 88, 75 |
| Back within 2 d | 341, 274 | 59, 58 | 38, 45 | 85, 68 |
| 1.5 d, and neighbours ignored | 334, 273 | 69, 60 | 51, 59 | 87, 73 |

Pages, which are alarms and rises together, go up by 5% and 3%: most of what is raised again would have cleared and risen anew. A day of the
built-in bridge, and five days of 240 hangers under sun and lorries, had none hidden and none raised again. Two thresholds would be
quieter, but would let a loss of a tenth of a hanger's strain clear.

Reading each round's values slows a rebuild of `benchmarks.web_history`'s log from 0.38 to 0.64 ms a round.

## Wrong guesses
- I expected the neighbours to lower these counts. In a flood most are not watched, and those that are add their noise. They stay for what four
  hours do not show: without them a gauge that is mended at another temperature keeps its alarm.
- Sparing outliers that never reached 1.5 d cut the hidden ones from 59 and 74 to 48 and 34. It also cleared a hanger that had leapt to just
  beside the deck, so it was dropped.
- Readings that were outliers only while their crowd was unreached looked exactly like the five hangers when it came back. An alarm now
  remembers the fewest sensors that were missing while it was listed.
- The first version stopped following an alarm's size once it was hidden. A hanger that lost 1,000 steps and then leapt 3,000 more
  into the deck kept severity 2.

## From guesses to proof
Testers then found seven ways in which these rules cleared a broken hanger's alarm, and three floods: see `bugs/`. Each guess at why a
sensor was no longer listed had a counter-example. Home is now a closed span that rests on evidence, and an alarm without any stands and says so.

`harness/damaged_sites.py` knows the truth, and crosses shapes of damage with outages, revisions and pins. The rules above fail 139 of its 200
seeds from 6000. The new ones failed 6 of 5,400 fresh seeds while they were being mended, and those six are in the tests. On its sites about one
mended hanger in six keeps its alarm, with a reason. Its stand-in for the mesh fetches no earlier values.

These are from `oddspan run`, with 480 rounds of seed 22101:

| `steady`, `drift` | alarms | raised again | called hidden | active in the end | of those, with no known home |
|---|---|---|---|---|---|
| The rules above | 324, 274 | 79, 68 | 73, 83 | 85, 81 | |
| **Proof** | 279, 240 | 116, 100 | 122, 137 | 91, 99 | 12, 16 |

Pages are 2% and 1% fewer, and 7% and 22% more alarms stand. The built-in bridge has its five alarms, and none is hidden.

Asking for earlier values changed nothing that the radios sent on these two sites, nor the scores of `faults` and `decay`, as their channels are too
noisy to be asked. At first every channel began with credit for three passes. That was enough to change the course of a run on `faults`, in which one
round was then not exact.
