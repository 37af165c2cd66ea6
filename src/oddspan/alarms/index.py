"""Takes the log into the tables of alarms and histories: a cache, which can always be rebuilt.

The log puts rounds and notes in one order, and they are taken in that order, so every station works out the
same alarms and the same events. Rounds alone raise and clear an episode; notes acknowledge and shelve it.
A snapshot also stores the `Progress`, so a start takes only what came after it.
"""

import math
import sys
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from itertools import accumulate, chain
from pathlib import Path
from typing import Final, Protocol, TypeVar

import msgspec

from oddspan.alarms import snapshot
from oddspan.alarms.episodes import (
    RUN_KINDS,
    SCHEMA,
    STATES,
    UNFOUNDED,
    VALUE_BLOCK,
    Episodes,
    Progress,
)
from oddspan.alarms.events import GROUP, Alarm, AlarmId, Deed, Event, Rise, Shelf
from oddspan.alarms.notes import (
    Act,
    Action,
    Delivered,
    EndWorks,
    Numbering,
    Pin,
    Stamp,
    Works,
    decode_note,
)
from oddspan.alarms.runs import blocks_tiling
from oddspan.alarms.snapshot import Untrusted
from oddspan.alarms.watched import wanted
from oddspan.alarms.works import works_name
from oddspan.api.backend import Unavailable, Wanted
from oddspan.api.models import WorksKind
from oddspan.errors import DecodeError
from oddspan.log.decision import Decision, Ranges
from oddspan.log.record import Entry, Note
from oddspan.log.revisions import revision_id
from oddspan.log.values import sensors_with_values
from oddspan.site.history import History
from oddspan.site.model import Site

T = TypeVar("T")

SPACING: Final = 1000
"""Between the delivery numbers of two records, once there is a `Numbering`. Unsaved deliveries go between."""

