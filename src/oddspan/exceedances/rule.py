"""The rule that makes exceedances of the readings beyond a channel's limits.

1. A sensor's readings beyond one limit form an *overrun*, as long as each follows the last within a *pause*
   of `off_rounds` rounds. A slow sensor's pause is of as many of its own readings.
2. An overrun also lasts from one round that has it to the next, however long, if no round between them has
   read its sensor.
3. The overruns of a channel's upper limits, or of its lower ones, form one *burst*, as long as each begins
   within a pause of the last to begin. A burst is served as an exceedance.

Only beginnings join, so a member that stays beyond a limit hides no later overload. Overruns and bursts are
unions of spans of time, so the order in which late verdicts arrive, and their repeats, make no difference.

A set of sensors is an integer with a bit for each, as thousands can pass a limit in one round.
"""

import sys
from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise
from typing import Final, NamedTuple, Self

import numpy as np
from msgspec import Struct, structs

from oddspan.api.models import LimitName
from oddspan.log.decision import Ranges

NO_ROUND: Final = sys.maxsize
"""Of a late verdict. It sorts after the round of the same time."""
ALL: Final = -1
"""The set of all sensors."""
WIDE: Final = ("low_low", "high_high")
RECENT_ROUNDS: Final = 4
"""The shortest step between so many is a round's length, as played records can lie hours apart."""
_FEW_RANGES: Final = 32


class Side(NamedTuple):
    """A channel's upper or lower limits. Values in two units cannot be compared, so each has its own."""

    channel: str
    unit: str
    sign: int


class Furthest(NamedTuple):
    """A reading beyond a limit. The furthest sorts first, and then the earliest."""

    inward: float
    """The value times minus its side's sign."""
    time_ms: int
    sensor: int
    revision: int


class Beginning(NamedTuple):
    time_ms: int
    round: int
    revision: int
    pause_ms: int


class Overrun(Struct, frozen=True, array_like=True):
    """That of each of these sensors. A reading up to `until_ms` continues it."""

    side: Side
    limit: LimitName
    sensors: int
    beginning: Beginning
    last_ms: int
    until_ms: int
    peaks: dict[int, Furthest]
    """By sensor, of those whose values a verdict has saved."""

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
            last_ms=max(self.last_ms, other.last_ms),
            until_ms=max(self.until_ms, other.until_ms),
            peaks=self.peaks | peaks,
        )


class Burst(Overrun, frozen=True):
    """An overrun that begins up to `until_ms` joins it. It has its widest limit, and one peak beyond that."""

    @classmethod
    def of(cls, overrun: Overrun) -> "Burst":
        until_ms = overrun.beginning.time_ms + overrun.beginning.pause_ms
        head = overrun.side, overrun.limit, overrun.sensors, overrun.beginning, overrun.last_ms
        return cls(*head, until_ms, _furthest_of(overrun.peaks.values()))

    def joined(self, other: Self) -> Self:
        limit = other.limit if other.limit in WIDE else self.limit
        peaks = (peak for each in (self, other) if each.limit == limit for peak in each.peaks.values())
        return structs.replace(super().joined(other), limit=limit, peaks=_furthest_of(peaks))


class Passing(NamedTuple):
    """What one verdict has beyond one limit, with those of their `values` that it has."""

    channel: str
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
    unread: int
    """The sensors that it does not show to be within their limits or beyond them."""


