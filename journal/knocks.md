# Knocks: asking whether a missing sensor is alive

A gateway knew of a sensor only what that sensor sent up. So a region that was [cut off](bugs/cut-ring-stayed-out.md) looked dead, and so did one that
[only the next gateway could serve](bugs/all-but-cut-off-were-not-taken-in.md).

| option | outcome |
|---|---|
| Have a woken sensor prefer its helper | Not built. In a ring the helper's own fallback leads back to the cut, and a sensor whose parent confirms it hears no hail |
| Blame the links that the missing should have used, and plan again | Not built. It would spend schedules on every dead region, and a dense cut has more links than a sensor has ways |
| Order a census for every missing region | Not built. The order must first reach the region, by links that only the census would find |
| Have the helper ask, and report by its own seat | Chosen. It needs nothing of the missing sensor but an acknowledgement, and a dead region causes no planning |

A *knock* is an empty parcel in the sensor's cell of the downlink, which it keeps whichever gateway serves it. It must be acknowledged in two rounds running.
A link that loses 90% each way passes that once in 2,500 times.

At first both of a sensor's helpers knocked, with each hail. That took its one cell in every round, and a seed of the fault simulation then never delivered a letter.
Now one helper knocks, and none does for 32 rounds after an answer.

An answer from a sensor that another gateway covers shows no cut. Taking it for one made an added gateway drop its schedule, and a seed of the simulation then left two sensors out.

On seed 9517, `decay` takes 14.4% of raw and lasts 4.55 years, where it took 14.3% and lasted 4.56. `outage-2` is unchanged.
