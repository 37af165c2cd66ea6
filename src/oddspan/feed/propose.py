"""Proposing a declaration from a sample. All of the feed's guesses are here, and each is made once.

`oddspan add-source` shows the proposal and asks. For an undeclared source, `pins.py` keeps it.
"""

import re
from collections.abc import Sequence
from functools import cached_property
from typing import Any, Final

from msgspec import Struct, structs

from oddspan.errors import UserError
from oddspan.feed.meanings import UNDATED, Cell
from oddspan.feed.messages import TOPIC
from oddspan.feed.rosters import LiveRoster
from oddspan.feed.spool import Layer
from oddspan.feed.text import A_STAMP
from oddspan.readings.columns import is_temperature, role, sensor_and_unit, temperature_unit
from oddspan.readings.logger_file import CLOCKS, LAYOUT, field_names, logger_of
from oddspan.readings.numerals import is_empty, is_number
from oddspan.readings.sheet import SEPARATORS
from oddspan.readings.sources import CsvSource
from oddspan.readings.text import heading, logger_format, shown, split_row
from oddspan.readings.units import is_other_than_celsius
from oddspan.settings.schema import Declaration, ReadingsSettings, how_to_set
from oddspan.site.held import HeldFile

FORM: Final = 'send {"sensor": "H1", "value": 601.2, "time": "2027-03-02T08:50:30Z"}'
_NO_TIME: Final = f"has no time, so it may have waited at the broker for any length of time; {FORM}"
_NO_TABLE: Final = (
    "is not in the form H1,601.2,2027-03-02T08:50:30Z, nor JSON, nor a table with a header;"
    ' for line protocol, give Telegraf data_format = "json"'
)
_BARE: Final = re.compile(rf"[^,]+,[^,=]*,[^,=]*({A_STAMP.pattern})[^,]*(,[^,]*){{0,2}}")
_HOUSEKEEPING: Final = re.compile(r"v?batt?(ery)?([\W_]?v\w*|[\W_].*)?|rssi|snr|ptemp.*|seq\w*|f_?cnt|uptime")
_A_QUALITY: Final = re.compile(r"qual|stat(us|e)|valid|\bq\b|\bok\b")
_A_STATE: Final = re.compile(r"stat(us|e)|\bok\b|type|kind")
_A_QUANTITY: Final = re.compile(r"measur|quantit|metric|param|type|kind")
_A_FLAG: Final = re.compile(r"flag|err|fault|unit|sensor|name")
_GOOD: Final[list[str | float | bool]] = ["good", "ok", "valid", True]
_AN_ITEM: Final = re.compile(r"\[\d+\]")
_OF_ROWS: Final = "header_row", "first_row"


class ProposedForm(Struct):
    declared: Declaration
    header: str = ""
    """The line that heads its table."""
    is_alone: bool = False
    """All of `[readings]` is meant for it. Otherwise some may be another logger's."""
    doubts: dict[int, str] = {}
    """The columns that `headings` would change, each with the words for that."""


class _Found(Struct):
    """A table, as the file reader finds it under some settings."""

    stated: ReadingsSettings
    separator: str
    top: int
    """The index of its header's line, or -1."""
    own: list[str]
    clock: list[int]
    record: list[str] = []
    logger: tuple[str, ...] = ()

    @property
    def headings(self) -> list[str]:
        return [(self.stated.headings or {}).get(n, cell.strip()) for n, cell in enumerate(self.own, 1)]


