"""What a leap in the rounds' times does to a shelf, or to works that have begun.

A leap forward counts as time that has passed, as it looks just like a standstill. A step back gives no time
back: the end moves back with it. So a clock that was wrong for a while ends them early, but never late.
"""

from typing import NamedTuple


class Leap(NamedTuple):
    """A round has the time `to_ms`, where `from_ms` was due."""

    from_ms: int
    to_ms: int

    @property
    def back_ms(self) -> int:
        return max(self.from_ms - self.to_ms, 0)


class TimeShift(NamedTuple):
    back_ms: int = 0
    """How far it has been moved from its stated times."""

    def after(self, leap: Leap) -> "TimeShift":
        return TimeShift(self.back_ms + leap.back_ms)
