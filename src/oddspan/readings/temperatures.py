"""A folder's temperatures file: each sensor's own, in °C, on the rounds of the readings.

It is read like a readings file, for a site whose sensors are all thermometers.
"""

import logging
import sys
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.errors import UserError
from oddspan.readings.cache import NoScratchError
from oddspan.readings.recording import Copy, Gauges, open_source
from oddspan.readings.roster import Index, some
from oddspan.readings.sources import ReadingsSource
from oddspan.readings.spool import Contents
from oddspan.readings.text import shown
from oddspan.readings.units import is_other_than_celsius
from oddspan.settings.schema import Channel
from oddspan.settings.values import Readings, no_readings

log = logging.getLogger(__name__)

RANGE_C: Final = -100, 200
"""Beyond it a thermometer has failed, or gives a marker such as -127."""
_CHANNEL: Final = Channel("temperature", "°C", 0.001, 1, None, None, 0, range=RANGE_C)
_REWORDED: Final = {
    "site.toml's [readings]": "site.toml's [readings.temperatures]",
    "infinite or beyond 32 bits of steps or their channel's range": "outside {} to {} °C".format(*RANGE_C),
    "the log's rounds": "the rounds of the readings",
    "; that needs a new data folder": "",
    "no reading": "no temperature",
    "no revision has a sensor": "sensors.csv has no",
}
_OF_GAPS: Final = "sensors with no", "some sensors record", "rounds in which"
"""Gaps matter only where a reading needs a temperature."""
NO_FILE: Final = "sensors.csv gives per_kelvin, so the site needs temperatures.csv or temperatures.parquet"


def plausible(celsius: NDArray[np.float64]) -> NDArray[np.float64]:
    """NaN in place of any other."""
    return np.where((celsius >= RANGE_C[0]) & (celsius <= RANGE_C[1]), celsius, np.nan)


class Thermometers:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.last_interval_s = 0.0
        """Of the log's last readings file, which a lone record keeps. It is set as a file joins the log."""
        self._kept: tuple[object, Copy] | None = None

    def values(self, gauges: Gauges, rounds: Contents, names: Sequence[str]) -> Readings:
        """A saved revision must be played. So what it cannot read is no temperature, and the log says why."""
        try:
            read = self._copy(gauges, rounds).values(names)
        except NoScratchError:
            raise
        except UserError as error:
            # A lone record's are read again as it joins the log, which knows how far off they may lie.
            if self.last_interval_s or not rounds.is_lone:
                log.error(
                    "%s; sensors lack temperatures until that is mended and this host is restarted", error
                )
            return no_readings(len(names))
        return lambda number: plausible(read(number))

    def fingerprint(self, most_bytes: int = sys.maxsize) -> tuple[int, int] | None:
        """The size and checksum of the file's beginning. None if it cannot be read, which `values` logs."""
        size = checksum = 0
        try:
            with self.path.open("rb") as file:
                while block := file.read(min(most_bytes - size, 1 << 20)):
                    size, checksum = size + len(block), zlib.crc32(block, checksum)
        except OSError:
            return None
        return size, checksum

    def go_by_date(self, gauges: Gauges, rounds: Contents) -> bool:
        """Otherwise only its place in the file says which record a temperature belongs to."""
        return bool(rounds.timeline and self._copy(gauges, rounds).contents.zones)

    def check(
        self, gauges: Gauges, rounds: Contents, readings: Copy, passes_over: Callable[[str], bool]
    ) -> list[str]:
        """Raises UserError for a fault, and returns what the user should be told."""
        with self._worded():
            require_celsius(self._source(gauges))
        copy = self._copy(gauges, rounds)
        notices = [reworded(each) for each in copy.contents.notices if not each.startswith(_OF_GAPS)]
        for cell, (names, refusal) in copy.contents.passed.items():
            if not any(map(passes_over, names)):
                if refusal:
                    raise UserError(reworded(refusal))
                notices.append(f"not read, as no sensor has this name: {shown(cell)}")
        if (lacking := _lacking(gauges, readings, copy)).any():
            notices.append(
                f"{lacking.sum():,} readings have no temperature in their round, and so are no reading;"
                f" sensors: {some(gauges.names, lacking > 0)}"
            )
        return [f"{self.path}: {notice}" for notice in notices]

    def _source(self, gauges: Gauges) -> ReadingsSource:
        sensors = Index(gauges.names, "sensor", "sensors.csv", lambda name: True)
        return open_source(self.path, sensors, gauges.settings.readings.of_temperatures)

    def _copy(self, gauges: Gauges, rounds: Contents) -> Copy:
        rounds = rounds.paced(self.last_interval_s)
        key = gauges.manner, rounds.rounds, rounds.timeline
        if self._kept and self._kept[0] == key and self._kept[1].serves(gauges):
            return self._kept[1]
        with self._worded():
            columns = self._source(gauges).columns
            alike = bool(columns.clock or columns.by_rows) == bool(rounds.timeline)
            copy = Copy(self.path, as_thermometers(gauges), within=rounds if alike else None)
        own = copy.contents
        if not alike and own.rounds != rounds.rounds:
            raise UserError(
                f"{self.path} has {own.rounds:,} rounds and the readings {rounds.rounds:,}, and only one of"
                " them has times, so they cannot be matched; give both times, or both rounds"
            )
        if own.zones and rounds.zones and bool(own.zones[0][1]) != bool(rounds.zones[0][1]):
            raise UserError(
                f"{self.path}: either its times or those of the readings name no zone, so they cannot be"
                " matched; set time_zone in site.toml's [readings]"
            )
        self._kept = key, copy
        return copy

    @contextmanager
    def _worded(self) -> Iterator[None]:
        try:
            yield
        except UserError as error:
            raise type(error)(reworded(str(error))) from None


def reworded(text: str) -> str:
    for words, own in _REWORDED.items():
        text = text.replace(words, own)
    return text


def as_thermometers(gauges: Gauges) -> Gauges:
    settings, roster, retired = gauges
    settings = replace(settings, channels=[_CHANNEL], readings=settings.readings.of_temperatures)
    roster = replace(roster, channel_of=np.zeros_like(roster.channel_of), zero=np.zeros_like(roster.zero))
    return Gauges(settings, roster, retired)


def require_celsius(source: ReadingsSource) -> None:
    next(source.batches(), None)  # A long file's units come with its rows.
    labels = [label for _, label in source.units()] + source.shared_units()
    for label in filter(is_other_than_celsius, set(labels).difference(source.stated.ignore_units or ())):
        raise UserError(f"{source.path} is in {label}, and no unit is converted; give the temperatures in °C")


def _lacking(gauges: Gauges, readings: Copy, temperatures: Copy) -> NDArray[np.int64]:
    """How many of each sensor's readings have no temperature, though they need one."""
    sensors, counts = np.flatnonzero(gauges.roster.per_kelvin), np.zeros(len(gauges.names), np.int64)
    names = [gauges.roster.names[sensor] for sensor in sensors]
    values, celsius = readings.values(names), temperatures.values(names)
    for number in range(readings.contents.rounds if len(sensors) else 0):
        if (absent := np.isnan(plausible(celsius(number)))).any():
            counts[sensors] += absent & ~np.isnan(values(number))
    return counts
