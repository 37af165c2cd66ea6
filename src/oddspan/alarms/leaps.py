"""What a leap in the rounds' times does to a shelf, or to works that have begun.

A leap forward counts as time that has passed, as it looks just like a standstill. A step back gives no time
back: the end moves back with it. But a leap that undoes the one before is a wrong clock being set right.
"""

from typing import NamedTuple


class Leap(NamedTuple):
    """A round has the time `to_ms`, where `from_ms` was due."""

    from_ms: int
    to_ms: int
    slack_ms: float
    """Two leaps that differ by no more are of one size."""


class Shift(NamedTuple):
    back_ms: int = 0
    """How far it has been moved from its stated times."""
    ahead_ms: int = 0
    """The last leap forward, until a step back."""

    def after(self, leap: Leap, begun: bool = True) -> "Shift":
        size_ms = abs(leap.to_ms - leap.from_ms)
        if leap.to_ms < leap.from_ms:
            moves = begun and size_ms > self.ahead_ms + leap.slack_ms
            return Shift(self.back_ms + size_ms * moves)
        if self.back_ms and self.back_ms <= size_ms + leap.slack_ms:
            return Shift()
        return Shift(self.back_ms, size_ms)
