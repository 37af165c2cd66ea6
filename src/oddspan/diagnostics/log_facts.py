"""What the log says of some sensors, copied from the alarms' index so that its thread is soon free again."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from oddspan.alarms.judge import ChargeReport
from oddspan.detect.exact import Ints
from oddspan.history.index import AlarmIndex


class LogFacts(NamedTuple):
    round: int
    """The last, or -1."""
    unreached: Ints
    """Rising stretches as three rows: their starts, their stops, and since which round."""
    charges: dict[int, ChargeReport]
    installed: Callable[[Ints], Ints]
    """Gives each sensor's first round in the roster."""

    @classmethod
    def of(cls, index: AlarmIndex, sensors: Ints, installed: Callable[[Ints], Ints]) -> "LogFacts":
        charges = {each.sensor: each for each in map(index.charge_of, sensors.tolist()) if each}
        unreached = np.array([(-1, -1, -1), *index.tracker.listed("unreached")], np.int64).T.copy()
        return cls(index.tracker.rounds - 1, unreached, charges, installed)

    def missing_since(self, sensors: Ints) -> Ints:
        """-1 for those that the last round heard."""
        starts, stops, firsts = self.unreached
        at = np.searchsorted(starts, sensors, "right") - 1
        return np.where(sensors < stops[at], firsts[at], -1)
