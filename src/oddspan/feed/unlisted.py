"""Readings whose sensors a restore has taken out of the site. They are judged once a revision adds those."""

import numpy as np
from numpy.typing import NDArray

from oddspan.feed.cells import RoundRecords, packed
from oddspan.feed.notices import Notices
from oddspan.feed.spool import FeedSpool
from oddspan.site.formats.roster import some
from oddspan.site.model import Site


class Unlisted:
    def __init__(self, spool: FeedSpool, cells: RoundRecords, notices: Notices) -> None:
        self._db, self._cells, self._notices = spool.db, cells, notices

    def revise(self, site: Site, in_use: NDArray[np.bool_]) -> None:
        """Reopens the rounds that have any of these columns. Call this before anything else too."""
        db, self._waiting = self._db, np.zeros_like(in_use)
        self._lost = ~np.isin(self._cells.names, site.settings.readings.ignore or [""])
        """Neither retired nor passed over."""
        self._lost[self._cells.columns] = False
        for place, bits in db.execute("SELECT place, sensors FROM unlisted").fetchall():
            own = self._cells.unpacked(bits)
            self._waiting |= own & ~in_use
            if back := [(place, column) for column in np.flatnonzero(own & in_use).tolist()]:
                db.execute("DELETE FROM unlisted WHERE place = ?", (place,))
                db.execute("UPDATE rounds SET opened_s = touched_s WHERE place = ?", (place,))
                db.executemany("UPDATE rivals SET came_s = 0 WHERE place = ? AND sensor = ?", back)
        self._tell()

    def keep(self, place: int, columns: NDArray[np.bool_]) -> None:
        if columns.any():
            self._db.execute("REPLACE INTO unlisted VALUES (?, ?)", (place, packed(columns)))
            self._waiting |= columns
            self._tell()

    def _tell(self) -> None:
        text = "readings wait for a revision that adds their sensors again; sensors: "
        names = (missed := self._waiting & self._lost).any() and some(self._cells.names, missed)
        self._notices.state(self, f"{text}{names}" if names else None)
