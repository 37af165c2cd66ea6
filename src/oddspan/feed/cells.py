"""The records of each round, as the spool keeps them.

A sensor has a *column* there, by its name. Its number would not do, as a restore can give that to another.
Values are raw, and keep the label of their unit, so they mean the same under any revision.
"""

from bisect import bisect_left
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from typing import Final, NamedTuple, Protocol, TypeVar

import numpy as np
from numpy.typing import NDArray

from oddspan.feed import extremes, rivals
from oddspan.feed.backlogs import Backlogs
from oddspan.feed.lateness import Lateness
from oddspan.feed.notices import Notices
from oddspan.feed.spool import FeedSpool, Layer
from oddspan.feed.stored_rounds import (
    CELL,
    LAYERS,
    STORED,
    Cells,
    Chosen,
    Ints,
    SparseCells,
    TouchedCells,
    no_records,
    runs,
    unpacked,
)
from oddspan.readings.timeline import Timeline
from oddspan.readings.times import SECOND_US, Times, as_datetime
from oddspan.settings.schema import SLOTS_PER_SECOND
from oddspan.site.model import Site

KEPT_BYTES: Final = 256 << 20
"""Of judged rounds' records, among which late ones are judged, if every cell has one."""
STEP_CELLS: Final = 1 << 17
_LOADED_CELLS: Final = 1 << 21
"""A few arrivals for each of many full rounds have them all read."""
_MOST_UNSAVED: Final = 2048
"""With more, the stations are not saving, and there is nothing to prune."""
FIELDS: Final = "place, opened_s, touched_s, covered, doubted, unheard, keys, labels, cells"
_OF_A_CELL: Final = "offset_s", "value", "label"
_RECORD: Final = np.dtype([*CELL.descr, ("celsius", "<f8")])
"""With the temperature of its own time, if that is known."""

_Each = TypeVar("_Each", bound=np.generic)


class RecordTerms(Protocol):
    def takers(
        self, places: Ints, columns: Ints, labels: NDArray[np.uint16], offsets_s: NDArray[np.float32]
    ) -> Ints:
        """The revision that each reading goes by."""

    def slopes(self, revisions: Ints, columns: Ints) -> NDArray[np.float64]:
        """Each one's `per_kelvin` under that revision."""


class Taken(NamedTuple):
    """Records, one for each cell. A value is NaN where the sensor was heard and had none."""

    times: Times
    sensors: NDArray[np.int64]
    values: NDArray[np.float64]
    labels: NDArray[np.uint16]
    """Of their units, as `Units` codes them."""
    blanked: NDArray[np.float64]
    """Each value that its revision has made no reading, and NaN for all others."""
    celsius: NDArray[np.float64]
    """The temperature that came with each reading, if any. A round's further records may differ in that."""

    def only(self, chosen: Chosen) -> "Taken":
        return self if chosen.all() else Taken._make(each[chosen] for each in self)

    def valued(self) -> "Taken":
        return self.only(~np.isnan(self.values))


@dataclass
class OpenRound:
    place: int
    opened_s: float | None
    """When the first record came that is yet to be judged."""
    touched_s: float
    covered: Chosen
    doubted: Chosen
    """Readings that came out of turn, in the place of forgotten ones. The log shows if they are new."""
    unheard: Chosen
    """The sensors of which no verdict has had a record, not even one without a reading."""
    cells: Cells
    """By column and layer."""
    recalled: NDArray[np.float64] | None = None
    """Readings that only the log has, less their baselines. They are never stored."""
    awaits_backlog: bool = False
    """Some of its records are withheld, and `cells` lacks them."""

    def only(self, columns: Chosen) -> "OpenRound":
        """As if no other sensor had a record."""
        if columns.all():
            return self
        recalled = None if self.recalled is None else np.where(columns, self.recalled, np.nan)
        cells = no_records(len(columns))
        for field in _OF_A_CELL:
            np.copyto(cells[field], self.cells[field], where=columns[:, None])
        return replace(self, cells=cells, recalled=recalled)


