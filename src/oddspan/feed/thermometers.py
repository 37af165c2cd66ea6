"""The temperatures of a gauge that a revision has given a thermometer with lines of its own.

The gauge's earlier lines may be read after that revision, but the thermometer's have been read before it. The
spool has their values under the gauges that the thermometer had then, so one of those lends them.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from oddspan.feed.cells import RoundRecords, Taken
from oddspan.feed.revision_intervals import RevisionIntervals
from oddspan.feed.spool import Layer
from oddspan.readings.times import SECOND_US
from oddspan.site.model import Site


class _Joining(NamedTuple):
    since: int
    """The revision that gave a gauge its thermometer."""
    lender: str
    """The gauge that had then had it longest, which may be the one that it replaces."""
    lender_since: int


class LentTemperatures:
    """Under one history."""

    def __init__(self, cells: RoundRecords, intervals: RevisionIntervals) -> None:
        self._cells, self._intervals = cells, intervals
        self._since, self._lenders, self._lent_since = np.zeros((3, len(cells.columns)), np.int64)
        """By sensor, as in its `_Joining`."""
        site = intervals.sites[-1]
        numbers = {name: number for number, name in enumerate(site.names[: site.sensors])}
        for name, own in _joinings(intervals.sites):
            if name in numbers and own.lender in numbers:
                sensor = numbers[name]
                self._since[sensor], self._lenders[sensor] = own.since, numbers[own.lender]
                self._lent_since[sensor] = own.lender_since

    def lend(self, readings: Taken, now_s: float) -> None:
        """To those that have no temperature in their rounds."""
        cells, revisions = self._cells, self._intervals.revisions
        own = readings.only(self._since[readings.sensors] > 0).valued()
        is_earlier = revisions(own.times - cells.round_us) < self._since[own.sensors]
        own = own.only(is_earlier & (revisions(own.times) >= self._lent_since[own.sensors]))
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


def _joinings(sites: Sequence[Site]) -> Iterator[tuple[str, _Joining]]:
    """For each gauge that has a thermometer under the last revision."""
    known: dict[tuple[str, str], dict[str, _Joining]] = {}
    for number, site in enumerate(sites):
        before, known = known, {}
        for source in site.settings.sources:
            for key, names in source.thermometers.items():
                had = before.get((source.name, key), {})
                since, lender = min(((own.since, name) for name, own in had.items()), default=(0, ""))
                known[source.name, key] = {x: had.get(x, _Joining(number, lender, since)) for x in names}
    return (each for own in known.values() for each in own.items())
