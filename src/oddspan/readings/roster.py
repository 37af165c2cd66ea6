"""sensors.csv and gateways.csv, and the look-up of names in the other tables."""

import re
import unicodedata
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property
from itertools import compress
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.errors import UserError
from oddspan.readings.numerals import BadNumber
from oddspan.readings.sheet import Rows
from oddspan.readings.table import Table
from oddspan.readings.text import shown
from oddspan.readings.units import differ
from oddspan.settings import limits
from oddspan.settings.relays import RELAY, RELAY_NAME
from oddspan.settings.schema import BATTERY_MAH, MAINS_MAH, SiteSettings, suggest

SUGGEST_AMONG: Final = 100
"""Among more names than this, the closest is more likely another sensor than the one that was meant."""
TOTALS: Final = ("total", "sum", "grand total")
JOINERS: Final = re.compile("[\u200c\u200d]")
"""Invisible, but part of ordinary spelling in several scripts."""
SAME_GAUGE: Final = "same_gauge"
"""A column that only `calibrate` writes and reads."""
BATTERY: Final = "battery_mah"
MAINS: Final = "mains"
_BATTERY: Final = re.compile(r"^battery[\W_]*mah\W*$")
_PER_KELVIN: Final = re.compile(r"^per[\W_]*kelvin(\s*[(\[].*)?$")
_LIKE_PER_KELVIN: Final = re.compile(r"(per|/)[\W_]*(k|kel\w*|(°|deg\w*)[\W_]*c?)\b", re.IGNORECASE)


def _loosely(name: str) -> str:
    return " ".join(unicodedata.normalize("NFKC", name).casefold().split())


def some(names: Sequence[str], chosen: NDArray[np.bool_]) -> str:
    """How many are chosen, and the first few."""
    numbers = np.flatnonzero(chosen)
    first = ", ".join(names[number] for number in numbers[:3]) + ", …" * (len(numbers) > 3)
    return f"{len(numbers):,} ({first})" if first else "0"


class Passed(NamedTuple):
    """A name in a file that is no node's here, but may be in another revision."""

    names: list[str]
    """Those that it may stand for."""
    refusal: str = ""
    """For when no revision has any of them. Without one, a note will do."""


class Index:
    """Names and their numbers. Other letter case or spacing finds a name too, if only one fits.

    `find` gives -1 for an unknown name that `passes_over` allows. Those of `others` stand for none of these.
    """

    def __init__(
        self,
        names: Iterable[str],
        kind: str,
        listed_in: str,
        passes_over: Callable[[str], bool] = lambda name: False,
        others: Iterable[str] = (),
    ) -> None:
        self.passes_over = passes_over
        self.passed: dict[str, Passed] = {}
        self.numbers = {name: number for number, name in enumerate(names)}
        self.others = set(others).difference(self.numbers)
        self._kind, self._listed_in = kind, listed_in

    @cached_property
    def _loose(self) -> dict[str, list[str]]:
        loose: dict[str, list[str]] = {}
        for name in self.numbers:
            loose.setdefault(_loosely(name), []).append(name)
        return loose

    def get(self, name: str) -> int | None:
        if name in self.numbers:
            return self.numbers[name]
        fitting = [] if name in self.others else self._loose.get(_loosely(name), [])
        return self.numbers[fitting[0]] if len(fitting) == 1 else None

    def find(self, name: str) -> int:
        if (number := self.numbers.get(name)) is None and (number := self.get(name)) is None:
            if name and self.passes_over(name):
                self.passed[name] = Passed([name])
                return -1
            raise LookupError(self.why_not(name))
        return number

    def why_not(self, name: str) -> str:
        if len(fitting := self._loose.get(_loosely(name), [])) > 1:
            return f"{self._kind} {shown(name)} could be {fitting[0]!r} or {fitting[1]!r}"
        hint = suggest(name, self.numbers) if len(self.numbers) <= SUGGEST_AMONG else ""
        return f"{self._kind} {shown(name)} is not in {self._listed_in}{hint}"


@dataclass(frozen=True)
class Roster:
    names: list[str]
    """Sensors, then gateways."""
    channel_of: NDArray[np.int32]
    zero: NDArray[np.float64]
    per_kelvin: NDArray[np.float64]
    positions: NDArray[np.float64]
    notices: list[str]
    doubts: Sequence[str] = ()
    own_mah: dict[int, float] = field(default_factory=dict)
    """The batteries that are not the site's, by sensor."""

    @property
    def measures(self) -> NDArray[np.bool_]:
        return np.asarray(self.channel_of != RELAY)

    def needs_readings(self, settings: SiteSettings) -> NDArray[np.bool_]:
        """From a readings file. It may have those of fed channels, but only a backtest plays them."""
        return np.array([*(not channel.fed for channel in settings.channels), False])[self.channel_of]


