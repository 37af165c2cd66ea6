"""A sensor that is listed at `on_rounds` ticks running raises its alarm, though only some of them were late.

Late verdicts and rounds have separate timers, and a backlog may come before or after the rounds that follow
it. So the latest listings of both are kept by name, and the verdict that completes a streak fills its timer.
"""

from typing import Final, Literal

from msgspec import Struct, field

from oddspan.alarms.outliers import ABSENCES_TO_FORGET
from oddspan.alarms.rules import Tracker
from oddspan.alarms.stretches import common, joined, marked, overlay
from oddspan.detect.limits import LimitName
from oddspan.log.decision import Decision, Ranges, members, ranges

_MOST_RANGES: Final = 2048
"""Of all the listings that are kept."""
_Kind = LimitName | Literal["outlier"]
_Counts = list[tuple[int, int, int]]


class VerdictLists(Struct, array_like=True):
    """Of one verdict."""

    late: bool
    sensors: dict[_Kind, Ranges]

    @property
    def size(self) -> int:
        return sum(map(len, self.sensors.values()))


class Streaks(Struct, omit_defaults=True):
    listings: dict[tuple[int, int], VerdictLists] = field(default_factory=dict)
    """By clock and tick, in the order in which they were saved."""
    size: int = 0

    def credit(self, tracker: Tracker, decision: Decision, on_rounds: int, *, late: bool) -> None:
        """Call this before the tracker takes the verdict."""
        own = VerdictLists(late, _listed(decision))
        sides = [self._adjoining(decision, step, on_rounds - 1) for step in (-1, 1)] if own.sensors else []
        if any(each.late != late for side in sides for each in side):
            for kind, sensors in own.sensors.items():
                due = [(a, b) for a, b, length in _lengths(kind, sensors, sides) if length >= on_rounds - 1]
                _prime(tracker, kind, due, ABSENCES_TO_FORGET * (on_rounds - 1))
        self._keep((decision.clock, decision.tick), own)

    def _adjoining(self, decision: Decision, step: int, most: int) -> list[VerdictLists]:
        found: list[VerdictLists] = []
        while len(found) < most and (
            each := self.listings.get((decision.clock, decision.tick + step * (len(found) + 1)))
        ):
            found.append(each)
        return found

    def _keep(self, name: tuple[int, int], own: VerdictLists) -> None:
        if earlier := self.listings.pop(name, None):
            self.size -= earlier.size
        if own.sensors:
            self.listings[name] = own
            self.size += own.size
        while self.size > _MOST_RANGES:
            self.size -= self.listings.pop(next(iter(self.listings))).size


def _listed(decision: Decision) -> dict[_Kind, Ranges]:
    found: dict[_Kind, Ranges] = {}
    if outliers := [each.sensor for channel in decision.channels for each in channel.threshold]:
        found["outlier"] = ranges(outliers)
    for breach in (breach for channel in decision.channels for breach in channel.beyond if breach.sensors):
        found[breach.limit] = ranges((), [*found.get(breach.limit, []), *breach.sensors])
    return found


def _lengths(kind: _Kind, sensors: Ranges, sides: list[list[VerdictLists]]) -> _Counts:
    """At how many other ticks each of the sensors is listed without a break."""
    lengths: _Counts = []
    for side in sides:
        unbroken = sensors
        for each in side:
            unbroken = common(unbroken, each.sensors.get(kind, []))
            cut = overlay(lengths, marked(unbroken, 1))
            lengths = [(start, stop, (old or 0) + (new or 0)) for start, stop, old, new in cut]
    return lengths


def _prime(tracker: Tracker, kind: _Kind, sensors: Ranges, count: int) -> None:
    if kind == "outlier":
        unalarmed = (each for each in members(sensors) if each not in tracker.outliers.cases)
        tracker.outliers.counts.update(dict.fromkeys(unalarmed, count))
    elif sensors:
        cut = overlay(tracker.limits.counts.get(kind, []), marked(sensors, count))
        tracker.limits.counts[kind] = joined((start, stop, new or old) for start, stop, old, new in cut)
