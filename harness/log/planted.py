"""Stations with one bug each. A check that cannot find these proves nothing."""

from msgspec import structs

from oddspan.log.node import ReplicaNode
from oddspan.log.replica import Replica, Role


class VotesBeforeCatchingUp(Replica):
    """Trusts a disk that looks healthy."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        if not self.state.lost:
            self.role = Role.FOLLOWER


class CatchesUpFromOneStation(Replica):
    @property
    def unanswered(self):
        return [] if self.answers else list(self.peers)


class TakesOldAnswers(Replica):
    def _answers_this_start(self, report):
        return True


class ForgetsProposalsWhenCatchingUp(Replica):
    def _newest_proposal(self, *others):
        return self.state.proposal if self.role is Role.RECOVERING else super()._newest_proposal(*others)


class IgnoresItsVotersProposal(Replica):
    def _take_promise(self, report):
        super()._take_promise(structs.replace(report, state=structs.replace(report.state, proposal=None)))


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


class SkipsASync(ReplicaNode):
    """Takes an accepted proposal for unimportant, as nothing is saved yet, and writes it without a sync."""

    def _write(self, write, now_s):
        if write.state.proposal and self._replica.role is Role.FOLLOWER:
            self._store.sync = lambda: None
        try:
            return super()._write(write, now_s)
        finally:
            vars(self._store).pop("sync", None)
