"""What a revision of the site does to the alarms that are active when it takes effect.

They carry over, with their acknowledgements and shelves. Only a retired sensor leaves its alarms at once. An
outlier whose terms have changed goes on by the usual delays, but is *in doubt* until a round has confirmed it
under the new terms. If it clears before that, the revision may have ended it, and the event says so. The same
goes for a low battery whose capacity has been raised. An outlier that is already hidden is put in doubt only
by a change of its own zero or channel.
"""

from functools import cache
from typing import Final, Literal, NamedTuple

import numpy as np

from oddspan.alarms.severity import Course
from oddspan.site.model import Channel, Site

SETTLING_ROUNDS: Final = 10
"""A revision has reached the sensors by then, so an outlier need no longer be `certain` to be confirmed."""

Cause = Literal[
    "retired", "some_retired", "channel", "zero", "threshold", "resolution", "k", "peers", "capacity"
]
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


class Ending(NamedTuple):
    """Why an alarm would end, if it ended now."""

    revision: int
    cause: Cause
    round: int
    """The first under the revision."""

    def __str__(self) -> str:
        return _WORDS[self.cause].format(self.revision)


class Terms:
    """How the terms on which sensors are judged differ between two revisions."""

    def __init__(self, old: Site, new: Site) -> None:
        self._sites = old, new
        self.larger_batteries = new.battery.capacity_mah > old.battery.capacity_mah
        self._has_other_peers = cache(self._compare_peers)

    def changes(self, sensor: int) -> list[Cause]:
        """For a sensor of both, the likeliest to end its alarm first."""
        before, after = self._channels(sensor)
        old_zero, new_zero = (site.zeros([sensor]).item() for site in self._sites)
        changed: dict[Cause, bool] = {
            "channel": before.name != after.name,
            "zero": old_zero != new_zero,
            "threshold": _threshold(before) != _threshold(after),
            "k": before.k != after.k,
            "resolution": before.resolution != after.resolution,
            "peers": self._has_other_peers(after.name),
        }
        return [cause for cause, has_changed in changed.items() if has_changed]

    def moves_value(self, sensor: int) -> bool:
        return bool({"channel", "zero"}.intersection(self.changes(sensor)))

    def scale(self, sensor: int) -> float:
        """How many new steps make an old one."""
        before, after = self._channels(sensor)
        return before.resolution / after.resolution

    def carry(self, course: Course, sensor: int) -> Course:
        """The sensor's course in the new steps."""
        if self.moves_value(sensor):
            course = course._replace(revised="value")
        elif {"k", "peers"}.intersection(self.changes(sensor)):
            course = course._replace(revised=course.revised or "distance")
        return course.scaled(self.scale(sensor))

    def _channels(self, sensor: int) -> list[Channel]:
        return [site.channels[site.channels_of([sensor])[0]] for site in self._sites]

    def _compare_peers(self, channel: str) -> bool:
        def peers(site: Site) -> np.ndarray:
            named = np.array([each.name == channel for each in site.channels])
            sensors = np.flatnonzero(named[site.channel_of] & site.in_use(np.arange(site.sensors)))
            return np.array([sensors, site.zeros(sensors)])

        old, new = self._sites
        return not np.array_equal(peers(old), peers(new))


def _threshold(channel: Channel) -> str | None:
    return None if channel.threshold_steps is None else channel.in_units(channel.threshold_steps)
