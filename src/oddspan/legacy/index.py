"""Takes rounds and notes, in the log's order, into the tables of 0.3.0's alarms and events."""

import math
import sqlite3
import sys
from contextlib import suppress
from itertools import chain
from typing import Any, Final

import msgspec

from oddspan.alarms.events import Shelf, StoredAction
from oddspan.alarms.notes import Act, Action, ActionStamp, Delivered, EndWorks, Pin, PlanWorks
from oddspan.api.models import ChangeKind, WorksKind
from oddspan.errors import DecodeError
from oddspan.legacy.episodes import SCHEMA, UNFOUNDED, LegacyProgress, follow_shelves
from oddspan.legacy.notes import DeliveryFloor, decode_note
from oddspan.legacy.rules import GROUP, LegacyAlarmId, LegacyRise
from oddspan.legacy.versions import has_first_rules, has_former_actions, names_one_unshelved
from oddspan.legacy.works import works_name
from oddspan.log.decision import Decision, Ranges
from oddspan.log.record import Note, RoundRecord
from oddspan.log.revisions import revision_id
from oddspan.site.history import History
from oddspan.site.model import Site

FIRST_DELIVERY_ROUNDS: Final = 2880
SPACING: Final = 1000
"""Between the delivery numbers of two records after a `DeliveryFloor`. Unsaved deliveries go between."""

_WORKS_CHANGES: Final[dict[type, WorksKind]] = {PlanWorks: "works_planned", EndWorks: "works_ended"}


