"""How far sensors are beyond their limits, and when one that is in alarm has become much worse.

A sensor's *overshoot* is how far it lies beyond its channel's narrowest limit on that side. It is much worse
once that has doubled, and has grown by the channel's *margin*: half the way from `low` to `high` or, with
only one of them, half the way from that to zero. This takes `on_rounds`, or one round beyond `low_low` or
`high_high`.
"""

from collections.abc import Iterable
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
    put_in,
    take_out,
    union,
    value_at,
    without,
)
from oddspan.alarms.tracks import GRAVE, PRESENT, Delays, Presence, Tracks
from oddspan.detect.limits import LimitName
from oddspan.log.decision import Decision, Ranges, ranges
from oddspan.site.model import Channel, Site, ranges_of

WIDER_THAN: Final[dict[LimitName, LimitName]] = {"low": "low_low", "high": "high_high"}
WIDER: Final = frozenset(WIDER_THAN.values())
ByLimit = dict[LimitName, Ranges]
Shown = tuple[int, StoredSample]


class Overshoots(Struct, omit_defaults=True):
    sizes: list[tuple[int, int, int]] = field(default_factory=list)
    """Of the sensors in alarm, as they were last due. Without a value, the most that it can have been."""
    tracks: Tracks = field(default_factory=Tracks)

    def take(
        self, new: ByLimit, alarmed: Ranges, values: dict[int, StoredSample], site: Site, at: Placement
    ) -> Ranges:
        """Returns those that have become much worse. One without a size takes that of its first value."""
        beyond, wider = common(union(*new.values()), alarmed), union(*(new.get(limit, []) for limit in WIDER))
        present = []
        for sensor in sorted(each for each in values if is_among(each, beyond)):
            channel = site.channels[site.channel_of[sensor]]
            over, size = _overshoot(values[sensor].value, channel), value_at(sensor, self.sizes)
            if size is None:
                put_in(self.sizes, [(sensor, sensor + 1, over)])
            elif over - size >= max(size, _margin(channel)):
                present.append((sensor, sensor + 1, Presence(GRAVE if is_among(sensor, wider) else PRESENT)))
        self.tracks.take(present, ranges(each[0] for each in present), at, rule := _delays(site))
        self.tracks.tell(worse := union([each[:2] for each in self.tracks.due()]))
        self.tracks.rest(at, rule)
        return worse

    def rebase(
        self, sensors: Ranges, decision: Decision, values: dict[int, StoredSample], fresh: Ranges, site: Site
    ) -> None:
        """They are due. An older reading never makes a size larger, as that could hide growth."""
        old = take_out(self.sizes, sensors)
        put_in(self.sizes, old)
        sizes: list[tuple[int, int, int]] = []
        for channel, verdict in zip(site.channels, decision.channels, strict=False):
            for breach in (each for each in verdict.beyond if each.furthest):
                least = _overshoot(breach.furthest[-1][1], channel)
                unsized = without(
                    common(breach.sensors, sensors), union([each[:2] for each in sizes if each[2] <= least])
                )
                put_in(sizes, marked(unsized, least))
        own = (each for each in sorted(values) if value_at(each, sizes) is not None)
        put_in(
            sizes, [(s, s + 1, _overshoot(values[s].value, site.channels[site.channel_of[s]])) for s in own]
        )
        take_out(sizes, without(union([each[:2] for each in old]), fresh))
        put_in(self.sizes, joined(sizes))
        self.tracks.untell(common(sensors, fresh))

    def revise(self, old: Site, new: Site) -> None:
        """What a revision does to an overshoot is no growth."""
        if sized := union([each[:2] for each in self.sizes]):
            sensors = np.arange(old.sensors)
            differ = np.array([[a.limits != b.limits for b in new.channels] for a in old.channels])
            is_moved = differ[old.channel_of[sensors], new.channel_of[sensors]]
            is_moved |= (old.gauging(sensors) != new.gauging(sensors)).any(axis=0)
            self.drop(common(sized, ranges_of(is_moved)))

    def drop(self, sensors: Ranges) -> None:
        take_out(self.sizes, sensors)
        self.tracks.drop(sensors)


def by_gravity(readings: Iterable[Shown | None], site: Site) -> list[Shown]:
    """Those beyond a wider limit first, and then the furthest. Of equals, the first stays the first."""

    def gravity(reading: Shown) -> tuple[bool, int]:
        channel, value = site.channels[site.channel_of[reading[0]]], reading[1].value
        is_wider = any(each.name in WIDER and each.overshoot(value) > 0 for each in channel.limits)
        return is_wider, _overshoot(value, channel)

    return sorted((each for each in readings if each and each[0] < site.sensors), key=gravity, reverse=True)


def gravest(readings: Iterable[Shown | None], site: Site) -> Shown | None:
    return next(iter(by_gravity(readings, site)), None)


def _overshoot(value: int, channel: Channel) -> int:
    return max((limit.overshoot(value) for limit in channel.limits), default=0)


def _margin(channel: Channel) -> int:
    lows, highs = ([each.steps for each in channel.limits if each.sign == sign] for sign in (-1, 1))
    return max(abs(min(highs, default=0) - max(lows, default=0)) // 2, LEAST_GROWTH)


def _delays(site: Site) -> Delays:
    return Delays(site.alarms.on_rounds, site.alarms.off_rounds, "read", "read")
