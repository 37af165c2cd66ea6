"""Who leads and who conducts. Nothing here bears on safety, only on how soon rounds are saved.

Every choice rests on *links*: a peer is linked if its beats arrive and they say that ours arrive too, so a
one-way partition counts as a cut at both ends. A station campaigns only over a link to a voter that has no
leader either, so a station that is cut off never raises its term, and cannot unseat a working leader when it
returns. A leader without a linked voter resigns. Among equals the best *rank* goes first, which avoids duels:
the most gateways, then one with the feed, then one that is *fit* to do a leader's whole job, then the
furthest round, then the first by seat. Gateways count for more, as a round cannot be made late.
Each station passes on the *standing* of the third, so ranks and pending rounds reach across one cut link.
Only members take part, so a copy can hold nobody up.
"""

import math
from collections.abc import Callable
from typing import Final, NamedTuple

from msgspec import structs

from oddspan.log.membership import Membership
from oddspan.log.messages import BATCH_ROUNDS, Heartbeat, Offer, Standing
from oddspan.log.patience import GracePeriod
from oddspan.log.replica import Replica, Role

BEAT_S: Final = 0.2
SILENCE_S: Final = 1.5
"""A peer is given up after this long, and so failover takes it. Less would take busy for dead."""
LAGS_OF_SILENCE: Final = 3
"""A peer with a slow disk is given this many of its writes instead, if that is longer."""
YIELD_S: Final = 3.0
"""A leader gives way to a follower that has for this long had more gateways, or as many and been fitter."""
DARK_YIELD_S: Final = 1.0
"""The same for a leader that alone has lost them all. Its cut connections have counted for 3 s already."""
SURGE_GATEWAYS: Final = 10
"""The wait begins again whenever the leader has gained so many."""


class Lease(NamedTuple):
    """An order to conduct rounds.

    Gateways prefer the higher term. A station without a pair has its seat for a term, below any leader's.
    """

    term: int
    next_round: int


