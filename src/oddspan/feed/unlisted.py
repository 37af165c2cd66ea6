"""Readings that no revision takes, as after a restore that has lost their sensors. They wait for one."""

import numpy as np
from numpy.typing import NDArray

from oddspan.feed.cells import OpenRound, RoundRecords, packed
from oddspan.feed.eras import Eras
from oddspan.feed.notices import Notices
from oddspan.feed.spool import FeedSpool
from oddspan.site.formats.roster import some


class Unlisted:
    def __init__(self, spool: FeedSpool, cells: RoundRecords, notices: Notices) -> None:
        self._db, self._since_us, self._cells, self._notices = spool.db, spool.since_us, cells, notices

    def revise(self, ignored: set[str], in_use: NDArray[np.bool_], awaited: NDArray[np.bool_]) -> None:
        """Reopens the rounds whose readings a revision may now take. Call this before anything else too."""
        db, self._waiting, self._in_use = self._db, np.zeros_like(in_use), in_use
        self._barred = np.zeros_like(in_use)
        """Of those that wait, the ones that do so for a restore. The others only lack their unit."""
        self._lost = np.ones_like(in_use)
        """A restore has taken them out, and no operator."""
        self._lost[self._cells.columns] = False
        self._lost |= awaited & ~in_use
        self._ignored = np.isin(self._cells.names, [*ignored] or [""])
        for place, bits in db.execute("SELECT place, sensors FROM unlisted").fetchall():
            own = self._cells.unpacked(bits) & (self._cells.time_us(place) >= self._since_us)
            db.execute("DELETE FROM unlisted WHERE place = ?", (place,))
            self._add(place, own & self._lost)
            if back := [(place, column) for column in np.flatnonzero(own & ~self._lost).tolist()]:
                db.execute("UPDATE rounds SET opened_s = touched_s WHERE place = ?", (place,))
                db.executemany("UPDATE rivals SET came_s = 0 WHERE place = ? AND sensor = ?", back)
        self._tell()

    def keep(self, this: OpenRound, columns: NDArray[np.bool_], eras: Eras) -> None:
        if columns.any():
            self._barred |= (barred := columns & eras.barred(this))
            self._add(this.place, columns & (self._lost | barred | eras.used_since(this.place)))
            self._tell()

    def _add(self, place: int, columns: NDArray[np.bool_]) -> None:
        if columns.any():
            for (bits,) in self._db.execute("SELECT sensors FROM unlisted WHERE place = ?", (place,)):
                columns |= self._cells.unpacked(bits)
            self._db.execute("REPLACE INTO unlisted VALUES (?, ?)", (place, packed(columns)))
            self._waiting |= columns

    def _tell(self) -> None:
        lost = (
            "the baseline, channel or range that a restore has lost"
            " (a new one will do for live readings; --from with a later time gives that up)"
            ", or a channel of their unit"
        )
        for cure, whose in (
            ("adds their sensors again", self._lost & ~self._ignored),
            (f"gives them {lost}", self._barred & self._in_use),
            (f"ends their retirement, with {lost}", self._barred & ~(self._lost | self._in_use)),
            ("gives them a channel of their unit", ~self._barred & self._in_use),
        ):
            names = (own := self._waiting & whose).any() and some(self._cells.names, own)
            text = f"readings wait for a revision that {cure}; sensors: {names}"
            self._notices.state((self, cure), text if names else None)
