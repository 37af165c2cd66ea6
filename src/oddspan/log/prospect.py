"""What a station that has lost its data would find, if it started beside these others.

The operator's tools have no rule of their own for whether a loss is possible. They ask the replica's.
"""

from collections.abc import Mapping

from msgspec import structs

from oddspan.log.membership import Membership
from oddspan.log.record import LogHead, LogRecord
from oddspan.log.replica import Replica, State


class Prospect:
    """As it would be once the station had copied the longest of their logs."""

    def __init__(self, name: str, founders: tuple[str, ...], own: State, others: Mapping[str, State]) -> None:
        states = own, *others.values()
        longest, term = max(states, key=lambda each: each.saved.size), max(each.term for each in states)
        copied = structs.replace(longest, term=term, proposal=own.proposal, lost=True)
        self._replica = replica = Replica(name, founders, copied, 0)
        replica.answers = dict(others)
        self.members, self.term = replica.members, term
        self.silent = replica.unanswered
        """The members that it would wait for."""
        is_stuck = self.silent or replica.beyond_bound
        self.lost = sorted(other for other, state in others.items() if state.lost) if is_stuck else []
        """The others that have lost data, unless it would catch up all the same."""

    @property
    def doubts(self) -> list[str]:
        """Without any, the others hold every saved record."""
        lost = (f"{name} has lost data too" for name in self.lost)
        return [*lost, *(f"{name} may hold later rounds, and has not answered" for name in self.silent)]

    @property
    def still_lost(self) -> list[str]:
        """Those that would go on waiting for each other once the loss is accepted."""
        lost = [name for name in self._replica.beyond_bound if name != self._replica.name]
        return lost if len(lost) > 1 and not self.silent else []

    def without_the_silent(self, tip: LogHead) -> list[LogRecord]:
        """The records that end any proposal, and then make this station and the best other one the members.

        The pair takes in a third by its cluster files, like any new station.
        """
        replica = self._replica
        proposal = replica.inherited and replica.inherited.beyond(tip)
        records = proposal.records if proposal else ()
        partner = min(replica.answers, key=lambda name: (replica.answers[name].lost, self.members.seat(name)))
        return [*records, Membership((replica.name, partner)).note(tip.after(records))]
