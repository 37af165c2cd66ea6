"""Reading the spool's pieces into records. Three rules hold.

1. What a line means depends only on its declaration and its header. `repeated_hour.py` is the one exception.
2. Every line is accounted for. It gives its records, or is part of a head, or is passed over as its
   declaration says, or has neither a time nor a number. Any other is held with its cause, and holds no other.
3. A line is read by the latest declaration, for the sensors of its own time.
"""

import codecs
import logging
import re
import sqlite3
import time
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from itertools import groupby
from pathlib import PurePath
from typing import Final

from msgspec import msgpack

from oddspan.errors import UserError
from oddspan.feed.ahead import AHEAD_US, WAITS, AheadRecords
from oddspan.feed.claims import claim_of
from oddspan.feed.devices import Devices
from oddspan.feed.habits import Habits, Loggers, source_of
from oddspan.feed.heads import Head, Heads, Opening
from oddspan.feed.held import Held, Stage, listed
from oddspan.feed.intake import RowIntake, SourcedRecords
from oddspan.feed.layout import ColumnLayout, Fault, FaultError, Row, is_ruled_out
from oddspan.feed.meanings import Cell, HabitsOf
from oddspan.feed.messages import RecordRows, documents, flattened, is_json, records_in
from oddspan.feed.notices import Notices, brief, gist_of
from oddspan.feed.pins import Pins
from oddspan.feed.presets import Record
from oddspan.feed.queues import Queued
from oddspan.feed.repeated_hour import AutumnHours, Passage
from oddspan.feed.revision_intervals import RevisionIntervals
from oddspan.feed.rosters import LiveRoster
from oddspan.feed.skim import Skimmer
from oddspan.feed.sources import Wiring
from oddspan.feed.spool import FILE_ROWS, MESSAGE, Layer, Piece
from oddspan.feed.text import A_STAMP, lines_of
from oddspan.readings.numerals import NOT_A_NUMBER, is_number
from oddspan.readings.temperatures import reworded
from oddspan.readings.text import decoded, shown
from oddspan.readings.times import SECOND_US
from oddspan.settings.schema import JSON_FORMATS, Declaration, as_toml, how_to_add, how_to_set

log = logging.getLogger(__name__)

TIDY_S: Final = 600.0
BEHIND_US: Final = 1800 * SECOND_US
KNOWN_BY_LINES: Final = 120
"""A long table's logger is known by the sensors of so many lines."""
_PLAIN_JSON: Final = Declaration(format="json")
_OF_JSON: Final = re.compile(r".*\.(nd)?jsonl?\b", re.I)
_ZONED_FRACTION: Final = re.compile(r"(?<=:\d\d),(?=\d+(Z|[-+]\d\d:?\d\d)\b)")
"""The comma that ISO 8601 allows in a time."""
_OF_AN_IMPORT: Final = re.compile(r", or import with --[\w-]+|^(readings|temperatures)\.csv[:,]? ")
_UNENDED: Final = (
    "the last line has no line end, and may have been cut;"
    " if this source's files arrive whole, declare it with whole_files = true"
)
_ABORTED: Final = (
    "the last line has no line end, and its file went away at once, as a broken upload does;"
    " if it is whole, release it with `oddspan held`"
)
_ORPHANED: Final = "this came for [sources.{}], which the site no longer has; declare that again to read it"


@dataclass
class _Part:
    """Lines of a file, or one message, while they are read."""

    piece: Piece
    declared: Declaration | None
    lines: list[bytes] | None = None
    """Of a file's table. A message is held whole, with the numbers of the records that are left."""
    shape: str = ""
    """What those numbers depend on."""
    faults: dict[int, Fault] = field(default_factory=dict)
    """By row."""

    def __post_init__(self) -> None:
        self.columns: list[int] = msgpack.decode(self.piece.columns) if self.piece.columns else []
        self.former_source = None if self.declared else next(iter(claim_of(self.piece.claim).owners), None)
        """The one that it is of, if the site no longer declares that."""

    def wanted(self) -> Callable[[int], bool]:
        shape, rows = msgpack.decode(self.piece.rows) if self.piece.rows else (None, ())
        return {*rows}.__contains__ if shape == self.shape else lambda row: True

    def place(self, row: int, came_us: int) -> tuple[str, int]:
        """Its file or message, and that row's number there."""
        if self.piece.stream == MESSAGE:
            return f"{came_us} {self.checksum}", row
        return f"{self.piece.stream} {self.piece.row // FILE_ROWS}", row if self.lines else self.piece.row

    @cached_property
    def checksum(self) -> int:
        return zlib.crc32(self.piece.body)

    def add(self, row: int, fault: Fault) -> None:
        if (known := self.faults.setdefault(row, fault)).columns and known is not fault:
            columns = tuple(sorted({*known.columns, *fault.columns}))
            both = Fault(known.cause, columns, known.subjects | fault.subjects)
            self.faults[row] = both if fault.columns else fault


