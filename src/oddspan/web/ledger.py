"""Alarms and sensor histories on disk: a cache of what the log implies, which can always be rebuilt.

The log puts rounds and notes in one order, and they are taken in that order, so every station works out the
same alarms and the same changes. Rounds alone raise and clear an episode; notes acknowledge and shelve it.

Each transaction also stores the `Progress`, so a start costs the same however long the log is.

A run of absence can hold millions of sensors. It is filed under the aligned power-of-two blocks that tile its
range, at most two of each size. A sensor lies in one block of each size, so its history is a few index seeks.
"""

import sqlite3
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, Final, NamedTuple, get_args

import msgspec
from msgspec import Struct, field

from oddspan.errors import DecodeError
from oddspan.site.load import Site
from oddspan.station.alarms import AlarmId, Range, Run, RunKind, Tracker
from oddspan.station.alarms_notes import Act, Delivered, decode_note
from oddspan.station.decision import Decision
from oddspan.station.record import Entry, Note
from oddspan.web.models import AlarmState, ChangeKind

FIRST_DELIVERY_ROUNDS: Final = 2880
"""A webhook that is added to an old log starts this many rounds back."""

_VERSION: Final = 1
_LISTED: Final = "(cleared IS NULL OR (ack IS NULL AND NOT superseded))"
_SCHEMA: Final = f"""
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
PRAGMA cache_size = -32000;
CREATE TABLE IF NOT EXISTS progress (basis TEXT PRIMARY KEY, body BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS episodes (
    id TEXT NOT NULL UNIQUE, tag TEXT NOT NULL, raised INTEGER NOT NULL, cleared INTEGER,
    superseded INTEGER NOT NULL DEFAULT 0, ack INTEGER, origin BLOB NOT NULL);
CREATE INDEX IF NOT EXISTS by_tag ON episodes (tag, raised);
CREATE INDEX IF NOT EXISTS listed ON episodes (tag, raised, cleared, ack, superseded) WHERE {_LISTED};
CREATE TABLE IF NOT EXISTS acts (
    note INTEGER PRIMARY KEY, nonce BLOB NOT NULL UNIQUE, round INTEGER NOT NULL, body BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS shelves (tag TEXT PRIMARY KEY, note INTEGER NOT NULL, until INTEGER NOT NULL);
CREATE INDEX IF NOT EXISTS by_until ON shelves (until);
CREATE TABLE IF NOT EXISTS changes (sequence INTEGER PRIMARY KEY, round INTEGER NOT NULL, body BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS runs (
    block INTEGER, first INTEGER, kind INTEGER, more INTEGER NOT NULL, PRIMARY KEY (block, first, kind)
) WITHOUT ROWID;
"""
_STATES: Final[tuple[AlarmState, ...]] = ("new", "standing", "shelved", "returned", "closed")
_STATE: Final = f"""CASE
    WHEN NOT {_LISTED} THEN 4
    WHEN tag IN (SELECT tag FROM shelves) THEN 2
    WHEN cleared IS NOT NULL THEN 3
    WHEN ack IS NOT NULL THEN 1
    ELSE 0 END"""
_RUN_KINDS: Final[tuple[RunKind, ...]] = get_args(RunKind)
_Change = tuple[ChangeKind, str, bool, int | None]
"""What happened to which alarm, whether it was shelved, and the note that did it."""


class Stale(Exception):
    """The file was made from another log, another site or other settings."""


class Origin(Struct, frozen=True, array_like=True):
    """What was known when an alarm was raised."""

    id: AlarmId
    sensors: list[Range]
    reading: tuple[int, int, bool] | None
    """Value, distance and certainty."""


class Deed(NamedTuple):
    """An act, and the last round before it in the log."""

    round: int
    act: Act


class Episode(NamedTuple):
    origin: Origin
    state: AlarmState
    cleared: int | None
    sensors: list[Range]
    acknowledged: Deed | None
    shelved: Deed | None


class Happening(NamedTuple):
    change: ChangeKind
    origin: Origin
    round: int
    shelved: bool
    deed: Deed | None


class Progress(Struct):
    tracker: Tracker = field(default_factory=Tracker)
    round_digest: bytes = b""
    notes: int = 0
    note_digest: bytes = b""
    delivered: int | None = None


