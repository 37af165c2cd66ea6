"""How bad an alarm is, and when an outlier has become so much worse that its alarm is raised again.

1. An outlier's *size* is the distance that raised it. Its severity is 1 at d, and one more for each doubling.
2. It has grown to its present distance or, if that is more, by its value's move that is too fast for heat.
   A distance that is not certain counts only as far as the sensor's own move explains it.
3. Once it has doubled, and grown by 4 d, in `on_rounds` listings running, it is raised again at that size.
4. What a revision adds to its value or its distance is no growth, and hides none.
5. An alarm that sensors share has severity 1 for up to nine of them, and one more for each power of ten.

The value counts because a failing member can pass other members' readings, and its distance then shrinks.
"""

import math
from bisect import bisect_left
from collections.abc import Callable
from copy import copy
from itertools import pairwise
from typing import Final, NamedTuple, Self

from msgspec import Struct, field

from oddspan.detect.exact import StepOutlier
from oddspan.site.model import Site

CREEP_ROUNDS: Final = 4
"""The baseline follows the value by a threshold in so many rounds, which is faster than heat moves it."""
LEAST_GROWTH: Final = 4
"""In thresholds. With less, noise at the threshold raises alarms again and again."""
_MOST_CELSIUS: Final = 80
TRAIL_DELAYS: Final = 8
"""A trail holds so many times `on_rounds` listings."""


class Terms(NamedTuple):
    """What a sensor's steps mean under one revision."""

    revision: int
    unit: str
    resolution: float
    zero: float
    threshold: int
    per_kelvin: float = 0

    @classmethod
    def of(cls, sensor: int, site: Site) -> Self:
        channel = site.channels[site.channels_of([sensor])[0]]
        _, zero, per_kelvin, resolution = site.gauging([sensor]).ravel().tolist()
        return cls(site.revision, channel.unit, resolution, zero, channel.threshold_steps or 1, per_kelvin)

    def conversion(self, new: "Terms", before: float, after: float) -> tuple[float, float, float]:
        """The scales of a distance and of a value, and the value's jump. It read `before`, and then `after`.

        Between two units the thresholds stand for each other, and only the distance can show growth. No
        station knows what a new `per_kelvin` adds, so it excuses any move that a temperature could give.
        """
        is_relabelled = math.isclose(self.threshold * self.resolution, new.threshold * new.resolution)
        if new.unit != self.unit and not is_relabelled:
            return new.threshold / self.threshold, 0, after
        scale, jump = self.resolution / new.resolution, (self.zero - new.zero) / new.resolution
        reach = abs(new.per_kelvin - self.per_kelvin) * _MOST_CELSIUS / new.resolution
        return scale, scale, jump + min(max(after - (before * scale + jump), -reach), reach)


class Unlisting(NamedTuple):
    """The first value after a listing, from a verdict that did not list its sensor."""

    instant: int
    value: int
    distance: int | None
    revision: int


class Stride(Struct, array_like=True):
    """One listing of an outlier that is in alarm."""

    instant: int
    value: float
    distance: float
    """As far as it is trusted."""
    baseline: float
    """Where its value would be if only heat had moved it."""
    size: int
    is_fixed: bool = True
    """These two do not follow from the stride before it: it raised the alarm, or that one is gone."""
    place: int = 0
    """How many listings came straight before it."""
    listing: StepOutlier | None = None
    time_ms: int | None = None
    revision: int = 0
    """That of its `listing`. All else is in the course's terms."""
    after: Unlisting | None = None
    is_start: bool = False
    """It is fixed only as its spell was due there, and no page has shown it."""

    def follow(self, earlier: "Stride", threshold: int) -> None:
        creep = threshold * (self.instant - earlier.instant) / CREEP_ROUNDS
        self.baseline = earlier.baseline + min(max(self.value - earlier.baseline, -creep), creep)
        self.size = earlier.size

    def fix(self, size: int) -> None:
        self.size, self.baseline, self.is_fixed, self.is_start = size, self.value, True, False

    @property
    def growth(self) -> int:
        return int(max(self.distance - self.size, abs(self.value - self.baseline)))


