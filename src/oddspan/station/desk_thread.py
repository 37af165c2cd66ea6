"""A station's desk on its own thread, between the gateway port and the replica node."""

import math
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from time import time as wall_s
from typing import Final

from oddspan.errors import DecodeError
from oddspan.log.calendar import AGREEMENT_MS, Sighting
from oddspan.log.status import Status
from oddspan.net.config import Cluster, peer_index
from oddspan.net.port import GatewayToStation, StationToGateway, stage
from oddspan.net.transport import Endpoint, Handler, stretch
from oddspan.site.limits import MAX_ROUNDS
from oddspan.site.model import Site
from oddspan.station.desk import Era
from oddspan.station.pacing import gateway_desk
from oddspan.station.replica_thread import ReplicaThread
from oddspan.station.revisions import SCRIPT_LEAD_ROUNDS
from oddspan.station.setup import settings_for
from oddspan.station.worker import Worker

TICK_S: Final = 0.25
BATCH_S: Final = 0.1
"""With hundreds of peers, reports are taken this often. Waking the thread for each was most of its work."""
FRESH_S: Final = 1.0
"""A replica node that hangs for longer, as on its disk, may have lost its pair without knowing."""


class DeskThread(Worker):
    def __init__(self, cluster: Cluster, site: Site, pair: ReplicaThread) -> None:
        self._batched = stretch(cluster) > 1 and cluster.speed == 1 and not cluster.lockstep
        super().__init__("desk", BATCH_S if self._batched else TICK_S)
        self.desk = gateway_desk(cluster, site)
        self.handler = Handler(self.desk.report_type, self._receive, down=partial(self._receive, report=None))
        self._pair, self._names, self._cluster = pair, cluster.peer_names, cluster
        self._site = site
        """The revision 0 that the desk was made for."""
        self._followed = 0, 0
        self._round_slots = settings_for(site, cluster.protocol).round_slots
        self._stage = (0, -1, False)
        self._epoch_s = 0.0
        """The wall clock's lead over the monotonic one, at the last sighting."""
        self._stepped_s = self._resumed_s = -math.inf
        """When it last took a step, and when it last did after a pause."""
        self._term: int | None = None
        self._recounts = 0
        self._reports: deque[tuple[int, GatewayToStation | None, float, float]] = deque()
        """Each with its peer and its arrival by both clocks. None stands for a lost connection."""
        pair.subscribers.append(self.wake)

    def _receive(self, peer: str, report: GatewayToStation | None) -> None:
        self._reports.append((peer_index(peer), report, time.monotonic(), wall_s()))
        if not self._batched:
            self.wake()

    def clock_error_s(self) -> float:
        """How far ahead this machine's clock is of the others', even if it was set a moment ago."""
        if error_ms := self._pair.calendar.errors_ms.get(self._pair.replica_node.status.name):
            return error_ms / 1000 + wall_s() - time.monotonic() - self._epoch_s
        return 0

    def _sight(self, report: GatewayToStation, arrived_s: float, arrived_wall_s: float) -> None:
        """The first peer to tell of a round speaks for all."""
        reached = stage(report.slot, self._round_slots)
        if report.began and (self.desk.rewinds, *reached) > self._stage:
            self._stage, (age_ms, peers_ms) = (self.desk.rewinds, *reached), report.began
            self._epoch_s = wall_s() - time.monotonic()
            if report.saved:
                self._pair.calendar.reported = Sighting(*report.saved)
            times_ms = [round(1000 * arrived_wall_s) - age_ms, peers_ms]
            if arrived_s - self._resumed_s > FRESH_S:  # Or the report may have waited through the pause.
                times_ms.append(round(1000 * arrived_s) - age_ms)
            self._pair.replica_node.sighted = tuple(Sighting(reached[0], each) for each in times_ms)
            self._pair.wake()

    def _skips(self, report: GatewayToStation) -> bool:
        """Both the peer's clock and this one must say so, as either may be wrong."""
        if not report.began:
            return False
        number, (age_ms, peers_ms) = report.slot // self._round_slots, report.began
        times_ms = round(1000 * wall_s()) - age_ms, peers_ms
        return all(self._pair.calendar.skips(Sighting(number, each)) for each in times_ms)

    def _must_wait(self, report: GatewayToStation | None, status: Status) -> bool:
        """A gateway would be moved on to numbers that its news may make this station give up."""
        if not (report and report.saved) or status.stalled or self._pair.busy_s > FRESH_S:
            return False
        saved, behind = Sighting(*report.saved), report.slot // self._round_slots + 1 < status.frontier
        if not behind or saved.round < status.rounds or saved == status.considered:
            return False
        self._pair.replica_node.finished = report.finished
        self._pair.replica_node.reported = saved
        self._pair.wake()
        return True

    def _follow_revisions(self) -> bool:
        """Returns whether the log has said what the site is. A run waits for all of its revisions."""
        cluster, status = self._cluster, self._pair.replica_node.status
        horizon = MAX_ROUNDS if cluster.lockstep else status.rounds + SCRIPT_LEAD_ROUNDS
        history = self._pair.revisions.tend(horizon, cluster.site_revision)
        if history is None or (cluster.lockstep and any(True for _ in history.unplayed())):
            return False
        if history.sites[0] is not self._site:
            self._site, self.desk = history.sites[0], gateway_desk(cluster, history.sites[0])
        if self._followed != (len(history.revisions), status.revision):
            self._followed = len(history.revisions), status.revision
            self.desk.follow(history, status.revision)
        return True

    def _step(self) -> Callable[[Endpoint], None] | None:
        now_s = time.monotonic()
        if math.inf > now_s - self._stepped_s > AGREEMENT_MS / 1000:
            self._resumed_s = now_s
        self._stepped_s = now_s
        if not self._follow_revisions():
            if not self._cluster.lockstep:  # There, no report is ever repeated.
                self._reports.clear()
            return None
        desk, replica_node = self.desk, self._pair.replica_node
        status = replica_node.status
        desk.placer.follow(replica_node.reader, status)
        if identity := status.identity:
            age_s = wall_s() - identity.start_s
            desk.era = Era(
                identity.log,
                status.rounds,
                age_s,
                self._skips,
                status.outdated,
                status.last,
                status.lost,
                status.last_loss,
                status.earlier_losses,
            )
        if status.recounts > self._recounts:
            self._recounts, self._term = status.recounts, None
            desk.lead(None, 0)
            desk.give_up(status.given_up)
            self._stage, replica_node.sighted = (0, -1, False), None
        replica_node.heeded, duty = self._recounts, status.duty
        if (term := duty.term if duty else None) != self._term:
            self._term = term
            desk.lead(term, duty.next_round if duty else 0)
        if duty:
            desk.follow_log(status.rounds, duty.next_round, status.absent)
        current = self._pair.busy_s < FRESH_S and not self._pair.revisions.behind
        desk.saving, faults = bool(status.pair) and current, []
        for _ in range(len(self._reports)):
            if self._must_wait(self._reports[0][1], status):
                break
            peer, report, arrived_s, arrived_wall_s = self._reports.popleft()
            try:
                if report is None:
                    desk.peer_down(peer)
                elif desk.receive(peer, report, arrived_s):
                    self._sight(report, arrived_s, arrived_wall_s)
            except DecodeError as error:
                faults.append((peer, f"sent a bad message: {error}"))
        replies, decisions = desk.drain(time.monotonic())
        replica_node.gateways = desk.gateways_up
        if desk.placer.tend(replica_node.submit, status.term, now_s):
            self._pair.wake()
        for decision in decisions:
            replica_node.decide(decision)
            self._pair.wake()
        return partial(self._answer, replies, faults) if replies or faults else None

    def _answer(
        self, replies: list[tuple[int, StationToGateway]], faults: list[tuple[int, str]], endpoint: Endpoint
    ) -> None:
        for peer, reply in replies:
            endpoint.send(self._names[peer], reply)
        for peer, fault in faults:
            endpoint.refuse(self._names[peer], fault)
