"""One station's whole part in the pair: a `Replica`, its `Store`, and everything that feeds them.

Inputs only queue, and may come from any thread. `step` takes them in, syncs what has changed, and only then
returns a `Ready`: the messages to send, and a frozen status. It reads no clock and opens no socket.

If a write fails the station *stalls*: it keeps that write, tries it again, and meanwhile acts as if paused,
except that it tells its peers why, answers those that recover with its last synced state, offers its pending
rounds, and may stand in as conductor. A store that can only be read at a start stalls it in the same way. One
whose files were changed under it is opened again, and one whose structure is damaged is set aside first.
Unless the others have a whole copy, its sound records then go into a new one. Each of these is just another
start.
"""

import secrets
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from statistics import median
from typing import Final, NamedTuple

from msgspec import structs

from oddspan.errors import LastingError, UserError
from oddspan.log.calendar import Calendar, Sightings
from oddspan.log.database import BrokenStoreError, DisplacedStoreError, StoreError
from oddspan.log.decision import Decision, revision_of
from oddspan.log.disks import Disks
from oddspan.log.draft import Draft, draft_of
from oddspan.log.election import BEAT_S, SILENCE_S, Election
from oddspan.log.ledger import Ledger
from oddspan.log.membership import ANOTHER_CLUSTER, Waiver
from oddspan.log.messages import Chunk, Fetch, Heartbeat, Message, Offer, RepairReply, RepairRequest, bounded
from oddspan.log.notes import WaitingNotes
from oddspan.log.numbering import foreseen, propose
from oddspan.log.order import End
from oddspan.log.poll import Polls
from oddspan.log.queue import Queue
from oddspan.log.reader import Span
from oddspan.log.receipts import Receipts
from oddspan.log.record import ANOTHER_SITE, Identity, LogHead, Note
from oddspan.log.repair import Repair
from oddspan.log.replica import Replica, ReplicaReport, Role, State
from oddspan.log.revisions import revision_id
from oddspan.log.seating import LEAVE_OUT_S, Seating
from oddspan.log.standin import DegradedLeader
from oddspan.log.status import ReplicaStatus, names_of, standing
from oddspan.log.store import UNFINISHED, Store, Write
from oddspan.log.trust import Trust
from oddspan.runtime.trouble import Trouble, failed_write

TICK_S: Final = 0.05
"""Call `step` at least this often, and soon after any input."""
RETRY_S: Final = 0.5
COPY_BEAT_S: Final = 0.5
"""Its link may be slow, or be paid for by the byte."""
MAX_QUEUED: Final = 1024
MAX_LAG_S: Final = 10.0
SLOW_S: Final = 1.0
"""An action waits for several of the leader's writes. A smaller lag is not worth a failover."""
_STALLING: Final = "this station takes no part, and keeps trying"
_REPLACING: Final = "it will be set aside, and what it lacks copied from the other stations"
_REOPENING: Final = "this station starts again from what is in its folder"
_UNLISTED: Final = "is not in this station's cluster file"
_REPLACED: Final = (
    "is from before `oddspan replace-station` gave this station another disk, and may hold other rounds."
    " Leave this station stopped. If it is to take the place of its replacement, give it an empty folder"
)


_Sends = list[tuple[str, Message]]


class _CopiedStoreError(BrokenStoreError):
    """Another station has a whole copy."""


class _NeededStoreError(BrokenStoreError):
    """It is asked for records that no other station may have. Kept as it is, it can still give some."""


class Ready(NamedTuple):
    """What one step has made. All that it tells of is synced."""

    sends: list[tuple[str, Message]]
    status: ReplicaStatus


