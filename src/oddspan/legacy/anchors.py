"""Where a sensor lay among its channel's crowds when its value was first saved. Everything is in steps.

A sensor can move by itself with no round listing it, in one leap or in small steps. That may be damage or a
repair, and no value tells which. So it then has two possible homes, and is back at neither.
"""

from typing import Final

from msgspec import Struct

from oddspan.legacy.outline import Outline
from oddspan.legacy.warmth import LEAP

LOAD_ROUNDS: Final = 3
"""A value that has lasted no longer may be a passing load's."""
_UNTOLD_ROUNDS: Final = 60
"""Crowds that cannot be matched with an anchor's for so long have changed for good."""
_KEPT_ROUNDS: Final = 2880
"""An anchor is kept for so long after its last use. In a large site, all of them would fill the memory."""


class Anchor(Struct, array_like=True):
    value: float
    outline: Outline | None
    """Of the same round. None if a revision has moved the crowds."""
    first: int
    told: int
    """That round, and the last in which the crowds told how far it had moved by itself."""
    lasting: bool = False
    """It was there for longer than a load takes to pass."""
    off: float = 0
    """By how much it had when last saved."""
    left: int | None = None
    """The round since which that has been a leap or more."""
    torn: bool = False
    """It was away without its neighbours for longer than a passing load, or was listed from there."""
    untold: int = 0
    """How many of its values have been saved since `told`."""
    lapsed: bool = False
    """Since `told` it has gone unsaved for long, or been retired, and may have moved by any amount."""

    def place(self, now: Outline, k: int, threshold: int) -> float | None:
        """Moved as its crowd has moved. None if that is not known."""
        then = self.outline
        if then is None or not now.crowds:
            return None
        move = 0 if then == now else then.move(self.value, now, k, threshold)
        return None if move is None else self.value + move

    def see(self, value: int, last: float | None, round: int, now: Outline, k: int, threshold: int) -> None:
        """`last` is its saved value before this one, unless that is old."""
        place = self.place(now, k, threshold)
        if place is not None:
            self.off, self.told = value - place, round
        elif last is not None and abs(value - last) >= LEAP * threshold:
            self.off += value - last
        elif last is None:
            self.lapsed = True
        if abs(self.off) >= LEAP * threshold and self._was_a_load(value - self.off, now, k, threshold):
            self.value, self.off, self.outline, self.first, self.told = value, 0, now, round, round
        elif place is None and now.crowds and (self.outline is None or self.untold >= _UNTOLD_ROUNDS):
            self.value, self.outline, self.told = value - self.off, now, round
            self.torn |= self.lapsed
        self.untold, self.lapsed = (0, False) if self.told == round else (self.untold + 1, self.lapsed)
        if abs(self.off) < LEAP * threshold:
            self.lasting |= round - self.first >= LOAD_ROUNDS
        elif self.left is None:
            self.left = round

    def compare(self, beside: float, round: int, threshold: int) -> None:
        """While it is away, and as it returns. `beside` is how far most neighbours are from their anchors."""
        if self.left is not None and self.told == round and round - self.left >= LOAD_ROUNDS:
            self.torn |= abs(self.off - beside) >= LEAP * threshold
        if abs(self.off) < LEAP * threshold:
            self.left = None

    def gainsays(self, value: int, now: Outline, k: int, threshold: int) -> bool:
        """Whether that value may be damage, whatever the sensor's later values say."""
        place = self.place(now, k, threshold)
        if place is None:
            return self.torn or self.lapsed
        if abs(value - place) < LEAP * threshold:
            return self.torn
        return self.torn or not self._was_a_load(place, now, k, threshold)

    def is_stale(self, round: int) -> bool:
        return self.told < round - _KEPT_ROUNDS and not (self.torn or self.left)

    def scale(self, scale: float) -> None:
        self.value, self.off = self.value * scale, self.off * scale
        self.outline = self.outline and self.outline.scaled(scale)

    def cross(self, before: Outline | None, after: Outline, threshold: int) -> None:
        """A revision may have moved the crowds. It goes on by them only if all are seen to have stayed."""
        seen = before and self.outline and len(self.outline.crowds) <= len(before.crowds) == len(after.crowds)
        if not (before and seen and before.is_in_place(after, threshold)):
            self.outline = None

    def _was_a_load(self, place: float, now: Outline, k: int, threshold: int) -> bool:
        """Whether it did not last, and no crowd lies at its `place` now, though none has gone missing."""
        unseen = not now.crowds or (self.outline is not None and now.missing > self.outline.missing + k)
        return not (self.lasting or unseen) and all(crowd.gap(place) > threshold for crowd in now.crowds)
