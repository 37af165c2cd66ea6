"""What a station's saved log says of pending verdicts: where it ends, and which of them it holds.

A late verdict is found by its note's id, and a round by its name. A round's number is its tick less an
*offset*. That is usually 0, and a note records each other offset that a clock has had.
"""

from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from functools import cache
from itertools import count, takewhile

import msgspec
from msgspec import structs

from oddspan.errors import DecodeError
from oddspan.log.calendar import Sighting
from oddspan.log.decision import LACKS_REVISION, Decision, Withheld, is_fed, refused, revision_of, withholds
from oddspan.log.draft import Draft
from oddspan.log.late import FED, id_of, is_late, late_id, verdict_digest, verdict_of
from oddspan.log.order import End
from oddspan.log.reader import Span, StoreReader
from oddspan.log.record import LogRecord, Note, RoundRecord
from oddspan.log.revisions import revision_id, seal_of
from oddspan.log.transfer import Transfer
from oddspan.protocol.names import FIRST_CLOCK, RoundName


def offset_id(clock: int, index: int) -> str:
    return f"clock-{clock}-{index}"


def placing_id(number: int) -> str:
    return f"placing-{number}"


class Ledger:
    def __init__(
        self, store: StoreReader, transfer: Transfer, rounds: int, is_withdrawn: Callable[[Draft], bool]
    ) -> None:
        self._store, self._transfer, self._is_withdrawn = store, transfer, is_withdrawn
        self._entries: dict[int, RoundRecord] = {}
        self._notes: dict[str, Note] = {}
        """These two are saved, but the store has yet to take them."""
        self._has_note, self._holds = cache(self.has_note), cache(self._find)
        self._opened, self.offsets = cache(self._open), cache(self._read_offsets)
        self.end = End(rounds, RoundName(FIRST_CLOCK, rounds - 1))
        self.last: Sighting | None = None
        """The last round that it could read, if that has a time."""
        self._end_is_read = rounds == 0
        self._read_end(steps=rounds.bit_length())
        self.late = self.fed = 0
        self.last_fed: Sighting | None = None
        """These two are of the feed's rounds beside a mesh."""
        with transfer.noting_faults():
            self.late = store.late_count()
            self._count_placings()
            self.fed, last = store.count_named(FED)
            self.last_fed = None if last is None else _sighting(store.notes(last, 1)[0])

    def take(self, records: Sequence[LogRecord]) -> None:
        """Call this at each step, with those that were just saved, and `stored` once the store has them."""
        if not self._end_is_read:
            self._read_end(steps=1)
        for answers in (self._has_note, self._holds, self._opened, self.offsets) if records else ():
            answers.cache_clear()
        last = None
        for record in records:
            if isinstance(record, Note):
                self._notes[record.id] = record
                self.late += is_late(record)
                if record.id.startswith(FED):
                    self.fed, self.last_fed = self.fed + 1, _sighting(record)
                if record.id == placing_id(self.end.placing + 1):
                    self._count_placings()
            else:
                self._entries[record.round] = last = record
        if last:
            self.end = self.end._replace(rounds=last.round + 1)
            self._end_by(last)

    def stored(self) -> None:
        self._entries, self._notes = {}, {}

    def has_note(self, note_id: str) -> bool:
        return note_id in self._notes or self._store.has_note(note_id)

    def _read_offsets(self, clock: int) -> list[int]:
        """Those that have notes."""
        ids = takewhile(self._has_note, (offset_id(clock, index) for index in count()))
        return [msgspec.msgpack.decode(body, type=tuple[str, int])[1] for body in self._bodies(ids)]

    def settles(self, draft: Draft) -> bool:
        """Whether a queue may let it go: the log holds the verdict, or has no place for the refusal."""
        if self._is_withdrawn(draft):
            return True
        with self._transfer.noting_faults():
            if draft.is_verdict:
                return self._is_saved(draft)
            return not self.end.admits(self._opened(draft))
        return False

    def candidate(self, draft: Draft) -> Draft | None:
        """As the leader may save it. None if it needs no saving, or if damage hides whether it does."""
        with self._transfer.noting_faults():
            if not (self._is_withdrawn(draft) or (draft.is_verdict and self._is_saved(draft))):
                return self._opened(draft)
        return None

    def _is_saved(self, draft: Draft) -> bool:
        if is_fed(draft.body):
            return self._has_note(id_of(draft.digest, draft.body))
        return self._holds(draft.name, draft.digest)

    def _count_placings(self) -> None:
        while self.has_note(placing_id(self.end.placing + 1)):
            self.end = self.end._replace(placing=self.end.placing + 1)

    def _read_end(self, steps: int) -> None:
        """Until a damaged last round is mended, the clock of a sound one is taken to have run on."""
        for step in range(steps):
            for entry in self._transfer.check(Span("round", self.end.rounds - 2**step, 1)):
                return self._end_by(entry)

    def _end_by(self, entry: LogRecord) -> None:
        unread = self.end.rounds - 1 - entry.number
        self._end_is_read = unread == 0
        with suppress(DecodeError):
            last = Decision.decode(entry.body, explained=False)
            self.end = self.end._replace(name=RoundName(last.clock, last.tick + unread), body=entry.body)
            self.last = None if last.time_ms is None else Sighting(last.name, last.time_ms)

    def _find(self, name: RoundName, digest: bytes) -> bool:
        for number in (name.tick - offset for offset in (0, *self.offsets(name.clock))):
            if 0 <= number < self.end.rounds:
                entry = self._entries.get(number) or self._store.rounds(number, 1)[0]
                if verdict_digest(Decision.decode(entry.body, explained=False)) == digest:
                    return True
        return self.has_note(late_id(digest))

    def _bodies(self, ids: Iterable[str]) -> list[bytes]:
        notes = (self._notes.get(note_id) or self._store.note(note_id) for note_id in ids)
        return [note.body for note in notes if note]

    def _open(self, draft: Draft) -> Draft:
        """A verdict is withheld just if the log lacks its revisions. Then it is late."""
        revision = revision_of(draft.body)
        if revision and not self._has_note(revision_id(revision)):
            return structs.replace(draft, body=_withheld(Decision.decode(draft.body)).encode(), late=True)
        if withholds(draft.body) and (held := (refusal := Decision.decode(draft.body)).withheld):
            borrowed = range(revision + 1, revision_of(held.body) + 1)
            if seal_of(self._bodies(map(revision_id, borrowed))) != held.seal:
                return structs.replace(draft, late=True)
            return structs.replace(draft, body=refusal.opened().encode())
        return draft


def _sighting(note: Note) -> Sighting:
    verdict = verdict_of(note)
    return Sighting(verdict.name, verdict.time_ms or 0)


def _withheld(decision: Decision) -> Decision:
    """In a refusal under revision 0, which every log has."""
    held = decision.withheld or Withheld(b"", decision.encode())
    refusal = refused(decision.tick, LACKS_REVISION)
    kept = {field: getattr(decision, field) for field in ("clock", "time_ms", "fed", "in_turn")}
    return structs.replace(refusal, withheld=held, **kept)
