"""What a station tells of its part in the pair."""

from collections.abc import Iterable, Mapping

from msgspec import Struct, structs

from oddspan.log.calendar import Sighting, TrueTime
from oddspan.log.election import Election, Lease
from oddspan.log.membership import Membership
from oddspan.log.messages import Heartbeat, Standing
from oddspan.log.record import Identity
from oddspan.log.replica import Replica, Role
from oddspan.log.trust import EMPTIED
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
    members: Membership | None = None
    is_copy: bool = False
    left_out_for: str | None = None
    """What is wrong with the station that is left out, if that is another."""
    stale: bool = False
    """It is not `serving`, but what it has saved may be shown as stale."""
    fed: int = 0
    last_fed: Sighting | None = None
    """These two are of the saved rounds of a feed beside a mesh."""
    pending_fed: int = 0
    """How many of the `pending` are that feed's."""

    @property
    def last_saved(self) -> int | None:
        return self.rounds - 1 if self.rounds else None

    @property
    def saving(self) -> bool:
        return bool(self.pair) and not self.holding_back


def standing(
    own: ReplicaStatus, replica: Replica, election: Election, strangers: Mapping[str, str], is_copy: bool
) -> ReplicaStatus:
    """Adds what depends on its peers."""
    pair = election.pair or max(map(election.pair_in, election.linked.values()), default=())
    if election.leader is not None and not election.pair:
        pair = ()
    left_out = replica.members.left_out
    takes_part = is_copy or replica.name in replica.members.voters
    awaiting, reason = _hindrance(replica, election, strangers, bool(pair))
    if own.identity is None:
        reason = f"it holds no log, and awaits a copy (only `oddspan init` makes a new one); {reason}"
    elif replica.name not in replica.members.seats and not is_copy:
        reason = reason or "it is no member until the cluster files of both stations of the pair list it"
    elif not takes_part:
        reason = reason or "it was left out, and waits to be taken in"
    return structs.replace(
        own,
        leader=pair[0] if pair else election.leader,
        pair=pair,
        serving=replica.role is not Role.RECOVERING and takes_part,
        is_copy=is_copy,
        duty=election.duty,
        awaiting=tuple(awaiting),
        reason=reason,
        left_out_for=strangers.get(left_out) or trouble(election, left_out)
        if left_out in election.peers
        else None,
        absent=bool(election.missed),
        outdated=election.bereft,
        holding_back=election.patience.long,
        names=names_of(own.names, election.present.values()),
    )


def names_of(own: Names, peers: Iterable[Heartbeat | Standing]) -> Names:
    return merged((name for peer in peers for name in peer.names), own)


def _hindrance(
    replica: Replica, election: Election, strangers: Mapping[str, str], saving: bool
) -> tuple[list[str], str | None]:
    """The stations that this one awaits, and why."""

    def explained(peers: Iterable[str]) -> str:
        return "; ".join(f"{peer} {strangers.get(peer) or trouble(election, peer)}" for peer in peers)

    if replica.role is not Role.RECOVERING:
        absent = sorted(replica.voters - {replica.name, *election.voters})
        if saving and election.patience.long:
            return election.missed, (
                f"waiting for better records of rounds that it did not hear: {explained(election.missed)}"
            )
        if saving:
            return [], None
        if len(replica.voters) - len(absent) > 1:
            return [], "forming a pair"
        return absent, f"no pair: {explained(absent)}"
    unanswered = replica.unanswered
    if lost := replica.beyond_bound:
        reason = (
            f"{' and '.join(lost)} have lost data, so saved rounds may be missing:"
            " put their folders back, or see `oddspan replace-station`"
        )
        awaited = sorted({*lost, *unanswered} - {replica.name})
        return awaited, f"{reason}; {explained(unanswered)}" if unanswered else reason
    if unanswered == [replica.members.left_out]:
        return unanswered, (
            "after a loss of data it must also hear from the station that is left out:"
            f" {explained(unanswered)}. If that is gone for good, see `oddspan replace-station`"
        )
    if unanswered:
        named = sorted({*unanswered, *(peer for peer, why in strangers.items() if why.endswith(EMPTIED))})
        return unanswered, f"after a start it must hear from every other voter: {explained(named)}"
    saved = replica.state.saved
    ahead = [
        peer
        for peer, state in replica.answers.items()
        if state.saved.size >= saved.size and state.saved != saved
    ]
    goal = max((state.saved.rounds for state in replica.answers.values()), default=0)
    progress = f"catching up, at {saved.rounds:,} of {max(goal, saved.rounds):,} rounds"
    sources = [election.beats[peer] for peer in ahead if peer in election.beats]
    if sources and not any(beat.sound for beat in sources):
        return ahead, (
            f"{progress}: the log of {' and '.join(ahead)} is damaged. If this goes no further, stop this"
            " station and see `oddspan replace-station`"
        )
    if not ahead or any(peer in election.linked for peer in ahead):
        return [], progress
    return ahead, f"{progress}: {explained(ahead)}"


def trouble(election: Election, peer: str) -> str:
    beat = election.beats.get(peer)
    if beat is None:
        return "is silent"
    if beat.stalled:
        return "cannot write to its disk"
    return "has not caught up" if beat.hears else "does not hear this station"
