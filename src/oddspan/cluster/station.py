"""The station process: sockets, clocks and threads around the pair's keeper, the hosts' desk and the web.

    event loop     every socket: hosts, the other stations, HTTP. It never touches the disk or a histogram.
    keeper thread  the replicated log. It waits for each sync before it speaks to the other stations.
    desk thread    the hosts' reports, and the pruning and refining that turn them into decisions.

So a slow disk delays no query, a hard round delays no heartbeat, and neither delays an operator. The threads
share only queues and frozen snapshots.
"""

import asyncio
import gc
import hashlib
import logging
import sys
import time
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import closing
from datetime import datetime
from functools import partial
from pathlib import Path
from typing import Final

from oddspan.cluster.config import Address, Cluster, host_index, host_name
from oddspan.cluster.files import exclusive
from oddspan.cluster.hostdesk import gateway_desk
from oddspan.cluster.hostlink import Pulse, Report
from oddspan.cluster.keys import token_for
from oddspan.cluster.process import run_process, together
from oddspan.cluster.transport import Endpoint, Handler
from oddspan.cluster.worker import Worker
from oddspan.errors import DecodeError
from oddspan.site.load import Site, load_site
from oddspan.station.decision import Decision
from oddspan.station.health import HostHealth
from oddspan.station.record import Entry, Note
from oddspan.station.replica_keeper import TICK_S, Keeper
from oddspan.station.replica_messages import Message
from oddspan.station.store import Store
from oddspan.web.backend import Unavailable, WebOptions
from oddspan.web.models import Status
from oddspan.web.server import serve

log = logging.getLogger(__name__)

DESK_TICK_S: Final = 0.25
SWITCH_S: Final = 0.0002
"""After each socket call, the event loop waits this long to get the interpreter back from a busy thread."""


def run_station(cluster: Cluster, name: str, folder: Path, listen: Address | None) -> None:
    station = cluster.station(name)
    http = Address.parse(station.http)
    web = WebOptions(
        folder,
        http.machine,
        http.port,
        {each.name: each.public_url for each in cluster.stations},
        token_for(cluster, name),
        Path(station.certificate) if station.certificate else None,
        Path(station.private_key) if station.private_key else None,
        cluster.webhook,
    )
    sys.setswitchinterval(SWITCH_S)
    with exclusive(folder):
        run_process(name, lambda: StationProcess(cluster, name, folder).run(listen, web))


