# On the planned mesh, a standby never took over from a dead gateway

*This deputy has given way to [a takeover by any gateway](../planned-takeover.md).*

**Found by** a model testing gateways that stand by.

**How it showed.** With a second gateway beside the first, every round after the first one's death was refused, until it was back or a revision retired it.

**Cause.** A gateway served only the sensors that the survey gave it, and they knew no way to another.

**Fix.** The first attempt let a mesh change hands on the evidence of verdicts, which do not say who covered a sensor. Now it never does. The gateway beside it is a
*deputy*: it writes no route, way or mend, and the mesh's own gateway takes no notice of it. The dead one's neighbours put the deputy in its place, in RAM only.
They decide by radio when that ends: at their gateway's first word, or when the deputy says so or falls silent.

On `steel`, seed 11, with a standby on the same links, the gateway was off in rounds 110 to 174. Eight rounds were refused, and three more lacked 5,000.
From then on the median round lacked 6 sensors, as against 4 before, and four lacked 100 to 430. The return cost none.

Random sites of 150 to 220 sensors, with revisions, outages and cuts from the stations, were played with the old code and the new. In the first 53, the new lost 382,160
readings against 559,645, but one ended with a sensor out. That had no seat, and had overheard a hail of the standby, which it then kept as its first way.
So a sensor now leaves any other gateway once it hears its own, and a deputy's hails leave no way behind. Of 25 further sites, none ended worse: 166,727 against 217,135.
Four of them lost up to 4% more on the way.

**Cost.** A beacon has one more flag, a roster one more bit, and a relay that gets no call says who its parent is. A child of a silent gateway scans once more in a round.
A mesh under a deputy keeps its last schedule, so its trunk takes no turns. [The scores](../mesh-scores.md#after-the-deputy) show sites with one gateway.

**Tests.** `tests/mesh/firmware/test_standby.py`, and one in `test_revised.py` beside it.

**Still open,** with two tests there that are expected to fail. Nobody stands in for a gateway that has only lost the stations, or for one that has no other beside it.
A deputy 10 m off, which heard half of the dead one's neighbours, lost a tenth to a fifth of the readings: cargo wanders among the others.

**What failed on the way.** A deputy that was only one more way of the fallback, for the sensors that it had hailed, lost up to half of the readings.
The dead gateway's neighbours handed their cargo round among themselves until the sweeps were over.

## The attempt that was undone

Commit 563601e was undone, as [it lost the sensors of sound gateways](planned-takeover-lost-sound-meshes.md).

A mesh's *heir* was the other gateway with most links into it, if that reached all of it and three quarters were about as near to it.
When eight verdicts running covered none of the mesh, the heir hailed its own neighbours there. Once three answered, it added the mesh to its graph, and the rest
was as for a gateway that a revision has replaced. Whichever of the two covered most of a mesh kept it, and the other kept off the air. No frame, and no
message to the stations, changed. Two rules of the sensors had to:

- A new gateway's neighbours went straight to it in one round of three. By their backups alone they drifted off together, on three of eight seeds.
- A route was ignored if its schedule had no start, and the sensor held a later one or one that had been announced. Otherwise a gateway that came back in
  mid-takeover and its heir each broke the other's schedule.

On `steel`, seed 5, the first gateway died in round 40. With a standby on the same links, 7 of 6,000 were missing in round 60. With a second gateway some
15 m away, which had served half, 8 were in round 55. The heir's own schedule started in round 163, and in the second case not by round 175.
Meanwhile single rounds lost up to 2,200 again there. In the first case, that start cost 350 sensors, and 63 were still out in round 185. A gateway that came back in
mid-takeover could cost part of its mesh for up to 60 rounds, where all are otherwise back in about 6. [The scores](../mesh-scores.md#after-the-takeover) show sites with one gateway.

## What failed before it

- *A neighbour at the far end of the mesh,* which took the sensors in as [strays](planned-lost-a-retired-gateways-sensors.md). Meshes of 150 to 660 were whole in
  35 to 90 rounds. On `steel` with 6,000 sensors and two gateways it took in 3 to 13 a round, and had at best 57% after 200 rounds. At 33 hops its own
  sensors lost up to 2,600 in a round. Parcels run against the order of the sensors' depths there, and so take a round for each hop. Sending routes again
  sooner, or to eight levels at once, did not help.
- *Handing back.* As strays, 1,500 sensors lost readings for 65 rounds. With a schedule that was sent blindly, they did for over 70.
- *Taking over without hailing first.* A gateway that had only lost the stations went on running its mesh. The two fought, and most sensors stayed out after it was back.
