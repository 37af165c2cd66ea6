"""What each column of a readings file holds, by its heading."""

import re
from collections.abc import Iterable, Sequence
from itertools import product, takewhile
from pathlib import Path
from typing import Final

from oddspan.errors import UserError
from oddspan.site.formats.numerals import is_empty
from oddspan.site.formats.roster import Index
from oddspan.site.formats.table import Rank, heading, of_a_record, shown
from oddspan.site.settings import NO_TIMES, ReadingsSettings, how_to_set

_ROLES: Final = {
    "time": re.compile(
        r"((date|local|utc|unix|elapsed|epoch)\W?_?\W*)?time\W?(stamp)?([\W_].*)?"
        r"|(t|ts|tmstamp|x_value|elapsed|epoch|seconds|__index_level_0__)(\s*[(\[].*|_m?s)?"
    ),
    "date": re.compile(r"date(\s*[(\[].*)?"),
    "half": re.compile(r"am[\W_]*pm"),
    "value": re.compile(r"value(\s*[(\[].*)?"),
    "aside": re.compile(r"(comment|note|remark)s?|#|no\.?|index|row|scan|sample|rec(ord|nbr)?( no\.?)?"),
}
_ANNOTATION: Final = re.compile(r"\s*(?:[(\[](?P<unit>.*\D.*)[)\]]|, (?P<after>.+?)(?: \(.*)?|\bCH=\d+)$")
"""As in `S1 (µm/m)`, `S1, °C (serial number)` or `S1 CH=2`; but `S(1)` is a name."""
_TIME_OR_GAUGE: Final = re.compile(r"(?i)ts?(\s*[(\[](?P<index>\d+[)\]])?.*)?")
"""As `T(2)` or `Ts`, which loggers also call their temperatures."""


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


def mixed_units(units: Iterable[tuple[str, str, str]]) -> list[str]:
    """Takes a channel, a sensor and its unit. Only a notice, as one unit has many spellings."""
    channels: dict[str, dict[str, str]] = {}
    for channel, sensor, unit in units:
        if unit:
            channels.setdefault(channel, {}).setdefault(unit, sensor)
    return [
        f"channel {channel} compares different units, and none is converted: "
        + ", ".join(f"{sensor} in {unit}" for unit, sensor in list(found.items())[:3])
        for channel, found in channels.items()
        if len(found) > 1
    ]