class StationProcess:
    """Also the web's `Backend`."""

    def __init__(self, cluster: Cluster, name: str, folder: Path) -> None:
        self.site: Site = load_site(cluster.site)
        self._later_stations = cluster.station_names[cluster.station_names.index(name) + 1 :]
        self._keeper = Keeper(
            Store(folder),
            name,
            cluster.station_names,
            site=self.site.fingerprint,
            sensors=self.site.sensors,
            channels=len(self.site.channels),
        )
        self._keeper_thread = Worker("keeper", self._keep, TICK_S)
        self._desk = gateway_desk(cluster, self.site)
        self._desk_thread = Worker("desk", self._conduct, DESK_TICK_S)
        self._reports: deque[tuple[int, Report | None, float]] = deque()
        """Each with its host and the time of its arrival. None stands for a lost connection."""
        self._term: int | None = None
        self._subscribers: list[Callable[[], None]] = []
        self._logged = ""
        self._endpoint = Endpoint(
            cluster,
            name,
            self.site.fingerprint,
            {
                "station": Handler(Message, self._from_station),
                "host": Handler(Report, self._from_host, down=partial(self._from_host, report=None)),
            },
        )

    async def run(self, listen: Address | None, web: WebOptions) -> None:
        gc.freeze()
        with closing(self._keeper):
            try:
                await self._endpoint.listen(listen)
                for peer in self._later_stations:
                    self._endpoint.dial(peer)
                await together(self._keeper_thread.run(), self._desk_thread.run(), serve(self, web))
            finally:
                await self._endpoint.close()

    # On the event loop.

    def _from_station(self, peer: str, message: Message) -> None:
        self._keeper.receive(peer, message)
        self._keeper_thread.wake()

    def _from_host(self, peer: str, report: Report | None) -> None:
        self._reports.append((host_index(peer), report, time.monotonic()))
        self._desk_thread.wake()

    def _after_keeping(self, sends: list[tuple[str, Message]], changed: bool) -> None:
        for peer, message in sends:
            self._endpoint.send(peer, message)
        if changed:
            for wake in self._subscribers:
                wake()
            self._log_standing()

    def _after_conducting(self, pulses: list[tuple[int, Pulse]], faults: list[tuple[int, str]]) -> None:
        for host, pulse in pulses:
            self._endpoint.send(host_name(host), pulse)
        for host, fault in faults:
            self._endpoint.refuse(host_name(host), fault)

    def _log_standing(self) -> None:
        status = self._keeper.status
        standing = status.reason or f"term {status.term}, and the pair is {' and '.join(status.pair)}"
        # Catching up changes the figures in the reason many times a second.
        if (gist := standing.partition(", at ")[0]) != self._logged:
            self._logged = gist
            log.info("%s", standing)

    # On the keeper's thread.

    def _keep(self) -> Callable[[], None] | None:
        before = self._keeper.status
        sends = self._keeper.step(time.monotonic())
        changed = self._keeper.status != before
        if self._keeper.status.duty != before.duty:
            self._desk_thread.wake()
        return partial(self._after_keeping, sends, changed) if sends or changed else None

    # On the desk's thread.

    def _conduct(self) -> Callable[[], None] | None:
        desk, duty = self._desk, self._keeper.status.duty
        if (term := duty.term if duty else None) != self._term:
            self._term = term
            desk.lead(term, duty.next_round if duty else 0)
        faults = []
        for _ in range(len(self._reports)):
            host, report, arrived_s = self._reports.popleft()
            try:
                if report is None:
                    desk.host_down(host)
                else:
                    desk.receive(host, report, arrived_s)
            except DecodeError as error:
                faults.append((host, f"sent a bad message: {error}"))
        pulses, decisions = desk.drain(time.monotonic())
        self._keeper.gateways = desk.gateways_up
        for decision in decisions:
            self._keeper.decide(decision)
            self._keeper_thread.wake()
        return partial(self._after_conducting, pulses, faults) if pulses or faults else None

    # For the web.

    def status(self) -> Status:
        status = self._keeper.status
        return Status(
            name=status.name,
            leader=status.leader,
            pair=list(status.pair),
            last_saved=status.last_saved,
            saving=status.saving,
            serving=status.serving,
            term=status.term,
            pending=status.pending,
            notes=status.notes,
            awaiting=status.awaiting,
            reason=status.reason,
        )

    def start_time(self) -> datetime:
        if (identity := self._keeper.status.identity) is None:
            raise Unavailable("this station holds no log")
        return identity.start_time

    def rounds(self, first: int, limit: int) -> Sequence[Entry]:
        return self._keeper.reader.rounds(first, limit)

    def notes(self, first: int, limit: int) -> Sequence[Note]:
        return self._keeper.reader.notes(first, limit)

    async def pending(self, limit: int) -> Sequence[Decision]:
        status = self._keeper.status
        if not status.pending:
            return []
        drafts = self._keeper.reader.drafts(status.rounds, limit)
        return await asyncio.to_thread(lambda: [Decision.decode(draft.body) for draft in drafts])

    async def submit(self, note: bytes) -> None:
        saved = self._keeper.submit(hashlib.sha256(note).hexdigest(), note)
        self._keeper_thread.wake()
        await asyncio.wrap_future(saved)

    def health(self) -> Sequence[HostHealth]:
        return list(self._desk.health.values())

    def subscribe(self, wake: Callable[[], None]) -> None:
        self._subscribers.append(wake)
