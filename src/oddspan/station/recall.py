"""Which of a round's new outliers are asked for their earlier readings.

An alarm clears when its sensor is back where it was. A reading from deep in a crowd is in no round's record,
so only the mesh can tell where a sensor that has just leapt came from. Asking costs a pass. So it is not done
in a channel whose one narrow crowd tells the same, nor in one whose outliers keep coming and going.
"""

from collections.abc import Sequence
from typing import Final

import numpy as np

from oddspan.alarms.origins import WIDEST
from oddspan.alarms.warmth import LEAP
from oddspan.detect.cost import Scene
from oddspan.detect.watch import EARLIER
from oddspan.log.decision import Decision, Outlier, Ranges
from oddspan.log.values import sensors_with_values

REST_ROUNDS: Final = 8
"""A channel is asked while its new outliers come in less than one round in so many."""
BURST: Final = 6
"""It may be so many rounds ahead of that, and begins with half."""
MOST_RECALLED: Final = 32


class Recall:
    def __init__(self, lanes: int) -> None:
        self._credits = [BURST / 2] * lanes
        self._last: Decision | None = None

    def wanted(self, number: int, scenes: Sequence[Scene], unreached: Ranges) -> list[int]:
        """For that round, once it is decided."""
        last = self._last
        if not last or last.round != number - 1:
            return []
        fresh = []
        for lane, scene in enumerate(scenes):
            new = self._new(lane, scene)
            if new and self._credits[lane] >= _price(new, scene) and _is_wide(scene):
                # Where more sensors are missing, an outlier that is not certain has most likely not moved.
                fresh += [each.sensor for each in new if each.certain or unreached == last.unreached]
        known = sensors_with_values(last) if fresh else set()
        absent = [*last.unreached, *last.no_reading]
        unknown = (s for s in fresh if s not in known and not any(a <= s < b for a, b in absent))
        return sorted(list(unknown)[:MOST_RECALLED])

    def close(self, decision: Decision, scenes: Sequence[Scene]) -> None:
        for lane, scene in enumerate(scenes):
            spent = _price(self._new(lane, scene), scene)
            self._credits[lane] = min(max(self._credits[lane] - spent, 0) + 1 / REST_ROUNDS, BURST)
        self._last = decision

    def _new(self, lane: int, scene: Scene) -> list[Outlier]:
        before = {each.sensor for each in self._last.channels[lane].threshold} if self._last else set()
        return [each for each in scene.finding.verdict.threshold if each.sensor not in before]


def recalled(scenes: Sequence[Scene]) -> list[tuple[int, int]]:
    watched = (pair for scene in scenes for pair in scene.finding.picture.watched.items())
    return sorted((sensor - EARLIER, value) for sensor, value in watched if sensor >= EARLIER)


def _price(new: list[Outlier], scene: Scene) -> int:
    """One for the round, or one for each that is only just out, as those show a noisy channel."""
    return max(bool(new), sum(each.distance < LEAP * (scene.query.threshold or 1) for each in new))


def _is_wide(scene: Scene) -> bool:
    """Whether the readings that are no outliers make several crowds, or one that is too wide to be a home."""
    picture, threshold = scene.finding.picture, scene.query.threshold or 1
    odd = picture.exact & np.isin(picture.low, [each.value for each in scene.finding.verdict.threshold])
    low, high = (edge[~odd & (picture.count > 0)] for edge in (picture.low, picture.high))
    return bool(
        len(low) and (high[-1] - low[0] > WIDEST * threshold or (low[1:] - high[:-1] >= threshold).any())
    )
