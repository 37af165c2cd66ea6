"""Files the saved findings in tables. It reads notes alone, and knows no rule."""

import sqlite3
from typing import Final

import msgspec
from msgspec import Struct, field

from oddspan.alarms.events import StoredAction, StoredAlarm
from oddspan.alarms.findings import Finding, Findings, FindingsPart, LogPosition, Started, decoded
from oddspan.alarms.notes import Delivered, Pin
from oddspan.alarms.runs import blocks_tiling
from oddspan.alarms.works import works_name
from oddspan.api.models import ActionKind, AlarmState
from oddspan.history.old_alarms import OldAlarms
from oddspan.log.decision import Ranges
from oddspan.log.record import Note

SPACING: Final = 1000
"""Each event takes the delivery numbers so much further. Unsaved deliveries go between."""
STATES: Final[tuple[AlarmState, ...]] = ("new", "standing", "shelved", "returned", "closed")
SCHEMA: Final = """
CREATE TABLE acts (note INTEGER PRIMARY KEY, nonce BLOB, body BLOB, deed BLOB, refusal TEXT);
CREATE INDEX by_nonce ON acts (nonce);
CREATE TABLE pins (note INTEGER PRIMARY KEY);
CREATE TABLE alarms (
    id TEXT PRIMARY KEY, tag TEXT, raised INTEGER, cleared INTEGER, ended_by INTEGER,
    state INTEGER,         -- a place in STATES
    body BLOB              -- the Alarm, as of its last change
);
CREATE INDEX listed ON alarms (state, raised DESC, tag) WHERE state < 4;
CREATE INDEX by_ender ON alarms (ended_by, cleared) WHERE ended_by NOT NULL;
CREATE TABLE events (
    number INTEGER PRIMARY KEY, sequence INTEGER,
    time_ms INTEGER,       -- if that is not its round's
    round INTEGER, revision INTEGER, alarm TEXT, act INTEGER,
    change TEXT,           -- null if the body is a WorksEvent, and no Event
    body BLOB
);
CREATE INDEX by_sequence ON events (sequence);
CREATE INDEX by_round ON events (round);
CREATE INDEX by_time ON events (time_ms) WHERE time_ms NOT NULL;
CREATE INDEX by_alarm ON events (alarm);
CREATE TABLE members (block INTEGER, alarm TEXT, PRIMARY KEY (block, alarm)) WITHOUT ROWID;
"""
_EARLIEST_US: Final = 1_577_836_800_000_000
"""The start of 2020. A clock that was never set counts from 1970 or 2000."""
_SLOW: Final = 0
_LOST: Final = "this action was given up as damaged, so its operator and its time are not known"
_Entry = Findings | FindingsPart | Delivered | Started
_ENTRY: Final[msgspec.msgpack.Decoder[_Entry]] = msgspec.msgpack.Decoder(_Entry)
PIN: Final = msgspec.msgpack.Decoder(Pin)
_FINDING: Final = msgspec.msgpack.Decoder(Finding)
_encode: Final = msgspec.msgpack.encode


class Filed(Struct):
    """How far the notes have been read, and what they say besides the tables' rows."""

    notes: int = 0
    note_digest: bytes = b""
    mark: LogPosition = LogPosition()
    """The findings of every record up to here are filed."""
    checkpoint: tuple[LogPosition, bytes] | None = None
    parts: dict[bytes, dict[int, bytes]] = field(default_factory=dict)
    blocked: LogPosition | None = None
    """Where the next note's findings begin, if those before them were given up. It waits for the gap's."""
    sequence: int = 0
    """No delivery so far has a higher number."""
    numbered: bool = False
    """The deliveries so far have their final numbers."""
    clocks_us: dict[str, int] = field(default_factory=dict)
    hooked_round: int | None = None
    """The round before which the log got a webhook."""
    delivered: int | None = None
    by_majority: dict[str, bool] = field(default_factory=dict)
    """As in each station's last start."""
    has_marks: bool = False
    """The checkpoint is no earlier release's. Those count only until there is such a one."""


