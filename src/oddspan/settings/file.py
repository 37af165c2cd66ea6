"""Reading and checking site.toml."""

import io
import math
import re
import tomllib
from collections.abc import Iterable
from datetime import date, datetime
from decimal import Decimal
from fractions import Fraction
from itertools import pairwise
from pathlib import Path
from typing import Any, Final

import jmespath
from msgspec import structs

from oddspan.detect.limits import LIMIT_NAMES, Limit, Limits
from oddspan.errors import UserError
from oddspan.settings import limits
from oddspan.settings.brokers import Broker
from oddspan.settings.schema import (
    BATTERY_MAH,
    CALENDARS,
    DATE_ORDERS,
    DRIFT_DAYS,
    DRIFT_PPM,
    JSON_FORMATS,
    SLOTS_PER_SECOND,
    STEP_RANGE,
    TABLE_FORMATS,
    TIME_UNITS_US,
    AlarmSettings,
    BatterySettings,
    Bridge,
    Channel,
    Declaration,
    DriftSettings,
    FeedSettings,
    Learning,
    Radio,
    ReadingsSettings,
    SiteSettings,
    suggest,
    time_zone,
)

_LONG_KEY: Final = re.compile(
    rf"""(?:\.[ \t]*+(?:[\w-]++|"(?:[^"\\\n]|\\.)*+"|'[^'\n]*+')[ \t]*+){{{limits.MAX_KEY_PARTS}}}"""
)
_OF_A_SITE: Final = "interval_seconds", "due_seconds", "temperatures"
"""The keys of `[readings]` that no source has."""


class _Section:
    """One TOML table, whose keys are all known."""

    def __init__(self, where: str, table: Any, keys: str) -> None:
        if not isinstance(table, dict):
            raise UserError(f"{where} must be a table of settings, not {table}")
        self.where, known = where, keys.split()
        self.values: dict[str, Any] = {}
        for key, value in table.items():
            if key.lower() not in known:
                hint = suggest(key, known) or f"; the settings here are {', '.join(known)}"
                raise UserError(f"{where} has no setting {key!r}{hint}")
            if key.lower() in self.values:
                raise UserError(f"{where} sets {key.lower()} twice")
            self.values[key.lower()] = value

    def require(self, *keys: str) -> None:
        for key in keys:
            if key not in self.values:
                raise UserError(f"{self.where} needs {key}")

    def text(self, key: str, default: str) -> str:
        value = self.values.get(key, default)
        if not isinstance(value, str):
            raise UserError(f"{self.where} {key} must be text in quotes, not {value}")
        return value

    def flag(self, key: str, default: bool = False) -> bool:
        if not isinstance(value := self.values.get(key, default), bool):
            raise UserError(f"{self.where} {key} must be true or false, without quotes")
        return value

    def choice(self, key: str, *known: str) -> str:
        """The first is the default."""
        if (value := self.text(key, known[0]).lower()) not in known:
            raise UserError(f"{self.where} {key} is {value!r}; it must be {' or '.join(map(repr, known))}")
        return value

    def lists(self, key: str, example: str, *kinds: type) -> dict[str, list[Any]]:
        """A table of lists, under keys of the user's choice."""
        if not isinstance(table := self.values.get(key, {}), dict):
            raise UserError(f"{self.where} {key} must be a table, such as {example}")
        own = _Section(f"{self.where} {key}:", {}, "")
        own.values = table
        return {name: own.listed(name, f"as in {example}", *kinds) or [] for name in table}

    def listed(self, key: str, rule: str, *kinds: type) -> list[Any] | None:
        """One value stands for a list of it."""
        if (value := self.values.get(key)) is None:
            return None
        values = value if isinstance(value, list) else [value]
        if any(type(each) not in kinds for each in values):
            raise UserError(f"{self.where} {key} must be {rule}")
        return [float(each) if isinstance(each, Decimal) else each for each in values]

    def exact(self, key: str, low: float, high: float) -> Fraction | None:
        value = self.values.get(key)
        if value is None:
            return None
        if type(value) not in (int, Decimal):
            raise UserError(f"{self.where} {key} must be a number without quotes, not {value!r}")
        if not low <= float(Decimal(value)) <= high:
            raise UserError(f"{self.where} {key} is {value}; it must be from {low:,} to {high:,}")
        return Fraction(value) if float(value) else Fraction()

    def number(self, key: str, low: float, high: float) -> float | None:
        value = self.exact(key, low, high)
        return None if value is None else float(value)

    def whole(self, key: str, low: int, high: int) -> int | None:
        value = self.exact(key, low, high)
        if value is not None and value.denominator != 1:
            raise UserError(f"{self.where} {key} is {self.values[key]}; it must be a whole number")
        return None if value is None else int(value)


