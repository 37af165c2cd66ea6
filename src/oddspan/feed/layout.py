"""How the rows under one header are read. That depends on their declaration, and on nothing that came before.

A JSON record's header is its keys. Each column is a sensor's, or has a role, or is ignored. Any other holds
its row, as it may say that a value is bad, or is another quantity.
"""

import json
import re
import zlib
from collections.abc import Iterator, Sequence
from fnmatch import fnmatchcase
from functools import cached_property, lru_cache, partial
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np

from oddspan.errors import UserError
from oddspan.feed.habits import Habits
from oddspan.feed.meanings import Cell, HabitsOf, Moment, NumberReader, TimeReader, WantedCells, as_compared
from oddspan.feed.rosters import Bearers, LiveRoster
from oddspan.feed.spool import Layer
from oddspan.readings.columns import role, sensor_and_unit, temperature_unit
from oddspan.readings.logger_file import FP2_LIMIT, LONG_NAN, field_names
from oddspan.readings.markers import Markers
from oddspan.readings.roster import Index
from oddspan.readings.sources import joined_time
from oddspan.readings.text import shown
from oddspan.readings.times import SECOND_US
from oddspan.readings.units import (
    is_other_than_celsius,
    known_units,
    require_one_unit,
    units_among,
)
from oddspan.settings.schema import SLOTS_PER_SECOND, Declaration, ReadingsSettings, how_to_add, how_to_set
from oddspan.site.model import Site, on_the_mesh

KEPT_PLANS: Final = 1 << 17
NEAR: Final = 10
"""A row's other values within this much of a marker's number show that it is a reading."""


class Header(NamedTuple):
    cells: tuple[str, ...]
    under: tuple[tuple[str, ...], ...] = ()
    """The rows that describe its columns."""
    logger: tuple[str, ...] = ()
    """A Campbell logger's station and serial number."""


class Outlet(NamedTuple):
    """Where a cell's value goes."""

    column: int
    layer: int
    bearers: Bearers
    label: str
    """Of its unit."""
    late_s: float | None
    source: str = ""
    spellings: tuple[str, ...] = ()
    """By any of which that source's `ignore` may have passed it over."""
    key: str = ""
    """The name that it was found by, among that source's `sensors` or else the site's."""


class Fault(NamedTuple):
    cause: str
    columns: tuple[int, ...] = ()
    """If the row's others are read."""
    subjects: frozenset[str] = frozenset()
    """The names of the sensors or the columns that it is about."""


class FaultError(UserError):
    """Its row is held whole."""

    def __init__(self, fault: Fault) -> None:
        super().__init__(fault.cause)
        self.fault = fault


class Row(NamedTuple):
    outlets: Sequence[Outlet]
    values: list[float]
    faults: list[Fault]
    doubts: dict[int, str]
    """By index, the causes of the values that are held: NaN if it has two meanings, or else a marker."""


class _Plan(NamedTuple):
    outlets: list[Outlet]
    faults: list[tuple[int, Fault]]
    """Each counts if that column's cell is filled."""


