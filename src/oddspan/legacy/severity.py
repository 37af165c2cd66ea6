"""How bad an alarm is, and when an outlier has become so much worse that its alarm is raised again.

1. An outlier's *size* is the distance that raised it. Its severity is 1 at d, and one more for each doubling.
2. It has grown to its present distance or, if that is more, by its value's move that is not temperature's.
   A distance that missing sensors may have lengthened counts only as far as its own move explains it.
3. Once it has grown to twice its size for `on_rounds` running, that is its size, and it is raised again.
4. What a revision adds to its distance is added to its size, so that is no growth, and hides none.
5. An alarm that sensors share has severity 1 for up to nine of them, and one more for each power of ten.

The value counts because a failing member can pass other members' readings, and its distance then shrinks.
Temperature is what moves its neighbours or, while those are not watched, whatever is slow.
"""

from typing import Final, Literal, NamedTuple, Self

from oddspan.detect.exact import StepOutlier

CREEP_ROUNDS: Final = 4
"""Without neighbours, the baseline follows the value by a threshold in so many rounds: faster than heat."""


class LegacyCourse(NamedTuple):
    """An active outlier since it was last raised, in steps."""

    size: int
    baseline: float
    """Where its value would be if only temperature had moved it."""
    seen: int
    """The last round in which it was an outlier, with this `value` and `distance`."""
    value: float = 0
    distance: float = 0
    worse_rounds: int = 0
    revised: Literal["distance", "value"] | None = None
    """What a revision may have moved since it was last seen. A moved value moves the distance too."""

    @classmethod
    def starting(cls, size: int, outlier: StepOutlier, round: int) -> Self:
        return cls(size, outlier.value, round, outlier.value, outlier.distance)

    def scaled(self, scale: float) -> "LegacyCourse":
        steps = self.baseline * scale, self.seen, self.value * scale, self.distance * scale
        return LegacyCourse(round(self.size * scale), *steps, self.worse_rounds, self.revised)

    def after(
        self,
        outlier: StepOutlier,
        round: int,
        threshold: int,
        delay: int,
        drift: float | None,
        stir: float = 0,
        least: float = 0,
    ) -> tuple["LegacyCourse", bool]:
        """Rules 2 and 3, and whether it is raised again. Growth below `least` does not count.

        `drift` is how far its neighbours have moved since it was last seen, if that is known. If it is not
        because they have leapt by `stir`, the sensor may have leapt with them.
        """
        creep = threshold * (round - self.seen) / CREEP_ROUNDS + stir
        baseline = self.baseline + (
            min(max(outlier.value - self.baseline, -creep), creep) if drift is None else drift
        )
        growth = max(outlier.distance - self.size, int(abs(outlier.value - baseline)))
        worse_rounds = self.worse_rounds + 1 if growth >= max(self.size, least) else 0
        if worse_rounds >= delay:
            return LegacyCourse.starting(self.size + growth, outlier, round), True
        return LegacyCourse(self.size, baseline, round, outlier.value, outlier.distance, worse_rounds), False


def outlier_severity(size: int, threshold: int) -> int:
    return max(1, (size // threshold).bit_length())


def absence_severity(sensors: int) -> int:
    return len(str(sensors))
