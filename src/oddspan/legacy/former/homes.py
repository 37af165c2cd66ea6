"""Homes under the rules of version 3: half-lines, which a return or a revision could do away with."""

import math
from collections.abc import Container, Mapping, Sequence
from statistics import median
from typing import Final, Self

from msgspec import Struct, field

from oddspan.detect.exact import StepOutlier
from oddspan.legacy.homes import Hiding
from oddspan.log.decision import Band
from oddspan.log.values import Value

SLACK: Final = 1.5
LEAP: Final = 2
MOST_HIDERS: Final = 20
"""These stay, whatever becomes of the present rules' constants."""


class FormerHome(Struct):
    low: float
    high: float
    """Its value is back if it lies between these, once `shift` is taken off."""
    listed: StepOutlier
    """As it last was an outlier."""
    since: float
    """The first such round under its present terms."""
    relieved: bool = False
    """Since the last one, sensors have returned whose absence may explain it."""
    was_away: bool = False
    """It has been hidden before, so no return explains it."""
    shift: float = 0
    """How far its neighbours have moved."""
    marked: float | None = None
    """The shift when it was last listed, if its neighbours told it then."""
    fresh: bool = False
    """They have told it in this round."""
    offsets: dict[int, float] = field(default_factory=dict)
    """By neighbour, its value without the shift."""
    unlisted: int = 0
    """The rounds that have since judged it to be no outlier. The rest is about them."""
    away: bool | None = None
    """None until its value is known."""
    hiding: Hiding | None = None
    hiders: dict[int, Value] = field(default_factory=dict)
    """The readings known to lie within the threshold of its own."""
    origin: float | None = None
    """Its value before it leapt, if that was saved. Only the present rules use it."""

    @classmethod
    def of(cls, outlier: StepOutlier, before: int | None, bands: Sequence[Band], threshold: int) -> Self:
        """`before` is its value in the round before it became an outlier."""
        value, gap = outlier.value, outlier.distance
        leap = None if before is None else before - value
        if leap is not None and abs(leap) + LEAP * threshold <= gap:  # It is the others that have left.
            return cls(value - SLACK * threshold, value + SLACK * threshold, outlier, math.inf)
        origin = None
        if leap is not None and abs(leap) >= LEAP * threshold:
            upwards, gap, origin = leap > 0, abs(leap), before
        else:
            upwards = _crowd_side(outlier, bands, threshold) > 0
        reach = gap - max(SLACK * threshold, gap / 4)
        limits = (value + reach, math.inf) if upwards else (-math.inf, value - reach)
        return cls(*limits, outlier, math.inf, origin=origin)

    def shared_with(self, hider: Value) -> "FormerHome":
        """A sensor that has come to hide this one has failed alike, and must come back as far."""
        listed = self.listed._replace(sensor=hider.sensor, value=hider.value)
        return FormerHome(
            self.low + self.shift, self.high + self.shift, listed, 0, unlisted=1, away=True, hiding="hides"
        )

    def see_listed(self, outlier: StepOutlier, round: int) -> None:
        self.listed, self.since, self.relieved = outlier, min(self.since, round), False
        self.was_away |= bool(self.away)
        self.unlisted, self.away, self.hiding, self.hiders = 0, None, None, {}

    def is_explained(self, known: Value | None, threshold: int) -> bool:
        """Whether new terms or returning sensors, and not its own move, are why it is no longer listed."""
        moved = abs(known.value - self.listed.value) if known else 0
        stayed = moved <= max(SLACK * threshold, self.listed.distance / 2)
        return self.since == math.inf or (self.relieved and stayed and not self.was_away)

    def see_company(self, value: int, peers: Mapping[int, Value], threshold: int) -> None:
        """`peers` are the known readings of its channel."""
        # Whatever is now within the threshold of it lies where, when it was last listed, only outliers could.
        stayed = abs(value - self.listed.value) + 2 * threshold <= self.listed.distance
        self.hiding = (self.hiding or "joined") if stayed else "moved"
        near = [each for sensor, each in self.hiders.items() if sensor not in peers]
        near += (each for each in peers.values() if abs(each.value - value) < threshold)
        near.sort(key=lambda each: (abs(each.value - value), each.sensor))
        others = [each for each in near if each.sensor != self.listed.sensor]
        self.hiders = {each.sensor: each for each in others[:MOST_HIDERS]}

    @property
    def failed_alike(self) -> Mapping[int, Value]:
        """Its hiders, unless they are a healthy crowd into which it has moved."""
        return {} if self.hiding == "moved" else self.hiders

    def follow(self, neighbours: Sequence[int], values: Mapping[int, Value], suspect: Container[int]) -> None:
        sound = [each for each in neighbours if each not in suspect and each not in self.failed_alike]
        for each in set(neighbours).difference(sound):
            self.offsets.pop(each, None)
        known = {each: values[each].value for each in sound if each in values}
        if shifts := [value - self.offsets[each] for each, value in known.items() if each in self.offsets]:
            self.shift = median(shifts)
        self.fresh = bool(shifts)
        for each, value in known.items():
            self.offsets.setdefault(each, value - self.shift)

    def take_drift(self) -> float | None:
        """How far its neighbours have moved since the last call, if they were heard both times."""
        before, self.marked = self.marked, self.shift if self.fresh else None
        return None if before is None or self.marked is None else self.marked - before

    def holds(self, value: int) -> bool:
        return self.low <= value - self.shift <= self.high

    def revise(self, scale: float) -> None:
        """Its neighbours may have new zeros. If it stops being an outlier now, the revision explains that."""
        self.low, self.high, self.shift = self.low * scale, self.high * scale, self.shift * scale
        self.origin = self.origin and self.origin * scale
        _, value, distance, _ = self.listed
        self.listed = self.listed._replace(value=round(value * scale), distance=round(distance * scale))
        self.since, self.marked, self.offsets, self.hiders = math.inf, None, {}, {}


def _crowd_side(outlier: StepOutlier, bands: Sequence[Band], threshold: int) -> int:
    """Its k-th nearest reading lies above it (1) or below (-1). In doubt, on the side that has more."""

    def readings(start: float, stop: float) -> int:
        low, high = sorted((start, stop))
        return sum(band.count for band in bands if band.low <= high and low <= band.high)

    def likelihood(side: int) -> tuple[int, int, int]:
        edge = outlier.value + side * outlier.distance
        return readings(edge, edge + side * threshold), readings(edge, side * math.inf), -abs(edge)

    return max((-1, 1), key=likelihood)
