"""Finding rounds by time. Times mostly rise, but go back where a clock was set or a log was played fast."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime
from itertools import chain
from typing import Final, NamedTuple, overload

from oddspan.api.times import iso, unix_ms
from oddspan.log.database import BrokenStoreError, DamagedRecordError
from oddspan.log.decision import ranges

BLOCK_ROUNDS: Final = 1024
NEVER_MS: Final = 2**62
EVER_MS: Final = -NEVER_MS, NEVER_MS
_Times = Callable[[range], Sequence[int]]
_DAMAGE: Final = DamagedRecordError, BrokenStoreError


class BlockTimes(NamedTuple):
    """The stored times of `BLOCK_ROUNDS` rounds."""

    number: int
    earliest_ms: int | None
    latest_ms: int | None
    undated: bool
    """Some have none."""


def stretches_in(times_ms: Iterable[int], since_ms: int, until_ms: int, first: int = 0) -> list[range]:
    """The rounds in this period, whose end is not included. The times are those from round `first` on."""
    numbers = (number for number, ms in enumerate(times_ms, first) if since_ms <= ms < until_ms)
    return [range(*span) for span in ranges(numbers)]


class Periods:
    """Reads each round once, and keeps the earliest and the latest time of each block. For any thread."""

    def __init__(self, times_ms: _Times, unchecked_ms: _Times = lambda rounds: ()) -> None:
        """`unchecked_ms` is faster, and serves only to pass over blocks that lie outside a period."""
        self._unchecked_ms = unchecked_ms
        self._times_ms = times_ms
        self._bounds: dict[range, tuple[int, int]] = {}
        self.turns: dict[int, int] = {}
        """The times of the rounds beside each step back. Any other round lies between its neighbours."""

    def learn(self, blocks: Iterable[BlockTimes], ms: Callable[[int, int | None], int]) -> None:
        """It need not read these to pass over them. `ms` gives a round's time from what is stored."""
        for number, earliest, latest, undated in blocks:
            rounds = range(number * BLOCK_ROUNDS, (number + 1) * BLOCK_ROUNDS)
            ends = [(0, earliest), (0, latest)] if earliest is not None else []
            times_ms = [ms(*each) for each in ends + [(rounds[0], None), (rounds[-1], None)] * undated]
            self._bounds.setdefault(rounds, (min(times_ms), max(times_ms)))

    def find(self, saved: int, since_ms: int, until_ms: int) -> list[range]:
        """As `stretches_in`, among the first `saved` rounds."""
        found: list[range] = []
        for first in range(0, saved, BLOCK_ROUNDS):
            block = range(first, min(first + BLOCK_ROUNDS, saved))
            earliest, latest = self._bounds.get(block, (-NEVER_MS - 1, NEVER_MS))
            if since_ms <= earliest and latest < until_ms:
                found.append(block)
            elif since_ms <= latest and earliest < until_ms:
                found += self._search(block, saved, since_ms, until_ms)
        return [range(*span) for span in ranges((), ((each.start, each.stop) for each in found))]

    def _search(self, block: range, saved: int, since_ms: int, until_ms: int) -> list[range]:
        with suppress(*_DAMAGE):
            # With the rounds on either side, as a damaged round at the block's edge may lie up to them.
            around_ms = self._unchecked_ms(range(block.start - 1, block.stop + 1))
            if len(around_ms) == len(block) + 2 and (max(around_ms) < since_ms or until_ms <= min(around_ms)):
                return []
        try:
            times_ms = self._times_ms(block)
        except _DAMAGE:
            return self._search_among_damage(block, saved, since_ms, until_ms)
        if len(block) == BLOCK_ROUNDS:
            self._bounds[block] = min(times_ms), max(times_ms)
        return stretches_in(times_ms, since_ms, until_ms, block.start)

    def _search_among_damage(self, block: range, saved: int, since_ms: int, until_ms: int) -> list[range]:
        """A damaged round is an error, unless its sound neighbours are in order and leave it outside."""
        found, number = list[range](), block.start
        while number < block.stop:
            try:
                found += stretches_in([self._time_ms(number)], since_ms, until_ms, number)
                number += 1
            except _DAMAGE:
                _, before_ms = self._first_sound(range(number - 1, -1, -1)) or (-1, -NEVER_MS)
                number, after_ms = self._first_sound(range(number + 1, saved)) or (saved, NEVER_MS)
                if after_ms < before_ms or (since_ms <= after_ms and before_ms < until_ms):
                    raise
        return found

    def _first_sound(self, numbers: range) -> tuple[int, int] | None:
        """Its number and its time. Damage that runs on for long leaves the time open."""
        for number in numbers[:BLOCK_ROUNDS]:
            with suppress(*_DAMAGE):
                return number, self._time_ms(number)
        return None

    def _time_ms(self, number: int) -> int:
        return self.turns.get(number) or self._times_ms(range(number, number + 1))[0]


