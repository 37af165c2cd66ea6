"""A broker's message as the lines of a table, so that the file reader's rules apply to it."""

import csv
import io
import re
from collections.abc import Iterator
from decimal import Decimal
from typing import Any, Final, NamedTuple

import msgspec

from oddspan.feed.live import LiveLayout, lines_of
from oddspan.site.formats.columns import role, temperature_unit
from oddspan.site.formats.text import shown
from oddspan.site.formats.units import is_other_than_celsius
from oddspan.site.settings import ReadingsSettings, how_to_add

_FORM: Final = 'send {"sensor": "H1", "value": 601.2, "time": "2027-03-02T08:50:30Z"}'
_NO_TIME: Final = f"has no time, so it may have waited at the broker for any length of time; {_FORM}"
_NOT_BARE: Final = "is not in the form H1,601.2,2027-03-02T08:50:30Z, and has no header above it"
_TIME: Final = r"\d:\d\d|\d{8}"
_BARE: Final = re.compile(rf"[^,]+,[^,]*,[^,]*({_TIME})[^,]*(,[^,]*)?")
_ZONED_FRACTION: Final = re.compile(r"(?<=:\d\d),(?=\d+(Z|[-+]\d\d:?\d\d)\b)")
"""The comma that ISO 8601 allows in a time."""
_DECIMAL: Final = re.compile(r"\s*[-+]?\d+\.\d+([eE][-+]?\d{1,3})?\s*")
_NOT_FINITE: Final = re.compile(r"(?<=[:,\[\s])[-+]?(nan(\(\w*\))?|inf(inity)?)(?=\s*[,}\]])", re.I)
"""Python, C and many loggers write these, though JSON lacks them."""
_ONE_MEANING: Final = re.compile(r"[-+]?\d*\.?\d*([eE][-+]?\d+)?|\D*")
_YEAR_FIRST: Final = re.compile(r"\d{4}\D.*|[\d.]+")
_ZEROS: Final = str.maketrans("123456789", "0" * 9)
_DECODER: Final = msgspec.json.Decoder(float_hook=Decimal)
_ENCODER: Final = msgspec.json.Encoder(decimal_format="number")


class MadeLine(NamedTuple):
    header: str
    text: str
    form: str | None
    """Lines of one form mean together what each means alone. None if it needs its logger's habits."""


class Unfit(NamedTuple):
    """A part of a message, as a message by itself."""

    text: str
    cause: str


def parts_of(topic: str, text: str, layout: LiveLayout) -> list[MadeLine | Unfit] | None:
    """None if the message is a table with a head of its own."""
    text = text.rstrip("\0")  # A program in C may send its string's end along.
    if text.lstrip().startswith(("{", "[")):
        return list(_json(topic, text, layout))
    lines = [line.strip() for line in lines_of(text) if line.strip()]
    # Unlike a title or a header, a record has figures after its first cell.
    if any(map(_BARE.fullmatch, lines)) and all(
        re.search(r",\s*-?\d", line) or _BARE.fullmatch(line) for line in lines[:1]
    ):
        return [_bare(line, layout.stated) for line in lines]
    if len(lines) == 1:
        return [Unfit(text, f"{shown(text)} {_NOT_BARE if re.search(_TIME, text) else _NO_TIME}")]
    return None if lines else []


def _bare(line: str, stated: ReadingsSettings) -> MadeLine | Unfit:
    """Commas part its cells, so a point in an unquoted one is decimal."""
    if not _BARE.fullmatch(line):
        return Unfit(line, f"{shown(line)} {_NOT_BARE}")
    name, first, time, *more = (cell.strip() for cell in _ZONED_FRACTION.sub(".", line).split(","))
    value, *warmth = (Decimal(c) if _DECIMAL.fullmatch(c) else c.strip('"') for c in (first, *more))
    further = {"temperature": warmth[0]} if warmth else {}
    return _line(name.strip('"'), ("value", value), {"time": time.strip('"')}, further, stated)


