"""A channel's fixed limits, and the readings beyond them.

A lane may carry the limits, and its summary then has an *excess* for each: how many readings lie beyond it,
the furthest few of them, and the sensors of all. While no reading is beyond any limit, that takes one bit.

A link carries at most `roll` of those sensors, and beyond that only the count and the furthest. So a whole
channel beyond a limit floods no relay: its count equals the coverage, which names the sensors already.
Any other large group takes a query with a full roll, which costs a few bits a sensor and no values.
"""

from collections.abc import Iterable, Sequence
from heapq import nsmallest
from itertools import chain
from typing import Final, Literal, NamedTuple, get_args

import numpy as np
from numpy.typing import ArrayLike, NDArray

from oddspan.detect.bits import Reader, Writer
from oddspan.errors import DecodeError

LimitName = Literal["low_low", "low", "high", "high_high"]
LIMIT_NAMES: Final[tuple[LimitName, ...]] = get_args(LimitName)

FURTHEST: Final = 8
"""The readings beyond one limit whose values come. Each costs about 3 bytes on every link above it."""
USUAL_ROLL: Final = 256
"""More spares a larger group its second pass, and makes a whole channel beyond a limit dearer."""
FULL_ROLL: Final = 2**22
"""More than one gateway's sensors."""
_WORD: Final = 2**31


class Limit(NamedTuple):
    name: LimitName
    steps: int
    """The furthest reading that is still within it."""

    @property
    def sign(self) -> int:
        return 1 if self.name in ("high", "high_high") else -1

    def overshoot(self, reading: int) -> int:
        """Above 0 for a reading beyond the limit."""
        return (reading - self.steps) * self.sign


Limits = tuple[Limit, ...]
"""In the order of LIMIT_NAMES."""
Reading = tuple[int, int]
"""A sensor and its value."""
Order = NDArray[np.int64]
"""Each sensor's place in the roster."""


class Excess(NamedTuple):
    """A subtree's readings beyond one limit."""

    readings: int
    furthest: list[Reading]
    """The furthest first, and equal values by rising sensor, as relays do not know the roster's order."""
    sensors: list[int] | None
    """None once a link has had too many to carry."""


class StepBreach(NamedTuple):
    """A round's covered readings beyond one limit."""

    limit: LimitName
    sensors: list[tuple[int, int]]
    """Sorted and disjoint (start, stop) pairs. As in `range`, stop is not included."""
    furthest: list[Reading]


def excess_of(limit: Limit, readings: Iterable[Reading], order: Order | None = None) -> Excess:
    sign = limit.sign
    bound = limit.steps * sign
    beyond = [reading for reading in readings if reading[1] * sign > bound]
    return Excess(len(beyond), _furthest(limit, beyond, order), [sensor for sensor, _ in beyond])


def merge_excesses(limit: Limit, parts: Sequence[Excess]) -> Excess:
    named = all(part.sensors is not None for part in parts)
    return Excess(
        sum(part.readings for part in parts),
        _furthest(limit, list(chain.from_iterable(part.furthest for part in parts))),
        [sensor for part in parts for sensor in part.sensors or ()] if named else None,
    )


def _furthest(limit: Limit, readings: list[Reading], order: Order | None = None) -> list[Reading]:
    sign, place = limit.sign, range(_WORD) if order is None else order
    return nsmallest(FURTHEST, readings, key=lambda reading: (-sign * reading[1], place[reading[0]]))


def breach_of(limit: Limit, excess: Excess, sensors: ArrayLike) -> StepBreach:
    ordered = np.sort(sensors)
    ends = np.flatnonzero(np.diff(ordered) > 1)
    starts, stops = ordered[np.append(0, ends + 1)], ordered[np.append(ends, -1)] + 1
    return StepBreach(limit.name, list(zip(starts.tolist(), stops.tolist(), strict=True)), excess.furthest)


def write_limits(out: Writer, limits: Limits, roll: int) -> None:
    steps = dict(limits)
    for name in LIMIT_NAMES:
        out.flag(name in steps)
        if name in steps:
            out.signed(steps[name], 10)
    out.flag(roll == FULL_ROLL)


def read_limits(source: Reader) -> tuple[Limits, int]:
    limits = tuple(Limit(name, source.signed(10)) for name in LIMIT_NAMES if source.flag())
    if any(abs(limit.steps) > 2 * _WORD for limit in limits):
        raise DecodeError("a query's limit is far beyond 32 bits")
    return limits, FULL_ROLL if source.flag() else USUAL_ROLL


def write_excesses(out: Writer, limits: Limits, excesses: Sequence[Excess], roll: int) -> None:
    out.flag(some := any(excess.readings for excess in excesses))
    if not some:
        return
    for limit, (readings, furthest, sensors) in zip(limits, excesses, strict=True):
        out.number(readings)
        out.numbers([sensor for sensor, _ in furthest])
        out.numbers([limit.overshoot(value) - 1 for _, value in furthest])
        if readings > FURTHEST:
            out.flag(named := sensors is not None and readings <= roll)
            if named:
                out.runs(sorted(sensors or ()), 0)


def read_excesses(source: Reader, limits: Limits) -> tuple[Excess, ...]:
    some = source.flag()
    return tuple(_read_excess(source, limit) if some else Excess(0, [], []) for limit in limits)


def _read_excess(source: Reader, limit: Limit) -> Excess:
    readings = source.number()
    valued = source.numbers(min(readings, FURTHEST))
    values = [limit.steps + limit.sign * (over + 1) for over in source.numbers(len(valued))]
    if readings > FULL_ROLL or not all(-_WORD <= value < _WORD for value in values):
        raise DecodeError("a summary's readings beyond a limit are out of range")
    sensors: list[int] | None = valued
    if readings > FURTHEST:
        sensors = source.runs(0, readings) if source.flag() else None
    if sensors is not None and not len(sensors) == len({*sensors, *valued}) == readings:
        raise DecodeError("a summary's sensors beyond a limit do not match their count")
    if not all(0 <= sensor < _WORD for sensor in chain(valued, sensors or ())):
        raise DecodeError("a summary names a sensor beyond any roster")
    return Excess(readings, list(zip(valued, values, strict=True)), sensors)
