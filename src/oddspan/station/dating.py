"""When a round began, by the clocks of a cluster in real time.

1. Each station and one host note by their own clocks when the round began. The middle one of these
   *sightings* counts, so one wrong clock is outvoted. The host may share a station's machine. So a time that
   is in doubt waits for the other stations, and of three stations the middle one counts, unless it has leapt
   away from two clocks that continue the log evenly.
2. Of two in the middle, one that continues the log evenly counts, or else the one that has kept step with
   this station's steady clock. A gateway may know a later end of the log than this station does.
3. Time goes back only if the clocks say that the log is far ahead. Less is made up for by the next rounds.
4. One round may be seen late by chance, so a small error counts only once several rounds have shown it.
"""

from collections.abc import Iterable
from itertools import pairwise
from typing import Final

from oddspan.log.calendar import (
    Calendar,
    Dated,
    ReadingsTime,
    Sighting,
    Sightings,
    TrueTime,
    on_clock,
    undated,
)
from oddspan.log.decision import Decision
from oddspan.protocol.names import RoundName

AGREEMENT_MS: Final = 2000
"""Rounds stay evenly spaced until the clocks disagree with that by more. Less would let delays show."""
LASTING_ROUNDS: Final = 3
LASTING_MS: Final = -500, 1500
"""A round is seen up to a second after its whole time. So many in a row beyond these are misdated."""
KEPT_ROUNDS: Final = 16
_HOST: Final = "a host"


