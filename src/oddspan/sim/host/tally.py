"""What a host remembers of the readings files that it has played, to hold the next one against."""

import logging
import zlib
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import replace
from functools import cached_property
from itertools import compress
from pathlib import Path
from typing import Final, Self

import msgspec
import numpy as np
from msgspec import Struct, structs
from numpy.typing import NDArray

from oddspan.downloads.bookmarks import Bookmark, RecordBookmarks
from oddspan.readings.timeline import Timeline
from oddspan.readings.times import Times
from oddspan.runtime.files import write_whole
from oddspan.runtime.threads import Threads

log = logging.getLogger(__name__)

_FILE: Final = "played"
_WRITE_S: Final = 2.0


class FileRows(Struct, frozen=True):
    """Which sensors have a reading in a file's records from `first` to before `stop`."""

    timeline: Timeline
    first: int
    stop: int
    names: bytes
    heard: bytes
    unusable: bytes = b""
    """As in `RecordBookmarks`. These three are compressed."""

    @classmethod
    def of(cls, records: RecordBookmarks) -> Self:
        names = zlib.compress(msgspec.msgpack.encode(records.names))
        return cls(records.timeline, 0, len(records), names, records.heard, records.unusable)

    def bits(self) -> NDArray[np.uint8]:
        """Two tables: `heard` and `unusable`."""
        heard = zlib.decompress(self.heard)
        unusable = zlib.decompress(self.unusable) if self.unusable else bytes(len(heard))
        return np.frombuffer(heard + unusable, np.uint8).reshape(2, self.stop - self.first, -1)

    def _with(self, first: int, bits: NDArray[np.uint8]) -> Self:
        heard, unusable = (zlib.compress(each.tobytes()) for each in bits)
        return structs.replace(self, first=first, stop=first + bits.shape[1], heard=heard, unusable=unusable)

    def cut(self, first: int, stop: int) -> Self:
        return self._with(first, self.bits()[:, first - self.first : stop - self.first])

    def as_played(self, before: Self, count: int) -> Self:
        """What was unusable when so many records were played is not made good by reading them again."""
        if before.names != self.names or (count := min(count, before.stop, self.stop)) <= 0:
            return self
        bits = self.bits().copy()
        bits[1, :count] = before.bits()[1, :count]
        return self._with(0, bits)

    def moved(self, by_us: int) -> Self:
        return structs.replace(self, timeline=replace(self.timeline, start_us=self.timeline.start_us + by_us))