def read_settings(path: Path, name: str | None = None) -> SiteSettings:
    """`name` is for a site that gives itself none, and by default that of its folder."""
    try:
        if path.stat().st_size > limits.MAX_SETTINGS_BYTES:
            raise UserError(f"{path} is larger than the limit of {limits.MAX_SETTINGS_BYTES:,} bytes")
        text = path.read_text(encoding="utf-8-sig")
    except UnicodeDecodeError:
        raise UserError(f"{path} is not UTF-8 text; save it as UTF-8") from None
    except OSError as error:
        raise UserError(f"{path}: {error.strerror}") from None
    return parse_settings(text, path, name)


def parse_settings(text: str, path: Path, name: str | None = None) -> SiteSettings:
    if _LONG_KEY.search(text):
        raise UserError(
            f"{path} has a key of over {limits.MAX_KEY_PARTS} dotted parts, and no setting has over 4"
        )
    try:
        table = tomllib.loads(text, parse_float=Decimal)
    except (ValueError, ArithmeticError, RecursionError) as error:
        raise UserError(f"{path} is not valid TOML: {error}") from None
    keys = "name round_seconds radio battery channels alarms readings feed sources bridge learning"
    top = _Section(f"{path}:", table, keys)
    least_s, most_s = limits.MIN_ROUND_SECONDS, limits.MAX_ROUND_SECONDS
    seconds = top.exact("round_seconds", least_s, limits.MAX_WIRED_ROUND_SECONDS) or Fraction(30)
    if seconds > most_s and top.values.keys() & {"radio", "bridge"}:
        rule = f"it must be from {least_s} to {most_s}, unless the sensors are wired: then take [radio] out"
        raise UserError(f"{path}: round_seconds is {top.values['round_seconds']}; {rule}")
    if (seconds * SLOTS_PER_SECOND).denominator != 1:
        raise UserError(f"{path}: round_seconds must be a whole number of 10 ms slots")
    channels = top.values.get("channels")
    if not isinstance(channels, dict) or not channels:
        raise UserError(f"{path} needs at least one [channels.NAME] table")
    if len(channels) > limits.MAX_CHANNELS:
        raise UserError(f"{path} has {len(channels):,} channels; the limit is {limits.MAX_CHANNELS}")
    radio = _Section(f"{path}: [radio]", top.values.get("radio", {}), "range_m loss burst_slots drift_ppm")
    drift_ppm = radio.number("drift_ppm", 0, 1000)
    settings = SiteSettings(
        name=top.text("name", name or path.resolve().parent.name),
        round_slots=int(seconds * SLOTS_PER_SECOND),
        channels=[_channel(path, name, table) for name, table in channels.items()],
        radio=Radio(
            radio.number("range_m", 0, 10**7),
            radio.number("loss", 0, 1),
            radio.number("burst_slots", 1, 10**6),
            DRIFT_PPM if drift_ppm is None else drift_ppm,
        ),
        battery=_battery(path, top.values.get("battery", {})),
        readings=readings_settings(f"{path}: [readings]", top.values.get("readings", {})),
        feed=_feed(path, top.values.get("feed", {})),
        alarms=_alarms(path, top.values.get("alarms", {})),
        bridge=_bridge(path, top.values["bridge"]) if "bridge" in top.values else None,
        learning=_learning(path, top.values["learning"], channels) if "learning" in top.values else None,
        sources=_sources(path, top.values.get("sources", {})),
    )
    _require_two_sides(path, settings)
    return settings


