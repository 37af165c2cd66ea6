"""The rows that have been read together become records, by the revisions of their own times."""

from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.errors import UserError
from oddspan.feed.ahead import AheadRecords
from oddspan.feed.cells import Taken
from oddspan.feed.layout import Fault, Outlet, Row, was_ignored
from oddspan.feed.notices import Notices
from oddspan.feed.revision_intervals import RevisionIntervals
from oddspan.feed.rosters import LiveRoster
from oddspan.feed.spool import Layer
from oddspan.readings.temperatures import plausible
from oddspan.readings.units import unit_of

Ints = NDArray[np.int64]
_UNCHECKED: Final = -1
_TERMS: Final = np.dtype([("sensor", "i8"), ("way", "i8"), ("layer", "u1"), ("label", "u2"), ("cause", "i8")])
"""Of an outlet under a revision. `way` and `cause` are indices: of its layer and lateness, and of why its
unit is not its channel's."""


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
        self._last: tuple[object, list[int]] = None, []
        self._ways: dict[tuple[int, float | None], int] = {}
        self._terms: dict[int, NDArray[np.void]] = {}
        """By revision and outlet. Any change of the known units ends them."""
        self._changes, self._causes = intervals.units.changes, {"": 0}
        self._clear()

    def _clear(self) -> None:
        self._times, self._counts, self._cells = list[int](), list[int](), list[int]()
        self._values, self._doubts = list[float](), dict[int, str]()

    def add(self, time_us: int, row: Row) -> None:
        if row.outlets is not self._last[0]:
            self._last = row.outlets, [self._numbers.setdefault(x, len(self._numbers)) for x in row.outlets]
        for index, cause in row.doubts.items():
            self._doubts[len(self._values) + index] = cause
        self._times.append(time_us)
        self._counts.append(len(row.values))
        self._cells += self._last[1]
        self._values += row.values

    def finish(self, ahead: AheadRecords) -> tuple[list[SourcedRecords], list[tuple[int, Fault]]]:
        """With the faults, each after its line."""
        lines = np.repeat(np.arange(len(self._times)), self._counts)
        times, values = np.array(self._times, np.int64), np.array(self._values, np.float64)
        revisions, cells = self._intervals.revisions(times)[lines], np.array(self._cells, np.int64)
        times, values, doubts = times[lines], np.where(np.isfinite(values), values, np.nan), self._doubts
        self._clear()
        if self._changes != self._intervals.units.changes:
            self._terms, self._changes = {}, self._intervals.units.changes
        outlets, terms = [*self._numbers], self._terms_of(cells, revisions)
        faults, kept = list[tuple[int, Fault]](), terms["sensor"] >= 0
        for layer in Layer:
            if (own := terms["layer"] == layer).any():
                records = terms["sensor"][own], times[own], values[own], lines[own]
                unfit = ahead.unfit(layer, self._roster.names, *records)
                faults += ((line, Fault(cause)) for line, cause in unfit.items())
                kept &= ~np.isin(lines, [*unfit])
        if (unchecked := kept & (terms["cause"] == _UNCHECKED)).any():
            self._check_units(outlets, cells[unchecked], revisions[unchecked])
            terms = self._terms_of(cells, revisions)
        causes, misfits = [*self._causes], np.flatnonzero(kept & (terms["cause"] > 0))
        held, kept[misfits] = {cell: causes[terms["cause"][cell]] for cell in misfits.tolist()}, False
        taken = Taken(times, terms["sensor"], values, terms["label"], values, np.full_like(values, np.nan))
        taken = self._in_range(taken, kept & (terms["layer"] == Layer.READINGS))
        for cell, cause in doubts.items():
            # Outside the range, a marker is no reading in any case.
            if kept[cell] and (np.isnan(values[cell]) or not np.isnan(taken.values[cell])):
                held[cell] = cause
            kept[cell] &= not np.isnan(values[cell])
            taken.values[cell] = taken.blanked[cell] = np.nan
        for cell, cause in held.items():
            subjects = frozenset([self._roster.names[terms["sensor"][cell]]])
            faults.append((int(lines[cell]), Fault(cause, (outlets[cells[cell]].column,), subjects)))
        _pair_temperatures(taken, kept & (terms["layer"] == Layer.TEMPERATURES), lines)
        return [*self._deliveries(taken, kept, terms["way"])], faults

    def _terms_of(self, cells: Ints, revisions: Ints) -> NDArray[np.void]:
        found = np.zeros(len(cells), _TERMS)
        for revision in np.flatnonzero(np.bincount(revisions)).tolist():
            known = self._terms.get(revision, found[:0])
            if len(known) < len(self._numbers):
                new = [self._term(each, revision) for each in [*self._numbers][len(known) :]]
                known = self._terms[revision] = np.concatenate([known, np.array(new, _TERMS)])
            found[revisions == revision] = known[cells[revisions == revision]]
        return found

    def _term(self, outlet: Outlet, revision: int) -> tuple[int, ...]:
        way = self._ways.setdefault((outlet.layer, outlet.late_s), len(self._ways))
        code, cause = self._intervals.units.code(outlet.label), _UNCHECKED if unit_of(outlet.label) else 0
        sensor = self._roster.bearer(outlet.bearers, revision)
        if self._roster.is_yet_to_come(sensor, revision) and was_ignored(
            outlet, self._intervals.sites[revision]
        ):
            sensor = -1
        return sensor, way, outlet.layer, code, cause

    def _in_range(self, taken: Taken, readings: NDArray[np.bool_]) -> Taken:
        values = plausible(taken.values)
        values[readings] = self._intervals.in_range(taken.only(readings))
        blanked = np.where(readings & np.isnan(values), taken.values, np.nan)
        return taken._replace(values=values, blanked=blanked)

    def _deliveries(self, taken: Taken, kept: NDArray[np.bool_], ways: Ints) -> Iterator[SourcedRecords]:
        for layer, late_s in sorted(self._ways, key=lambda way: (way[0], way[1] or 0)):
            if (own := kept & (ways == self._ways[layer, late_s])).any():
                yield SourcedRecords(layer, taken.only(own), late_s)

    def _check_units(self, outlets: list[Outlet], cells: Ints, revisions: Ints) -> None:
        """In the order in which they came, as a channel without a unit of its own takes the first."""
        groups = defaultdict[tuple[str, int], list[int]](list)
        for number, revision in dict.fromkeys(zip(cells.tolist(), revisions.tolist(), strict=True)):
            groups[outlets[number].label, revision].append(number)
        for (label, revision), numbers in groups.items():
            sensors = self._terms[revision]["sensor"][numbers].tolist()
            is_unfit = self._objection(sensors, label, revision)
            causes = [self._objection([each], label, revision) if is_unfit else 0 for each in sensors]
            self._terms[revision]["cause"][numbers] = causes

    def _objection(self, sensors: list[int], label: str, revision: int) -> int:
        try:
            named = [(self._roster.names[sensor], label) for sensor in sensors]
            for notice in self._intervals.units.require(Path(), named, revision):
                self._notices.warn(notice)
        except UserError as error:
            return self._causes.setdefault(str(error).removeprefix(f"{Path()}: "), len(self._causes))
        return 0


def _pair_temperatures(taken: Taken, is_warmth: NDArray[np.bool_], lines: Ints) -> None:
    """Gives each reading its sensor's temperature from the same line, or else of the same time."""
    if not (is_warmth := is_warmth & ~np.isnan(taken.values)).any():
        return
    for groups in np.unique(taken.times, return_inverse=True)[1], lines:
        keys = groups * (taken.sensors.max() + 2) + taken.sensors + 1
        known, firsts = np.unique(keys[is_warmth], return_index=True)
        places = np.minimum(np.searchsorted(known, keys), len(known) - 1)
        np.copyto(taken.celsius, taken.values[is_warmth][firsts][places], where=known[places] == keys)
