"""How far sensors are beyond their limits, and when one that is in alarm has become much worse.

A sensor's *overshoot* is how far it lies beyond its channel's narrowest limit on that side. It is much worse
once that has doubled, and has grown by the channel's *margin*: half the way from `low` to `high` or, with
only one of them, half the way from that to zero. This takes `on_rounds`, or one round beyond `low_low` or
`high_high`.

The reading that made it due may have been a spike. So it must pass the count of `tracks.py`, or give way to
a later one, which must pass it too. Growth from that one always takes `on_rounds`, so like spikes page once.
"""

from collections.abc import Iterable
from functools import partial
from typing import Final

import numpy as np
from msgspec import Struct, field

from oddspan.alarms.chronology import Placement
from oddspan.alarms.events import StoredSample
from oddspan.alarms.severity import LEAST_GROWTH
from oddspan.alarms.stretches import (
    common,
    is_among,
    joined,
    marked,
    overlay,
    put_in,
    sensors_of,
    take_out,
    union,
    value_at,
    without,
)
from oddspan.alarms.tracks import ABSENCES_TO_FORGET, GRAVE, PRESENT, Delays, Presence, Tracks
from oddspan.detect.limits import LimitName
from oddspan.log.decision import Decision, Ranges, members, ranges
from oddspan.site.model import Channel, Site

WIDER_THAN: Final[dict[LimitName, LimitName]] = {"low": "low_low", "high": "high_high"}
WIDER: Final = frozenset(WIDER_THAN.values())
ByLimit = dict[LimitName, Ranges]
Shown = tuple[int, StoredSample]
Values = list[tuple[int, int, int]]


class Plateau(Struct, array_like=True):
    """Where a sensor has come to lie since it was last due."""

    since: int
    value: int
    floor: int | None = None
    """The nearest of the readings whose count made it due. So much has lasted already."""
    score: int = ABSENCES_TO_FORGET
    worse: int | None = None
    """The nearest of those that count towards its next rise."""

    def follow(self, value: int, channel: Channel, on_rounds: int) -> None:
        if self.score < ABSENCES_TO_FORGET * on_rounds:
            if self.floor is not None:
                value = max(value, self.floor, key=partial(_overshoot, channel=channel))
            self.score += -1 if _is_much_worse(self.value, value, channel) else ABSENCES_TO_FORGET
            if not self.score:
                self.value, self.score = value, ABSENCES_TO_FORGET


class Overshoots(Struct, omit_defaults=True):
    """Its values are under the `latest` revision, and a verdict's are under `site`."""

    shown: Values = field(default_factory=list)
    """The values from which sensors in alarm grow. Where none came, the furthest that it can have been."""
    tracks: Tracks = field(default_factory=Tracks)
    unread: Ranges = field(default_factory=list)
    """Those whose values did not come. Their first may lie nearer."""
    plateaus: dict[int, Plateau] = field(default_factory=dict)

    def take(
        self,
        new: ByLimit,
        alarmed: Ranges,
        values: dict[int, StoredSample],
        site: Site,
        latest: Site,
        at: Placement,
    ) -> Ranges:
        """Returns those that have become much worse. One that has shown no value grows from its first."""
        beyond, wider = common(union(*new.values()), alarmed), union(*(new.get(limit, []) for limit in WIDER))
        present, shown_then = [], _converted(self.shown, latest, site)
        for sensor in sorted(each for each in values if is_among(each, beyond)):
            channel = site.channels[site.channel_of[sensor]]
            value, shown = values[sensor].value, value_at(sensor, shown_then)
            size = max(_overshoot(value if shown is None else shown, channel), 0)
            if shown is None or (is_among(sensor, self.unread) and _overshoot(value, channel) < size):
                put_in(self.shown, _converted([(sensor, sensor + 1, value)], site, latest))
                continue
            is_worse = _is_much_worse(value, shown, channel)
            if is_worse and is_among(sensor, wider):
                present.append((sensor, sensor + 1, Presence(GRAVE)))
                if sensor in self.plateaus:
                    self.plateaus[sensor].worse = None
            elif self._leaves_plateau(sensor, value, site, latest, at) or is_worse:
                present.append((sensor, sensor + 1, Presence(PRESENT)))
        self.unread = without(self.unread, ranges(values)) if self.unread else []
        self.tracks.take(present, ranges(each[0] for each in present), at, rule := _delays(site))
        self.tracks.tell(worse := sensors_of(self.tracks.due()))
        self.tracks.untell(worse)  # Each growth is counted from nothing.
        self.tracks.rest(at, rule)
        return worse

    def _leaves_plateau(self, sensor: int, read: int, site: Site, latest: Site, at: Placement) -> bool:
        own, value = self.plateaus.get(sensor), _converted_one(sensor, read, site, latest)
        if own is None or value is None or at.instant <= own.since:
            return False
        own.follow(value, channel := latest.channels[latest.channel_of[sensor]], site.alarms.on_rounds)
        if is_worse := _is_much_worse(value, own.value, channel):
            own.worse = _nearest(channel, value, own.worse)
        return is_worse

    def rebase(
        self,
        due: Ranges,
        told: Ranges,
        decision: Decision,
        values: dict[int, StoredSample],
        site: Site,
        latest: Site,
        instant: int,
    ) -> None:
        """They grow from this verdict on. Only those whose newest reading is `told` may begin further out."""
        for channel, verdict in zip(site.channels, decision.channels, strict=False):
            found: Values = []
            for breach in sorted(
                (each for each in verdict.beyond if each.furthest), key=lambda each: each.limit in WIDER
            ):
                put_in(found, marked(common(breach.sensors, due), breach.furthest[-1][1]))
            put_in(found, [(s, s + 1, values[s].value) for s in values if value_at(s, found) is not None])
            self.unread = union(self.unread, without(sensors_of(found), ranges(values)))
            olds = overlay(
                _converted(take_out(self.shown, sensors_of(found)), latest, site), marked(told, True)
            )
            kept = ((a, b, old) for a, b, old, is_told in olds if old is not None and not is_told)
            for start, stop, new, old in overlay(found, [*kept]):
                put_in(self.shown, _converted([(start, stop, _nearest(channel, new, old))], site, latest))
        for sensor in members(common(due, ranges({*values, *self.plateaus}))):
            own, value = self.plateaus.get(sensor), value_at(sensor, self.shown)
            if value is not None and (own is None or is_among(sensor, told)):
                self.plateaus[sensor] = Plateau(instant, value, own.worse if own else None)

    def revise(self, old: Site, new: Site) -> None:
        self.shown = _converted(self.shown, old, new)
        plateaus, self.plateaus = self.plateaus, {}
        for sensor, own in plateaus.items():
            if (value := _converted_one(sensor, own.value, old, new)) is not None:
                floor, worse = (_converted_one(sensor, each, old, new) for each in (own.floor, own.worse))
                self.plateaus[sensor] = Plateau(own.since, value, floor, own.score, worse)

    def drop(self, sensors: Ranges) -> None:
        take_out(self.shown, sensors)
        self.tracks.drop(sensors)
        self.plateaus = {each: own for each, own in self.plateaus.items() if not is_among(each, sensors)}


