"""Who leads and who conducts. Nothing here bears on safety, only on how soon rounds are saved.

Every choice rests on *links*: a peer is linked if its beats arrive and they say that ours arrive too, so a
one-way partition counts as a cut at both ends. A station campaigns only over a link to a voter that has no
leader either, so a station that is cut off never raises its term, and cannot unseat a working leader when it
returns. A leader without a linked voter resigns. Among equals the best *rank* goes first, which avoids duels:
the most gateways, then one that is *fit* to do a leader's whole job, then the furthest round, then the first
in the cluster file. Gateways count for more, as an alarm can be sent late, and a round cannot be made late.
"""

from typing import Final, NamedTuple

from oddspan.log.messages import BATCH_ROUNDS, Beat
from oddspan.log.replica import Replica, Role

BEAT_S: Final = 0.2
SILENCE_S: Final = 1.5
"""A peer is given up after this long, and so failover takes it. Less would take busy for dead."""
LAGS_OF_SILENCE: Final = 3
"""A peer with a slow disk is given this many of its writes instead, if that is longer."""
YIELD_S: Final = 3.0
"""A leader gives way to a follower that has for this long had more gateways, or as many and been fitter."""
GRACE_S: Final = 3.0
"""After a time without any leader, how long a missing station has to bring better records than refusals."""


class Duty(NamedTuple):
    """An order to conduct rounds.

    Gateways prefer the higher term. A station without a pair has its index for a term, below any leader's.
    """

    term: int
    next_round: int


class Election:
    def __init__(self, replica: Replica, now_s: float) -> None:
        self._replica = replica
        self._started_s = now_s
        self._heard_s: dict[int, float] = {}
        self._ever_saved = 0
        self._outranked_s: float | None = None
        self._now_s = self._led_s = self._patient_until_s = now_s
        self.beats: dict[int, Beat] = {}
        """The last beat of each peer that is not silent."""
        self.gateways = 0
        self.fit = True
        self.frontier = 0

    def hear(self, peer: int, beat: Beat, now_s: float) -> None:
        self.beats[peer] = beat
        self._heard_s[peer] = now_s
        self._ever_saved = max(self._ever_saved, beat.report.state.saved.rounds)

    def tick(self, now_s: float) -> None:
        self._now_s = now_s
        for peer, beat in list(self.beats.items()):
            if now_s - self._heard_s[peer] > max(SILENCE_S, LAGS_OF_SILENCE * beat.lag_s):
                del self.beats[peer]

        replica, voters = self._replica, self.voters
        if replica.role >= Role.CANDIDATE:
            if not voters or self._outranked_for_long():
                replica.resign()
        elif voters and not self._near_leader and self._first_among(voters):
            self._outranked_s = None
            if now_s - self._led_s > SILENCE_S:
                self._patient_until_s = now_s + GRACE_S
            replica.campaign()
        if self._near_leader:
            self._led_s = now_s

    @property
    def patient(self) -> bool:
        return self._now_s < self._patient_until_s and len(self.linked) < len(self._replica.peers)

    @property
    def linked(self) -> dict[int, Beat]:
        return {peer: beat for peer, beat in self.beats.items() if beat.hears and not beat.stalled}

    @property
    def leader(self) -> int | None:
        """The station that leads or campaigns under the present term, if it is this one or linked to it."""
        replica = self._replica
        if replica.role >= Role.CANDIDATE:
            return replica.index
        for peer, beat in self.linked.items():
            if beat.report.role >= Role.CANDIDATE and beat.report.state.term == replica.state.term:
                return peer
        return None

    @property
    def pair(self) -> tuple[int, ...]:
        """The leader and the first follower that is in step with it, as known at first hand."""
        replica, leader = self._replica, self.leader
        if replica.role is Role.LEADER:
            for peer, beat in sorted(self.voters.items()):
                if beat.report.state.term == replica.state.term and beat.reach >= 0:
                    return replica.index, peer
        return self.beats[leader].pair if leader is not None and leader != replica.index else ()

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
        """The first round that neither this station nor a linked one has decided."""
        return max(self.frontier, self._ever_saved, *(beat.frontier for beat in self.linked.values()))

    @property
    def duty(self) -> Duty | None:
        replica = self._replica
        if replica.role >= Role.CANDIDATE:
            proposal = replica.state.proposal
            return Duty(replica.state.term, max(self.horizon, proposal.end.rounds if proposal else 0))
        # An emptied station that has heard nobody would refuse every round since the first.
        informed = bool(self._heard_s) or not replica.state.lost
        settled = informed and self._now_s - self._started_s >= SILENCE_S
        if settled and not self._near_leader and self._first_among(self.linked):
            return Duty(replica.index, self.horizon)
        return None

    @property
    def voters(self) -> dict[int, Beat]:
        return {peer: beat for peer, beat in self.linked.items() if beat.report.role is not Role.RECOVERING}

    @property
    def _near_leader(self) -> bool:
        return self.leader is not None or any(beat.led for beat in self.linked.values())

    def _first_among(self, peers: dict[int, Beat]) -> bool:
        mine = (self.reach, self.fit, self.frontier, -self._replica.index)
        return all(mine > (beat.reach, beat.fit, beat.frontier, -peer) for peer, beat in peers.items())

    def _outranked_for_long(self) -> bool:
        if all((beat.reach, beat.fit) <= (self.reach, self.fit) for beat in self.voters.values()):
            self._outranked_s = None
        elif self._outranked_s is None:
            self._outranked_s = self._now_s
        return self._outranked_s is not None and self._now_s - self._outranked_s >= YIELD_S
