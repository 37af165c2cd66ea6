"""Which change of membership a leader proposes next. Like the election, this bears only on availability.

The cluster files of the pair say which stations there should be. Every change goes through a pair: one voter
is left out, its seat is emptied or given to another station, and that is taken in once it has caught up.
"""

from collections.abc import Collection
from typing import Final

from oddspan.errors import UserError
from oddspan.log.election import Election
from oddspan.log.membership import Membership, Waiver
from oddspan.log.replica import Replica
from oddspan.log.status import trouble

LEAVE_OUT_S: Final = 60.0
"""Until then a restart of a second station stops the saving. Less leaves no spare after a short cut."""
_LONGEST_STEP_S: Final = 1.0
"""A station that was paused has missed nobody meanwhile."""


class Seating:
    """Lasts as long as one start."""

    def __init__(self, replica: Replica, election: Election, leave_out_s: float, now_s: float) -> None:
        self._replica, self._election = replica, election
        self._leave_out_s, self._now_s = leave_out_s, now_s
        self._away_s: dict[str, float] = {}

    def tick(self, now_s: float) -> None:
        step_s, self._now_s = min(now_s - self._now_s, _LONGEST_STEP_S), now_s
        self._away_s = {peer: self._away_s.get(peer, 0) + step_s for peer in self._election.absent}
        if self._replica.gone in self._election.beats:
            self._replica.end_waiver()

    def change(self, listed: Collection[str], upgraded: Collection[str]) -> Membership | None:
        """`listed` is by this station's cluster file. Only those `upgraded` could follow a change."""
        replica, members = self._replica, self._replica.members
        partners = {peer: beat for peer, beat in self._election.voters.items() if beat.listed}
        if not partners:
            return None
        wanted = self._wanted(listed)
        if ending := replica.without_the_gone:
            return ending
        if len(members.voters) > 2:
            for peer in sorted(members.voters - {replica.name}):
                is_missed = self._away_s.get(peer, 0) >= self._leave_out_s and peer in upgraded
                if (is_missed or peer not in wanted) and partners.keys() - {peer}:
                    return members.leaving_out(peer)
        elif members.voters <= wanted and wanted != {*members.stations}:
            return members.with_third(min(wanted - members.voters, default=""))
        elif members.left_out in upgraded and self._is_ready(members.left_out):
            return members.leaving_out("")
        return None

    def is_in_the_way(self, listed: Collection[str]) -> bool:
        """Whether the two other voters ask for a change that this station would not make as leader."""
        return self._asked(listed) != self._wanted(listed)

    def _asked(self, listed: Collection[str]) -> set[str]:
        """By the files of two voters that are to stay, or else the stations that there are."""
        files = {peer: {*beat.listed} for peer, beat in self._election.voters.items()}
        staying = [each for name, each in (files | {self._replica.name: {*listed}}).items() if name in each]
        return next((each for each in staying if staying.count(each) > 1), {*self._replica.members.stations})

    def _wanted(self, listed: Collection[str]) -> set[str]:
        """A leader must stay, and must be able to reach a new station."""
        is_own = self._replica.name in listed and self._asked(listed) == {*listed}
        return {*(listed if is_own else self._replica.members.stations)}

    def _is_ready(self, peer: str) -> bool:
        standing = self._election.present.get(peer)
        return standing is not None and standing.votes and standing.reach >= 0

    def waiver(self, gone: str) -> Waiver:
        """Raises UserError unless the two other stations could go on by it."""
        replica, election = self._replica, self._election
        stations = replica.members.stations
        if gone not in stations:
            raise UserError(f"the log has no station {gone!r}, only {', '.join(stations)}")
        if gone == replica.name or gone in election.beats or gone not in election.absent:
            raise UserError(f"{gone} is running. Stop it first, and ask another station")
        if election.pair:
            raise UserError(f"{' and '.join(election.pair)} are saving rounds already")
        others = sorted({*stations} - {gone, replica.name})
        if len(others) != 1:
            raise UserError("two members must be left, and this must be one: see `oddspan replace-station`")
        if (beat := election.linked.get(other := others[0])) is None:
            raise UserError(f"two stations must be left, and {other} {trouble(election, other)}")
        if not beat.listed:
            raise UserError(f"{other} runs an earlier release: upgrade it first")
        for name, state in (replica.name, replica.state), (other, beat.report.state):
            if state.lost:
                raise UserError(
                    f"{name} has lost data too, so saved rounds may be missing: see `oddspan replace-station`"
                )
            if name not in replica.members.eligible:
                raise UserError(f"{name} is new, and has never voted: see `oddspan replace-station`")
        return replica.waiver_of(gone, beat.report)
