"""One station's whole part in the pair: a `Replica`, its `Store`, and everything that feeds them.

Inputs only queue, and may come from any thread. `step` takes them in, syncs what has changed, and
only then returns the messages to send and updates `status`. It reads no clock and opens no socket.

If a write fails the station *stalls*: it keeps that write, tries it again, and meanwhile acts as if paused,
except that it tells its peers why, answers those that recover with its last synced state, offers its pending
rounds, and may stand in as conductor. A store that can only be read at a start stalls it in the same way. One
whose files were changed under it is opened again, and one whose structure is damaged is set aside first.
Each of these is just another start.
"""

import logging
import secrets
import sys
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import Future, InvalidStateError
from contextlib import suppress
from itertools import islice
from statistics import median
from typing import Final

from msgspec import structs

from oddspan.errors import LastingError, UserError
from oddspan.log.calendar import Calendar, Sighting
from oddspan.log.decision import Decision, refused
from oddspan.log.disks import Disks
from oddspan.log.election import BEAT_S, SILENCE_S, Election
from oddspan.log.intake import NOTES_IN_A_BEAT, Intake, draft_of
from oddspan.log.late import late_body, late_id, verdict_digest
from oddspan.log.messages import Beat, Chunk, Draft, Fetch, Mend, Message, Offer, Patch, Standing
from oddspan.log.originals import Originals, Placeholders
from oddspan.log.poll import Polls
from oddspan.log.record import MAX_NOTE_BYTES, Gap, Identity, LogRecord, Tip
from oddspan.log.replica import Replica, ReplicaReport, Role, State
from oddspan.log.revisions import revision_id
from oddspan.log.standin import StandIn
from oddspan.log.status import Status, hindrance
from oddspan.log.store import (
    UNFINISHED,
    BrokenStoreError,
    DisplacedStoreError,
    Span,
    Store,
    StoreError,
    Write,
)
from oddspan.log.transfer import Transfer
from oddspan.log.trouble import Trouble, failed_write

log = logging.getLogger(__name__)

TICK_S: Final = 0.05
"""Call `step` at least this often, and soon after any input."""
RETRY_S: Final = 0.5
MAX_QUEUED: Final = 1024
MAX_LAG_S: Final = 10.0
_MEETING_S: Final = 3.0
"""Every station that is running has been heard this long after a start."""
NOBODY_DECIDED: Final = "no station that could be reached had decided this round"
_STALLING: Final = "this station takes no part, and keeps trying"
_REPLACING: Final = "it will be set aside, and the log copied from the other stations"
_REOPENING: Final = "this station starts again from what is in its folder"
_REPLACED: Final = (
    "is from before `oddspan replace-station` gave this station another disk, and may hold other rounds."
    " Leave this station stopped. If it is to take the place of its replacement, give it an empty folder"
)


def _refusal(number: int, revision: int) -> bytes:
    """It lists no sensors or channels, as the station's folder need not be the log's site."""
    return structs.replace(refused(number, NOBODY_DECIDED), revision=revision).encode()


def _late_note(body: bytes) -> tuple[str, bytes]:
    return late_id(verdict_digest(Decision.decode(body))), late_body(body)