class Proposer:
    """A wide record's `temperature` is that of all its sensors if it `shares_warmth`."""

    def __init__(
        self,
        roster: LiveRoster,
        layer: Layer,
        shares_warmth: bool = True,
        given: ReadingsSettings | None = None,
    ) -> None:
        self._roster, self._layer, self._shares_warmth = roster, layer, shares_warmth
        site = roster.site.settings.readings
        own = site.of_temperatures if layer else site
        own = structs.replace(own, **{x: y for x, y in structs.asdict(given or own).items() if y is not None})
        self.usual = structs.replace(own, interval_seconds=None, due_seconds=None, temperatures=None)
        self._plain = structs.replace(self.usual, **dict.fromkeys(LAYOUT))
        self._unheaded = structs.replace(self._plain, time_format=self.usual.time_format)

    def sensor(self, cell: str, logger: Sequence[str] = ()) -> int | None:
        names = field_names(logger[0], logger[1], cell) if logger else [cell]
        return next(
            (x for name in names if (x := sensor_and_unit(name, self._roster.index)[0]) is not None), None
        )

    # Tables

    @cached_property
    def _bare(self) -> ProposedForm:
        """For a message of lines such as H1,601.2,TIME."""
        header = "sensor", "value", "time", "temperature"
        stated = structs.replace(self._unheaded, uneven_rows="whole")
        declared = self._declared(dict.fromkeys(header, ""), ["time"], stated)
        if self._layer:
            declared = structs.replace(declared, value_column="value", temperature_column="temperature")
        return ProposedForm(structs.replace(declared, header=header))

    def table(self, lines: Sequence[str], is_alone: bool, is_a_message: bool) -> ProposedForm:
        """From its first lines. Raises UserError."""
        first, *rest = [*filter(None, map(str.strip, lines[:20]))] or [""]
        has_figures = re.search(r",\s*-?\d", first)  # A header has none.
        if is_a_message and any(map(_BARE.fullmatch, [first, *rest] if has_figures else [first])):
            return self._bare
        try:
            found, plain = self._found(lines)
        except UserError:
            if is_a_message and (A_STAMP.search(first) or not rest):  # A table's advice is of no use.
                raise UserError(
                    f"{shown(first)} {_NO_TABLE if A_STAMP.search(first) else _NO_TIME}"
                ) from None
            raise
        sensors = {self.sensor(cell, found.logger) for cell in found.headings}
        is_alone, doubts = is_alone or sensors >= self._roster.in_use, dict[int, str]()
        if plain and not is_alone and plain.top != found.top:
            found = plain
        elif plain and not is_alone:
            cure = "headings may be meant for another logger; declare this one with `oddspan add-source`"
            for column, (own, given) in enumerate(zip(plain.headings, found.headings, strict=True)):
                if self.sensor(own, found.logger) != self.sensor(given, found.logger):
                    doubts[column] = f"column {column + 1} is headed {shown(own)}, and {cure}"
        headings, stated = found.headings, found.stated
        clock = [
            headings[n] if headings[n] and headings.count(headings[n]) == 1 else n + 1 for n in found.clock
        ]
        last = max(n for n, cell in enumerate(headings) if cell or n in found.clock)
        blanks = {n + 1: "" for n in range(last) if not headings[n] and n not in found.clock}
        if blanks:
            stated = structs.replace(stated, headings=(stated.headings or {}) | blanks)
        cells = dict(zip(headings, [*found.record, *[""] * len(headings)], strict=False))
        declared = structs.replace(
            self._declared(cells, clock, stated, found.logger, is_alone),
            format="toa5" if found.logger else "csv",
            separator=found.separator,
            header=tuple(headings) if found.top < 0 else (),
        )
        return ProposedForm(declared, "" if found.top < 0 else lines[found.top].strip(), is_alone, doubts)

    def _found(self, lines: Sequence[str]) -> tuple[_Found, _Found | None]:
        """Under as much of `[readings]` as fits, and without its layout if that finds sensors too."""
        unrowed = structs.replace(self.usual, **dict.fromkeys(_OF_ROWS))
        found, errors = list[_Found](), list[UserError]()
        for stated in [self.usual] if self.usual == self._plain else [self.usual, unrowed, self._plain]:
            try:
                found.append(self._under(stated, lines))
            except UserError as error:
                errors.append(error)
        if not found:
            raise errors[0]
        plain = found[-1]
        is_read = "sensor" in map(role, plain.own) or any(
            self.sensor(x, plain.logger) is not None for x in plain.own
        )
        return found[0], plain if len(found) > 1 and not plain.stated.headings and is_read else None

    def _under(self, stated: ReadingsSettings, lines: Sequence[str]) -> _Found:
        file = HeldFile.of(
            "temperatures.csv" if self._layer else "readings.csv", "".join(lines).encode("utf-8-sig")
        )
        if kind := logger_format(file):
            return self._of_a_logger(kind, stated, lines)
        source = CsvSource(file, self._roster.index, stated)
        if not source.columns.clock:
            raise UserError(UNDATED)
        table = source.table
        top = table.header_row - 1 if table.head_lines >= table.header_row else -1
        return _Found(
            stated, table.separator, top, table.own_header, source.columns.clock, [*table.sample, []][0]
        )

    def _of_a_logger(self, kind: str, stated: ReadingsSettings, lines: Sequence[str]) -> _Found:
        if kind.startswith("TOB"):
            raise UserError(f"this is a binary {kind} file; have the logger's software write TOA5")
        separator = max(SEPARATORS, key="".join(lines[:4]).count)
        rows = [split_row([line], separator)[0] for line in lines[:8]]
        stated = structs.replace(self._plain, headings=stated.headings, uneven_rows=None)
        for top, cells in enumerate(rows):
            for column in (n for n, cell in enumerate(cells) if heading(cell) in CLOCKS):
                return _Found(stated, separator, top, cells, [column], [], logger_of(next(filter(any, rows))))
        raise UserError(f"this {kind} file has no field TIMESTAMP")

    # JSON

    def keys(self, cells: dict[str, Cell]) -> ProposedForm:
        """For a record that has these. Raises UserError."""
        roles = {key: role(key) for key in cells if key != "T" and self.sensor(key) is None}
        clock: list[str | int] = [x for x in self.usual.time_column or () if x in cells]
        for own in ("value", "sensor") if clock else ("date", "time", "value", "sensor"):
            if len(keys := [key for key in roles if roles[key] == own]) > 1:
                raise UserError(f"{shown(keys[0])} and {shown(keys[1])} could each be the {own}; send one")
        clock = clock or [key for own in ("date", "time") for key in roles if roles[key] == own]
        if not clock:
            cure = (
                f"if another key has it, {how_to_set('time_column')}; `oddspan add-source` reads nested ones"
            )
            raise UserError(
                f"a record with the keys {', '.join(map(shown, [*cells][:8]))} {_NO_TIME}; {cure}"
            )
        declared = self._declared(cells, clock, self._unheaded, is_a_message=True)
        inner = {key: key.removeprefix("values.") for key in cells if key.startswith("values.")}
        return ProposedForm(structs.replace(declared, format="json", sensors=inner))

    # Either

    def _declared(
        self,
        cells: dict[str, Any],
        clock: list[str | int],
        stated: ReadingsSettings,
        logger: Sequence[str] = (),
        is_alone: bool = False,
        is_a_message: bool = False,
    ) -> Declaration:
        """`cells` has those of a record, by their headings."""
        others = [x for x in cells if x and x not in clock and self.sensor(x, logger) is None]
        first = {role(cell): cell for cell in others[::-1] if not _AN_ITEM.search(cell)}
        warmths = sorted((x for x in others if temperature_unit(x) is not None), key=_in_celsius_first)
        sensor, value, unit = first.get("sensor"), first.get("value"), first.get("unit") or first.get("units")
        warmth, unused = [*warmths, None][0], list[str | None]()
        if self._layer and warmth and (sensor or value):
            value, unit, warmth, unused = warmth, None, None, [value, unit]
        if value and is_a_message:
            sensor = sensor or f"{TOPIC}[-1]"
        if not (sensor and value):
            sensor = value = unit = None
            warmth = warmth if self._shares_warmth and not self._layer else None
        others = [x for x in others if x not in (sensor, value, unit, warmth, *(stated.ignore or ()))]
        ignore = [x for x in others if x in unused or _is_an_aside(x, cells[x])]
        quantities = ["temperature"] if self._layer else [each.name for each in self._roster.site.channels]
        only: dict[str, list[Any]] = {
            x: quantities for x in others if _A_QUANTITY.search(x.casefold()) or cells[x] in quantities
        }
        only |= {x: _GOOD for x in others if _A_QUALITY.search(x.casefold())}
        only = {x: only[x] for x in others if x in only and x not in ignore}
        flags = [x for x in others if x not in (*ignore, *only) and _may_be_a_flag(x, cells[x])]
        own = {} if is_alone else dict.fromkeys(("decimal_mark", "date_order"))
        return Declaration(
            quantity=self._layer.name.lower(),
            sensor_column=sensor,
            value_column=value,
            unit_column=unit,
            temperature_column=warmth,
            only=only,
            spare=() if value or flags else ("*",),
            stated=structs.replace(
                stated, time_column=clock, ignore=[*(stated.ignore or ()), *ignore] or None, **own
            ),
        )


