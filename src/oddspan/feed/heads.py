"""Which head a line of a table lies under.

A piece has no head of its own, so the first lines of each table are kept as its *opening*. One begins with
each new file, and at each further header. A logger may write no header after a rotation, so an opening that
begins with records lies under the head before. All this is asked anew of held lines.
"""

import re
from collections.abc import Iterator, Sequence
from functools import lru_cache
from itertools import takewhile
from typing import Final, NamedTuple

from oddspan.errors import UserError
from oddspan.feed.layout import ColumnLayout, Header
from oddspan.feed.pins import Pins
from oddspan.feed.propose import ProposedForm
from oddspan.feed.rosters import LiveRoster
from oddspan.feed.spool import FILE_ROWS, MESSAGE, FeedSpool, Piece
from oddspan.feed.text import A_STAMP, first_of_a_table, lines_of
from oddspan.readings.columns import role, sensor_and_unit
from oddspan.readings.logger_file import logger_of
from oddspan.readings.numerals import is_number
from oddspan.readings.text import of_a_record, split_row
from oddspan.settings.schema import Declaration, how_to_set

OPENING_LINES: Final = 200
OPENING_CHARS: Final = 1 << 17
"""An opening ends with either, once it has the lines that `first_row` asks for, and ten more."""
KEPT_OPENINGS: Final = 64
LIKE_A_RECORD: Final = re.compile(r"\d:\d\d|\d{8}|^\W*\d|[,;\t|] *-?\d[\d.]*\s*$")
_A_TITLE: Final = re.compile(r"\W*(TOA5|TOACI1|TOB\d)\b")
_OF_A_CUT: Final = re.compile(r"[\0\x1a]|(^|[,;\t])\W*\d")
_ABOVE: Final = "this line lies above first_row, which may be meant for another logger; take first_row out"
_HAND_ON: Final = """
UPDATE openings SET earlier = ?4 WHERE stream = ?1 AND row > ?2 AND earlier != '' AND instr(?3, earlier) = 1
"""
"""Under a declaration that could read no head, a remark may have passed for one."""
_TIDY: Final = f"""
DELETE FROM openings WHERE rowid NOT IN (
    SELECT own.rowid FROM (SELECT stream, row FROM cursors UNION SELECT stream, row FROM pieces) AS unread
    JOIN openings AS own USING (stream)
    WHERE own.row / {FILE_ROWS} = unread.row / {FILE_ROWS}
    OR own.row = (SELECT max(row) FROM openings WHERE stream = unread.stream AND row <= unread.row)
)"""


class Head(NamedTuple):
    layout: ColumnLayout
    lines: Sequence[str]
    """Those above its first record."""
    header: str
    """Its line, if it has one."""
    hidden: dict[int, str]
    """By index, those of its lines that may be records, each with the words for that."""
    records: Sequence[str]
    """Its first."""

    def cells(self, line: str) -> list[str]:
        separator = self.layout.declared.separator
        return split_row([line], separator)[0] if '"' in line else line.rstrip("\r\n").split(separator)

    def is_ignored(self, line: str) -> bool:
        """Whether `ignore` lists the first cell of a line that is no record. No wildcard counts here."""
        return "".join(self.cells(line)[:1]).strip() in (self.layout.declared.stated.ignore or ())

    def is_dated(self, cells: Sequence[str]) -> bool:
        return any(A_STAMP.search(cells[n]) for n in self.layout.clock if n < len(cells))


class Opening(NamedTuple):
    """What holds for the lines from some row on."""

    head: Head | str
    """Or else why there is none."""
    start: int
    """The row of its opening."""
    first: int
    """The row of its first record."""
    stop: int | None
    """The row of the next opening."""