class Columns:
    def __init__(
        self, path: Path, header: list[str], units: Sequence[str], sensors: Index, stated: ReadingsSettings
    ) -> None:
        self._path, self._header = path, header
        self._roles = [role(cell) for cell in header]
        self.long = "sensor" in self._roles and "value" in self._roles
        self.of_sensors: dict[int, int] = {}
        """For a wide file, the column of each sensor that has one."""
        self.units: dict[int, str] = {}
        """By sensor."""
        self.round = self._only("round")
        named = [(None, "") if self.long else sensor_and_unit(cell, sensors) for cell in header]
        passable = [_passable(cell, sensors) for cell in header]
        # A sensor may be called "T" or "Date", and even "time" beside a `round` or after a `time`.
        times = [column for column, cell in enumerate(header) if heading(cell) == "time"]
        clocks = [self.round, *times[: self.round is None or len(times) > 1]]
        for column, (sensor, _) in enumerate(named):
            if sensor is not None and column not in clocks:
                self._roles[column] = "a sensor's"
        for column, names in enumerate(passable):
            if names and self._follows_a_clock(column):
                self._roles[column] = "a sensor's"
        self.by_rows = stated.time_column == [NO_TIMES]
        """The file has no times, and each row is the next record."""
        if self.by_rows and self.long:
            raise UserError(f"{path} has a row for each reading, so time_column cannot be {NO_TIMES!r}")
        self.clock = [] if self.by_rows else list(map(self._find, stated.time_column or [])) or self._clock()
        """The columns that give the time, such as a date and a time of day."""
        whole = [column for column in self.clock if stated.time_column or column != self._only("half")]
        self.optional_half = whole != self.clock and "%I" not in (stated.time_format or "")
        """The clock ends in a column of AM and PM that no setting calls for."""
        self.label = [part for column in whole for part in (header[column], units[column]) if part]
        used = [self.round, *self.clock]
        if self.long:
            self.sensor, self.value = self._roles.index("sensor"), self._roles.index("value")
            used += [self._only("sensor"), self._only("value")]
        # Beside `S3`, `S3 (spare)` is another sensor, if a revision may have that.
        own = [(n, s, unit) for n, (s, unit) in enumerate(named) if s is not None and n not in used]
        fewest = {s: len(passable[n]) for n, s, _ in sorted(own, key=lambda each: -len(passable[each[0]]))}
        for column, sensor, unit in own:
            if len(passable[column]) == fewest[sensor]:
                if self.of_sensors.setdefault(sensor, column) != column:
                    both = f"columns {self.of_sensors[sensor] + 1} and {column + 1}"
                    cure = f'{how_to_set("headings")} to name one anew, as in {{{column + 1} = "S2"}}'
                    raise UserError(f"{path}, {both}: duplicate sensor {shown(header[column])}; {cure}")
                self.units[sensor] = units[column] or unit
        self.read = {column for column in (*used, *self.of_sensors.values()) if column is not None} or {0}
        unread = [column for column, cell in enumerate(header) if cell and column not in self.read]
        self._refuse_other_clocks([column for column in unread if self._roles[column] != "a sensor's"])
        self.passed = {header[column]: passable[column] for column in unread if passable[column]}
        """As in `Index`."""
        unread = [column for column in unread if header[column] not in self.passed]
        self.notices = [f"not read: the column {shown(header[column])}" for column in unread]
        if not self.long and len(self.of_sensors) < len(sensors.numbers):
            self._refuse_strangers(unread, sensors)

    def _follows_a_clock(self, column: int) -> bool:
        """Whether it is headed as a gauge might be, and the time has come before under another word."""
        if not (short := _TIME_OR_GAUGE.fullmatch(self._header[column])):
            return False
        kinds = ("time", "date") if short["index"] else ("time",)
        words = [_first_word(self._header[n]) for n in range(column) if self._roles[n] in kinds]
        return bool(words) and _first_word(short[0]) not in words

    def _only(self, role: str) -> int | None:
        if self._roles.count(role) > 1:
            raise UserError(f"{self._path}: the column {role!r} appears twice")
        return self._roles.index(role) if role in self._roles else None

    def _clock(self) -> list[int]:
        times = [column for column, role in enumerate(self._roles) if role == "time"]
        plain = [column for column in times if heading(self._header[column]) == "time"]
        if plain or self.round is not None:
            times = plain
        if len(times) > 1:
            first, second = (shown(self._header[column]) for column in times[:2])
            raise UserError(
                f"{self._path}: {first} and {second} could each be the time; {how_to_set('time_column')}"
            )
        if self.round is not None and not times:
            return []
        if not (clock := [column for column in (self._only("date"), *times) if column is not None]):
            raise UserError(f"{self._path} has no column 'round' or 'time'; {how_to_set('time_column')}")
        return clock + [column for column in [self._only("half")] if column is not None]

    def _find(self, stated: str | int) -> int:
        cells = [cell.casefold() for cell in self._header]
        if isinstance(stated, str) and cells.count(stated.strip().casefold()) == 1:
            return cells.index(stated.strip().casefold())
        if isinstance(stated, int) and 1 <= stated <= len(cells):
            return stated - 1
        found = ", ".join(map(shown, self._header[:8]))
        raise UserError(
            f"{self._path}: time_column {stated!r} must be one column of the header, which has {found}"
        )

    def _refuse_other_clocks(self, unread: list[int]) -> None:
        """Some loggers put a column of times before each group of channels that shares a rate."""
        words = [_first_word(cell.casefold()) for cell in self._header]
        for column, clock in product(unread, self.clock[:1]):
            alike = self._roles[column] == "time" or words[column] == words[clock] != []
            if not alike or column > max(self.of_sensors.values(), default=0):
                continue
            if any(min(column, clock) < each < max(column, clock) for each in self.of_sensors.values()):
                raise UserError(
                    f"{self._path}, column {column + 1}: {shown(self._header[column])} may hold other times "
                    "for the columns after it. Export all channels at one rate; if they are, "
                    f'{how_to_set("headings")} to {{{column + 1} = ""}}'
                )

    def _refuse_strangers(self, unread: list[int], sensors: Index) -> None:
        """While a sensor lacks a column, one that has no known use is more likely that one, misspelt."""
        for column in unread:
            if self._roles[column] not in ("aside", "time", "date"):
                raise UserError(
                    f"{self._path}, column {column + 1}: {sensors.why_not(self._header[column])} (the "
                    "columns must be round or time, and then sensor and value, or one for each sensor); "
                    f'to pass it over, {how_to_set("headings")} to {{{column + 1} = ""}}; '
                    "if it is part of the time, set time_column"
                )
        if not self.of_sensors:
            raise UserError(f"{self._path} has no column of readings")
