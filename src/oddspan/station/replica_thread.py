"""A station's replica node on its own thread, between the other stations' sockets and the disk."""

import logging
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Final

from oddspan.api.times import readings_ms
from oddspan.log.election import BEAT_S
from oddspan.log.messages import Heartbeat, Message
from oddspan.log.node import TICK_S, ReplicaNode
from oddspan.log.store import Store
from oddspan.net.config import Cluster
from oddspan.net.transport import Endpoint, Handler, is_crowded
from oddspan.site.model import Site
from oddspan.station.beat_window import BeatWindow
from oddspan.station.dating import ClockCalendar
from oddspan.station.median_saver import MedianSaver
from oddspan.station.revisions import Revisions
from oddspan.station.worker import Worker

log = logging.getLogger(__name__)

HUNG_S: Final = 15.0
"""A thread whose step takes longer has stalled. The others have long given such a station up."""


class LogExchanged(Exception):
    """Every other part of a station counts on a log that only grows, so all of them must start afresh."""

    def __init__(self, same_digests: bool) -> None:
        self.same_digests = same_digests
        """Records have changed under their digests, so nothing that was worked out from them can tell."""


class ReplicaThread(Worker):
    def __init__(self, cluster: Cluster, name: str, folder: Path, site: Site) -> None:
        super().__init__("replica_node", BEAT_S / 2 if is_crowded(cluster) or cluster.lockstep else TICK_S)
        self._store = Store(folder, single_log=True)
        self._first_revision = cluster.site_revision or 0
        calendar = ClockCalendar(round(site.round_seconds * 1000), self._readings_ms, not cluster.gateways)
        self.replica_node = ReplicaNode(
            self._store,
            name,
            cluster.station_names,
            site=site.fingerprint,
            copies=cluster.copy_names,
            leave_out_s=cluster.leave_out_seconds,
            calendar=calendar,
        )
        self.revisions = Revisions(self.replica_node, site, cluster)
        self.medians = MedianSaver(self.replica_node, self.wake)
        self.handler = Handler(Message, self._receive)
        self.window = BeatWindow()
        self.subscribers: list[Callable[[], None]] = [self._log_standing]
        """Called on the event loop after the replica node's status has changed."""
        self.caught_up = False
        """Since its start. Until then its disk may be an old one."""
        self.opening = ""
        """The id of the note of this start."""
        self.judges_without_log = False
        """The port server has begun to. All that was worked out so is void once there is a log."""
        self._heard_s = time.monotonic()
        self._logged = ""
        self._beats: dict[str, Heartbeat | None] = {}

    @property
    def alone_s(self) -> float:
        """For how long it has heard no station that would do in its place. For any thread, even in a hang."""
        return time.monotonic() - self._heard_s

    def _readings_ms(self, number: int, revision: int) -> int | None:
        """Revisions before the one that `up` saved at its start may be those of another download."""
        sites = self.revisions.known.sites
        return readings_ms(sites[min(max(revision, self._first_revision), len(sites) - 1)], number)

    def _receive(self, peer: str, message: Message) -> None:
        """A beat that says nothing new waits for the next tick."""
        self.replica_node.receive(peer, message)
        if isinstance(message, Heartbeat) and message.identity and self._would_do(message):
            self._heard_s = time.monotonic()
        before, self._beats[peer] = self._beats.get(peer), message if isinstance(message, Heartbeat) else None
        if message != before:
            self.wake()

    def _would_do(self, beat: Heartbeat) -> bool:
        """Its sender has a gateway. Where this station has none either, a pair saves the feed's rounds."""
        return beat.reach > 0 or (bool(beat.pair) and not self.replica_node.has_gateways)

    def _step(self) -> Callable[[Endpoint], None] | None:
        before, store = self.replica_node.status, self._store
        sends, status = self.replica_node.step(time.monotonic(), self._send_early)
        rewritten = store.rewritten and status.serving and not status.damage
        is_other = store.exchanged or self.judges_without_log
        if rewritten or (is_other and status.identity and not status.stalled):
            raise LogExchanged(store.rewritten)
        self.caught_up |= status.serving
        changed = status != before
        return partial(self._announce, sends, changed) if sends or changed else None

    def _send_early(self, peer: str, message: Message) -> None:
        self._soon(lambda endpoint: self.window.send(endpoint, peer, message))

    def _announce(self, sends: list[tuple[str, Message]], changed: bool, endpoint: Endpoint) -> None:
        for peer, message in sends:
            self.window.send(endpoint, peer, message)
        for subscriber in self.subscribers if changed else ():
            subscriber()

    def _log_standing(self) -> None:
        status = self.replica_node.status
        standing = status.reason or f"term {status.term}, and the pair is {' and '.join(status.pair)}"
        # Catching up changes the figures in the reason many times a second.
        if (gist := "".join(char for char in standing if char not in "0123456789,")) != self._logged:
            self._logged = gist
            if not status.stalled:
                log.info("%s", standing)
