"""What a host remembers of the readings files that it has played, to hold the next one against."""

import logging
import zlib
from collections.abc import Sequence
from dataclasses import replace
from functools import cached_property
from pathlib import Path
from typing import Final, Self

import msgspec
import numpy as np
from msgspec import Struct, structs
from numpy.typing import NDArray

from oddspan.runtime.files import write_whole
from oddspan.site.bookmarks import Bookmark, RecordBookmarks
from oddspan.site.formats.timeline import Timeline
from oddspan.site.formats.times import Times

log = logging.getLogger(__name__)

_FILE: Final = "played"


class FileRows(Struct, frozen=True):
    """Which sensors have a reading in a file's records from `first` to before `stop`."""

    timeline: Timeline
    first: int
    stop: int
    names: bytes
    heard: bytes
    """As in `RecordBookmarks`. These two are compressed."""

    @classmethod
    def of(cls, records: RecordBookmarks) -> Self:
        names = zlib.compress(msgspec.msgpack.encode(records.names))
        return cls(records.timeline, 0, len(records), names, records.heard)

    def bits(self) -> NDArray[np.uint8]:
        return np.frombuffer(zlib.decompress(self.heard), np.uint8).reshape(self.stop - self.first, -1)

    def cut(self, first: int, stop: int) -> Self:
        heard = zlib.compress(self.bits()[first - self.first : stop - self.first].tobytes())
        return structs.replace(self, first=first, stop=stop, heard=heard)

    def moved(self, by_us: int) -> Self:
        return structs.replace(self, timeline=replace(self.timeline, start_us=self.timeline.start_us + by_us))


class _RowFinder:
    """Looks up these sensors in a file's rows, which it unpacks only if it must."""

    def __init__(self, rows: FileRows, names: Sequence[str]) -> None:
        self._rows, self._names = rows, names

    @cached_property
    def _unpacked(self) -> tuple[NDArray[np.uint8], NDArray[np.int64]]:
        own = msgspec.msgpack.decode(zlib.decompress(self._rows.names))
        columns = {name: column for column, name in enumerate(own)}
        return self._rows.bits(), np.array([columns.get(name, -1) for name in self._names])

    def had(self, times: Times) -> NDArray[np.bool_]:
        """Whether each sensor had a reading in the record to which that time belongs."""
        rows = self._rows
        earliest, latest = rows.timeline.rounds(np.array([times[0].min(), times[-1].max()]))
        if latest < rows.first or earliest >= rows.stop:
            return np.zeros(1, bool)
        (bits, columns), records = self._unpacked, rows.timeline.rounds(times) - rows.first
        kept = records.clip(0, len(bits) - 1)
        is_set = bits[kept, columns // 8] & (128 >> columns % 8) > 0
        return np.asarray(is_set & (kept == records) & (columns >= 0))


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
    is_whole: bool = True
    """False if the tally of those files was lost."""
    spent: tuple[str, ...] = ()
    """The sensors whose reading in its first new record has been played from the last file."""

    def timed(self, record: int, time_ms: int) -> Self:
        """With that record at that time, as a revision may have dated the file anew."""
        by_us = 1000 * int(time_ms - self.own.timeline.time_us(record) / 1000)
        return structs.replace(
            self,
            since_us={name: time + by_us for name, time in self.since_us.items()},
            own=self.own.moved(by_us),
            earlier=tuple(each.moved(by_us) for each in self.earlier),
        )

    def until(self, mark: Bookmark) -> tuple[FileRows, ...]:
        return *self.earlier, self.own.cut(min(self.repeated, mark.count - 1), mark.count)

    def filled_in(self, mark: Bookmark, records: RecordBookmarks, stop: int) -> list[int]:
        """Those of the records before `stop` that have a reading which no played file had."""
        finders = [_RowFinder(each, records.names) for each in self.until(mark)]
        since_us = np.array([self.since_us.get(name, np.iinfo(np.int64).max) for name in records.names])
        found = [np.zeros(0, bool)]
        for heard, times in records.taken(stop):
            new = heard & (times >= since_us)
            for finder in finders:
                new &= ~finder.had(times)
            found.append(np.asarray(new.any(1)))
        return [*map(int, np.flatnonzero(np.concatenate(found)))]


class FileTallies:
    """By placing. It writes to the first of the hosts' `folders`. No failure here stops a host."""

    def __init__(self, *folders: Path) -> None:
        self._paths = [folder / _FILE for folder in folders]

    def load(self, placing: int) -> FileTally | None:
        for path in self._paths:
            try:
                saved = msgspec.msgpack.decode(zlib.decompress(path.read_bytes()), type=dict[int, FileTally])
            except FileNotFoundError:
                continue
            except (OSError, zlib.error, msgspec.DecodeError) as error:
                log.warning("cannot read %s (%s); carrying on without it", path, error)
                continue
            if placing in saved:
                return saved[placing]
        return None

    def save(self, tallies: dict[int, FileTally]) -> None:
        for path in self._paths[:1]:
            try:
                write_whole(path, zlib.compress(msgspec.msgpack.encode(tallies)))
            except OSError as error:
                log.warning("cannot write %s (%s); carrying on", path, error.strerror)
