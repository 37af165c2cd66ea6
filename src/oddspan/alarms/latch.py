"""An alarm that only a person ends.

A reading can stop being listed because it was mended, or because others have failed alike, a load has moved
its crowd, or a revision was mistaken. The rounds cannot tell these apart, so they never end such an alarm.

1. After `off_rounds` in a row without its condition, the alarm can be reset. Unknown rounds change nothing,
   and nor do those that are older than what is known of the sensor.
2. So it can while it is *released*: a revision has left nothing that could show its condition, or a fuller
   verdict has disproved it.
3. It announces that once for each time that it is raised, however often its condition comes back.
4. A new spell of one of its sensors is a *relapse*, which raises it again if an operator has set it aside.
5. It knows where in the log it last changed, so that no action covers what its operator has not seen.

Nothing here knows what the condition is. Each latched kind says that in a `Observation`.
"""

from collections.abc import Callable, Container
from enum import Enum
from typing import Final, NamedTuple

from msgspec import Struct

from oddspan.alarms.chronology import Placement
from oddspan.alarms.events import AlarmId, Rise, StoredEvent
from oddspan.site.model import Site


class Condition(Enum):
    PRESENT = 1
    ABSENT = 2
    UNKNOWN = 3


class Observation(NamedTuple):
    """What one round says of one latched alarm."""

    condition: Condition
    release: str | None = None
    """Rule 2, in words."""
    lasts: bool = False
    """One of its sensors has yet to be seen without the condition for `off_rounds`."""


class LatchNews(NamedTuple):
    """What one verdict does to the alarms of a latched kind."""

    rises: list[Rise]
    relapsed: list[AlarmId]
    """A new spell has begun, whether or not that raises them."""
    unseen: list[AlarmId]
    """They would have risen again, had an operator set them aside."""
    confirmed: list[AlarmId]
    disproved: list[AlarmId]
    findings: dict[AlarmId, Observation]

    @classmethod
    def empty(cls) -> "LatchNews":
        return cls([], [], [], [], [], {})


class OperatorState(NamedTuple):
    """What operators have done with the active alarms, and have been told."""

    acknowledged: Container[str] = ()
    """Their ids. A shelving counts too, even if it is over."""
    shelved: Container[str] = ()
    """Their tags."""
    is_taken: Callable[[str], object] = frozenset[str]().__contains__
    """Says which ids no new alarm may take."""

    def has_set_aside(self, alarm: AlarmId) -> bool:
        return str(alarm) in self.acknowledged or alarm.tag in self.shelved


class LogPlace(NamedTuple):
    """A round or, if it has a `note`, that note after it."""

    round: int
    note: int | None = None

    def is_after(self, event: StoredEvent) -> bool:
        """An event does not say which late verdict made it, so that may be this one."""
        if self.note is not None and event.act is not None:
            return self.note > event.act
        return self.round > event.round


class Seen(NamedTuple):
    """The list on which an operator acted: its round and, if they have said so, its number of notes."""

    round: int | None
    notes: int | None = None

    def misses(self, place: LogPlace) -> bool:
        """Without `notes`, whatever came between its round and the next may have come after it."""
        if place.note is not None and self.notes is not None:
            return place.note >= self.notes
        return self.round is not None and place.round + (place.note is not None) > self.round


UNHEEDED: Final = OperatorState()


class Latch(Struct, array_like=True):
    last_present: int
    """The last round that showed its condition or, with `present_note`, the last before that late verdict."""
    settled: bool = False
    """Rule 1."""
    announced: bool = False
    release: str | None = None
    absent_rounds: int = 0
    present_note: int | None = None
    worsened: LogPlace | None = None
    """Where it last rose again, or would have if it had been set aside."""
    counted: int | None = None
    """The instant of the last of its `absent_rounds`, which several verdicts may share."""
    revision: int | None = None
    """Under which its condition was last shown."""
    gone_with: int | None = None
    """The revision with which that stopped."""
    relapsed: LogPlace | None = None
    """Where it last did, or got a further sensor."""

    @property
    def resettable(self) -> bool:
        return self.settled or self.release is not None

    def take(self, finding: Observation, place: LogPlace, at: Placement, site: Site) -> bool:
        """Returns whether it must now be announced as resettable. A late verdict takes no release back."""
        if not at.late or finding.release or finding.condition is Condition.PRESENT:
            self.release = finding.release
        if finding.condition is Condition.PRESENT:
            (self.last_present, self.present_note), self.absent_rounds, self.settled = place, 0, False
            self.revision, self.gone_with = site.revision, None
        elif finding.condition is Condition.ABSENT and not self.settled:
            if not self.absent_rounds and self.revision not in (None, site.revision):
                self.gone_with = site.revision
            if not at.late or self.counted is None or at.instant > self.counted:
                self.absent_rounds, self.counted = self.absent_rounds + 1, at.instant
            self.settled = self.absent_rounds >= site.alarms.off_rounds and not finding.lasts
        is_news = self.resettable and not self.announced
        self.announced |= is_news
        return is_news

    def why_no_reset(self, seen: Seen) -> str | None:
        if not self.resettable:
            return "is still listed, or has not been unlisted for long enough"
        if seen.misses(LogPlace(self.last_present, self.present_note)):
            return "was listed again after you saw it; look at it once more"
        return None