_VERSION: Final = 35
_WORKS_CHANGES: Final[dict[type, WorksKind]] = {Works: "works_planned", EndWorks: "works_ended"}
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
                self._take_round(entry.body)
                progress.round_digest = entry.digest
        self._db.commit()

    @property
    def next_sequence(self) -> int:
        """No delivery of a record that is still to be taken will have a lower number."""
        return self.progress.sequence + (SPACING if self.progress.numbered else 1)

    def wanted(self) -> Wanted:
        return wanted(self.site, self.progress.tracker, self.progress.pins)

    def _take_round(self, body: bytes) -> None:
        decision = Decision.decode(body, explained=False)
        round, tracker = decision.round, self.progress.tracker
        site = self._history.sites[decision.revision]
        if revised := decision.revision != tracker.revision:
            self._drop_charges_beyond(site.roster)
        self._file(self.progress.panel.take_round(decision, site))
        if revised or tracker.schedule.leap:
            self._file_bookings()
        self._file_values(decision)
        self.progress.inexact += decision.status in ("incomplete", "refused")
        for sensor, parts in decision.charges:
            self.progress.charged += self.charge_of(sensor) is None
            self._db.execute("REPLACE INTO charges VALUES (?, ?, ?)", (sensor, round, parts))
        # A saved round never changes, so one that lists a sensor twice must not stop the alarms for ever.
        self._db.executemany(
            "INSERT OR IGNORE INTO runs VALUES (?, ?, ?, ?)",
            (
                (block, run.first, RUN_KINDS.index(run.kind), run.last - run.first)
                for run in tracker.ended
                for block in blocks_tiling(run.start, run.stop)
            ),
        )

    def _file_bookings(self) -> None:
        for works_id, booking in self.progress.tracker.schedule.bookings.items():
            self._db.execute("UPDATE works SET placed = ? WHERE id = ?", (_encoded(booking), works_id))
            self._file_members(works_name(works_id), booking.sensors)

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

    def _file(self, events: list[Event], time_ms: int | None = None) -> None:
        for event in events:
            alarm = event.alarm
            self._record(event, time_ms)
            if event.change == "raised":
                self._file_members(alarm.id, alarm.last_rise.sensors)
            self._file_alarm(alarm)
        while self.progress.panel.quiet:
            self._file_alarm(self.progress.panel.quiet.pop())

    def _file_alarm(self, alarm: Alarm) -> None:
        keys = alarm.id, alarm.tag, alarm.origin.alarm.raised, alarm.cleared, alarm.ended_by
        row = *keys, STATES.index(alarm.state), _encoded(alarm)
        self._db.execute("REPLACE INTO alarms VALUES (?, ?, ?, ?, ?, ?, ?)", row)

    def _file_members(self, subject: str, sensors: Ranges) -> None:
        blocks = (block for start, stop in sensors for block in blocks_tiling(start, stop))
        self._db.executemany(
            "INSERT OR IGNORE INTO members VALUES (?, ?)", ((each, subject) for each in blocks)
        )

    def _take_note(self, note: Note) -> None:
        if note.id == revision_id(self.progress.saved_revision + 1):
            self.progress.saved_revision += 1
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
        if progress.delivered is None:
            # Nothing has been sent yet, so the events so far are lifted above any earlier log's too.
            # They stay below the clock, above which a later log's will begin.
            query = "UPDATE events SET sequence = ? - (? - sequence) * ?"
            self._db.execute(query, (floor, progress.sequence, SPACING))
        progress.sequence, progress.numbered = max(progress.sequence, floor), True
        if progress.delivered is None:
            # The webhook's start is fixed here, however long its receiver takes to accept anything.
            first, _ = self.next_changes(None) or (self.next_sequence, None)
            progress.delivered = first - SPACING

    def _take_act(self, note: Note, act: Action) -> None:
        """Whether it can take effect is judged here: several requests can pass an earlier check at once."""
        if act.stamp and (moved := self.progress.tracker.schedule.change_clock(act.stamp, self.site)):
            self._file_bookings()
            for tag, shelf in self.progress.panel.shelves.items():
                self.progress.panel.shelves[tag] = shelf._replace(
                    until_ms=shelf.until_ms and moved(shelf.until_ms)
                )
        deed, refusal = self._as_deed(note, act), self._refusal(act)
        row = note.number, act.nonce, note.body, None if refusal else _encoded(deed), refusal
        self._db.execute("INSERT INTO acts VALUES (?, ?, ?, ?, ?)", row)
        if refusal:
            return
        if isinstance(act, Works | EndWorks):
            self._take_works(note.number, act, deed)
        elif isinstance(act, Act):
            self._act_on_alarms(note.number, act, deed)
        else:
            self.progress.pins.pop(act.sensor, None)
            if act.pinned:
                self._make_room_for_a_pin(act)
                self.progress.pins[act.sensor] = note.number

    def _site_for(self, pin: Pin) -> Site:
        """The latest that was saved before it, by which its station has judged it too."""
        if has_former_actions(pin.stamp):
            return self.site
        return self._history.sites[max(self.progress.saved_revision, self.progress.tracker.revision)]

    def _make_room_for_a_pin(self, pin: Pin) -> None:
        """A retired sensor's pin gives way. If the sensor were put back, it would oust a later one."""
        site, pins = self._site_for(pin), self.progress.pins
        retired = [sensor for sensor in pins if sensor < site.sensors and not site.in_use([sensor])[0]]
        for sensor in retired[: max(len(pins) + 1 - site.alarms.watched_sensors, 0)]:
            del pins[sensor]

    def _as_deed(self, note: Note, act: Action) -> Deed:
        round, schedule = note.rounds_before - 1, self.progress.tracker.schedule
        time_ms = shelf = None
        if isinstance(act, Act) and act.rounds:
            shelf = Shelf(note.number, round + act.rounds, None)
        if act.stamp:
            schedule.date(act.stamp.first_round_ms, act.stamp, self.site)
            round_ms = schedule.time_ms(round, self.site)
            time_ms = act.stamp.now_ms and max(act.stamp.now_ms, round_ms)
            if isinstance(act, Act) and act.lasts_ms:
                until_ms = (time_ms or round_ms) + act.lasts_ms
                rounds = math.ceil((until_ms - round_ms) / schedule.step(self.site))
                shelf = Shelf(note.number, round + rounds, until_ms)
        change = act.change if isinstance(act, Act) else _WORKS_CHANGES.get(type(act))
        return Deed(round, time_ms, act.operator, act.comment, change, shelf)

    def _refusal(self, act: Action) -> str | None:
        if isinstance(act, Act):
            return self.progress.panel.refusal(act, self._history.site, self._find)
        if isinstance(act, Pin) and act.pinned:
            site = self._site_for(act)
            pins = {s for s in (*self.progress.pins, act.sensor) if s >= site.sensors or site.in_use([s])[0]}
            if act.sensor not in pins and has_former_actions(act.stamp):
                return "that sensor is retired"
            if (
                act.sensor not in self.progress.pins
                and len({*pins, act.sensor}) > site.alarms.watched_sensors
            ):
                return (
                    f"at most {site.alarms.watched_sensors} sensors are watched, and all of them are pinned"
                )
        elif isinstance(act, EndWorks) and self._are_over(act):
            ender = next((each.ended.operator for each in self.works_with(act.id) if each.ended), None)
            return f"works {act.id} " + (
                f"have already been ended by {ender}" if ender else "are already over"
            )
        return None

    def _are_over(self, act: EndWorks) -> bool:
        """In a standstill they run out by the clock."""
        booking = self.progress.tracker.schedule.bookings.get(act.id)
        now_ms = act.stamp.now_ms if act.stamp and not has_former_actions(act.stamp) else None
        return booking is None or (now_ms is not None and booking.end_ms <= now_ms)

    def _act_on_alarms(self, note: int, act: Act, deed: Deed) -> None:
        self._file(self.progress.panel.take_act(act, note, deed, self._find), deed.time_ms)
        for name in act.alarms:
            if self._named(name) is None:
                self._record_unfounded(name, note, act, deed)

    def _find(self, name: str) -> Alarm | None:
        return self.alarm(self._named(name) or name)

    def _named(self, name: str) -> str | None:
        """An alarm rises in another round if one was given up, or a first version's log gets other delays."""
        if self.has_alarm(name):
            return name
        alarm, query = _parsed(name), "SELECT id FROM alarms WHERE id = ? AND coalesce(cleared >= ?, 1)"
        found: str | None = alarm and self._value(query, self._latest(alarm.tag), alarm.raised)
        return found

    def _record_unfounded(self, name: str, note: int, act: Act, deed: Deed) -> None:
        """Or it does not rise at all. An action on it was confirmed all the same."""
        if alarm := _parsed(name):
            sensors = [] if alarm.sensor == GROUP else [(alarm.sensor, alarm.sensor + 1)]
            rise = Rise(alarm, sensors, None, UNFOUNDED, False, self.site.revision)
            reason = "under the log's delays this alarm did not rise, so the action had no effect"
            unfounded = Alarm(rise, UNFOUNDED, reason=reason)
            self._file_members(name, sensors)
            self._record(Event(act.change, max(deed.round, 0), rise.revision, unfounded, note), deed.time_ms)

    def _take_works(self, note: int, act: Works | EndWorks, deed: Deed) -> None:
        db, schedule = self._db, self.progress.tracker.schedule
        if isinstance(act, Works):
            works_id = self._value("SELECT coalesce(max(id), 0) + 1 FROM works")
            booking = schedule.book(works_id, act, self.rounds, self.site)
            db.execute("INSERT INTO works VALUES (?, ?, NULL, ?3, ?3)", (works_id, note, _encoded(booking)))
            self._file_members(works_name(works_id), booking.sensors)
        else:
            del schedule.bookings[works_id := act.id]
            db.execute("UPDATE works SET ended = ? WHERE id = ?", (note, works_id))
        # Earlier versions made no such events, and the numbers of those that they did make must stay.
        if act.stamp:
            place = self.progress.sequence, max(deed.round, 0), deed.time_ms
            db.execute(
                "INSERT INTO events (sequence, round, time_ms, alarm, act, works, revision)"
                " VALUES (?, ?, ?, ?, ?, ?, ?)",
                (*place, works_name(works_id), note, works_id, self.site.revision),
            )

    def _latest(self, tag: str) -> str:
        """The id of its newest alarm, or an empty one."""
        return self._value("SELECT id FROM alarms WHERE tag = ? ORDER BY raised DESC LIMIT 1", tag) or ""

    def _record(self, event: Event, time_ms: int | None) -> None:
        row = self.progress.sequence, event.round, event.change, event.alarm.id, event.act, _encoded(event)
        query = "INSERT INTO events VALUES (NULL, ?, ?, ?, ?, ?, ?, NULL, ?, ?)"
        self._db.execute(query, (*row, time_ms, event.revision))


def has_former_actions(stamp: Stamp | None) -> bool:
    """Works ended only with a round, and a pin went by the last round's roster."""
    return stamp is None or stamp.step_ms is None


def _parsed(name: str) -> AlarmId | None:
    kind, *numbers = name.split("-")
    with suppress(ValueError, msgspec.ValidationError):
        return msgspec.convert((kind, *[GROUP, *map(int, numbers)][-2:]), AlarmId)
    return None


def _encoded(value: object) -> bytes | None:
    return None if value is None else msgspec.msgpack.encode(value)


def _basis(history: History) -> str:
    """Later revisions are notes, for which the log's digests vouch."""
    return f"{_VERSION} {history.sites[0].fingerprint!r} {history.sites[0].alarms!r}"


def _some(records: Sequence[T]) -> Sequence[T]:
    """A store that has just been set aside holds less than the station's status still says."""
    if not records:
        raise Unavailable("this station is copying its log again")
    return records
