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

## Speed

| CPU seconds on a busy 32-core EPYC | before | after |
|---|---|---|
| `tune`, a week of the generated 6,000 sensors | 58 | 7.5 to 8.1 |
| two days of 240 sensors | about 300, with the mesh | 8 to 9 |

`tune` played the stations' rules once for each threshold and channel, and generated each round again for each. It now reads a round once,
takes distances by sliding windows over sorted blocks, and runs the timers in arrays. A test holds those to the stations' rules.

The first backtest took 14 s. It ran the alarm rules twice, once to choose the watched values and once for the events. Letting the
index follow the rounds in memory, summing up as they pass, and checking each block of the readings' copy once gave 9 to 10. What remains is mostly the
stations' own rules and codes, which are kept so that a backtest cannot differ from a run.

## What the report says would be caught

It moves typical readings within the saved histograms. With a bucket's capped count spread evenly over it, a crowded bucket looked sparse, and
the report promised 5.5 microstrain where 11 was true. Each bucket's count now stands at both its ends, which gives 15.
