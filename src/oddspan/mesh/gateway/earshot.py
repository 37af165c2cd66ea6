"""Which of its own links a gateway has lost. It sees that in each round, and need not wait to be told."""

from collections.abc import Callable, Container
from typing import Final

from oddspan.mesh.gateway.shifts import Shifts

_SILENT_ROUNDS: Final = 3
"""Fewer may be a fade."""


class Earshot:
    def __init__(self, shifts: Shifts) -> None:
        self._shifts = shifts
        self._runs: dict[int, int] = {}
        """By edge to a child: in how many rounds running it was heard, or below 0, has since been silent."""
        self._alive: set[int] = set()
        """The silent ones whose values have come by other ways."""

    def close_round(self, has_heard: Callable[[int], bool], missing: Container[int]) -> None:
        """A child that it has never heard steadily may only hold another route than it believes."""
        shifts, before, self._runs = self._shifts, self._runs, {}
        graph, routes = shifts.graph, shifts.ledger.current.routes
        for edge, node in enumerate(graph.neighbours(graph.root), graph.edges(graph.root).start):
            ways, run = (routes[node].seat, routes[node].role) if node in routes else (), before.get(edge, 0)
            if not any(way and way.parent == graph.addresses[-1] for way in ways):
                continue
            if has_heard(node):
                self._runs[edge] = run + 1 if run >= 0 else _SILENT_ROUNDS
                self._alive.discard(edge)
            elif not 0 <= run < _SILENT_ROUNDS:
                self._runs[edge] = min(run, 0) - 1
                self._alive.update([edge] * (node not in missing))
        dead = [edge for edge, run in self._runs.items() if run <= -_SILENT_ROUNDS and edge in self._alive]
        if dead != shifts.estimates.dead:
            shifts.estimates.dead = dead
            shifts.tries = shifts.estimates.tries()
