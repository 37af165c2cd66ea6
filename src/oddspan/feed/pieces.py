"""Reading the spool's pieces into records. Three rules hold.

1. What a line means depends only on its own logger and the site. Lines are read together only where each
   means what it would alone.
2. Every line is accounted for. It gives its records, or is part of a head, or is passed over by a rule of
   the manual, or else is held with its cause. Its fault holds no other line.
3. A line is read by the latest `[readings]`, and by the roster of its own time, as `rosters.py` gives it.
"""

import codecs
import io
import re
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import cache, lru_cache
from itertools import count, groupby, pairwise
from operator import itemgetter
from typing import Final, NamedTuple

import numpy as np
from msgspec import msgpack, structs

from oddspan.feed.ahead import AheadRecords
from oddspan.feed.cells import Taken
from oddspan.feed.eras import Eras
from oddspan.feed.heads import LIKE_A_RECORD, HeadedLines, Heads
from oddspan.feed.held import Held, Stage
from oddspan.feed.live import (
    ABOVE,
    LiveLayout,
    LiveSource,
    NeedsHabits,
    ReadLines,
    Refused,
    Task,
    cause_of,
    lines_of,
)
from oddspan.feed.loggers import Loggers
from oddspan.feed.messages import MadeLine, parts_of
from oddspan.feed.notices import Notices, gist_of
from oddspan.feed.repeated_hour import Bearing, Bearings, Trail
from oddspan.feed.rosters import LiveRosters
from oddspan.feed.spool import FILE_ROWS, MESSAGE, RECORDS, FeedSpool, Habits, Layer, Piece
from oddspan.feed.units import KEPT_REVISIONS
from oddspan.site.formats.text import as_text

STEP_BYTES: Final = {Stage.NEW: 1 << 20, Stage.AGAIN: 1 << 16}
TIDY_S: Final = 600.0
KNOWN_BY_LINES: Final = 120
"""A long table's logger is known by the sensors of so many lines."""
_UNREAD: Final = f"""
SELECT id, read_us, cause, lines, {", ".join(Piece._fields)} FROM pieces WHERE held = ? ORDER BY
"""
_ORDERS: Final = {Stage.NEW: "id", Stage.AGAIN: "read_us, id"}
"""A piece gets a new id whenever it is held."""


class _Left(NamedTuple):
    """What a table has not given."""

    layer: int
    refused: Refused


class _Perusal(NamedTuple):
    """What one roster makes of a table."""

    heads: Heads
    dated: list[tuple[int, ReadLines]]
    """Each with its layer."""
    left: list[_Left]


