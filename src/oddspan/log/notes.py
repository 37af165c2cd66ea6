"""Notes that wait to be saved.

They wait in memory and spread from beat to beat, so they reach the leader by any path. Nothing is promised of
a note until it is saved. A note may have a *bar*: the id of another note, after which it is never saved.
"""

from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, InvalidStateError
from contextlib import suppress
from typing import Final, NamedTuple

from oddspan.errors import UserError
from oddspan.log.reader import StoreReader
from oddspan.log.record import MAX_NOTE_BYTES, LogRecord, Note, Unchained

MAX_WAITING_NOTES: Final = 256
NOTES_IN_A_BEAT: Final = 16
OPENING: Final = "opening-"
"""A note whose id begins so is saved before any verdict that is still pending."""
KEEPS_PLACES: Final = "-kept"
"""How an opening's id ends if its release moves no fed value to a further round. 0.5.0 did."""


class Barred(Exception):
    """A note was not saved, as its bar was saved first."""


class _Waiting(NamedTuple):
    body: bytes
    bar: str | None


class WaitingNotes:
    def __init__(self, store: StoreReader) -> None:
        self._store = store
        self._submitted: deque[tuple[str, _Waiting, Future[None]]] = deque()
        self._waiting: dict[str, _Waiting] = {}

    def submit(self, note_id: str, body: bytes, bar: str | None = None) -> Future[None]:
        """For any thread."""
        if len(body) > MAX_NOTE_BYTES:
            raise UserError(f"a note may have {MAX_NOTE_BYTES:,} bytes, not {len(body):,}")
        saved: Future[None] = Future()
        self._submitted.append((note_id, _Waiting(body, bar), saved))
        return saved

    def add(self, note_id: str, body: bytes, bar: str | None) -> None:
        room = len(self._waiting) < MAX_WAITING_NOTES and len(body) <= MAX_NOTE_BYTES
        if room and note_id not in self._waiting and not (self._is_stored(note_id) or self._is_stored(bar)):
            self._waiting[note_id] = _Waiting(body, bar)

    def _is_stored(self, note_id: str | None) -> bool:
        return note_id is not None and self._store.has_note(note_id)

    def follow(self, readable: bool) -> None:
        """Takes up what was submitted. It tells of what is stored once readers know that it is."""
        for _ in range(len(self._submitted)):
            note_id, note, saved = submitted = self._submitted.popleft()
            if saved.done():
                continue
            self._submitted.append(submitted)
            with suppress(InvalidStateError):
                if readable and self._is_stored(note_id):
                    saved.set_result(None)
                elif readable and self._is_stored(note.bar):
                    saved.set_exception(Barred())
                else:
                    self.add(note_id, *note)

    def drop_ended(self) -> None:
        while self._submitted and self._submitted[0][2].done():
            self._submitted.popleft()

    def forget_heard(self) -> None:
        self._waiting = {}

    def saved(self, records: Iterable[LogRecord]) -> None:
        """Call this with the records that are saved but not yet stored, after the last `add`."""
        if ids := {record.id for record in records if isinstance(record, Note)}:
            waiting = self._waiting.items()
            self._waiting = {each: note for each, note in waiting if ids.isdisjoint((each, note.bar))}

    @property
    def first(self) -> tuple[tuple[str, bytes], ...]:
        openings_first = sorted(self._waiting, key=lambda each: not each.startswith(OPENING))
        return tuple((each, self._waiting[each].body) for each in openings_first[:NOTES_IN_A_BEAT])

    @property
    def bars(self) -> dict[str, str]:
        """By id, of those among the `first` that have one."""
        return {each: bar for each, _ in self.first if (bar := self._waiting[each].bar)}

    def around(self, verdicts: Iterable[Unchained]) -> Iterator[Unchained]:
        """A whole proposal."""
        notes = dict[str, bytes]()
        for each, body in self.first:
            if self._waiting[each].bar not in notes:
                notes[each] = body
        yield from (Unchained(body, each) for each, body in notes.items() if each.startswith(OPENING))
        yield from verdicts
        yield from (Unchained(body, each) for each, body in notes.items() if not each.startswith(OPENING))
