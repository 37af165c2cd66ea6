"""Choosing detours: for each hop of the trunk, a few short ways that share no escort, and some that skip
its upper end."""

from collections.abc import Collection, Generator
from typing import Final

import numpy as np
from msgspec.structs import replace

from oddspan.mesh.planned.mac.detours import DETOURS, ESCORT_BEAT, IDLE_BEAT, escort_cells
from oddspan.mesh.planned.planner.graph import Floats, Graph
from oddspan.mesh.planned.routes import Detour, Route
from oddspan.mesh.planned.timetable import Timetable
from oddspan.mesh.radio import IDLE_LISTEN_UC

_MOST_ESCORTS: Final = 4
"""Of one detour."""
_SKIP_ESCORTS: Final = 6
"""Of one that skips a node."""
_COUNTS: Final = {ESCORT_BEAT: (1, DETOURS), IDLE_BEAT: (2, 2)}
"""Of the detours that skip, and of the others. Where links fade, far more links fail than nodes."""
_RISK_POWER: Final = 4
_MOST_COST: Final = 60
"""Of a detour. A hop on a clean link costs 2."""

Way = tuple[int, ...]


def duty_uc(timetable: Timetable, beats: int) -> float:
    """What an escort pays in a round."""
    return IDLE_LISTEN_UC * len(escort_cells(0, timetable, beats))


def guard(
    graph: Graph, tries: Floats, excess: Floats, routes: dict[int, Route], absent: Collection[int], beats: int
) -> Generator[None, None, dict[int, Route]]:
    """The routes that must change for escorts to listen once in so many beats, or not at all.

    Detours that still serve are kept.
    """
    roles = {node: route.role for node, route in routes.items() if route.role and node in graph.positions}
    barred = {*absent, *roles, *(graph.positions.keys() - routes.keys())}
    costs = 1 + tries**_RISK_POWER + np.logaddexp(0, excess).clip(0, 3)[graph.tails]
    costs[np.isin(graph.nodes, list(barred))[graph.tails]] += _MOST_COST
    detours: dict[int, list[Detour]] = {node: [] for node in roles}
    for node, role in roles.items() if beats else ():
        if (parent := role.parent) == node or parent not in roles:
            continue
        counts = dict(zip((roles[parent].parent, parent), _COUNTS[beats], strict=True))
        for end in counts.keys() & roles.keys():
            ways = [
                way.nodes for way in routes[node].detours if (way.neighbour, way.nodes[-1]) == (parent, end)
            ]
            if len(ways) < counts[end] or any(each in barred for way in ways for each in way[:-1]):
                ways = _ways(graph, costs, node, end, end != parent, counts[end])
                yield
            detours[node] += [Detour(parent, way) for way in ways]
            detours[end] += [Detour(node if end == parent else parent, (*way[-2::-1], node)) for way in ways]
    escorts = {each for ways in detours.values() for way in ways for each in way.nodes[:-1]}
    wanted = {node: (tuple(sorted(detours.get(node, ()))), beats * (node in escorts)) for node in routes}
    return {
        node: replace(routes[node], detours=own, escorts=escorting)
        for node, (own, escorting) in wanted.items()
        if (own, escorting) != (routes[node].detours, routes[node].escorts)
    }


def _ways(graph: Graph, costs: Floats, child: int, target: int, skips: bool, count: int) -> list[Way]:
    """`costs` bar the edges that leave the trunk, and so the child's too."""
    start, end, ways, costs = graph.positions[child], graph.positions[target], list[Way](), costs.copy()
    costs[graph.edges(start)] -= _MOST_COST
    while len(ways) < count:
        if (ways or not skips) and (direct := graph.edge(start, end)) is not None:
            costs[direct] = np.inf
        path = graph.path(graph.search(costs, start, _MOST_COST)[1], end)
        if not 1 < len(path) <= 2 + (_SKIP_ESCORTS if skips else _MOST_ESCORTS):
            break
        ways.append(tuple(graph.nodes[path[-2::-1]].tolist()))
        for at in path[1:-1]:
            costs[graph.edges(at)] = np.inf
    return ways
