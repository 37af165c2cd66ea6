"""What each threshold would raise on a site's own readings, and settings to start from.

A sensor's *height* is the highest threshold at which it raises an alarm, so lone spikes play no part.
The height one percent of the way down is the scale of healthy sensors at the edge of a population. Those that
stay at several times that stand apart. So do those that began among the others and have left them for good.
Any alarm of another is taken as false. The suggested threshold is a round figure just above their heights.

Readings alone cannot tell slight damage that was there from the start from that edge. So the user may name
rounds that are known to be sound. Then only those set the threshold, and only alarms in them are false.

A longer delay lets lorries pass, and so lowers the heights. The shortest that gains nearly all is suggested.
"""

import math
from bisect import bisect_left
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.detect.distances import Table, distance_table, least_changes
from oddspan.detect.limits import LIMIT_NAMES, Limit, Limits
from oddspan.readings.units import differ
from oddspan.settings.schema import LEAST_PEERS, usual_k
from oddspan.site.alarming import passable
from oddspan.site.due import slow_stretches
from oddspan.site.history import History
from oddspan.site.model import Channel, Site
from oddspan.tuning.timers import alarms, heights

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
"""A larger record is sampled, as it would not fit in memory."""
STRETCH_ROUNDS: Final = 60
"""Alarms need rounds that follow each other, so a sample is made of stretches."""
GLANCE_ROUNDS: Final = 60
GLANCE_READINGS: Final = 5_000_000
"""What needs no following rounds is measured on at most this much of the sample."""
PROBES: Final = 200
"""The readings that are moved to find the change that is caught."""
FLOOD: Final = 200
"""With more outliers a round than this, alarms are not counted."""
DELAYS: Final = (3, 5, 10, 20, 30)
DELAY_SPELLS: Final = 20
"""A delay is tried only if the rounds hold it so many times."""
DELAY_GAIN: Final = 1.5
"""A longer delay must lower some channel's healthy heights by this factor."""
THERMOMETER_K: Final = 1
"""Baselines fit the readings that gave them better than any later ones. So a healthy sensor is taken to be
off by at least what so much heat would add: see journal/baselines.md."""
LIMIT_ROOM: Final = 2
"""A limit is so many times as far from the channel's median as sound readings would need to pass it."""
LIMIT_THRESHOLDS: Final = 4
"""And at least so many thresholds, as the query finds a single fault sooner, and also in a jam."""
LIMIT_DAYS: Final = 0.95
"""Less may lack the busiest hours."""
DAY_S: Final = 86_400


@dataclass(frozen=True)
class ThresholdTrial:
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
    trials: list[ThresholdTrial]
    suggestion: ThresholdTrial
    odd: list[int]
    """The sensors that stand apart."""


@dataclass(frozen=True)
class Advice:
    on_rounds: int
    thresholds_steps: dict[int, list[int | None]]
    """For each delay that was tried, the threshold that it would need in each channel."""
    tunings: list[Tuning | None]
    """By channel. None if it is `paired`, or if too few rounds that it goes by have two readings."""
    limits: list[Limits]
    """By channel. Empty if it has readings for less than a day."""
    days: list[float]
    """By channel, for how long it has readings in the rounds that it goes by."""
    played_days: float
    """For how long any channel has readings that were played, sound or not."""
    paired: list[bool]
    """By channel, whether it has too few sensors for a threshold, if only under one revision."""
    unlike: list[list[int]]
    """By channel, the rounds of the `revisions/` whose values are of another kind, and are left out."""


class _Suggestion(NamedTuple):
    odd: NDArray[np.int64]
    """The columns that stand apart, the furthest first."""
    healthy: float
    """The greatest height of the others."""
    threshold: int


def record_of(site: Site) -> range:
    """All the rounds that have readings, or a day of endless ones."""
    return range(int(DAY_S / site.round_seconds) if site.endless else site.rounds)


