"""A gateway's own mesh, as far as it follows from the survey: the links worth using, and each node's rank.

Arrays are indexed by *position*: the sensors, rising, and then the gateway. An *edge* is one direction of a
link. Edges are sorted by their tails, and then by their heads.
"""

import zlib
from collections.abc import Iterable
from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra, minimum_spanning_tree

from oddspan.mesh.mac.hopping import draw
from oddspan.mesh.routes import CensusLinks, Neighbour
from oddspan.mesh.timetable import Timetable
from oddspan.site.survey import Survey

Ints = NDArray[np.int64]
Floats = NDArray[np.float64]

_POOR_LOSS: Final = 0.55
"""A link that the survey finds worse is kept only where its sensor has few others."""
_FEW_LINKS: Final = 6
_MOST_LINKS: Final = 128
"""A hub counts about so many neighbours' probes. It keeps many, since few links join two hubs."""
_DENSE_LINKS: Final = 24
"""Where most sensors have more, each keeps so many, and those that its neighbours keep."""
HUB_LINKS: Final = 3
"""A hub has so many times the usual number."""
_RING_LOSSES: Final = (0.12, 0.3, 0.55)
"""A link counts as one hop, and as one more for each of these that its loss exceeds."""
_RING_SPREAD: Final = 0.7
"""Of a hop. The ranks of one ring differ by so much, which lets cargo move on within a ring."""
_FIRST_RING_SPREAD: Final = 2.4
"""The gateway has one radio, and a long parcel for each of several neighbours."""
_REPORT_BYTES: Final = 3600
"""Of the census in one round. More would keep the trunk's summaries from the gateway."""


