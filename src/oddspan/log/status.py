"""What a station tells of its part in the pair."""

from collections.abc import Iterable, Sequence

from msgspec import Struct, structs

from oddspan.log.calendar import Sighting, TrueTime
from oddspan.log.election import Election, Lease
from oddspan.log.messages import Heartbeat, Standing
from oddspan.log.record import Identity
from oddspan.log.replica import Replica, Role
from oddspan.protocol.names import Names, RoundName, merged


class ReplicaStatus(Struct, frozen=True):
    name: str
    identity: Identity | None = None
    term: int = 0
    leader: str | None = None
    pair: tuple[str, ...] = ()
    rounds: int = 0
    """How many are saved here."""
    notes: int = 0
    pending: int = 0
    serving: bool = False
    duty: Lease | None = None
    """Whenever its term changes, the conductor starts afresh. With None it only listens."""
    awaiting: tuple[str, ...] = ()
    reason: str | None = None
    """Why this station is not serving, or rounds are not being saved."""
    stalled: bool = False
    """The reason lies with its own store, and has been logged."""
    revision: int = 0
    """That of the last saved round."""
    damage: str | None = None
    """What is known to be wrong in its store, though it can still be written."""
    absent: bool = False
    """A station may hold pending rounds that this one knows nothing of."""
    holding_back: bool = False
    """It leads, but keeps a backlog for an absent station to better."""
    late: int = 0
    """How many late verdicts its log holds."""
    recounts: int = 0
    """How often the forecast numbers of its pending rounds have changed."""
    outdated: bool = False
    """It is on a backup or an empty disk, and has heard of no station that is not."""
    lost: bool = False
    """It is on a backup or an empty disk, and has not caught up."""
    earlier_losses: tuple[int, ...] = ()
    last_loss: int = 0
    """As in `Disks`."""
    last: Sighting | None = None
    """The last saved round, if that has a time."""
    true_time: TrueTime | None = None
    last_name: RoundName | None = None
    names: Names = ()
    """Those that a new verdict must follow: the ends of the log, and of the queues that it knows of."""

    @property
    def last_saved(self) -> int | None:
        return self.rounds - 1 if self.rounds else None

    @property
    def saving(self) -> bool:
        return bool(self.pair) and not self.holding_back


def standing(
    own: ReplicaStatus, replica: Replica, election: Election, names: Sequence[str], strangers: dict[int, str]
) -> ReplicaStatus:
    """Adds what depends on its peers."""
    pair = election.pair or max((beat.pair for beat in election.linked.values()), default=())
    pair = tuple(station for station in pair if station < len(names))
    if election.leader is not None and not election.pair:
        pair = ()
    leader = pair[0] if pair else election.leader
    awaiting, reason = _hindrance(replica, election, names, strangers, bool(pair))
    if own.identity is None:
        reason = f"it holds no log, and awaits a copy (only `oddspan init` makes a new one); {reason}"
    return structs.replace(
        own,
        leader=None if leader is None else names[leader],
        pair=tuple(names[station] for station in pair),
        serving=replica.role is not Role.RECOVERING,
        duty=election.duty,
        awaiting=tuple(names[station] for station in awaiting),
        reason=reason,
        absent=bool(election.absent),
        outdated=election.bereft,
        holding_back=election.patience.long,
        names=names_of(own.names, election.present.values()),
    )


def names_of(own: Names, peers: Iterable[Heartbeat | Standing]) -> Names:
    return merged((name for peer in peers for name in peer.names), own)


def _hindrance(
    replica: Replica, election: Election, names: Sequence[str], strangers: dict[int, str], saving: bool
) -> tuple[list[int], str | None]:
    """The stations that this one awaits, and why."""

    def listed(stations: Sequence[int]) -> str:
        return " and ".join(names[station] for station in stations)

    def explained(peers: Sequence[int]) -> str:
        return "; ".join(f"{names[peer]} {strangers.get(peer) or _trouble(election, peer)}" for peer in peers)

    if replica.role is not Role.RECOVERING:
        absent = [peer for peer in replica.peers if peer not in election.voters]
        if saving and election.patience.long:
            return election.absent, (
                f"waiting for better records of rounds that it did not hear: {explained(election.absent)}"
            )
        if saving:
            return [], None
        if len(absent) < len(replica.peers):
            return [], "forming a pair"
        return absent, f"no pair: {explained(absent)}"
    if unanswered := replica.unanswered:
        return unanswered, f"after a start it must hear from every other station: {explained(unanswered)}"
    if lost := replica.beyond_bound:
        return [station for station in lost if station != replica.index], (
            f"{listed(lost)} have lost data, so saved rounds may be missing:"
            " put their folders back, or see `oddspan replace-station`"
        )
    saved = replica.state.saved
    ahead = [
        peer
        for peer, state in replica.answers.items()
        if state.saved.size >= saved.size and state.saved != saved
    ]
    goal = max(state.saved.rounds for state in replica.answers.values())
    progress = f"catching up, at {saved.rounds:,} of {max(goal, saved.rounds):,} rounds"
    sources = [election.beats[peer] for peer in ahead if peer in election.beats]
    if sources and not any(beat.sound for beat in sources):
        return ahead, (
            f"{progress}: the log of {listed(ahead)} is damaged. If this goes no further, stop this station"
            " and see `oddspan replace-station`"
        )
    if not ahead or any(peer in election.linked for peer in ahead):
        return [], progress
    return ahead, f"{progress}: {explained(ahead)}"


def _trouble(election: Election, peer: int) -> str:
    beat = election.beats.get(peer)
    if beat is None:
        return "is silent"
    if beat.stalled:
        return "cannot write to its disk"
    return "has not caught up" if beat.hears else "does not hear this station"
