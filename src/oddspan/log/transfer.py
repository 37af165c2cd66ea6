"""Copying saved records between stations: to catch up, and to repair damage.

The station in need asks, one bounded chunk at a time, so a sender keeps nothing and is never held up for
long. A peer that does not answer, or whose own copy is damaged, is passed over for the other.
A copy may be behind a slow link, where a chunk holds up the beats and each repeat adds to the queue. So it
asks for as much as arrives in about half a second, and waits ever longer before it asks again.

After a repair, the read that found the damage is made again. If it still fails at a record that was replaced,
the fault is in the pages and not in the row, and the file counts as broken.
"""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from functools import partial
from heapq import merge
from itertools import islice
from typing import Final

from oddspan.log.database import BrokenStoreError, DamagedRecordError, StoreError
from oddspan.log.messages import (
    CHUNK_RECORDS,
    MESSAGE_BYTES,
    Fetch,
    Heartbeat,
    Message,
    RepairReply,
    RepairRequest,
    bounded,
)
from oddspan.log.reader import Span
from oddspan.log.record import Chain, LogHead, LogRecord, Note, RoundRecord, chain_of
from oddspan.log.replica import Role
from oddspan.log.store import Store

RETRY_S: Final = 1.0
MOST_RETRY_S: Final = 30.0
LEAST_CHUNK_BYTES: Final = 8 << 10
PATCH_RECORDS: Final = 64
SCRUB_S: Final = 1.0
SCRUB_RECORDS: Final = 64
"""Records checked each `SCRUB_S`, to find damage that nobody reads: three years of rounds in 14 hours."""
MAX_DAMAGED: Final = 1024
HOPELESS_READS: Final = 60
"""Scrubs in a row at which one read fails though the file opens. That is a bad sector, not a busy machine."""
_Read = Callable[[], Iterator[LogRecord]]


