"""Disks for simulated stations: one in memory that loses unsynced writes, and a real folder."""

from dataclasses import dataclass, field, replace
from itertools import islice
from pathlib import Path

from oddspan.log.database import BrokenStoreError, DamagedRecordError, StoreError
from oddspan.log.disks import Disks
from oddspan.log.late import is_late
from oddspan.log.reader import Span
from oddspan.log.record import LogHead, chain_of
from oddspan.log.replica import State
from oddspan.log.store import Store, initialise


class PowerCut(BaseException):
    """Ends a station in the middle of a write."""


@dataclass(frozen=True)
class Image:
    """All that a store holds at one moment.

    Images share their lists of records, which only grow, and `state.saved` says how much of them counts.
    """

    identity: object = None
    state: State = field(default_factory=lambda: State(lost=True))
    chains: dict = field(default_factory=lambda: {"round": [], "note": []})
    pending: dict = field(default_factory=dict)
    disks: Disks = field(default_factory=Disks)


class FakeDisk:
    def __init__(self):
        self.cached = self.synced = Image()
        self.full = False
        self.corrupt = False
        self.damaged = set()
        """(chain, number) of rows that have rotted."""
        self.cut_power = None
        """Where in the next sync the power fails: "before" or "after" it takes effect."""
        self.syncs = 0
        self.set_aside = 0
        self.ever_synced = set()
        """The digest of every record that has been durable here, saved or proposed."""
        self._unsynced = []

    def initialise(self, identity):
        self.restore(Image(identity, State(saved=LogHead.origin(identity))))

    def store(self):
        return FakeStore(self)

    def write(self, image, records):
        self.cached = image
        self._unsynced += (record.digest for record in records)

    def sync(self):
        moment, self.cut_power = self.cut_power, None
        if moment != "before":
            self.synced = self.cached
            self.syncs += 1
            self.ever_synced.update(self._unsynced)
            self._unsynced = []
        if moment:
            raise PowerCut

    def lose_power(self):
        self.cached, self._unsynced = self.synced, []

    def restore(self, image):
        """Puts back an earlier `synced`, or with `Image()` empties the disk."""
        self.cached = self.synced = image
        self.damaged, self.corrupt, self._unsynced = set(), False, []

    def has_synced(self, record):
        return record.digest in self.ever_synced

    def holds(self, record):
        state = self.synced.state
        return record.number < state.saved.length(chain_of(record)) or (
            state.proposal is not None and record in state.proposal.records
        )


class FakeStore:
    """`Store` and `StoreReader`, over a FakeDisk."""

    path = Path("fake/log.sqlite")

    def __init__(self, disk, complain=lambda span: None):
        self.disk = disk
        self._complain = complain
        self._peeked = False

    def open(self):
        if self.disk.corrupt:
            raise BrokenStoreError("file is not a database")
        if self.disk.full:
            raise StoreError("database or disk is full")
        image = self.disk.cached
        # From here on the log may grow apart from images that were kept, so it needs lists of its own.
        chains = {
            chain: records[: image.state.saved.length(chain)] for chain, records in image.chains.items()
        }
        self.disk.cached, self._peeked = replace(image, chains=chains), False
        return image.identity, image.state

    def head(self):
        if self.disk.corrupt:
            raise BrokenStoreError("file is not a database")
        return self.disk.cached.identity, self.disk.cached.state

    def peek(self):
        self._peeked = True
        return self.disk.synced.identity, self.disk.synced.state

    def check_in_place(self):
        if self._peeked:
            self.open()

    def disks(self):
        return self.disk.cached.disks

    def gaps(self):
        return ()

    def unfinished(self):
        return False

    def rescue(self):
        return None, []

    def write(self, write):
        self.check_in_place()
        disk, image = self.disk, self.disk.cached
        if disk.full:
            raise StoreError("database or disk is full")
        for record in write.records:
            chain = image.chains[chain_of(record)]
            assert record.number == len(chain), "a saved record was written twice, or out of order"
            chain.append(record)
        pending = image.pending | {draft.position: draft for draft in write.drafts}
        for position in write.settled:
            del pending[position]
        disk.damaged -= {(chain_of(record), record.number) for record in write.mended}
        proposed = write.state.proposal.records if write.state.proposal else ()
        image = Image(write.identity, write.state, image.chains, pending, write.disks or image.disks)
        disk.write(image, (*write.records, *proposed))
        self.sync()

    def sync(self):
        self.disk.sync()

    def check_small_tables(self):
        pass

    def rebuild(self):
        return None

    def set_aside(self):
        self.disk.set_aside += 1
        self.disk.restore(Image())

    def close(self):
        pass

    def reader(self, complain):
        return FakeStore(self.disk, complain)

    def records(self, chain, first, limit):
        image = self.disk.cached
        for number in range(first, min(first + limit, image.state.saved.length(chain))):
            if (chain, number) in self.disk.damaged:
                self._complain(Span(chain, first, number + 1 - first))
                raise DamagedRecordError(chain, number)
            yield image.chains[chain][number]

    def rounds(self, first, limit):
        return list(self.records("round", first, limit))

    def notes(self, first, limit):
        return list(self.records("note", first, limit))

    def drafts(self):
        return list(self.disk.cached.pending.values())

    def queued(self, positions=range(2**62)):
        return [draft for draft in self.drafts() if draft.position in positions]

    def late(self, first, limit):
        return list(filter(is_late, self._notes()))[first : first + limit]

    def late_count(self):
        return sum(map(is_late, self._notes()))

    def is_late(self, number):
        return any(map(is_late, islice(self._notes(), number, number + 1)))

    def kept_apart(self):
        return []

    def note(self, note_id):
        found = [note.number for note in self._notes() if note.id == note_id]
        return next(self.records("note", found[0], 1), None) if found else None

    def notes_named(self, prefix):
        return [
            number for _, number in sorted((x.id, x.number) for x in self._notes() if x.id.startswith(prefix))
        ]

    def count_named(self, prefix):
        return len(numbers := self.notes_named(prefix)), max(numbers, default=None)

    def has_note(self, note_id):
        return any(note.id == note_id for note in self._notes())

    def _notes(self):
        image = self.disk.cached
        return islice(image.chains["note"], image.state.saved.notes)


class RealDisk:
    """A folder with the real SQLite store. Tests damage its files themselves."""

    def __init__(self, folder):
        self.folder = folder
        self.syncs = 0

    def initialise(self, identity):
        initialise(self.folder, identity)

    def store(self):
        return Store(self.folder)

    def lose_power(self):
        pass

    def has_synced(self, record):
        """Only a fake disk can tell."""
        return True

    holds = has_synced