def by_gravity(readings: Iterable[Shown | None], site: Site) -> list[Shown]:
    """Those beyond a wider limit first, and then the furthest. Of equals, the first stays the first."""

    def gravity(reading: Shown) -> tuple[bool, int]:
        channel, value = site.channels[site.channel_of[reading[0]]], reading[1].value
        is_wider = any(each.name in WIDER and each.overshoot(value) > 0 for each in channel.limits)
        return is_wider, _overshoot(value, channel)

    return sorted((each for each in readings if each and each[0] < site.sensors), key=gravity, reverse=True)


def gravest(readings: Iterable[Shown | None], site: Site) -> Shown | None:
    return next(iter(by_gravity(readings, site)), None)


def _converted(shown: Values, old: Site, new: Site) -> Values:
    """What a revision does to a value is no growth. Between two units the limits stand for each other."""
    if old.revision == new.revision:
        return shown
    sensors = np.fromiter(members(common(sensors_of(shown), common(old.measuring, new.measuring))), np.int64)
    if not len(sensors):
        return []
    raw = np.array([value_at(each, shown) for each in sensors.tolist()]) * old.resolutions(sensors)
    values = np.rint((raw + old.zeros(sensors) - new.zeros(sensors)) / new.resolutions(sensors))
    found = []
    for sensor, value in zip(sensors.tolist(), values.astype(int).tolist(), strict=True):
        before, now = (site.channels[site.channel_of[sensor]] for site in (old, new))
        if not (before.limits and now.limits):
            continue
        beyond = ((value_at(sensor, shown) or 0) - before.limits[0].steps) * _margin(now) // _margin(before)
        found.append((sensor, sensor + 1, value if now.unit == before.unit else now.limits[0].steps + beyond))
    return joined(found)


def _converted_one(sensor: int, value: int | None, old: Site, new: Site) -> int | None:
    return None if value is None else value_at(sensor, _converted([(sensor, sensor + 1, value)], old, new))


def _nearest(channel: Channel, *values: int | None) -> int:
    return min((each for each in values if each is not None), key=partial(_overshoot, channel=channel))


def _is_much_worse(value: int, before: int, channel: Channel) -> bool:
    size = max(_overshoot(before, channel), 0)
    return _overshoot(value, channel) - size >= max(size, _margin(channel))


def _overshoot(value: int, channel: Channel) -> int:
    return max((limit.overshoot(value) for limit in channel.limits), default=0)


def _margin(channel: Channel) -> int:
    lows, highs = ([each.steps for each in channel.limits if each.sign == sign] for sign in (-1, 1))
    return max(abs(min(highs, default=0) - max(lows, default=0)) // 2, LEAST_GROWTH)


def _delays(site: Site) -> Delays:
    return Delays(site.alarms.on_rounds, site.alarms.off_rounds, "read", "read")
