"""The rows that have been read together become records, by the revisions of their own times."""

from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.errors import UserError
from oddspan.feed.ahead import AheadRecords
from oddspan.feed.cells import Taken
from oddspan.feed.layout import Fault, Outlet, Row
from oddspan.feed.notices import Notices
from oddspan.feed.revision_intervals import RevisionIntervals
from oddspan.feed.rosters import LiveRoster
from oddspan.feed.spool import Layer
from oddspan.readings.temperatures import plausible
from oddspan.readings.units import unit_of

Ints = NDArray[np.int64]


class SourcedRecords(NamedTuple):
    layer: int
    taken: Taken
    late_s: float | None
    """Their source's lateness."""


class RowIntake:
    """Under one history. A row is known by its *line*, which counts those that are added."""

    def __init__(self, intervals: RevisionIntervals, roster: LiveRoster, notices: Notices) -> None:
        self._intervals, self._roster, self._notices = intervals, roster, notices
        self._numbers: dict[Outlet, int] = {}
        self._outlets: list[Outlet] = []
        self._last: tuple[object, list[int]] = None, []
        self._fitting: dict[tuple[int, str, int], str] = {}
        """By sensor, label and revision: why that unit is not its channel's, or else nothing."""
        self._changes = intervals.units.changes
        self._clear()

    def _clear(self) -> None:
        self._times, self._counts, self._cells = list[int](), list[int](), list[int]()
        self._values, self._doubts = list[float](), dict[int, str]()

    def add(self, time_us: int, row: Row) -> None:
        if row.outlets is not self._last[0]:
            self._last = row.outlets, [*map(self._number, row.outlets)]
        for index, cause in row.doubts.items():
            self._doubts[len(self._values) + index] = cause
        self._times.append(time_us)
        self._counts.append(len(row.values))
        self._cells += self._last[1]
        self._values += row.values

    def _number(self, outlet: Outlet) -> int:
        if (number := self._numbers.setdefault(outlet, len(self._outlets))) == len(self._outlets):
            self._outlets.append(outlet)
        return number

    def finish(self, ahead: AheadRecords) -> tuple[list[SourcedRecords], list[tuple[int, Fault]]]:
        """With the faults, each after its line. A cell's *kind* is its outlet under its revision."""
        lines = np.repeat(np.arange(len(self._times)), self._counts)
        times, values = np.array(self._times, np.int64), np.array(self._values, np.float64)
        revisions = self._intervals.revisions(times)[lines]
        count = len(self._intervals.sites)
        keys, kinds = np.unique(np.array(self._cells, np.int64) * count + revisions, return_inverse=True)
        outlets = [self._outlets[key] for key in (keys // count).tolist()]
        terms = [
            (self._roster.bearer(each.bearers, revision), each.label, revision)
            for each, revision in zip(outlets, (keys % count).tolist(), strict=True)
        ]
        sensors = np.array([each[0] for each in terms], np.int64)[kinds]
        layers = np.array([each.layer for each in outlets], np.int64)[kinds]
        times, values, doubts = times[lines], np.where(np.isfinite(values), values, np.nan), self._doubts
        faults, kept = list[tuple[int, Fault]](), sensors >= 0
        self._clear()

        def hold(cell: int, cause: str) -> None:
            faults.append((int(lines[cell]), Fault(cause, (outlets[kinds[cell]].column,))))

        for layer in Layer:
            if (own := layers == layer).any():
                unfit = ahead.unfit(
                    layer, self._roster.names, sensors[own], times[own], values[own], lines[own]
                )
                faults += ((line, Fault(cause)) for line, cause in unfit.items())
                kept &= ~np.isin(lines, [*unfit])
        present, firsts = np.unique(kinds[kept], return_index=True)
        self._check_units([terms[n] for n in present[np.argsort(firsts)].tolist() if terms[n][1]])
        causes = [self._fitting.get(each, "") for each in terms]
        for cell in np.flatnonzero(kept & np.array([*map(bool, causes)], bool)[kinds]).tolist():
            hold(cell, causes[kinds[cell]])
            kept[cell] = False
        codes = {label: self._intervals.units.code(label) for label in {each.label for each in outlets}}
        labels = np.array([codes[each.label] for each in outlets], np.uint16)[kinds]
        taken = self._in_range(
            Taken(times, sensors, values, labels, values), kept & (layers == Layer.READINGS)
        )
        for cell, cause in doubts.items():
            # Outside the range, a marker is no reading in any case.
            if kept[cell] and (np.isnan(values[cell]) or not np.isnan(taken.values[cell])):
                hold(cell, cause)
            kept[cell] &= not np.isnan(values[cell])
            taken.values[cell] = taken.blanked[cell] = np.nan
        return [*self._deliveries(taken, kept, outlets, kinds)], faults

    def _in_range(self, taken: Taken, readings: NDArray[np.bool_]) -> Taken:
        values = plausible(taken.values)
        values[readings] = self._intervals.in_range(Taken._make(each[readings] for each in taken))
        return taken._replace(
            values=values, blanked=np.where(readings & np.isnan(values), taken.values, np.nan)
        )

    def _deliveries(
        self, taken: Taken, kept: NDArray[np.bool_], outlets: list[Outlet], kinds: Ints
    ) -> Iterator[SourcedRecords]:
        ways = [(each.layer, each.late_s) for each in outlets]
        for way in sorted({*ways}, key=lambda way: (way[0], way[1] or 0)):
            if (own := kept & np.array([each == way for each in ways])[kinds]).any():
                yield SourcedRecords(way[0], Taken._make(each[own] for each in taken), way[1])

    def _check_units(self, labelled: list[tuple[int, str, int]]) -> None:
        """In the order in which they came, as a channel without a unit of its own takes the first."""
        units, groups = self._intervals.units, defaultdict[tuple[str, int], list[int]](list)
        if self._changes != units.changes:
            self._fitting, self._changes = {}, units.changes
        for sensor, label, revision in labelled:
            if unit_of(label) and (sensor, label, revision) not in self._fitting:
                groups[label, revision].append(sensor)
        for (label, revision), sensors in groups.items():
            if cause := self._objection(sensors, label, revision):
                self._fitting |= {
                    (x, label, revision): self._objection([x], label, revision) for x in sensors
                }
            else:
                self._fitting |= {(x, label, revision): cause for x in sensors}

    def _objection(self, sensors: list[int], label: str, revision: int) -> str:
        try:
            named = [(self._roster.names[sensor], label) for sensor in sensors]
            for notice in self._intervals.units.require(Path(), named, revision):
                self._notices.warn(notice)
        except UserError as error:
            return str(error).removeprefix(f"{Path()}: ")
        return ""
