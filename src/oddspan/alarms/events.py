"""What is recorded of alarms. Each event holds its whole alarm, as that was just after it.

Everything is in sensor numbers and steps. These classes are stored: add fields at the end, with defaults.
"""

from collections.abc import Callable
from typing import Final, Literal, NamedTuple

from msgspec import Struct

from oddspan.alarms.drifts import StoredDrift
from oddspan.api.models import ActionKind, AlarmKind, AlarmState, ChangeKind, UnsavedKind, WorksKind
from oddspan.detect.limits import LimitName
from oddspan.log.decision import Ranges

GROUP: Final = -1
BY_FED_TIME: Final = 2**31 - 1
"""A round that never comes, so a station of 0.5.0 ends such a shelf only by its time."""


class AlarmId(NamedTuple):
    kind: AlarmKind
    sensor: int
    """GROUP for an alarm that sensors share."""
    raised: int
    serial: int = 0
    """Tells it from other alarms that would have the same id."""

    def __str__(self) -> str:
        name = f"{self.kind if self.sensor == GROUP else self.tag}-{self.raised}"
        return f"{name}.{self.serial}" if self.serial else name

    @property
    def tag(self) -> str:
        """What a shelf holds: a sensor's own alarms of one kind, or one shared alarm."""
        return str(self) if self.sensor == GROUP else f"{self.kind}-{self.sensor}"

    def unused(self, is_taken: Callable[[str], object]) -> "AlarmId":
        """This id or, if another alarm has it, the next that none has."""
        name = self
        while is_taken(str(name)):
            name = name._replace(serial=name.serial + 1)
        return name


class StoredReading(NamedTuple):
    """What raised an outlier's alarm. One of an earlier release may lack its distance."""

    sensor: int
    value: int
    distance: int | None
    certain: bool


class StoredSample(NamedTuple):
    """A sensor's value in one round, in the steps of that round's revision."""

    value: int
    round: int
    revision: int
    time_ms: int | None = None
    """That of a late verdict, which has no round of its own."""


class StoredExcursion(NamedTuple):
    """What raised a limit's alarm."""

    channel: str
    sensors: dict[LimitName, Ranges]
    shown: int | None
    """The furthest of its newest sensors, unless the furthest values were all those of other alarms."""
    sample: StoredSample | None


class Rise(NamedTuple):
    """An alarm is raised or, if it is `escalated`, raised again."""

    alarm: AlarmId
    sensors: Ranges
    reading: StoredReading | None
    severity: int
    escalated: bool = False
    revision: int = 0
    """The one whose channel and steps its `reading` has."""
    late: bool = False
    """It comes from verdicts that were too late for a round's number."""
    time_ms: int | None = None
    """That of the late verdict, or of a page whose round the log has not reached."""
    excursion: StoredExcursion | None = None


class TimeShift(NamedTuple):
    back_ms: int = 0
    """How far earlier releases had moved a shelf back with the rounds' times."""


class Shelf(NamedTuple):
    """It ends with the first round or `ClockNote` from `until_ms` on, or else with `until_round`."""

    act: int
    until_round: int
    """`BY_FED_TIME` if it goes by the rounds and the clock of a fed side."""
    until_ms: int | None
    """The first release had none."""
    shift: TimeShift = TimeShift()


class StoredAction(NamedTuple):
    """An act, and the last round before it in the log. Without `time_ms`, it has that round's time."""

    round: int
    time_ms: int | None
    operator: str
    comment: str
    change: Literal[ActionKind, WorksKind] | None
    """None for a pin."""
    shelf: Shelf | None = None


class StoredAlarm(Struct, frozen=True, array_like=True, omit_defaults=True):
    """One episode, at one moment. An act is named by the number of its note."""

    origin: Rise
    severity: int
    latest: StoredSample | None = None
    """An outlier's last known value."""
    before: StoredSample | None = None
    """Its last saved value from before it was listed."""
    uncertain: bool = False
    acknowledged: int | None = None
    """The first act to acknowledge it since it was last raised."""
    cleared: int | None = None
    """The round in or after which it ended."""
    resettable: bool = False
    reason: str | None = None
    shelf: Shelf | None = None
    escalation: tuple[int, Rise] | None = None
    """The round in which it was last raised again, and how."""
    ended_by: int | None = None
    """The revision that ended it."""
    hiders: tuple[int, ...] = ()
    """The sensors that it read like. Only earlier releases named them."""
    replaced: bool = False
    """The first release let the sensor's next alarm take its place, so it awaits no acknowledgement."""
    announced: bool = False
    """It has sent `hidden` since it was last raised."""
    same_as: str | None = None
    """Its id was paged, but turned out to be another name of this alarm."""
    furthest: tuple[int, StoredSample] | None = None
    """The sensor that was furthest beyond a limit at its last raising, if that is not the rise's `shown`."""
    disproved: bool = False
    """A fuller verdict has overruled the listings that last raised it."""
    drifts: tuple[StoredDrift, ...] = ()
    """The furthest first."""
    cleared_ms: int | None = None
    """The time of the fed round that ended it, or of the last before its reset."""

    @property
    def id(self) -> str:
        return str(self.origin.alarm)

    @property
    def tag(self) -> str:
        return self.origin.alarm.tag

    @property
    def last_rise(self) -> Rise:
        """It has all of the alarm's sensors."""
        return self.escalation[1] if self.escalation else self.origin

    @property
    def state(self) -> AlarmState:
        if self.shelf:
            return "shelved"
        if self.cleared is None:
            return "new" if self.acknowledged is None else "standing"
        return "returned" if self.acknowledged is None and not self.replaced else "closed"


class StoredEvent(Struct, frozen=True, array_like=True, omit_defaults=True):
    change: Literal[ChangeKind, UnsavedKind]
    round: int
    """The one that made it, or the last before the act or the late verdict that did."""
    revision: int
    """That round's."""
    alarm: StoredAlarm
    act: int | None = None
    """The `cleared` that follows a reset has that act too, for its time, but is not an action."""
    time_ms: int | None = None
    """That of the fed side or the `ClockNote`, or of the page that it tells of if its round is earlier."""

    @property
    def rise(self) -> Rise:
        """The alarm's first, unless this event raised it again."""
        again = self.alarm.escalation
        return again[1] if again and self.change in ("raised", "unsaved_raised") else self.alarm.origin
