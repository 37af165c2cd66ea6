"""Alarms and sensor histories, as a function of the saved rounds alone.

Each round says one of three things about a sensor and a condition: present, absent or unknown. A timer
raises an alarm after `on` rounds of "present" with no "absent" among them, and clears it after `off` rounds
of "absent" with no "present" among them. "Unknown" holds the timer, which is why missing data never clears
an alarm, and why a lossy link cannot keep one from being raised.

An outlier alarm belongs to one sensor. Sensors that go missing and reach the delay in the same round share
one alarm, which clears when the last of them is back.

All state is kept for stretches of sensor numbers, and a healthy sensor has none. A round therefore costs
time in proportion to its lists of ranges, however many sensors they hold.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from enum import Enum
from typing import Final, Literal, NamedTuple, TypeVar

from msgspec import Struct, field

from oddspan.site.load import Site
from oddspan.station.decision import Decision

Kind = Literal["outlier", "unreached", "no_reading"]
RunKind = Literal["threshold", "top", "unreached", "no_reading"]
Range = tuple[int, int]
A = TypeVar("A")
B = TypeVar("B")

GROUP: Final = -1
_END: Final = (2**63, 2**63, None)


class Condition(Enum):
    PRESENT = 1
    ABSENT = 2
    UNKNOWN = 3


class AlarmId(NamedTuple):
    kind: Kind
    sensor: int
    """GROUP unless the kind is "outlier"."""
    raised: int

    def __str__(self) -> str:
        return f"{self.tag}-{self.raised}" if self.kind == "outlier" else self.tag

    @property
    def tag(self) -> str:
        """What a shelf holds: all of a sensor's outlier alarms, or one alarm of another kind."""
        return f"{self.kind}-{self.sensor if self.kind == 'outlier' else self.raised}"


class Timer(NamedTuple):
    alarm: AlarmId | None
    rounds: int
    """Rounds towards raising or, with an alarm, towards clearing."""


class Run(NamedTuple):
    """The sensors from `start` up to `stop` were in one list from round `first` to round `last`."""

    kind: RunKind
    start: int
    stop: int
    first: int
    last: int


class Step(NamedTuple):
    raised: dict[AlarmId, list[Range]]
    cleared: list[AlarmId]
    ended: list[Run]


class Tracker(Struct):
    """Everything that must be remembered between rounds. Its encoding is the snapshot."""

    rounds: int = 0
    """How many rounds it has taken."""
    timers: dict[Kind, list[tuple[int, int, Timer]]] = field(default_factory=dict)
    runs: dict[RunKind, list[tuple[int, int, int]]] = field(default_factory=dict)
    """The stretches that are in each list now, and since which round."""

    def take(self, decision: Decision, site: Site) -> Step:
        assert decision.round == self.rounds
        lists = _lists(decision, site.sensors)
        exact = decision.status in ("complete", "partial")
        unlisted = Condition.ABSENT if exact else Condition.UNKNOWN
        too_few = {index for index, channel in enumerate(decision.channels) if channel.too_few}

        def unflagged(sensor: int) -> Condition:
            return Condition.UNKNOWN if too_few and site.channel_of[sensor] in too_few else unlisted

        step = Step({}, [], [])
        delays = site.alarms
        missing = [*lists["unreached"], *lists["no_reading"]]
        rules: list[tuple[Kind, Sequence[Range], Sequence[Range], Callable[[int], Condition], int]] = [
            ("outlier", lists["threshold"], missing, unflagged, delays.on_rounds),
            ("unreached", lists["unreached"], [], lambda _: unlisted, delays.unreached_rounds),
            (
                "no_reading",
                lists["no_reading"],
                lists["unreached"],
                lambda _: unlisted,
                delays.unreached_rounds,
            ),
        ]
        for kind, present, unknown, otherwise, on in rules:
            before = self.timers.get(kind, [])
            if not before and not present:
                continue
            after = self.timers[kind] = _joined(
                (
                    start,
                    stop,
                    self._advance(kind, start, timer, said or otherwise(start), on, delays.off_rounds),
                )
                for start, stop, timer, said in overlay(before, _evidence(present, unknown))
            )
            active = _members(after)
            step.raised.update(
                (alarm, where) for alarm, where in active.items() if alarm.raised == self.rounds
            )
            step.cleared.extend(alarm for alarm in _members(before) if alarm not in active)
        for run_kind, listed in lists.items():
            step.ended.extend(self._follow(run_kind, listed))
        self.rounds += 1
        return step

    def active(self) -> dict[AlarmId, list[Range]]:
        """Each active alarm, and the sensors that keep it so."""
        return _members(stretch for timers in self.timers.values() for stretch in timers)

    def open_runs(self, sensor: int) -> list[Run]:
        return [
            Run(kind, start, stop, first, self.rounds - 1)
            for kind, stretches in self.runs.items()
            for start, stop, first in stretches
            if start <= sensor < stop
        ]

    def _advance(
        self, kind: Kind, sensor: int, timer: Timer | None, condition: Condition, on: int, off: int
    ) -> Timer | None:
        if condition is Condition.UNKNOWN:
            return timer
        alarm, rounds = timer or (None, 0)
        if condition is Condition.ABSENT:
            return Timer(alarm, rounds + 1) if alarm and rounds + 1 < off else None
        if alarm is None and rounds + 1 < on:
            return Timer(None, rounds + 1)
        return Timer(alarm or AlarmId(kind, sensor if kind == "outlier" else GROUP, self.rounds), 0)

    def _follow(self, kind: RunKind, listed: Sequence[Range]) -> list[Run]:
        ended, going = [], []
        for start, stop, first, now in overlay(self.runs.get(kind, []), [(a, b, True) for a, b in listed]):
            if now:
                going.append((start, stop, self.rounds if first is None else first))
            elif first is not None:
                ended.append(Run(kind, start, stop, first, self.rounds - 1))
        self.runs[kind] = _joined(going)
        return ended