class Ledger:
    """Use it from one thread. After an exception, close it and open it again."""

    def __init__(self, path: Path, site: Site) -> None:
        self._site = site
        self._basis = f"{_VERSION} {site.fingerprint!r} {site.alarms!r}"
        self._db = sqlite3.connect(path)
        try:
            self._db.executescript(_SCHEMA)
            basis, body = self._db.execute("SELECT * FROM progress").fetchone() or (self._basis, None)
            if basis != self._basis:
                raise Stale
            self.progress = msgspec.msgpack.decode(body, type=Progress) if body else Progress()
        except BaseException:
            self._db.close()
            raise

    @staticmethod
    def delete(path: Path) -> None:
        for suffix in ("-wal", "-shm", ""):
            Path(f"{path}{suffix}").unlink(missing_ok=True)

    def close(self) -> None:
        with suppress(sqlite3.Error):
            self._db.close()

    @property
    def rounds(self) -> int:
        return self.progress.tracker.rounds

    def take(self, entries: Sequence[Entry], notes: Sequence[Note]) -> None:
        """Takes the next links of the log. No note that is left out may come before one of the rounds."""
        progress = self.progress
        waiting = deque(notes)
        with self._db:
            for entry in (*entries, None):
                while waiting and waiting[0].rounds_before <= self.rounds:
                    note = waiting.popleft()
                    self._take_note(note)
                    progress.notes, progress.note_digest = note.number + 1, note.digest
                if entry:
                    self._take_round(Decision.decode(entry.body, explained=False))
                    progress.round_digest = entry.digest
            snapshot = (self._basis, msgspec.msgpack.encode(progress))
            self._db.execute("REPLACE INTO progress VALUES (?, ?)", snapshot)

    def origin(self, alarm: str) -> Origin | None:
        body = self._value("SELECT origin FROM episodes WHERE id = ?", alarm)
        return msgspec.msgpack.decode(body, type=Origin) if body else None

    def has_act(self, nonce: bytes) -> bool:
        return self._value("SELECT note FROM acts WHERE nonce = ?", nonce) is not None

    def next_changes(self, after: int | None) -> tuple[int, list[Happening]] | None:
        """The first link after that place in the log to change any alarm: its place, and what it did."""
        # A round's place is never below its number, which spares a scan of the older changes.
        first_round = self.rounds - FIRST_DELIVERY_ROUNDS if after is None else -1
        row = self._db.execute(
            "SELECT * FROM changes WHERE sequence > ? AND round >= ? ORDER BY sequence LIMIT 1",
            (first_round - 1 if after is None else after, first_round),
        ).fetchone()
        if row is None:
            return None
        sequence, round, body = row
        happenings = []
        for change, alarm, shelved, note in msgspec.msgpack.decode(body, type=list[_Change]):
            origin = self.origin(alarm)
            assert origin
            happenings.append(Happening(change, origin, round, shelved, self._deed(note)))
        return sequence, happenings

    def counts(self) -> dict[str, int]:
        query = f"SELECT {_STATE}, count(*) FROM episodes INDEXED BY listed WHERE {_LISTED} GROUP BY 1"
        counts = dict(self._db.execute(query).fetchall())
        return {state: counts.get(index, 0) for index, state in enumerate(_STATES[:-1])}

    def listed(self, state: AlarmState | None, offset: int, limit: int) -> list[Episode]:
        return self._episodes(
            f"INDEXED BY listed WHERE {_LISTED} AND (:state IS NULL OR state = :state) "
            "ORDER BY state, raised DESC, tag LIMIT :limit OFFSET :offset",
            state=state and _STATES.index(state),
            limit=limit,
            offset=offset,
        )

    def alarms_of(self, sensor: int, limit: int) -> list[Episode]:
        """The active alarms that it shares with others, then its own, the newest first."""
        episodes = []
        for alarm, ranges in self.progress.tracker.active().items():
            if alarm.kind != "outlier" and any(start <= sensor < stop for start, stop in ranges):
                episodes += self._episodes("WHERE id = :id", id=str(alarm))
        tag = AlarmId("outlier", sensor, 0).tag
        return episodes + self._episodes("WHERE tag = :tag ORDER BY raised DESC LIMIT :n", tag=tag, n=limit)

    def runs_of(self, sensor: int, before: int, limit: int) -> tuple[list[Run], bool]:
        """About `limit` runs that began before that round, the newest first, and whether more remain."""
        runs = [run for run in self.progress.tracker.open_runs(sensor) if run.first < before]
        query = "SELECT kind, first, more FROM runs WHERE block = ? AND first < ? ORDER BY first DESC LIMIT ?"
        for level in range(self._site.sensors.bit_length()):
            rows = self._db.execute(query, (_block(sensor, level), before, limit + len(_RUN_KINDS)))
            runs += [
                Run(_RUN_KINDS[kind], sensor, sensor + 1, first, first + more) for kind, first, more in rows
            ]
        runs.sort(key=lambda run: (-run.first, run.kind))
        # The next page begins at a round, so this one must not end between two runs of the same round.
        page = [run for run in runs if run.first >= runs[:limit][-1].first]
        return page, len(page) < len(runs)

    def _episodes(self, clause: str, **values: object) -> list[Episode]:
        active = self.progress.tracker.active()
        episodes = []
        for row, state in self._db.execute(f"SELECT rowid, {_STATE} AS state FROM episodes {clause}", values):
            query = "SELECT origin, cleared, ack FROM episodes WHERE rowid = ?"
            body, cleared, ack = self._db.execute(query, (row,)).fetchone()
            origin = msgspec.msgpack.decode(body, type=Origin)
            sensors = active.get(origin.id, origin.sensors)
            shelved = self._deed(self._shelf(origin.id))
            episodes.append(Episode(origin, _STATES[state], cleared, sensors, self._deed(ack), shelved))
        return episodes

    def _take_round(self, decision: Decision) -> None:
        step = self.progress.tracker.take(decision, self._site)
        changes: list[_Change] = []
        expired = self._db.execute("SELECT tag FROM shelves WHERE until <= ? ORDER BY tag", (decision.round,))
        for (tag,) in expired.fetchall():
            self._db.execute("DELETE FROM shelves WHERE tag = ?", (tag,))
            changes.append(("unshelved", self._latest(tag), False, None))
        for alarm in step.cleared:
            self._db.execute("UPDATE episodes SET cleared = ? WHERE id = ?", (decision.round, str(alarm)))
            changes.append(self._change("cleared", alarm))
        readings = {o.sensor: o[1:] for channel in decision.channels for o in channel.threshold}
        for alarm, sensors in step.raised.items():
            self._db.execute("UPDATE episodes SET superseded = 1 WHERE id = ?", (self._latest(alarm.tag),))
            origin = msgspec.msgpack.encode(Origin(alarm, sensors, readings.get(alarm.sensor)))
            self._db.execute(
                "INSERT INTO episodes (id, tag, raised, origin) VALUES (?, ?, ?, ?)",
                (str(alarm), alarm.tag, alarm.raised, origin),
            )
            changes.append(self._change("raised", alarm))
        self._db.executemany("INSERT INTO runs VALUES (?, ?, ?, ?)", _rows(step.ended))
        self._announce(decision.round + self.progress.notes, decision.round, changes)

    def _take_note(self, note: Note) -> None:
        try:
            content = decode_note(note.body)
        except DecodeError:
            return
        if isinstance(content, Delivered):
            self.progress.delivered = max(content.sequence, self.progress.delivered or 0)
        elif not self.has_act(content.nonce):
            self._take_act(note, content)

    def _take_act(self, note: Note, act: Act) -> None:
        round = note.rounds_before - 1
        self._db.execute("INSERT INTO acts VALUES (?, ?, ?, ?)", (note.number, act.nonce, round, note.body))
        changes = []
        # An alarm that was named under other delays may not exist under these.
        for alarm in (origin.id for origin in map(self.origin, act.alarms) if origin):
            if act.rounds is None:
                self._db.execute("UPDATE episodes SET ack = ? WHERE id = ?", (note.number, str(alarm)))
                changes.append(self._change("acknowledged", alarm, note.number))
            elif act.rounds:
                self._db.execute(
                    "REPLACE INTO shelves VALUES (?, ?, ?)", (alarm.tag, note.number, round + act.rounds)
                )
                changes.append(self._change("shelved", alarm, note.number))
            elif self._db.execute("DELETE FROM shelves WHERE tag = ?", (alarm.tag,)).rowcount:
                changes.append(self._change("unshelved", alarm, note.number))
        self._announce(note.rounds_before + note.number, round, changes)

    def _announce(self, sequence: int, round: int, changes: list[_Change]) -> None:
        if changes:
            self._db.execute(
                "INSERT INTO changes VALUES (?, ?, ?)", (sequence, round, msgspec.msgpack.encode(changes))
            )

    def _change(self, change: ChangeKind, alarm: AlarmId, note: int | None = None) -> _Change:
        return change, str(alarm), self._shelf(alarm) is not None, note

    def _shelf(self, alarm: AlarmId) -> Any:
        return self._value("SELECT note FROM shelves WHERE tag = ?", alarm.tag)

    def _latest(self, tag: str) -> Any:
        return self._value("SELECT id FROM episodes WHERE tag = ? ORDER BY raised DESC LIMIT 1", tag)

    def _deed(self, note: int | None) -> Deed | None:
        if note is None:
            return None
        round, body = self._db.execute("SELECT round, body FROM acts WHERE note = ?", (note,)).fetchone()
        return Deed(round, msgspec.msgpack.decode(body, type=Act))

    def _value(self, query: str, key: object) -> Any:
        row = self._db.execute(query, (key,)).fetchone()
        return row[0] if row else None


def _block(sensor: int, level: int) -> int:
    return (sensor >> level) << 6 | level


def _rows(runs: Iterable[Run]) -> Iterator[tuple[int, int, int, int]]:
    for kind, start, stop, first, last in runs:
        while start < stop:
            fits = 1 << (stop - start).bit_length() - 1
            size = min(start & -start or fits, fits)
            yield _block(start, size.bit_length() - 1), first, _RUN_KINDS.index(kind), last - first
            start += size
