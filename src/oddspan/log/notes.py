"""Notes that wait to be saved.

They wait in memory and spread from beat to beat, so they reach the leader by any path. Nothing is promised of
a note until it is saved.
"""

from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, InvalidStateError
from contextlib import suppress
from typing import Final

from oddspan.errors import UserError
from oddspan.log.reader import StoreReader
from oddspan.log.record import MAX_NOTE_BYTES, LogRecord, Note, Unchained

MAX_WAITING_NOTES: Final = 256
NOTES_IN_A_BEAT: Final = 16
OPENING: Final = "opening-"
"""A note whose id begins so is saved before any verdict that is still pending."""


class WaitingNotes:
    def __init__(self, store: StoreReader) -> None:
        self._store = store
        self._submitted: deque[tuple[str, bytes, Future[None]]] = deque()
        self._waiting: dict[str, bytes] = {}

    def submit(self, note_id: str, body: bytes) -> Future[None]:
        """For any thread."""
        if len(body) > MAX_NOTE_BYTES:
            raise UserError(f"a note may have {MAX_NOTE_BYTES:,} bytes, not {len(body):,}")
        saved: Future[None] = Future()
        self._submitted.append((note_id, body, saved))
        return saved

    def add(self, note_id: str, body: bytes) -> None:
        room = len(self._waiting) < MAX_WAITING_NOTES and len(body) <= MAX_NOTE_BYTES
        if room and note_id not in self._waiting and not self._store.has_note(note_id):
            self._waiting[note_id] = body

    def follow(self, readable: bool) -> None:
        """Takes up what was submitted. It confirms what is stored once readers know that it is."""
        for _ in range(len(self._submitted)):
            note_id, body, saved = submitted = self._submitted.popleft()
            if not saved.done():
                self._submitted.append(submitted)
                if not self._store.has_note(note_id):
                    self.add(note_id, body)
                elif readable:
                    with suppress(InvalidStateError):
                        saved.set_result(None)

    def drop_ended(self) -> None:
        while self._submitted and self._submitted[0][2].done():
            self._submitted.popleft()

    def forget_heard(self) -> None:
        self._waiting = {}

    def saved(self, records: Iterable[LogRecord]) -> None:
        """Call this with the records that are saved but not yet stored, after the last `add`."""
        for record in records:
            if isinstance(record, Note):
                self._waiting.pop(record.id, None)

    @property
    def first(self) -> tuple[tuple[str, bytes], ...]:
        openings_first = sorted(self._waiting.items(), key=lambda note: not note[0].startswith(OPENING))
        return tuple(openings_first[:NOTES_IN_A_BEAT])

    def around(self, verdicts: Iterable[Unchained]) -> Iterator[Unchained]:
        """A whole proposal."""
        yield from (Unchained(body, note_id) for note_id, body in self.first if note_id.startswith(OPENING))
        yield from verdicts
        yield from (Unchained(body, each) for each, body in self.first if not each.startswith(OPENING))
