"""Puts each round and note to the rules, in the log's order, and keeps what they find until it is saved.

The same memory and the same records give the same findings, so every station can do this, and any can save.
"""

import math
import zlib
from functools import partial
from typing import Final, NamedTuple, Protocol

import msgspec
from msgspec import Struct, field
from msgspec.structs import replace

from oddspan.alarms.drifts import DriftCheck
from oddspan.alarms.events import (
    BY_FED_TIME,
    Rise,
    Shelf,
    StoredAction,
    StoredAlarm,
    StoredEvent,
    StoredSample,
)
from oddspan.alarms.findings import ActionOutcome, Finding, LogPosition, Paged, Started, WorksEvent, decoded
from oddspan.alarms.notes import Act, Action, ActionStamp, ClockNote, EndWorks, FedClockNote, Pin, PlanWorks
from oddspan.alarms.panel import Find, Panel
from oddspan.alarms.reading import ReadableLog, round_beside
from oddspan.alarms.stretches import is_among
from oddspan.alarms.works import Booking, WorksSchedule, sides_of
from oddspan.api.models import WorksKind
from oddspan.log.decision import Decision
from oddspan.log.fetches import FETCHED_HISTORIES, Pieces, fetch_in
from oddspan.log.late import is_verdict, verdict_of
from oddspan.log.record import Note, is_placeholder
from oddspan.log.revisions import revision_id
from oddspan.protocol.battery import PARTS
from oddspan.protocol.recorded import RecordedSpan, decode_samples
from oddspan.site.history import History
from oddspan.site.model import Site

_WORKS_CHANGES: Final[dict[type, WorksKind]] = {PlanWorks: "works_planned", EndWorks: "works_ended"}
_LOST: Final = "a restore has lost the revision that named its sensors; they may still be damaged"
_Content = Action | ClockNote | FedClockNote | DriftCheck | Paged | Started
_NOTE: Final[msgspec.msgpack.Decoder[_Content]] = msgspec.msgpack.Decoder(_Content)


class Planned(NamedTuple):
    """Works, under the last revision that they met, with the acts that planned them and ended them early."""

    id: int
    nonce: bytes
    booking: Booking
    planned: StoredAction
    ended: StoredAction | None


class ChargeReport(NamedTuple):
    """A sensor's latest report of the parts of its battery that it has spent."""

    sensor: int
    round: int
    parts: int
    earliest: tuple[int, int] | None = None
    """The round and the parts of this battery's first report, if that was another."""
    changed: bool = False
    """An earlier battery had reported."""

    @property
    def first(self) -> tuple[int, int]:
        return self.earliest or (self.round, self.parts)

    @property
    def left_share(self) -> float:
        return (PARTS - self.parts) / PARTS

    def then(self, round: int, parts: int) -> "ChargeReport":
        if parts < self.parts:
            return ChargeReport(self.sensor, round, parts, None, True)
        return ChargeReport(self.sensor, round, parts, self.first, self.changed)


class JudgeState(Struct, omit_defaults=True):
    """All that it takes to go on from a place in the log. Checkpoints store it: add fields with defaults."""

    mark: LogPosition = LogPosition()
    panel: Panel = field(default_factory=Panel)
    pins: dict[int, StoredAction] = field(default_factory=dict)
    """By sensor."""
    works: dict[int, Planned] = field(default_factory=dict)
    charges: dict[int, ChargeReport] = field(default_factory=dict)
    inexact: int = 0
    """How many rounds were incomplete or refused."""
    saved_revision: int = 0
    """The latest among the notes. It may not be in force yet."""
    converted_rounds: int = 0
    """How many rounds an earlier release had judged."""
    former_rounds: int = 0
    """How many of them a release before 0.3.0 had saved."""

    def checkpoint(self) -> bytes:
        return zlib.compress(msgspec.msgpack.encode(self))

    @staticmethod
    def at(checkpoint: bytes) -> "JudgeState":
        return msgspec.msgpack.decode(zlib.decompress(checkpoint), type=JudgeState)


class Unsaved(NamedTuple):
    before: LogPosition
    finding: Finding


class _SideTime(NamedTuple):
    """Where an action falls on one side."""

    schedule: WorksSchedule
    next_round: int
    stamp: ActionStamp | None

    @property
    def now_ms(self) -> int | None:
        return self.stamp.now_ms if self.stamp else None


class Facts(Protocol):
    """What is saved. It may be ahead of the judge."""

    def act_in(self, note: int) -> bytes | None: ...

    def first_with(self, nonce: bytes) -> int | None: ...

    def alarm(self, name: str, events: int) -> StoredAlarm | None: ...


