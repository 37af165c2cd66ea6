"""What the installer works out from the survey: each node's neighbourhood, and the first tree.

The first tree is grown by the rules of growth.py, on paper. The survey is only a first guess: every later
tree grows over the links that really work.
"""

from functools import cached_property
from heapq import heappop, heappush
from itertools import chain
from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra

from oddspan.mesh.mac.detours import Ways
from oddspan.mesh.mac.link import Child, Route, Standing
from oddspan.mesh.routing import growth
from oddspan.mesh.routing.offers import Neighbourhood, Offer, Request, pages
from oddspan.mesh.timeline import MOST_PORTS, Timeline
from oddspan.site.model import hop_bytes
from oddspan.site.survey import Survey

LEAST_SPINE_SENSORS: Final = 120
"""A smaller mesh has too few values for a summary to save anything."""
_POOR_LOSS: Final = 0.4
"""A link that the survey found worse is used only where it lies on a cheapest path."""
_THINNED_LINKS: Final = 20
"""In a dense mesh a sensor keeps about this many of its links."""
_OFFERED_LINKS: Final = 10
"""A sensor with fewer links than this needs each neighbour to offer more than once."""
_MOST_OFFERS: Final = 6
_MOST_WAYS: Final = 4
_FEW_WAYS: Final = 2
"""A way of four hops is listed only to make up so many, or round a gateway's link."""
_DEAR_UC: Final = 50
_MOST_LANDMARKS: Final = 12
_SPINE_REACH_HOPS: Final = 4
"""Sensors that are further from the spine draw another branch of it."""

Ints = NDArray[np.int64]


class Graph:
    """The links that may carry a tree. Nodes go by their places in the survey; the gateway is last."""

    def __init__(self, survey: Survey) -> None:
        self.survey, self.root = survey, len(survey.nodes) - 1
        size, degree = self.root + 1, np.diff(survey.starts)
        tails, heads = np.repeat(np.arange(size), degree), survey.peers.astype(np.int64)
        self.home = survey.own | (np.arange(size) == self.root)
        inside = self.home[tails] & self.home[heads] & (survey.loss < 1)
        costs = self._matrix(tails[inside], heads[inside], hop_bytes(survey.loss[inside]))
        via = dijkstra(costs, indices=[self.root], return_predecessors=True)[1][0]

        # Both ends of a link, and both gateways at a border, must thin alike.
        a, b = (survey.nodes[ends].astype(np.uint64) + np.uint64(1) for ends in (tails, heads))
        lot = (a * b + a + b) * np.uint64(0x9E3779B97F4A7C15) / 2.0**64
        fewer = np.minimum(degree[tails], degree[heads])
        chosen = (survey.loss <= _POOR_LOSS) & ((fewer <= 2 * MOST_PORTS) | (lot * fewer < _THINNED_LINKS))
        chosen |= (np.maximum(tails, heads) == self.root) & (survey.loss <= _POOR_LOSS)
        usable = np.flatnonzero(chosen | (via[tails] == heads) | (via[heads] == tails))
        usable = usable[
            np.lexsort((heads[usable], heads[usable] == self.root, ~chosen[usable], tails[usable]))
        ]
        self.tails, self.heads = tails[usable], heads[usable]
        self.starts = np.searchsorted(self.tails, np.arange(size + 1))
        self.ports, self.links = np.arange(len(usable)) - self.starts[self.tails], np.diff(self.starts)
        """Each link's port at its tail, and each node's number of ports. A later survey keeps the first's."""
        own_uc = survey.sample_uc[survey.own]
        self.spared = survey.sample_uc > (np.median(own_uc) if own_uc.size else np.inf) + _DEAR_UC
        """The sensors that are dear to sample. They are the last to be asked for help."""
        own = self.home[self.tails] & self.home[self.heads]
        self._own = self._matrix(self.tails[own], self.heads[own], np.ones(own.sum()))

    def _matrix(self, tails: Ints, heads: Ints, weights: NDArray[np.float64]) -> csr_array:
        return csr_array((weights, (tails.astype(np.int32), heads.astype(np.int32))), (self.root + 1,) * 2)

    def ports_of(self, position: int) -> list[tuple[int, int]]:
        """Each of its ports in use, with the peer there."""
        own = slice(self.starts[position], self.starts[position + 1])
        return list(zip(self.ports[own].tolist(), self.heads[own].tolist(), strict=True))

    def peers(self, position: int) -> Ints:
        return self.heads[self.starts[position] : self.starts[position + 1]]

    def earshot(self, position: int) -> NDArray[np.int32]:
        """All that the survey links it with. A link that carries no tree still jams."""
        return self.survey.peers[slice(*self.survey.starts[position : position + 2])]

    @cached_property
    def _relays(self) -> list[set[int]]:
        return [set(self.peers(position).tolist()) - {self.root} for position in range(self.root + 1)]

    def ways(self, start: int) -> Ways:
        """The shortest paths round each of its links."""
        near, nodes, found = self._relays, self.survey.nodes, Ways()
        for goal in self.peers(start).tolist():
            used, ways = {start, goal}, found.setdefault(int(nodes[goal]), [])
            for way in chain(
                ((a,) for a in near[start] & near[goal]),
                ((a, b) for a in near[start] for b in near[a] & near[goal]),
                ((a, b, c) for a in near[start] for c in near[goal] for b in near[a] & near[c] if a != c),
            ):
                if used.isdisjoint(way):
                    used.update(way)
                    ways.append(tuple(nodes[list(way)].tolist()))
                    if len(ways) >= (_MOST_WAYS if len(way) < 3 or self.root in (start, goal) else _FEW_WAYS):
                        break
        return found

    def hops(self, sources: list[int]) -> Ints:
        """From the nearest of these, within the gateway's own mesh; 0 outside it."""
        hops = dijkstra(self._own, indices=sources, min_only=True)
        return np.where(np.isfinite(hops), hops, 0).astype(np.int64)

    def _distances(self, node: int) -> Ints:
        """Hops, averaged with the neighbours'. Whole hops would not tell a long stride from a short one.

        They go round the gateway's neighbours, which have joined it before the spine could ask them.
        """
        resting = np.isin(np.arange(self.root + 1), [self.root, *self.peers(self.root)])
        costs = self._own * np.where(resting, 2 * growth.DETOUR_HOPS, 1)[:, None]
        hops = np.nan_to_num(dijkstra(costs.tocsr(), indices=[node])[0], posinf=0)
        count = self._own @ ~resting
        around = np.where(count > 0, self._own @ (hops * ~resting) / np.maximum(1, count), hops)
        return np.asarray(np.rint((hops + 3 * around) / 4 * growth.HOP), np.int64)

    def landmarks(self) -> list[Ints]:
        """The distances to each. Each is the sensor furthest from the paths to the earlier ones."""
        spine, found = [self.root], list[Ints]()
        while self.survey.own.sum() >= LEAST_SPINE_SENSORS and len(found) < _MOST_LANDMARKS:
            away = self.hops(spine)
            if away.max() <= (_SPINE_REACH_HOPS if found else 2):
                break
            node = int(away.argmax())
            found.append(self._distances(node))
            while away[node]:
                spine.append(node)
                node = next(
                    int(peer) for peer in self.peers(node) if self.home[peer] and away[peer] < away[node]
                )
        return found


