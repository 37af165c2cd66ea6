"""How a station learns how far the log may reach, without writing to it.

A paused or cut-off station cannot tell from its own state that the others went on. But two stations synced
each saved record, and a voter still holds it, saved or in its proposal. So all but one of the voters hold
every saved record between them, as far as the next membership. An answer counts only if it echoes the poll's
number and this start, as a beat may be of any age.
"""

from collections import deque
from collections.abc import Mapping
from concurrent.futures import Future, InvalidStateError
from contextlib import suppress

from oddspan.log.membership import Membership
from oddspan.log.messages import Heartbeat
from oddspan.log.replica import Replica, Role


class Polls:
    def __init__(self) -> None:
        self.number = 0
        """That of the latest poll, for the beats to carry."""
        self._asked: deque[Future[int]] = deque()
        self._open: list[tuple[int, Future[int]]] = []
        self._ends: dict[int, tuple[int, int]] = {}
        """For each poll that is answered, the most rounds and notes."""
        self._members: Membership | None = None
        """Those who gave these answers."""

    def ask(self) -> Future[int]:
        """For any thread."""
        bound: Future[int] = Future()
        self._asked.append(bound)
        return bound

    def renew(self) -> int:
        """Returns the number of a new poll."""
        self.number += 1
        return self.number

    def begin(self) -> None:
        """Numbers the new polls, and forgets those that have ended or were cancelled."""
        for _ in range(len(self._asked)):
            self._open.append((self.renew(), self._asked.popleft()))
        self._open = [(number, bound) for number, bound in self._open if not bound.done()]
        self._ends = {number: self._ends[number] for number, _ in self._open if number in self._ends}

    def settle(self, replica: Replica, voters: Mapping[str, Heartbeat]) -> None:
        if replica.role is Role.RECOVERING:
            return
        if replica.members != self._members:
            self._members, self._ends = replica.members, {}
        echoes = {peer: beat.poll_echo for peer, beat in voters.items() if beat.poll_echo}
        for number, bound in self._open:
            answers = {replica.name: replica.state} | {
                peer: voters[peer].report.state
                for peer, (start, poll) in echoes.items()
                if start == replica.start and poll >= number
            }
            if number not in self._ends and len(replica.members.voters - answers.keys()) <= 1:
                ends = [state.proposal.end if state.proposal else state.saved for state in answers.values()]
                self._ends[number] = max(end.rounds for end in ends), max(end.notes for end in ends)
            if number in self._ends and self._ends[number][1] <= replica.state.saved.notes:
                with suppress(InvalidStateError):
                    bound.set_result(self._ends[number][0])
