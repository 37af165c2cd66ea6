"""A station's side of the gateway port: reports in, replies and Decisions out. No I/O.

A *peer* is the process at the port's other end: a gateway, or a host that simulates any number of them.
"""

import math
from abc import ABC, abstractmethod
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Final, Generic, NamedTuple, TypeVar

import numpy as np
from msgspec import structs

from oddspan.api.backend import Wanted
from oddspan.errors import DecodeError
from oddspan.log.calendar import readings_ms
from oddspan.log.decision import LACKS_REVISION, Decision, Withheld, dated, refused
from oddspan.log.revisions import notes_of, seal_of
from oddspan.mesh.wire import Answer
from oddspan.net.config import Cluster
from oddspan.net.health import HostHealth
from oddspan.net.port import (
    REPEATED_SLOTS,
    REPORT_S,
    GatewayToStation,
    Reached,
    Saved,
    StationToGateway,
    Words,
)
from oddspan.net.revisions import Dispatch, Loan
from oddspan.net.transport import stretch
from oddspan.site.history import History
from oddspan.site.limits import MAX_ROUNDS
from oddspan.site.model import Site
from oddspan.site.settings import SLOTS_PER_SECOND
from oddspan.station.conductor import KEPT_ROUNDS
from oddspan.station.downloads import Placer
from oddspan.station.setup import peer_of, settings_for
from oddspan.station.succession import Succession

GATHER_S: Final = 30.0
"""Round 0 waits this long for each next peer. A peer that misses it starts without the clock."""
REGATHER_S: Final = 3.0
"""The same after all peers were down or out of reach, when sensors gain nothing by a longer wait."""
LEAD_ROUNDS: Final = 2
"""A revision takes effect so many rounds after the present one, so every peer has a whole round to get it."""
ENDLESS_ROUNDS: Final = 2**39
"""Real gateways' readings never end. This is 17,000 years of the shortest rounds."""
LEAP_ROUNDS: Final = 100
"""No clock gets so far ahead between two reports."""
SLACK_ROUNDS: Final = 1000
"""Nor so far beyond all that can have passed since the log was made. It allows for a wrong clock here."""


class Era(NamedTuple):
    """The log whose rounds the peers' clocks must count."""

    log: str = ""
    saved: int = 0
    age_s: float = 0.0
    skips: Callable[[GatewayToStation], bool] = lambda report: False
    """Whether a clock is further ahead of the last saved round than the time since then explains."""
    outdated: bool = False
    """This station's copy is known to lack an unknown part."""
    last: Saved | None = None
    lost: bool = False
    """This station's copy is from a backup, with which the log may be about to begin again."""
    last_loss: int = 0
    earlier_losses: tuple[int, ...] = ()


Report = TypeVar("Report", bound=GatewayToStation)
Reply = TypeVar("Reply", bound=StationToGateway)