def read_roster(sensors_path: Path, gateways_path: Path, settings: SiteSettings) -> Roster:
    channels, encoding = settings.channels, settings.readings.encoding
    listed: dict[str, dict[str, int]] = {sensors_path.name: {}, gateways_path.name: {}}
    channel_index = Index((channel.name for channel in channels), "channel", "site.toml")

    def channel_named(name: str) -> int:
        is_relay = channel_index.get(name) is None and _loosely(name) == RELAY_NAME
        return RELAY if is_relay else channel_index.find(name)

    channel_of, baselines, positions, batteries = [], [], [], []
    sensors = Table(sensors_path, ["sensor", "channel", "x", "y", "z"], encoding)
    find_per_kelvin(sensors)
    find_batteries(sensors)
    optional = "per_kelvin", SAME_GAUGE, BATTERY
    notices = sensors.unused(["sensor", "channel", "x", "y", "z", "zero"], also=optional)
    for rows in sensors.batches(limits.MAX_SENSORS):
        _list_names(rows, "sensor", listed)
        channel_of.append(rows.look_up("channel", channel_named))
        numbers = rows.floats("x", "y", "z", "zero", "per_kelvin")
        positions.append(_positions(rows, numbers[:3]))
        for column, values in zip(("zero", "per_kelvin"), numbers[3:], strict=True):
            rows.require(column, ~np.isinf(values), "finite or empty")
            _doubt_failures(rows, column, np.isnan(values) & (channel_of[-1] != RELAY))
        baselines.append(np.nan_to_num(numbers[3:]))
        batteries += _batteries(rows)
    if all((each == RELAY).all() for each in channel_of):
        raise UserError(f"{sensors_path} lists no sensor")
    gateways = Table(gateways_path, ["gateway", "x", "y", "z"], encoding)
    notices += gateways.unused(["gateway", "x", "y", "z"])
    for rows in gateways.batches(limits.MAX_GATEWAYS):
        _list_names(rows, "gateway", listed)
        positions.append(_positions(rows, rows.floats("x", "y", "z")))
    if not listed[gateways_path.name]:
        raise UserError(f"{gateways_path} lists no gateway")
    for table in sensors, gateways:
        notices += [f"{table.path}: {notice}" for notice in table.notices]
        if unproved := table.numerals.unproved():
            table.doubt(None, f"{unproved}; delete all such marks, or add a 0 to this cell if it is decimal")
    zero, per_kelvin = np.hstack(baselines)
    for row, label in sensors.labels("zero"):
        for index in np.setdiff1d(np.concatenate(channel_of)[zero != 0], RELAY).tolist():
            if differ(label, unit := channels[index].unit):
                sensors.doubt_unit("zero", row, label, f"give it in {unit} for {channels[index].name}")
    return Roster(
        [*listed[sensors_path.name], *listed[gateways_path.name]],
        np.concatenate(channel_of).astype(np.int32),
        zero,
        per_kelvin,
        np.concatenate(positions),
        notices,
        sensors.doubts + gateways.doubts,
        {sensor: mah for sensor, mah in enumerate(batteries) if mah},
    )


def find_batteries(table: Table) -> None:
    """A heading may also be written `Battery (mAh)`."""
    table.headings = [_BATTERY.sub(BATTERY, each) for each in table.headings]


def _batteries(rows: Rows) -> list[float]:
    """0 for the site's own. Earlier releases passed the column over, so a bad cell is only a doubt."""
    cells, (least, most) = rows.text(BATTERY), BATTERY_MAH
    found = {"": 0.0}
    for cell in dict.fromkeys(filter(None, cells)):
        found[cell] = MAINS_MAH if cell.casefold() == MAINS else 0
        with suppress(BadNumber):
            if not found[cell] and least <= (mah := float(rows.table.numerals.parse([cell])[0])) <= most:
                found[cell] = mah
        if not found[cell]:
            rule = f"a capacity from {least} to {most:,}, {MAINS!r}, or empty for the site's battery"
            rows.table.doubt(
                rows.numbers[cells.index(cell)], f"{BATTERY} is {shown(cell)}; it must be {rule}"
            )
    return [found[cell] for cell in cells]


def find_per_kelvin(table: Table) -> None:
    """A slope that is not read would leave every value wrong. A saved table may have such a heading."""
    table.headings = [_PER_KELVIN.sub("per_kelvin", each) for each in table.headings]
    for cell in table.header if not table.has("per_kelvin") else ():
        if _LIKE_PER_KELVIN.search(cell):
            table.doubt(table.header_row, f"unknown column {shown(cell)}; did you mean 'per_kelvin'?")


def _doubt_failures(rows: Rows, column: str, lacking: NDArray[np.bool_]) -> None:
    """A look-up or a sum that has failed does not say that the sensor has no baseline."""
    for row, cell in compress(zip(rows.numbers, rows.text(column), strict=True), lacking):
        if cell.casefold() in ("#n/a", "nan"):
            rows.table.doubt(row, f"{column} is {shown(cell)}; give its value, or empty the cell if it is 0")


def _list_names(rows: Rows, column: str, listed: dict[str, dict[str, int]]) -> None:
    """`listed` has each file's names and rows. With tuples in it, every garbage collection would walk it."""
    own = listed[rows.table.path.name]
    for index, cell in enumerate(rows.text(column)):
        name = cell.replace("\xa0", " ")
        if name.casefold() in TOTALS:
            raise rows.error(index, f"{name!r} looks like a row of totals; delete it, or use another name")
        if not name:
            raise rows.error(index, f"{column} is empty")
        if len(name) > limits.MAX_NAME_CHARS or not JOINERS.sub("", name).isprintable():
            rule = f"at most {limits.MAX_NAME_CHARS} printable characters on one line"
            raise rows.error(index, f"the name {shown(name)} must be {rule}")
        for file, names in listed.items():
            if name in names:
                raise rows.error(
                    index, f"duplicate name {name!r}: it is already in {file}, row {names[name]}"
                )
        own[name] = rows.numbers[index]


def _positions(rows: Rows, axes: NDArray[np.float64]) -> NDArray[np.float64]:
    for column, values in zip("xyz", axes, strict=True):
        rows.require(column, np.abs(values) <= 1e9, "a position in metres")
    return axes.T
