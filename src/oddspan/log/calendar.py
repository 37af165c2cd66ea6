"""When each round's readings were taken, in Unix milliseconds. A time labels a round, and decides nothing.

1. If the readings have times of their own, those count, as the round's revision reads them.
2. In real time, the clocks date a round when it is decided, as `station/dating.py` says.
3. A round that nobody saw begin follows the round before it. So does every round at another speed. If there
   are more such rounds than fit before the next that was seen, they share the time that there was.

Before any round had a time, round 0 is dated by the log's identity. Each time is stored in its round, so it
never changes, and a standstill is a gap between two rounds' times.
"""

import sys
from collections.abc import Callable, Iterable
from typing import Final, NamedTuple, Self

from oddspan.log.decision import Decision
from oddspan.protocol.messages import Milliseconds
from oddspan.protocol.names import RoundName

SLEW_MS: Final = 10_000
"""Times keep rising unless the log is ahead of the clocks by more than this and a round."""
LATEST: Final = sys.maxsize
ReadingsTime = Callable[[int, int], int | None]
"""Takes a round and its revision, or LATEST."""


class Sighting(NamedTuple):
    """When a round began."""

    name: RoundName
    time_ms: Milliseconds


class Sightings(NamedTuple):
    """When a round began: by the station's wall clock, by its peer's, and by a clock that is never set."""

    name: RoundName
    own_ms: int
    peer_ms: int
    steady_ms: int | None = None
    told: Sighting | None = None
    """The last saved round, as that peer has it from a leader."""
    prompt: bool = True
    """Otherwise the peer's report may have waited through a pause, which makes the station's times late."""


class TrueTime(NamedTuple):
    """How far the time on which the clocks last agreed is ahead of the station's steady clock."""

    lead_ms: int
    until_ms: int | None
    """By the steady clock. Later the station's wall clock counts again, unless that was outvoted."""


class Dated(NamedTuple):
    """A round's time, by its number or by its tick on one clock."""

    round: int
    time_ms: int

    @classmethod
    def of(cls, round: int, time_ms: int | None) -> Self | None:
        return None if time_ms is None else cls(round, time_ms)


def undated(round: int, revision: int) -> None:
    return None


class Calendar:
    """This one heeds no clocks. One thread feeds it, and any may call `last_of`, `next_seen` and `infer`."""

    def __init__(self, round_ms: int = 30_000, readings_ms: ReadingsTime = undated) -> None:
        self.round_ms = round_ms
        self._readings_ms = readings_ms
        self._start_ms = 0
        self._saved: Sighting | None = None
        self.own: Sighting | None = None
        """When the latest round began, by this station's wall clock."""
        self.true_time: TrueTime | None = None

    def follow(self, saved: Sighting | None, start_ms: int) -> None:
        """Takes the last saved round, if that has a time, and when the log was made."""
        self._saved, self._start_ms = saved, start_ms

    def last_of(self, rounds: int, name: RoundName) -> Dated | None:
        """That round by its number, in a log of so many `rounds` that ends with this name."""
        saved = on_clock(name.clock, self._saved)
        return saved and Dated(rounds - 1 + saved.round - name.tick, saved.time_ms)

    def take(self, station: str, sightings: Sightings) -> None:
        """Those of this station."""

    def sight(self, witness: str, sighting: Sighting) -> None:
        """That of any one clock."""

    def awaits(self, name: RoundName, latest: Iterable[Sighting | None]) -> bool:
        """Whether its time is in doubt, and a peer, by its `latest` sighting, may yet settle that."""
        return False

    def label(self, decision: Decision) -> tuple[int | None, bool]:
        """The time of a round that was just decided, and whether it is `movable`, as in `Draft`."""
        own_ms = decision.time_ms
        return self._readings_ms(decision.tick, decision.revision) if own_ms is None else own_ms, False

    def next_seen(self, name: RoundName, number: int) -> Dated | None:
        """The earliest that a round after this one may yet be dated, if any was seen to begin."""
        return None

    def infer(
        self, round: int, before: Dated | None, after: Dated | None = None, revision: int = LATEST
    ) -> int | None:
        """The time of a round that has none, between two that have. None if the log's identity gives it."""
        if (own_ms := self._readings_ms(round, revision)) is not None:
            return own_ms
        even_ms = self._after(before, round) if before else None
        last = before or Dated(0, self._start_ms)
        if after is None or self._after(last, after.round - 1) <= after.time_ms:
            return even_ms
        if before is None or self._far_before(after.time_ms, before):
            return self._after(after, round)
        share_ms = max(after.time_ms - before.time_ms, 0) // (after.round - before.round)
        return before.time_ms + self._whole(share_ms * (round - before.round))

    def _whole(self, ms: int) -> int:
        return ms if self.round_ms % 1000 else ms // 1000 * 1000

    def _far_before(self, time_ms: int, known: Dated) -> bool:
        return time_ms < known.time_ms - self.round_ms - SLEW_MS

    def _after(self, known: Dated, round: int) -> int:
        return known.time_ms + (round - known.round) * self.round_ms


def on_clock(clock: int, sighting: Sighting | None) -> Dated | None:
    """By its tick, if it is of that clock."""
    return Dated(sighting.name.tick, sighting.time_ms) if sighting and sighting.name.clock == clock else None
