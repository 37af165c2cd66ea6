"""What each threshold would raise on a site's own readings, and a query to start from.

A sensor's *height* is the highest threshold at which it raises an alarm, so lone spikes play no part.
The height one percent of the way down is the scale of healthy sensors at the edge of a population. Those that
stay at several times that stand apart. So do those that began among the others and have left them for good.
Any alarm of another is taken as false. The suggested threshold is a round figure just above their heights.

Readings alone cannot tell slight damage that was there from the start from that edge. So the user may name
rounds that are known to be sound. Then only those set the threshold, and only alarms in them are false.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.detect.exact import distances
from oddspan.site.model import Channel, Site
from oddspan.site.settings import usual_k

KS: Final = (1, 2, 3, 5, 10, 20, 50)
FENCE: Final = 3.5
"""A sensor stands apart if it stays at this multiple of the healthy edge, in most rounds once it is out."""
FAR_FENCE: Final = 10
"""So does one whose height is this multiple, even if it comes and goes."""
LEFT_FENCE: Final = 1.5
"""And one that ends at this multiple of the edge, if that is `FENCE` times its own distance at the start."""
HEADROOM: Final = 1.25
"""How far the threshold stays above the other sensors' heights, where there is room."""
ODD_SHARE: Final = 0.01
"""The edge lies this far down the ranking, or ten places if that is more, but never over a fifth."""
SAMPLE_READINGS: Final = 40_000_000
"""A large site is played in fewer rounds."""
STRETCH_ROUNDS: Final = 60
"""Alarms need rounds that follow each other, so a sample is made of stretches."""
GLANCE_ROUNDS: Final = 60
GLANCE_READINGS: Final = 5_000_000
"""What needs no following rounds is measured on at most this much of the sample."""
PROBES: Final = 200
"""The readings that are moved to find the change that is caught."""
FLOOD: Final = 200
"""With more outliers a round than this, alarms are not counted."""
LONGEST_DELAY_ROUNDS: Final = 30
"""Heights take time in proportion to `on_rounds`. Beyond this they are a shorter delay's, so higher."""
DAY_S: Final = 86_400

Distances = NDArray[np.float32]
"""A row a round and a column a sensor; NaN where there is none."""
Alarmed = Callable[[Site, NDArray[np.int64], Distances, int], list[int]]
"""The stations' alarm rules: the sensor of each alarm that a threshold raises."""


@dataclass(frozen=True)
class Trial:
    k: int
    threshold_steps: int
    false_alarms: int | None
    """None in a flood of outliers."""
    caught: list[int]
    """The sensors that stand apart and raise an alarm, the furthest first."""
    rise_steps: int
    fall_steps: int
    """The smallest changes that make an outlier, for the median of the other sensors' readings."""


@dataclass(frozen=True)
class Tuning:
    channel: Channel
    thresholds_steps: list[int]
    outliers: dict[int, list[float]]
    """For each k, the mean number of outliers in a round at each threshold."""
    trials: list[Trial]
    suggestion: Trial
    odd: list[int]
    """The sensors that stand apart."""


