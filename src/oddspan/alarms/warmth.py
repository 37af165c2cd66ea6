"""How far temperature has moved a sensor, as its watched neighbours tell. Everything is in steps.

Neighbours can fail too, and unseen. So one that leaps or is suspect tells nothing until it agrees with the
rest again, and where they disagree only what all of them share counts.
"""

from collections.abc import Container, Mapping, Sequence
from statistics import median
from typing import Final

from msgspec import Struct, field

from oddspan.log.values import Value

LEAP: Final = 2
"""In thresholds. A smaller move between two rounds may be traffic or temperature."""


class Witness(Struct, array_like=True):
    offset: float
    """Its value without the shift."""
    move: float
    """Its last value without the offset."""
    trusted: bool = True


class Warmth(Struct, omit_defaults=True):
    shift: float = 0
    fresh: bool = False
    """The neighbours have told it in this round."""
    stir: float = 0
    """How far most of them have moved since they were last heard, leaps included."""
    marked: float | None = None
    witnesses: dict[int, Witness] = field(default_factory=dict)

    def follow(
        self, neighbours: Sequence[int], values: Mapping[int, Value], suspect: Container[int], threshold: int
    ) -> None:
        heard = {each: values[each].value for each in neighbours if each in values}
        moves, steps = [], []
        for sensor in heard.keys() & self.witnesses.keys():
            witness = self.witnesses[sensor]
            move = heard[sensor] - witness.offset
            steps.append(abs(move - witness.move))
            expected = witness.move if witness.trusted else self.shift
            witness.trusted = sensor not in suspect and abs(move - expected) <= LEAP * threshold
            witness.move = move
            moves += [move] * witness.trusted
        self.fresh, self.stir = bool(moves), median(steps or [0])
        if moves:
            least, most = min(moves), max(moves)
            self.shift = median(moves if most - least <= threshold else (least, self.shift, most))
        for sensor, value in heard.items():
            if sensor not in self.witnesses and sensor not in suspect:
                self.witnesses[sensor] = Witness(value - self.shift, self.shift)

    def take_drift(self) -> float | None:
        """The shift since the last call, if the neighbours told it both times."""
        before, self.marked = self.marked, self.shift if self.fresh else None
        return None if before is None or self.marked is None else self.marked - before

    def revised(self, scale: float, moved: Container[int]) -> "Warmth":
        """`moved` are the sensors whose values the revision has changed."""
        witnesses = {
            sensor: Witness(each.offset * scale, each.move * scale, each.trusted)
            for sensor, each in self.witnesses.items()
            if sensor not in moved
        }
        return Warmth(self.shift * scale, witnesses=witnesses)
