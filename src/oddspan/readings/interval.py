"""How much of a file's time one round stands for, if the site does not say.

An interval is taken only if it makes whole rounds: the sensors keep that one pace for nine tenths of their
time, and so fill most of their rounds. Shorter rounds would be empty, or hold too few readings to compare,
and longer ones would pass over records.

A sensor's *pace* is the shortest of a few gaps in a row, which no missed record or outage changes. Gaps are
measured within each sensor's records, so that loggers which record at staggered times share their rounds.
"""

from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from oddspan.readings.times import SECOND_US, Times, seconds
from oddspan.settings import limits
from oddspan.settings.schema import how_to_set

JITTER: Final = 0.25
"""A gap within this share of another is the same."""
ODD_SHARE: Final = 0.1
"""Of the time, which may go by at another pace."""
UNSEEN_JITTER: Final = 3
"""A logger's jitter may be so many times what a few of its gaps show."""
SLIGHT: Final = 0.01
"""Nobody is asked to choose between intervals that differ by less than this share."""
GRAINS_US: Final = (3600 * SECOND_US, 60 * SECOND_US, 10 * SECOND_US, SECOND_US, 1000)
PACE_GAPS: Final = 4
OUTAGES: Final = 3
"""So many of a sensor's longest gaps may have any length."""
SHIFT_US: Final = 4 * 3600 * SECOND_US
"""So may one more for each such time of recording, as when a logger is off every night."""
BURST_US: Final = 300 * SECOND_US
"""A longer burst may as well be a spell of recording between outages."""


class SensorTimes(NamedTuple):
    times: Times
    """Rising."""
    sensors: float
    """How many have these times."""


class NoGrid(ValueError):
    pass


class _Gaps:
    """The shortest of every so many gaps `in_a_row` between a sensor's records."""

    def __init__(self, series: Sequence[SensorTimes], in_a_row: int = 1) -> None:
        self.most = max(len(each.times) for each in series) - 1
        series = [each for each in series if len(each.times) >= max(min(in_a_row, self.most + 1), 2)]
        gaps = (np.diff(each.times) for each in series)
        own = [sliding_window_view(each, min(in_a_row, len(each))).min(1) for each in gaps]
        self.sizes = np.concatenate(own)
        self.sensors = np.repeat([each.sensors for each in series], list(map(len, own)))

    def quantile(self, share: float) -> int:
        """That share of the time goes by in gaps that are no longer."""
        order = np.argsort(self.sizes)
        time = np.cumsum((self.sizes * self.sensors)[order])
        return int(self.sizes[order[np.searchsorted(time, share * time[-1])]])

    def usual_near(self, gap: int) -> int:
        """With jitter, the roundest figure that keeps step with the records from first to last."""
        gap = int(np.median(self.sizes[self.near(gap)]))
        if np.mean(self.sizes == gap) > 0.5:
            return gap
        like = self.sizes[self.near(gap)]
        for grain in GRAINS_US:
            figure: int = round(like.mean() / grain) * grain
            if abs(like.mean() - figure) * min(len(like), self.most) <= JITTER * gap:
                return figure
        return round(float(like.mean()))

    def rival_of(self, figure: int) -> int:
        """Another that is as round, if jitter could hide the difference; or else 0.

        Only a rounder one can rival a figure that most gaps have exactly.
        """
        like = self.sizes[self.near(self.sizes[abs(self.sizes - figure).argmin()], 1 / 3)]
        jitter = UNSEEN_JITTER * abs(like - figure).max()
        if jitter and GRAINS_US[0] % figure:  # Few loggers have it, so the gaps may agree by chance.
            jitter = max(jitter, JITTER * figure)
        grains = [each for each in GRAINS_US if figure % each]
        if np.mean(like == figure) <= 0.5:
            grains += GRAINS_US[len(grains) :][:1]
        for grain in (each for each in grains if each >= SLIGHT * figure):
            below, above = (figure - 1) // grain * grain, (figure // grain + 1) * grain
            rival = above if 2 * like.mean() > below + above else below
            drift = abs(like.mean() - rival) * min(len(like), self.most)
            if abs(rival - figure) <= JITTER * figure and drift <= jitter:
                return rival
        return 0

    def are_multiples(self, interval_us: int) -> bool:
        """Whether at least half of them are."""
        steps = self.sizes / interval_us
        return bool(np.average(np.abs(steps - steps.round()) <= JITTER, weights=self.sensors) >= 0.5)

    def near(self, gap: float, share: float = JITTER) -> NDArray[np.bool_]:
        return (self.sizes >= (1 - share) * gap) & (self.sizes <= (1 + share) * gap)


