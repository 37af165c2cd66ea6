"""A broker's message as the lines of a table, so that the file reader's rules apply to it."""

import csv
import io
import re
from collections.abc import Callable, Iterator
from typing import Any, Final

import msgspec

from oddspan.errors import UserError
from oddspan.feed.live import lines_of
from oddspan.site.formats.columns import is_temperature, role
from oddspan.site.formats.text import shown

HEADER: Final = "sensor,value,time\n"
WITH_TEMPERATURE: Final = "sensor,value,time,temperature\n"
_NO_TIME: Final = (
    "has no time, so it may have waited at the broker for any length of time;"
    ' send {"sensor": "H1", "value": 601.2, "time": "2027-03-02T08:50:30Z"}'
)
_NOT_BARE: Final = "is not in the form H1,601.2,2027-03-02T08:50:30Z, and has no header above it"
_TIME: Final = r"\d:\d\d|\d{8}"
_BARE: Final = re.compile(rf"[^,]+,[^,]*,[^,]*({_TIME})[^,]*(,[^,]*)?")
_JSON: Final = msgspec.json.Decoder()


def lines_in(topic: str, text: str, warn: Callable[[str], None]) -> list[tuple[str, str]] | None:
    """Each with its header. None if the message is a table with a head of its own. Raises UserError."""
    text = text.rstrip("\0")  # A program in C may send its string's end along.
    if text.lstrip().startswith(("{", "[")):
        try:
            # Python and many loggers write these three, though JSON lacks them.
            content = _JSON.decode(re.sub(r"(?<=[:,\[ ])(NaN|-?Infinity)(?=\s*[,}\]])", "null", text))
        except (msgspec.DecodeError, RecursionError) as error:
            raise UserError(f"{shown(text)} is not JSON: {error}") from None
        records = content if isinstance(content, list) else [content]
        return [_line(cells) for record in records for cells in _rows(topic, record)]
    lines = [line.strip() for line in lines_of(text) if line.strip()]
    if lines and _BARE.fullmatch(lines[0]):
        whole = [line for line in lines if line.count(",") >= 2]
        for line in sorted({*lines} - {*whole})[:1]:
            warn(f"{topic}: {shown(line)} {_NOT_BARE}")
        return [(WITH_TEMPERATURE if line.count(",") > 2 else HEADER, f"{line}\n") for line in whole]
    if len(lines) == 1:
        raise UserError(f"{shown(text)} {_NOT_BARE if re.search(_TIME, text) else _NO_TIME}")
    return None if lines else []


def _rows(topic: str, record: Any) -> Iterator[list[Any]]:
    """One sensor's, if it has a `value`. Otherwise each key but the time's names a sensor."""
    roles = {key: role(key) for key in record} if isinstance(record, dict) else {}
    clocks = [key for own in ("date", "time") for key in roles if roles[key] == own and key != "T"]
    if not clocks:
        raise UserError(f"{shown(msgspec.json.encode(record).decode())} {_NO_TIME}")
    if len({roles[key] for key in clocks}) < len(clocks):
        raise UserError(f"{shown(clocks[-2])} and {shown(clocks[-1])} could each be the time; send one")
    time, cells = " ".join(str(record[key]) for key in clocks), {roles[key]: record[key] for key in record}
    if "value" in cells:
        warmth = [record[key] for key in record if is_temperature(key)][:1]
        yield [cells.get("sensor", topic.rpartition("/")[2]), cells["value"], time, *warmth]
    else:
        values = cells["values"] if isinstance(cells.get("values"), dict) else record
        yield from ([name, value, time] for name, value in values.items() if name not in clocks)


def _line(cells: list[Any]) -> tuple[str, str]:
    line = io.StringIO()
    plain = (" ".join(str(cell).splitlines()) if cell is not None else "" for cell in cells)
    csv.writer(line, lineterminator="\n").writerow(plain)
    return WITH_TEMPERATURE if len(cells) > 3 else HEADER, line.getvalue()
