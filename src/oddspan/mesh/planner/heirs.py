"""Leading a cluster's values past its dead, to the *heir* of its aggregator.

The seats below a dead parent's children still work, so only those *orphans* need new ways. They get them in
the backups, which come after the cells. That takes a tenth of the mends that new seats would, and each way
serves as soon as it is whole. No sensor moves to another cluster, so every label keeps its meaning.
"""

from collections.abc import Collection, Container, Mapping
from typing import Final

import numpy as np
from msgspec.structs import replace

from oddspan.mesh.planner.graph import Floats, Graph
from oddspan.mesh.routes import Backup, Route, Way

_CANDIDATES: Final = 12
"""So many of a cluster's best linked members are considered as heirs."""
_MOST_HOPS: Final = 12
"""An orphan that is further from its aggregator is left to the fallback."""
_FOREIGN_HOPS: Final = 3
"""For a way through a sensor of another cluster, whose backups then lead here too."""
_KEPT_HOPS: Final = 0.7
"""A hop that is a first way already needs no mend, and counts for so much of another."""
_CELL_SLOTS: Final = 3
"""A frame, and its receiver's stay."""


def _stranded(routes: Mapping[int, Route], members: Collection[int], gone: Container[int]) -> list[int]:
    """Those of them that are left with no living neighbour to send to in the backups."""
    ways = ((node, routes[node].backup.ways) for node in members if node in routes and node not in gone)
    return sorted(node for node, own in ways if own and all(way.node in gone for way in own))


class ClusterRepair:
    """For the cluster of one dead aggregator."""

    def __init__(
        self, graph: Graph, tries: Floats, routes: Mapping[int, Route], head: int, absent: Collection[int]
    ) -> None:
        self._graph, self._routes, self._head = graph, routes, head
        cluster = routes[head].cluster
        assert cluster
        members = sorted(cluster.members & routes.keys() & graph.positions.keys())
        self._orphans = set(_stranded(routes, members, absent))
        seats = ((node, routes[node].seat) for node in members)
        self._orphans |= {node for node, seat in seats if not seat or seat.parent == head}
        self._orphans = {node for node in self._orphans if node == head or node not in absent}
        able = np.isin(graph.nodes, [node for node in routes if node == head or not routes[node].cluster])
        able &= ~np.isin(graph.nodes, [*absent, graph.addresses[graph.root]])
        self._members = able & np.isin(graph.nodes, members)
        firsts = np.array([_first_way(routes.get(node)) for node in graph.addresses])
        hops = tries[graph.reverse] ** 3 + _FOREIGN_HOPS * ~self._members[graph.tails]
        hops[firsts[graph.heads] == graph.nodes[graph.tails]] *= _KEPT_HOPS
        self._hops = np.where(able[graph.tails], hops, np.inf)
        """By edge, from a listener to its sender."""

    def heirs(self) -> list[int]:
        """The nearest to the orphans first."""
        graph, orphans = self._graph, [self._graph.positions[node] for node in sorted(self._orphans)]
        linked = np.bincount(graph.tails, self._members[graph.heads] / self._hops, graph.size) * self._members
        best = [at for at in np.argsort(-linked, kind="stable")[:_CANDIDATES].tolist() if linked[at]]
        best.sort(key=lambda at: graph.search(self._hops, at)[0][orphans].clip(0, _MOST_HOPS).sum())
        return [graph.addresses[at] for at in best]

    def ways_to(self, aggregator: int) -> dict[int, Route]:
        """The routes that change, but for their roles. A dead aggregator that returns is one more orphan."""
        graph, routes, head, changed = self._graph, self._routes, self._head, dict[int, Route]()
        hops, before = graph.search(self._hops, graph.positions[aggregator])
        heir = replace(routes[aggregator], seat=None, cluster=routes[head].cluster)
        changed[aggregator] = replace(heir, backup=heir.backup._replace(ways=()))
        changed[head] = replace(routes[head], cluster=None)
        near = (at for node in self._orphans if hops[at := graph.positions[node]] < _MOST_HOPS)
        for at in sorted({at for orphan in near for at in graph.path(before, orphan)[:-1]}):
            node, to = graph.addresses[at], graph.addresses[before[at]]
            sender, listener = changed.get(node, routes[node]), changed.get(to, routes[to])
            cells = _widened(listener.backup, int(graph.timetable.backups.step / (1 + hops[at] / 3)))
            changed[to] = replace(listener, backup=cells)
            changed[node] = replace(sender, backup=sender.backup._replace(ways=(Way(to, cells.cells[-1]),)))
            if sender.parent == head:
                changed[node] = replace(changed[node], seat=None)
        return changed


def _first_way(route: Route | None) -> int:
    return route.backup.ways[0].node if route and route.backup.ways else -1


def _widened(backup: Backup, first: int) -> Backup:
    """By a cell for one more sender. If it has none yet, that is in the slot `first`."""
    if not backup.width:
        return backup._replace(first=first, width=1)
    return backup._replace(step=backup.step if backup.width > 1 else _CELL_SLOTS, width=backup.width + 1)
