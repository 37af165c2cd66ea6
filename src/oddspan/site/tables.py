"""A site whose roster, links and readings are tables in its folder."""

from functools import cached_property
from pathlib import Path

import numpy as np
from numpy.typing import ArrayLike, NDArray

from oddspan.errors import UserError
from oddspan.site import graph
from oddspan.site.events import event_notices, read_events
from oddspan.site.model import Event, Links, Site
from oddspan.site.roster import Index, read_roster
from oddspan.site.settings import SiteSettings
from oddspan.site.sources import CsvSource, Source
from oddspan.site.spool import Spool


class TableSite(Site):
    def __init__(self, folder: Path, settings: SiteSettings, files: dict[str, Path]) -> None:
        super().__init__(folder, settings)
        self._radio, self._files = settings.radio, files
        self._roster = read_roster(files["sensors.csv"], files["gateways.csv"], self.channels)
        self.names = self._roster.names
        self.sensors = len(self._roster.channel_of)
        self.gateways = len(self.names) - self.sensors
        self._nodes = Index(self.names, "node", "sensors.csv or gateways.csv")
        self._owners: dict[tuple[int, bool], NDArray[np.int64]] = {}
        self._rounds: int | None = None

    @cached_property
    def _links(self) -> Links:
        if "links.csv" in self._files:
            return graph.read_links(self._files["links.csv"], self._nodes.find)
        return graph.links_in_range(self._files["site.toml"], self._roster.positions, self._radio)

    @cached_property
    def _paths(self) -> tuple[NDArray[np.int32], NDArray[np.float64]]:
        return graph.cheapest_paths(self._links, self.sensors, self.gateways)

    @cached_property
    def _source(self) -> Source:
        sensors = Index(self.names[: self.sensors], "sensor", "sensors.csv")
        if "readings.csv" in self._files:
            return CsvSource(self._files["readings.csv"], sensors, self.round_seconds)
        from oddspan.site.parquet import ParquetSource

        return ParquetSource(self._files["readings.parquet"], sensors, self.round_seconds)

    @cached_property
    def events(self) -> list[Event]:
        path = self._files.get("events.csv")
        return read_events(path, self, self._nodes.find) if path else []

    @property
    def rounds(self) -> int:
        if not self._rounds:
            self._rounds = self._source.last_round() + 1
        if not self._rounds:
            raise UserError(f"{self._source.path} has no readings")
        return self._rounds

    @cached_property
    def channel_of(self) -> NDArray[np.int32]:
        return self._roster.channel_of

    @cached_property
    def home(self) -> NDArray[np.int32]:
        return self._paths[0]

    def number(self, name: str) -> int:
        return self._nodes.numbers[name]

    def positions(self, nodes: ArrayLike) -> NDArray[np.float64]:
        return self._roster.positions[np.asarray(nodes, np.int64)]

    def links(self, nodes: ArrayLike) -> Links:
        chosen = np.zeros(len(self.names), bool)
        chosen[np.asarray(nodes, np.int64)] = True
        return self._links.where(chosen[self._links.a] | chosen[self._links.b])

    def raw_bytes(self, nodes: ArrayLike) -> NDArray[np.float64]:
        return self._paths[1][np.asarray(nodes, np.int64)]

    def readings(self, nodes: ArrayLike) -> Spool:
        resolution = np.array([channel.resolution for channel in self.channels])[self.channel_of]
        spool = Spool(self._source, np.asarray(nodes, np.int64), self.names, self._roster.zero, resolution)
        self._rounds = self._rounds or spool.rounds
        return spool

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

    def _roster_identity(self) -> object:
        return self.names, self.channel_of.tolist()

    def check(self) -> list[str]:
        notices = [
            *self._roster.notices,
            *self._mesh_notices(),
            *self._source.notices,
            *self._reading_notices(),
        ]
        if path := self._files.get("events.csv"):
            notices += event_notices(path, self)
        return notices

    def _some(self, chosen: NDArray[np.bool_]) -> str:
        sensors = np.flatnonzero(chosen)
        more = ", …" if len(sensors) > 3 else ""
        return f"{len(sensors):,} ({', '.join(self.names[sensor] for sensor in sensors[:3])}{more})"

    def _mesh_notices(self) -> list[str]:
        notices = []
        if (self.home < 0).any():
            notices.append(f"sensors with no path to a gateway: {self._some(self.home < 0)}")
        counts = np.bincount(self.channel_of, minlength=len(self.channels))
        for channel, count in zip(self.channels, counts, strict=True):
            if count <= channel.k:
                notices.append(f"channel {channel.name} has too few sensors for k = {channel.k}: {count}")
            if channel.threshold_steps is None and channel.top is None:
                notices.append(f"channel {channel.name} sets neither threshold nor top, so it lists nothing")
        return notices

    def _reading_notices(self) -> list[str]:
        spool, path, notices = self.readings(np.arange(self.sensors)), self._source.path, []
        if silent := self.rounds - len(spool.round_has_reading):
            notices.append(f"{path}: rounds in which no sensor has a reading: {silent:,} of {self.rounds:,}")
        if spool.out_of_range:
            notices.append(
                f"{path}: {spool.out_of_range:,} infinite or beyond 32 bits of steps, and so no reading; "
                f"the first is {spool.first_out_of_range}"
            )
        if not spool.has_reading.all():
            notices.append(f"{path}: sensors with no reading in any round: {self._some(~spool.has_reading)}")
        return notices
