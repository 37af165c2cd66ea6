"""What a revision of the site does to the alarms that are active when it takes effect.

They carry over, with their acknowledgements and shelves. Only a retired sensor leaves its alarms at once. An
outlier whose terms have eased goes on by the usual delays, but is *in doubt* until a round has confirmed it
under the new terms. If it clears before that without having moved, the event names the revision. The same
goes for a low battery whose capacity has been raised. `outliers.py` says which doubts can end an alarm.
"""

import math
from collections import Counter
from collections.abc import Iterator
from functools import cache, cached_property
from typing import Final, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.legacy.severity import LegacyCourse
from oddspan.log.decision import Ranges, members
from oddspan.site.model import Channel, Site, ranges_of

SETTLING_ROUNDS: Final = 10
"""A revision has reached the sensors by then, so an outlier need no longer be `certain` to be confirmed."""
LETTER_ROUNDS: Final = 3
"""Sensors are taken to await their letters until none has had one for so many rounds."""

Cause = Literal[
    "retired", "some_retired", "channel", "zero", "threshold", "k", "resolution", "peers", "capacity"
]
OWN_CAUSES: Final[tuple[Cause, ...]] = "channel", "zero"
_CLOSE: Final = 1e-9
_UNCONFIRMED: Final = "no longer an outlier since revision {} changed"
_WORDS: Final[dict[Cause, str]] = {
    "retired": "retired by revision {}",
    "some_retired": "revision {} retired some of its sensors, and the rest have recovered",
    "channel": f"{_UNCONFIRMED} its channel",
    "zero": f"{_UNCONFIRMED} its zero",
    "threshold": f"{_UNCONFIRMED} the threshold",
    "resolution": f"{_UNCONFIRMED} the resolution",
    "k": f"{_UNCONFIRMED} k",
    "peers": f"{_UNCONFIRMED} other sensors of its channel",
    "capacity": "no longer low since revision {} raised the batteries' capacity",
}


class LegacyEnding(NamedTuple):
    """Why an alarm would end, if it ended now."""

    revision: int
    cause: Cause
    round: int
    """The first under the revision."""

    def __str__(self) -> str:
        return _WORDS[self.cause].format(self.revision)


class RevisedChannel(NamedTuple):
    """A channel on both sides of a revision."""

    before: Channel
    after: Channel
    scale: float
    displaced: Ranges
    """The sensors that are new to it, or that a zero has moved by over half a threshold."""
    changed: int
    """How many those are, together with the sensors that it has lost."""
    stayed: int
    rezeroed: int
    """How many of the displaced it had before."""
    far: int
    """How many of those have moved by over a whole threshold."""


class Sensors:
    """Those for which a mask is set, and any beyond it."""

    def __init__(self, mask: NDArray[np.bool_]) -> None:
        self._mask = mask
        self.ranges = ranges_of(mask)

    def __contains__(self, sensor: object) -> bool:
        return not isinstance(sensor, int) or sensor >= len(self._mask) or bool(self._mask[sensor])


