"""How bad an alarm is, and when an outlier has become so much worse that its alarm is raised again.

An outlier's *size* starts as its distance. It has *grown* by as much as its distance now exceeds that size,
or by as much as its value has moved, whichever is more. The value matters because a failing member can pass
other members' readings, and its distance then shrinks. Temperature moves all values, but slowly, so the value
is measured from a baseline that creeps after it.
"""

from typing import Final, Literal, NamedTuple, Self

from oddspan.log.decision import Outlier

LEAST_GROWTH: Final = 4
"""In thresholds. With less, traffic re-raises alarms that lie just beyond d; with more, damage waits."""
CREEP_ROUNDS: Final = 4
"""The baseline follows the value by one threshold in this many rounds, which must outrun the temperature."""


class Course(NamedTuple):
    """An active outlier since it was last raised, in steps."""

    size: int
    baseline: float
    seen: int
    """The last round in which it was an outlier."""
    worse_rounds: int = 0
    revised: Literal["distance", "value"] | None = None
    """What a revision may have moved since it was last seen. A moved value moves the distance too."""

    @classmethod
    def starting(cls, outlier: Outlier, round: int) -> Self:
        return cls(outlier.distance, outlier.value, round)

    def rebased(self, outlier: Outlier, threshold: int) -> "Course":
        """What a revision has added to its value or distance is no growth, so known damage stays quiet."""
        baseline = outlier.value if self.revised == "value" else self.baseline
        if self.revised is None or abs(outlier.value - baseline) >= LEAST_GROWTH * threshold:
            return self
        return self._replace(size=max(self.size, outlier.distance), baseline=baseline)

    def after(self, outlier: Outlier, round: int, threshold: int, delay: int | None) -> "Course":
        """Its size changes once it has doubled in `delay` rounds running. With None it never does."""
        creep = threshold * (round - self.seen) / CREEP_ROUNDS
        baseline = min(max(outlier.value, self.baseline - creep), self.baseline + creep)
        growth = max(outlier.distance - self.size, int(abs(outlier.value - baseline)))
        if delay is None or growth < max(self.size, LEAST_GROWTH * threshold):
            return Course(self.size, baseline, round)
        if self.worse_rounds + 1 < delay:
            return Course(self.size, baseline, round, self.worse_rounds + 1)
        return Course(self.size + growth, outlier.value, round)


def outlier_severity(size: int, threshold: int) -> int:
    """1 at the threshold, and one more for each doubling."""
    return max(1, (size // threshold).bit_length())


def absence_severity(sensors: int) -> int:
    """1 for up to nine sensors, and one more for each power of ten."""
    return len(str(sensors))
