"""A station's port server on its own thread, between the gateway port and the replica node.

No other thread touches the port server. They read `status`, and set `wanted` and `wants` for the next step.
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import replace
from functools import partial
from time import time as wall_s
from typing import Final

import msgspec
from msgspec import structs

from oddspan.api.backend import Wanted
from oddspan.errors import DecodeError
from oddspan.log.calendar import Sighting, Sightings
from oddspan.log.decision import Decision
from oddspan.log.election import Lease
from oddspan.log.status import ReplicaStatus
from oddspan.net.config import FEED, FEED_PEER, Cluster, Role, peer_index
from oddspan.net.transport import Endpoint, Handler, is_crowded
from oddspan.protocol.hostlink import StationToHost
from oddspan.protocol.messages import LAST_RESORT, GatewayToStation, StationToGateway, stage
from oddspan.protocol.names import FIRST_CLOCK, RoundName
from oddspan.protocol.revisions import FROM_THE_START, LENDING_S, beginning
from oddspan.protocol.wire import Wants
from oddspan.runtime.steady import steady_s
from oddspan.settings.limits import MAX_ROUNDS
from oddspan.site.history import History
from oddspan.site.model import Site
from oddspan.station.dating import AGREEMENT_MS
from oddspan.station.peers import LogView
from oddspan.station.port_server import PortServer
from oddspan.station.replica_thread import HUNG_S, ReplicaThread
from oddspan.station.revisions import SCRIPT_LEAD_ROUNDS
from oddspan.station.setup import settings_for
from oddspan.station.unqueued import UnqueuedVerdicts
from oddspan.station.worker import Worker

TICK_S: Final = 0.25
FRESH_S: Final = 1.0
"""A replica node that hangs for longer, as on its disk, may have lost its pair without knowing."""
LEASE_S: Final = 5.0
"""One that hangs for longer has been given up, and cannot resign. So its port server steps down by itself."""


class PortThread(Worker):
    def __init__(self, cluster: Cluster, site: Site, pair: ReplicaThread) -> None:
        self._batched = is_crowded(cluster)
        super().__init__("port", TICK_S)
        self.port_server = PortServer(cluster, site, pair.replica_node.status.name)
        self.status = self.port_server.status()
        self.wanted: Wanted | None = None
        self.wants: dict[int, Wants] = {}
        self.unqueued = UnqueuedVerdicts()
        self._connected: set[str] = set()
        self.handler = Handler(self.port_server.report_type, self._receive, self._connected.add, self._down)
        self.handlers: dict[Role, Handler] = {cluster.peer_role: self.handler}
        if cluster.feed:
            self.handlers["gateway"] = replace(self.handler, message_type=GatewayToStation)
        self._pair, self._cluster = pair, cluster
        self._site = site
        """The revision 0 that the port server was made for."""
        self._followed = 0, 0
        self._is_vouched = False
        """It has a peer's revision 0, in place of one that it cannot read."""
        self._round_slots = settings_for(site, cluster.protocol).round_slots
        self._sighted = FIRST_CLOCK, (-1, False)
        """The clock and the stage of the last sighting."""
        self._stepped_s = self._resumed_s = -math.inf
        """When it last took a step, and when it last did after a pause."""
        self._reports: deque[tuple[int, GatewayToStation | None, float, float]] = deque()
        """Each with its peer and its arrival by both clocks. None stands for a lost connection."""
        self._asked_s, self._asking = -math.inf, list[tuple[int, StationToGateway]]()
        """When it last asked a peer for revision 0, and that question until it is sent."""
        pair.subscribers.append(self.wake)

    def _down(self, peer: str) -> None:
        self._connected.discard(peer)
        self._receive(peer, None)

    def _receive(self, peer: str, report: GatewayToStation | None) -> None:
        self._reports.append((peer_index(peer), report, steady_s(), wall_s()))
        if not self._batched:
            self.wake()
        elif len(self._reports) == 1:  # Waking the thread for each of a batch was most of its work.
            asyncio.get_running_loop().call_soon(self.wake)

    def clock_error_s(self) -> float:
        """How far ahead this machine's clock is of the others', even if it was set a moment ago."""
        true, now_s = self._pair.replica_node.status.true_time, steady_s()
        if true is None or (true.until_ms is not None and 1000 * now_s > true.until_ms):
            return 0
        error_s = wall_s() - now_s - true.lead_ms / 1000
        return error_s if abs(error_s) > AGREEMENT_MS / 1000 else 0

    def _sight(self, peer: int, report: GatewayToStation, arrived_s: float, arrived_wall_s: float) -> None:
        """The first peer to tell of a round speaks for all."""
        reached, (clock_id, sighted) = stage(report.slot, self._round_slots), self._sighted
        if not report.began or (report.clock_id == clock_id and reached <= sighted):
            return
        self._sighted = report.clock_id, reached
        age_ms, peer_ms = report.began
        age_ms += round(1000 * self.port_server.peers.delay_s(peer, arrived_s))
        left_s = self.port_server.peers.left_s(report)
        is_new = left_s is not None and arrived_s - left_s < FRESH_S
        sightings = Sightings(
            RoundName(report.clock_id, reached[0]),
            own_ms=round(1000 * arrived_wall_s) - age_ms,
            peer_ms=peer_ms,
            steady_ms=round(1000 * arrived_s) - age_ms,
            told=Sighting(*report.saved) if report.saved else None,
            prompt=is_new or arrived_s - self._resumed_s > FRESH_S,
        )
        self._pair.replica_node.sight(sightings)
        self._pair.wake()

    def _follow_log(self, status: ReplicaStatus) -> None:
        identity, duty = status.identity, status.duty
        current = self._pair.busy_s < FRESH_S and not self._pair.revisions.behind
        if identity:
            self.port_server.log_view = LogView(
                identity.log,
                status.rounds,
                age_s=wall_s() - identity.start_s,
                names=status.names,
                last_name=status.last_name,
                last=status.last,
                last_fed=status.last_fed,
                outdated=status.outdated,
                lost=status.lost,
                last_loss=status.last_loss,
                earlier_losses=status.earlier_losses,
                wall_s=wall_s(),
                start_ms=1000 * identity.start_s,
            )
        self.port_server.log_view = self.port_server.log_view._replace(saving=bool(status.pair) and current)
        if duty and self._pair.busy_s > LEASE_S:
            duty = duty._replace(term=LAST_RESORT)
        elif self._is_last_resort(status):
            duty = Lease(LAST_RESORT, status.rounds + status.pending - status.pending_fed)
        if (term := duty.term if duty else None) != self.port_server.clock.term:
            self.port_server.lead(term, duty.next_round if duty else 0)
        if duty:
            self.port_server.follow_log(status.rounds, duty.next_round, status.absent)

    def _is_last_resort(self, status: ReplicaStatus) -> bool:
        """No other station is heard that could conduct, and its own replica cannot tell it to conduct."""
        is_unable = self._pair.busy_s > HUNG_S or status.stalled or status.identity is None
        return is_unable and not status.duty and self._pair.alone_s > HUNG_S

    def _judge_without_log(self, status: ReplicaStatus) -> bool:
        """Returns whether it does. It goes by the log of the first gateway whose revision 0 it knows.

        A real gateway that has restarted may know of no log. A simulated host then has nothing to go on with.
        """
        if status.identity or self._cluster.lockstep or not self._is_last_resort(status):
            return False
        revisions = self._pair.revisions
        for _ in range(len(self._reports)):
            peer, report, *_ = arrival = self._reports.popleft()
            if report and not (report.log or (self._cluster.gateways and not report.fed)):
                continue
            has_begun = self._pair.judges_without_log
            if report and not self.port_server.log_view.log and (report.log or not has_begun):
                self._begin_with(peer, report)
            if report is None or report.revision or revisions.known.has(0, report.digest):
                self._reports.append(arrival)
        return self._pair.judges_without_log

    def _begin_with(self, peer: int, report: GatewayToStation) -> None:
        if history := self._beginning(peer, report):
            self._pair.revisions.known, self._pair.judges_without_log = history, True
            self._renew(history.sites[0])
            self.port_server.log_view = LogView(report.log, age_s=math.inf, outdated=True, lost=True)

    def _beginning(self, peer: int, report: GatewayToStation) -> History | None:
        """The site folder may have been revised, so it asks for revision 0 unless the digest shows that."""
        with suppress(DecodeError):
            if history := beginning(self._pair.revisions.known, report):
                return history
        if steady_s() > self._asked_s + LENDING_S:
            reply = StationToGateway if self._cluster.gateways or peer == FEED_PEER else StationToHost
            self._asked_s, self._asking = steady_s(), [(peer, reply(log=report.log, wants=FROM_THE_START))]
        return None

    def _vouched_for(self, status: ReplicaStatus) -> History | None:
        """For a lone station that cannot read its revision 0. The log's identity vouches for a peer's."""
        revisions, identity = self._pair.revisions, status.identity
        if not identity or revisions.saved or not revisions.behind or self._pair.alone_s <= HUNG_S:
            return None
        for peer, report, *_ in [*self._reports]:
            if report and report.log in ("", identity.log) and not self._is_vouched:
                history = self._beginning(peer, report)
                if history and history.sites[0].fingerprint == identity.site:
                    revisions.known, self._is_vouched = history, True
        return revisions.known if self._is_vouched else None

    def _renew(self, first: Site) -> None:
        """A port server is made for one revision 0."""
        if first is not self._site:
            self._site, name = first, self._pair.replica_node.status.name
            self.port_server = PortServer(self._cluster, first, name)

    def _follow_revisions(self) -> bool:
        """Returns whether the log has said what the site is. A run waits for all of its revisions."""
        cluster, status = self._cluster, self._pair.replica_node.status
        horizon = MAX_ROUNDS if cluster.lockstep else status.rounds + SCRIPT_LEAD_ROUNDS
        history = self._pair.revisions.tend(horizon, cluster.site_revision) or self._vouched_for(status)
        if history is None or (cluster.lockstep and any(True for _ in history.unplayed())):
            return False
        self._renew(history.sites[0])
        if self._followed != (len(history.revisions), status.revision):
            self._followed = len(history.revisions), status.revision
            self.port_server.follow(history, status.revision)
        return True

    def _step(self) -> Callable[[Endpoint], None] | None:
        now_s = steady_s()
        if math.inf > now_s - self._stepped_s > AGREEMENT_MS / 1000:
            self._resumed_s = now_s
        self._stepped_s = now_s
        replica_node = self._pair.replica_node
        faults = []
        if not ((has_log := self._follow_revisions()) or self._judge_without_log(replica_node.status)):
            if not self._cluster.lockstep:  # There, no report is ever repeated.
                self._reports.clear()
            asking, self._asking = self._asking, []
            return partial(self._answer, asking, []) if asking else None
        port_server, status = self.port_server, replica_node.status
        port_server.want(self.wanted, self.wants)
        if has_log:
            port_server.placer.follow(replica_node.reader, status)
        self._follow_log(status)
        for _ in range(len(self._reports)):
            peer, report, arrived_s, arrived_wall_s = self._reports.popleft()
            try:
                if report is None:
                    port_server.peer_down(peer)
                elif port_server.receive(peer, report, arrived_s):
                    self._sight(peer, report, arrived_s, arrived_wall_s)
            except DecodeError as error:
                faults.append((peer, f"sent a bad message: {error}"))
        port_server.intake.clock_error_s = (
            self._pair.revisions.clock_error_s() if port_server.intake.fed else 0
        )
        if has_log:
            port_server.intake.answer(replica_node.reader, status)
        port_server.peers.connected = len(self._connected) - (FEED in self._connected)
        decisions, make_replies = port_server.judge(steady_s())
        self.status = port_server.status()  # Before anyone can see a verdict that it must explain.
        replica_node.set_gateways(port_server.gateways_up, port_server.clock.unplayed, port_server.has_feed)
        if has_log:
            self._hand_on(decisions, status, now_s)
        else:
            port_server.intake.tend(self.unqueued.keep)
            for decision in decisions:
                self.unqueued.keep(structs.replace(decision, time_ms=round(1000 * wall_s())))
        replies = make_replies()
        return partial(self._answer, replies, faults) if replies or faults else None

    def _hand_on(self, decisions: list[Decision], status: ReplicaStatus, now_s: float) -> None:
        port_server, replica_node, handed = self.port_server, self._pair.replica_node, [*decisions]

        def offer(decision: Decision, last_loss: int | None) -> Future[bool]:
            handed.append(decision)
            return replica_node.receipts.offer(decision, last_loss)

        if port_server.placer.tend(replica_node.submit, status.term, now_s):
            self._pair.wake()
        if port_server.intake.tend(offer):
            self._pair.wake()
        port_server.medians.tend(self._pair.medians.offer)
        while port_server.fetch_dispatcher.unsaved:
            note = port_server.fetch_dispatcher.unsaved.popleft()
            replica_node.submit(note.id, msgspec.msgpack.encode(note))
        for decision in decisions:
            replica_node.decide(decision)
            self._pair.wake()
        is_hung = self._pair.busy_s > LEASE_S or self._is_last_resort(status)
        self.unqueued.follow(replica_node, is_hung, handed)

    def _answer(
        self, replies: list[tuple[int, StationToGateway]], faults: list[tuple[int, str]], endpoint: Endpoint
    ) -> None:
        for peer, reply in replies:
            endpoint.send(self._cluster.peer_name(peer), reply)
        for peer, fault in faults:
            endpoint.refuse(self._cluster.peer_name(peer), fault)
