"""A site's settings: the queries, the radio, and the shape of a generated bridge."""

import json
import re
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime, tzinfo
from decimal import Decimal
from difflib import get_close_matches
from typing import Any, Final, NamedTuple

from msgspec import Struct, structs

from oddspan.detect.limits import Limits

SLOTS_PER_SECOND: Final = 100
FREQUENCIES: Final = 16
DRIFT_PPM: Final = 5.0
DATE_ORDERS: Final = ("dmy", "mdy", "ymd")
TIME_UNITS_US: Final = {"ns": 1e-3, "us": 1, "ms": 1e3, "s": 1e6, "min": 60e6, "h": 3600e6, "d": 86_400e6}
CALENDARS: Final = {"unix": ("s", 0), "unix_ms": ("ms", 0), "excel": ("d", 25_569), "matlab": ("d", 719_529)}
"""Dates as numbers: each one's unit, and its number for the start of 1970."""
DRIFT_DAYS: Final = 7
USUAL_K: Final = 10
READINGS_PER_K: Final = 20
LEAST_PEERS: Final = 3
"""Of two sensors that disagree, each is as far out as the other."""
TABLE_FORMATS: Final = "csv", "toa5"
JSON_FORMATS: Final = "json", "chirpstack", "things-stack", "csijson", "senml"
NO_TIMES: Final = "none"
_MARKER_SIZES: Final = (999, 999.9, 999.99, 6999, 7999, 9999, 9999.9, 9999.99, 32_767, 99_999, 999_999)
_OF_ONE_SIGN: Final = (-999.25, -32_768, 65_535)
USUAL_MARKERS: Final[list[float]] = [*_MARKER_SIZES, *(-size for size in _MARKER_SIZES), *_OF_ONE_SIGN]
"""The numbers that loggers write where they have no value."""
_OF_ONE_FILE: Final = "header_row", "first_row", "headings", "time_column", "temperatures"
STEP_RANGE: Final = 2**32
"""No two readings are this many steps apart."""


class DriftSettings(NamedTuple):
    size: float
    """In the channel's unit or, if it `is_share`, as a share of the sensor's level."""
    is_share: bool
    days: int

    @property
    def as_written(self) -> str:
        return f"{100 * self.size:.12g}%" if self.is_share else f"{self.size:.12g}"


@dataclass(frozen=True)
class Channel:
    name: str
    unit: str
    resolution: float
    k: int
    threshold_steps: int | None
    top: int | None
    sample_uc: float
    limits: Limits = ()
    range: tuple[float, float] | None = None
    """What its sensors can measure, before the baseline is subtracted. A value outside it is no reading."""
    drift: DriftSettings | None = None
    fed: bool = False
    """A feed reads its sensors, while the site's rounds are those of a mesh."""

    @property
    def has_query(self) -> bool:
        """Whether it asks for distances. If not, k and its number of sensors do not matter."""
        return self.threshold_steps is not None or self.top is not None

    def crowding(self, sensors: int) -> str | None:
        """Why k is too great for so many sensors: a healthy one's k-th nearest would be a faulty one."""
        if self.threshold_steps is None or not self.k < sensors <= 2 * self.k:
            return None
        faults = "one fault" if sensors == self.k + 1 else f"{sensors - self.k} faults"
        cure = (
            f"set k = {usual_k(sensors)}" if sensors >= LEAST_PEERS else "use limits in place of a threshold"
        )
        return (
            f"channel {self.name} has k = {self.k} for {sensors} sensors, so {faults} would raise an alarm "
            f"on every one; {cure}"
        )

    def in_units(self, steps: int) -> str:
        """Exactly, so that it can be pasted into site.toml."""
        return f"{(Decimal(str(self.resolution)) * steps).normalize():f}"


@dataclass(frozen=True)
class Radio:
    range_m: float | None
    loss: float | None
    burst_slots: float | None
    drift_ppm: float = DRIFT_PPM