class Heads:
    """Under one history."""

    def __init__(self, spool: FeedSpool, pins: Pins, roster: LiveRoster) -> None:
        self._db, self._pins, self._roster = spool.db, pins, roster
        own = roster.site.settings.readings
        every = own, own.of_temperatures, *(each.stated for each in roster.site.settings.sources)
        self._stored = lru_cache(KEPT_OPENINGS)(self._parsed)
        self._least_lines = 10 + max(each.first_row or each.header_row or 0 for each in every)

    def tidy(self) -> None:
        self._db.execute(_TIDY)

    def begin(self, piece: Piece, row: int, lines: list[str], before: Opening | None = None) -> Opening:
        """An opening, with the lines from that row on."""
        if piece.stream == MESSAGE:
            earlier = before.head if before else ""
            return self._span(piece, row, lines[:OPENING_LINES], earlier, None)[0]
        _, earlier = self._at(piece, row - 1, [])
        self._db.execute("INSERT OR IGNORE INTO openings VALUES (?, ?, '', ?)", (piece.stream, row, earlier))
        return self.at(piece, row, lines)

    def at(self, piece: Piece, row: int, lines: list[str]) -> Opening:
        return self._at(piece, row, lines)[0]

    def _at(self, piece: Piece, row: int, lines: list[str]) -> tuple[Opening, str]:
        """With the opening that has its head. The last opening takes any lines that it has room for."""
        sql = "SELECT row, text, earlier FROM openings WHERE stream = ? AND row <= ? ORDER BY row DESC"
        found = self._db.execute(sql, (piece.stream, row)).fetchone()
        start, text, earlier = found or (row - row % FILE_ROWS + 1, "", "")
        opening, size = lines_of(text), len(text)
        for line in lines[start + len(opening) - row :] if start + len(opening) >= row else ():
            is_full = len(opening) >= OPENING_LINES or size >= OPENING_CHARS
            if (is_full and len(opening) >= self._least_lines) or line[-1:] not in "\r\n":
                break
            opening.append(line)
            size += len(line)
        if size > len(text):
            text = "".join(opening)
            self._db.execute(
                "REPLACE INTO openings VALUES (?, ?, ?, ?)", (piece.stream, start, text, earlier)
            )
        sql = "SELECT min(row) FROM openings WHERE stream = ? AND row > ?"
        (stop,) = self._db.execute(sql, (piece.stream, row)).fetchone()
        file = Piece(piece.layer, piece.origin, piece.stream, start, b"", piece.source, claim=piece.claim)
        return self._stored(file, text, earlier, stop, self._pins.proposer(piece))

    def _parsed(
        self, file: Piece, text: str, earlier: str, stop: int | None, _: object
    ) -> tuple[Opening, str]:
        """It is kept for as long as the proposer stays the same."""
        before = self._head(file, lines_of(earlier), True) if earlier else ""
        span, own = self._span(file, file.row, lines_of(text)[: stop and stop - file.row], before, stop)
        if own is None and isinstance(before, Head):
            self._db.execute(_HAND_ON, (file.stream, file.row, text, earlier))
        return span, earlier if own is None else "".join(own)

    def _span(
        self, piece: Piece, start: int, opening: list[str], before: Head | str, stop: int | None
    ) -> tuple[Opening, list[str] | None]:
        """With the opening, if that has a head of its own."""
        if isinstance(before, Head) and opening:
            opening = [_first_line(before, opening), *opening[1:]]
        if before and not self._has_head(before, opening):
            return Opening(before, start, start, stop), None
        head = self._head(piece, opening, start % FILE_ROWS == 1)
        # Until there is a record, all lines may belong to a head that is half written.
        above = takewhile(lambda line: not LIKE_A_RECORD.search(line), opening * (piece.stream != MESSAGE))
        size = len([*above] if isinstance(head, str) else head.lines)
        return Opening(head, start, start + size, stop), opening

    def _has_head(self, before: Head | str, opening: list[str]) -> bool:
        """It has none if a record of the table before comes first, or is wider than its header."""
        if isinstance(before, str):  # That head is handed on, as a revision may make it readable.
            first = first_of_a_table(opening)
            return bool(first) and (not A_STAMP.search(first) or self.is_header(None, first))
        width = before.layout.width
        for index, line in enumerate(opening):
            if _A_TITLE.match(line):
                return True
            if self.is_header(before, line) and not self._is_overrun(before, line, opening[index + 1 :]):
                return True
            if len(cells := before.cells(line)) >= width and before.is_dated(cells):
                break
        return False

    def _is_overrun(self, head: Head, line: str, below: list[str]) -> bool:
        """Whether a line that looks like a header is a remark, a title or a cut one, amid its records.

        Those may end in a comma, so their last empty cells do not count against a line that has names.
        """
        own, headings = [cell.strip() for cell in head.cells(line)], head.layout.headings
        cells = head.cells(next(filter(A_STAMP.search, below), ""))
        filled = max((n for n, cell in enumerate(cells, 1) if cell.strip()), default=0)
        has_moved = any(x and x != old and x in headings for x, old in zip(own[:-1], headings, strict=False))
        least = 0 if has_moved else filled
        is_narrower = len(own) < (least if self._has_names(own, headings) else head.layout.width)
        return is_narrower and filled <= head.layout.width <= len(cells) and head.is_dated(cells)

    def _has_names(self, cells: list[str], headings: Sequence[str]) -> bool:
        """Whether two of them are such headings, or name a role or a sensor."""
        known = {*headings, *(x for x in cells if role(x) in ("sensor", "value"))} - {""}
        known |= _clocks_among(cells)
        return sum(x in known or sensor_and_unit(x, self._roster.index)[0] is not None for x in {*cells}) > 1

    def is_header(self, head: Head | None, line: str) -> bool:
        """Of a line that is no record. A remark has words with spaces, where a header has names."""
        cells = [cell.strip().strip('"') for cell in re.split(r"[,;\t|]", line)]
        if _A_TITLE.match(line) or (head and _uncut(head, line) != line):
            return True
        if len(cells) < 2:
            return False
        index, own = self._roster.index, head.layout.headings if head else []
        clocks = {*filter(None, (own[n] for n in head.layout.clock))} if head else set()
        clocks |= _clocks_among(cells)
        if A_STAMP.search(line) and not any(each in line for each in clocks):
            return False
        if self._has_names(cells, own):
            return True
        word = "".join(cells[head.layout.clock[0] :][:1]) if head else ""
        if not (head and word) or head.is_ignored(line) or " " in word.partition(" (")[0]:
            return False
        has_figures = index.get(head.layout.name_in(cells) or "") is not None or any(map(of_a_record, cells))
        return word in clocks or (len({*cells}) == len(cells) and not has_figures)

    def _head(self, piece: Piece, opening: list[str], is_top: bool) -> Head | str:
        """Rows count from the opening's first line if that `is_top` of its file."""
        try:
            if declared := self._pins.declared(piece):
                return self._declared_head(declared, opening, is_top)
            pin = self._pins.of_table(piece, self._first_table(opening))
            top = [*map(str.strip, opening)].index(pin.header) if pin.header else -1
            return self._head_at(pin, opening, top, is_top)
        except UserError as error:
            return str(error)

    def _first_table(self, opening: list[str]) -> list[str]:
        """Up to a further header, which may be better known than the first."""
        has_header = has_record = False
        for index, line in enumerate(opening):
            if A_STAMP.search(line):
                has_record = has_header
            elif self.is_header(None, line):
                if has_record:
                    return opening[:index]
                has_header = True
        return opening

    def _declared_head(self, declared: Declaration, opening: list[str], is_top: bool) -> Head:
        """Its header is in `header_row`, or else is the first line with the time's heading."""
        stated, source = declared.stated, ProposedForm(declared, is_alone=True)
        usual = "TIMESTAMP" if declared.format == "toa5" else "time"
        names = {str(each).casefold() for each in stated.time_column or [usual]}
        rows = ({x.strip().casefold() for x in split_row([line], declared.separator)[0]} for line in opening)
        top = next((n for n, cells in enumerate(rows) if names <= cells), None)
        if stated.header_row and (is_top or top is None):
            top = stated.header_row - 1 if is_top else 0
        elif top is None and stated.headings and not declared.header:
            top = 0
        if top is None and declared.header and not any(self.is_header(None, x) for x in opening[:1]):
            top = -1
        if top is None and all(map(A_STAMP.search, filter(str.strip, opening))):
            raise UserError(f"these records lie under no header of their own; {how_to_set('header')}")
        if top is None or top >= len(opening):
            raise UserError(f"no line is headed {min(names)!r}; {how_to_set('time_column', 'separator')}")
        return self._head_at(source, opening, top, is_top)

    def _head_at(self, source: ProposedForm, opening: list[str], top: int, is_top: bool) -> Head:
        declared, stated = source.declared, source.declared.stated

        def split(line: str) -> tuple[str, ...]:
            return tuple(cell.strip() for cell in split_row([line], declared.separator)[0])

        def describes(line: str) -> bool:
            if not (cells := split(line)):  # It is blank, or has a cell that is too long for any unit.
                return not line.strip()
            is_wordy = cells[:1] == ("TS",) or not any(map(of_a_record, cells))  # TOA5 allows the unit 1.
            return is_wordy and not self.is_header(None, line)

        under = [*takewhile(describes, opening[top + 1 :])] if top >= 0 else []
        size = max(top + 1 + len(under), (stated.first_row or 0) - 1 if is_top else 0)
        title = next(filter(str.strip, opening[:top]), "")
        logger = logger_of([*split(title)]) if declared.format == "toa5" else ()
        cells = split(opening[top]) if top >= 0 else declared.header
        header = Header(cells, tuple(map(split, under)), logger)
        layout = self._pins.layout(declared, header, source.doubts)
        head = Head(layout, opening[:size], opening[top].strip() if top >= 0 else "", {}, opening[size:])
        head.hidden.update(_hidden(head, top, source.is_alone))
        return head


