"""What each k and threshold would flag in a site's own readings, and a query to start from.

The suggestion ranks the sensors by the greatest distance that each had in the sample. The distance one
percent of the way down is taken as the scale of healthy sensors at the edge of a population. Those at several
times that stand apart, and the threshold is a round figure just above all the rest.
"""

import math
from dataclasses import dataclass
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.detect.exact import distances
from oddspan.site.model import Channel, Site

KS: Final = (1, 2, 3, 5, 10, 20, 50)
USUAL_K: Final = 10
READINGS_PER_K: Final = 20
"""A suggested k leaves at least this many readings for each, so that small populations are not flagged."""
FENCE: Final = 5
"""A sensor stands apart at this multiple of the healthy edge's distance."""
HEADROOM: Final = 1.25
"""How far the threshold stays above the other sensors' distances, where there is room."""
ODD_SHARE: Final = 0.01
"""At most this share of the sensors can stand apart, or ten if that is more, but never over a fifth."""
SAMPLE_READINGS: Final = 5_000_000
"""A large site is sampled in fewer rounds."""
DAY_S: Final = 86_400


@dataclass(frozen=True)
class Suggestion:
    k: int
    threshold_steps: int
    flagged: list[int]
    """The sensors that it flags in some round, the furthest first."""
    others_steps: int
    """The greatest distance of any other sensor."""


@dataclass(frozen=True)
class Tuning:
    channel: Channel
    thresholds_steps: list[int]
    outliers: dict[int, list[float]]
    """For each k, the mean number of outliers in a round at each threshold."""
    suggestion: Suggestion | None
    """None if no round has two readings."""


def sample_rounds(site: Site, wanted: int) -> list[int]:
    """Spread evenly over the readings, or over a day if they are endless."""
    rounds = int(DAY_S / site.round_seconds) if site.endless else site.rounds
    count = min(wanted, rounds, max(SAMPLE_READINGS // site.sensors, 1))
    return [int(number) for number in np.linspace(rounds - 1, 0, count).round()[::-1]]


def tune(site: Site, rounds: list[int]) -> list[Tuning]:
    readings = site.readings(np.arange(site.sensors))
    sample = np.array([readings(number) for number in rounds])
    members = [np.flatnonzero(site.channel_of == index) for index in range(len(site.channels))]
    return [_tune(channel, own, sample[:, own]) for channel, own in zip(site.channels, members, strict=True)]


def _tune(channel: Channel, sensors: NDArray[np.int64], steps: NDArray[np.float64]) -> Tuning:
    present = ~np.isnan(steps)
    most = int(present.sum(axis=1).max())
    if most < 2:
        return Tuning(channel, [], {}, None)
    k = max(each for each in KS if each == 1 or each <= min(USUAL_K, most // READINGS_PER_K))
    suggestion = _suggest(k, sensors, _distances(steps, k).max(axis=0), channel.resolution)
    middle = suggestion.threshold_steps
    choices = {
        _round_figure(middle * scale / 1.2, middle * scale * 1.2, channel.resolution)
        for scale in (0.1, 0.25, 0.5, 2, 4)
    }
    thresholds = sorted(
        {*choices, middle, middle if channel.threshold_steps is None else channel.threshold_steps}
    )
    outliers = {}
    for each in sorted({*KS, channel.k}):
        if each < most:
            distance = _distances(steps, each)
            outliers[each] = [float((distance >= limit).sum(axis=1).mean()) for limit in thresholds]
    return Tuning(channel, thresholds, outliers, suggestion)


def _distances(steps: NDArray[np.float64], k: int) -> NDArray[np.int64]:
    """A row for each round that has distances; -1 where there is no reading."""
    rows = []
    for row in steps:
        if (present := ~np.isnan(row)).sum() > k:
            rows.append(np.full(len(row), -1))
            rows[-1][present] = distances(row[present], k)
    return np.array(rows)


def _suggest(
    k: int, sensors: NDArray[np.int64], greatest: NDArray[np.int64], resolution: float
) -> Suggestion:
    order = np.argsort(-greatest, kind="stable")[: (greatest >= 0).sum()]
    ranked = greatest[order]
    depth = min(max(10, int(ODD_SHARE * len(ranked))), max(len(ranked) // 5, 1))
    # Multiples of a step or two say nothing.
    count = int((ranked >= FENCE * max(ranked[depth], 2)).sum())
    others = int(ranked[count])
    low = HEADROOM * max(others, 2)
    high = 1.6 * low
    if count:
        middle = math.sqrt(max(others, 2) * ranked[count - 1])
        low, high = min(low, middle), min(high, max(ranked[count - 1] / HEADROOM, middle))
    return Suggestion(k, _round_figure(low, high, resolution), sensors[order[:count]].tolist(), others)


def _round_figure(low_steps: float, high_steps: float, resolution: float) -> int:
    """The threshold in this range that has the fewest digits in the channel's unit."""
    for digits in range(-math.ceil(math.log10(high_steps * resolution)), 40):
        for grain in (10.0**-digits / resolution, 10.0**-digits / resolution / 2):
            steps = math.ceil(low_steps / grain) * grain
            if steps <= high_steps or grain <= 1:
                return max(math.ceil(round(steps, 6)), 1)
    raise AssertionError("no resolution is that fine")