class PieceReader:
    """Under one history. `shares_warmth` says whether the feed lacks a source of temperatures."""

    def __init__(
        self, spool: FeedSpool, eras: Eras, notices: Notices, held: Held, shares_warmth: Callable[[], bool]
    ) -> None:
        self._db, self._held, self._loggers = spool.db, held, Loggers(spool)
        self._rosters = LiveRosters(eras.sites)

        def heads(index: int) -> Heads:
            roster, rest = self._rosters.roster(index), (eras, notices.warn, shares_warmth)
            return Heads(
                spool,
                [LiveLayout(roster, layer is Layer.TEMPERATURES, *rest) for layer in Layer],
                lambda: map(self._earlier_heads, range(index + 1, self._rosters.count)),
            )

        self._earlier_heads: Callable[[int], Heads] = lru_cache(KEPT_REVISIONS)(heads)
        self._heads = heads(0)
        self._layouts = self._heads.layouts
        self._habits: dict[int, Habits] = {}
        """By layer, those with which the table at hand began."""
        self._trails: dict[int, Trail] = {}
        """By logger, for lines that are read again. They must not pass for its latest."""
        self._taken: list[tuple[int, Taken]] = []
        self._tidy_s = 0.0

    def read(self, stage: Stage, now_us: int, is_sure: bool) -> tuple[list[tuple[int, Taken]], bool]:
        """Some records, each with its layer, and whether more wait. Store them in the same transaction.

        Unless this machine's clock `is_sure`, it does not settle when a piece came.
        """
        by_time, size, keys = defaultdict[int | None, list[Piece]](list), 0, []
        unread = self._db.execute(_UNREAD + _ORDERS[stage], (stage,))
        while size < STEP_BYTES[stage] and (found := unread.fetchone()):
            key, came_us, cause, lines, *fields = found
            by_time[came_us].append(piece := Piece(*fields))
            self._held.count(cause, -lines)
            keys.append((key,))
            size += len(piece.body) + 1
        unread.close()
        self._db.executemany("DELETE FROM pieces WHERE id = ?", keys)
        self._taken, self._stage = [], stage
        if stage == Stage.AGAIN and self._held.begins_anew():
            self._trails = {}
        for came_us, own in by_time.items():
            self._now_us, self._came_us = came_us or now_us, came_us or (now_us if is_sure else None)
            self._messages([each for each in own if each.stream in (MESSAGE, RECORDS)])
            for piece in (each for each in own if each.stream not in (MESSAGE, RECORDS)):
                self._guarded(piece, self._lines)
        if by_time and time.monotonic() >= self._tidy_s:
            self._tidy_s = time.monotonic() + TIDY_S
            self._heads.tidy()
        return self._taken, size >= STEP_BYTES[stage]

    def _guarded(self, piece: Piece, read: Callable[[Piece], None]) -> None:
        try:
            read(piece)
        except Exception as error:
            self._hold(piece, f"{piece.origin}: {cause_of(error)}", max(piece.body.count(b"\n"), 1))

    def _hold(self, piece: Piece, cause: str, lines: int = 1) -> None:
        self._held.add(piece, cause, lines, self._came_us)

    # Files

    def _lines(self, piece: Piece) -> None:
        if self._stage == Stage.NEW:
            self._held.forget_unended(piece.stream, piece.unended or piece.row)
        is_marked = piece.body.startswith(codecs.BOM_UTF8)
        encoding = None if is_marked else self._layouts[piece.layer].stated.encoding
        lines = lines_of(piece.body.decode(encoding or "utf-8-sig", "replace"))
        tables = list(self._heads.tables(piece, lines))
        if tables and lines[-1][-1] not in "\r\n":
            # The lines above an unended one have been read, and only show whether it is whole.
            table, last = tables[-1], piece.row + len(lines) - 1
            if not isinstance(source := self._heads.any_source(piece, table), str):
                row = max(table.row, (table.start or 0) + source.head_lines)
                own = lines[row - piece.row :]
                if own and (doubt := source.doubt_of_the_end(own, row % FILE_ROWS)):
                    return self._hold(piece, self._layouts[piece.layer].worded(doubt, piece.origin))
            tables = [table._replace(lines=[f"{lines[-1]}\n"], row=last)]
        # Held lines keep their bytes, which another `encoding` may read better.
        raw = piece.body.removeprefix(codecs.BOM_UTF8).splitlines(True)
        if len(raw) != len(lines):
            raw, is_marked = [line.encode() for line in lines], True
        for layer, run in _runs(x for table in tables for x in self._read(piece, table)):
            span, rows = range(run.rows[0], run.rows[-1] + 1), {*run.rows}
            kept = (raw[n - piece.row] if n in rows else b"\r\n" for n in span)
            body = codecs.BOM_UTF8 * is_marked + b"".join(kept).rstrip(b"\r\n") + b"\n"
            self._hold(
                _part(piece, layer, run, run.rows)._replace(row=span[0], body=body), run.cause, len(rows)
            )

    # Tables

    def _read(self, piece: Piece, table: HeadedLines, alone: bool = True) -> list[_Left]:
        """Unless it is read `alone`, its lines are several loggers'. Raises NeedsHabits."""
        self._habits, rosters, finder = {}, dict[int, int](), 0

        @cache
        def perusal(index: int) -> _Perusal:
            own = _Perusal(self._earlier_heads(index) if index else self._heads, [], [])
            own.left.extend(self._peruse(own, piece, table, alone))
            return own

        # The latest roster that finds a table here tells each line's time, and so the line's own roster.
        for index in range(self._rosters.count):
            if not perusal(index).left or self._habits:
                finder = index
                break
        for _, dated in perusal(finder).dated:
            rosters.update(zip(dated.rows.tolist(), self._rosters.of(dated.revisions).tolist(), strict=True))
        left, taken, bearings = [], [], dict[int, Bearing]()
        for _, dated in perusal(finder).dated if finder else ():  # Later rosters cannot date what they hold.
            times = (Bearing(each, True) for each in dated.taken.times.tolist())
            bearings.update(zip(dated.lines.tolist(), times, strict=True))
        for index in sorted({finder, *rosters.values()}, reverse=True):
            rows = [row for row, own in rosters.items() if own == index]
            for layer, dated in perusal(index).dated:
                own = np.isin(dated.lines, rows)
                taken.append((layer, Taken._make(each[own] for each in dated.taken)))
            for layer, refused in perusal(index).left:
                if rows := [row for row in refused.rows if rosters.get(row % FILE_ROWS, finder) == index]:
                    left.append(
                        _Left(layer, refused._replace(rows=rows, bearings=bearings or refused.bearings))
                    )
        self._taken += taken
        return left

    def _peruse(self, perusal: _Perusal, piece: Piece, table: HeadedLines, alone: bool) -> list[_Left]:
        source = perusal.heads.source(piece, table)
        if isinstance(source, str):
            # A file's head may be half written.
            if piece.stream not in (MESSAGE, RECORDS) and not any(map(LIKE_A_RECORD.search, table.lines)):
                return []
            return self._refusal(piece, piece.layer, table, source)
        row = max(table.row, table.start + source.head_lines if table.start else 0)
        own = range(table.row, table.row + len(table.lines))
        hidden = [table.start + n for n in source.hidden if table.start and table.start + n in own]
        hidden = [n for n in hidden if table.lines[n - table.row].strip()]
        table = table._replace(lines=table.lines[row - table.row :], row=row)
        left = self._under(source, piece, piece.layer, table, alone, perusal)
        if hidden:
            self._habits.setdefault(piece.layer, Habits())  # This roster has found a table.
            cause = str(source.error(hidden[0] % FILE_ROWS, ABOVE))
            cause = self._layouts[piece.layer].worded(cause, piece.origin)
            left.append(_Left(piece.layer, Refused(hidden, cause, _columns(piece), _bearings(piece))))
        if piece.layer == Layer.READINGS and (warmth := self._warmth(perusal.heads, piece, table, source)):
            piece = piece._replace(columns=b"")
            whole = {row for each in left if not each.refused.columns for row in each.refused.rows}
            rest = table._replace(lines=["\n" if n in whole else x for n, x in enumerate(table.lines, row)])
            if isinstance(warmth, str):
                cold = self._refusal(piece, Layer.TEMPERATURES, rest, warmth)
            else:
                cold = self._under(warmth, piece, Layer.TEMPERATURES, rest, alone, perusal)
            # A wide table's are found again only through its readings.
            cold = cold if source.columns.long else [_Left(piece.layer, each.refused) for each in cold]
            left += cold if perusal.heads.layouts[0].needs_warmth else []
        return left

    def _warmth(
        self, heads: Heads, piece: Piece, table: HeadedLines, source: LiveSource
    ) -> LiveSource | str | None:
        """The source of the temperatures that the table has beside its readings."""
        if source.has_temperatures:
            return heads.source(piece, table, Layer.TEMPERATURES)
        if not (source.thermometers and heads.layouts[0].needs_warmth and self._layouts[0].shares_warmth()):
            return None
        if len(source.thermometers) > 1:
            return "several columns could each be the temperature; give the feed --temperatures"
        return heads.source(piece, table, Layer.TEMPERATURES, source)

    def _refusal(self, piece: Piece, layer: int, table: HeadedLines, cause: str) -> list[_Left]:
        rows = [row for row, line in enumerate(table.lines, table.row) if line.strip()]
        refused = Refused(
            rows, self._layouts[layer].worded(cause, piece.origin), _columns(piece), _bearings(piece)
        )
        return [_Left(layer, refused)] if rows else []

    def _under(
        self,
        source: LiveSource,
        piece: Piece,
        layer: int,
        table: HeadedLines,
        alone: bool,
        perusal: _Perusal,
    ) -> list[_Left]:
        task, left = Task(piece.origin, None, self._now_us, _columns(piece), _bearings(piece)), []
        task = task._replace(
            ahead=AheadRecords(self._db, self._now_us, self._stage == Stage.AGAIN, piece.released)
        )
        for found in self._found(source, piece, layer, table, task, alone) if table.lines else ():
            if isinstance(found, Refused):
                cause = re.sub(r", row \d+", "", found.cause, count=1) if table.made else found.cause
                rows = [table.row - table.row % FILE_ROWS + each for each in found.rows]
                left.append(_Left(layer, Refused(rows, cause, found.columns or task.columns, found.bearings)))
            else:
                perusal.dated.append((layer, found))
        return left

    def _found(
        self, source: LiveSource, piece: Piece, layer: int, table: HeadedLines, task: Task, alone: bool
    ) -> list[ReadLines | Refused]:
        is_first, began = layer not in self._habits, self._habits.setdefault(layer, Habits())
        if not table.made:
            task = task._replace(first=next(filter(str.strip, table.opening[source.head_lines :]), ""))
        if not (alone and is_first):
            task = task._replace(habits=structs.replace(began) if alone else None)
            return list(source.read(table.lines, table.row % FILE_ROWS, task))
        first = table.lines if table.made else table.opening[source.head_lines :]
        where = piece.source or piece.origin
        names = source.names_in(first[:KNOWN_BY_LINES]) or source.all_names_in(first[:1])
        logger = self._loggers.identify(layer, where, source, names, self._now_us)
        with self._loggers.habits(logger) as habits:
            before = structs.replace(habits)
            if self._stage == Stage.AGAIN:
                habits.trail = self._trails.get(logger, Trail())
            self._habits[layer] = structs.replace(habits)
            found = list(source.read(table.lines, table.row % FILE_ROWS, task._replace(habits=habits)))
            if self._stage == Stage.AGAIN:
                self._trails[logger] = habits.trail
                habits.trail = max(before.trail, habits.trail, key=lambda each: each.last_us or 0)
            elif (habits.decimal_mark, habits.date_order) != (before.decimal_mark, before.date_order):
                self._held.again(where)
        return found

    # Messages

    def _messages(self, pieces: list[Piece]) -> None:
        """Lines of one form are read together. The others are read message by message, in their order."""
        lines: list[tuple[Piece, MadeLine]] = []
        for piece in pieces:
            self._guarded(piece, lambda own: lines.extend((own, line) for line in self._lines_in(own)))
        forms: dict[tuple[int, str, str | None], list[tuple[Piece, str]]] = defaultdict(list)
        for piece, line in lines:
            forms[piece.layer, line.header, line.form].append((piece, line.text))
        for (_, header, form), rows in [*forms.items()]:
            if form is not None:
                with suppress(NeedsHabits):
                    self._records(header, rows, False)
                    del forms[rows[0][0].layer, header, form]
        alone: dict[tuple[int, str], list[tuple[Piece, str]]] = defaultdict(list)
        for piece, line in lines:
            if (piece.layer, line.header, line.form) in forms:
                alone[id(piece), line.header].append((piece, line.text))
        for (_, header), rows in alone.items():
            self._records(header, rows, True)

    def _lines_in(self, piece: Piece) -> list[MadeLine]:
        """It reads a table at once, and holds what is unfit."""
        layout, text = self._layouts[piece.layer], piece.body.decode("utf-8-sig", "replace")
        if piece.stream == RECORDS:
            header, *lines = lines_of(text)
            return [MadeLine(header, line, None) for line in lines]
        if (parts := parts_of(piece.origin, text, layout)) is None:
            self._table(piece)
        for part in parts or ():
            if not (isinstance(part, MadeLine) or piece.origin.rpartition("/")[2] in layout.others):
                body = piece.body if len(parts or ()) == 1 else part.text.encode()
                self._hold(piece._replace(body=body), f"{piece.origin}: {part.cause}")
        return [part for part in parts or () if isinstance(part, MadeLine)]

    def _table(self, piece: Piece) -> None:
        text = as_text(io.BytesIO(piece.body), self._layouts[piece.layer].stated.encoding, "replace").read()
        lines = lines_of(text.rstrip("\0\r\n") + "\n")
        source = self._heads.any_source(piece, table := HeadedLines(tuple(lines), 1, lines, 1))
        for layer, run in _runs(self._read(piece, table)):
            part = piece
            if not isinstance(source, str):
                body = "".join([*lines[: source.head_lines], *(lines[row - 1] for row in run.rows)])
                part = _part(piece, layer, run, count(source.head_lines + 1))
                part = part._replace(body=body.encode("utf-8-sig"))
            self._hold(part, run.cause, len(run.rows))

    def _records(self, header: str, rows: list[tuple[Piece, str]], alone: bool) -> None:
        starts = tuple(row for row, (last, this) in enumerate(pairwise(rows), 3) if last[0] is not this[0])
        first, table = rows[0][0], HeadedLines((header,), 1, [line for _, line in rows], 2, True, starts)
        origin = first.origin + " and other topics" * any(each.origin != first.origin for each, _ in rows)
        for layer, run in _runs(self._read(first._replace(origin=origin), table, alone)):
            by_piece = defaultdict(list)
            for row in run.rows:
                by_piece[id(rows[row - 2][0])].append(row)
            for own in by_piece.values():
                part = _part(rows[own[0] - 2][0], layer, run._replace(rows=own, columns=()), count(2))
                body = header + "".join(rows[row - 2][1] for row in own)
                self._hold(part._replace(stream=RECORDS, body=body.encode()), run.cause, len(own))


