"""The desks for simulated hosts, whose time waits for the station: `desk`, and grants. No I/O."""

from collections.abc import Sequence
from typing import Any

from msgspec import structs

from oddspan.errors import DecodeError
from oddspan.log.decision import Decision
from oddspan.mesh.radio import EXCHANGE_SLOTS
from oddspan.mesh.wire import Answer
from oddspan.net.config import MAX_SPEED, Cluster
from oddspan.net.hostlink import HostToStation, StationToHost
from oddspan.net.port import REPORT_S, Words
from oddspan.site.limits import MAX_ROUNDS
from oddspan.site.model import Site
from oddspan.site.settings import SLOTS_PER_SECOND
from oddspan.station.desk import ClockDesk, Desk, PortDesk
from oddspan.station.turns import Turns


def gateway_desk(cluster: Cluster, site: Site) -> Desk[Any, Any]:
    kind = PortDesk if cluster.gateways else LockstepDesk if cluster.lockstep else PacedDesk
    return kind(cluster, site)


class _GrantingDesk(Desk[HostToStation, StationToHost]):
    """Tells each host that waits of every new grant."""

    report_type = HostToStation

    def __init__(self, cluster: Cluster, site: Site) -> None:
        super().__init__(cluster, site)
        self._granted: dict[int, int] = {}
        self._waiting: set[int] = set()

    def receive(self, peer: int, report: HostToStation, now_s: float) -> bool:
        counts = super().receive(peer, report, now_s)
        (self._waiting.add if counts and report.waiting else self._waiting.discard)(peer)
        return counts

    def peer_down(self, peer: int) -> None:
        super().peer_down(peer)
        self._waiting.discard(peer)
        self._granted.pop(peer, None)

    def _replies(self, words: Words, common: StationToHost) -> list[tuple[int, StationToHost]]:
        self._due.update(host for host in self._waiting if self._granted.get(host, -1) < common.grant)
        replies = super()._replies(words, common)
        self._granted.update((host, common.grant) for host, _ in replies)
        return replies


class LockstepDesk(_GrantingDesk):
    """Hosts talk to the first station alone, which conducts throughout, so no election changes a run."""

    def __init__(self, cluster: Cluster, site: Site) -> None:
        super().__init__(cluster, site)
        self._turns = Turns(self._conductor, self._history.site.gateways, self._round_slots)

    def lead(self, term: int | None, next_round: int) -> None:
        pass

    def follow_log(self, saved: int, horizon: int, unsure: bool) -> None:
        pass

    def give_up(self, round: int) -> None:
        pass

    def _receive(self, peer: int, report: HostToStation, now_s: float) -> None:
        self._turns.put(*report.told, *report.outages)
        self._turns.reach(self._gateways_of[peer], report.slot)

    def drain(self, now_s: float) -> tuple[list[tuple[int, StationToHost]], list[Decision]]:
        words, decisions = self._turns.drain()
        return self._replies(words, StationToHost(grant=self._turns.grant)), decisions


