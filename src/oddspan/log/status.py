"""What a station tells of its part in the pair."""

from collections.abc import Sequence

from msgspec import Struct

from oddspan.log.calendar import Sighting
from oddspan.log.election import Duty, Election
from oddspan.log.record import Identity
from oddspan.log.replica import Replica, Role


class Status(Struct, frozen=True):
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
    duty: Duty | None = None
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
    """How often the log has given the numbers of its pending rounds to later readings, and kept none."""
    given_up: int = 0
    """The last pending round, when that last happened."""
    outdated: bool = False
    """It is on a backup or an empty disk, and has heard no peer."""
    lost: bool = False
    """It is on a backup or an empty disk, and has not caught up."""
    earlier_losses: tuple[int, ...] = ()
    last_loss: int = 0
    """As in `Disks`."""
    last: Sighting | None = None
    """The last saved round, if that has a time."""
    frontier: int = 0
    """The first round after all that it has saved or holds as pending."""
    considered: Sighting | None = None
    """The `reported` round that all this takes account of."""

    @property
    def last_saved(self) -> int | None:
        return self.rounds - 1 if self.rounds else None

    @property
    def saving(self) -> bool:
        return bool(self.pair) and not self.holding_back


def hindrance(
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
