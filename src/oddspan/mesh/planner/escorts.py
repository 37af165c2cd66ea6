"""Choosing detours: for each hop of the trunk, a few short ways that share no escort, and some that skip
its upper end. Their escorts get watches, in which a wake can run along them from either end."""

from collections import defaultdict
from collections.abc import Collection, Generator, Sequence
from functools import partial
from itertools import chain, count, pairwise
from typing import Final, NamedTuple

import numpy as np
from msgspec.structs import replace

from oddspan.mesh.collect.trunk import EVEN, TrunkPass, call_due
from oddspan.mesh.mac.detours import WAKE_SLOTS, period, watch_step
from oddspan.mesh.planner.graph import Floats, Graph
from oddspan.mesh.planner.trunk import Traffic
from oddspan.mesh.planner.wear import GENTLE
from oddspan.mesh.routes import Detour, Route, TrunkRole
from oddspan.mesh.timetable import MOST_SWEEPS, Timetable

_WAYS: Final = 2
"""To a node's parent, and as many that skip it. Where links fade there is one more to the parent."""
_MOST_ESCORTS: Final = 4
"""Of one detour."""
_SKIP_ESCORTS: Final = 6
"""Of one that skips a node."""
_RISK_POWER: Final = 4
_MOST_COST: Final = 90
"""Of a detour, before penalties. A hop on a clean link costs 2."""
_HOP_PENALTIES: Final = 0, 8, 40
"""Added to each hop in turn, until the cheapest way is short enough."""
_WEAR_COST: Final = 8
"""Of a new escort whose price is 1."""
_MOST_EXCESS: Final = 1.0
"""Beyond this, each e-fold of its price adds only 1. However worn a sensor is, it escorts if no other can."""
_NEW_COST: Final = 1
"""Of any new escort. One that serves a neighbouring hop can mostly do so in the same watches."""
_MARGIN_BEATS: Final = 5
"""A watch comes so long after its message is due."""
_SHARING_BEATS: Final = 8
"""And up to so much later, if that saves an escort a watch."""
_STEP_EDGES: Final = 300_000
"""A step of planning searches about so many, four times."""

Way = tuple[int, ...]
"""From its sender to its receiver."""


class _Watches(NamedTuple):
    """An escort's, in steps from when each message is due. The later serve one that a break has delayed."""

    report: Sequence[int]
    call: Sequence[int] = ()
    answer: Sequence[int] = ()


_CALM: Final = _Watches((0, 3, 9), (1,))
"""A detour that has carried the call stays awake for the answer."""
_CALM_SKIP: Final = _Watches((0, 3, 9))
"""Three breaks in four are of a link, and these detours have most of the escorts."""
_CALLING: Final = _Watches((0, 3, 9), (0, 1), (0,))
_FADING: Final = _Watches(
    (0, 1, 2, 3, 5, 7, 9, 12, 15), (0, 1, 2, 4, 6, 9, 12, 14), (0, 1, 2, 3, 5, 7, 9, 12)
)
"""Nine messages in ten are under three steps late. With fewer, more calls miss the round's end."""
_FADING_SKIP: Final = _Watches((3, 9), (3,), (6,))
"""A detour that skips a node is for its death, and most fades should leave it asleep."""
_FADING_AND_CALLING: Final = _Watches(range(16), range(15), range(13))
"""Any wait may then cost the verdict. These include all the others."""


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
    risks = np.where((risks := 1 + tries**_RISK_POWER) < _MOST_COST, risks, np.inf)
    excess = GENTLE * excess
    wear = _NEW_COST + _WEAR_COST * np.exp(excess.clip(max=_MOST_EXCESS)) + (excess - _MOST_EXCESS).clip(0)
    wear[[graph.positions[node] for node in graph.positions.keys() & chain(*held)]] = 0
    wear[np.isin(graph.nodes, list(barred))] = np.inf
    fading = traffic.fading or any(routes[node].backup.fading for node in roles)
    ups, downs = dict[Way, int](), dict[Way, int]()
    for done, node in enumerate(sorted(roles, key=lambda node: roles[node].lead), 1):
        if done * len(tries) % _STEP_EDGES < len(tries):
            yield
        if (parent := roles[node].parent) == node or parent not in roles:
            continue
        if node in absent and not routes[node].detours:
            continue  # It has never served. With a way past it, the whole trunk would await its branch.
        for end in filter(roles.__contains__, dict.fromkeys((parent, roles[parent].parent))):
            ways = [way for way in held if (way[0], held[way].neighbour, way[-1]) == (node, parent, end)]
            if not ways or any(each in barred or each not in routes for way in ways for each in way[1:-1]):
                ways = _ways(graph, risks, wear, node, end, end != parent, fading)
                wear[[graph.positions[each] for way in ways for each in way[1:-1]]] = 0
            ups |= dict.fromkeys(ways, parent)
            downs |= {way[::-1]: node if end == parent else parent for way in ways}
    detours, watches = defaultdict[int, list[Detour]](list), defaultdict[int, set[int]](set)
    later = partial(_later, graph.timetable, max(role.span for role in roles.values()))
    for upward, neighbours in (True, ups), (False, downs):
        for way, detour in _time(graph.timetable, roles, neighbours, held, upward).items():
            detours[way[0]].append(detour)
            needed = later(upward, way[-1] != detour.neighbour, fading, traffic.calling, traffic.eager)
            # Each change is a mend for every escort, so more are kept until the trunk is surely calm.
            kept = later(upward, False, fading or not traffic.calm, True, not fading)
            for escort, first in zip(way[1:-1], detour.watches, strict=True):
                watches[escort].update(first + each for each in needed)
                watches[escort].update(each for each in routes[escort].watches if each - first in kept)
    if _is_moving(roles):
        for node, route in routes.items():
            new = {way.nodes for way in detours[node]}
            detours[node] += [way for way in route.detours if way.nodes not in new]
            watches[node].update(route.watches)
    wanted = {node: (tuple(sorted(detours[node])), tuple(sorted(watches[node]))) for node in routes}
    return {
        node: replace(routes[node], detours=own, watches=slots)
        for node, (own, slots) in wanted.items()
        if (own, slots) != (routes[node].detours, routes[node].watches)
    }


