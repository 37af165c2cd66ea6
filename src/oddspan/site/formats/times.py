"""The cells of a time column, turned into microseconds: dates in any spelling, Unix time, or time elapsed."""

import re
from collections.abc import Sequence
from contextlib import suppress
from datetime import UTC, datetime, timedelta, tzinfo
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.site.formats.numerals import BadNumber, Numerals, is_number
from oddspan.site.settings import (
    CALENDARS,
    DATE_ORDERS,
    NO_TIMES,
    TIME_UNITS_US,
    ReadingsSettings,
    how_to_set,
    time_zone,
)

Times = NDArray[np.int64]
"""Microseconds: since 1970 in UTC, or else since the recording began."""

SECOND_US: Final = 1_000_000
EPOCH: Final = datetime(1970, 1, 1, tzinfo=UTC)
_MICROSECOND: Final = timedelta(microseconds=1)
_UNIT_WORDS: Final = {
    "ns": "ns",
    "us": "[uµμ]s",
    "ms": "ms|msec|milliseconds",
    "s": "s|secs?|seconds?",
    "min": "mins?|minutes?",
    "h": "h|hrs?|hours?",
    "d": "d|days?",
}
_UNIX_US: Final = (1e15, 2.5e15)
"""2001 to 2049. No recording lasts so long, and the counts from 1900 and 1904 are beyond it."""
_FIRST_SERIAL_DAY: Final = 30_000
"""Spreadsheets count days from 1900, so a number of days from here on may be a date."""
_OF_A_ZONE: Final = re.compile(
    r"(?i:(?<![a-z])(utc|gmt)(?![a-z]))|[+-] ?\d\d?:?\d\d|[(\[] ?[+-] ?\d|\b[A-Z]{1,3}T\b"
)
_NAMES_A_ZONE: Final = re.compile(
    r"(?:(?!utc|gmt|local|etc/).)*?(?P<zone>(utc|gmt)( ?[+-] ?\d\d?(:?\d\d)?)?|[+-]\d\d:\d\d)"
    r"([^\w+-]|_|(?<=[ymd\W])-(?!\s*\d)|date|time|stamp|ts|[ymdhs])*"
)
"""One zone, with nothing beside it that could change its meaning."""
_CLOCK: Final = re.compile(
    r"(?P<date>.*?)(?:[\s,t_]+(?:at )?(?P<hour>\d\d?):(?P<minute>\d\d)(?::(?P<second>\d\d(?:[.,]\d+)?))?"
    r"\s*(?:(?P<half>[ap])\.?m\.?)?\s*(?P<zone>(?:z|utc|gmt)?\s*(?:[+-]\d\d?(?::?\d\d)?)?))?"
)
_ISO: Final = re.compile(r"\d{4}-\d\d-\d\d[T ]\d\d:?\d\d|\d{8}T|\d{4}-W")
NOT_A_TIME: Final = "is not a date and time such as 2027-03-31T08:50:30Z"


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


def _require(good: NDArray[np.bool_], cause: str) -> None:
    if not good.all():
        raise BadStamp(int(good.argmin()), cause)


def as_datetime(time_us: int) -> datetime:
    return EPOCH + int(time_us) * _MICROSECOND


def read_stamps(
    cells: Sequence[str], label: list[str], settings: ReadingsSettings, numerals: Numerals, step_us: int
) -> Stamps:
    """`label` is the column's heading and unit, which may name a zone or a unit of time. Raises BadStamp.

    `step_us` is the time from round to round. In a file without times, the cells are the numbers of its rows.
    """
    form = settings.time_format or ""
    if settings.time_column == [NO_TIMES]:
        following = np.array(cells, np.int64) - int(cells[0]) == np.arange(len(cells))
        _require(following, "the row above is no whole record, so this one's time is not known")
        return _elapsed(np.arange(len(cells)) * step_us, label, settings)
    if "%" in form or not (form or is_number(cells[0])):
        if settings.start_time:
            raise BadStamp(0, "has its own date, so start_time cannot apply")
        return _zoned(_dated(cells, settings), cells, label, settings)
    try:
        counts = numerals.parse(cells)
    except BadNumber as bad:
        raise BadStamp(bad.index, bad.cause) from None
    _require(np.abs(counts) < 1e19, "is not a time")
    unit, origin = CALENDARS.get(form) or (form or _unit_of(counts, label, step_us), 0)
    exact = (counts - origin) * TIME_UNITS_US[unit]
    _require(np.abs(exact) < 1e16, "is not a time")
    times = np.rint(exact).astype(np.int64)
    if unit == "d":
        times = _snapped(times, cells)
    if origin:
        return _zoned([as_datetime(time).replace(tzinfo=None) for time in times], cells, label, settings)
    if form in CALENDARS or (
        not form and not settings.start_time and _UNIX_US[0] <= np.median(times) < _UNIX_US[1]
    ):
        return Stamps(times, times, dated=True, zoned=True)
    return _elapsed(times, label, settings)


