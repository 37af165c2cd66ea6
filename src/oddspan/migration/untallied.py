"""Holding a readings file against the rounds of 0.4.0, whose hosts kept no tally of the played readings."""

from collections.abc import Sequence

import numpy as np
from msgspec import msgpack

from oddspan.site.bookmarks import Bookmark, RecordBookmarks
from oddspan.site.formats.timeline import Timeline


def is_untallied(bookmark: bytes) -> bool:
    return bool(bookmark) and msgpack.decode(bookmark, type=Bookmark).steady_ms is None


def unproved(rounds: Sequence[tuple[bytes, bool]], records: RecordBookmarks, stop: int) -> list[int]:
    """The records before `stop` that none of these rounds shows to have been played as they are now.

    A fast logger's rounds at other times took other rows. For those it is enough that no reading was lacking.
    """
    own, proved = records.timeline, set()
    for bookmark, is_whole in rounds:
        mark = msgpack.decode(bookmark, type=Bookmark)
        if 0 <= (record := int(own.rounds(np.array(1000 * mark.time_ms)))) < stop:
            is_shifted = not records.takes_same_rows_as(Timeline(1000 * mark.time_ms, own.interval_us))
            if records.bookmark(record).checksum == mark.checksum or (is_shifted and is_whole):
                proved.add(record)
    return [record for record in range(stop) if record not in proved]