def _middle(seen: list[int]) -> tuple[int, int]:
    return seen[(len(seen) - 1) // 2], seen[len(seen) // 2]


class ClockCalendar(Calendar):
    """With `replayed`, hosts play the same readings whenever they come to a round, even ahead of its time."""

    def __init__(
        self, round_ms: int = 30_000, readings_ms: ReadingsTime = undated, replayed: bool = False
    ) -> None:
        super().__init__(round_ms, readings_ms)
        self._replayed = replayed
        self._sightings: dict[RoundName, dict[str, int]] = {}
        self._told: Sighting | None = None
        self._decided: Sighting | None = None
        self._steady: Sighting | None = None
        """When the latest round began, by this station's steady clock."""
        self._lead_ms: int | None = None
        """Of the true time over that clock, when it was last settled."""

    def take(self, station: str, sightings: Sightings) -> None:
        name = sightings.name
        own, self._told = Sighting(name, sightings.own_ms), sightings.told or self._told
        # Stations that were paused together are late alike. If they told each other, they would win the vote.
        if sightings.prompt:
            self.own = own
        self.sight(station, own)
        self.sight(_HOST, Sighting(name, sightings.peer_ms))
        if sightings.prompt and sightings.steady_ms is not None:
            self._steady = Sighting(name, sightings.steady_ms)
            self._keep_step()

    def sight(self, witness: str, sighting: Sighting) -> None:
        seen = self._sightings.setdefault(sighting.name, {})
        if seen.get(witness) != sighting.time_ms:
            seen[witness] = sighting.time_ms
            if len(self._sightings) > KEPT_ROUNDS:
                del self._sightings[next(iter(self._sightings))]
            self._keep_step()

    def awaits(self, name: RoundName, latest: Iterable[Sighting | None]) -> bool:
        sightings = (on_clock(name.clock, each) for each in latest)
        # A host's radios take seconds, so a station that has not spoken by now has most likely seen nothing.
        in_doubt = self._disputed(name) if self._replayed else self._in_doubt(name)
        return in_doubt and any(each is None or each.round < name.tick for each in sightings)

    def label(self, decision: Decision) -> tuple[int | None, bool]:
        if (own_ms := super().label(decision)[0]) is not None:
            return own_ms, False
        known_ms = [each.time_ms for each in (self._saved, self._decided) if each]
        time_ms = self.date(decision.name, heard=decision.status != "refused" or bool(decision.withheld))
        set_back = time_ms is not None and any(time_ms < each for each in known_ms)
        return time_ms, self._replayed and not set_back

    def date(self, name: RoundName, heard: bool = False) -> int | None:
        """By the clocks, or None if nobody saw it begin.

        One that was `heard` all the same is dated by the next that was seen on its clock, unless the rounds
        before it have no times either.
        """
        tick, source = name.tick, name
        if heard and (self._saved or self._decided):
            source = next((each for each in self._seen_from(name) if each.tick <= tick + KEPT_ROUNDS), name)
        if not (seen := [self._after(Dated(source.tick, ms), tick) for ms in self._seen(source)]):
            return None
        known = self._known(name)
        expected_ms = self._after(known, tick)
        seen_ms = self._likelier(name, _middle(seen), expected_ms)
        if self._steady and self._steady.name == name:
            self._lead_ms = seen_ms - self._steady.time_ms
        if abs(gap_ms := seen_ms - expected_ms) <= AGREEMENT_MS:
            gap_ms = self._lasting_error_ms(source, known)
        time_ms = expected_ms + gap_ms // 1000 * 1000  # Whole times stay whole.
        # The clocks vouch only for the round that was seen. A host that ran ahead answers earlier ones too.
        vouched = source.tick if self._replayed else tick
        vouched_ms, step_ms = self._after(Dated(tick, time_ms), vouched), min(1000, self.round_ms // 2)
        if vouched > tick:
            step_ms = min(step_ms, max(vouched_ms - known.time_ms, 0) // (vouched - tick + 1))
        if known.round < tick and not self._far_before(vouched_ms, known):
            time_ms = max(time_ms, known.time_ms + self._whole(step_ms))
        self._decided = Sighting(name, time_ms)
        return time_ms

    def next_seen(self, name: RoundName, number: int) -> Dated | None:
        for later in self._seen_from(RoundName(name.clock, name.tick + 1)):
            if seen := self._seen(later):
                return Dated(number + later.tick - name.tick, _middle(seen)[1] - AGREEMENT_MS)
        return None

    def _known(self, name: RoundName) -> Dated:
        """The last dated round of its clock. On a new clock, the latest of any counts as the tick before."""
        dated = [each for each in (self._saved, self._decided) if each]
        if own := [found for each in dated if (found := on_clock(name.clock, each))]:
            return max(own)
        return (
            Dated(name.tick - 1, max(each.time_ms for each in dated)) if dated else Dated(0, self._start_ms)
        )

    def _lasting_error_ms(self, name: RoundName, known: Dated) -> int:
        """The least by which the even spacing has missed all the last rounds, or 0."""
        errors_ms: list[int] = []
        for tick in range(max(name.tick + 1 - LASTING_ROUNDS, 0), name.tick + 1):
            if not (seen := self._seen(RoundName(name.clock, tick))):
                return 0
            errors_ms += (ms - self._after(known, tick) for ms in _middle(seen))
        early_ms, late_ms = LASTING_MS
        is_lasting = errors_ms and (max(errors_ms) < early_ms or min(errors_ms) > late_ms)
        return min(errors_ms, key=abs) if is_lasting else 0

    def _likelier(self, name: RoundName, times_ms: tuple[int, int], expected_ms: int) -> int:
        steady, saved, told = (on_clock(name.clock, each) for each in (self._steady, self._saved, self._told))
        missed = told if told and (saved is None or told > saved) else None
        likely_ms = expected_ms
        if steady and self._lead_ms is not None:
            likely_ms = self._after(steady, name.tick) + self._lead_ms

        # Any time may have passed before a new clock began, so there is no even spacing to continue.
        goes_on = bool(saved or on_clock(name.clock, self._decided))
        for voted_ms in self._voted(name):
            even = goes_on and any(abs(ms - expected_ms) <= AGREEMENT_MS for ms in times_ms)
            if not even or abs(voted_ms - expected_ms) <= 2 * AGREEMENT_MS:
                return voted_ms

        def doubts(ms: int) -> tuple[bool, bool, bool, int]:
            """Time can have stood still, but not gone back. A pause makes both of a station's clocks late."""
            uneven = missed is not None and abs(ms - self._after(missed, name.tick)) > AGREEMENT_MS
            early, late = ms < expected_ms - AGREEMENT_MS, ms > expected_ms + AGREEMENT_MS
            return uneven, early, late and goes_on, abs(ms - likely_ms)

        return min(times_ms, key=doubts)

    def _keep_step(self) -> None:
        if (steady := self._steady) and len(seen := self._seen(steady.name)) > 1:
            earlier_ms, later_ms = _middle(self._voted(steady.name) or seen)
            if later_ms - earlier_ms <= AGREEMENT_MS and not self._disputed(steady.name):
                self._lead_ms = earlier_ms - steady.time_ms
                if self.own and self.own.name == steady.name:
                    outvoted = abs(self.own.time_ms - earlier_ms) > AGREEMENT_MS
                    until_ms = None if outvoted else steady.time_ms + 2 * self.round_ms
                    self.true_time = TrueTime(self._lead_ms, until_ms)

    def _voted(self, name: RoundName) -> list[int]:
        """The middle sighting of three stations, if there are so many."""
        seen = sorted(ms for witness, ms in self._sightings.get(name, {}).items() if witness != _HOST)
        return seen[1:-1]

    def _in_doubt(self, name: RoundName) -> bool:
        """Whether a clock breaks the even spacing, or the clocks differ on this round or the one before."""
        seen, before = self._seen(name), self._seen(RoundName(name.clock, name.tick - 1))
        even = [*seen, self._after(self._known(name), name.tick)]
        return bool(seen) and any(each and max(each) - min(each) > AGREEMENT_MS for each in (even, before))

    def _disputed(self, name: RoundName) -> bool:
        """Whether it was seen to begin, but no two clocks agree on when."""
        seen = self._seen(name)
        return bool(seen) and all(later - ms > AGREEMENT_MS for ms, later in pairwise(seen))

    def _seen(self, name: RoundName) -> list[int]:
        return sorted(self._sightings.get(name, {}).values())

    def _seen_from(self, name: RoundName) -> list[RoundName]:
        return sorted(each for each in list(self._sightings) if each.clock == name.clock and each >= name)
