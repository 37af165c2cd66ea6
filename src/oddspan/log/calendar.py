"""When each round's readings were taken, in Unix milliseconds. A time labels a round, and decides nothing.

1. If the readings have times of their own, those count.
2. In real time, each station and one host note by their own clocks when the round began. The middle one of
   these *sightings* counts, so one wrong clock is outvoted. Of two in the middle, the one that better
   continues the log counts.
3. A round that nobody saw begin follows the round before it. So does every round at another speed.

Before any round had a time, round 0 is dated by the log's identity. Each time is stored in its round, so it
never changes, and a standstill is a gap between two rounds' times.
"""

from collections import defaultdict
from collections.abc import Callable
from typing import Final, NamedTuple, Self

from oddspan.log.record import Count
from oddspan.net.port import Milliseconds
from oddspan.site.model import Site

AGREEMENT_MS: Final = 2000
"""Rounds stay evenly spaced until the clocks disagree with that by more. Less would let delays show."""
KEPT_ROUNDS: Final = 16


class Sighting(NamedTuple):
    round: Count
    time_ms: Milliseconds

    @classmethod
    def of(cls, round: int, time_ms: int | None) -> Self | None:
        return None if time_ms is None else cls(round, time_ms)


class Calendar:
    def __init__(
        self, round_ms: int = 30_000, readings_ms: Callable[[int], int | None] = lambda round: None
    ) -> None:
        self.round_ms = round_ms
        self._readings_ms = readings_ms
        self._sightings: dict[int, dict[str, int]] = defaultdict(dict)
        self._decided = Sighting(-1, 0)
        self.saved: Sighting | None = None
        """The last saved round, if that has a time."""

    @classmethod
    def of(cls, site: Site, revised: Callable[[], Site] | None = None) -> Self:
        """`revised` gives the site by its log, whose rounds an edited folder may not have."""

        def readings_ms(number: int) -> int | None:
            time = (revised() if revised else site).time_of(number)
            return None if time is None else round(time.timestamp() * 1000)

        return cls(round(site.round_seconds * 1000), readings_ms)

    def sight(self, witness: str, sighting: Sighting) -> None:
        self._sightings[sighting.round][witness] = sighting.time_ms
        if len(self._sightings) > KEPT_ROUNDS:
            del self._sightings[min(self._sightings)]

    def date(self, round: int, start_ms: int) -> int | None:
        """The time of a round that was just decided, or None if nobody saw it begin."""
        if (own_ms := self._readings_ms(round)) is not None:
            return own_ms
        if not (seen := sorted(self._sightings.get(round, {}).values())):
            return None
        expected_ms = self._after(max(self.saved or Sighting(0, start_ms), self._decided), round)
        middle = seen[(len(seen) - 1) // 2], seen[len(seen) // 2]
        # Time can have stood still, but not gone back.
        seen_ms = min(middle, key=lambda ms: (ms < expected_ms - AGREEMENT_MS, abs(ms - expected_ms)))
        # By whole seconds, so that whole times stay whole.
        gap_ms = 0 if abs(seen_ms - expected_ms) <= AGREEMENT_MS else (seen_ms - expected_ms) // 1000 * 1000
        self._decided = Sighting(round, expected_ms + gap_ms)
        return self._decided.time_ms

    def infer(self, round: int, before: Sighting | None) -> int | None:
        """The time of a round that has none. None if the log's identity gives it."""
        own_ms = self._readings_ms(round)
        return self._after(before, round) if own_ms is None and before else own_ms

    def _after(self, known: Sighting, round: int) -> int:
        return known.time_ms + (round - known.round) * self.round_ms
