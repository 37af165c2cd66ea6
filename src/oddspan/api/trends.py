"""A sample of some sensors' saved values over time, read from the log."""

from bisect import bisect_right
from collections.abc import Iterable, Sequence
from functools import cache, lru_cache
from itertools import chain
from typing import Final, NamedTuple

import numpy as np

from oddspan.api import models
from oddspan.api.backend import Backend, Unavailable
from oddspan.api.downloads import Downloads
from oddspan.api.intervals import RoundTime, after_standstills
from oddspan.api.periods import NEVER_MS
from oddspan.api.readings import LATE_VERDICT, STAND_IN, SavedReadings
from oddspan.api.views import Views
from oddspan.log.record import RoundRecord
from oddspan.log.values import value_at
from oddspan.site.nearest import nearest

POINTS: Final = 240
"""The most rounds in a trend."""
_CACHED_POINTS: Final = 8 * POINTS
"""Enough for so many pages that each show another trend."""
_HISTOGRAMS: Final = 48
_LAST_WITHOUT_INTERVAL: Final = 3
"""The version of 0.2.0's rounds."""


class _Sampled(NamedTuple):
    revision: int
    saved: models.SensorValue


class Point(NamedTuple):
    round: int
    time_ms: int
    time: str
    revision: int
    version: int
    is_own: bool
    """Otherwise only late verdicts have it."""
    readings: dict[int, _Sampled]
    """Of some sensors."""