UC_PER_MAH: Final = 3.6e6
BATTERY_MAH: Final = 0.001, 10**6
"""The least and the most that a battery may hold."""
MAINS_MAH: Final = 1e9
"""Mains power counts as a battery that nothing empties, so no arithmetic needs a case for it."""


class BatterySettings(Struct, frozen=True):
    capacity_mah: float = 2000
    sleep_ua: float = 2

    @property
    def capacity_uc(self) -> float:
        return self.capacity_mah * UC_PER_MAH


@dataclass(frozen=True)
class Bridge:
    spans: int = 1
    sensors_per_span: int = 6000
    rounds: int | None = None
    """None: the readings never end."""
    seed: int = 0
    baselines: bool = False
    """Whether its strain gauges have thermometers, and subtract what they read when sound."""


class AlarmSettings(Struct, frozen=True):
    on_rounds: int = 3
    off_rounds: int = 10
    unreached_rounds: int = 10
    watched_sensors: int = 100
    watched_neighbours: int = 3


class FeedSettings(Struct, frozen=True):
    late_seconds: float | None = None
    """How long after its time a round waits for records that it lacks."""
    save_values: bool = True
    """Otherwise a round keeps only the values of listed and watched sensors, as on a mesh."""
    carry_seconds: float = 3600
    """For so long a sensor's last reading stands in for a missing one, as a peer of the others."""
    round_seconds: float | None = None
    """Of the fed channels beside a mesh, if it is not the site's."""


class Learning(Struct, frozen=True):
    """Whose periods of learning their baselines are open."""

    all: bool = False
    channels: tuple[str, ...] = ()
    sensors: tuple[str, ...] = ()


class ReadingsSettings(Struct, frozen=True):
    """What a readings file may be unable to show of itself."""

    decimal_mark: str | None = None
    date_order: str | None = None
    time_zone: str | None = None
    interval_seconds: float | None = None
    due_seconds: dict[str, float] | None = None
    """By sensor or channel: the time between its readings, where that is longer than a round."""
    encoding: str | None = None
    """Of every table that has no byte-order mark."""
    header_row: int | None = None
    first_row: int | None = None
    headings: dict[int, str] | None = None
    """By column. Rows and columns count from 1."""
    time_column: list[str | int] | None = None
    time_format: str | None = None
    start_time: str | None = None
    am_pm: list[str] | None = None
    missing: list[str | float] | None = None
    not_missing: list[float] | None = None
    uneven_rows: str | None = None
    ignore: list[str] | None = None
    """Names in the readings and events that are passed over while no sensor or gateway has them."""
    ignore_units: list[str] | None = None
    """Labels in the readings that are wrong, or only look like units."""
    temperatures: dict[str, Any] | None = None
    """The settings that differ for the temperatures file."""

    @property
    def of_temperatures(self) -> "ReadingsSettings":
        """Those that point to rows and columns of the readings file say nothing of another."""
        return structs.replace(self, **dict.fromkeys(_OF_ONE_FILE) | (self.temperatures or {}))

    @property
    def doubted(self) -> list[float]:
        """The usual markers that the site has not declared to be readings."""
        readings = USUAL_MARKERS if self.missing == [] else self.not_missing or ()
        return [marker for marker in USUAL_MARKERS if marker not in readings]


