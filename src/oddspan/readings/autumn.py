"""The hour that local time passes twice as summer time ends, told apart by the order of the rows."""

from itertools import compress
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.readings.interval import JITTER
from oddspan.readings.timeline import Timeline
from oddspan.readings.times import SECOND_US, BadStamp, Stamps, Times

NEAR_US: Final = 6 * 3600 * SECOND_US
"""The rows within this time of the hour show the order. Records further apart keep their round either way."""
_OUT_OF_ORDER_US: Final = 120 * SECOND_US
"""The sensors' own clocks may differ by this much in a file that is in order."""
_ON_GRID_US: Final = 900 * SECOND_US
_UNTOLD: Final = (
    "occurs twice as summer time ends, and the rows around it do not show which is meant; "
    "put the rows in order of time, delete this row, or set time_zone to the offset that all the times have"
)


def near_repeated_hour(stamps: Stamps) -> NDArray[np.bool_]:
    """By stamp."""
    near = np.zeros(len(stamps.first), bool)
    for start in _hours(stamps.first, stamps.second):
        near |= np.abs(stamps.first - start) <= NEAR_US
    return near


def _hours(first: Times, second: Times) -> Times:
    twice = np.unique(first[first != second])
    return twice[np.diff(twice, prepend=-(2**62)) > NEAR_US]


class RepeatedHour:
    """Takes the stamp and the series, a sensor or a logger, of each row that is near such an hour."""

    def __init__(self, stamps: Stamps, indices: NDArray[np.int64], series: NDArray[np.int64]) -> None:
        first, second = stamps.first[indices], stamps.second[indices]
        self._stamps, self._indices, self._first, self._second = stamps, indices, first, second
        self._passes = np.where(first == second, 1, 0)
        """1 or 2, or 0 where the rows do not show it."""
        for start in _hours(first, second):
            rows = np.flatnonzero(np.abs(first - start) <= NEAR_US)
            self._tell_apart(rows, series[rows])
        self.times: Times = np.where(self._passes == 2, second, first)

    def settle(self, stamps: Stamps) -> None:
        """A stamp that only the second pass has loses its first meaning."""
        later = np.setdiff1d(self._indices[self._passes == 2], self._indices[self._passes != 2])
        stamps.first[later] = stamps.second[later]

    def require_told(self, timeline: Timeline, filled: NDArray[np.bool_] | bool = True) -> None:
        """Of the rows that are `filled` with a value. Raises BadStamp, with the index of the row."""
        matters = timeline.rounds(self._first) != timeline.rounds(self._second)
        untold = (self._passes == 0) & filled
        if untold.any() and not self._borne_out(timeline):
            # The grid itself may have been laid through such a row.
            matters |= np.isin(self._first, [self._stamps.first.min(), self._stamps.first.max()]) & (
                np.abs(timeline.offsets(self._first)) < SECOND_US
            )
        for row in np.flatnonzero(untold & matters).tolist():
            raise BadStamp(row, _UNTOLD)

    def _borne_out(self, timeline: Timeline) -> bool:
        """Whether most of the times that have one meaning keep to this grid, and at least two."""
        clear = np.unique(self._stamps.first[self._stamps.first == self._stamps.second])
        return int(np.count_nonzero(np.abs(timeline.offsets(clear)) < _ON_GRID_US)) > max(1, len(clear) / 2)

    def _tell_apart(self, rows: NDArray[np.int64], series: NDArray[np.int64]) -> None:
        first, shift = self._first[rows], (self._second - self._first)[rows]
        twice = shift > 0
        # The rows before the hour, in its two passes and after it are 0 to 3. The rest are -1.
        stages = np.where(twice, -1, np.where(first < first[twice].min(), 0, 3))
        order = np.argsort(series, kind="stable")
        for own in np.split(order, np.flatnonzero(np.diff(series[order])) + 1):
            if twice[own].any():
                passes = self._passes[rows[own[twice[own]]]] = _passes(first[own], shift[own], stages[own])
                if len(set(passes)) > 1:
                    stages[own[twice[own]]] = passes
        # In a file that is in order as a whole, a row is in the pass of the rows on both sides of it.
        for way in (slice(None), slice(None, None, -1)):
            above = np.maximum.accumulate(stages[way])
            below = np.minimum.accumulate(np.where(stages < 0, 4, stages)[way][::-1])[::-1]
            if (above <= below).all() and {1, 2} <= set(stages.tolist()):
                placed = np.where(below <= 1, 1, np.where(above >= 2, 2, 0))[way]
                times = (first + shift * (placed == 2))[way][(~twice | (placed > 0))[way]]
                if (np.diff(times) >= -_OUT_OF_ORDER_US).all():
                    self._passes[rows[twice & (placed > 0)]] = placed[twice & (placed > 0)]


def _passes(first: Times, shift: Times, stages: NDArray[np.int64]) -> NDArray[np.int64]:
    """Of one series' rows within the hour, which may run forwards or backwards."""
    count, hour_us = int(np.count_nonzero(shift)), int(shift.max())
    new = shift > 0
    new[np.unique(first, return_index=True)[1]] = True
    on_clock, sides = (first - hour_us * (stages == 3))[new], np.where(stages < 0, 1, stages)[new]
    found = []
    for way in (slice(None), slice(None, None, -1)):
        if (np.diff(sides[way]) >= 0).all():
            for split in _splits(on_clock[way], sides[way] == 1, hour_us):
                found.append(np.where(np.arange(count) < split, 1, 2)[way])
    if count == len(first) == len(np.unique(first)):
        # No row outside the hour shows the order, so only an even run from one pass into the other can.
        even = (len(set(np.diff(first + shift * (each == 2)))) == 1 < len(set(each)) for each in found)
        found = list(compress(found, even)) if count > 3 else []
    return found[0] if len({tuple(each) for each in found}) == 1 else np.zeros(count, np.int64)


def _splits(on_clock: Times, twice: NDArray[np.bool_], hour_us: int) -> list[int]:
    """How many of the rows within the hour may lie in its first pass, if the rows rise."""
    gaps, (within,) = np.diff(on_clock, prepend=np.nan, append=np.nan), np.nonzero(twice)
    own = gaps[within[0] : within[-1] + 2]
    if (gaps < 0).any():
        return (
            [int((own < 0).argmax())] if np.count_nonzero(gaps < 0) == np.count_nonzero(own < 0) == 1 else []
        )
    if not (gaps > 0).any() or (len(on_clock) == 2 and gaps[1] >= hour_us / 2):
        return []
    # The clock never steps back, so the hour goes where it leaves the records at their usual interval.
    usual = np.median(gaps[gaps > 0])
    slack = min(JITTER * usual, hour_us / 2)
    odd, fits = (np.abs(own - usual) > slack) & (own != 0), ~(np.abs(own + hour_us - usual) > slack)
    splits = np.flatnonzero(fits & (odd.sum() == odd))
    between = splits[~np.isnan(own[splits])]
    return list(between if len(between) else splits)
