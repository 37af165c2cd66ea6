"""Bookmarks: which record a round has played, and where the next readings file goes on after it.

A *record* is what one round plays, and records count from 0. Nothing here is a matter of likeness: a file
goes on after a bookmark in three exact cases, and in any other the operator is asked.
"""

from bisect import bisect_right
from hashlib import sha256
from typing import Annotated, Final

import numpy as np
from msgspec import Meta, Struct

from oddspan.site.model import Site

_CHECKSUM_BYTES: Final = 8


class Bookmark(Struct, frozen=True, array_like=True, omit_defaults=True):
    count: Annotated[int, Meta(ge=1)]
    """Its record is the last of so many in the file."""
    running: int
    """A checksum of the values of all those."""
    checksum: int
    """Of its own record's values."""
    time_ms: int
    """Unix time, or in a file without dates the time since the first record."""
    zone: str | None
    """The offset or zone that gave that time. It is empty if none did, and None without a date of its own."""
    roster: Annotated[int, Meta(ge=0)]
    """The revision whose sensors the checksums cover, so that a column for a later one changes nothing."""
    temperatures: tuple[Annotated[int, Meta(ge=0)], int] | None = None
    """The size and checksum of the temperatures file that it was played with."""


class RecordBookmarks:
    """The bookmark of every record of a site's file, for the sensors of the revision `roster`.

    Making one reads the whole file, and raises NoScratchError if there is no room for that.
    """

    def __init__(self, site: Site, roster: Site) -> None:
        assert site.recording and roster.gauges
        contents, dating = site.recording.contents(site.reads_by), site.file_dating
        self.roster, self._zones = roster.revision, contents.zones
        self._temperatures = site.thermometers.fingerprint() if site.thermometers else None
        self._start_ms = 1000 * dating.start.timestamp() if dating.start else 0
        self.interval_ms = 1000 * dating.interval_s
        checksums, running, so_far = bytearray(), bytearray(), sha256()
        for block in site.recording.blocks(roster.gauges.read_by(site.reads_by)):
            # There are many NaNs and two zeros. No reading is infinite, so that can stand for none.
            for values in np.ascontiguousarray(np.fmin(block, np.inf) + 0.0, "<f8"):
                checksum = sha256(values).digest()[:_CHECKSUM_BYTES]
                so_far.update(checksum)
                checksums += checksum
                running += so_far.digest()[:_CHECKSUM_BYTES]
        self._checksums, self._running = np.frombuffer(checksums, "<u8"), np.frombuffer(running, "<u8")

    def __len__(self) -> int:
        return len(self._checksums)

    def time_ms(self, record: int) -> int:
        return round(self._start_ms + record * self.interval_ms)

    def zone(self, record: int) -> str | None:
        if not self._zones:
            return None
        return self._zones[bisect_right(self._zones, record, lo=1, key=lambda run: run[0]) - 1][1]

    def bookmark(self, record: int) -> Bookmark:
        running, checksum = int(self._running[record]), int(self._checksums[record])
        time_ms, zone = self.time_ms(record), self.zone(record)
        return Bookmark(record + 1, running, checksum, time_ms, zone, self.roster, self._temperatures)

    def begins_with(self, count: int, running: int) -> bool:
        """Whether its first so many records have that running checksum."""
        return count <= len(self) and int(self._running[count - 1]) == running

    def is_known_by(self, count: int) -> bool:
        """Whether its first so many records could be no others: they have dates, or one never recurs."""
        if self.zone(0) is not None:
            return True
        _, firsts, counts = np.unique(self._checksums, return_index=True, return_counts=True)
        return bool((firsts[counts == 1] < count).any())

    def like(self, mark: Bookmark) -> list[int]:
        """The records that have the values of the bookmark's."""
        found: list[int] = np.flatnonzero(self._checksums == mark.checksum).tolist()
        return found

    def until(self, time_ms: int) -> int:
        """How many records are no later than that."""
        return bisect_right(range(len(self)), time_ms, key=self.time_ms)

    def next_after(self, mark: Bookmark) -> int | None:
        """The record to go on with, or None if the operator must say."""
        if self.begins_with(mark.count, mark.running) and self._is_at(mark.count - 1, mark):
            return mark.count if self.is_known_by(mark.count) else None
        alike = self.like(mark)
        if len(alike) == 1 and self._is_at(alike[0], mark):
            return alike[0] + 1
        if not alike and self._is_later_than(mark):
            return 0
        return None

    def _is_at(self, record: int, mark: Bookmark) -> bool:
        return self.time_ms(record) == mark.time_ms and self.zone(record) == mark.zone

    def _is_later_than(self, mark: Bookmark) -> bool:
        """A `start_time` proves nothing, as it may have been corrected or left as it was."""
        same_zone = mark.zone is not None and self.zone(0) == mark.zone
        return same_zone and self.time_ms(0) > mark.time_ms
