"""The survey as routing sees it. Nodes are positions in the survey, so the gateway is the last.

Interference is judged on every surveyed link. Parents are chosen among *arcs*: all the links of a sparse
mesh, and a few dozen for each sensor of a dense one, which keeps every search near-linear.
"""

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra

from oddspan.site.survey import Survey

Floats = NDArray[np.float64]
Ints = NDArray[np.int64]
Mask = NDArray[np.bool_]

WORST_LOSS = 0.95
"""Losses are capped here, so that a hopeless link is dear and not infinite."""
FADE = 0.03
FORGOTTEN_LOSS = 0.01
INWARD_ARCS = 5
"""A crowded sensor keeps this many of its best links towards the gateway..."""
OTHER_ARCS = 9
"""...and this many good ones in any direction, besides those that its neighbours keep."""


def scatter(keys: Ints) -> Floats:
    """Repeatable numbers in [0, 1), to break ties without favouring the roster's order."""
    mixed = keys.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    mixed = (mixed ^ (mixed >> np.uint64(31))) * np.uint64(0xBF58476D1CE4E5B9)
    return np.asarray((mixed >> np.uint64(11)) / 2.0**53)


def attempts(loss: Floats) -> Floats:
    """ETX: the expected tries until a frame and its answer both get through."""
    return np.asarray(1 / (1 - np.minimum(loss, WORST_LOSS)) ** 2)


def climb(parent: Ints) -> tuple[Ints, Ints, Ints]:
    """Each node's depth, subtree size and top in a forest whose tops have parent -1, by pointer doubling."""
    count = len(parent)
    depth, size = (parent >= 0).astype(np.int64), np.ones(count, np.int64)
    top, jump = np.where(parent < 0, np.arange(count), parent), parent
    while (hung := jump >= 0).any():
        depth = depth + np.where(hung, depth[jump], 0)
        size = size + np.bincount(jump[hung], size[hung], count).astype(np.int64)
        top, jump = top[top], np.where(hung, jump[jump], -1)
    return depth, size, top