def may_report_trouble(key: str) -> bool:
    """Such a key can say `alarm` of a true reading, so only a user may have its other records passed over."""
    return bool(_A_STATE.search(key.casefold()))


def may_be_a_value(key: str, cell: Cell) -> bool:
    is_a_figure = not isinstance(cell, bool | None) and is_number(str(cell))
    return is_a_figure and not (_is_an_aside(key, cell) or is_temperature(key) or _may_be_a_flag(key, cell))


def _in_celsius_first(cell: str) -> tuple[bool, bool]:
    unit = temperature_unit(cell) or ""
    return is_other_than_celsius(unit), not unit


def _is_an_aside(key: str, cell: Cell) -> bool:
    """A temperature with a number may be a gauge's own thermometer. `temp_unit` tells of another key."""
    is_another_warmth = is_temperature(key) and not re.search(r"\d", key)
    tells = (
        _may_be_a_flag(key, cell) or _A_QUALITY.search(key.casefold()) or cell in ("C", "F", "K", "°C", "°F")
    )
    is_housekeeping = bool(_HOUSEKEEPING.fullmatch(heading(key)))
    return role(key) in ("aside", "round") or is_housekeeping or (is_another_warmth and not tells)


def _may_be_a_flag(key: str, cell: Cell) -> bool:
    """A failed gauge's word is in capitals."""
    is_a_word = isinstance(cell, str) and not (is_number(cell) or is_empty(cell) or cell.isupper())
    return is_a_word or bool(_A_FLAG.search(key.casefold()))
