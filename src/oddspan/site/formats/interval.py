"""How much of a file's time one round stands for, if the site does not say.

An interval is inferred only where the records lie on one grid: they keep to one rate for nine tenths of the
time, and the sensors share their rounds. Otherwise most rounds would be empty, or hold too few readings to
compare, and damage would raise no alarm. Gaps are measured within each sensor's records, so that loggers
which record at staggered times share their rounds.
"""

from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.site import limits
from oddspan.site.formats.times import SECOND_US, Times, seconds
from oddspan.site.settings import how_to_set

JITTER: Final = 0.25
"""A gap within this share of another is the same."""
ODD_SHARE: Final = 0.1
"""Of the time, which may go by at other rates."""
STEADY_GAPS: Final = 5
"""So many like gaps in a row are a rate. Fewer are outages, or stray records."""
SPARSE_GAPS: Final = 3
"""So many long gaps in a row are no outages, as the records never resume."""
BY_CHANCE: Final = 2
"""Among faster records, a sensor can happen to miss every second one for a while."""
OUTAGE: Final = 4
"""A gap of more rounds is an outage, whose length counts for nothing."""


class Series(NamedTuple):
    times: Times
    """Rising."""
    sensors: float
    """How many have these times."""


class NoGrid(ValueError):
    pass


class _Gaps:
    """Between each sensor's records."""

    def __init__(self, series: Sequence[Series]) -> None:
        own = [np.diff(each.times) for each in series]
        self.sizes, self.most = np.concatenate(own), max(map(len, own))
        self.sensors = np.repeat([each.sensors for each in series], list(map(len, own)))
        self.time = self.sizes * self.sensors
        runs = (
            np.cumsum(np.concatenate([np.abs(np.diff(gaps, prepend=0)) > JITTER * gaps for gaps in own])) - 1
        )
        lengths = np.bincount(runs)
        self.rates = (np.bincount(runs, self.sizes) / lengths * (lengths >= STEADY_GAPS))[runs]
        """The mean of the steady run that each is in, or 0."""
        self._own = np.split(self.sizes, np.cumsum(list(map(len, own))))

    def quantile(self, share: float, weights: NDArray[np.float64]) -> int:
        """With jitter, the roundest figure that keeps step with the records from first to last."""
        sizes = np.unique(self.sizes)
        totals = np.bincount(np.searchsorted(sizes, self.sizes), weights)
        gap = int(np.quantile(sizes, share, weights=totals, method="inverted_cdf"))
        gap = int(np.median(self.sizes[self.near(gap)]))
        if np.mean(self.sizes == gap) > 0.5:
            return gap
        like = self.sizes[self.near(gap)]
        for grain in (3600 * SECOND_US, 60 * SECOND_US, 10 * SECOND_US, SECOND_US, 1000):
            figure: int = round(like.mean() / grain) * grain
            if abs(like.mean() - figure) * min(len(like), self.most) <= JITTER * gap:
                return figure
        return round(float(like.mean()))

    def near(self, gap: float) -> NDArray[np.bool_]:
        return (self.sizes >= (1 - JITTER) * gap) & (self.sizes <= (1 + JITTER) * gap)

    def keep_to(self, interval_us: int) -> bool:
        """Whether there is no other rate, shorter gaps are rare, and longer ones rare or multiples."""
        steps, rates, usual = self.sizes / interval_us, self.rates / interval_us, self.near(interval_us)
        short, off_grid = steps < 1 - JITTER, (steps > 1) & (np.abs(steps - steps.round()) > JITTER)
        other_rate = (rates > 0) & (np.abs(rates - rates.round().clip(1, BY_CHANCE)) > ODD_SHARE)
        count = self.sensors[usual].sum()
        spare_us = ODD_SHARE * interval_us * (self.sensors * steps.clip(max=OUTAGE))[~short].sum()
        strays = self.sensors[short].sum() <= JITTER * count
        spell = self.time[short].sum() <= spare_us and self.rates[usual].any()
        one_rate = self.time[other_rate].sum() <= spare_us
        return bool(one_rate and (strays or spell) and self.sensors[off_grid].sum() <= count)

    def keep_up_with(self, interval_us: int) -> bool:
        """Whether little of the time goes by at a slower rate, be it steady or not."""
        slow = self.rates > (1 + ODD_SHARE) * interval_us
        long = [gaps > OUTAGE * interval_us for gaps in self._own]
        runs = np.cumsum(np.concatenate([~each | np.diff(each, prepend=False) for each in long]))
        slow |= np.bincount(runs)[runs] >= SPARSE_GAPS
        outages = np.concatenate(long) & ~slow
        return bool(self.time[slow].sum() <= ODD_SHARE * self.time[~outages].sum())


