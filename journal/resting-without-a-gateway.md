# A gateway's outage, and finding the time again

## The problem
On one seed of `storms` the only gateway was off for 50 rounds, and 100 rounds after its return a fifth of the sensors were still missing. The radios had sent as much in the outage as before it,
so the mesh had never gone to rest.

I played one arm of that site, 3,227 sensors, with an outage of 50 rounds from each of six rounds around its first change of shift. There were two causes.

**The mesh woke itself.** A parent hails a child that has fallen silent. Any beacon counted as a sign of the gateway, so it reset the count of a trunk's top that was about to send the mesh to rest,
and it woke resting sensors, which hailed their own children. A site of thousands always has such a hail somewhere. The sensors then kept each other's time, and drifted from the gateway's.
Now a beacon says whether it is *local*. Only one that stems from a gateway ends a rest: the gateway's own, one that a parcel has asked for, or that of a trunk node that was called in the last round.

**A start that nobody had heard.** A gateway sets a schedule's start a round before it announces it. If it died between the two, it came back on the new schedule, and sent the start to the sensors one by one.
Each then left a working tree for one that did not exist yet. Now the first reports after such a start show on which schedule the mesh is, and the gateway goes back and announces another start.
Always going back would be wrong whenever the mesh had heard, and announcing the present schedule again would leave the gateway's mends and routes at work on the wrong one.

Cells are the sensors that were lost in the 23 rounds from the first whole one after the return, without the rounds that were `incomplete`, and then the number of those.

| the outage begins in round | before | after |
|---|---|---|
| 22 | 82, 0 | 82, 0 |
| 30 | 2,144, 1 | 46, 0 |
| 38 | 45, 0 | 62, 0 |
| 46, just as the start is set | 5,248 and rising, 4 | 72, 0 |
| 54 | 118, 2 | 0, 2 |
| 62 | 1,151, 4 | 13, 1 |

The two rules were played together, but only the outage from round 46 meets the second. The `incomplete` rounds that remain are the first after the reboot, when the gateway has no plan.
It spent a pass there on a question without queries, which it no longer does.

## A sensor that has lost both common frequencies
Hails used frequencies 4 and 14, so such a sensor never came back from a reboot. A blind sensor shares no clock with its helpers, so any choice among n frequencies divides its chances by n.

| option | outcome |
|---|---|
| Hails and scans both draw among all 16 | Not built. The usual reboot would take eight times as long |
| The sensor tells the gateway its best frequency | Not built. It fails if the loss begins while the sensor is off, and needs notes and state |
| The last lane moves every 16 rounds, and the sensor reckons where from the last round in its flash. It scans that lane in place of another in one round of four | Back after 2 to 24 rounds on 16 seeds. But a quarter of a mesh then missed each flood after a power cut |
| **The same, scanned beside a common frequency in one round of three** | Back after 4 to 25 rounds on ten seeds. A sensor that is blind for over four rounds scans a third more |

After a long time off the reckoning is wrong. The sensor then adds a drawn time that grows as it scans, so it meets any frequency in the end.

## Pricing the whole way
A sensor chose its parent by its own link alone, so subtrees of over 100 hung on links that were known to lose a fifth. It now also pays for the risk of each link above it.
At first it did so on every site. On even links the estimates differ only by the noise of a census, so that moved every tree for nothing, and 17 seeded cases of the tests changed their outcome.
It now counts only where one link in twenty takes twice the tries of a good one.
