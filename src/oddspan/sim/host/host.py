"""A host: one share of the mesh on its own medium, with sockets to its radio neighbours and the stations."""

import asyncio
import time
from abc import ABC, abstractmethod
from contextlib import suppress
from pathlib import Path
from typing import Final

import numpy as np
from msgspec import structs

from oddspan.errors import DecodeError, UserError
from oddspan.net.config import Address, Cluster, Role, host_index, host_name
from oddspan.net.edits import Contacts
from oddspan.net.transport import Endpoint, Handler
from oddspan.protocol.health import Gauge, HostHealth, single_parents
from oddspan.protocol.hostlink import Heard, HostToStation, Outage, Plays, StationToHost
from oddspan.protocol.medians import MedianBatch
from oddspan.protocol.messages import NEVER, REPORT_S
from oddspan.protocol.radio import EXCHANGE_SLOTS
from oddspan.protocol.wire import Answer
from oddspan.sim.border import Border, Crossing
from oddspan.sim.host.pages import gather_pages
from oddspan.sim.medians import HostMedians
from oddspan.sim.medium import Medium, WorldChange
from oddspan.sim.meter import Airtime
from oddspan.sim.outputs import MeterTotals, start_part
from oddspan.sim.share import Share, Staging
from oddspan.site.history import History
from oddspan.site.model import Site

SLICE_SLOTS: Final = 50
SLICE_S: Final = 0.05
"""The medium gives the sockets a turn about this often."""
GROWN_ROUND: Final = 1
"""By the end of this round the heap has about its full size."""


class Host(ABC):
    """Making one takes seconds, so do it before any peer expects a heartbeat."""

    _endpoint: Endpoint
    _medium: Medium
    _border: Border
    _gauge: Gauge

    def __init__(self, cluster: Cluster, site: Site, index: int, folder: Path) -> None:
        self._cluster, self._site, self._index, self._folder = cluster, site, index, folder
        self._medians = HostMedians()
        self._staging = Staging(
            cluster.protocol,
            len(cluster.host_addresses),
            index,
            cluster.hosts.cut_across,
            cluster.seed,
            cluster.rounds,
            cluster.warmup,
            medians=self._medians,
        )
        self._gateways: set[int] = set()
        """Under any revision that it knows."""
        self._running = False
        self._reported = HostToStation(0)
        self._wake = asyncio.Event()

    def _enter(self, share: Share) -> None:
        """Its medium plays this share from now on."""
        self._share = share
        self._gateways.update(share.world.gateways)
        if self._running and not share.resurveyed:
            return
        self._raw_bytes = share.site.collected_bytes(share.sensors)
        exposed = [single_parents(share.installer.survey(row)) for row in share.installer.homes]
        single, fed = np.concatenate([share.sensors[:0], *exposed]), share.site.is_fed(share.sensors)
        gauge = Gauge(self._index, share.sensors, single, *share.turns, fed=int(fed.sum()))
        if self._running:
            gauge.take_over(self._gauge)
        self._gauge = gauge

    def _followed(self, share: Share, change: WorldChange) -> WorldChange:
        """The change, which this host then follows too."""

        def announce() -> None:
            change.announce()
            self._enter(share)

        self._gateways.update(share.world.gateways)
        return change._replace(announce=announce)

    async def serve(self, listen: Address | None = None) -> None:
        name = host_name(self._index)
        self._endpoint = Endpoint(self._cluster, name, self._site.round_slots, self._handlers())
        try:
            await self._endpoint.listen(listen)
            if self._cluster.lockstep:
                self._endpoint.dial(self._endpoint.stations[0])
            else:
                self._endpoint.dial_stations(Contacts(self._cluster, self._folder))
            for host in self._border.neighbours:
                if host > self._index:
                    self._endpoint.dial(host_name(host))
            await self._play()
        finally:
            await self._endpoint.close()

    def _from_station(self, station: str, reply: StationToHost) -> None:
        if self._endpoint.heeds(station, reply.log):
            self._reply(station, reply)

    def _handlers(self) -> dict[Role, Handler]:
        return {
            "station": Handler(StationToHost, self._from_station, self._station_up, self._station_down),
            "host": Handler(
                Crossing | Heard | Plays, self._from_neighbour, self._neighbour_up, self._neighbour_down
            ),
        }

    @abstractmethod
    async def _play(self) -> None: ...

    @abstractmethod
    def _hear_station(self, station: str, reply: StationToHost) -> None: ...

    @abstractmethod
    def _station_down(self, station: str) -> None: ...

    @abstractmethod
    def _neighbour_down(self, name: str) -> None: ...

    def _station_up(self, station: str) -> None:
        self._wake.set()

    def _neighbour_up(self, name: str) -> None:
        self._wake.set()

    def _reply(self, station: str, reply: StationToHost) -> None:
        if any(gateway not in self._gateways for gateway, _, _ in reply.words):
            raise DecodeError("words for another host's gateway")
        self._hear_receipts(reply)
        self._hear_station(station, reply)
        self._wake.set()

    def _hear_receipts(self, reply: StationToHost) -> None:
        self._medians.outbox.hear(reply)

    def _from_neighbour(self, name: str, message: Crossing | Heard | Plays) -> None:
        if (host := host_index(name)) not in self._border.neighbours:
            raise DecodeError("frames from a host that is no radio neighbour")
        if isinstance(message, Crossing):
            self._crossing(host, message)
        else:
            self._meet(host, message)
        self._wake.set()

    def _crossing(self, host: int, crossing: Crossing) -> None:
        self._border.receive(host, crossing, self._medium.now if self._running else 0)

    def _meet(self, host: int, heard: Heard | Plays) -> None:
        raise DecodeError("a paced host's words in a lockstep run")

    def _cross(self, host: int, crossing: Crossing) -> None:
        self._endpoint.send(host_name(host), crossing)

    def _advance(self, limit: int) -> bool:
        """Simulate for a slice of wall time. Returns whether it could have gone on."""
        medium, until_s = self._medium, time.monotonic() + SLICE_S
        while not medium.finished:
            stop = min(limit, max(medium.now, medium.next_slot) + SLICE_SLOTS)
            medium.advance(stop)
            if medium.now < stop or stop == limit:
                return False
            if medium.told or medium.closed or time.monotonic() > until_s:
                return True
        return False

    def _news(self, eager: bool) -> tuple[HostToStation | None, list[Airtime]]:
        """What the stations should be told now, and the rounds that have ended.

        If `eager`, a host that is held up says how far it has come: a grant may depend on it.
        """
        medium, last = self._medium, self._reported
        told: list[Answer | Outage] = medium.told
        closed, medium.told, medium.closed = medium.closed, [], []
        waiting = eager and (medium.waiting or medium.finished)
        held = medium.awaited or (medium.waiting and medium.grant <= medium.now)
        moved = (
            eager and held and self._gateways and medium.now >= max(last.slot + EXCHANGE_SLOTS, medium.grant)
        )
        if not (told or closed or moved or (waiting and not last.waiting)):
            return None, closed
        health = [self._health(airtime) for airtime in closed]
        report = HostToStation(medium.now, health=health[-1] if health else None, waiting=waiting)
        report.told = [each for each in told if isinstance(each, Answer)]
        report.outages = [each for each in told if isinstance(each, Outage)]
        return report, closed

    def _health(self, airtime: Airtime) -> HostHealth:
        raw_bytes = float(self._raw_bytes[self._medium.powered()].sum())
        meters = self._medium.world.meters
        return self._gauge.report(
            airtime.round,
            airtime.air_bytes,
            raw_bytes,
            *meters.last_round(),
            meters.left_shares(),
            meters.batteries,
        )

    def _report(self, report: HostToStation) -> None:
        self._reported = report
        self._endpoint.send_all(self._endpoint.stations, structs.replace(report, medians=self._due_medians()))

    def _due_medians(self) -> list[MedianBatch]:
        return self._medians.outbox.due(time.monotonic())


