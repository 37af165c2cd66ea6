"""The shapes of snapshots and of fetched histories."""

from dataclasses import dataclass, field
from typing import Final, Literal

Reason = Literal[
    "pending",
    "unreached",
    "unheard",
    "no_reading",
    "no_clock",
    "restarted",
    "overwritten",
    "outdated",
    "not_saved",
]
State = Literal["fetching", "waiting", "done"]
WHY: Final[dict[Reason, str]] = {
    "pending": "on the way",
    "unreached": "out of reach for now; added if the sensor is heard while it still holds the reading",
    "unheard": "gone: the sensor did not answer while it still held the reading",
    "no_reading": "never taken: the gauge gave no reading",
    "no_clock": "never taken: the sensor had lost the time",
    "restarted": "gone: the sensor was off or starting then, or has restarted since, which empties its RAM",
    "overwritten": "gone: overwritten before the sensor was asked, or a median that a revision cut short",
    "outdated": "left out: taken under another baseline or channel than the round's revision has",
    "not_saved": "gone: not saved with the round, and this site's sensors keep no history",
}


@dataclass(frozen=True)
class Lack:
    """How many values are lacking for one reason, with that reason in words."""

    reason: Reason
    count: int
    why: str


@dataclass(frozen=True)
class Asked:
    """A request for the readings of `round`, or up to it. An `alarm` has made it, or else an operator."""

    round: int
    time: str
    asked_round: int
    asked: str
    alarm: str | None
    operator: str
    comment: str


@dataclass(frozen=True)
class SnapshotReading:
    """`unreached` says that the round's verdict lacks this sensor. Without a value, `reason` says why."""

    sensor: str
    value: float | None
    channel: str
    unreached: bool
    reason: Reason | None


@dataclass(frozen=True)
class Snapshot(Asked):
    """It is `waiting` once only sensors that are out of reach can add to it, and `done` when none can.

    It has `values` for so many of its `sensors`. So many of those are `recovered`, as the verdict lacks them.
    """

    revision: int
    state: State
    sensors: int
    values: int
    recovered: int
    lacking: list[Lack]
    readings: list[SnapshotReading] = field(default_factory=list)

    @property
    def pending(self) -> int:
        return sum(each.count for each in self.lacking if each.reason == "pending")


@dataclass(frozen=True)
class PastValue:
    """A reading, or the median of the hour whose middle round this is."""

    round: int
    time: str
    revision: int
    channel: str
    value: float


@dataclass(frozen=True)
class FetchedHistory(Asked):
    """It leaves out what an earlier one of the same day has. An hour has `hour_rounds` rounds."""

    sensor: str
    state: State
    hour_rounds: int
    lacking: list[Lack]
    readings: list[PastValue]
    medians: list[PastValue]
