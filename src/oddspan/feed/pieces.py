"""Reading the spool's pieces into records.

A piece has no head of its own, so the first lines of each file are kept as its *opening*. Lines that cannot
be read are *held*: they stay in the spool, and are tried again under each new revision and at each start.
That is as of their first reading, so a time that lay ahead then does not come true by waiting.
"""

import io
import re
import time
import zlib
from collections import defaultdict
from collections.abc import Iterator
from typing import Final, NamedTuple

import numpy as np
from msgspec import structs

from oddspan.errors import UserError
from oddspan.feed.live import Habits, LiveLayout, LiveSource, Refused, Taken, lines_of
from oddspan.feed.messages import lines_in
from oddspan.feed.notices import Notices
from oddspan.feed.spool import FILE_ROWS, FeedSpool, Layer, Piece
from oddspan.site.formats.logger_file import LAYOUT
from oddspan.site.formats.text import as_text
from oddspan.site.model import Site

STEP_BYTES: Final = 1 << 20
OPENING_LINES: Final = 200
OPENING_CHARS: Final = 1 << 17
"""An opening ends with either, once it has the lines that the site's `first_row` asks for, and ten more."""
KEPT_HEADS: Final = 256
TIDY_S: Final = 600.0
_LIKE_A_RECORD: Final = re.compile(r"\d:\d\d|\d{8}|^\W*\d|[,;\t|] *-?\d[\d.]*\s*$")
_NO_DIGITS: Final = str.maketrans("", "", "0123456789")
_TIDY: Final = f"""
DELETE FROM openings WHERE rowid NOT IN (
    SELECT own.rowid FROM (SELECT stream, row FROM cursors UNION SELECT stream, row FROM pieces) AS unread
    JOIN openings AS own USING (stream)
    WHERE own.row / {FILE_ROWS} = unread.row / {FILE_ROWS}
    OR own.row = (SELECT max(row) FROM openings WHERE stream = unread.stream AND row <= unread.row)
)"""
_HELD: Final = "It is kept, and read again once the site is revised"


class _Table(NamedTuple):
    """Lines, from the `row` on, of a table that begins in row `start` with the `opening`."""

    origin: str
    opening: tuple[str, ...]
    start: int
    lines: list[str]
    row: int
    made: bool = False
    """Its head is that of `messages.py`, to which no setting of a file's layout applies."""