class RevisedTerms:
    """How the terms on which sensors are judged differ between two revisions."""

    def __init__(self, old: Site, new: Site) -> None:
        self.sites = old, new
        self.added = [(old.sensors, new.sensors)] if new.sensors > old.sensors else []
        self.larger_batteries = new.battery.capacity_mah > old.battery.capacity_mah
        self._has_other_peers = cache(self._compare_peers)

    def changes(self, sensor: int) -> list[Cause]:
        """For a sensor of both, the likeliest to end its alarm first."""
        before, after = self._channels(sensor)
        changed: dict[Cause, bool] = {
            **self._has_moved(sensor),
            "threshold": _threshold(before) != _threshold(after),
            "k": before.k != after.k,
            "resolution": before.resolution != after.resolution,
            "peers": self._has_other_peers(after.name),
        }
        return [cause for cause, has_changed in changed.items() if has_changed]

    def reliefs(self, sensor: int) -> list[Cause]:
        """Those of its changes that can make it no outlier."""
        before, after = self._channels(sensor)
        old, new = (channel.threshold_steps or math.inf for channel in (before, after))
        harder = {"threshold": new <= old * self.scale(sensor) * (1 + _CLOSE), "k": after.k > before.k}
        return [cause for cause in self.changes(sensor) if not harder.get(cause)]

    def keeps(self, sensor: int) -> bool:
        return bool(self.sites[1].in_use([sensor])[0])

    def moves_value(self, sensor: int) -> bool:
        return sensor in self.moved

    @cached_property
    def moved(self) -> Sensors:
        """The sensors whose values cannot be compared across it: new and retired ones too."""
        old, new = self.sites
        sensors, mask = np.arange(old.sensors), np.ones(new.sensors, bool)
        pairs = [(each, new.channels[heir]) for each, heir in zip(old.channels, self._heirs, strict=True)]
        scales = np.array([known_scale(*pair) or np.nan for pair in pairs])[old.channel_of]
        before, after = (site.zeros(sensors) / site.resolutions(sensors) for site in self.sites)
        same = np.isclose(before * scales, after, _CLOSE, _CLOSE) & old.in_use(sensors) & new.in_use(sensors)
        mask[: old.sensors] = ~same | (np.array(self._heirs)[old.channel_of] != new.channels_of(sensors))
        return Sensors(mask)

    def jump(self, sensor: int) -> float | None:
        """What its new zero adds to its value. None if it has another channel, or steps of unknown size."""
        scale = None if self._has_moved(sensor)["channel"] else known_scale(*self._channels(sensor))
        before, after = ((site.zeros([sensor]) / site.resolutions([sensor])).item() for site in self.sites)
        return scale and before * scale - after

    def scale(self, sensor: int) -> float:
        return scale_between(*self._channels(sensor))

    def kept_channels(self) -> Iterator[tuple[str, str]]:
        """The old and the new name of each channel that has gained no sensor, and has the same k and d."""
        old, new = self.sites
        sensors = np.flatnonzero(new.in_use(np.arange(new.sensors)))
        former = sensors[sensors < old.sensors]
        former = former[old.in_use(former)]
        stayed = former[np.array(self._heirs)[old.channels_of(former)] == new.channels_of(former)]
        gained = set(new.channels_of(np.setdiff1d(sensors, stayed, assume_unique=True)).tolist())
        for before, heir in zip(old.channels, self._heirs, strict=True):
            after = new.channels[heir]
            same = (before.k, before.threshold_steps) == (after.k, after.threshold_steps)
            if heir >= 0 and same and heir not in gained:
                yield before.name, after.name

    @cached_property
    def successions(self) -> list[RevisedChannel]:
        """Of each channel whose values can be compared across it."""
        old, new = self.sites
        found = []
        for index, (before, heir) in enumerate(zip(old.channels, self._heirs, strict=True)):
            if heir < 0 or not (scale := known_scale(before, after := new.channels[heir])):
                continue
            were, are = _members(old, index), _members(new, heir)
            both = np.intersect1d(were, are, assume_unique=True)
            jumps = abs(old.zeros(both) / before.resolution * scale - new.zeros(both) / after.resolution)
            displaced = np.zeros(new.sensors, bool)
            displaced[are], displaced[both] = True, 2 * jumps > (after.threshold_steps or 1)
            count = int(displaced.sum())
            changed, stayed = len(were) - len(both) + count, len(are) - count
            rezeroed = int(displaced[both].sum()), int((jumps > (after.threshold_steps or 1)).sum())
            found.append(
                RevisedChannel(before, after, scale, ranges_of(displaced), changed, stayed, *rezeroed)
            )
        return found

    @cached_property
    def kept_crowds(self) -> dict[str, tuple[str, float]]:
        """By new name, the old name and the scale of each channel whose crowds lie where they did."""
        kept = (each for each in self.successions if each.changed <= each.after.k)
        return {each.after.name: (each.before.name, each.scale) for each in kept}

    def keeps_crowds(self, sensor: int) -> bool:
        before, after = self._channels(sensor)
        return after.name in self.kept_crowds and self.kept_crowds[after.name][0] == before.name

    def rezeroed(self, sensor: int) -> int:
        """How many of its channel have a new zero, however slight, or have joined it."""
        return self._rezeroed[self.sites[1].channel_of[sensor]]

    @cached_property
    def _rezeroed(self) -> dict[int, int]:
        new = self.sites[1]
        sensors = np.fromiter(members(self.moved.ranges), np.int64)
        return Counter(new.channels_of(sensors[new.in_use(sensors)]).tolist())

    def carry(self, course: LegacyCourse, sensor: int) -> LegacyCourse:
        """The sensor's course in the new steps."""
        if self.moves_value(sensor):
            course = course._replace(revised="value")
        elif {"k", "peers"}.intersection(self.changes(sensor)):
            course = course._replace(revised=course.revised or "distance")
        return course.scaled(self.scale(sensor))

    @cached_property
    def _heirs(self) -> list[int]:
        """For each old channel its new place, or -1. One whose sensors all go to one new name is renamed."""
        old, new = self.sites
        places, known = {each.name: place for place, each in enumerate(new.channels)}, old.channels

        def renamed(index: int) -> int:
            sensors = np.flatnonzero(old.channel_of == index)
            heirs = np.unique(new.channels_of(sensors[new.in_use(sensors)])).tolist()
            fresh = len(heirs) == 1 and all(each.name != new.channels[heirs[0]].name for each in known)
            return int(heirs[0]) if fresh else -1

        return [places[each.name] if each.name in places else renamed(at) for at, each in enumerate(known)]

    def _has_moved(self, sensor: int) -> dict[Cause, bool]:
        before, after = (int(site.channels_of([sensor])[0]) for site in self.sites)
        known = known_scale(*self._channels(sensor)) is not None
        return {"channel": self._heirs[before] != after, "zero": known and sensor in self.moved}

    def _channels(self, sensor: int) -> list[Channel]:
        return [site.channels[site.channels_of([sensor])[0]] for site in self.sites]

    def _compare_peers(self, channel: str) -> bool:
        def peers(site: Site) -> np.ndarray:
            named = np.array([each.name == channel for each in site.channels])
            sensors = np.flatnonzero(named[site.channel_of] & site.in_use(np.arange(site.sensors)))
            return np.array([sensors, site.zeros(sensors)])

        old, new = self.sites
        return not np.array_equal(peers(old), peers(new))


def scale_between(before: Channel, after: Channel) -> float:
    """How many new steps make an old one. If that is not known, the thresholds stand for each other."""
    return known_scale(before, after) or (after.threshold_steps or 1) / (before.threshold_steps or 1)


def _members(site: Site, channel: int) -> np.ndarray:
    sensors = np.flatnonzero(site.channel_of == channel)
    return np.compress(site.in_use(sensors), sensors)


def known_scale(before: Channel, after: Channel) -> float | None:
    """A new unit is a label if the threshold reads the same, and a conversion if that keeps its steps."""
    if before.unit == after.unit or _threshold(before) == _threshold(after):
        return before.resolution / after.resolution
    return 1 if before.threshold_steps == after.threshold_steps else None


def _threshold(channel: Channel) -> str | None:
    return None if channel.threshold_steps is None else channel.in_units(channel.threshold_steps)