def _hidden(head: Head, top: int, is_alone: bool) -> Iterator[tuple[int, str]]:
    """The lines of a head that look like records, unless the settings that put them there are its own."""
    stated = head.layout.declared.stated
    for index, line in enumerate(head.lines):
        if index != top and A_STAMP.search(line) and not (is_alone and (index > top or stated.header_row)):
            cells = head.cells(line)
            if index > top and head.is_dated(cells) and any(map(is_number, cells)):
                yield index, _ABOVE
            elif index < top and len(cells) <= 2 * sum(map(is_number, cells)) + 1 and len(cells) > 1:
                yield index, "this line lies above the header; if it is no record, set header_row"


def _clocks_among(cells: list[str]) -> set[str]:
    return {x for x in cells if role(x) in ("time", "date") and not A_STAMP.search(x)}


def _first_line(head: Head, opening: list[str]) -> str:
    """What stands before the old header is a cut line's rest, unless the records have those columns too."""
    line, uncut = opening[0], _uncut(head, opening[0])
    added = line.removesuffix(uncut).count(head.layout.declared.separator)
    cells = head.cells(next(filter(A_STAMP.search, opening[1:]), ""))
    return line if added and head.is_dated(cells[added:]) and len(cells) > head.layout.width else uncut


def _uncut(head: Head, line: str) -> str:
    """A logger that was stopped within a line writes its next header right behind the rest of that."""
    first = head.lines[0].strip() if head.layout.header.logger and head.lines else head.header
    if first and line.strip().endswith(first):
        return line[line.rindex(first) :]
    start = "".join(first.partition(head.layout.declared.separator)[:2])
    at = line.find(start) if len(start) > 1 else -1
    is_a_head = _A_TITLE.match(line[at:]) or head.layout.headings[head.layout.clock[0]] in line[at:]
    return line[at:] if at > 0 and is_a_head and _OF_A_CUT.search(line[:at]) else line
