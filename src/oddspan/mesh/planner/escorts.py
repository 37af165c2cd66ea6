"""Choosing detours: for each hop of the trunk, a few short ways that share no escort, and some that skip
its upper end. Their escorts get watches, in which a wake can run along them from either end."""

from collections import defaultdict
from collections.abc import Collection, Generator
from itertools import chain, count, pairwise
from typing import Final

import numpy as np
from msgspec.structs import replace

from oddspan.mesh.collect.trunk import EVEN, Pass, call_due
from oddspan.mesh.mac.detours import WAKE_SLOTS, period, watch_step
from oddspan.mesh.planner.graph import Floats, Graph
from oddspan.mesh.planner.trunk import Traffic
from oddspan.mesh.routes import Detour, Role, Route
from oddspan.mesh.timetable import MOST_SWEEPS, Timetable

_WAYS: Final = 2
"""To a node's parent, and as many that skip it. Where links fade there is one more to the parent."""
_MOST_ESCORTS: Final = 4
"""Of one detour."""
_SKIP_ESCORTS: Final = 6
"""Of one that skips a node."""
_RISK_POWER: Final = 4
_MOST_COST: Final = 90
"""Of a detour. A hop on a clean link costs 2."""
_WEAR_COST: Final = 8
"""Of a new escort whose price is 1."""
_MOST_EXCESS: Final = 1.0
"""However worn a sensor is, it escorts if no other can."""
_NEW_COST: Final = 1
"""Of any new escort. One that serves a neighbouring hop can mostly do so in the same watches."""
_MARGIN_BEATS: Final = 5
"""A watch comes so long after its message is due."""
_SHARING_BEATS: Final = 8
"""And up to so much later, if that saves an escort a watch."""
_REPORT_PERIODS: Final = (0, 1, 3)
"""A standing report's watches. The later ones serve a report that another break has delayed."""
_FADING_PERIODS: Final = 4
"""For so long more follow each, where one fade after another makes messages late."""
_STEP_EDGES: Final = 300_000
"""A step of planning searches about so many, four times."""

Way = tuple[int, ...]
"""From its sender to its receiver."""


def late_call(timetable: Timetable) -> int:
    """By then a round's first call has left the gateway."""
    return timetable.fallback_end(MOST_SWEEPS)


def guard(
    graph: Graph,
    tries: Floats,
    excess: Floats,
    routes: dict[int, Route],
    absent: Collection[int],
    traffic: Traffic,
) -> Generator[None, None, dict[int, Route]]:
    """The routes that must change for each hop to have its detours. Those that still serve are kept."""
    roles = {node: route.role for node, route in routes.items() if route.role and node in graph.positions}
    barred = {*absent, *roles, *(graph.positions.keys() - routes.keys())}
    held = {(node, *way.nodes): way for node in roles for way in routes[node].detours}
    risks = 1 + tries**_RISK_POWER + _MOST_COST * np.isin(graph.nodes, list(barred))[graph.tails]
    wear = _NEW_COST + _WEAR_COST * np.exp(excess.clip(max=_MOST_EXCESS))
    wear[[graph.positions[node] for node in graph.positions.keys() & chain(roles, *held)]] = 0
    ups, downs = dict[Way, int](), dict[Way, int]()
    for done, node in enumerate(sorted(roles, key=lambda node: roles[node].lead), 1):
        if done * len(tries) % _STEP_EDGES < len(tries):
            yield
        if (parent := roles[node].parent) == node or parent not in roles:
            continue
        for end in filter(roles.__contains__, dict.fromkeys((parent, roles[parent].parent))):
            ways = [way for way in held if (way[0], held[way].neighbour, way[-1]) == (node, parent, end)]
            if not ways or any(each in barred or each not in routes for way in ways for each in way[1:-1]):
                ways = _ways(graph, risks + wear[graph.tails], node, end, end != parent, traffic)
                wear[[graph.positions[each] for each in chain(*ways)]] = 0
            ups |= dict.fromkeys(ways, parent)
            downs |= {way[::-1]: node if end == parent else parent for way in ways}
    detours, watches = defaultdict[int, list[Detour]](list), defaultdict[int, set[int]](set)
    for upward, neighbours in (True, ups), (False, downs):
        timed = _time(graph.timetable, roles, neighbours, held, upward)
        later = _later(graph.timetable, max(role.span for role in roles.values()), traffic, upward)
        for way, detour in timed.items():
            detours[way[0]].append(detour)
            for escort, first in zip(way[1:-1], detour.watches, strict=True):
                own = routes[escort].watches
                kept = [
                    each for each in own if first in own and not (each - first) % watch_step(graph.timetable)
                ]
                watches[escort].update(kept, (first + each for each in later))
    wanted = {node: (tuple(sorted(detours[node])), tuple(sorted(watches[node]))) for node in routes}
    return {
        node: replace(routes[node], detours=own, watches=slots)
        for node, (own, slots) in wanted.items()
        if (own, slots) != (routes[node].detours, routes[node].watches)
    }