def infer_interval(series: Sequence[SensorTimes], round_us: int) -> int:
    """Raises NoGrid. Faster records get rounds of `round_us`, which is 0 in an import."""
    if all(len(each.times) < 2 for each in series):
        series = [SensorTimes(_all_times(series), 1)]
        if len(series[0].times) < 2:
            return round_us or SECOND_US
    # A burst, or a record that comes twice, is one record if such groups come regularly.
    close_us = _Gaps(series).quantile(0.5) * JITTER / (1 - JITTER)
    grouped = [_grouped(each, min(close_us, BURST_US)) for each in series]
    if _are_regular(grouped):
        series = grouped
    gaps, paces = _Gaps(series), _Gaps(series, PACE_GAPS)
    # In a short file, a sensor can happen to miss every second record for much of the time.
    by_chance = len(paces.sizes) ** -0.5
    interval_us = gaps.usual_near(paces.quantile(max(1 - ODD_SHARE - by_chance, 0.5)))
    # A few records that the rounds could keep up with may only have missed some.
    is_tiny = gaps.most < PACE_GAPS and len(_all_times(series)) <= PACE_GAPS
    is_unproved = is_tiny and interval_us <= limits.MAX_ROUND_SECONDS * SECOND_US
    if round_us and gaps.most > 1 and not np.ptp(gaps.sizes):  # Without jitter, they miss whole rounds.
        is_unproved &= gaps.are_multiples(round_us)
    if round_us and (is_unproved or interval_us <= (1 + ODD_SHARE) * round_us):
        interval_us = round_us
    fast_us, slow_us = (
        max(gaps.usual_near(paces.quantile(share)), round_us)
        for share in (min(ODD_SHARE + 1 / len(paces.sizes), 0.5), 1 - ODD_SHARE)
    )
    if (cycle_us := _cycle(series, interval_us)) > (2 - JITTER) * interval_us:
        fast_us, slow_us = interval_us, cycle_us
    has_one_pace = (
        not cycle_us and fast_us > (1 - JITTER) * interval_us and slow_us <= (2 + JITTER) * interval_us
    )
    is_grid = interval_us == round_us or gaps.are_multiples(interval_us)
    outages = OUTAGES + gaps.most * paces.quantile(0.5) // SHIFT_US
    if (has_one_pace or is_unproved) and is_grid and _filled(series, interval_us, outages) > 0.5:
        if interval_us != round_us and (rival_us := gaps.rival_of(interval_us)):
            both = f"{seconds(interval_us)} from {seconds(rival_us)}"
            cure = f"to give the logger's interval, {how_to_set('interval_seconds')}"
            raise NoGrid(f"the records are too few and uneven to tell {both}; {cure}")
        if interval_us != round_us and gaps.most < PACE_GAPS and not gaps.near(interval_us, SLIGHT).any():
            cure = f"to give the logger's interval, {how_to_set('interval_seconds')}"
            raise NoGrid(
                f"the records are too few and uneven to show that it is {seconds(interval_us)}; {cure}"
            )
        return interval_us
    if not cycle_us and _filled(series, slow_us, outages=1) < 1 - ODD_SHARE:
        slow_us = max(_between_spells(series, gaps.quantile(0.5)), round_us)
    cure = how_to_set(interval_seconds=slow_us / SECOND_US)
    if fast_us < (1 - JITTER) * slow_us:
        cure += f"; to keep the faster records, in rounds that lack some, set it to {fast_us / SECOND_US:g}"
    raise NoGrid(f"the records fill no one grid of rounds; for a round every {seconds(slow_us)}, {cure}")


def _cycle(series: Sequence[SensorTimes], interval_us: int) -> int:
    """The time after which a few unlike gaps repeat, or 0. Records are not missed so regularly."""
    sensors = sum(each.sensors for each in series)
    for length in range(2, PACE_GAPS + 1):
        cycling = [each for each in series if _repeats(np.diff(each.times), length, JITTER * interval_us)]
        if sum(each.sensors for each in cycling) > sensors / 2:
            cycles = _Gaps([each._replace(times=each.times[::length]) for each in cycling])
            return cycles.usual_near(cycles.quantile(0.5))
    return 0


def _repeats(gaps: Times, length: int, slack_us: float) -> bool:
    if len(gaps) < PACE_GAPS * length:
        return False
    varies = np.ptp(sliding_window_view(gaps, length), axis=1)[:-1] > 2 * slack_us
    return bool(np.mean(varies & (np.abs(gaps[length:] - gaps[:-length]) <= slack_us)) > 1 - ODD_SHARE)


def _all_times(series: Sequence[SensorTimes]) -> Times:
    return np.unique(np.concatenate([each.times for each in series]))


def _grouped(series: SensorTimes, close_us: float) -> SensorTimes:
    """Of records that lie by themselves within `close_us`, only the first."""
    times = series.times
    starts = np.append(True, np.diff(times) >= close_us)
    lasting = times[np.roll(starts, -1)] - times[starts] > close_us
    kept = starts | lasting[np.cumsum(starts) - 1]
    return series if kept.all() else series._replace(times=times[kept])


def _are_regular(series: Sequence[SensorTimes]) -> bool:
    gaps = _Gaps(series)
    alike = gaps.near(gaps.quantile(0.5), ODD_SHARE)
    return gaps.most > 1 and bool(np.average(alike, weights=gaps.sensors) > 0.5)


def _filled(series: Sequence[SensorTimes], interval_us: int, outages: int) -> float:
    """The share of their rounds in which the sensors have a record, apart from so many outages each."""
    filled = rounds = 0.0
    for times, sensors in series:
        steps = np.diff((times - times[0] + interval_us // 2) // interval_us)
        steps = np.sort(steps[steps > 0])
        filled += sensors * len(steps[:-outages])
        rounds += sensors * steps[:-outages].sum()
    return filled / rounds if rounds else 1


def _between_spells(series: Sequence[SensorTimes], pause_us: int) -> int:
    """From the start of one spell of records to the next, where such pauses part them."""
    starts = (np.append(True, np.diff(each.times) > (1 - JITTER) * pause_us) for each in series)
    gaps = _Gaps([each._replace(times=each.times[own]) for each, own in zip(series, starts, strict=True)])
    return gaps.usual_near(gaps.quantile(0.5))
