"""What sensors do of themselves, for a gateway or a backtest that has their raw values at hand."""

from typing import Final, NamedTuple

import numpy as np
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


class WiredSensors:
    def __init__(self) -> None:
        self._motions, self._learners = Motions(), dict[int, Learner]()

    def revise(self, site: Site, own: NDArray[np.int64]) -> None:
        """Call this before the first round too."""
        sensors = np.arange(site.sensors)
        self._resolutions, self._turns = site.resolutions(sensors), sensors % TURN_ROUNDS
        told = zip(own.tolist(), site.learning_changes(own).tolist(), strict=True)
        learners = ((sensor, Learner.after(self._learners.get(sensor), changes)) for sensor, changes in told)
        self._learners = {sensor: learner for sensor, learner in learners if learner}

    @property
    def is_learning(self) -> bool:
        return bool(self._learners)

    def take(self, round: int, values: NDArray[np.float64], celsius: NDArray[np.float64]) -> Reports:
        """Both go by sensor. Only those that learn need `celsius`."""
        due = self._motions.take(values, self._resolutions) | (self._turns == round % TURN_ROUNDS)
        lines = []
        for sensor, learner in self._learners.items():
            if learner.is_open:
                learner.take(values[sensor], celsius[sensor])
            elif line := learner.report(has_turn=True):
                lines.append((sensor, line))
        return Reports(self._motions.reports(due & ~np.isnan(values)), lines)
