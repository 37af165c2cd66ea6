"""The sensors that have lately passed a limit, behind others that already lay further beyond it.

A mesh sends the values of only the furthest few. If all those are old, a new exceedance would have no peak.
So the round asks for the newcomers' values, which takes a further pass.
"""

from collections import deque
from collections.abc import Iterator, Sequence
from itertools import islice
from typing import Final, NamedTuple

from oddspan.alarms.stretches import common, is_among, union, without
from oddspan.detect.limits import FURTHEST, USUAL_ROLL, LimitName, StepBreach
from oddspan.log.decision import Ranges, count_of, members

ROUNDS_A_PASS: Final = 16
SAVED_PASSES: Final = 32
"""It earns a pass in so many rounds, and saves so many. Under a tight limit, each round has newcomers."""

Breaches = Sequence[Sequence[StepBreach]]
"""By lane."""


class _Passing(NamedTuple):
    """Of one limit in one round."""

    beyond: Ranges
    """A sensor without a reading stays as it was."""
    anew: Ranges


class Newcomers:
    def __init__(self) -> None:
        self._past = deque[dict[tuple[int, LimitName], _Passing]]()
        """Of the last rounds, by lane and limit."""
        self._earned = ROUNDS_A_PASS * SAVED_PASSES

    def hidden(self, breaches: Breaches) -> list[int]:
        """Those whose values this round should save."""
        return sorted({*self._hidden(breaches)}) if self._past and self._earned >= ROUNDS_A_PASS else []

    def note(self, breaches: Breaches, absent: Ranges, off_rounds: int) -> None:
        """At the end of a round. A sensor is a newcomer for `off_rounds`."""
        if self.hidden(breaches):
            self._earned -= ROUNDS_A_PASS
        self._earned = min(self._earned + 1, ROUNDS_A_PASS * SAVED_PASSES)
        now = {(lane, each.limit): each.sensors for lane, own in enumerate(breaches) for each in own}
        last, found = self._past[-1] if self._past else {}, {}
        for key in {*now, *last}:
            sensors = now.get(key, [])
            if beyond := union(sensors, common(last[key].beyond, absent) if key in last else []):
                found[key] = _Passing(beyond, self._anew(key, sensors) if self._past else [])
        self._past.append(found)
        while len(self._past) > off_rounds:
            self._past.popleft()

    def _anew(self, key: tuple[int, LimitName], sensors: Ranges) -> Ranges:
        return without(sensors, union(*(each[key].beyond for each in self._past if key in each)))

    def _hidden(self, breaches: Breaches) -> Iterator[int]:
        for lane, own in enumerate(breaches):
            for limit, sensors, furthest in (each for each in own if count_of(each.sensors) > FURTHEST):
                earlier = (each[lane, limit].anew for each in [*self._past][1:] if (lane, limit) in each)
                new = common(sensors, union(self._anew((lane, limit), sensors), *earlier))
                if not any(is_among(sensor, new) for sensor, _ in furthest):
                    yield from islice(members(new), USUAL_ROLL)
