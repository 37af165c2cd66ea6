"""Which of its own links a gateway has lost.

It sees in each round which children it no longer hears. One that it hears all the time, and that
complains of every round all the same, is *deaf*: their link works only one way.
"""

from collections.abc import Container
from typing import Final

from oddspan.mesh.gateway.collector import Collector
from oddspan.mesh.gateway.shifts import Shifts
from oddspan.mesh.notes import SeatTrouble
from oddspan.mesh.routes import Route

_SILENT_ROUNDS: Final = 3
"""Fewer may be a fade."""
_DEAF_ROUNDS: Final = 6
"""So many lie between the first two complaints of a child that hears nothing."""
_CURED_ROUNDS: Final = 24
"""A child is no longer deaf once it has been heard in so many without such a complaint."""
_COMMON_PART: Final = 4
"""If several links die, and one in so many of those in use, the same cause has likely cut unused ones."""


class Earshot:
    def __init__(self, shifts: Shifts) -> None:
        self._shifts = shifts
        self._runs: dict[int, int] = {}
        """By edge to a child: in how many rounds running it was heard, or below 0, has since been silent."""
        self._alive: set[int] = set()
        """The silent ones whose values have come by other ways."""
        self._complaints: dict[int, SeatTrouble] = {}
        """By edge: the last of each child, if that has been heard ever since."""
        self._deaf: dict[int, int] = {}
        """By edge: for how many more rounds."""

    def note_trouble(self, node: int, trouble: SeatTrouble) -> None:
        graph, route = self._shifts.graph, self._shifts.ledger.current.routes.get(node, Route())
        if not route.seat or route.seat.parent != graph.addresses[-1]:
            return
        for edge in self._runs.keys() & graph.edges_to(graph.addresses[-1], [node]):
            last, self._complaints[edge] = self._complaints.get(edge, trouble), trouble
            rounds, failures = trouble.rounds - last.rounds, trouble.failures - last.failures
            if last.schedule == trouble.schedule == route.schedule and failures == rounds >= _DEAF_ROUNDS:
                self._deaf[edge] = _CURED_ROUNDS

    def close_round(self, collector: Collector, missing: Container[int]) -> None:
        """A child that it has never heard steadily may only hold another route than it believes."""
        shifts, before, self._runs = self._shifts, self._runs, {}
        graph, routes = shifts.graph, shifts.ledger.current.routes
        for edge, node in enumerate(graph.neighbours(graph.root), graph.edges(graph.root).start):
            ways, run = (routes[node].seat, routes[node].role) if node in routes else (), before.get(edge, 0)
            if not any(way and way.parent == graph.addresses[-1] for way in ways):
                continue
            # A deaf child that is adopted elsewhere has left its seat, but still sends a copy now and then.
            if collector.has_heard(node) if routes[node].role else collector.has_heard_in_cells(node):
                self._runs[edge] = run + 1 if run >= 0 else _SILENT_ROUNDS
                self._alive.discard(edge)
            elif not 0 <= run < _SILENT_ROUNDS:
                self._runs[edge] = min(run, 0) - 1
                self._alive.update([edge] * (node not in missing))
        dead = [edge for edge, run in self._runs.items() if run <= -_SILENT_ROUNDS and edge in self._alive]
        heard = {edge for edge, run in self._runs.items() if run > 0}
        self._complaints = {edge: each for edge, each in self._complaints.items() if edge in heard}
        self._deaf = {
            edge: left - (edge in heard) for edge, left in self._deaf.items() if left and edge in self._runs
        }
        dead = sorted({*dead, *self._deaf})
        for edge in self._deaf:  # Its own complaints are of the whole shift, and fade whenever it is heard.
            shifts.estimates.note_trouble(int(graph.heads[edge]), graph.root, 1)
        suspect = self._suspects(len(dead))
        if (dead, suspect) != (shifts.estimates.dead, shifts.estimates.suspect):
            shifts.estimates.dead, shifts.estimates.suspect = dead, suspect
            shifts.tries = shifts.estimates.tries()

    def _suspects(self, dead: int) -> dict[int, float]:
        """The links to its children are a sample of all its links. Nothing else shows how the others are."""
        if dead < 2 or dead * _COMMON_PART < len(self._runs):
            return {}
        own = self._shifts.graph.edges(self._shifts.graph.root)
        unused = (edge for edge in range(own.start, own.stop) if edge not in self._runs)
        return dict.fromkeys(unused, dead / len(self._runs))