class ColumnLayout:
    """`doubts` has the columns of an undeclared table that cannot be read, with their causes."""

    def __init__(
        self, declared: Declaration, header: Header, roster: LiveRoster, doubts: dict[int, str] | None = None
    ) -> None:
        self.declared, self.header, self._roster, self._doubts = declared, header, roster, doubts or {}
        self._stated = stated = declared.stated
        self._site = site = roster.site.settings.readings
        self._layer = Layer[declared.quantity.upper()]
        given = stated.headings or {}
        self.headings = [given.get(n, cell) for n, cell in enumerate(header.cells, 1)]
        self.clock = [*map(self._column, stated.time_column or ["TIMESTAMP" if header.logger else "time"])]
        roles = declared.sensor_column, declared.value_column, declared.unit_column
        self.sensor, self.value, self._unit = (None if x is None else self._column(x) for x in roles)
        self._warmth = self._find(declared.temperature_column)
        self._only = {self._column(key): WantedCells(cells) for key, cells in declared.only.items()}
        blanked = (n - 1 for n, cell in given.items() if not cell and n - 1 not in self._doubts)
        taken = {*self.clock, self.sensor, self.value, self._unit, self._warmth, *self._only, *blanked}
        self._others = [n for n in range(len(self.headings)) if n not in taken]
        self.width = max(n for n, cell in enumerate(self.headings, 1) if cell or n - 1 in self.clock)
        self._renamed = Index([*declared.sensors, *declared.thermometers], "name", "its declaration")
        self.plan = lru_cache(KEPT_PLANS)(self._planned)
        self._may_ignore = bool(stated.ignore or site.ignore)
        self._is_passed_over = lru_cache(KEPT_PLANS)(partial(_is_passed_over, declared, roster))
        self.notices: list[str] = []
        self.spare_names: list[str] = []
        self.fed: set[str] = set()
        self.mark = zlib.crc32(repr((sorted(header.cells), header.logger)).encode())
        usual = ReadingsSettings() if declared.name else site.of_temperatures if self._layer else site
        has_no_thousands = declared.separator == "," and (header.logger or declared.header or self._layer)
        own = ReadingsSettings() if has_no_thousands else usual
        self.numbers = NumberReader(stated, own, declared.separator == ",")
        named = [n for n in self.clock if role(self.headings[n]) != "half"]
        label = [x for n in named for x in (self.headings[n], *units_among(self._under(n), stated)[:1]) if x]
        self._times = TimeReader(
            declared, usual, label, roster.site.round_slots * SECOND_US // SLOTS_PER_SECOND
        )
        numbers = [x for x in stated.missing or () if not isinstance(x, str)]
        own_markers = [FP2_LIMIT, -FP2_LIMIT, LONG_NAN] * bool(header.logger)
        self._missing = _in_both_widths([*numbers, *{*own_markers}.difference(stated.not_missing or ())])
        self._doubted = _in_both_widths(stated.doubted)

    def _find(self, key: str | int | None) -> int | None:
        if isinstance(key, int):
            return key - 1 if 0 < key <= len(self.headings) else None
        found = [n for n, cell in enumerate(self.headings) if key and cell.casefold() == key.casefold()]
        found = [n for n in found if self.headings[n] == key] or found
        if len(found) > 1:
            raise UserError(f"the column {key!r} appears twice")
        return found[0] if found else None

    def _column(self, key: str | int) -> int:
        if (column := self._find(key)) is None:
            raise UserError(f"it has no {key!r}, but {', '.join(map(shown, self.headings[:8]))}")
        return column

    def _under(self, column: int) -> list[str]:
        return [row[column].strip() for row in self.header.under if column < len(row)]

    # Which sensor each cell belongs to

    def ignores(self, name: str) -> bool:
        return _ignores(self._stated, self._site, name)

    def _planned(self, name: str | None, unit: str) -> _Plan:
        """For the rows that have this name in `sensor_column`, and this unit in `unit_column`."""
        plan = _Plan([], [])
        if self.value is not None:
            self._add(plan, self.value, [name or ""], [unit, *self._value_labels], is_heading=False)
        for column in self._others:
            cell = self.headings[column]
            if self.value is not None:
                self._leave(plan, column, [cell])
            elif column in self._doubts:
                plan.faults.append((column, Fault(self._doubts[column], (column,))))
            else:
                names = field_names(logger[0], logger[1], cell) if (logger := self.header.logger) else [cell]
                self._add(plan, column, [f"{name}.{cell}"] * bool(name) + [*names], [unit], is_heading=True)
        own = [each for each in plan.outlets if each.layer == Layer.READINGS]
        for each in own if self._warmth is not None else ():
            assert self._warmth is not None
            labels = [temperature_unit(self.headings[self._warmth].rpartition(".")[2]) or ""]
            labels = [each.strip("_ ([") for each in labels]
            self._add_warmth(plan, self._warmth, [each.bearers], labels)
        if self.value is None:
            try:
                self._settle_units(plan)
                self._refuse_twins(plan)
            except UserError as error:
                plan.faults.append((self.clock[0], Fault(str(error))))
        return plan

    @cached_property
    def _value_labels(self) -> list[str]:
        assert self.value is not None
        heading = self.headings[self.value]
        return [temperature_unit(heading) or sensor_and_unit(heading, Index(["value"], "", ""))[1]]

    def _add(self, plan: _Plan, column: int, names: list[str], labels: list[str], is_heading: bool) -> None:
        def look_up(index: Index, names: list[str]) -> list[tuple[int, str]]:
            found = (sensor_and_unit(x, index) if is_heading else (index.get(x), "") for x in names)
            return [(number, label) for number, label in found if number is not None]

        declared, index, layer = self.declared, self._roster.index, self._layer
        found, key = [look_up(index, names)], ""
        for number, label in look_up(self._renamed, names)[:1]:
            key = self._renamed_keys[number]
            layer = Layer.TEMPERATURES if key in declared.thermometers else layer
            own = declared.thermometers.get(key) or [*filter(None, [declared.sensors.get(key)])]
            if lacking := [each for each in own if index.get(each) is None]:
                return self._leave(plan, column, lacking, is_a_sensor=True)
            found = [[(index.find(each), label)] for each in own]
        if not all(found):
            return self._leave(plan, column, names, is_a_sensor=not is_heading)
        for sensor in (each[0][0] for each in found if self._roster.is_on_the_mesh(each[0][0])):
            if not any(map(self.ignores, names)):
                plan.faults.append(
                    (
                        column,
                        Fault(
                            f"it has {on_the_mesh(self._roster.site, sensor)}",
                            (column,),
                            frozenset(names[-1:]),
                        ),
                    )
                )
            return None
        bearers = [self._bearers([number for number, _ in each]) for each in found]
        labels = [*labels, *(each[0][1] for each in found)]
        if layer == Layer.TEMPERATURES:
            return self._add_warmth(plan, column, bearers, labels)
        label = self._label(column, labels)
        key = key or self._roster.names[found[0][0][0]]
        own_terms = label, declared.late_seconds, declared.name, tuple(_spellings(names)), key
        plan.outlets.extend(Outlet(column, layer, x, *own_terms) for x in bearers)

    def _bearers(self, found: list[int]) -> Bearers:
        """A sensor with a shorter name has the logger's earlier records only if this logger has fed it."""
        names = self._roster.names
        self.fed.add(names[found[0]])
        return self._roster.bearers([each for each in found if names[each] in self.fed])

    @cached_property
    def _renamed_keys(self) -> list[str]:
        return [*self.declared.sensors, *self.declared.thermometers]

    def _label(self, column: int, labels: list[str], default: bool = True) -> str:
        own = [x for x in (*labels, *self._under(column), self.declared.unit * default)]
        return "".join(
            units_among([x for x in own if x not in (self._site.ignore_units or ())], self._stated)[:1]
        )

    def _add_warmth(self, plan: _Plan, column: int, whose: list[Bearers], labels: list[str]) -> None:
        label = self._label(column, labels, self._layer == Layer.TEMPERATURES)
        if not is_other_than_celsius(label):
            late_s = self.declared.late_seconds
            plan.outlets.extend(Outlet(column, Layer.TEMPERATURES, x, "", late_s) for x in whose)
        elif self._roster.needs_warmth:
            cause = f"{shown(self.headings[column])} is in {label}, and no unit is converted; send °C"
            sensors = frozenset(self._roster.names[each[-1]] for each in whose)
            plan.faults.append((column, Fault(cause, (column,), sensors)))

    def _leave(self, plan: _Plan, column: int, names: list[str], is_a_sensor: bool = False) -> None:
        """A column or a name that is no sensor's."""
        name = names[-1]
        if any(map(self.ignores, _spellings(names))):
            return
        hint = ""
        if self.value is None and self.sensor is not None and not is_a_sensor:
            hint = f"if it is the reading, {how_to_set('value_column')}; "
        if is_a_sensor or any(name == x or fnmatchcase(name, x) for x in self.declared.spare):
            self.spare_names += [name] * bool(name and not is_a_sensor)
            cure = f"if it is another's name or a temperature, {how_to_set('sensors or thermometers')}; "
            cure *= bool(self.declared.name)
            fault = Fault(
                f"{self._roster.index.why_not(name)}; {hint}{cure}{self._how_to_pass(name)}", (column,)
            )
        elif not name:
            cure = how_to_add(self._stated, headings={column + 1: ""})
            fault = Fault(f"column {column + 1} has no heading; to pass it over, {cure}")
        else:
            fault = Fault(self._objection(name, "is neither mapped nor ignored", hint))
        plan.faults.append((column, fault._replace(subjects=frozenset([name] * bool(name)))))

    def _settle_units(self, plan: _Plan) -> None:
        """Beside a label that is no unit, `N` and `in` are places."""
        site, roster = self._roster.site, self._roster
        own = [(x.bearers[-1], x.label) for x in plan.outlets if x.label and x.bearers[-1] in roster.in_use]
        if own:
            channels = dict(zip(dict(own), site.channel_names(np.array([*dict(own)])).tolist(), strict=True))
            named = ((channels[sensor], roster.names[sensor], label) for sensor, label in own)
            self.notices += require_one_unit(Path("its header"), named, self._stated)
            known = known_units(own, lambda sensor: hash(channels[sensor]), self._stated)
            places = {*own}.difference((sensor, label) for label in known for sensor in known[label])
            plan.outlets[:] = (
                x._replace(label="") if (x.bearers[-1], x.label) in places else x for x in plan.outlets
            )

    def _refuse_twins(self, plan: _Plan) -> None:
        firsts = dict[tuple[int, Bearers], int]()
        for each in plan.outlets:
            if (first := firsts.setdefault((each.layer, each.bearers), each.column)) != each.column:
                cure = f"to pass one over, {how_to_add(self._stated, headings={each.column + 1: ''})}"
                both = f"{shown(self.headings[first])} and {shown(self.headings[each.column])}"
                raise UserError(f"{both} are of the same sensor; {cure}")

    # Reading a row

    def moment(self, cells: Sequence[Cell], came_us: int, habits: HabitsOf) -> Moment:
        parts = [str(cells[n]).strip() if n < len(cells) else "" for n in self.clock]
        cell = joined_time(parts, self._stated) if parts[1:] else parts[0]
        if not all(parts[:2]):
            raise UserError("this record has no time")
        moment = self._times.read(cell, came_us, habits, 1 if self.value is not None else len(self._others))
        if self.declared.name and not moment.is_zoned:
            raise UserError(f"the time {shown(cell)} names no zone; {how_to_set('time_zone')}")
        return moment

    def is_wanted(self, cells: Sequence[Cell]) -> bool:
        """Nobody has confirmed a proposal, so what its `only` leaves out is held."""
        if self._may_ignore and len(cells) == self.width and self._is_passed_over(self.name_in(cells)):
            return False
        for column, wanted in self._only.items() if len(cells) >= self.width else ():
            if cells[column] not in wanted:
                if self.declared.name:
                    return False
                if cell := as_compared(cells[column]):
                    raise UserError(self._objection(self.headings[column], f"is {shown(cell)}"))
        return True

    def _objection(self, name: str, fact: str, hint: str = "") -> str:
        only = f"only = {{{json.dumps(name, ensure_ascii=False)} = …}}"
        cause = f"{shown(name)} {fact}, which may mean that a value is bad or is another quantity"
        return f"{cause}; if it does, give its source's declaration {only}; {hint}{self._how_to_pass(name)}"

    def _how_to_pass(self, name: str) -> str:
        stated = self._stated if self.declared.name else self._site
        return f"to pass it over, {how_to_add(stated, ignore=[name])}"

    def name_in(self, cells: Sequence[Cell]) -> str | None:
        return None if self.sensor is None or self.sensor >= len(cells) else str(cells[self.sensor]).strip()

    def row(self, cells: Sequence[Cell], habits: HabitsOf, columns: Sequence[int] = ()) -> Row | None:
        """Of these `columns`, or else all. None if it is left out. Raises UserError if it is to be held."""
        if len(cells) < self.width:
            if self._stated.uneven_rows == "cut":
                return None
            if not self._stated.uneven_rows:
                cure = f"if it is whole, {how_to_set(uneven_rows='whole')}"
                raise UserError(f"this short row may have been cut; {cure}")
            cells = [*cells, *[""] * (self.width - len(cells))]
            return self.row(cells, habits, columns) if self.is_wanted(cells) else None
        if len(cells) > len(self.headings) and any(map(as_compared, cells[len(self.headings) :])):
            raise UserError(f"it has {len(cells)} cells, but its header {len(self.headings)}")
        outlets, faults = self.plan(
            self.name_in(cells), "" if self._unit is None else str(cells[self._unit]).strip()
        )
        found = [x for n, x in faults if n < len(cells) and as_compared(cells[n])] if faults else []
        for fault in found:
            if not fault.columns:
                raise FaultError(fault)
        if columns:
            wanted = {*columns}
            cold = {(Layer.TEMPERATURES, x.bearers) for x in outlets if x.column in wanted}
            outlets = [x for x in outlets if x.column in wanted or (x.layer, x.bearers) in cold]
            found = [x for x in found if x.columns[0] in wanted]
        values, doubts = self.numbers.read(
            [cells[x.column] for x in outlets], Habits if self.declared.name else habits
        )
        if not self._missing.isdisjoint(values):
            values = [np.nan if each in self._missing else each for each in values]
        if not self._doubted.isdisjoint(values):
            doubts.update(self._markers(values))
        return Row(outlets, values, found, doubts)

    def _markers(self, values: list[float]) -> Iterator[tuple[int, str]]:
        others = np.array([x for x in values if x not in self._doubted])
        words = Markers(self._stated, np.zeros(0, np.int32))
        for index, value in enumerate(values):
            if value in self._doubted and not (abs(others - value) <= NEAR).any():
                marker = int(value) if value.is_integer() else round(value, 2)
                yield index, words.doubt(marker, [marker])


