"""A site whose roster, links and readings are tables in its folder."""

import hashlib
import weakref
from functools import cached_property, partial
from io import BytesIO
from itertools import product
from pathlib import Path
from typing import IO, Any, Final

import numpy as np
from numpy.typing import ArrayLike, NDArray

from oddspan.errors import UserError
from oddspan.readings.cache import cached
from oddspan.readings.recording import Copy, Gauges, Recording
from oddspan.readings.roster import Index, Roster, read_roster, some
from oddspan.readings.spool import Contents
from oddspan.readings.table import Table
from oddspan.readings.temperatures import NO_FILE, Thermometers
from oddspan.readings.units import unit_fault
from oddspan.settings import limits
from oddspan.settings.schema import Channel, SiteSettings, how_to_set
from oddspan.settings.values import Readings, no_readings
from oddspan.site import graph
from oddspan.site.due import unknown_names
from oddspan.site.events import event_notices, read_events
from oddspan.site.links import Links, hop_bytes
from oddspan.site.model import EITHER, FaultEvent, Site, on_the_mesh

_LISTED_IN: Final = "sensors.csv or gateways.csv"
_DAY_S: Final = 86_400


class TableSite(Site):
    def __init__(self, folder: Path, settings: SiteSettings, files: dict[str, Path], lenient: bool) -> None:
        super().__init__(folder, settings, files)
        self._radio, self._encoding, self._lenient = settings.radio, settings.readings.encoding, lenient
        if self.round_seconds > limits.MAX_ROUND_SECONDS and not self.wired:
            raise UserError(
                f"{files['site.toml']}: round_seconds is {self.round_seconds}; it must be from"
                f" {limits.MIN_ROUND_SECONDS} to {limits.MAX_ROUND_SECONDS}, unless the site has no links.csv"
            )
        self._roster = read_roster(files["sensors.csv"], files["gateways.csv"], settings)
        self.names = self._roster.names
        self.sensors = len(self._roster.channel_of)
        self.gateways = len(self.names) - self.sensors
        # Without a cycle, a revision's tables go as soon as it lets them. A host seldom collects garbage.
        own = weakref.proxy(self)
        self._nodes = Index(self.names, "node", _LISTED_IN, lambda name: own._passes_over(name))
        self._owners: dict[tuple[int, bool], NDArray[np.int64]] = {}
        self._readings_path = files.get("readings.csv") or files.get("readings.parquet")
        self.gauges, self.own_mah = Gauges(settings, self._roster), self._roster.own_mah
        if self._readings_path:
            self.recording = Recording(self._readings_path, self.gauges, lambda: self._copy)
            if path := files.get("temperatures.csv") or files.get("temperatures.parquet"):
                self.thermometers = Thermometers(path)

    @property
    def listed(self) -> Roster:
        return self._roster

    def _mesh(self, *arrays: str) -> list[NDArray[Any]]:
        paths = self.files.held() if "files" in vars(self) else self.paths
        tables = [paths[name] for name in ("sensors.csv", "gateways.csv", "links.csv") if name in paths]
        inputs = self._radio, self._encoding, self.sensors, self._roster_digest, self.fed
        with (
            cached(tables, inputs, partial(self._write_mesh, paths), BytesIO) as file,
            np.load(file) as stored,
        ):
            return [stored[name] for name in arrays]

    @cached_property
    def _roster_digest(self) -> bytes:
        """The roster was read earlier, and its files may have been saved again since."""
        return hashlib.sha256("\n".join(self.names).encode() + self._roster.positions.tobytes()).digest()

    def _write_mesh(self, paths: dict[str, Path], file: IO[bytes]) -> None:
        notices, doubts = list[str](), list[str]()
        if "links.csv" in paths:
            links, notices, doubts = graph.read_links(
                paths["links.csv"], Index(self.names, "node", _LISTED_IN), self._encoding
            )
        elif self.wired:
            links = graph.wires(self._roster.positions, self.sensors)
        else:
            links = graph.links_in_range(paths["site.toml"], self._roster.positions, self._radio)
        is_fed = self.is_fed(links.a) | self.is_fed(links.b)
        if "links.csv" in paths and is_fed.any():
            ends = np.append(links.a, links.b)
            raise UserError(f"{paths['links.csv']} has a link of {self._fed_one(ends[self.is_fed(ends)][0])}")
        links = links.where(~is_fed)
        home, raw_bytes = graph.cheapest_paths(links, self.sensors, self.gateways)
        np.savez(file, **links._asdict(), home=home, raw_bytes=raw_bytes, notices=notices, doubts=doubts)

    def _fed_one(self, sensor: int) -> str:
        return (
            f"{self.names[sensor]}, whose channel {self.channels[self.channel_of[sensor]].name} is fed."
            f" {EITHER}; take the link out, or put the sensor in a channel of the mesh"
        )

    def _require_fed_sources(self) -> None:
        """Beside a mesh, no source may give a reading of a sensor that is on it."""
        for source in self.settings.sources if self.settings.has_fed_channels else ():
            sensors = self.named([*source.sensors.values()])
            for sensor in sensors[self.side().measures(sensors)][:1]:
                raise UserError(f"site.toml: [sources.{source.name}] reads {on_the_mesh(self, sensor)}")

    @cached_property
    def _links(self) -> Links:
        return Links(*self._mesh("a", "b", "loss"))

    @cached_property
    def _paths(self) -> list[NDArray[Any]]:
        return self._mesh("home", "raw_bytes")

    @cached_property
    def _scripted(self) -> dict[str, set[str]]:
        """The names of the sensors, and of the gateways, that the folder's revisions list."""
        names: dict[str, set[str]] = {"sensor": set(), "gateway": set()}
        for paths, kind in product(self.script.values(), names):
            if path := paths.get(f"{kind}s.csv"):
                for rows in Table(path, [kind], self._encoding).batches(limits.MAX_SENSORS):
                    names[kind].update(rows.text(kind))
        return names

    def _passes_over(self, name: str) -> bool:
        if self._lenient or name in (self.settings.readings.ignore or ()):
            return True
        return any(name in names for names in self._scripted.values())

    @cached_property
    def _copy(self) -> Copy:
        assert self._readings_path and self.gauges
        # A strict one is most likely in the cache, from the check before the start.
        try:
            return Copy(self._readings_path, self.gauges, sorted(self._scripted["sensor"]))
        except UserError:
            if not self._lenient:
                raise
        return Copy(self._readings_path, self.gauges)

    @property
    def _contents(self) -> Contents:
        return self._copy.contents if self._readings_path else Contents(0, [])

    @cached_property
    def _read_events(self) -> tuple[list[FaultEvent], list[str]]:
        """With the names that were passed over."""
        if not self.events_file:
            return [], []
        nodes = Index(self.names, "node", _LISTED_IN, self._passes_over)
        return read_events(self.events_file, self, nodes.find), list(nodes.passed)

    @cached_property
    def events(self) -> list[FaultEvent]:
        return self._read_events[0]

    @property
    def rounds(self) -> int:
        return self.first_round + self._contents.rounds

    @cached_property
    def channel_of(self) -> NDArray[np.int32]:
        return self._roster.channel_of

    @cached_property
    def home(self) -> NDArray[np.int32]:
        return self._paths[0]

    def number(self, name: str) -> int:
        return self._nodes.numbers[name]

    def find(self, name: str) -> int:
        return self._nodes.find(name)

    def zeros(self, sensors: ArrayLike) -> NDArray[np.float64]:
        return self._roster.zero[np.asarray(sensors, np.int64)]

    def per_kelvin(self, sensors: ArrayLike) -> NDArray[np.float64]:
        return self._roster.per_kelvin[np.asarray(sensors, np.int64)]

    def temperatures(self, nodes: ArrayLike) -> Readings:
        return self._recorded_temperatures(np.asarray(nodes, np.int64))

    def values(self, nodes: ArrayLike) -> Readings:
        if not self._readings_path:
            return no_readings(len(np.asarray(nodes)))
        return self._in_range(nodes, self._unspent(nodes, self._copy.spool.readings(nodes)))

    def positions(self, nodes: ArrayLike) -> NDArray[np.float64]:
        return self._roster.positions[np.asarray(nodes, np.int64)]

    def links(self, nodes: ArrayLike) -> Links:
        chosen = np.zeros(len(self.names), bool)
        chosen[np.asarray(nodes, np.int64)] = True
        return self._links.where(chosen[self._links.a] | chosen[self._links.b])

    def raw_bytes(self, nodes: ArrayLike) -> NDArray[np.float64]:
        return self._paths[1][np.asarray(nodes, np.int64)]

    def members(self, gateway_row: int) -> NDArray[np.int64]:
        return np.flatnonzero(self.home == gateway_row)

    def owner(self, hosts: int, nodes: ArrayLike, cut_across: bool = False) -> NDArray[np.int64]:
        sliced = hosts > 1 and (cut_across or hosts > self.gateways)
        if (hosts, sliced) not in self._owners:
            positions = self._roster.positions
            self._owners[hosts, sliced] = (
                graph.cut_into_slices(self._links, positions, hosts, self.gateways)
                if sliced
                else graph.cut_at_borders(
                    self.home_of(range(len(positions))), positions[self.sensors :], hosts
                )
            )
        return self._owners[hosts, sliced][np.asarray(nodes, np.int64)]

    def share(self, hosts: int, index: int, cut_across: bool = False) -> NDArray[np.int64]:
        return np.flatnonzero(self.owner(hosts, np.arange(len(self.names)), cut_across) == index)

    @cached_property
    def tables_digest(self) -> bytes:
        roster, sensors = self._roster, self.sensors
        channels = self.channel_names(np.arange(sensors))
        digest = hashlib.sha256(ascii((self.names[:sensors], sorted(self.names[sensors:]))).encode())
        for column in channels, roster.zero + 0.0, roster.positions[:sensors] + 0.0:
            digest.update(column.tobytes())
        if roster.per_kelvin.any():  # Without any, it stays the digest that earlier releases saved.
            digest.update((roster.per_kelvin + 0.0).tobytes())
        if roster.own_mah:
            digest.update(ascii(roster.own_mah).encode())
        return digest.digest()

    def _roster_identity(self) -> object:
        return self.names, self.channel_of.tolist()

    def check(self) -> list[str]:
        self._require_learners()
        self._require_fed_sources()
        of_events, doubts = event_notices(path, self) if (path := self.paths.get("events.csv")) else ([], [])
        doubts = [*self._roster.doubts, *self._mesh("doubts")[0].tolist(), *doubts, *self._round_doubts()]
        doubts += self._unit_doubts()
        if doubts and not self._lenient:
            raise UserError(doubts[0])
        notices = doubts + self._roster.notices + self._mesh_notices()
        notices += [
            f"not used, as no sensor or channel has that name: due_seconds of {name!r}"
            for name in unknown_names(self)
        ]
        if self._readings_path:
            notices += [f"{self._readings_path}: {notice}" for notice in self._copy.spool.contents.notices]
        return notices + self._temperature_notices() + of_events

    def _temperature_notices(self) -> list[str]:
        if self.thermometers and self.gauges:
            # Beside a log, only that knows how far from a lone record its temperatures may lie.
            rounds = self._contents.paced(_DAY_S) if self._lenient else self._contents
            return self.thermometers.check(self.gauges, rounds, self._copy, self._passes_over)
        if self.recording and self._roster.per_kelvin[self._roster.needs_readings(self.settings)].any():
            raise UserError(f"{self.folder}: {NO_FILE}")
        return []

    def _labels(self) -> list[tuple[Channel, str]]:
        units = self._copy.units(self.gauges) if self._readings_path and self.gauges else {}
        return [(self.channels[index], label) for index, label in units.items()]

    def _unit_doubts(self) -> list[str]:
        faults = [unit_fault(channel, label, self.reads_by) for channel, label in self._labels()]
        faults += self._copy.label_faults(self.gauges) if self._readings_path and self.gauges else []
        return [f"{self.folder}: {fault}" for fault in faults if fault]

    def _round_doubts(self) -> list[str]:
        """Where a round could be as long as the records' interval, a round's number has two meanings."""
        if not ((self.events_file or self.script) and self._contents.inferred):
            return []
        if not self.round_seconds < self.interval_s <= limits.MAX_ROUND_SECONDS:
            return []
        return [
            f"{self._readings_path}: the records are {self.interval_s:g} s apart; if the rounds of the events"
            f" and revisions count records, {how_to_set(interval_seconds=self.interval_s)}; if they count"
            f" round_seconds, set it to {self.round_seconds:g}"
        ]

    @property
    def scripted_names(self) -> set[str]:
        return self._scripted["sensor"] | self._scripted["gateway"]

    @property
    def passed_events(self) -> list[str]:
        return self._read_events[1]

    def _mesh_notices(self) -> list[str]:
        notices = [f"{self.paths.get('links.csv', 'links.csv')}: {each}" for each in self._mesh("notices")[0]]
        if self.stranded.any():
            notices.append(f"sensors with no path to a gateway: {some(self.names, self.stranded)}")
        hops = round(self.raw_bytes(np.arange(self.sensors)).max() / float(hop_bytes(np.array(0.0))))
        depth = f"the furthest sensor is {hops} hops out, retries included"
        if hops > limits.ROOMY_HOPS:
            notices.append(f"{depth}, so lost frames can delay verdicts and cost coverage. Add a gateway")
        elif hops * limits.HOP_SLOTS > self.round_slots and not self.wired:
            notices.append(
                f"{depth}, so a round seldom has time to both seek missing sensors and ask a second query. "
                "Add a gateway, or make the rounds longer"
            )
        for channel, count in zip(self.channels, self.channel_sizes.values(), strict=True):
            if count <= channel.k and (channel.has_query or not channel.limits):
                notices.append(f"channel {channel.name} has too few sensors for k = {channel.k}: {count}")
            if crowding := channel.crowding(count):
                notices.append(crowding)
            if not (channel.has_query or channel.limits):
                notices.append(f"channel {channel.name} sets neither threshold nor top, so it lists nothing")
        return notices


class AlteredSite(TableSite):
    """A layout that the site's files do not hold yet. Its new sensors are relays, and it has no events."""

    def __init__(self, site: TableSite, roster: Roster, links: Links) -> None:
        Site.__init__(self, site.folder, site.settings, site.paths)
        self._written: TableSite = site._written if isinstance(site, AlteredSite) else site
        self._roster, self.names, self.own_mah, self._links = roster, roster.names, roster.own_mah, links
        self.sensors, self.gateways = len(roster.channel_of), len(roster.names) - len(roster.channel_of)
        self._paths = list(graph.cheapest_paths(links, self.sensors, self.gateways))
        self.files, self._scripted, self.recording = site.files, site._scripted, site.recording
        self.events = []

    @property
    def rounds(self) -> int:
        return self._written.rounds

    def values(self, nodes: ArrayLike) -> Readings:
        return self._written.values(np.minimum(nodes, self._written.sensors))

    def temperatures(self, nodes: ArrayLike) -> Readings:
        return self._written.temperatures(np.minimum(nodes, self._written.sensors))
