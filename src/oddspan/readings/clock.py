"""The cells of a time column: dates, numbers that stand for dates, or time elapsed."""

import re
from collections.abc import Iterable
from datetime import UTC, datetime
from itertools import islice
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.readings.dates import read_dates
from oddspan.readings.numerals import BadNumber, Numerals, is_number
from oddspan.readings.sheet import BATCH_CELLS
from oddspan.readings.times import (
    SECOND_US,
    BadStamp,
    Stamps,
    Times,
    as_us,
    in_zone,
    require,
    zone_of,
)
from oddspan.settings.schema import (
    CALENDARS,
    NO_TIMES,
    TIME_UNITS_US,
    ReadingsSettings,
    how_to_set,
)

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
_DAY, _MINUTE = r"(0[1-9]|1[012])(0[1-9]|[12]\d|3[01])", r"([01]\d|2[0-4])[0-5]\d"
_IN_DIGITS: Final = (
    r"20\d\d(0\d|1[012])[0-3]\d[012]\d",
    rf"\d\d{_DAY}{_MINUTE}",
    rf"20\d\d[0-3]\d\d{_MINUTE}[0-5]\d",
    rf"20\d\d{_DAY}{_MINUTE}[0-5]\d\d\d",
)
"""Dates of the size of Unix time: yyyymmddhh, yymmddhhmm, yyyydddhhmmss and yyyymmddhhmmssff."""


def read_stamps(
    cells: Iterable[str], label: list[str], settings: ReadingsSettings, numerals: Numerals, step_us: int
) -> Stamps:
    """`label` is the column's heading and unit, which may name a zone or a unit of time. Raises BadStamp.

    `step_us` is the time from round to round. In a file without times, the cells count its rows from 0.
    """
    form, first = settings.time_format or "", next(iter(cells))
    if settings.time_column == [NO_TIMES]:
        cause = "the row above is no whole record, so this one's time is not known; delete it, or write NaN"
        places = np.fromiter(map(int, cells), np.int64)
        require(places == np.arange(len(places)), cause)
        return _elapsed(places * step_us, label, settings)
    if "%" in form or not (form or is_number(first)):
        stamps = read_dates(cells, label, settings)
    else:
        counts = _counts(cells, numerals)
        unit, origin = CALENDARS.get(form) or (form or _unit_of(counts, label, step_us), 0)
        exact = (counts - origin) * TIME_UNITS_US[unit]
        require(np.abs(exact) < 1e16, "is not a time")
        times = np.rint(exact).astype(np.int64)
        if unit == "d":
            times = _snapped(times, cells)
        # A count from an earlier year, such as 1990, may be as large as Unix time.
        unix = _UNIX_US[0] <= np.median(times) < _UNIX_US[1] and (settings.start_time or "2001") >= "2001"
        if not (unix or form in CALENDARS):
            return _elapsed(times, label, settings)
        stamps = in_zone(times, zone_of(label, settings) if origin else UTC)._replace(local=bool(origin))
    if settings.start_time:
        raise BadStamp(0, "has its own date, so start_time cannot apply")
    return stamps


def _counts(cells: Iterable[str], numerals: Numerals) -> NDArray[np.float64]:
    parts, remaining = list[NDArray[np.float64]](), iter(cells)
    while part := list(islice(remaining, BATCH_CELLS)):
        try:
            parts.append(numerals.parse(part))
        except BadNumber as bad:
            raise BadStamp(len(parts) * BATCH_CELLS + bad.index, bad.cause) from None
    counts = np.concatenate(parts)
    require(np.abs(counts) < 1e19, "is not a time")
    return counts


def _unit_of(counts: NDArray[np.float64], label: list[str], step_us: int) -> str:
    """The unit that the label names. A bare number must be Unix time, or count the rounds' own seconds."""
    ends = (re.fullmatch(r".*[(\[] ?(\w+) ?[)\]]|(?:\D*[\W_])?([^\W_]+)", part.lower()) for part in label)
    words = [end[1] or end[2] for end in ends if end]
    units = {unit for unit, names in _UNIT_WORDS.items() for word in words if re.fullmatch(names, word)}
    typical, steps = np.median(counts), np.diff(np.unique(counts)) * SECOND_US / step_us
    if not units:
        spelt = any(all(re.fullmatch(form, f"{count:.0f}") for count in counts) for form in _IN_DIGITS)
        units = {
            u
            for u in ("s", "ms", "us", "ns")
            if _UNIX_US[0] <= typical * TIME_UNITS_US[u] < _UNIX_US[1] and not spelt
        }
    if not units and not re.search(r"[(\[](?!-)", "".join(label)) and set(label[1:]) <= {"-"}:
        in_step = not len(steps) or (round(steps.min()) == 1 and np.abs(steps - steps.round()).max() <= 0.25)
        units = {"s"} if in_step and typical < _FIRST_SERIAL_DAY else set()
    if len(units) != 1 or (units == {"d"} and typical >= _FIRST_SERIAL_DAY):
        choices = ", ".join([*TIME_UNITS_US, *CALENDARS, "or to a pattern such as %y%m%d%H%M"])
        raise BadStamp(0, f"could be a date or time elapsed; {how_to_set('time_format')} to one of {choices}")
    return units.pop()


def _snapped(times: Times, cells: Iterable[str]) -> Times:
    """Whole minutes or seconds have no exact decimal in days, so take those that round to what is written."""
    decimals = max(len(re.split(r"[.,]", cell + ".")[1]) for cell in cells)
    for grain in (60 * SECOND_US, SECOND_US):
        whole = (times + grain // 2) // grain * grain
        if np.abs(whole - times).max() <= TIME_UNITS_US["d"] / 10 ** min(decimals, 9) / 2 + 1000:
            return whole
    return times


def _elapsed(times: Times, label: list[str], settings: ReadingsSettings) -> Stamps:
    cure = "if the recording began again there, split the file; if not, sort its rows by time"
    firsts = np.sort(np.unique(times, return_index=True)[1])
    for index in firsts[1:][np.diff(times[firsts]) < 0][:1].tolist():
        raise BadStamp(index, f"steps back: {cure}")
    if not settings.start_time:
        return Stamps(times, times, dated=False, zoned=True)
    start_us, zoned = start_of(settings, label)
    times = times + start_us
    require((times >= -2e15) & (times <= 1e16), "has an unlikely year, counted from start_time")
    return Stamps(times, times, dated=True, zoned=zoned)


def start_of(settings: ReadingsSettings, label: list[str]) -> tuple[int, bool]:
    """`start_time`, and whether anything names its zone."""
    start = datetime.fromisoformat(settings.start_time or "")
    zone = start.tzinfo or zone_of(label, settings)
    return as_us(start.replace(tzinfo=zone)), bool(zone)