class PieceReader:
    """Under one revision."""

    def __init__(self, spool: FeedSpool, site: Site, notices: Notices) -> None:
        assert site.gauges
        self._spool, self._notices = spool, notices
        self._layouts = [
            LiveLayout(site.gauges, layer is Layer.TEMPERATURES, notices.warn) for layer in Layer
        ]
        self._numbers = np.array([site.number(name) for name in site.gauges.names])
        stated = site.settings.readings, site.settings.readings.of_temperatures
        self._least_lines = 10 + max(max(each.first_row or 0, each.header_row or 0) for each in stated)
        self._sources: dict[tuple[int, bool, str], tuple[tuple[str, ...], LiveSource]] = {}
        """By the first line of their heads."""
        self._taken: list[tuple[int, Taken]] = []
        self._tidy_s = 0.0
        with spool.transaction():
            spool.db.execute("UPDATE pieces SET held = 0 WHERE held = 1")

    def read(self, now_us: int) -> tuple[list[tuple[int, Taken]], bool]:
        """Some records, each with its layer, and whether more wait. Store them in the same transaction."""
        db, size = self._spool.db, 0
        by_time = defaultdict[int, dict[int, Piece]](dict)
        unread = db.execute(
            "SELECT id, read_us, layer, origin, stream, row, body FROM pieces WHERE held = 0 ORDER BY id"
        )
        while size < STEP_BYTES and (found := unread.fetchone()):
            by_time[found[1] or now_us][found[0]] = Piece(*found[2:])
            size += len(found[-1])
        unread.close()
        self._taken = []
        for read_us, own in by_time.items():
            self._now_us = read_us
            held = self._messages({key: each for key, each in own.items() if not each.stream})
            held |= {key: body for key, each in own.items() if each.stream and (body := self._lines(each))}
            rows = [(self._now_us, body, key) for key, body in held.items()]
            db.executemany("UPDATE pieces SET held = 1, read_us = ?, body = ? WHERE id = ?", rows)
            db.executemany("DELETE FROM pieces WHERE id = ?", [(key,) for key in own if key not in held])
        if by_time and time.monotonic() >= self._tidy_s:
            self._tidy_s = time.monotonic() + TIDY_S
            db.execute(_TIDY)
        return self._taken, size >= STEP_BYTES

    def _text(self, piece: Piece) -> str:
        encoding = self._layouts[piece.layer].gauges.settings.readings.encoding
        return as_text(io.BytesIO(piece.body), encoding, errors="replace").read()

    def _lines(self, piece: Piece) -> bytes | None:
        """Returns what is to be held: the refused lines, in their rows."""
        lines, refused, row = lines_of(self._text(piece)), set[int](), piece.row
        while rest := lines[row - piece.row :]:
            table = self._table(piece, rest, row)
            refused.update(self._read(piece.layer, table))
            row += len(table.lines)
        kept = (line if number in refused else "\r\n" for number, line in enumerate(lines, piece.row))
        return "".join(kept).encode("utf-8-sig") if refused else None

    def _table(self, piece: Piece, lines: list[str], row: int) -> _Table:
        """Those of the lines that lie under the same head as the first."""
        db, table = self._spool.db, self._under_head(piece, lines, row)
        if (index := self._next_head(piece.layer, table)) is not None:
            db.execute("INSERT OR IGNORE INTO openings VALUES (?, ?, '')", (piece.stream, row + index))
            if index == 0:
                return self._table(piece, lines, row)
        sql = "SELECT min(row) FROM openings WHERE stream = ? AND row > ?"
        (stop,) = db.execute(sql, (piece.stream, row)).fetchone()
        return table._replace(lines=lines[: stop and stop - row])

    def _under_head(self, piece: Piece, lines: list[str], row: int) -> _Table:
        """With the last opening above the lines, which takes any of them that it has room for."""
        db = self._spool.db
        sql = "SELECT row, text FROM openings WHERE stream = ? AND row <= ? ORDER BY row DESC LIMIT 1"
        start, text = db.execute(sql, (piece.stream, row)).fetchone() or (row - row % FILE_ROWS + 1, "")
        opening, size = lines_of(text), len(text)
        for line in lines[start + len(opening) - row :] if start + len(opening) >= row else ():
            is_full = len(opening) >= OPENING_LINES or size >= OPENING_CHARS
            if (is_full and len(opening) >= self._least_lines) or line[-1] not in "\r\n":
                break
            opening.append(line)
            size += len(line)
        if size > len(text):
            db.execute("REPLACE INTO openings VALUES (?, ?, ?)", (piece.stream, start, "".join(opening)))
        return _Table(piece.origin, tuple(opening), start, lines, row)

    def _next_head(self, layer: int, table: _Table) -> int | None:
        """Where among its lines another head begins. A new file has one, unless it begins with a record."""
        is_new = table.row % FILE_ROWS == 1 and table.start < table.row
        try:
            source = self._source(layer, table)
        except UserError:  # Reading will say why.
            return 0 if is_new else None
        if is_new and not source.is_record(table.lines[0]):
            return 0
        first = max(table.start + max(source.head_lines, 1) - table.row, 0)
        return next((first + index for index in source.heads_in(table.lines[first:])), None)

    def _source(self, layer: int, table: _Table) -> LiveSource:
        """Raises UserError. Tables with the same head share one, as thousands of columns take long."""
        key = layer, table.made, "".join(table.opening[:1])
        head, source = self._sources.pop(key, ((), None))
        after = table.opening[len(head) : len(head) + 1]
        if not (source and table.opening[: len(head)] == head and all(map(_LIKE_A_RECORD.search, after))):
            stated = self._layouts[layer].gauges.settings.readings
            if table.made:
                own = {"time_format": stated.time_format, "decimal_mark": ".", "uneven_rows": None}
                stated = structs.replace(stated, **dict.fromkeys(LAYOUT) | own)
            source = LiveSource([*table.opening], self._layouts[layer], stated)
        if source.has_records or table.made:
            self._sources[key] = table.opening[: source.head_lines], source
        if len(self._sources) > KEPT_HEADS:
            del self._sources[next(iter(self._sources))]
        return source

    def _read(self, layer: int, table: _Table, ended: bool = False) -> Iterator[int]:
        """Yields the rows that are refused. Unless the table has `ended`, its head may be half written."""
        try:
            source = self._source(layer, table)
        except UserError as error:
            if ended or any(map(_LIKE_A_RECORD.search, table.lines)):
                self._notices.warn(f"{self._layouts[layer].worded(str(error), table.origin)}. {_HELD}")
                yield from range(table.row, table.row + len(table.lines))
            return
        row = max(table.row, table.start + source.head_lines)
        lines, habits = table.lines[row - table.row :], self._habits(layer, source)
        for found in source.read(lines, row % FILE_ROWS, table.origin, habits, self._now_us) if lines else ():
            if isinstance(found, Refused):
                cause = re.sub(r", row \d+", "", found.cause, count=1) if table.made else found.cause
                self._notices.warn(f"{cause}. {_HELD}")
                yield from (row - row % FILE_ROWS + each for each in found.rows)
            else:
                self._taken.append((layer, found._replace(sensors=self._numbers[found.sensors])))
        if layer == Layer.READINGS and source.has_temperatures:
            yield from self._read(Layer.TEMPERATURES, table)

    def _habits(self, layer: int, source: LiveSource) -> Habits:
        known, key = self._spool.state.habits, zlib.crc32(",".join(source.header).encode(), layer)
        if key not in known and len(known) >= KEPT_HEADS:
            del known[next(iter(known))]
        return known.setdefault(key, Habits())

    def _messages(self, pieces: dict[int, Piece]) -> dict[int, bytes]:
        """Returns those that are to be held. Messages of one form are read as one table."""
        forms: dict[tuple[int, str, str, str], list[tuple[int, str]]] = defaultdict(list)
        held = set()
        for key, piece in pieces.items():
            text = piece.body.decode("utf-8-sig", "replace")
            try:
                found = lines_in(piece.origin, text, self._notices.warn)
            except UserError as error:
                self._notices.warn(f"{piece.origin}: {error}")
                continue
            if found is None:
                lines = lines_of(self._text(piece).rstrip("\r\n") + "\n")
                if list(self._read(piece.layer, _Table(piece.origin, tuple(lines), 1, lines, 1), True)):
                    held.add(key)
            for header, line in found or ():
                clock = line.rsplit(",", header.count(",") - 1)[1].translate(_NO_DIGITS)
                forms[piece.layer, header, clock, piece.origin.partition("/")[0]].append((key, line))
        for (layer, header, *_), rows in forms.items():
            topics = {pieces[key].origin for key, _ in rows}
            origin = min(topics) + " and other topics" * (len(topics) > 1)
            table = _Table(origin, (header,), 1, [line for _, line in rows], 2, made=True)
            held.update(rows[row - 2][0] for row in self._read(layer, table))
        return {key: pieces[key].body for key in held}
