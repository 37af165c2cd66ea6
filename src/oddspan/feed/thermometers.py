"""The temperatures of a gauge that a revision has given a thermometer with lines of its own.

The gauge's earlier lines may be read after that revision, but the thermometer's have been read before it. The
spool has their values under the gauges that the thermometer had then, so one of those lends them.
"""

from collections.abc import Iterator, Sequence

import numpy as np

from oddspan.feed.cells import RoundRecords, Taken
from oddspan.feed.revision_intervals import RevisionIntervals
from oddspan.feed.spool import Layer
from oddspan.readings.times import SECOND_US
from oddspan.site.model import Site


class LentTemperatures:
    """Under one history."""

    def __init__(self, cells: RoundRecords, intervals: RevisionIntervals) -> None:
        self._cells, self._intervals = cells, intervals
        self._lenders, self._since = np.zeros((2, len(cells.columns)), np.int64)
        """By sensor: the one that has had its thermometer longest, and the revision that gave it that."""
        for since in _gauges_by_thermometer(intervals.sites):
            lender = min(since, key=since.__getitem__)
            self._lenders[[*since]], self._since[[*since]] = lender, [*since.values()]

    def lend(self, readings: Taken, now_s: float) -> None:
        """To those that have no temperature in their rounds."""
        cells, revisions = self._cells, self._intervals.revisions
        own = readings.only(self._since[readings.sensors] > 0).valued()
        is_earlier = revisions(own.times - cells.round_us) < self._since[own.sensors]
        own = own.only(is_earlier & (revisions(own.times) >= self._since[self._lenders[own.sensors]]))
        places = cells.timeline.rounds(own.times)
        for place in np.unique(places).tolist():
            warmths, sensors = (
                cells.load(place).cells[:, Layer.TEMPERATURES],
                np.unique(own.sensors[places == place]),
            )
            lent = warmths[cells.columns[self._lenders[sensors]]]
            times = cells.time_us(place) + np.rint(np.nan_to_num(lent["offset_s"]) * float(SECOND_US)).astype(
                np.int64
            )
            nothing = np.full(len(lent), np.nan)
            taken = Taken(times, sensors, lent["value"], lent["label"], nothing, nothing)
            is_cold = np.isnan(warmths["offset_s"][cells.columns[sensors]])
            cells.put(Layer.TEMPERATURES, taken.only(is_cold).valued(), now_s, self._intervals)


def _gauges_by_thermometer(sites: Sequence[Site]) -> Iterator[dict[int, int]]:
    """For each that the last revision has: its gauges, each with the revision since which it has had it."""
    since: dict[tuple[str, str], dict[str, int]] = {}
    for number, site in enumerate(sites):
        since = {
            (source.name, key): {x: since.get((source.name, key), {}).get(x, number) for x in names}
            for source in site.settings.sources
            for key, names in source.thermometers.items()
        }
    numbers = {name: number for number, name in enumerate(sites[-1].names[: sites[-1].sensors])}
    for own in since.values():
        if gauges := {numbers[name]: revision for name, revision in own.items() if name in numbers}:
            yield gauges
