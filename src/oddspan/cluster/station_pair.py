"""A station's keeper on its own thread, between the other stations' sockets and the disk."""

import logging
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from msgspec import structs

from oddspan.cluster.config import Cluster
from oddspan.cluster.transport import Endpoint, Handler
from oddspan.cluster.worker import Worker
from oddspan.cluster.zeros import record_zeros
from oddspan.site.model import Site
from oddspan.station.calendar import Calendar
from oddspan.station.replica_keeper import TICK_S, Keeper
from oddspan.station.replica_messages import Message
from oddspan.station.store import Store

log = logging.getLogger(__name__)


class PairThread(Worker):
    def __init__(self, cluster: Cluster, name: str, folder: Path, site: Site) -> None:
        super().__init__("keeper", TICK_S)
        self.keeper = Keeper(
            Store(folder),
            name,
            cluster.station_names,
            site=site.fingerprint,
            sensors=site.sensors,
            channels=len(site.channels),
            delays=", ".join(f"{key} = {rounds}" for key, rounds in structs.asdict(site.alarms).items()),
            calendar=Calendar.of(site),
        )
        self.handler = Handler(Message, self._receive)
        self.subscribers: list[Callable[[], None]] = [self._log_standing]
        """Called on the event loop after the keeper's status has changed."""
        self._logged = ""
        self._site, self._folder = site, folder

    def _receive(self, peer: str, message: Message) -> None:
        self.keeper.receive(peer, message)
        self.wake()

    def _step(self) -> Callable[[Endpoint], None] | None:
        before = self.keeper.status
        sends = self.keeper.step(time.monotonic())
        if self.keeper.status.serving and not before.serving:
            record_zeros(self._site, self._folder)
        changed = self.keeper.status != before
        return partial(self._announce, sends, changed) if sends or changed else None

    def _announce(self, sends: list[tuple[str, Message]], changed: bool, endpoint: Endpoint) -> None:
        for peer, message in sends:
            endpoint.send(peer, message)
        for subscriber in self.subscribers if changed else ():
            subscriber()

    def _log_standing(self) -> None:
        status = self.keeper.status
        standing = status.reason or f"term {status.term}, and the pair is {' and '.join(status.pair)}"
        # Catching up changes the figures in the reason many times a second.
        if (gist := "".join(char for char in standing if char not in "0123456789,")) != self._logged:
            self._logged = gist
            if not status.stalled:
                log.info("%s", standing)
