"""The rules that keep a saved round safe. No clock and no I/O: any timing of the calls below is safe.

A station's durable `State` is a term, the saved log, and at most one *proposal*: records that a leader wants
to save next. Stations send each other nothing but `ReplicaReport`s of that state, after syncing it. Reports
may be lost, repeated or delayed for any time, and one report serves as request, promise and acknowledgement
alike.

1. Terms only rise, and each belongs to one station. A report's higher term is taken up at once.
2. A candidate leads once a voter has reported the candidate's term, in answer to this very campaign, and the
   candidate has saved all that the voter has. It first proposes again the newer of their two proposals.
3. A station accepts the proposal of its present term only, and only where it continues its saved log.
4. The leader saves its proposal once a voter reports the same one under the same term. The others save what
   they learn that someone has saved. A follower that holds the leader's proposal may not conclude that it is
   saved: the leader may have lost it since.
5. After any start the disk may be old or empty, so a station is no voter until it has *caught up*: it has an
   answer, made after this start, from every other station, and has taken their highest term, their longest
   saved log and their newest proposal. Each promise and acceptance that it may have forgotten was synced by
   the leader or the voter that it was made with, so this restores them all, if nobody else lost data too.
6. Where two stations *know* that they lost data, rule 5 cannot hold, and neither catches up.

"In answer to" is an echo: a report repeats the last `Stamp` heard from its receiver, and a stamp changes with
every start and every term.
"""

from enum import IntEnum
from typing import NamedTuple

from msgspec import Struct, structs

from oddspan.log.record import Count, LogHead, LogRecord


class Role(IntEnum):
    RECOVERING = 0
    FOLLOWER = 1
    CANDIDATE = 2
    LEADER = 3


class LogProposal(Struct, frozen=True, array_like=True):
    term: Count
    base: LogHead
    records: tuple[LogRecord, ...]

    @property
    def end(self) -> LogHead:
        return self.base.after(self.records)

    def reaches(self, tip: LogHead) -> bool:
        """Whether `tip` is the base and a beginning of these records."""
        count = tip.size - self.base.size
        return count >= 0 and self.base.after(self.records[:count]) == tip

    def beyond(self, tip: LogHead) -> "LogProposal | None":
        """What is left to save, for a log that ends at `tip`."""
        rest = self.records[tip.size - self.base.size :] if self.reaches(tip) else ()
        return LogProposal(self.term, tip, rest) if rest else None


class State(Struct, frozen=True, array_like=True):
    term: Count = 0
    saved: LogHead = LogHead()
    proposal: LogProposal | None = None
    lost: bool = False
    """This store began empty or as a backup, and has not caught up since."""


class Stamp(NamedTuple):
    start: int
    term: int


class ReplicaReport(Struct, frozen=True, array_like=True):
    state: State
    role: Role
    start: int
    echo: Stamp | None

    @property
    def stamp(self) -> Stamp:
        return Stamp(self.start, self.state.term)


