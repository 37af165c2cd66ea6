"""Keeping a station and its peers on the same revisions. No I/O.

A station sends each peer the revisions of its log. One without a pair may have missed some, so it borrows
them from a peer, and passes them on to the other peers. The log may have lost those in a restore, so a
verdict under a borrowed revision is withheld inside a refusal until a leader has looked.
"""

from msgspec import structs

from oddspan.api.times import readings_ms
from oddspan.log.decision import LACKS_REVISION, Decision, Withheld, dated, refused
from oddspan.log.revisions import notes_of, seal_of
from oddspan.protocol.messages import LAST_RESORT, GatewayToStation, StationToGateway
from oddspan.protocol.revisions import RevisionPull, RevisionPush
from oddspan.site.history import History
from oddspan.station.peers import LogView, Peers
from oddspan.station.succession import Succession


class ConfigSync:
    def __init__(self, history: History, peers: Peers, conductor: Succession) -> None:
        self.logged = self.history = history
        """The log's revisions; and those that it can judge by, which may end with borrowed ones."""
        self.judged = 0
        """The revision of the last saved round."""
        self.borrowed: dict[bytes, History] = {}
        """By seal, the revisions under which it has withheld verdicts."""
        self.conducts = self.stands_in = False
        """It stands in if it conducts without leading."""
        self._peers, self._conductor = peers, conductor
        self._dispatch, self._loan = RevisionPush(history), RevisionPull(history)
        self._relending: dict[int, RevisionPush] = {}
        """For the peers that have missed the borrowed revisions or have restarted, until they have them."""
        self._greeted: set[int] = set()
        """The peers that have reported on their present connections."""
        self._had: dict[int, int] = {}
        """The highest revision that each of those has reported there, unless the log has lost that."""
        self._restore = False, 0
        """The log's `lost` and `last_loss`, under which it has borrowed."""
        self._seal = b"", b""
        """A history's digest, and the seal of its borrowed revisions."""

    def follow(self, logged: History, judged: int, due: int) -> None:
        """New revisions take effect with the tick `due`."""
        self.logged, self.judged = logged, judged
        self._loan.follow(logged)
        self._judge_by(self._loan.history)
        self._dispatch.follow(logged, due)
        self._dispatch.in_force(judged)

    def leave_clock(self) -> None:
        """The ticks in which revisions were due will not come, so all are due at once."""
        self._dispatch.due_at_once(self.judged)

    def heed(self, log_view: LogView) -> None:
        """A loan ends with a restore, which may have lost its revisions, or once a pair can be asked."""
        before, self._restore = self._restore, (log_view.lost, log_view.last_loss)
        restored = bool(log_view.last_loss) and self._restore != before
        if restored:
            self.borrowed, self._seal, self._had = {}, (b"", b""), {}
        if restored or (log_view.saving and not self.stands_in):
            self._loan.end()
            self._follow_loan()

    def hear(self, peer: int, report: GatewayToStation, log_view: LogView, now_s: float) -> bool:
        """Whether its revisions are the log's and, if it waits to start, it has them all."""
        self.heed(log_view)
        if not (lost := self._has_lost_revisions(report, log_view)):
            self._had[peer] = max(self._had.get(peer, 0), report.revision)
        if self.stands_in and not lost:
            self._borrow(peer, report, log_view, now_s)
        else:
            self._relending.pop(peer, None)
        self._greeted.add(peer)
        dispatch = self._dispatch_to(peer)
        # A peer that has got them while connected has them from a station, which may know of a later loss.
        whole = log_view.saving or peer not in self._had
        sound = dispatch.hear(peer, report, now_s, whole and self.conducts)
        return sound and (report.running or not dispatch.lacks(report))

    def drop(self, peer: int) -> None:
        self._dispatch.drop(peer)
        self._greeted.discard(peer)
        self._relending.pop(peer, None)
        self._had.pop(peer, None)

    def fill(self, peer: int, reply: StationToGateway, log_view: LogView) -> None:
        reply.alone, reply.last_loss = (
            self.stands_in and not log_view.lost,
            log_view.last_loss,
        )
        reply.digest = b"" if log_view.lost else self.logged.digests[-1]
        self._dispatch_to(peer).fill(peer, reply)
        self._loan.fill(peer, reply)
        reply.borrows = reply.term == LAST_RESORT  # Or it would outrank a station that does.
        report = self._peers.last.get(peer)
        if report is None or not report.running or report.revision <= self.logged.site.revision:
            return
        if self._predates_loss(report, log_view) and self.history.has(report.revision, report.digest):
            reply.digest = report.digest  # Or its `last_loss` would pass the borrowed revisions off as lost.
        if self.stands_in:
            # Another stand-in may have the peer's revision in its log, and then goes first.
            reply.borrows = True
            if report.revision > self.history.site.revision:
                reply.term = None

    def vouched(self, decision: Decision) -> Decision:
        """The verdict or, under a borrowed revision, a refusal that withholds it."""
        site, revision = self.logged.site, decision.revision
        if revision <= site.revision:
            return decision
        key = self.logged.digests[-1] + self.history.digests[revision]
        if self._seal[0] != key:
            notes = [
                notes_of(each)[-1][1] for each in self.history.revisions[site.revision + 1 : revision + 1]
            ]
            # Before its start, this station may have judged under any of them.
            for count in range(1, len(notes) + 1):
                self._seal = key, seal_of(notes[:count])
                self.borrowed[self._seal[1]] = self.history
        body = dated(decision.encode(), readings_ms(self.history.sites[revision], decision.round))
        return structs.replace(
            refused(decision.round, LACKS_REVISION, 0, len(site.channels), decision.decided_slot).like(
                decision
            ),
            unreached=site.side(decision.fed).roster,
            time_ms=decision.time_ms if decision.fed else None,
            revision=site.revision,
            withheld=Withheld(self._seal[1], body),
            after=decision.after,
        )

    def _dispatch_to(self, peer: int) -> RevisionPush:
        return self._relending.get(peer, self._dispatch) if self._loan.is_open else self._dispatch

    def _borrow(self, peer: int, report: GatewayToStation, log_view: LogView, now_s: float) -> None:
        """A peer that forgets revisions while connected was told to. One that restarts has lost them."""
        forgot = peer == self._loan.deposit_exchange or report.revision < self._had[peer]
        missed = not forgot and self._source_knows(report.last_loss, log_view)
        # It is not told when a borrowed revision is due, and a pair may be about to tell this peer.
        last = self._conductor.begun if report.running else self.history.site.revision
        lacks = max(report.revision, self.logged.site.revision) < last
        if not lacks or (report.running and not missed):
            self._relending.pop(peer, None)
        elif peer not in self._relending and (missed or peer not in self._greeted):
            self._relending[peer] = RevisionPush(self.logged.first(self.judged + 1))
        if peer in self._relending:
            self._relending[peer].extend(self.history.first(last + 1))
        else:
            self._loan.hear(peer, report, now_s)
            self._follow_loan()

    def _source_knows(self, loss: int | None, log_view: LogView) -> bool:
        """Otherwise the borrowed revisions may be among what was lost then."""
        return self._loan.last_loss is None or loss in (
            None,
            0,
            self._loan.last_loss,
            *log_view.earlier_losses,
        )

    def _predates_loss(self, report: GatewayToStation, log_view: LogView) -> bool:
        """Whether the peer has yet to learn of the log's last loss, which the deposit exchange knows of."""
        return (
            report.last_loss in log_view.earlier_losses
            and not log_view.lost
            and self._source_knows(log_view.last_loss, log_view)
        )

    def _has_lost_revisions(self, report: GatewayToStation, log_view: LogView) -> bool:
        """Whether the peer's further ones are from before the log's last loss."""
        stale = report.last_loss in log_view.earlier_losses and not log_view.lost
        ahead = report.revision > self.logged.site.revision
        return stale and ahead and not self.history.has(report.revision, report.digest)

    def _follow_loan(self) -> None:
        if self._loan.history is not self.history:
            self._judge_by(self._loan.history)

    def _judge_by(self, history: History) -> None:
        if not history.has(self.history.site.revision, self.history.digests[-1]):
            self._relending.clear()
        self.history = history
        self._conductor.follow(history, self.judged)
        self._peers.assign(history.site)
