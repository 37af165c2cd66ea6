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