class _RowFinder:
    """Looks up the sensors of these records in a file's rows, which it unpacks only if it must."""

    def __init__(self, rows: FileRows, records: RecordBookmarks) -> None:
        self._rows, self._records = rows, records

    @cached_property
    def _unpacked(self) -> tuple[NDArray[np.uint8], NDArray[np.int64]]:
        own = msgspec.msgpack.decode(zlib.decompress(self._rows.names))
        columns = {name: column for column, name in enumerate(own)}
        return self._rows.bits(), np.array([columns.get(name, -1) for name in self._records.names])

    def had(self, readings: NDArray[np.bool_], times: Times) -> NDArray[np.bool_]:
        """For each of the `readings`, whether its sensor had one in the record to which its time belongs.

        A sound row beside an unusable one fills nothing in. So where the rows may differ, the played grid's
        own row must have become usable.
        """
        rows = self._rows
        earliest, latest = rows.timeline.rounds(np.array([times[0].min(), times[-1].max()]))
        if latest < rows.first or earliest >= rows.stop:
            return np.zeros(1, bool)
        (bits, columns), records = self._unpacked, rows.timeline.rounds(times) - rows.first
        kept = records.clip(0, bits.shape[1] - 1)
        heard, unusable = bits[:, kept, columns // 8] & (128 >> columns % 8) > 0
        heard &= (kept == records) & (columns >= 0)
        mended = heard & unusable & readings
        if mended.any() and not self._records.takes_same_rows_as(rows.timeline):
            mended &= self._records.usable_on(rows.timeline, times)
        return np.asarray(heard & ~mended)


def _held_against(
    played: Sequence[FileRows], records: RecordBookmarks, stop: int
) -> Iterator[tuple[NDArray[np.bool_], NDArray[np.bool_], Times]]:
    """Some rows at a time: where the records have a reading, where a played file had one, and the times."""
    finders, unusable = [_RowFinder(each, records) for each in played], FileRows.of(records).bits()[1]
    for heard, times in records.taken(stop):
        own, unusable = np.split(unusable, [len(heard)])
        readings, had = heard & (np.unpackbits(own, axis=1, count=heard.shape[1]) == 0), np.zeros_like(heard)
        for finder in finders:
            had |= finder.had(readings, times)
        yield readings, had, times


class FileTally(Struct, frozen=True):
    """It goes by sensors' names and readings' own times, so it outlasts a change of roster or of rounds."""

    seal: int
    """Of its placing, whose number a restore may give to another file."""
    units: dict[int, str]
    """By lane, the last that any file has named."""
    since_us: dict[str, int]
    """The time from which each sensor's readings have been due."""
    own: FileRows
    earlier: tuple[FileRows, ...] = ()
    repeated: int = 0
    """So many of its first records add nothing to the earlier files."""
    sound_us: int | None = None
    """It cannot tell what was played before that time. None if it has missed nothing."""
    spent: tuple[str, ...] = ()
    """The sensors whose reading in its first new record has been played from the last file."""
    is_whole: bool = True
    untallied: object = None
    """0.4.1 said with either of these that it began after other files had been played."""

    def upgraded(self) -> Self:
        if self.is_whole and self.untallied is None:
            return self
        return structs.replace(self, sound_us=min(self.since_us.values()), is_whole=True, untallied=None)

    def timed(self, record: int, time_ms: int) -> Self:
        """With that record at that time, as a revision may have dated the file anew."""
        by_ms = int(time_ms - self.own.timeline.time_us(record) / 1000)
        by_us = 1000 * by_ms
        return structs.replace(
            self,
            since_us={name: time + by_us for name, time in self.since_us.items()},
            sound_us=None if self.sound_us is None else self.sound_us + by_us,
            own=self.own.moved(by_us),
            earlier=tuple(each.moved(by_us) for each in self.earlier),
        )

    def until(self, mark: Bookmark) -> tuple[FileRows, ...]:
        return *self.earlier, self.own.cut(min(self.repeated, mark.count - 1), mark.count)

    def filled_in(self, mark: Bookmark, records: RecordBookmarks, stop: int) -> list[int]:
        """Those of the records before `stop` that have a reading which no played file had."""
        since_us = np.array([self.since_us.get(name, np.iinfo(np.int64).max) for name in records.names])
        found = [np.zeros(0, bool)]
        for readings, had, times in _held_against(self.until(mark), records, stop):
            found.append(np.asarray((readings & ~had & (times >= since_us)).any(1)))
        return [*map(int, np.flatnonzero(np.concatenate(found)))]

    def played_of(self, mark: Bookmark, records: RecordBookmarks, record: int) -> list[str] | None:
        """The sensors whose reading in that record has been played, if all others were taken after those."""
        ((readings, had, times),) = deque(_held_against(self.until(mark), records, record + 1), maxlen=1)
        if (
            mark.late_us is None
            or (times[-1][readings[-1] & ~had[-1]] <= 1000 * mark.time_ms + mark.late_us).any()
        ):
            return None
        return [*compress(records.names, had[-1])]


class FileTallies:
    """By placing. It writes to the first of the hosts' `folders`. No failure here stops a host."""

    def __init__(self, *folders: Path) -> None:
        self._paths = [folder / _FILE for folder in folders]
        self._writer = Threads("tally")
        self._writing: tuple[Future[None], dict[int, FileTally]] | None = None

    def load(self, placing: int) -> FileTally | None:
        if self._writing and not self._writing[0].done():
            return self._writing[1].get(placing)
        for path in self._paths:
            try:
                saved = msgspec.msgpack.decode(zlib.decompress(path.read_bytes()), type=dict[int, FileTally])
            except FileNotFoundError:
                continue
            except (OSError, zlib.error, msgspec.DecodeError) as error:
                log.warning("cannot read %s (%s); carrying on without it", path, error)
                continue
            if placing in saved:
                return saved[placing].upgraded()
        return None

    def save(self, tallies: dict[int, FileTally]) -> None:
        """Rounds wait for this. So a slow write goes on by itself, and none behind it is awaited."""
        is_stuck = self._writing and not self._writing[0].done()
        self._writing = self._writer.submit(self._write, tallies), tallies
        with suppress(TimeoutError):
            self._writing[0].result(0 if is_stuck else _WRITE_S)

    def _write(self, tallies: dict[int, FileTally]) -> None:
        for path in self._paths[:1]:
            try:
                write_whole(path, zlib.compress(msgspec.msgpack.encode(tallies)))
            except OSError as error:
                log.warning("cannot write %s (%s); carrying on", path, error.strerror)
