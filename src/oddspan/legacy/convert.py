"""Runs the frozen rules to the end of what an earlier release wrote."""

import logging
import sqlite3
from contextlib import suppress
from pathlib import Path
from typing import Final

import msgspec

from oddspan.alarms.findings import Findings, Started, decoded
from oddspan.alarms.notes import Act, PlanWorks
from oddspan.alarms.reading import ReadableLog, first_notes, first_records, first_rounds
from oddspan.history import snapshot
from oddspan.legacy.handover import findings_of
from oddspan.legacy.index import LegacyIndex
from oddspan.legacy.notes import decode_note
from oddspan.legacy.versions import has_former_actions
from oddspan.log.record import LogRecord, RoundRecord
from oddspan.site.history import History

log = logging.getLogger(__name__)

_LAST_DECISION: Final = 5
_LAST_SNAPSHOT: Final = 34
"""The versions that 0.3.0 wrote."""
_STARTED: Final = msgspec.msgpack.Decoder(Started)


class LogConversion:
    """`derived` is a station's `derived.sqlite`. If 0.3.0 left it, only the records after it are judged."""

    def __init__(self, derived: Path | None = None) -> None:
        self._derived = derived
        self._index: LegacyIndex | None = None

    def is_former(self, record: LogRecord) -> bool:
        if isinstance(record, RoundRecord):
            return record.body[0] <= _LAST_DECISION
        return decoded(_STARTED, record.body) is None

    def advance(self, log: ReadableLog, history: History, rounds: int, notes: int) -> Findings | None:
        self._index = self._index or self._kept(log, history, rounds, notes) or LegacyIndex(history, None)
        index = self._index
        index.history = history
        for record in first_records(log, range(index.rounds, rounds), range(index.progress.notes, notes)):
            if not self.is_former(record):
                return _finished(index)
            index.take(record)
        return _finished(index) if (index.rounds, index.progress.notes) == (rounds, notes) else None

    def _kept(self, log: ReadableLog, history: History, rounds: int, notes: int) -> LegacyIndex | None:
        """What 0.3.0 had worked out, if that is sound and is of a beginning of this log."""
        with suppress(snapshot.Untrusted, sqlite3.DatabaseError):
            db = snapshot.load(self._derived)
            basis = f"{_LAST_SNAPSHOT} {history.sites[0].fingerprint!r} {history.sites[0].alarms!r}"
            if db.execute("SELECT basis FROM progress").fetchall() != [(basis,)]:
                return None
            index = LegacyIndex(history, db)
            progress = index.progress
            if index.rounds > rounds or progress.notes > notes:
                return None
            last: list[LogRecord] = [
                *first_rounds(log, range(index.rounds)[-1:]),
                *first_notes(log, range(progress.notes)[-1:]),
            ]
            next_notes = first_notes(log, range(progress.notes, notes), 1)
            is_same = all(each.digest in (progress.round_digest, progress.note_digest) for each in last)
            if is_same and all(note.rounds_before >= index.rounds for note in next_notes):
                return index
        return None


def _finished(index: LegacyIndex) -> Findings:
    has_no_readings = index.site.recording is None and "sensors.csv" in index.site.files.packed
    if has_no_readings and not index.progress.tracker.schedule.timed and _has_lengths_without_a_step(index):
        log.warning(
            "the rounds in which this log's shelves and works of version 0.2.0 ended are unknown if its"
            " readings had elapsed times: name the site's folder, with those readings, by --site"
        )
    return findings_of(index)


def _has_lengths_without_a_step(index: LegacyIndex) -> bool:
    acts = (decode_note(body) for (body,) in index.db.execute("SELECT body FROM acts"))
    lasting = (act for act in acts if isinstance(act, PlanWorks) or (isinstance(act, Act) and act.lasts_ms))
    return any(has_former_actions(act.stamp) for act in lasting)