class LegacyIndex:
    def __init__(self, history: History, snapshot: sqlite3.Connection | None) -> None:
        """It goes on from the snapshot, which 0.3.0 must have made."""
        self.history, self.progress = history, LegacyProgress()
        if snapshot:
            self.db = snapshot
            self.progress = msgspec.msgpack.decode(
                self._value("SELECT body FROM progress"), type=LegacyProgress
            )
        else:
            self.db = sqlite3.connect(":memory:")
            self.db.executescript(f"PRAGMA temp_store = MEMORY; PRAGMA journal_mode = OFF; {SCHEMA}")

    @property
    def site(self) -> Site:
        """Under the last round's revision."""
        return self.history.sites[self.progress.tracker.revision]

    @property
    def rounds(self) -> int:
        return self.progress.tracker.rounds

    def take(self, record: RoundRecord | Note) -> None:
        progress = self.progress
        progress.sequence = self.next_sequence
        if isinstance(record, Note):
            self._take_note(record)
            progress.notes, progress.note_digest = record.number + 1, record.digest
        else:
            self._take_round(record.body)
            progress.round_digest = record.digest

    def deed(self, note: int) -> StoredAction:
        return msgspec.msgpack.decode(
            self._value("SELECT deed FROM acts WHERE note = ?", note), type=StoredAction
        )

    def _value(self, query: str, *bindings: object) -> Any:
        (value,) = self.db.execute(query, bindings).fetchone() or (None,)
        return value

    @property
    def next_sequence(self) -> int:
        """No delivery of a record that is still to be taken will have a lower number."""
        return self.progress.sequence + (SPACING if self.progress.numbered else 1)

    def _take_round(self, body: bytes) -> None:
        decision = Decision.decode(body, explained=False)
        round, tracker = decision.round, self.progress.tracker
        site = self.history.sites[decision.revision]
        if revised := decision.revision != tracker.revision:
            self._drop_charges_beyond(site.roster)
        step = tracker.take(decision, site, lambda: Decision.decode(body).explanation)
        if revised or tracker.schedule.leap:
            self._file_bookings()
        for alarm in step.cleared:
            ending, remarks = step.endings.get(str(alarm)), step.remarks.get(alarm)
            self.db.execute(
                "UPDATE alarms SET cleared = ?, ending = ?, ended_by = ?, remarks = ? WHERE id = ?",
                (round, _encoded(ending), ending and ending.revision, _encoded(remarks), str(alarm)),
            )
        for tag in follow_shelves(self.progress.shelves, tracker, site):
            held = self._move_shelf(tag, None)
            for alarm_id in [self._latest(tag)] if names_one_unshelved(decision) else held:
                self._record("unshelved", alarm_id, round)
        for alarm in step.cleared:
            self._record("cleared", str(alarm), round)
        for rise in step.raised:
            if rise.escalated:
                self._escalate(rise, round)
            else:
                self._raise(rise, replacing=has_first_rules(decision))
        for change, alarm in step.remarked:
            self._record(change, str(alarm), round)
        self.progress.inexact += decision.status in ("incomplete", "refused")
        for sensor, parts in decision.charges:
            self.db.execute("REPLACE INTO charges VALUES (?, ?, ?)", (sensor, round, parts))

    def _file_bookings(self) -> None:
        for works_id, booking in self.progress.tracker.schedule.bookings.items():
            self.db.execute("UPDATE works SET placed = ? WHERE id = ?", (_encoded(booking), works_id))

    def _drop_charges_beyond(self, roster: Ranges) -> None:
        edges = [0, *chain.from_iterable(roster), sys.maxsize]
        for gap in zip(edges[::2], edges[1::2], strict=True):
            query = "DELETE FROM charges WHERE sensor >= ? AND sensor < ?"
            self.db.execute(query, gap)

    def _raise(self, rise: LegacyRise, replacing: bool) -> None:
        db, alarm, tag = self.db, str(rise.alarm), rise.alarm.tag
        # A shelf is always listed, by its latest alarm. The one before stays only if it awaits an operator.
        db.execute(
            "UPDATE alarms SET replaced = ?1, shelf = iif(?1 OR acknowledged NOT NULL, NULL, shelf)"
            " WHERE id = ?2",
            (replacing, self._latest(tag)),
        )
        shelf = self.progress.shelves.get(tag)
        db.execute(
            "INSERT INTO alarms (id, tag, raised, severity, origin, shelf) VALUES (?, ?, ?, ?, ?, ?)",
            (alarm, tag, rise.alarm.raised, rise.severity, msgspec.msgpack.encode(rise), shelf and shelf.act),
        )
        self._record("raised", alarm, rise.alarm.raised)

    def _escalate(self, rise: LegacyRise, round: int) -> None:
        self.db.execute(
            "UPDATE alarms SET severity = ?, escalation = ?, acknowledged = NULL WHERE id = ?",
            (rise.severity, self._value("SELECT max(number) + 1 FROM events"), str(rise.alarm)),
        )
        self._record("raised", str(rise.alarm), round, escalation=msgspec.msgpack.encode(rise))

    def _take_note(self, note: Note) -> None:
        if note.id == revision_id(self.progress.saved_revision + 1):
            self.progress.saved_revision += 1
        try:
            content = decode_note(note.body)
        except DecodeError:
            return
        if isinstance(content, Delivered):
            self.progress.delivered = max(content.sequence, self.progress.delivered or 0)
        elif isinstance(content, DeliveryFloor):
            self._number_from(content.floor)
        elif not self._value("SELECT 1 FROM acts WHERE nonce = ?", content.nonce):
            self._take_act(note, content)

    def _number_from(self, floor: int) -> None:
        progress = self.progress
        if progress.delivered is None:
            # Nothing has been sent yet, so the events so far are lifted above any earlier log's too.
            # They stay below the clock, above which a later log's will begin.
            query = "UPDATE events SET sequence = ? - (? - sequence) * ?"
            self.db.execute(query, (floor, progress.sequence, SPACING))
        progress.sequence, progress.numbered = max(progress.sequence, floor), True
        if progress.delivered is None:
            # The webhook's start is fixed here, however long its receiver takes to accept anything.
            query = "SELECT sequence FROM events WHERE round >= ? ORDER BY round, number LIMIT 1"
            first = self._value(query, self.rounds - FIRST_DELIVERY_ROUNDS)
            progress.delivered = (self.next_sequence if first is None else first) - SPACING

    def change_clock(self, stamp: ActionStamp) -> None:
        if moved := self.progress.tracker.schedule.change_clock(stamp, self.site):
            self._file_bookings()
            for tag, shelf in self.progress.shelves.items():
                self.progress.shelves[tag] = shelf._replace(until_ms=shelf.until_ms and moved(shelf.until_ms))

    def _take_act(self, note: Note, act: Action) -> None:
        if act.stamp:
            self.change_clock(act.stamp)
        deed, refusal = self._as_deed(note, act), self._refusal(act)
        row = note.number, act.nonce, note.body, None if refusal else _encoded(deed), refusal
        self.db.execute("INSERT INTO acts VALUES (?, ?, ?, ?, ?)", row)
        if refusal:
            return
        if isinstance(act, PlanWorks | EndWorks):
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
        return self.history.sites[max(self.progress.saved_revision, self.progress.tracker.revision)]

    def _make_room_for_a_pin(self, pin: Pin) -> None:
        """A retired sensor's pin gives way. If the sensor were put back, it would oust a later one."""
        site, pins = self._site_for(pin), self.progress.pins
        retired = [sensor for sensor in pins if sensor < site.sensors and not site.in_use([sensor])[0]]
        for sensor in retired[: max(len(pins) + 1 - site.alarms.watched_sensors, 0)]:
            del pins[sensor]

    def _as_deed(self, note: Note, act: Action) -> StoredAction:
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
        return StoredAction(round, time_ms, act.operator, act.comment, change, shelf)

    def _refusal(self, act: Action) -> str | None:
        if isinstance(act, Act) and act.reset:
            hidden = self.progress.tracker.hidden()
            if other := next((name for name in act.alarms if self._named(name) not in hidden), None):
                return f"{other} {self._why_no_reset(other)}"
        if isinstance(act, Act):
            return self._unseen(act)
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
            ended = self._value("SELECT ended FROM works WHERE id = ?", act.id)
            ender = None if ended is None else self.deed(ended).operator
            return f"works {act.id} " + (
                f"have already been ended by {ender}" if ender else "are already over"
            )
        return None

    def _why_no_reset(self, name: str) -> str:
        tracker, named = self.progress.tracker, self._named(name)
        alarm = next((each for each in tracker.active() if str(each) == named), None)
        remarks = alarm and tracker.remarks_on(alarm)
        if remarks and remarks.hiding == "unwatched":
            return "awaits its value, which a reset would declare right; end a pin, or raise watched_sensors"
        if remarks and remarks.hiding:
            return "is listed as an outlier again, and can be reset only while it is not"
        return "is not hidden, and only such an alarm can be reset"

    def _unseen(self, act: Act) -> str | None:
        """What has happened to its alarms since the operator looked."""
        seen_round = act.stamp.last_round if act.seen_round is None and act.stamp else act.seen_round
        query = "SELECT round FROM alarms JOIN events ON number = alarms.escalation WHERE id = ?"
        tracker = self.progress.tracker
        hidden = tracker.hidden() if act.reset else {}
        for alarm in act.alarms:
            shelf = self.progress.shelves.get(self._value("SELECT tag FROM alarms WHERE id = ?", alarm))
            if shelf and act.seen_notes is not None and shelf.act >= act.seen_notes:
                return f"{alarm} was shelved after you saw it"
            again = self._value(query, alarm) or -1
            if seen_round is not None and act.change != "unshelved" and again > seen_round:
                return f"{alarm} was raised again after you saw it; look at it once more"
            sensor = hidden.get(self._named(alarm) or alarm) if hidden else None
            if seen_round is not None and sensor is not None and tracker.has_moved_since(sensor, seen_round):
                return f"{alarm} has another value than when you saw it; look at it once more"
        return None

    def _are_over(self, act: EndWorks) -> bool:
        """In a standstill they run out by the clock."""
        booking = self.progress.tracker.schedule.bookings.get(act.id)
        now_ms = act.stamp.now_ms if act.stamp and not has_former_actions(act.stamp) else None
        return booking is None or (now_ms is not None and booking.end_ms <= now_ms)

    def _act_on_alarms(self, note: int, act: Act, deed: StoredAction) -> None:
        hidden = self.progress.tracker.hidden() if act.reset else {}
        named, moved = list[str](), list[str]()
        for name in act.alarms:
            if (alarm := self._named(name)) is None:
                self._record_unfounded(name, note, act, deed)
                continue
            tag = self._value("SELECT tag FROM alarms WHERE id = ?", alarm)
            if act.reset:
                self.progress.tracker.reset(hidden[alarm], self.site)
            if act.change in ("acknowledged", "reset"):
                query = "UPDATE alarms SET acknowledged = coalesce(acknowledged, ?) WHERE id = ?"
                self.db.execute(query, (note, alarm))
            else:
                moved += self._move_shelf(tag, deed.shelf)
            if deed.shelf:
                moved.append(self._latest(tag))
                self.db.execute("UPDATE alarms SET shelf = ? WHERE id IN (?, ?)", (note, alarm, moved[-1]))
            self._record(act.change, alarm, deed.round, note, time_ms=deed.time_ms)
            named.append(alarm)
        for alarm in () if has_former_actions(act.stamp) else sorted({*moved} - {*named}):
            self._record(act.change, alarm, deed.round, note, time_ms=deed.time_ms)

    def _named(self, name: str) -> str | None:
        """An alarm rises in another round if one was given up, or a first version's log gets other delays."""
        if self._value("SELECT 1 FROM alarms WHERE id = ?", name):
            return name
        alarm, query = _parsed(name), "SELECT id FROM alarms WHERE id = ? AND coalesce(cleared >= ?, 1)"
        found: str | None = alarm and self._value(query, self._latest(alarm.tag), alarm.raised)
        return found

    def _record_unfounded(self, name: str, note: int, act: Act, deed: StoredAction) -> None:
        """Or it does not rise at all. An action on it was confirmed all the same."""
        if alarm := _parsed(name):
            sensors = [] if alarm.sensor == GROUP else [(alarm.sensor, alarm.sensor + 1)]
            rise = _encoded(LegacyRise(alarm, sensors, None, UNFOUNDED, False, self.site.revision))
            place = self.progress.sequence, max(deed.round, 0), deed.time_ms
            self.db.execute(
                "INSERT INTO events (sequence, round, time_ms, change, alarm, severity, act, escalation,"
                " revision) VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)",
                (*place, act.change, name, UNFOUNDED, note, rise, self.site.revision),
            )

    def _take_works(self, note: int, act: PlanWorks | EndWorks, deed: StoredAction) -> None:
        db, schedule = self.db, self.progress.tracker.schedule
        if isinstance(act, PlanWorks):
            works_id = self._value("SELECT coalesce(max(id), 0) + 1 FROM works")
            booking = schedule.book(works_id, act, self.rounds, self.site)
            db.execute("INSERT INTO works VALUES (?, ?, NULL, ?3, ?3)", (works_id, note, _encoded(booking)))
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

    def _move_shelf(self, tag: str, shelf: Shelf | None) -> list[str]:
        """Puts what the tag's shelf holds on another one, or on none. Returns their ids, the oldest first."""
        held = []
        if old := self.progress.shelves.pop(tag, None):
            query = "SELECT id FROM alarms WHERE shelf = ? AND tag = ? ORDER BY raised"
            held = [alarm for (alarm,) in self.db.execute(query, (old.act, tag))]
            query = "UPDATE alarms SET shelf = ? WHERE shelf = ? AND tag = ?"
            self.db.execute(query, (shelf and shelf.act, old.act, tag))
        if shelf:
            self.progress.shelves[tag] = shelf
        return held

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
        time_ms: int | None = None,
    ) -> None:
        origin = msgspec.msgpack.decode(
            self._value("SELECT origin FROM alarms WHERE id = ?", alarm), type=LegacyRise
        )
        remarks, revision = _encoded(self.progress.tracker.remarks_on(origin.alarm)), self.site.revision
        self.db.execute(
            "INSERT INTO events SELECT NULL, ?, ?, ?, id, shelf NOT NULL, severity, ?, ?,"
            " iif(cleared IS NULL, ?, remarks), NULL, ?, ? FROM alarms WHERE id = ?",
            (self.progress.sequence, round, change, act, escalation, remarks, time_ms, revision, alarm),
        )


def _parsed(name: str) -> LegacyAlarmId | None:
    kind, *numbers = name.split("-")
    with suppress(ValueError, msgspec.ValidationError):
        return msgspec.convert((kind, *[GROUP, *map(int, numbers)][-2:]), LegacyAlarmId)
    return None


def _encoded(value: object) -> bytes | None:
    return None if value is None else msgspec.msgpack.encode(value)
