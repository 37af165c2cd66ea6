"""What heat and loads have done to a whole channel, as nine *witnesses* that are spread over it tell.

A channel's *shift* is the median of their changes. Only the difference of two shifts has a meaning.
Neighbours can fail together, so only a mesh uses them, which watches them anyway. All figures are in the
channel's unit.

These classes are stored: add fields at the end, with defaults.
"""

from functools import lru_cache
from statistics import median
from typing import Final, NamedTuple

import numpy as np
from msgspec import Struct, field

from oddspan.site.due import slow_stretches
from oddspan.site.model import Site

WITNESSES: Final = 9
VALUES: Final = 9
"""A value is the median of so many readings, which takes the traffic out."""
_LEAST_WITNESSES: Final = 3
_STILL_S: Final = 1800
"""Heat moves a channel little in this time, so a shift or a witness's reading stands for as long."""
_USUAL_STEPS: Final = 32
_LEAP_STEPS: Final = 6
"""A leap is also so many times the mean of so many steps, or noise would leap under too low a threshold."""


class Testimony(Struct, array_like=True):
    """One witness's last reading."""

    instant: int
    value: float
    change: float


class Weather(NamedTuple):
    """What the witnesses show at one instant."""

    shift: float
    centre: float | None = None
    """The median of their values, once they have been heard."""
    heat: float = 0
    """The shift without its leaps, which are loads or failures."""


class Witnesses(Struct, omit_defaults=True):
    """Of one channel."""

    since: int
    """The instant at which it began anew. Only shifts that were found since then can be compared."""
    known: int
    """The last instant with a shift of its own."""
    last: Weather = Weather(0)
    origins: dict[int, float] = field(default_factory=dict)
    """By witness, its value at a shift of 0."""
    said: dict[int, Testimony] = field(default_factory=dict)
    scatters: list[tuple[float, float]] = field(default_factory=list)
    """At the last instants: how far a witness usually lay from the shift, and from the centre."""
    steps: int = 0
    usual_step: float = 0
    """How often the shift has been found anew, and by how much it usually changed."""

    def take(
        self, values: dict[int, float], instant: int, still: int, count: int, leap: float
    ) -> Weather | None:
        """`values` are of some of its `count` witnesses. None if too few have been heard for too long."""
        least = min(_LEAST_WITNESSES, count)
        if values and len(self.origins) < least and instant - self.known > still:
            self.since = self.known = instant
            self.origins, self.said = {}, {}
        said = {
            s: Testimony(instant, own, own - self.origins[s])
            for s, own in values.items()
            if s in self.origins
        }
        if len(said) < least:
            said = {s: each for s, each in self.said.items() if abs(instant - each.instant) <= still} | said
        if len(said) >= least:
            weather = self._weigh([*said.values()], instant, leap)
        elif abs(instant - self.known) <= still:
            weather = self.last
        else:
            return None
        for sensor, value in values.items():
            origin = self.origins.setdefault(sensor, value - weather.shift)
            if sensor not in self.said or instant >= self.said[sensor].instant:
                self.said[sensor] = Testimony(instant, value, value - origin)
        return weather

    def keep(self, rezeroed: dict[int, float]) -> None:
        """Only these stay witnesses, each with so much added to its zero."""
        self.origins = {s: own - rezeroed[s] for s, own in self.origins.items() if s in rezeroed}
        self.said = {s: own for s, own in self.said.items() if rezeroed.get(s) == 0}

    def _weigh(self, said: list[Testimony], instant: int, leap: float) -> Weather:
        changes, values = [each.change for each in said], [each.value for each in said]
        shift, centre = median(changes), median(values)
        step, leap = shift - self.last.shift, max(leap, _LEAP_STEPS * self.usual_step)
        weather = Weather(shift, centre, self.last.heat + (step if abs(step) < leap else 0))
        if (newest := max(each.instant for each in said)) >= self.known:
            self.known, self.last = newest, weather
        if newest == instant:
            scatter = _scatter(changes, weather.shift), _scatter(values, centre)
            self.scatters = [*self.scatters, scatter][-VALUES:]
            self.steps = min(self.steps + 1, _USUAL_STEPS)
            self.usual_step += (min(abs(step), leap) - self.usual_step) / self.steps
        return weather


def _scatter(figures: list[float], middle: float) -> float:
    return median(abs(each - middle) for each in figures)


@lru_cache(64)
def witnesses_of(site: Site, channel: int) -> list[int]:
    sensors = np.flatnonzero(site.channel_of == channel)
    sensors = sensors[site.measures(sensors)]
    places = (2 * np.arange(WITNESSES) + 1) * len(sensors) // (2 * WITNESSES)
    return [*sensors[np.unique(places)].tolist()] if len(sensors) else []


@lru_cache(64)
def still_rounds(site: Site, channel: int) -> int:
    """`_STILL_S`, or the longest wait for a reading of the channel."""
    paces = (pace for start, stop, pace in slow_stretches(site) if channel in site.channel_of[start:stop])
    return max([int(_STILL_S / site.round_seconds), 1, *paces])
