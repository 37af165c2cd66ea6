# Whether a value is back

## The problem

An alarm about a reading can be reset once it is no longer listed. That also happens when others fail alike, so the dashboard marked
the alarms whose values had not come back. A trial on a mesh of 800 sensors, whose rounds save few values, found four faults.

1. A hanger read 601, then 510, then 152 among the deck's sensors, and had no `before`. It was ticked like a mended one, because it lay far from the value that had raised it.
2. The dialog went by the present threshold. After d rose from 8 to 30, a sensor that had moved by 25 counted as back.
3. Sensors that had never moved were marked, as they lay near the value that had raised them, and each needed a click.
4. The rule lived in the browser, so `oddspan reset --all` ended marked alarms.

The first and the third have one cause: with no `before`, the rule guessed from the other two values.

## The options

| option | outcome |
|---|---|
| Keep the last saved value as `before`, even if it lies near the rise | Lost on paper. A creep ends near its last value too, so a crept member among others that crept alike would be "never moved" |
| Call a value back if it lies within the range of its history | Lost on paper. The range includes the creep, and a day's heat can be wider than real damage |
| Take a snapshot of an earlier round whenever a flood spends the budget for histories | Not built. One earlier round cannot rule out a creep, and it costs the busiest relay an hour of its life |
| **Three answers, from the sensor's own earlier values** | Chosen |

The chosen rule looks for a leap first, as a value from just before it is the least disturbed by heat. Without a leap it asks for evidence that
nothing moved: a day of values within a threshold, or values since the log began. All else is `unknown`. The saved values are sought in eleven rounds at doubling distances,
which are aligned to powers of two, so that a flood's alarms decode the same rounds.

"Within a threshold of `before`" was not enough by itself. A move of 0.6 d that stays would pass it. So a sensor that has moved must also be nearer to `before` than to its rise.

## What the checks show

`tests/alarms/test_back.py` plays seven fates on six seeds, with and without saved values. No damaged sensor is called back, and no sound one is called not back.
`tests/web/test_dashboard_resets_on_a_mesh.py` plays the four faults on a real cluster of 800 sensors, in Chromium.

A wrong guess showed there. The test first let the hangers fail in round 20, and expected `not back`. Both were `unknown`, since forty false alarms had spent the hour's budget
for histories in round 2. That answer is safe, and an operator can fetch the history. An archive of every sensor's past would end that case, and most other unknowns.

A later trial as an operator met the same case. All five damaged sensors were `unknown`, so one button chose the broken with the mended. Outliers of severity 1 may now spend only half of the budget,
and the test's hangers fail within that hour again. A larger budget would have cost the batteries more, and a share for each round does not stop false alarms that trickle in.

## The second rule

All of the above was checked on made-up values that had no weather. Under the built-in bridge's own, [it ended broken hangers' alarms](bugs/bulk-reset-ended-broken-hangers.md).
Its hangers move by 6 microstrain a kelvin, each within 20% of that, so a day moves them by about four thresholds. A lorry adds 5.

### What a model showed

A throwaway model played 1,600 seeds, with an operator who gives `--all --unknown`.

| rule | ended, of 1,136 damaged by a threshold | ended, of 600 under a far threshold | left, of 20,902 sound in floods |
|---|---|---|---|
| The first rule | 496 | 320 | 6,919 |
| The offset from three neighbours, within a threshold | 207 | 600 | 93 |
| Nine witnesses, medians of nine, 0.4 d, and the archive's block in the most similar weather | 0 | 0 | 187 |
| The same with the three nearest as witnesses | 25 | 0 | 206 |
| The same with one value | 0 | 0 | 662 |
| The same with a whole d | 32 | 0 | 71 |
| The same without the archive | 49, none by `--all` | 0 | 361 |
| The same with today's threshold always | 0 | 284 | 128 |

### What was built

