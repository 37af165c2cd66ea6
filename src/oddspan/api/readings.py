"""Every saved reading once, whichever verdict brought it.

A reading is a sensor, a time and a value. A late verdict is served with the round that is nearest in time,
and adds the readings that no earlier verdict there has. Here a fed round beside a mesh counts as one of them.
Until the mesh has saved round 0, they are served with a stand-in for it.
"""

from array import array
from collections.abc import Callable, Iterator, Sequence
from functools import lru_cache
from typing import Final, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from oddspan.api.backend import Unavailable
from oddspan.api.periods import BLOCK_ROUNDS, NEVER_MS
from oddspan.api.times import Times
from oddspan.log.decision import Decision, Ranges, ranges, refused, time_of
from oddspan.log.late import FED, LATE, encoded_verdict, is_late, is_verdict, verdict_of
from oddspan.log.record import Note, RoundRecord
from oddspan.log.values import Value, values_of
from oddspan.site.model import ranges_of

_AT_ONCE: Final = 1024
_NEAR_NOTES: Final = 256
STAND_IN: Final = RoundRecord(0, b"", b"", refused(0, "the mesh has not begun").encode())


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
    values: dict[int, Value]
    is_late: bool = True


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
        """Of the notes that are late verdicts. The two arrays go by the same order."""
        self._times_ms, self.rounds = array("q"), array("q")
        self._truly_late = array("q")
        """The places in those of the ones that are no fed rounds."""
        self._ahead: dict[int, int] = {}
        """Those that are dated after the last round, each with the rounds that were saved before it."""
        self._last: Note | None = None
        self._saved = 0
        self._by_round: tuple[NDArray[np.int64], NDArray[np.int64]] | None = None
        self._block_ms.cache_clear()
        self._last_block_ms.cache_clear()

    def advance(self, saved: int, late: int) -> bool:
        """One step on the way to a log of so many rounds and late verdicts. Returns whether more remain."""
        if self._last and [*self._log.notes(self._last.number, 1)] != [self._last]:
            self._forget()  # The log has gone on without its end.
        if len(self._numbers) < late:
            self._numbers.extend(self._further(late - len(self._numbers)))
        if self._saved < saved:
            self._saved = saved
            for number, before in [*self._ahead.items()]:
                self.rounds[number] = self._place(number, self._times_ms[number], before)
        wanted = self._numbers[len(self.rounds) : late][:_AT_ONCE]
        for note in self._notes(wanted):
            time_ms = self._time_ms(note)
            self._truly_late.extend([len(self.rounds)] * is_late(note))
            self.rounds.append(self._place(len(self.rounds), time_ms, note.rounds_before))
            self._times_ms.append(time_ms)
            self._last = note
        return len(wanted) == _AT_ONCE

    def _further(self, wanted: int) -> list[int]:
        """Where such verdicts come often, the next notes have them, and the index need not be read again."""
        first = self._numbers[-1] + 1 if self._numbers else 0
        found = [each.number for each in self._log.notes(first, _NEAR_NOTES) if is_verdict(each)]
        return found if len(found) >= wanted else [n for n in verdict_notes(self._log) if n >= first]

    def rounds_of_late(self, part: slice = slice(None)) -> list[int]:
        """Those with which the verdicts are served that the log counts as late."""
        return [self.rounds[each] for each in self._truly_late[part]]

    def late_in(self, rounds: range) -> list[int]:
        """The numbers of the late verdicts that are served with these rounds, by round."""
        order, own = self._sorted()
        found: list[int] = order[slice(*own.searchsorted([rounds.start, rounds.stop]))].tolist()
        return found

    def served_with(self, rounds: range) -> list[int]:
        """Those of these rounds that have any."""
        own = self._sorted()[1]
        found: list[int] = np.unique(own[slice(*own.searchsorted([rounds.start, rounds.stop]))]).tolist()
        return found

    def late_ms(self, late: int) -> int:
        return self._times_ms[late]

    def rounds_with_late(self, since_ms: int = -NEVER_MS, until_ms: int = NEVER_MS) -> Ranges:
        """Those with which late verdicts of that time are served. Its end is not included."""
        times_ms, found = np.array(self._times_ms), np.zeros(self._saved or 1, bool)
        found[np.array(self.rounds, np.int64)[(since_ms <= times_ms) & (times_ms < until_ms)]] = True
        return ranges_of(found)

    def seal(self, rounds: range) -> bytes:
        """It changes whenever these rounds gain or lose a late verdict."""
        late = self.late_in(rounds)
        last = self._notes([self._numbers[max(late)]]) if late else ()
        return b"".join([len(late).to_bytes(8), *(note.digest for note in last)])

    def of_round(self, entry: RoundRecord, late: Sequence[int] | None = None) -> list[Brought]:
        """In the order of their times, and then of their saving. `late` chooses among its late verdicts."""
        number, decision = entry.round, Decision.decode(entry.body, explained=False)
        own = Brought(number, self._times.ms(number, decision.time_ms), decision, values_of(decision), False)
        late = self.late_in(range(number, number + 1)) if late is None else late
        # Two stations that judge one round may date it a little apart.
        named_ms, by_time = {decision.name: own.time_ms}, {own.time_ms: [own]}
        for each, note in zip(late, self._notes([self._numbers[each] for each in late]), strict=True):
            verdict = verdict_of(note)
            time_ms = named_ms.setdefault(verdict.name, self._times_ms[each])
            earlier, values = by_time.setdefault(time_ms, []), values_of(verdict)
            for known in (known for brought in earlier for known in brought.values.values()):
                if known.sensor in values and values[known.sensor].value == known.value:
                    del values[known.sensor]
            if values:
                earlier.append(Brought(number, time_ms, verdict, values))
        return [brought for time_ms in sorted(by_time) for brought in by_time[time_ms]]

    def _sorted(self) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        if self._by_round is None:
            rounds = np.array(self.rounds, np.int64)
            order = np.argsort(rounds, kind="stable")
            self._by_round = order, rounds[order]
        return self._by_round

    def _notes(self, numbers: Sequence[int]) -> Iterator[Note]:
        for start, stop in ranges(numbers):
            if len(notes := self._log.notes(start, stop - start)) < stop - start:
                raise Unavailable("this station is copying its log again")
            yield from notes

    def _time_ms(self, note: Note) -> int:
        time_ms = time_of(encoded_verdict(note))
        return self._times.ms_of_round(verdict_of(note).round) if time_ms is None else time_ms

    def _place(self, late: int, time_ms: int, before: int) -> int:
        """The nearest round. Where the log's times repeat, it is the last such before the verdict's note."""
        self._by_round = None
        if not self._saved:
            self._ahead[late] = before
            return 0
        number = self._last_until(time_ms, min(before, self._saved))
        while number + 1 < self._saved and self._round_ms(number) < time_ms >= self._round_ms(number + 1):
            number += 1
        self._ahead.pop(late, None)
        if (behind_ms := time_ms - self._round_ms(number)) <= 0:
            return number
        if number + 1 == self._saved:
            self._ahead[late] = before
            return number
        return number + (self._round_ms(number + 1) - time_ms < behind_ms)

    def _last_until(self, time_ms: int, stop: int) -> int:
        """The last round before `stop` that is no later than that, or else round 0."""
        for first in reversed(range(0, stop, BLOCK_ROUNDS)):
            if len(found := np.flatnonzero(self._block(first)[: stop - first] <= time_ms)):
                return first + int(found[-1])
        return 0

    def _round_ms(self, number: int) -> int:
        return int(self._block(number - number % BLOCK_ROUNDS)[number % BLOCK_ROUNDS])

    def _block(self, first: int) -> NDArray[np.int64]:
        rounds = range(first, min(first + BLOCK_ROUNDS, self._saved))
        return (self._block_ms if len(rounds) == BLOCK_ROUNDS else self._last_block_ms)(rounds)
