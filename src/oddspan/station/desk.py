"""A station's side of its hosts: reports in, replies and Decisions out. No I/O."""

from abc import ABC, abstractmethod
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Final

import numpy as np
from msgspec import structs

from oddspan.errors import DecodeError
from oddspan.log.decision import Decision
from oddspan.mesh.radio import EXCHANGE_SLOTS
from oddspan.mesh.wire import Answer
from oddspan.net.config import Cluster
from oddspan.net.health import HostHealth
from oddspan.net.hostlink import REPORT_S, HostToStation, StationToHost
from oddspan.net.transport import stretch
from oddspan.sim.turns import Turns, Words, conductor_for
from oddspan.sim.world import settings_for
from oddspan.site.model import Site

GATHER_S: Final = 30.0
"""Round 0 waits this long for each next host. A host that misses it starts without the clock."""
REGATHER_S: Final = 3.0
"""The same after all hosts were down or out of reach, when sensors gain nothing by a longer wait."""


def gateway_desk(cluster: Cluster, site: Site) -> "GatewayDesk":
    return (LockstepDesk if cluster.lockstep else PacedDesk)(cluster, site)


class GatewayDesk(ABC):
    """Hosts go by index, and times are monotonic seconds."""

    def __init__(self, cluster: Cluster, site: Site) -> None:
        self.health: dict[int, HostHealth] = {}
        settings = settings_for(site, cluster.protocol)
        self._conductor = conductor_for(site, settings, cluster.lockstep)
        self._round_slots = settings.round_slots
        self._rounds = min(cluster.rounds or site.rounds, site.rounds)
        self._hosts = len(cluster.host_addresses)
        gateways = site.sensors + np.arange(site.gateways)
        self._host_of: list[int] = site.owner(self._hosts, gateways, cluster.hosts.cut_across).tolist()
        self._gateways_of: dict[int, list[int]] = defaultdict(list)
        for gateway, host in enumerate(self._host_of):
            self._gateways_of[host].append(gateway)
        self._connected: set[int] = set()
        self._due: set[int] = set()
        """Hosts that are owed a reply."""
        self._granted: dict[int, int] = {}
        self._waiting: set[int] = set()

    @property
    def gateways_up(self) -> int:
        return len(self._connected)

    @property
    def standstill(self) -> str | None:
        """Why no round is made, if the hosts are the cause. Any thread may ask."""
        return None

    @abstractmethod
    def lead(self, term: int | None, next_round: int) -> None:
        """As `Conductor.lead`."""

    def receive(self, host: int, report: HostToStation, now_s: float) -> None:
        """Raises DecodeError for a report that this host cannot have made."""
        named = {*report.dark, *(message.gateway for message in report.told)}
        if not named <= set(self._gateways_of[host]):
            raise DecodeError("a report on another host's gateway")
        if any(
            isinstance(message, Answer)
            and not (0 <= message.round < self._rounds and 0 <= message.slot <= self._round_slots)
            for message in report.told
        ):
            raise DecodeError("an answer outside the rounds")
        report.slot = min(report.slot, self._rounds * self._round_slots)
        self._connected.update(self._gateways_of[host])
        if report.health:
            self.health[host] = report.health
        (self._waiting.add if report.waiting else self._waiting.discard)(host)
        self._receive(host, report, now_s)

    @abstractmethod
    def _receive(self, host: int, report: HostToStation, now_s: float) -> None: ...

    def host_down(self, host: int) -> None:
        self._connected.difference_update(self._gateways_of[host])
        self._waiting.discard(host)
        self._granted.pop(host, None)

    @abstractmethod
    def drain(self, now_s: float) -> tuple[list[tuple[int, StationToHost]], list[Decision]]:
        """Call after any input, and a few times a second."""

    def _replies(self, words: Words, common: StationToHost) -> list[tuple[int, StationToHost]]:
        grant = common.grant
        due, self._due = self._due, set()
        due.update(host for host in self._waiting if self._granted.get(host, -1) < grant)
        by_host: dict[int, Words] = {host: [] for host in due}
        for word in words:
            by_host.setdefault(self._host_of[word[0]], []).append(word)
        self._granted.update(dict.fromkeys(by_host, grant))
        return [(host, structs.replace(common, words=own)) for host, own in by_host.items()]


