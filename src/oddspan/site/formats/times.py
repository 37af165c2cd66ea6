"""Times as microseconds, and the zones that local ones are in."""

import re
from contextlib import suppress
from datetime import UTC, datetime, timedelta, tzinfo
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.site.settings import (
    ReadingsSettings,
    how_to_set,
    time_zone,
)

Times = NDArray[np.int64]
"""Microseconds: since 1970 in UTC, or else since the recording began."""

SECOND_US: Final = 1_000_000
EPOCH: Final = datetime(1970, 1, 1, tzinfo=UTC)
_PLAIN_EPOCH: Final = EPOCH.replace(tzinfo=None)
_MINUTE_US: Final = 60 * SECOND_US
_MICROSECOND: Final = timedelta(microseconds=1)
_OF_A_ZONE: Final = re.compile(
    r"(?i:(?<![a-z])(utc|gmt)(?![a-z]))|[+-] ?\d\d?:?\d\d|[(\[] ?[+-] ?\d|\b[A-Z]{1,3}T\b"
)
_ZONE: Final = r"(?:utc|gmt)(?: ?[+-] ?\d\d?(?::?\d\d)?)?|[+-]\d\d:\d\d"
_NAMES_A_ZONE: Final = re.compile(
    rf"(?:(?!utc|gmt|local|etc/).)*?(?P<zone>{_ZONE})"
    r"([^\w+-]|_|(?<=[ymd\W])-(?!\s*\d)|date|time|stamp|ts|[ymdhs])*"
)
"""One zone, with nothing beside it that could change its meaning."""
_AFTER_ANOTHER: Final = re.compile(r"(?<![a-z])[a-z]{1,2}[sde][tz]([\W_]|or|and)+(utc|gmt|[+-]\d)")
"""As in `BST/GMT` or `CET (UTC+1)`, where the clock may keep summer time."""
_SKIPPED: Final = (
    "if the logger kept winter time, give its offset instead; "
    "if import-toa5 wrote this file, import again with --replace, now that the zone is set"
)


class BadStamp(ValueError):
    def __init__(self, index: int, cause: str) -> None:
        self.index, self.cause = index, cause


class Stamps(NamedTuple):
    first: Times
    second: Times
    """The later meaning of a local time that occurs twice when summer time ends; otherwise as `first`."""
    dated: bool
    """False for time elapsed."""
    zoned: bool
    """False for dates that were taken as UTC because nothing named their zone."""


def require(good: NDArray[np.bool_], cause: str) -> None:
    if not good.all():
        raise BadStamp(int(good.argmin()), cause)


def as_datetime(time_us: int) -> datetime:
    return EPOCH + int(time_us) * _MICROSECOND


def as_us(time: datetime) -> int:
    """A time without a zone is taken as it stands."""
    return (time - (EPOCH if time.tzinfo else _PLAIN_EPOCH)) // _MICROSECOND


def in_zone(times: Times, zone: tzinfo | None) -> Stamps:
    """Takes what a clock in that zone showed."""
    require((times >= -2e15) & (times <= 1e16), "has an unlikely year")
    if zone is None or zone is UTC:
        return Stamps(times, times, dated=True, zoned=bool(zone))
    minutes = np.unique(times // _MINUTE_US) * _MINUTE_US
    places = np.searchsorted(minutes, times, "right") - 1
    moves = ([as_us(as_datetime(m).replace(tzinfo=zone, fold=fold)) - m for m in minutes] for fold in (0, 1))
    first, second = (times + np.array(move, np.int64)[places] for move in moves)
    require(second >= first, f"is skipped in {zone}; {_SKIPPED}")
    return Stamps(first, second, dated=True, zoned=True)


def _joined(label: list[str]) -> str:
    return " ".join(re.sub("[−–]", "-", " ".join(label)).split())


def named_zone(label: list[str]) -> tzinfo | None:
    """The zone that a heading and its unit name, if that can mean only one."""
    text = _joined(label)
    once, zones = text.lower(), re.findall(_ZONE, text.lower())
    if len(zones) > 1 == len(set(zones)):
        once = once.replace(zones[0], "", len(zones) - 1)
    clear = _OF_A_ZONE.search(text) and _NAMES_A_ZONE.fullmatch(once)
    with suppress(ValueError):
        if clear and not _AFTER_ANOTHER.search(text.lower()):
            return time_zone(clear["zone"].replace(" ", ""))
    return None


def zone_of(label: list[str], settings: ReadingsSettings) -> tzinfo | None:
    if zone := named_zone(label):
        return zone
    if (named := _OF_A_ZONE.search(text := _joined(label))) and not settings.time_zone:
        where = f"in {named[0]}" if named[0].isalpha() and not named[1] else f"under {text!r}"
        raise BadStamp(0, f"is {where}, which may mean several zones; {how_to_set('time_zone')}")
    return time_zone(settings.time_zone) if settings.time_zone else None
