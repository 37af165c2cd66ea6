"""Dates and times of day, in any spelling."""

import re
from array import array
from collections.abc import Iterable
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from functools import cache
from typing import Final

import numpy as np

from oddspan.readings.text import MONTHS
from oddspan.readings.times import EPOCH, BadStamp, Stamps, as_us, in_zone, lettered, zone_name, zone_of
from oddspan.settings.schema import DATE_ORDERS, ReadingsSettings, how_to_set, time_zone

_CLOCK: Final = re.compile(
    r"(?P<date>.*?)(?:[\s,t_]+(?:at )?(?P<hour>\d\d?):(?P<minute>\d\d)(?::(?P<second>\d\d(?:[.,]\d+)?))?"
    r"\s*(?:(?P<half>[ap])\.?m\.?)?\s*(?P<zone>(?:z|utc|gmt)?\s*(?:[+-]\d\d?(?::?\d\d)?)?))?"
)
_ISO: Final = re.compile(r"(\d{4}-\d\d-\d\d[T ]\d\d:?\d\d|\d{8}T|\d{4}-W[-\d]+T?)[\d:., ]*(Z|[+-][\d:]+)?")
"""Whole, as `fromisoformat` passes over words, such as PM, after six decimals."""
_ZONE_LETTERS: Final = re.compile(
    r"(:[\d:.,]++(?: ?[AaPp][Mm])?+) ?\(?([A-Z]{1,4}T|UTC|MES?Z|MSK)\b\)?+(?! ?[+-]| [AP]M)"
)
"""As in `08:50:30 CEST`."""
_DIGITS: Final = {"Y": 4, "j": 3} | dict.fromkeys("ymdHIMS", 2)
"""Of each `strptime` directive that is a number."""
NOT_A_TIME: Final = "is not a date and time such as 2027-03-31T08:50:30Z"


def read_dates(cells: Iterable[str], label: list[str], settings: ReadingsSettings) -> Stamps:
    """Any but ISO 8601 must all be in one order, so they are read together."""
    times, firsts, first_cells = array("q"), array("q"), dict[str, int]()
    zone_numbers, zones = array("H"), dict[str, int]()
    form, first_cell, zoned, unlike = settings.time_format, "", False, 0
    if form and "%p" in form and "%I" not in form:
        raise BadStamp(0, f"would lose its AM or PM under time_format {form!r}; write the hour as %I")
    for index, cell in enumerate(cells):
        try:
            text, time, zone = _parts(cell, settings)
        except ValueError:
            unfit = f"does not fit time_format {form!r}, or lacks a digit"
            raise BadStamp(index, unfit if form else NOT_A_TIME) from None
        if not index:
            first_cell, zoned = cell, bool(zone)
        if text is not None and re.fullmatch(r"\d+:\d\d(:[\d.,]+)?( ?[ap]m)?", text):
            even = f"or if the records are evenly spaced, {how_to_set('time_column', 'interval_seconds')}"
            cure = f"add a column of dates, or write time elapsed as seconds; {even}, the first to 'none'"
            raise BadStamp(index, f"is not a date and time, as it has no day: {cure}")
        if bool(zone) != zoned:
            unlike = unlike or index
        times.append(as_us(time))
        zone_numbers.append(zones.setdefault(zone, len(zones)))
        firsts.append(-1 if text is None else first_cells.setdefault(text, index))
    days = _days(first_cells, settings.date_order)
    if unlike:
        raise BadStamp(unlike, f"and {first_cell!r} must both have a time zone, or neither")
    days_us = np.array([0, *(days[text] // timedelta(microseconds=1) for text in first_cells)], np.int64)
    whole = np.asarray(times) + days_us[np.searchsorted([-1, *first_cells.values()], firsts)]
    if not zoned:
        return in_zone(whole, zone_of(label, settings))._replace(local=True)
    return lettered(
        in_zone(whole, UTC)._replace(zones=list(zones), zone_of=np.asarray(zone_numbers)), settings
    )


def proved_order(cells: list[str], settings: ReadingsSettings) -> str | None:
    """The only `date_order` that fits these cells, which have been read as times."""
    if settings.time_format or _ISO.fullmatch(cells[0]):
        return None
    texts, fitting = {text: 0 for cell in cells if (text := _parts(cell, settings)[0])}, []
    for order in DATE_ORDERS:
        with suppress(BadStamp):
            _days(texts, order)
            fitting.append(order)
    return fitting[0] if len(fitting) == 1 else None


def _parts(cell: str, settings: ReadingsSettings) -> tuple[str | None, datetime, str]:
    """As `_split`, and the zone that the cell names: an offset, which the time includes, or letters."""
    form, letters = settings.time_format, ""
    for word, half in zip(settings.am_pm or [], ("AM", "PM"), strict=False):
        if word in cell:
            cell = cell.replace(word, half)
            break
    if (not form or "%Z" in form) and (found := _ZONE_LETTERS.search(cell)):
        cell, letters = cell.replace(found[0], found[1]), found[2]
    text, time = (None, _by_pattern(cell, form)) if form else _split(cell)
    return text, time, letters or zone_name(time.tzinfo)


def _by_pattern(cell: str, form: str) -> datetime:
    """Numbers that touch need all their digits: `strptime` alone reads `200` under `%H%M` as 20:00."""
    form, digits, widths = _compiled(form)
    if not (found := digits.fullmatch(cell)):
        raise ValueError(cell)
    return datetime.strptime("".join(map(str.zfill, found.groups(), widths)), form)


@cache
def _compiled(form: str) -> tuple[str, re.Pattern[str], list[int]]:
    """The form without its zone's letters, a pattern with a group for each part, and each part's digits."""
    form, groups, widths = re.sub(r" ?\(?%Z\)?", "", form), [], []
    for numbers, other in re.findall(rf"((?:%[{''.join(_DIGITS)}]){{2,}})|(%.|\s+|.)", form):
        widths.append(sum(_DIGITS[letter] for letter in numbers[1::2]))
        if numbers.startswith(("%H", "%I")):  # As a number, a time of day can only have lost leading zeros.
            groups.append(rf"(\d{{1,{widths[-1]}}})")
        elif numbers:
            groups.append(rf"(\d{{{widths[-1]}}})")
        else:
            groups.append(
                "(.+?)" if "%" in other else r"(\s+)" if other.isspace() else f"({re.escape(other)})"
            )
    return form, re.compile("".join(groups), re.IGNORECASE), widths


def _split(cell: str) -> tuple[str | None, datetime]:
    """The date's text, and the time on the first day of 1970; or None, and the whole time."""
    if _ISO.fullmatch(cell):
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
    fitting: dict[str, dict[str, datetime]] = {}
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
            fitting[order] = dates
    if not fitting:
        raise BadStamp(furthest, f"does not fit date_order {stated!r}" if stated else NOT_A_TIME)
    for text, index in first_cells.items():
        if len(meanings := {f"{dates[text]:%Y-%m-%d}": order for order, dates in fitting.items()}) > 1:
            cure = f"for the first, {how_to_set(date_order=meanings[min(meanings)])}"
            raise BadStamp(index, f"could be {' or '.join(sorted(meanings))}; {cure}")
    return {text: date - EPOCH.replace(tzinfo=None) for text, date in fitting.popitem()[1].items()}


def _date(text: str, order: str, stated: bool) -> datetime:
    numbers = re.findall(r"\d+", text)
    if re.search(MONTHS, text) and len(numbers) == 2:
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
