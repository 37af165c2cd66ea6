# On the planned mesh, no gateway took over from a dead one (partly open)

**Found by** a model testing gateways that stand by.

**How it showed.** With a second gateway beside the first, every round after the first one's death was refused, for good.

**Cause.** A gateway planned only for the sensors that the survey gave it.

**Fix.** `gateway/wards.py`. A mesh's *heir* is the other gateway with most links into it, if that reaches all of it and three quarters are about as near to it.
When eight verdicts running cover none of the mesh, the heir hails its own neighbours there. Once three answer, it adds the mesh to its graph, and the rest
is as for a gateway that a revision has replaced. Whichever of the two covers most of a mesh keeps it, and the other keeps off the air. No frame, and no
message to the stations, has changed. Two rules of the sensors had to:

- A new gateway's neighbours go straight to it in one round of three. By their backups alone they drifted off together, on three of eight seeds.
- A route is ignored if its schedule has no start, and the sensor holds a later one or one that has been announced. Otherwise a gateway that came back in
  mid-takeover and its heir each broke the other's schedule.

On `steel`, seed 5, the first gateway died in round 40. With a standby on the same links, 7 of 6,000 were missing in round 60. With a second gateway some
15 m away, which had served half, 8 were in round 55. The heir's own schedule started in round 163, and in the second case not by round 175.
Meanwhile single rounds lost up to 2,200 again there. In the first case, that start cost 350 sensors, and 63 were still out in round 185. In 48 runs of 150 to 300 sensors, the two gateways
went off and on at random, and none stayed dark.

**Cost.** A gateway's flash has three more fields. One that has an heir, or is one, makes a new schedule after eight rounds without sensors or verdicts.
Two gateways that shared a mesh leave all of it to one after a takeover. A gateway that comes back in mid-takeover can cost part of its mesh
for up to 60 rounds, where all were back in about 6. [The scores](../mesh-scores.md#after-the-takeover) show sites with one gateway.

**Tests.** `tests/mesh/planned/test_takeover.py`.

**What failed.**

- *A neighbour at the far end of the mesh,* which took the sensors in as [strays](planned-lost-a-retired-gateways-sensors.md). Meshes of 150 to 660 were whole in
  35 to 90 rounds. On `steel` with 6,000 sensors and two gateways it took in 3 to 13 a round, and had at best 57% after 200 rounds. At 33 hops its own
  sensors lost up to 2,600 in a round. Parcels run against the order of the sensors' depths there, and so take a round for each hop. Sending routes again
  sooner, or to eight levels at once, did not help.
- *Handing back.* As strays, 1,500 sensors lost readings for 65 rounds. With a schedule that was sent blindly, they did for over 70.
- *Taking over without hailing first.* A gateway that had only lost the stations went on running its mesh. The two fought, and most sensors stayed out after it was back.

**Still open.** The neighbour, and the gateway that has only lost the stations. Each has a test that is expected to fail.