def _is_moving(roles: dict[int, TrunkRole]) -> bool:
    """Whether a mend is moving a hop. That needs its old detours until its sender has the new route."""
    children = ((node, child) for node, role in roles.items() for child, _ in role.children)
    return any(child in roles and roles[child].parent != node for node, child in children)


def _ways(
    graph: Graph, risks: Floats, wear: Floats, child: int, target: int, skips: bool, fading: bool
) -> list[Way]:
    start, end, ways = graph.positions[child], graph.positions[target], list[Way]()
    costs = risks + np.where(graph.tails == start, 0, wear[graph.tails])
    longest = 2 + (_SKIP_ESCORTS if skips else _MOST_ESCORTS)
    while len(ways) < _WAYS + (fading and not skips):
        if (ways or not skips) and (direct := graph.edge(start, end)) is not None:
            costs[direct] = np.inf
        for penalty in _HOP_PENALTIES:
            path = graph.path(graph.search(costs + penalty, start, _MOST_COST + penalty * longest)[1], end)
            if 1 < len(path) <= longest:
                break
        else:
            break
        ways.append(tuple(graph.nodes[path[::-1]].tolist()))
        for at in path[1:-1]:
            costs[graph.edges(at)] = np.inf
    return ways


def _time(
    timetable: Timetable,
    roles: dict[int, TrunkRole],
    neighbours: dict[Way, int],
    held: dict[Way, Detour],
    upward: bool,
) -> dict[Way, Detour]:
    """These ways as detours, each with its escorts' first watches. The latest is timed first, as an earlier
    one can wait for its watches."""

    def due(way: Way) -> int:
        role = roles[way[0] if upward else neighbours[way]]
        if upward:
            return TrunkPass.between(timetable.backups.stop, timetable.trunk_end, role.span, EVEN + 1).due(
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


def _later(
    timetable: Timetable, span: int, upward: bool, skips: bool, fading: bool, calling: bool, eager: bool
) -> set[int]:
    """All of an escort's watches in one direction, from its first."""
    if calling:
        watches = _FADING_AND_CALLING if fading else _CALLING
    elif fading:
        watches = _FADING_SKIP if skips else _FADING
    else:
        watches = _CALM_SKIP if skips else _CALM
    step, stride = watch_step(timetable), period(timetable)
    late = -((timetable.backups.stop - call_due(late_call(timetable), span)) // stride) if upward else 0
    early = late - (late_call(timetable) - timetable.trunk_end) // stride * eager
    steps = watches.answer if upward else watches.call
    passes = {stride * start + step * each for start in (early, late) for each in steps}
    return passes | {step * each for each in watches.report if upward}
