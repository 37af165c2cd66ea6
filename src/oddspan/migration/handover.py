"""The tables of 0.3.0 as today's findings and memory. Open outliers' alarms latch."""

import zlib
from collections.abc import Iterator
from functools import reduce
from itertools import groupby
from operator import itemgetter
from typing import Final

import msgspec
from msgspec.msgpack import Decoder, decode, encode
from msgspec.structs import replace

from oddspan.alarms import rules
from oddspan.alarms.absences import Timer
from oddspan.alarms.events import AlarmId, Rise, Shelf, StoredAction, StoredAlarm, StoredEvent, StoredSample
from oddspan.alarms.findings import ActionOutcome, Finding, Findings, LogPosition, WorksEvent
from oddspan.alarms.judge import ChargeReport, JudgeState, Planned
from oddspan.alarms.letters import AwaitedUpdates
from oddspan.alarms.notes import ActionStamp
from oddspan.alarms.panel import Panel
from oddspan.alarms.runs import Runs
from oddspan.alarms.works import Booking, WorksSchedule
from oddspan.migration.episodes import UNFOUNDED
from oddspan.migration.homes import WORDS
from oddspan.migration.index import LegacyIndex
from oddspan.migration.outliers import Remarks
from oddspan.migration.revised import LegacyEnding

_NOT_RAISED: Final = "under the log's delays this alarm did not rise, so the action had no effect"
_NAMED_HIDERS: Final = 3
# Today's classes only add fields to those of 0.3.0.
_RISE: Final = Decoder(Rise)
_DEED: Final = Decoder(StoredAction)
_BOOKING: Final = Decoder(Booking)
_REMARKS: Final = Decoder(Remarks)
_ENDING: Final = Decoder(LegacyEnding)
_SOME_SHELF: Final = Shelf(0, 0, None)
"""An event of 0.3.0 says only whether its alarm was shelved."""


def findings_of(index: LegacyIndex) -> Findings:
    """Each event holds what 0.3.0 served of it. The alarms' whole states come after them."""
    progress, memory = index.progress, _memory(index)
    found = [encode(each) for each in _outcomes(index)]
    found += map(encode, _deliveries(index))
    for alarm in _alarms(index):
        memory.panel.restate(alarm)
        found.append(encode(Finding(restated=[alarm])))
    _resume(memory.panel, index)
    (events,) = index.db.execute("SELECT count(*) FROM events").fetchone()
    checksum = reduce(lambda so_far, body: zlib.crc32(body, so_far), found, 0)
    memory.mark = LogPosition(index.rounds, progress.notes, events, checksum)
    numbering = max(progress.sequence, 0), progress.delivered
    return Findings(
        LogPosition(), memory.mark, list(map(msgspec.Raw, found)), memory.checkpoint(), *numbering
    )


def _memory(index: LegacyIndex) -> JudgeState:
    """Without the alarms."""
    progress, tracker, site = index.progress, index.progress.tracker, index.site
    index.change_clock(ActionStamp(0, None, 1000.0 * site.round_seconds))
    schedule = decode(encode(tracker.schedule), type=WorksSchedule)
    schedule.step_ms = float(tracker.schedule.step(site))
    if not tracker.schedule.timed:
        schedule.step_ms = float(tracker.schedule.step_ms or 1000 * site.round_seconds)
    panel = Panel(rules.Tracker(runs=Runs(index.rounds, tracker.runs), schedule=schedule))
    panel.shelves = dict(progress.shelves)
    deed = index.deed
    query = "SELECT id, nonce, placed, planned, ended FROM works JOIN acts ON note = planned ORDER BY id"
    works = (
        Planned(number, nonce, _BOOKING.decode(placed), deed(planned), None if ended is None else deed(ended))
        for number, nonce, placed, planned, ended in index.db.execute(query)
    )
    return JudgeState(
        panel=panel,
        pins={sensor: deed(note) for sensor, note in progress.pins.items()},
        works={each.id: each for each in works},
        charges={
            row[0]: ChargeReport(*row) for row in index.db.execute("SELECT * FROM charges ORDER BY sensor")
        },
        inexact=progress.inexact,
        saved_revision=progress.saved_revision,
        converted_rounds=index.rounds,
        former_rounds=tracker.schedule.former_rounds,
    )


