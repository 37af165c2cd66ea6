"""The sensors that have lately passed a limit, behind others that already lay further beyond it.

A mesh sends the values of only the furthest few. If all those are old, a new exceedance would have no peak.
So the round asks for the newcomers' values, which takes a further pass.
"""

from collections import deque
from collections.abc import Iterator, Sequence
from itertools import islice
from typing import Final

from oddspan.alarms.stretches import is_among, without
from oddspan.detect.limits import USUAL_ROLL, LimitName, StepBreach
from oddspan.log.decision import Ranges, members

ROUNDS_A_PASS: Final = 16
SAVED_PASSES: Final = 32
"""It earns a pass in so many rounds, and saves so many. Under a tight limit, each round has newcomers."""

Breaches = Sequence[Sequence[StepBreach]]
"""By lane."""


class Newcomers:
    def __init__(self) -> None:
        self._past = deque[dict[tuple[int, LimitName], Ranges]]()
        """Who was beyond each lane's limits in the last rounds."""
        self._earned = ROUNDS_A_PASS * SAVED_PASSES

    def hidden(self, breaches: Breaches) -> list[int]:
        """Those whose values this round should save."""
        return sorted({*self._hidden(breaches)}) if self._past and self._earned >= ROUNDS_A_PASS else []

    def note(self, breaches: Breaches, off_rounds: int) -> None:
        """At the end of a round. A sensor is a newcomer for `off_rounds`."""
        if self.hidden(breaches):
            self._earned -= ROUNDS_A_PASS
        self._earned = min(self._earned + 1, ROUNDS_A_PASS * SAVED_PASSES)
        self._past.append({(lane, x.limit): x.sensors for lane, own in enumerate(breaches) for x in own})
        while len(self._past) > off_rounds:
            self._past.popleft()

    def _hidden(self, breaches: Breaches) -> Iterator[int]:
        for lane, own in enumerate(breaches):
            for limit, sensors, furthest in own:
                old = self._past[0].get((lane, limit), [])
                if all(is_among(sensor, old) for sensor, _ in furthest):
                    yield from islice(members(without(sensors, old)), USUAL_ROLL)