class Desk(ABC, Generic[Report, Reply]):
    """Peers go by index, and times are monotonic seconds."""

    report_type: type[Report]

    def __init__(self, cluster: Cluster, site: Site) -> None:
        self.health: dict[int, HostHealth] = {}
        self.era = Era()
        self.placer = Placer(len(cluster.host_addresses))
        self.saving = False
        """Whether the log has a pair, by all that this station knows."""
        self.rewinds = 0
        """How often it has forgotten its clock."""
        self.borrowed: dict[bytes, History] = {}
        """By seal, the revisions under which it has withheld verdicts. Any thread may read it."""
        self.doubts_loan = False
        """A lender names a loss that may be before its log's last, or after. Any thread may read it."""
        self.first_new = ENDLESS_ROUNDS
        """Earlier rounds may have been saved before this desk was made. Any thread may read it."""
        settings = settings_for(site, cluster.protocol)
        self._cluster = cluster
        self._history = History.played(site) if cluster.lockstep else History.begin(site)
        """The revisions that it can judge by."""
        self._logged, self._judged = self._history, 0
        self._conductor = Succession(self._history, settings, cluster.lockstep)
        self._round_slots, self._lockstep = settings.round_slots, cluster.lockstep
        most = ENDLESS_ROUNDS if cluster.gateways else site.rounds or MAX_ROUNDS
        self._rounds = min(cluster.rounds or most, most)
        self._peers = len(cluster.peer_names)
        self._assign_gateways()
        self._connected: set[int] = set()
        """The gateways whose Answers it could judge by its own log."""
        self._due: set[int] = set()
        """Peers that are owed a reply."""

    def _assign_gateways(self) -> None:
        site = self._history.site
        self._peer_of = peer_of(self._cluster, site)
        self._gateways_of: dict[int, list[int]] = defaultdict(list)
        for gateway, peer in enumerate(self._peer_of):
            self._gateways_of[peer].append(gateway)
        self._used = set(np.flatnonzero(site.in_use(site.sensors + np.arange(site.gateways))).tolist())
        """The gateways that are not retired."""

    def follow(self, history: History, judged: int) -> None:
        """As `Succession.follow`. Its revision 0 must be the site that the desk was made for."""
        self._logged, self._judged = history, judged
        self._judge_by(history)

    def _judge_by(self, history: History) -> None:
        self._history = history
        self._conductor.follow(history, self._judged)
        self._assign_gateways()

    @property
    def gateways_up(self) -> int:
        return len(self._connected & self._used)

    @property
    def standstill(self) -> str | None:
        """Why no round is made, if the peers are the cause. Any thread may ask."""
        return None

    def set_wanted(self, wanted: Wanted) -> None:
        """Any thread may call this. In lockstep the wall clock would decide in which round it counts."""
        if not self._lockstep:
            self._conductor.wanted = wanted

    @abstractmethod
    def lead(self, term: int | None, next_round: int) -> None:
        """As `Conductor.lead`."""

    @abstractmethod
    def follow_log(self, saved: int, horizon: int, unsure: bool) -> None:
        """Rounds before `horizon` are decided. If `unsure`, an absent station may hold more."""

    @abstractmethod
    def give_up(self, round: int) -> None:
        """The log has set aside this station's rounds up to this one, and will give their numbers anew."""

    def receive(self, peer: int, report: Report, now_s: float) -> bool:
        """Returns whether its clock counts. Raises DecodeError for a report that it cannot have made."""
        if report.log not in ("", self.era.log):
            self._due.add(peer)
            return False
        named = report.gateways()
        if strangers := named.difference(self._gateways_of[peer]):
            if self._history.has(report.revision, report.digest):
                raise DecodeError("a report on another peer's gateway")
            # Its revision may have other gateways than any that this station knows.
            taken = strangers.intersection(range(len(self._peer_of)))
            report.told = [answer for answer in report.told if answer.gateway not in taken]
        if not self._believes(peer, report, now_s):
            return False
        if not all(
            0 <= answer.round < self._rounds and 0 <= answer.slot <= self._round_slots
            for answer in report.told
        ):
            raise DecodeError("an answer outside the rounds")
        report.slot = min(report.slot, self._rounds * self._round_slots)
        if self._logged.has(report.revision, report.digest):
            self._connected.update(self._gateways_of[peer])
        else:
            self._connected.difference_update(self._gateways_of[peer])
        if report.health:
            self.health[peer] = report.health
        self._receive(peer, report, now_s)
        return True

    def _believes(self, peer: int, report: Report, now_s: float) -> bool:
        return True

    @abstractmethod
    def _receive(self, peer: int, report: Report, now_s: float) -> None: ...

    def peer_down(self, peer: int) -> None:
        self._connected.difference_update(self._gateways_of[peer])
        self.health.pop(peer, None)

    @abstractmethod
    def drain(self, now_s: float) -> tuple[list[tuple[int, Reply]], list[Decision]]:
        """Call after any input, and a few times a second."""

    def _replies(self, words: Words, common: Reply) -> list[tuple[int, Reply]]:
        due, self._due = self._due, set()
        by_peer: dict[int, Words] = {peer: [] for peer in due}
        for word in words:
            by_peer.setdefault(self._peer_of[word[0]], []).append(word)
        return [(peer, structs.replace(common, words=own, log=self.era.log)) for peer, own in by_peer.items()]