def _resume(panel: Panel, index: LegacyIndex) -> None:
    """The delays go on too, so that an alarm which 0.3.0 has paged ahead rises under that id."""
    former = index.progress.tracker
    panel.resume(index.rounds, index.site)
    tracker = panel.tracker
    tracker.outliers.letters = AwaitedUpdates(former.waiting, former.waited)
    for kind, timers in former.timers.items():
        if kind == "outlier":
            rising = (each for each in timers if each[2].alarm is None)
            tracker.outliers.counts = {s: timer.rounds for a, b, timer in rising for s in range(a, b)}
        else:
            tracker.timers[kind] = [
                (start, stop, Timer(alarm and AlarmId(*alarm), rounds))
                for start, stop, (alarm, rounds) in timers
            ]
    for name, ending in former.endings.items():
        if name not in tracker.latches:
            tracker.endings[name] = rules.RevisionEnding(ending.revision, str(ending))


def _outcomes(index: LegacyIndex) -> Iterator[Finding]:
    for note, nonce, body, deed, refusal in index.db.execute("SELECT * FROM acts ORDER BY note"):
        yield Finding(outcome=ActionOutcome(note, nonce, body, deed and _DEED.decode(deed), refusal))


def _deliveries(index: LegacyIndex) -> Iterator[Finding]:
    query = """SELECT sequence, max(round, 0), revision, act, works, iif(planned = act, booking, placed),
        change, shelved, events.severity, origin, events.escalation, events.remarks,
        iif(change = 'cleared', ending, NULL)
        FROM events LEFT JOIN alarms ON alarms.id = alarm LEFT JOIN works ON works.id = events.works
        ORDER BY number"""
    for sequence, rows in groupby(index.db.execute(query), itemgetter(0)):
        finding = Finding(sequence=sequence)
        for _, round, revision, act, works, booking, change, shelved, severity, *bodies in rows:
            origin, again, remarks, ending = bodies
            if works:
                finding.works = WorksEvent(round, revision, works, _BOOKING.decode(booking), act)
                continue
            if severity == UNFOUNDED:
                alarm = StoredAlarm(
                    _RISE.decode(again), severity, cleared=round, reason=_NOT_RAISED, replaced=True
                )
            else:
                escalation = (round, _RISE.decode(again)) if again else None
                shelf = _SOME_SHELF if shelved else None
                alarm = StoredAlarm(_RISE.decode(origin), severity, shelf=shelf, escalation=escalation)
                alarm = _explained(alarm, remarks and _REMARKS.decode(remarks), ending, round, index)
            finding.events.append(StoredEvent(change, round, revision, alarm, act))
        yield finding


def _alarms(index: LegacyIndex) -> Iterator[StoredAlarm]:
    tracker, hidden = index.progress.tracker, index.progress.tracker.hidden()
    shelves = index.progress.shelves
    query = """SELECT origin, alarms.severity, cleared, acknowledged, shelf, replaced, ending, alarms.remarks,
        round, events.escalation FROM alarms LEFT JOIN events ON number = alarms.escalation
        ORDER BY alarms.rowid"""
    for row in index.db.execute(query):
        origin, severity, cleared, acknowledged, shelf, replaced, ending, remarks, round, again = row
        name = (rise := _RISE.decode(origin)).alarm
        if cleared is None:
            remarks = tracker.outliers.remarks.get(name.sensor)
        else:
            remarks = remarks and _REMARKS.decode(remarks)
        alarm = StoredAlarm(
            rise,
            severity,
            acknowledged=acknowledged,
            cleared=cleared,
            resettable=str(name) in hidden,
            shelf=None if shelf is None else shelves[name.tag],
            escalation=(round, _RISE.decode(again)) if again else None,
            replaced=bool(replaced),
        )
        yield _explained(alarm, remarks, ending, index.rounds - 1 if cleared is None else cleared, index)


def _explained(
    alarm: StoredAlarm, remarks: Remarks | None, ending: bytes | None, round: int, index: LegacyIndex
) -> StoredAlarm:
    """With its value as it was known in that round, and its reason in the words of 0.3.0."""
    if ending:
        ended = _ENDING.decode(ending)
        alarm = replace(alarm, ended_by=ended.revision, reason=str(ended))
    if remarks is None:
        return alarm
    if remarks.hiding:
        names = [index.history.site.names[sensor] for sensor in remarks.hiders]
        some = ", ".join(names[:_NAMED_HIDERS]) + " and others" * (len(names) > _NAMED_HIDERS)
        alarm = replace(alarm, reason=WORDS[remarks.hiding].format(some or "other sensors"))
    latest = StoredSample(remarks.value, round, remarks.revision)
    return replace(alarm, latest=latest, uncertain=remarks.uncertain, hiders=remarks.hiders)
