"""Reads the log's rounds and notes in their one order, a batch at a time."""

from bisect import bisect_left
from collections.abc import Iterator, Sequence
from heapq import merge
from itertools import accumulate
from typing import Final, Protocol, TypeVar

from oddspan.api.backend import Unavailable
from oddspan.log.decision import Decision, time_of
from oddspan.log.record import LogRecord, Note, RoundRecord

T = TypeVar("T")

_BATCH: Final = 256
_BATCH_BYTES: Final = 256 * 1024
"""Stopping the station waits for a batch, and rounds with long lists are slow to take."""
_NOTES_AT_A_READ: Final = 64
_NOTES_BYTES: Final = 1 << 20
"""A batch ends with the read that passes this. A note of medians can have 100 KB."""


class ReadableLog(Protocol):
    def rounds(self, first: int, limit: int) -> Sequence[RoundRecord]: ...

    def notes(self, first: int, limit: int) -> Sequence[Note]: ...


def first_rounds(log: ReadableLog, rounds: range) -> Sequence[RoundRecord]:
    entries = _some(log.rounds(rounds.start, min(_BATCH, len(rounds)))) if rounds else ()
    sizes = accumulate(len(entry.body) for entry in entries)
    return entries[: 1 + sum(size < _BATCH_BYTES for size in sizes)]


def first_notes(log: ReadableLog, notes: range, most: int = _BATCH) -> Sequence[Note]:
    found, size, notes = list[Note](), 0, notes[:most]
    while (rest := notes[len(found) :][:_NOTES_AT_A_READ]) and size < _NOTES_BYTES:
        found += (read := _some(log.notes(rest.start, len(rest))))
        size += sum(len(note.body) for note in read)
    return found


def first_records(log: ReadableLog, rounds: range, notes: range) -> Iterator[LogRecord]:
    """The next batch of a stretch of the log."""
    batch = first_notes(log, notes)
    if len(batch) < len(notes):
        entries = first_rounds(log, range(rounds.start, min(rounds.stop, batch[-1].rounds_before)))
    else:
        entries = first_rounds(log, rounds)
    due: Iterator[LogRecord] = (note for note in batch if note.rounds_before <= rounds.start + len(entries))
    return iter(merge(due, entries, key=_place))


def round_beside(log: ReadableLog, late: Decision, rounds: int) -> Decision | None:
    """The one of the first so many that has this late verdict's name, and about its time."""

    def body(number: int) -> bytes:
        return _some(log.rounds(number, 1))[0].body

    def decisions(*numbers: int) -> Iterator[Decision]:
        return (Decision.decode(body(each), explained=False) for each in numbers if 0 <= each < rounds)

    place = bisect_left(range(rounds), late.time_ms or 0, key=lambda number: time_of(body(number)) or 0)
    numbers = [late.tick - each.tick_offset for each in decisions(place - 1, place)]
    return next((each for each in decisions(*numbers) if each.name == late.name), None)


def _place(record: LogRecord) -> int:
    return record.rounds_before if isinstance(record, Note) else record.round


def _some(records: Sequence[T]) -> Sequence[T]:
    """A store that has just been set aside holds less than the station's status still says."""
    if not records:
        raise Unavailable("this station is copying its log again")
    return records