def _json(topic: str, text: str, layout: LiveLayout) -> Iterator[MadeLine | Unfit]:
    try:
        content = _DECODER.decode(_NOT_FINITE.sub("null", text))
    except (msgspec.DecodeError, RecursionError) as error:
        lines = [line.strip() for line in lines_of(text) if line.strip()]
        if len(lines) > 1 and any(line[0] + line[-1] in ("{}", "[]") for line in lines):
            for line in lines:
                yield from _json(topic, line.removesuffix(","), layout) if line not in "[]" else ()
        else:
            yield Unfit(text, f"{shown(text)} is not JSON: {error}")
        return
    for record in content if isinstance(content, list) else [content]:
        yield from _record(topic, record, layout)


def _record(topic: str, record: Any, layout: LiveLayout) -> Iterator[MadeLine | Unfit]:
    """One sensor's, if it has a `value`. Otherwise each key but the time's names a sensor."""
    stated = layout.stated
    roles = {key: role(key) for key in record} if isinstance(record, dict) else {}
    clocks = [key for own in ("date", "time") for key in roles if roles[key] == own and key != "T"]
    if not clocks:
        yield Unfit(text := _encoded(record), f"{shown(text)} {_NO_TIME}")
        return
    for own in ("date", "time", "value", "sensor"):
        if len(keys := [key for key in roles if roles[key] == own and key != "T"]) > 1:
            both = f"{shown(keys[0])} and {shown(keys[1])}"
            yield Unfit(_encoded(record), f"{both} could each be the {own}; send one")
            return
    time, cells = {key: str(record[key]) for key in clocks}, {roles[key]: record[key] for key in record}
    heading = next((key for key in roles if roles[key] == "value"), "value")
    if "value" in cells:
        values = {cells["sensor"] if "sensor" in cells else topic.rpartition("/")[2]: cells["value"]}
        further = _warmth(record) | {key: cells[key] for key in ("unit", "units") if key in cells}
    else:
        values = cells["values"] if isinstance(cells.get("values"), dict) else record
        further = _warmth(values) if layout.shares_warmth() else {}
        values = {key: each for key, each in values.items() if key not in clocks}
    for name, value in values.items():
        if name in (stated.ignore or ()) and isinstance(value, dict | list):
            continue
        if isinstance(value, dict | list):
            cause = f"{shown(str(name))} holds an object or a list, and nested values are not read"
            cure = f"{_FORM}; to pass it over, {how_to_add(stated, ignore=[str(name)])}"
            part = record if "value" in cells else {key: record[key] for key in clocks} | {name: value}
            yield Unfit(_encoded(part), f"{cause}; {cure}")
        else:
            yield _line(name, (heading, value), time, further, stated)


def _warmth(record: dict[str, Any]) -> dict[str, Any]:
    """The record's own temperature, under a heading that keeps its unit. One in °C is preferred."""
    units = {key: unit for key in record if (unit := temperature_unit(key)) is not None}
    for key in sorted(units, key=lambda key: (is_other_than_celsius(units[key]), not units[key]))[:1]:
        return {f"temperature ({units[key]})" if units[key] else "temperature": record[key]}
    return {}


def _encoded(record: Any) -> str:
    return _ENCODER.encode(record).decode()


def _line(
    name: Any,
    value: tuple[str, Any],
    clock: dict[str, str],
    further: dict[str, Any],
    stated: ReadingsSettings,
) -> MadeLine:
    """Each cell keeps its key as its heading, which may name a unit or a zone."""
    numbers, time = [_cell(value[1]), *map(_cell, further.values())], " ".join(clock.values())
    marks = stated.decimal_mark or all(map(_ONE_MEANING.fullmatch, numbers))
    order = stated.date_order or stated.time_format or _YEAR_FIRST.fullmatch(time)
    header, line = (
        _row("sensor", value[0], *clock, *further),
        _row(str(name), numbers[0], *clock.values(), *numbers[1:]),
    )
    return MadeLine(header, line, time.translate(_ZEROS) if marks and order else None)


def _row(*cells: str) -> str:
    csv.writer(line := io.StringIO(), lineterminator="\n").writerow(" ".join(c.splitlines()) for c in cells)
    return line.getvalue()


def _cell(value: Any) -> str:
    """A number is written without a mark, so that it means the same under any `decimal_mark`."""
    if isinstance(value, Decimal):
        sign, digits, exponent = value.as_tuple()
        return f"{'-' * sign}{''.join(map(str, digits))}e{exponent}"
    return "" if value is None else str(value)
