"""Holding every record against the limits as soon as it is read. See journal/fed-limits.md.

1. A record beyond a limit is *urgent* if its sensor was within that limit in the round before. For each
   channel and limit, only a round's first counts as such.
2. An urgent record ends the waiting of its round, and so of all before it. Any other record beyond a limit
   cuts that to the usual wait, however late its site's slowest logger may be.
3. The records that a round has not taken give a late verdict of *peaks*. They do so only if a sensor passes a
   limit that the round has not shown it beyond, or goes further than in its whole run of such rounds. Unless
   that is urgent, it waits as long as is usual. So a logger that stays beyond a limit adds few verdicts.
"""

from collections.abc import Callable
from dataclasses import replace
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.feed.cells import OpenRound, RoundRecords
from oddspan.feed.extremes import Sides, extremes_at, pack_sides, unpack_sides
from oddspan.feed.far_peaks import FarPeaks
from oddspan.feed.revision_intervals import Gauging, RevisionIntervals
from oddspan.feed.spool import FeedSpool
from oddspan.log.decision import Decision
from oddspan.readings.times import SECOND_US

_SIGNS: Final = np.array([[-1], [1]])
_REMEMBERED_ROUNDS: Final = 64

Passed = NDArray[np.bool_]
"""By side, by limit and by column, whether a value lies beyond."""
_Kind = tuple[int, int, int]
"""A side, a limit and a channel."""


