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
    """Between each sensor's records. A few within `close_us`, as when one is repeated, count once."""

    def __init__(self, series: Sequence[Series], close_us: float) -> None:
        own = [np.diff(_once(each.times, close_us)) for each in series]
        self.sizes, self.most = np.concatenate(own), max(map(len, own))
        self.sensors = np.repeat([each.sensors for each in series], list(map(len, own)))
        self.time = self.sizes * self.sensors
        runs = (
            np.cumsum(np.concatenate([np.abs(np.diff(gaps, prepend=0)) > JITTER * gaps for gaps in own])) - 1
        )
        lengths = np.bincount(runs)
        self.rates = (np.bincount(runs, self.sizes) / lengths * (lengths >= STEADY_GAPS))[runs]
        """The mean of the steady run that each is in, or 0."""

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

    def chief(self) -> int:
        """The gap that most of the time goes by in."""
        return self.quantile(0.5, self.time)

    def near(self, gap: int) -> NDArray[np.bool_]:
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


def infer_interval(series: Sequence[Series], round_us: int) -> int:
    """`round_us` is for records that a radio's round could keep up with; 0 in an import. Raises NoGrid."""
    if all(len(each.times) < 2 for each in series):
        series = [Series(np.unique(np.concatenate([each.times for each in series])), 1)]
    if not _Gaps(series, round_us / 2).most:
        return round_us or SECOND_US
    longest = _Gaps(series, round_us / 2).chief()
    # Repeats that come a few rounds late can hide a slow rate.
    if not (gaps := _Gaps(series, max(round_us / 2, ODD_SHARE * longest))).rates.any():
        gaps = _Gaps(series, round_us / 2)
    steady = gaps.time * (gaps.rates > 0)
    chief = gaps.quantile(0.5, steady) if steady.any() else longest
    middle, least = gaps.quantile(0.5, gaps.sensors), gaps.quantile(ODD_SHARE, gaps.sensors)
    found = max(filter(gaps.keep_to, {chief, middle, least}), default=0)
    if round_us and (found or middle) <= limits.MAX_ROUND_SECONDS * SECOND_US:
        chance = 1 if found > (1 + JITTER) * round_us else BY_CHANCE
        found, slow = round_us, gaps.rates > (chance + JITTER) * round_us
        fits = gaps.time[slow].sum() <= ODD_SHARE * steady.sum()
    else:  # A single gap may be an outage among rounds of `round_us`.
        fits = found > 0 and np.sum(gaps.near(found) | (gaps.sizes % found == 0)) > bool(round_us)
    if not (fits and _share_rounds(series, found)):
        advised = chief if chief > round_us else longest
        cure = how_to_set(interval_seconds=advised / SECOND_US)
        raise NoGrid(f"the records fill no one grid of rounds; for a round every {seconds(advised)}, {cure}")
    return found


def _once(times: Times, close_us: float) -> Times:
    starts = np.append(True, np.diff(times) >= close_us)
    groups = np.cumsum(starts) - 1
    lasting = times[np.roll(starts, -1)] - times[starts] >= close_us
    return np.asarray(times[starts | (lasting | (np.bincount(groups) > STEADY_GAPS))[groups]])


def _share_rounds(series: Sequence[Series], interval_us: int) -> bool:
    """Whether a sensor, while it lives, is in most of the rounds that have any record."""
    start = min(each.times[0] for each in series) - interval_us // 2
    rounds = [np.unique((each.times - start) // interval_us) for each in series]
    used, weights = np.unique(np.concatenate(rounds)), [each.sensors for each in series]
    possible = [np.ptp(np.searchsorted(used, own)) for own in rounds]
    present = np.dot([len(own) - 1 for own in rounds], weights)
    return bool(max(possible) < 2 * STEADY_GAPS or 2 * present > np.dot(possible, weights))
