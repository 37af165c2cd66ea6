"""The tables of alarms, their events and sensors' runs, and the questions that they answer."""

import sqlite3
from collections.abc import Iterator
from itertools import chain
from typing import Any, Final, NamedTuple, get_args

import msgspec
from msgspec import Struct, field

from oddspan.alarms.events import Alarm, Deed, Event
from oddspan.alarms.panel import Panel
from oddspan.alarms.rules import LATCHED, Tracker
from oddspan.alarms.runs import Run, RunKind, blocks_holding
from oddspan.alarms.works import Booking
from oddspan.api.models import AlarmState
from oddspan.log.decision import Ranges
from oddspan.site.history import History
from oddspan.site.model import Site

FIRST_DELIVERY_ROUNDS: Final = 2880
"""A webhook that is added to an old log starts this many rounds back."""
SHOWN_ACTIONS: Final = 20
UNFOUNDED: Final = 0
"""The severity of an action's event, if the rounds do not raise the alarm that it names."""
VALUE_BLOCK: Final = 256
"""Rounds. A longer block makes the file smaller, and a sensor's scattered values slower to find."""
STATES: Final[tuple[AlarmState, ...]] = ("new", "standing", "shelved", "returned", "closed")
RUN_KINDS: Final[tuple[RunKind, ...]] = get_args(RunKind)

SCHEMA: Final = """
CREATE TABLE progress (basis TEXT PRIMARY KEY, body BLOB);
CREATE TABLE acts (
    note INTEGER PRIMARY KEY, nonce BLOB UNIQUE, body BLOB,
    deed BLOB,             -- its Deed, if it took effect
    refusal TEXT           -- why it took none
);
CREATE TABLE alarms (
    id TEXT PRIMARY KEY, tag TEXT, raised INTEGER, cleared INTEGER, ended_by INTEGER,
    state INTEGER,         -- a place in STATES
    body BLOB              -- its Alarm
);
CREATE INDEX listed ON alarms (state, raised DESC, tag) WHERE state < 4;
CREATE INDEX by_tag ON alarms (tag, raised);
CREATE INDEX by_ender ON alarms (ended_by, cleared) WHERE ended_by NOT NULL;
CREATE TABLE events (
    number INTEGER PRIMARY KEY, sequence INTEGER, round INTEGER, change TEXT, alarm TEXT,
    act INTEGER,
    body BLOB,             -- its Event
    works INTEGER,         -- those that it is about, in place of an alarm
    time_ms INTEGER,       -- if that is not its round's
    revision INTEGER       -- its round's
);
CREATE INDEX by_sequence ON events (sequence);
CREATE INDEX by_round ON events (round);
CREATE INDEX by_time ON events (time_ms) WHERE time_ms NOT NULL;
CREATE INDEX by_alarm ON events (alarm);
CREATE TABLE members (block INTEGER, alarm TEXT, PRIMARY KEY (block, alarm)) WITHOUT ROWID;
CREATE TABLE runs (
    block INTEGER, first INTEGER, kind INTEGER, more INTEGER, PRIMARY KEY (block, first, kind)
) WITHOUT ROWID;
CREATE TABLE valued (sensor INTEGER, block INTEGER, PRIMARY KEY (sensor, block)) WITHOUT ROWID;
CREATE TABLE works (
    id INTEGER PRIMARY KEY,
    planned INTEGER, ended INTEGER,  -- by these acts
    booking BLOB,          -- as it was planned
    placed BLOB            -- the same, under the last revision that it met
);
CREATE TABLE charges (sensor INTEGER PRIMARY KEY, round INTEGER, parts INTEGER);  -- the latest reports
CREATE INDEX by_parts ON charges (parts DESC);
"""
_OF_SENSOR: Final = "(SELECT alarm FROM members WHERE block IN (SELECT value FROM json_each(:blocks)))"
_ALARM: Final = msgspec.msgpack.Decoder(Alarm)
_EVENT: Final = msgspec.msgpack.Decoder(Event)
_BOOKING: Final = msgspec.msgpack.Decoder(Booking)
_DEED: Final = msgspec.msgpack.Decoder(Deed)


class Window(NamedTuple):
    """A span of time, and the rounds that lie in it."""

    rounds: list[range]
    since_ms: int
    until_ms: int


