"""Where the readings behind some summaries may lie: in their occupied cells, and wherever no zone asked."""

from collections.abc import Sequence

import numpy as np

from oddspan.detect import spans
from oddspan.detect.histogram import edges
from oddspan.detect.query import Lane, Scale
from oddspan.detect.spans import Spans
from oddspan.detect.summary import LaneSummary, counts_by_shift


def occupied(lane: Lane, summaries: Sequence[LaneSummary]) -> Spans:
    """Each summary counts at its own scale, however coarse another is."""
    found = [_unasked(lane)]
    for kind in lane.kinds:
        for shift, counts in counts_by_shift([summary.tallies[kind] for summary in summaries]).items():
            found.append(spans.between(*edges(lane.scale(kind, shift), counts.columns()[0])))
    return spans.union(*found)


class CellRegion:
    """Some spans as a lane's cells, so that thousands of summaries can each be held against them."""

    def __init__(self, lane: Lane, where: Spans) -> None:
        self._lane, self._where = lane, where
        self._unasked = bool(spans.touches(_unasked(lane), *where.T).any())
        self._cells: dict[tuple[int, int], tuple[list[int], list[int]]] = {}

    def may_hold(self, summary: LaneSummary) -> bool:
        """Whether any of the summary's readings may lie here."""
        for kind, (counts, shift, _) in summary.tallies.items():
            if (kind, shift) not in self._cells:
                self._cells[kind, shift] = _cells_of(self._lane.scale(kind, shift), self._where)
            if counts.touches(*self._cells[kind, shift]):
                return True
        return self._unasked


def _unasked(lane: Lane) -> Spans:
    return spans.outside(spans.of((zone.low, zone.high) for zone in lane.zones))


def _cells_of(scale: Scale, where: Spans) -> tuple[list[int], list[int]]:
    """The first and the last that each span touches, for those that touch any."""
    zones = np.array([(zone.low, zone.high) for zone in scale.zones])
    first, stop = spans.overlap(zones, *where.T)
    touching = first < stop

    def cells(zone: Spans, value: Spans) -> list[int]:
        low, high = zones[zone].T
        place = (value.clip(low, high) - low) // np.array(scale.widths)[zone]
        return list((np.array(scale.bases)[zone] + place).tolist())

    return cells(first[touching], where[touching, 0]), cells(stop[touching] - 1, where[touching, 1])
