"""What each column of a readings file holds, by its heading."""

import re
from collections.abc import Sequence
from functools import lru_cache
from itertools import permutations, takewhile
from pathlib import Path
from typing import Final

from oddspan.errors import UserError
from oddspan.readings.numerals import is_empty, is_number
from oddspan.readings.roster import Index, Passed
from oddspan.readings.sheet import Rank
from oddspan.readings.text import heading, of_a_record, shown
from oddspan.settings.schema import NO_TIMES, ReadingsSettings, how_to_add, how_to_set

_ROLES: Final = {
    "time": re.compile(
        r"((date|local|utc|unix|elapsed|epoch)\W?_?\W*)?time\W?(stamp)?([\W_].*)?"
        r"|(t|ts|tmstamp|x_value|elapsed|epoch|seconds|__index_level_0__)(\s*[(\[].*|_m?s)?"
    ),
    "date": re.compile(r"date(\s*[(\[].*)?"),
    "half": re.compile(r"am[\W_]*pm"),
    "value": re.compile(r"value(\s*[(\[].*)?"),
    "values_are": re.compile(r"values[\W_]*are"),
    "aside": re.compile(r"(comment|note|remark)s?|#|no\.?|index|row|scan|sample|rec(ord|nbr)?( no\.?)?"),
}
_TEMPERATURE: Final = re.compile(r"temp(erature)?s?([\W_].*)?")
_OWN_TEMPERATURE: Final = re.compile(
    r"temp(erature)?s?[\W_]*?(?P<unit>(°|º|deg(rees?)?)?[\W_]?([cfk℃℉]|celsius|fahrenheit|kelvin)|)[)\]]?"
)
_ANNOTATION: Final = re.compile(r"\s*(?:[(\[](?P<unit>.*\D.*)[)\]]|, (?P<after>.+?)(?: \(.*)?|\bCH=\d+)$")
"""As in `S1 (µm/m)`, `S1, °C (serial number)` or `S1 CH=2`; but `S(1)` is a name."""


def holds_temperatures(path: Path) -> bool:
    return path.stem.lower() == "temperatures"


def is_temperature(cell: str) -> bool:
    return bool(_TEMPERATURE.fullmatch(heading(cell)))


def temperature_unit(cell: str) -> str | None:
    """What follows the word in a heading such as `temp_F`. None for any other, such as `temp_cpu`."""
    found = _OWN_TEMPERATURE.fullmatch(heading(cell))
    return found["unit"].upper() if found else None


@lru_cache(1 << 14)
def role(cell: str) -> str:
    name = heading(cell)
    return next((role for role, spellings in _ROLES.items() if spellings.fullmatch(name)), name)


def _names_and_units(cell: str) -> list[tuple[str, str]]:
    """The ways to read a heading, the longest name first."""
    starts = [found.start() for found in re.finditer(r"[(\[,]|CH=", cell)][::-1]
    extras = filter(None, (_ANNOTATION.match(cell, start) for start in starts[:10]))
    return [(cell, ""), *((cell[: e.start()].rstrip(), e["unit"] or e["after"] or "") for e in extras)]


def sensor_and_unit(cell: str, sensors: Index) -> tuple[int | None, str]:
    for name, unit in _names_and_units(cell):
        if (sensor := sensors.get(name)) is not None or name in sensors.others:
            return sensor, unit
    return None, ""


def _passable(cell: str, sensors: Index) -> list[str]:
    """The names of other revisions' sensors that a heading may stand for."""
    unlisted = takewhile(lambda name: name not in sensors.numbers, (x for x, _ in _names_and_units(cell)))
    return list(filter(sensors.passes_over, unlisted))


def _first_word(cell: str) -> list[str]:
    return re.findall(r"[^\W\d_]+", cell)[:1]


def header_rank(cells: list[str], sensors: Index, stated: ReadingsSettings) -> Rank:
    """A header names the time and sensors, unlike a title such as `Date,2027-03-02`, and has no numbers."""
    asked = [each.strip().casefold() for each in stated.time_column or [] if isinstance(each, str)]

    def kind(cell: str) -> str:
        if heading(cell) in ("round", "time") or cell.casefold() in asked:
            return "time"
        if sensor_and_unit(cell, sensors)[0] is not None:
            return "sensor"
        if role(cell) in ("time", "date"):
            return "time"
        no_reading = cell and (is_empty(cell) or cell in (stated.missing or ()))
        return "number" if no_reading or of_a_record(cell) else role(cell)

    own, headings = [kind(cell.strip()) for cell in cells], stated.headings or {}
    plain = "number" not in own
    given = {kind(cell) for column, cell in headings.items() if column <= len(cells)}
    timed = "time" in (*own, *given) or bool(stated.time_column)
    # Each record of a long file names a sensor too.
    named = "sensor" in given or ("sensor" in own and (plain or "time" in own))
    if not (named or "time" in own) or not any(own):
        return ()
    wide_enough = max(headings, default=0) <= len(own)
    known, filled = sum(map(own.count, ("time", "sensor", "value"))), len(own) - own.count("")
    return "time" in own and "sensor" in own, named and timed, wide_enough, *(plain, known, filled) * plain


