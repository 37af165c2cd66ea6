"""Records that are held as lying ahead. Their repeats in later files or messages must not come true."""

import hashlib
import sqlite3
from collections.abc import Callable, Iterator, Sequence
from itertools import groupby
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.feed.repeated_hour import LEAST_VALUES
from oddspan.site.formats.times import SECOND_US, Times

AHEAD_US: Final = 300 * SECOND_US
"""A logger's clock may be so far ahead. One record from further on would make all that follow late."""
_DIGEST_BYTES: Final = 16


class DatedLines(NamedTuple):
    times: Times
    texts: Sequence[str]
    rows: NDArray[np.int64]
    headings: Sequence[str]
    """Of their values, as another logger's lines may be the same."""
    undated: Callable[[str], str]
    """A line without its time."""

    def _digest(self, texts: Iterator[str]) -> bytes:
        return hashlib.sha256("\n".join([*self.headings, *texts]).encode()).digest()[:_DIGEST_BYTES]

    def digest_of_values(self, run: list[int]) -> bytes:
        return self._digest(self.undated(self.texts[index]) for index in run)

    def records(
        self, chosen: NDArray[np.bool_], starts: Sequence[int]
    ) -> Iterator[tuple[int, bytes, list[int]]]:
        """Each run of lines with one time, and its digest. A small one may well be repeated by chance."""
        runs = np.cumsum(np.diff(self.times, prepend=0) != 0) + np.searchsorted(starts, self.rows, "right")
        for _, group in groupby(np.flatnonzero(chosen).tolist(), runs.item):
            if len(run := list(group)) * len(self.headings) >= LEAST_VALUES:
                yield int(self.times[run[0]]), self._digest(self.texts[n].strip() for n in run), run


class AheadRecords(NamedTuple):
    db: sqlite3.Connection
    file: str
    """Stands for the content that is being read. A line that is appended to the same is no repeat."""
    starts: Sequence[int] = ()
    """If several messages are read together, the row with which each begins."""

    def keep(self, lines: DatedLines, ahead: NDArray[np.bool_]) -> None:
        """Each is kept as its own digest, followed by that of its values."""
        records = lines.records(ahead, self.starts)
        rows = [(time_us, own + lines.digest_of_values(run), self.file) for time_us, own, run in records]
        self.db.executemany("INSERT OR IGNORE INTO ahead VALUES (?, ?, ?)", rows)

    def repeats(self, lines: DatedLines, ahead: NDArray[np.bool_]) -> list[int]:
        """The indices of those that no longer lie `ahead`.

        A kept record is forgotten once a true one has its values, at most `AHEAD_US` before its time. That
        one was taken after it came, so the gauges are steady, and will give the same record again.
        """
        span = int(lines.times.min()), int(lines.times.max()) + AHEAD_US
        if not self.db.execute("SELECT 1 FROM ahead WHERE time_us BETWEEN ? AND ? LIMIT 1", span).fetchall():
            return []
        same = f"SELECT 1 FROM ahead WHERE time_us = ? AND substr(digest, 1, {_DIGEST_BYTES}) = ?"
        forget = f"DELETE FROM ahead WHERE time_us > ? AND time_us <= ? AND substr(digest, -{_DIGEST_BYTES})"
        found = []
        for time_us, digest, run in lines.records(~ahead, self.starts):
            if self.db.execute(f"{same} AND file != ?", (time_us, digest, self.file)).fetchall():
                found += run
            else:
                self.db.execute(f"{forget} = ?", (time_us, time_us + AHEAD_US, lines.digest_of_values(run)))
        return found
