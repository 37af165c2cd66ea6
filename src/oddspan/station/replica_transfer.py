"""Copying saved links between stations: to catch up, and to repair damage.

The station in need asks, one bounded chunk at a time, so a sender keeps nothing and is never held up for
long. A peer that does not answer, or whose own copy is damaged, is passed over for the other.
"""

from collections.abc import Callable, Iterator
from functools import partial
from heapq import merge
from itertools import islice
from typing import Final

from oddspan.station.record import Chain, Entry, Link, Tip
from oddspan.station.replica import Role
from oddspan.station.replica_intake import bounded
from oddspan.station.replica_messages import CHUNK_LINKS, Beat, Fetch, Mend, Message
from oddspan.station.store import BrokenStoreError, DamagedLinkError, Reader, StoreError

RETRY_S: Final = 1.0
PATCH_LINKS: Final = 64
SCRUB_S: Final = 1.0
SCRUB_LINKS: Final = 64
"""Links checked each `SCRUB_S`, to find damage that nobody reads: three years of rounds in 14 hours."""
MAX_DAMAGED: Final = 1024
_Read = Callable[[], Iterator[Link]]


class Transfer:
    def __init__(self, store: Reader) -> None:
        self._store = store
        self._asked: Tip | None = None
        self._asked_s = self._mended_s = self._scrubbed_s = float("-inf")
        self._turn = 0
        self._mend_turn = 0
        self._scrubbed: dict[Chain, int] = {"round": 0, "note": 0}
        self.damaged: set[tuple[Chain, int]] = set()
        self.broken: str | None = None
        """Why the file as a whole must be replaced."""
        self.unreadable: str | None = None
        """Why a read failed that found no damage. Each scrub repeats that read, until it works."""
        self._failed_read: _Read | None = None

    def check(self, chain: Chain, first: int, limit: int = 2) -> int:
        """Notes any damage in these links, and returns how many before it are sound."""
        return len(self._sound(partial(self._store.links, chain, first, limit)))

    def chunk(self, after: Tip) -> tuple[Link, ...]:
        """What follows `after`, rounds and notes in their one order, up to any damage."""

        def read() -> Iterator[Link]:
            notes = self._store.links("note", after.notes, CHUNK_LINKS + 1)
            rounds = self._store.links("round", after.rounds, CHUNK_LINKS)
            # Merging reads one note ahead, so no round is sent past a damaged note whose place is unknown.
            return islice(merge(notes, rounds, key=_place), CHUNK_LINKS)

        return self._sound(read)

    def patch(self, mend: Mend) -> tuple[Link, ...]:
        return self._sound(partial(self._store.links, mend.chain, mend.first, PATCH_LINKS))

    def recheck(self) -> None:
        """After a repair. Damage that runs on past the patch is asked for next."""
        damaged, self.damaged = self.damaged, set()
        for chain, number in damaged:
            self.check(chain, number, 2 * PATCH_LINKS)
        self._mended_s = float("-inf") if self.damaged != damaged else self._mended_s

    def requests(self, saved: Tip, beats: dict[int, Beat], now_s: float) -> Iterator[tuple[int, Message]]:
        # Followers come first, to leave the leader to its saving.
        hearing = (peer for peer, beat in beats.items() if beat.hears)
        peers = sorted(hearing, key=lambda peer: beats[peer].report.role is Role.LEADER)
        ahead = [peer for peer in peers if beats[peer].report.state.saved.size > saved.size]
        if ahead and (saved != self._asked or now_s - self._asked_s >= RETRY_S):
            self._turn += saved == self._asked
            self._asked, self._asked_s = saved, now_s
            yield ahead[self._turn % len(ahead)], Fetch(saved)
        if self.damaged and now_s - self._mended_s >= RETRY_S:
            self._mended_s = now_s
            self._mend_turn += 1
            mend = Mend(*sorted(self.damaged)[self._mend_turn % len(self.damaged)])
            yield from ((peer, mend) for peer in peers)

    def scrub(self, saved: Tip, now_s: float) -> None:
        if now_s - self._scrubbed_s >= SCRUB_S:
            self._scrubbed_s = now_s
            if read := self._failed_read:
                self.unreadable = self._failed_read = None
                self._sound(read)
            for chain, first in self._scrubbed.items():
                first += max(self.check(chain, first, SCRUB_LINKS), 1)
                self._scrubbed[chain] = first if first < saved.length(chain) else 0

    def _sound(self, read: _Read) -> tuple[Link, ...]:
        sound = []
        try:
            for link in bounded(read()):
                sound.append(link)
        except DamagedLinkError as error:
            if len(self.damaged) < MAX_DAMAGED:
                self.damaged.add((error.chain, error.number))
        except BrokenStoreError as error:
            self.broken = str(error)
        except StoreError as error:
            self.unreadable, self._failed_read = str(error), read
        return tuple(sound)


def _place(link: Link) -> tuple[int, int]:
    return (link.round, 1) if isinstance(link, Entry) else (link.rounds_before, 0)