class Columns:
    """`record` is one of the file's. It shows a column of AM and PM, and serves to give advice."""

    def __init__(
        self, path: Path, header: list[str], record: Sequence[str], sensors: Index, stated: ReadingsSettings
    ) -> None:
        self._path, self._header, self._sensors, self._stated = path, header, sensors, stated
        self._roles = [role(cell) for cell in header]
        if holds_temperatures(path) and "sensor" in self._roles:
            self._take_temperatures()
        self.long = "sensor" in self._roles and "value" in self._roles
        self.round = self._only("round")
        named = [None if self.long else sensor_and_unit(cell, sensors)[0] for cell in header]
        self._passable = [_passable(cell, sensors) for cell in header]
        # A sensor may be called "T" or "Date", and even "time" beside a `round` or after a `time`.
        times = [column for column, cell in enumerate(header) if heading(cell) == "time"]
        clocks = [self.round, *times[: self.round is None or len(times) > 1]]
        for column, sensor in enumerate(named):
            if sensor is not None and column not in clocks:
                self._roles[column] = "a sensor's"
        halves = {word.casefold() for word in ("am", "pm", "a.m.", "p.m.", *(stated.am_pm or ()))}
        for column, cell in enumerate(record[: len(header)]):
            if (
                cell.strip().casefold() in halves
                and self._roles[column] == heading(header[column]) != "sensor"
            ):
                self._roles[column] = "half"
        self.by_rows = stated.time_column == [NO_TIMES]
        """The file has no times, and each row is the next record."""
        if self.by_rows and self.long:
            raise UserError(f"{path} has a row for each reading, so time_column cannot be {NO_TIMES!r}")
        self.clock = [] if self.by_rows else list(map(self._find, stated.time_column or [])) or self._clock()
        """The columns that give the time, such as a date and a time of day."""
        used = [self.round, *self.clock, *(self._only(each) for each in ("sensor", "value") if self.long)]
        self.of_sensors = self._of_sensors([None if n in used else each for n, each in enumerate(named)])
        """For a wide file, the column of each sensor that has one."""
        self.names = [self._roles.index("sensor")] if self.long else []
        self.values = [self._roles.index("value")] if self.long else list(self.of_sensors.values())
        self.read = {column for column in (*used, *self.values) if column is not None} or {0}
        self.units = [n for n, role in enumerate(self._roles) if self.long and role in ("unit", "units")]
        self.kinds = [n for n, role in enumerate(self._roles) if self.long and role == "values_are"]
        """As in an export, which says whether baselines have been subtracted."""
        described = {*self.read, *self.units, *self.kinds}
        unread = [n for n, cell in enumerate(header) if cell and n not in described]
        if not self.values:
            self._advise_long(record, unread)
        for column in unread:
            self._leave_unread(column)
        if not (self.values or sensors.passed):
            raise UserError(f"{path} has no column of readings")
        self.notices = [f"not read: the column {shown(header[n])}" for n in unread if not self._passable[n]]

    def _take_temperatures(self) -> None:
        """A long file may head them with their name. A `value` and its `unit` are then the reading's."""
        if own := [column for column, role in enumerate(self._roles) if is_temperature(role)]:
            own = [column for column in own if temperature_unit(self._roles[column]) is not None] or own
            of_readings = ("value", "unit", "units") if "value" in self._roles else ()
            self._roles = ["aside" if role in of_readings else role for role in self._roles]
            for column in own:
                self._roles[column] = "value"

    def _pass_over(self, column: int, objection: str = "") -> None:
        """An objection waits if the column may be that of another revision's sensor."""
        refusal = objection and f"{self._path}, column {column + 1}: {objection}"
        if self._passable[column]:
            self._sensors.passed.setdefault(self._header[column], Passed(self._passable[column], refusal))
        elif refusal:
            raise UserError(refusal)

    def _heading_advice(self, headings: dict[int, str]) -> str:
        return how_to_add(self._stated, headings={column + 1: text for column, text in headings.items()})

    def _of_sensors(self, named: list[int | None]) -> dict[int, int]:
        """Beside `S3`, `S3 (spare)` is another sensor, if a revision may have that."""
        found: dict[int, list[int]] = {}
        for column, sensor in enumerate(named):
            if sensor is not None:
                found.setdefault(sensor, []).append(column)
        for own in found.values():
            fewest = min(len(self._passable[column]) for column in own)
            own[:] = [column for column in own if len(self._passable[column]) == fewest]
            for column, other in permutations(own[::-1], 2):
                cure = (
                    f"to pass it over, {self._heading_advice({column: ''})}; or put its sensor's name there"
                )
                self._pass_over(
                    column, f"duplicate sensor {shown(self._header[other])} of column {other + 1}; {cure}"
                )
        return {sensor: own[0] for sensor, own in found.items() if len(own) == 1}

    def _only(self, role: str) -> int | None:
        if self._roles.count(role) > 1:
            raise UserError(f"{self._path}: the column {role!r} appears twice")
        return self._roles.index(role) if role in self._roles else None

    def _clock(self) -> list[int]:
        times = [column for column, role in enumerate(self._roles) if role == "time"]
        plain = [column for column in times if heading(self._header[column]) == "time"]
        if plain or self.round is not None:
            times = plain
        # A gauge is often called `T(2)`, and the time of day never is.
        gauges = [column for column in times if re.search(r"[(\[]\d+[)\]]", self._header[column])]
        time = [column for column in times if column not in gauges or "date" not in self._roles][:1]
        for column in (each for each in times if time and each not in time):
            both = f"{shown(self._header[time[0]])} and {shown(self._header[column])}"
            self._pass_over(column, f"{both} could each be the time; {how_to_set(time_column=time[0] + 1)}")
        if self.round is not None and not times:
            return []
        if not (clock := [column for column in (self._only("date"), *time) if column is not None]):
            cure = f"if {shown(self._header[0])} heads the time, {how_to_set(time_column=1)}"
            raise UserError(
                f"{self._path} has no column 'round' or 'time'; {cure}; if it is no heading, set header_row"
            )
        return clock + [column for column in [self._only("half")] if column is not None]

    def _find(self, stated: str | int) -> int:
        cells = [cell.casefold() for cell in self._header]
        if isinstance(stated, str) and cells.count(stated.strip().casefold()) == 1:
            return cells.index(stated.strip().casefold())
        if isinstance(stated, int) and 1 <= stated <= len(cells):
            return stated - 1
        found = f"which has {', '.join(map(shown, self._header[:8]))}; if that is no header, set header_row"
        raise UserError(f"{self._path}: time_column {stated!r} must be one column of the header, {found}")

    def _advise_long(self, record: Sequence[str], unread: list[int]) -> None:
        """A file whose records name their sensors is long, whatever its headings."""
        cells = {column: record[column].strip() for column in unread if column < len(record)}
        names = [n for n in cells if self._roles[n] == "sensor" or self._sensors.get(cells[n]) is not None]
        others = [n for n in cells if n not in names[:1] and self._roles[n] != "aside"]
        values = [n for n in others if self._roles[n] == "value"] or [
            n for n in others if is_number(cells[n])
        ]
        if names and others:
            value = (values or others)[0]
            cure = self._heading_advice({names[0]: "sensor", value: "value"})
            cause = "has a row for each reading, so it needs the columns 'sensor' and 'value'"
            raise UserError(f"{self._path} {cause}; to read {shown(self._header[value])}, {cure}")

    def _leave_unread(self, column: int) -> None:
        cell, cure = self._header[column], self._heading_advice({column: ""})
        lacking = not self.long and len(self.of_sensors) < len(self._sensors.numbers)
        if self._is_second_clock(column):
            cause = f"{shown(cell)} may hold other times for the columns after it"
            self._pass_over(column, f"{cause}. Export all channels at one rate; if they are, {cure}")
        elif lacking and self._roles[column] not in ("aside", "time", "date"):
            cause = f"{self._sensors.why_not(cell)} (a sensor has no column, and this may be it)"
            self._pass_over(
                column, f"{cause}; to pass it over, {cure}; if it is part of the time, set time_column"
            )
        else:
            self._pass_over(column)

    def _is_second_clock(self, column: int) -> bool:
        """Some loggers put a column of times before each group of channels that shares a rate."""
        if self.long or not self.clock:
            return False
        word, clocks = (_first_word(self._header[n].casefold()) for n in (column, self.clock[0]))
        alike, (low, high) = (
            self._roles[column] == "time" or word == clocks != [],
            sorted((column, self.clock[0])),
        )
        return alike and any(low < each < high for each in self.values) and column < max(self.values)
