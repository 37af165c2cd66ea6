"""Follows the log: files the findings that it holds, and judges only the records that come after them.

The tables are filled from saved notes alone, so every station serves the same events for ever. The judge
begins at the last checkpoint. What it finds on its way to the end of the saved findings only brings its
delays up to date. If that differs from them, as when a round was given up, the saved alarms overrule its own.
"""

import sys
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Final, Protocol

import msgspec

from oddspan.alarms.absences import COUNTED
from oddspan.alarms.events import Rise
from oddspan.alarms.findings import Findings, LogPosition
from oddspan.alarms.judge import AlarmJudge, JudgeState
from oddspan.alarms.panel import ENDED_ALARMS, Panel
from oddspan.alarms.reading import ReadableLog, first_notes, first_records, first_rounds
from oddspan.alarms.rules import LATCHED, Tracker
from oddspan.alarms.watched import wanted
from oddspan.api.backend import Wanted
from oddspan.history import histories, ledger, old_alarms, segments, snapshot
from oddspan.history.episodes import FIRST_DELIVERY_ROUNDS, Episodes, IndexProgress
from oddspan.history.snapshot import Untrusted
from oddspan.log.decision import Decision
from oddspan.log.record import LogRecord, Note
from oddspan.site.history import History
from oddspan.site.model import Site

CHECKPOINT_ROUNDS: Final = 2880
"""A start without a snapshot judges up to so many verdicts. Fewer make the log grow faster."""
CHECKPOINT_LISTINGS: Final = 100_000
"""Or so many listings of outliers, which take a few seconds.

A large checkpoint waits for half as many as it has bytes, and so adds under half to what the rounds take.
"""

_VERSION: Final = 50
_RECALLED_DELAYS: Final = 8
"""So many times `on_rounds` before an earlier release's checkpoint show how far its counts had got."""
_NOTES_AT_ONCE: Final = 2048
_FILED_AT_ONCE: Final = 64
"""Rounds of the histories. A question about alarms waits for one such batch."""


class Conversion(Protocol):
    """Of the part of a log that an earlier release wrote, which holds no findings."""

    def is_former(self, record: LogRecord) -> bool:
        """That part ends at the first record that only this release can have written."""

    def advance(self, log: ReadableLog, history: History, rounds: int, notes: int) -> Findings | None:
        """Takes one batch. After the last it returns all the findings, with a checkpoint."""


