"""How far a channel's crowds have moved between two rounds. Everything is in steps.

Temperature and loads move whole crowds, and keep their order. Damage leaves its crowd behind.
"""

from statistics import median
from typing import Final, NamedTuple, Self

from oddspan.legacy.judged import Judged, ValueRange, without
from oddspan.log.decision import Ranges

FEW: Final = 0.1
"""Up to this share of a channel may be missing without being taken for a crowd."""
_RAGGED: Final = 2
"""In thresholds. By so much noise may widen a channel, as the groups in its tails come and go."""


class Outline(NamedTuple):
    crowds: list[ValueRange]
    missing: int
    """How many of the channel's sensors had no reading."""
    gaps: Ranges
    """Who was missing, if they are enough to be a crowd."""

    @classmethod
    def of(cls, round: Judged, channel: int, crowds: list[ValueRange]) -> Self:
        missing = round.missing_by_channel[channel]
        return cls(crowds, missing, round.missing if missing > FEW * round.size(channel) else [])

    def shifted(self, shift: float) -> "Outline":
        return self._replace(crowds=[ValueRange(low + shift, high + shift) for low, high in self.crowds])

    def scaled(self, scale: float) -> "Outline":
        return self._replace(crowds=[each.scaled(scale) for each in self.crowds])

    def is_in_place(self, other: "Outline", threshold: int) -> bool:
        """Whether the one with fewer crowds has each of them where the other has one."""
        fewer, more = sorted((self.crowds, other.crowds), key=len)
        return bool(fewer) and all(
            any(abs(_move(one, each, 0)) <= threshold for each in more) for one in fewer
        )

    def move(self, place: float, now: "Outline", k: int, threshold: int, guess: float = 0) -> float | None:
        """That of the crowd which lay nearest to `place`: `guess`, unless both its edges say more, or less.

        None if a crowd has come or gone, as one could then pass for another. A ragged end is no such crowd.
        """
        if not self.crowds or not now.crowds:
            return None if self.crowds or now.crowds else guess
        lost, regained = without(now.gaps, self.gaps), without(self.gaps, now.gaps)
        if (lost and regained) or ((lost or regained) and abs(self.missing - now.missing) > k):
            return None
        if len(self.crowds) == len(now.crowds):
            if self._may_have_regrouped(now, k, threshold):
                return None
            was, heir = min(zip(self.crowds, now.crowds, strict=True), key=lambda pair: pair[0].gap(place))
        else:
            was, heir = (ValueRange(each.crowds[0].low, each.crowds[-1].high) for each in (self, now))
            growth = (heir.high - heir.low) - (was.high - was.low)
            if abs(self.missing - now.missing) > k or abs(growth) > _RAGGED * threshold:
                return None
        return _move(was, heir, guess)

    def mean_move(self, now: "Outline") -> float:
        """That of its two ends, if both have gone the same way."""
        if not self.crowds or not now.crowds:
            return 0
        low, high = now.crowds[0].low - self.crowds[0].low, now.crowds[-1].high - self.crowds[-1].high
        return (low + high) / 2 if low * high > 0 else 0

    def _may_have_regrouped(self, now: "Outline", k: int, threshold: int) -> bool:
        """Whether one crowd may have gone and another have come, which leaves as many.

        No move is common to all, and sensors have come or gone, or a crowd has another's width or place.
        """
        pairs, slack = [*zip(self.crowds, now.crowds, strict=True)], _RAGGED * threshold
        moves = [_move(*pair, 0) for pair in pairs]
        others = [
            *zip(self.crowds, now.crowds[1:], strict=False),
            *zip(self.crowds[1:], now.crowds, strict=False),
        ]
        return max(moves) - min(moves) > slack and (
            abs(self.missing - now.missing) > k
            or any(abs((heir.high - heir.low) - (was.high - was.low)) > slack for was, heir in pairs)
            or any(
                max(abs(heir.low - was.low), abs(heir.high - was.high)) <= threshold for was, heir in others
            )
        )


def _move(was: ValueRange, now: ValueRange, guess: float) -> float:
    return median((guess, now.low - was.low, now.high - was.high))
