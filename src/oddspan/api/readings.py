"""Every saved reading once, whichever verdict brought it.

A reading is a sensor, a time and a value. A late verdict is served with the round that is nearest in time,
and adds the readings that no earlier verdict there has. Here a fed round beside a mesh counts as one of them.
The fed side runs ahead of the mesh, so its verdicts stay with the nearest round that was saved before them.
Those that 0.5.0 has saved keep the rounds that it gave them.
Until the mesh has saved round 0, they are served with a stand-in for it.

One round can thus have months of readings, so the unit of all work is the *moment*: one time of one round.
"""

import sys
from array import array
from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cache, lru_cache
from itertools import groupby
from typing import Final, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from oddspan.api.backend import Unavailable
from oddspan.api.periods import BLOCK_ROUNDS, EVER_MS, NEVER_MS
from oddspan.api.times import Times
from oddspan.log.decision import Decision, Ranges, ranges, refused
from oddspan.log.late import FED, LATE, encoded_verdict, is_late, is_verdict
from oddspan.log.notes import KEEPS_PLACES, OPENING
from oddspan.log.record import Note, RoundRecord
from oddspan.log.values import ValueTable, value_table
from oddspan.site.model import ranges_of

_AT_ONCE: Final = 1024
_AT_ONCE_BYTES: Final = 2**20
"""A read of notes ends at either bound."""
_VERDICT_BYTES: Final = 128
"""A late verdict's size counts so much more, as even an empty one is work."""
_NEAR_NOTES: Final = 256
STAND_IN: Final = RoundRecord(0, b"", b"", refused(0, "the mesh has not begun").encode())
LATE_VERDICT: Final = np.dtype(
    [(name, np.int64) for name in ("note", "time_ms", "name")]
    + [("round", np.int32), ("size_bytes", np.int32), ("is_late", bool)]
)
LateVerdicts = NDArray[np.void]
"""Each one's note, time, name as a hash, round here and size, and whether it is no fed round."""


class NoteLog(Protocol):
    """A `Backend`, or a stopped station's store."""

    def notes(self, first: int, limit: int) -> Sequence[Note]: ...

    def notes_named(self, prefix: str) -> Sequence[int]: ...


def verdict_notes(log: NoteLog) -> list[int]:
    """The numbers of the late verdicts and the fed rounds, in order."""
    return sorted(number for prefix in (LATE, FED) for number in log.notes_named(prefix))


class Brought(NamedTuple):
    """The readings that one verdict was the first to have."""

    round: int
    """With which they are served."""
    time_ms: int
    verdict: Decision
    values: ValueTable
    is_late: bool = True


class ServedMoment(NamedTuple):
    """The verdicts of one time that are served with one round, not yet read."""

    entry: RoundRecord
    time_ms: int
    is_own: bool
    """The round's own verdict is among them."""
    notes: list[int]
    size_bytes: int


class Placed(NamedTuple):
    """All that `SavedReadings` has worked out, for a log of so many rounds up to the `last` note."""

    saved: int
    last: Note | None
    rows: bytearray
    ahead: dict[int, int]
    early_ms: bytes
    early_rounds: bytes


def batches(moments: Iterable[ServedMoment], most_bytes: int) -> Iterator[list[ServedMoment]]:
    """Each ends with the moment that takes it to that size."""
    batch, size_bytes = [], 0
    for moment in moments:
        batch.append(moment)
        if (size_bytes := size_bytes + moment.size_bytes) >= most_bytes:
            yield batch
            batch, size_bytes = [], 0
    if batch:
        yield batch


