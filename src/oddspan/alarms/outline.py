"""How far a channel's crowds have moved between two rounds. Everything is in steps.

Temperature and loads move whole crowds, and keep their order. Damage leaves its crowd behind.
"""

from statistics import median
from typing import Final, NamedTuple, Self

from oddspan.alarms.judged import Judged, Span, without
from oddspan.log.decision import Ranges

FEW: Final = 0.1
"""Up to this share of a channel may be missing without being taken for a crowd."""
_RAGGED: Final = 2
"""In thresholds. By so much noise may widen a channel, as the groups in its tails come and go."""


class Outline(NamedTuple):
    crowds: list[Span]
    missing: int
    """How many of the channel's sensors had no reading."""
    gaps: Ranges
    """Who was missing, if they are enough to be a crowd."""

    @classmethod
    def of(cls, round: Judged, channel: int, crowds: list[Span]) -> Self:
        missing = round.missing_by_channel[channel]
        return cls(crowds, missing, round.missing if missing > FEW * round.size(channel) else [])

    def shifted(self, shift: float) -> "Outline":
        return self._replace(crowds=[Span(low + shift, high + shift) for low, high in self.crowds])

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
            if self._has_changed_ranks(now, threshold):
                return None
            was, heir = min(zip(self.crowds, now.crowds, strict=True), key=lambda pair: pair[0].gap(place))
        else:
            was, heir = (Span(each.crowds[0].low, each.crowds[-1].high) for each in (self, now))
            growth = (heir.high - heir.low) - (was.high - was.low)
            if abs(self.missing - now.missing) > k or abs(growth) > _RAGGED * threshold:
                return None
        return _move(was, heir, guess)

    def _has_changed_ranks(self, now: "Outline", threshold: int) -> bool:
        """Whether a crowd lies where another did, and no common move explains that.

        Then one may have gone at one end, and another have come at the other.
        """
        moves = [_move(*pair, 0) for pair in zip(self.crowds, now.crowds, strict=True)]
        return max(moves) - min(moves) > _RAGGED * threshold and any(
            max(abs(heir.low - was.low), abs(heir.high - was.high)) <= threshold
            for ones, others in ((self.crowds, now.crowds), (now.crowds, self.crowds))
            for was, heir in zip(ones, others[1:], strict=False)
        )


def _move(was: Span, now: Span, guess: float) -> float:
    return median((guess, now.low - was.low, now.high - was.high))
