"""What is kept of each alarmed sensor's readings, so that `back.py` can tell whether it is back.

A *level* is a value with its zero added back, in its unit. Less its channel's shift, it is free of heat.

These classes are stored: add fields at the end, with defaults.
"""

from collections import defaultdict
from copy import copy
from math import isnan
from statistics import median
from typing import Final, NamedTuple

import numpy as np
from msgspec import Struct, field, structs
from numpy.typing import NDArray

from oddspan.alarms.events import Rise
from oddspan.alarms.marks import Course, ListedReading, Terms, outlier_terms
from oddspan.alarms.samples import SENSOR, VALUE, Table, find, scales_of, steps_under, under
from oddspan.alarms.stretches import is_among
from oddspan.alarms.witnesses import VALUES, Weather, Witnesses, still_rounds, witnesses_of
from oddspan.site.model import Site

FLOOD: Final = 10
"""So many alarms, or half of a channel, show that their threshold was too low once it has been raised."""
_USUAL_WEIGHT: Final = 2 / (VALUES + 1)
"""Gives a running mean the noise of so many values."""


class GravestPage(NamedTuple):
    instant: int
    value: float
    distance: float
    weather: Weather | None


class ValueTrace(Struct, omit_defaults=True, gc=False):
    """One sensor's, since its alarm rose. Its lists are replaced and never changed, so a copy can be read."""

    threshold: float
    """That of its rise."""
    terms: Terms
    revision: int
    """These two are of its last value."""
    start: int | None = None
    """The instant of its rise, unless another judge or an earlier release saw that."""
    since: int | None = None
    """`Witnesses.since`, as it was then."""
    page: GravestPage | None = None
    before: float | None = None
    """Its usual level before its rise, less the shift. Only a feed knows it."""
    first: list[tuple[float, float]] = []
    """Its first levels, each with the shift."""
    recent: list[tuple[float, Weather | None]] = []
    """Its last values."""
    taken: int = 0
    unlisted: int = 0
    """How many values it has had, and how many since it was last listed."""
    rested: float | None = None
    """Its level less the shift, as the median of its last full batch of values."""
    steepest: float = 0
    """The most that this has changed from one batch to the next."""
    read: int | None = None
    """The instant of the last value that it has taken."""
    is_flooded: bool = False
    is_excused: bool = False
    """It has paged for want of its twins."""

    @classmethod
    def of(cls, sensor: int, course: Course, site: Site) -> "ValueTrace":
        marks, terms = [each for each in course.listings if each.is_mark], outlier_terms(sensor, site)
        trace = cls((course.terms[marks[0].revision] if marks else terms).threshold, terms, site.revision)
        for mark in marks:
            trace.note_page(mark, course.terms[mark.revision], None)
        return trace

    def revise(self, terms: Terms, revision: int) -> None:
        if not terms.is_like(self.terms) or terms.zero != self.terms.zero:
            self.recent, self.unlisted = [], 0
        self.terms, self.revision = terms, revision

    def take(self, value: float, instant: int, weather: Weather | None, still: int) -> None:
        self.read, self.recent = instant, [*self.recent[1 - VALUES :], (value, weather)]
        self.taken, self.unlisted = self.taken + 1, self.unlisted + 1
        is_early = self.start is not None and len(self.first) < VALUES and instant - self.start <= still
        if is_early and weather:
            self.first = [*self.first, (value + self.terms.zero, weather.shift)]
        if not self.taken % VALUES and (level := self.level_of(self.recent)) is not None:
            self.rested, self.steepest = level, self.steepest_with(level)

    @property
    def risen(self) -> float:
        """Its level less the shift, just after its rise."""
        return median(level - shift for level, shift in self.first)

    def level_of(self, values: list[tuple[float, Weather | None]]) -> float | None:
        """Less the shift, if that is known."""
        levels = [value + self.terms.zero - weather.shift for value, weather in values if weather]
        return median(levels) if levels and self.first else None

    def steepest_with(self, level: float) -> float:
        return max(self.steepest, abs(level - (self.risen if self.rested is None else self.rested)))

    def note_page(self, mark: ListedReading, terms: Terms, weather: Weather | None) -> None:
        value, distance = mark.value * terms.resolution, mark.distance * terms.resolution
        if self.page is None or distance >= self.page.distance:
            self.page = GravestPage(mark.instant, value, distance, weather)


class Evidence(NamedTuple):
    trace: ValueTrace
    threshold: float | None
    """Today's."""
    is_witnessed: bool
    """The shifts of its `first` levels can be compared with today's."""
    still_rounds: int
    change_scatter: float | None = None
    value_scatter: float | None = None
    """As in `Witnesses.scatters`."""


