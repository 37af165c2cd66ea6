"""Takes the log into the tables of alarms and histories: a cache, which can always be rebuilt.

The log puts rounds and notes in one order, and they are taken in that order, so every station works out the
same alarms and the same events. Rounds alone raise and clear an episode; notes acknowledge and shelve it.
A snapshot also stores the `Progress`, so a start takes only what came after it.
"""

import sys
from collections import deque
from collections.abc import Callable, Sequence
from itertools import accumulate, chain
from pathlib import Path
from typing import Final, Protocol, TypeVar

import msgspec

from oddspan.alarms import snapshot
from oddspan.alarms.episodes import RUN_KINDS, SCHEMA, VALUE_BLOCK, Episodes, Progress
from oddspan.alarms.notes import (
    Act,
    Action,
    Delivered,
    EndWorks,
    Numbering,
    Pin,
    Works,
    change_of,
    decode_note,
)
from oddspan.alarms.rules import Rise, has_first_rules
from oddspan.alarms.runs import blocks_tiling
from oddspan.alarms.snapshot import Untrusted
from oddspan.alarms.watched import wanted
from oddspan.api.backend import Unavailable, Wanted
from oddspan.api.models import ChangeKind
from oddspan.errors import DecodeError
from oddspan.log.decision import Decision, Ranges
from oddspan.log.record import Entry, Note
from oddspan.log.values import sensors_with_values
from oddspan.site.history import History

T = TypeVar("T")

SPACING: Final = 1000
"""Between the delivery numbers of two records, once there is a `Numbering`. Unsaved deliveries go between."""

_VERSION: Final = 8
_BATCH: Final = 256
_BATCH_BYTES: Final = 256 * 1024
"""Stopping the station waits for a batch, and rounds with long lists are slow to take."""


class Log(Protocol):
    def rounds(self, first: int, limit: int) -> Sequence[Entry]: ...

    def notes(self, first: int, limit: int) -> Sequence[Note]: ...