def sample_rounds(site: Site, wanted: int, within: range | None = None) -> list[int]:
    """All the readings, or a day of endless ones; or else stretches spread evenly up to their end."""
    within = within or range(int(DAY_S / site.round_seconds) if site.endless else site.rounds)
    count = min(wanted, len(within), max(SAMPLE_READINGS // site.sensors, 1))
    stretch = np.arange(count) * max(count // STRETCH_ROUNDS, 1) // count + 1
    return [within[at] for at in np.arange(count) + (len(within) - count) * stretch // stretch[-1]]


def tune(site: Site, rounds: list[int], alarmed: Alarmed, sound: range | None = None) -> list[Tuning | None]:
    """By channel. None if it has no round with two readings, or none among the `sound` ones."""
    return [_Tuner(site, index, rounds, alarmed, sound).tuning() for index in range(len(site.channels))]


class _Tuner:
    def __init__(
        self, site: Site, channel: int, rounds: list[int], alarmed: Alarmed, sound: range | None
    ) -> None:
        self._site, self._channel, self._alarmed = site, site.channels[channel], alarmed
        self._sensors = np.flatnonzero(site.channel_of == channel)
        self._read = site.readings(self._sensors)
        # A round with no distance says nothing of any alarm.
        counts = {number: int(np.count_nonzero(~np.isnan(self._read(number)))) for number in rounds}
        self._rounds = [number for number in rounds if counts[number] > 1]
        self._sound = np.array([number in sound for number in self._rounds], bool) if sound else None
        """Which of those rounds are known to be sound."""
        self._most = max(
            (count for number, count in counts.items() if not sound or number in sound), default=0
        )
        glance = min(GLANCE_ROUNDS, len(self._rounds), max(GLANCE_READINGS // site.sensors, 1))
        self._glance = {
            self._rounds[place] for place in np.linspace(0, len(self._rounds) - 1, glance, dtype=int)
        }
        self._glance.add(max(rounds, key=counts.__getitem__))

    def tuning(self) -> Tuning | None:
        if self._most < 2:
            return None
        channel = self._channel
        k = max(each for each in KS if each <= usual_k(self._most))
        distance = self._distances(self._rounds, k)
        terms = self._site.alarms.on_rounds, channel.resolution, self._grain()
        if self._sound is None:
            odd, middle = _suggest(distance, *terms)
        else:
            odd, middle = _suggest_above_sound(distance, self._sound, *terms)
        scales = (0.25, 0.5, 0.7, 2)
        choices = {
            middle,
            *(_round_figure(middle * x / 1.15, middle * x * 1.15, channel.resolution) for x in scales),
        }
        own = set() if channel.threshold_steps is None else {channel.threshold_steps}
        trials = [
            self._trial(k, limit, distance, odd)
            for limit in sorted(choices | own if channel.k == k else choices)
        ]
        suggestion = next(trial for trial in trials if trial.threshold_steps == middle)
        if own and k != channel.k < self._most:
            trials.append(self._trial(channel.k, min(own), self._distances(self._rounds, channel.k), odd))
        thresholds, outliers = sorted(choices | own), {}
        for each in sorted({*KS, channel.k}):
            if each < self._most:
                distance = self._distances(sorted(self._glance), each)
                outliers[each] = [_mean_outliers(distance, limit) for limit in thresholds]
        return Tuning(channel, thresholds, outliers, trials, suggestion, self._sensors[odd].tolist())

    def _grain(self) -> float:
        """Multiples of a step or two say nothing. Nor do those of the gaps between values that many share."""
        steps = self._read(self._rounds[0])
        values, counts = np.unique(steps[~np.isnan(steps)], return_counts=True)
        gaps = np.diff(values[counts > 1])
        coarse = len(gaps) > max(2, len(values) / 2)
        return max(float(np.quantile(gaps, 0.5, method="lower")), 2) if coarse else 2

    def _distances(self, rounds: list[int], k: int) -> Distances:
        table = np.full((len(rounds), len(self._sensors)), np.nan, np.float32)
        for row, steps in zip(table, map(self._read, rounds), strict=True):
            if (present := ~np.isnan(steps)).sum() > k:
                row[present] = distances(steps[present], k)
        return table

    def _trial(self, k: int, limit: int, distance: Distances, odd: NDArray[np.int64]) -> Trial:
        flood, apart = _mean_outliers(distance, limit) > FLOOD, self._sensors[odd]
        followed = np.sort(odd) if flood else slice(None)
        alarms = np.array(self._alarmed(self._site, self._sensors[followed], distance[:, followed], limit))
        if flood:
            false_alarms = None
        elif self._sound is None:
            false_alarms = int(np.count_nonzero(~np.isin(alarms, apart)))
        else:
            false_alarms = len(self._alarmed(self._site, self._sensors, distance[self._sound], limit))
        return Trial(
            k, limit, false_alarms, apart[np.isin(apart, alarms)].tolist(), *self._changes(k, limit, odd)
        )

    def _changes(self, k: int, limit: int, odd: NDArray[np.int64]) -> tuple[int, int]:
        rng, changes = np.random.default_rng(0), []
        probes = min(PROBES, GLANCE_READINGS // len(self._sensors)) // len(self._glance) + 1
        for steps in map(self._read, sorted(self._glance)):
            ordered, usual = np.sort(steps[~np.isnan(steps)]), np.delete(steps, odd)
            if len(ordered) > k:
                for value in rng.permutation(usual[~np.isnan(usual)])[:probes]:
                    others = np.delete(ordered, ordered.searchsorted(value))
                    changes.append(
                        [least_rise(value, others, k, limit), least_rise(-value, -others[::-1], k, limit)]
                    )
        rise, fall = np.quantile(changes or [[0, 0]], 0.5, axis=0, method="higher")
        return int(rise), int(fall)


def least_rise(value: float, others: NDArray[np.float64], k: int, threshold: int) -> int:
    """The fewest steps up that make a reading an outlier among the sorted `others`."""
    # Each k neighbours in a row hide the values from `low` to `high`.
    low, high = others[k - 1 :] - threshold + 1, others[: len(others) - k + 1] + threshold - 1
    ahead = (low <= high) & (high >= value)
    free = np.append(value, high[ahead] + 1)
    return int(free[(free < np.append(low[ahead], np.inf)).argmax()] - value)


def _mean_outliers(distance: Distances, limit: int) -> float:
    return int(np.count_nonzero(distance >= limit)) / int(np.count_nonzero(~np.isnan(distance).all(axis=1)))


def heights(distance: Distances, on_rounds: int) -> NDArray[np.float64]:
    """By column; 0 where no threshold raises an alarm.

    An alarm's timer gains two for a round over the threshold, and loses one for a round under it. Row c of
    `reached` is the highest threshold at which the timer now stands at c or more.
    """
    full = 2 * min(on_rounds, LONGEST_DELAY_ROUNDS, len(distance))
    reached, height = np.zeros((full + 2, distance.shape[1]), np.float32), np.zeros(distance.shape[1])
    reached[0] = np.inf
    two_less = np.maximum(np.arange(full) - 1, 0)
    for row in distance:
        stepped = np.maximum(np.minimum(reached[two_less], row), reached[2:])
        np.copyto(reached[1:-1], stepped, where=~np.isnan(row))
        np.maximum(height, reached[full], out=height)
    return height


def _quartiles_at_ends(
    distance: Distances, on_rounds: int
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Each column's upper quartile in its first rounds with a reading, and lower quartile in its last."""
    stretch = max(min(STRETCH_ROUNDS, len(distance) // 20), on_rounds)
    ends = np.zeros((2, distance.shape[1]))
    for column, own in enumerate(distance.T):
        if len(own := own[~np.isnan(own)]) >= 2 * stretch:
            ends[:, column] = np.sort(own[:stretch])[-1 - stretch // 4], np.sort(own[-stretch:])[stretch // 4]
    return ends[0], ends[1]


def _suggest(
    distance: Distances, on_rounds: int, resolution: float, grain: float
) -> tuple[NDArray[np.int64], int]:
    """The columns that stand apart, the furthest first, and a threshold."""
    height = heights(distance, on_rounds)
    order = np.argsort(-height, kind="stable")[: max(np.count_nonzero(~np.isnan(distance).all(axis=0)), 1)]
    first, last = _quartiles_at_ends(distance, on_rounds)
    moved = last >= FENCE * np.maximum(first, grain)
    # However many have moved, they are not the healthy edge, unless they are most of the channel.
    steady = order[~moved[order]] if 2 * np.count_nonzero(moved) < len(order) else order
    depth = min(max(10, int(ODD_SHARE * len(steady))), max(len(steady) // 5, 1), len(steady) - 1)
    # A healthy tail falls by about half from any rank to twice that rank. A steeper fall ends the damage.
    ranked, counts = np.maximum(height[steady], grain), np.arange(depth, len(steady) // 5 + 1)
    counts = counts[(counts > 0) & (counts + depth < len(steady))]
    edge = ranked[depth + counts[ranked[counts - 1] >= FENCE * ranked[counts + depth]].max(initial=0)]

    def stands_apart(column: int) -> bool:
        since_out = distance[(distance[:, column] >= height[column] / 2).argmax() :, column]
        return bool(height[column] >= FAR_FENCE * edge or np.nanquantile(since_out, 0.25) >= FENCE * edge)

    is_odd = moved & (last >= LEFT_FENCE * edge)
    is_odd[[c for c in order if height[c] >= FENCE * edge and stands_apart(c)]] = True
    odd = order[is_odd[order]]
    others = max(np.delete(height, odd).max(initial=0), grain)
    low = HEADROOM * others
    high = 1.6 * low
    if len(above := height[odd][height[odd] > others + 1]):
        middle = max(math.sqrt(others * above.min()), others + 1)
        low, high = min(low, middle), min(high, max(above.min() / HEADROOM, middle))
    return odd, _round_figure(low, high, resolution)


def _suggest_above_sound(
    distance: Distances, sound: NDArray[np.bool_], on_rounds: int, resolution: float, grain: float
) -> tuple[NDArray[np.int64], int]:
    """The same, with a threshold that raises no alarm in the sound rounds. All that reach it stand apart."""
    low = HEADROOM * max(heights(distance[sound], on_rounds).max(), grain)
    threshold, height = _round_figure(low, 1.6 * low, resolution), heights(distance, on_rounds)
    order = np.argsort(-height, kind="stable")
    return order[height[order] >= threshold], threshold


def _round_figure(low_steps: float, high_steps: float, resolution: float) -> int:
    """The threshold in this range that has the fewest digits in the channel's unit."""
    for digits in range(-math.ceil(math.log10(high_steps * resolution)), 40):
        for grain in (10.0**-digits / resolution, 10.0**-digits / resolution / 2):
            steps = math.ceil(low_steps / grain) * grain
            if steps <= high_steps or grain <= 1:
                return max(math.ceil(round(steps, 6)), 1)
    raise AssertionError("no resolution is that fine")