class _Arrivals(NamedTuple):
    """Records that have just been read, by their rounds, and within one as they came."""

    places: Ints
    sensors: Ints
    new: Cells
    behind: Chosen
    """It came after a later one of its sensor."""
    apart: Chosen
    """It does not follow the one before within a round."""
    returns: Chosen
    """Its time is not that of the one before."""

    def by_round(self, chosen: Chosen) -> Iterator[tuple[int, Ints]]:
        """Each place that has any of those, with its own."""
        found = np.flatnonzero(chosen)
        return ((place, found[own]) for place, own in runs(self.places[found]))


class Places:
    """A set of them, in order, as a backlog can have a year's."""

    def __init__(self) -> None:
        self._places: list[int] = []

    def update(self, places: Iterable[int]) -> None:
        if new := sorted(places):
            own = self._between(new[0], new[-1] + 1)
            self._places[own] = sorted({*self._places[own], *new})

    def discard(self, place: int) -> None:
        del self._places[self._between(place, place + 1)]

    def latest(self, places: range, most: int) -> list[int]:
        """Takes out so many of these."""
        own = self._between(places.start, places.stop)
        own = slice(max(own.start, own.stop - most), own.stop)
        found = self._places[own]
        del self._places[own]
        return found[::-1]

    def _between(self, start: int, stop: int) -> slice:
        return slice(bisect_left(self._places, start), bisect_left(self._places, stop))