class LockstepDesk(GatewayDesk):
    """Hosts talk to the first station alone, which conducts throughout, so no election changes a run."""

    def __init__(self, cluster: Cluster, site: Site) -> None:
        super().__init__(cluster, site)
        self._turns = Turns(self._conductor, site.gateways, self._round_slots)

    def lead(self, term: int | None, next_round: int) -> None:
        pass

    def _receive(self, host: int, report: HostToStation, now_s: float) -> None:
        for message in report.told:
            self._turns.put(message)
        self._turns.reach(self._gateways_of[host], report.slot)

    def drain(self, now_s: float) -> tuple[list[tuple[int, StationToHost]], list[Decision]]:
        words, decisions = self._turns.drain()
        return self._replies(words, StationToHost(grant=self._turns.grant)), decisions


@dataclass
class _Gathering:
    """Running hosts that connect one by one to a station which had none. No round is judged meanwhile."""

    absent: set[int]
    """The hosts with gateways that have not reported yet."""
    until_s: float
    round: int = 0
    """The last to connect was in this round. Only some gateways still hold Answers for earlier ones."""
    answers: list[Answer] = field(default_factory=list)


class PacedDesk(GatewayDesk):
    """The cluster's clock is that of the gateway furthest on. One that is two rounds behind is down.

    With no gateway left, hosts that have none keep the clock, so that rounds are still refused on time.
    """

    def __init__(self, cluster: Cluster, site: Site) -> None:
        super().__init__(cluster, site)
        self._slots_per_s = cluster.speed * self._round_slots / site.round_seconds
        self._hurried = cluster.speed > 1
        self._up = set(range(site.gateways))
        """A new station expects all, for a round, or it would decide on the first host to connect."""
        self._gather_s = REGATHER_S * stretch(cluster)
        self._gathering: _Gathering | None = None
        self._running: dict[int, HostToStation] = {}
        self._ready: dict[int, int] = {}
        self._ready_s = 0.0
        self._replied_s: dict[int, float] = {}
        self._term: int | None = None
        self._next_round = 0
        self._clock = 0
        self._ticked = False
        self._latest = 0
        """As `_clock`, but the log counts too, and so does any host while no gateway is up."""
        self._start: int | None = None
        self._pace = (0, 0.0)
        self._grant = (0, 0.0)
        self._heard = 0

    @property
    def standstill(self) -> str | None:
        if self._latest >= self._rounds * self._round_slots:
            return "the readings have ended"
        if not self._running:
            return "no running host reaches this station; without any, time stands still"
        return None

    def lead(self, term: int | None, next_round: int) -> None:
        self._term, self._next_round = term, next_round
        # Hosts that lost their disks may have been started in the past by a station that lost its own.
        self._latest = max(self._latest, (next_round - 1) * self._round_slots)
        self._conductor.lead(term, next_round)
        self._due.update(self._running, self._ready)

    def _receive(self, host: int, report: HostToStation, now_s: float) -> None:
        if not report.running or now_s - self._replied_s.get(host, -REPORT_S) >= REPORT_S / 2:
            self._replied_s[host] = now_s
            self._due.add(host)
        if not report.running:
            if host not in self._ready:
                self._ready_s = now_s
            self._ready[host] = report.slot
            return
        if not self._running and self._start is None:
            self._gathering = _Gathering(set(self._host_of), now_s + self._gather_s)
        self._ready.pop(host, None)
        self._start = None
        self._running[host] = report
        self._review(host)
        answers = [message for message in report.told if isinstance(message, Answer)]
        if gathering := self._gathering:
            gathering.answers += answers
            if host in gathering.absent:
                gathering.absent.remove(host)
                gathering.round = max(gathering.round, report.slot // self._round_slots)
        else:
            self._hear(answers)
        if report.pace > self._pace_at(now_s) or now_s - self._pace[1] > 2 * REPORT_S:
            self._pace = (report.pace, now_s)
        gateways = self._gateways_of[host]
        if len(report.dark) < len(gateways) or not self._any_running_gateway():
            self._latest = max(self._latest, report.slot)
            if report.slot > self._clock and (gateways or self._gateways_lost()):
                turned = self._ticked and report.slot // self._round_slots > self._clock // self._round_slots
                self._clock, self._ticked = report.slot, True
                for other in list(self._gateways_of) if turned else ():
                    self._review(other)
                self._conductor.tick(self._clock)

    def host_down(self, host: int) -> None:
        super().host_down(host)
        for table in self._running, self._ready, self._replied_s:
            table.pop(host, None)
        self._review(host)

    def _hear(self, answers: list[Answer]) -> None:
        for answer in answers:
            self._conductor.receive(answer)
            self._heard = max(self._heard, answer.round * self._round_slots + answer.slot)

    def _gathered(self, now_s: float) -> bool:
        if gathering := self._gathering:
            if gathering.absent - self._ready.keys() and now_s < gathering.until_s:
                return False
            self._gathering = None
            self._hear([answer for answer in gathering.answers if answer.round >= gathering.round])
        return True

    def _timely(self, host: int) -> bool:
        report = self._running.get(host)
        return report is not None and report.slot // self._round_slots >= self._clock // self._round_slots - 1

    def _gateways_lost(self) -> bool:
        """Until then other hosts keep no clock: nothing need hold them back while a gateway's host lags."""
        return not (self._gathering or any(map(self._timely, self._host_of)))

    def _review(self, host: int) -> None:
        timely = self._timely(host)
        for gateway in self._gateways_of[host]:
            if timely and gateway not in self._running[host].dark:
                self._expect(gateway)
            elif gateway in self._up:
                self._up.remove(gateway)
                self._conductor.gateway_down(gateway, self._clock)

    def _any_running_gateway(self) -> bool:
        return any(self._host_of[gateway] in self._running for gateway in self._up)

    def _expect(self, gateway: int) -> None:
        self._up.add(gateway)
        self._conductor.gateway_up(gateway)

    def _pace_at(self, now_s: float) -> int:
        slot, heard_s = self._pace
        return slot + int(min(now_s - heard_s, 2 * REPORT_S) * self._slots_per_s)

    def drain(self, now_s: float) -> tuple[list[tuple[int, StationToHost]], list[Decision]]:
        words, decisions = self._conductor.drain() if self._gathered(now_s) else ([], [])
        if decisions:
            self._next_round = decisions[-1].round + 1
        # Working the grant out takes a step for each gateway, and at real time nobody is held up by it.
        if self._hurried or decisions or now_s - self._grant[1] > REPORT_S / 4:
            awaited = [self._running.get(self._host_of[gateway]) for gateway in self._conductor.awaited()]
            slots = [report.slot for report in awaited if report] or [self._clock]
            floor = self._next_round * self._round_slots
            self._grant = (max(*slots, floor, self._heard) + EXCHANGE_SLOTS, now_s)
        if self._running:
            reply = StationToHost(
                self._term, [], self._grant[0], self._latest, max(self._latest, self._pace_at(now_s))
            )
            reply.call = 0 if self._up else self._conductor.refusal_call
        else:
            reply = StationToHost(self._term, clock=self._start_slot(now_s))
        if self._term is None:
            reply.grant = 0
        return self._replies(words, reply), decisions

    def _start_slot(self, now_s: float) -> int | None:
        """With no host running, time goes on from the first round that nobody is known to have begun."""
        if self._start is None and self._ready and self._term is not None:
            known = max(self._next_round * self._round_slots, self._latest, *self._ready.values())
            if len(self._ready) == self._hosts or now_s - self._ready_s > (REGATHER_S if known else GATHER_S):
                self._start = known + -known % self._round_slots
                self._due.update(self._ready)
                self._ticked = False
                for host, gateways in self._gateways_of.items():
                    if host not in self._ready:
                        self._review(host)
                    for gateway in gateways if host in self._ready else ():
                        self._expect(gateway)
        return self._start
