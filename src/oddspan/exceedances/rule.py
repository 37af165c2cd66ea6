"""The rule that makes exceedances of the readings beyond a channel's limits.

1. A sensor's readings beyond one limit form an *overrun*, as long as each follows the last within a *pause*
   of `off_rounds` rounds. A slow sensor's pause is of as many of its own readings.
2. An overrun *continues* its sensor's last one, however long ago that was, if no verdict has read the sensor
   between them. It then has that one's *root*. Otherwise its root is its own beginning.
3. The overruns of a channel's upper limits, or of its lower ones, form one *burst*, as long as each root
   lies within a pause of the last. A burst is served as an exceedance.
4. A sensor has one root for each limit in a burst. A second begins the next burst, with all roots of its
   time. So sensors that keep passing a tight limit in turn cannot join every overload into one.

Only roots join, so a member that stays beyond a limit hides no later overload. Overruns are unions of spans
of time, and roots follow from them and from the times of all readings. So the order in which verdicts
arrive, and their repeats, make no difference.

A set of sensors is an integer with a bit for each, as thousands can pass a limit in one round.
"""

import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import groupby
from typing import Final, NamedTuple, Self

import numpy as np
from msgspec import Struct, structs

from oddspan.api.models import LimitName
from oddspan.log.decision import Ranges
from oddspan.readings.units import unit_of

NO_ROUND: Final = sys.maxsize
"""Of a late verdict. It sorts after the round of the same time."""
ALL: Final = -1
"""The set of all sensors."""
WIDE: Final = ("low_low", "high_high")
RECENT_STEPS: Final = 3
"""The shortest of so many steps between rounds is a round's length, as played records can lie hours apart."""
_FEW_RANGES: Final = 32


class Furthest(NamedTuple):
    """A reading beyond a limit. The furthest sorts first, and then the earliest."""

    inward: float
    """The value times minus its side's sign."""
    time_ms: int
    sensor: int
    revision: int
    channel: str


class Beginning(NamedTuple):
    time_ms: int
    round: int
    revision: int
    pause_ms: int
    channel: str
    lane: int
    """It stands for the channel, whatever a revision calls that."""


class Overrun(Struct, frozen=True, array_like=True):
    """That of each of these sensors. A reading up to `until_ms` continues it."""

    unit: str
    """Values in two units cannot be compared, so each has its own overruns. Its spelling does not count."""
    limit: LimitName
    sensors: int
    beginning: Beginning
    root: Beginning
    last_ms: int
    until_ms: int
    peaks: dict[int, Furthest]
    """By sensor, of those whose values a verdict has saved."""
    channels: frozenset[str]
    """A revision can rename or move them."""

    @property
    def kind(self) -> tuple[str, LimitName]:
        return self.unit, self.limit

    @property
    def side(self) -> tuple[int, str, int]:
        """The overruns of a burst share it."""
        return self.root.lane, self.unit, sign_of(self.limit)

    def only(self, sensors: int) -> Self:
        if (kept := self.sensors & sensors) == self.sensors:
            return self
        peaks = {sensor: peak for sensor, peak in self.peaks.items() if kept >> sensor & 1}
        return structs.replace(self, sensors=kept, peaks=peaks)

    def meets(self, other: Self) -> bool:
        return self.beginning.time_ms <= other.until_ms and other.beginning.time_ms <= self.until_ms

    def joined(self, other: Self) -> Self:
        peaks = {sensor: min(peak, self.peaks.get(sensor, peak)) for sensor, peak in other.peaks.items()}
        return structs.replace(
            self,
            sensors=self.sensors | other.sensors,
            beginning=min(self.beginning, other.beginning),
            root=min(self.root, other.root),
            last_ms=max(self.last_ms, other.last_ms),
            until_ms=max(self.until_ms, other.until_ms),
            peaks=self.peaks | peaks,
            channels=self.channels | other.channels,
        )


class Burst(Struct, frozen=True, array_like=True):
    """An overrun whose root lies up to `until_ms` can join it."""

    side: tuple[int, str, int]
    sensors: int
    beginning: Beginning
    last_ms: int
    until_ms: int
    peak: Furthest | None
    channels: frozenset[str]
    limit: LimitName
    """The widest of its overruns'."""
    limit_ms: tuple[int, int]
    """The first and the last reading beyond that."""

    @classmethod
    def of(cls, each: Overrun) -> Self:
        root, peak = each.root, min(each.peaks.values(), default=None)
        times = root, each.last_ms, root.time_ms + root.pause_ms
        return cls(each.side, each.sensors, *times, peak, each.channels, each.limit, (root[0], each.last_ms))

    def joined(self, other: Self) -> Self:
        limit = other.limit if other.limit in WIDE else self.limit
        times_ms = [time_ms for each in (self, other) if each.limit == limit for time_ms in each.limit_ms]
        return structs.replace(
            self,
            sensors=self.sensors | other.sensors,
            beginning=min(self.beginning, other.beginning),
            last_ms=max(self.last_ms, other.last_ms),
            until_ms=max(self.until_ms, other.until_ms),
            peak=min(filter(None, (self.peak, other.peak)), default=None),
            channels=self.channels | other.channels,
            limit=limit,
            limit_ms=(min(times_ms), max(times_ms)),
        )


class Passing(NamedTuple):
    """What one verdict has beyond one limit, with those of their `values` that it has."""

    channel: str
    lane: int
    unit: str
    limit: LimitName
    sensors: int
    values: list[tuple[int, float]]