def infer_interval(series: Sequence[Series], round_us: int) -> tuple[int, int]:
    """The time that a round stands for, and that between records, or 0 if they keep to none. Raises NoGrid.

    `round_us` is for records that a radio's round could keep up with; 0 in an import.
    """
    if all(len(each.times) < 2 for each in series):
        series = [Series(np.unique(np.concatenate([each.times for each in series])), 1)]
    records = max(len(each.times) for each in series)
    series = [_once(each, round_us / 2) for each in series]
    gaps = _Gaps(series)
    if not gaps.most or (gaps.most == 1 and records > 2):  # One gap among fast records is an outage.
        return round_us or SECOND_US, 0
    longest = gaps.quantile(0.5, gaps.time)
    # A repeat that comes a few rounds late can hide a slow rate, or pass for its jitter.
    close_us = longest * JITTER / (1 - JITTER)
    unrepeated = _Gaps([_once(each, close_us, STEADY_GAPS) for each in series])
    if unrepeated.rates.any() or (
        unrepeated.most >= SPARSE_GAPS and unrepeated.near(longest + close_us / 2).all()
    ):
        gaps = unrepeated
    middle = gaps.quantile(0.5, gaps.sensors)
    candidates = {gaps.quantile(0.5, gaps.time), middle, gaps.quantile(ODD_SHARE, gaps.sensors)}
    interval_us = own_us = max(filter(gaps.keep_to, candidates), default=0)
    if round_us and (own_us or middle) <= limits.MAX_ROUND_SECONDS * SECOND_US:
        interval_us = round_us if gaps.keep_up_with(max(own_us, BY_CHANCE * round_us)) else 0
        if own_us > round_us and _presence(series, round_us) < (1 - ODD_SHARE) * _presence(series, own_us):
            # Rounds of the usual length would keep staggered sensors apart.
            interval_us = own_us if longest <= (1 + JITTER) * own_us else 0
    if not interval_us or (gaps.most >= STEADY_GAPS and _presence(series, interval_us) <= 0.5):
        advised = max(longest, round_us)
        cure = how_to_set(interval_seconds=advised / SECOND_US)
        raise NoGrid(f"the records fill no one grid of rounds; for a round every {seconds(advised)}, {cure}")
    return interval_us, own_us


def _once(series: Series, close_us: float, most: float = np.inf) -> Series:
    """Of up to `most` records that lie by themselves within `close_us`, only the first."""
    times = series.times
    starts = np.append(True, np.diff(times) >= close_us)
    groups = np.cumsum(starts) - 1
    lasting = times[np.roll(starts, -1)] - times[starts] >= close_us
    kept = starts | (lasting | (np.bincount(groups) > most))[groups]
    return series if kept.all() else series._replace(times=times[kept])


def _presence(series: Sequence[Series], interval_us: int) -> float:
    """Of the rounds that have any record, the share that a sensor is in while it lives."""
    start = min(each.times[0] for each in series) - interval_us // 2
    rounds = [np.unique((each.times - start) // interval_us) for each in series]
    used, weights = np.unique(np.concatenate(rounds)), [each.sensors for each in series]
    possible = [np.ptp(np.searchsorted(used, own)) for own in rounds]
    present = np.dot([len(own) - 1 for own in rounds], weights)
    return float(present / np.dot(possible, weights)) if any(possible) else 1
