"""When each round's readings were taken, in Unix milliseconds. A time labels a round, and decides nothing.

1. If the readings have times of their own, those count, as the round's revision reads them.
2. In real time, each station and one host note by their own clocks when the round began. The middle one of
   these *sightings* counts, so one wrong clock is outvoted. Of two in the middle, one that continues
   the log evenly counts, or else the one that has kept step with this station's monotonic clock. A gateway
   may know a later end of the log than this station does.
3. A round that nobody saw begin follows the round before it. So does every round at another speed. If there
   are more such rounds than fit before the next that was seen, they share the time that there was.
4. Time goes back only if the clocks say that the log is far ahead. Less is made up for by the next rounds.

Before any round had a time, round 0 is dated by the log's identity. Each time is stored in its round, so it
never changes, and a standstill is a gap between two rounds' times.
"""

import sys
from collections import defaultdict
from collections.abc import Callable
from itertools import pairwise
from typing import Final, NamedTuple, Self

from oddspan.log.record import Count
from oddspan.net.port import Milliseconds
from oddspan.site.model import Site

AGREEMENT_MS: Final = 2000
"""Rounds stay evenly spaced until the clocks disagree with that by more. Less would let delays show."""
SLEW_MS: Final = 10_000
"""Times keep rising unless the log is ahead of the clocks by more than this and a round."""
KEPT_ROUNDS: Final = 16
LATEST: Final = sys.maxsize
LAG_ROUNDS: Final = 2
"""While a pair saves, its last round began no longer ago."""


class Sighting(NamedTuple):
    round: Count
    time_ms: Milliseconds

    @classmethod
    def of(cls, round: int, time_ms: int | None) -> Self | None:
        return None if time_ms is None else cls(round, time_ms)


def readings_ms(site: Site, number: int) -> int | None:
    time = site.time_of(number)
    return None if time is None else round(time.timestamp() * 1000)


