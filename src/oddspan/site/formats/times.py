"""Times as microseconds, and the zones that local ones are in."""

import re
from collections.abc import Sequence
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
_MICROSECOND: Final = timedelta(microseconds=1)
_OF_A_ZONE: Final = re.compile(
    r"(?i:(?<![a-z])(utc|gmt)(?![a-z]))|[+-] ?\d\d?:?\d\d|[(\[] ?[+-] ?\d|\b[A-Z]{1,3}T\b"
)
_NAMES_A_ZONE: Final = re.compile(
    r"(?:(?!utc|gmt|local|etc/).)*?(?P<zone>(utc|gmt)( ?[+-] ?\d\d?(:?\d\d)?)?|[+-]\d\d:\d\d)"
    r"([^\w+-]|_|(?<=[ymd\W])-(?!\s*\d)|date|time|stamp|ts|[ymdhs])*"
)
"""One zone, with nothing beside it that could change its meaning."""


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


def in_zone(
    times: list[datetime], cells: Sequence[str], label: list[str], settings: ReadingsSettings
) -> Stamps:
    for index, time in enumerate(times):
        if (time.tzinfo is None) != (times[0].tzinfo is None):
            raise BadStamp(index, f"and {cells[0]!r} must both have a time zone, or neither")
    zone = None if times[0].tzinfo else zone_of(label, settings)
    first = in_utc(times, zone or UTC, fold=0)
    second = in_utc(times, zone, fold=1) if zone else first
    require(second >= first, f"is skipped in {zone}; if the logger kept winter time, give its offset instead")
    require((first >= -2e15) & (first <= 1e16), "has an unlikely year")
    return Stamps(first, second, dated=True, zoned=bool(zone or times[0].tzinfo))


def in_utc(times: list[datetime], zone: tzinfo, fold: int) -> Times:
    aware = (time if time.tzinfo else time.replace(tzinfo=zone, fold=fold) for time in times)
    return np.array([(time - EPOCH) // _MICROSECOND for time in aware], np.int64)


def zone_of(label: list[str], settings: ReadingsSettings) -> tzinfo | None:
    text = " ".join(re.sub("[−–]", "-", " ".join(label)).split())
    if named := _OF_A_ZONE.search(text):
        with suppress(ValueError):
            if clear := _NAMES_A_ZONE.fullmatch(text.lower()):
                return time_zone(clear["zone"].replace(" ", ""))
        if not settings.time_zone:
            where = f"in {named[0]}" if named[0].isalpha() and not named[1] else f"under {text!r}"
            raise BadStamp(0, f"is {where}, which may mean several zones; {how_to_set('time_zone')}")
    return time_zone(settings.time_zone) if settings.time_zone else None


class RepeatedHour:
    """Tells apart the two passes through the hour in which summer time ends, by the order of the rows."""

    def __init__(self, stamps: Stamps) -> None:
        self._stamps, self._sorted = stamps, np.unique(stamps.first)
        self._latest: dict[int, int] = {}

    def times(self, indices: NDArray[np.int64], series: NDArray[np.int64]) -> Times:
        """The times of the next rows, given each one's stamp and its sensor or logger. Raises BadStamp."""
        times, later = self._stamps.first[indices], self._stamps.second[indices]
        for row in np.flatnonzero(times != later):
            latest = self._latest.get(series[row], -(2**63))
            if later[row] < latest:
                raise BadStamp(
                    indices[row], "occurs twice as summer time ends; put the rows in order of time"
                )
            if times[row] < latest or (times[row] == latest and self._alone(times[row], later[row])):
                times[row] = later[row]
            self._latest[series[row]] = times[row]
        return times

    def _alone(self, time: int, later: int) -> bool:
        """Only with hourly records is a stamp that comes twice running a new record, not a repeated row."""
        low, high = np.searchsorted(self._sorted, [2 * time - later + 1, later])
        return bool(high - low == 1)
