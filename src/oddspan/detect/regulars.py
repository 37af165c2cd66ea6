"""A plan's *regulars*: the sensors that it is likely to name, each with a guess at its reading.

The same sensors lie at the edges of the crowds round after round. Listing them once, in the plan, spares
each round their numbers and most of their values. No relay need remember a round, so no loss can put two
of them out of step.
"""

from typing import Final

import numpy as np

from oddspan.detect import spans
from oddspan.detect.outlook import LEAD_ROUNDS, Outlook
from oddspan.detect.spans import Spans
from oddspan.detect.watch import Watch

MOST_REGULARS: Final = 256
"""In all lanes. They take about 400 bytes of a plan, and an aggregator may hold two plans."""
_LEAST_USE: Final = 0.2
"""An entry costs 13 bits in each plan on every link, and saves 11 in each round on the links that name its
sensor. So the busiest link must name it in this part of the rounds."""


class Regulars:
    def __init__(self, outlook: Outlook, most: int) -> None:
        """From the readings that have come by name, carried on to the middle of a plan's life."""
        self._share, self._most = outlook.history[-1].mesh.share, most
        if self._share <= _LEAST_USE:
            return
        histograms = [scene.finding.histogram for scene in reversed(outlook.history)]
        known = [histogram.named | histogram.watched for histogram in histograms]
        ages = [age + LEAD_ROUNDS / 2 for age in range(len(known))]
        values = (np.fromiter(each.values(), np.int64) for each in known)
        self._values = np.concatenate(list(map(outlook.drift.carried, values, ages)))
        self._sensors, self._whose, seen = np.unique(
            np.concatenate([np.fromiter(each, np.int64) for each in known]),
            return_inverse=True,
            return_counts=True,
        )
        means = (np.bincount(self._whose, self._values) / seen).astype(np.int64)
        errors = np.abs(self._values - means[self._whose])[seen[self._whose] > 1]
        unit = max(1, 2 * int(np.median(errors))) if len(errors) else outlook.bar
        self._guesses = (means + unit // 2) // unit * unit
        self._guesses[np.abs(self._guesses) >= 2**31] = 0
        sought = np.zeros_like(seen)
        for histogram, age in zip(histograms, ages, strict=True):
            then = outlook.drift.carried(means, -age)
            sought += spans.touches(histogram.naming, then, then)
        self._chances = np.maximum(seen, sought) + 1
        """About how many rounds would have shown each one."""

    def within(self, names: Spans) -> Watch:
        """For a lane that names these readings."""
        if self._share <= _LEAST_USE:
            return ()
        hits = np.bincount(self._whose, spans.touches(names, self._values, self._values))
        use = hits / self._chances * self._share
        chosen = np.sort(np.argsort(-use, kind="stable")[: min(self._most, int((use > _LEAST_USE).sum()))])
        return tuple(zip(self._sensors[chosen].tolist(), self._guesses[chosen].tolist(), strict=True))