def _middle(seen: list[int]) -> tuple[int, int]:
    return seen[(len(seen) - 1) // 2], seen[len(seen) // 2]


class Calendar:
    def __init__(
        self,
        round_ms: int = 30_000,
        readings_ms: Callable[[int, int], int | None] = lambda round, revision: None,
        replayed: bool = False,
    ) -> None:
        """`readings_ms` takes a round and its revision, or LATEST."""
        self.round_ms = round_ms
        self.replayed = replayed
        """Hosts play the same readings whenever they come to a round, and can do so ahead of its time."""
        self._readings_ms = readings_ms
        self._sightings: dict[int, dict[str, int]] = defaultdict(dict)
        self._decided = Sighting(-1, 0)
        self._steady = Sighting(-1, 0)
        """When the latest round began, by this station's monotonic clock."""
        self._lead_ms: int | None = None
        """Of the true time over that clock, when it was last settled."""
        self.saved: Sighting | None = None
        """The last saved round, if that has a time."""
        self.reported: Sighting | None = None
        """The same, as a gateway has it from a leader. Any thread may set it."""
        self.set_back_from: Sighting | None = None
        """A round of the log as it went on, when this station found the clocks behind that."""
        self.errors_ms: dict[str, int] = {}
        """How far ahead each witness's clock is, if the others have outvoted it. Any thread may read it."""

    @classmethod
    def of(cls, site: Site, revised: Callable[[], Site] | None = None) -> Self:
        """`revised` gives the site by its log, whose rounds an edited folder may not have."""
        round_ms = round(site.round_seconds * 1000)
        return cls(round_ms, lambda number, _: readings_ms(revised() if revised else site, number))

    @property
    def clocked(self) -> bool:
        """Otherwise a round's time follows from its number, and cannot show that two clocks gave that."""
        return self._readings_ms(self.saved.round if self.saved else 0, LATEST) is None

    @property
    def renumbers(self) -> bool:
        """Whether two records of a round with different times are of different readings."""
        return not self.replayed and self.clocked

    def sight(self, witness: str, sighting: Sighting) -> None:
        seen = self._sightings[sighting.round]
        if seen.get(witness) != sighting.time_ms:
            self._forget_after(witness, sighting)
            seen[witness] = sighting.time_ms
            if len(self._sightings) > KEPT_ROUNDS:
                del self._sightings[min(self._sightings)]
            self.errors_ms = {each: self._error_ms(each) for each in {*seen, *self.errors_ms}}

    def keep_step(self, steady: Sighting) -> None:
        """Call this often with when the latest round began, by a clock that is never set."""
        self._steady = steady
        if len(seen := self._seen(steady.round)) > 1:
            earlier_ms, later_ms = _middle(seen)
            if later_ms - earlier_ms <= AGREEMENT_MS and not self.disputed(steady.round):
                self._lead_ms = earlier_ms - steady.time_ms

    def forget(self) -> None:
        """All but the log, whose next rounds will be other moments than those that were seen."""
        self._sightings.clear()
        self._decided, self.set_back_from = Sighting(-1, 0), None

    def _forget_after(self, witness: str, sighting: Sighting) -> None:
        """A witness that saw later rounds begin before this one has gone back to other numbers, at a heal."""
        later = [number for number in self._sightings if number > sighting.round]
        if any(self._sightings[number].get(witness, sighting.time_ms) < sighting.time_ms for number in later):
            for number in later:
                del self._sightings[number]
            self._decided = Sighting(-1, 0) if self._decided.round > sighting.round else self._decided

    def _error_ms(self, witness: str) -> int:
        """It must show in each of the last rounds, as a pause makes a right clock late for one."""
        errors_ms = []
        for number in sorted(self._sightings)[-3:]:
            own_ms, seen = self._sightings[number].get(witness), self._seen(number)
            if own_ms is not None and len(seen) > 2:
                errors_ms.append(min((own_ms - ms for ms in _middle(seen)), key=abs))
        error_ms = min(errors_ms, key=abs) if len(errors_ms) > 1 else 0
        return error_ms if abs(error_ms) > AGREEMENT_MS else 0

    def disputed(self, round: int) -> bool:
        """Whether it was seen to begin, but no two clocks agree on when."""
        seen = self._seen(round)
        return bool(seen) and all(later - ms > AGREEMENT_MS for ms, later in pairwise(seen))

    def date(self, round: int, start_ms: int, revision: int = LATEST, heard: bool = False) -> int | None:
        """The time of a round that was just decided, or None if nobody saw it begin.

        One that was `heard` all the same was on the clock of the next that was seen. That dates it, unless
        the rounds before it have no times either.
        """
        if (own_ms := self._readings_ms(round, revision)) is not None:
            return own_ms
        heard &= self.saved is not None or self._decided.round >= 0
        later = (number for number in self._sightings if heard and 0 <= number - round <= KEPT_ROUNDS)
        source = min(later, default=round)
        if not (seen := [self._after(Sighting(source, ms), round) for ms in self._seen(source)]):
            return None
        known = max(self.saved or Sighting(0, start_ms), self._decided)
        expected_ms = self._after(known, round)
        likely_ms = expected_ms if self._lead_ms is None else self._after(self._steady, round) + self._lead_ms
        missed = each if (each := self.reported) and each > (self.saved or Sighting(-1, 0)) else None

        def doubts(ms: int) -> tuple[bool, bool, bool, int]:
            """Time can have stood still, but not gone back. A pause makes both of a station's clocks late."""
            uneven = missed is not None and abs(ms - self._after(missed, round)) > AGREEMENT_MS
            early, late = ms < expected_ms - AGREEMENT_MS, ms > expected_ms + AGREEMENT_MS
            return uneven, early, late, abs(ms - likely_ms)

        seen_ms = min(_middle(seen), key=doubts)
        if round == self._steady.round:
            self._lead_ms = seen_ms - self._steady.time_ms
        # By whole seconds, so that whole times stay whole.
        gap_ms = 0 if abs(seen_ms - expected_ms) <= AGREEMENT_MS else (seen_ms - expected_ms) // 1000 * 1000
        time_ms = expected_ms + gap_ms
        # The clocks vouch only for the round that was seen. A host that ran ahead answers earlier ones too.
        vouched = source if self.replayed else round
        vouched_ms = self._after(Sighting(round, time_ms), vouched)
        far, step_ms = self._far_before(vouched_ms, known), min(1000, self.round_ms // 2)
        if vouched > round:
            step_ms = min(step_ms, max(vouched_ms - known.time_ms, 0) // (vouched - round + 1))
        # A number that skips others may be from a clock that has run ahead, and of a moment just past.
        if known.round < round and time_ms < known.time_ms and (round == known.round + 1 or far):
            self.set_back_from = self.saved
        if known.round < round and not far:
            time_ms = max(time_ms, known.time_ms + self._whole(step_ms))
        self._decided = Sighting(round, time_ms)
        return time_ms

    def next_seen(self, round: int) -> Sighting | None:
        """The earliest that a round after this one may yet be dated, if any was seen to begin."""
        if later := [number for number in self._sightings if number > round]:
            seen = self._seen(min(later))
            return Sighting(min(later), seen[len(seen) // 2] - AGREEMENT_MS)
        return None

    def infer(
        self,
        round: int,
        before: Sighting | None,
        after: Sighting | None = None,
        start_ms: int = 0,
        revision: int = LATEST,
    ) -> int | None:
        """The time of a round that has none, between two that have. None if the log's identity gives it."""
        if (own_ms := self._readings_ms(round, revision)) is not None:
            return own_ms
        even_ms = self._after(before, round) if before else None
        last = before or Sighting(0, start_ms)
        if after is None or self._after(last, after.round - 1) <= after.time_ms:
            return even_ms
        if before is None or self._far_before(after.time_ms, before):
            return self._after(after, round)
        share_ms = max(after.time_ms - before.time_ms, 0) // (after.round - before.round)
        return before.time_ms + self._whole(share_ms * (round - before.round))

    def even_ms(self, round: int) -> int | None:
        """A real gateway's round would have this time but for the clocks, if they were set back."""
        if (before := self.set_back_from) and not (self.renumbers and self.leads_to(self.saved, *before)):
            self.set_back_from = before = None
        return self._after(before, round) if before else None

    def leads_to(self, record: Sighting | None, round: int, even_ms: int | None) -> bool:
        """Whether the record went on evenly from the log that gave a round its `even_ms`.

        It then took its number at the first moment that anyone could. So that round is not older, whatever
        the clocks said of it.
        """
        return record is not None and self._after(record, round) == even_ms

    def outruns(self, last: Sighting, saved: Sighting | None) -> bool:
        """Whether the last pending round is ahead of the last saved one in number, but hardly in time."""
        return self._skips(last, saved) or (
            self.renumbers and saved is not None and last.time_ms < saved.time_ms
        )

    def overtook(self, pending: Sighting) -> bool:
        """Whether a round that is not saved began before the last that is, by more than clocks differ."""
        if (saved := self.saved) is None or not self.renumbers:
            return False
        return pending.time_ms < min(saved.time_ms, self._after(saved, pending.round) - AGREEMENT_MS)

    def skips(self, seen: Sighting) -> bool:
        """Whether a round began just after the log's last, under a later number. Any thread may ask."""
        return self._skips(seen, self.saved)

    def _skips(self, seen: Sighting, saved: Sighting | None) -> bool:
        if saved is None or not self.renumbers:
            return False
        soon = 0 <= seen.time_ms - saved.time_ms <= LAG_ROUNDS * self.round_ms + AGREEMENT_MS
        return soon and self._after(saved, seen.round - 1) > seen.time_ms + AGREEMENT_MS

    def _whole(self, ms: int) -> int:
        return ms if self.round_ms % 1000 else ms // 1000 * 1000

    def _seen(self, round: int) -> list[int]:
        return sorted(self._sightings.get(round, {}).values())

    def _far_before(self, time_ms: int, known: Sighting) -> bool:
        return time_ms < known.time_ms - self.round_ms - SLEW_MS

    def _after(self, known: Sighting, round: int) -> int:
        return known.time_ms + (round - known.round) * self.round_ms
