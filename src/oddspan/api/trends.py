"""A sensor's saved values over time, read from the log."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import lru_cache
from typing import Final

from oddspan.api import models
from oddspan.api.backend import Backend, Unavailable
from oddspan.api.views import Views
from oddspan.log.decision import Decision
from oddspan.log.record import Entry
from oddspan.site.nearest import nearest

POINTS: Final = 240
"""The most in a trend."""
MOST_READ_ROUNDS: Final = 10_000
"""A page that has any values ends once so many rounds have been read for it."""
_CACHED_POINTS: Final = 64 * POINTS

Point = tuple[str, list[models.SensorValue | None]]
"""A round's time, and the value of each of some sensors."""


def sampled(rounds: range, most: int) -> range:
    """Evenly. They are multiples of the step, so a range that moves on keeps most of its samples."""
    step = max(1, -(-len(rounds) // most))
    return range(rounds.start + -rounds.start % step, rounds.stop, step)


class Trends:
    """For worker threads."""

    def __init__(self, backend: Backend, views: Views) -> None:
        self._backend, self._views = backend, views
        # An open page asks for nearly the same points after every round.
        self._point: Callable[[int, tuple[int, ...]], Point] = lru_cache(_CACHED_POINTS)(self._read_point)

    def values(self, sensor: int, stretches: Iterable[range], limit: int) -> list[models.SensorValue]:
        """The first `limit` within these rounds."""
        found: list[models.SensorValue] = []
        for read, entry in enumerate(self._entries(stretches)):
            if len(found) == limit or (found and read >= MOST_READ_ROUNDS):
                break
            found += filter(None, self._views.sensor_values(Decision.decode(entry.body, False), [sensor]))
        return found

    def trend(self, sensor: int, rounds: range) -> models.Trend:
        site = self._backend.history().site.last_with(sensor)
        views = self._views.of(site)
        sensors, samples = (sensor, *nearest(site, sensor)), sampled(rounds, POINTS)
        numbers = sorted({*samples, *rounds[-1:]})
        points = [self._point(number, sensors) for number in numbers]
        channel, series = views.channel_name(sensor), []
        for column, place in enumerate(views.places(sensors)):
            # Under another channel it measured something else.
            own = [each if (each := row[column]) and each.channel == channel else None for _, row in points]
            values = [each.value if each else None for each in own]
            series.append(models.Series(place, values, [each.distance if each else None for each in own]))
        return models.Trend(channel, samples.step, numbers, [time for time, _ in points], series)

    def _read_point(self, number: int, sensors: Sequence[int]) -> Point:
        (entry,) = self._entries([range(number, number + 1)])
        return self._views.time(number), self._views.sensor_values(
            Decision.decode(entry.body, False), sensors
        )

    def _entries(self, stretches: Iterable[range]) -> Iterator[Entry]:
        for stretch in stretches:
            entries = self._backend.rounds(stretch.start, len(stretch))
            if len(entries) < len(stretch):
                raise Unavailable("this station is copying its log again")
            yield from entries