def _require_two_sides(path: Path, settings: SiteSettings) -> None:
    if all(channel.fed for channel in settings.channels):
        raise UserError(f"{path}: `fed` is for channels beside a mesh; if loggers read them all, take it out")
    if settings.has_fed_channels and settings.bridge:
        raise UserError(f"{path}: a fed channel needs a sensors.csv in place of [bridge]")
    if settings.feed.round_seconds and not settings.has_fed_channels:
        raise UserError(
            f"{path}: [feed] round_seconds is for channels with fed = true; set the site's own in its place"
        )


def _channel(path: Path, name: str, table: Any) -> Channel:
    if not name or name != name.strip() or len(name) > limits.MAX_NAME_CHARS or not name.isprintable():
        raise UserError(
            f"{path}: the channel name {name!r} must be 1 to {limits.MAX_NAME_CHARS} printable characters, "
            "with no space at either end"
        )
    keys = f"unit resolution k threshold top sample_uc range drift drift_days fed {' '.join(LIMIT_NAMES)}"
    section = _Section(f"{path}: [channels.{name}]", table, keys)
    section.require("resolution")
    resolution, k = section.exact("resolution", 1e-30, 1e30), section.whole("k", 1, limits.MAX_K)
    assert resolution is not None
    fixed, drift = _limits(section, resolution), _drift(section)
    if not (fixed or drift) or section.values.keys() & {"threshold", "top"}:
        section.require("k")
    threshold, sample_uc = section.exact("threshold", 0, 1e40), section.number("sample_uc", 0, 10**10)
    return Channel(
        name=name,
        unit=section.text("unit", ""),
        resolution=float(resolution),
        k=k or 1,
        threshold_steps=None if threshold is None else min(math.ceil(threshold / resolution), STEP_RANGE),
        top=section.whole("top", 0, limits.MAX_TOP) or None,
        sample_uc=40 if sample_uc is None else sample_uc,
        limits=fixed,
        range=_range(section),
        drift=drift,
        fed=section.flag("fed"),
    )


def _drift(section: _Section) -> DriftSettings | None:
    days, given = (
        section.whole("drift_days", 1, limits.MAX_DRIFT_DAYS) or DRIFT_DAYS,
        section.values.get("drift"),
    )
    if isinstance(given, str):
        if not ((percent := re.fullmatch(r"([0-9]{1,3}(\.[0-9]+)?) ?%", given)) and float(percent[1])):
            raise UserError(
                f'{section.where} drift is {given!r}; it must be such as 10, or "0.75%" in quotes'
            )
        return DriftSettings(float(Decimal(percent[1]) / 100), True, days)
    if "drift_days" in section.values:
        section.require("drift")
    size = section.number("drift", 1e-30, 1e40)
    return DriftSettings(size, False, days) if size else None


def _range(section: _Section) -> tuple[float, float] | None:
    rule = "the least and the greatest valid value, such as [-3000, 3000]"
    if (ends := section.listed("range", rule, int, Decimal)) is None:
        return None
    if len(ends) != 2 or not ends[0] < ends[1]:
        raise UserError(f"{section.where} range must be {rule}")
    return float(Decimal(ends[0])), float(Decimal(ends[1]))