class Replica:
    """One of two or three stations, numbered from 0.

    After any call, sync `state` and the records from `drain()` in one transaction before sending a `report`.
    `start` must differ from that of every earlier start of this station, whatever its disk holds.
    """

    def __init__(self, index: int, stations: int, state: State, start: int) -> None:
        self.index = index
        self.stations = stations
        self.state = state
        self.start = start
        self.role = Role.RECOVERING
        self.peers = tuple(peer for peer in range(stations) if peer != index)
        self.echoes: dict[int, Stamp] = {}
        self.answers: dict[int, State] = {}
        self.unstored: list[LogRecord] = []

    def report(self, peer: int) -> ReplicaReport:
        return ReplicaReport(self.state, self.role, self.start, self.echoes.get(peer))

    def drain(self) -> list[LogRecord]:
        """The records saved since the last call."""
        records, self.unstored = self.unstored, []
        return records

    def receive(self, peer: int, report: ReplicaReport) -> None:
        self.echoes[peer] = report.stamp
        if report.state.term > self.state.term:
            self._change(term=report.state.term)
            self.resign()
        if (mine := self.state.proposal) and mine.reaches(report.state.saved):
            self._save(mine.records[: report.state.saved.size - mine.base.size])

        if self.role is Role.RECOVERING:
            if self._answers_this_start(report):
                self.answers[peer] = report.state
                self._catch_up()
        elif report.state.term == self.state.term and report.role is not Role.RECOVERING:
            if self.role is Role.CANDIDATE:
                self._take_promise(report)
            elif self.role is Role.LEADER:
                self._take_acceptance(report.state.proposal)
            elif report.role is Role.LEADER:
                self._accept(report.state.proposal)

    def learn(self, records: tuple[LogRecord, ...]) -> None:
        """Take records that another station has saved, as far as they continue this log."""
        tip, fitting = self.state.saved, []
        for record in records:
            if tip.precedes(record):
                fitting.append(record)
                tip = tip.after((record,))
        self._save(tuple(fitting))
        if self.role is Role.RECOVERING:
            self._catch_up()

    def campaign(self) -> None:
        if self.role is Role.FOLLOWER:
            self._change(term=(self.state.term // self.stations + 1) * self.stations + self.index)
            self.role = Role.CANDIDATE

    def resign(self) -> None:
        self.role = min(self.role, Role.FOLLOWER)

    @property
    def can_propose(self) -> bool:
        return self.role is Role.LEADER and self.state.proposal is None

    def propose(self, records: tuple[LogRecord, ...]) -> None:
        """`records` must continue the saved log."""
        if self.can_propose and records:
            self._change(proposal=LogProposal(self.state.term, self.state.saved, records))

    @property
    def unanswered(self) -> list[int]:
        """While recovering, the stations that have not answered this start."""
        return [peer for peer in self.peers if peer not in self.answers]

    @property
    def beyond_bound(self) -> list[int]:
        """While recovering, the stations known to have lost data, if they are too many."""
        states = self.answers | {self.index: self.state}
        lost = sorted(station for station, state in states.items() if state.lost)
        # Before the first term there is nothing to lose: that is how a new log reaches empty stations.
        return lost if len(lost) > 1 and self.state.term > 0 else []

    def _answers_this_start(self, report: ReplicaReport) -> bool:
        return report.echo is not None and report.echo.start == self.start

    def _answers_this_campaign(self, report: ReplicaReport) -> bool:
        return report.echo == (self.start, self.state.term)

    def _catch_up(self) -> None:
        answers = self.answers.values()
        if self.unanswered or self.beyond_bound or not all(map(self._has_saved, answers)):
            return
        self._change(proposal=self._newest_proposal(*answers), lost=False)
        self.answers = {}
        self.role = Role.FOLLOWER

    def _take_promise(self, report: ReplicaReport) -> None:
        if self._answers_this_campaign(report) and self._has_saved(report.state):
            inherited = self._newest_proposal(report.state)
            self._change(proposal=inherited and structs.replace(inherited, term=self.state.term))
            self.role = Role.LEADER

    def _take_acceptance(self, theirs: LogProposal | None) -> None:
        mine = self.state.proposal
        if mine and theirs and theirs.term == mine.term and theirs.end == mine.end:
            self._save(mine.records)

    def _accept(self, proposal: LogProposal | None) -> None:
        if proposal and (rest := proposal.beyond(self.state.saved)):
            self._change(proposal=rest)

    def _has_saved(self, other: State) -> bool:
        return other.saved.size < self.state.saved.size or other.saved == self.state.saved

    def _newest_proposal(self, *others: State) -> LogProposal | None:
        held = (state.proposal for state in (self.state, *others) if state.proposal)
        rests = (rest for proposal in held if (rest := proposal.beyond(self.state.saved)))
        return max(rests, key=lambda rest: rest.term, default=None)

    def _save(self, records: tuple[LogRecord, ...]) -> None:
        if records:
            saved, proposal = self.state.saved.after(records), self.state.proposal
            self.unstored += records
            self._change(saved=saved, proposal=proposal and proposal.beyond(saved))

    def _change(self, **fields: object) -> None:
        self.state = structs.replace(self.state, **fields)