class PieceReader:
    """Under one history. `shares_warmth` says whether the feed lacks a source of temperatures."""

    def __init__(
        self,
        intervals: RevisionIntervals,
        wiring: Wiring,
        notices: Notices,
        held: Held,
        shares_warmth: Callable[[], bool],
    ) -> None:
        spool, roster = intervals.spool, LiveRoster(intervals.sites)
        self._db, self._held, self._notices, self._roster = spool.db, held, notices, roster
        self._pins = Pins(spool, roster, wiring, shares_warmth)
        self._heads = Heads(spool, self._pins, roster)
        self._intake = RowIntake(intervals, roster, notices)
        self._loggers, self._autumn, self._devices = Loggers(spool), AutumnHours(spool), Devices(spool)
        self._rows: dict[int, tuple[Declaration, RecordRows]] = {}
        """By the id of their declaration, which cannot be hashed."""
        self._tidy_s = 0.0

    @property
    def pins(self) -> list[str]:
        return [text for _, text in self._pins.shown]

    @property
    def spare_names(self) -> list[str]:
        """The columns of the latest tables that are no sensors', and are held alone."""
        return [*{name: None for layout in self._pins.layouts.values() for name in layout.spare_names}]

    def skimmer(self) -> Callable[[Piece], bool]:
        """For one step. It says whether a file's later pieces may be read before that one."""
        skimmer = Skimmer(self._heads, self._tables, self._decoded)

        def passes(piece: Piece) -> bool:
            try:
                return skimmer.passes(piece)
            except Exception as error:
                log.debug("%s is read in its order: %s", piece.origin, _fault_of(error).cause)
                return False

        return passes

    def _tables(self, piece: Piece) -> list[Piece]:
        return [own for own in self._pins.claims.copies(piece) if not self._is_json(own)]

    def _is_json(self, piece: Piece) -> bool:
        """Of a file's."""
        declared = self._pins.declared(piece)
        return declared.format in JSON_FORMATS if declared else bool(_OF_JSON.match(piece.origin))

    def read(
        self, pieces: list[Queued], stage: Stage, overtakes: bool, is_a_tail: bool, now_us: int, is_sure: bool
    ) -> tuple[list[SourcedRecords], bool]:
        """Their records, and whether they have made held lines readable. Store them in the same transaction.

        `overtakes` says whether earlier lines of their sensors may be unread. A piece with a line that is
        not taken then stays, and is read again in its turn, so lines are held in their order. A tail always
        stays. Unless this machine's clock `is_sure`, it does not settle when a piece came.
        """
        by_time = defaultdict[tuple[int | None, bool, bool], list[Queued]](list)
        for each in pieces:
            is_again = stage == Stage.AGAIN and WAITS not in each.cause
            by_time[each.came_us, is_again, each.piece.released].append(each)
            if each.cause:
                self._held.count(each.cause, -each.lines)
        self._remove(() if overtakes else pieces)
        deliveries = list[SourcedRecords]()
        self._may_stay, self._is_a_tail = overtakes, is_a_tail
        self._overtakes = overtakes or (stage == Stage.NEW and self._held.are_being_read)
        if stage == Stage.AGAIN and self._held.begins_anew():
            self._autumn.begin_anew()
        for (came_us, is_again, _), own in by_time.items():
            self._came_us, self._is_again = came_us or now_us, is_again
            deliveries += self._together(own, came_us or (now_us if is_sure else None), overtakes)
        self._autumn.save(now_us)
        self._devices.save()
        for piece, settings in (pinned := [*self._loggers.save()]):
            if not (declared := self._pins.declared(piece)) or not declared.name:
                self._pins.tell(piece, f"has shown {as_toml(settings)}")
            self._held.again(source_of(piece))
        if by_time and time.monotonic() >= self._tidy_s:
            self._tidy_s = time.monotonic() + TIDY_S
            self._heads.tidy()
        return deliveries, bool(pinned)

    def _remove(self, pieces: Iterable[Queued]) -> None:
        self._db.executemany("DELETE FROM pieces WHERE id = ?", [(each.key,) for each in pieces])

    def _together(self, pieces: list[Queued], came_us: int | None, may_stay: bool) -> list[SourcedRecords]:
        self._places: list[tuple[_Part, int]] = []
        """Of each line of the intake."""
        parts = [
            (x.key, part)
            for x in pieces
            for own in self._pins.claims.copies(x.piece)
            for part in self._parts(own)
        ]
        for _, part in parts:
            try:
                self._message(part) if part.lines is None else self._file(part)
            except Exception as error:
                part.lines, part.shape, part.faults = None, "none", {part.piece.row: _fault_of(error)}
        deliveries, faults = self._intake.finish(
            AheadRecords(self._db, self._came_us, self._is_again, pieces[0].piece.released, self._overtakes)
        )
        for line, fault in faults:
            part, row = self._places[line]
            part.add(row, fault)
        stay = {key for key, part in parts if part.faults and may_stay}
        stay.update(each.key for each in pieces if self._is_a_tail)
        self._remove(each for each in pieces if may_stay and each.key not in stay)
        for key, part in parts:
            if part.faults and key not in stay and not self._is_ignored(part):
                for piece, cause, count in self._left_of(part):
                    self._held.add(
                        piece, cause, count, came_us, Stage.AGAIN if WAITS in cause else Stage.HELD
                    )
        return deliveries

    # From bytes to rows

    def _parts(self, piece: Piece) -> list[_Part]:
        declared = self._pins.declared(piece)
        if piece.stream == MESSAGE:
            return [_Part(piece, declared)]
        if not self._is_again:
            self._held.forget_unended(piece.stream, piece.unended or piece.row)
        lines = piece.body.splitlines(True)
        if self._is_json(piece):
            own = ((row, line) for row, line in enumerate(lines, piece.row) if line.strip())
            return [_Part(piece._replace(row=row, body=line), declared) for row, line in own]
        return [_Part(piece, declared, lines)]

    def _encoding(self, piece: Piece) -> str | None:
        declared = self._pins.declared(piece)
        return (declared.stated if declared else self._pins.proposer(piece).usual).encoding

    def _decoded(self, piece: Piece) -> list[str]:
        encoding = None if piece.body.startswith(codecs.BOM_UTF8) else self._encoding(piece)
        lines = piece.body.splitlines(True)
        return [line.decode(encoding or "utf-8", "replace").removeprefix("\ufeff") for line in lines]

    def _file(self, part: _Part) -> None:
        piece, lines = part.piece, self._decoded(part.piece)
        if lines and lines[-1] and not lines[-1].endswith(("\r", "\n")):
            row = piece.row + len(lines) - 1  # 0.4.1 kept some lines above an unended one, which were read.
            if not (part.declared and part.declared.whole_files):
                return part.add(row, Fault(_UNENDED))
            if not (piece.unended or piece.released):
                return part.add(row, Fault(_ABORTED))
            return self._table(part, row, [f"{lines[-1]}\n"], is_open=True)
        self._table(part, piece.row, lines)

    def _message(self, part: _Part) -> None:
        _require_source(part)
        # A program in C may send its string's end along.
        text = decoded(part.piece.body, self._encoding(part.piece)).rstrip("\0\r\n")
        if not text.strip():
            return
        if (
            part.declared.format in JSON_FORMATS
            if part.declared
            else part.piece.stream != MESSAGE or is_json(text)
        ):
            self._json(part, text)
        else:
            self._table(part, 1, lines_of(f"{_ZONED_FRACTION.sub('.', text)}\n"))

    def _json(self, part: _Part, text: str) -> None:
        form = part.declared or _PLAIN_JSON
        part.shape = f"{form.format} {form.records}"
        records, is_wanted = [x for each in documents(text) for x in records_in(each, form)], part.wanted()
        for row, record in enumerate(records, 1):
            try:
                if not is_wanted(row):
                    continue
                if isinstance(record, UserError):
                    raise record
                self._record(part, row, record)
            except Exception as error:
                part.add(row, _fault_of(error))

    def _record(self, part: _Part, row: int, record: Record) -> None:
        fields = flattened(record.fields)
        declared = part.declared or self._pins.of_keys(part.piece, fields)
        if id(declared) not in self._rows:
            self._rows[id(declared)] = declared, RecordRows(declared)
        header, cells = self._rows[id(declared)][1].row_of(record, fields, part.piece.origin)
        if record.device and record.device in (declared.stated.ignore or ()):
            return
        try:
            if record.fault:
                raise UserError(record.fault)
            layout = self._pins.layout(declared, header)
        except UserError:
            if is_ruled_out(
                declared, self._roster, dict(zip(header.cells, cells, strict=True)), not record.fault
            ):
                return
            raise
        device = record.device if declared.sensor_column == "device" else ""
        self._row(part, row, layout, cells, self._habits(part, layout, [cells]), device)

    def _table(self, part: _Part, first: int, lines: list[str], is_open: bool = False) -> None:
        """An opening must not keep a line that `is_open`, as more may be added to it."""
        piece, row, stop = part.piece, first, first + len(lines)
        kept = [] if is_open else lines
        opening = (self._heads.begin if first % FILE_ROWS == 1 else self._heads.at)(piece, first, kept)
        while row < stop:
            end = min(opening.stop or stop, stop)
            if row := self._under(part, opening, row, lines[row - first : end - first]):
                opening = self._heads.begin(piece, row, kept[row - first :], opening)
            elif (row := end) < stop:
                opening = self._heads.at(piece, row, kept[row - first :])

    def _under(self, part: _Part, opening: Opening, first: int, lines: list[str]) -> int:
        """Reads lines up to a further header. Returns that one's row, or else 0."""
        head, is_wanted = opening.head, part.wanted()
        if isinstance(head, Head):
            sample = map(head.cells, [*head.records[:KNOWN_BY_LINES], *lines[:KNOWN_BY_LINES]])
            habits = self._habits(part, head.layout, sample)
        unread = Fault(head if isinstance(head, str) else "")
        for row, line in enumerate(lines, first):
            if not line.strip():
                continue
            if row < opening.first:
                fault: Fault | None = Fault(
                    head.hidden.get(row - opening.start, "") if isinstance(head, Head) else ""
                )
            else:
                own = head if isinstance(head, Head) else None
                fault = unread
                if own and is_wanted(row):
                    fault = self._line(part, row, own, line, habits)
                if fault is not None and row > opening.start and self._heads.is_header(own, line):
                    return row
            if fault and fault.cause and is_wanted(row):
                part.add(row, fault)
        return 0

    def _line(self, part: _Part, row: int, head: Head, line: str, habits: HabitsOf) -> Fault | None:
        """None if it is a record. Otherwise why it is held, which has no cause for a remark."""
        if "\0" in line:  # A loss of power has left a block unwritten.
            cut, _, line = line.rpartition("\0")
            if cut.strip("\0"):
                self._notices.warn(f"{part.piece.origin}: NUL bytes have cut a line, which is left out")
        cells = head.cells(line)
        try:
            if line.count('"') % 2:
                raise UserError("a quote is left open")
            if not (self._row(part, row, head.layout, cells, habits) or head.is_dated(cells)):
                return Fault("")  # What `only` has passed over may be a further header.
        except Exception as error:
            fault, starts_as_a_number = _fault_of(error), line.lstrip('" ')[:1].isdigit()
            has_figures = starts_as_a_number or A_STAMP.search(line) or any(map(is_number, cells))
            is_known = head.is_ignored(line) or line.strip() in map(str.strip, head.lines)
            return fault if (has_figures or part.piece.stream == MESSAGE) and not is_known else Fault("")
        return None

    # From rows to records

    def _habits(self, part: _Part, layout: ColumnLayout, sample: Iterable[Sequence[Cell]]) -> HabitsOf:
        """Few cells need them."""
        found = list[Habits]()

        def habits() -> Habits:
            if not found:
                names = [] if layout.sensor is None else [*filter(None, map(layout.name_in, sample))]
                known = [x for x in names if self._roster.index.get(x) is not None] or names[:1]
                form, own = [*layout.header.logger, *layout.headings], layout.declared
                if own.value_column and (own.format == "json" or own.header):  # Whatever further keys it has.
                    form = ["sensor", own.value_column, *map(str, own.stated.time_column or ())]
                found.append(self._loggers.habits(part.piece, own.separator, form, known))
            return found[0]

        return habits

    def _row(
        self,
        part: _Part,
        row: int,
        layout: ColumnLayout,
        cells: Sequence[Cell],
        habits: HabitsOf,
        device: str = "",
    ) -> bool:
        """Returns False if it is passed over. A `device` is given if the row's sensors go by its name."""
        _require_source(part)
        if not layout.is_wanted(cells):
            return False
        (time_us, second_us, is_zoned, nears_autumn) = layout.moment(cells, self._came_us, habits)
        found = None
        if nears_autumn and self._overtakes:
            raise UserError(WAITS)
        try:
            found = layout.row(cells, habits, part.columns)
        finally:  # A line that is held keeps the hour that its neighbours show.
            if nears_autumn:
                writer = f"{part.piece.layer} {layout.name_in(cells)} {layout.mark}"
                came = *part.place(row, self._came_us), self._came_us, self._is_again
                time_us = self._autumn.time_us(
                    time_us, second_us, Passage(writer, repr(cells), *came, bool(found))
                )
        if not found:
            return False
        if device and not part.piece.released and time_us <= self._came_us + AHEAD_US:
            self._refuse_namesakes(layout, found, device, time_us)
        self._intake.add(time_us, found)
        self._places.append((part, row))
        for fault in found.faults:
            part.add(row, fault)
        if not is_zoned and self._came_us - time_us > BEHIND_US:
            layout.notices.append(
                f"its times name no zone, and are old if they are UTC; {how_to_set('time_zone')}"
            )
        if (word := layout.numbers.word) is not None:
            cure, layout.numbers.word = how_to_add(layout.declared.stated, missing=[word[:40]]), None
            layout.notices.append(
                f"{shown(word)} {NOT_A_NUMBER}, and so no reading; if it marks no value, {cure}"
            )
        while layout.notices:
            self._notices.warn(self._worded(part, layout.notices.pop()))
        return True

    def _refuse_namesakes(self, layout: ColumnLayout, found: Row, device: str, time_us: int) -> None:
        stated, fault = layout.declared.stated, None
        for sensor in (self._roster.names[x.bearers[-1]] for x in found.outlets if x.layer == Layer.READINGS):
            if self._may_stay:  # Devices are noted only in the order of their records.
                if not self._devices.is_alone(sensor, device):
                    raise UserError(WAITS)
            elif other := self._devices.namesake(sensor, device, time_us, stated.ignore or ()):
                cause = f"the devices {' and '.join(sorted([device, other]))} both send as {sensor}"
                cure = f"for the one that is not this site's, {how_to_add(stated, ignore=['ITS EUI'])}"
                fault = fault or Fault(f"{cause}; {cure}", (), frozenset([sensor, device]))
        if fault:
            raise FaultError(fault)

    # What is left

    def _is_ignored(self, part: _Part) -> bool:
        """Nothing is held of a topic or a file whose name is in `ignore`."""
        site = self._roster.site.settings.readings
        names = {*(site.ignore or ()), *((part.declared.stated.ignore or ()) if part.declared else ())}
        return not names.isdisjoint({PurePath(part.piece.origin).name} - self._roster.index.numbers.keys())

    def _worded(self, part: _Part, cause: str, row: int | None = None) -> str:
        cause = _OF_AN_IMPORT.sub("", brief(cause))
        if part.former_source:
            cause = _ORPHANED.format(part.former_source)
        if part.declared:
            cause = cause.replace("[readings]", f"[sources.{part.declared.name}]")
        elif part.piece.layer:
            cause = reworded(cause)
        return f"{part.piece.origin}{f', row {row % FILE_ROWS}' if row else ''}: {cause}"

    def _left_of(self, part: _Part) -> Iterator[tuple[Piece, str, int]]:
        """Like faults as one piece, unless another lies between them. So lines are read again in order."""
        piece, faults = part.piece, part.faults
        for (_, columns), run in groupby(
            sorted(faults), lambda row: (gist_of(faults[row].cause), faults[row].columns)
        ):
            rows, own = [*run], piece._replace(columns=msgpack.encode(columns) if columns else piece.columns)
            own = own._replace(subjects=listed(x for row in rows for x in faults[row].subjects))
            if part.lines is None:
                own = own._replace(rows=msgpack.encode((part.shape, rows)))
                row = piece.row * (piece.stream != MESSAGE)
            else:
                # Held lines keep their bytes, which another `encoding` may read better.
                row, kept = rows[0], {*rows}
                lines = (
                    part.lines[n - piece.row] if n in kept else b"\r\n" for n in range(row, rows[-1] + 1)
                )
                body = b"".join(lines).removeprefix(codecs.BOM_UTF8)
                is_marked = piece.body.startswith(codecs.BOM_UTF8)
                own = own._replace(row=row, body=codecs.BOM_UTF8 * is_marked + body)
            yield own, self._worded(part, faults[rows[0]].cause, row), len(rows)


def _require_source(part: _Part) -> None:
    """Nothing is guessed of what came for a declared source. Only its heads are still noted."""
    if part.former_source:
        raise UserError(_ORPHANED.format(part.former_source))


def _fault_of(error: Exception) -> Fault:
    """Whatever a line makes a reader raise, it costs only that line. A fault of the spool is not its own."""
    if isinstance(error, sqlite3.Error):
        raise error
    if isinstance(error, FaultError):
        return error.fault
    return Fault(
        str(error) if isinstance(error, UserError) else f"this cannot be read ({type(error).__name__})"
    )
