"""Which log a station holds, and which of its peers it may believe."""

import logging
from typing import Final

from msgspec import structs

from oddspan.log.disks import Disks
from oddspan.log.membership import Membership, last_membership
from oddspan.log.messages import Heartbeat
from oddspan.log.reader import Span
from oddspan.log.record import Identity, LogHead, is_placeholder
from oddspan.log.replica import Replica, Role, State
from oddspan.log.transfer import Transfer

log = logging.getLogger(__name__)

EMPTIED: Final = "must be emptied"
"""How a fault ends that only an operator can mend."""
_MEETING_S: Final = 3.0
"""Every station that is running has been heard this long after a start."""


class Trust:
    """Lasts as long as one start."""

    def __init__(self, replica: Replica, identity: Identity | None, disks: Disks, now_s: float) -> None:
        self.identity, self.disks = identity, disks
        self.strangers: dict[str, str] = {}
        """The peers that are not believed, and why."""
        self.forked: set[tuple[str, int]] = set()
        """Each peer that has saved other rounds, with the start in which it showed that."""
        self._replica, self._name, self._started_s = replica, replica.name, now_s
        self._shown: dict[str, Heartbeat] = {}
        """The last beat of each peer, until it has chosen a log."""

    def admits(self, peer: str, beat: Heartbeat, transfer: Transfer, now_s: float) -> bool:
        if self.identity is None:
            self._choose_log(peer, beat, now_s)
        if beat.identity and beat.identity == self.identity and not self.other_past(peer, beat):
            self._compare_disks(beat.disks)
        if not self.strangeness(peer, beat) and self._contradicts(beat.report.state, transfer):
            self.forked.add((peer, beat.report.start))
        self.strangers.pop(peer, None)
        if fault := self.strangeness(peer, beat):
            self.strangers[peer] = fault
        return not fault

    def has_met(self, now_s: float) -> bool:
        return now_s - self._started_s > _MEETING_S

    def _choose_log(self, peer: str, beat: Heartbeat, now_s: float) -> None:
        """Taking the wrong one of two logs would make that look like the right one.

        A copy may have missed a new beginning or a loss, so its log counts only if every station has none.
        """
        self._shown[peer] = beat
        others = {*self._replica.founders} - {self._name}
        holders = {name: each for name, each in self._shown.items() if each.identity}
        empty = {name for name, each in self._shown.items() if not (each.identity or each.stalled)}
        shown = {name: each for name, each in holders.items() if name in others or others <= empty}
        logs = {each.identity for each in shown.values() if each.identity}
        if len(logs) == 1 and (others <= self._shown.keys() or self.has_met(now_s)):
            (self.identity,) = logs
            self._replica.founders = self.identity.stations
            # Or the log would pass for a new one until that peer's next beat.
            term = max(each.report.state.term for each in shown.values())
            self._replica.state = State(term, LogHead.origin(self.identity), lost=True)
            for name, each in shown.items():  # Or the next beat, of a copy too, would decide on its past.
                if not self.other_past(name, each):
                    self._compare_disks(each.disks)

    def _compare_disks(self, theirs: Disks) -> None:
        replica, name, disks = self._replica, self._name, self.disks.merged(theirs)
        if replica.state.lost:
            disks = structs.replace(disks.adopted_by(name), renewed=replica.start)
        unclaimed = disks.outbids(name, disks) or disks.claim.start != replica.start
        if unclaimed and not disks.outdates(name, disks):
            if replica.role is not Role.RECOVERING:
                log.error("this station has since been started on another folder; it must catch up again")
            # This is as good as a start, as only answers that confirm the new claim count.
            disks = disks.claimed_by(name, replica.start)
            replica.role, replica.answers = Role.RECOVERING, {}
        self.disks = disks

    def other_past(self, peer: str, beat: Heartbeat) -> str | None:
        """Why not even what this peer says of the disks may be believed."""
        mine, theirs = self.disks, beat.disks
        if mine.parted_from(theirs):
            return f"knows of other replacements than this station, so the outdated one {EMPTIED}"
        if mine.outdates(peer, theirs, beat.report.state.lost):
            return "runs on a disk that was replaced"
        if mine.gave_up(theirs, beat.report.state, peer in self._replica.members.voters):
            return f"holds rounds whose loss was accepted, so it {EMPTIED}"
        their_members = beat.report.state.members or Membership(self._replica.founders)
        state, votes = self._replica.state, self._name in their_members.voters
        # A disk that was replaced must learn of that, which ends its station.
        if theirs.gave_up(mine, state, votes) and not theirs.outdates(self._name, mine, state.lost):
            return f"says that this station holds rounds whose loss was accepted, so it {EMPTIED}"
        return None

    def strangeness(self, peer: str, beat: Heartbeat) -> str | None:
        """Why nothing that this peer says may be believed."""
        if beat.identity is None:
            return "cannot use its store" if beat.stalled else "holds no log"
        if beat.identity != self.identity:
            held = f"{beat.identity.title}, with {beat.report.state.saved.rounds:,} rounds"
            return (
                f"holds a log that was initialised apart from this one: {held}"
                if self.identity
                else f"holds {held}"
            )
        if fault := self.other_past(peer, beat):
            return fault
        if not beat.listed and self._replica.next_members.notes:
            return "runs a release from before the last change of membership, so it must be upgraded"
        if self.disks.outdates(self._name, self.disks):
            return "knows of a later disk of this station"
        if (peer, beat.report.start) in self.forked:
            return f"has saved other rounds than this station, so one of them {EMPTIED}"
        return None

    def _contradicts(self, state: State, transfer: Transfer) -> bool:
        """A shorter log finds that out when it fetches, but a longer one must not serve until then.

        Nor may it take a membership from the peer, unless its own note in that place is damaged or lost.
        """
        mine, theirs, members = self._replica.state.saved, state.saved, state.members
        if members and self._replica.members.notes < members.notes <= mine.notes:
            own = [
                each
                for each in transfer.check(Span("note", members.notes - 1, 1))
                if not is_placeholder(each)
            ]
            if own and last_membership(own) != members:
                return True
        if mine.size > theirs.size and self._replica.role is Role.RECOVERING:
            return not transfer.may_continue(theirs)
        return mine.size == theirs.size and mine != theirs