def _limits(section: _Section, resolution: Fraction) -> Limits:
    """Each is rounded inwards to a whole step, which leaves the same readings beyond it."""
    values = {name: section.exact(name, -1e40, 1e40) for name in LIMIT_NAMES}
    given = {name: value for name, value in values.items() if value is not None}
    for lower, higher in pairwise(given):
        if given[lower] >= given[higher]:
            raise UserError(
                f"{section.where} {lower} is {section.values[lower]}; "
                f"it must be below {higher}, which is {section.values[higher]}"
            )
    found = []
    for name, value in given.items():
        steps = (math.floor if name.startswith("high") else math.ceil)(value / resolution)
        found.append(Limit(name, max(-STEP_RANGE, min(steps, STEP_RANGE))))
    return tuple(found)


def _battery(path: Path, table: Any) -> BatterySettings:
    bounds = {"capacity_mah": BATTERY_MAH, "sleep_ua": (0, 10**6)}
    section = _Section(f"{path}: [battery]", table, " ".join(bounds))
    return BatterySettings(**{key: section.number(key, *bounds[key]) or 0 for key in section.values})


def _alarms(path: Path, table: Any) -> AlarmSettings:
    section = _Section(f"{path}: [alarms]", table, " ".join(AlarmSettings.__struct_fields__))
    bounds = {"watched_sensors": (0, limits.MAX_WATCHED), "watched_neighbours": (0, limits.MAX_NEIGHBOURS)}
    given = {key: section.whole(key, *bounds.get(key, (1, limits.MAX_ROUNDS))) for key in section.values}
    return AlarmSettings(**{key: value or 0 for key, value in given.items()})


def _feed(path: Path, table: Any) -> FeedSettings:
    section = _Section(f"{path}: [feed]", table, "late_seconds save_values carry_seconds round_seconds")
    seconds = section.exact("round_seconds", limits.MIN_ROUND_SECONDS, limits.MAX_WIRED_ROUND_SECONDS)
    if seconds and (seconds * SLOTS_PER_SECOND).denominator != 1:
        raise UserError(f"{section.where} round_seconds must be a whole number of 10 ms slots")
    own = FeedSettings(
        section.number("late_seconds", 0, 10**6),
        section.flag("save_values", True),
        round_seconds=float(seconds) if seconds else None,
    )
    carry_seconds = section.number("carry_seconds", 0, 10**6)
    return own if carry_seconds is None else structs.replace(own, carry_seconds=carry_seconds)


def _sources(path: Path, tables: Any) -> tuple[Declaration, ...]:
    if not isinstance(tables, dict):
        raise UserError(f"{path}: each source needs a table of its own, such as [sources.pier]")
    found = tuple(declaration(f"{path}: [sources.{name}]", name, table) for name, table in tables.items())
    owners: dict[object, str] = {}
    for each in found:
        key = (Broker.at(each.topic)[1:3], each.client_id) if each.topic and each.client_id else each.name
        if (other := owners.setdefault(key, each.name)) != each.name:
            raise UserError(f"{path}: [sources.{each.name}] needs another client_id than [sources.{other}]")
    return found


def partial_declaration(where: str, name: str, table: Any) -> Declaration:
    """Each setting is checked by itself."""
    own = [key for key in Declaration.__struct_fields__ if key not in ("name", "stated")]
    shared = [key for key in ReadingsSettings.__struct_fields__ if key not in _OF_A_SITE]
    section = _Section(where, table, " ".join(own + shared))
    texts = "topic", "client_id", "records", "sensor_column", "value_column", "unit_column"
    given: dict[str, Any] = {key: section.text(key, "") or None for key in (*texts, "temperature_column")}
    for key in "paths", "header", "spare":
        given[key] = tuple(section.listed(key, "a list of texts in quotes", str) or ())
    sensors = section.lists("sensors", '{"Strain(1)" = "H1"}', str)
    if any(len(each) != 1 for each in sensors.values()):
        raise UserError(f"{where} sensors must give one sensor for each name")
    return Declaration(
        name,
        whole_files=section.flag("whole_files"),
        late_seconds=section.number("late_seconds", 0, 10**6),
        format=section.choice("format", *TABLE_FORMATS, *JSON_FORMATS),
        quantity=section.choice("quantity", "readings", "temperatures"),
        separator=section.text("separator", ","),
        unit=section.text("unit", ""),
        sensors={key: each[0] for key, each in sensors.items()},
        thermometers=section.lists("thermometers", '{"T1" = ["H1", "H2"]}', str),
        only=section.lists("only", '{quality = "good"}', str, int, Decimal, bool),
        stated=readings_settings(where, {key: x for key, x in section.values.items() if key in shared}),
        **given,
    )