class OverrunFinder:
    """Takes the rounds in their order, and late verdicts at any time. It gives the overruns of each."""

    def __init__(self, times_ms: Sequence[int] = (), held: Sequence[Overrun] = ()) -> None:
        self.times_ms = list(times_ms)
        """Of the last few rounds."""
        self.held = list(held)
        """The sensors that were beyond a limit in the last round that read them."""

    def take_late(self, verdict: LimitVerdict, pacing: Pacing) -> list[Overrun]:
        return list(_overruns(verdict, pacing, pacing.round_ms))

    def pass_over(self, time_ms: int) -> None:
        """Stands for `take_round` while none is held, if the round has no reading beyond a limit."""
        self.times_ms = [*self.times_ms, time_ms][-RECENT_ROUNDS:]

    def take_round(self, round: LimitVerdict, pacing: Pacing) -> list[Overrun]:
        self.pass_over(round.time_ms)
        step_ms = min((later - earlier for earlier, later in pairwise(self.times_ms)), default=0)
        own = list(_overruns(round, pacing, max(step_ms, pacing.round_ms)))
        bridges = [
            structs.replace(new.only(old.sensors), beginning=new.beginning._replace(time_ms=old.until_ms))
            for old in self.held
            if old.until_ms < round.time_ms
            for new in own
            if (new.side, new.limit) == (old.side, old.limit) and new.sensors & old.sensors
        ]
        unread = round.unread
        for passing in round.passings:
            unread &= ~passing.sensors
        self.held = [*(each.only(unread) for each in self.held if each.sensors & unread), *own]
        return [*own, *bridges]


def bits_of(sensors: Ranges) -> int:
    if len(sensors) <= _FEW_RANGES:
        return sum((1 << stop) - (1 << start) for start, stop in sensors)
    lengths = np.diff(np.ravel(sensors), prepend=0)
    chosen = np.repeat(np.arange(len(lengths)) % 2 == 1, lengths)
    return int.from_bytes(np.packbits(chosen, bitorder="little").tobytes(), "little")


def _overruns(verdict: LimitVerdict, pacing: Pacing, round_ms: int) -> Iterator[Overrun]:
    def pause_ms(due_ms: int) -> int:
        """With half a round for jitter."""
        return pacing.off_rounds * due_ms + due_ms // 2

    time_ms, revision = verdict.time_ms, verdict.revision
    beginning = Beginning(time_ms, verdict.round, revision, pause_ms(round_ms))
    wide = 0
    # A reading is the peak only of the widest limit that it passes, whose overrun may be in a later burst.
    for channel, unit, limit, sensors, values in sorted(verdict.passings, key=lambda p: p.limit not in WIDE):
        side = Side(channel, unit, 1 if limit.startswith("high") else -1)
        peaks = {
            sensor: Furthest(-side.sign * value, time_ms, sensor, revision)
            for sensor, value in values
            if not wide >> sensor & 1
        }
        wide |= sensors * (limit in WIDE)
        for group, due_ms in *pacing.slow, (ALL, round_ms):
            if own := sensors & group:
                until_ms = time_ms + pause_ms(max(due_ms, round_ms))
                yield Overrun(side, limit, ALL, beginning, time_ms, until_ms, peaks).only(own)
                sensors &= ~own


def merged(known: list[Overrun], news: Iterable[Overrun]) -> tuple[list[Overrun], bool]:
    """All are of one limit. Also returns whether the beginning of one of the `known` has moved."""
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


def bursts(parts: Iterable[Burst]) -> list[Burst]:
    """All are of one side."""
    found: list[Burst] = []
    for each in sorted(parts, key=lambda each: each.beginning):
        found.append(found.pop().joined(each) if found and found[-1].meets(each) else each)
    return found


def _runs(overruns: Iterable[Overrun]) -> list[Overrun]:
    """Round after round has the same sensors, and merging each by itself would take most of the time."""
    found: list[Overrun] = []
    for each in overruns:
        goes_on = found and found[-1].sensors == each.sensors and found[-1].meets(each)
        found.append(found.pop().joined(each) if goes_on else each)
    return found


def _pooled(overruns: Iterable[Overrun]) -> list[Overrun]:
    """Sensors whose overruns have the same times share one."""
    alike: dict[tuple[Beginning, int, int], Overrun] = {}
    for each in overruns:
        if each.sensors:
            times = each.beginning, each.last_ms, each.until_ms
            alike[times] = alike[times].joined(each) if times in alike else each
    return list(alike.values())


def _furthest_of(readings: Iterable[Furthest]) -> dict[int, Furthest]:
    return {each.sensor: each for each in sorted(readings)[:1]}
