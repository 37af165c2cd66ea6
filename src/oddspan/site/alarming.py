"""Which channels can raise an alarm. Every command and page that says so takes its answer from here.

A channel that cannot looks just like a sound one: its rounds are complete, and its lists are empty.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import Final, NamedTuple

from oddspan.site.model import Site

_NAMED: Final = 6


class Criteria(NamedTuple):
    """What a channel's readings are held against. `sensors` is None if it is not known how many it has."""

    channel: str
    sensors: int | None
    k: int
    has_threshold: bool
    has_limit: bool

    @property
    def too_small(self) -> bool:
        """It has no distances even when no sensor is missing."""
        return self.sensors is not None and self.sensors <= self.k

    @property
    def obstacle(self) -> str | None:
        """Why none of its readings can raise an alarm. None if they can."""
        if self.has_limit:
            return None
        if not self.has_threshold:
            return "site.toml sets no threshold and no limit"
        return (
            f"there are too few sensors for k = {self.k}, and there is no limit" if self.too_small else None
        )


def criteria_of(site: Site) -> list[Criteria]:
    sizes = site.channel_sizes
    return [
        Criteria(each.name, sizes[each.name], each.k, each.threshold_steps is not None, bool(each.limits))
        for each in site.channels
    ]


def cannot_alarm(criteria: Iterable[Criteria]) -> list[str]:
    """A warning for each obstacle. A channel without sensors has no readings to warn of."""
    read = [each for each in criteria if each.sensors != 0]
    hindered: dict[str, list[str]] = defaultdict(list)
    for each in read:
        if each.obstacle:
            hindered[each.obstacle].append(each.channel)

    def subject(names: list[str]) -> str:
        listed = ", ".join(names[:_NAMED]) + (f" and {len(names) - _NAMED} more" if names[_NAMED:] else "")
        channels = f"{'channel' if len(names) == 1 else 'channels'} {listed}"
        return f"this site ({channels})" if len(names) == len(read) else channels

    return [f"{subject(names)} cannot alarm on any reading: {why}" for why, names in hindered.items()]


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
