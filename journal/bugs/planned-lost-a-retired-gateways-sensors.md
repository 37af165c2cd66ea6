# The planned mesh lost the sensors of a retired or moved gateway

**Found by** a model testing revisions on the planned mesh.

**How it showed.** After such a revision, a part of the mesh stayed unreached for hours, or was found and lost again.

**Cause.** Three things, each of which kept the new routes away.

- The sensors' ways led to where the gateway had been. Once woken they acknowledged each other, took the time from each other and drifted off together.
- A sensor listened for parcels only at the time of its installed depth. Against that order a parcel took a round for each hop, for good.
- Parcels that waited for one relay collided there in every round, and mends for a trunk that had no routes yet kept adding to them.

**Fix.** `gateway/strays.py`. The gateway lets such sensors rest, and takes them in down the new schedule's tree. The neighbour that brings
a route hails its sensor, which uses the route at once. Meanwhile relays listen in several cells, and senders draw among those. A sensor whose rank
has changed listens at that time too.

| case | readings lost before | now | whole after |
|---|---|---|---|
| 300 sensors, one of two gateways retired, four seeds | 2,049 to 4,615 | 787 to 1,605 | 14 to 21 rounds; before, 61 to over 80 |
| 1,500 with hubs, one of four retired | 8,820 | 4,547 | 27; before, over 60 |
| 600 with hubs, the gateway moved by half the length | 26,178 | 3,684 | 21; before, over 60 |
| 1,500, the same | 99,835 in 80 rounds, with 531 covered by then | 46,275 | 83 |

**Cost.** A displaced sensor listens once more in each round, for good: 22 µC. Each stray is hailed once or more, at about 2,300 µC to its neighbour. While
strays are left, passes end in time for the downlink, which can leave a round `incomplete`. A parcel's heading has two more bits, which the first
gateway's parcels do not show unless they are set. So a site with one gateway and no revision sends what it did: 110 rounds of `steel` gave the same bytes and coverage.

**Tests.** The retired gateway and the two moved ones in `tests/mesh/firmware/test_revised.py`.

**What failed.** Hailing strays with wake-ups that spread brought the drifting groups back. Taking them in by their fallback ways, before their parents, crowded the
fallback with values, so that no receipts came.

**Still open.** Without a revision, only [a gateway beside a dead one](planned-standby-never-took-over.md) stands in for it.
A mesh of some 40 hops that is installed afresh can still take over 150 rounds to wake.