class ReplicaNode:
    """`site` is the fingerprint of the station's folder, which counts only for a log without revision 0."""

    def __init__(
        self,
        store: Store,
        name: str,
        stations: Sequence[str],
        *,
        site: str,
        calendar: Calendar | None = None,
        new_start: Callable[[], int] = lambda: secrets.randbits(62),
    ) -> None:
        self.status = Status(name, reason="opening its store")
        self._complaints: deque[Span] = deque(maxlen=MAX_QUEUED)
        self.reader = store.reader(self._complaints.append)
        """For any thread. It raises StoreError in place of damaged data, which then gets repaired."""
        self.gateways = 0
        """Set this to the number of gateways that the station is connected to."""
        self.sighted: tuple[Sighting, ...] | None = None
        """In real time, set this to when the last round began: by its own, a host's and a steady clock."""
        self.reported: Sighting | None = None
        """Set this to the last saved round as told by a gateway whose clock is behind the pending rounds."""
        self.finished = 0
        """Before that, set this to the last round that a leader has finished with that gateway."""
        self._considered: Sighting | None = None
        self.heeded: int | None = None
        """Set this to `status.recounts` once all that is decided and sighted takes account of that."""
        self.fit = True
        """Clear this while another part of the station cannot do its share of a leader's job."""
        self._store = store
        self._names = tuple(stations)
        self._index = self._names.index(name)
        self._site = site
        self._calendar = calendar or Calendar()
        self._new_start = new_start
        self._messages: deque[tuple[int, Message]] = deque(maxlen=MAX_QUEUED)
        self._decisions: deque[tuple[Decision, int | None]] = deque()
        self._submitted: deque[tuple[str, bytes, Future[None]]] = deque()
        self._polls = Polls()
        self._lags_s = deque([0.0] * 3, maxlen=3)
        self._wrote_s: float | None = None
        self._retry_s = float("-inf")
        self._stuck: Write | None = None
        self._stand_in: StandIn | None = None
        self._held: Sequence[Draft] = ()
        """The drafts that its disk has not taken."""
        self._salvaged: dict[Identity | bytes, list[Draft]] = {}
        """The pending rounds of a file that was set aside, until it is known which log the next one holds.

        By that file's identity or, if that was lost, by its origin.
        """
        self._recounts = self._given_up = 0
        self._dating_s = float("inf")
        """Since when decisions have waited for sightings."""
        self._open = False
        self._identity: Identity | None = None
        self._disks = Disks()
        self._replica = Replica(self._index, len(self._names), State(), 0)
        """Until the store is first open, it only remembers what to echo."""
        self._sent: dict[int, tuple[Beat, float]] = {}
        self._stall = Trouble(f"{store.path} can be written again")
        self._damage = Trouble(f"{store.path} has no known damage any more")
        self._blindness = Trouble(f"{store.path} can be read again")

    def receive(self, peer: str, message: Message) -> None:
        self._messages.append((self._names.index(peer), message))

    def decide(self, decision: Decision) -> None:
        self._decisions.append((decision, self.heeded))

    def submit(self, note_id: str, body: bytes) -> Future[None]:
        """The future ends once this station has saved a note with this id. A cancelled one may still be."""
        if len(body) > MAX_NOTE_BYTES:
            raise UserError(f"a note may have {MAX_NOTE_BYTES:,} bytes, not {len(body):,}")
        saved: Future[None] = Future()
        self._submitted.append((note_id, body, saved))
        return saved

    def drafts(self, first: int, limit: int) -> list[Draft]:
        """The first `limit` pending rounds from `first` on, stored or not. For any thread."""
        held = [draft for draft in self._held if draft.round >= first]
        drafts = {draft.round: draft for draft in (*self.reader.drafts(first, limit), *held)}
        return [drafts[number] for number in sorted(drafts)[:limit]]

    def most_saved(self) -> Future[int]:
        """No more rounds than this were saved anywhere before the call.

        The future ends once this station has all the notes of that time. Cancel it if it takes too long.
        """
        return self._polls.ask()

    def step(self, now_s: float) -> list[tuple[str, Message]]:
        """`now_s` is from a monotonic clock. Raises UserError if the store is not this cluster's."""
        if self._wrote_s is not None:
            self._lags_s.append(min(now_s - self._wrote_s, MAX_LAG_S))
            self._wrote_s = None
        while self._submitted and self._submitted[0][2].done():
            self._submitted.popleft()
        self._polls.begin()
        try:
            if not self._open and now_s >= self._retry_s:
                self._start(now_s)
            sends = self._work(now_s) if self._open and not self._stuck else self._wait_for_disk(now_s)
        except StoreError as error:
            self._give_up(error, now_s)
            return []
        return [(self._names[peer], message) for peer, message in sends]

    def close(self) -> None:
        self._store.close()

    def _start(self, now_s: float) -> None:
        identity, state = self._head()
        if self._store.unfinished():
            raise LastingError(f"{self._store.path.parent} {UNFINISHED}")
        self._disks = disks = self._store.disks()
        # A log that has its revision 0, or may yet copy one, needs no folder to say what its site is.
        site = None if state.lost or disks.own or self._store.has_note(revision_id(0)) else self._site
        if identity and (fault := identity.mismatch(site, self._names)):
            raise LastingError(f"{self._store.path.parent} {fault}")
        if identity not in (None, self._identity):
            self._held = ()
        self._identity = identity
        self._synced = Write(identity, state, disks=disks)
        self._refuse_if_replaced()
        self._stuck, self._stand_in = None, None
        self._replica = Replica(self._index, len(self._names), state, self._new_start())
        self._election = Election(self._replica, now_s, self._polls.renew)
        self._election.disputed = disks.rejected
        self._intake = Intake(self._store, _refusal, self._calendar)
        self._transfer = Transfer(self._store)
        self._late = deque(map(_late_note, () if self._transfer.broken else self._store.kept_apart()))
        self._originals, self._gaps = Originals(self._transfer), self._store.gaps()
        self._placeholders = Placeholders(self._transfer)
        self._replacing: list[LogRecord] = []
        """Placeholders for its last records, which go into the write that changes its tip."""
        self._calendar.saved = None
        self._intake.saved(self._last_round(state.saved.rounds))
        for draft in self._held:
            self._add_draft(draft)
        self._calendar.set_back_from = Sighting.of(self._intake.pending_end - 1, self._intake.pending_even_ms)
        self._strangers: dict[int, str] = {}
        self._forked: set[tuple[int, int]] = set()
        self._mended: list[LogRecord] = []
        self._regained: list[LogRecord] = []
        self._gaps_of: dict[int, tuple[Gap, ...]] = {}
        self._logs: dict[int, Identity | None] = {}
        self._backed_s = self._started_s = now_s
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
        if self._disks.outdates(self.status.name, self._disks, self._synced.state.lost):
            raise LastingError(f"{self._store.path.parent} {_REPLACED}")

    def _last_round(self, rounds: int) -> list[LogRecord]:
        """The last saved round or, if that is damaged, a sound one not far before."""
        for power in range(rounds.bit_length()):
            for entry in self._transfer.check(Span("round", rounds - 2**power, 1)):
                return [entry]
        return []

    def _give_up(self, error: StoreError, now_s: float) -> None:
        reason = f"its store cannot be used: {error}"
        self.status = Status(self.status.name, self.status.identity, reason=reason, stalled=True)
        if isinstance(error, BrokenStoreError):
            self._salvage()
        if self._open:
            self._held = self._intake.keep()
        self._open, self._retry_s = False, now_s + RETRY_S
        self._synced, self._stuck, self._stand_in = Write(None, State(lost=True)), None, None
        try:
            if isinstance(error, BrokenStoreError):
                self._damage.report(f"{self._store.path}: {error}", _REPLACING)
                self._store.set_aside()
            elif isinstance(error, DisplacedStoreError):
                self._damage.report(f"{self._store.path.parent}: {error}", _REOPENING)
                self._store.close()
            else:
                self._stall.report(failed_write(self._store.path, error), _STALLING)
                self._synced = Write(*self._store.peek())
        except StoreError as further:
            self._stall.report(failed_write(self._store.path, further), _STALLING)

    def _salvage(self) -> None:
        identity = None
        with suppress(StoreError):
            identity, state = (self._identity, self._synced.state) if self._open else self._store.head()
            if identity:
                drafts = list(self._store.drafts(state.saved.rounds, sys.maxsize))
                self._salvaged.setdefault(identity, []).extend(drafts)
            return
        with suppress(StoreError):
            origin, drafts = self._store.remains()
            own = identity and origin in (None, Tip.origin(identity).round_digest)
            if source := identity if own else origin:
                self._salvaged.setdefault(source, []).extend(drafts)

    def _work(self, now_s: float) -> list[tuple[int, Message]]:
        replica, election, intake = self._replica, self._election, self._intake
        sends: list[tuple[int, Message]] = []
        for _ in range(len(self._messages)):
            peer, message = self._messages.popleft()
            if (reply := self._take(peer, message, now_s)) is not None:
                sends.append((peer, reply))
        self._follow_notes()
        while self._late and self._store.has_note(self._late[0][0]):
            self._late.popleft()
        for note in islice(self._late, NOTES_IN_A_BEAT):
            intake.add_note(*note)
        if self._salvaged and self._identity:
            for source in self._identity, Tip.origin(self._identity).round_digest:
                for draft in self._salvaged.pop(source, ()):
                    self._add_draft(draft)
        self._take_decisions(now_s)
        last = intake.pending_end - 1
        given_up, reported = intake.saved(replica.unstored), self.reported
        if reported and reported != self._considered and reported.round >= replica.state.saved.rounds:
            given_up |= intake.overtaken(reported, self.finished)
        self._considered = reported
        if given_up:
            self._recounts, self._given_up = self._recounts + 1, last
            self._calendar.forget()

        election.gateways = self.gateways
        election.fit = self.fit and self._transfer.broken is None
        election.frontier = max(replica.state.saved.rounds, intake.pending_end)
        election.tick(now_s)
        self._disks = structs.replace(self._disks, rejected=election.disputed and election.outdated)
        if replica.can_propose:
            replica.propose(
                intake.choose(
                    replica.state.saved, election.present.values(), election.patience, self._start_ms
                )
            )

        replacing, self._replacing = self._replacing, []
        write = Write(self._identity, replica.state, replica.drain(), disks=self._disks, originals=replacing)
        if not self._write(write, now_s):
            return []
        self._refuse_if_replaced()
        self._stand_in, self._held = None, ()
        self._mend()
        self._gaps = self._store.gaps()
        self._look_for_damage(now_s)
        self._publish()
        self._follow_notes()
        self._polls.settle(replica, election.voters.values())
        self._stall.end()
        sends += self._transfer.requests(replica.state.saved, election.beats, now_s)
        sends += self._originals.requests(self._gaps, election.linked, now_s)
        return self._beats(self._beat, now_s) + sends

    @property
    def _start_ms(self) -> int:
        return 1000 * self._identity.start_s if self._identity else 0

    def _is_current(self, heeded: int | None) -> bool:
        return heeded in (None, self._recounts)

    @property
    def _sightings(self) -> tuple[Sighting, ...]:
        return (self._is_current(self.heeded) and self.sighted) or ()

    def _take_decisions(self, now_s: float) -> None:
        # Counted first, as a round's sighting is set before its decision.
        decided = len(self._decisions)
        sightings = self._sightings
        for witness, sighting in zip((self.status.name, "a host"), sightings, strict=False):
            self._calendar.sight(witness, sighting)
        for steady in sightings[2:]:
            self._calendar.keep_step(steady)
        for _ in range(decided):
            decision, heeded = self._decisions[0]
            if not self._is_current(heeded):
                self._intake.add_late(draft_of(self._decisions.popleft()[0]))
                continue
            if self._awaits_sighting(decision.round):
                self._dating_s = min(self._dating_s, now_s)
                if now_s - self._dating_s < SILENCE_S:
                    return
            heard = decision.status != "refused" or decision.withheld is not None
            time_ms = self._calendar.date(decision.round, self._start_ms, decision.revision, heard)
            even_ms = self._calendar.even_ms(decision.round)
            self._add_draft(draft_of(structs.replace(decision, time_ms=time_ms), even_ms))
            self._decisions.popleft()
        self._dating_s = float("inf")

    def _awaits_sighting(self, number: int) -> bool:
        """A wired round is decided within milliseconds, before a third clock can settle a dispute."""
        return self._calendar.disputed(number) and any(
            beat.sighting is None or beat.sighting.round < number for beat in self._election.linked.values()
        )

    def _add_draft(self, draft: Draft) -> None:
        if draft.round >= self._synced.state.saved.rounds:
            self._intake.add_draft(draft)
        elif draft.merit > (0, 0):
            self._intake.add_belated(draft, self._transfer.check(Span("round", draft.round, 1)))

    def _take(self, peer: int, message: Message, now_s: float) -> Message | None:
        if isinstance(message, Beat):
            self._hear(peer, message, now_s)
        elif self._identity is None:
            pass
        elif isinstance(message, Fetch):
            return Chunk(self._identity.log, message.after, self._transfer.chunk(message.after))
        elif isinstance(message, Mend):
            return Patch(self._identity.log, self._transfer.patch(message))
        elif message.log != self._identity.log:
            pass
        elif isinstance(message, Patch):
            self._mended += (
                record for record in message.records if record.intact and self._transfer.wants_patches
            )
            self._regained += self._originals.take(message.records)
            self._take_placeholders(message.records)
        elif message.records and message.after == self._replica.state.saved:
            # First, or the rounds would run on past the place of a note that does not fit yet.
            theirs = self._gaps_of.get(peer, ()) if self._replica.role is Role.RECOVERING else ()
            if mend := self._placeholders.request(message.after, theirs):
                return mend
            self._replica.learn(message.records)
            if message.after == self._replica.state.saved and peer in self._election.beats:
                self._forked.add((peer, self._election.beats[peer].report.start))
        return None

    def _take_placeholders(self, records: tuple[LogRecord, ...]) -> None:
        state = self._replica.state
        if self._replica.role is Role.RECOVERING and (run := self._placeholders.take(state.saved, records)):
            self._replacing += run
            self._replica.state = structs.replace(state, saved=state.saved.after(run), proposal=None)

    def _hear(self, peer: int, beat: Beat, now_s: float) -> None:
        replica = self._replica
        if self._identity is None:
            self._choose_log(peer, beat, now_s)
        if beat.identity and beat.identity == self._identity and not self._other_past(peer, beat):
            self._compare_disks(beat.disks)
        if fault := self._strangeness(peer, beat):
            self._strangers[peer] = fault
            self._election.disputed |= beat.identity is not None
            self._election.beats.pop(peer, None)
            replica.answers.pop(peer, None)
            return
        self._strangers.pop(peer, None)
        self._gaps_of[peer] = beat.gaps
        if beat.report.role is not Role.RECOVERING and self._disks.outbids(self._names[peer], beat.disks):
            return
        self._election.hear(peer, self._vetted(beat), now_s)
        answers = beat.disks.confirms(self.status.name, self._disks)
        if beat.stalled and len(replica.peers) > 1 and not replica.answers:
            answers = False  # It may forget the claim, so a station that has stored it must answer first.
        replica.receive(peer, beat.report if answers else structs.replace(beat.report, echo=None))
        if beat.sighting:
            self._calendar.sight(self._names[peer], beat.sighting)
        for note_id, body in beat.notes:
            self._intake.add_note(note_id, body)

    def _vetted(self, beat: Beat) -> Beat:
        """A backup that is ahead of a voter may hold other rounds, so it counts only once copied."""
        saved, theirs = self._replica.state.saved.rounds, beat.report.state
        if theirs.lost and theirs.saved.rounds > saved and self._replica.role is not Role.RECOVERING:
            return structs.replace(beat, frontier=saved)
        return self._intake.vetted(beat, saved)

    def _choose_log(self, peer: int, beat: Beat, now_s: float) -> None:
        """A copy of the wrong one of two logs would make that look like the right one."""
        self._logs[peer] = beat.identity
        logs = {each for each in self._logs.values() if each and not each.mismatch(None, self._names)}
        heard = len(self._logs) == len(self._replica.peers) or now_s - self._started_s > _MEETING_S
        if heard and len(logs) == 1:
            (self._identity,) = logs
            self._replica.state = structs.replace(self._replica.state, saved=Tip.origin(self._identity))

    def _compare_disks(self, theirs: Disks) -> None:
        replica, name, disks = self._replica, self.status.name, self._disks.merged(theirs)
        if replica.state.lost:
            disks = structs.replace(disks.adopted_by(name), renewed=replica.start)
        unclaimed = disks.outbids(name, disks) or disks.claim.start != replica.start
        if unclaimed and not disks.outdates(name, disks):
            if replica.role is not Role.RECOVERING:
                log.error("this station has since been started on another folder; it must catch up again")
            # This is as good as a start, as only answers that confirm the new claim count.
            disks = disks.claimed_by(name, replica.start)
            replica.role, replica.answers = Role.RECOVERING, {}
        self._disks = disks

    def _other_past(self, peer: int, beat: Beat) -> str | None:
        """Why not even what this peer says of the disks may be believed."""
        mine, theirs = self._disks, beat.disks
        if mine.parted_from(theirs):
            return "knows of other replacements than this station, so the outdated one must be emptied"
        if mine.outdates(self._names[peer], theirs, beat.report.state.lost):
            return "runs on a disk that was replaced"
        if mine.gave_up(theirs, beat.report.state):
            return "holds rounds whose loss was accepted, so it must be emptied"
        if theirs.gave_up(mine, self._replica.state):
            return "says that this station holds rounds whose loss was accepted, so it must be emptied"
        return None

    def _strangeness(self, peer: int, beat: Beat) -> str | None:
        """Why nothing that this peer says may be believed."""
        if beat.identity is None:
            return "cannot use its store" if beat.stalled else "holds no log"
        if beat.identity != self._identity:
            held = f"{beat.identity.title}, with {beat.report.state.saved.rounds:,} rounds"
            return beat.identity.mismatch(None, self._names) or (
                f"holds a log that was initialised apart from this one: {held}"
                if self._identity
                else f"holds {held}"
            )
        if fault := self._other_past(peer, beat):
            return fault
        if self._disks.outdates(self.status.name, self._disks):
            return "knows of a later disk of this station"
        if self._contradicts(beat.report.state.saved):
            self._forked.add((peer, beat.report.start))
        if (peer, beat.report.start) in self._forked:
            return "has saved other rounds than this station, so one of them must be emptied"
        return None

    def _contradicts(self, theirs: Tip) -> bool:
        """A shorter log finds that out when it fetches, but a longer one must not serve until then."""
        mine = self._replica.state.saved
        if mine.size > theirs.size and self._replica.role is Role.RECOVERING:
            return not self._transfer.may_continue(theirs)
        return mine.size == theirs.size and mine != theirs

    def _follow_notes(self) -> None:
        for _ in range(len(self._submitted)):
            note_id, body, saved = submitted = self._submitted.popleft()
            if not saved.done():
                self._submitted.append(submitted)
                if not self._store.has_note(note_id):
                    self._intake.add_note(note_id, body)
                elif self.status.notes == self._synced.state.saved.notes:  # or a reader could miss it
                    with suppress(InvalidStateError):
                        saved.set_result(None)

    def _write(self, write: Write, now_s: float) -> bool:
        write = self._intake.with_drafts(write)
        head = Write(write.identity, write.state, disks=write.disks)
        try:
            if head == self._synced and not (write.records or write.drafts or write.late or write.stale):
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
                self._stand_in, self._held, was = StandIn(self._index, now_s), write.drafts, self.status
                state = self._synced.state
                self.status = Status(
                    was.name,
                    self._synced.identity,
                    state.term,
                    rounds=state.saved.rounds,
                    notes=state.saved.notes,
                    reason=f"it cannot write to its store: {error}",
                    stalled=True,
                    revision=was.revision if write.records else self._intake.revision,
                    late=was.late,
                    recounts=self._recounts,
                    given_up=self._given_up,
                    lost=state.lost,
                    last_loss=self._disks.last_loss,
                    earlier_losses=self._disks.earlier_losses,
                )
            return False
        self._synced, self._stuck, self._wrote_s = head, None, now_s
        self._intake.stored()
        self._late += (_late_note(draft.body) for draft in write.late)
        return True

    def _mend(self) -> None:
        """In a write of its own, so that a repair which fails does not stop the saving."""
        mended, self._mended = self._mended, []
        regained, self._regained = self._regained, []
        if not (mended or regained):
            return
        try:
            self._store.write(
                Write(self._synced.identity, self._synced.state, mended=mended, originals=regained)
            )
        except BrokenStoreError as error:
            self._transfer.broken = f"a repair failed: {error}"
        except StoreError:
            pass  # The records are asked for again.
        else:
            self._transfer.recheck(mended)

    def _wait_for_disk(self, now_s: float) -> list[tuple[int, Message]]:
        if self._stuck and now_s >= self._retry_s and self._write(self._stuck, now_s):
            return []
        replica, sends = self._replica, []
        for _ in range(len(self._messages)):
            peer, message = self._messages.popleft()
            if isinstance(message, Beat):
                replica.echoes[peer] = message.report.stamp
                if message.identity == self._synced.identity and not self._other_past(peer, message):
                    self._disks = self._disks.merged(message.disks)
                if self._stand_in and not self._strangeness(peer, message):
                    self._stand_in.hear(peer, message, now_s)
            elif (
                self._open
                and isinstance(message, Fetch | Mend)
                and (reply := self._take(peer, message, now_s))
            ):
                sends.append((peer, reply))

        reach, frontier = self._conduct_meanwhile(self._stand_in, now_s) if self._stand_in else (-1, 0)

        def beat(peer: int) -> Beat:
            report = ReplicaReport(
                self._synced.state, Role.RECOVERING, replica.start, replica.echoes.get(peer)
            )
            stalled = Beat(self._synced.identity, report, True, reach=reach, frontier=frontier, stalled=True)
            stalled = structs.replace(stalled, disks=self._disks)
            if self._stand_in is None:
                return stalled
            beats = self._stand_in.beats(now_s)
            theirs = beats.get(peer)
            return structs.replace(
                stalled,
                hears=theirs is not None,
                offer=self._offer(theirs, beats),
                poll_echo=(theirs.report.start, theirs.poll) if theirs else None,
                frontier_ms=self._intake.pending_ms,
                frontier_even_ms=self._intake.pending_even_ms,
            )

        return self._beats(beat, now_s) + sends

    def _conduct_meanwhile(self, stand_in: StandIn, now_s: float) -> tuple[int, int]:
        """Returns its reach and its frontier."""
        if self._decisions:
            self._take_decisions(now_s)
            self._held = self._intake.keep()
        frontier = max(self._replica.state.saved.rounds, self._intake.pending_end)
        duty = None if self._disks.rejected else stand_in.duty(self.gateways, frontier, now_s)
        # Only the conductor tells of pending rounds, or each station would send the same alarms.
        pending = max(0, self._intake.pending_end - self.status.rounds) if duty else 0
        self.status = structs.replace(self.status, duty=duty, pending=pending)
        return self.gateways, frontier

    def _look_for_damage(self, now_s: float) -> None:
        transfer = self._transfer
        for span in {self._complaints.popleft() for _ in range(len(self._complaints))}:
            transfer.check(span)
        transfer.scrub(self._replica.state.saved, now_s)
        self._log_damage()
        # The waits differ so that two stations do not give up their files together.
        if transfer.broken is None or not self._backed():
            self._backed_s = now_s
        elif now_s - self._backed_s > 1 + self._index and not self.status.pending:
            raise BrokenStoreError(transfer.broken)

    def _backed(self) -> bool:
        """Emptying a file is a loss of data, so all the others must vote, and one have a whole copy."""
        voters = self._election.voters.values()
        return len(voters) == len(self._replica.peers) and any(beat.sound for beat in voters)

    def _log_damage(self) -> None:
        transfer, path = self._transfer, self._store.path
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

    def _beat(self, peer: int) -> Beat:
        election, theirs = self._election, self._election.beats.get(peer)
        return Beat(
            self._identity,
            self._replica.report(peer),
            hears=theirs is not None,
            led=election.leader is not None,
            pair=election.pair,
            reach=election.reach,
            frontier=election.frontier,
            lag_s=round(median(self._lags_s) * 4) / 4,
            offer=self._offer(theirs, election.beats) if self._replica.role < Role.CANDIDATE else None,
            notes=self._intake.notes,
            fit=election.fit,
            sound=self._transfer.fault is None,
            sighting=next(iter(self._sightings), None),
            poll=self._polls.number,
            poll_echo=(theirs.report.start, theirs.poll) if theirs else None,
            frontier_ms=self._intake.pending_ms,
            third=self._third(peer),
            disks=self._disks,
            gaps=self._gaps,
            frontier_even_ms=self._intake.pending_even_ms,
        )

    def _offer(self, theirs: Beat | None, beats: dict[int, Beat]) -> Offer | None:
        """For the leader or, with no link to that, for a station that has one."""
        leaders = [beat for beat in beats.values() if beat.hears and beat.report.role >= Role.CANDIDATE]
        if theirs and (theirs.report.role >= Role.CANDIDATE or (theirs.led and not leaders)):
            return self._intake.offer(theirs.report.state.saved.rounds)
        return None

    def _third(self, peer: int) -> Standing | None:
        return next((beat.standing for third, beat in self._election.beats.items() if third != peer), None)

    def _beats(self, make: Callable[[int], Beat], now_s: float) -> list[tuple[int, Message]]:
        """News goes at once, and is repeated in case it was lost."""
        sends: list[tuple[int, Message]] = []
        for peer in self._replica.peers:
            beat, last = make(peer), self._sent.get(peer)
            if last is None or beat != last[0] or now_s - last[1] >= BEAT_S:
                self._sent[peer] = beat, now_s
                sends.append((peer, beat))
        return sends

    def _publish(self) -> None:
        replica, election, names = self._replica, self._election, self._names
        saved = replica.state.saved
        pair = election.pair or max((beat.pair for beat in election.linked.values()), default=())
        pair = tuple(station for station in pair if station < len(names))
        if election.leader is not None and not election.pair:
            pair = ()
        leader = pair[0] if pair else election.leader
        awaiting, reason = hindrance(replica, election, names, self._strangers, bool(pair))
        if self._identity is None:
            reason = f"it holds no log, and awaits a copy (only `oddspan init` makes a new one); {reason}"
        oldest = next(self._store.drafts(saved.rounds, 1), None) if election.frontier > saved.rounds else None
        self.status = Status(
            name=self.status.name,
            identity=self._identity,
            term=replica.state.term,
            leader=None if leader is None else names[leader],
            pair=tuple(names[station] for station in pair),
            rounds=saved.rounds,
            notes=saved.notes,
            pending=election.frontier - oldest.round if oldest else 0,
            serving=replica.role is not Role.RECOVERING,
            duty=election.duty,
            awaiting=tuple(names[station] for station in awaiting),
            reason=reason,
            revision=self._intake.revision,
            absent=bool(election.absent),
            outdated=election.outdated,
            lost=replica.state.lost,
            last_loss=self._disks.last_loss,
            earlier_losses=self._disks.earlier_losses,
            last=self._calendar.saved,
            frontier=election.frontier,
            considered=self._considered,
            holding_back=election.patience.long,
            late=self._intake.late,
            recounts=self._recounts,
            given_up=self._given_up,
            damage=(fault := self._transfer.fault) and f"its log has a fault: {fault}",
        )
