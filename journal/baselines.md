# Baselines, and settings that find small damage

## The problem

Tried as a bridge's engineers would, oddspan found only large damage. The test site has 240 hangers whose strain follows their own
temperature at about 3 microstrain a kelvin, with fitting offsets of 25 and passing lorries. Three sound days of April give the settings.
Two days of July have seven faults: breaks of 120, 64, 32 and 16, a loss of 30 a day, a drift of 10 a day, and a stuck gauge.
With `tune`'s advice on the raw values, one fault of the seven was found.

## Where the subtraction is done

A station sees only counts, so the sensor must subtract. `per_kelvin` joins `zero` in the sensor's calibration, and so reuses its
letters, its versions and the rule that an outdated reading is `unreached`. A letter without a slope grew by one bit.

The temperatures file goes through the readings' own reader, on the readings' grid. Three cases needed a rule of their own, as each would
have given wrong values without a word: a logger file's strain columns taken for degrees, times with a zone beside times without,
and `headings` of the readings applied to a file with other columns.

## The fit

| line through the hourly medians | worst error at 30 °C, with a jam and a thermometer at 85 °C for a tenth of the day |
|---|---|
| least squares, refitted three times without the worst fifth | 70 microstrain |
| a repeated median through 15 points, and then the same refits | under 1.5 |

The first was the plan, and is enough for bad values. A bad temperature has leverage: the first line goes through it, so it is never among the worst fifth.

Gauges that stand out were first named by `tune`'s rule, a multiple of the healthy edge's distance. On 400 sound normal channels each,
four times the edge named a gauge in 70% of those of 60 sensors and 75% of those of 1,600. Eight times still did in 10 to 16%. A robust
z-score with a fence for 1% a channel replaced it. The distance rule stays at 20 times, for a crack between two populations.

## The advice

With baselines, `tune` advised a threshold of 30, because a lorry can stand on a hanger for the three rounds of the usual delay.

| `on_rounds` | 3 | 5 | 10 | 20 |
|---|---|---|---|---|
| threshold that April needs | 30 | 5 | 0.5 | 0.3 |

The first guess was to take the best of these. But 0.5 is the gauges' noise, and holds only on the readings that gave the baselines.
A real thermometer is off its member by a kelvin or two. So a healthy height is now at least the channel's median `per_kelvin` times 1 K.
Longer delays then gain nothing, and five rounds are chosen. A longer delay first had to gain a factor of 1.25. Mere noise gives that,
so every site got the longest; it is now 1.5.

Limits twice as far out as sound readings went came to ±2, which would have paged beside every outlier and in every jam. They are now
at least four thresholds out.

## The result

Five seeds that played no part in the choices, with July on the planned mesh. An outside checker found all 28,800 verdicts exact and complete.
The threshold was 5 and the delay five rounds on each.

| minutes to the first alarm | raw values, tuned the same way (one seed) | with baselines |
|---|---|---|
| break of 120, and of 64 | 1 and 1 | 0 and 0 |
| break of 32 | missed | 1.5 to 2 |
| break of 16 | missed | 2 |
| loses 30 a day | missed | 285 to 304 |
| drifts 10 a day | missed | 869 to 905 |
| stuck, as an outlier | missed | 65 to 108 |
| stuck, by its own report (one seed) | 16.5 | 16.5 |
| false alarms in two days | 0 | 0 |

## The cost

| planned mesh | without | with baselines |
|---|---|---|
| 240 hangers, two days: the worst-off sensor's life | 17.58 years | 17.42 years |
| their bytes, of raw | 14.9% | 15.1% |
| the built-in 6,000, rounds 80 to 200: bytes, of raw | 9.5% | 9.4%, or 9.6% with `top` |
| their hottest sensor, one-off costs included | 2,634 µC a round | the same |

The hangers' loss comes from the lorries that a low threshold lists, about five readings a round. The thermometer's own charge is not counted.
No whole day of 6,000 sensors with baselines was played.

New baselines for 4,482 of those 6,000 left them `unreached` for up to 20 rounds, and half for 7. Those letters, 6,000 that closed a period of learning,
and the reports after it cost the hardest-hit sensor 0.68 C, which is 0.01% of its battery.

## Stuck gauges

The compensated value of a stuck gauge goes on moving with the heat, so the rule reads the raw one.

| a gauge is stuck after | |
|---|---|
| a fixed number of equal readings | not built: a coarse or quiet gauge stands still for hours |
| ten times its longest earlier stillness | not built: one that flickers between two steps, and then settles on one, passes it |
| 30 equal readings, straight after a mean change of two steps | chosen: no false report from 2,000 modelled gauges of all noises and swings in a day, nor from two sites of 6,000 |

The report takes the two spare bits of the battery report, so it adds no byte, and is restated with each of those. It has three states, since
after a reboot a stuck gauge does not know that it was ever lively, and must not clear its own alarm.

## Learning in the mesh

Revisions open and close the period, so it needed no route, no command and no new kind of letter. A sensor sends the figures of its line, not a `zero`,
and `calibrate` turns those into baselines just as it does a file's. With April learned on the planned mesh, on four further seeds, July's backtest found all seven faults, each break within 2 minutes, and raised no false alarm.

At first only 1,267 of 6,000 lines arrived, and the tests on 24 sensors showed nothing. Notes of over 400 bytes follow the reports up the trunk, and so reached the gateway
after its Answer. They now go with the next round's. On 6,000 sensors with a wrong survey and reboots, 5,998 had then come within 120 rounds of the close.
Over 150 rounds that took the bytes from 12.6% of raw to 16.6%, and cost no reading: 14,437 were unreached in the run, against 14,443.

`tune` still needs a file of readings. A site that has only its mesh must choose its threshold from the scatter that `calibrate --from` prints.

## Speed

| CPU seconds on a busy 32-core EPYC | before | after |
|---|---|---|
| `tune`, a week of the generated 6,000 sensors | 58 | 7.5 to 8.1 |
| two days of 240 sensors | about 300 of wall time, with the mesh | 7.8 to 8.5, and 9.2 with a cold cache |

`tune` played the stations' rules once for each threshold and channel, and generated each round again for each. It now reads a round once,
takes distances by sliding windows over sorted blocks, and runs the timers in arrays. A test holds those to the stations' rules.

The first backtest took 14 s. It ran the alarm rules twice, once to choose the watched values and once for the events. Letting the
index follow the rounds in memory, summing up as they pass, and checking each block of the readings' copy once gave 9 to 10. What remains is mostly the
stations' own rules and codes, which are kept so that a backtest cannot differ from a run.

## What the report says would be caught

It moves typical readings within the saved histograms. With a bucket's capped count spread evenly over it, a crowded bucket looked sparse, and
the report promised 5.5 microstrain where 11 was true. Each bucket's count now stands at both its ends, which gives 15.
