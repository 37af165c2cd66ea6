"""A running station's copying and mending: what it asks of its peers, and what it does with their answers."""

from collections.abc import Iterable, Iterator

from msgspec import structs

from oddspan.log.database import BrokenStoreError, StoreError
from oddspan.log.election import Election
from oddspan.log.messages import Message, RepairRequest
from oddspan.log.originals import Originals, Placeholders
from oddspan.log.reader import Span
from oddspan.log.record import Gap, LogRecord
from oddspan.log.replica import Replica, Role
from oddspan.log.store import Store, Write
from oddspan.log.transfer import Transfer


class Repair:
    """Lasts as long as one start."""

    def __init__(self, store: Store, replica: Replica, election: Election, now_s: float) -> None:
        self._store, self._replica, self._election, self._backed_s = store, replica, election, now_s
        self.transfer = Transfer(store)
        self.gaps = store.gaps()
        self.gaps_of: dict[str, tuple[Gap, ...]] = {}
        self._originals, self._placeholders = Originals(self.transfer), Placeholders(self.transfer)
        self._replacing: list[LogRecord] = []
        self._mended: list[LogRecord] = []
        self._regained: list[LogRecord] = []

    def take_patch(self, records: tuple[LogRecord, ...]) -> None:
        if self.transfer.wants_patches:
            self._mended += (record for record in records if record.intact)
        self._regained += self._originals.take(records)
        state = self._replica.state
        if self._replica.role is Role.RECOVERING and (run := self._placeholders.take(state.saved, records)):
            self._replacing += run
            self._replica.state = structs.replace(state, saved=state.saved.after(run), proposal=None)

    def lacking_placeholders(self, peer: str) -> RepairRequest | None:
        """Ask this before taking a chunk, or its rounds would run on past a note that does not fit yet."""
        theirs = self.gaps_of.get(peer, ()) if self._replica.role is Role.RECOVERING else ()
        return self._placeholders.request(self._replica.state.saved, theirs)

    def drain(self) -> list[LogRecord]:
        """Placeholders for its last records, which go into the write that changes its tip."""
        replacing, self._replacing = self._replacing, []
        return replacing

    def mend(self, synced: Write) -> None:
        """In a write of its own, so that a repair which fails does not stop the saving."""
        mended, self._mended = self._mended, []
        regained, self._regained = self._regained, []
        if mended or regained:
            try:
                self._store.write(Write(synced.identity, synced.state, mended=mended, originals=regained))
            except BrokenStoreError as error:
                self.transfer.broken = f"a repair failed: {error}"
            except StoreError:
                pass  # The records are asked for again.
            else:
                self.transfer.recheck(mended)
        self.gaps = self._store.gaps()

    def inspect(self, complaints: Iterable[Span], now_s: float) -> None:
        for span in complaints:
            self.transfer.check(span)
        self.transfer.scrub(self._replica.state.saved, now_s)

    def may_set_aside(self, now_s: float) -> bool:
        """Emptying a file is a loss of data, so all other members must be up, and one have a whole copy."""
        replica, election = self._replica, self._election
        up = {peer for peer, beat in election.linked.items() if beat.report.role is not Role.RECOVERING}
        others = {*replica.members.stations, *replica.next_members.stations} - {replica.name}
        backed = up >= others and any(beat.sound for beat in election.voters.values())
        if self.transfer.broken is None or not backed:
            self._backed_s = now_s
        # The waits differ so that two stations do not give up their files together.
        return now_s - self._backed_s > 1 + replica.members.seat(replica.name)

    def requests(self, now_s: float) -> Iterator[tuple[str, Message]]:
        yield from self.transfer.requests(self._replica.state.saved, self._election.sources, now_s)
        hearing = {peer: beat for peer, beat in self._election.beats.items() if beat.hears}
        yield from self._originals.requests(self.gaps, hearing, now_s)
