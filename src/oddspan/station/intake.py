"""A station's side of a feed: its verdicts go into the queue in order, and receipts go back."""

from bisect import bisect_left
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from contextlib import suppress
from itertools import accumulate, starmap
from typing import Final

from oddspan.api.backend import Wanted
from oddspan.errors import DecodeError
from oddspan.log.database import StoreError
from oddspan.log.decision import Decision, is_fed
from oddspan.log.late import FED, LATE, encoded_verdict, fed_id, late_id, verdict_of
from oddspan.log.reader import StoreReader
from oddspan.log.record import Note
from oddspan.log.status import ReplicaStatus
from oddspan.protocol.fed import Fed, LogEntry, LogPage, Recalled, Receipt
from oddspan.protocol.names import FIRST_CLOCK, RoundName
from oddspan.station.config_sync import ConfigSync

PAGE_ENTRIES: Final = 512
PAGE_RANGES: Final = 50_000
RECALLED_ROUNDS: Final = 64
RECALLED_BYTES: Final = 1 << 18
SOUGHT_LATE: Final = 64
"""The feed's last late verdict is sought among so many, as the others are the mesh's."""
_OTHERS: Final = LogEntry(RoundName(FIRST_CLOCK, 0), None, 0, None)
"""It holds the place of a late verdict of the mesh."""


def entry_of(decision: Decision, digest: bytes = b"") -> LogEntry:
    lacking = [*decision.unreached, *decision.no_reading] if decision.covered else None
    return LogEntry(decision.name, decision.time_ms, decision.revision, lacking, digest, decision.no_reading)


def _digest_of(late: Note) -> bytes:
    return bytes.fromhex(late.id.removeprefix(LATE))


def _bounded(entries: Iterable[LogEntry]) -> list[LogEntry]:
    found, ranges = [], 0
    for entry in entries:
        found.append(entry)
        if (ranges := ranges + len(entry.lacking or ()) + len(entry.no_reading)) > PAGE_RANGES:
            break
    return found


def _late_verdicts(reader: StoreReader, digests: list[bytes]) -> Iterator[tuple[bytes, bytes]]:
    size = 0
    for digest in digests:
        note = reader.note(late_id(digest))
        yield digest, (body := verdict_of(note).encode() if note else b"")
        if (size := size + len(body)) >= RECALLED_BYTES:
            return


