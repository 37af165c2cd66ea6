"""Stations with one bug each. A check that cannot find these proves nothing."""

from msgspec import structs

from oddspan.log.node import ReplicaNode
from oddspan.log.replica import Replica, Role
from oddspan.log.trust import Trust


class VotesBeforeCatchingUp(Replica):
    """Trusts a disk that looks healthy."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        if not self.state.lost:
            self.role = Role.FOLLOWER


class CatchesUpFromOneStation(Replica):
    @property
    def unanswered(self):
        return [] if self.answers else super().unanswered


class TakesOldAnswers(Replica):
    def _answers_this_start(self, report):
        return True


class ForgetsProposalsWhenCatchingUp(Replica):
    def _newest_proposal(self, *others):
        return self.state.proposal if self.role is Role.RECOVERING else super()._newest_proposal(*others)


class IgnoresItsVotersProposal(Replica):
    def _take_promise(self, peer, report):
        state = structs.replace(report.state, proposal=None)
        super()._take_promise(peer, structs.replace(report, state=state))


class FollowerSavesAtOnce(Replica):
    """Tempting, as the leader has synced what it proposes: two of three hold it."""

    def _accept(self, proposal):
        super()._accept(proposal)
        if proposal and self.state.proposal == proposal:
            self._save(proposal.records)


class DropsAHalfSavedProposal(Replica):
    def _save(self, records):
        super()._save(records)
        if records:
            self._change(proposal=None)


class CountsAStationThatIsLeftOut(Replica):
    def _voters_of(self, members):
        return frozenset(members.stations)


class AnyVoterSavesAMembership(Replica):
    """As in Raft, where the station that is dropped may be one of the two."""

    @property
    def voters(self):
        return self._voters_of(self.members)


class LeadsOnThroughAMembership(Replica):
    def _follow(self, records):
        self._save(records)


class AsksOnlyTheSavedVoters(Replica):
    @property
    def witnesses(self):
        return self.members.voters


class AsksOnlyTheProposedVoters(Replica):
    """Takes a station for left out as soon as that is proposed."""

    @property
    def witnesses(self):
        return self._members_after(self._newest_proposal(*self.answers.values())).voters


class AWaiverOutlastsItsMembership(Replica):
    @property
    def gone(self):
        return self.waiver and self.waiver.gone


class AWaiverCoversAnEmptyDisk(Replica):
    @property
    def beyond_bound(self):
        return [] if self.gone else super().beyond_bound


class TheGoneStationStillVotes(Replica):
    def _voters_of(self, members):
        return super()._voters_of(members) | members.voters


class NeverAsksTheStationThatIsLeftOut(Replica):
    """As 0.5.0 did, though a waiver may have recalled it."""

    @property
    def witnesses(self):
        return self.members.voters | self.next_members.voters | self._members_after(self.inherited).voters


class RecallsANewStation(Replica):
    def _voters_of(self, members):
        return super()._voters_of(structs.replace(members, is_new=False))


class TakesItsOwnTermForANewLog(Replica):
    """With `ForgetsTheTermOfItsLog`, as 0.5.0 did."""

    @property
    def _is_new(self):
        return self.state.term == 0 and not self.gone


class ForgetsTheTermOfItsLog(Trust):
    def _choose_log(self, peer, beat, now_s):
        super()._choose_log(peer, beat, now_s)
        self._replica.state = structs.replace(self._replica.state, term=0)


class BelievesRoundsThatWereGivenUp(Trust):
    """It shuts out replaced disks, but not a copy that is ahead of an accepted loss."""

    def other_past(self, peer, beat):
        fault = super().other_past(peer, beat)
        return None if "loss was accepted" in (fault or "") else fault

    def _contradicts(self, state, transfer):
        return False


class HearsAReplacedDisk(Trust):
    def _compare_disks(self, theirs):
        super()._compare_disks(structs.replace(theirs, latest={}))
        self.disks = structs.replace(self.disks, latest={})

    def other_past(self, peer, beat):
        return None


class SkipsASync(ReplicaNode):
    """Takes an accepted proposal for unimportant, as nothing is saved yet, and writes it without a sync."""

    def _write(self, write, now_s):
        if write.state.proposal and self._replica.role is Role.FOLLOWER:
            self._store.sync = lambda: None
        try:
            return super()._write(write, now_s)
        finally:
            vars(self._store).pop("sync", None)
