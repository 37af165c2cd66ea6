"""Which head a line of a file lies under.

A piece has no head of its own, so the first lines of each table are kept as its *opening*. One begins with
each new file, and wherever a line looks like a header. That is only a guess, so it decides nothing: an
opening counts if it has a header, and otherwise its lines lie under the head before. That is asked anew
under each revision.
"""

import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Final, NamedTuple

from oddspan.feed.live import A_STAMP, LiveLayout, LiveSource, cause_of, lines_of
from oddspan.feed.spool import FILE_ROWS, FeedSpool, Piece
from oddspan.site.formats.columns import header_rank, role
from oddspan.site.formats.sheet import SEPARATORS
from oddspan.site.formats.text import logger_format, of_a_record, split_row
from oddspan.site.settings import ReadingsSettings

OPENING_LINES: Final = 200
OPENING_CHARS: Final = 1 << 17
"""An opening ends with either, once it has the lines that the site's `first_row` asks for, and ten more."""
KEPT_HEADS: Final = 256
LIKE_A_RECORD: Final = re.compile(r"\d:\d\d|\d{8}|^\W*\d|[,;\t|] *-?\d[\d.]*\s*$")
_OF_A_HEADER: Final = re.compile(r"time|date|stamp|epoch|\bts?\b", re.IGNORECASE)
_OF_A_CUT: Final = re.compile(r"[\0\x1a]|(^|[,;\t])\W*\d")
_TIDY: Final = f"""
DELETE FROM openings WHERE rowid NOT IN (
    SELECT own.rowid FROM (SELECT stream, row FROM cursors UNION SELECT stream, row FROM pieces) AS unread
    JOIN openings AS own USING (stream)
    WHERE own.row / {FILE_ROWS} = unread.row / {FILE_ROWS}
    OR own.row = (SELECT max(row) FROM openings WHERE stream = unread.stream AND row <= unread.row)
)"""


class HeadedLines(NamedTuple):
    """Lines, from the `row` on, under the head with which the `opening` begins."""

    opening: tuple[str, ...]
    start: int | None
    """The opening's row. None if the head is from before these lines' own opening."""
    lines: list[str]
    row: int
    made: bool = False
    """Its head is that of `messages.py`, to which no setting of a file's layout applies."""
    starts: tuple[int, ...] = ()
    """Of made lines, the row with which each message begins."""