def neighbourhoods(graph: Graph, row: int, fades: bool) -> dict[int, Neighbourhood]:
    """Of the gateway and its own sensors, by position."""
    survey, links = graph.survey, graph.links
    hops = graph.hops([graph.root]).tolist()
    landmarks = np.array(graph.landmarks(), np.int64).reshape(-1, len(links)).T
    # Sorted by head, the links give each node's possible parents in rising order, with its port at each.
    order = np.lexsort((survey.nodes[graph.tails], graph.heads))
    parents = survey.nodes[graph.tails[order]].astype(np.uint32)
    ports = graph.ports[order].clip(max=0xFFFF).astype(np.uint16)
    found = {}
    for position in np.flatnonzero(graph.home).tolist():
        own, count = slice(*graph.starts[position : position + 2]), int(links[position])
        needy = min(_MOST_OFFERS, -(-_OFFERED_LINKS // int(links[graph.peers(position)].min(initial=99))))
        found[position] = Neighbourhood(
            row,
            parents[own].tobytes(),
            ports[own].tobytes(),
            count,
            needy * pages(count),
            hops[position],
            tuple(landmarks[position].tolist()),
            float(survey.sample_uc[position]),
            spared=bool(graph.spared[position]),
            ways=graph.ways(position) if fades else {},
        )
    return found


def first_tree(graph: Graph, around: dict[int, Neighbourhood], timeline: Timeline) -> dict[int, Route]:
    nodes, root = graph.survey.nodes.tolist(), graph.root
    positions = {node: position for position, node in enumerate(nodes)}
    landmarks = frozenset(range(len(around[root].landmarks)))
    routes = {root: Route(around[root].home, -1, 0, timeline.top, 0, spine=bool(landmarks))}
    wear = {
        position: growth.wear_of(0, each.sample_uc) + hash((position, 0)) % 16
        for position, each in around.items()
    }
    queue = [(0, 0, root, landmarks)]
    while queue:
        step, _, position, landmarks = heappop(queue)
        route = routes[position]
        offer = Offer(
            route.gateway, route.slot, route.ring, route.spine, wear=wear[position] * bool(route.ring)
        )
        requests = {
            nodes[peer]: Request(
                port, timeline.child_slot(route.slot, port, route.spine), wear[peer], around[peer].landmarks
            )
            for port, peer in graph.ports_of(position)
            if peer in around and peer not in routes
        }
        joined: list[tuple[int, int, int, bool]] = []
        exclusive = route.ring == 1 and bool(landmarks)
        while landmarks and (choice := growth.successor(landmarks, around[position], route.ring, requests)):
            node, carried = choice
            peer = positions[node]
            slot = timeline.spine_slot(route.slot, route.ring, len(joined))
            joined.append((peer, requests.pop(node).port, slot, True))
            heappush(queue, (step + 1, 0, peer, growth.unreached(carried, around[peer].landmarks)))
            landmarks -= carried
        if exclusive:
            heappush(queue, (step + growth.REST_STEPS, 1, position, frozenset()))
            requests = {}
        for node, request in requests.items():
            peer = positions[node]
            joined.append((peer, request.port, request.slot, False))
            heappush(
                queue,
                (
                    step + growth.delay_steps(wear[peer], offer, peer, around[peer].spared),
                    wear[peer],
                    peer,
                    frozenset(),
                ),
            )
        for peer, port, slot, spine in joined:
            routes[peer] = Route(
                route.gateway,
                nodes[position],
                port,
                slot,
                route.ring + 1,
                route.slot,
                route.ring,
                spine,
                {},
                route.spine,
            )
            route.children[nodes[peer]] = Child(port, slot, spine, Standing.NEW)
    return routes