class Pacing(NamedTuple):
    """Of a revision."""

    off_rounds: int
    round_ms: int
    slow: list[tuple[int, int]]
    """Sets of sensors, each with the milliseconds between their due readings."""

    @classmethod
    def of(cls, off_rounds: int, round_s: float, interval_s: float, slow: list[tuple[int, int, int]]) -> Self:
        """`slow` is as in a `Revision`."""
        paces = {pace: [(a, b) for a, b, own in slow if own == pace] for pace in {pace for *_, pace in slow}}
        groups = [(bits_of(own), round(1000 * pace * interval_s)) for pace, own in paces.items()]
        return cls(off_rounds, round(1000 * round_s), groups)


class LimitVerdict(NamedTuple):
    """A round or a late verdict, as far as the rule needs it."""

    time_ms: int
    round: int
    revision: int
    passings: list[Passing]
    read: int
    """The sensors that it shows to be within their limits or beyond them."""
    pacing: Pacing
    step_ms: int = 0
    """From `RoundSteps`, for a round."""

    def overruns(self) -> Iterator[Overrun]:
        def pause_ms(due_ms: int) -> int:
            """With half a round for jitter."""
            return self.pacing.off_rounds * due_ms + due_ms // 2

        time_ms, revision, round_ms = self.time_ms, self.revision, max(self.step_ms, self.pacing.round_ms)
        for channel, lane, unit, limit, sensors, values in self.passings:
            first = Beginning(time_ms, self.round, revision, pause_ms(round_ms), channel, lane)
            sign = sign_of(limit)
            peaks = {
                each: Furthest(-sign * value, time_ms, each, revision, channel) for each, value in values
            }
            for group, due_ms in *self.pacing.slow, (ALL, round_ms):
                if own := sensors & group:
                    times = first, first, time_ms, time_ms + pause_ms(max(due_ms, round_ms))
                    yield Overrun(
                        unit_of(unit) or unit, limit, ALL, *times, peaks, frozenset([channel])
                    ).only(own)
                    sensors &= ~own


class RoundSteps(Struct, frozen=True):
    """The time from one tick to the next, in the last few rounds. A feed's ticks count its gaps too."""

    time_ms: int = NO_ROUND
    tick: int = NO_ROUND
    """These two are the last round's."""
    steps_ms: tuple[int, ...] = (0,) * RECENT_STEPS

    def then(self, time_ms: int, tick: int) -> "RoundSteps":
        step_ms = (time_ms - self.time_ms) // (tick - self.tick) if tick > self.tick else 0
        return RoundSteps(time_ms, tick, (*self.steps_ms[1:], step_ms))

    @property
    def shortest_ms(self) -> int:
        return min(self.steps_ms)


def sign_of(limit: LimitName) -> int:
    return 1 if limit.startswith("high") else -1


def bits_of(sensors: Ranges) -> int:
    if len(sensors) <= _FEW_RANGES:
        return sum((1 << stop) - (1 << start) for start, stop in sensors)
    lengths = np.diff(np.ravel(sensors), prepend=0)
    chosen = np.repeat(np.arange(len(lengths)) % 2 == 1, lengths)
    return int.from_bytes(np.packbits(chosen, bitorder="little").tobytes(), "little")


def merged(known: list[Overrun], news: Iterable[Overrun]) -> tuple[list[Overrun], bool]:
    """All are of one kind. Also returns whether the beginning of one of the `known` has moved."""
    overruns, has_moved = known, False
    for new in _runs(news):
        kept, parts, met = [], list[Overrun](), 0
        for old in overruns:
            if not (old.meets(new) and (shared := old.sensors & new.sensors)):
                kept.append(old)
                continue
            kept += [old.only(~shared)] if shared != old.sensors else []
            has_moved |= new.beginning < old.beginning or bool(shared & met)
            if shared & met:  # The new one fills the gap between two overruns of a sensor.
                both = [part.only(shared).joined(old.only(part.sensors)) for part in parts]
                parts = [each for each in (*both, *(part.only(~shared) for part in parts)) if each.sensors]
            if first := shared & ~met:
                parts.append(new.only(first).joined(old.only(first)))
            met |= shared
        overruns = kept + _pooled([*parts, new.only(~met)])
    return overruns, has_moved


def bursts(overruns: Iterable[Overrun]) -> Iterator[Burst]:
    """All are of one side, and come in the order of their roots' times."""
    last: Burst | None = None
    passed = defaultdict[LimitName, int](int)
    for time_ms, group in groupby(overruns, lambda each: each.root.time_ms):
        own = list(group)
        if last and (time_ms > last.until_ms or any(each.sensors & passed[each.limit] for each in own)):
            yield last
            last = None
            passed.clear()
        for each in own:
            last = last.joined(Burst.of(each)) if last else Burst.of(each)
            passed[each.limit] |= each.sensors
    if last:
        yield last


def _runs(overruns: Iterable[Overrun]) -> list[Overrun]:
    """Round after round has the same sensors, and merging each by itself would take most of the time."""
    found: list[Overrun] = []
    for each in sorted(overruns, key=lambda each: each.root.channel):
        goes_on = found and found[-1].sensors == each.sensors and found[-1].meets(each)
        found.append(found.pop().joined(each) if goes_on else each)
    return found


def _pooled(overruns: Iterable[Overrun]) -> list[Overrun]:
    """Sensors whose overruns have the same times share one."""
    alike: dict[tuple[Beginning, Beginning, int, int], Overrun] = {}
    for each in overruns:
        if each.sensors:
            times = each.beginning, each.root, each.last_ms, each.until_ms
            alike[times] = alike[times].joined(each) if times in alike else each
    return list(alike.values())
