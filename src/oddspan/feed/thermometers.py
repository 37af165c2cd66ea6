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
from oddspan.feed.stored_rounds import Ints
from oddspan.readings.times import SECOND_US
from oddspan.site.model import Site


class _Joining(NamedTuple):
    since: int
    """The revision that gave a gauge its thermometer."""
    lenders: tuple[tuple[str, int], ...]
    """The gauge that had then had it longest, and that one's lenders, each with its own `since`."""


class LentTemperatures:
    """Under one history."""

    def __init__(self, cells: RoundRecords, intervals: RevisionIntervals) -> None:
        self._cells, self._intervals = cells, intervals
        site, joinings = intervals.sites[-1], dict(_joinings(intervals.sites))
        depth = max((len(own.lenders) for own in joinings.values()), default=0)
        self._loans = np.zeros((depth, 3, len(cells.columns)), np.int64)
        """The latest first. By sensor: its lender, and the revisions at which the loan starts and stops."""
        numbers = {name: number for number, name in enumerate(site.names[: site.sensors])}
        for name, (stop, lenders) in joinings.items():
            for loan, (lender, start) in zip(self._loans, lenders, strict=False):
                if name in numbers and lender in numbers:
                    loan[:, numbers[name]] = numbers[lender], start, stop
                stop = start

    def lend(self, readings: Taken, now_s: float) -> None:
        """To those that have no temperature in their rounds."""
        for loan in self._loans:
            self._lend(readings, now_s, loan)

    def _lend(self, readings: Taken, now_s: float, loan: Ints) -> None:
        cells, revisions, (lenders, starts, stops) = self._cells, self._intervals.revisions, loan
        own = readings.only(stops[readings.sensors] > 0).valued()
        is_earlier = revisions(own.times - cells.round_us) < stops[own.sensors]
        own = own.only(is_earlier & (revisions(own.times) >= starts[own.sensors]))
        places = cells.timeline.rounds(own.times)
        for place in np.unique(places).tolist():
            warmths, sensors = (
                cells.load(place).cells[:, Layer.TEMPERATURES],
                np.unique(own.sensors[places == place]),
            )
            lent = warmths[cells.columns[lenders[sensors]]]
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
                first = min(((own.since, name, own.lenders) for name, own in had.items()), default=None)
                lenders = ((first[1], first[0]), *first[2]) if first else ()
                known[source.name, key] = {x: had.get(x, _Joining(number, lenders)) for x in names}
    return (each for own in known.values() for each in own.items())