class Transfer:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._asked: LogHead | None = None
        self._asked_s = self._mended_s = self._scrubbed_s = float("-inf")
        self.is_copy = False
        self._retry_s, self._chunk_bytes = RETRY_S, LEAST_CHUNK_BYTES
        self._turn = 0
        self._mend_turn = 0
        self._scrubbed: dict[Chain, int] = {"round": 0, "note": 0}
        self.damaged: dict[tuple[Chain, int], _Read] = {}
        """Each record that is known to be damaged, and the read that found it."""
        self.broken: str | None = None
        """Why the file as a whole must be replaced."""
        self.unreadable: str | None = None
        """Why a read failed that found no damage. Each scrub repeats that read, until it works."""
        self._failed_read: _Read | None = None
        self._failed_scrubs = 0
        with self.noting_faults():
            store.check_small_tables()

    @property
    def fault(self) -> str | None:
        """The gravest that is known."""
        damage = str(DamagedRecordError(*min(self.damaged))) if self.damaged else None
        return self.broken or damage or self.unreadable

    def check(self, span: Span) -> tuple[LogRecord, ...]:
        """Notes any damage in these records, and returns the sound ones before it."""
        return self._sound(partial(self._store.records, *span))

    def may_continue(self, tip: LogHead) -> bool:
        """Whether the stored log passes through this tip, as far as it can be read.

        Within a run of placeholders it cannot, as only the last has its record's true digest.
        """
        lost = {gap.chain for gap in self._store.gaps() if gap.first < tip.length(gap.chain) < gap.stop}
        ends: dict[Chain, bytes] = {"round": tip.round_digest, "note": tip.note_digest}
        return all(
            record.digest == digest
            for chain, digest in ends.items()
            if tip.length(chain) and chain not in lost
            for record in self.check(Span(chain, tip.length(chain) - 1, 1))
        )

    def chunk(self, after: LogHead, most_bytes: int) -> tuple[LogRecord, ...]:
        """What follows `after`, rounds and notes in their one order, up to any damage."""

        def read() -> Iterator[LogRecord]:
            notes = self._store.records("note", after.notes, CHUNK_RECORDS + 1)
            rounds = self._store.records("round", after.rounds, CHUNK_RECORDS)
            # Merging reads one note ahead, so no round is sent past a damaged note whose place is unknown.
            return bounded(islice(merge(notes, rounds, key=_place), CHUNK_RECORDS), most_bytes)

        return self._sound(read)

    def patch(self, log: str, mend: RepairRequest) -> RepairReply:
        records = self._sound(lambda: bounded(self._store.records(mend.chain, mend.first, PATCH_RECORDS)))
        late = False
        with self.noting_faults():
            late = not records and mend.chain == "note" and self._store.is_late(mend.first)
        return RepairReply(log, records, late)

    @property
    def wants_patches(self) -> bool:
        """Writing to a broken page could spread the damage."""
        return bool(self.damaged) and self.broken is None

    def recheck(self, mended: Iterable[LogRecord]) -> None:
        """After a repair. Damage that runs on past the patch is asked for next."""
        damaged, self.damaged = self.damaged, {}
        for (chain, number), read in damaged.items():
            self._sound(read)
            self.check(Span(chain, number, 2 * PATCH_RECORDS))
        if uncured := self.damaged.keys() & {(chain_of(record), record.number) for record in mended}:
            self.broken = f"{DamagedRecordError(*min(uncured))} even after a repair"
        if self.damaged.keys() != damaged.keys():
            self._mended_s = float("-inf")

    def requests(
        self, saved: LogHead, beats: dict[str, Heartbeat], now_s: float
    ) -> Iterator[tuple[str, Message]]:
        # Sound copies come first, and of those the followers', to leave the leader to its saving.
        hearing = (peer for peer, beat in beats.items() if beat.hears)
        peers = sorted(
            hearing, key=lambda peer: (not beats[peer].sound, beats[peer].report.role is Role.LEADER)
        )
        ahead = [peer for peer in peers if beats[peer].report.state.saved.size > saved.size]
        if ahead and (saved != self._asked or now_s - self._asked_s >= self._retry_s):
            self._turn += saved == self._asked
            self._pace(saved == self._asked, now_s - self._asked_s)
            self._asked, self._asked_s = saved, now_s
            yield ahead[self._turn % len(ahead)], Fetch(saved, self._chunk_bytes)
        if self.wants_patches and now_s - self._mended_s >= RETRY_S:
            self._mended_s = now_s
            self._mend_turn += 1
            mend = RepairRequest(*sorted(self.damaged)[self._mend_turn % len(self.damaged)])
            yield from ((peer, mend) for peer in peers)

    def _pace(self, is_repeat: bool, took_s: float) -> None:
        self._retry_s = min(2 * self._retry_s, MOST_RETRY_S) if is_repeat and self.is_copy else RETRY_S
        paced = self._chunk_bytes * RETRY_S / 2 / max(took_s, RETRY_S / 4)
        self._chunk_bytes = (
            min(max(int(paced), LEAST_CHUNK_BYTES), MESSAGE_BYTES) if self.is_copy else MESSAGE_BYTES
        )

    def scrub(self, saved: LogHead, now_s: float) -> None:
        if now_s - self._scrubbed_s < SCRUB_S:
            return
        self._scrubbed_s = now_s
        self._read_again()
        for chain, first in self._scrubbed.items():
            # From the record before, as the step from one row to the next can be what is damaged.
            start = max(first - 1, 0)
            sound = self.check(Span(chain, start, SCRUB_RECORDS + 1))
            first = max(start + len(sound), first + 1)
            self._scrubbed[chain] = first if first < saved.length(chain) else 0
            with self.noting_faults():
                if not all(self._store.has_note(record.id) for record in sound if isinstance(record, Note)):
                    self.broken = "the index of the notes is damaged"

    def _read_again(self) -> None:
        read, self._failed_read, self.unreadable = self._failed_read, None, None
        if read:
            self._sound(read)
        self._failed_scrubs = self._failed_scrubs + 1 if self.unreadable and self._file_opens() else 0
        if self._failed_scrubs >= HOPELESS_READS:
            self.broken = f"a part of it stays unreadable: {self.unreadable}"

    def _file_opens(self) -> bool:
        try:
            list(self._store.records("round", 0, 0))
        except StoreError:
            return False
        return True

    @contextmanager
    def noting_faults(self) -> Iterator[None]:
        """Ends a read that fails, and sees to the repair."""
        try:
            yield
        except DamagedRecordError as error:
            self.check(Span(error.chain, error.number, 1))
        except BrokenStoreError as error:
            self.broken = str(error)
        except StoreError as error:
            self.unreadable = str(error)

    def _sound(self, read: _Read) -> tuple[LogRecord, ...]:
        sound = []
        try:
            for record in read():
                sound.append(record)
        except DamagedRecordError as error:
            if len(self.damaged) < MAX_DAMAGED:
                self.damaged.setdefault((error.chain, error.number), read)
        except BrokenStoreError as error:
            self.broken = str(error)
        except StoreError as error:
            self.unreadable, self._failed_read = str(error), read
        return tuple(sound)


def _place(record: LogRecord) -> tuple[int, int]:
    return (record.round, 1) if isinstance(record, RoundRecord) else (record.rounds_before, 0)