class SavedReadings:
    """For one thread at a time. It serves the late verdicts that `advance` has taken."""

    def __init__(self, log: NoteLog, times: Times, times_ms: Callable[[range], Sequence[int]]) -> None:
        """`times_ms` gives the times of saved rounds."""
        self._log, self._times = log, times
        self._block_ms = lru_cache(None)(lambda rounds: np.array(times_ms(rounds), np.int64))
        self._last_block_ms = lru_cache(2)(self._block_ms.__wrapped__)
        self._forget()

    def _forget(self) -> None:
        self._numbers = array("q")
        """Of the notes that are late verdicts."""
        self._rows = bytearray()
        """The `LateVerdicts` that it has taken, in the same order."""
        self._ahead: dict[int, int] = {}
        """Those that may yet move, as they are dated after the last round, with the rounds before each."""
        self._early_ms, self._early_rounds = array("q"), array("q")
        """The fed side's times that were, in rising order, and the rounds with which they have stayed."""
        self._earliest_ms = array("q")
        """No round of each block is earlier."""
        self._former: range | None = None
        self._last: Note | None = None
        self._saved = 0
        self._by_round: tuple[NDArray[np.int64], NDArray[np.int32]] | None = None
        self._block_ms.cache_clear()
        self._last_block_ms.cache_clear()

    @property
    def _late(self) -> LateVerdicts:
        """A view, which nothing may keep while `_rows` grows."""
        return np.frombuffer(self._rows, LATE_VERDICT)

    @property
    def taken(self) -> int:
        return len(self._late)

    def placed(self) -> Placed:
        early = self._early_ms.tobytes(), self._early_rounds.tobytes()
        return Placed(self._saved, self._last, self._rows, self._ahead, *early)

    def take_up(self, placed: Placed) -> None:
        """Of a log with the same rounds. `advance` forgets it again unless that has its last note too."""
        self._forget()
        self._take_rounds(placed.saved)
        _, self._last, self._rows, self._ahead, *early = placed
        self._early_ms, self._early_rounds = (array("q", each) for each in early)
        self._numbers = array("q", self._late["note"].tobytes())

    def advance(self, saved: int, late: int) -> bool:
        """One step on the way to a log of so many rounds and late verdicts. Returns whether more remain."""
        if self._last and [*self._log.notes(self._last.number, 1)] != [self._last]:
            self._forget()  # The log has gone on without its end.
        if len(self._numbers) < late:
            self._numbers.extend(self._further(late - len(self._numbers)))
        taken, last_bytes = len(self._late), len(self._last.body) if self._last else _AT_ONCE_BYTES
        count = min(_AT_ONCE, _AT_ONCE_BYTES // last_bytes + 1, max(late - taken, 0))
        notes = [*self._notes(self._numbers[taken : taken + count])]
        self._take_rounds(max([saved, *(each.rounds_before for each in notes)]))
        former = cache(self._former_notes)
        for index, note in enumerate(notes, taken):
            verdict = Decision.decode(encoded_verdict(note), explained=False)
            time_ms = self._times.ms_of_round(verdict.round) if verdict.time_ms is None else verdict.time_ms
            if verdict.fed and note.number not in former():
                round = self._place_fed(time_ms, note.rounds_before)
            else:
                round = self._place(index, time_ms, note.rounds_before)
            row = (
                note.number,
                time_ms,
                _name_of(verdict),
                round,
                len(note.body) + _VERDICT_BYTES,
                is_late(note),
            )
            self._rows += np.array(row, LATE_VERDICT).tobytes()
            self._last, self._by_round = note, None
        return len(self._late) < min(late, len(self._numbers))

    def _former_notes(self) -> range:
        """Those that were saved while only earlier releases had started on this log."""
        if self._former is None:
            numbers = sorted(self._log.notes_named(OPENING))
            stop = next(
                (each.number for each in self._notes(numbers) if each.id.endswith(KEEPS_PLACES)), None
            )
            if stop is None:
                return range(min(numbers, default=sys.maxsize), sys.maxsize)
            self._former = range(numbers[0], stop)
        return self._former

    def _take_rounds(self, saved: int) -> None:
        if self._saved < saved:
            self._saved = saved
            self._earliest_ms.extend([-NEVER_MS] * (saved // BLOCK_ROUNDS + 1 - len(self._earliest_ms)))
            for index, before in [*self._ahead.items()]:
                round = self._place(index, int(self._late["time_ms"][index]), before)
                self._late["round"][index], self._by_round = round, None

    def _further(self, wanted: int) -> list[int]:
        """Where such verdicts come often, the next notes have them, and the index need not be read again."""
        first = self._numbers[-1] + 1 if self._numbers else 0
        near = self._log.notes(first, _NEAR_NOTES) if wanted <= _NEAR_NOTES else ()
        found = [each.number for each in near if is_verdict(each)]
        return found if len(found) >= wanted else [n for n in verdict_notes(self._log) if n >= first]

    def rounds_of_late(self, part: slice = slice(None)) -> list[int]:
        """Those with which the verdicts are served that the log counts as late."""
        found: list[int] = self._late["round"][self._late["is_late"]][part].tolist()
        return found

    def late_in(self, rounds: range) -> LateVerdicts:
        """Those that are served with these rounds, by round and then in the order of their saving."""
        order, own = self._sorted()
        return self._late[order[_within(own, rounds)]]

    def served_with(self, rounds: range) -> NDArray[np.int32]:
        """Those of these rounds that have any."""
        own = self._sorted()[1]
        return np.unique(own[_within(own, rounds)])

    def rounds_of_time(self, own: Iterable[range], since_ms: int, until_ms: int) -> Ranges:
        """With which the readings of a period are served, given its `own` rounds. Its end is not included."""
        times_ms, found = self._late["time_ms"].copy(), np.zeros(self._saved or 1, bool)
        found[self._late["round"][(since_ms <= times_ms) & (times_ms < until_ms)]] = True
        return ranges((), [*ranges_of(found), *((each.start, each.stop) for each in own)])

    def seal(self, notes: Sequence[int] | NDArray[np.int64]) -> bytes:
        """It tells these late verdicts from a further set with their last, and from those of another log."""
        last = self._notes([int(np.max(notes))]) if len(notes) else ()
        return b"".join([len(notes).to_bytes(8), *(note.digest for note in last)])

    def moments(
        self, entries: Iterable[RoundRecord], late: LateVerdicts, span_ms: tuple[int, int] = EVER_MS
    ) -> Iterator[ServedMoment]:
        """Of these rounds and some of their `late_in`, by time. Only their own lie outside the span."""
        rounds = late["round"].copy()
        for entry in entries:
            own_ms = self._times.ms_of([entry])[0]
            own = late[_within(rounds, range(entry.round, entry.round + 1))]
            yield from _moments(entry, own_ms, own, span_ms)

    def brought(self, moments: Iterable[ServedMoment]) -> Iterator[list[Brought]]:
        """For each moment, in the order of their saving. A late verdict that adds nothing is left out."""
        for batch in batches(moments, _AT_ONCE_BYTES):
            notes = {note.number: note for note in self._notes([n for each in batch for n in each.notes])}
            for entry, time_ms, is_own, numbers, _ in batch:
                found = [own_readings(entry, time_ms)] if is_own else []
                for number in numbers:
                    verdict = Decision.decode(encoded_verdict(notes[number]), explained=False)
                    values = value_table(verdict)
                    for earlier in found:
                        values = _without(values, earlier.values)
                    if values.size:
                        found.append(Brought(entry.round, time_ms, verdict, values))
                yield found

    def _sorted(self) -> tuple[NDArray[np.int64], NDArray[np.int32]]:
        if self._by_round is None:
            rounds = self._late["round"].copy()
            order = np.argsort(rounds, kind="stable")
            self._by_round = order, rounds[order]
        return self._by_round

    def _notes(self, numbers: Sequence[int]) -> Iterator[Note]:
        for start, stop in ranges(numbers):
            if len(notes := self._log.notes(start, stop - start)) < stop - start:
                raise Unavailable("this station is copying its log again")
            yield from notes

    def _place(self, late: int, time_ms: int, before: int) -> int:
        """It may repeat the readings of a round that is yet to come, and so moves on to that."""
        round, is_final = self._nearest(time_ms, before, self._saved)
        if is_final:
            self._ahead.pop(late, None)
        else:
            self._ahead[late] = before
        return round

    def _place_fed(self, time_ms: int, before: int) -> int:
        """It may repeat those of an earlier verdict of its time, and so joins that."""
        at = bisect_left(self._early_ms, time_ms)
        if at < len(self._early_ms) and self._early_ms[at] == time_ms:
            return self._early_rounds[at]
        round, is_final = self._nearest(time_ms, before, before)
        if not is_final:
            self._early_ms.insert(at, time_ms)
            self._early_rounds.insert(at, round)
        return round

    def _nearest(self, time_ms: int, before: int, saved: int) -> tuple[int, bool]:
        """Of the first `saved` rounds, and whether no further one can be nearer.

        Where the log's times repeat, it is the last such of the first `before`.
        """
        if not saved:
            return 0, False
        number = self._last_until(time_ms, before)
        while number + 1 < saved and self._round_ms(number) < time_ms >= self._round_ms(number + 1):
            number += 1
        if (behind_ms := time_ms - self._round_ms(number)) <= 0 or number + 1 == saved:
            return number, behind_ms <= 0
        return number + (self._round_ms(number + 1) - time_ms < behind_ms), True

    def _last_until(self, time_ms: int, stop: int) -> int:
        """The last round before `stop` that is no later than that, or else round 0."""
        if stop and self._round_ms(stop - 1) <= time_ms:  # As for any live verdict.
            return stop - 1
        blocks = np.flatnonzero(np.array(self._earliest_ms[: -(-stop // BLOCK_ROUNDS)]) <= time_ms)
        for block in map(int, blocks[::-1]):
            times_ms = self._block(first := block * BLOCK_ROUNDS)
            if len(found := np.flatnonzero(times_ms[: stop - first] <= time_ms)):
                return first + int(found[-1])
            if len(times_ms) == BLOCK_ROUNDS:
                self._earliest_ms[block] = times_ms.min()
        return 0

    def _round_ms(self, number: int) -> int:
        return int(self._block(number - number % BLOCK_ROUNDS)[number % BLOCK_ROUNDS])

    def _block(self, first: int) -> NDArray[np.int64]:
        rounds = range(first, min(first + BLOCK_ROUNDS, self._saved))
        return (self._block_ms if len(rounds) == BLOCK_ROUNDS else self._last_block_ms)(rounds)


def own_readings(entry: RoundRecord, time_ms: int) -> Brought:
    decision = Decision.decode(entry.body, explained=False)
    return Brought(entry.round, time_ms, decision, value_table(decision), is_late=False)


def _name_of(verdict: Decision) -> int:
    return hash((verdict.clock, 2 * verdict.tick))  # Python gives -1 the hash of -2.


def _within(rising: NDArray[np.int32], rounds: range) -> slice:
    return slice(*rising.searchsorted(np.array([rounds.start, rounds.stop], np.int32)))


def _moments(
    entry: RoundRecord, own_ms: int, late: LateVerdicts, span_ms: tuple[int, int]
) -> Iterator[ServedMoment]:
    if not len(late):
        yield ServedMoment(entry, own_ms, True, [], len(entry.body))
        return
    # Two stations that judge one round may date it a little apart. The first to be saved counts.
    names = np.append(_name_of(Decision.decode(entry.body, explained=False)), late["name"])
    _, firsts, places = np.unique(names, return_index=True, return_inverse=True)
    times_ms = np.append(own_ms, late["time_ms"])[firsts[places]]
    order = np.argsort(times_ms, kind="stable")
    order = order[(((span_ms[0] <= times_ms) & (times_ms < span_ms[1])) | (times_ms == own_ms))[order]]
    del names, firsts, places, _
    for time_ms, own in groupby(order, times_ms.item):
        rows = [late.item(each - 1) for each in own if each]
        size_bytes = sum(size for *_, size, _ in rows) + (len(entry.body) if time_ms == own_ms else 0)
        yield ServedMoment(entry, time_ms, time_ms == own_ms, [note for note, *_ in rows], size_bytes)


def _without(values: ValueTable, known: ValueTable) -> ValueTable:
    if not known.size:
        return values
    places = np.searchsorted(known[0], values[0]).clip(max=known.shape[1] - 1)
    fresh: ValueTable = values[:, (known[:2, places] != values[:2]).any(0)]
    return fresh