class PacedDesk(_GrantingDesk, ClockDesk[HostToStation, StationToHost]):
    """Hosts follow the wall clock, at any speed, but do not run ahead of a station that is still judging."""

    def __init__(self, cluster: Cluster, site: Site) -> None:
        super().__init__(cluster, site)
        self._slots_per_s = cluster.speed * self._round_slots / site.round_seconds
        self._hurried = cluster.speed > 1
        self._pace = (0, 0.0)
        self._grant = (0, 0.0)
        self._heard = 0
        self._unchecked: set[int] = set()
        """The hosts that wait to start, but lack this log's revisions or its placing."""
        self._ahead: set[int] = set()
        """The hosts that wait to start under later ones, which only a conductor can borrow."""

    @property
    def standstill(self) -> str | None:
        return self.placer.standstill or super().standstill

    def peer_down(self, peer: int) -> None:
        super().peer_down(peer)
        self.placer.drop(peer)
        self._unchecked.discard(peer)
        self._ahead.discard(peer)

    def _is_held(self, peer: int, report: HostToStation) -> bool:
        """Whether its readings file is not the one that is placed. It needs the revisions to tell."""
        logged = self._logged.has(report.revision, report.digest)
        plays = self.placer.hear(peer, report.download, -(-report.slot // self._round_slots), logged)
        self._follow_placing()
        if plays or not (report.running or report.digest == self._history.digests[-1]):
            return False
        if peer in self._running:
            super().peer_down(peer)
        self._ready.pop(peer, None)
        self._unchecked.add(peer)
        self._due.add(peer)
        return True

    def _follow_placing(self) -> None:
        site = self._history.site
        placing = None if site.settings.bridge else self.placer.placing
        site.in_log.datings = placing.file.datings if placing else ()
        end = placing.first_round + placing.file.records if placing else site.rounds or MAX_ROUNDS
        self._rounds = min(self._cluster.rounds or end, end)

    def drain(self, now_s: float) -> tuple[list[tuple[int, StationToHost]], list[Decision]]:
        self._follow_placing()
        self._due.update(self.placer.owed())
        return super().drain(now_s)

    def _believes(self, peer: int, report: HostToStation, now_s: float) -> bool:
        """A radio cannot live a slot twice, so a host that is ahead is followed, if it can be right."""
        if self._is_held(peer, report):
            return False
        speed = self._cluster.speed if report.running else MAX_SPEED
        if not self._possible(max(self._furthest(report), report.pace), speed):
            raise DecodeError("a clock that is further on than the log is old")
        return super()._believes(peer, report, now_s)

    def _receive(self, peer: int, report: HostToStation, now_s: float) -> None:
        super()._receive(peer, report, now_s)
        (self._unchecked.discard if report.running or peer in self._ready else self._unchecked.add)(peer)
        ahead = not report.running and report.revision > self._history.site.revision
        (self._ahead.add if ahead else self._ahead.discard)(peer)
        if report.running and (report.pace > self._pace_at(now_s) or now_s - self._pace[1] > 2 * REPORT_S):
            self._pace = (report.pace, now_s)

    def _recounts(self, peer: int, report: HostToStation, now_s: float) -> bool:
        """A host may lag the wall clock, and plays the same readings whenever it comes to a round."""
        behind = report.slot // self._round_slots < self._clock // self._round_slots - 1
        return behind and not self._running and (self._term is None or self._stands_in)

    def _start_slot(self, now_s: float) -> int | None:
        """Hosts' readings can wait, and a backup may lack a revision that they have forgotten too."""
        return None if self.era.outdated else super()._start_slot(now_s)

    def _rewind(self, slot: int) -> None:
        super()._rewind(slot)
        self._pace, self._grant, self._heard = (0, 0.0), (0, 0.0), 0

    def _hear(self, answers: Sequence[Answer]) -> None:
        super()._hear(answers)
        self._heard = max([self._heard, *(each.round * self._round_slots + each.slot for each in answers)])

    def _pace_at(self, now_s: float) -> int:
        slot, heard_s = self._pace
        return slot + int(min(now_s - heard_s, 2 * REPORT_S) * self._slots_per_s)

    def _reply(self, decided: bool, now_s: float) -> StationToHost:
        # Working the grant out takes a step for each gateway, and at real time nobody is held up by it.
        if self._hurried or decided or now_s - self._grant[1] > REPORT_S / 4:
            awaited = [self._running.get(self._peer_of[gateway]) for gateway in self._conductor.awaited()]
            slots = [report.slot for report in awaited if report] or [self._clock]
            floor = self._next_round * self._round_slots
            self._grant = (max(*slots, floor, self._heard) + EXCHANGE_SLOTS, now_s)
        reply = StationToHost(**structs.asdict(self._port_reply(now_s)))
        if self._running:
            reply.grant = 0 if self._term is None else self._grant[0]
            reply.pace = max(self._latest, self._pace_at(now_s))
            reply.call = self._call()
        return reply

    def _replies(self, words: Words, common: StationToHost) -> list[tuple[int, StationToHost]]:
        """A host that is dropped for its file once it runs would still feed its neighbours."""
        replies = super()._replies(words, common)
        for peer, reply in replies:
            if peer in self._unchecked or (peer in self._ahead and self._term is None):
                reply.clock = None
            reply.end = self.placer.end_for(peer)
        return replies

    def _call(self) -> int:
        """A host's next report might come only after the round has ended."""
        if self._up.isdisjoint(self._used):
            return self._conductor.refusal_call
        call = self._conductor.last_call
        return call if call - self._clock <= 3 * REPORT_S * SLOTS_PER_SECOND else 0