def declaration(where: str, name: str, table: Any) -> Declaration:
    found = partial_declaration(where, name, table)
    is_a_table, by_number = found.format in TABLE_FORMATS, int in map(type, found.stated.time_column or ())
    is_preset = not is_a_table and found.format != "json"
    for is_so, rule in (
        (name, "needs a name"),
        (bool(found.paths) != bool(found.topic), "needs either paths or a topic"),
        (all(found.paths) and "\0" not in "".join(found.paths), "has a path that no file can have"),
        (len(found.separator) == 1 and found.separator not in '"\r\n', "separator must be one character"),
        (not (found.records and is_a_table), "records is for JSON; set format"),
        (is_a_table or not by_number, "time_column must name a key"),
        (not by_number or found.header or found.stated.header_row, "needs header_row for that time_column"),
        (found.sensor_column or is_preset or not found.value_column, "needs sensor_column for its values"),
    ):
        if not is_so:
            raise UserError(f"{where} {rule}")
    try:
        if found.topic and Broker.at(found.topic).password:
            raise UserError("every user can read the site; give the password to the feed's --password-file")
        if found.records:
            jmespath.compile(found.records)
    except (UserError, ValueError) as error:
        raise UserError(f"{where}: {error}") from None
    return found


def _learning(path: Path, table: Any, known: Iterable[str]) -> Learning:
    section = _Section(f"{path}: [learning]", table, "all channels sensors")
    channels, sensors = (section.listed(key, "names in quotes", str) or () for key in ("channels", "sensors"))
    if not isinstance(everyone := section.values.get("all", False), bool) or not section.values:
        raise UserError(f"{section.where} needs all = true, or a list of channels or sensors")
    for name in set(channels).difference(known):
        raise UserError(
            f"{section.where} names the channel {name!r}, which is not here{suggest(name, known)}"
        )
    return Learning(everyone, tuple(channels), tuple(sensors))