def _ways(graph: Graph, costs: Floats, child: int, target: int, skips: bool, traffic: Traffic) -> list[Way]:
    """`costs` bar the edges that leave the trunk, and so the child's too."""
    start, end, ways = graph.positions[child], graph.positions[target], list[Way]()
    costs[graph.edges(start)] -= _MOST_COST
    while len(ways) < _WAYS + (traffic.fading and not skips):
        if (ways or not skips) and (direct := graph.edge(start, end)) is not None:
            costs[direct] = np.inf
        path = graph.path(graph.search(costs, start, _MOST_COST)[1], end)
        if not 1 < len(path) <= 2 + (_SKIP_ESCORTS if skips else _MOST_ESCORTS):
            break
        ways.append(tuple(graph.nodes[path[::-1]].tolist()))
        for at in path[1:-1]:
            costs[graph.edges(at)] = np.inf
    return ways


def _time(
    timetable: Timetable,
    roles: dict[int, Role],
    neighbours: dict[Way, int],
    held: dict[Way, Detour],
    upward: bool,
) -> dict[Way, Detour]:
    """These ways as detours, each with its escorts' first watches. The latest is timed first, as an earlier
    one can wait for its watches."""

    def due(way: Way) -> int:
        role = roles[way[0] if upward else neighbours[way]]
        if upward:
            return Pass.between(timetable.backups.stop, timetable.trunk_end, role.span, EVEN + 1).due(
                role.lead
            )
        return call_due(late_call(timetable), role.lead)

    timed = {way: held[way] for way in neighbours if way in held and held[way].neighbour == neighbours[way]}
    firsts, busy = defaultdict[int, set[int]](set), defaultdict[tuple[int, int, int], list[int]](list)
    for way in sorted(neighbours, key=lambda way: (way not in timed, -due(way))):
        start, slots = due(way) + _MARGIN_BEATS * timetable.beat, list[int]()
        latest = start + _SHARING_BEATS * timetable.beat
        for sender, escort in pairwise(way[:-1]):
            # All the detours of one hop are woken at once.
            ends = busy[way[0], neighbours[way], sender], busy[way[0], neighbours[way], escort]
            choices = chain(sorted(each for each in firsts[escort] if start <= each <= latest), count(start))
            free = (each for each in choices if all(abs(each - at) >= WAKE_SLOTS for at in chain(*ends)))
            slot = timed[way].watches[len(slots)] if way in timed else next(free)
            for each in *ends, slots:
                each.append(slot)
            firsts[escort].add(slot)
            start = slot + WAKE_SLOTS
        timed[way] = Detour(neighbours[way], way[1:], tuple(slots))
    return timed


def _later(timetable: Timetable, span: int, traffic: Traffic, upward: bool) -> list[int]:
    """All of an escort's watches, from its first. A call mostly finds its detour awake since the standing
    pass, so calls and their answers have watches only where they are common, or links fade."""
    step = period(timetable)
    if not (traffic.calling or traffic.fading):
        return [step * each for each in _REPORT_PERIODS] * upward
    late = -((timetable.backups.stop - call_due(late_call(timetable), span)) // step) if upward else 0
    periods = {
        0,
        *_REPORT_PERIODS[: 2 if traffic.fading else None] * upward,
        late,
        late - (late_call(timetable) - timetable.trunk_end) // step * traffic.calling,
    }
    lasting = _FADING_PERIODS * step if traffic.fading else watch_step(timetable) * (not upward)
    return [step * each + more for each in periods for more in range(0, 1 + lasting, watch_step(timetable))]