class WorksHappening(NamedTuple):
    """An event that is about works, as they were planned."""

    number: int
    round: int
    id: int
    booking: Booking
    deed: Deed
    revision: int


class Happening(NamedTuple):
    number: int
    event: Event
    deed: Deed | None


class Episode(NamedTuple):
    alarm: Alarm
    sensors: Ranges
    acknowledged: Deed | None
    shelved: Deed | None
    deeds: list[Deed]
    revision: int
    """The last round's while it is active, and then the one under which it rose."""


class Planned(NamedTuple):
    """Works, with the acts that planned them and that ended them early."""

    id: int
    booking: Booking
    planned: Deed
    ended: Deed | None


class Charge(NamedTuple):
    """A sensor's latest report of the parts of its battery that it has spent."""

    sensor: int
    round: int
    parts: int


class Progress(Struct):
    """How far the log has been taken, and what must be remembered to go on."""

    basis: str
    panel: Panel = field(default_factory=Panel)
    round_digest: bytes = b""
    notes: int = 0
    note_digest: bytes = b""
    sequence: int = -1
    """The number that a delivery of the last record would have."""
    numbered: bool = False
    """The log has a `Numbering`."""
    delivered: int | None = None
    charged: int = 0
    """How many sensors have a `Charge`. Counting the rows would be slow on a large site."""
    inexact: int = 0
    """How many rounds were incomplete or refused."""
    pins: dict[int, int] = field(default_factory=dict)
    """By sensor, the act that pinned it."""
    saved_revision: int = 0
    """The latest among the notes that have been taken. It may not be in force yet."""

    @property
    def tracker(self) -> Tracker:
        return self.panel.tracker