class Moves(Struct, omit_defaults=True):
    traces: dict[int, ValueTrace] = field(default_factory=dict)
    witnesses: dict[int, Witnesses] = field(default_factory=dict)
    """By lane. A mesh hears them only while their channel has an alarm."""
    usual: bytearray | None = None
    """Behind a feed: by sensor, the running mean of its calm levels, less the shifts."""
    revision: int | None = None

    def take(
        self,
        values: Table,
        is_calm: NDArray[np.bool_] | None,
        alarmed: dict[int, Course],
        rises: list[Rise],
        site: Site,
        latest: Site,
        instant: int,
    ) -> None:
        """`is_calm` marks the values of sound sensors, if the verdict has every value."""
        if self.revision is not None and site.revision < self.revision:
            if latest.revision < self.revision:
                return
            then, site = site, under(latest, self.revision)  # Of a late verdict, what still means the same.
            present = steps_under(values, site, site)
            is_alike = np.isfinite(present) & (then.lanes_of(values[SENSOR]) == site.lanes_of(values[SENSOR]))
            values, is_calm = values[:, is_alike], None if is_calm is None else is_calm[is_alike]
            values[VALUE] = present[is_alike]
            rises = [each for each in rises if each.alarm.sensor in values[SENSOR]]
        if self.traces.keys() - alarmed.keys():
            self.traces = {sensor: own for sensor, own in self.traces.items() if sensor in alarmed}
        if is_calm is None and not (alarmed or self.usual):
            self.witnesses, self.revision = {}, None
            return
        alarmed = {sensor: own for sensor, own in alarmed.items() if is_among(sensor, site.measuring)}
        is_revised = site.revision != self.revision
        if is_revised and self.revision is not None:
            self._revise(under(site, self.revision), site)
        self.revision = site.revision
        if is_calm is not None or self.usual:
            self._widen(site)
        channels = dict(zip(alarmed, site.channel_of[[*alarmed]].tolist(), strict=True))
        weathers = self._weathers(values, channels, site, instant)
        for sensor in sorted(alarmed.keys() - self.traces.keys()):
            self.traces[sensor] = ValueTrace.of(sensor, alarmed[sensor], site)
        for rise in rises:
            if (sensor := rise.alarm.sensor) in alarmed:
                self._note_rise(rise, alarmed[sensor], weathers.get(channels[sensor]), site, instant)
        for sensor, steps in _steps_of(values, [*alarmed]):
            channel, trace = channels[sensor], self.traces[sensor]
            if trace.read is None or instant > trace.read:
                if trace.revision != site.revision:
                    trace.revise(outlier_terms(sensor, site), site.revision)
                value = steps * trace.terms.resolution
                trace.take(value, instant, weathers.get(channel), still_rounds(site, channel))
            elif trace.before is None and (weather := weathers.get(channel)):
                course, terms = alarmed[sensor], outlier_terms(sensor, site)
                if course.begins_after(instant) and terms.is_like(trace.terms):  # A late record from before.
                    trace.before = terms.level(steps) - weather.shift
        if is_calm is not None:
            self._follow_usual(values[:, is_calm], weathers, site)
        if is_revised:
            self._note_floods(channels, site)

    def note_listing(self, sensor: int) -> None:
        if trace := self.traces.get(sensor):
            trace.unlisted = 0

    def excuse(self, sensor: int, since: int) -> None:
        """Its pages from that instant on were only for want of its twins."""
        if (trace := self.traces.get(sensor)) and trace.page and trace.page.instant >= since:
            trace.page, trace.is_excused = None, True

    def evidence(self, sensor: int, course: Course, site: Site, latest: Site) -> Evidence:
        """`site` is under the revision of its last value. Another thread may read the result."""
        trace = self.traces.get(sensor) or ValueTrace.of(sensor, course, site)
        index = int(site.channel_of[sensor])
        today = latest if is_among(sensor, latest.measuring) else site
        channel = today.channels[today.channel_of[sensor]]
        threshold = channel.threshold_steps and channel.threshold_steps * channel.resolution
        own, still = self.witnesses.get(site.lanes[index]), still_rounds(site, index)
        is_witnessed = own and trace.start is not None and own.since == trace.since
        scatters = [median(each) for each in zip(*own.scatters, strict=True)] if own else []
        return Evidence(copy(trace), threshold, bool(is_witnessed), still, *scatters)

    def _weathers(
        self, values: Table, alarms: dict[int, int], site: Site, instant: int
    ) -> dict[int, Weather]:
        """By channel. `alarms` has each alarmed sensor's."""
        found, kept, alarmed = {}, {}, {*alarms.values()}
        for index, (channel, lane) in enumerate(zip(site.channels, site.lanes, strict=True)):
            if (index in alarmed or (self.usual and channel.threshold_steps)) and witnesses_of(site, index):
                own = kept[lane] = self.witnesses.get(lane) or Witnesses(instant, instant)
                sensors, since = witnesses_of(site, index), own.since
                heard = _steps_of(values, sensors)
                if are_near := not (self.usual or 2 * len(heard) > len(sensors)):  # As on a mesh.
                    saved = values[SENSOR][site.channel_of[values[SENSOR]] == index].tolist()
                    heard = _steps_of(values, [each for each in saved if each not in alarms])
                read = {sensor: steps * channel.resolution for sensor, steps in heard}
                leap = (channel.threshold_steps or 1) * channel.resolution
                if weather := own.take(read, instant, still_rounds(site, index), len(sensors), leap):
                    # Neighbours fail together, so their leaps excuse no move.
                    found[index] = weather._replace(shift=weather.heat) if are_near else weather
                if own.since != since and self.usual:
                    self._usual[: site.sensors][site.channel_of == index] = np.nan
        self.witnesses = kept
        return found

    def _note_rise(
        self, rise: Rise, course: Course, weather: Weather | None, site: Site, instant: int
    ) -> None:
        assert rise.reading
        sensor, value = rise.reading[:2]
        trace, still = self.traces[sensor], still_rounds(site, int(site.channel_of[sensor]))
        for mark in (each for each in course.listings if each.is_mark and each.value == value):
            # In long rounds, heat has had time since the reading that the page shows.
            own = mark if abs(instant - mark.instant) <= still else course.at(instant) or mark
            terms, then = course.terms[own.revision], weather if abs(instant - own.instant) <= still else None
            trace.note_page(structs.replace(own, distance=max(own.distance, mark.distance)), terms, then)
            if then and not rise.escalated:
                trace.start, trace.first = instant, [(terms.level(own.value), then.shift)]
                trace.before = self._usual_of(sensor)
                trace.since = self.witnesses[int(site.lanes_of([sensor])[0])].since

    def _note_floods(self, channels: dict[int, int], site: Site) -> None:
        """For good, so that a flood stays one while it is being reset."""
        lower = defaultdict[int, list[ValueTrace]](list)
        for sensor, channel in channels.items():
            if (trace := self.traces[sensor]).threshold < outlier_terms(sensor, site).threshold:
                lower[channel].append(trace)
        for channel, traces in lower.items():
            if len(traces) >= min(FLOOD, site.channel_sizes[site.channels[channel].name] / 2):
                for trace in traces:
                    trace.is_flooded = True

    def _revise(self, old: Site, new: Site) -> None:
        """What was known of a gauge does not hold for it under other terms, or in another channel."""
        known = [*self.traces, *(sensor for each in self.witnesses.values() for sensor in each.origins)]
        sensors = np.union1d(np.arange(len(self._usual)), known).astype(np.int64)
        sensors = sensors[old.measures(sensors) & new.measures(sensors)]
        alike = sensors[(old.gauging(sensors) == new.gauging(sensors)).all(axis=0)]
        is_like = (old.per_kelvin(sensors) == new.per_kelvin(sensors)) & (
            old.resolutions(sensors) == new.resolutions(sensors)
        )
        for channel, lane in enumerate(new.lanes):
            if own := self.witnesses.get(lane):
                kept = np.intersect1d(witnesses_of(new, channel), sensors[is_like]).astype(np.int64)
                own.keep(dict(zip(kept.tolist(), (new.zeros(kept) - old.zeros(kept)).tolist(), strict=True)))
        if self.usual:
            self._usual[np.setdiff1d(np.arange(len(self._usual)), alike)] = np.nan
        for sensor in sensors[old.lanes_of(sensors) != new.lanes_of(sensors)].tolist():
            if trace := self.traces.get(sensor):
                trace.start, trace.first = None, []

    @property
    def _usual(self) -> NDArray[np.float64]:
        return np.frombuffer(self.usual or bytearray(), "<f8")

    def _usual_of(self, sensor: int) -> float | None:
        return next((each for each in self._usual[sensor : sensor + 1].tolist() if not isnan(each)), None)

    def _widen(self, site: Site) -> None:
        if (lacking := site.sensors - len(self._usual)) > 0:
            self.usual = bytearray(np.append(self._usual, np.full(lacking, np.nan)).astype("<f8").tobytes())

    def _follow_usual(self, calm: Table, weathers: dict[int, Weather], site: Site) -> None:
        shifts, scales, sensors = np.full(len(site.channels), np.nan), scales_of(site), calm[SENSOR]
        shifts[[*weathers]] = [each.shift for each in weathers.values()]
        levels = calm[VALUE] * scales.resolution[sensors] + scales.zero[sensors]
        levels -= shifts[site.channel_of[sensors]]
        old = self._usual[sensors]
        new = np.where(np.isnan(old), levels, old + _USUAL_WEIGHT * (levels - old))
        self._usual[sensors] = np.where(np.isnan(levels), old, new)


def _steps_of(values: Table, sensors: list[int]) -> list[list[int]]:
    """Each of these sensors that has a value, with that."""
    columns, is_there = find(values, np.array(sensors, np.int64))
    return [*values[:, columns[is_there]][[SENSOR, VALUE]].T.tolist()]
