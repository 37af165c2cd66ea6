"""A folder's readings file, as each revision reads it.

A revision says which sensors are read, and by which `[readings]`. The rounds are always those of revision 0's
sensors, so that a round's number stands for one record for as long as the log lasts.
"""

import logging
from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import cached_property, partial
from io import BytesIO
from pathlib import Path
from typing import IO, Final, NamedTuple, Protocol

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from oddspan.errors import UserError
from oddspan.readings.cache import NoScratchError, cached
from oddspan.readings.roster import Index, Roster, some
from oddspan.readings.sources import CsvSource, ReadingsSource
from oddspan.readings.spool import ANEW, Contents, ReadingsSpool, RecordBlock, SpoolWriter
from oddspan.readings.text import shown
from oddspan.readings.timeline import Timeline
from oddspan.readings.times import Times
from oddspan.readings.units import baseline_fault, heading_fault, unit_fault
from oddspan.settings.relays import RELAY
from oddspan.settings.schema import USUAL_MARKERS, Channel, ReadingsSettings, SiteSettings
from oddspan.settings.values import Readings, no_readings

log = logging.getLogger(__name__)

KEPT_COPIES: Final = 4
"""Each under other `[readings]`."""


def ranges(settings: SiteSettings) -> dict[str, tuple[float, float]]:
    return {channel.name: channel.range for channel in settings.channels if channel.range}


def open_source(path: Path, sensors: Index, stated: ReadingsSettings) -> ReadingsSource:
    if path.suffix.lower() == ".csv":
        return CsvSource(path, sensors, stated)
    from oddspan.readings.parquet import ParquetSource

    return ParquetSource(path, sensors, stated)


class Gauges(NamedTuple):
    """Whose readings are wanted, and how they are read and checked."""

    settings: SiteSettings
    roster: Roster
    retired: frozenset[str] = frozenset()
    """Those whose readings, still in the file, would pass for a namesake's: as `P1 (b)` for `P1`."""

    @property
    def names(self) -> list[str]:
        return self.roster.names[: len(self.roster.zero)]

    @property
    def manner(self) -> str:
        return ascii((self.settings.readings, ranges(self.settings)))

    def read_by(self, stated: ReadingsSettings) -> "Gauges":
        return self._replace(settings=replace(self.settings, readings=stated))


class RecordedSite(Protocol):
    """What a recording needs to know of the site under one revision."""

    settings: SiteSettings
    gauges: Gauges | None

    @property
    def reads_by(self) -> ReadingsSettings: ...


@dataclass(frozen=True)
class _CutTimeline(Timeline):
    until_us: int
    """A later record belongs to no round."""

    def rounds(self, times: Times) -> NDArray[np.int64]:
        return np.where(times > self.until_us, -1, super().rounds(times))


