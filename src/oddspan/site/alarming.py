"""Which channels can raise an alarm. Every command and page that says so takes its answer from here.

A channel that cannot looks just like a sound one: its rounds are complete, and its lists are empty.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import Final, NamedTuple

import numpy as np

from oddspan.detect.exact import Ints
from oddspan.detect.limits import LimitName, Limits
from oddspan.readings.temperatures import RANGE_C
from oddspan.settings.values import baselines
from oddspan.site.model import Site
from oddspan.words import first_few

_NAMED: Final = 6


class Criteria(NamedTuple):
    """What a channel's readings are held against. `sensors` is None if it is not known how many it has."""

    channel: str
    sensors: int | None
    k: int
    has_threshold: bool
    has_limit: bool
    """One that a reading can pass."""
    dead_limits: tuple[LimitName, ...] = ()
    """Those that none can, as a value beyond them is outside the channel's `range`."""
    has_drift: bool = False

    @property
    def too_small(self) -> bool:
        """It has no distances even when no sensor is missing."""
        return self.sensors is not None and self.sensors <= self.k

    @property
    def obstacle(self) -> str | None:
        """Why none of its readings can raise an alarm. None if they can."""
        if self.has_limit or self.has_drift:
            return None
        limit = "limit within its range" if self.dead_limits else "limit"
        if not self.has_threshold:
            return f"site.toml sets no threshold and no {limit}"
        return (
            f"there are too few sensors for k = {self.k}, and there is no {limit}" if self.too_small else None
        )


def criteria_of(site: Site) -> list[Criteria]:
    found = []
    for index, each in enumerate(site.channels):
        live, size = passable(site, index, each.limits), site.channel_sizes[each.name]
        dead = tuple(limit.name for limit in each.limits if limit not in live)
        has_threshold = each.threshold_steps is not None
        found.append(Criteria(each.name, size, each.k, has_threshold, bool(live), dead, bool(each.drift)))
    return found


def passable(site: Site, index: int, limits: Limits) -> Limits:
    """Those that some sensor of this channel can pass with a value within its `range`."""
    channel = site.channels[index]
    if not (limits and channel.range and site.channel_sizes[channel.name]):
        return limits
    sensors = _sensors_of(site, index)
    subtracted = np.array(
        [baselines(site.zeros(sensors), site.per_kelvin(sensors), each) for each in RANGE_C]
    )
    ends = np.rint(np.subtract(channel.range, [subtracted.max(), subtracted.min()]) / channel.resolution)
    return tuple(limit for limit in limits if any(limit.overshoot(end) > 0 for end in ends))


def value_ranges(site: Site) -> dict[str, tuple[float, float] | None]:
    """By channel, the values that a typical sensor can give. None without a `range`."""
    found: dict[str, tuple[float, float] | None] = {each.name: None for each in site.channels}
    for index, each in enumerate(site.channels):
        if each.range and site.channel_sizes[each.name]:
            zero = float(np.median(site.zeros(_sensors_of(site, index))))
            found[each.name] = each.range[0] - zero, each.range[1] - zero
    return found


def _sensors_of(site: Site, index: int) -> Ints:
    return np.flatnonzero((site.channel_of == index) & site.measures(np.arange(site.sensors)))


def cannot_alarm(criteria: Iterable[Criteria]) -> list[str]:
    """A warning for each obstacle. A channel without sensors has no readings to warn of."""
    read = [each for each in criteria if each.sensors != 0]
    hindered: dict[str, list[str]] = defaultdict(list)
    for each in read:
        if each.obstacle:
            hindered[each.obstacle].append(each.channel)

    def subject(names: list[str]) -> str:
        channels = f"{'channel' if len(names) == 1 else 'channels'} {first_few(names, _NAMED)}"
        return f"this site ({channels})" if len(names) == len(read) else channels

    return [f"{subject(names)} cannot alarm on any reading: {why}" for why, names in hindered.items()] + [
        f"channel {each.channel} cannot alarm by {name}: a value beyond it is outside the channel's range, "
        "and so is no reading"
        for each in read
        for name in each.dead_limits
    ]


def cannot_alarm_under(revisions: Mapping[int, Sequence[Criteria]]) -> list[str]:
    """The warnings of several revisions. One that does not hold under all of them names its own."""
    holds: dict[str, list[int]] = defaultdict(list)
    for number, criteria in revisions.items():
        for warning in cannot_alarm(criteria):
            holds[warning].append(number)

    def scope(numbers: list[int]) -> str:
        if len(numbers) == len(revisions):
            return ""
        later = f" and {len(numbers) - 1:,} later" if numbers[1:] else ""
        return f"under revision {numbers[0]}{later}, "

    return [scope(numbers) + warning for warning, numbers in holds.items()]


def warning_lines(sites: Iterable[Site]) -> list[str]:
    """What a command prints about one site, or about the revisions of one."""
    revisions = {site.revision: criteria_of(site) for site in sites}
    return [f"Warning: {each}" for each in cannot_alarm_under(revisions)]
