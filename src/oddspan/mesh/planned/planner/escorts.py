"""Choosing detours: for each hop of the trunk, a few short ways that share no escort."""

from collections.abc import Collection, Generator
from typing import Final

import numpy as np
from msgspec.structs import replace

from oddspan.mesh.planned.mac.detours import DETOURS, ESCORT_BEAT
from oddspan.mesh.planned.planner.graph import Floats, Graph
from oddspan.mesh.planned.routes import Route
from oddspan.mesh.planned.timetable import Timetable
from oddspan.mesh.radio import IDLE_LISTEN_UC

_MOST_ESCORTS: Final = 4
"""Of one detour."""
_RISK_POWER: Final = 4
_MOST_COST: Final = 60
"""Of a detour. A hop on a clean link costs 2."""

Way = tuple[int, ...]


def duty_uc(timetable: Timetable) -> float:
    """What an escort pays in a round."""
    return IDLE_LISTEN_UC * (timetable.trains - timetable.backups.stop) / (ESCORT_BEAT * timetable.beat)


def guard(
    graph: Graph, tries: Floats, excess: Floats, routes: dict[int, Route], absent: Collection[int]
) -> Generator[None, None, dict[int, Route]]:
    """The routes that must change for every hop to have detours. Those that still serve are kept."""
    roles = {node: route.role for node, route in routes.items() if route.role}
    barred = {*absent, *roles, *(graph.positions.keys() - routes.keys())}
    costs = 1 + tries**_RISK_POWER + np.logaddexp(0, excess).clip(0, 3)[graph.tails]
    detours: dict[int, list[Way]] = {node: [] for node in roles}
    for node, role in roles.items():
        if role.parent != node and {node, role.parent} <= roles.keys() & graph.positions.keys():
            ways = [way for way in routes[node].detours if way[-1] == role.parent]
            if len(ways) < DETOURS or any(each in barred for way in ways for each in way[:-1]):
                ways = _ways(graph, costs, node, role.parent, barred - {node})
                yield
            detours[node] += ways
            detours[role.parent] += [(*way[-2::-1], node) for way in ways]
    escorts = {each for ways in detours.values() for way in ways for each in way[:-1]}
    wanted = {node: (tuple(sorted(detours.get(node, ()))), node in escorts) for node in routes}
    return {
        node: replace(routes[node], detours=own, escorts=escorting)
        for node, (own, escorting) in wanted.items()
        if (own, escorting) != (routes[node].detours, routes[node].escorts)
    }


def _ways(graph: Graph, costs: Floats, child: int, parent: int, barred: Collection[int]) -> list[Way]:
    start, end, ways = graph.positions[child], graph.positions[parent], list[Way]()
    costs = np.where(np.isin(graph.nodes, list(barred))[graph.tails], np.inf, costs)
    if (direct := graph.edge(start, end)) is not None:
        costs[direct] = np.inf
    while len(ways) < DETOURS:
        escorts = graph.path(graph.search(costs, start, _MOST_COST)[1], end)[-2:0:-1]
        if not 0 < len(escorts) <= _MOST_ESCORTS:
            break
        ways.append((*graph.nodes[escorts].tolist(), parent))
        for at in escorts:
            costs[graph.edges(at)] = np.inf
    return ways
