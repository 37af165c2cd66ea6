# On the planned mesh, no gateway takes over from a dead one (open)

**Found by** a model testing gateways that stand by.

**How it shows.** With a second gateway beside the first, every round after the first one's death is refused, until it is back or a revision retires it.

**Cause.** A gateway plans only for the sensors that the survey gave it.

**Tests.** Expected to fail: one in `tests/mesh/planned/test_revised.py`, and two in `test_standby.py` beside it, for the next gateway along the deck and for one that has only
lost the stations.

## The attempt

Commit 563601e was undone, as [it lost the sensors of sound gateways](planned-takeover-lost-sound-meshes.md). It is kept as `benchmarks/alternatives/standby-takeover.patch`.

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
