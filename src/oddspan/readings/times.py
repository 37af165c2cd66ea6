"""Times as microseconds, and the zones that local ones are in."""

import re
from collections.abc import Sequence
from contextlib import suppress
from datetime import UTC, datetime, timedelta, timezone, tzinfo
from functools import cache
from typing import Final, NamedTuple
from zoneinfo import ZoneInfo, available_timezones

import numpy as np
from numpy.typing import NDArray

from oddspan.settings.schema import (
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
_RUN_TOGETHER: Final = re.compile(r"(?i)(?<=time|date|tamp)(?=utc|gmt)|(?<=utc|gmt)(?=time|date|stamp)")
_A_PLACE: Final = re.compile(r"(?<![a-zA-Z/])(?!Etc/)[A-Z][a-zA-Z]+(?:/[A-Z][a-zA-Z_-]+)+")
_IN_A_TITLE: Final = re.compile(
    r"(?i:\b(?:utc|gmt)(?: ?[+-] ?\d[\d:]*)?\b|(?<=time zone )[+-]?\d[\d:]*)"
    r"|\b(?:[A-Z]{1,2}[SDE][TZ]|[A-Z][a-z]{3,}/[A-Z]\w+)\b"
)
_AFTER_A_TIME: Final = re.compile(
    r"(?<![\d:])(?!(?<!T)\d\d?:\d\d-\d\d:)\d\d?:\d\d(?::\d\d(?:[.,]\d+)?)?(?i: ?[ap]m)?"
    r"( ?[+-]\d\d:?\d\d|[+-]\d\d|Z)(?!\w|[:./-]\w)"
)
"""A bare offset. A period, such as `08:00-10:00`, has none."""
_HOURS: Final = re.compile(r"(?i)(?:(?<![\d:])[+-]|utc|gmt|plus|minus) ?(\d\d?)(?:[.,](\d+)|:?(\d\d))?")
_YEARS: Final = 2005, 2025
"""In which a zone's letters and offsets are looked up."""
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
    zones: Sequence[str] = ()
    """Each as `zone_name` gives it. There are none unless the cells have dates of their own."""
    zone_of: NDArray[np.uint16] | None = None
    """Each cell's, as an index into `zones`."""
    local: bool = False
    """True for dates whose cells name no zone."""


def require(good: NDArray[np.bool_], cause: str) -> None:
    if not good.all():
        raise BadStamp(int(good.argmin()), cause)


def as_datetime(time_us: int) -> datetime:
    return EPOCH + int(time_us) * _MICROSECOND


def seconds(time_us: float) -> str:
    return f"{time_us / SECOND_US:,.10g} s"


def as_us(time: datetime) -> int:
    """A time without a zone is taken as it stands."""
    return (time - (EPOCH if time.tzinfo else _PLAIN_EPOCH)) // _MICROSECOND


def in_zone(times: Times, zone: tzinfo | None) -> Stamps:
    """Takes what a clock in that zone showed."""
    require((times >= -2e15) & (times <= 1e16), "has an unlikely year")
    as_utc = Stamps(times, times, True, bool(zone), [zone_name(zone)], np.zeros(len(times), np.uint16))
    if zone is None or zone is UTC:
        return as_utc
    minutes = np.unique(times // _MINUTE_US) * _MINUTE_US
    places = np.searchsorted(minutes, times, "right") - 1
    moves = ([as_us(as_datetime(m).replace(tzinfo=zone, fold=fold)) - m for m in minutes] for fold in (0, 1))
    first, second = (times + np.array(move, np.int64)[places] for move in moves)
    require(second >= first, f"is skipped in {zone}; {_SKIPPED}")
    return as_utc._replace(first=first, second=second)


@cache
def zone_name(zone: tzinfo | None) -> str:
    """An offset such as `+02:00`, a name such as `Europe/Athens`, or nothing for no zone."""
    return EPOCH.replace(tzinfo=zone).isoformat()[19:] if isinstance(zone, timezone) else str(zone or "")


def lettered(stamps: Stamps, settings: ReadingsSettings) -> Stamps:
    """Apply the zones that are letters. Letters such as CST name several, so `time_zone` must have them."""
    zone, names = time_zone(settings.time_zone or "UTC"), list(stamps.zones)
    for number, letters in enumerate(stamps.zones):
        for index in np.flatnonzero(stamps.zone_of == number).tolist() if letters.isalpha() else ():
            on_clock = as_datetime(stamps.first[index])
            passes = (on_clock.replace(tzinfo=zone, fold=fold) for fold in (0, 1))
            meanings = {"UTC": on_clock, "GMT": on_clock} | {each.tzname(): each for each in passes}
            if letters not in meanings:
                cure = (
                    f"{how_to_set('time_zone')}, with the name of a place that has it, as in 'Europe/Berlin'"
                )
                raise BadStamp(index, f"is in {letters}, which {zone} does not have at that time; {cure}")
            stamps.first[index], names[number] = as_us(meanings[letters]), meanings[letters].isoformat()[-6:]
    return stamps._replace(zones=names)


def _joined(label: list[str]) -> str:
    return " ".join(re.sub("[−–]", "-", " ".join(label)).split())


def named_zone(label: list[str]) -> tzinfo | None:
    """The zone that a heading and its unit name, if that can mean only one."""
    text = _RUN_TOGETHER.sub(" ", _joined(label))
    for place in () if _OF_A_ZONE.search(text) else _A_PLACE.findall(text):
        with suppress(ValueError, KeyError, OSError):
            return time_zone(place)
    once, zones = text.lower(), re.findall(_ZONE, text.lower())
    if len(zones) > 1 == len(set(zones)):
        once = once.replace(zones[0], "", len(zones) - 1)
    clear = _OF_A_ZONE.search(text) and _NAMES_A_ZONE.fullmatch(once)
    with suppress(ValueError):
        if clear and not _AFTER_ANOTHER.search(text.lower()):
            return time_zone(clear["zone"].replace(" ", ""))
    return None


def zones_in(title: list[str]) -> set[str]:
    """Those that it names, each as `zone_name` gives it, or else as it is written."""
    found, text = set(), _joined(title)
    for name in _IN_A_TITLE.findall(text) + _AFTER_A_TIME.findall(text):
        is_letters = name.isalpha() and name not in ("UTC", "Z")
        with suppress(ValueError, KeyError, OSError):
            name = name if is_letters else zone_name(time_zone(name.replace(" ", "")))
        found.add(name)
    return found


def names_of(zone: tzinfo, year: int) -> set[str]:
    """The letters and the offsets of its winter and summer time."""
    days = [datetime(year, month, 1, tzinfo=zone) for month in (1, 7)]
    return {name for day in days for name in (f"{day:%Z}", day.isoformat()[19:])}


def zone_of(label: list[str], settings: ReadingsSettings) -> tzinfo | None:
    if zone := named_zone(label):
        return zone
    if (named := _OF_A_ZONE.search(text := _joined(label))) and not settings.time_zone:
        where = f"in {named[0]}" if named[0].isalpha() and not named[1] else f"under {text!r}"
        raise BadStamp(0, f"is {where}, which may mean several zones; {how_to_set('time_zone')}")
    zone = time_zone(settings.time_zone) if settings.time_zone else None
    if named and zone and not _may_mean(text, zone):
        cure = "give time_zone a zone that it can mean; if the heading is wrong, replace it with headings"
        raise BadStamp(0, f"is under {text!r}, which cannot mean the time_zone {settings.time_zone}; {cure}")
    return zone


def _may_mean(text: str, zone: tzinfo) -> bool:
    """By any of its letters or numbers. One that has none that are known may mean any zone."""
    meanings = {
        name
        for letters in re.findall(r"\b[A-Z]{1,3}T\b", text.replace("GMT", ""))
        for name in (letters, f"{letters[:-1]}ST")[: 1 + (len(letters) == 2)]
        if name in _offsets_by_letters()
    }
    own = _all_names_of(zone)
    if not any(map(str.isalpha, own - {"UTC"})):
        meanings = {offset for letters in meanings for offset in _offsets_by_letters()[letters]}
    for hours, decimals, minutes in _HOURS.findall(text):
        shares = (
            [minutes or "00"]
            if not decimals
            else [f"{float(f'.{decimals}') * 60:02.0f}", decimals.ljust(2, "0")]
        )
        # POSIX counts westwards.
        meanings |= {f"{sign}{hours:0>2}:{share}" for sign in "+-" for share in shares}
    return not meanings or bool(meanings & own)


def _all_names_of(zone: tzinfo) -> set[str]:
    return {name for year in _YEARS for name in names_of(zone, year)}


@cache
def _offsets_by_letters() -> dict[str, set[str]]:
    found: dict[str, set[str]] = {}
    for zone in map(ZoneInfo, available_timezones()):
        for day in (datetime(year, month, 1, tzinfo=zone) for year in _YEARS for month in (1, 7)):
            found.setdefault(f"{day:%Z}", set()).add(day.isoformat()[19:])
    return found