def overlay(
    left: Iterable[tuple[int, int, A]], right: Iterable[tuple[int, int, B]]
) -> Iterator[tuple[int, int, A | None, B | None]]:
    """Cuts two rising lists of disjoint stretches against each other, skipping what neither holds."""
    lefts, rights = iter(left), iter(right)
    a_start, a_stop, a = next(lefts, _END)
    b_start, b_stop, b = next(rights, _END)
    while a is not None or b is not None:
        if a_start < b_start:
            stop = min(a_stop, b_start)
            yield a_start, stop, a, None
            a_start = stop
        elif b_start < a_start:
            stop = min(b_stop, a_start)
            yield b_start, stop, None, b
            b_start = stop
        else:
            stop = min(a_stop, b_stop)
            yield a_start, stop, a, b
            a_start = b_start = stop
        if a is not None and a_start == a_stop:
            a_start, a_stop, a = next(lefts, _END)
        if b is not None and b_start == b_stop:
            b_start, b_stop, b = next(rights, _END)


def _joined(stretches: Iterable[tuple[int, int, A | None]]) -> list[tuple[int, int, A]]:
    joined: list[tuple[int, int, A]] = []
    for start, stop, value in stretches:
        if value is None:
            continue
        if joined and joined[-1][1:] == (start, value):
            start = joined.pop()[0]
        joined.append((start, stop, value))
    return joined


def _members(timers: Iterable[tuple[int, int, Timer]]) -> dict[AlarmId, list[Range]]:
    members: dict[AlarmId, list[Range]] = {}
    for start, stop, alarm in _joined((start, stop, timer.alarm) for start, stop, timer in timers):
        members.setdefault(alarm, []).append((start, stop))
    return members


def _evidence(present: Sequence[Range], unknown: Sequence[Range]) -> list[tuple[int, int, Condition]]:
    evidence = [(start, stop, Condition.PRESENT) for start, stop in present]
    evidence += [(start, stop, Condition.UNKNOWN) for start, stop in unknown]
    return sorted(evidence, key=lambda stretch: stretch[0])


def _lists(decision: Decision, sensors: int) -> dict[RunKind, Sequence[Range]]:
    channels = decision.channels
    return {
        "threshold": sorted((o.sensor, o.sensor + 1) for channel in channels for o in channel.threshold),
        "top": sorted((o.sensor, o.sensor + 1) for channel in channels for o in channel.top),
        "unreached": [(0, sensors)] if decision.status == "refused" else decision.unreached,
        "no_reading": decision.no_reading,
    }
