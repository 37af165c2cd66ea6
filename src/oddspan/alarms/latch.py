"""An alarm that only a person ends.

A reading can stop being listed because it was mended, or because others have failed alike, a load has moved
its crowd, or a revision was mistaken. The rounds cannot tell these apart, so they never end such an alarm.

1. After `off_rounds` in a row without its condition, the alarm can be reset. Unknown rounds change nothing.
2. So it can while it is *released*: a revision has left nothing that could show its condition.
3. It announces that once for each time that it is raised, however often its condition comes back.
4. From then on its sensors can *relapse*, which raises it again if it has been acknowledged.

Nothing here knows what the condition is. Each latched kind says that in a `Observation`.
"""

from collections.abc import Container
from enum import Enum
from typing import Final, NamedTuple

from msgspec import Struct


class Condition(Enum):
    PRESENT = 1
    ABSENT = 2
    UNKNOWN = 3


class Observation(NamedTuple):
    """What one round says of one latched alarm."""

    condition: Condition
    release: str | None = None
    """Rule 2, in words."""


class OperatorState(NamedTuple):
    """What operators have done with the active alarms, and have been told."""

    acknowledged: Container[str] = ()
    """Their ids."""
    shelved: Container[str] = ()
    """Their tags."""
    paged: Container[str] = ()
    """Ids that no new alarm may take."""


UNHEEDED: Final = OperatorState()


class Latch(Struct, array_like=True):
    last_present: int
    """The last round that showed its condition."""
    settled: bool = False
    """Rule 1."""
    announced: bool = False
    release: str | None = None
    absent_rounds: int = 0

    @property
    def resettable(self) -> bool:
        return self.settled or self.release is not None

    def take(self, finding: Observation, round: int, off_rounds: int) -> bool:
        """Returns whether it must now be announced as resettable."""
        self.release = finding.release
        if finding.condition is Condition.PRESENT:
            self.last_present, self.absent_rounds, self.settled = round, 0, False
        elif finding.condition is Condition.ABSENT and not self.settled:
            self.absent_rounds += 1
            self.settled = self.absent_rounds >= off_rounds
        is_news = self.resettable and not self.announced
        self.announced |= is_news
        return is_news

    def why_no_reset(self, seen_round: int | None) -> str | None:
        """For an operator who has seen the alarm as it was after that round."""
        if not self.resettable:
            return "is still listed, or has not been unlisted for long enough"
        if seen_round is not None and self.last_present > seen_round:
            return "was listed again after you saw it; look at it once more"
        return None
