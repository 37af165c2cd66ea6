"""The radio clock that a station goes by, and the names that it gives to verdicts. No I/O.

1. With no peer running, a station that conducts starts those that wait. It draws a new clock for real
   gateways, as their readings are those of the moment. Hosts keep one clock for good, and go on from the
   first round that nobody is known to have begun. If all are back, and no station has a verdict on their
   last rounds, they play those again.
2. A station keeps its clock while a peer runs on it, or else takes the commonest among its peers. Only
   Answers of that clock reach the conductor. A host that comes back ahead of the running ones waits for them,
   and so do the verdicts that another station has reached with it.
3. The clock is as far on as its furthest gateway. A gateway that is two rounds behind is down. If a real one
   has got further than there was time for, a station that conducts starts them all on a new clock.
4. With no gateway left, peers that have none keep the clock, so that rounds are still refused on time. But no
   round is refused while a gateway is out of reach and so is a station, which may be judging it.

Times are seconds of the station's steady clock.
"""

import math
import secrets
from collections import Counter
from enum import Enum, auto
from itertools import chain
from typing import Final

from msgspec import structs

from oddspan.errors import DecodeError
from oddspan.log.calendar import SLEW_MS
from oddspan.log.decision import Decision
from oddspan.net.config import MAX_SPEED, Cluster
from oddspan.net.transport import beats_of, stretch
from oddspan.protocol.messages import REPEATED_SLOTS, REPORT_S, GatewayToStation, Words
from oddspan.protocol.names import CLOCK_BITS, FIRST_CLOCK, Names, RoundName, merged
from oddspan.settings.schema import SLOTS_PER_SECOND
from oddspan.station.conductor import KEPT_ROUNDS
from oddspan.station.peers import Arrival, LogView, Peers
from oddspan.station.succession import Succession

GATHER_S: Final = 30.0
"""A start waits this long for each next peer in round 0, and later for a host that is getting ready."""
REGATHER_S: Final = 3.0
"""Any other peer gets this long to connect."""
LULL_S: Final = 1.0
"""A crowd takes longer, as it connects at hundreds a second. After such a lull the rest of it is down."""
LEAP_ROUNDS: Final = 100
"""No clock gets so far ahead between two reports."""
SLACK_ROUNDS: Final = 1000
"""Nor so far beyond all that can have passed since the log was made. It allows for a wrong clock here."""
MOST_DRIFT: Final = 0.2
"""By so much may two steady clocks differ in pace. A time service slews each by up to a twelfth."""


class ClockState(Enum):
    STOPPED = auto()
    WAITING = auto()
    """Some peers are ready to start, and others may be about to."""
    STARTING = auto()
    """It tells them where to start, and none runs yet."""
    GATHERING = auto()
    """Peers that were running already connect one by one. No round is judged meanwhile."""
    RUNNING = auto()


class ClockEvent(Enum):
    PEER_READY = auto()
    PEER_RUNS = auto()
    OTHER_CLOCK = auto()
    WAIT_OVER = auto()
    START_TAKEN = auto()
    """The log has passed the round in which the hosts were to start."""
    NONE_RUNS = auto()
    NONE_LEFT = auto()


TRANSITIONS: Final = {
    ClockState.STOPPED: {
        ClockEvent.PEER_READY: ClockState.WAITING,
        ClockEvent.PEER_RUNS: ClockState.GATHERING,
    },
    ClockState.WAITING: {
        ClockEvent.WAIT_OVER: ClockState.STARTING,
        ClockEvent.PEER_RUNS: ClockState.GATHERING,
        ClockEvent.NONE_LEFT: ClockState.STOPPED,
    },
    ClockState.STARTING: {
        ClockEvent.PEER_RUNS: ClockState.RUNNING,
        ClockEvent.START_TAKEN: ClockState.WAITING,
        ClockEvent.OTHER_CLOCK: ClockState.STOPPED,
        ClockEvent.NONE_LEFT: ClockState.STOPPED,
    },
    # It outlasts its peers, or one that keeps reconnecting would begin it again for ever.
    ClockState.GATHERING: {ClockEvent.WAIT_OVER: ClockState.RUNNING},
    ClockState.RUNNING: {ClockEvent.NONE_RUNS: ClockState.STOPPED},
}
"""Any other event leaves the state as it is."""