def sampled(rounds: range, most: int) -> range:
    """Evenly. They are multiples of the step, so a range that moves on keeps most of its samples."""
    step = max(1, -(-len(rounds) // most))
    return range(rounds.start + -rounds.start % step, rounds.stop, step)


def with_histograms(rounds: range) -> range:
    """Those whose histograms stand for all."""
    return sampled(rounds, _HISTOGRAMS)


def saved_entries(backend: Backend, rounds: range) -> Sequence[RoundRecord]:
    entries = backend.rounds(rounds.start, len(rounds))
    if rounds == range(1) and not entries and backend.status().fed:
        return [STAND_IN]
    if len(entries) < len(rounds):
        raise Unavailable("this station is copying its log again")
    return entries


class Trends:
    """For worker threads."""

    def __init__(self, backend: Backend, views: Views, downloads: Downloads, readings: SavedReadings) -> None:
        self._backend, self._views, self._downloads = backend, views, downloads
        self._readings = readings
        # An open page asks for nearly the same points after every round.
        self._points = lru_cache(_CACHED_POINTS)(self._read_points)

    def within(self, rounds: range, seconds: int) -> range:
        """Those that are less than so long before the last. Rounds need not be evenly spaced."""
        if not rounds:
            return rounds
        since_ms = self._views.time_ms(rounds[-1]) - 1000 * seconds
        return rounds[bisect_right(rounds, since_ms, key=self._views.time_ms) :]

    def trend(
        self, sensor: int, rounds: range, others: Iterable[int] = (), seconds: int | None = None
    ) -> models.Trend:
        """`others` follow its neighbours. No late reading is more than so many `seconds` before the end."""
        sites = self._backend.history().sites
        shown = self._points(rounds[-1], (), b"")[0].revision if rounds else -1
        site = next(each for each in sites[shown:] if sensor < each.sensors).last_with(sensor)
        views = self._views.of(site)
        others = (each for each in others if each < site.sensors)
        sensors = tuple(dict.fromkeys((sensor, *nearest(site, sensor), *others)))
        samples = sampled(rounds, POINTS)
        numbers = sorted({*samples, *rounds[-1:]})
        if is_fed := bool(sites[-1].is_fed([sensor])[0]):  # Its own rounds may be fewer than the mesh's.
            beside = self._readings.served_with(rounds)
            numbers = np.union1d(beside[:: len(beside) // POINTS + 1], beside[-1:]).tolist()
        since_ms = self._views.time_ms(rounds[-1]) - 1000 * seconds if rounds and seconds else -NEVER_MS
        late = self._sampled_late(numbers, since_ms)
        points = [point for number in numbers for point in self._points(number, sensors, late[number])]
        points = [point for point in points if point.readings or not is_fed]
        channel, series = views.channel_name(sensor), []

        @cache
        def settings(revision: int) -> models.ChannelInfo | None:
            """Of the sensor's channel then."""
            then = views.under(revision)
            name = then.channel_name(sensor) if sensor < sites[revision].sensors else channel
            return next((each for each in then.channels if each.name == name), None)

        # In another unit, a value would be drawn against the wrong axis.
        unit = {each.name: each.unit for each in site.channels}.get(channel)

        def on_axis(revision: int) -> models.ChannelInfo | None:
            return then if (then := settings(revision)) and then.unit == unit else None

        def drawn(reading: _Sampled | None) -> models.SensorValue | None:
            then = reading and on_axis(reading.revision)
            return reading.saved if reading and then and reading.saved.channel == then.name else None

        for number, place in zip(sensors, views.places(sensors), strict=True):
            own = [drawn(point.readings.get(number)) for point in points]
            values = [each.value if each else None for each in own]
            series.append(models.Series(place, values, [each.distance if each else None for each in own]))
        thresholds = [then.threshold if (then := on_axis(point.revision)) else None for point in points]
        numbers, times = [point.round for point in points], [point.time for point in points]
        resumed = self._after_standstills([point for point in points if point.is_own and not is_fed])
        return models.Trend(channel, samples.step, numbers, times, series, thresholds, resumed)

    def _sampled_late(self, numbers: list[int], since_ms: int) -> dict[int, bytes]:
        """By round, as the bytes of `LateVerdicts`. A backlog from before the first round is sampled too."""
        late = {number: self._readings.late_in(range(number, number + 1)) for number in numbers}
        late = {number: own[own["time_ms"] > since_ms] for number, own in late.items() if len(own)}
        times = {number: np.unique(own["time_ms"]) for number, own in late.items()}
        step, found = 1 + sum(len(own[1:]) for own in times.values()) // POINTS, dict.fromkeys(numbers, b"")
        for number, own in late.items():
            kept = np.append(times[number][::step], self._views.time_ms(number))
            found[number] = own[np.isin(own["time_ms"], kept)].tobytes()
        return found

    def _after_standstills(self, points: list[Point]) -> list[int]:
        round_times = [RoundTime(point.round, point.time_ms / 1000) for point in points]
        former = [point.round + 1 for point in points if point.version <= _LAST_WITHOUT_INTERVAL]
        saved = models.Intervals(max(former, default=0), self._downloads.saved(self._backend.site))
        return [points[at].round for at in after_standstills(round_times, self._views.site_info({}), saved)]

    def _read_points(self, number: int, sensors: Sequence[int], late: bytes) -> list[Point]:
        """One for the round, and more for these sensors' late readings of other times and second values."""
        entries = saved_entries(self._backend, range(number, number + 1))
        moments = self._readings.moments(entries, np.frombuffer(late, LATE_VERDICT))
        points: list[Point] = []
        for _, time_ms, verdict, values, is_late in chain.from_iterable(self._readings.brought(moments)):
            time = self._views.time_of(number, time_ms)
            blank = Point(number, time_ms, time, verdict.revision, verdict.version, not is_late, {})
            if not is_late:
                points.append(blank)
            for value in (
                value_at(values, at) for at in np.flatnonzero(np.isin(values[0], sensors)).tolist()
            ):
                sensor = value.sensor
                free = [each for each in points if each.time_ms == time_ms and sensor not in each.readings]
                if not free:
                    points += (free := [blank._replace(readings={})])
                saved = self._views.sensor_value(number, time_ms, verdict.revision, value)
                free[0].readings[sensor] = _Sampled(verdict.revision, saved)
        return points
