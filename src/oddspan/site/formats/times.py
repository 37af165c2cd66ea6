"""The cells of a time column, turned into microseconds: dates in any spelling, Unix time, or time elapsed."""

import re
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta, tzinfo
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.site.formats.numerals import BadNumber, Numerals, is_number
from oddspan.site.settings import DATE_ORDERS, ReadingsSettings, time_zone

Times = NDArray[np.int64]
"""Microseconds: since 1970 in UTC, or else since the recording began."""

SECOND_US: Final = 1_000_000
EPOCH: Final = datetime(1970, 1, 1, tzinfo=UTC)
_MICROSECOND: Final = timedelta(microseconds=1)
_UNITS_US: Final = {
    "ns": 1e-3,
    "us|µs": 1,
    "ms|msec|milliseconds": 1e3,
    "s|secs?|seconds?": 1e6,
    "mins?|minutes?": 60e6,
    "h|hrs?|hours?": 3600e6,
    "d|days?": 86_400e6,
}
_UNIX_S: Final = (1e9, 4e9)
"""2001 to 2096. No recording lasts that many seconds."""
_FIRST_SERIAL_DAY: Final = 30_000
"""Spreadsheets count days from 1900, so a bare number from here on may be a date."""
_CLOCK: Final = re.compile(
    r"(?P<date>.*?)(?:[\s,t_]+(?:at )?(?P<hour>\d\d?):(?P<minute>\d\d)(?::(?P<second>\d\d(?:[.,]\d+)?))?"
    r"\s*(?:(?P<half>[ap])\.?m\.?)?\s*(?P<zone>(?:z|utc|gmt)?\s*(?:[+-]\d\d?(?::?\d\d)?)?))?"
)
_ISO: Final = re.compile(r"\d{4}-\d\d-\d\d[T ]\d\d:?\d\d|\d{8}T|\d{4}-W")
_NOT_A_TIME: Final = "is not a date and time such as 2027-03-31T08:50:30Z"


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


def how_to_set(setting: str) -> str:
    return f"set {setting} in site.toml's [readings], or import with --{setting.replace('_', '-')}"


def as_datetime(time_us: int) -> datetime:
    return EPOCH + int(time_us) * _MICROSECOND


def read_stamps(cells: Sequence[str], label: str, settings: ReadingsSettings, numerals: Numerals) -> Stamps:
    """`label` is the column's heading and unit, which may name a zone or a unit of time. Raises BadStamp."""
    if is_number(cells[0]):
        return _counted(cells, label, numerals)
    times = _dated(cells, settings.date_order)
    for index, time in enumerate(times):
        if (time.tzinfo is None) != (times[0].tzinfo is None):
            raise BadStamp(index, f"and {cells[0]!r} must both have a time zone, or neither")
    zone = None if times[0].tzinfo else _zone_of(label, settings)
    first = _in_utc(times, zone or UTC, fold=0)
    second = _in_utc(times, zone, fold=1) if zone else first
    for index in np.flatnonzero(second < first).tolist():
        raise BadStamp(
            index, f"is skipped in {zone}; if the logger kept winter time, give its offset instead"
        )
    for index in np.flatnonzero((first < -2e15) | (first > 1e16)).tolist():
        raise BadStamp(index, "has an unlikely year")
    return Stamps(first, second, dated=True, zoned=bool(zone or times[0].tzinfo))


