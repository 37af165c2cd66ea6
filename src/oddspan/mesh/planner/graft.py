"""Leading clusters that are at work to another gateway. Only the trunk changes, which takes few mends."""

from collections import defaultdict
from collections.abc import Collection
from typing import Final

import numpy as np
from msgspec.structs import replace

from oddspan.mesh.planner import trunk
from oddspan.mesh.planner.graph import Floats, Graph
from oddspan.mesh.planner.trunk import Traffic
from oddspan.mesh.routes import Family, Route, ScheduleId, Seat, SensorCluster

_RISK_POWER: Final = 4
_KEPT_HOPS: Final = (0.3, 0.7, 1.0)
"""A hop that a trunk already has counts for so much of a new one, as it is known to work and needs no relay.
It counts for more if the trunk would then be too long."""
_LONGEST_PART: Final = 1.6
"""Of the standing pass's usual time."""
_SEAT_TRIES: Final = 1.6
_ABSENT_HOPS: Final = 50


def gather_orphans(
    graph: Graph,
    tries: Floats,
    routes: dict[int, Route],
    gateways: Collection[int],
    name: ScheduleId,
    number: int,
) -> dict[int, Route]:
    """The routes that change for children whose gateway is gone. Its own cluster has no aggregator.

    They keep their cells, and another node listens in them: this gateway if it can, or else one of
    themselves, which becomes an aggregator. Reports merge only within a schedule, so under the new `name` its
    reports meet none that counts the same sensor. The new clusters are numbered from `number`.
    """
    root, children = graph.addresses[graph.root], defaultdict[int, list[int]](list)
    for node, route in routes.items():
        if route.seat:
            children[route.seat.parent].append(node)
    kept = set(graph.neighbours(graph.root)).intersection(children[root])
    seats = {node: seat for each in gateways for node in children[each] if (seat := routes[node].seat)}
    orphans = {node: seats[node] for node in sorted(seats.keys() & graph.positions.keys() - kept)}
    held = {node: routes[node].families for node in orphans} | {
        root: tuple({seats[node].family for node in kept})
    }

    def takes(head: int) -> list[int]:
        edges, families, taken = graph.edges(graph.positions[head]), set(held[head]), []
        for node in graph.nodes[graph.heads[edges][tries[edges] < _SEAT_TRIES]].tolist():
            if node in orphans and _fits(orphans[node].family, families):
                families.add(orphans[node].family)
                taken.append(node)
        return taken

    changed, head = dict[int, Route](), root
    while orphans:
        members = takes(head)
        families = sorted({*held[head], *(orphans[node].family for node in members)})
        changed[head] = replace(routes[head], families=tuple(families))
        for node in members:
            changed[node] = _reseated(routes[node], orphans.pop(node), head, head == root)
        if orphans.pop(head, None):
            members += children[head]
            for node in members:
                members += set(children[node]).difference(members)
            cluster, number = SensorCluster(number, frozenset([head, *members])), number + 1
            backup = routes[head].backup._replace(ways=())
            changed[head] = replace(changed[head], schedule=name, seat=None, backup=backup, cluster=cluster)
        head = max(orphans, key=lambda each: len(takes(each)), default=root)
    return changed


def _reseated(route: Route, seat: Seat, parent: int, is_gateway: bool) -> Route:
    """Only a gateway listens in backup cells that it has not been given."""
    ways = [way for way in route.backup.ways if is_gateway or way.node != seat.parent]
    ways = [way._replace(node=parent) if way.node == seat.parent else way for way in ways]
    return replace(route, seat=seat._replace(parent=parent), backup=route.backup._replace(ways=tuple(ways)))


def _fits(family: Family, others: Collection[Family]) -> bool:
    return all(each == family or not each.overlaps(family) for each in others)


def _leads_home(graph: Graph, routes: dict[int, Route]) -> bool:
    """Whether their trunk is one already."""
    roles = {node: route.role for node, route in routes.items() if route.role}
    order = [graph.addresses[graph.root]]
    for node in order:
        for child, _ in roles[node].children:
            if child not in roles or roles[child].parent != node or child in order:
                return False
            if graph.edge(graph.positions[node], graph.positions[child]) is None:
                return False
            order.append(child)
    return all(node in order for node, route in routes.items() if route.cluster or route.role)


def graft(
    graph: Graph,
    tries: Floats,
    routes: dict[int, Route],
    absent: Collection[int],
    traffic: Traffic,
    shunned: Collection[int] = (),
) -> dict[int, Route]:
    """The same routes, with one trunk from this graph's gateway to all their aggregators."""
    if _leads_home(graph, routes) and not any(routes[node].role for node in routes.keys() & shunned):
        return routes
    positions, timetable = graph.positions, graph.timetable
    sizes, kept = np.zeros(graph.size, np.int64), np.zeros(len(tries), bool)
    for node, route in routes.items():
        sizes[positions[node]] = len(route.cluster.members) if route.cluster else 0
        above = positions.get(route.role.parent) if route.role else None
        if above is not None and (edge := graph.edge(positions[node], above)) is not None:
            kept[[edge, graph.reverse[edge]]] = True
    avoided = [*absent, *shunned, *(positions.keys() - routes.keys())]
    penalties = _ABSENT_HOPS * np.isin(graph.nodes, avoided)[graph.tails]
    for part in _KEPT_HOPS:
        costs = np.where(kept, part * tries, tries**_RISK_POWER) + penalties
        before, parents = graph.search(costs, graph.root)[1].tolist(), dict[int, int]()
        for at in np.flatnonzero(sizes).tolist():
            while before[at] >= 0 and at not in parents:
                parents[at] = before[at]
                at = before[at]
        roles = trunk.time(graph, parents, graph.root, sizes, tries, traffic).roles
        if roles[graph.root].span <= _LONGEST_PART * (timetable.trunk_end - timetable.backups.stop):
            break
    return {node: replace(route, role=roles.get(positions[node])) for node, route in routes.items()}
