"""Clusters for reports that grow in step with their sensors. A member then costs every node of its way."""

from typing import Final

import numpy as np

from oddspan.mesh.planner import bulk, spines
from oddspan.mesh.planner.clusters import Forest
from oddspan.mesh.planner.graph import Floats, Graph
from oddspan.mesh.planner.wear import lasting

_USUAL_PENALTY: Final = 15
"""Penalties are scaled down to this mean, and none is over twice that. More drives members to poor links."""
_HOP_PENALTY: Final = 0.3
"""For the air."""
_FULL_PENALTY: Final = 60
_FULL_POWER: Final = 16
"""A way's penalty rises by so much as it fills, by this power."""
_MOST_FULL: Final = 1.15
"""A gateway may have too few neighbours for all to fit. No penalty must then outweigh a family's limits."""


class PenalisedForest(Forest):
    """An aggregator's price for a value includes a *penalty*: the prices of all that carry its report."""

    def __init__(
        self, tree: spines.Tree, graph: Graph, tries: Floats, excess: Floats, roots: list[int]
    ) -> None:
        """`excess` allows for the trunk's load, if all join their nearest aggregators."""
        self._penalties = dict.fromkeys(tree, 0.0)
        super().__init__(graph, tries, excess, roots)
        rows, self._carries = {node: row for row, node in enumerate(tree)}, np.eye(len(tree))
        """By aggregator: those whose clusters it carries."""
        for node in spines.upwards(tree):
            if tree[node] in tree:
                self._carries[rows[tree[node]]] += self._carries[rows[node]]
        self._tops = np.array([parent not in tree for parent in tree.values()])
        self._foreseen = self._report_bytes()
        self._set_penalties()

    def _report_bytes(self) -> Floats:
        return self._carries @ [self.size[node] * self.graph.value_bytes for node in self._penalties]

    def _set_penalties(self) -> None:
        size = self._report_bytes()
        load_uc = (size - self._foreseen) * (bulk.SENT_BYTE_UC + bulk.TAKEN_BYTE_UC)
        load_uc += [self.load_uc[node] for node in self._penalties]
        prices = spines.price(load_uc * lasting() + [self._excess[node] for node in self._penalties])
        prices /= max(2, prices @ size / size[self._tops].sum() / _USUAL_PENALTY)
        room = max(spines.SPINE_BYTES, size.max() / _MOST_FULL)
        full = _FULL_PENALTY * self._tops * (size / room) ** _FULL_POWER
        penalties = (
            np.minimum((prices + _HOP_PENALTY) @ self._carries, 2 * _USUAL_PENALTY) + full @ self._carries
        )
        for node, penalty in zip(self._penalties, penalties.tolist(), strict=True):
            self._price[node] += penalty - self._penalties[node]
            self._penalties[node] = penalty

    def _aggregator(self, node: int) -> int:
        while self.parent[node] >= 0:
            node = self.parent[node]
        return node

    def _move(self, node: int, candidates: list[tuple[int, float]]) -> None:
        before = self._aggregator(node)
        super()._move(node, candidates)
        if self._aggregator(node) != before:
            self._set_penalties()

    def _spend(self, node: int, charge_uc: float) -> None:
        super()._spend(node, charge_uc)
        self._price[node] += self._penalties.get(node, 0)
