"""What a station adds to its replies for simulated hosts, whose time waits for it. No I/O.

Hosts follow the wall clock, at any speed, but do not run ahead of a station that is still judging.
"""

from itertools import islice
from typing import Final

from msgspec import structs

from oddspan.net.transport import HOSTS_PER_S
from oddspan.protocol.hostlink import HostToStation, StationToHost
from oddspan.protocol.messages import REPORT_S, StationToGateway
from oddspan.protocol.radio import EXCHANGE_SLOTS
from oddspan.settings.schema import SLOTS_PER_SECOND
from oddspan.station.clock import Clock
from oddspan.station.peers import Peers
from oddspan.station.succession import Succession

MOST_LAG: Final = 0.15
"""The part of a round by which lagging hosts' radios may be cut short, so that a verdict is on time."""


class Pacer:
    def __init__(
        self, slots_per_s: float, hurried: bool, peers: Peers, clock: Clock, conductor: Succession
    ) -> None:
        """The hosts are `hurried` above real time."""
        self._slots_per_s, self._hurried = slots_per_s, hurried
        self._peers, self._clock, self._conductor = peers, clock, conductor
        self._pace = self._grant = (0, 0.0)
        """Each is a slot, and since when it holds."""
        self._offered: dict[int, int] = {}
        self._waiting: set[int] = set()

    def hear(self, host: int, report: HostToStation, now_s: float) -> None:
        (self._waiting.add if report.waiting else self._waiting.discard)(host)
        self._clock.earliest[host] = report.earliest
        outdated = report.pace > self._pace_at(now_s) or now_s - self._pace[1] > 2 * REPORT_S
        if outdated and host in self._peers.running:
            self._pace = report.pace, now_s

    def drop(self, host: int) -> None:
        self._waiting.discard(host)
        self._offered.pop(host, None)
        if not self._peers.running:
            self._pace = 0, 0.0

    def offer(self, grant: int) -> None:
        """Each host that waits is owed a reply with every new grant."""
        for host in self._waiting:
            if self._offered.get(host, -1) < grant:
                self._offered[host] = grant
                self._peers.due.add(host)

    def mind_deadline(self, now_s: float) -> None:
        """In real time the last call comes by the wall clock. Repairs make hosts lag just as it nears."""
        # A pace gives way to a lower one only with its third report, and must run on until then.
        clock, call, pace = self._clock, self._conductor.last_call, self._pace_at(now_s, reports=4)
        due_now = pace >= call and pace // clock.round_slots == call // clock.round_slots
        nearly_there = call - clock.slot <= MOST_LAG * clock.round_slots
        if due_now and nearly_there and not (self._hurried or clock.in_the_dark):
            self._conductor.tick(call)

    def paced(self, common: StationToGateway, decided: bool, now_s: float) -> StationToHost:
        # Working the grant out takes a step for each gateway, and at real time nobody is held up by it.
        if self._hurried or decided or now_s - self._grant[1] > REPORT_S / 4:
            self._grant = self._next_word(), now_s
        reply = StationToHost(**structs.asdict(common), start=self._clock.start)
        if self._peers.running:
            reply.grant = 0 if common.term is None else self._grant[0]
            reply.pace = max(self._clock.latest, self._pace_at(now_s))
            reply.call = self._call()
        self.offer(reply.grant)
        return reply

    def _next_word(self) -> int:
        """The slot before which the station will say nothing."""
        peers, clock = self._peers, self._clock
        # It waits for all of them, so any few give a bound.
        some = islice(self._conductor.awaited(), HOSTS_PER_S)
        awaited = (peers.running.get(peers.peer_of[gateway]) for gateway in some)
        slots = [report.slot for report in awaited if report] or [clock.slot]
        return max(*slots, clock.next_tick * clock.round_slots, self._conductor.answered) + EXCHANGE_SLOTS

    def _pace_at(self, now_s: float, reports: int = 2) -> int:
        """It runs on unheard for the time of so many reports."""
        slot, heard_s = self._pace
        return slot + int(min(now_s - heard_s, reports * REPORT_S) * self._slots_per_s)

    def _call(self) -> int:
        """A host's next report might come only after the round has ended."""
        if self._clock.up.isdisjoint(self._peers.used):
            return self._conductor.refusal_call
        call = self._conductor.last_call
        return call if call - self._clock.slot <= 3 * REPORT_S * SLOTS_PER_SECOND else 0
