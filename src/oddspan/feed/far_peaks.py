"""The peaks of records that go by another revision than their round's own record, as beside a new zero.

Each is held against the limits of its own revision, and gives a verdict of peaks under that. It does so at
once if it passes a limit that none of them has yet shown. One that only goes further waits as long as usual.
"""

from collections.abc import Callable, Iterator
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.feed.cells import RoundRecords
from oddspan.feed.revision_intervals import UNTAKEN, RevisionIntervals
from oddspan.feed.spool import FeedSpool, Layer
from oddspan.feed.stored_rounds import Chosen
from oddspan.log.decision import Decision

_ROW: Final = np.dtype(
    [
        ("rowid", "i8"),
        ("sensor", "i8"),
        ("label", "u2"),
        ("offset_s", "f4"),
        ("value", "f8"),
        ("celsius", "f8"),
        ("came_s", "f8"),
    ]
)
_JUDGED_AS_A_RIVAL: Final = """
DELETE FROM far_peaks WHERE place = ?1 AND came_s IS NOT NULL AND (sensor, value) IN (
    SELECT sensor, value FROM rivals WHERE place = ?1 AND layer = 0 AND came_s IS NULL
)"""


class _News(NamedTuple):
    """For one verdict: of one revision, and of one side."""

    revision: int
    rows: Chosen
    verdict: Decision
    is_urgent: bool


class FarPeaks:
    """Under one history."""

    def __init__(
        self, spool: FeedSpool, cells: RoundRecords, intervals: RevisionIntervals, usual_s: float
    ) -> None:
        self._db, self._cells, self._intervals, self._usual_s = spool.db, cells, intervals, usual_s

    def is_urgent(self, place: int) -> bool:
        rows = self._rows(place)
        return bool(len(rows)) and any(each.is_urgent for each in self._news(place, rows))

    def judge(self, places: range, now_s: float, most: int, send: Callable[[int, Decision], bytes]) -> bool:
        """Returns whether it has sent any verdict."""
        sql = "SELECT place, min(came_s) FROM far_peaks WHERE came_s IS NOT NULL"
        sql += " AND place >= ? AND place < ? GROUP BY place LIMIT ?"
        had_any = False
        for place, came_s in self._db.execute(sql, (places.start, places.stop, most)).fetchall():
            self._db.execute(_JUDGED_AS_A_RIVAL, (place,))
            rows, this = self._rows(place), self._cells.load(place)
            is_open = this.opened_s is not None
            may_wait = is_open or 0 <= now_s - came_s < self._usual_s
            waits = np.isnan(rows["celsius"]) & may_wait & self._need_warmth(place, rows)
            for news in self._news(place, rows):
                if is_open or (may_wait and not news.is_urgent) or self._overtakes(place, news.revision):
                    waits |= news.rows
                else:
                    self._update("came_s = NULL, verdict = ?", send(place, news.verdict), rows[news.rows])
                    had_any = True
            self._update("came_s = ?", came_s, rows[waits & (rows["came_s"] > came_s)])
            spent = rows["rowid"][~waits, None].tolist()
            self._db.executemany("DELETE FROM far_peaks WHERE rowid = ? AND came_s IS NOT NULL", spent)
        return had_any

    def _update(self, change: str, value: object, rows: NDArray[np.void]) -> None:
        sql = f"UPDATE far_peaks SET {change} WHERE rowid = ?"
        self._db.executemany(sql, [(value, each) for each in rows["rowid"].tolist()])

    def _overtakes(self, place: int, revision: int) -> bool:
        """Until a round is saved, the log could take a verdict under a later revision in its stead."""
        own = self._intervals.at(place).site.revision
        sql = "SELECT 1 FROM outbox WHERE (place, digest) = (?, ?)"
        return revision > own and bool(
            self._db.execute(sql, (place, self._intervals.digests[own])).fetchone()
        )

    def _rows(self, place: int) -> NDArray[np.void]:
        """One without a temperature gets its round's. `came_s` is NaN once it has been shown."""
        sql = f"SELECT {', '.join(_ROW.names or ())} FROM far_peaks WHERE place = ?"
        rows = np.array(self._db.execute(sql, (place,)).fetchall(), _ROW)
        if (cold := np.isnan(rows["celsius"])).any():
            warmths = self._cells.load(place).cells["value"][:, Layer.TEMPERATURES]
            rows["celsius"][cold] = warmths[rows["sensor"][cold]]
        return rows

    def _by_revision(self, place: int, rows: NDArray[np.void]) -> Iterator[tuple[int, Chosen]]:
        places = np.full(len(rows), place)
        takers = self._intervals.takers(places, rows["sensor"], rows["label"], rows["offset_s"])
        return ((each, takers == each) for each in sorted({*takers.tolist()} - {UNTAKEN}))

    def _need_warmth(self, place: int, rows: NDArray[np.void]) -> Chosen:
        needs = np.zeros(len(rows), bool)
        for revision, own in self._by_revision(place, rows):
            needs |= own & (self._intervals.under(revision).per_kelvin[rows["sensor"]] != 0)
        return needs

    def _news(self, place: int, rows: NDArray[np.void]) -> Iterator[_News]:
        columns, is_shown = rows["sensor"], np.isnan(rows["came_s"])
        for revision, own in self._by_revision(place, rows):
            gauging = self._intervals.under(revision)
            outwards = np.array([[-1], [1]]) * gauging.steps_of(columns, rows["value"], rows["celsius"])
            peaks, known = np.full((2, 2, self._cells.width), np.nan)
            for furthest, chosen in (peaks, own & ~is_shown), (known, own & is_shown):
                np.fmax.at(furthest.T, columns[chosen], outwards.T[chosen])
            passed = gauging.passed(peaks)
            listed, fresh = passed.any(axis=1) & ~(peaks <= known), passed & ~gauging.passed(known)
            for side in np.flatnonzero(listed.any(axis=1)):
                chosen = own & ~is_shown & listed[side, columns] & (outwards[side] == peaks[side, columns])
                verdict = gauging.peaks(np.where(listed[side], (2 * side - 1) * peaks[side], np.nan))
                yield _News(revision, chosen, verdict, bool(fresh[side].any()))
