"""What sensors do of themselves, for a gateway or a backtest that has their raw values at hand."""

from typing import Final, NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from oddspan.site.learning import Learner
from oddspan.site.model import Site
from oddspan.site.motion import Motions

TURN_ROUNDS: Final = 120
"""Each gauge's motion is told again so often, as a round may be lost."""


class Reports(NamedTuple):
    """As an Answer has them."""

    motions: list[tuple[int, bool]]
    lines: list[tuple[int, bytes]]


class WiredMemory(Struct):
    """What a restart must not forget."""

    sensors: list[int] = []
    motions: bytes = b""
    """Of those sensors."""
    learners: dict[int, Learner] = {}


class WiredSensors:
    """It holds a row for each sensor whose value it has been given, however large the site is."""

    def __init__(self, memory: WiredMemory | None = None) -> None:
        memory = memory or WiredMemory()
        self._motions, self._learners = Motions(memory.motions), memory.learners
        self._row_of = {sensor: row for row, sensor in enumerate(memory.sensors)}

    @property
    def memory(self) -> WiredMemory:
        return WiredMemory([*self._row_of], self._motions.packed(), self._learners)

    def revise(self, site: Site, own: NDArray[np.int64]) -> None:
        """Call this before the first round too."""
        self._site = site
        self._seat(own[:0])
        told = zip(own.tolist(), site.learning_changes(own).tolist(), strict=True)
        learners = ((sensor, Learner.after(self._learners.get(sensor), changes)) for sensor, changes in told)
        self._learners = {sensor: learner for sensor, learner in learners if learner}

    def _seat(self, sensors: NDArray[np.int64]) -> None:
        rows = [self._row_of.setdefault(sensor, len(self._row_of)) for sensor in sensors.tolist()]
        self._given, self._rows = sensors, np.array(rows, np.int64)
        self._sensors = np.fromiter(self._row_of, np.int64)
        self._resolutions, self._turns = np.ones(len(self._sensors)), self._sensors % TURN_ROUNDS
        self._resolutions[self._rows] = self._site.resolutions(sensors)

    def take(
        self,
        round: int,
        sensors: NDArray[np.int64],
        values: NDArray[np.float64],
        celsius: NDArray[np.float64],
    ) -> Reports:
        """The raw `values` of these sensors. Only those that learn need `celsius`."""
        if not np.array_equal(sensors, self._given):
            self._seat(sensors)
        raw = np.full((2, len(self._sensors)), np.nan)
        raw[0, self._rows], raw[1, self._rows] = values, celsius
        due = self._motions.take(raw[0], self._resolutions) | (self._turns == round % TURN_ROUNDS)
        lines = []
        for sensor, learner in self._learners.items():
            if learner.is_open:
                row = self._row_of.get(sensor)
                learner.take(*(np.nan, np.nan) if row is None else raw[:, row].tolist())
            elif line := learner.report(has_turn=True):
                lines.append((sensor, line))
        motions = self._motions.reports(due & ~np.isnan(raw[0]))
        return Reports(sorted((self._sensors.item(row), stuck) for row, stuck in motions), lines)
