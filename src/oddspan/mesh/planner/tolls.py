"""Clusters for reports that grow in step with their sensors. A member then costs every node of its way."""

from typing import Final

import numpy as np

from oddspan.mesh.planner import bulk, spines
from oddspan.mesh.planner.clusters import Forest
from oddspan.mesh.planner.graph import Floats, Graph
from oddspan.mesh.planner.wear import lasting

_USUAL_TOLL: Final = 15
"""Tolls are scaled down to this mean, and none is over twice that. More drives members to poor links."""
_HOP_TOLL: Final = 0.3
"""For the air."""
_FULL_TOLL: Final = 60
_FULL_POWER: Final = 16
"""A way's toll rises by so much as it fills, by this power."""
_MOST_FULL: Final = 1.15
"""A gateway may have too few neighbours for all to fit. No toll must then outweigh a family's limits."""


class TolledForest(Forest):
    """An aggregator's price for a value includes a *toll*: the prices of all that carry its report."""

    def __init__(
        self, tree: spines.Tree, graph: Graph, tries: Floats, excess: Floats, roots: list[int]
    ) -> None:
        """`excess` allows for the trunk's load, if all join their nearest aggregators."""
        self._tolls = dict.fromkeys(tree, 0.0)
        super().__init__(graph, tries, excess, roots)
        rows, self._carries = {node: row for row, node in enumerate(tree)}, np.eye(len(tree))
        """By aggregator: those whose clusters it carries."""
        for node in spines.upwards(tree):
            if tree[node] in tree:
                self._carries[rows[tree[node]]] += self._carries[rows[node]]
        self._tops = np.array([parent not in tree for parent in tree.values()])
        self._foreseen = self._report_bytes()
        self._set_tolls()

    def _report_bytes(self) -> Floats:
        return self._carries @ [self.size[node] * self.graph.value_bytes for node in self._tolls]

    def _set_tolls(self) -> None:
        size = self._report_bytes()
        load_uc = (size - self._foreseen) * (bulk.SENT_BYTE_UC + bulk.TAKEN_BYTE_UC)
        load_uc += [self.load_uc[node] for node in self._tolls]
        prices = spines.price(load_uc * lasting() + [self._excess[node] for node in self._tolls])
        prices /= max(2, prices @ size / size[self._tops].sum() / _USUAL_TOLL)
        room = max(spines.SPINE_BYTES, size.max() / _MOST_FULL)
        full = _FULL_TOLL * self._tops * (size / room) ** _FULL_POWER
        tolls = np.minimum((prices + _HOP_TOLL) @ self._carries, 2 * _USUAL_TOLL) + full @ self._carries
        for node, toll in zip(self._tolls, tolls.tolist(), strict=True):
            self._price[node] += toll - self._tolls[node]
            self._tolls[node] = toll

    def _aggregator(self, node: int) -> int:
        while self.parent[node] >= 0:
            node = self.parent[node]
        return node

    def _move(self, node: int, candidates: list[tuple[int, float]]) -> None:
        before = self._aggregator(node)
        super()._move(node, candidates)
        if self._aggregator(node) != before:
            self._set_tolls()

    def _spend(self, node: int, charge_uc: float) -> None:
        super()._spend(node, charge_uc)
        self._price[node] += self._tolls.get(node, 0)
