"""The desks for simulated hosts, whose time waits for the station: `desk`, and grants. No I/O."""

import logging
from collections.abc import Sequence
from typing import Any

from msgspec import structs

from oddspan.errors import DecodeError
from oddspan.log.decision import Decision
from oddspan.mesh.radio import EXCHANGE_SLOTS
from oddspan.mesh.wire import Answer
from oddspan.net.config import MAX_SPEED, Cluster
from oddspan.net.hostlink import HostToStation, LogEnd, StationToHost
from oddspan.net.port import REPORT_S, Words
from oddspan.site.model import Site
from oddspan.site.settings import SLOTS_PER_SECOND
from oddspan.site.specimen import Specimen, without_gap
from oddspan.station.desk import ClockDesk, Desk, PortDesk
from oddspan.station.placement import (
    due_by_dates,
    due_round,
    has_stale_start,
    ignored_dating,
    in_doubt,
    misdates,
    vouchers,
)
from oddspan.station.turns import Turns

log = logging.getLogger(__name__)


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
        self._dated: dict[int, tuple[bytes, str]] = {}
        """How each connected host's readings run, and under which revisions."""
        self._unchecked: set[int] = set()
        """The hosts that wait to start, but have yet to report under this log's revisions."""
        self._ahead: set[int] = set()
        """The hosts that wait to start under later ones, which only a conductor can borrow."""
        self._specimens: dict[int, tuple[bytes, Specimen]] = {}
        """Of each connected host's readings file, and under which revisions."""
        self._held: dict[int, int] = {}
        """The hosts whose file does not belong at `first_round`, and the first round that each can begin."""
        self._advice, self._warned = "", False
        self._ends: dict[int, LogEnd] = {}
        """What each of those is asked to place its file after."""

    @property
    def standstill(self) -> str | None:
        return self._advice if self._held else super().standstill

    @property
    def playing(self) -> Specimen | None:
        hosts = self._specimens.keys() & self._running.keys()
        return self._specimens[min(hosts)][1] if hosts else None

    def peer_down(self, peer: int) -> None:
        super().peer_down(peer)
        self._dated.pop(peer, None)
        self._specimens.pop(peer, None)
        self._held.pop(peer, None)
        self._unchecked.discard(peer)
        self._ahead.discard(peer)

    def _compare(self, peer: int, digest: bytes, specimen: Specimen) -> None:
        """Files without dates can be told apart only by their readings."""
        if self._specimens.get(peer) != (digest, specimen):
            others = {each for own, each in self._specimens.values() if own == digest} - {specimen}
            if any(each.likeness(specimen).other for each in others):
                raise DecodeError("its readings are not another host's; restart both on one file")
            self._specimens[peer] = digest, specimen

    def _holds(self, peer: int, report: HostToStation, file: Specimen) -> bool:
        """Whether a host that waits to start would skip or repeat records of a next download."""
        unchecked = self._running or report.running or self._cluster.placed in vouchers(file)
        self._ends.pop(peer, None)
        unbegun = -(-report.slot // self._round_slots)
        if unchecked or not (advice := self._objection(peer, report, file, unbegun)):
            self._held.pop(peer, None)
            return False
        self._advice, self._held[peer] = f"no host may start: {advice}", unbegun
        self._ready.pop(peer, None)
        self._unchecked.add(peer)
        return True

    def _objection(self, peer: int, report: HostToStation, file: Specimen, unbegun: int) -> str:
        next_round, first, played = max(self._next_round, self.era.saved), file.first_round, self.played
        stated = self._history.site.reads_by
        overrule, due, found = f'set placed = "{vouchers(file)[bool(stated.start_time)]}"', None, None
        if played and stated.start_time and has_stale_start(played, file, next_round):
            return (
                "the readings are new, but the last file's start_time is in force, so records would be"
                " skipped. Set this file's own in [readings], and save it with `oddspan revise`. If it is the"
                f" last file after all, with mended values, {overrule} in the cluster file, and restart every"
                " process"
            )
        if played and in_doubt(played, file, next_round):
            self._ends[peer] = end = LogEnd(played, next_round)
            self._due.add(peer)
            if end not in (places := dict(report.places)):
                return "they are looking for the log's end in the readings file"
            due, found = due_round(played, file, next_round), places[end]
        elif not played and (last := self.era.last) and misdates(file, last):
            if not ignored_dating(self._history.site, self._judged):
                due = due_by_dates(file, last, next_round, stated)
            if due is None and not self._warned:
                self._warned = True
                log.warning(
                    "the log's times are not those of the readings file, whose first %d records are passed"
                    " over. If it is a next download, set first_round",
                    next_round,
                )
        if due is not None:
            due = without_gap(due, max(next_round, unbegun, *self._held.values()))
        if found is not None and found not in (first, due):
            other = overrule if due is None else f"use {due}"
            return (
                "the readings file holds the log's last records in other rounds. To go on after them, set"
                f" first_round = {found} in the cluster file, and restart every process. If they are new"
                f" records that merely read the same, {other} instead"
            )
        if due is None:
            return ""
        return (
            f"the readings file is new, and would {'skip' if due > first else 'repeat'} records. To go on"
            f" with the first that is later than the log, set first_round = {due} in the cluster file, and"
            f" restart every process. If it is the last file after all, with mended times, {overrule} instead"
        )

    def _believes(self, peer: int, report: HostToStation, now_s: float) -> bool:
        """A radio cannot live a slot twice, so a host that is ahead is followed, if it can be right."""
        # Under an earlier revision, each goes by its own folder in what a later one settles.
        if report.dated and report.digest == self._history.digests[-1]:
            self._dated[peer] = report.digest, report.dated
            hosts = (
                ("another host's", each) for digest, each in self._dated.values() if digest == report.digest
            )
            for whose, dated in ("this station's", self._history.site.dating), *hosts:
                if dated not in ("", report.dated):
                    del self._dated[peer]
                    raise DecodeError(
                        f"its readings run {report.dated}, and {whose} {dated}; restart both on one file"
                    )
        if report.specimen and report.digest == self._history.digests[-1]:
            self._compare(peer, report.digest, report.specimen)
            if self._holds(peer, report, report.specimen):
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
            reply.end = self._ends.get(peer) if peer in self._held else None
            if (report := self._running.get(peer)) and report.digest == self._history.digests[-1]:
                reply.wants_specimen = self._specimens.get(peer, (None,))[0] != report.digest
        return replies

    def _call(self) -> int:
        """A host's next report might come only after the round has ended."""
        if self._up.isdisjoint(self._used):
            return self._conductor.refusal_call
        call = self._conductor.last_call
        return call if call - self._clock <= 3 * REPORT_S * SLOTS_PER_SECOND else 0
