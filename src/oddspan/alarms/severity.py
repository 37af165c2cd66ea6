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
from typing import Final, NamedTuple, Self

from msgspec import Struct

from oddspan.detect.exact import StepOutlier
from oddspan.site.model import Site

CREEP_ROUNDS: Final = 4
"""The baseline follows the value by a threshold in so many rounds, which is faster than heat moves it."""
LEAST_GROWTH: Final = 4
"""In thresholds. With less, noise at the threshold raises alarms again and again."""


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


class Course(Struct, array_like=True):
    """An outlier since it was last raised, in the steps of its `terms`."""

    terms: Terms
    size: int
    baseline: float
    """Where its value would be if only heat had moved it."""
    seen: int
    """The last round that listed it."""
    value: float
    distance: float
    """These two are of its last certain listing or, unless it is `certain`, of the one that raised it."""
    certain: bool
    worse_rounds: int = 0
    revised: bool = False
    """A revision has come since that listing."""

    @classmethod
    def starting(cls, outlier: StepOutlier, round: int, terms: Terms) -> Self:
        _, value, distance, certain = outlier
        return cls(terms, distance, value, round, value, distance, certain)

    @property
    def severity(self) -> int:
        return max(1, (self.size // self.terms.threshold).bit_length())

    def take(self, outlier: StepOutlier, round: int, site: Site) -> bool:
        """Takes a listing, and returns whether that raises the alarm again."""
        if site.revision != self.terms.revision:
            self._convert(Terms.of(outlier.sensor, site), outlier.value)
        distance = self._trusted_distance(outlier)
        creep = self.terms.threshold * max(round - self.seen, 0) / CREEP_ROUNDS
        self.baseline += min(max(outlier.value - self.baseline, -creep), creep)
        self.seen = round
        growth = int(max(distance - self.size, abs(outlier.value - self.baseline)))
        is_worse = growth >= max(self.size, LEAST_GROWTH * self.terms.threshold)
        self.worse_rounds = self.worse_rounds + 1 if is_worse else 0
        if self.worse_rounds < site.alarms.on_rounds:
            return False
        self.size, self.baseline, self.worse_rounds = self.size + growth, outlier.value, 0
        return True

    def _trusted_distance(self, outlier: StepOutlier) -> float:
        """A certain listing also corrects the size, for missing sensors and for revisions."""
        moved = abs(outlier.value - self.value)
        explained = self.distance + moved
        if not outlier.certain:
            return min(outlier.distance, explained)
        if not self.certain:
            self.size = min(self.size, int(outlier.distance + moved))
        if self.revised:
            self.size += max(0, int(outlier.distance - explained))
        self.value, self.distance, self.certain, self.revised = outlier.value, outlier.distance, True, False
        return outlier.distance

    def _convert(self, new: Terms, value: int) -> None:
        """Between two units the thresholds stand for each other, and moves count from the present `value`.

        So they do after a new `per_kelvin`, as no station knows what that adds.
        """
        old = self.terms
        is_relabelled = math.isclose(old.threshold * old.resolution, new.threshold * new.resolution)
        if new.unit == old.unit or is_relabelled:
            scale, jump = old.resolution / new.resolution, (old.zero - new.zero) / new.resolution
            self.baseline, self.value = self.baseline * scale + jump, self.value * scale + jump
        else:
            scale = new.threshold / old.threshold
            self.baseline = self.value = value
        if new.per_kelvin != old.per_kelvin:
            self.baseline = self.value = value
        self.size, self.distance = round(self.size * scale), self.distance * scale
        self.terms, self.revised = new, True


def absence_severity(sensors: int) -> int:
    return len(str(sensors))
