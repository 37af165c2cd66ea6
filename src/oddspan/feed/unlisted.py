"""Readings that no revision takes, for lack of their sensor or of its unit. They wait for one that does."""

import numpy as np
from numpy.typing import NDArray

from oddspan.feed.cells import RoundRecords
from oddspan.feed.held_sensors import CAUSE, NEVER
from oddspan.feed.notices import Notices
from oddspan.feed.revision_intervals import RevisionIntervals
from oddspan.feed.spool import FeedSpool
from oddspan.feed.stored_rounds import packed
from oddspan.readings.roster import some


class Unlisted:
    def __init__(self, spool: FeedSpool, cells: RoundRecords, notices: Notices) -> None:
        self._db, self._since_us, self._cells, self._notices = spool.db, spool.since_us, cells, notices

    def revise(self, intervals: RevisionIntervals) -> None:
        """Reopens the rounds whose readings a revision may now take. Call this before anything else too."""
        db = self._db
        self._intervals = intervals
        self._waiting = np.zeros(self._cells.width, bool)
        self._lost = np.ones_like(self._waiting)
        """They were only in revisions that have been given up."""
        self._lost[self._cells.columns] = False
        for place, bits in db.execute("SELECT place, sensors FROM unlisted").fetchall():
            own = self._cells.unpacked(bits) & (self._cells.time_us(place) >= self._since_us)
            db.execute("DELETE FROM unlisted WHERE place = ?", (place,))
            self._add(place, own & self._lost)
            self._cells.reopen(place, own & ~self._lost)
        self._tell()

    def keep(self, place: int, columns: NDArray[np.bool_]) -> None:
        if columns.any():
            if (own := self._intervals.held_sensors) and not own.is_held:  # It may have been dropped.
                columns = columns & (
                    self._intervals.earliest(np.full(len(columns), place), np.arange(len(columns))) < NEVER
                )
            self._add(place, columns & (self._lost | self._intervals.used_since(place)))
            self._tell()

    def _add(self, place: int, columns: NDArray[np.bool_]) -> None:
        if columns.any():
            for (bits,) in self._db.execute("SELECT sensors FROM unlisted WHERE place = ?", (place,)):
                columns |= self._cells.unpacked(bits)
            self._db.execute("REPLACE INTO unlisted VALUES (?, ?)", (place, packed(columns)))
            self._waiting |= columns

    def _tell(self) -> None:
        latest, own = self._intervals.latest, self._intervals.held_sensors
        held = np.isin(self._cells.names, own.names if own and own.is_held else [""])
        names = held.any() and some(self._cells.names, held)
        self._notices.state(
            (self, CAUSE), f"{CAUSE} with `oddspan held`; sensors: {names}" if names else None
        )
        for cure, whose in (
            ("adds their sensors again", self._lost & ~latest.ignored),
            ("gives them a channel of their unit", latest.in_use & ~held),
        ):
            names = (waiting := self._waiting & whose).any() and some(self._cells.names, waiting)
            text = f"readings wait for a revision that {cure}; sensors: {names}"
            self._notices.state((self, cure), text if names else None)