def is_ruled_out(declared: Declaration, roster: LiveRoster, cells: dict[str, Cell], is_whole: bool) -> bool:
    """Whether `only` or `ignore` passes over a JSON record that has no layout, as it lacks a declared key.

    A misspelt key of `only` must cost no reading. So a record that lacks one is passed over only if it
    `is_whole`, and has no value.
    """
    own = {key.casefold(): cell for key, cell in cells.items()}
    has_no_value = is_whole and declared.value_column and declared.value_column.casefold() not in own
    for key, wanted in declared.only.items() if declared.name else ():
        cell = cells.get(key, own.get(key.casefold()))
        if has_no_value if cell is None else cell not in WantedCells(wanted):
            return True
    name = cells.get(declared.sensor_column or "") if declared.sensor_column else None
    return name is not None and _is_passed_over(declared, roster, str(name).strip())


def _spellings(names: list[str]) -> list[str]:
    """With the last one less its unit, and less its inner keys."""
    return [*names, names[-1].rpartition(" (")[0] or names[-1], re.split(r"[.\[]", names[-1])[0]]


def was_ignored(outlet: Outlet, site: Site) -> bool:
    """Whether its source has passed it over under that revision, which lacked its sensor.

    What it had mapped goes by the name that it was mapped to.
    """
    for own in (each for each in site.settings.sources if each.name == outlet.source):
        names = _spellings([name]) if (name := own.sensors.get(outlet.key)) else outlet.spellings
        return any(_ignores(own.stated, site.settings.readings, x) for x in names)
    return False


def _ignores(stated: ReadingsSettings, site: ReadingsSettings, name: str) -> bool:
    own = stated.ignore or ()
    return name in own or name in (site.ignore or ()) or any(fnmatchcase(name, each) for each in own)


def _is_passed_over(declared: Declaration, roster: LiveRoster, name: str | None) -> bool:
    """Whether `ignore` has a row's sensor or device, while no sensor has that name or a key of it.

    Without a `value_column`, a wildcard may be meant for keys, and a device's other keys may be sensors.
    """
    stated, site = declared.stated, roster.site.settings.readings
    if not (name and _ignores(stated, site, name)) or roster.index.get(name) is not None:
        return False
    if not declared.value_column and name not in (*(stated.ignore or ()), *(site.ignore or ())):
        return False
    names = (each.casefold() for each in (*roster.names, *declared.sensors, *declared.thermometers))
    return not any(f"{each}.".startswith(f"{name.casefold()}.") for each in names)


def _in_both_widths(numbers: Sequence[float]) -> set[float]:
    """A logger may have stored one in 32 bits."""
    with np.errstate(over="ignore"):
        return {
            *numbers,
            *np.array(numbers, np.float32).tolist(),
            *np.array(numbers, np.float32).astype(float).round(4).tolist(),
        }
