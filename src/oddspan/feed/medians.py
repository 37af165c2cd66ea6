"""A feed's part in the archive: each judged round's readings go into the spool's book of medians."""

from collections.abc import Sequence
from functools import partial
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.feed.cells import RoundRecords
from oddspan.feed.revision_intervals import Gauging, Hearing, RevisionIntervals
from oddspan.feed.spool import FeedSpool
from oddspan.feed.stored_rounds import packed
from oddspan.medians.rule import Ints
from oddspan.protocol.medians import BLOCK_MS
from oddspan.settings.values import in_range
from oddspan.site.model import Site

_COLD: Final = "CREATE TABLE IF NOT EXISTS median_cold (place INTEGER PRIMARY KEY, sensors BLOB)"
"""The readings that lacked their temperature. They count for a median, though no verdict has covered them."""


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
        readings = spool.medians.columns.readings(site, sensors, values[columns], warmth)
        spool.medians.take(time_ms, digest, readings, now_s)
        if (cold := (gauging.per_kelvin != 0) & np.isnan(celsius) & ~np.isnan(values)).any():
            for (bits,) in spool.db.execute("SELECT sensors FROM median_cold WHERE place = ?", (this.place,)):
                cold |= cells.unpacked(bits)
            spool.db.execute("REPLACE INTO median_cold VALUES (?, ?)", (this.place, packed(cold)))


def keep_refusal(
    spool: FeedSpool, cells: RoundRecords, intervals: RevisionIntervals, place: int, now_s: float
) -> None:
    """A round without records gives its block gaps, unless others have readings."""
    site = intervals.at(place).site
    none = np.full(site.sensors, np.nan)
    readings = spool.medians.columns.readings(site, np.arange(site.sensors), none, none)
    spool.medians.take(cells.time_us(place) // 1000, intervals.digests[site.revision], readings, now_s)


def follow(spool: FeedSpool, cells: RoundRecords, intervals: RevisionIntervals, now_s: float) -> None:
    """Call this under each new history, before any round is judged."""
    spool.db.execute(_COLD)
    spool.medians.judged = partial(_judged, spool, cells, intervals.latest.site)
    spool.medians.doubted = partial(_doubted, spool, cells, intervals.latest)
    _keep_earlier(spool, cells, intervals, now_s)


def _judged(spool: FeedSpool, cells: RoundRecords, site: Site, block: int) -> Ints:
    """The spool knows for good which readings verdicts have covered, and a new one learns it from the log."""
    counts = np.zeros(cells.width, np.int64)
    sql = """SELECT covered, coalesce(sensors, x''), count(*) FROM rounds LEFT JOIN median_cold USING (place)
        WHERE place >= ? AND place < ? GROUP BY 1, 2"""
    places = _first_place(cells, block), _first_place(cells, block + 1)
    for covered, cold, rounds in spool.db.execute(sql, places):
        counts += rounds * (cells.unpacked(covered) | cells.unpacked(cold))
    return np.append(counts[cells.columns[: site.sensors]], 0)[spool.medians.columns.numbers(site)]


def _doubted(spool: FeedSpool, cells: RoundRecords, gauging: Gauging, block: int) -> NDArray[np.bool_]:
    """Of a round that the spool knows only from the log, it cannot tell who lacked just a temperature."""
    is_doubted, site = np.zeros(cells.width, bool), gauging.site
    sql = "SELECT DISTINCT covered FROM rounds WHERE place >= ? AND place < ? AND touched_s = 0"
    for (covered,) in spool.db.execute(sql, (_first_place(cells, block), _first_place(cells, block + 1))):
        is_doubted |= (gauging.per_kelvin != 0) & ~cells.unpacked(covered)
    return np.append(is_doubted[cells.columns[: site.sensors]], False)[spool.medians.columns.numbers(site)]


def _first_place(cells: RoundRecords, block: int) -> int:
    return -((cells.time_us(0) - 1000 * block * BLOCK_MS) // cells.round_us)


def _keep_earlier(spool: FeedSpool, cells: RoundRecords, intervals: RevisionIntervals, now_s: float) -> None:
    """A spool from before the archive has judged some of the open block's rounds without the book."""
    if spool.state.head and not spool.medians.columns:
        block = cells.time_us(spool.state.head) // 1000 // BLOCK_MS
        places = _first_place(cells, block), spool.state.head - 1
        sql = "SELECT place FROM rounds WHERE place BETWEEN ? AND ? AND cells IS NOT NULL"
        for (place,) in spool.db.execute(sql, places).fetchall():
            keep_readings(spool, cells, intervals, intervals.hearings(cells.load(place)), now_s)