class Episodes:
    def __init__(self, db: sqlite3.Connection, history: History, progress: Progress) -> None:
        self._db = db
        self._history = history
        self.progress = progress

    @property
    def site(self) -> Site:
        """Under the last round's revision."""
        return self._history.sites[self.progress.tracker.revision]

    @property
    def rounds(self) -> int:
        return self.progress.tracker.rounds

    def act(self, nonce: bytes) -> tuple[bytes, str | None] | None:
        """The note that was saved with this nonce, and why it took no effect, if so."""
        query = "SELECT body, refusal FROM acts WHERE nonce = ?"
        row: tuple[bytes, str | None] | None = self._db.execute(query, (nonce,)).fetchone()
        return row

    def ended_by(self, revision: int) -> list[str]:
        query = "SELECT id FROM alarms WHERE ended_by = ? ORDER BY cleared, rowid"
        return [alarm for (alarm,) in self._db.execute(query, (revision,))]

    def has_alarm(self, alarm: str) -> bool:
        return bool(self._value("SELECT 1 FROM alarms WHERE id = ?", alarm))

    def alarm(self, name: str) -> Alarm | None:
        body = self._value("SELECT body FROM alarms WHERE id = ?", name)
        return _ALARM.decode(body) if body else None

    def counts(self) -> dict[str, int]:
        counts = dict(self._db.execute("SELECT state, count(*) FROM alarms WHERE state < 4 GROUP BY state"))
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
        order = "ORDER BY state, raised DESC, tag" if after is None else "AND id > :after ORDER BY id"
        wanted = "" if state is None else f"AND state = {STATES.index(state)}"
        if resettable is not None:
            wanted += f" AND (id IN (SELECT value FROM json_each(:ready))) = {resettable}"
        ready = msgspec.json.encode(self.progress.tracker.resettable()).decode()
        clauses = f"state < 4 {wanted} {order} LIMIT :limit OFFSET :offset"
        return list(self._episodes(clauses, limit=limit, offset=offset, after=after, ready=ready))

    def alarms_of(self, sensor: int, limit: int) -> list[Episode]:
        """Up to `limit` of its own, and as many that it shared: the active ones, then the newest first."""
        order, found = "ORDER BY cleared NOT NULL, raised DESC LIMIT :limit", list[Episode]()
        for whose in ("id = tag", "id != tag"):
            clauses = f"{whose} AND id IN {_OF_SENSOR} {order}"
            found += self._episodes(clauses, blocks=self._blocks(sensor), limit=limit)
        return sorted(
            found, key=lambda episode: (episode.alarm.cleared is not None, -episode.alarm.origin.alarm.raised)
        )

    def runs_of(self, sensor: int, before: int, limit: int) -> tuple[list[Run], bool]:
        """About `limit` runs that began before that round, the newest first, and whether more remain."""
        runs = [run for run in self.progress.tracker.open_runs(sensor) if run.first < before]
        query = "SELECT kind, first, more FROM runs WHERE block = ? AND first < ? ORDER BY first DESC LIMIT ?"
        for block in blocks_holding(sensor, self.site.sensors):
            for kind, first, more in self._db.execute(query, (block, before, limit + len(RUN_KINDS))):
                runs.append(Run(RUN_KINDS[kind], sensor, sensor + 1, first, first + more))
        runs.sort(key=lambda run: (-run.first, run.kind))
        # The next page begins at a round, so this one must not end between two runs of the same round.
        page = [run for run in runs if run.first >= runs[:limit][-1].first]
        return page, len(page) < len(runs)

    def rounds_with_values(self, sensor: int, first: int) -> list[range]:
        """The stretches of rounds, from `first` on, outside which no value of the sensor is saved."""
        first, query = min(first, self.rounds), "SELECT block FROM valued WHERE sensor = ? AND block >= ?"
        starts = (block * VALUE_BLOCK for (block,) in self._db.execute(query, (sensor, first // VALUE_BLOCK)))
        return [range(max(start, first), min(start + VALUE_BLOCK, self.rounds)) for start in sorted(starts)]

    def pins(self) -> dict[int, Deed]:
        return {sensor: self._deed(note) for sensor, note in self.progress.pins.items()}

    def works(self, offset: int, limit: int) -> list[Planned]:
        live = str(list(self.progress.tracker.schedule.bookings))
        order = "ORDER BY id IN (SELECT value FROM json_each(?)) DESC, id DESC LIMIT ? OFFSET ?"
        return self._works(order, live, limit, offset)

    def works_with(self, works_id: int) -> list[Planned]:
        return self._works("WHERE id = ?", works_id)

    def works_id(self, nonce: bytes) -> int:
        """Of the works that were planned with this nonce."""
        return self._works("WHERE planned = (SELECT note FROM acts WHERE nonce = ?)", nonce)[0].id

    def charge_of(self, sensor: int) -> Charge | None:
        row = self._db.execute("SELECT * FROM charges WHERE sensor = ?", (sensor,)).fetchone()
        return Charge(*row) if row else None

    def lowest_charges(self, limit: int) -> list[Charge]:
        query = "SELECT * FROM charges ORDER BY parts DESC, sensor LIMIT ?"
        return [Charge(*row) for row in self._db.execute(query, (limit,))]

    def events(
        self,
        after: int,
        limit: int,
        before: int | None = None,
        window: Window | None = None,
        sensor: int | None = None,
        alarm: str | None = None,
    ) -> list[Happening | WorksHappening]:
        """The first `limit` that match or, with `before`, the last. Either way they are in order."""
        stop = self._first_event(self.rounds + 1)  # Actions before round 0 have that round.
        bindings: dict[str, Any] = {"alarm": alarm, "limit": limit, "after": after}
        bindings["before"] = stop if before is None else min(before, stop)
        clauses = "number > :after AND number < :before"
        if window is not None:
            # An action in a standstill comes long after its round.
            own = "time_ms >= :since AND time_ms < :until"
            bindings.update(since=window.since_ms, until=window.until_ms)
            query = f"SELECT min(number), max(number) + 1 FROM events INDEXED BY by_time WHERE {own}"
            spans = [(self._first_event(each.start), self._first_event(each.stop)) for each in window.rounds]
            ends = list(filter(None, chain(self._db.execute(query, bindings).fetchone(), *spans))) or [0]
            inside = """SELECT 1 FROM json_each(:spans)
                WHERE number >= json_extract(value, '$[0]') AND number < json_extract(value, '$[1]')"""
            clauses += f" AND coalesce({own}, EXISTS ({inside}))"
            bindings.update(
                after=max(after, min(ends) - 1),
                before=min(bindings["before"], max(ends)),
                spans=msgspec.json.encode(spans).decode(),
            )
        if alarm is not None:
            clauses += " AND alarm = :alarm"
        if sensor is not None:
            clauses += f" AND alarm IN {_OF_SENSOR}"
            bindings["blocks"] = self._blocks(sensor)
        clauses += f" ORDER BY number {'' if before is None else 'DESC'} LIMIT :limit"
        return sorted(self._happenings(clauses, **bindings), key=lambda event: event.number)

    def next_changes(self, after: int | None) -> tuple[int, list[Happening | WorksHappening]] | None:
        """The first delivery after the one with that number: its own number, and its events."""
        if after is None:
            query = "SELECT sequence FROM events WHERE round >= ? ORDER BY round, number LIMIT 1"
            sequence = self._value(query, self.rounds - FIRST_DELIVERY_ROUNDS)
        else:
            sequence = self._value("SELECT min(sequence) FROM events WHERE sequence > ?", after)
        if sequence is None:
            return None
        return sequence, list(self._happenings("sequence = :sequence ORDER BY number", sequence=sequence))

    def site_at(self, sequence: int) -> Site:
        """As it was at the delivery with that number."""
        revision: int = self._value("SELECT revision FROM events WHERE sequence = ? LIMIT 1", sequence)
        return self._history.sites[revision]

    def _value(self, query: str, *bindings: object) -> Any:
        """Of a query for one column of one row, or None if there is no such row."""
        (value,) = self._db.execute(query, bindings).fetchone() or (None,)
        return value

    def _first_event(self, round: int) -> int:
        """The number that the first event of that round or a later one has, or will have."""
        query = """SELECT coalesce(
            (SELECT number FROM events WHERE round >= ? ORDER BY round, number LIMIT 1),
            (SELECT max(number) + 1 FROM events), 1)"""
        number: int = self._value(query, round)
        return number

    def _episodes(self, clauses: str, **bindings: Any) -> Iterator[Episode]:
        panel = self.progress.panel
        wanting = panel.tracker.wanting()
        actions = """SELECT act FROM events WHERE alarm = ? AND act NOT NULL AND change != 'cleared'
            ORDER BY number DESC LIMIT ?"""
        for (body,) in self._db.execute(f"SELECT body FROM alarms WHERE {clauses}", bindings):
            alarm = panel.now(_ALARM.decode(body))
            name, active, shelf = alarm.origin.alarm, alarm.cleared is None, alarm.shelf
            yield Episode(
                alarm,
                wanting.get(name, []) if active and name.kind not in LATCHED else alarm.last_rise.sensors,
                None if alarm.acknowledged is None else self._deed(alarm.acknowledged),
                None if shelf is None else self._deed(shelf.act)._replace(shelf=shelf),
                [self._deed(act) for (act,) in self._db.execute(actions, (alarm.id, SHOWN_ACTIONS))][::-1],
                self.site.revision if active else alarm.origin.revision,
            )

    def _happenings(self, clauses: str, **bindings: Any) -> Iterator[Happening | WorksHappening]:
        query = f"SELECT number, round, act, works, revision, body FROM events WHERE {clauses}"
        for number, round, act, works, revision, body in self._db.execute(query, bindings):
            if works:
                bookings = "SELECT iif(planned = ?, booking, placed) FROM works WHERE id = ?"
                booking = _BOOKING.decode(self._value(bookings, act, works))
                yield WorksHappening(number, round, works, booking, self._deed(act), revision)
                continue
            yield Happening(number, _EVENT.decode(body), None if act is None else self._deed(act))

    def _works(self, clauses: str, *bindings: Any) -> list[Planned]:
        return [
            Planned(
                works_id,
                _BOOKING.decode(booking),
                self._deed(planned),
                None if ended is None else self._deed(ended),
            )
            for works_id, planned, booking, ended in self._db.execute(
                f"SELECT id, planned, placed, ended FROM works {clauses}", bindings
            )
        ]

    def _deed(self, note: int) -> Deed:
        return _DEED.decode(self._value("SELECT deed FROM acts WHERE note = ?", note))

    def _blocks(self, sensor: int) -> str:
        return str(blocks_holding(sensor, self.site.sensors))