class AlarmIndex(Episodes):
    """Use it from one thread. After an exception, close it and open it again."""

    def __init__(
        self, path: Path | None, history: Callable[[], History], conversion: Conversion | None = None
    ) -> None:
        """It goes on from the snapshot at `path`, if this version has made one."""
        self._read_history, known = history, history()
        db, progress = snapshot.load(path), IndexProgress(_basis(known))
        if db.execute("PRAGMA user_version").fetchone() == (_VERSION,):
            (body,) = db.execute("SELECT body FROM progress").fetchone()
            progress = msgspec.msgpack.decode(zlib.decompress(body), type=IndexProgress)
        else:
            db.close()
            db = snapshot.load(None)
            db.executescript(f"PRAGMA user_version = {_VERSION}; {ledger.SCHEMA} {histories.SCHEMA}")
            db.executescript(old_alarms.SCHEMA)
            db.execute("CREATE TABLE progress (id INTEGER PRIMARY KEY, body BLOB)")
        if progress.basis != _basis(known):
            db.close()
            raise Untrusted("it was made for another site or other delays")
        old = old_alarms.OldAlarms(db, ledger.SCHEMA, path and path.with_name(segments.FOLDER))
        super().__init__(db, known, progress, old)
        self._ledger = ledger.FindingTables(db, progress.filed, old)
        self._conversion = conversion
        self.converted: Findings | None = None
        """Until the log has them. They are filed at once, as an earlier release has served them already."""

    def save(self, path: Path) -> None:
        body = zlib.compress(msgspec.msgpack.encode(self.progress), 1)
        self._db.execute("REPLACE INTO progress VALUES (0, ?)", (body,))
        snapshot.save(self._db, path)

    def close(self) -> None:
        self._db.close()

    @property
    def taken(self) -> tuple[int, int]:
        """How many rounds and notes are judged. Their findings may not all be saved yet."""
        return self.memory.mark[:2]

    def follows(self, log: ReadableLog) -> bool:
        """Whether it was made from a beginning of this log, which must be at least as long."""
        (rounds, digest), filed = self.progress.last_read, self.progress.filed
        if rounds and first_rounds(log, range(rounds - 1, rounds))[0].digest != digest:
            return False
        return all(note.digest == filed.note_digest for note in first_notes(log, range(filed.notes)[-1:]))

    def wanted(self) -> Wanted:
        own, fed = wanted(self.site.side(), self.tracker, self.memory.pins), self.memory.panel.fed
        if not self.site.fed:
            return own
        return Wanted(
            own.sensors + wanted(self.site.side(True), fed or Tracker(), self.memory.pins).sensors, *own[1:]
        )

    def advance(self, log: ReadableLog, rounds: int, notes: int) -> None:
        """Takes one batch, on the way to the moment at which the log had so many rounds and notes."""
        self._log, self._history, filed = log, self._read_history(), self.progress.filed
        if _basis(self._history) != self.progress.basis:
            raise Untrusted("it was made before the log had its revision 0")
        self._read_notes(log, notes)
        if filed.blocked:
            rounds, notes = filed.blocked[:2]
        elif filed.notes < notes:
            return
        if self._convert(log, rounds, notes):
            return
        if filed.checkpoint and filed.checkpoint[0].records > self.memory.mark.records:
            self._go_to_checkpoint()
        is_behind = self.memory.mark.records < filed.mark.records
        self._judge(log, *(filed.mark[:2] if is_behind else (rounds, notes)))
        self._settle()
        if filed.blocked and self.taken == filed.blocked[:2]:
            self._fill_gap(filed.blocked)

    def file_histories(self, log: ReadableLog) -> None:
        """Takes one batch of the rounds that the judge has skipped."""
        for entry in first_rounds(log, range(self.histories.rounds, self.taken[0])[:_FILED_AT_ONCE]):
            decision = Decision.decode(entry.body, explained=False)
            self.histories.take(decision, self._history.sites[decision.revision].side())
            self.progress.last_read = max(self.progress.last_read, (entry.round + 1, entry.digest))

    @property
    def owes(self) -> bool:
        if self.progress.filed.blocked or (self.converted and self._conversion):
            return False
        # Amid a long stretch of notes, it may have read findings that it has not held against its own yet.
        goes_on = self.settled[2:] == self.progress.filed.mark[2:]
        return bool(self.converted or (goes_on and (self.progress.unsaved or self._owes_checkpoint)))

    def owed(self) -> Findings | None:
        """What the log should save next."""
        return (self.converted or self._findings(self._owes_checkpoint)) if self.owes else None

    def read_through(self, log: ReadableLog, rounds: int, notes: int) -> None:
        """For a log that cannot be written. It files what a station would save."""
        while self.taken != (rounds, notes):
            self.advance(log, rounds, notes)
            if self.progress.filed.notes == notes:
                self._file_unsaved()
        self._file_unsaved()

    def _file_unsaved(self) -> None:
        if self.progress.unsaved and not self.progress.filed.blocked:
            self._file(self._findings(checkpoint=False))

    @property
    def _owes_checkpoint(self) -> bool:
        filed, mark = self.progress.filed, self.memory.mark
        last, state = filed.checkpoint or (LogPosition(), b"")
        is_flood = self.progress.listings >= max(CHECKPOINT_LISTINGS, len(state) // 2)
        verdicts = mark.rounds - last.rounds + self.progress.beside
        is_due = self.progress.overruled or is_flood or verdicts >= CHECKPOINT_ROUNDS
        return is_due and mark.records > filed.mark.records

    def _findings(self, checkpoint: bool) -> Findings:
        found = [msgspec.Raw(msgspec.msgpack.encode(each.finding)) for each in self.progress.unsaved]
        memory = self.memory.checkpoint() if checkpoint else None
        return Findings(self.progress.filed.mark, self.memory.mark, found, state=memory)

    def _file(self, findings: Findings) -> None:
        self._ledger.take(findings)
        self._commit()
        self._settle()

    def _read_notes(self, log: ReadableLog, notes: int) -> None:
        filed = self.progress.filed
        if filed.blocked:
            return
        for note in first_notes(log, range(filed.notes, notes), _NOTES_AT_ONCE):
            if note.rounds_before < self.memory.mark.rounds:
                raise Untrusted("it was made from a log with the same rounds but fewer notes")
            findings = self._ledger.take_note(note)
            if filed.blocked:
                break
            if findings and filed.checkpoint == (findings.end, findings.state):
                self.progress.overruled, self.progress.listings, self.progress.beside = False, 0, 0
            if findings and self.converted:
                if findings.end != self.converted.end:
                    raise Untrusted("another station has converted the log first")
                self.converted, filed.parts = None, {}
        self._commit()

    def _commit(self) -> None:
        """An alarm of which the webhook has yet to get anything stays in memory."""
        self._ledger.commit()
        filed, stop_round, last_sequence = self.progress.filed, sys.maxsize, sys.maxsize
        if filed.delivered is not None:
            last_sequence = filed.delivered
        elif filed.hooked_round is not None:
            stop_round = filed.hooked_round - FIRST_DELIVERY_ROUNDS
        if self.histories.folder:
            checkpoint = filed.checkpoint[0] if filed.checkpoint else LogPosition()
            self._old.file(self.histories.folder, filed.mark, checkpoint, stop_round, last_sequence)

    def _convert(self, log: ReadableLog, rounds: int, notes: int) -> bool:
        """Returns whether it had a batch to take. The conversion is kept until its end is certain."""
        conversion, filed = self._conversion, self.progress.filed
        if conversion is None or not rounds:
            return False
        if self.converted:
            end = self.converted.end
            if after := next(first_records(log, range(end.rounds, rounds), range(end.notes, notes)), None):
                if conversion.is_former(after):
                    raise Untrusted("it was converted before this station had caught up")
                self._conversion = None
            return False
        is_untouched = filed.mark == self.memory.mark == LogPosition()
        if not (is_untouched and conversion.is_former(first_rounds(log, range(1))[0])):
            self._conversion = None
            return False
        if findings := conversion.advance(log, self._history, rounds, notes):
            self.converted = None if filed.blocked else findings
            self._file(findings)
            self._go_to_checkpoint()
        return True

    def _go_to_checkpoint(self) -> None:
        progress = self.progress
        progress.memory = (
            JudgeState.at(progress.filed.checkpoint[1]) if progress.filed.checkpoint else JudgeState()
        )
        progress.unsaved, progress.began, progress.listings, progress.beside = [], progress.memory.mark, 0, 0
        self._recall_shelves()
        if not progress.filed.has_marks:
            last = range(self.taken[0])[
                -self.site.alarms.off_rounds - _RECALLED_DELAYS * self.site.alarms.on_rounds :
            ]
            self.tracker.recall(self.memory.panel.alarms.values(), [*self._rounds(last)], self.site)

    def _rounds(self, numbers: range) -> Iterator[tuple[Decision, Site]]:
        while numbers:
            for entry in first_rounds(self._log, numbers):
                decision, numbers = Decision.decode(entry.body, explained=False), numbers[1:]
                yield decision, self._history.sites[decision.revision]

    def _judge(self, log: ReadableLog, rounds: int, notes: int) -> None:
        mark = self.memory.mark
        judge = AlarmJudge(self.memory, self.progress.unsaved, self, self._history)
        for record in first_records(log, range(mark.rounds, rounds), range(mark.notes, notes)):
            if isinstance(record, Note):
                if verdict := judge.take_note(record, log):
                    self.progress.beside += 1
                    self.progress.listings += sum(len(channel.threshold) for channel in verdict.channels)
                continue
            decision = Decision.decode(record.body, explained=False)
            judge.take_round(decision)
            self.progress.listings += sum(len(channel.threshold) for channel in decision.channels)
            if self.histories.rounds == decision.round:
                self.histories.take(decision, self._history.sites[decision.revision].side())
            self.progress.last_read = record.round + 1, record.digest

    def _settle(self) -> None:
        """Forgets its own findings as far as the log has some, and makes sure that they were the same."""
        progress, filed = self.progress, self.progress.filed
        progress.unsaved = [each for each in progress.unsaved if each.before.records >= filed.mark.records]
        if self.memory.mark.records < filed.mark.records or self.settled[2:] == filed.mark[2:]:
            return
        began_at_checkpoint = progress.began == (filed.checkpoint[0] if filed.checkpoint else LogPosition())
        if began_at_checkpoint and self.taken == filed.mark[:2]:
            self._overrule()
        else:
            self._go_to_checkpoint()

    def _overrule(self) -> None:
        """The judge takes over the saved alarms, and keeps its own counts."""
        own, panel = self.memory.panel, Panel(self.tracker, restored=self.memory.panel.restored)
        panel.fed, panel.ended_ms, panel.risen = own.fed, own.ended_ms, own.risen
        for alarm in self.open_alarms():
            panel.restate(alarm)
            if alarm.shelf:
                moved = own.shelves.get(alarm.tag, alarm.shelf)
                panel.shelves[alarm.tag] = moved if moved.act == alarm.shelf.act else alarm.shelf
        over = {*own.uncleared, *(name for name, _, _ in own.ended if name.kind in COUNTED)}
        active = (each.origin.alarm for each in panel.alarms.values() if each.cleared is None)
        panel.uncleared = [name for name in active if name in over]
        panel.ended, panel.unraised = own.ended, self._unraised(own)
        if panel.unraised:
            panel.ended, panel.ended_ms = [], {}
            for alarm in self.last_ended(ENDED_ALARMS):
                panel.note_end(alarm, alarm.cleared or 0)
        panel.unpaged, panel.once_seen = self._unpaged(own, panel), own.once_seen & panel.alarms.keys()
        panel.resume(self.memory.mark.rounds, self.site, self.memory.mark.notes, own.alarms)
        self.memory.panel, self.memory.mark = panel, self.progress.filed.mark
        self.progress.overruled = True
        self._recall_shelves()
        self._take_over_works()

    def _unraised(self, own: Panel) -> list[Rise]:
        """Only a reset ends damage that sound verdicts show, even if the log has no event of it."""
        latched = (each for each in own.alarms.values() if each.id in own.latches and not each.disproved)
        rises = (*own.unraised, *(each.last_rise for each in latched))
        return [rise for rise in rises if not self.has_alarm(str(rise.alarm))]

    def _unpaged(self, own: Panel, saved: Panel) -> dict[str, Rise]:
        """The saved alarms that it has seen fail again since they last rose or were seen to, under any id.

        Whether an alarm had grown enough to page was for the other rules to say. So an upgrade pages no
        damage that has only stayed as it was.
        """
        unpaged, latches = dict[str, Rise](), own.latches.items()
        for found, place in (
            (own.alarms[name], e.relapsed) for name, e in latches if e.worsened and e.relapsed
        ):
            for alarm in saved.active_like(found):
                last = self.last_event(alarm.id, sys.maxsize, "raised", "acknowledged", "shelved")
                if last is None or not place.is_after(last):
                    continue
                if (again := found.escalation) and again[0] >= last.round and again != alarm.escalation:
                    unpaged[alarm.id] = (found if found.id == alarm.id else alarm).last_rise
                elif alarm.state != "new":
                    unpaged[alarm.id] = alarm.last_rise
        return unpaged

    def _take_over_works(self) -> None:
        """Saved works keep their ids and their ends. Its own judging knows how far they have run."""
        saved, own = self.saved_works(), {each.nonce: each for each in self.memory.works.values()}
        nonces = {each.nonce for each in saved.values()}
        unsaved = {each.id: each for each in own.values() if each.nonce not in nonces}
        self.memory.works = {
            works_id: works._replace(booking=own.get(works.nonce, works).booking)
            for works_id, works in sorted((unsaved | saved).items())
        }
        schedules = [each.schedule for each in self.memory.panel.trackers]
        known = [(each.bookings, each.over) for each in schedules]
        anywhere = {works_id for live, over in known for works_id in (*live, *over)}
        for schedule, (live, over) in zip(schedules, known, strict=True):
            schedule.bookings, schedule.over = {}, {}
            for works_id, works in self.memory.works.items():
                found = own.get(works.nonce)
                if found and found.id in anywhere:
                    is_its_own = found.id in live or found.id in over
                else:
                    is_its_own = schedule is self.tracker.schedule
                if found and found.id in over and (works.ended or not found.ended):
                    schedule.over[works_id] = over[found.id]
                elif is_its_own and (not works.ended or (found and found.ended and found.id in live)):
                    schedule.bookings[works_id] = (
                        live.get(found.id, works.booking) if found else works.booking
                    )

    def _recall_shelves(self) -> None:
        """By the saved events, as the checkpoints of 0.4.0 do not say."""
        panel, events = self.memory.panel, self.memory.mark.events
        panel.muted, panel.outlived = set(), set()
        for name, alarm in panel.alarms.items():
            last = self.last_event(name, events, "raised", "unshelved", "cleared")
            if last and last.change == "unshelved" and alarm.cleared is None:
                panel.once_seen.add(name)
            if alarm.shelf is None:
                continue
            rise = self.last_event(name, events, "raised")
            if rise and rise.alarm.shelf and alarm.acknowledged is None:
                panel.muted.add(name)
            was_reset = alarm.cleared is not None and alarm.origin.alarm.kind in LATCHED
            if was_reset or self.inherited_shelf(name) == alarm.shelf.act:
                panel.outlived.add((alarm.tag, alarm.shelf.act))

    def _fill_gap(self, end: LogPosition) -> None:
        """Findings that were given up are found again. The next ones' checksum shows if they are the same."""
        filed = self.progress.filed
        own = self._findings(checkpoint=False)
        self._file(own if own.end == end else Findings(filed.mark, end, []))
        filed.blocked = None


def _basis(history: History) -> str:
    """Later revisions are notes, for which the log's digests vouch."""
    return f"{history.sites[0].fingerprint!r} {history.sites[0].alarms!r}"