def _in_utc(times: list[datetime], zone: tzinfo, fold: int) -> Times:
    aware = (time if time.tzinfo else time.replace(tzinfo=zone, fold=fold) for time in times)
    return np.array([(time - EPOCH) // _MICROSECOND for time in aware], np.int64)


def _zone_of(label: str, settings: ReadingsSettings) -> tzinfo | None:
    if named := re.search(r"(?<![a-z])(utc|gmt)(\s*[+-]\d\d?(:?\d\d)?|(?![a-z]))", label.lower()):
        try:
            return time_zone(named[0])
        except ValueError:
            raise BadStamp(0, f"is under {label!r}, which is no time zone") from None
    if not settings.time_zone and (named := re.search(r"\b[A-Z]{2,3}T\b", label)):
        raise BadStamp(0, f"is in {named[0]}, which may mean several zones; {how_to_set('time_zone')}")
    return time_zone(settings.time_zone) if settings.time_zone else None


def _counted(cells: Sequence[str], label: str, numerals: Numerals) -> Stamps:
    try:
        counts = numerals.parse(cells)
    except BadNumber as bad:
        raise BadStamp(bad.index, bad.cause) from None
    words = re.findall(r"[^\W\d_]+", label.lower())
    units = [us for names, us in _UNITS_US.items() if any(re.fullmatch(names, word) for word in words)]
    if not units and np.fmin.reduce(counts) < _FIRST_SERIAL_DAY:
        units = [SECOND_US]
    typical = float(np.sort(counts)[len(counts) // 2])
    unix = [us for us in units or (1e6, 1e3) if _UNIX_S[0] <= typical * us / SECOND_US < _UNIX_S[1]]
    for index in np.flatnonzero(~(np.abs(counts) < 1e16 / (unix or units or [1])[0])).tolist():
        raise BadStamp(index, "is not a time")
    if len(unix or units) != 1 or (units == [_UNITS_US["d|days?"]] and typical >= _FIRST_SERIAL_DAY):
        raise BadStamp(0, "could be a date or time elapsed; format it as a date, or head it 'time (s)'")
    times = np.rint(counts * (unix or units)[0]).astype(np.int64)
    return Stamps(times, times, dated=bool(unix), zoned=True)


def _dated(cells: Sequence[str], order: str | None) -> list[datetime]:
    """ISO 8601 is read at once. The other dates must all be in one order, so they are read together."""
    parts: list[tuple[str | None, datetime]] = []
    first_cells: dict[str, int] = {}
    for index, cell in enumerate(cells):
        try:
            parts.append(_split(cell))
        except ValueError:
            raise BadStamp(index, _NOT_A_TIME) from None
        if (text := parts[-1][0]) is not None:
            first_cells.setdefault(text, index)
    days = _days(first_cells, order)
    return [time if text is None else time + days[text] for text, time in parts]


def _split(cell: str) -> tuple[str | None, datetime]:
    """The date's text, and the time on the first day of 1970; or None, and the whole time."""
    if _ISO.match(cell):
        try:
            return None, datetime.fromisoformat(cell)
        except ValueError:
            pass
    parts = _CLOCK.fullmatch(" ".join(cell.lower().split())[:80])
    assert parts is not None
    hour, minute = int(parts["hour"] or 0), int(parts["minute"] or 0)
    second = float((parts["second"] or "0").replace(",", "."))
    if hour > (12 if parts["half"] else 24) or minute > 59 or second >= 61:
        raise ValueError(cell)
    if parts["half"]:
        hour = hour % 12 + 12 * (parts["half"] == "p")
    midnight = EPOCH.replace(tzinfo=time_zone(parts["zone"]) if parts["zone"] else None)
    return parts["date"], midnight + timedelta(hours=hour, minutes=minute, seconds=second)


def _days(first_cells: dict[str, int], stated: str | None) -> dict[str, timedelta]:
    """The time since 1970 of each date, if every order that fits them all gives the same."""
    fitting: list[dict[str, datetime]] = []
    furthest = 0
    for order in [stated] if stated else DATE_ORDERS:
        dates = {}
        for text, index in first_cells.items():
            try:
                dates[text] = _date(text, order, bool(stated))
            except (ValueError, OverflowError):
                furthest = max(furthest, index)
                break
        else:
            fitting.append(dates)
    if not fitting:
        raise BadStamp(furthest, _NOT_A_TIME + (f", with date_order = {stated!r}" if stated else ""))
    for text, index in first_cells.items():
        if len(meanings := {f"{dates[text]:%Y-%m-%d}" for dates in fitting}) > 1:
            raise BadStamp(index, f"could be {' or '.join(sorted(meanings))}; {how_to_set('date_order')}")
    return {text: date - EPOCH.replace(tzinfo=None) for text, date in fitting[0].items()}


def _date(text: str, order: str, stated: bool) -> datetime:
    numbers = re.findall(r"\d+", text)
    if re.search(r"jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec", text) and len(numbers) == 2:
        from dateutil import parser

        # Whatever the text leaves out is taken from the default, so two defaults show that nothing is.
        yearfirst = stated and order == "ymd"
        (date,) = {parser.parse(text, default=datetime(n, n, n), yearfirst=yearfirst) for n in (1, 3)}
        return date.replace(tzinfo=None)
    if not re.fullmatch(r"([a-z]+\.?,? )?\d+[\s./-]+\d+[\s./-]+\d+[,.]?", text):
        raise ValueError(text)
    if len(numbers[0]) == 4:
        order = "ymd"
    elif order == "mdy" and "." in text and not stated:
        raise ValueError("no country writes month.day.year")
    year = "%Y" if len(numbers[order.index("y")]) == 4 else "%y"
    return datetime.strptime(" ".join(numbers), " ".join(year if c == "y" else f"%{c}" for c in order))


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
