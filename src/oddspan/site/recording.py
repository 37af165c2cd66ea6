"""A folder's readings file, as each revision reads it.

A revision says which sensors are read, and by which `[readings]`. The rounds are always revision 0's, so that
a round's number stands for one time for as long as the log lasts.
"""

import logging
from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import cached_property
from pathlib import Path
from typing import IO, Final, NamedTuple

import numpy as np
from msgspec import structs

from oddspan.errors import UserError
from oddspan.site.formats.cache import NoScratchError, cached
from oddspan.site.formats.roster import Index, Roster
from oddspan.site.formats.sources import CsvSource, Source
from oddspan.site.formats.spool import Contents, Spool, SpoolWriter
from oddspan.site.model import Readings, Site
from oddspan.site.settings import Channel, SiteSettings

log = logging.getLogger(__name__)

KEPT_COPIES: Final = 4
"""Each under other `[readings]`."""


class Gauges(NamedTuple):
    """Whose readings are wanted, and how they are read and checked."""

    settings: SiteSettings
    roster: Roster

    @property
    def names(self) -> list[str]:
        return self.roster.names[: len(self.roster.zero)]

    @property
    def manner(self) -> str:
        return ascii(self.settings.readings)


class Copy:
    """With `passed_over` None, every other name in the file is. Without `within`, it finds its own rounds."""

    def __init__(
        self, path: Path, gauges: Gauges, passed_over: list[str] | None = None, within: Contents | None = None
    ) -> None:
        (settings, roster), others = gauges, set(passed_over or ())
        sensors = Index(
            gauges.names, "sensor", "sensors.csv", lambda name: passed_over is None or name in others
        )

        def write(file: IO[bytes]) -> None:
            if path.suffix.lower() == ".csv":
                source: Source = CsvSource(path, sensors, settings.readings)
            else:
                from oddspan.site.formats.parquet import ParquetSource

                source = ParquetSource(path, sensors, settings.readings)
            SpoolWriter(source, roster, settings, file, within).write()

        steps = [(channel.name, channel.resolution) for channel in settings.channels]
        key = (
            settings.round_slots,
            gauges.manner,
            steps,
            passed_over,
            within and (within.rounds, within.timeline),
        )
        tables = gauges.names, roster.zero.tobytes(), roster.channel_of.tobytes()
        self.numbers = sensors.numbers
        self.spool = Spool(cached([path], (key, tables), write), len(self.numbers))

    def values(self, names: Sequence[str]) -> Readings:
        return self.spool.readings([self.numbers.get(name, len(self.numbers)) for name in names])


class Recording:
    """`own` are the folder's gauges, and `first` revision 0's. `own_copy` reads the file for the former."""

    def __init__(
        self, path: Path, own: Gauges, own_copy: Callable[[], Copy], first: Gauges | None = None
    ) -> None:
        self._path, self._own, self._own_copy, self._first = path, own, own_copy, first or own
        self._copies: dict[str, Copy] = {}

    def begun_with(self, first: Gauges) -> "Recording":
        return Recording(self._path, self._own, self._own_copy, first)

    @cached_property
    def contents(self) -> Contents:
        """Revision 0's rounds. A file that has nothing for that revision has the folder's own."""
        own, (settings, roster) = self._own, self._first
        if (own.manner, own.names) != (self._first.manner, self._first.names):
            # Which cells mark no value is for each revision to say.
            stated = structs.replace(settings.readings, missing=own.settings.readings.missing or [])
            try:
                contents = Copy(self._path, Gauges(replace(settings, readings=stated), roster)).spool.contents
                if contents.heard:
                    return contents
            except NoScratchError:
                raise
            except UserError as error:
                log.warning("revision 0 cannot read the readings, so the folder sets the rounds: %s", error)
        self._copies[own.manner] = copy = self._own_copy()
        return copy.spool.contents

    def values(self, gauges: Gauges, names: Sequence[str]) -> Readings:
        """A saved revision must be played. So what it cannot read is no reading, and the log says why."""
        try:
            return self._copy(gauges).values(names)
        except NoScratchError:
            raise
        except UserError as error:
            log.error("%s; until that is mended, sensors go without readings", error)
        if gauges.manner == self._first.manner:
            with suppress(UserError):
                return (self._copies.get(gauges.manner) or self._copy(self._first)).values(names)
        return lambda number: np.full(len(names), np.nan)

    def check(self, revisions: Collection[Site]) -> list[str]:
        """Raises UserError if any cannot read its sensors. Returns what the user should be told."""
        notices = []
        for manner in dict.fromkeys(ascii(site.settings.readings) for site in revisions):
            sites = (site for site in revisions if ascii(site.settings.readings) == manner)
            alike = _together(site.gauges for site in sites if site.gauges)
            stated_s = alike.settings.readings.interval_seconds
            if stated_s not in (
                None,
                self._first.settings.readings.interval_seconds,
                self.contents.interval_s,
            ):
                raise UserError(
                    f"[readings] interval_seconds cannot become {stated_s:g}: a log's rounds all stand for"
                    " equal times, so that needs a new data folder"
                )
            notices += [f"{self._path}: {notice}" for notice in self._copy(alike).spool.contents.notices]
        return notices

    def _copy(self, gauges: Gauges) -> Copy:
        contents, copy = self.contents, self._copies.get(gauges.manner)
        if not (copy and copy.numbers.keys() >= set(gauges.names)):
            copy = Copy(self._path, gauges, within=contents)
            self._copies = dict(list(self._copies.items())[1 - KEPT_COPIES :]) | {gauges.manner: copy}
        return copy


def _together(revisions: Iterable[Gauges]) -> Gauges:
    """Each sensor as it is first listed, so that one pass over the file serves them all."""
    channels, listed = dict[str, Channel](), dict[str, tuple[str, float]]()
    for gauges in revisions:
        settings, roster = gauges
        channels = {channel.name: channel for channel in settings.channels} | channels
        for name, channel, zero in zip(gauges.names, roster.channel_of, roster.zero, strict=True):
            if name not in listed:
                listed[name] = settings.channels[channel].name, zero
    channel_of = np.array([list(channels).index(channel) for channel, _ in listed.values()], np.int32)
    zeros = np.array([zero for _, zero in listed.values()])
    roster = Roster(list(listed), channel_of, zeros, np.zeros((len(listed), 3)), [])
    return Gauges(replace(settings, channels=list(channels.values())), roster)