@dataclass(frozen=True)
class Stretches(Sequence[int]):
    """Round numbers like a `range`, but with gaps. Its `parts` are in order, and none is empty."""

    parts: tuple[range, ...]

    @property
    def start(self) -> int:
        return self.parts[0].start

    @property
    def stop(self) -> int:
        return self.parts[-1].stop

    def __len__(self) -> int:
        return sum(map(len, self.parts))

    def __iter__(self) -> Iterator[int]:
        return chain.from_iterable(self.parts)

    def __contains__(self, number: object) -> bool:
        return any(number in part for part in self.parts)

    @overload
    def __getitem__(self, index: int) -> int: ...

    @overload
    def __getitem__(self, index: slice) -> "Rounds": ...

    def __getitem__(self, index: int | slice) -> "int | Rounds":
        picked = list(self)[index]
        return picked if isinstance(picked, int) else joined([range(*span) for span in ranges(picked)])


@dataclass(frozen=True, eq=False)
class PeriodRounds(Sequence[int]):
    """The rounds of a period, which equal those as plain numbers.

    It keeps the period, as late and fed readings, actions and medians have times that no round has.
    """

    rounds: range | Stretches
    since_ms: int
    until_ms: int
    """It is not included."""
    numbers: range
    """The limits on the rounds' numbers that were asked for too."""

    @property
    def start(self) -> int:
        return self.rounds.start

    @property
    def stop(self) -> int:
        return self.rounds.stop

    def holds(self, time: str) -> bool:
        return self.since_ms <= unix_ms(datetime.fromisoformat(time)) < self.until_ms

    def __eq__(self, other: object) -> bool:
        return self.rounds == other

    def __hash__(self) -> int:
        return hash(self.rounds)

    def __len__(self) -> int:
        return len(self.rounds)

    def __iter__(self) -> Iterator[int]:
        return iter(self.rounds)

    def __contains__(self, number: object) -> bool:
        return number in self.rounds

    @overload
    def __getitem__(self, index: int) -> int: ...

    @overload
    def __getitem__(self, index: slice) -> "Rounds": ...

    def __getitem__(self, index: int | slice) -> "int | Rounds":
        return self.rounds[index]


Rounds = range | Stretches | PeriodRounds


def period_ms(since: datetime | None, until: datetime | None) -> tuple[int, int]:
    """Either end may be left open."""
    return unix_ms(since) if since else -NEVER_MS, unix_ms(until) if until else NEVER_MS


def period_parameters(since_ms: int, until_ms: int) -> dict[str, str]:
    """As a request gives them. An end that lies beyond the calendar's is left open."""
    ends = {"since": since_ms, "until": until_ms}
    return {name: iso(ms) for name, ms in ends.items() if unix_ms(datetime.min) <= ms < unix_ms(datetime.max)}


def joined(parts: Iterable[range]) -> range | Stretches:
    kept = tuple(filter(None, parts))
    return Stretches(kept) if len(kept) > 1 else next(iter(kept), range(0))


def parts_of(rounds: Rounds) -> tuple[range, ...]:
    rounds = rounds.rounds if isinstance(rounds, PeriodRounds) else rounds
    return rounds.parts if isinstance(rounds, Stretches) else (rounds,)