class RoundRecords:
    def __init__(self, spool: FeedSpool, notices: Notices, now_s: float) -> None:
        self._spool, self._state, self._notices = spool, spool.state, notices
        self.names = spool.recall("columns", list[str]) or []
        """By column. A spool of 0.4.0 lacks them, and has its columns in the order of the numbers."""
        self.news_s = now_s
        """When the last record of the newest round came."""
        self.lateness = Lateness(spool, now_s)
        self.stirred = Places()
        """The rounds that have had records since they were held against the limits."""

    def revise(self, site: Site) -> None:
        """Call this before anything else too."""
        known = {name: column for column, name in enumerate(self.names)}
        names = [*site.names[: site.sensors]]
        for number in np.flatnonzero(~site.in_use(np.arange(site.sensors))).tolist():
            if site.number(names[number]) != number:  # It was a gateway's, which has moved on.
                names[number] = f"\0{number}"
        own = [known.setdefault(name, len(known)) for name in names]
        self.columns = np.array(own, np.int64)
        """By sensor number, in this revision and all before it."""
        if len(known) > len(self.names):
            self.names = [*known]
            self._spool.remember("columns", self.names)
        self.width, self.round_us = len(known), site.round_slots * SECOND_US // SLOTS_PER_SECOND
        self.lateness.revise(site, self.width)
        self.backlogs = Backlogs(self._spool, self.width)
        self.latest_us = np.zeros(self.width, np.int64)
        """By column, the time of its latest record."""
        self._last_us = np.zeros((2, LAYERS, self.width), np.int64)
        """Of the last record that was read in its turn, and of the last in a tail."""
        self.begin_tail()
        self._resolutions = self.spread(site.gauging(np.arange(site.sensors))[-1])

    def spread(self, by_number: NDArray[_Each]) -> NDArray[_Each]:
        by_column = np.zeros(self.width, by_number.dtype)
        by_column[self.columns[: len(by_number)]] = by_number
        return by_column

    @property
    def timeline(self) -> Timeline:
        return Timeline(self._state.phase_us or 0, self.round_us)

    def time_us(self, place: int) -> int:
        return (self._state.phase_us or 0) + place * self.round_us

    def place_after(self, time_ms: int) -> int:
        return (1000 * time_ms - self.time_us(0)) // self.round_us + 1

    def begin_tail(self) -> None:
        self._last_us[1] = 0
        rivals.begin_tail(self._spool.db)

    def take(
        self,
        layer: int,
        taken: Taken,
        now_s: float,
        late_s: float | None,
        terms: RecordTerms,
        is_a_tail: bool,
    ) -> None:
        """Records of one source, which may state its own lateness."""
        self.lateness.hear(layer, self.columns[taken.sensors], late_s, now_s)
        self.put(layer, taken, now_s, terms, is_a_tail)

    def put(
        self, layer: int, taken: Taken, now_s: float, terms: RecordTerms, is_a_tail: bool = False
    ) -> None:
        """A tail is read before its turn, so the records that it passes have not come behind it."""
        state, taken = self._state, taken.only(taken.times >= self._spool.since_us)
        times, sensors = taken.times, self.columns[taken.sensors]
        if not len(times):
            return
        if state.phase_us is None:
            phases, counts = np.unique(times % self.round_us // 1000, return_counts=True)
            state.phase_us = 1000 * int(phases[counts.argmax()])
        if layer == Layer.READINGS:
            np.maximum.at(self.latest_us, sensors, times)
        places, new = self.timeline.rounds(times), np.zeros(len(times), _RECORD)
        new["offset_s"] = self.timeline.offsets(times) / SECOND_US
        new["value"], new["label"], new["celsius"] = taken.values, taken.labels, taken.celsius
        self._keep_blanked(taken, places)
        gaps_us = rivals.gaps_us(times, sensors, self._last_us[int(is_a_tail), layer])
        # A fast logger's record comes soon after the one before, or with the very same time.
        returns, apart = gaps_us != 0, ((gaps_us < 0) | (gaps_us >= self.round_us)) & (gaps_us != times)
        behind = rivals.behind(self._spool.db, layer, times, sensors, is_a_tail)
        order = np.argsort(places, kind="stable")
        arrivals = _Arrivals._make(x.take(order) for x in (places, sensors, new, behind, apart, returns))
        rounds, size = runs(arrivals.places), _LOADED_CELLS // self.width + 1
        self.stirred.update(place for place, _ in rounds)
        for part in (rounds[first : first + size] for first in range(0, len(rounds), size)):
            own = slice(part[0][1].start, part[-1][1].stop)
            self._put(layer, _Arrivals._make(each[own] for each in arrivals), now_s, terms)

    def _put(self, layer: int, came: _Arrivals, now_s: float, terms: RecordTerms) -> None:
        keys, slots = np.unique(came.places * self.width + came.sensors, return_inverse=True)
        touched = TouchedCells(self._spool.db, self.width, *np.divmod(keys, self.width))
        if len(keys) == len(slots) and np.isnan(touched.cells["offset_s"][:, layer]).all():
            return self._merge(touched, slots, layer, came, now_s)
        before = _records_of(touched.cells, layer)
        self._set_aside(touched, before, slots, layer, came, now_s)
        self._merge(touched, slots, layer, came, now_s)
        if layer == Layer.READINGS:
            self._keep_extremes(came, before[slots], _records_of(touched.cells, layer)[slots], now_s, terms)

    def _keep_extremes(
        self, came: _Arrivals, before: Cells, taken: Cells, now_s: float, terms: RecordTerms
    ) -> None:
        """Each arrival's cell had the record `before`, and now has the one that is `taken`.

        Extremes are judged as their round's own record is, so one that goes by another revision is *far*. So
        are those that a record leaves behind, if it gives way to one of another revision.
        """
        db = self._spool.db
        for records in before, came.new:
            gaps = np.abs(records["value"] - taken["value"])
            left = (gaps > 0) | ((gaps == 0) & (records["offset_s"] != taken["offset_s"]))
            whose, ours, theirs = (came.places[left], came.sensors[left]), *np.zeros((2, len(left)), np.int64)
            ours[left], theirs[left] = (
                terms.takers(*whose, x["label"][left], x["offset_s"][left]) for x in (records, taken)
            )
            slopes = np.zeros(len(left))
            slopes[left] = terms.slopes(ours[left], came.sensors[left])
            for place, own in came.by_round(ours != theirs):
                far = records[own]
                if records is before:
                    far = np.array([far] * 3)
                    former = extremes.take_out(db, place, self.width, came.sensors[own])
                    far["value"][1:], far["celsius"][1:] = former
                    own, far = np.tile(own, 3), far.ravel()
                columns, waits = came.sensors[own], (ours[own] < 0) & ~np.isnan(far["value"])
                rivals.keep(db, Layer.READINGS, place, columns[waits], far[waits], now_s)
                extremes.keep_far(db, place, slopes[own], columns, far, ours[own], now_s)
            has_own_warmth = (slopes != 0) & ~np.isnan(records["celsius"])
            for place, own in came.by_round(left & (ours == theirs) & ((gaps > 0) | has_own_warmth)):
                extremes.widen(db, place, slopes[own], came.sensors[own], records[own], now_s)

    def _keep_blanked(self, taken: Taken, places: NDArray[np.int64]) -> None:
        """Until a round is judged, a further revision may yet become its own."""
        own = ~np.isnan(taken.blanked) & (places >= (self._state.head or 0))
        fields = places, taken.times, self.columns[taken.sensors], taken.blanked, taken.labels
        rows = zip(*(each[own].tolist() for each in fields), strict=True)
        self._spool.db.executemany("INSERT OR IGNORE INTO blanked VALUES (?, ?, ?, ?, ?)", rows)

    def blanked(self) -> Taken:
        """Of the rounds that are yet to be judged, with the values that they came with."""
        sql = "SELECT time_us, sensor, value, label FROM blanked WHERE place >= ? ORDER BY rowid"
        rows = np.array(self._spool.db.execute(sql, (self._state.head or 0,)).fetchall(), "i8,i8,f8,u2")
        numbers = self.spread(np.arange(len(self.columns)) + 1) - 1
        times, columns, values, labels = (rows[f"f{n}"][numbers[rows["f1"]] >= 0] for n in range(4))
        return Taken(times, numbers[columns], values, labels, values, np.full_like(values, np.nan))

    def _set_aside(
        self, touched: TouchedCells, stored: Cells, slots: Ints, layer: int, came: _Arrivals, now_s: float
    ) -> None:
        """Files the values that lose their round to one of another time, as rivals or as spares."""
        count, db = len(stored), self._spool.db
        cells, records = np.r_[np.arange(count), slots], np.concatenate([stored, came.new])
        behind, apart = (np.r_[np.zeros(count, bool), each] for each in (came.behind, came.apart))
        is_sure = np.r_[~touched.doubted, np.ones(len(slots), bool)]
        remoteness = _remoteness(records)
        remoteness[:count][touched.fixed(layer)] = -1
        order = np.lexsort((remoteness, cells))
        order = order[~np.isnan(records["value"][order])]
        _, firsts, groups = np.unique(cells[order], return_index=True, return_inverse=True)
        winners = order[firsts][groups]
        loses = records["offset_s"][order] != records["offset_s"][winners]
        pairs = np.array([order[loses], winners[loses]])
        for place, own in runs(touched.places[cells[pairs[0]]]):
            lost, won = pairs[:, own]
            whose, offsets = touched.columns[cells[lost]], records["offset_s"][lost]
            spares = rivals.Spares(db, place, layer)
            is_rival = ((behind[lost] != behind[won]) & is_sure[np.minimum(lost, won)]) | apart[
                np.maximum(lost, won)
            ]
            found = np.flatnonzero(is_rival & ~spares.has(whose, offsets) & ~spares.are_fast(whose))
            found = found[np.unique(whose[found], return_index=True)[1]]
            rivals.keep(db, layer, place, whose[found], records[lost[found]], now_s)
            spares.add(np.delete(whose, found), np.delete(records[lost], found), now_s)

    def _merge(self, touched: TouchedCells, slots: Ints, layer: int, came: _Arrivals, now_s: float) -> None:
        places, sensors, new, behind, _, returns = came
        table, remoteness, state = touched.cells[:, layer], _remoteness(new), self._state
        order = np.lexsort((remoteness, slots))
        best = order[np.diff(slots[order], prepend=-1) > 0]
        best = best[(remoteness[best] < _remoteness(table)) & ~touched.fixed(layer)]
        for field in _OF_A_CELL:
            table[field][slots[best]] = new[field][best]
        gaps = np.abs(table["value"][slots] - new["value"]) * (table["offset_s"][slots] == new["offset_s"])
        for place, own in came.by_round((gaps > 0) & returns):
            rivals.keep(self._spool.db, layer, place, sensors[own], new[own], now_s)
        for place, own in came.by_round((gaps > 0) & ~returns):
            rivals.Spares(self._spool.db, place, layer).add(sensors[own], new[own], now_s)
        for index in np.flatnonzero(gaps >= self._resolutions[sensors])[:1]:
            when, name = as_datetime(self.time_us(places.item(index))), self.names[sensors[index]]
            self._notices.warn(f"{name} has two values for {when:%F %T} UTC; its round takes the first")
        times = self.time_us(0) + places[best] * self.round_us
        is_early = self.backlogs.lack(layer, sensors[best], times) & (new["offset_s"][best] != 0)
        doubted = touched.covered[slots[best]] & (behind[best] | is_early) & (layer == Layer.READINGS)
        touched.store(layer, slots[best], doubted, now_s)
        if layer == Layer.READINGS and len(best) and (last := places.item(best[-1])) >= state.newest:
            state.newest, state.newest_us, self.news_s = last, self.time_us(last) - self.round_us, now_s

    def load(self, place: int) -> OpenRound:
        found = self._spool.db.execute(f"SELECT {FIELDS} FROM rounds WHERE place = ?", (place,)).fetchone()
        this = self.opened(*found or (place, None, 0.0, *[b""] * 6))
        this.unheard |= not found
        return this

    def opened(self, place: int, opened_s: float | None, touched_s: float, *blobs: bytes) -> OpenRound:
        """From its `FIELDS`."""
        covered, doubted, unheard = map(self.unpacked, blobs[:3])
        cells = SparseCells.decode(*blobs[3:]).table(self.width)
        return OpenRound(place, opened_s, touched_s, covered, doubted, unheard, cells)

    def withheld(self, this: OpenRound) -> Chosen:
        """The columns for which a nearer record may be unread."""
        return self.backlogs.withheld(self.time_us(this.place), this.cells) & (this.doubted | ~this.covered)

    def reopen(self, place: int, columns: Chosen) -> None:
        """For these sensors' readings, which no verdict has taken."""
        if own := [(place, column) for column in np.flatnonzero(columns).tolist()]:
            self._spool.db.execute("UPDATE rounds SET opened_s = touched_s WHERE place = ?", (place,))
            self._spool.db.executemany("UPDATE rivals SET came_s = 0 WHERE place = ? AND sensor = ?", own)

    def unpacked(self, bits: bytes) -> Chosen:
        return unpacked(bits, self.width)

    def prune(self) -> None:
        """Up to the first round with an unsaved verdict. Which readings were covered is kept for good."""
        head, db = self._state.head or 0, self._spool.db
        unsaved = [place for (place,) in db.execute("SELECT place FROM outbox LIMIT ?", (_MOST_UNSAVED,))]
        if len(unsaved) == _MOST_UNSAVED:
            return
        db.execute("DELETE FROM blanked WHERE place < ?", (min([head, *unsaved]),))
        kept = KEPT_BYTES // (self.width * LAYERS * STORED.itemsize)
        sql = "UPDATE rounds INDEXED BY kept SET cells = NULL, labels = x'' WHERE cells IS NOT NULL"
        sql += " AND opened_s IS NULL AND place NOT IN (SELECT place FROM unlisted)"
        sql += " AND place NOT IN (SELECT place FROM rivals INDEXED BY waiting WHERE came_s IS NOT NULL)"
        tables = ["rivals WHERE came_s IS NULL AND", "spares WHERE", "blanks WHERE"]
        tables += ["far_peaks WHERE came_s IS NULL AND"]
        peaks = "peaks INDEXED BY with_extremes"
        spent = "WHERE extremes != x'' AND came_s IS NULL AND place NOT IN (SELECT place FROM unlisted) AND"
        tables += [f"{peaks} {spent} run = x'' AND"]
        updates = f"{sql} AND", f"UPDATE {peaks} SET extremes = x'', celsius = x'' {spent} run != x'' AND"
        for each in *updates, *(f"DELETE FROM {table}" for table in tables):
            db.execute(f"{each} place < ?", (min([head - kept, *unsaved]),))


def _records_of(cells: Cells, layer: int) -> Cells:
    """From cells by layer."""
    records, warmths = np.zeros(len(cells), _RECORD), cells[:, Layer.TEMPERATURES]
    for field in _OF_A_CELL:
        records[field] = cells[field][:, layer]
    records["celsius"] = np.where(warmths["offset_s"] == records["offset_s"], warmths["value"], np.nan)
    return records


def _remoteness(cells: Cells) -> NDArray[np.float64]:
    """The least is a round's choice: any value before an empty cell, then the nearer, then the earlier."""
    offsets_s = cells["offset_s"].astype(np.float64)
    remoteness = np.where(np.isnan(cells["value"]), 1e9, np.abs(offsets_s) + 1e-9 * (offsets_s > 0))
    return np.where(np.isnan(offsets_s), np.inf, remoteness)
