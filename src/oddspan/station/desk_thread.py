"""A station's desk on its own thread, between the hosts' sockets and the replica node."""

import time
from collections import deque
from collections.abc import Callable
from functools import partial
from time import time as wall_s
from typing import Final

from oddspan.errors import DecodeError
from oddspan.log.calendar import Sighting
from oddspan.net.config import Cluster, host_index, host_name
from oddspan.net.hostlink import HostToStation, StationToHost, stage
from oddspan.net.transport import Endpoint, Handler
from oddspan.sim.world import settings_for
from oddspan.site.model import Site
from oddspan.station.desk import gateway_desk
from oddspan.station.replica_thread import ReplicaThread
from oddspan.station.worker import Worker

TICK_S: Final = 0.25


class DeskThread(Worker):
    def __init__(self, cluster: Cluster, site: Site, pair: ReplicaThread) -> None:
        super().__init__("desk", TICK_S)
        self.desk = gateway_desk(cluster, site)
        self.handler = Handler(HostToStation, self._receive, down=partial(self._receive, report=None))
        self._pair = pair
        self._round_slots = settings_for(site, cluster.protocol).round_slots
        self._stage = (-1, False)
        self._term: int | None = None
        self._reports: deque[tuple[int, HostToStation | None, float]] = deque()
        """Each with its host and the time of its arrival. None stands for a lost connection."""
        pair.subscribers.append(self.wake)

    def _receive(self, peer: str, report: HostToStation | None) -> None:
        if report and report.began:
            self._sight(stage(report.slot, self._round_slots), *report.began)
        self._reports.append((host_index(peer), report, time.monotonic()))
        self.wake()

    def _sight(self, reached: tuple[int, bool], age_ms: int, hosts_ms: int) -> None:
        """The first host to tell of a round speaks for all."""
        if reached > self._stage:
            self._stage, own_ms = reached, round(1000 * wall_s()) - age_ms
            self._pair.replica_node.sighted = Sighting(reached[0], own_ms), Sighting(reached[0], hosts_ms)
            self._pair.wake()

    def _step(self) -> Callable[[Endpoint], None] | None:
        desk, replica_node = self.desk, self._pair.replica_node
        duty = replica_node.status.duty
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
        replies, decisions = desk.drain(time.monotonic())
        replica_node.gateways = desk.gateways_up
        for decision in decisions:
            replica_node.decide(decision)
            self._pair.wake()
        return partial(_answer, replies, faults) if replies or faults else None


def _answer(
    replies: list[tuple[int, StationToHost]], faults: list[tuple[int, str]], endpoint: Endpoint
) -> None:
    for host, reply in replies:
        endpoint.send(host_name(host), reply)
    for host, fault in faults:
        endpoint.refuse(host_name(host), fault)