def draw_clock_id() -> int:
    return 1 + secrets.randbelow(2**CLOCK_BITS - 1)


class _Muster:
    """The wait for peers, in WAITING or GATHERING."""

    def __init__(self, now_s: float, left: int | None = None) -> None:
        self.began_s = self.arrived_s = now_s
        self.expecting_s = now_s
        """When a peer last arrived, or was known to be on its way."""
        self.present: set[int] = set()
        """A peer arrives only once, however often it reconnects."""
        self.reports: list[GatewayToStation] = []
        self.round = 0
        """The last to arrive was in this round. Only some gateways may hold Answers for earlier ones."""
        self.left = left
        """The slot in which the station lost its last peer, while each that is back repeats all since."""

    def greet(self, peer: int, now_s: float) -> bool:
        """Returns whether it is new."""
        if new := peer not in self.present:
            self.present.add(peer)
            self.arrived_s = self.expecting_s = now_s
        return new

    def misses_nothing(self, report: GatewayToStation) -> bool:
        return self.left is not None and 0 <= report.slot - self.left <= REPEATED_SLOTS


class Clock:
    def __init__(self, cluster: Cluster, round_slots: int, peers: Peers, conductor: Succession) -> None:
        self.state = ClockState.STOPPED
        self.term: int | None = None
        self.up = set(range(len(peers.peer_of)))
        """The gateways that it expects. A new station expects all, or it would decide on the first peer."""
        self._cluster, self.round_slots, self._peers, self._conductor = cluster, round_slots, peers, conductor
        self._live = bool(cluster.gateways)
        """Its peers are real gateways, whose clocks wait for nobody."""
        self.expected = 0
        """The number that the log is expected to give next."""
        self.earliest: dict[int, int | None] = {}
        """By host, the first slot that it could play again."""
        self._unsure = False
        self._forsaken: int | None = None
        """The id of a clock that has leapt."""
        self._muster = _Muster(0)
        self._ended: list[Decision] = []
        """The last verdicts of a clock that it has left."""
        self._reset(FIRST_CLOCK)

    def _reset(self, clock_id: int) -> None:
        """All that counts the slots or ticks of one clock."""
        self.id = clock_id
        self.slot = 0
        self.latest = 0
        """As `slot`, but the log counts too, and so does any peer while no gateway is up."""
        self.next_tick = 0
        """The first that no station within reach has decided."""
        self._outrun = 0
        """Earlier ticks were judged elsewhere before the running hosts began them, so it judges them too."""
        self._decided = 0
        self.start = 0
        """The slot in which it last started the peers."""
        self._witnessed = 0
        """No Answer to this tick or a later one can have passed it by for want of a connection."""
        self._ticked = False
        self._moved_s = self._ran_s = -math.inf
        """When a report last moved `slot`, and when a running peer last reported."""
        self._return_s = -math.inf
        """Until when the round stays open for the last peer, which owed an Answer as it went."""
        self._zero_s = math.inf
        """When a live clock that it has started was at slot 0. Once peers run, theirs count."""
        self._reached: tuple[int, float] | None = None
        """The furthest slot of a live clock, and the earliest time at which it can have been reported."""
        self._after: dict[int, Names] = {}
        """For each recent tick that has an Answer."""
        self._known: dict[int, Names] = {}
        """For each recent tick, what a peer knew in it. What the station knows by now proves nothing."""

    def _on(self, event: ClockEvent) -> bool:
        """Returns whether that has changed the state."""
        before, self.state = self.state, TRANSITIONS[self.state].get(event, self.state)
        return self.state is not before

    # What the log says

    def lead(self, term: int | None, next_round: int, log_view: LogView) -> None:
        self.term, self.next_tick = term, self._decided
        self._forsaken = None if term is None else self._forsaken
        self._catch_up(next_round, log_view)
        self._conductor.lead(self.term, self.next_tick)

    def follow_log(self, saved: int, next_round: int, unsure: bool, log_view: LogView) -> None:
        self._unsure = unsure
        self._catch_up(next_round, log_view)
        last = (log_view.last_name,) if log_view.last_name else ()
        self._conductor.lead(self.term, _tick_after(last, self.id) if self._live else saved)

    def _catch_up(self, next_round: int, log_view: LogView) -> None:
        self.expected = next_round
        if not self._keeps_hosts_clock():
            self._outrun = 0
        elif next_round > max(self.next_tick, self._unbegun):
            self._outrun = next_round
        unjudged = log_view.saved if next_round <= self._outrun else next_round
        tick = _tick_after(log_view.names, self.id) if self._live else unjudged
        self.next_tick = max(self.next_tick, tick)
        self.latest = max(self.latest, (tick - 1) * self.round_slots)
        if not self._live and self.start < tick * self.round_slots:
            self._on(ClockEvent.START_TAKEN)

    def _keeps_hosts_clock(self) -> bool:
        return not self._live and self.state is ClockState.RUNNING and self._any_running_gateway()

    @property
    def _unbegun(self) -> int:
        return self.slot // self.round_slots + 1

    @property
    def unplayed(self) -> int | None:
        """The first round that the log must leave to the running hosts, whoever else has judged it."""
        if not self._keeps_hosts_clock():
            return None
        return self._unbegun if self.term is None else self.next_tick

    # What the peers say

    def believes(self, peer: int, report: GatewayToStation, log_view: LogView) -> bool:
        """Whether its clock can be so far on. Raises DecodeError if no new clock can mend that."""
        slot, before = report.furthest(self.round_slots), self._peers.running.get(peer)
        # If the leap was no slip, the peer says the same when it has connected again.
        same_clock = before is not None and before.clock_id == report.clock_id
        if before and same_clock and slot > max(before.slot, self.latest) + LEAP_ROUNDS * self.round_slots:
            raise DecodeError("a clock that leaps")
        logged = (
            max(log_view.saved, self.expected, _tick_after(log_view.names, report.clock_id))
            * self.round_slots
        )
        speed = self._cluster.speed if report.running or self._live else MAX_SPEED
        least = slot - max(log_view.age_s, 0) * speed * SLOTS_PER_SECOND - SLACK_ROUNDS * self.round_slots
        known = chain((logged, self.latest, self.start), self._peers.ready.values())
        possible = any(each >= least for each in known)
        if not (possible or self._live):
            raise DecodeError("a clock that is further on than the log is old")
        return possible

    def hear(self, peer: int, report: GatewayToStation, log_view: LogView, now_s: float) -> None:
        if outran := self._is_held(peer) and peer in self._peers.running:
            self._peers.discount(peer)
        if outran or self._has_gone_back(report):
            self._change_to(FIRST_CLOCK, log_view)
        unheard = peer not in self._peers.running and self._has_leapt_unheard(report, log_view)
        if self.term is not None and (unheard or self._has_leapt(report, now_s)):
            self._forsaken = report.clock_id
            for each in [*self._peers.running] if report.clock_id == self.id else ():
                self._peers.set_ready(each, 0)
        if unheard or not report.running or report.clock_id == self._forsaken:
            self._peers.set_ready(peer, report.slot)
        elif peer in self._peers.apart or not self._fits(peer, report, self.round_slots):
            self._peers.set_apart(peer, Arrival(report, now_s))
        else:
            self._run(peer, Arrival(report, now_s))
        if peer in self._peers.apart:
            self._review(peer)
        # One that is ahead may run on to the round's end, so it joins early only as the others answer.
        self._settle(
            log_view,
            now_s,
            self.round_slots // 4 if report.told and peer in self._peers.running else 0,
        )
        if self.state is ClockState.WAITING:
            self._muster.greet(peer, now_s)

    def _has_leapt(self, report: GatewayToStation, now_s: float) -> bool:
        """To follow it would refuse rounds that never took place. A change of clock adds none."""
        if self._reached is None or not report.running or report.clock_id != self.id:
            return False
        slot, since_s = self._reached
        return report.slot - slot > self._most_slots(now_s - since_s)

    def _has_leapt_unheard(self, report: GatewayToStation, log_view: LogView) -> bool:
        """Since the last saved round, by both ends' wall clocks. So one that is slow hides no round."""
        if not (self._live and report.running and report.began and log_view.last):
            return False
        (clock_id, tick), time_ms = log_view.last
        passed_s = max(log_view.wall_s, sum(report.began) / 1000) - time_ms / 1000
        most = self._most_slots(passed_s + SLEW_MS / 1000)
        return clock_id == report.clock_id and passed_s >= 0 and report.slot - tick * self.round_slots > most

    def _most_slots(self, passed_s: float) -> float:
        return (passed_s * (1 + MOST_DRIFT) + REPORT_S) * SLOTS_PER_SECOND + self.round_slots

    def _has_gone_back(self, report: GatewayToStation) -> bool:
        """Whether another station has started the hosts anew, in rounds that this one had only overheard."""
        behind = report.running and report.slot // self.round_slots < self.slot // self.round_slots - 1
        return behind and self.term is None and not (self._live or self._peers.running)

    def _is_held(self, peer: int) -> bool:
        """Whether another station makes the host wait for the others, whose clock this one must keep too."""
        return self.term is None and peer in self._peers.held

    def lose(self, peer: int) -> None:
        if self._peers.running.keys() == {peer} and self._conductor.awaited():
            self._return_s = self._ran_s + REPEATED_SLOTS / SLOTS_PER_SECOND
        self._peers.discount(peer)
        self._review(peer)
        self._count_peers()

    def _count_peers(self) -> None:
        if not self._peers.running:
            self._on(ClockEvent.NONE_RUNS)
            if not self._peers.ready:
                self._on(ClockEvent.NONE_LEFT)

    def _fits(self, peer: int, report: GatewayToStation, lead_slots: int) -> bool:
        """Whether the peer runs on this clock. A host may join at most `lead_slots` ahead of the others."""
        if self._live:
            return report.clock_id == self.id
        if self._is_held(peer):
            return False
        joins = self.state is ClockState.RUNNING and peer not in self._peers.running
        return not (joins and report.slot > self.latest + lead_slots and self._any_running_gateway())

    def _settle(self, log_view: LogView, now_s: float, lead_slots: int = 0) -> None:
        peers = self._peers
        self._count_peers()
        if self._live and peers.apart and not peers.running:
            ids = Counter(arrivals[-1].report.clock_id for arrivals in peers.apart.values())
            self._change_to(ids.most_common(1)[0][0], log_view)
            self._on(ClockEvent.OTHER_CLOCK)
        for peer, arrivals in list(peers.apart.items()):
            if self._fits(peer, arrivals[-1].report, lead_slots):
                for arrival in arrivals:
                    self._run(peer, arrival)
                peers.due.add(peer)
        if peers.ready and self._on(ClockEvent.PEER_READY):
            self._muster = _Muster(now_s)
            self._muster.present.update(peers.ready)

    def _change_to(self, clock_id: int, log_view: LogView) -> None:
        self._feed(self._muster.reports)
        if self._after:
            self._conductor.tick((max(self._after) + 1) * self.round_slots)
            self._ended += self._judge()[1]
        self._reset(clock_id)
        self._muster = _Muster(self._muster.began_s)
        self._conductor.rewind()
        for peer, report in list(self._peers.running.items()):
            self._run(peer, Arrival(report, self._muster.began_s))
        self.lead(self.term, self.expected, log_view)

    def _run(self, peer: int, arrival: Arrival) -> None:
        (report, at_s), peers = arrival, self._peers
        if self._on(ClockEvent.PEER_RUNS):
            self._muster = _Muster(at_s, self.slot if self._ticked else None)
            if not self._muster.misses_nothing(report):
                self._witnessed = -(-report.slot // self.round_slots)
        peers.set_running(peer, arrival)
        self._ran_s = at_s
        if report.slot >= self.slot and (left_s := peers.left_s(report)) is not None:
            self._reached = report.slot, min(left_s, at_s)
        self._review(peer)
        if self.state is ClockState.GATHERING:
            self._gather(peer, report, at_s)
        else:
            self._feed([report])
        gateways = peers.used.intersection(peers.gateways_of[peer])
        if gateways.difference(report.dark) or not self._any_running_gateway():
            self.latest = max(self.latest, report.slot)
            if report.slot > self.slot and (gateways or self._gateways_lost()) and not self.in_the_dark:
                self._move(report.slot, at_s)

    def _gather(self, peer: int, report: GatewayToStation, at_s: float) -> None:
        muster = self._muster
        muster.reports.append(report)
        if self._peers.gateways_of[peer] and muster.greet(peer, at_s):
            muster.round = max(muster.round, report.slot // self.round_slots)
            if not muster.misses_nothing(report):
                muster.left = None

    def _feed(self, reports: list[GatewayToStation], first: int = 0) -> None:
        """Give the conductor their Answers from the tick `first` on."""
        for report in reports:
            self._known[report.slot // self.round_slots] = report.known
            for answer in report.told:
                if (tick := answer.round) >= first:
                    self._after[tick] = merged(self._after.get(tick, ()), report.after.get(tick, ()))
                    self._conductor.receive(answer)
        for by_tick in self._after, self._known:
            while len(by_tick) > KEPT_ROUNDS:
                del by_tick[min(by_tick)]

    def _move(self, slot: int, at_s: float) -> None:
        turned = self._ticked and slot // self.round_slots > self.slot // self.round_slots
        self.slot, self._ticked, self._moved_s = slot, True, at_s
        for peer in list(self._peers.gateways_of) if turned else ():
            self._review(peer)
        self._conductor.tick(slot)

    # Which gateways are up

    def _timely(self, peer: int) -> bool:
        report = self._peers.running.get(peer)
        return report is not None and report.slot // self.round_slots >= self.slot // self.round_slots - 1

    def _review(self, peer: int) -> None:
        timely = self._timely(peer)
        for gateway in self._peers.gateways_of[peer]:
            if timely and gateway not in self._peers.running[peer].dark:
                self._expect(gateway)
            elif gateway in self.up:
                self.up.remove(gateway)
                self._conductor.gateway_down(gateway, self.slot)

    def _expect(self, gateway: int) -> None:
        self.up.add(gateway)
        self._conductor.gateway_up(gateway)

    def _any_running_gateway(self) -> bool:
        peers = self._peers
        return any(gateway in peers.used and peers.peer_of[gateway] in peers.running for gateway in self.up)

    def _gateways_lost(self) -> bool:
        """Until then other peers keep no clock: nothing need hold them back while a gateway's peer lags."""
        timely = (self._timely(self._peers.peer_of[gateway]) for gateway in self._peers.used)
        return self.state is not ClockState.GATHERING and not any(timely)

    @property
    def in_the_dark(self) -> bool:
        peers = self._peers
        if not self._unsure or self._any_running_gateway():
            return False
        return any(peers.peer_of[gateway] not in peers.running for gateway in peers.used)

    # What comes of it

    def drain(self, log_view: LogView, now_s: float) -> tuple[Words, list[Decision]]:
        if self.state is ClockState.GATHERING:
            self._end_gathering(now_s)
        self._settle(log_view, now_s)
        if self.state is ClockState.WAITING:
            self._end_waiting(log_view, now_s)
        running = self.state is ClockState.RUNNING
        if (
            self._live
            and running
            and (passed_s := now_s - self._moved_s) < 2 * REPORT_S * beats_of(self._cluster, 1)
        ):
            # Time passes between reports too. But only a report ends a round, as the gateways may be gone.
            last = (self.slot // self.round_slots + 1) * self.round_slots - 1
            self._conductor.tick(min(self.slot + int(passed_s * SLOTS_PER_SECOND), last))
        judging = running or (self.state is not ClockState.GATHERING and now_s >= self._return_s)
        words, decisions = self._judge() if judging else ([], [])
        if log_view.last_name and log_view.last_name.clock == self.id:
            self._conductor.forget(log_view.last_name.tick)
        ended, self._ended = self._ended, []
        return words, ended + decisions

    def _end_gathering(self, now_s: float) -> None:
        muster, peers = self._muster, self._peers
        absent = set(peers.peer_of) - muster.present
        unheard = absent - peers.ready.keys() - peers.apart.keys()
        until_s = max(muster.began_s + REGATHER_S, muster.arrived_s + LULL_S)
        if unheard and now_s < min(until_s, muster.began_s + REGATHER_S * stretch(self._cluster)):
            return
        self._on(ClockEvent.WAIT_OVER)
        # A station that is away may have judged the earlier rounds with the peers that are missing here.
        whole = muster.left is not None and not (absent and self._unsure)
        self._feed(muster.reports, 0 if whole else muster.round)
        muster.reports = []

    def _end_waiting(self, log_view: LogView, now_s: float) -> None:
        if self.term is None or (not self._live and self._awaits_restore(log_view)):
            return
        muster, peers, start = self._muster, self._peers, self._first_slot()
        if not start or (peers.connected > len(peers.ready) and not self._live):
            muster.expecting_s = now_s
        until_s = min(muster.expecting_s + REGATHER_S, muster.arrived_s + GATHER_S)
        replays, knows_all = self._can_replay(start), log_view.saving and not self._unsure
        if (len(peers.ready) < peers.count or (replays and not knows_all)) and now_s <= until_s:
            return
        if replays and knows_all:
            start = self.latest = self.next_tick * self.round_slots
        if self._live:
            self._change_to(draw_clock_id(), log_view)
            start += len(self._ended) * self.round_slots
            self._zero_s, self.next_tick = now_s - start / SLOTS_PER_SECOND, start // self.round_slots
            self._decided = self.next_tick
            self._conductor.lead(self.term, self.next_tick)
        self._on(ClockEvent.WAIT_OVER)
        self.start, self._ticked = start, False
        peers.due.update(peers.ready)
        for peer, gateways in list(peers.gateways_of.items()):
            if peer not in peers.ready:
                self._review(peer)
            for gateway in gateways if peer in peers.ready else ():
                self._expect(gateway)

    def _awaits_restore(self, log_view: LogView) -> bool:
        """Hosts' readings can wait until it is known what the log has lost, and until the hosts know too.

        They then go back to its end. A backup may also lack a revision that they have forgotten.
        """
        peers, end = self._peers, self.next_tick * self.round_slots
        ahead = (peers.last[peer] for peer, slot in peers.ready.items() if slot > end)
        return log_view.outdated or any(log_view.has_untold_loss(report.last_loss) for report in ahead)

    def _can_replay(self, unbegun_slot: int) -> bool:
        """Whether all hosts can go back to a begun round that has neither a verdict nor an Answer here."""
        peers, slot = self._peers, self.next_tick * self.round_slots
        unheard = slot < unbegun_slot and max(self._after, default=-1) < self.next_tick
        earliest = map(self.earliest.get, peers.ready)
        all_wait = len(peers.ready) == peers.count
        return unheard and all_wait and all(each is not None and each <= slot for each in earliest)

    def _first_slot(self) -> int:
        if self._live:
            return self.expected * self.round_slots
        begun = max(self.next_tick * self.round_slots, self.latest, *self._peers.ready.values())
        return begun + -begun % self.round_slots

    def _judge(self) -> tuple[Words, list[Decision]]:
        """It says nothing on ticks of a live clock that passed unheard. The log refuses those, if need be."""
        if self._live:
            self._conductor.lead(self.term, self.latest // self.round_slots - KEPT_ROUNDS)
        (words, decisions), named = self._conductor.drain(bare=True), []
        for decision in decisions:
            tick = decision.round
            self._decided, self.next_tick = tick + 1, max(self.next_tick, tick + 1)
            if tick in self._after or tick >= self._witnessed or not self._live:
                after = self._after.get(tick, self._known.get(tick, ()))
                named.append(structs.replace(decision, clock=self.id, after=tuple(sorted(after))))
        return words, named

    def names(self, log_view: LogView) -> Names:
        """The rounds that this station knows to have begun."""
        overheard = [RoundName(self.id, max(self._after))] if self._after else []
        return merged(overheard, log_view.names)

    def slot_to_tell(self, now_s: float) -> int | None:
        """None while time stands still."""
        if self.state is not ClockState.STARTING and not self._peers.running:
            return None
        slot = self.latest if self._peers.running else self.start
        if not self._live:
            return slot
        # Gateways take any later slot, so one that was rounded up would make the clock gain with each reply.
        zero_s = min(self._peers.zeros_s.values(), default=self._zero_s)
        return max(slot, int(round((now_s - zero_s) * SLOTS_PER_SECOND, 3)))


def _tick_after(names: Names, clock_id: int) -> int:
    return max((tick + 1 for clock, tick in names if clock == clock_id), default=0)
