"""A CSV file's text, and what a single cell of it looks like."""

import csv
import io
import json
import re
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO, Final, TextIO

from oddspan.errors import UserError
from oddspan.readings.numerals import is_number
from oddspan.settings import limits
from oddspan.settings.schema import ReadingsSettings, how_to_set

MONTHS: Final = "jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec"
_A_TIME: Final = re.compile(
    rf"^\s*[-+.,]*\d[-+.,:/%eE\d ]*$|(?<![-−+\d])\d\d?:\d\d|^\d{{8}}"
    rf"|(?i:(\b|\d)({MONTHS})[a-z]*\W*\d\d?\W*\d)"
)
SETTING: Final = re.compile(r"\s*[^\W\d][^=:]*(=|(?<!\d):)")
"""Such as `T0 =08:50:00` or `Zero: 08:50`, which catman writes for each column under the header."""


def shown(cell: str) -> str:
    return repr(cell if len(cell) <= 40 else cell[:40] + "…")


def of_a_record(cell: str) -> bool:
    """A number, a date or a time of day, as against a unit such as `1/s` or `UTC+01:00`."""
    return bool(_A_TIME.search(cell) and not SETTING.match(cell)) or is_number(cell)


def heading(cell: str) -> str:
    return re.sub(r"\s*[(\[](m|s)[)\]]$", "", cell.strip().casefold())


def headed(path: Path, header: Sequence[str], stated: ReadingsSettings) -> list[str]:
    """The header with the site's own `headings` in it."""
    headings = stated.headings or {}
    if max(headings, default=0) > len(header):
        raise UserError(f"{path} has {len(header)} columns, and headings names column {max(headings)}")
    return [headings.get(column, cell.strip()) for column, cell in enumerate(header, 1)]


def _codec(start: bytes, encoding: str | None) -> str:
    """A byte-order mark overrules `encoding`, which is UTF-8 by default."""
    marked = json.detect_encoding(start)
    return encoding if encoding and marked == "utf-8" else marked


def as_text(raw: BinaryIO, encoding: str | None, errors: str = "strict") -> TextIO:
    codec = _codec(raw.read(4), encoding)
    raw.seek(0)
    return io.TextIOWrapper(raw, codec, errors, newline="")


def decoded(body: bytes, encoding: str | None) -> str:
    return body.decode(_codec(body[:4], encoding), "replace")


@contextmanager
def open_text(path: Path, encoding: str | None) -> Iterator[TextIO]:
    try:
        with as_text(path.open("rb"), encoding) as file:
            yield file
    except UnicodeError:
        cure = f"save it as 'CSV UTF-8', or {how_to_set(encoding='windows-1252')} (Western Windows)"
        raise UserError(f"{path} is not {encoding or 'UTF-8'} text; {cure}") from None
    except OSError as error:
        raise UserError(f"{path}: {error.strerror}") from None


def require_one_encoding(paths: Iterable[Path], encoding: str | None) -> None:
    """Every UTF-8 file is valid in a Windows encoding too, where it spells other names."""
    for path in paths if encoding else ():
        with open_text(path, encoding) as file, suppress(UnicodeError):
            stated = file.read(limits.MAX_TABLE_BYTES)
            with as_text(path.open("rb"), None) as plain:
                if plain.read(limits.MAX_TABLE_BYTES) != stated:
                    cure = (
                        "save it as 'CSV UTF-8', with a byte-order mark, or save every table in one encoding"
                    )
                    raise UserError(f"{path} is UTF-8, but encoding = {encoding!r} applies to it too; {cure}")


def logger_format(path: Path) -> str | None:
    """The name with which a Campbell logger's file begins."""
    try:
        with path.open("rb") as file:
            found = re.match(rb"\W*(TOA5|TOACI1|TOB\d)\b", file.read(40).replace(b"\0", b"").upper())
    except OSError as error:
        raise UserError(f"{path}: {error.strerror}") from None
    return found[1].decode() if found else None


def split_row(lines: Sequence[str], separator: str) -> tuple[list[str], int]:
    """The cells of the first row, and how many lines it takes."""
    reader = csv.reader(lines, delimiter=separator, skipinitialspace=True)
    try:
        cells, height = next(reader, []), reader.line_num
    except csv.Error:
        cells, height = [], len(lines)
    left_open = height > 1 and (not cells or "".join(lines[:height]).count('"') % 2)
    return split_row(lines[:1], separator) if left_open else (cells, height)


def check_size(path: Path, max_bytes: int) -> None:
    if path.stat().st_size > max_bytes:
        raise UserError(f"{path} is larger than the limit of {max_bytes:,} bytes")