class Heads:
    """Under one roster. `earlier` gives those of the rosters before it."""

    def __init__(
        self, spool: FeedSpool, layouts: Sequence[LiveLayout], earlier: Callable[[], Iterable["Heads"]]
    ) -> None:
        self._earlier = earlier
        self._db, self.layouts = spool.db, layouts
        self._least_lines = 10 + max(max(x.stated.first_row or 0, x.stated.header_row or 0) for x in layouts)
        self._sources: dict[object, tuple[tuple[str, ...], LiveSource]] = {}

    def tidy(self) -> None:
        self._db.execute(_TIDY)

    def tables(self, piece: Piece, lines: list[str]) -> Iterator[HeadedLines]:
        row, stop = piece.row, piece.row + len(lines)
        if row % FILE_ROWS == 1:
            self._begin(piece, row)
        while row < stop:
            table, start = self._under_head(piece, lines[row - piece.row :], row)
            if (index := self._next_head(piece, table, start)) is not None:
                self._begin(piece, row + index)
                if index == 0:
                    continue
            sql = "SELECT min(row) FROM openings WHERE stream = ? AND row > ?"
            end = min(self._db.execute(sql, (piece.stream, row)).fetchone()[0] or stop, stop)
            yield table._replace(lines=table.lines[: end - row])
            row = end

    def _begin(self, piece: Piece, row: int) -> None:
        earlier = "".join(self._under_head(piece, [], row - 1)[0].opening)
        self._db.execute("INSERT OR IGNORE INTO openings VALUES (?, ?, '', ?)", (piece.stream, row, earlier))

    def _under_head(self, piece: Piece, lines: list[str], row: int) -> tuple[HeadedLines, int]:
        """With the row of the last opening above the lines, which takes any of them that it has room for."""
        sql = (
            "SELECT row, text, earlier FROM openings WHERE stream = ? AND row <= ? ORDER BY row DESC LIMIT 1"
        )
        found = self._db.execute(sql, (piece.stream, row)).fetchone()
        start, text, earlier = found or (row - row % FILE_ROWS + 1, "", "")
        opening, size = lines_of(text), len(text)
        for line in lines[start + len(opening) - row :] if start + len(opening) >= row else ():
            is_full = len(opening) >= OPENING_LINES or size >= OPENING_CHARS
            if (is_full and len(opening) >= self._least_lines) or line[-1] not in "\r\n":
                break
            opening.append(line)
            size += len(line)
        if size > len(text):
            stored = piece.stream, start, "".join(opening), earlier
            self._db.execute("REPLACE INTO openings VALUES (?, ?, ?, ?)", stored)
        before = HeadedLines(tuple(lines_of(earlier)), None, lines, row)
        if earlier and opening:
            opening[0] = self._uncut(piece, before, opening[0])
        if earlier and not self._has_head(piece, before, opening):
            return before, start
        return HeadedLines(tuple(opening), start, lines, row), start

    def _uncut(self, piece: Piece, before: HeadedLines, line: str) -> str:
        """A logger that was stopped within a line writes its next header right behind the rest of that."""
        if isinstance(source := self.any_source(piece, before), str):
            return line
        found = re.search(rf'("?){re.escape(source.own_header[0])}\1{re.escape(source.separator)}', line)
        if not (found and source.own_header[0] and _begins_a_record(line[: found.start()], source, before)):
            return line
        return rest if self._names_sensors(piece, source.cells(rest := line[found.start() :])) else line

    def _has_head(self, piece: Piece, before: HeadedLines, opening: list[str]) -> bool:
        """It has none if a record of the table before comes first, or after nothing but remarks."""
        source = self.any_source(piece, before)
        if logger_format(self.layouts[piece.layer].held(opening[:1])):
            return True
        if isinstance(source, str):  # That head must be handed on, as a revision may make it readable.
            first = next(filter(LIKE_A_RECORD.search, opening), None)
            goes_on = first is None or _shape(first) in map(
                _shape, filter(A_STAMP.search, before.opening[1:])
            )
            return not goes_on or any(
                self._is_header(piece, line, opening)
                for line in opening[: opening.index(first) if first else None]
            )
        width = max(source.columns.read) + 1
        for line in opening:
            if _rearranges(source, line):
                return True
            if len(cells := source.cells(line)) >= width and source.is_dated(cells):
                return False
            is_alike = _is_alike(source, line, cells)
            if not source.has_a_reading(line) and self._is_header(piece, line, opening, is_alike):
                return True
        return any(LIKE_A_RECORD.search(line) and len(source.cells(line)) < 2 for line in opening[1:])

    def _is_header(self, piece: Piece, line: str, opening: list[str], is_alike: bool = False) -> bool:
        """A header is as wide as the records below it, and has names where they have numbers.

        If it `is_alike` the one before, its names may be numbers.
        """
        rows = {mark: split_row([line], mark)[0] for mark in SEPARATORS}
        mark = max(rows, key=lambda each: (sum(map(of_a_record, rows[each])), len(rows[each])))
        cells, below = rows[mark], opening[opening.index(line) + 1 :][:20]
        records = [split_row([each], mark)[0] for each in below if LIKE_A_RECORD.search(each)]
        widths = [max((n for n, cell in enumerate(row, 1) if cell.strip()), default=0) for row in records]
        if self._names_sensors(piece, cells):
            return 2 * len(cells) > min(widths, default=0)
        has_names = is_alike or 2 * sum(map(of_a_record, cells)) < len(cells)
        return len(cells) >= max(2, min(widths, default=0)) and has_names

    def _names_sensors(self, piece: Piece, cells: list[str]) -> bool:
        return header_rank(cells, self.layouts[piece.layer].sensors, ReadingsSettings())[:1] == (True,)

    def _next_head(self, piece: Piece, table: HeadedLines, start: int) -> int | None:
        """Where another head may begin, as when a logger got a new program and wrote on in the same file."""
        source, words = self.any_source(piece, table), list[str]()
        if isinstance(source, str):  # Until there is a record, all lines may belong to one head.
            records = (n for n, line in enumerate(table.opening, 1) if LIKE_A_RECORD.search(line))
            height = next(records, len(table.opening))
        else:
            height = max(source.head_lines, 1) if table.start else 1
            own = (source.own_header[n] for n in (source.columns.clock[0], *source.columns.values[:3]))
            words = [each for each in own if each and not of_a_record(each)]
        first, layout = max(start + height - table.row, 0), self.layouts[piece.layer]
        for index, line in enumerate(table.lines[first:], first):
            if _OF_A_HEADER.search(line, 0, 200) or any(each in line for each in words):
                uncut = self._uncut(piece, table, line)
                for cells in (split_row([uncut], mark)[0] for mark in SEPARATORS if mark in line):
                    alike = not isinstance(source, str) and _is_alike(source, line, cells)
                    if alike or self._names_sensors(piece, cells):
                        return index - bool(
                            index > first and logger_format(layout.held([table.lines[index - 1]]))
                        )
        return None

    def any_source(self, piece: Piece, table: HeadedLines) -> LiveSource | str:
        """A head stays one though all its sensors have been retired."""
        if isinstance(own := self.source(piece, table), str):
            sources = (each.source(piece, table) for each in self._earlier())
            return next((each for each in sources if not isinstance(each, str)), own)
        return own

    def source(
        self,
        piece: Piece,
        table: HeadedLines,
        layer: int | None = None,
        thermometer: LiveSource | None = None,
    ) -> LiveSource | str:
        """Or else why there is none. A source's like tables share one, as thousands of columns take long."""
        layout = self.layouts[piece.layer if layer is None else layer]
        key = layout, table.made, piece.source, "".join(table.opening[:1]), bool(thermometer)
        head, source = self._sources.pop(key, ((), None))
        if not (source and self._is_like(table.opening, head, source)):
            try:
                source = LiveSource([*table.opening], layout, table.made, thermometer)
            except Exception as error:
                return cause_of(error)
        if source.has_records or table.made:
            self._sources[key] = table.opening[: source.head_lines + 1], source
        if len(self._sources) > KEPT_HEADS:
            del self._sources[next(iter(self._sources))]
        return source

    def _is_like(self, opening: tuple[str, ...], known: tuple[str, ...], source: LiveSource) -> bool:
        """The same head, and a first record of the same width."""
        size = source.head_lines
        widths = [[line.count(source.separator) for line in each[size:][:1]] for each in (opening, known)]
        is_record = all(map(LIKE_A_RECORD.search, opening[size:][:1]))
        return opening[:size] == known[:size] and is_record and widths[0] == widths[1]


