"""The baselines and channels of the revisions that a restore has lost.

The gauges are still those of the lost revision. So a revision from before the loss takes none of their
readings for which it has another baseline or channel. Those wait until the operator saves one.
"""

import zlib
from functools import lru_cache

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from oddspan.feed.cells import RoundRecords
from oddspan.feed.spool import Era, FeedSpool
from oddspan.feed.units import KEPT_REVISIONS
from oddspan.site.history import History


class _Setback(Struct):
    eras: list[Era]
    """Of the lost revisions. The last has no end."""
    digests: list[bytes]
    """Of all revisions before the loss."""


class LostBaselines:
    """Under one history. Make it before the eras are changed for that, and have it `keep` them after."""

    def __init__(self, spool: FeedSpool, history: History, cells: RoundRecords) -> None:
        self._spool, self._history, self._cells = spool, history, cells
        self._setbacks = spool.recall("setbacks", list[_Setback]) or []
        known = spool.recall("digests", list[bytes]) or []
        lost = {*known}.difference(history.digests)
        if eras := [each for each in spool.state.eras if each[1] in lost]:
            self._setbacks.append(_Setback(eras, known))
            spool.remember("setbacks", self._setbacks)
        spool.remember("digests", history.digests)
        self._unlike = lru_cache(KEPT_REVISIONS**2)(self._compare)

    def keep(self) -> None:
        db, digests = self._spool.db, self._history.digests
        kept = {digest for (digest,) in db.execute("SELECT digest FROM baselines")}
        for digest in {digest for _, digest in self._spool.state.eras}.intersection(digests) - kept:
            body = zlib.compress(self._terms(digests.index(digest)).astype("<f8").tobytes())
            db.execute("INSERT INTO baselines VALUES (?, ?)", (digest, body))

    def _terms(self, revision: int) -> NDArray[np.float64]:
        """By column: whether it measures, and its lane, zero and slope."""
        site = self._history.sites[revision]
        rows = site.measures(sensors := np.arange(site.sensors)), *site.gauging(sensors)[:3]
        return np.array([*map(self._cells.spread, rows)])

    def _compare(self, revision: int, digest: bytes) -> NDArray[np.bool_]:
        unlike = np.zeros(self._cells.width, bool)
        for (body,) in self._spool.db.execute("SELECT body FROM baselines WHERE digest = ?", (digest,)):
            then = np.frombuffer(zlib.decompress(body), "<f8").reshape(4, -1)
            width = then.shape[1]
            unlike[:width] = (then[0] > 0) & (then != self._terms(revision)[:, :width]).any(axis=0)
        return unlike

    def bar(self, revision: int, places: NDArray[np.int64], columns: NDArray[np.int64]) -> NDArray[np.bool_]:
        """Which of these readings that revision must not take."""
        barred = np.zeros(len(columns), bool)
        for setback in (each for each in self._setbacks if self._history.digests[revision] in each.digests):
            eras = np.searchsorted([first for first, _ in setback.eras], places, "right") - 1
            for era in np.unique(eras[eras >= 0]).tolist():
                barred |= (eras == era) & self._unlike(revision, setback.eras[era][1])[columns]
        return barred
