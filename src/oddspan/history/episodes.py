"""The questions that the saved findings and the judge's memory answer."""

import heapq
import sqlite3
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from itertools import chain
from operator import itemgetter
from typing import Any, Final, NamedTuple

import msgspec
from msgspec import Struct, field

from oddspan.alarms.events import BY_FED_TIME, StoredAction, StoredAlarm, StoredEvent
from oddspan.alarms.findings import LogPosition, WorksEvent
from oddspan.alarms.judge import ChargeReport, JudgeState, Planned, Unsaved
from oddspan.alarms.limits import Incident
from oddspan.alarms.notes import Pin
from oddspan.alarms.rules import LATCHED, Tracker
from oddspan.alarms.runs import ListRun, Runs, blocks_holding
from oddspan.alarms.works import Booking
from oddspan.api.models import AlarmState, ChangeKind
from oddspan.history.histories import Histories
from oddspan.history.ledger import PIN, SPACING, STATES, Filed
from oddspan.history.old_alarms import SHOWN_ACTIONS, OldAlarms, OldFile
from oddspan.log.decision import Ranges
from oddspan.site.history import History
from oddspan.site.model import Site

FIRST_DELIVERY_ROUNDS: Final = 2880
"""A webhook that is added to an old log starts this many rounds back."""
_OF_SENSOR: Final = "(SELECT alarm FROM members WHERE block IN (SELECT value FROM json_each(:blocks)))"
_FILES_OF_SENSOR: Final = "SELECT file FROM old_members WHERE block IN (SELECT value FROM json_each(:blocks))"
_OPEN_IN: Final = """(SELECT number FROM events INDEXED BY by_alarm WHERE alarm IN (
        SELECT id FROM alarms WHERE state < 4 AND cleared IS NULL
        UNION SELECT id FROM alarms WHERE ended_by NOT NULL
        UNION SELECT alarm FROM events WHERE number >= :first
    ) UNION SELECT number FROM events INDEXED BY by_alarm WHERE alarm > 'works-' AND alarm < 'works.')"""
_SPILLED_OPEN_IN: Final = """(last >= :first OR alarm IN (
        SELECT id FROM alarms WHERE state < 4 AND cleared IS NULL OR ended_by NOT NULL
        UNION SELECT alarm FROM events WHERE number >= :first
    ))"""
_ALARM: Final = msgspec.msgpack.Decoder(StoredAlarm)
_EVENT: Final = msgspec.msgpack.Decoder(StoredEvent)
_WORKS: Final = msgspec.msgpack.Decoder(WorksEvent)
_DEED: Final = msgspec.msgpack.Decoder(StoredAction)


class TimeWindow(NamedTuple):
    """A span of time, and the rounds that lie in it."""

    rounds: list[range]
    since_ms: int
    until_ms: int


class NumberedWorksEvent(NamedTuple):
    """An event that is about works, as they were planned."""

    number: int
    round: int
    id: int
    booking: Booking
    deed: StoredAction
    revision: int


class NumberedEvent(NamedTuple):
    number: int
    event: StoredEvent
    deed: StoredAction | None


class Episode(NamedTuple):
    alarm: StoredAlarm
    sensors: Ranges
    acknowledged: StoredAction | None
    shelved: StoredAction | None
    deeds: list[StoredAction]
    revision: int
    """The last round's while it is active, and then the one under which it rose."""
    incident: Incident | None = None
    """Of an active `limit` alarm."""


class IndexProgress(Struct):
    """What a snapshot holds besides the tables."""

    basis: str
    filed: Filed = field(default_factory=Filed)
    memory: JudgeState = field(default_factory=JudgeState)
    unsaved: list[Unsaved] = field(default_factory=list)
    began: LogPosition = LogPosition()
    """The checkpoint from which the judge has come."""
    overruled: bool = False
    """The saved alarms have overruled its own since the last checkpoint."""
    listings: int = 0
    """Of outliers, since then."""
    beside: int = 0
    """Late verdicts and fed rounds, since then."""
    runs: Runs = field(default_factory=Runs)
    """Of the histories."""
    last_read: tuple[int, bytes] = 0, b""
    """How many rounds there are up to the last that was read, and its digest."""