def _unit_of(counts: NDArray[np.float64], label: list[str], step_us: int) -> str:
    """The unit that the label names. A bare number must be Unix time, or count the rounds' own seconds."""
    ends = (re.fullmatch(r".*[(\[] ?(\w+) ?[)\]]|(?:\D*[\W_])?([^\W_]+)", part.lower()) for part in label)
    words = [end[1] or end[2] for end in ends if end]
    units = {unit for unit, names in _UNIT_WORDS.items() for word in words if re.fullmatch(names, word)}
    typical, steps = np.median(counts), np.diff(np.unique(counts)) * SECOND_US / step_us
    if not units:
        # Such as 2027031608, for eight o'clock.
        spelt = all(re.fullmatch(r"20\d\d(0\d|1[012])[0-3]\d[012]\d", f"{count:.0f}") for count in counts)
        units = {
            u for u in ("s", "ms") if _UNIX_US[0] <= typical * TIME_UNITS_US[u] < _UNIX_US[1] and not spelt
        }
    if not units and not any(re.search(r"[(\[](?!-)", part) for part in label):
        in_step = not len(steps) or (round(steps.min()) == 1 and np.abs(steps - steps.round()).max() <= 0.25)
        units = {"s"} if in_step and typical < _FIRST_SERIAL_DAY else set()
    if len(units) != 1 or (units == {"d"} and typical >= _FIRST_SERIAL_DAY):
        choices = ", ".join([*TIME_UNITS_US, *CALENDARS])
        raise BadStamp(0, f"could be a date or time elapsed; {how_to_set('time_format')} to one of {choices}")
    return units.pop()


def _snapped(times: Times, cells: Sequence[str]) -> Times:
    """Whole minutes or seconds have no exact decimal in days, so take those that round to what is written."""
    decimals = max(len(re.split(r"[.,]", cell + ".")[1]) for cell in cells)
    for grain in (60 * SECOND_US, SECOND_US):
        whole = (times + grain // 2) // grain * grain
        if np.abs(whole - times).max() <= TIME_UNITS_US["d"] / 10 ** min(decimals, 9) / 2 + 1000:
            return whole
    return times


def _elapsed(times: Times, label: list[str], settings: ReadingsSettings) -> Stamps:
    cure = "if the recording began again there, split the file; if not, sort its rows by time"
    _require(np.diff(times, prepend=times[0]) >= 0, f"steps back: {cure}")
    if not settings.start_time:
        return Stamps(times, times, dated=False, zoned=True)
    start = datetime.fromisoformat(settings.start_time)
    zone = start.tzinfo or _zone_of(label, settings)
    times = times + _in_utc([start], zone or UTC, fold=0)
    _require((times >= -2e15) & (times <= 1e16), "has an unlikely year, counted from start_time")
    return Stamps(times, times, dated=True, zoned=bool(zone))


def _zoned(
    times: list[datetime], cells: Sequence[str], label: list[str], settings: ReadingsSettings
) -> Stamps:
    for index, time in enumerate(times):
        if (time.tzinfo is None) != (times[0].tzinfo is None):
            raise BadStamp(index, f"and {cells[0]!r} must both have a time zone, or neither")
    zone = None if times[0].tzinfo else _zone_of(label, settings)
    first = _in_utc(times, zone or UTC, fold=0)
    second = _in_utc(times, zone, fold=1) if zone else first
    _require(
        second >= first, f"is skipped in {zone}; if the logger kept winter time, give its offset instead"
    )
    _require((first >= -2e15) & (first <= 1e16), "has an unlikely year")
    return Stamps(first, second, dated=True, zoned=bool(zone or times[0].tzinfo))


def _in_utc(times: list[datetime], zone: tzinfo, fold: int) -> Times:
    aware = (time if time.tzinfo else time.replace(tzinfo=zone, fold=fold) for time in times)
    return np.array([(time - EPOCH) // _MICROSECOND for time in aware], np.int64)


def _zone_of(label: list[str], settings: ReadingsSettings) -> tzinfo | None:
    text = " ".join(re.sub("[−–]", "-", " ".join(label)).split())
    if named := _OF_A_ZONE.search(text):
        with suppress(ValueError):
            if clear := _NAMES_A_ZONE.fullmatch(text.lower()):
                return time_zone(clear["zone"].replace(" ", ""))
        if not settings.time_zone:
            where = f"in {named[0]}" if named[0].isalpha() and not named[1] else f"under {text!r}"
            raise BadStamp(0, f"is {where}, which may mean several zones; {how_to_set('time_zone')}")
    return time_zone(settings.time_zone) if settings.time_zone else None


def _dated(cells: Sequence[str], settings: ReadingsSettings) -> list[datetime]:
    """ISO 8601 is read at once. The other dates must all be in one order, so they are read together."""
    parts: list[tuple[str | None, datetime]] = []
    first_cells: dict[str, int] = {}
    form = settings.time_format
    for index, cell in enumerate(cells):
        for word, half in zip(settings.am_pm or [], ("AM", "PM"), strict=False):
            if word in cell:
                cell = cell.replace(word, half)
                break
        try:
            parts.append((None, datetime.strptime(cell, form)) if form else _split(cell))
        except ValueError:
            raise BadStamp(index, f"does not fit time_format {form!r}" if form else NOT_A_TIME) from None
        if (text := parts[-1][0]) is not None:
            first_cells.setdefault(text, index)
    days = _days(first_cells, settings.date_order)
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
        raise BadStamp(furthest, f"does not fit date_order {stated!r}" if stated else NOT_A_TIME)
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