class Election:
    def __init__(self, replica: Replica, now_s: float, poll: Callable[[], int]) -> None:
        self._replica = replica
        self._started_s = now_s
        self._heard_s: dict[str, float] = {}
        self._ever_saved = 0
        self._heard_whole = False
        """A peer that has not lost data."""
        self._yield_s = math.inf
        self._now_s = self._led_s = self._alone_s = now_s
        self._whole_s = -math.inf
        self._regained_s = now_s
        """When it started, or last gained its first gateway."""
        self._gateways_before = self._most_gateways = 0
        self._dark = False
        """It has lost its last gateway, and another station has had some ever since."""
        self._frontiers: dict[str, int] = {}
        self.patience = GracePeriod(now_s, poll)
        self.beats: dict[str, Heartbeat] = {}
        """The last beat of each peer that is not silent."""
        self.gateways = 0
        self.has_feed, self.fit = False, True
        self.frontier = self.placing = 0
        self.freed_s = -math.inf
        """When it could write again, unless it had conducted meanwhile."""
        self.disputed = False
        """A peer has shown a log that does not go with this station's."""

    def hear(self, peer: str, beat: Heartbeat, now_s: float) -> None:
        saved, theirs = self._replica.state.saved.rounds, beat.report.state
        # A backup that is ahead of a voter may hold other rounds, so it counts only once copied.
        if theirs.lost and theirs.saved.rounds > saved and self._replica.role is not Role.RECOVERING:
            beat = structs.replace(beat, frontier=saved, queued=0, offer=None, names=())
        self.beats[peer] = beat
        self._heard_s[peer] = now_s
        if not beat.report.state.lost:
            self._heard_whole = True
            self._ever_saved = max(self._ever_saved, beat.report.state.saved.rounds)

    def tick(self, now_s: float) -> None:
        if self.gateways > self._gateways_before:
            self.patience.doubt(now_s)
            self._regained_s = self._regained_s if self._gateways_before else now_s
        elsewhere = not self.gateways and any(each.reach > 0 for each in self._rivals.values())
        self._dark = elsewhere and (self._dark or self._gateways_before > 0)
        self._now_s, self._gateways_before = now_s, self.gateways
        for peer, beat in list(self.beats.items()):
            if now_s - self._heard_s[peer] > max(SILENCE_S, LAGS_OF_SILENCE * beat.lag_s):
                del self.beats[peer]

        replica = self._replica
        voters = replica.name in replica.voters and self.voters
        if replica.role >= Role.CANDIDATE:
            if not voters or self._outranked_for_long():
                replica.resign()
        elif voters and not self._near_leader and self._first_among(self._rivals):
            self._yield_s = math.inf
            if now_s - self._led_s > SILENCE_S:
                self.patience.doubt(now_s)
            replica.campaign()
        if self._near_leader:
            self._led_s = now_s
        if not self.gateways or any(each.reach > 0 for each in self.present.values()):
            self._alone_s = now_s
        self._tell_patience()

    def _tell_patience(self) -> None:
        replica, absent = self._replica, self.missed
        self._frontiers |= {peer: each.frontier for peer, each in self.present.items()}
        if not absent:
            self._whole_s = self._now_s
        # Just after a station fell silent, this one has overheard all that the other had not yet decided.
        recent = absent and self._now_s - self._whole_s < SILENCE_S
        heard_from = max(self._frontiers.get(peer, 0) for peer in absent) if recent else None
        leading, saved = replica.role is Role.LEADER, replica.state.saved.rounds
        backlog = bool(self.pair) and self.horizon > saved
        self.patience.hears_gateways = self.gateways > 0
        self.patience.tick(self._now_s, saved, leading, bool(absent), heard_from, backlog)
        echoes = (beat.poll_echo or (None, 0) for beat in self._fellows.values() if beat.standing)
        self.patience.answered(
            min((poll * (start == replica.start) for start, poll in echoes), default=math.inf)
        )

    @property
    def peers(self) -> list[str]:
        """The other members."""
        return [name for name in self._replica.members.stations if name != self._replica.name]

    @property
    def _fellows(self) -> dict[str, Heartbeat]:
        return {peer: self.beats[peer] for peer in self.peers if peer in self.beats}

    @property
    def sources(self) -> dict[str, Heartbeat]:
        """Whom to ask for records. A copy may be behind a slow link, so it is the last resort."""
        fellows, saved = self._fellows, self._replica.state.saved
        can_help = any(beat.sound and beat.report.state.saved.size > saved.size for beat in fellows.values())
        return fellows if can_help else self.beats

    def third(self, peer: str) -> Standing | None:
        """What to pass on to that peer."""
        others = (beat.standing for third, beat in self._fellows.items() if third != peer)
        return next(others, None) if peer in self.peers and self._is_member else None

    @property
    def _is_member(self) -> bool:
        return self._replica.name in self._replica.members.seats

    @property
    def present(self) -> dict[str, Standing]:
        """The peers whose pending rounds can be had, at first or second hand."""
        peers, found = self.peers, dict[str, Standing]()
        for peer, beat in self.linked.items():
            theirs = beat.report.state.members or Membership(self._replica.founders)
            thirds = (third for third in peers if third != peer and third in theirs.seats)
            found |= {third: beat.third for third in thirds if beat.third}
        return found | {peer: each for peer, beat in self._fellows.items() if (each := beat.standing)}

    @property
    def absent(self) -> list[str]:
        present = self.present
        return [peer for peer in self.peers if peer not in present]

    @property
    def missed(self) -> list[str]:
        """The absent that may hold verdicts: not one that is gone, or without which rounds were made.

        Such a one may be back all the same, so it gets a moment to show whenever the gateways return.
        """
        replica, members = self._replica, self._replica.members
        is_past = members.is_gone or replica.state.saved.rounds > members.rounds
        is_past &= self._now_s - self._regained_s > SILENCE_S
        return [peer for peer in self.absent if peer not in (replica.gone, is_past and members.left_out)]

    @property
    def linked(self) -> dict[str, Heartbeat]:
        return {peer: beat for peer, beat in self._fellows.items() if beat.hears and not beat.stalled}

    @property
    def leader(self) -> str | None:
        """The station that leads or campaigns under the present term, if it is this one or linked to it."""
        replica = self._replica
        if replica.role >= Role.CANDIDATE:
            return replica.name
        for peer, beat in self.linked.items():
            if beat.report.role >= Role.CANDIDATE and beat.report.state.term == replica.state.term:
                return peer
        return None

    @property
    def pair(self) -> tuple[str, ...]:
        """The leader and the first follower that is in step with it, as known at first hand."""
        replica, leader = self._replica, self.leader
        if replica.role is Role.LEADER:
            for peer, beat in self.voters.items():
                if beat.report.state.term == replica.state.term and beat.reach >= 0:
                    return replica.name, peer
        return self.pair_in(self.beats[leader]) if leader is not None and leader != replica.name else ()

    def pair_in(self, beat: Heartbeat) -> tuple[str, ...]:
        seats = (beat.report.state.members or self._replica.members).seats
        return tuple(seats[seat] for seat in beat.pair if seat < len(seats))

    @property
    def furthest_saved(self) -> int:
        """The most rounds that any station is known to have saved."""
        states = (self._replica.state, *(beat.report.state for beat in self.beats.values()))
        return max(state.saved.rounds for state in states)

    @property
    def reach(self) -> int:
        far_behind = self.furthest_saved > self._replica.state.saved.rounds + 2 * BATCH_ROUNDS
        return -1 if far_behind else self.gateways

    @property
    def horizon(self) -> int:
        """The number that a new verdict is expected to get, after the queues of the stations present."""
        theirs = (each.frontier for each in self.present.values() if each.placing >= self.placing)
        return max(self.frontier, self._ever_saved, *theirs)

    @property
    def outdated(self) -> bool:
        """It knows that it has lost data, and has heard nobody."""
        return self._replica.state.lost and not self._heard_s

    @property
    def bereft(self) -> bool:
        """It knows that it has lost data, and has heard nobody who could tell what."""
        return self._replica.state.lost and not self._heard_whole

    @property
    def duty(self) -> Lease | None:
        replica = self._replica
        if not self._is_member:
            return None
        if replica.role >= Role.CANDIDATE:
            proposal = replica.state.proposal
            return Lease(replica.state.term, max(self.horizon, proposal.end.rounds if proposal else 0))
        # Any part of the log will do to judge by, as on an old disk, unless it may be another log.
        usable = replica.state.saved.size > 0 and not self.disputed
        settled = (usable or not self.outdated) and self._now_s - self._started_s >= SILENCE_S
        present = self.present
        first = not self._near_leader and self._first_among({peer: present[peer] for peer in self.linked})
        # One that alone reaches the gateways may have no vote, and so no way to take the lead.
        if settled and not self._is_copying and (first or self._now_s - self._alone_s >= SILENCE_S):
            return Lease(replica.members.seat(replica.name), self.horizon)
        return None

    @property
    def stranded(self) -> dict[str, Offer]:
        """The verdicts of the peers that cannot write, while there is no leader to take them."""
        stalled = ((peer, beat.offer) for peer, beat in self._fellows.items() if beat.stalled)
        return {} if self._near_leader else {peer: offer for peer, offer in stalled if offer}

    @property
    def _is_copying(self) -> bool:
        """Those verdicts. Behind a gap, its alarms would not know what has paged, and would page it again."""
        stranded, fellows = self.stranded, self._fellows
        if any(
            fellows[peer].frontier > self.frontier and fellows[peer].reach >= self.reach for peer in stranded
        ):
            return True
        heard = (peer in stranded or (peer in fellows and not fellows[peer].stalled) for peer in self.peers)
        return self._now_s - self.freed_s < SILENCE_S and not all(heard)

    @property
    def voters(self) -> dict[str, Heartbeat]:
        voters, linked = self._replica.voters, self.linked.items()
        return {
            peer: beat for peer, beat in linked if peer in voters and beat.report.role is not Role.RECOVERING
        }

    @property
    def _near_leader(self) -> bool:
        return self.leader is not None or any(beat.led for beat in self.linked.values())

    @property
    def _rivals(self) -> dict[str, Standing]:
        voters = self._replica.voters
        return {peer: each for peer, each in self.present.items() if each.votes and peer in voters}

    def _first_among(self, peers: dict[str, Standing]) -> bool:
        seat = self._replica.members.seat
        mine = (*_merit(self), self.frontier, -seat(self._replica.name))
        return all(mine > (*_merit(each), each.frontier, -seat(peer)) for peer, each in peers.items())

    def _outranked_for_long(self) -> bool:
        if all(_merit(each) <= _merit(self) for each in self._rivals.values()):
            self._yield_s, self._most_gateways = math.inf, self.gateways
            return False
        # Thousands of gateways take longer to connect, and meanwhile the stations pass each other by turns.
        if self.gateways >= self._most_gateways + SURGE_GATEWAYS:
            self._yield_s, self._most_gateways = math.inf, self.gateways
        self._yield_s = min(self._yield_s, self._now_s + (DARK_YIELD_S if self._dark else YIELD_S))
        return self._now_s >= self._yield_s


def _merit(station: Election | Standing) -> tuple[int, bool, bool]:
    """A leader gives way for these."""
    return station.reach, station.has_feed, station.fit
