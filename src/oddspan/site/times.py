"""The `time` column: stamps in ISO 8601 or as spreadsheets write them, turned into rounds.

Only the gaps between stamps matter. So where day and month could be either way round, both orders are
tried, and the file is refused only if both are possible and they give different rounds.
"""

import re
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from typing import Final

MONTHS: Final = (
    *("january", "february", "march", "april", "may", "june"),
    *("july", "august", "september", "october", "november", "december"),
)
_CLOCK: Final = re.compile(
    r"(?P<date>.*?)(?:[\s,t_]+(?:at )?(?P<hour>\d\d?):(?P<minute>\d\d)(?::(?P<second>\d\d(?:[.,]\d+)?))?"
    r"\s*(?:(?P<half>[ap])\.?m\.?)?\s*(?P<zone>z|utc|gmt)?\s*(?P<offset>[+-]\d\d(?::?\d\d)?)?)?"
)
_WEEKDAY: Final = re.compile(r"^(mon|tue|wed|thu|fri|sat|sun)[a-z]*\.?,?\s*")


class BadStamp(ValueError):
    def __init__(self, stamp: str, cause: str) -> None:
        self.stamp, self.cause = stamp, cause


def rounds_of(stamps: Sequence[str], round_seconds: float) -> dict[str, int]:
    """The earliest stamp is round 0, and each belongs to the nearest round. Raises BadStamp."""
    readings, faults = [], []
    for day_first in (True, False):
        try:
            times = _times(stamps, day_first)
        except BadStamp as fault:
            faults.append(fault)
            continue
        start = min(times)
        readings.append([round((time - start).total_seconds() / round_seconds) for time in times])
    if not readings:
        raise max(faults, key=lambda fault: stamps.index(fault.stamp))
    for stamp, one, other in zip(stamps, readings[0], readings[-1], strict=True):
        if one != other:
            raise BadStamp(stamp, "could be day/month or month/day; write dates as 2027-03-31")
    return dict(zip(stamps, readings[0], strict=True))


def earliest(stamps: Sequence[str]) -> datetime:
    """Of stamps that `rounds_of` accepts."""
    try:
        return min(_times(stamps, True)).astimezone(UTC)
    except BadStamp:
        return min(_times(stamps, False)).astimezone(UTC)


def _times(stamps: Sequence[str], day_first: bool) -> list[datetime]:
    times: list[datetime] = []
    for stamp in stamps:
        try:
            times.append(_parse(stamp, day_first))
        except (ValueError, OverflowError):
            hint = "; format the column as dates" if re.fullmatch(r"[\d.,]+", stamp) else ""
            raise BadStamp(stamp, f"is not a date and time such as 2027-03-31T08:50:30Z{hint}") from None
        if (times[-1].tzinfo is None) != (times[0].tzinfo is None):
            raise BadStamp(stamp, f"and {stamps[0]!r} must both have a time zone, or neither")
    return [time if time.tzinfo else time.replace(tzinfo=UTC) for time in times]


def _parse(stamp: str, day_first: bool) -> datetime:
    if re.match(r"\d{4}-\d\d-\d\d[T ]\d\d:?\d\d|\d{8}T|\d{4}-W", stamp):
        try:
            return datetime.fromisoformat(stamp)
        except ValueError:
            pass
    parts = _CLOCK.fullmatch(" ".join(stamp.lower().split())[:80])
    assert parts is not None
    hour, second = int(parts["hour"] or 0), float((parts["second"] or "0").replace(",", "."))
    minute = int(parts["minute"] or 0)
    if hour > (12 if parts["half"] else 24) or minute > 59 or second >= 61:
        raise ValueError(stamp)
    if parts["half"]:
        hour = hour % 12 + 12 * (parts["half"] == "p")
    zone = parts["offset"] or ("Z" if parts["zone"] else "")
    year, month, day = _date(parts["date"], day_first)
    midnight = datetime.fromisoformat(f"{year:04}-{month:02}-{day:02}T00:00{zone}")
    return midnight + timedelta(hours=hour, minutes=minute, seconds=second)


def _date(text: str, day_first: bool) -> tuple[int, int, int]:
    text = re.sub(r"(?<=\d)(st|nd|rd|th)\b", "", _WEEKDAY.sub("", text))
    first, middle, last = re.split(r"[\s,./-]+", text.strip(" ,."))
    if len(first) == 4 and first.isdigit():
        year, month, day = first, middle, last
    elif first.isalpha() or not (middle.isalpha() or day_first or "." in text):
        month, day, year = first, middle, last
    else:
        day, month, year = first, middle, last
    if month.isalpha():
        (number,) = [n for n, name in enumerate(MONTHS, 1) if len(month) >= 3 and name.startswith(month)]
    else:
        number = int(month)
    return int(year) + 2000 * (len(year) <= 2), number, int(day)