def readings_settings(where: str, table: Any) -> ReadingsSettings:
    section = _Section(where, table, " ".join(ReadingsSettings.__struct_fields__))
    mark, order = section.text("decimal_mark", ""), section.text("date_order", "").lower()
    uneven = section.text("uneven_rows", "").lower()
    for key, value, known in (
        ("decimal_mark", mark, (".", ",")),
        ("date_order", order, DATE_ORDERS),
        ("uneven_rows", uneven, ("cut", "whole")),
    ):
        if value and value not in known:
            raise UserError(f"{where} {key} is {value!r}; it must be {' or '.join(map(repr, known))}")
    checks = {
        "time_zone": (time_zone, "such as 'Europe/Athens', '+02:00' or 'UTC'"),
        "encoding": (
            lambda name: io.TextIOWrapper(io.BytesIO(), name),
            "such as 'windows-1252' or 'shift-jis'",
        ),
        "start_time": (datetime.fromisoformat, "such as '2027-03-16 08:00:00'"),
        "time_format": (
            _time_format,
            f"one of {', '.join([*TIME_UNITS_US, *CALENDARS])}, or a pattern such as '%d.%m.%Y %I:%M:%S %p'",
        ),
    }
    if isinstance(section.values.get("start_time"), date):
        section.values["start_time"] = section.values["start_time"].isoformat()
    for key, (check, rule) in checks.items():
        try:
            if value := section.text(key, ""):
                check(value)
        except (ValueError, LookupError, OSError, re.error):
            raise UserError(f"{where} {key} is {value!r}; it must be {rule}") from None
    headings = section.values.get("headings", {})
    if not isinstance(headings, dict) or not all(
        re.fullmatch("[1-9][0-9]{0,6}", column) and isinstance(text, str) for column, text in headings.items()
    ):
        raise UserError(f'{where} headings must go by column, such as {{1 = "time", 4 = "S2"}}')
    header_row = section.whole("header_row", 1, limits.MAX_HEAD_ROWS)
    if len(am_pm := section.listed("am_pm", "two words in quotes", str) or []) not in (0, 2) or not all(
        am_pm
    ):
        raise UserError(f"{where} am_pm must be two words: for before noon, and for after")
    missing = section.listed("missing", "numbers, or words in quotes", str, int, Decimal)
    if any(isinstance(each, str) and re.fullmatch(r"[-+\d.,]*\d", each) for each in missing or ()):
        raise UserError(f"{where} missing must list numbers without quotes")
    due = section.values.get("due_seconds", {})
    if not isinstance(due, dict) or not all(
        type(each) in (int, Decimal) and 0 < float(each) <= 10**9 for each in due.values()
    ):
        raise UserError(f'{where} due_seconds must give seconds by sensor or channel, such as {{"T1" = 600}}')
    return ReadingsSettings(
        due_seconds={name: float(each) for name, each in due.items()} or None,
        decimal_mark=mark or None,
        date_order=order or None,
        interval_seconds=section.number("interval_seconds", 0.001, 10**9),
        header_row=header_row,
        first_row=section.whole("first_row", header_row or 1, limits.MAX_HEAD_ROWS + 1),
        headings={int(column): text.strip() for column, text in headings.items()} or None,
        time_column=section.listed("time_column", "headings or the numbers of columns", str, int) or None,
        am_pm=am_pm or None,
        missing=missing,
        not_missing=section.listed("not_missing", "numbers without quotes", int, Decimal) or None,
        uneven_rows=uneven or None,
        ignore=section.listed("ignore", "names in quotes", str) or None,
        temperatures=_restated(where.replace("[readings]", "[readings.temperatures]"), section),
        ignore_units=section.listed("ignore_units", "labels in quotes", str) or None,
        **{key: section.text(key, "") or None for key in checks},
    )


def _restated(where: str, readings: _Section) -> dict[str, Any] | None:
    if (table := readings.values.get("temperatures")) is None:
        return None
    own = " ".join(key for key in ReadingsSettings.__struct_fields__ if key != "temperatures")
    keys, settings = _Section(where, table, own).values, readings_settings(where, table)
    return {key: getattr(settings, key) for key in keys} or None


def _time_format(pattern: str) -> None:
    """A pattern must give back the hour that it wrote: `strptime` fills in what it lacks without a word."""
    if pattern not in TIME_UNITS_US and pattern not in CALENDARS:
        sample = datetime(2027, 3, 16, 20, tzinfo=time_zone("UTC"))
        read = datetime.strptime(sample.strftime(pattern), pattern)
        if read.date() != sample.date() or read.hour not in (0, sample.hour):
            raise ValueError(pattern)


def _bridge(path: Path, table: Any) -> Bridge:
    section = _Section(f"{path}: [bridge]", table, "spans sensors_per_span rounds seed baselines")
    sensors = section.whole("sensors_per_span", limits.MIN_SPAN_SENSORS, limits.MAX_SPAN_SENSORS)
    return Bridge(
        spans=section.whole("spans", 1, limits.MAX_SPANS) or Bridge.spans,
        sensors_per_span=sensors or Bridge.sensors_per_span,
        rounds=section.whole("rounds", 1, limits.MAX_ROUNDS),
        seed=section.whole("seed", 0, 2**63) or Bridge.seed,
        baselines=section.flag("baselines"),
    )