class LimitWatch:
    """Under one history. A value counts outwards here: a low one as its steps' negative."""

    def __init__(
        self, spool: FeedSpool, cells: RoundRecords, intervals: RevisionIntervals, usual_s: float
    ) -> None:
        self._db = spool.db
        self._cells = cells
        self._intervals = intervals
        self._usual_s = usual_s
        self._far = FarPeaks(spool, cells, intervals, usual_s)
        self._due_s: dict[int, float] = {}
        """By place, when each open round with a record beyond a limit stops waiting."""
        self._urged: dict[tuple[int, bool], set[_Kind]] = {}
        """By place, for its round and for its peaks: each kind that has been urgent."""
        sql = "SELECT place FROM rounds INDEXED BY unjudged WHERE opened_s IS NOT NULL"
        cells.stirred.update(place for (place,) in self._db.execute(sql))

    def due(self, places: range, now_s: float, most: int) -> list[int]:
        """Those of these rounds that must wait no longer. It looks anew at the `most` latest."""
        cells = self._cells
        for place in cells.stirred.latest(places, most):
            if self._intervals.at(place).has_limits and (this := cells.load(place)).opened_s is not None:
                passed = self._passed(this) & ~this.covered
                if self._is_urgent(place, passed, False) or self._far.is_urgent(place):
                    self._due_s[place] = 0
                elif passed.any():
                    since_s = max(cells.time_us(place) / SECOND_US, min(this.opened_s, now_s))
                    self._due_s.setdefault(place, since_s + self._usual_s)
        return sorted(x for x, due_s in self._due_s.items() if x in places and due_s <= now_s)

    def passed(self, place: int) -> Passed:
        """By any of that round's records."""
        return self._passed(self._cells.load(place))

    def within(self, place: int) -> Passed:
        """The limits within which that round shows each sensor. It shows none without a reading."""
        this = self._cells.load(place)
        return np.asarray(~self._passed(this) & ~np.isnan(this.cells["value"][:, 0]))

    def _kinds(self, place: int, passed: Passed) -> set[_Kind]:
        sides, limits, columns = np.nonzero(passed)
        channels = self._intervals.at(place).channels[columns]
        return {*zip(sides.tolist(), limits.tolist(), channels.tolist(), strict=True)}

    def close(self, this: OpenRound) -> None:
        """The round's verdict has been made. Its peaks may now follow."""
        if not this.awaits_backlog:  # Otherwise it stays due, for its withheld records.
            self._due_s.pop(this.place, None)
            self._cells.stirred.discard(this.place)
        elif self._passed(self._cells.load(this.place)).any():
            self._db.execute("INSERT OR IGNORE INTO peaks (place, extremes) VALUES (?, x'')", (this.place,))
        sql = "UPDATE peaks SET came_s = coalesce(came_s, ?) WHERE place = ?"
        self._db.execute(sql, (this.touched_s, this.place))

    def show(self, place: int, steps: NDArray[np.float64]) -> None:
        """A rival's verdict has these values, so no peak need repeat them."""
        shown = pack_sides(np.fmax(self._kept(place)[0], _SIGNS * steps))
        self._db.execute("UPDATE peaks SET shown = ? WHERE place = ?", (shown, place))

    def judge(self, places: range, now_s: float, most: int, send: Callable[[int, Decision], bytes]) -> bool:
        """`send` returns the verdict's digest. Returns whether it has dealt with any round's peaks."""
        sql = "SELECT place, came_s FROM peaks INDEXED BY unshown WHERE came_s IS NOT NULL"
        sql += " AND place >= ? AND place < ? ORDER BY place LIMIT ?"
        rows = self._db.execute(sql, (places.start, places.stop, most)).fetchall()
        done = [self._judge(place, 0 <= now_s - came_s < self._usual_s, send) for place, came_s in rows]
        return self._far.judge(places, now_s, most, send) or any(done)

    def _judge(self, place: int, may_wait: bool, send: Callable[[int, Decision], bytes]) -> bool:
        this, (shown, _), verdicts = self._cells.load(place), self._kept(place), list[Decision]()
        before = (
            self._kept(place - 1)[1] if self._intervals.at(place - 1) is self._intervals.at(place) else np.nan
        )
        run, unshown = np.full_like(shown, np.nan), np.zeros((2, 2, self._cells.width), bool)
        withheld = self._cells.withheld(this) & ~this.covered
        if withheld.any() and self._db.execute("SELECT 1 FROM outbox WHERE place = ?", (place,)).fetchone():
            return False  # They may cover more than the unsaved round, and the log would take them for that.
        for gauging, _, whose in self._intervals.hearings(this):
            own, peaks = self._outwards(this, gauging)
            own, peaks = np.where(withheld, -np.inf, own), np.where(withheld, np.fmax(own, peaks), peaks)
            judged = this.covered | (withheld & (gauging is self._intervals.at(place)))
            own, peaks = (np.where(whose & judged, x, np.nan) for x in (own, peaks))
            furthest, known = np.fmax(own, peaks), np.fmax(own, shown)
            is_beyond = np.asarray(gauging.passed(furthest).any(axis=1))
            unshown |= (new := gauging.passed(peaks) & ~gauging.passed(known))
            is_news = new.any(axis=1) | (is_beyond & (peaks > np.fmax(known, before)))
            for side in np.flatnonzero(is_news.any(axis=1)):
                listed = is_beyond[side] & (peaks[side] > own[side])
                verdicts.append(gauging.peaks(np.where(listed, _SIGNS[side] * peaks[side], np.nan)))
                shown[side, listed] = peaks[side, listed]
            run[is_beyond] = np.fmax(furthest, before)[is_beyond]
        if verdicts and not self._is_urgent(place, unshown, True) and may_wait:
            return False
        digests = [(place, send(place, each)) for each in verdicts]
        self._db.executemany("INSERT INTO peak_verdicts VALUES (?, ?)", digests)
        sql = "UPDATE peaks SET came_s = NULL, shown = ?, run = ? WHERE place = ?"
        self._db.execute(sql, (pack_sides(shown), pack_sides(run), place))
        return True

    def _kept(self, place: int) -> list[Sides]:
        """The peaks that the round's verdicts have shown, and the furthest in each sensor's run up to it."""
        row = self._db.execute("SELECT shown, run FROM peaks WHERE place = ?", (place,)).fetchone()
        return [unpack_sides(each, self._cells.width) for each in row or (b"", b"")]

    def _outwards(self, this: OpenRound, gauging: Gauging) -> tuple[Sides, Sides]:
        """The round's own readings, and the extremes of its other records."""
        others = []
        for values, celsius in zip(*extremes_at(self._db, this.place, self._cells.width), strict=True):
            other = replace(this, cells=this.cells.copy())
            other.cells["value"][:, 0] = values
            np.copyto(other.cells["value"][:, 1], celsius, where=~np.isnan(celsius))
            others.append(gauging.steps(other))
        return _SIGNS * gauging.steps(this), _SIGNS * np.array(others)

    def _passed(self, this: OpenRound) -> Passed:
        gauging = self._intervals.at(this.place)
        return gauging.passed(np.fmax(*self._outwards(this, gauging)))

    def _is_urgent(self, place: int, passed: Passed, as_peaks: bool) -> bool:
        """It says so only once."""
        if not passed.any():
            return False
        kinds = self._kinds(place, passed & ~self._passed(self._cells.load(place - 1)))
        urged = self._urged.pop(key := (place, as_peaks), set())
        self._urged = dict([*self._urged.items()][-_REMEMBERED_ROUNDS:])
        self._urged[key] = urged.union(kinds)
        return not kinds <= urged