class Declaration(Struct, frozen=True):
    """A live source, as `[sources.NAME]` describes it. docs/sources.md explains each setting."""

    name: str = ""
    """One that the feed has proposed has none."""
    paths: tuple[str, ...] = ()
    """Globs, which are absolute or begin in the site's folder."""
    whole_files: bool = False
    topic: str | None = None
    """With its broker, as in mqtt://HOST/TOPIC."""
    client_id: str | None = None
    late_seconds: float | None = None
    format: str = "csv"
    quantity: str = "readings"
    records: str | None = None
    separator: str = ","
    header: tuple[str, ...] = ()
    """For a table that has none."""
    sensor_column: str | None = None
    value_column: str | None = None
    unit_column: str | None = None
    temperature_column: str | None = None
    unit: str = ""
    sensors: dict[str, str] = {}
    """By the name that the logger writes."""
    thermometers: dict[str, list[str]] = {}
    """By the name that the logger writes, the sensors whose temperature it gives."""
    only: dict[str, list[str | float | bool]] = {}
    """By column, the cells with which a record counts."""
    spare: tuple[str, ...] = ()
    """Columns that may become sensors, and say nothing of the others."""
    stated: ReadingsSettings = ReadingsSettings()
    """The settings that it shares with `[readings]`. It takes none from there."""

    @property
    def table(self) -> dict[str, Any]:
        """As site.toml has it."""
        own, usual = (structs.asdict(x) | structs.asdict(x.stated) for x in (self, Declaration()))
        return {key: own[key] for key in own if own[key] != usual[key] and key not in ("name", "stated")}


@dataclass(frozen=True)
class SiteSettings:
    name: str
    round_slots: int
    channels: list[Channel]
    radio: Radio
    alarms: AlarmSettings
    bridge: Bridge | None
    battery: BatterySettings
    readings: ReadingsSettings
    feed: FeedSettings
    learning: Learning | None = None
    sources: tuple[Declaration, ...] = ()

    @property
    def has_fed_channels(self) -> bool:
        return any(channel.fed for channel in self.channels)

    @property
    def fed_round_slots(self) -> int:
        return round((self.feed.round_seconds or 0) * SLOTS_PER_SECOND) or self.round_slots


def usual_k(readings: int) -> int:
    """It leaves enough readings for each unit of k that a small population is not flagged whole."""
    return min(max(readings // READINGS_PER_K, 1), USUAL_K)


def suggest(word: str, known: Iterable[str], cutoff: float = 0.6) -> str:
    """The end of a message about a word that is not known."""
    spellings = {name.casefold(): name for name in known}
    close = get_close_matches(word.casefold(), spellings, n=1, cutoff=cutoff)
    return f"; did you mean {spellings[close[0]]!r}?" if close else ""


def how_to_set(*keys: str, **values: object) -> str:
    """The end of a message about something that a file cannot show. `import-toa5` has options for a few."""
    first, lines = next(iter((*keys, *values))), [f"{key} = {as_toml(each)}" for key, each in values.items()]
    advice = f"set {' and '.join([*keys, *lines])} in site.toml's [readings]"
    if first in ("encoding", "date_order", "time_zone", "decimal_mark"):
        return f"{advice}, or import with --{first.replace('_', '-')}"
    return f"{advice}, or import with --every" if first == "interval_seconds" else advice


def how_to_add(stated: ReadingsSettings, **more: Any) -> str:
    """As `how_to_set`, for a list or a table. The advice keeps what the site has there already."""
    ((key, added),) = more.items()
    had = getattr(stated, key) or type(added)()
    return how_to_set(**{key: had | added if isinstance(added, dict) else had + added})


def as_toml(value: object) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{as_toml(key)} = {as_toml(each)}" for key, each in value.items()) + "}"
    if isinstance(value, list | tuple):
        return f"[{', '.join(map(as_toml, value))}]"
    return json.dumps(value, ensure_ascii=False, default=_plain).removesuffix(".0")


def _plain(value: object) -> float | str:
    return float(value) if isinstance(value, Decimal) else str(value)


def time_zone(name: str) -> tzinfo:
    """A name from the time zone database, or an offset such as `+02:00` or `GMT-5`."""
    offset = re.fullmatch(r"(?:z|utc|gmt)?\s*(?:([+-])(\d\d?)(?::?(\d\d))?)?", name.lower())
    if offset is None:
        from zoneinfo import ZoneInfo

        return ZoneInfo(name)
    sign, hours, minutes = offset.groups("")
    zone = datetime.fromisoformat(f"2000-01-01T00:00{sign or '+'}{hours:0>2}:{minutes:0>2}").tzinfo
    assert zone is not None
    return zone
