"""Putting records on rounds, for readings files and the importer alike.

Rounds lie on an even grid of the records' own time. A record belongs to the nearest round, and a round takes
each sensor's nearest record. A *series* is the rising times of one logger or sensor: intervals are measured
within a series, so that loggers which record at staggered times share their rounds.
"""

import re
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from oddspan.site import limits
from oddspan.site.formats.times import SECOND_US, BadStamp, Stamps, Times, as_datetime
from oddspan.site.settings import how_to_set

JITTER: Final = 0.25
"""A gap within this share of the usual one is the usual one."""
FAIR_SHARE: Final = 0.1
"""Of all gaps between readings. Fewer, such as those of a gauge that soon died, set no interval."""
STEADY_GAPS: Final = 5
"""So many in a row at a faster rate are no mere jitter."""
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

    def offsets(self, times: Times) -> Times:
        return times - self.start_us - self.rounds(times) * self.interval_us

    def nearness(self, times: Times) -> NDArray[np.uint32]:
        """Above 0, greater for a record that is nearer to its round, and equal only for the same time."""
        offsets = self.offsets(times) // -(-self.interval_us // 2**31)
        return np.asarray(2**32 - 1 - 2 * np.abs(offsets) + (offsets < 0), np.uint32)


def seconds(time_us: float) -> str:
    return f"{time_us / SECOND_US:,.10g} s"


class Series(NamedTuple):
    times: Times
    sensors: float
    """How many have these times."""


def usual_interval(series: Sequence[Series]) -> tuple[int, bool] | None:
    """The shortest interval that a fair share of the readings have, and whether they keep to it."""
    own = [(np.diff(times), sensors) for times, sensors in series if len(times) > 1]
    if not own:
        return None
    gaps = np.concatenate([each for each, _ in own])
    weights = np.concatenate([np.full(len(each), sensors) for each, sensors in own])
    order = np.argsort(gaps)
    gaps, shares = gaps[order], np.append(0, np.cumsum(weights[order]) / weights.sum())

    def share(interval_us: int, multiples: ArrayLike = 1) -> float:
        low, high = (np.multiply(multiples, interval_us) + side * JITTER * interval_us for side in (-1, 1))
        return float(
            np.sum(shares[np.searchsorted(gaps, high, "right")] - shares[np.searchsorted(gaps, low)])
        )

    found = sorted(_interval(each) for each, _ in own)
    common = [each for each in found if share(each[0]) >= FAIR_SHARE] or found
    kept_to = [interval_us for interval_us, regular in common if regular]
    # Sensors that miss many of their records still keep to the interval, in multiples of it.
    short = gaps[np.searchsorted(shares, FAIR_SHARE) - 1]
    short = _interval(gaps[np.abs(gaps - short) <= 2 * JITTER * short])[0]
    slow = (kept_to or common[0])[0]
    if short < (1 - JITTER) * slow and _switched_to(short, slow, own):
        return short, True
    if short < (1 - JITTER) * min([*kept_to, STRAY_US]) and share(short, range(1, 11)) >= 1 - FAIR_SHARE:
        of_rows_us, regular = _interval(np.diff(np.unique(np.concatenate([each.times for each in series]))))
        if not kept_to or share(kept_to[0]) < 0.5 or (regular and abs(of_rows_us - short) <= JITTER * short):
            return short, True
    return (kept_to[0], True) if kept_to else common[0]


def _switched_to(fast_us: int, slow_us: int, own: list[tuple[Times, float]]) -> bool:
    """Whether a fair share of the time goes by at a faster rate, and not in mere bursts."""
    steady, longest = 0.0, 0
    for gaps, sensors in own:
        near = np.abs(gaps - fast_us) <= JITTER * fast_us
        runs = np.diff(np.flatnonzero(np.diff(near, prepend=False, append=False)))[::2]
        steady, longest = (
            steady + sensors * runs[runs >= STEADY_GAPS].sum(),
            max(longest, runs.max(initial=0)),
        )
    enough = steady * fast_us >= FAIR_SHARE * sum(float(gaps.sum()) * sensors for gaps, sensors in own)
    return enough and longest * fast_us > (1 + JITTER) * slow_us


def _interval(gaps: Times) -> tuple[int, bool]:
    middle = int(np.sort(gaps)[(len(gaps) - 1) // 2])
    usual = gaps[np.abs(gaps - middle) <= JITTER * middle]
    regular = len(usual) >= max(2, len(gaps) / 2)
    if np.count_nonzero(gaps == middle) > len(gaps) / 2:
        return middle, regular
    # With jitter, the roundest figure that keeps step with the records from first to last.
    for grain in (3600 * SECOND_US, 60 * SECOND_US, 10 * SECOND_US, SECOND_US, 1000):
        figure = round(usual.mean() / grain) * grain
        if abs(int(usual.sum()) - figure * len(usual)) <= JITTER * middle:
            return figure, regular
    return round(usual.mean()), regular


def lay_out(stamps: Stamps, records: Sequence[Series], interval_us: int) -> tuple[Timeline, list[str]]:
    """The grid, and what the user should be told of it. Raises BadStamp."""
    times = np.unique(stamps.first)
    notices = _longest_gap(stamps, times, interval_us)
    timeline, usual = Timeline(int(times[0]), interval_us), usual_interval(records)
    series = [each.times for each in records]
    if usual is None or usual[0] >= (1 - JITTER) * interval_us:
        timeline = _fitted(timeline, series)
        furthest = max((int(np.abs(timeline.offsets(each)).max()) for each in series), default=0)
        if furthest > interval_us / 10:
            notices.append(f"records are up to {seconds(furthest)} from the time of their round")
    if timeline.rounds(stamps.second).max() >= limits.MAX_ROUNDS:
        cause = f"is more than {limits.MAX_ROUNDS:,} rounds of {seconds(interval_us)} after the earliest"
        raise BadStamp(int(stamps.second.argmax()), cause)
    return timeline, notices


def _longest_gap(stamps: Stamps, times: Times, interval_us: int) -> list[str]:
    if len(times) < 2:
        return []
    before = int(np.diff(times).argmax())
    low, high = times[before : before + 2].tolist()
    if high - low <= max((times[-1] - times[0]) / 2, 10 * interval_us):
        return []
    ends = [
        f"{as_datetime(time):%Y-%m-%d %H:%M:%S}" if stamps.dated else seconds(time) for time in (low, high)
    ]
    if high - low > STRAY_US:
        stray, other = (low, ends[1]) if before + 1 <= len(times) / 2 else (high, ends[0])
        cause = f"stands far apart from the records around {other}; was the clock unset? Correct or delete it"
        raise BadStamp(int((stamps.first == stray).argmax()), cause)
    return [f"no records from {ends[0]} to {ends[1]}, which is most of the rounds"]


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
