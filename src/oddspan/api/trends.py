"""A sample of some sensors' saved values over time, read from the log."""

from bisect import bisect_right
from collections.abc import Callable, Iterable, Sequence
from functools import cache, lru_cache
from typing import Final, NamedTuple

from oddspan.api import models
from oddspan.api.backend import Backend, Unavailable
from oddspan.api.downloads import Downloads
from oddspan.api.intervals import RoundTime, after_standstills, seconds
from oddspan.api.views import Views
from oddspan.log.decision import Decision
from oddspan.log.record import RoundRecord
from oddspan.site.nearest import nearest

POINTS: Final = 240
"""The most in a trend."""
_CACHED_POINTS: Final = 8 * POINTS
"""Enough for so many pages that each show another trend."""
_HISTOGRAMS: Final = 48
_LAST_WITHOUT_INTERVAL: Final = 3
"""The version of 0.2.0's rounds."""


class Point(NamedTuple):
    time: str
    revision: int
    version: int
    values: list[models.SensorValue | None]
    """Of each of some sensors."""


def sampled(rounds: range, most: int) -> range:
    """Evenly. They are multiples of the step, so a range that moves on keeps most of its samples."""
    step = max(1, -(-len(rounds) // most))
    return range(rounds.start + -rounds.start % step, rounds.stop, step)


def with_histograms(rounds: range) -> range:
    """Those whose histograms stand for all."""
    return sampled(rounds, _HISTOGRAMS)


def saved_entries(backend: Backend, rounds: range) -> Sequence[RoundRecord]:
    entries = backend.rounds(rounds.start, len(rounds))
    if len(entries) < len(rounds):
        raise Unavailable("this station is copying its log again")
    return entries


class Trends:
    """For worker threads."""

    def __init__(self, backend: Backend, views: Views, downloads: Downloads) -> None:
        self._backend, self._views, self._downloads = backend, views, downloads
        # An open page asks for nearly the same points after every round.
        self._point: Callable[[int, tuple[int, ...]], Point] = lru_cache(_CACHED_POINTS)(self._read_point)

    def within(self, rounds: range, seconds: int) -> range:
        """Those that are less than so long before the last. Rounds need not be evenly spaced."""
        if not rounds:
            return rounds
        since_ms = self._views.time_ms(rounds[-1]) - 1000 * seconds
        return rounds[bisect_right(rounds, since_ms, key=self._views.time_ms) :]

    def trend(self, sensor: int, rounds: range, others: Iterable[int] = ()) -> models.Trend:
        """`others` follow its neighbours."""
        sites = self._backend.history().sites
        shown = self._point(rounds[-1], ()).revision if rounds else -1
        site = next(each for each in sites[shown:] if sensor < each.sensors).last_with(sensor)
        views = self._views.of(site)
        others = (each for each in others if each < site.sensors)
        sensors = tuple(dict.fromkeys((sensor, *nearest(site, sensor), *others)))
        samples = sampled(rounds, POINTS)
        numbers = sorted({*samples, *rounds[-1:]})
        points = [self._point(number, sensors) for number in numbers]
        channel, series = views.channel_name(sensor), []

        @cache
        def settings(revision: int) -> models.ChannelInfo | None:
            """Of the sensor's channel then."""
            then = views.under(revision)
            name = then.channel_name(sensor) if sensor < sites[revision].sensors else channel
            return next((each for each in then.channels if each.name == name), None)

        # In another unit, a value would be drawn against the wrong axis.
        unit = {each.name: each.unit for each in site.channels}.get(channel)
        channels = [
            then if (then := settings(each.revision)) and then.unit == unit else None for each in points
        ]
        for column, place in enumerate(views.places(sensors)):
            own = [
                each if then and (each := point.values[column]) and each.channel == then.name else None
                for point, then in zip(points, channels, strict=True)
            ]
            values = [each.value if each else None for each in own]
            series.append(models.Series(place, values, [each.distance if each else None for each in own]))
        thresholds = [then.threshold if then else None for then in channels]
        times, resumed = [point.time for point in points], self._after_standstills(numbers, points)
        return models.Trend(channel, samples.step, numbers, times, series, thresholds, resumed)

    def _after_standstills(self, numbers: list[int], points: list[Point]) -> list[int]:
        numbered = list(zip(numbers, points, strict=True))
        round_times = [RoundTime(number, seconds(point.time)) for number, point in numbered]
        former = [number + 1 for number, point in numbered if point.version <= _LAST_WITHOUT_INTERVAL]
        saved = models.Intervals(max(former, default=0), self._downloads.saved(self._backend.site))
        return [numbers[place] for place in after_standstills(round_times, self._views.site_info({}), saved)]

    def _read_point(self, number: int, sensors: Sequence[int]) -> Point:
        (entry,) = saved_entries(self._backend, range(number, number + 1))
        decision = Decision.decode(entry.body, False)
        return Point(
            self._views.time(number),
            decision.revision,
            decision.version,
            self._views.sensor_values(decision, sensors),
        )
