"""How likely each place in a channel's range is to hold an outlier in the coming rounds.

A place's *radius* is the distance to its (k + 1)-th nearest reading. A reading there is an outlier if that
reaches the deciding distance D. A bucket there proves itself crowded if the radius is at most the whole
buckets that fit in D, less half of one. The recent rounds, carried along their drift, give the mean and the
deviation of the square root of that ratio. A place's *safety* is how many deviations it has to spare.
"""

from collections.abc import Sequence
from functools import cached_property
from math import log
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.detect import spans
from oddspan.detect.cost import ChannelState
from oddspan.detect.density import radii_of, sparse
from oddspan.detect.exact import FAR, Ints
from oddspan.detect.query import HIGHEST, LOWEST, NAMES, Lane
from oddspan.detect.spans import Spans

Floats = NDArray[np.float64]

LEAD_ROUNDS: Final = 24
"""How far ahead a plan follows the drift. Further means fewer plans and more bytes in each round."""
ODDS_SLOPE: Final = 1.75
"""Each deviation of safety adds this to the logarithm of the odds against a doubt."""
_RATIOS: Final = 1 / 8, 2
"""Beyond these, a radius is no better or worse for being shorter or longer."""
_LIKENESS: Final = 0.3
"""When a round recurs, it differs by this part of a Poisson count's deviation."""
_PLACES: Final = 6
"""To the deciding distance."""
TREND_ROUNDS: Final = 12
_SLOPE_NOISE: Final = 5
"""Turns the slopes' median deviation into about three standard errors of a speed."""


