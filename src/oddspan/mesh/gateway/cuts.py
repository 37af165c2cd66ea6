"""Telling a region that is cut off from one that is dead, and finding the links that still lead to it.

The missing cannot report their dead links, and what has cut some has often cut many. But one that answers a
helper's knock is alive, and that link works. If it stays missing all the same, its region is *cut off*. Every
other link into that region is then taken for dead, until a census has measured it.
"""

from collections.abc import Container, Iterable, Mapping
from typing import Final

import numpy as np

from oddspan.mesh.planner.graph import Graph
from oddspan.mesh.planner.wear import SHIFT_ROUNDS

RETURN_ROUNDS: Final = 6
"""A region that had only lost the time is back so long after an answer."""
_LEAST_PAUSE_ROUNDS: Final = 16
"""Between two findings, as each costs a schedule and a census. It doubles while they follow each other."""


class Cuts:
    def __init__(self, graph: Graph) -> None:
        self._graph, self._pause = graph, 0
        self.found = -1
        """The round of the last."""
        self._answers: dict[int, int] = {}
        """By edge from a helper to a missing sensor: the round in which that first answered."""

    def note_answers(self, edges: Iterable[int], number: int) -> None:
        self._answers = dict.fromkeys(edges, number) | self._answers

    def close_round(self, lacking: Container[int]) -> None:
        """`lacking` are the missing sensors that no other gateway covers."""
        nodes, heads = self._graph.addresses, self._graph.heads
        self._answers = {edge: came for edge, came in self._answers.items() if nodes[heads[edge]] in lacking}

    def find(self, number: int, missing: Mapping[int, int], start: int) -> list[int]:
        """The edges to take for dead, once for each schedule. The present one began in the round `start`."""
        graph, heads, awake = self._graph, self._graph.heads, number - RETURN_ROUNDS
        stuck = [int(heads[edge]) for edge, came in self._answers.items() if max(came, start) <= awake]
        if not stuck or self.found > start or number < self.found + self._pause:
            return []
        away = np.isin(graph.nodes, [node for node, since in missing.items() if since <= awake])
        region = np.isfinite(graph.search(np.where(away[heads], 1.0, np.inf), stuck)[0])
        rim = region[heads] & ~region[graph.tails]
        rim[list(self._answers)] = False
        if rim.any():
            recurs = number < self.found + self._pause + SHIFT_ROUNDS
            self._pause = min(SHIFT_ROUNDS, max(_LEAST_PAUSE_ROUNDS, 2 * self._pause * recurs))
            self.found = number
        edges: list[int] = np.flatnonzero(rim | rim[graph.reverse]).tolist()
        return edges