def sample_rounds(site: Site, wanted: int | None = None, within: range | None = None) -> list[int]:
    """All the rounds, or else stretches of them, the last of which reaches the end.

    The stretches lie at uneven distances, so that they keep step with no timetable.
    """
    within = within or record_of(site)
    count = min(wanted or len(within), len(within), max(SAMPLE_READINGS // site.sensors, 1))
    stretches = max(count // STRETCH_ROUNDS, 1)
    shares = (np.arange(stretches) + np.append(np.random.default_rng(0).random(stretches - 1), 1)) / stretches
    skipped = ((len(within) - count) * shares).astype(np.int64)
    return [within[at] for at in np.arange(count) + skipped[np.arange(count) * stretches // count]]


def slowest_pace(site: Site) -> float:
    """The longest time between a sensor's readings on either side, in rounds. A delay counts readings."""
    paces = ((side, max((pace for *_, pace in slow_stretches(side)), default=1)) for side in site.sides)
    return max(side.interval_s * pace for side, pace in paces) / site.interval_s


def delays_within(site: Site, rounds: int, longest_s: float) -> list[int]:
    """The site's own, and the usual ones that take no longer than that and that so many rounds can judge."""
    most = min(longest_s / site.interval_s, rounds / DELAY_SPELLS) / slowest_pace(site)
    return sorted({site.alarms.on_rounds, *(each for each in DELAYS if each <= most)})


def tune(site: Site, rounds: list[int], sound: range | None = None, longest_s: float = 0) -> Advice:
    """It tries the site's delay, and those of up to `longest_s`."""
    spells = History.played(site).spells(range(rounds[-1] + 1))
    is_sound = np.array([number in sound for number in rounds]) if sound else None
    governed = [
        each for each, _ in spells if each.files.packed["site.toml"] == site.files.packed["site.toml"]
    ]
    tuners = [
        _Tuner(site, index, *own, is_sound, {len(members_of([each], site.lanes[index])) for each in governed})
        for index, own in enumerate(_steps(site, spells, rounds))
    ]
    days = min((tuner.days for tuner in tuners if tuner.has_distances), default=0)
    delays = delays_within(site, round(days * DAY_S / site.interval_s), longest_s)
    tried = {delay: [tuner.suggestion(delay) for tuner in tuners] for delay in delays}
    healthy = np.array([[each.healthy for each in tried[delay] if each] for delay in delays])
    delay = delays[int((healthy < DELAY_GAIN * healthy[-1]).all(axis=1).argmax())]
    chosen = list(zip(tuners, tried[delay], strict=True))
    return Advice(
        delay,
        {each: [own.threshold if own else None for own in found] for each, found in tried.items()},
        [tuner.tuning(delay, own) if own else None for tuner, own in chosen],
        [tuner.limits(delay, own) for tuner, own in chosen],
        [tuner.days for tuner in tuners],
        max(tuner.played_days for tuner in tuners),
        [tuner.paired for tuner in tuners],
        [
            [numbers.start for revised, numbers in spells if numbers and _is_unlike(revised, site, index)]
            for index in range(len(tuners))
        ],
    )


def _is_unlike(revised: Site, site: Site, index: int) -> bool:
    """Whether it gives the channel another unit, or most of its sensors other baselines."""
    if revised is site or (lane := site.lanes[index]) not in revised.lanes:
        return False
    sensors = np.intersect1d(members_of([site], lane), members_of([revised], lane))
    rebased = int(np.count_nonzero(revised.subtracts_otherwise(site, sensors)))
    unit = revised.channels[list(revised.lanes).index(lane)].unit
    return 2 * rebased > len(sensors) or differ(unit, site.channels[index].unit)


def _steps(
    site: Site, spells: list[tuple[Site, range]], rounds: list[int]
) -> list[tuple[NDArray[np.int64], Table]]:
    """By channel: the sensors that it has under any revision, and their readings while they are in it.

    Single precision halves the time, and is exact for all but the widest converters.
    """
    sensors = [members_of([revised for revised, _ in spells], lane) for lane in site.lanes]
    tables: list[Table] = [np.full((len(rounds), len(each)), np.nan, np.float32) for each in sensors]
    for revised, numbers in spells:
        read = revised.readings(np.arange(revised.sensors))
        own = [
            members_of([] if _is_unlike(revised, site, index) else [revised], lane)
            for index, lane in enumerate(site.lanes)
        ]
        columns = [np.searchsorted(every, each) for every, each in zip(sensors, own, strict=True)]
        scales = [
            revised.resolutions(each) / channel.resolution
            for each, channel in zip(own, site.channels, strict=True)
        ]
        for row in range(bisect_left(rounds, numbers.start), bisect_left(rounds, numbers.stop)):
            read_now = read(rounds[row])
            for index, table in enumerate(tables):
                steps = np.rint(read_now[own[index]] * scales[index])
                if table.dtype == np.float32 and (np.abs(steps) > 2**23).any():
                    tables[index] = table.astype(np.float64)
                tables[index][row, columns[index]] = steps
    return list(zip(sensors, tables, strict=True))


def members_of(sites: Iterable[Site], lane: int) -> NDArray[np.int64]:
    """The sensors that a channel has under any of these revisions."""
    found = np.empty(0, np.int64)
    for site in sites:
        sensors = np.arange(site.sensors)
        found = np.union1d(found, sensors[site.measures(sensors) & (site.lanes_of(sensors) == lane)])
    return found


class _Tuner:
    """One channel. `sound` says which rows of `steps` are known to be so.

    `sizes` are its numbers of sensors, under each revision for which the suggestions would hold.
    """

    def __init__(
        self,
        site: Site,
        index: int,
        sensors: NDArray[np.int64],
        steps: Table,
        sound: NDArray[np.bool_] | None,
        sizes: set[int],
    ) -> None:
        self._site, self._index, self._channel, self._sensors = site, index, site.channels[index], sensors
        counts = np.count_nonzero(~np.isnan(steps), axis=1)
        self.days = days_read(site, sensors, (counts if sound is None else counts[sound]) > 0)
        self.played_days = days_read(site, sensors, counts > 0)
        self._most = int(counts.max(initial=0, where=True if sound is None else sound))
        # A round with no distance says nothing of any outlier.
        rows = slice(None) if (judged := counts >= min(self._most, 2)).all() else judged
        self._steps, self._sound = steps[rows], None if sound is None else sound[rows]
        glance = min(GLANCE_ROUNDS, len(self._steps), max(GLANCE_READINGS // site.sensors, 1))
        places = {*np.linspace(0, len(self._steps) - 1, glance, dtype=int), counts[rows].argmax()}
        self._glance = self._steps[sorted(places)]
        ks = [k for k in KS if k <= usual_k(self._most) and not any(k < size <= 2 * k for size in sizes)]
        self._k, self.paired = max(ks, default=1), not ks or max(sizes) < LEAST_PEERS
        too_short = self._sound is not None and np.count_nonzero(self._sound) < site.alarms.on_rounds
        self.has_distances = not (self._most < 2 or self.paired or too_short)

    @cached_property
    def _distance(self) -> Table:
        return distance_table(self._steps, self._k)

    @cached_property
    def _ends(self) -> NDArray[np.float64]:
        return _quartiles_at_ends(self._distance, self._site.alarms.on_rounds)

    @cached_property
    def _grain(self) -> float:
        """Multiples of a step or two say nothing. Nor do those of the gaps between values that many share."""
        steps = self._steps[0]
        values, counts = np.unique(steps[~np.isnan(steps)], return_counts=True)
        gaps = np.diff(values[counts > 1])
        coarse = len(gaps) > max(2, len(values) / 2)
        return max(float(np.quantile(gaps, 0.5, method="lower")), 2) if coarse else 2

    def _known_sound(self, table: Table) -> Table:
        return table if self._sound is None or self._sound.all() else table[self._sound]

    def suggestion(self, delay: int) -> _Suggestion | None:
        if not self.has_distances:
            return None
        distance, resolution = self._distance, self._channel.resolution
        height, least = heights(distance, delay), max(self._grain, _heat_error(self._site, self._index))
        if self._sound is None:
            return _suggest(distance, height, self._ends, resolution, self._grain, least)
        sound = self._known_sound(distance)
        healthy = max((height if sound is distance else heights(sound, delay)).max(), least)
        threshold = threshold_above(healthy, resolution)
        order = np.argsort(-height, kind="stable")
        return _Suggestion(order[height[order] >= threshold], healthy, threshold)

    def tuning(self, delay: int, suggestion: _Suggestion) -> Tuning:
        channel, k, (odd, _, middle) = self._channel, self._k, suggestion
        scales = (0.25, 0.5, 0.7, 2)
        choices = {
            middle,
            *(_round_figure(middle * x / 1.15, middle * x * 1.15, channel.resolution) for x in scales),
        }
        own = set() if channel.threshold_steps is None else {channel.threshold_steps}
        trials = self._trials(k, sorted(choices | own if channel.k == k else choices), delay, odd)
        suggested = next(trial for trial in trials if trial.threshold_steps == middle)
        if own and k != channel.k < self._most:
            trials += self._trials(channel.k, [*own], delay, odd)
        thresholds, outliers = sorted(choices | own), {}
        for each in sorted({*KS, channel.k}):
            if each < self._most:
                distance = distance_table(self._glance, each)
                outliers[each] = [_mean_outliers(distance, limit) for limit in thresholds]
        return Tuning(channel, thresholds, outliers, trials, suggested, self._sensors[odd].tolist())

    def _trials(self, k: int, limits: list[int], delay: int, odd: NDArray[np.int64]) -> list[ThresholdTrial]:
        distance = self._distance if k == self._k else distance_table(self._steps, k)
        floods = [_mean_outliers(distance, limit) > FLOOD for limit in limits]
        lowest = min(
            (limit for limit, flood in zip(limits, floods, strict=True) if not flood), default=np.inf
        )
        followed = np.union1d(odd, np.flatnonzero(np.count_nonzero(distance >= lowest, axis=0) >= delay))
        table, is_odd = distance[:, followed], np.isin(followed, odd)
        raised = alarms(table, limits, delay, self._site.alarms.off_rounds)
        if self._sound is None:
            false = raised[:, ~is_odd]
        else:
            false = alarms(table[self._sound], limits, delay, self._site.alarms.off_rounds)
        return [
            ThresholdTrial(
                k,
                limit,
                None if flood else int(wrong.sum()),
                self._sensors[odd[np.isin(odd, followed[own > 0])]].tolist(),
                *self._changes(k, limit, odd),
            )
            for limit, flood, wrong, own in zip(limits, floods, false, raised, strict=True)
        ]

    def _changes(self, k: int, limit: int, odd: NDArray[np.int64]) -> tuple[int, int]:
        rng, changes = np.random.default_rng(0), list[tuple[int, int]]()
        probes = min(PROBES, GLANCE_READINGS // len(self._sensors)) // len(self._glance) + 1
        for steps in self._glance.astype(np.float64):
            ordered, usual = np.sort(steps[~np.isnan(steps)]), np.delete(steps, odd)
            if len(ordered) > k:
                moved = rng.permutation(usual[~np.isnan(usual)])[:probes]
                changes += [least_changes(value, ordered, k, limit) for value in moved]
        rise, fall = np.quantile(changes or [(0, 0)], 0.5, axis=0, method="higher")
        return int(rise), int(fall)

    def limits(self, delay: int, suggestion: _Suggestion | None) -> Limits:
        steps = self._known_sound(self._steps)
        if suggestion and self._sound is None:
            steps = steps.take(np.delete(np.arange(steps.shape[1]), suggestion.odd), axis=1)
        some = steps[:: len(steps) // GLANCE_ROUNDS + 1]
        if self.days < LIMIT_DAYS or np.isnan(some).all():
            return ()
        centre, resolution, found = round(float(np.nanmedian(some))), self._channel.resolution, {}
        least = LIMIT_THRESHOLDS * (suggestion.threshold if suggestion else self._grain)
        off = steps - centre
        for sign, narrow, wide in (-1, "low", "low_low"), (1, "high", "high_high"):
            off *= -1  # Towards `sign`. A copy of a week's table would take half a second.
            height, peak = np.maximum(heights(off, delay), least / LIMIT_ROOM), np.fmax.reduce(off)
            gone = _gone(off, height, self._site.alarms.on_rounds) if self._sound is None else []
            lasting = LIMIT_ROOM * np.delete(height, gone).max()
            furthest = float(np.nanmax(np.delete(peak, gone), initial=lasting))
            for name, reach in (narrow, lasting), (wide, LIMIT_ROOM * furthest):
                grain = max(10.0 ** math.floor(math.log10(reach * resolution / 4)) / resolution, 1)
                found[name] = sign * round(math.ceil((sign * centre + reach) / grain) * grain)
        return passable(self._site, self._index, tuple(Limit(name, found[name]) for name in LIMIT_NAMES))


def _heat_error(site: Site, index: int) -> float:
    slopes = np.abs(site.per_kelvin(np.flatnonzero(site.channel_of == index)))
    return float(THERMOMETER_K * np.median(slopes) / site.channels[index].resolution) if len(slopes) else 0


def threshold_above(healthy_steps: float, resolution: float) -> int:
    return _round_figure(HEADROOM * healthy_steps, 1.6 * HEADROOM * healthy_steps, resolution)


def odd_and_healthy(site: Site, index: int, distance: Table, is_sound: bool) -> tuple[list[int], float]:
    """By the distances of a channel's medians: the columns that stand apart, and the others' height."""
    height, least = heights(distance, 1), max(2, _heat_error(site, index))
    if is_sound:
        return [], max(height.max(), least)
    found = _suggest(
        distance, height, _quartiles_at_ends(distance, 1), site.channels[index].resolution, 2, least
    )
    return found.odd.tolist(), found.healthy


def days_read(site: Site, sensors: NDArray[np.int64], read: NDArray[np.bool_]) -> float:
    """A round with readings stands for the time until the next, unless that is long enough for an alarm."""
    paces = (
        pace for start, stop, pace in slow_stretches(site) if ((start <= sensors) & (sensors < stop)).any()
    )
    pace = max(paces, default=1)
    waits = np.diff(np.flatnonzero(read), append=len(read))
    return float(
        np.where(waits <= pace * site.alarms.unreached_rounds, waits, pace).sum() * site.interval_s / DAY_S
    )


def _mean_outliers(distance: Table, limit: int) -> float:
    return int(np.count_nonzero(distance >= limit)) / int(np.count_nonzero(~np.isnan(distance).all(axis=1)))


def _quartiles_at_ends(distance: Table, on_rounds: int) -> NDArray[np.float64]:
    """Each column's upper quartile in its first rounds with a reading, and lower quartile in its last."""
    stretch = max(min(STRETCH_ROUNDS, len(distance) // 20), on_rounds)
    ends, whole = np.zeros((2, distance.shape[1])), np.count_nonzero(np.isnan(distance), axis=0) == 0

    def note(columns: NDArray[np.bool_] | int, first: Table, last: Table) -> None:
        ends[:, columns] = np.sort(first, axis=0)[-1 - stretch // 4], np.sort(last, axis=0)[stretch // 4]

    if len(distance) >= 2 * stretch:
        note(whole, distance[:stretch, whole], distance[-stretch:, whole])
        for column in np.flatnonzero(~whole).tolist():
            if len(own := distance[~np.isnan(distance[:, column]), column]) >= 2 * stretch:
                note(column, own[:stretch], own[-stretch:])
    return ends


def _gone(off: Table, height: NDArray[np.float64], on_rounds: int) -> list[int]:
    """The columns that have risen out of their channel for good. More than k that do so are no outliers."""
    first, last = _quartiles_at_ends(off, on_rounds)
    moved = last - first - np.median(last - first) > np.abs(last) / 2
    fence = LEFT_FENCE * height[~moved].max()
    return [
        column
        for column in np.flatnonzero(moved & (last >= fence)).tolist()
        if np.nanquantile(off[(off[:, column] >= fence).argmax() :, column], 0.25) >= fence
    ]


def edge_depth(sensors: int) -> int:
    """How far down their ranking the healthy edge lies."""
    return min(max(10, int(ODD_SHARE * sensors)), max(sensors // 5, 1), sensors - 1)


def _suggest(
    distance: Table,
    height: NDArray[np.float64],
    ends: NDArray[np.float64],
    resolution: float,
    grain: float,
    least: float,
) -> _Suggestion:
    order = np.argsort(-height, kind="stable")[: max(np.count_nonzero(~np.isnan(distance).all(axis=0)), 1)]
    first, last = ends
    moved = last >= FENCE * np.maximum(first, grain)
    # However many have moved, they are not the healthy edge, unless they are most of the channel.
    steady = order[~moved[order]] if 2 * np.count_nonzero(moved) < len(order) else order
    depth = edge_depth(len(steady))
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
    others = max(np.delete(height, odd).max(initial=0), least)
    low = HEADROOM * others
    high = 1.6 * low
    if len(above := height[odd][height[odd] > others + 1]):
        middle = max(math.sqrt(others * above.min()), others + 1)
        low, high = min(low, middle), min(high, max(above.min() / HEADROOM, middle))
    return _Suggestion(odd, others, _round_figure(low, high, resolution))


def _round_figure(low_steps: float, high_steps: float, resolution: float) -> int:
    """The threshold in this range that has the fewest digits in the channel's unit."""
    for digits in range(-math.ceil(math.log10(high_steps * resolution)), 40):
        for grain in (10.0**-digits / resolution, 10.0**-digits / resolution / 2):
            steps = math.ceil(low_steps / grain) * grain
            if steps <= high_steps or grain <= 1:
                return max(math.ceil(round(steps, 6)), 1)
    raise AssertionError("no resolution is that fine")