class Drift:
    """How fast each crowd of readings has been moving, in steps a round."""

    def __init__(self, history: Sequence[ChannelState]) -> None:
        self._edges, self._speeds = np.zeros(1, np.int64), np.zeros(1)
        if len(history) < TREND_ROUNDS:
            return
        crowded = [spans.outside(scene.lonely) for scene in history]
        crowds = spans.union(*crowded)
        crowds = crowds[np.all([spans.touches(each, *crowds.T) for each in crowded], axis=0)]
        if not len(crowds):
            return
        middles = []
        for each in crowded:
            first, stop = spans.overlap(each, *crowds.T)
            middles.append((each[first, 0] + each[stop - 1, 1]) / 2)
        # The median slope of all pairs of rounds, which a passing load does not tilt.
        earlier, later = np.triu_indices(len(history), len(history) // 4)
        track = np.array(middles).T
        slopes = (track[:, later] - track[:, earlier]) / (later - earlier)
        speeds = np.median(slopes, axis=1)
        noise = _SLOPE_NOISE * np.median(np.abs(slopes - speeds[:, None]), axis=1) / len(history) ** 0.5
        speeds[np.abs(speeds) < noise] = 0
        self._edges, self._speeds = crowds.ravel(), speeds.repeat(2)

    def carried(self, values: Ints, rounds: float) -> Ints:
        moved: Ints = values + (np.interp(values, self._edges, self._speeds) * rounds).astype(np.int64)
        return moved.clip(LOWEST, HIGHEST)


def safety_for(odds: float) -> float:
    """At which there is one doubt in so many rounds."""
    return log(odds) / ODDS_SLOPE


class Outlook:
    def __init__(self, history: Sequence[ChannelState], drift: Drift, rounds: int = LEAD_ROUNDS) -> None:
        """For so many `rounds` from now."""
        self.history, self.drift, self._k = history, drift, history[-1].query.k
        self._samples = [
            np.sort(drift.carried(scene.sample, age + rounds * (age % 4) / 3), kind="stable")
            for age, scene in enumerate(reversed(history))
        ]
        self._bars = np.array([[scene.deciding] for scene in reversed(history)])
        self.bar = int(np.median(self._bars))
        """The usual deciding distance."""
        step = max(1, self.bar // _PLACES)
        beside = np.array([1, _PLACES // 2, _PLACES, self._bars.max() // step + 2])
        peopled = np.unique(np.concatenate([_distinct(sample // step) for sample in self._samples]))
        cells = np.unique(peopled[:, None] + np.concatenate([[0], beside, -beside]))
        self._places: Ints = _distinct((cells * step + step // 2).clip(LOWEST, HIGHEST))
        borders = (self._places[1:] + self._places[:-1]) // 2
        self._lows, self._highs = np.append(LOWEST, borders + 1), np.append(borders, HIGHEST)
        self._peopled = np.isin(self._places // step, peopled)
        self._radii = np.array([radii_of(sample, self._k, self._places) for sample in self._samples])

    def reach(self, safety: float) -> Spans:
        """Where the k-th neighbours may lie of the outliers in places that have less."""
        lacking = self._exact_safety < safety
        reach = (self._radii[:, lacking].max(axis=0) * 3 // 2).clip(self._bars.min(), self.bar)
        return spans.between(self._lows[lacking] - reach, self._highs[lacking] + reach)

    def unsafe(self, safety: float, width: int = 1) -> Spans:
        """Where buckets of this width have less."""
        lacking = (self._safety(width) if width > 1 else self._exact_safety) < safety
        return spans.between(self._lows[lacking], self._highs[lacking])

    def exposed(self, readings: int) -> Spans:
        """All but the insides of crowds, which so many readings shield from every outlier."""
        return spans.grown(
            spans.union(*(sparse(each, readings, self.bar) for each in self._samples)), self.bar
        )

    def risk(self, lane: Lane) -> float:
        """The chance that a lane which leaves no gap leaves a doubt."""
        lows, _, kinds, widths = np.array(lane.zones).T
        places, half = self._places, self.bar // 2
        zone, below, above = (np.searchsorted(lows[1:], places + step, "right") for step in (0, -half, half))
        width = widths[zone]
        middles = places - (places - lows[zone]) % width + width // 2
        safety = self._safety(width)[np.searchsorted(self._lows[1:], middles, "right")]
        # Readings beside a wide bucket must find their neighbours on their own side.
        beside = np.maximum(widths[below], widths[above]) > np.maximum(width, half)
        safety = np.where(beside, self._safety(int(self._bars.min())), safety)
        safety[(kinds[zone] == NAMES) | ~self._peopled] = np.inf
        vague = spans.without(spans.of(each[:2] for each in lane.zones if each.width > 1), self._shielded)
        near = spans.touches(vague, self._places - self.bar, self._places + self.bar)
        safety = np.where(near, np.minimum(safety, self._exact_safety), safety)
        # Places that lie side by side fail together, so each peak counts once.
        return float(-np.expm1(-np.diff(_chance(safety), prepend=0).clip(0).sum()))

    @cached_property
    def _shielded(self) -> Spans:
        return spans.outside(self.exposed(2 * (self._k + 1)))

    @cached_property
    def _exact_safety(self) -> Floats:
        return self._safety(1)

    def _safety(self, widths: Ints | int) -> Floats:
        enough = (self._bars // widths * widths - widths / 2).clip(1 / FAR)
        ratios = np.sqrt((self._radii / enough).clip(*_RATIOS), dtype=np.float32)
        rounds, mean, noise = len(ratios), ratios.mean(axis=0), 0.5 / (self._k + 1) ** 0.5
        # Few rounds show little of the noise, so that of a Poisson count stands for one more.
        variance = ratios.var(axis=0) + (noise * mean) ** 2 / rounds
        usual = (1 - mean) / np.sqrt(variance * (1 + 1 / rounds))
        # What happens now and then, such as a convoy, lies further out than its deviation says.
        recurring = _chance((1 - ratios) / (_LIKENESS * noise)).mean(axis=0)
        safety: Floats = np.minimum(usual, -np.log(recurring) / ODDS_SLOPE)
        return safety


def _chance(safety: Floats) -> Floats:
    chance: Floats = 1 / (1 + np.exp(ODDS_SLOPE * safety.clip(-20, 20)))
    return chance


def _distinct(ordered: Ints) -> Ints:
    return ordered[np.flatnonzero(np.diff(ordered, prepend=ordered[:1] - 1))]