class Graph:
    def __init__(self, survey: Survey, timetable: Timetable, value_bytes: float = 0) -> None:
        self.row, self.timetable, self.value_bytes = survey.row, timetable, value_bytes
        """What each sensor adds to a report, under a baseline whose reports do not shrink as they merge."""
        kept = survey.own.copy()
        kept[-1] = True
        self.nodes: Ints = survey.nodes[kept]
        self.addresses: list[int] = self.nodes.tolist()
        self.positions = {node: at for at, node in enumerate(self.addresses)}
        self.size, self.root = len(self.nodes), len(self.nodes) - 1
        self.sample_uc: Floats = survey.sample_uc[kept]
        self.batteries: Floats = survey.batteries[kept]
        tails = np.repeat(np.arange(len(kept)), np.diff(survey.starts))
        inner, position = kept[tails] & kept[survey.peers] & (survey.loss < 1), np.cumsum(kept) - 1
        self._link(position[tails[inner]], position[survey.peers[inner]], survey.loss[inner])
        hops = 1 + np.searchsorted(_RING_LOSSES, self.surveyed).astype(float)
        rings, parents = self.search(hops, self.root)
        useful = self._useful() | (parents[self.heads] == self.tails)
        useful |= useful[self.reverse]
        self._link(self.tails[useful], self.heads[useful], self.surveyed[useful])
        self.ranks = self.depths = self._rank(np.nan_to_num(rings, posinf=1))
        """A depth is a rank as it was installed."""
        self.keeps_ways = False
        """Whether its ranks lead to several gateways, so that no new fallback could lead to its own."""

    def _link(self, tails: Ints, heads: Ints, loss: Floats) -> None:
        self.tails, self.heads, self.surveyed = tails, heads, loss
        self.starts: Ints = np.searchsorted(tails, np.arange(self.size + 1))
        self.reverse: Ints = np.lexsort((tails, heads))

    def _useful(self) -> NDArray[np.bool_]:
        degrees = np.diff(self.starts)
        most = _MOST_LINKS if np.median(degrees) <= _DENSE_LINKS else _DENSE_LINKS
        jitter = (self.nodes[self.tails] * 7919 + self.nodes[self.heads] * 104729) % 997 / 1e5
        place = self.places(self.surveyed + jitter)
        useful: NDArray[np.bool_] = place < np.where(self.surveyed <= _POOR_LOSS, most, _FEW_LINKS)
        return useful

    def _rank(self, rings: Floats) -> Ints:
        """Within a ring, those whose neighbours are nearer come first. The first ring has most to carry."""
        around = np.bincount(self.tails, rings[self.heads], self.size) / np.diff(self.starts).clip(1)
        order = np.lexsort((self.nodes * 7919 % 997, around, rings))
        first, last = (np.searchsorted(rings[order], rings[order], side) for side in ("left", "right"))
        # Hubs are spread among themselves, as they carry most and would otherwise share their ring's last
        # ranks.
        degrees, part = np.diff(self.starts)[order], np.empty(self.size)
        hub = degrees > HUB_LINKS * np.median(degrees)
        for kind in hub, ~hub:
            before = np.append(0, np.cumsum(kind))
            part[order[kind]] = (
                (before[:-1] + 0.5 - before[first]) / (before[last] - before[first]).clip(1)
            )[kind]
        first_ring = rings == rings[:-1].min(initial=np.inf)
        spread = min(_FIRST_RING_SPREAD, first_ring.sum() / 2)
        distance = np.where(first_ring, 0.25 + spread * part, rings - 1.45 + spread + _RING_SPREAD * part)
        distance[self.root] = 0
        ranks: Ints = np.ceil(distance * self.timetable.ranks / (distance.max() + 0.25)).astype(np.int64)
        return ranks

    def places(self, costs: Floats) -> Ints:
        """Each edge's among those of its tail, the cheapest first."""
        places = np.empty(len(costs), np.int64)
        places[np.lexsort((costs, self.tails))] = np.arange(len(costs)) - self.starts[self.tails]
        return places

    def _matrix(self, costs: Floats) -> "csr_array[np.float64]":
        return csr_array((costs, self.heads, self.starts), (self.size, self.size), np.float64)

    def search(self, costs: Floats, sources: int | list[int], most: float = np.inf) -> tuple[Floats, Ints]:
        """The cheapest paths along edges, from the nearest source: their costs, and each node's
        predecessor."""
        matrix = self._matrix(costs)
        found = dijkstra(
            matrix, indices=np.atleast_1d(sources), return_predecessors=True, min_only=True, limit=most
        )
        return found[0], found[1].astype(np.int64)

    def needed(self, costs: Floats) -> NDArray[np.bool_]:
        """The edges of the cheapest spanning tree. Any way round one has an edge that is no better."""
        matrix = self._matrix(costs)
        # SciPy 1.15 takes only 32-bit indices here.
        matrix.indices, matrix.indptr = matrix.indices.astype(np.int32), matrix.indptr.astype(np.int32)
        tree = minimum_spanning_tree(matrix)
        taken: NDArray[np.bool_] = np.isin(
            self.tails * self.size + self.heads, np.dot((self.size, 1), tree.nonzero())
        )
        return taken | taken[self.reverse]

    def in_region(self, missing: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """By position: whether most of its neighbours are missing."""
        return 2 * np.bincount(self.tails, missing[self.heads], self.size) > np.diff(self.starts)

    @staticmethod
    def path(before: Ints, end: int) -> list[int]:
        """From `end` back to the source of a search."""
        path = [end]
        while before[path[-1]] >= 0:
            path.append(int(before[path[-1]]))
        return path

    def edges(self, position: int) -> slice:
        return slice(*self.starts[position : position + 2])

    def edge(self, tail: int, head: int) -> int | None:
        own = self.edges(tail)
        at = own.start + int(np.searchsorted(self.heads[own], head))
        return at if at < own.stop and self.heads[at] == head else None

    def edges_to(self, node: int, neighbours: Iterable[int]) -> list[int]:
        """Those that there are from one address to the others."""
        at = self.positions
        edges = (self.edge(at[node], at[each]) for each in neighbours if node in at and each in at)
        return [each for each in edges if each is not None]

    def neighbour(self, position: int) -> Neighbour:
        return Neighbour(self.addresses[position], int(self.ranks[position]))

    def door(self, node: int) -> Neighbour:
        """An address with its depth, at the time of which it listens whichever gateway serves it."""
        return Neighbour(node, int(self.depths[self.positions[node]]))

    def neighbours(self, position: int) -> tuple[int, ...]:
        return tuple(self.nodes[self.heads[self.edges(position)]].tolist())

    @property
    def keys(self) -> Ints:
        """Of the edges, by their ends' addresses."""
        return self.nodes[self.tails] << 32 | self.nodes[self.heads]

    def fingerprint(self) -> int:
        parts = self.nodes, self.keys, self.ranks, np.rint(self.surveyed * 1000)
        return zlib.crc32(np.concatenate([part.astype("<i8") for part in parts]).tobytes())

    def links(self, position: int) -> CensusLinks:
        return CensusLinks(self.neighbours(position), draw(self.report_rounds, self.addresses[position]))

    @property
    def report_rounds(self) -> int:
        """Over how many the reports of a census are spread."""
        return 1 + (4 * self.size + len(self.heads) // 3) // _REPORT_BYTES