class Episodes:
    def __init__(
        self, db: sqlite3.Connection, history: History, progress: IndexProgress, old: OldAlarms
    ) -> None:
        self._db, self._old = db, old
        self._history = history
        self.progress = progress
        self.histories = Histories(db, progress.runs)
        self._tallies: dict[OldFile, Counter[tuple[str, ...]]] = {}

    @property
    def memory(self) -> JudgeState:
        return self.progress.memory

    @property
    def tracker(self) -> Tracker:
        return self.memory.panel.tracker

    @property
    def site(self) -> Site:
        """Under the last round's revision, of the side that is further."""
        return self._history.sites[self.memory.panel.revision]

    @property
    def settled(self) -> LogPosition:
        """The place up to which all findings are saved. Alarms and events are served as of it."""
        return self.progress.unsaved[0].before if self.progress.unsaved else self.memory.mark

    @property
    def rounds(self) -> int:
        return self.settled.rounds

    @property
    def next_sequence(self) -> int:
        """No delivery of findings that are still to be saved will have a lower number."""
        return self.progress.filed.sequence + SPACING

    def act(self, nonce: bytes) -> tuple[bytes, str | None] | None:
        """The note that was saved with this nonce, and why it took no effect, if so."""
        note = self.first_with(nonce)
        return None if note is None else self._act("body, refusal", note)

    def first_with(self, nonce: bytes) -> int | None:
        query = "SELECT note FROM acts WHERE nonce = ?"
        rows = chain.from_iterable(each.execute(query, (nonce,)) for each in self._old.acts_with(nonce))
        return min((note for (note,) in rows), default=None)

    def act_in(self, note: int) -> bytes | None:
        body: bytes | None = (self._act("body", note) or [None])[0]
        return body

    def _act(self, columns: str, note: int) -> Any:
        query = f"SELECT {columns} FROM acts WHERE note = ?"
        return next(
            filter(None, (each.execute(query, (note,)).fetchone() for each in self._old.acts(note))), None
        )

    def ended_by(self, revision: int) -> dict[str, Ranges]:
        """By id, the sensors that raised each alarm."""
        query = """SELECT body FROM alarms WHERE ended_by = ?
            ORDER BY cleared, (SELECT min(number) FROM events WHERE alarm = id)"""
        alarms = (_ALARM.decode(body) for (body,) in self._db.execute(query, (revision,)))
        return {each.id: each.origin.sensors for each in alarms}

    def has_alarm(self, alarm: str) -> bool:
        return self._old.tables_with(alarm) is not None

    def alarm(self, name: str, events: int = sys.maxsize) -> StoredAlarm | None:
        """As it was last saved, if it is in the first so many events."""
        query = """SELECT body FROM alarms
            WHERE id = ?1 AND EXISTS (SELECT 1 FROM events WHERE alarm = ?1 AND number <= ?2)"""
        row = (self._old.tables_with(name) or self._db).execute(query, (name, events)).fetchone()
        return _ALARM.decode(row[0]) if row else None

    def last_event(self, name: str, events: int, *changes: ChangeKind) -> StoredEvent | None:
        """Of that alarm, with one of these changes, within the first so many events."""
        query = """SELECT body FROM events WHERE alarm = ? AND number <= ?
            AND change IN (SELECT value FROM json_each(?)) ORDER BY number DESC LIMIT 1"""
        body = self._value(query, name, events, msgspec.json.encode(changes).decode())
        return _EVENT.decode(body) if body else None

    def inherited_shelf(self, name: str) -> int | None:
        """The act of the shelf under which it first rose."""
        body = self._value("SELECT body FROM events WHERE alarm = ? ORDER BY number LIMIT 1", name)
        first = _EVENT.decode(body) if body else None
        return first.alarm.shelf.act if first and first.change == "raised" and first.alarm.shelf else None

    def episode(self, alarm: str) -> Episode | None:
        tables = self._old.tables_with(alarm) or self._db
        return next(self._episodes(tables, "id = :alarm", alarm=alarm), None)

    def open_alarms(self) -> list[StoredAlarm]:
        """Without those that returned long ago, which are only `listed`."""
        query = "SELECT body FROM alarms WHERE state < 4 ORDER BY raised, id"
        return [_ALARM.decode(body) for (body,) in self._db.execute(query)]

    def tally(self, labels: Callable[[StoredAlarm], tuple[str, ...]]) -> Counter[tuple[str, ...]]:
        """Of the listed alarms. An alarm's `labels` must be the same in every call."""
        found = Counter(map(labels, self.open_alarms()))
        for file in self._old.files("returned"):
            if file not in self._tallies:
                rows = self._old.tables(file).execute("SELECT body FROM alarms WHERE state = 3")
                self._tallies[file] = Counter(labels(_ALARM.decode(body)) for (body,) in rows)
            found += self._tallies[file]
        return found

    def drift_alarms(self) -> list[StoredAlarm]:
        """The active ones, and those that were reset."""
        rows = self._db.execute("SELECT body FROM alarms WHERE id > 'drift-' AND id < 'drift.'")
        return [alarm for (body,) in rows if not (alarm := _ALARM.decode(body)).replaced]

    def last_ended(self, limit: int) -> list[StoredAlarm]:
        query = "SELECT body FROM alarms WHERE cleared NOT NULL ORDER BY cleared DESC, id LIMIT ?"
        return [_ALARM.decode(body) for (body,) in self._db.execute(query, (limit,))][::-1]

    def counts(self) -> dict[str, int]:
        counts = dict(self._db.execute("SELECT state, count(*) FROM alarms WHERE state < 4 GROUP BY state"))
        counts[3] = counts.get(3, 0) + self._value("SELECT coalesce(sum(returned), 0) FROM old_files")
        return {state: counts.get(place, 0) for place, state in enumerate(STATES[:-1])}

    def listed(
        self,
        state: AlarmState | None,
        offset: int,
        limit: int,
        after: str | None = None,
        resettable: bool | None = None,
    ) -> list[Episode]:
        """With `after` they go by id, an order in which no action moves an alarm from one page to another."""
        wanted = "" if state is None else f"AND state = {STATES.index(state)}"
        if resettable is not None:
            wanted += f" AND (id IN (SELECT value FROM json_each(:ready))) = {resettable}"
        if after is None:
            key, order = "state, -raised, tag, id", "ORDER BY state, raised DESC, tag, id"
        else:
            key, order = "id", "AND id > :after ORDER BY id"
        query, stop = f"SELECT {key} FROM alarms WHERE state < 4 {wanted} {order} LIMIT :stop", offset + limit
        ready = msgspec.json.encode(self.memory.panel.resettable()).decode()
        bindings = {"stop": min(stop, sys.maxsize), "after": after, "ready": ready}
        found: list[tuple[Any, OldFile | None]] = [(row, None) for row in self._db.execute(query, bindings)]
        may_be_filed = limit and state in (None, "returned") and not resettable
        for file in self._old.files("returned ORDER BY last_raised DESC") if may_be_filed else ():
            if after is None and len(found) >= stop and found[-1][0][:2] < (3, -file.last_raised):
                break
            found += ((row, file) for row in self._old.tables(file).execute(query, bindings))
            found = sorted(found, key=itemgetter(0))[:stop]
        places, page = dict[OldFile | None, list[str]](), dict[str, Episode]()
        for row, place in found[offset:]:
            places.setdefault(place, []).append(row[-1])
        for place, names in places.items():
            tables, ids = self._old.tables(place) if place else self._db, msgspec.json.encode(names).decode()
            own = self._episodes(tables, "id IN (SELECT value FROM json_each(:ids))", ids=ids)
            page |= {each.alarm.id: each for each in own}
        return [page[row[-1]] for row, _ in found[offset:]]

    def alarms_of(self, sensor: int, limit: int) -> list[Episode]:
        """Up to `limit` of its own, and as many that it shared: the active ones, then the newest first."""
        found = [
            *self._last_of(sensor, limit, is_shared=True),
            *self._last_of(sensor, limit, is_shared=False),
        ]
        return sorted((each for each in found if each.alarm.severity and not each.alarm.same_as), key=_age)

    def _last_of(self, sensor: int, limit: int, is_shared: bool) -> list[Episode]:
        bindings = {"blocks": self._blocks(sensor), "shared": is_shared, "limit": limit}
        order = "ORDER BY cleared NOT NULL, raised DESC, id LIMIT :limit"
        clauses = f"(id = tag) = :shared AND id IN {_OF_SENSOR} {order}"
        files = f"number IN ({_FILES_OF_SENSOR} AND is_shared = :shared) ORDER BY number DESC"
        found = [*self._episodes(self._db, clauses, **bindings)]
        for file in self._old.files(files, **bindings):
            if len(found) < limit or _age(found[-1]) >= (True, -file.last_raised):
                older = self._episodes(self._old.tables(file), clauses, **bindings)
                by_id = {each.alarm.id: each for each in (*older, *found)}
                found = sorted(by_id.values(), key=lambda each: (_age(each), each.alarm.id))[:limit]
        return found

    def runs_of(self, sensor: int, before: int, limit: int) -> tuple[list[ListRun], bool]:
        self.histories.require(self.tracker.rounds)
        return self.histories.runs_of(sensor, self.site.sensors, before, limit)

    def rounds_with_values(self, sensor: int, first: int) -> list[range]:
        self.histories.require(self.tracker.rounds)
        return self.histories.rounds_with_values(sensor, first)

    def pins(self) -> dict[int, StoredAction]:
        return self.memory.pins

    def pinnings(self, offset: int, limit: int) -> list[tuple[Pin, StoredAction]]:
        """Each pinning and unpinning, the newest first."""
        notes = self._db.execute("SELECT note FROM pins ORDER BY note DESC LIMIT ? OFFSET ?", (limit, offset))
        rows = (self._act("body, deed", note) for (note,) in notes)
        return [(PIN.decode(body), _DEED.decode(deed)) for body, deed in rows]

    def works(self, offset: int, limit: int) -> list[Planned]:
        live = self.memory.panel.booked
        ordered = sorted(self.memory.works.values(), key=lambda each: (each.id not in live, -each.id))
        return ordered[offset:][:limit]

    def saved_works(self) -> dict[int, Planned]:
        """By id, as their events have them."""
        query = """SELECT events.body, nonce FROM events INDEXED BY by_alarm JOIN acts ON note = act
            WHERE alarm > 'works-' AND alarm < 'works.' ORDER BY number"""
        found: dict[int, Planned] = {}
        for body, nonce in self._db.execute(query).fetchall():
            event = _WORKS.decode(body)
            if (deed := self._deed(event.act)).change == "works_planned":
                found[event.id] = Planned(event.id, nonce, event.booking, deed, None)
            elif event.id in found:
                found[event.id] = found[event.id]._replace(ended=deed)
        return found

    def works_with(self, works_id: int) -> list[Planned]:
        return [self.memory.works[works_id]] if works_id in self.memory.works else []

    def works_id(self, nonce: bytes) -> int:
        """Of the works that were planned with this nonce."""
        return {each.nonce: each.id for each in self.memory.works.values()}[nonce]

    def charge_of(self, sensor: int) -> ChargeReport | None:
        return self.memory.charges.get(sensor)

    def lowest_charges(self, limit: int) -> list[ChargeReport]:
        return heapq.nsmallest(limit, self.memory.charges.values(), lambda each: (-each.parts, each.sensor))

    def events(
        self,
        after: int,
        limit: int,
        before: int | None = None,
        window: TimeWindow | None = None,
        sensor: int | None = None,
        alarm: str | None = None,
        open_in: int = 0,
    ) -> list[NumberedEvent | NumberedWorksEvent]:
        """The first `limit` that match or, with `before`, the last. Either way they are in order.

        `open_in` leaves out the alarms that had ended by themselves, and had their last event, before it.
        """
        stop = self.progress.filed.mark.events + 1
        bindings: dict[str, Any] = {"alarm": alarm, "limit": limit, "after": after}
        bindings["before"] = stop if before is None else min(before, stop)
        clauses, files = "number > :after AND number < :before", "last > :after AND first < :before"
        if window is not None:
            # An action in a standstill comes long after its round.
            own = "time_ms >= :since AND time_ms < :until"
            bindings.update(since=window.since_ms, until=window.until_ms)
            query = f"SELECT min(number), max(number) + 1 FROM events INDEXED BY by_time WHERE {own}"
            spans = [(self.first_event(each.start), self.first_event(each.stop)) for each in window.rounds]
            timed = self._old.files("latest_ms >= :since AND earliest_ms < :until", **bindings)
            bounds = [
                self._db.execute(query, bindings).fetchone(),
                *((each.first, each.last + 1) for each in timed),
            ]
            ends = list(filter(None, chain(*bounds, *spans))) or [0]
            inside = """SELECT 1 FROM json_each(:spans)
                WHERE number >= json_extract(value, '$[0]') AND number < json_extract(value, '$[1]')"""
            clauses += f" AND coalesce({own}, EXISTS ({inside}))"
            bindings.update(
                after=max(after, min(ends) - 1),
                before=min(bindings["before"], max(ends)),
                spans=msgspec.json.encode(spans).decode(),
            )
        order, sign = ("first", 1) if before is None else ("last DESC", -1)
        end = f"ORDER BY number {'' if before is None else 'DESC'} LIMIT :limit"
        # A file of spilled events cannot tell whose they are, so those alarms are chosen in memory.
        of_spilled = f"{clauses} AND alarm IN (SELECT value FROM json_each(:spilled)) {end}"
        spilled, spills = "1", f"{files} AND first_raised IS NULL AND last >= :low AND first <= :high"
        if alarm is not None:
            clauses += " AND alarm = :alarm"
            spilled, files = "alarm = :alarm", "0"
        if sensor is not None:
            clauses += f" AND alarm IN {_OF_SENSOR}"
            spilled += f" AND alarm IN {_OF_SENSOR}"
            files += f" AND number IN ({_FILES_OF_SENSOR})"
            bindings["blocks"] = self._blocks(sensor)
        if open_in:
            bindings["first"] = self.first_event(open_in)
            files += " AND last >= :first"
            if bindings["after"] + 1 < bindings["first"]:
                clauses += f" AND number IN {_OPEN_IN}"
                spilled += f" AND {_SPILLED_OPEN_IN}"
        query = f"SELECT json_group_array(alarm), min(first), max(last) FROM spilled WHERE {spilled}"
        bindings["spilled"], bindings["low"], bindings["high"] = self._db.execute(query, bindings).fetchone()
        tables = self._db if alarm is None else self._old.tables_with(alarm) or self._db
        page = {each.number: each for each in self._happenings(tables, f"{clauses} {end}", **bindings)}
        for file in self._old.files(
            f"{files} AND first_raised NOT NULL OR {spills} ORDER BY {order}", **bindings
        ):
            nearest = min(sign * file.first, sign * file.last)
            if sum(sign * number < nearest for number in page) >= limit:
                break
            own = of_spilled if file.first_raised is None else f"{clauses} {end}"
            page |= {each.number: each for each in self._happenings(self._old.tables(file), own, **bindings)}
        return [page[number] for number in sorted(sorted(page, reverse=sign < 0)[:limit])]

    def next_changes(self, after: int | None) -> tuple[int, list[NumberedEvent | NumberedWorksEvent]] | None:
        """The first delivery after the one with that number: its own number, and its events."""
        if after is None:
            first = self.first_event((self.progress.filed.hooked_round or 0) - FIRST_DELIVERY_ROUNDS)
            files = self._old.files("first_raised IS NULL AND :number BETWEEN first AND last", number=first)
            query, after = "SELECT sequence + ? FROM events WHERE number = ?", first
        else:
            files = self._old.spills(after + 1, sys.maxsize)
            query = "SELECT min(sequence) + ?1 FROM events WHERE sequence > ?2 - ?1"
        sequence = self._value(query, 0, after)
        for file in files:
            if sequence is None or file.first_sequence + file.lifted < sequence:
                own = self._old.tables(file).execute(query, (file.lifted, after)).fetchone() or ()
                sequence = min((each for each in (sequence, *own) if each is not None), default=None)
        if sequence is None:
            return None
        events = (
            self._happenings(tables, "sequence = :own", own=own) for tables, own in self._places_of(sequence)
        )
        return sequence, sorted(chain.from_iterable(events), key=itemgetter(0))

    def site_at(self, sequence: int) -> Site:
        """As it was at the delivery with that number."""
        query = "SELECT number, revision FROM events WHERE sequence = ? LIMIT 1"
        _, revision = min(
            row for tables, own in self._places_of(sequence) for row in tables.execute(query, (own,))
        )
        return self._history.sites[int(revision)]

    def _places_of(self, sequence: int) -> Iterator[tuple[sqlite3.Connection, int]]:
        """The tables that may have events of that delivery, each with the number that it has there."""
        yield self._db, sequence
        for file in self._old.spills(sequence, sequence):
            yield self._old.tables(file), sequence - file.lifted

    def _value(self, query: str, *bindings: object) -> Any:
        """Of a query for one column of one row, or None if there is no such row."""
        (value,) = self._db.execute(query, bindings).fetchone() or (None,)
        return value

    def first_event(self, round: int) -> int:
        """The number that the first event of that round or a later one has, or will have."""
        query = "SELECT number FROM events WHERE round >= ? ORDER BY round, number LIMIT 1"
        number: int = self._value(query, round) or self.progress.filed.mark.events + 1
        for file in self._old.files("last_round >= :round ORDER BY first", round=round):
            if file.first < number:
                number = min(number, *self._old.tables(file).execute(query, (round,)).fetchone())
        return number

    def _episodes(self, tables: sqlite3.Connection, clauses: str, **bindings: Any) -> Iterator[Episode]:
        panel = self.memory.panel
        as_converted = panel.tracker.rounds == self.memory.converted_rounds and not panel.fed
        wanting = panel.wanting()
        actions = """SELECT act, body FROM events WHERE alarm = ? AND act NOT NULL AND change != 'cleared'
            ORDER BY number DESC LIMIT ?"""
        for (body,) in tables.execute(f"SELECT body FROM alarms WHERE {clauses}", bindings):
            alarm = _ALARM.decode(body) if as_converted else panel.now(_ALARM.decode(body))
            name, active, shelf = alarm.origin.alarm, alarm.cleared is None, alarm.shelf
            acts = tables.execute(actions, (alarm.id, SHOWN_ACTIONS)).fetchall()[::-1]
            deeds = {act: self._deed_in(act, _EVENT.decode(event)) for act, event in acts}
            acknowledged = alarm.acknowledged
            yield Episode(
                alarm,
                wanting.get(name, []) if active and name.kind not in LATCHED else alarm.last_rise.sensors,
                None if acknowledged is None else deeds.get(acknowledged) or self._deed(acknowledged),
                shelf and (deeds.get(shelf.act) or self._deed(shelf.act))._replace(shelf=shelf),
                [*deeds.values()],
                self.site.revision if active else alarm.origin.revision,
                panel.tracker_of(alarm.id).limits.incidents.get(alarm.id) if active else None,
            )

    def _deed_in(self, act: int, event: StoredEvent) -> StoredAction:
        """An action on both sides bears the mesh's time and shelf. A fed alarm's event has its side's."""
        deed, shelf = self._deed(act), event.alarm.shelf
        is_fed = shelf and (shelf.act, shelf.until_round) == (act, BY_FED_TIME)
        return deed._replace(time_ms=event.time_ms or deed.time_ms, shelf=shelf if is_fed else deed.shelf)

    def _happenings(
        self, tables: sqlite3.Connection, clauses: str, **bindings: Any
    ) -> Iterator[NumberedEvent | NumberedWorksEvent]:
        query = f"SELECT number, act, change, body FROM events WHERE {clauses}"
        for number, act, change, body in tables.execute(query, bindings):
            if change:
                event = _EVENT.decode(body)
                yield NumberedEvent(number, event, None if act is None else self._deed_in(act, event))
            else:
                round, revision, works, booking, _ = _WORKS.decode(body)
                yield NumberedWorksEvent(number, round, works, booking, self._deed(act), revision)

    def _deed(self, note: int) -> StoredAction:
        return _DEED.decode(self._act("deed", note)[0])

    def _blocks(self, sensor: int) -> str:
        return str(blocks_holding(sensor, self.site.sensors))


def _age(episode: Episode) -> tuple[bool, int]:
    """The active ones sort first, and then the newest."""
    return episode.alarm.cleared is not None, -episode.alarm.origin.alarm.raised
