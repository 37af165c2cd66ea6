"""Which of its own links a gateway has lost. It sees that in each round, and need not wait to be told."""

from collections.abc import Callable, Container
from typing import Final

from oddspan.mesh.gateway.shifts import Shifts

_SILENT_ROUNDS: Final = 3
"""Fewer may be a fade."""


class Earshot:
    def __init__(self, shifts: Shifts) -> None:
        self._shifts = shifts
        self._silent: dict[int, tuple[int, bool]] = {}
        """By edge to a child: for how many rounds, and whether its value has since come by another way."""

    def close_round(self, has_heard: Callable[[int], bool], missing: Container[int]) -> None:
        shifts, before, self._silent = self._shifts, self._silent, {}
        graph, ledger, routes = shifts.graph, shifts.ledger, shifts.ledger.current.routes
        for edge, node in enumerate(graph.neighbours(graph.root), graph.edges(graph.root).start):
            ways = (routes[node].seat, routes[node].role) if node in routes else ()
            if any(way and way.parent == graph.addresses[-1] for way in ways) and not has_heard(node):
                rounds, is_alive = before.get(edge, (0, False))
                lacks_its_route = node in ledger.unmended or (node in ledger.owed and not ledger.coming)
                self._silent[edge] = rounds + (not lacks_its_route), is_alive or node not in missing
        dead = [edge for edge, (rounds, alive) in self._silent.items() if alive and rounds >= _SILENT_ROUNDS]
        if dead != shifts.estimates.dead:
            shifts.estimates.dead = dead
            shifts.tries = shifts.estimates.tries()