class Intake:
    """If the feed is `beside` a mesh, its rounds are notes, and it is told nothing of the mesh's verdicts."""

    def __init__(self, config: ConfigSync, beside: bool = False) -> None:
        self._beside, self._fed_notes = beside, list[int]()
        self.fed: Fed | None = None
        """The last report, while a feed is connected."""
        self.receipt: Receipt | None = None
        self.clock_error_s = 0.0
        """How far this machine's clock is ahead of the other stations'. A feed may share it."""
        self._config, self._peer, self._wanted = config, 0, 0
        self._page: LogPage | None = None
        self._recalled: Recalled | None = None
        self._recalls: tuple[int, list[bytes]] | None = None
        self._sought: tuple[int, int | None] | None = None
        self._last_late = b""
        self._offered: deque[Future[bool]] = deque()
        self._taken: list[tuple[Decision, int | None]] = []
        """These two are the unsaved verdicts just before the wanted one."""

    def hear(self, peer: int, fed: Fed) -> None:
        """Raises DecodeError. A verdict under a revision that this station lacks will come again."""
        if self.fed is None or fed.start != self.fed.start or fed.first > self._wanted:
            self._forget()
            self._wanted, self._page = fed.first, None
        self.fed, self._peer, history = fed, peer, self._config.history
        for verdict in (each for each in fed.verdicts if each.serial == self._wanted):
            decision = Decision.decode(verdict.body)
            if not history.has(decision.revision, verdict.digest):
                return
            if len(decision.channels) != len(history.sites[decision.revision].channels):
                raise DecodeError("a verdict on other channels than its revision has")
            if decision.fed != self._beside:
                raise DecodeError("a verdict of the other side; the cluster files differ in `feed`")
            self._taken.append((self._config.vouched(decision), fed.last_loss))
            self._wanted += 1

    def drop(self, peer: int) -> None:
        if peer == self._peer:
            self._forget()
            self.fed = self.receipt = self._sought = None

    def tend(self, offer: Callable[[Decision, int | None], Future[bool]]) -> bool:
        """`offer` is that of `Receipts`. Returns whether it was called."""
        taken, self._taken = self._taken, []
        self._offered.extend(starmap(offer, taken))
        return bool(taken)

    def answer(self, reader: StoreReader, status: ReplicaStatus) -> None:
        """Reads what the feed asks for. The other stations are asked to mend a record that is damaged."""
        with suppress(StoreError):
            self._read_page(reader, status)
            self._recall(reader, status)
            self._find_last_late(reader, status)

    def _find_last_late(self, reader: StoreReader, status: ReplicaStatus) -> None:
        """Once for each connection and each duty, as it takes a look at every late verdict's id."""
        if self.fed and self._sought != (key := (self.fed.start, status.duty and status.duty.term)):
            self._sought, self._last_late = key, b""
            sought = SOUGHT_LATE if self._beside else 1
            for note in reader.late(max(status.late - sought, 0), sought):
                self._last_late = _digest_of(note) if self._is_own(note) else self._last_late

    def _is_own(self, late: Note) -> bool:
        return is_fed(encoded_verdict(late)) == self._beside

    def _rounds(self, reader: StoreReader, first: int) -> list[bytes]:
        """A page of the feed's own."""
        if not self._beside:
            return [each.body for each in reader.rounds(first, PAGE_ENTRIES)]
        if not 0 < first < len(self._fed_notes):
            self._fed_notes = sorted(reader.notes_named(FED))
        return [*map(encoded_verdict, reader.numbered(self._fed_notes[first : first + PAGE_ENTRIES]))]

    def _rounds_from(self, reader: StoreReader, saved: int, asked_ms: int) -> list[bytes]:
        if self._beside:
            return [*map(encoded_verdict, reader.fed(fed_id(asked_ms), RECALLED_ROUNDS))]

        def time_ms(number: int) -> int:
            return next((each or 0 for _, each in reader.unchecked_times(range(number, number + 1))), 0)

        first = bisect_left(range(saved), asked_ms, key=time_ms)
        return [each.body for each in reader.rounds(first, RECALLED_ROUNDS)]

    def _recall(self, reader: StoreReader, status: ReplicaStatus) -> None:
        if self.fed is None or (asked_ms := self.fed.recalls) is None:
            self._recalled = self._recalls = None
        elif (recalls := (asked_ms, self.fed.recalls_late)) != self._recalls:
            bodies = self._rounds_from(reader, status.rounds, asked_ms)
            count = bisect_left([*accumulate(map(len, bodies))], RECALLED_BYTES) + 1
            late = list(_late_verdicts(reader, self.fed.recalls_late))
            self._recalled, self._recalls = Recalled(asked_ms, bodies[:count], late), recalls

    def _read_page(self, reader: StoreReader, status: ReplicaStatus) -> None:
        """A verdict that is still to be saved would be missing."""
        asked, page = self.fed.asks if self.fed else None, self._page
        if page and (page.asked, page.last_loss) == (asked, status.last_loss):
            return
        self._page = None
        leads = status.leader == status.name and status.pair and status.serving
        pending = status.pending_fed if self._beside else status.pending
        if asked and leads and not (pending or self._offered or self._taken):
            rounds = (Decision.decode(body, False) for body in self._rounds(reader, asked[0]))
            late = (
                entry_of(verdict_of(each), _digest_of(each)) if self._is_own(each) else _OTHERS
                for each in reader.late(asked[1], PAGE_ENTRIES)
            )
            self._page = LogPage(asked, status.last_loss, _bounded(map(entry_of, rounds)), _bounded(late))

    def owed(self, wanted: Wanted | None) -> list[int]:
        """The feed's peer, if the `receipt` has changed."""
        if self.fed is None:
            return []
        while self._offered and self._offered[0].done():
            if self._offered[0].result():
                self._offered.popleft()
            else:
                self._forget()
        before, unsaved = self.receipt, self._wanted - len(self._offered) - len(self._taken)
        watched = wanted.sensors if wanted else ()
        self.receipt = Receipt(
            self.fed.start, self._wanted, unsaved, watched, self._page, self._recalled, self._last_late
        )
        return [self._peer] * (self.receipt != before)

    def _forget(self) -> None:
        """It wants all again that is not known to be saved."""
        self._wanted, self._taken = self._wanted - len(self._offered) - len(self._taken), []
        while self._offered:
            self._offered.pop().cancel()