class AlarmIndex(Episodes):
    """Use it from one thread. After an exception, close it and open it again."""

    def __init__(self, path: Path | None, history: Callable[[], History]) -> None:
        """It goes on from the snapshot at `path`, if there is one."""
        self._read_history, known = history, history()
        super().__init__(snapshot.load(path), known, Progress(_basis(known)))
        if not self._value("SELECT count(*) FROM sqlite_schema"):
            self._db.executescript(SCHEMA)
        elif self._value("SELECT basis FROM progress") == self.progress.basis:
            self.progress = msgspec.msgpack.decode(self._value("SELECT body FROM progress"), type=Progress)
        else:
            self.close()
            raise Untrusted("it was made for another site, other delays or another version")
        self._valued: set[int] = set()
        """Sensors that are known to be filed under the present block of rounds."""

    def save(self, path: Path) -> None:
        body = msgspec.msgpack.encode(self.progress)
        self._db.execute("REPLACE INTO progress VALUES (?, ?)", (self.progress.basis, body))
        snapshot.save(self._db, path)

    def close(self) -> None:
        self._db.close()

    def follows(self, log: Log) -> bool:
        """Whether it was made from a beginning of this log, which must be at least as long."""
        progress, rounds, notes = self.progress, self.rounds, self.progress.notes
        if rounds and _some(log.rounds(rounds - 1, 1))[0].digest != progress.round_digest:
            return False
        return not notes or _some(log.notes(notes - 1, 1))[0].digest == progress.note_digest

    def advance(self, log: Log, rounds: int, notes: int) -> None:
        """Takes one batch, on the way to the moment at which the log had so many rounds and notes."""
        first_note = self.progress.notes
        more = log.notes(first_note, min(_BATCH, notes - first_note)) if notes > first_note else ()
        if first_note + len(more) < notes:
            rounds = _some(more)[-1].rounds_before
        count = min(_BATCH, rounds - self.rounds)
        entries = _some(log.rounds(self.rounds, count)) if count > 0 else ()
        sizes = accumulate(len(entry.body) for entry in entries)
        self.take(entries[: 1 + sum(size < _BATCH_BYTES for size in sizes)], more)

    def take(self, entries: Sequence[Entry], notes: Sequence[Note]) -> None:
        """Takes the next records of the log. No note that is left out may come before one of the rounds."""
        self._history = self._read_history()
        if _basis(self._history) != self.progress.basis:
            raise Untrusted("it was made before the log had its revision 0")
        progress, waiting = self.progress, deque(notes)
        for entry in (*entries, None):
            while waiting and waiting[0].rounds_before <= self.rounds:
                note = waiting.popleft()
                if note.rounds_before < self.rounds:
                    raise Untrusted("it was made from a log with the same rounds but fewer notes")
                progress.sequence = self.next_sequence
                self._take_note(note)
                progress.notes, progress.note_digest = note.number + 1, note.digest
            if entry:
                progress.sequence = self.next_sequence
                self._take_round(Decision.decode(entry.body, explained=False))
                progress.round_digest = entry.digest
        self._db.commit()

    @property
    def next_sequence(self) -> int:
        """No delivery of a record that is still to be taken will have a lower number."""
        return self.progress.sequence + (SPACING if self.progress.numbered else 1)

    def wanted(self) -> Wanted:
        return wanted(self.site, self.progress.tracker, self.progress.pins)

    def _take_round(self, decision: Decision) -> None:
        round, shelves = decision.round, self.progress.shelves
        site = self._history.sites[decision.revision]
        if decision.revision != self.progress.tracker.revision:
            self._drop_charges_beyond(site.roster)
        step = self.progress.tracker.take(decision, site)
        for tag in sorted(tag for tag, (_, until) in shelves.items() if until <= round):
            self._move_shelf(tag, None)
            self._record("unshelved", self._latest(tag), round)
        for alarm in map(str, step.cleared):
            ending = msgspec.msgpack.encode(step.endings[alarm]) if alarm in step.endings else None
            self._db.execute("UPDATE alarms SET cleared = ?, ending = ? WHERE id = ?", (round, ending, alarm))
            self._record("cleared", alarm, round)
        for rise in step.raised:
            if rise.escalated:
                self._escalate(rise, round)
            else:
                self._raise(rise, replacing=has_first_rules(decision))
        self._file_values(decision)
        for sensor, parts in decision.charges:
            self.progress.charged += self.charge_of(sensor) is None
            self._db.execute("REPLACE INTO charges VALUES (?, ?, ?)", (sensor, round, parts))
        # A saved round never changes, so one that lists a sensor twice must not stop the alarms for ever.
        self._db.executemany(
            "INSERT OR IGNORE INTO runs VALUES (?, ?, ?, ?)",
            (
                (block, run.first, RUN_KINDS.index(run.kind), run.last - run.first)
                for run in step.ended
                for block in blocks_tiling(run.start, run.stop)
            ),
        )

    def _file_values(self, decision: Decision) -> None:
        block, place = divmod(decision.round, VALUE_BLOCK)
        if not place:
            self._valued.clear()
        new = sensors_with_values(decision) - self._valued
        self._db.executemany("INSERT OR IGNORE INTO valued VALUES (?, ?)", ((each, block) for each in new))
        self._valued |= new

    def _drop_charges_beyond(self, roster: Ranges) -> None:
        edges = [0, *chain.from_iterable(roster), sys.maxsize]
        for gap in zip(edges[::2], edges[1::2], strict=True):
            query = "DELETE FROM charges WHERE sensor >= ? AND sensor < ?"
            self.progress.charged -= self._db.execute(query, gap).rowcount

    def _raise(self, rise: Rise, replacing: bool) -> None:
        db, alarm, tag = self._db, str(rise.alarm), rise.alarm.tag
        # A shelf is always listed, by its latest alarm. The one before stays only if it awaits an operator.
        db.execute(
            "UPDATE alarms SET replaced = ?1, shelf = iif(?1 OR acknowledged NOT NULL, NULL, shelf)"
            " WHERE id = ?2",
            (replacing, self._latest(tag)),
        )
        shelf, _ = self.progress.shelves.get(tag, (None, None))
        db.execute(
            "INSERT INTO alarms (id, tag, raised, severity, origin, shelf) VALUES (?, ?, ?, ?, ?, ?)",
            (alarm, tag, rise.alarm.raised, rise.severity, msgspec.msgpack.encode(rise), shelf),
        )
        blocks = (block for start, stop in rise.sensors for block in blocks_tiling(start, stop))
        db.executemany("INSERT OR IGNORE INTO members VALUES (?, ?)", ((block, alarm) for block in blocks))
        self._record("raised", alarm, rise.alarm.raised)

    def _escalate(self, rise: Rise, round: int) -> None:
        self._db.execute(
            "UPDATE alarms SET severity = ?, escalation = ?, acknowledged = NULL WHERE id = ?",
            (rise.severity, self._first_event(self.rounds), str(rise.alarm)),
        )
        self._record("raised", str(rise.alarm), round, escalation=msgspec.msgpack.encode(rise))

    def _take_note(self, note: Note) -> None:
        try:
            content = decode_note(note.body)
        except DecodeError:
            return
        if isinstance(content, Delivered):
            self.progress.delivered = max(content.sequence, self.progress.delivered or 0)
        elif isinstance(content, Numbering):
            self._number_from(content.floor)
        elif self.act(content.nonce) is None:
            self._take_act(note, content)

    def _number_from(self, floor: int) -> None:
        progress = self.progress
        if not progress.numbered and progress.delivered is None:
            # Nothing has been sent yet, so the events so far are lifted above any earlier log's too.
            # They stay below the clock, above which a later log's will begin.
            query = "UPDATE events SET sequence = ? - (? - sequence) * ?"
            self._db.execute(query, (floor, progress.sequence, SPACING))
        progress.sequence, progress.numbered = max(progress.sequence, floor), True

    def _take_act(self, note: Note, act: Action) -> None:
        db, round = self._db, note.rounds_before - 1
        rounds = act.rounds if isinstance(act, Act) else None
        row = note.number, act.nonce, note.body, round, act.operator, act.comment, rounds
        db.execute("INSERT INTO acts VALUES (?, ?, ?, ?, ?, ?, ?)", row)
        if isinstance(act, Works | EndWorks):
            return self._take_works(note.number, act)
        if isinstance(act, Pin):
            self.progress.pins.pop(act.sensor, None)
            if act.pinned:
                self.progress.pins[act.sensor] = note.number
            return
        for alarm in act.alarms:
            # An alarm that was named under other delays may not exist under these.
            if (tag := self._value("SELECT tag FROM alarms WHERE id = ?", alarm)) is None:
                continue
            if act.rounds is None:
                query = "UPDATE alarms SET acknowledged = coalesce(acknowledged, ?) WHERE id = ?"
                db.execute(query, (note.number, alarm))
            elif act.rounds:
                self._move_shelf(tag, (note.number, round + act.rounds))
                db.execute(
                    "UPDATE alarms SET shelf = ? WHERE id IN (?, ?)", (note.number, alarm, self._latest(tag))
                )
            else:
                self._move_shelf(tag, None)
            self._record(change_of(act.rounds), alarm, round, note.number)

    def _take_works(self, note: int, act: Works | EndWorks) -> None:
        db, schedule = self._db, self.progress.tracker.schedule
        if isinstance(act, Works):
            works_id = self._value("SELECT coalesce(max(id), 0) + 1 FROM works")
            booking = msgspec.msgpack.encode(schedule.book(works_id, act, self.rounds, self.site))
            db.execute("INSERT INTO works VALUES (?, ?, ?, NULL)", (works_id, note, booking))
        elif schedule.bookings.pop(act.id, None):
            db.execute("UPDATE works SET ended = ? WHERE id = ?", (note, act.id))

    def _move_shelf(self, tag: str, shelf: tuple[int, int] | None) -> None:
        """Puts what the tag's shelf holds on another one, or on none."""
        if old := self.progress.shelves.pop(tag, None):
            query = "UPDATE alarms SET shelf = ? WHERE shelf = ? AND tag = ?"
            self._db.execute(query, (shelf[0] if shelf else None, old[0], tag))
        if shelf:
            self.progress.shelves[tag] = shelf

    def _latest(self, tag: str) -> str:
        """The id of its newest alarm, or an empty one."""
        return self._value("SELECT id FROM alarms WHERE tag = ? ORDER BY raised DESC LIMIT 1", tag) or ""

    def _record(
        self,
        change: ChangeKind,
        alarm: str,
        round: int,
        act: int | None = None,
        escalation: bytes | None = None,
    ) -> None:
        self._db.execute(
            "INSERT INTO events SELECT NULL, ?, ?, ?, id, shelf NOT NULL, severity, ?, ?"
            " FROM alarms WHERE id = ?",
            (self.progress.sequence, round, change, act, escalation, alarm),
        )


def _basis(history: History) -> str:
    """Later revisions are notes, for which the log's digests vouch."""
    return f"{_VERSION} {history.sites[0].fingerprint!r} {history.sites[0].alarms!r}"


def _some(records: Sequence[T]) -> Sequence[T]:
    """A store that has just been set aside holds less than the station's status still says."""
    if not records:
        raise Unavailable("this station is copying its log again")
    return records