class ReplicaNode:
    """`site` is the fingerprint of the station's folder, which counts only for a log without revision 0."""

    def __init__(
        self,
        store: Store,
        name: str,
        stations: Sequence[str],
        *,
        site: str,
        copies: Sequence[str] = (),
        leave_out_s: float = LEAVE_OUT_S,
        calendar: Calendar | None = None,
        new_start: Callable[[], int] = lambda: secrets.randbits(62),
    ) -> None:
        self.status = ReplicaStatus(name, reason="opening its store")
        """That of the last `Ready`, for any thread."""
        self._complaints: deque[Span] = deque(maxlen=MAX_QUEUED)
        self.reader = store.reader(self._complaints.append)
        """For any thread. It raises StoreError in place of damaged data, which then gets repaired."""
        self._store, self._site, self._new_start = store, site, new_start
        self._leave_out_s = leave_out_s
        self.set_stations(stations, copies)
        self._waivers: deque[tuple[str, Future[Waiver]]] = deque()
        self._calendar = calendar or Calendar()
        self._messages: deque[tuple[str, Message]] = deque(maxlen=MAX_QUEUED)
        self._rounds: deque[Sightings | Decision] = deque()
        self._gateways, self._fitness = deque([0], maxlen=1), deque([True], maxlen=1)
        self._has_feed = deque([False], maxlen=1)
        self._unplayed = deque[int | None]([None], maxlen=1)
        """Of these four inputs, only the latest counts."""
        self.receipts = Receipts()
        """In place of `decide`, for a feed's verdicts."""
        self._notes, self._polls = WaitingNotes(store), Polls()
        self._lags_s = deque([0.0] * 3, maxlen=3)
        self._wrote_s: float | None = None
        self._retry_s = float("-inf")
        self._stuck: Write | None = None
        self._stand_in: DegradedLeader | None = None
        self._rescued: dict[Identity | bytes | None, list[Draft]] = {}
        """The queue of a file that was given up, by its identity or origin, for the next one of that log."""
        self._dating_s = float("inf")
        """Since when decisions have waited for sightings."""
        self._open = False
        self._may_rebuild = True
        """Unless that has failed for this file."""
        # Until the store is first open, these only remember what to tell the peers.
        self._replica = Replica(name, tuple(stations), State(), 0)
        self._trust = Trust(self._replica, None, Disks(), 0)
        self._queue = Queue((), End())
        self._sent: dict[str, tuple[Heartbeat, float]] = {}
        self._stall = Trouble(f"{store.path} can be written again")
        self._damage = Trouble(f"{store.path} has no known damage any more")
        self._blindness = Trouble(f"{store.path} can be read again")

    def receive(self, peer: str, message: Message) -> None:
        if peer in self._peers:
            self._messages.append((peer, message))

    def set_stations(self, stations: Sequence[str], copies: Sequence[str] = ()) -> None:
        """Those of its cluster file."""
        self._listed, self._copies = tuple(stations), tuple(copies)

    @property
    def _peers(self) -> list[str]:
        """A file takes no member away. One that the log has dropped learns that, if it is still heard."""
        heard = self._election.beats if self._open else ()
        names = *self._listed, *self._copies, *self._replica.members.stations, *heard
        return [name for name in dict.fromkeys(names) if name != self.status.name]

    def go_on_without(self, gone: str) -> Future[Waiver]:
        """An operator vouches for the disks of the two other stations. The future may raise UserError."""
        self._waivers.append(asked := (gone, Future[Waiver]()))
        return asked[1]

    def decide(self, decision: Decision) -> None:
        """Its `round` is its tick. It is dated here, unless it has a time."""
        self._rounds.append(decision)

    def sight(self, sightings: Sightings) -> None:
        """In real time, call this when a round has begun, and before it is decided."""
        self._rounds.append(sightings)

    def set_gateways(self, count: int, unplayed: int | None = None, has_feed: bool = False) -> None:
        """How many the station is connected to. Rounds from `unplayed` on are not saved before they play."""
        self._gateways.append(count)
        self._unplayed.append(unplayed)
        self._has_feed.append(has_feed)

    @property
    def has_gateways(self) -> bool:
        """For any thread."""
        return self._gateways[0] > 0

    def set_fit(self, fit: bool) -> None:
        """Whether the station's other parts could do their share of a leader's job."""
        self._fitness.append(fit)

    def submit(self, note_id: str, body: bytes, bar: str | None = None) -> Future[None]:
        """The future ends once this station has saved a note with this id. A cancelled one may still be.

        It raises Barred if the note with the id `bar` is saved first.
        """
        return self._notes.submit(note_id, body, bar)

    def is_proposed(self, note_id: str) -> bool:
        """For any thread."""
        records = proposal.records if (proposal := self._replica.state.proposal) else ()
        return any(isinstance(each, Note) and each.id == note_id for each in records)

    def most_saved(self) -> Future[int]:
        """No more rounds than this were saved anywhere before the call.

        The future ends once this station has all the notes of that time. Cancel it if it takes too long.
        """
        return self._polls.ask()

    def copy_of_queue(self) -> Queue:
        """For any thread, while a step waits for the disk."""
        return self._queue.copy()

    def unqueued(self) -> Sequence[Decision | Draft]:
        """The verdicts that await the next step: a mesh's, and then a feed's. For any thread."""
        return [*(each for each in self._rounds.copy() if isinstance(each, Decision)), *self.receipts.untaken]

    def pending(self, first: int, limit: int, queue: Queue | None = None) -> list[Decision]:
        """The first `limit` pending rounds from the forecast number `first` on. For any thread."""
        queue = queue or self._queue
        return foreseen(*queue.outlook, first, limit, self._calendar, partial(self._whole, queue))

    def pending_late(
        self, first: int, limit: int, queue: Queue | None = None
    ) -> list[tuple[int, Decision | None]]:
        """A page of the queue's late verdicts, each after so many rounds. For any thread."""
        queue = queue or self._queue
        page = queue.late[first : first + limit]
        found = {each.digest: Decision.decode(each.body) for each in self._whole(queue, [d for _, d in page])}
        return [(rounds, found.get(draft.digest)) for rounds, draft in page]

    def _whole(self, queue: Queue, drafts: list[Draft]) -> list[Draft]:
        with suppress(StoreError):
            return queue.whole(drafts, self.reader.queued)
        return queue.whole(drafts)

    def step(self, now_s: float, early: Callable[[str, Message], None] | None = None) -> Ready:
        """`now_s` is from a monotonic clock. Raises UserError if the store is not this cluster's.

        `early` sends at once. A peer then reads the next records to catch up with while the last are written.
        """
        if self._wrote_s is not None:
            self._lags_s.append(min(now_s - self._wrote_s, MAX_LAG_S))
            self._wrote_s = None
        self._notes.drop_ended()
        self._polls.begin()
        sends: _Sends = []
        try:
            if not self._open and now_s >= self._retry_s:
                self._start(now_s)
            sends = self._work(now_s, early) if self._open and not self._stuck else self._wait_for_disk(now_s)
        except StoreError as error:
            self._give_up(error, now_s)
        self.status = structs.replace(self.status, stale=self._may_serve_stale(now_s))
        return Ready(sends, self.status)

    def close(self) -> None:
        self._store.close()

    def _may_serve_stale(self, now_s: float) -> bool:
        """A backup may hold rounds that were given up, and of two logs that meet, either may be wrong."""
        if self.status.serving or not (self._open and self._trust.has_met(now_s)):
            return False
        return not (self._synced.state.lost or self._election.disputed)

    def _start(self, now_s: float) -> None:
        store = self._store
        identity, state = self._head()
        if store.unfinished():
            raise LastingError(f"{store.path.parent} {UNFINISHED}")
        disks = store.disks()
        # A log that has its revision 0, or may yet copy one, needs no folder to say what its site is.
        site = None if state.lost or disks.own or store.has_note(revision_id(0)) else self._site
        if identity and site not in (None, identity.site):
            raise LastingError(f"{store.path.parent} {ANOTHER_SITE}")
        self._synced, self._stuck, self._stand_in = Write(identity, state, disks=disks), None, None
        founders = identity.stations if identity else self._listed
        self._replica = replica = Replica(self.status.name, founders, state, self._new_start())
        # A backup, or one that has joined this log, may end before any of the present stations joined.
        stations, may_be_behind = replica.members.stations, state.lost or replica.name in disks.claims
        if not may_be_behind and {*stations}.isdisjoint((replica.name, *self._listed, *self._copies)):
            raise LastingError(f"{store.path.parent} holds {ANOTHER_CLUSTER} {', '.join(stations)}")
        self._trust = Trust(replica, identity, disks, now_s)
        self._refuse_if_replaced()
        self._election = Election(replica, now_s, self._polls.renew)
        self._election.disputed = disks.rejected
        self._seating = Seating(replica, self._election, self._leave_out_s, now_s)
        self._repair = Repair(store, replica, self._election, now_s)
        self._ledger = Ledger(store, self._repair.transfer, state.saved.rounds, self._is_withdrawn)
        self._queue = Queue(store.queued(), self._ledger.end)
        with self._repair.transfer.noting_faults():
            self._rescued.setdefault(identity, []).extend(store.kept_apart())
        self._notes.forget_heard()
        self._open = True

    def _head(self) -> tuple[Identity | None, State]:
        try:
            return self._store.open()
        except BrokenStoreError:
            raise
        except StoreError:
            with suppress(StoreError):
                return self._store.peek()
            raise

    def _refuse_if_replaced(self) -> None:
        disks = self._trust.disks
        if disks.outdates(self.status.name, disks, self._synced.state.lost):
            raise LastingError(f"{self._store.path.parent} {_REPLACED}")

    def _give_up(self, error: StoreError, now_s: float) -> None:
        reason = f"its store cannot be used: {error}"
        self.status = ReplicaStatus(self.status.name, self.status.identity, reason=reason, stalled=True)
        if isinstance(error, BrokenStoreError) and (self._queue.abridged or not self._open):
            with suppress(StoreError):
                source, drafts = self._store.rescue()
                source = self._trust.identity if self._open else source
                self._rescued.setdefault(source, []).extend(drafts if source else ())
        if self._open:
            held = self._queue.whole([*self._queue.drafts.values()])
            self._rescued.setdefault(self._trust.identity, []).extend(held)
        self._open, self._retry_s = False, now_s + RETRY_S
        self._synced, self._stuck, self._stand_in = Write(None, State(lost=True)), None, None
        try:
            if isinstance(error, BrokenStoreError):
                self._damage.report(f"{self._store.path}: {error}", _REPLACING)
                self._replace_file(error)
            elif isinstance(error, DisplacedStoreError):
                self._damage.report(f"{self._store.path.parent}: {error}", _REOPENING)
                self._store.close()
            else:
                self._stall.report(failed_write(self._store.path, error), _STALLING)
                self._synced = Write(*self._store.peek())
        except StoreError as further:
            self._stall.report(failed_write(self._store.path, further), _STALLING)

    def _replace_file(self, error: BrokenStoreError) -> None:
        self._may_rebuild = False
        if isinstance(error, _NeededStoreError):
            self._retry_s = float("-inf")  # The request is still queued.
        if not isinstance(error, _CopiedStoreError) and (missing := self._store.rebuild()) is not None:
            self._complaints.extend(missing)
        elif isinstance(error, _NeededStoreError):
            return
        else:
            self._store.set_aside()
        self._may_rebuild = True

    def _work(self, now_s: float, early: Callable[[str, Message], None] | None) -> _Sends:
        replica, election, trust, repair = self._replica, self._election, self._trust, self._repair
        sends: _Sends = []
        repair.transfer.is_copy = is_copy = self._is_copy
        for _ in range(len(self._messages)):
            peer, message = self._messages.popleft()
            if (reply := self._take(peer, message, now_s)) is not None:
                sends.append((peer, reply))
            is_needed = isinstance(message, Fetch | RepairRequest) and not election.voters
            if is_needed and repair.transfer.broken and self._may_rebuild:
                self._messages.appendleft((peer, message))  # Or sound records would be given up as damaged.
                raise _NeededStoreError(repair.transfer.broken)
        if early and replica.unstored:
            for peer, request in repair.transfer.requests(replica.state.saved, election.sources, now_s):
                early(peer, request)
        self._notes.follow(readable=self.status.notes == self._synced.state.saved.notes)
        self._notes.saved(replica.unstored)
        self._ledger.take(replica.unstored)
        self._take_rounds(now_s)
        for draft in (each for offer in election.stranded.values() for each in offer.drafts):
            if not self._ledger.settles(draft):
                self._queue.add(draft)
        if self._stand_in and not self.status.duty:
            election.freed_s = now_s

        election.gateways, election.has_feed = self._gateways[0], self._has_feed[0]
        is_hindrance = self._is_slow() or self._seating.is_in_the_way(self._listed)
        election.fit = self._fitness[0] and repair.transfer.broken is None and not is_hindrance
        election.frontier, election.placing = self._queue.frontier.rounds, self._ledger.end.placing
        self._take_waivers()
        election.tick(now_s)
        self._seating.tick(now_s)
        trust.disks = structs.replace(trust.disks, rejected=election.disputed and election.outdated)
        if replica.can_propose and (change := self._seating.change(self._listed, trust.disks.upgraded)):
            replica.change_members(change)
        if replica.can_propose:
            self._propose()

        head = trust.identity, replica.state, replica.drain()
        if not self._write(Write(*head, disks=trust.disks, originals=repair.drain()), now_s):
            return []
        self._refuse_if_replaced()
        self._stand_in = None
        repair.mend(self._synced)
        self._look_for_damage(now_s)
        fault = repair.transfer.fault
        own = structs.replace(self._own_status(), damage=fault and f"its log has a fault: {fault}")
        unlisted = {peer: _UNLISTED for peer in replica.witnesses.difference(self._listed, election.beats)}
        self.status = standing(own, replica, election, trust.strangers | unlisted, is_copy)
        self._notes.follow(readable=True)
        self._polls.settle(replica, election.voters)
        self._stall.end()
        return [*self._beats(self._beat, now_s), *sends, *repair.requests(now_s)]

    def _take_waivers(self) -> None:
        while self._waivers:
            gone, given = self._waivers.popleft()
            if given.set_running_or_notify_cancel():
                try:
                    self._replica.waive(waiver := self._seating.waiver(gone))
                    given.set_result(waiver)
                except UserError as refusal:
                    given.set_exception(refusal)

    @property
    def _lag_s(self) -> float:
        return round(median(self._lags_s) * 4) / 4

    def _is_slow(self) -> bool:
        """Whether its disk is much slower than that of a station which would otherwise lead as well."""
        election = self._election
        able = (beat for beat in election.voters.values() if beat.fit and beat.reach >= election.reach)
        return any(self._lag_s >= SLOW_S + 2 * beat.lag_s for beat in able)

    def _propose(self) -> None:
        """Verdicts wait until every station present has made its offer."""
        queue, election = self._queue, self._election
        theirs = (each.offer or Offer((), each.queued) for each in election.present.values())
        offers = [queue.offer(0, self._store.queued), *theirs]
        patience, unplayed = election.patience, self._unplayed[0]
        verdicts = propose(self._ledger, offers, queue.forecast, patience, self._calendar, unplayed)
        self._replica.propose(self._replica.state.saved.chained(self._notes.around(bounded(verdicts))))

    def _take_rounds(self, now_s: float) -> None:
        queue, calendar, identity = self._queue, self._calendar, self._trust.identity
        calendar.follow(self._ledger.last, 1000 * identity.start_s if identity else 0)
        if self._rescued and identity:
            for source in identity, LogHead.origin(identity).round_digest, None:
                for draft in self._rescued.pop(source, ()):
                    if not self._ledger.settles(draft):
                        queue.add(draft)
        for _ in range(len(self._rounds)):
            if isinstance(item := self._rounds[0], Sightings):
                calendar.take(self.status.name, item)
            elif self._awaits_sighting(item, now_s):
                break
            else:
                time_ms, movable = calendar.label(item)
                draft = draft_of(structs.replace(item, time_ms=time_ms))
                queue.add(structs.replace(draft, movable=movable))
            self._rounds.popleft()
        else:
            self._dating_s = float("inf")
        self.receipts.take(queue.add)
        queue.settle(self._ledger.end, self._ledger.settles)
        self.receipts.settle(queue.drafts, self._ledger.settles)

    def _is_withdrawn(self, draft: Draft) -> bool:
        """Its feed sends it again behind the lost rounds, which would all be refused if it went first.

        Only a station that a leader has met knows the last loss. A backup has forgotten some earlier ones.
        """
        if draft.last_loss in (None, self._trust.disks.last_loss) or self._replica.state.lost:
            return False
        return self._replica.role is Role.LEADER or bool(self._election.pair)

    def _awaits_sighting(self, decision: Decision, now_s: float) -> bool:
        """A wired round is decided within milliseconds, before a third clock can settle a dispute."""
        witnesses = (beat.sighting for beat in self._election.linked.values())
        if not self._calendar.awaits(decision.name, witnesses):
            return False
        self._dating_s = min(self._dating_s, now_s)
        return now_s - self._dating_s < SILENCE_S

    def _take(self, peer: str, message: Message, now_s: float) -> Message | None:
        replica, repair, identity = self._replica, self._repair, self._trust.identity
        if isinstance(message, Heartbeat):
            self._hear(peer, message, now_s)
        elif identity is None:
            pass
        elif isinstance(message, Fetch):
            return Chunk(
                identity.log, message.after, repair.transfer.chunk(message.after, message.most_bytes)
            )
        elif isinstance(message, RepairRequest):
            return repair.transfer.patch(identity.log, message)
        elif message.log != identity.log:
            pass
        elif isinstance(message, RepairReply):
            repair.take_patch(message.records)
        elif message.records and message.after == replica.state.saved:
            if mend := repair.lacking_placeholders(peer):
                return mend
            replica.learn(message.records)
            if message.after == replica.state.saved and peer in self._election.beats:
                self._trust.forked.add((peer, self._election.beats[peer].report.start))
        return None

    def _hear(self, peer: str, beat: Heartbeat, now_s: float) -> None:
        replica, election, trust = self._replica, self._election, self._trust
        if trust.identity is None:
            replica.founders = self._listed  # Its file may have been edited since the start.
        if not trust.admits(peer, beat, self._repair.transfer, now_s):
            election.disputed |= beat.identity is not None
            election.beats.pop(peer, None)
            replica.answers.pop(peer, None)
            if beat.identity and peer in self._listed and self._is_disowned:
                replica.forfeit()
            return
        self._repair.gaps_of[peer] = beat.gaps
        if beat.report.role is not Role.RECOVERING and trust.disks.outbids(peer, beat.disks):
            return
        election.hear(peer, beat, now_s)
        answers = beat.disks.confirms(self.status.name, trust.disks)
        if beat.stalled and len(replica.unanswered) > 1 and not replica.answers.keys() & replica.witnesses:
            answers = False  # It may forget the claim, so a station that has stored it must answer first.
        if beat.waiver and beat.waiver.gone not in election.beats:
            replica.waive(beat.waiver)
        replica.receive(peer, beat.report if answers else structs.replace(beat.report, echo=None))
        if beat.sighting and peer in election.peers:
            self._calendar.sight(peer, beat.sighting)
        for note_id, body in beat.notes:
            self._notes.add(note_id, body, beat.bars.get(note_id))

    @property
    def _is_copy(self) -> bool:
        """A member stays one until the log drops it, whatever the file says."""
        return self._replica.name in self._copies and self._replica.name not in self._replica.members.seats

    @property
    def _is_disowned(self) -> bool:
        """A copy that believes no station. It needs no vote, so nothing else would stop its serving."""
        return self._is_copy and self._election.beats.keys().isdisjoint(self._listed)

    def _write(self, write: Write, now_s: float) -> bool:
        write = self._queue.with_changes(write)
        head = Write(write.identity, write.state, disks=write.disks)
        try:
            if head == self._synced and not (write.records or write.drafts or write.settled):
                self._store.check_in_place()
                self._stuck = None
                return True
            self._store.write(write)
        except (BrokenStoreError, DisplacedStoreError):
            raise
        except StoreError as error:
            self._stall.report(failed_write(self._store.path, error), _STALLING)
            self._stuck, self._retry_s = write, now_s + RETRY_S
            if self._stand_in is None:
                self._stand_in = DegradedLeader(self.status.name, self._replica.members, now_s)
                own = self._own_status()
                # No reader can find what the failed write held.
                was = self.status if write.records else own
                kept = {field: getattr(was, field) for field in ("revision", "late", "fed", "last_fed")}
                own = structs.replace(own, pending=0, pending_fed=0, stalled=True, **kept)
                self.status = structs.replace(own, reason=f"it cannot write to its store: {error}")
            return False
        self._synced, self._stuck, self._wrote_s = head, None, now_s
        self._queue.stored()
        self._ledger.stored()
        return True

    def _wait_for_disk(self, now_s: float) -> _Sends:
        if self._stuck and now_s >= self._retry_s and self._write(self._stuck, now_s):
            return []
        trust, stand_in, sends = self._trust, self._stand_in, []
        for _ in range(len(self._messages)):
            peer, message = self._messages.popleft()
            if isinstance(message, Heartbeat):
                self._replica.echoes[peer] = message.report.stamp
                if message.identity == self._synced.identity and not trust.other_past(peer, message):
                    trust.disks = trust.disks.merged(message.disks)
                if stand_in and not trust.strangeness(peer, message):
                    stand_in.hear(peer, message, now_s)
                elif stand_in:
                    self._election.disputed |= message.identity is not None
            elif self._open and isinstance(message, Fetch | RepairRequest):
                reply = self._take(peer, message, now_s)
                sends += [(peer, reply)] if reply else []
        if stand_in:
            self._take_rounds(now_s)
            queue = self._queue
            duty = stand_in.duty(self._gateways[0], queue.frontier.rounds, now_s)
            duty = None if trust.disks.rejected else duty
            # Only the conductor tells of pending rounds, or each station would send the same alarms.
            pending, fed = (len(queue.drafts), queue.fed) if duty else (0, 0)
            names = names_of(queue.names, stand_in.beats(now_s).values())
            self.status = structs.replace(
                self.status, duty=duty, pending=pending, pending_fed=fed, names=names
            )
        return self._beats(lambda peer: self._stalled_beat(peer, now_s), now_s) + sends

    def _look_for_damage(self, now_s: float) -> None:
        self._repair.inspect({self._complaints.popleft() for _ in range(len(self._complaints))}, now_s)
        transfer, path = self._repair.transfer, self._store.path
        if transfer.broken:
            self._damage.report(f"{path}: {transfer.broken}", _REPLACING)
        elif transfer.damaged:
            self._damage.report(f"{path}: {transfer.fault}", "asking the other stations for a sound copy")
        else:
            self._damage.end()
        if transfer.unreadable:
            self._blindness.report(f"cannot read {path}: {transfer.unreadable}", "trying again")
        else:
            self._blindness.end()
        if self._repair.may_set_aside(now_s) and not self._queue.forecast:
            raise _CopiedStoreError(transfer.broken)

    def _beat(self, peer: str) -> Heartbeat:
        election, theirs = self._election, self._election.beats.get(peer)
        seats = self._replica.members.seats
        is_taken = self._is_copied if peer in election.stranded else self._ledger.settles
        beat = Heartbeat(
            self._trust.identity,
            self._replica.report(peer),
            led=election.leader is not None,
            pair=tuple(seats.index(name) for name in election.pair if name in seats),
            reach=election.reach,
            has_feed=election.has_feed,
            lag_s=self._lag_s,
            notes=() if peer in self._copies else self._notes.first,
            bars=self._notes.bars,
            fit=election.fit,
            sound=self._repair.transfer.fault is None,
            sighting=self._calendar.own,
            poll=self._polls.number,
            third=election.third(peer),
            disks=self._trust.disks,
            gaps=self._repair.gaps,
            wanted=theirs.offer.first_wanted(is_taken) if theirs and theirs.offer else 0,
            listed=self._listed,
            waiver=self._replica.waiver if self._replica.gone else None,
        )
        return self._with_queue(beat, theirs, election.beats)

    def _is_copied(self, draft: Draft) -> bool:
        return draft.digest in self._queue.drafts or self._ledger.settles(draft)

    def _stalled_beat(self, peer: str, now_s: float) -> Heartbeat:
        replica, synced = self._replica, self._synced
        report = ReplicaReport(synced.state, Role.RECOVERING, replica.start, replica.echoes.get(peer))
        beat = Heartbeat(
            synced.identity,
            report,
            hears=True,
            reach=-1,
            stalled=True,
            disks=self._trust.disks,
            listed=self._listed,
        )
        if self._stand_in is None:
            return beat
        beats = self._stand_in.beats(now_s)
        return self._with_queue(structs.replace(beat, reach=self._gateways[0]), beats.get(peer), beats)

    def _with_queue(
        self, beat: Heartbeat, theirs: Heartbeat | None, beats: dict[str, Heartbeat]
    ) -> Heartbeat:
        """It makes an offer to the leader or, with no link to that, to a station that has one.

        While there is none, a station that cannot write makes it to those that can.
        """
        queue = self._queue
        beat = structs.replace(beat, frontier=queue.frontier.rounds, placing=queue.end.placing)
        beat = structs.replace(beat, queued=len(queue.drafts), names=queue.names)
        if theirs is None:
            return structs.replace(beat, hears=False)
        has_leader = any(each.hears and each.leads for each in beats.values())
        is_helper = theirs.led or (beat.stalled and not theirs.stalled)
        if not beat.leads and (theirs.leads or (is_helper and not has_leader)):
            # Positions count within one start.
            is_current = theirs.poll_echo is not None and theirs.poll_echo[0] == self._replica.start
            beat = structs.replace(
                beat, offer=queue.offer(theirs.wanted if is_current else 0, self._store.queued)
            )
        return structs.replace(beat, hears=True, poll_echo=(theirs.report.start, theirs.poll))

    def _beats(self, make: Callable[[str], Heartbeat], now_s: float) -> _Sends:
        """News goes at once, and is repeated in case it was lost. A copy gets no burst of it."""
        sends: _Sends = []
        for peer in self._peers:
            last, sent_s = self._sent.get(peer, (None, float("-inf")))
            if peer in self._copies and now_s - sent_s < BEAT_S:
                continue
            beat_s = BEAT_S if {peer, self.status.name}.isdisjoint(self._copies) else COPY_BEAT_S
            if (beat := make(peer)) != last or now_s - sent_s >= beat_s:
                self._sent[peer] = beat, now_s
                sends.append((peer, beat))
        return sends

    def _own_status(self) -> ReplicaStatus:
        """All that does not depend on its peers."""
        state, disks, ledger, queue = self._synced.state, self._trust.disks, self._ledger, self._queue
        return ReplicaStatus(
            self.status.name,
            self._synced.identity,
            state.term,
            rounds=state.saved.rounds,
            notes=state.saved.notes,
            late=ledger.late,
            fed=ledger.fed,
            last_fed=ledger.last_fed,
            pending_fed=queue.fed,
            revision=revision_of(ledger.end.body),
            last_name=ledger.end.name if ledger.end.rounds else None,
            last=ledger.last,
            true_time=self._calendar.true_time,
            pending=len(queue.drafts),
            names=queue.names,
            recounts=queue.recounts,
            lost=state.lost,
            last_loss=disks.last_loss,
            earlier_losses=disks.earlier_losses,
            members=self._replica.members if self._synced.identity else None,
        )
