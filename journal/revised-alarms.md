# Alarms across revisions, and planned works

## The problem
Alarms are a function of the log. Once the site could be revised, two things could go wrong in opposite directions:
known damage pages again because its numbers moved, or an alarm goes away because someone raised a threshold, and looks
mended. Planned works had the same shape: silence what is expected, and nothing else.

## Known damage must stay quiet
An outlier is raised again when its size doubles, by its distance or by a jump of its value. A revision moves both.
`tests/alarms/test_revised.py` has six revisions under an acknowledged outlier (threshold, resolution, k, zero, channel,
retired peers), and one case in which the member really gets worse in the revision's first round. Each rule was patched
into `Terms.carry` and `Course.rebased` and run against them. The cases are made up, and chosen to be hard.

| rule | pages again wrongly | catches the real change |
|---|---|---|
| Carry the course as it is | 5 of 6 | yes |
| Convert it to the new steps | 4 of 6 | yes |
| Begin it afresh after any change of zero, channel, k or peers | 0 of 6 | no |
| Absorb the new distance only if the value has not moved; begin afresh only after a new zero or channel | 0 of 6 | yes |

The last was chosen, and had a fault that these cases missed: taking the new distance for the size also absorbed all growth
since the alarm rose, so another sensor's new zero stopped an escalation. Now only what the distance gains in that one round,
beyond the value's own move, is absorbed. One blind spot remains: damage that grows in the very rounds in which that sensor's own zero or channel
changes is taken as the new starting point. I first meant to carry the baseline through `value + zero`. But a re-zeroed
gauge keeps that sum and moves its value, while a replaced one keeps its value and moves the sum, and a revision does not
say which it is.

## Which endings a revision caused
That cannot be known: the old terms are no longer judged. Blaming every alarm that clears soon after a revision would blame
a new site name. Blaming only a sensor's own changes would miss the hanger that stops being odd when its twins are re-zeroed.
So an alarm is in doubt if anything that its verdict depends on has changed, until a round confirms it. The first listing
is not enough, since revised peers are unreached for a round or so and their absence can keep it an outlier. A `certain`
one is. On a site with dead sensors few are certain, so any listing counts after 10 rounds. The wording claims only
the order of events: "no longer an outlier since".

I missed the batteries at first. A larger `capacity_mah` clears `low_battery` at the next report, and did so in silence.

## Works
| option | why not |
|---|---|
| A revision that retires the sensors | They must stay listed, and those that are on must still be judged |
| A shelf | It needs an alarm that exists, and one shared alarm would also hold a sensor that failed in the same round |
| A range of round numbers | A standstill between planning and the works shifts rounds against the clock by its whole length |

So works are notes with times, and turn "absent" into "cannot tell". They need no change to rounds, and an older alarm
is neither cleared nor hidden. A note holds the request as it was made, without "now" or a region's sensors filled in.
Otherwise a retry a round later would differ, and be refused under its own idempotency key.

## Following the runbook
Each procedure of docs/runbook.md was followed against `oddspan up`, on the 6,000-sensor bridge at ten times real time. The
battery change used 100 sensors with 0.04 mAh. `events.csv` and the readings played the crew's part.

| procedure | seen |
|---|---|
| A new season | In force 3 rounds after the command. One acknowledged alarm cleared 9 rounds later and said why; the other stayed acknowledged |
| A replaced gauge | Unreached for 17 rounds without an alarm. With its new zero it was unreached for 1 round, and read 129 where the old one had read 131 |
| Added sensors | Two were unreached for 1 round, and no other sensor was lost |
| Planned works | 272 sensors were off for 24 rounds, and took 8 to return. Only the one left off alarmed, in the tenth round after the end |
| A battery change | The alarm cleared 3 rounds after the change |
| Two operators at once | One saved, and the other was told whose revision had come first |

`check` and `tune` refuse a folder whose readings name a retired sensor, which the runbook now says.
