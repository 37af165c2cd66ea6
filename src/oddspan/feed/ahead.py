"""Records that are held as lying ahead. Their repeats in later files or messages must not come true."""

import hashlib
import sqlite3
from collections.abc import Iterator, Sequence
from itertools import groupby
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.feed.repeated_hour import LEAST_VALUES
from oddspan.site.formats.times import Times


class DatedLines(NamedTuple):
    times: Times
    texts: Sequence[str]
    rows: NDArray[np.int64]
    headings: Sequence[str]
    """Of their values, as another logger's lines may be the same."""

    def records(
        self, chosen: NDArray[np.bool_], starts: Sequence[int]
    ) -> Iterator[tuple[int, bytes, list[int]]]:
        """Each run of lines with one time, and its digest. A small one may well be repeated by chance."""
        runs = np.cumsum(np.diff(self.times, prepend=0) != 0) + np.searchsorted(starts, self.rows, "right")
        for _, group in groupby(np.flatnonzero(chosen).tolist(), runs.item):
            if len(run := list(group)) * len(self.headings) >= LEAST_VALUES:
                text = "\n".join([*self.headings, *(self.texts[index].strip() for index in run)])
                yield int(self.times[run[0]]), hashlib.sha256(text.encode()).digest()[:16], run


class AheadRecords(NamedTuple):
    db: sqlite3.Connection
    file: str
    """Stands for the content that is being read. A line that is appended to the same is no repeat."""
    starts: Sequence[int] = ()
    """If several messages are read together, the row with which each begins."""

    def keep(self, lines: DatedLines, ahead: NDArray[np.bool_]) -> None:
        rows = [(time_us, digest, self.file) for time_us, digest, _ in lines.records(ahead, self.starts)]
        self.db.executemany("INSERT OR IGNORE INTO ahead VALUES (?, ?, ?)", rows)

    def repeats(self, lines: DatedLines, ahead: NDArray[np.bool_]) -> list[int]:
        """The indices of those that no longer lie `ahead`."""
        sql = "SELECT time_us, digest FROM ahead WHERE time_us BETWEEN ? AND ? AND file != ?"
        kept = {*self.db.execute(sql, (int(lines.times.min()), int(lines.times.max()), self.file))}
        chosen = ~ahead & np.isin(lines.times, [time_us for time_us, _ in kept])
        records = lines.records(chosen, self.starts) if kept else ()
        return [index for time_us, digest, run in records if (time_us, digest) in kept for index in run]