class FindingTables:
    def __init__(self, db: sqlite3.Connection, filed: Filed, old: OldAlarms) -> None:
        self._db, self._old = db, old
        self._filed = filed
        self._events: list[tuple[object, ...]] = []
        self._acts: list[tuple[object, ...]] = []
        self._named: dict[int, bytes] = {}
        """For each action that an alarm names, what stands for it if it was given up with its finding."""
        self._alarms: dict[str, StoredAlarm] = {}
        self._members: list[tuple[str, Ranges]] = []

    def take_note(self, note: Note) -> Findings | None:
        """Returns the findings that it completes, whether or not they count."""
        filed, findings = self._filed, None
        entry = decoded(_ENTRY, note.body)
        if isinstance(entry, Delivered):
            filed.delivered = max(entry.sequence, filed.delivered or 0)
        elif isinstance(entry, Started):
            self._take_start(entry, note.rounds_before)
        else:
            findings = self._take_part(entry) if isinstance(entry, FindingsPart) else entry
        if findings and findings.start == filed.mark and findings.end.records >= filed.mark.records:
            self.take(findings)
            filed.parts = {}
        elif findings and findings.start.records > filed.mark.records:
            filed.blocked = findings.start
            return None
        filed.notes, filed.note_digest = note.number + 1, note.digest
        return findings

    def take(self, findings: Findings) -> None:
        """They begin at the mark. The tables have them after the next `commit`."""
        filed, number, lifted = self._filed, findings.start.events, self._filed.sequence
        found = [*map(_FINDING.decode, findings.found)]
        # 0.5.0 could put findings in front that were saved already. The webhook may have had their numbers.
        repeated = sum(map(_count, found)) - (findings.end.events - number)
        for finding in found:
            if repeated > 0:
                repeated -= _count(finding)
                filed.sequence += SPACING * _count(finding)
            else:
                number += self._file(finding, number + 1)
        filed.sequence += SPACING * (findings.end.events - number)
        filed.mark = findings.end
        if findings.state:
            filed.checkpoint, filed.has_marks = (findings.end, findings.state), True
        elif findings.checkpoint and not filed.has_marks:
            filed.checkpoint = findings.end, findings.checkpoint
        if findings.sequence is not None:
            filed.sequence, filed.numbered = findings.sequence, findings.delivered is not None
            if findings.delivered is not None:
                filed.delivered = max(findings.delivered, filed.delivered or 0)
            if filed.hooked_round is not None:
                self._lift(lifted)

    def commit(self) -> None:
        """An alarm that has changed several times since the last commit is written once."""
        db, alarms = self._db, self._alarms
        self._old.bring_back(alarms)
        db.executemany("INSERT INTO events VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)", self._events)
        db.executemany("REPLACE INTO acts VALUES (?, ?, ?, ?, ?)", self._acts)
        for note, deed in self._named.items():
            query = "SELECT 1 FROM acts WHERE note = ?"
            if not any(tables.execute(query, (note,)).fetchone() for tables in self._old.acts(note)):
                db.execute("INSERT INTO acts (note, deed) VALUES (?, ?)", (note, deed))
        db.executemany("REPLACE INTO alarms VALUES (?, ?, ?, ?, ?, ?, ?)", map(_row, alarms, alarms.values()))
        self._members += ((name, alarm.last_rise.sensors) for name, alarm in alarms.items())
        db.executemany(
            "INSERT OR IGNORE INTO members VALUES (?, ?)",
            (
                (block, name)
                for name, spans in self._members
                for span in spans
                for block in blocks_tiling(*span)
            ),
        )
        db.commit()
        self._events, self._acts, self._named, self._alarms, self._members = [], [], {}, {}, []

    def _file(self, finding: Finding, first: int) -> int:
        """Returns how many events it has."""
        rows: list[tuple[object, ...]] = []
        time_ms = None
        if outcome := finding.outcome:
            time_ms = outcome.deed and outcome.deed.time_ms
            self._acts.append((*outcome[:3], outcome.deed and _encode(outcome.deed), outcome.refusal))
            if outcome.deed and decoded(PIN, outcome.body):
                self._db.execute("REPLACE INTO pins VALUES (?)", (outcome.note,))
        for event in finding.events:
            when = event.time_ms or time_ms, event.round, event.revision
            rows.append((*when, event.alarm.id, event.act, event.change, _encode(event)))
            self._file_alarm(event.alarm)
        if works := finding.works:
            when = time_ms, works.round, works.revision
            rows.append((*when, works_name(works.id), works.act, None, _encode(works)))
            self._members.append((works_name(works.id), works.booking.sensors))
        for alarm in finding.restated:
            self._file_alarm(alarm)
        self._filed.sequence += SPACING * len(rows)
        sequence = self._filed.sequence if finding.sequence is None else finding.sequence
        self._events += [(number, sequence, *row) for number, row in enumerate(rows, first)]
        return len(rows)

    def _file_alarm(self, alarm: StoredAlarm) -> None:
        self._alarms[alarm.id] = alarm
        named: dict[ActionKind, int | None] = {
            "acknowledged": alarm.acknowledged,
            "shelved": alarm.shelf.act if alarm.shelf else None,
        }
        for change, note in named.items():
            if note is not None and note not in self._named:
                self._named[note] = _encode(StoredAction(alarm.origin.alarm.raised, None, "", _LOST, change))

    def _take_part(self, part: FindingsPart) -> Findings | None:
        parts = self._filed.parts.setdefault(part.digest, {})
        parts[part.place] = part.data
        if len(parts) < part.count:
            return None
        return msgspec.msgpack.decode(b"".join(parts[place] for place in range(part.count)), type=Findings)

    def _take_start(self, start: Started, rounds: int) -> None:
        """Lifts the delivery numbers to a time that two stations' clocks have reached.

        A log goes back, as to a backup, only while its stations are down, and nothing in it tells how far it
        had got. The time of the next start does, as time outruns the events. One fast clock is outvoted.
        A clock that is unset, or behind the log, is left out, and if only one is left it needs no witness.
        A start that was saved late is behind the log too, and 0.4.0 then believed the faster of two others.
        All stations must give the same numbers, so its rule holds until each has started with a later one.
        """
        filed = self._filed
        if start.clock_us is None:
            return
        is_slow = start.clock_us < max(filed.sequence, _EARLIEST_US)
        filed.clocks_us[start.station] = _SLOW if is_slow else start.clock_us
        filed.by_majority[start.station] = start.by_majority
        if len(filed.clocks_us) > 1:
            clocks_us = sorted(filed.clocks_us.values())
            witness_us = clocks_us[-2 if all(map(filed.by_majority.get, filed.clocks_us)) else 0]
            self._lift(clocks_us[-1] if witness_us == _SLOW else clocks_us[-2])
            filed.hooked_round = rounds if filed.hooked_round is None else filed.hooked_round

    def _lift(self, floor: int) -> None:
        filed = self._filed
        rise = max(floor - filed.sequence, 0)
        if not filed.numbered:
            # Nothing has been sent yet, so the events so far are lifted above any earlier log's too.
            self.commit()
            self._db.execute("UPDATE events SET sequence = sequence + ?", (rise,))
            self._db.execute("UPDATE old_files SET lifted = lifted + ?", (rise,))
        filed.sequence, filed.numbered = filed.sequence + rise, True


def _count(finding: Finding) -> int:
    return len(finding.events) + bool(finding.works)


def _row(name: str, alarm: StoredAlarm) -> tuple[object, ...]:
    state = STATES.index(alarm.state)
    return name, alarm.tag, alarm.origin.alarm.raised, alarm.cleared, alarm.ended_by, state, _encode(alarm)