def _columns(piece: Piece) -> tuple[int, ...]:
    return tuple(msgpack.decode(piece.columns)) if piece.columns else ()


def _bearings(piece: Piece) -> Bearings:
    return msgpack.decode(piece.bearings, type=dict[int, Bearing]) if piece.bearings else {}


def _part(piece: Piece, layer: int, run: Refused, numbers: Iterable[int]) -> Piece:
    """For a body in which the run's rows have these `numbers`."""
    pairs = ((row % FILE_ROWS, number % FILE_ROWS) for row, number in zip(run.rows, numbers, strict=False))
    own = {number: run.bearings[row] for row, number in pairs if row in run.bearings}
    columns, bearings = (msgpack.encode(each) if each else b"" for each in (run.columns, own))
    return piece._replace(layer=layer, columns=columns, bearings=bearings)


def _runs(left: Iterable[_Left]) -> Iterator[_Left]:
    """Like refusals as one, unless another lies between them. So lines are read again in their own order."""
    rows = []
    for layer, refused in left:
        kind = layer, gist_of(refused.cause), refused.columns
        rows += [(layer, row, kind, refused) for row in refused.rows]
    for _, group in groupby(sorted(rows, key=itemgetter(0, 1)), itemgetter(2)):
        layer, _, _, first = (run := list(group))[0]
        own = {n: each.bearings[n] for _, row, _, each in run if (n := row % FILE_ROWS) in each.bearings}
        yield _Left(layer, first._replace(rows=sorted({each[1] for each in run}), bearings=own))
