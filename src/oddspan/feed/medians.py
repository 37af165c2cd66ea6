"""A feed's part in the archive: each judged round's readings go into the spool's book of medians."""

from collections.abc import Sequence

import numpy as np

from oddspan.feed.cells import RoundRecords
from oddspan.feed.revision_intervals import Hearing, RevisionIntervals
from oddspan.feed.spool import FeedSpool
from oddspan.protocol.medians import BLOCK_MS
from oddspan.settings.values import in_range


def keep_readings(
    spool: FeedSpool,
    cells: RoundRecords,
    intervals: RevisionIntervals,
    hearings: Sequence[Hearing],
    now_s: float,
) -> None:
    """Of one round, each under the revision that it goes by."""
    for gauging, this, own in hearings:
        site, (values, celsius) = gauging.site, this.cells["value"].T
        values = np.where(own, in_range(values, site.channels, gauging.channels), np.nan)
        sensors, columns = np.arange(site.sensors), cells.columns[: site.sensors]
        time_ms, digest = cells.time_us(this.place) // 1000, intervals.digests[site.revision]
        warmth = np.where(own, celsius, np.nan)[columns]
        spool.medians.take(time_ms, site, digest, sensors, values[columns], warmth, now_s)


def keep_earlier(spool: FeedSpool, cells: RoundRecords, intervals: RevisionIntervals, now_s: float) -> None:
    """A spool from before the archive has judged some of the open block's rounds without the book."""
    if spool.state.head and spool.medians.is_empty:
        begun_us = cells.time_us(spool.state.head) // 1000 // BLOCK_MS * BLOCK_MS * 1000
        places = -((cells.time_us(0) - begun_us) // cells.round_us), spool.state.head - 1
        sql = "SELECT place FROM rounds WHERE place BETWEEN ? AND ? AND cells IS NOT NULL"
        for (place,) in spool.db.execute(sql, places).fetchall():
            keep_readings(spool, cells, intervals, intervals.hearings(cells.load(place)), now_s)