class Graph:
    def __init__(self, survey: Survey) -> None:
        self.survey = survey
        self.count = len(survey.nodes)
        self.root = self.count - 1
        self.home: Mask = survey.own.copy()
        self.home[self.root] = True
        self.measured: dict[tuple[int, int], float] = {}
        """Links whose loss the radio has corrected, lesser position first."""

        tails = np.repeat(np.arange(self.count, dtype=np.int32), np.diff(survey.starts))
        at_home = self.home[tails] & self.home[survey.peers]
        etx = attempts(survey.loss)
        # A detour through foreign sensors must never shorten a home sensor's rank.
        weights = np.where(at_home | ~self.home[survey.peers], etx, np.inf)
        links = csr_array((weights, survey.peers, survey.starts), shape=(self.count, self.count))
        rank, parents = dijkstra(links, indices=[self.root], return_predecessors=True)
        self.rank: Floats = rank[0]
        """The ETX of each node's cheapest surveyed path."""
        self.hops = int(climb(np.maximum(parents[0], -1).astype(np.int64))[0][self.home].max())
        """The longest such path of a home sensor."""
        self.border: Mask = np.zeros(self.count, np.bool_)
        """Nodes within earshot of another gateway's sensors."""
        self.border[tails[~at_home]] = True

        self._arc_keys, chosen = self._choose_arcs(etx)
        self.tails: Ints = self._arc_keys // self.count
        self.heads: Ints = self._arc_keys % self.count
        self.losses: Floats = np.minimum(survey.loss[chosen], WORST_LOSS)
        self.starts: Ints = np.searchsorted(self.tails, np.arange(self.count + 1))

    def _choose_arcs(self, etx: Floats) -> tuple[Ints, Ints]:
        """Each arc as `tail * count + head`, both ways and rising, and the surveyed link that it is."""
        starts, peers = self.survey.starts, self.survey.peers
        degrees = np.diff(starts)
        crowded = degrees > 2 * (INWARD_ARCS + OTHER_ARCS)
        crowded[self.root] = False
        keep = np.repeat(~crowded, degrees)
        for node in np.flatnonzero(crowded).tolist():
            row = slice(starts[node], starts[node + 1])
            quality = etx[row] + 0.1 * scatter(peers[row].astype(np.int64) * self.count + node)
            inward = quality + self.rank[peers[row]]
            keep[row.start + np.argpartition(inward, INWARD_ARCS)[:INWARD_ARCS]] = True
            keep[row.start + np.argpartition(quality, OTHER_ARCS)[:OTHER_ARCS]] = True
        kept = np.flatnonzero(keep)
        tails, heads = np.searchsorted(starts, kept, side="right") - 1, peers[kept].astype(np.int64)
        keys, first = np.unique(
            np.concatenate([tails * self.count + heads, heads * self.count + tails]), return_index=True
        )
        return keys, np.concatenate([kept, kept])[first]

    def neighbours(self, node: int) -> list[int]:
        """Every node in earshot."""
        found: list[int] = self.survey.peers[self.survey.starts[node] : self.survey.starts[node + 1]].tolist()
        return found

    def arcs(self, node: int) -> "zip[tuple[int, float]]":
        """The likely parents of a node, each with the link's loss."""
        row = slice(self.starts[node], self.starts[node + 1])
        return zip(self.heads[row].tolist(), self.losses[row].tolist(), strict=True)

    def links(self, node: int) -> dict[int, float]:
        """Every neighbour, with the link's loss."""
        row = slice(self.survey.starts[node], self.survey.starts[node + 1])
        losses = np.minimum(self.survey.loss[row], WORST_LOSS).tolist()
        return {
            peer: self.measured.get((min(node, peer), max(node, peer)), loss)
            for peer, loss in zip(self.neighbours(node), losses, strict=True)
        }

    def loss(self, a: int, b: int) -> float | None:
        """None if the survey has no such link."""
        measured = self.measured.get((min(a, b), max(a, b)))
        return self._surveyed(a, b) if measured is None else measured

    def _surveyed(self, a: int, b: int) -> float | None:
        peers = self.neighbours(a)
        if b not in peers:
            return None
        return min(float(self.survey.loss[self.survey.starts[a] + peers.index(b)]), WORST_LOSS)

    def fade(self) -> list[tuple[int, int, float]]:
        """Move each measured loss back towards the survey's, and return the links with their new losses.

        Nobody measures a link that the tree has left, so one bad spell would otherwise condemn it for good.
        """
        faded = []
        for (a, b), loss in list(self.measured.items()):
            surveyed = self._surveyed(a, b) or 0.0
            excess = (loss - surveyed) * (1 - FADE) if abs(loss - surveyed) > FORGOTTEN_LOSS else 0.0
            self.set_loss(a, b, surveyed + excess)
            if not excess:
                del self.measured[a, b]
            faded.append((a, b, surveyed + excess))
        return faded

    def losses_to(self, parent: Ints) -> Floats:
        """The loss of each node's arc to its parent."""
        losses = np.zeros(self.count)
        hung = np.flatnonzero(parent >= 0)
        losses[hung] = self.losses[np.searchsorted(self._arc_keys, hung * self.count + parent[hung])]
        return losses

    def set_loss(self, a: int, b: int, loss: float) -> None:
        self.measured[min(a, b), max(a, b)] = loss
        for key in (a * self.count + b, b * self.count + a):
            arc = int(np.searchsorted(self._arc_keys, key))
            if arc < len(self._arc_keys) and self._arc_keys[arc] == key:
                self.losses[arc] = loss

    def cheapest_paths(self, weights: Floats, sources: Ints, offsets: Floats) -> Ints:
        """Dijkstra. An arc's weight is the cost of hanging its head under its tail.

        Returns each node's parent, which is -1 for a source or an unreachable node.
        """
        size = self.count + 1
        arcs = csr_array(
            (
                np.concatenate([weights, offsets - offsets.min() + 1]),
                np.concatenate([self.heads, sources]).astype(np.int32),
                np.append(self.starts, len(weights) + len(sources)).astype(np.int32),
            ),
            shape=(size, size),
        )
        parents = dijkstra(arcs, indices=[self.count], return_predecessors=True)[1][0, :-1].astype(np.int64)
        return np.where((parents == self.count) | (parents < 0), -1, parents)