@dataclass
class _Gathering:
    """Running peers that connect one by one to a station which had none. No round is judged meanwhile."""

    absent: set[int]
    """The peers with gateways that have not reported yet."""
    until_s: float
    round: int = 0
    """The last to connect was in this round. Only some gateways may hold Answers for earlier ones."""
    answers: list[Answer] = field(default_factory=list)
    left: int | None = None
    """The slot in which it lost its last peer, while each that is back repeats all Answers since."""


class ClockDesk(Desk[Report, Reply]):
    """The cluster's clock is that of the gateway furthest on. One that is two rounds behind is down.

    With no gateway left, peers that have none keep the clock, so that rounds are still refused on time. But
    no round is refused while a gateway is out of reach and so is a station, which may be judging it.

    Across a partition two clocks can give one number to different moments. A desk holds what it has heard
    under one clock only, and forgets all of that when its peers or its log turn out to go by another.
    """

    def __init__(self, cluster: Cluster, site: Site) -> None:
        super().__init__(cluster, site)
        self._role = cluster.peer_role
        self._dispatch, self._loan = Dispatch(self._history), Loan(self._history)
        self._relending: dict[int, Dispatch] = {}
        """For the peers that have missed the borrowed revisions or have restarted, until they have them."""
        self._greeted: set[int] = set()
        """The peers that have reported on their present connections."""
        self._had: dict[int, int] = {}
        """The highest revision that each of those has reported there, unless the log has lost that."""
        self._restore = False, 0
        """The era's `lost` and `last_loss`, under which it has borrowed."""
        self._seal = b"", b""
        """A history's digest, and the seal of its borrowed revisions."""
        self._up = set(range(site.gateways))
        """A new station expects all, for a round, or it would decide on the first peer to connect."""
        self._gather_s = REGATHER_S * stretch(cluster)
        self._gathering: _Gathering | None = None
        self._running: dict[int, Report] = {}
        self._ready: dict[int, int] = {}
        self._ready_s: dict[int, float] = {}
        """Since when each of those has been ready without a break."""
        self._arrived_s = 0.0
        self._waited_s: dict[int, float] = {}
        """When each was last ready, since any ran. One that only reconnects holds up no other."""
        self._replied_s: dict[int, float] = {}
        self._term: int | None = None
        self._next_round = 0
        self._clock = 0
        self._ticked = False
        self._rewound = False
        """Since it last decided a round."""
        self._latest = 0
        """As `_clock`, but the log counts too, and so does any peer while no gateway is up."""
        self._start: int | None = None
        self._unsure = False
        self._ran_s = -math.inf
        """When a running peer last reported."""
        self._return_s = -math.inf
        """Until when the round stays open for the last peer, which owed an Answer as it went."""
        self._met: set[int] = set()
        self._missed = 0
        """How many rounds the peers had begun when it first heard them."""

    @property
    def standstill(self) -> str | None:
        if self._latest >= self._rounds * self._round_slots:
            return "the readings have ended"
        if not self._running:
            return f"no running {self._role} reaches this station; without any, time stands still"
        if self._term is not None and self._in_the_dark():
            return "no gateway reaches this station; a station that is away may be judging the rounds"
        return None

    def follow(self, history: History, judged: int) -> None:
        self._logged, self._judged = history, judged
        self._loan.follow(history)
        self._judge_by(self._loan.history)
        self._announce()

    def _announce(self) -> None:
        earliest = self._latest // self._round_slots + LEAD_ROUNDS if self._running else 0
        self._dispatch.follow(self._logged, earliest)
        self._dispatch.in_force(self._judged)
        self._due.update(self._running, self._ready)

    def _announce_afresh(self) -> None:
        """The rounds in which revisions were due have been counted by another clock."""
        self._dispatch = Dispatch(self._logged.first(self._judged + 1))
        self._announce()

    def _replies(self, words: Words, common: Reply) -> list[tuple[int, Reply]]:
        replies = super()._replies(words, common)
        for peer, reply in replies:
            self._dispatch_to(peer).fill(peer, reply)
            self._loan.fill(peer, reply)
            if (report := self._running.get(peer)) and self._vouches_for_loan(report):
                reply.digest = report.digest
            if reply.term is not None and self._stands_in and (report := self._running.get(peer)):
                # Another stand-in may have the peer's revision in its log, and then goes first.
                if report.revision > self._history.site.revision:
                    reply.term = None
                elif report.revision > self._logged.site.revision:
                    reply.term -= len(self._cluster.stations)
        return replies

    @property
    def _stands_in(self) -> bool:
        return self._term is not None and not StationToGateway(self._term).leads(len(self._cluster.stations))

    def _dispatch_to(self, peer: int) -> Dispatch:
        return self._relending.get(peer, self._dispatch) if self._loan.is_open else self._dispatch

    def _borrow(self, peer: int, report: Report, now_s: float) -> None:
        """A peer that forgets revisions while connected was told to. One that restarts has lost them."""
        forgot = peer == self._loan.lender or report.revision < self._had[peer]
        if self.era.last_loss and report.revision > self._history.site.revision:
            self.doubts_loan |= report.last_loss not in (None, self.era.last_loss, *self.era.earlier_losses)
        missed = not (forgot or self.era.lost or self.doubts_loan)
        # It is not told when a borrowed revision is due, and a pair may be about to tell this peer.
        last = self._conductor.begun if report.running else self._history.site.revision
        lacks = max(report.revision, self._logged.site.revision) < last
        if not lacks or (report.running and not missed):
            self._relending.pop(peer, None)
        elif peer not in self._relending and (missed or peer not in self._greeted):
            self._relending[peer] = Dispatch(self._logged.first(self._judged + 1))
        if peer in self._relending:
            self._relending[peer].extend(self._history.first(last + 1))
        else:
            self._loan.hear(peer, report, now_s)
            self._follow_loan()

    def _judge_by(self, history: History) -> None:
        if not history.has(self._history.site.revision, self._history.digests[-1]):
            self._relending.clear()
        super()._judge_by(history)

    def _has_lost_revisions(self, report: Report) -> bool:
        """Whether the peer's further ones are from before the log's last loss."""
        stale = report.last_loss in self.era.earlier_losses
        ahead = report.revision > self._logged.site.revision
        return stale and ahead and not (self.era.lost or self._history.has(report.revision, report.digest))

    def _vouches_for_loan(self, report: Report) -> bool:
        """Whether the peer has borrowed revisions that its `last_loss` would pass off as lost."""
        sure = report.last_loss in self.era.earlier_losses and not (self.era.lost or self.doubts_loan)
        ahead = report.revision > self._logged.site.revision
        return sure and ahead and self._history.has(report.revision, report.digest)

    def _heed_restore(self) -> None:
        """What it borrowed before a loss was accepted may be lost."""
        before, self._restore = self._restore, (self.era.lost, self.era.last_loss)
        if self.era.last_loss and self._restore != before:
            self._loan.end()
            self._follow_loan()
            self.borrowed, self._seal, self._had = {}, (b"", b""), {}

    def _follow_loan(self) -> None:
        if self._loan.history is not self._history:
            self._judge_by(self._loan.history)

    def _vouched(self, decision: Decision) -> Decision:
        """Under a borrowed revision it goes inside a refusal, until a leader finds that one in the log."""
        site, revision = self._logged.site, decision.revision
        if revision <= site.revision:
            return decision
        key = self._logged.digests[-1] + self._history.digests[revision]
        if self._seal[0] != key:
            notes = [
                notes_of(each)[-1][1] for each in self._history.revisions[site.revision + 1 : revision + 1]
            ]
            # Before its start, this station may have judged under any of them.
            for count in range(1, len(notes) + 1):
                self._seal = key, seal_of(notes[:count])
                self.borrowed[self._seal[1]] = self._history
        body = dated(decision.encode(), readings_ms(self._history.sites[revision], decision.round))
        return structs.replace(
            refused(decision.round, LACKS_REVISION, 0, len(site.channels), decision.decided_slot),
            unreached=site.roster,
            revision=site.revision,
            withheld=Withheld(self._seal[1], body),
        )

    def lead(self, term: int | None, next_round: int) -> None:
        self._term, self._next_round = term, next_round
        self.follow_log(next_round, next_round, self._unsure)
        self._due.update(self._running, self._ready)

    def follow_log(self, saved: int, horizon: int, unsure: bool) -> None:
        self._next_round, self._unsure = max(self._next_round, horizon), unsure
        # Peers that forgot their clocks may have been started in the past, by a station that knew no better.
        self._latest = max(self._latest, (horizon - 1) * self._round_slots)
        if self._start is not None and self._start < horizon * self._round_slots:
            self._start = None
        self._conductor.lead(self._term, saved)

    def give_up(self, round: int) -> None:
        self._next_round, self._latest = 0, self._clock
        present = self._clock // self._round_slots
        if present >= round and not (self._rewound and present <= self.era.saved):
            self._drop_clock()
        self._announce_afresh()

    def _drop_clock(self) -> None:
        """With the peers that are on it."""
        self._rewind(0)
        self._running, self._gathering = {}, None
        for peer in list(self._gateways_of):
            self._review(peer)

    def _rewind(self, slot: int) -> None:
        self.rewinds += 1
        self._clock, self._start, self._rewound = slot, None, True
        self._latest = max(slot, (self._next_round - 1) * self._round_slots)
        self._conductor.rewind()
        if self._gathering:
            self._gathering.round, self._gathering.answers = slot // self._round_slots, []

    @abstractmethod
    def _recounts(self, peer: int, report: Report, now_s: float) -> bool:
        """Whether this running peer is on another clock, and none is left on the desk's."""

    def _of_the_moment(self, report: Report, now_s: float) -> list[Answer]:
        """Its Answers that may be judged with those in hand."""
        return report.told

    def _believes(self, peer: int, report: Report, now_s: float) -> bool:
        # If the leap was no slip, the peer says the same when it has connected again.
        if (before := self._running.get(peer)) and (
            self._furthest(report) > max(before.slot, self._latest) + LEAP_ROUNDS * self._round_slots
        ):
            raise DecodeError("a clock that leaps")
        return True

    def _furthest(self, report: Report) -> int:
        return max([report.slot, *(answer.round * self._round_slots for answer in report.told)])

    def _possible(self, slot: int, speed: float) -> bool:
        """Whether a clock that ran at this speed can have reached the slot."""
        known = max(self._latest, self.era.saved * self._round_slots, self._start or 0, *self._ready.values())
        passed = max(self.era.age_s, 0) * speed * SLOTS_PER_SECOND
        return slot <= known + passed + SLACK_ROUNDS * self._round_slots

    def _meet(self, peer: int, report: Report) -> None:
        """Once it is judging, a further peer on the same clock shows no round that it has missed."""
        self._met.add(peer)
        begun = -(-report.slot // self._round_slots)
        if self.first_new == ENDLESS_ROUNDS:
            self._missed = max(self._missed, begun)
        elif report.slot > self._latest + self._round_slots:
            self.first_new = max(self.first_new, begun)

    def _receive(self, peer: int, report: Report, now_s: float) -> None:
        if peer not in self._met:
            self._meet(peer, report)
        self._heed_restore()
        if not (lost := self._has_lost_revisions(report)):
            self._had[peer] = max(self._had.get(peer, 0), report.revision)
        if self._stands_in and not lost:
            self._borrow(peer, report, now_s)
        else:
            self._relending.pop(peer, None)
        self._greeted.add(peer)
        dispatch = self._dispatch_to(peer)
        # A peer that has got them while connected has them from a station, which may know of a later loss.
        whole = self.saving or peer not in self._had
        sound = dispatch.hear(peer, report, now_s, whole and self._term is not None)
        if not sound or (dispatch.lacks(report) and not report.running):
            self._due.add(peer)
            return
        if not report.running or now_s - self._replied_s.get(peer, -REPORT_S) >= REPORT_S / 2:
            self._replied_s[peer] = now_s
            self._due.add(peer)
        if not report.running:
            if peer not in self._ready:
                self._ready_s[peer] = now_s
                if now_s - self._waited_s.get(peer, -math.inf) > GATHER_S:
                    self._arrived_s = now_s
            self._ready[peer], self._waited_s[peer] = report.slot, now_s
            return
        started_here = self._start is not None and report.slot >= self._start
        if not started_here and self._recounts(peer, report, now_s):
            self._rewind(report.slot)
            self._announce_afresh()
        told = self._of_the_moment(report, now_s)
        if not self._running and self._start is None:
            left = self._clock if self._ticked else None
            self._gathering = _Gathering(set(self._peer_of), now_s + self._gather_s, left=left)
        self._ready.pop(peer, None)
        self._waited_s.clear()
        self._start, self._ran_s = None, now_s
        self._running[peer] = report
        self._review(peer)
        if gathering := self._gathering:
            gathering.answers += told
            if peer in gathering.absent:
                gathering.absent.remove(peer)
                gathering.round = max(gathering.round, report.slot // self._round_slots)
                if not 0 <= report.slot - (gathering.left or 0) <= REPEATED_SLOTS:
                    gathering.left = None
        else:
            self._hear(told)
        gateways = self._used.intersection(self._gateways_of[peer])
        if gateways.difference(report.dark) or not self._any_running_gateway():
            self._latest = max(self._latest, report.slot)
            if report.slot > self._clock and (gateways or self._gateways_lost()) and not self._in_the_dark():
                turned = self._ticked and report.slot // self._round_slots > self._clock // self._round_slots
                self._clock, self._ticked = report.slot, True
                for other in list(self._gateways_of) if turned else ():
                    self._review(other)
                self._conductor.tick(self._clock)

    def peer_down(self, peer: int) -> None:
        super().peer_down(peer)
        if self._running.keys() == {peer} and self._conductor.awaited():
            self._return_s = self._ran_s + REPEATED_SLOTS / SLOTS_PER_SECOND
        self._dispatch.drop(peer)
        self._greeted.discard(peer)
        for table in self._running, self._ready, self._replied_s, self._relending, self._had:
            table.pop(peer, None)
        self._review(peer)

    def _hear(self, answers: Sequence[Answer]) -> None:
        for answer in answers:
            self._conductor.receive(answer)

    def _gathered(self, now_s: float) -> bool:
        if gathering := self._gathering:
            if gathering.absent - self._ready.keys() and now_s < gathering.until_s:
                return False
            self._gathering = None
            # A station that is away may have judged those rounds with the peers that are missing here.
            whole = gathering.left is not None and not (gathering.absent and self._unsure)
            self._hear([answer for answer in gathering.answers if whole or answer.round >= gathering.round])
        return True

    def _timely(self, peer: int) -> bool:
        report = self._running.get(peer)
        return report is not None and report.slot // self._round_slots >= self._clock // self._round_slots - 1

    def _gateways_lost(self) -> bool:
        """Until then other peers keep no clock: nothing need hold them back while a gateway's peer lags."""
        return not (self._gathering or any(self._timely(self._peer_of[each]) for each in self._used))

    def _review(self, peer: int) -> None:
        timely = self._timely(peer)
        for gateway in self._gateways_of[peer]:
            if timely and gateway not in self._running[peer].dark:
                self._expect(gateway)
            elif gateway in self._up:
                self._up.remove(gateway)
                self._conductor.gateway_down(gateway, self._clock)

    def _any_running_gateway(self) -> bool:
        return any(self._peer_of[gateway] in self._running for gateway in self._up & self._used)

    def _in_the_dark(self) -> bool:
        if not self._unsure or self._any_running_gateway():
            return False
        return any(self._peer_of[gateway] not in self._running for gateway in self._used)

    def _expect(self, gateway: int) -> None:
        self._up.add(gateway)
        self._conductor.gateway_up(gateway)

    def drain(self, now_s: float) -> tuple[list[tuple[int, Reply]], list[Decision]]:
        self._heed_restore()
        if self.saving and not self._stands_in:
            self.doubts_loan = False
            self._loan.end()
            self._follow_loan()
        judging = (self._running or now_s >= self._return_s) and self._gathered(now_s)
        words, decisions = self._conductor.drain() if judging else ([], [])
        if decisions := [self._vouched(self.placer.marked(each)) for each in decisions]:
            self._next_round, self._rewound = max(self._next_round, decisions[-1].round + 1), False
            if self.first_new == ENDLESS_ROUNDS:
                self.first_new = max(self._missed, decisions[0].round)
        return self._replies(words, self._reply(bool(decisions), now_s)), decisions

    @abstractmethod
    def _reply(self, decided: bool, now_s: float) -> Reply:
        """What every peer is told, apart from its words."""

    def _port_reply(self, now_s: float) -> StationToGateway:
        clock = self._latest if self._running else self._start_slot(now_s)
        alone = self._stands_in and not self.era.lost
        last_loss, digest = self.era.last_loss, b"" if self.era.lost else self._logged.digests[-1]
        return StationToGateway(self._term, clock=clock, alone=alone, last_loss=last_loss, digest=digest)

    def _taken(self) -> int:
        """How many round numbers the waiting peers know to be in use, though their clocks do not say."""
        return 0

    def _start_slot(self, now_s: float) -> int | None:
        """With no peer running, time goes on from the first round that nobody is known to have begun."""
        if self._start is None and self._ready and self._term is not None:
            known = max(self._next_round * self._round_slots, self._latest, *self._ready.values())
            # An absent station may have numbered rounds meanwhile, and peers that forgot cannot say so. The
            # wait for it costs no more readings than it could save.
            forgot = known and self._unsure and not any(self._ready.values())
            # One that may be that station goes first, or its pending rounds would be late.
            holds = self._stands_in and self._next_round > self.era.saved and not self._rewound
            most_s = GATHER_S - REGATHER_S * holds
            since_s = max(min(self._ready_s[peer] for peer in self._ready), self._arrived_s)
            if forgot and now_s - since_s < min(since_s - self._ran_s, most_s):
                return None
            until_s = since_s + REGATHER_S if known else self._arrived_s + GATHER_S
            if len(self._ready) == self._peers or now_s > until_s:
                self._missed = max(self._missed, taken := self._taken())
                self._start = max(known + -known % self._round_slots, taken * self._round_slots)
                self._due.update(self._ready)
                self._ticked = False
                for peer, gateways in self._gateways_of.items():
                    if peer not in self._ready:
                        self._review(peer)
                    for gateway in gateways if peer in self._ready else ():
                        self._expect(gateway)
        return self._start


class PortDesk(ClockDesk[GatewayToStation, StationToGateway]):
    """For real gateways, whose clocks wait for nobody.

    One that was cut off during a standstill comes back ahead of the others. It is started afresh, or they
    would skip as many rounds as the standstill was long. So is one on a clock that the log has given up,
    or that a station which is away has just moved to its own numbers.

    Their readings are those of the moment. So Answers are judged together only if their clocks began the
    round within a round of each other, by this station's own.
    """

    report_type = GatewayToStation

    def __init__(self, cluster: Cluster, site: Site) -> None:
        super().__init__(cluster, site)
        self._ahead: set[int] = set()
        self._silence_s = 2 * REPORT_S * stretch(cluster)
        self._margin_slots = max(self._round_slots, self._silence_s * SLOTS_PER_SECOND)
        self._clock_s = -math.inf
        """When a report last moved the clock."""
        self._leads: dict[int, float] = {}
        """By round, the lead of the clock under which its first Answer came."""
        self._given_up: float | None = None
        """The lead of a clock that the log has given up."""
        self._reached: dict[int, Reached | None] = {}

    def _taken(self) -> int:
        """Only without a pair, and not on a backup. Either may be where the log goes on from."""
        if not self._stands_in or self.era.lost:
            return 0
        told, own = map(self._reached.get, self._ready), (self.era.log, self.era.last_loss)
        # A log that has gone on since has either passed those numbers or is giving them anew.
        recent = (each for each in told if each and not (self.era.last and each.time_ms < self.era.last[1]))
        rounds = (each.round for each in recent if (each.log, each.last_loss) == own)
        return max((each for each in rounds if self._possible(each * self._round_slots, 1)), default=0)

    @staticmethod
    def _lead_of(slot: int, at_s: float) -> float:
        """In slots, over this station's monotonic time. It stays the same for as long as a clock runs."""
        return slot - at_s * SLOTS_PER_SECOND

    def _drop_clock(self) -> None:
        self._given_up = self._lead_of(self._clock, self._clock_s)
        super()._drop_clock()

    def _rewind(self, slot: int) -> None:
        super()._rewind(slot)
        self._leads.clear()

    def _recounts(self, peer: int, report: GatewayToStation, now_s: float) -> bool:
        lag = self._lead_of(self._clock, self._clock_s) - self._lead_of(report.slot, now_s)
        others = (other for other in self._running if other != peer and other not in self._ready)
        return self._margin_slots < lag < math.inf and not any(map(self._timely, others))

    def _of_the_moment(self, report: GatewayToStation, now_s: float) -> list[Answer]:
        lead, leads = self._lead_of(report.slot, now_s), self._leads
        told = [a for a in report.told if abs(lead - leads.setdefault(a.round, lead)) <= self._margin_slots]
        while len(leads) > 2 * KEPT_ROUNDS:
            del leads[min(leads)]
        return told

    def _believes(self, peer: int, report: GatewayToStation, now_s: float) -> bool:
        super()._believes(peer, report, now_s)
        if not report.running and not self._possible(report.slot, 1):
            report.slot = 0
        slot = self._furthest(report)
        joins = peer not in self._running and any(map(self._timely, self._running))
        ahead = joins and slot > self._latest + (now_s - self._ran_s) * SLOTS_PER_SECOND + self._margin_slots
        ahead |= slot > self._latest + self._round_slots and self.era.skips(report)
        if self._given_up is not None and report.running and not ahead:
            same = abs(self._lead_of(report.slot, now_s) - self._given_up) <= self._margin_slots
            ahead = same and slot // self._round_slots > max(self.era.saved, self._next_round)
            if same and not ahead:  # It skips no number, as when the log has gone on by it after all.
                self._given_up = None
        if self._possible(slot, 1) and not ahead:
            return True
        self._ahead.add(peer)
        self._due.add(peer)
        return False

    def _receive(self, peer: int, report: GatewayToStation, now_s: float) -> None:
        self._reached[peer] = report.reached
        super()._receive(peer, report, now_s)
        if report.running and report.slot == self._clock:
            self._clock_s = now_s

    def drain(self, now_s: float) -> tuple[list[tuple[int, StationToGateway]], list[Decision]]:
        """Time passes between reports too. But only a report ends a round, as the gateways may be gone."""
        if self._running and (passed_s := now_s - self._clock_s) < self._silence_s:
            last = (self._clock // self._round_slots + 1) * self._round_slots - 1
            self._conductor.tick(min(self._clock + int(passed_s * SLOTS_PER_SECOND), last))
        return super().drain(now_s)

    def _replies(self, words: Words, common: StationToGateway) -> list[tuple[int, StationToGateway]]:
        replies, ahead, self._ahead = super()._replies(words, common), self._ahead, set()
        for peer, reply in replies:
            reply.afresh, reply.saved = peer in ahead, self.era.last
        return replies

    def _reply(self, decided: bool, now_s: float) -> StationToGateway:
        return self._port_reply(now_s)