[The manual](../docs/alarms.md#resetting) has the rule. The tracker keeps what it needs, so that rounds, late verdicts and a feed beside a mesh all go one way.
Reading it from the log at each request would have needed a second reader for the last two. It differs from the model's best in these ways:

- **It does not read the archive.** A mesh's medians are a day late, and the list of alarms would wait for another thread. Without them, the first version left 30 of 471 sound raw gauges in floods, as each has its own slope.
  So a move that came gradually, and is within 20% of the channel's, is `unknown`. Then 1 of 2,596 was left. A step in any nine readings, or across a gap in the watching, gets no such excuse.
- **Learning each gauge's slope lost on paper.** Over six steps of the weather its error would be as large as the slopes' spread.
- **`back` also needs heat to be unable to hide a move of d.** One gauge in 320 seeds stepped by 24, and a warming of 77 then took 17 of that back.
- **After a flood, the tolerance widens only to eight times the witnesses' scatter.** By the count alone, ten damaged sensors under a threshold that is raised 150-fold were a flood. An existing test showed that.
- **A flood is noted at its revision, and stays one.** Otherwise `--all` would leave under ten, and turn the rest `not back`.
- **With baselines, the witnesses' median is taken off too,** as traffic moves it between day and night. An offset of up to 0.7 d that has not changed is `unknown`, since baselines err.
  A channel whose witnesses lie 0.4 d off is judged as a raw one.
- **A feed keeps a running mean of each calm sensor,** less the shift. Nine past values of 6,000 sensors would have been 0.4 MB in each checkpoint.

Two wrong guesses showed in old tests. A sensor that moved just after its rise had that move taken into its first nine values, so only those near the first count.
And a sensor's own first listings passed for its values from before.

The model's test that a sensor has left the value of its page took the witnesses' whole change for heat. That failed both ways when most witnesses failed too.
Of 10,001 gauges that failed and recovered together, 4,667 stayed `not back`. And a warming that undid the fall of most of a channel made its first member `back`.
So the witnesses' change also counts from before the rise, and never for less than its part that came without leaps.

### What the product does

`python -m benchmarks.weathered_resets 20000 640` plays the model's stories through the product, on 225 hangers, half of them behind a feed. Its mesh loses no readings, and has no archive.
Each cell is after `--all --unknown`, and the brackets are for `--all` alone.

| | 0.5.0 | now |
|---|---|---|
| Ended, of 452 damaged by the threshold or more | 166 (152) | 0 |
| Ended, of 240 under a threshold that was raised twentyfold | 101 (101) | 0 |
| Ended, of 99 raw ones that were damaged before they rose in a flood | 32 (4) | 27 (0) |
| Ended, of 90 damaged by less than the threshold | 24 (1) | 8 (1) |
| Left, of 4,926 sound raw ones in floods | 3,492 | 18 |
| Left, of 7,217 sound ones with baselines in floods | 4,662 | 7 |
| Left, of 640 repaired | 134 | 12 |

That was before the cure for witnesses that fail. After it, 256 seeds from 21000 ended none of 270 in the first two rows, and left 16 of 3,890 in floods.
The third row stays open: such a sensor reads like a sound one, and only the archive could tell.

### What it costs

- A mesh watches nine more sensors in each channel that has an outlier's alarm. On one seed of a site of 6,000 with weak links and 163 alarms, over 840 rounds, the projected life
  fell from 5.15 to 4.78 years and the coverage from 99.5% to 99.3%, at the same share of raw. One seed cannot tell that from chance, and a second did not finish.
- A round takes about 0.6 ms more with 60 standing outliers, by `python -m benchmarks.alarm_speed` on an overloaded machine. The checkpoint of 225 fed gauges with 49 alarms grew from 117 to 161 KB.
- A flood without baselines is `unknown`, where an unmoved sensor was `back`. So is an alarm that rose under 0.5.0, unless it has a baseline.
- A repaired sensor that has no value from before is `not back`, where it was `unknown`, as a further failure reads the same.
- An alarm needs nine values, so the turns of a large flood on a mesh take about three times as long.

### Witnesses were taken off the mesh

The figures above are with witnesses on a mesh too. They cost more than was foreseen. On one seed of `field` the worst-off life fell from 5.15 to 4.78 years, and a round of a small bridge
passed a fifth of raw. Their bytes also changed the course of every mesh that has an alarm, so that seven cases of the mesh's fault tests failed or passed anew. Making them wait for the
next watch list cured only the bytes of one round.

So only wired sensors are watched as witnesses. With none at all on a mesh, mended sensors without baselines were `unknown` or `not back` in two of the tests' 32 stories, and on a real cluster.
A mesh therefore uses the channel's other saved values, which are mostly the neighbours that it watches anyway. All 32 stories then pass. The model above says that neighbours can fail together
and so end a damaged sensor's alarm, though none of 96 such was `back` or `unknown` in 96 fresh stories on a mesh, where all 96 repaired ones were `back`. [The patch](patches/witnesses-on-a-mesh.patch) puts the nine back, and should be scored on whole days first.
