"""The tables of 0.3.0 as findings. It uses stored forms alone, and no rule of today's."""

import zlib
from collections.abc import Iterator
from functools import reduce
from itertools import groupby
from operator import itemgetter
from typing import Final

import msgspec
from msgspec.msgpack import Decoder, decode, encode
from msgspec.structs import replace

from oddspan.alarms.events import Rise, Shelf, StoredAction, StoredAlarm, StoredEvent, StoredSample
from oddspan.alarms.findings import ActionOutcome, Finding, Findings, LogPosition, WorksEvent
from oddspan.alarms.notes import ActionStamp
from oddspan.alarms.works import Booking
from oddspan.legacy.episodes import UNFOUNDED
from oddspan.legacy.homes import WORDS
from oddspan.legacy.index import LegacyIndex
from oddspan.legacy.outliers import Remarks
from oddspan.legacy.revised import LegacyEnding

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
    progress, alarms = index.progress, [*_alarms(index)]
    found = [encode(each) for each in _outcomes(index)]
    found += map(encode, _deliveries(index))
    found += (encode(Finding(restated=[each])) for each in alarms)
    (events,) = index.db.execute("SELECT count(*) FROM events").fetchone()
    checksum = reduce(lambda so_far, body: zlib.crc32(body, so_far), found, 0)
    end = LogPosition(index.rounds, progress.notes, events, checksum)
    checkpoint = zlib.compress(
        encode(_memory(index, end, [each for each in alarms if each.state != "closed"]))
    )
    numbering = max(progress.sequence, 0), progress.delivered
    return Findings(LogPosition(), end, list(map(msgspec.Raw, found)), checkpoint, *numbering)


def _memory(index: LegacyIndex, end: LogPosition, alarms: list[StoredAlarm]) -> dict[str, object]:
    """In the stored form of the checkpoints of 0.4, which every later release reads."""
    progress, deed, tagged = index.progress, index.deed, dict[str, list[str]]()
    index.change_clock(ActionStamp(0, None, 1000.0 * index.site.round_seconds))
    for alarm in alarms:
        tagged.setdefault(alarm.tag, []).append(alarm.id)
    query = "SELECT id, nonce, placed, planned, ended FROM works JOIN acts ON note = planned ORDER BY id"
    return {
        "mark": end,
        "panel": {
            "tracker": _counts(index, [each for each in alarms if each.cleared is None]),
            "alarms": {each.id: each for each in alarms},
            "tagged": tagged,
            "shelves": progress.shelves,
            "paged": {each.id: each.origin.alarm.raised for each in alarms},
        },
        "pins": {sensor: deed(note) for sensor, note in progress.pins.items()},
        "works": {
            number: (
                number,
                nonce,
                msgspec.Raw(placed),
                deed(planned),
                None if ended is None else deed(ended),
            )
            for number, nonce, placed, planned, ended in index.db.execute(query)
        },
        "charges": {row[0]: row for row in index.db.execute("SELECT * FROM charges ORDER BY sensor")},
        "inexact": progress.inexact,
        "saved_revision": progress.saved_revision,
        "converted_rounds": index.rounds,
        "former_rounds": progress.tracker.schedule.former_rounds,
    }


def _counts(index: LegacyIndex, active: list[StoredAlarm]) -> dict[str, object]:
    """The delays of absences go on, so that an alarm which 0.3.0 has paged ahead rises under that id."""
    former, site, last = index.progress.tracker, index.site, index.rounds - 1
    latches = {
        each.id: (min(each.origin.alarm.raised, last), each.resettable, each.resettable)
        for each in active
        if each.origin.alarm.kind == "outlier"
    }
    schedule = former.schedule
    step_ms = schedule.step(site) if schedule.timed else schedule.step_ms or 1000 * site.round_seconds
    return {
        "rounds": index.rounds,
        "revision": site.revision,
        "timers": {kind: timers for kind, timers in former.timers.items() if kind != "outlier"},
        "runs": {"rounds": index.rounds, "open": former.runs},
        "latches": latches,
        "endings": {name: (e.revision, str(e)) for name, e in former.endings.items() if name not in latches},
        "schedule": decode(encode(schedule)) | {"step_ms": float(step_ms)},
    }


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
