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
5. After any start the disk may be old or empty, so a station takes no part until it has *caught up*: it has
   an answer, made after this start, from every other voter, and has taken their highest term, their longest
   saved log and their newest proposal. Each promise and acceptance that it may have forgotten was synced by
   the leader or the voter that it was made with, so this restores them all, if nobody else lost data too.
6. Where two voters *know* that they lost data, rule 5 cannot hold, and neither catches up. Only a new log
   reaches two empty stations, and only a voter that has lost nothing and knows of no term shows one.
7. The voters are those of the last `Membership` that a station has saved. A new one is proposed alone, and
   is saved only by two stations that vote both before and after it.
8. A station that learns of a new membership from another resigns. It may have had no vote meanwhile, and then
   rule 5 has not restored the promises that were made to it.
9. In rule 5, the voters of a membership that is only proposed count too, as it may have been saved.
10. Until the next membership, a `Waiver` makes one station count as having answered that it has lost data. It
    has no vote, and a former voter that was left out votes in its place. The membership that says so is saved
    by its own two voters, even if the waiver has ended since it was proposed.
11. So a former voter may have saved records with one voter, unknown to the other. Once a voter has lost data
    or is gone, it therefore counts as a voter in rules 5 and 6. A new member is never recalled, and does not.

"In answer to" is an echo: a report repeats the last `Stamp` heard from its receiver, and a stamp changes with
every start and every term.
"""

from collections.abc import Sequence
from enum import IntEnum
from typing import Final, NamedTuple

from msgspec import Struct, structs

from oddspan.log.membership import Membership, Waiver, last_membership
from oddspan.log.record import Count, LogHead, LogRecord

FIRST_TERM: Final = 6
"""A seat's terms are this far apart, so they are also its own to a release that counts in twos or threes."""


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
    members: Membership | None = None
    """The last that is saved, if any is."""

    def after(self, records: Sequence[LogRecord]) -> "State":
        saved, members = self.saved.after(records), last_membership(records) or self.members
        return State(self.term, saved, self.proposal and self.proposal.beyond(saved), self.lost, members)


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
    """One station. The `founders` are those with which its log began.

    After any call, sync `state` and the records from `drain()` in one transaction before sending a `report`.
    `start` must differ from that of every earlier start of this station, whatever its disk holds.
    """

    def __init__(self, name: str, founders: tuple[str, ...], state: State, start: int) -> None:
        self.name = name
        self.founders = founders
        self.state = state
        self.start = start
        self.role = Role.RECOVERING
        self.echoes: dict[str, Stamp] = {}
        self.answers: dict[str, State] = {}
        self.waiver: Waiver | None = None
        """The last that named this start. It may have ended."""
        self.unstored: list[LogRecord] = []

    @property
    def members(self) -> Membership:
        return self.state.members or Membership(self.founders)

    @property
    def next_members(self) -> Membership:
        """As they will be once its proposal is saved."""
        return self._members_after(self.state.proposal)

    @property
    def voters(self) -> frozenset[str]:
        """Any two of these can save what it holds."""
        before, after = self.members, self.next_members
        return self._voters_of(after if after.is_gone else before) & self._voters_of(after)

    def report(self, peer: str) -> ReplicaReport:
        return ReplicaReport(self.state, self.role, self.start, self.echoes.get(peer))

    def drain(self) -> list[LogRecord]:
        """The records saved since the last call."""
        records, self.unstored = self.unstored, []
        return records

    def receive(self, peer: str, report: ReplicaReport) -> None:
        self.echoes[peer] = report.stamp
        if report.state.term > self.state.term:
            self._change(term=report.state.term)
            self.resign()
        if (mine := self.state.proposal) and mine.reaches(report.state.saved):
            self._follow(mine.records[: report.state.saved.size - mine.base.size])
        # A damaged store may have lost the note, or what it said.
        if (theirs := report.state.members) and self.members.notes < theirs.notes <= self.state.saved.notes:
            self._change(members=theirs)
            self.resign()

        if self.role is Role.RECOVERING:
            if self._answers_this_start(report):
                self.answers[peer] = report.state
                self._catch_up()
        elif report.state.term == self.state.term and report.role is not Role.RECOVERING:
            if self.role is Role.CANDIDATE:
                self._take_promise(peer, report)
            elif self.role is Role.LEADER:
                self._take_acceptance(peer, report.state.proposal)
            elif report.role is Role.LEADER:
                self._accept(report.state.proposal)

    def learn(self, records: tuple[LogRecord, ...]) -> None:
        """Take records that another station has saved, as far as they continue this log."""
        tip, fitting = self.state.saved, []
        for record in records:
            if tip.precedes(record):
                fitting.append(record)
                tip = tip.after((record,))
        self._follow(tuple(fitting))
        if self.role is Role.RECOVERING:
            self._catch_up()

    def campaign(self) -> None:
        if self.role is Role.FOLLOWER and self._may_elect(self.name):
            self._change(term=(self.state.term // FIRST_TERM + 1) * FIRST_TERM + self.members.seat(self.name))
            self.role = Role.CANDIDATE

    def resign(self) -> None:
        self.role = min(self.role, Role.FOLLOWER)

    def forfeit(self) -> None:
        """Its log may hold records that were given up, so it counts as a backup from now on."""
        self._change(lost=True)
        self.role, self.answers = Role.RECOVERING, {}

    @property
    def can_propose(self) -> bool:
        return self.role is Role.LEADER and self.state.proposal is None

    def propose(self, records: tuple[LogRecord, ...]) -> None:
        """`records` must continue the saved log."""
        if self.can_propose and records:
            self._change(proposal=LogProposal(self.state.term, self.state.saved, records))

    def change_members(self, members: Membership) -> None:
        self.propose((members.note(self.state.saved),))

    def waiver_of(self, gone: str, *others: ReplicaReport) -> Waiver:
        """For this station, and for those that have made these reports."""
        states = self.state, *(report.state for report in others)
        known = [state.members or self.members for state in states]
        known += filter(None, (last_membership(state.proposal.records) for state in states if state.proposal))
        last = max(known, key=lambda members: members.notes)
        recalled = next((each.left_out for each in (last, *known) if each.left_out not in ("", gone)), "")
        return Waiver(gone, recalled, last.notes, (self.start, *(report.start for report in others)))

    def waive(self, waiver: Waiver) -> None:
        if self.start in waiver.starts:
            self.waiver = waiver

    def end_waiver(self) -> None:
        self.waiver = None

    @property
    def gone(self) -> str | None:
        return self.waiver.gone if self.waiver and self.members.notes <= self.waiver.notes else None

    @property
    def without_the_gone(self) -> Membership | None:
        """The membership that ends its waiver, if that leaves two voters."""
        if (gone := self.gone) is None or gone not in self.members.stations:
            return None
        members = self.members.leaving_out(gone, is_gone=True)
        return members if members.voters <= self._voters_of(self.members) else None

    @property
    def witnesses(self) -> frozenset[str]:
        """The stations that between them hold all that was ever promised or saved."""
        before, after = self.members, self._members_after(self.inherited)
        voters = before.voters | after.voters
        return before.eligible | after.eligible if voters & self._lost else voters

    @property
    def inherited(self) -> LogProposal | None:
        """While recovering, the newest proposal that it knows of."""
        return self._newest_proposal(*self.answers.values())

    @property
    def unanswered(self) -> list[str]:
        """While recovering, the stations that have yet to answer this start."""
        return sorted(self.witnesses - {self.name, *self.answers, self.gone})

    @property
    def beyond_bound(self) -> list[str]:
        """While recovering, the stations known to have lost data, if they are too many."""
        lost = sorted(self.witnesses & self._lost)
        return lost if len(lost) > 1 and not self._is_new else []

    @property
    def _lost(self) -> set[str | None]:
        states = self.answers | {self.name: self.state}
        return {*(name for name, state in states.items() if state.lost), self.gone}

    @property
    def _is_new(self) -> bool:
        """A station that has lost data has forgotten its term too, so its own low term proves nothing."""
        sound = self.witnesses & {self.name, *self.answers} - self._lost
        return self.state.term == 0 and bool(sound) and not self.gone

    def _members_after(self, proposal: LogProposal | None) -> Membership:
        return (proposal and last_membership(proposal.records)) or self.members

    def _voters_of(self, members: Membership) -> frozenset[str]:
        if self.waiver is None or self.gone not in members.voters:
            return members.voters
        return (members.voters | ({self.waiver.recalled} & members.eligible)) - {self.gone}

    def _may_elect(self, *names: str) -> bool:
        return {*names} <= self._voters_of(self.members) or {*names} <= self.voters

    def _answers_this_start(self, report: ReplicaReport) -> bool:
        return report.echo is not None and report.echo.start == self.start

    def _answers_this_campaign(self, report: ReplicaReport) -> bool:
        return report.echo == (self.start, self.state.term)

    def _catch_up(self) -> None:
        answers = [state for name, state in self.answers.items() if name in self.witnesses]
        if self.unanswered or self.beyond_bound or not all(map(self._has_saved, answers)):
            return
        self._change(proposal=self._newest_proposal(*answers), lost=False)
        self.answers = {}
        self.role = Role.FOLLOWER

    def _take_promise(self, peer: str, report: ReplicaReport) -> None:
        if (
            self._may_elect(self.name, peer)
            and self._answers_this_campaign(report)
            and self._has_saved(report.state)
        ):
            inherited = self._newest_proposal(report.state)
            self._change(proposal=inherited and structs.replace(inherited, term=self.state.term))
            self.role = Role.LEADER

    def _take_acceptance(self, peer: str, theirs: LogProposal | None) -> None:
        mine = self.state.proposal
        is_same = mine and theirs and theirs.term == mine.term and theirs.end == mine.end
        if mine and is_same and {self.name, peer} <= self.voters:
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
            self.unstored += records
            self.state = self.state.after(records)

    def _follow(self, records: tuple[LogRecord, ...]) -> None:
        """Saves what another station has saved."""
        self._save(records)
        if last_membership(records):
            self.resign()

    def _change(self, **fields: object) -> None:
        self.state = structs.replace(self.state, **fields)