class LockstepHost(Host):
    """Plays every round as fast as its peers allow, leaves its part in `folder`, and ends."""

    def __init__(self, cluster: Cluster, site: Site, index: int, folder: Path) -> None:
        super().__init__(cluster, site, index, folder)
        self._enter(share := Share(site, self._staging))
        world, self._border = (
            share.with_flash(share.installer.commission()),
            Border(share.around, self._cross),
        )
        self._medium = Medium(world, self._border, trace=start_part(folder, cluster.trace))
        for step in share.scripted(History.played(site)):
            self._medium.plan(self._followed(*step))
        self._end = world.rounds * world.round_slots
        self._lost: str | None = None

    async def _play(self) -> None:
        airtime = []
        peers = [*map(host_name, self._border.neighbours), self._endpoint.stations[0]]
        while not all(map(self._endpoint.is_up, peers)):
            await self._change()
        self._running = True
        while not self._medium.finished:
            more = self._advance(NEVER)
            report, closed = self._news(eager=True)
            if any(each.round == GROWN_ROUND for each in closed):
                gather_pages()
            airtime += closed
            if report:
                self._report(report)
            if more:
                self._wake.set()
                await asyncio.sleep(0)
            if not self._medium.finished:
                await self._change()
        while self._medians.outbox.batches:
            if medians := self._medians.outbox.due(time.monotonic()):
                self._endpoint.send_all(
                    self._endpoint.stations, HostToStation(self._medium.now, medians=medians)
                )
            with suppress(TimeoutError):
                async with asyncio.timeout(REPORT_S):
                    await self._change()
        MeterTotals.of(self._medium.world, airtime, None, *self._share.turns).save(self._folder)
        # Closing a socket on which a peer still writes could lose what was last sent on it.
        while self._medium.grant <= self._end or any(
            neighbour.said.promise < NEVER for neighbour in self._border.neighbours.values()
        ):
            await self._change()

    async def _change(self) -> None:
        await self._wake.wait()
        self._wake.clear()
        if self._lost:
            raise UserError(f"{host_name(self._index)} lost {self._lost} before the last round")

    def _hear_station(self, station: str, reply: StationToHost) -> None:
        self._medium.grant = reply.grant
        for gateway, slot, word in reply.words:
            self._medium.deliver(gateway, slot, word)

    def _station_down(self, station: str) -> None:
        self._lose(station, self._medium.grant <= self._end or bool(self._medians.outbox.batches))

    def _neighbour_down(self, name: str) -> None:
        neighbour = self._border.neighbours.get(host_index(name))
        self._lose(name, neighbour is not None and neighbour.said.promise < NEVER)

    def _lose(self, peer: str, needed: bool) -> None:
        if needed:
            self._lost = peer
            self._wake.set()