class Copy:
    """With `passed_over` None, every other name in the file is. Without `within`, it finds its own rounds.

    A station wants only those, and so has them on a full disk too. The copy is then made when it is needed.
    """

    def __init__(
        self, path: Path, gauges: Gauges, passed_over: list[str] | None = None, within: Contents | None = None
    ) -> None:
        settings, roster, retired = gauges
        retired = retired.union(settings.readings.ignore or ())
        others = retired.union(passed_over or ())
        sensors = Index(
            gauges.names, "sensor", "sensors.csv", lambda name: passed_over is None or name in others, retired
        )

        source = partial(open_source, path, sensors, settings.readings)

        def writer(file: IO[bytes]) -> "SpoolWriter":
            return SpoolWriter(source(), roster, settings, file, within)

        steps = [(channel.name, channel.resolution, channel.fed) for channel in settings.channels]
        key = (
            settings.round_slots,
            gauges.manner,
            steps,
            passed_over,
            sorted(retired),
            within and (within.rounds, within.timeline),
        )
        tables = gauges.names, roster.zero.tobytes(), roster.channel_of.tobytes()
        self.numbers, self._others = sensors.numbers, sensors.others
        self._made = partial(cached, [path], (key, tables), lambda file: writer(file).write())
        try:
            self.contents = self.spool.contents
        except NoScratchError:
            if within:
                raise
            self.contents = writer(BytesIO()).count(source)

    @cached_property
    def spool(self) -> ReadingsSpool:
        return ReadingsSpool(self._made(), len(self.numbers))

    def serves(self, gauges: Gauges) -> bool:
        return self.numbers.keys() >= {*gauges.names, *(gauges.retired - self._others)}

    def values(self, names: Sequence[str]) -> Readings:
        return self.spool.readings([self.numbers.get(name, len(self.numbers)) for name in names])

    def units(self, gauges: Gauges) -> dict[int, str]:
        """By channel, the one that the file names."""
        labels = {sensor: label for label, sensors in self.contents.units.items() for sensor in sensors}
        sensors = zip(map(self.numbers.get, gauges.names), gauges.roster.channel_of.tolist(), strict=True)
        return {channel: labels[n] for n, channel in sensors if channel != RELAY and n in labels}

    def label_faults(self, gauges: Gauges) -> list[str]:
        """Why what the file says of its values keeps them from being played, apart from `units`."""
        roster, labels, kinds = gauges.roster, self.contents.heading_labels, self.contents.subtracted
        labelled, faults = [], list[str]()
        for sensor, name in enumerate(gauges.names if labels or kinds else ()):
            if (own := self.numbers.get(name, -1)) in labels and roster.channel_of[sensor] != RELAY:
                labelled.append((name, labels[own], gauges.settings.channels[roster.channel_of[sensor]]))
            if own in kinds and (roster.zero[sensor] or roster.per_kelvin[sensor]) and not faults:
                faults.append(baseline_fault(name, kinds[own]))
        stated, channels = gauges.settings.readings, gauges.settings.channels
        faults += filter(None, [heading_fault(labelled, stated)])
        for label, sensors in self.contents.beside_units.items():
            listed = np.isin([self.numbers.get(name, -1) for name in gauges.names], sensors)
            for index in np.setdiff1d(roster.channel_of[listed], RELAY).tolist():
                faults += filter(None, [unit_fault(channels[index], label, stated)])
        return faults


