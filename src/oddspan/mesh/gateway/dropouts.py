"""Sensors that keep dropping out and coming back. They are alive, so the links are not as measured."""

from collections.abc import Collection
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.mesh.planner.graph import Graph
from oddspan.mesh.timetable import CENSUS_PERIOD

_SPELL_ROUNDS: Final = 4
"""An absence counts for at most so many rounds, so that a reboot or an outage is no sign."""
_MEMORY: Final = 0.98
_CHRONIC_ROUNDS: Final = 10
"""Of about the last 50."""
_CHRONIC_PART: Final = 200
"""A census is worth its charge to everyone, if one sensor in so many has dropped out so often."""
_LEAST_PAUSE_ROUNDS: Final = 45
"""Between two. It doubles for as long as they do not help, up to the daily one's period."""


class Dropouts:
    def __init__(self, graph: Graph) -> None:
        self._graph, self._asked, self._pause = graph, -CENSUS_PERIOD, _LEAST_PAUSE_ROUNDS
        self.forget()

    def forget(self) -> None:
        """As other routes serve from now on."""
        self._away, self._lost = np.zeros((2, self._graph.size))

    def close_round(self, missing: Collection[int]) -> None:
        away = np.zeros(self._graph.size, bool)
        away[[self._graph.positions[node] for node in missing]] = True
        self._away = (self._away + 1) * away
        self._lost = _MEMORY * self._lost + (away & (self._away <= _SPELL_ROUNDS))

    @property
    def chronic(self) -> NDArray[np.bool_]:
        """By position."""
        return np.greater(self._lost, _CHRONIC_ROUNDS)

    def ask_for_a_census(self, number: int, anyway: bool = False) -> bool:
        """Returns whether one is due. The next then has to wait."""
        is_needed = anyway or self.chronic.sum() * _CHRONIC_PART >= self._graph.size
        if number < self._asked + self._pause or not is_needed:
            return False
        has_helped = number >= self._asked + 4 * self._pause
        self._asked = number
        self._pause = _LEAST_PAUSE_ROUNDS if has_helped else min(CENSUS_PERIOD, 2 * self._pause)
        return True
