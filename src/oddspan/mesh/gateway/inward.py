"""Parcels for the mesh of another gateway, which must go against the downlink's order.

In the downlink each such hop would take a round. But the fallback's cells come in the opposite order, and a
trunk listens all the time while it awaits a call. So a parcel can reach any sensor by the end of the next
round, in these stages:

0. In this round, along the gateway's own trunk.
1. Outward in the downlink.
2. In the next round, inward in the fallback.
3. Along the other trunk.
4. Outward in the downlink.
"""

from collections.abc import Collection, Mapping
from itertools import pairwise
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.mesh.downlink import Parcel
from oddspan.mesh.planner.graph import Floats, Graph, Ints
from oddspan.mesh.routes import Neighbour, Route

Mask = NDArray[np.bool_]
_HOP_SLOTS: Final = 15
"""To hand on a long parcel before the next sensor's cell."""
_SOUND_TRIES: Final = 2.5
"""No census measures the links across a border, so they seem poor."""
_RISKS: Final = np.array([0.15, 1, 0.4, 0.15, 1])
"""Of a hop in each stage. In the downlink a receiver listens only once."""
_LATE_RISK: Final = 5
_TRUNK_RISK: Final = 0.1
"""Of a hop down the new trunk. By those each node turns after its parent, so half a graft cuts none off."""
_MOST_BYTES: Final = 2200
"""Of updates in a round. The nearest go first, as the others depend on them."""


def stages(
    graph: Graph, ranks: Ints, tries: Floats, engaged: Collection[int], waiting: Collection[int] = ()
) -> tuple[Ints, Mask]:
    """Each node's, and by edge whether it keeps to them.

    The `engaged` may have no time for a parcel in the fallback. The `waiting` are on a trunk.
    """

    def reached(edges: Mask) -> Mask:
        return np.isfinite(graph.search(np.where(edges & (tries < _SOUND_TRIES), 1.0, np.inf), graph.root)[0])

    timetable, tails, heads = graph.timetable, graph.tails, graph.heads
    free, waits = ~np.isin(graph.nodes, list(engaged)), np.isin(graph.nodes, list(waiting))
    gaps = (ranks[heads] - ranks[tails]) / timetable.ranks
    outward = (gaps * (timetable.trains - timetable.downlink) >= _HOP_SLOTS) | (tails == graph.root)
    inward = (-gaps * timetable.fallback.span >= _HOP_SLOTS) & free[heads]
    own = reached(waits[heads])
    near = reached(own[heads] & own[tails] | outward & ~waits[heads])
    inner = reached(np.where(near[heads], outward | own[heads], inward))
    stage = np.select([own, waits, near, inner], [0, 3, 1, 2], 4)
    before, after = stage[tails], stage[heads]
    fits = np.choose(after, [True, outward, inward, True, outward | (before == 2) | (before == 3)])
    return stage, fits & (before <= after)


def rush(
    graph: Graph,
    ranks: Ints,
    costs: Floats,
    waiting: Collection[int],
    updates: Mapping[int, bytes],
    urgent: Collection[int],
    routes: Mapping[int, Route],
) -> tuple[list[Parcel], set[int]]:
    """Parcels that use the trunks as far as they can, and those of the sensors for which they have room."""
    stage, fits = stages(graph, ranks, costs, waiting, waiting)
    parents = np.array(
        [own.role.parent if (own := routes.get(n)) and own.role else -1 for n in graph.addresses]
    )
    risks = np.where(parents[graph.heads] == graph.nodes[graph.tails], _TRUNK_RISK, costs**3)
    before = graph.search(risks * _RISKS[stage[graph.heads]] + _LATE_RISK * ~fits, graph.root)[1]
    parcels, packed, size = {graph.root: Parcel(graph.neighbour(graph.root), b"", [])}, set[int](), 0
    ways = [graph.path(before, graph.positions[node])[::-1] for node in sorted(updates)]
    ways.sort(key=lambda way: (graph.addresses[way[-1]] not in urgent, len(way)))
    for way in (each for each in ways if each[0] == graph.root):
        if size > _MOST_BYTES:
            break
        for parent, at in pairwise(way):
            if at not in parcels:
                to = Neighbour(graph.addresses[at], int(ranks[at]))
                parcels[at] = Parcel(to, b"", [], to.node in waiting)
                parcels[parent].onward.append(parcels[at])
        parcels[way[-1]].update = update = updates[graph.addresses[way[-1]]]
        size += len(update)
        packed.add(graph.addresses[way[-1]])
    return parcels[graph.root].onward, packed
