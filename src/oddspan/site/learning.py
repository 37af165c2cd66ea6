"""A sensor that learns its own baseline, as a mesh cannot haul the readings that `calibrate` would need.

Revisions open and close its period, and it is told how many have done either: the count is odd while one is
open. It then keeps medians in its flash. At the close it fits its line, and reports that a few times, as
nobody confirms a report. It never uses the line itself: only a revision changes a baseline.
"""

import math
import struct
from typing import Final

import numpy as np
from msgspec import Struct, field

from oddspan.site.lines import Lines, fit_lines, medians

MOST_MEDIANS: Final = 168
"""A week of hours. When they are full, every other one goes, and the next are twice as far apart."""
_MOST_READINGS: Final = 120
"""Of one median."""
_FIRST_WAIT_ROUNDS, _REPORTS = 30, 5
"""Each wait between its reports is four times the one before."""
_PAIR: Final = struct.Struct("<ff")
_HOUR: Final = np.dtype([("value", "<f4"), ("celsius", "<f4"), ("paired", "u1"), ("present", "u1")])
_WIDE: Final = "level", "per_kelvin", "scatter", "raw_scatter"
_LINE: Final = np.dtype([(name, "<f4" if name in _WIDE else "<f2") for name in Lines._fields])
LINE_BYTES: Final = _LINE.itemsize
_LARGEST: Final = 1e30


class Learner(Struct, array_like=True):
    changes: int
    rounds: int = 0
    """Since its last median or, once it is closed, until its next report."""
    stride_rounds: int = 1
    """It begins at one, as a sensor does not know for how much time a round stands."""
    readings: bytearray = field(default_factory=bytearray)
    hours: bytearray = field(default_factory=bytearray)
    line: bytes = b""
    reports: int = 0

    @staticmethod
    def after(learner: "Learner | None", changes: int) -> "Learner | None":
        """What a sensor holds once it is told this count."""
        if learner and learner.changes == changes:
            return learner
        if changes % 2:
            return Learner(changes)
        return Learner(changes, line=learner._fit()) if learner and learner.changes == changes - 1 else None

    @property
    def is_open(self) -> bool:
        return bool(self.changes % 2)

    def take(self, value: float, celsius: float) -> None:
        """A round's raw value. Either may be NaN."""
        if abs(value) < _LARGEST and len(self.readings) < _MOST_READINGS * _PAIR.size:
            self.readings += _PAIR.pack(value, celsius)
        self.rounds += 1
        if self.rounds >= self.stride_rounds:
            self._close_hour()

    def report(self, has_turn: bool) -> bytes:
        """Call this in every round once it is closed. Returns its line, if that is due."""
        self.rounds -= 1
        if not has_turn or self.rounds > 0 or self.reports == _REPORTS:
            return b""
        self.rounds, self.reports = _FIRST_WAIT_ROUNDS * 4**self.reports, self.reports + 1
        return self.line

    def _close_hour(self) -> None:
        if self.readings:
            values, celsius = np.array([*_PAIR.iter_unpack(self.readings)]).T[:, :, None]
            self.hours += np.array(tuple(medians(values, celsius)[:, 0]), _HOUR).tobytes()
        self.readings, self.rounds = bytearray(), 0
        if len(self.hours) > MOST_MEDIANS * _HOUR.itemsize:
            self.hours = bytearray(np.frombuffer(self.hours, _HOUR)[::2].tobytes())
            self.stride_rounds *= 2

    def _fit(self) -> bytes:
        self._close_hour()
        if not self.hours:
            return b""
        hours = np.array(np.frombuffer(self.hours, _HOUR).tolist(), np.float64)
        return np.array(tuple(each.item() for each in fit_lines(hours[:, :, None])), _LINE).tobytes()


def read_line(line: bytes) -> list[float | None]:
    """The fields of `Lines`, each by the shortest digits that it may have had."""
    (figures,) = np.frombuffer(line, _LINE)
    return [float(str(each)) if math.isfinite(each) else None for each in figures]