def _begins_a_record(text: str, source: LiveSource, table: HeadedLines) -> bool:
    """Whether it has a number, or begins like that table's first record or like a name that begins one."""
    if not text or _OF_A_CUT.search(text):
        return bool(text)
    known = [*table.opening[source.head_lines :][:1], *(x + source.separator for x in source.leading_names)]
    cell = "".join(text.replace('"', "").partition(source.separator)[:2])
    return any(each.replace('"', "").startswith(cell) for each in known)


def _shape(line: str) -> tuple[str, list[int]]:
    """Of a record: how it goes up to its time, and how wide it is."""
    start = line[: found.end()] if (found := A_STAMP.search(line)) else ""
    return re.sub(r"\d+", "0", start), [*map(line.count, SEPARATORS)]


def _is_alike(source: LiveSource, line: str, cells: list[str]) -> bool:
    """Whether the line heads a time where this table does, or has its other headings."""
    own, cell = source.own_header[clock := source.columns.clock[0]], "".join(cells[clock : clock + 1])
    is_a_word = not source.columns.long and " " not in cell.partition(" (")[0].strip()  # Unlike a remark.
    heads_a_time = bool(cell) and (cell == own or (is_a_word and role(cell) == "time"))
    return (heads_a_time and not source.is_record(line)) or _rearranges(source, line)


def _rearranges(source: LiveSource, line: str) -> bool:
    """Whether a line as wide as the table has its headings in another order. The old head then ends."""
    cells, columns = source.cells(line), {source.own_header[n]: n for n in source.columns.read}
    shifts = {columns[x] - n for n, x in enumerate(cells) if x and x in columns and not of_a_record(x)}
    return len(shifts) > 1 and len(cells) > max(source.columns.read)
