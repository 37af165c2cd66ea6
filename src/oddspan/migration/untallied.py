"""Holding a readings file against the rounds of 0.4.0, whose hosts kept no tally of the played readings."""

from collections.abc import Sequence

import numpy as np
from msgspec import msgpack
from numpy.typing import NDArray

from oddspan.site.bookmarks import Bookmark, RecordBookmarks
from oddspan.site.formats.timeline import Timeline

Spans = tuple[tuple[int, int], ...]
"""Each has a first and a last Unix time in ms. The one that was played last comes first."""


def is_untallied(bookmark: bytes) -> bool:
    return bool(bookmark) and msgpack.decode(bookmark, type=Bookmark).steady_ms is None


def played_spans(bookmarks: Sequence[bytes], records: RecordBookmarks, interval_ms: float) -> Spans:
    """Of those bookmarks, newest first. The oldest also stands for its file's records before it."""
    marks = [*filter(records.shares_clock, (msgpack.decode(each, type=Bookmark) for each in bookmarks))]
    oldest = ((round(each.time_ms - (each.count - 1) * interval_ms), each.taken_ms) for each in marks[-1:])
    return *((each.time_ms, each.taken_ms) for each in marks[:-1]), *oldest


def within_spans(spans: Spans, mark: Bookmark, records: RecordBookmarks, first: int) -> list[int]:
    """The records from `first` that lie in a span ahead of the bookmark.

    Nothing is known of the time before the oldest, so a file that reaches that span is in doubt up to it.
    """
    found: set[int] = set()
    for first_ms, last_ms in (each for each in spans if each[1] > mark.time_ms):
        start, stop = max(records.until(round(first_ms - records.interval_ms)), first), records.until(last_ms)
        if start < stop:
            found.update(range(first if (first_ms, last_ms) == spans[-1] else start, stop))
    return sorted(found)


def unproved(
    rounds: Sequence[tuple[bytes, bool, int | None]], records: RecordBookmarks, usable: NDArray[np.uint8]
) -> list[int]:
    """Of the first records, those that none of these rounds shows to have been played as they are now.

    `usable` has a row for each, with a bit for each reading. A checksum covers no temperature and no range.
    A fast logger's rounds at other times took other rows. For those it is enough that no reading was lacking.
    """
    own, stop, proved = records.timeline, len(usable), set()
    for bookmark, is_whole, most in rounds:
        mark = msgpack.decode(bookmark, type=Bookmark)
        if 0 <= (record := int(own.rounds(np.array(1000 * mark.time_ms)))) < stop:
            is_shifted = not records.takes_same_rows_as(Timeline(1000 * mark.time_ms, own.interval_us))
            is_same = records.bookmark(record).checksum == mark.checksum
            has_more = most is not None and np.unpackbits(usable[record]).sum() > most
            if (is_same and not has_more) or (is_shifted and is_whole):
                proved.add(record)
    return [record for record in range(stop) if record not in proved]