class Course(Struct, array_like=True):
    """An outlier since it was last raised, in the steps of its `terms`."""

    terms: Terms
    size: int
    baseline: float
    seen: int
    """These three are of its newest listing."""
    value: float
    distance: float
    """These two are of its last certain listing or, unless it is `certain`, of the one that raised it."""
    certain: bool
    worse_rounds: int = 0
    """Only 0.4.0 counted them here."""
    revised: bool = False
    """A revision has come since that listing."""
    trail: list[Stride] = field(default_factory=list)
    """By instant, the listings at each end of a row of them. A late one is judged between its neighbours."""

    @classmethod
    def starting(cls, outlier: StepOutlier, instant: int, terms: Terms) -> Self:
        _, value, distance, certain = outlier
        return cls(terms, distance, value, instant, value, distance, certain)

    def severity(self, size: int = 0) -> int:
        return max(1, (max(size, self.size) // self.terms.threshold).bit_length())

    def take(
        self, outlier: StepOutlier, instant: int, time_ms: int | None, site: Site, is_new: bool = True
    ) -> Stride | None:
        """Takes a listing. If that raises the alarm again, it returns the last of those that are worse."""
        trail, on_rounds = self._trail(), site.alarms.on_rounds
        own = self._in_terms(outlier, site)
        size, distance = self.size, self._trusted_distance(own, site.revision == self.terms.revision)
        for each in trail if self.size != size else ():
            each.size = self.size if each.size == size else each.size
        at = self._place(outlier, site, own.value, distance, instant, time_ms) if is_new else None
        grown = self.grow(instant, on_rounds)
        if at is not None and trail[at].place >= 2 * on_rounds and at > on_rounds:
            self._forget(at - on_rounds)
        elif at is not None and len(trail) > TRAIL_DELAYS * on_rounds:
            far = range(at - on_rounds) if at > 3 * on_rounds else range(at + on_rounds + 1, len(trail) - 1)
            self._forget(min(far, key=lambda index: self._worth(index, on_rounds)))
        return grown

    def recall(self, outlier: StepOutlier, instant: int, time_ms: int | None, site: Site) -> None:
        """Takes a listing that came before the alarm rose."""
        own = self._in_terms(outlier, site)
        distance = own.distance if own.certain else self._doubted(own)
        self._place(outlier, site, own.value, distance, instant, time_ms)

    def relapse(self, outlier: StepOutlier, instant: int, site: Site, is_told: bool) -> None:
        own = self._in_terms(outlier, site)
        self._place(outlier, site, own.value, own.distance, instant, None)
        self.begin_at(instant, is_told)

    def begin_at(self, instant: int, is_told: bool = False) -> None:
        """Growth counts from the listing at that instant. One that is not told can only lower the start."""
        self._follow()
        own = self.last_listed(instant.__eq__)
        if own and (is_told or (own.distance < own.size and not self._is_worse(own))):
            is_start = not is_told and (own.is_start or not own.is_fixed)
            own.fix(int(own.distance))
            own.is_start = is_start
            for later in (each for each in self.trail if each.instant > instant):  # They came before it.
                later.size = min(later.size, max(int(later.distance), own.size))
            self._follow()

    def move_start(self, instant: int, in_spell: Callable[[int], bool]) -> None:
        """Its spell is now due at that instant. Where it was due before, a listing may then be growth."""
        if self.last_listed(instant.__eq__):
            for each in self.trail:
                if each.is_start and each.instant > instant and in_spell(each.instant):
                    each.is_fixed = each.is_start = False
        self.begin_at(instant)

    def rise_anew(self, outlier: StepOutlier, revision: int) -> None:
        """The alarm is as certain as the listing that last raised it."""
        self.certain = outlier.certain
        if revision == self.terms.revision:
            self.value, self.distance, self.revised = outlier.value, outlier.distance, False

    def overrule(self, instant: int) -> None:
        if rest := [each for each in self.trail if each.instant != instant or each.is_fixed]:
            self.trail = rest
        if fixed := self.last_listed(instant.__eq__):
            fixed.listing = None

    def last_listed(self, among: Callable[[int], bool]) -> Stride | None:
        """Of those whose instants are `among`."""
        return next((each for each in reversed(self.trail) if each.listing and among(each.instant)), None)

    def grow(self, instant: int, on_rounds: int) -> Stride | None:
        """Rule 3, from that instant on. If that raises the alarm again, returns the last of its worst row."""
        row, risen = list[Stride](), list[Stride]()
        self._follow()
        for each in self.trail:
            row = [*row, each] if self._is_worse(each) else []
            if len(row) >= on_rounds and each.instant >= instant:
                size = each.size + each.growth
                for worse in row:
                    worse.fix(size)
                self._follow()
                row, risen = [], [*risen, each]
        return max(risen, key=lambda each: each.distance, default=None)

    def _is_worse(self, stride: Stride) -> bool:
        return bool(stride.listing) and stride.growth >= max(stride.size, LEAST_GROWTH * self.terms.threshold)

    def _worth(self, index: int, on_rounds: int) -> tuple[bool, float]:
        """One among more than `on_rounds` that read alike is the least worth keeping."""
        values = [each.value for each in self.trail[max(index - 1, 0) :][: on_rounds + 2]]
        return self._is_worse(self.trail[index]), max(values) - min(values)

    def _follow(self) -> None:
        for earlier, later in pairwise(trail := self._trail()):
            if not later.is_fixed:
                later.follow(earlier, self.terms.threshold)
        self.size, self.baseline, self.seen = trail[-1].size, trail[-1].baseline, trail[-1].instant

    def _trail(self) -> list[Stride]:
        self.trail = self.trail or [Stride(self.seen, self.baseline, self.size, self.baseline, self.size)]
        return self.trail

    def _place(
        self, outlier: StepOutlier, site: Site, value: int, distance: float, instant: int, time_ms: int | None
    ) -> int:
        """Returns its index. One that comes before all others is measured against what the first showed."""
        trail = self._trail()
        at = bisect_left(trail, instant, key=lambda each: each.instant)
        if at == len(trail) or trail[at].instant != instant:
            earlier = trail[max(at - 1, 0)]
            place = earlier.place + 1 if earlier.instant == instant - 1 else 0
            size = earlier.size if at else min(earlier.size, int(earlier.distance))
            trail.insert(at, Stride(instant, value, distance, value, size, False, place))
        own = trail[at]
        own.value, own.distance, own.time_ms = value, distance, time_ms or own.time_ms
        own.listing, own.revision = outlier, site.revision
        return at

    def _forget(self, index: int) -> None:
        """Unless the next then follows as it did, it is fixed. So a late listing can still reach it."""
        gone, own = self.trail.pop(index), self.trail[index]
        (anew := copy(own)).follow(self.trail[max(index - 1, 0)], self.terms.threshold)
        own.is_start |= gone.is_start and not own.is_fixed
        own.is_fixed |= gone.is_fixed or anew != own

    def _doubted(self, outlier: StepOutlier) -> float:
        """Its distance, as far as its own move explains it."""
        return min(outlier.distance, self.distance + abs(outlier.value - self.value))

    def _trusted_distance(self, outlier: StepOutlier, is_current: bool) -> float:
        """A certain listing also corrects the size, for missing sensors and for revisions."""
        if not outlier.certain:
            return self._doubted(outlier)
        if not self.certain:
            self.size = min(self.size, int(outlier.distance + abs(outlier.value - self.value)))
        self.certain = True
        if is_current:
            self.size += int(outlier.distance - self._doubted(outlier)) * self.revised
            self.value, self.distance, self.revised = outlier.value, outlier.distance, False
        return outlier.distance

    def _in_terms(self, outlier: StepOutlier, site: Site) -> StepOutlier:
        """Its terms only go forward, as late verdicts under one revision alternate with newer rounds."""
        if site.revision > self.terms.revision:
            self._convert(Terms.of(outlier.sensor, site), outlier.value)
        if site.revision == self.terms.revision:
            return outlier
        scale, gain, jump = Terms.of(outlier.sensor, site).conversion(self.terms, outlier.value, self.value)
        value, distance = round(outlier.value * gain + jump), round(outlier.distance * scale)
        return outlier._replace(value=value, distance=distance)

    def _convert(self, new: Terms, value: int) -> None:
        scale, gain, jump = self.terms.conversion(new, self.value, value)
        parts: list[Course | Stride] = [self, *self._trail()]
        for each in parts:
            each.baseline, each.value = each.baseline * gain + jump, each.value * gain + jump
            each.size, each.distance = round(each.size * scale), each.distance * scale
        self.terms, self.revised = new, bool(gain)


def absence_severity(sensors: int) -> int:
    return len(str(sensors))