class AlarmJudge:
    def __init__(self, memory: JudgeState, unsaved: list[Unsaved], facts: Facts, history: History) -> None:
        self._memory = memory
        self._unsaved = unsaved
        self._facts = facts
        self._history = history
        self._panel = memory.panel
        self._schedule = memory.panel.tracker.schedule

    @property
    def _site(self) -> Site:
        """Under the last round's revision, of the side that is further."""
        return self._history.sites[self._panel.revision]

    @property
    def _latest_site(self) -> Site:
        """Under the last revision that is saved before this place."""
        return self._history.sites[max(self._memory.saved_revision, self._panel.revision)]

    def take_round(self, decision: Decision) -> None:
        memory, site = self._memory, self._history.sites[decision.revision]
        if revised := decision.revision != self._panel.tracker.revision:
            memory.charges = {s: charge for s, charge in memory.charges.items() if is_among(s, site.roster)}
        events = self._panel.take_round(decision, site)
        for works in map(memory.works.__getitem__, self._panel.booked if revised else ()):
            memory.works[works.id] = works._replace(booking=works.booking.placed(site))
        memory.inexact += decision.status in ("incomplete", "refused")
        for sensor, parts in decision.charges:
            last, report = memory.charges.get(sensor), (decision.round, parts)
            memory.charges[sensor] = last.then(*report) if last else ChargeReport(sensor, *report)
        self._go_past(Finding(events), rounds=1)

    def take_note(self, note: Note, log: ReadableLog) -> Decision | None:
        """Returns its late verdict or fed round, if it is one."""
        if note.id == revision_id(self._memory.saved_revision + 1):
            self._memory.saved_revision += 1
        if is_placeholder(note) and (body := self._facts.act_in(note.number)):
            note = replace(note, body=body)
        content = decoded(_NOTE, note.body)
        if verdict := verdict_of(note) if is_verdict(note) else None:
            site = self._history.sites[verdict.revision]
            self._recall_round(verdict, site, log)
            events = self._panel.take_late(verdict, site, self._finder(), note.number, self._latest_site)
            finding = Finding(events)
        elif isinstance(content, ClockNote):
            self._panel.schedule_of(fed := isinstance(content, FedClockNote)).lag_ms = content.lag_ms
            finding = Finding(self._panel.take_time(content.now_ms, note.number, fed))
        elif isinstance(content, DriftCheck):
            events = self._panel.take_drifts(content, self._latest_site, self._finder(), note.number)
            finding = Finding(events)
        elif isinstance(content, Paged):
            finding = self._take_paged(content)
        elif note.id.startswith(FETCHED_HISTORIES):
            finding = self._take_fetched(note)
        elif isinstance(content, Started):
            finding = Finding(self._panel.take_restore(*content.kept, note.number) if content.kept else [])
        else:
            finding = self._take_act(note, content) if content else Finding()
        self._go_past(finding, notes=1)
        return verdict

    def _recall_round(self, late: Decision, site: Site, log: ReadableLog) -> None:
        """What its round has read counts once, also if that came before an earlier release's checkpoint."""
        tracker = self._panel.tracker
        if late.status == "refused" or late.fed or not tracker.may_lack_round(late, site):
            return
        if round := round_beside(log, late, self._memory.mark.rounds):
            then = self._history.sites[round.revision].side()
            tracker.chronology.take(round, then, tracker.chronology.place(round, then, True), True)

    def _go_past(self, finding: Finding, rounds: int = 0, notes: int = 0) -> None:
        before = self._memory.mark
        if self._panel.unraised or self._panel.unpaged:
            note = before.notes if notes else None
            finding.events = [*finding.events, *self._panel.raise_unraised(self._latest_site, note)]
        events, checksum = before.events, before.checksum
        if finding.events or finding.outcome:
            finding.restated, self._panel.quiet = self._panel.quiet, []
            self._unsaved.append(Unsaved(before, finding))
            events += len(finding.events) + bool(finding.works)
            checksum = zlib.crc32(msgspec.msgpack.encode(finding), checksum)
        self._memory.mark = LogPosition(before.rounds + rounds, before.notes + notes, events, checksum)

    def _finder(self) -> Find:
        findings = [each.finding for each in self._unsaved]
        return partial(self._find, {e.alarm.id: e.alarm for finding in findings for e in finding.events})

    def _find(self, unsaved: dict[str, StoredAlarm], name: str) -> StoredAlarm | None:
        """The alarm with this name, as it is at the judge's place in the log."""
        mark = self._memory.mark
        if listed := self._panel.alarms.get(name):
            return listed
        if (closed := unsaved.get(name) or self._facts.alarm(name, mark.events)) is None:
            return None
        if closed.same_as:
            return self._find(unsaved, closed.same_as)
        if closed.acknowledged is not None and closed.acknowledged >= mark.notes:
            closed = replace(closed, acknowledged=None)
        return replace(closed, shelf=None)

    def _take_fetched(self, note: Note) -> Finding:
        """It changes no alarm now, but may show later that a sensor is back."""
        pieces = fetch_in(note)
        for code, bodies in sorted(pieces.spans.items(), reverse=True) if isinstance(pieces, Pieces) else ():
            span = RecordedSpan.of(code)
            for sensor, body in () if span.hourly else bodies.items():
                samples = enumerate(decode_samples(body, span.length), span.first)
                own = [
                    StoredSample(value, n, revision)
                    for n, (value, revision) in samples
                    if isinstance(value, int)
                ]
                self._panel.tracker.outliers.take_history(sensor, own, self._site)
        return Finding()

    def _take_paged(self, paged: Paged) -> Finding:
        """An id that the saved rounds have not raised rises now, unless its sensors have another alarm.

        If they have given it to other sensors' damage, its own get the next id.
        """
        find, events = self._finder(), dict[str, StoredEvent]()
        for rise in paged.rises:
            site = self._history.sites[max(rise.revision, self._site.revision)]
            name = rise.alarm.unused(lambda each: each in events or find(each))
            if name == rise.alarm:
                (events[str(name)],) = self._panel.adopt(rise, site) or [self._merged(rise)]
            elif rise.excursion and self._panel.uncovered(rise := rise._replace(alarm=name), site):
                (events[str(name)],) = self._panel.adopt(rise, site)
        return Finding([*map(self._dated, events.values())])

    def _dated(self, event: StoredEvent) -> StoredEvent:
        """After a restore, the last round may be from long before the damage that was paged."""
        rise, last = event.rise, self._schedule.dated
        is_later = last and rise.time_ms and not rise.late and rise.time_ms > last[1]
        return replace(event, time_ms=rise.time_ms) if is_later else event

    def _merged(self, rise: Rise) -> StoredEvent:
        round, other = max(self._memory.mark.rounds - 1, 0), self._panel.covering(rise)
        alarm = StoredAlarm(rise, rise.severity, cleared=round, replaced=True)
        if other is None:
            reason = "its sensors are retired, or under works" if rise.sensors else _LOST
            return StoredEvent("cleared", round, self._site.revision, replace(alarm, reason=reason))
        alarm = replace(alarm, same_as=str(other), reason=f"it is another name of the alarm {other}")
        return StoredEvent("merged", round, self._site.revision, alarm)

    def _take_act(self, note: Note, act: Action) -> Finding:
        """Whether it can take effect is judged here: several requests can pass an earlier check at once."""
        if self._is_repeated(act.nonce, note.number):
            return Finding()
        deed = self._as_deed(note.number, act, self._is_of_fed_side(act))
        if refusal := self._refusal(act):
            return Finding(outcome=ActionOutcome(note.number, act.nonce, note.body, None, refusal))
        finding = Finding(outcome=ActionOutcome(note.number, act.nonce, note.body, deed, None))
        if isinstance(act, Act):
            fed = self._as_deed(note.number, act, True) if self._knows_feed(act) else None
            for event in self._panel.take_act(act, note.number, deed, self._finder(), fed and fed.shelf):
                if fed and event.time_ms is None and self._panel.is_fed(event.alarm):
                    event = replace(event, time_ms=fed.time_ms)
                finding.events.append(event)
        elif isinstance(act, Pin):
            self._take_pin(act, deed)
        else:
            finding.works = self._take_works(note.number, act, deed)
        return finding

    def _is_repeated(self, nonce: bytes, note: int) -> bool:
        first = self._facts.first_with(nonce)
        outcomes = filter(None, (each.finding.outcome for each in self._unsaved))
        return (first is not None and first < note) or any(each.nonce == nonce for each in outcomes)

    def _is_of_fed_side(self, act: Action) -> bool:
        """An action on both sides bears the mesh's time, but its fed alarms' events bear their side's."""
        if isinstance(act, PlanWorks):
            return self._sides_of(act) == [True]
        if isinstance(act, EndWorks):
            return act.fed_ms is not None and self._sides_with(act.id) == [True]
        return (
            isinstance(act, Act) and self._knows_feed(act) and self._panel.names_only_fed(act, self._finder())
        )

    def _knows_feed(self, act: Action) -> bool:
        """The actions of 0.5.0 went by the mesh alone, and keep the times that it has served."""
        return act.fed_ms is not None and bool(self._latest_site.fed)

    def _sides_of(self, works: PlanWorks) -> list[bool]:
        return sides_of(works, self._latest_site) if self._knows_feed(works) else [False]

    def _sides_with(self, works_id: int) -> list[bool]:
        return [
            bool(fed) for fed, each in enumerate(self._panel.trackers) if works_id in each.schedule.bookings
        ]

    def _time_of(self, act: Action, fed: bool) -> _SideTime:
        schedule, stamp = self._panel.schedule_of(fed), act.stamp
        if fed and stamp:
            now_ms, step_ms = act.fed_ms or stamp.now_ms, 1000 * self._latest_site.side(True).round_seconds
            stamp = ActionStamp(now_ms - round(step_ms) if now_ms else stamp.first_round_ms, now_ms, step_ms)
        if stamp:
            schedule.date(stamp)
        return _SideTime(schedule, schedule.next_round if fed else self._memory.mark.rounds, stamp)

    def _as_deed(self, note: int, act: Action, fed: bool) -> StoredAction:
        round, (schedule, next_round, stamp) = self._memory.mark.rounds - 1, self._time_of(act, fed)
        time_ms = shelf = None
        if isinstance(act, Act) and act.rounds:
            shelf = Shelf(note, round + act.rounds, None)
        if stamp:
            round_ms = schedule.time_ms(next_round - 1, self._site)
            time_ms = max(stamp.now_ms, round_ms) if stamp.now_ms else None
            if isinstance(act, Act) and act.lasts_ms:
                until_ms = (time_ms or round_ms) + act.lasts_ms
                rounds = math.ceil((until_ms - round_ms - schedule.lag_ms) / schedule.step(self._site))
                shelf = Shelf(note, BY_FED_TIME if fed else round + max(rounds, 1), until_ms)
        change = act.change if isinstance(act, Act) else _WORKS_CHANGES.get(type(act))
        return StoredAction(round, time_ms, act.operator, act.comment, change, shelf)

    def _refusal(self, act: Action) -> str | None:
        site, pins = self._latest_site, self._memory.pins
        if isinstance(act, Act):
            return self._panel.refusal(act, site, self._finder())
        if isinstance(act, Pin) and act.pinned and act.sensor not in pins:
            if len(pins) - len(self._retired_pins()) >= (most := site.alarms.watched_sensors):
                return f"at most {most} sensors are watched, and all of them are pinned"
        elif isinstance(act, EndWorks) and self._are_over(act):
            works = self._memory.works.get(act.id)
            if works and works.ended and works.ended.operator:
                return f"works {act.id} have already been ended by {works.ended.operator}"
            return f"works {act.id} are already over"
        return None

    def _are_over(self, act: EndWorks) -> bool:
        """In a standstill they run out by the clock."""
        sides = [self._time_of(act, fed) for fed in self._sides_with(act.id)]
        have_run_out = all(
            each.now_ms and each.schedule.bookings[act.id].end_ms <= each.now_ms for each in sides
        )
        return have_run_out or bool(self._memory.works[act.id].ended)

    def _retired_pins(self) -> list[int]:
        site = self._latest_site
        return [s for s in self._memory.pins if s < site.sensors and not site.in_use([s])[0]]

    def _take_pin(self, pin: Pin, deed: StoredAction) -> None:
        pins = self._memory.pins
        pins.pop(pin.sensor, None)
        if pin.pinned:
            # A retired sensor's pin gives way. If the sensor were put back, it would oust a later one.
            excess = len(pins) + 1 - self._latest_site.alarms.watched_sensors
            for sensor in self._retired_pins()[: max(excess, 0)]:
                del pins[sensor]
            pins[pin.sensor] = deed

    def _take_works(self, note: int, act: PlanWorks | EndWorks, deed: StoredAction) -> WorksEvent:
        works = self._memory.works
        if isinstance(act, PlanWorks):
            works_id = max(works, default=0) + 1
            for fed in self._sides_of(act):
                schedule, next_round, stamp = self._time_of(act, fed)
                booking = schedule.book(works_id, replace(act, stamp=stamp), next_round, self._site)
                works.setdefault(works_id, Planned(works_id, act.nonce, booking, deed, None))
        else:
            works_id = act.id
            for side in [self._time_of(act, fed) for fed in self._sides_with(works_id)]:
                side.schedule.end(works_id, side.next_round, self._site, side.now_ms)
            works[works_id] = works[works_id]._replace(ended=deed)
        return WorksEvent(max(deed.round, 0), self._site.revision, works_id, works[works_id].booking, note)