class Recording:
    """`own` are the folder's gauges, and `first` revision 0's. `own_copy` reads the file for the former."""

    def __init__(
        self, path: Path, own: Gauges, own_copy: Callable[[], Copy], first: Gauges | None = None
    ) -> None:
        self._path, self._own, self._own_copy, self._first = path, own, own_copy, first or own
        self._copies: dict[str, Copy] = {}
        self._contents: dict[str, Contents] = {}
        self._played = set(self._first.names)

    def begun_with(self, first: Gauges) -> "Recording":
        return Recording(self._path, self._own, self._own_copy, first)

    def contents(self, stated: ReadingsSettings) -> Contents:
        """The rounds of revision 0's sensors. A file that has nothing for them has the folder's own."""
        own, missing, first = self._own, self._own.settings.readings.missing, self._first_by(stated)
        if first.manner not in self._contents:
            contents = None
            if (own.manner, own.names) != (first.manner, first.names):
                try:
                    lenient = first.read_by(
                        structs.replace(stated, missing=missing, not_missing=USUAL_MARKERS)
                    )
                    contents = Copy(self._path, lenient).contents
                except UserError as error:
                    log.warning("the log cannot read the file, so the folder sets the rounds: %s", error)
            if not (contents and contents.heard):
                copy = self._own_copy()
                contents = copy.contents
                if own.manner == first.manner:
                    self._copies[own.manner] = copy
            self._contents[first.manner] = contents
        return self._contents[first.manner]

    def _first_by(self, stated: ReadingsSettings) -> Gauges:
        """Which cells mark no value has no bearing on the rounds."""
        return self._first.read_by(structs.replace(stated, missing=self._own.settings.readings.missing))

    def values(self, gauges: Gauges, names: Sequence[str]) -> Readings:
        copy = self._played_copy(gauges)
        return copy.values(names) if copy else no_readings(len(names))

    def blocks(self, gauges: Gauges) -> Iterable[RecordBlock]:
        """Their readings in every record, some rows at a time."""
        if (copy := self._played_copy(gauges)) is None:
            shape, rounds = (1, len(gauges.names)), self.contents(gauges.settings.readings).rounds
            return [RecordBlock(np.full(shape, np.nan), np.zeros(shape, np.int64))] * rounds
        return copy.spool.blocks(
            np.array([copy.numbers.get(name, len(copy.numbers)) for name in gauges.names])
        )

    def units(self, gauges: Gauges) -> dict[int, str]:
        copy = self._played_copy(gauges)
        return copy.units(gauges) if copy else {}

    def label_faults(self, gauges: Gauges) -> list[str]:
        copy = self._played_copy(gauges)
        return copy.label_faults(gauges) if copy else []

    def nearest(
        self, gauges: Gauges, since_us: int, interval_us: int, late_us: int
    ) -> NDArray[np.float64] | None:
        """What a round of that interval would take at this time since the first one's, and up to so late.

        None if that is no reading at all.
        """
        contents = self.contents(gauges.settings.readings)
        if not contents.timeline:
            return None
        start_us = contents.timeline.start_us + since_us
        timeline = _CutTimeline(start_us, interval_us, start_us + late_us)
        copy = self._copy_within(gauges, structs.replace(contents, rounds=1, timeline=timeline))
        return copy.values(gauges.names)(0) if copy else None

    def regridded(self, gauges: Gauges, rounds: Contents) -> Iterable[RecordBlock]:
        """As `blocks`, for rounds at other times. It is empty if they have no reading at all."""
        copy = self._copy_within(gauges, rounds)
        return copy.spool.blocks(np.arange(len(gauges.names))) if copy else ()

    def _copy_within(self, gauges: Gauges, rounds: Contents) -> Copy | None:
        try:
            return Copy(self._path, gauges, within=rounds)
        except NoScratchError:
            raise
        except UserError:
            return None

    def _played_copy(self, gauges: Gauges) -> Copy | None:
        """A saved revision must be played. So what it cannot read is no reading, and the log says why."""
        added, self._played = not self._played.issuperset(gauges.names), set(gauges.names)
        try:
            return self._saved_copy(gauges, anew=added)
        except NoScratchError:
            raise
        except UserError as error:
            log.error("%s; sensors lack readings until that is mended and this host is restarted", error)
        with suppress(UserError):
            first = self._first.read_by(gauges.settings.readings)
            return self._copies.get(gauges.manner) or self._copy(first)
        return None

    def check(
        self, revisions: Collection[tuple[RecordedSite, RecordedSite]], starting: bool = False
    ) -> list[str]:
        """Each after the one before. Raises UserError if any is unfit, or returns notes for the user.

        If the cluster is `starting`, the file may be a new one, which the earlier settings were not for.
        """
        for before, site in revisions:
            self._require_same_rounds(before, site, starting)
        notices = []
        for stated in {ascii(site.reads_by): site.reads_by for _, site in revisions}.values():
            alike = _together(site.gauges for _, site in revisions if site.gauges and site.reads_by == stated)
            contents = self._copy(alike.read_by(stated)).spool.contents
            notices += [f"{self._path}: {notice}" for notice in contents.notices]
        return notices

    def has_readings(self, gauges: Gauges, names: Sequence[str]) -> bool:
        """Whether each of these is known to have some."""
        try:
            copy = self._saved_copy(gauges, anew=False)
            blocks = copy.spool.blocks(np.array([copy.numbers[name] for name in names], np.int64))
            return bool(np.any([~np.isnan(block.values).all(0) for block in blocks], axis=0).all())
        except UserError:
            return False

    def unknown_names(self, gauges: Gauges, known: Index) -> list[str]:
        """A note on the file's names that are not `known`. Raises UserError if one may cost readings."""
        try:
            passed = self._saved_copy(gauges, anew=False).contents.passed
        except UserError:  # `values` says why.
            return []
        unknown = [cell for cell in passed if all(known.get(name) is None for name in passed[cell].names)]
        for cell in unknown:
            if passed[cell].refusal:
                raise UserError(passed[cell].refusal)
        listed = some(list(map(shown, unknown)), np.ones(len(unknown), bool))
        return [f"{self._path}: not read, as no revision has these names: {listed}"] if unknown else []

    def _require_same_rounds(self, before: RecordedSite, site: RecordedSite, starting: bool) -> None:
        """They may be dated anew."""
        was, stated_s = before.settings.readings, site.settings.readings.interval_seconds
        old = self.contents((site if starting else before).reads_by)
        # The folder may state any interval for a file with dates, which show where it joins the log.
        if (
            old.timeline
            and stated_s not in (None, was.interval_seconds)
            and stated_s != (old if old.start else self.contents(was)).interval_s
        ):
            raise UserError(
                f"[readings] interval_seconds cannot become {stated_s:g}: a log's rounds all stand for"
                f" equal times, so {ANEW}"
            )
        new = self.contents(site.reads_by)
        if old.rounds != new.rounds or ((old.timeline or new.timeline) and old.interval_s != new.interval_s):
            raise UserError(
                f"{self._path}: these [readings] give {_rounds(new)} in place of {_rounds(old)}; {ANEW}"
            )
        if old.layout != new.layout and before.reads_by.time_zone != site.reads_by.time_zone:
            raise UserError(
                f"{self._path}: this time_zone moves the records of summer time to other rounds. Stop the"
                " cluster, set it in the site's folder, and start again"
            )

    def _saved_copy(self, gauges: Gauges, anew: bool) -> Copy:
        """The file may hold a marker that the folder lists and a saved revision does not."""
        try:
            return self._copy(gauges, anew)
        except UserError:
            stated, own = gauges.settings.readings, self._own.settings.readings.missing
            if not own:
                raise
            missing = [*(stated.missing or ()), *own]
            return self._copy(gauges.read_by(structs.replace(stated, missing=missing)), anew)

    def _copy(self, gauges: Gauges, anew: bool = False) -> Copy:
        contents, copy = self.contents(gauges.settings.readings), self._copies.get(gauges.manner)
        if anew or not (copy and copy.serves(gauges)):
            copy = Copy(self._path, gauges, within=contents)
            self._copies = dict(list(self._copies.items())[1 - KEPT_COPIES :]) | {gauges.manner: copy}
        return copy


def _rounds(contents: Contents) -> str:
    return f"{contents.rounds:,} rounds" + (f" of {contents.interval_s:g} s" if contents.interval_s else "")


def _together(revisions: Iterable[Gauges]) -> Gauges:
    """Each sensor as it is first listed, so that one pass over the file serves them all."""
    channels, listed = dict[str, Channel](), dict[str, tuple[str | None, float]]()
    gone = frozenset[str]()
    for gauges in revisions:
        settings, roster, retired = gauges
        gone |= retired
        channels = {channel.name: channel for channel in settings.channels} | channels
        for name, channel, zero in zip(gauges.names, roster.channel_of, roster.zero, strict=True):
            if name not in listed or listed[name][0] is None:
                listed[name] = None if channel == RELAY else settings.channels[channel].name, zero
    places = {None: RELAY} | {name: place for place, name in enumerate(channels)}
    channel_of = np.array([places[channel] for channel, _ in listed.values()], np.int32)
    zeros = np.array([zero for _, zero in listed.values()])
    roster = Roster(list(listed), channel_of, zeros, np.zeros_like(zeros), np.zeros((len(listed), 3)), [])
    return Gauges(replace(settings, channels=list(channels.values())), roster, gone)
