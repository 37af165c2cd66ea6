"""Putting records on rounds, for readings files and the importer alike.

Rounds lie on an even grid of the records' own time. A record belongs to the nearest round, and a round takes
each sensor's nearest record.
"""

import re
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.readings.interval import JITTER, SensorTimes, infer_interval
from oddspan.readings.times import SECOND_US, BadStamp, Stamps, Times, as_datetime, seconds
from oddspan.settings import limits
from oddspan.settings.schema import how_to_set

SHIFTS: Final = 10
"""The grids that are tried, if the one from the earliest record puts two of a series in one round."""
STRAY_US: Final = 300 * 86_400 * SECOND_US
"""A gap this long, and longer than all the rest of the records, is an unset clock or a mistyped year."""
SET_BACK: Final = f"if the clock was set back as summer time ended, {how_to_set('time_zone')}"


@dataclass(frozen=True)
class Timeline:
    start_us: int
    interval_us: int

    def rounds(self, times: Times) -> NDArray[np.int64]:
        """Halfway goes to the earlier round. Halves to even would pair such records off."""
        return (times - self.start_us + (self.interval_us - 1) // 2) // self.interval_us

    def time_us(self, round: int) -> int:
        return self.start_us + round * self.interval_us

    def offsets(self, times: Times) -> Times:
        return times - self.start_us - self.rounds(times) * self.interval_us

    def nearness(self, times: Times) -> NDArray[np.uint32]:
        """Above 0, greater for a record that is nearer to its round, and equal only for the same time."""
        offsets = self.offsets(times) // self.grain_us
        return np.asarray(2**32 - 1 - 2 * np.abs(offsets) + (offsets < 0), np.uint32)

    def offsets_at(self, nearness: NDArray[np.uint32]) -> Times:
        """Undoes `nearness`, rounding down to a grain."""
        distance = (~nearness).astype(np.int64)
        return np.asarray(np.where(distance & 1, -distance, distance) // 2 * self.grain_us)

    @property
    def grain_us(self) -> int:
        return -(-self.interval_us // 2**31)


def lay_out(
    stamps: Stamps, records: Sequence[SensorTimes], stated_us: int, round_us: int
) -> tuple[Timeline, list[str]]:
    """The grid, and what the user should be told of it. Raises BadStamp, or NoGrid as `infer_interval`."""
    times = np.unique(stamps.first)
    gap_us, gap = _longest_gap(stamps, times)
    interval_us = stated_us or infer_interval(records, round_us)
    notices = [gap] if gap_us > 10 * interval_us else []
    if round_us and interval_us not in (stated_us, round_us):
        notices.append(f"the records are {seconds(interval_us)} apart, and each round takes the next")
    timeline, series = Timeline(int(times[0]), interval_us), [each.times for each in records]
    if not any(_outruns(each, interval_us) for each in series):
        timeline = _fitted(timeline, series)
        furthest = max((int(np.abs(timeline.offsets(each)).max()) for each in series), default=0)
        if furthest > interval_us / 10:
            notices.append(f"records are up to {seconds(furthest)} from the time of their round")
    if timeline.rounds(stamps.second).max() >= limits.MAX_ROUNDS:
        cause = f"is more than {limits.MAX_ROUNDS:,} rounds of {seconds(interval_us)} after the earliest"
        raise BadStamp(int(stamps.second.argmax()), cause)
    return timeline, notices


def _outruns(times: Times, interval_us: int) -> bool:
    """Whether it has several records for most of its rounds."""
    return bool(len(times) > 1 and np.median(np.diff(times)) < (1 - JITTER) * interval_us)


def _longest_gap(stamps: Stamps, times: Times) -> tuple[int, str]:
    """And a note on it, if it is most of the time."""
    if 2 * np.diff(times).max(initial=0) <= times[-1] - times[0]:
        return 0, ""
    before = int(np.diff(times).argmax())
    low, high = times[before : before + 2].tolist()
    ends = [
        f"{as_datetime(time):%Y-%m-%d %H:%M:%S}" if stamps.dated else seconds(time) for time in (low, high)
    ]
    if high - low > STRAY_US:
        stray, other = (low, ends[1]) if before + 1 <= len(times) / 2 else (high, ends[0])
        cause = f"stands far apart from the records around {other}; was the clock unset? Correct or delete it"
        raise BadStamp(int((stamps.first == stray).argmax()), cause)
    return high - low, f"no records from {ends[0]} to {ends[1]}, which is most of the rounds"


def _fitted(plain: Timeline, series: Sequence[Times]) -> Timeline:
    """The grid that all series keep to; failing that, one that saves most of the records passed over."""

    def through(time: int) -> Timeline:
        return Timeline(plain.start_us - int(Timeline(time, step).offsets(np.array(plain.start_us))), step)

    def passed_over(timeline: Timeline) -> int:
        return sum(int(np.count_nonzero(np.diff(timeline.rounds(times)) == 0)) for times in series)

    step = plain.interval_us
    if series:
        phases, counts = np.unique(series[0] % step, return_counts=True)
        phase = int(phases[counts.argmax()])
        grid = through(phase)
        if all(
            np.sum(own % step == phase) > (1 - JITTER) * len(np.unique(grid.rounds(own))) for own in series
        ):
            return grid
    if not passed_over(plain):
        return plain
    shifts = sorted(range(-SHIFTS // 2, SHIFTS // 2), key=abs)
    best = min((through(plain.start_us + shift * step // SHIFTS) for shift in shifts), key=passed_over)
    return best if passed_over(best) <= passed_over(plain) / 2 else plain


def why_twice(stamp: str) -> str:
    """The cures for two values at one time."""
    if re.search(r"(?<![\d:+-])\d\d?:\d\d(?![\d:])", stamp):
        return "delete the wrong row; or, as the times have no seconds, export the file with seconds shown"
    return "delete the wrong row" + f"; or {SET_BACK}" * (":" in stamp)
