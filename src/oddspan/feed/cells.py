"""The records of each round, as the spool keeps them.

A sensor has a *column* there, by its name. Its number would not do, as a restore can give that to another.
Values are raw, and keep the label of their unit, so they mean the same under any revision.
"""

import zlib
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from typing import Final, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from oddspan.feed import extremes, rivals
from oddspan.feed.lateness import Lateness
from oddspan.feed.notices import Notices
from oddspan.feed.spool import FeedSpool, Layer
from oddspan.readings.timeline import Timeline
from oddspan.readings.times import SECOND_US, Times, as_datetime
from oddspan.settings.schema import SLOTS_PER_SECOND
from oddspan.site.model import Site

KEPT_BYTES: Final = 256 << 20
"""Of judged rounds' records, among which late ones are judged."""
STEP_CELLS: Final = 1 << 17
FIELDS: Final = "place, opened_s, touched_s, covered, doubted, unheard, labels, cells"
_STORED: Final = np.dtype([("offset_s", "<f4"), ("value", "<f8")])
"""A sensor's record, and how long after the round's time it was taken. Both are NaN without one."""
_CELL: Final = np.dtype([*_STORED.descr, ("label", "<u2")])
_OF_A_CELL: Final = ["offset_s", "value", "label"]
_RECORD: Final = np.dtype([*_CELL.descr, ("celsius", "<f8")])
"""With the temperature of its own time, if that is known."""
_NO_RECORD: Final = np.array((np.nan, np.nan, 0), _CELL)

Cells = NDArray[np.void]
Chosen = NDArray[np.bool_]
Takers = Callable[
    [NDArray[np.int64], NDArray[np.int64], NDArray[np.uint16], NDArray[np.float32]], NDArray[np.int64]
]
"""From readings' places, columns, labels and offsets to the revisions that they go by."""
_Each = TypeVar("_Each", bound=np.generic)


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


@dataclass
class OpenRound:
    place: int
    opened_s: float | None
    """When the first record came that is yet to be judged."""
    touched_s: float
    covered: Chosen
    doubted: Chosen
    """Readings that came behind later ones, in the place of forgotten ones. The log shows if they are new."""
    unheard: Chosen
    """The sensors of which no verdict has had a record, not even one without a reading."""
    cells: Cells
    """By column and layer."""
    recalled: NDArray[np.float64] | None = None
    """Readings that only the log has, less their baselines. They are never stored."""

    def only(self, columns: Chosen) -> "OpenRound":
        """As if no other sensor had a record."""
        if columns.all():
            return self
        recalled = None if self.recalled is None else np.where(columns, self.recalled, np.nan)
        return replace(self, cells=np.where(columns[:, None], self.cells, _NO_RECORD), recalled=recalled)


class _Arrivals(NamedTuple):
    """Records that have just been read."""

    rows: NDArray[np.int64]
    """Each one's round, by its index among those that are loaded."""
    sensors: NDArray[np.int64]
    new: Cells
    behind: Chosen
    """It came after a later one of its sensor."""
    apart: Chosen
    """It does not follow the one before within a round."""
    returns: Chosen
    """Its time is not that of the one before."""

    def cells_in(self, rounds: list[OpenRound], layer: int) -> Cells:
        return _records_of(np.array([each.cells for each in rounds])[self.rows, self.sensors], layer)

    def by_round(self, rounds: list[OpenRound], chosen: Chosen) -> Iterator[tuple[int, Chosen]]:
        """Each place that has any of those, with its own."""
        for row in np.unique(self.rows[chosen]).tolist():
            yield rounds[row].place, chosen & (self.rows == row)


class RoundRecords:
    def __init__(self, spool: FeedSpool, notices: Notices, now_s: float) -> None:
        self._spool, self._state, self._notices = spool, spool.state, notices
        self.names = spool.recall("columns", list[str]) or []
        """By column. A spool of 0.4.0 lacks them, and has its columns in the order of the numbers."""
        self.news_s = now_s
        """When the last record of the newest round came."""
        self.lateness = Lateness(spool, now_s)
        self.stirred: set[int] = set()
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
        self.latest_us = np.zeros(self.width, np.int64)
        """By column, the time of its latest record."""
        self._last_us = np.zeros((len(Layer), self.width), np.int64)
        *_, self._per_kelvin, self._resolutions = map(self.spread, site.gauging(np.arange(site.sensors)))

    def spread(self, by_number: NDArray[_Each]) -> NDArray[_Each]:
        by_column = np.zeros(self.width, by_number.dtype)
        by_column[self.columns[: len(by_number)]] = by_number
        return by_column

    @property
    def timeline(self) -> Timeline:
        return Timeline(self._state.phase_us or 0, self.round_us)

    def time_us(self, place: int) -> int:
        return (self._state.phase_us or 0) + place * self.round_us

    def take(self, layer: int, taken: Taken, now_s: float, late_s: float | None, takers: Takers) -> None:
        """Records of one source, which may state its own lateness."""
        self.lateness.hear(layer, self.columns[taken.sensors], late_s, now_s)
        self.put(layer, taken, now_s, takers)

    def put(self, layer: int, taken: Taken, now_s: float, takers: Takers) -> None:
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
        own, rows = np.unique(places, return_inverse=True)
        self.stirred.update(own.tolist())
        size, gaps_us = STEP_CELLS // self.width + 1, rivals.gaps_us(times, sensors, self._last_us[layer])
        # A fast logger's record comes soon after the one before, or with the very same time.
        returns, apart = gaps_us != 0, ((gaps_us < 0) | (gaps_us >= self.round_us)) & (gaps_us != times)
        behind = rivals.behind(self._spool.db, layer, times, sensors)
        for first in range(0, len(own), size):
            part = (rows >= first) & (rows < first + size)
            rounds = [self.load(place) for place in own[first : first + size].tolist()]
            came = _Arrivals._make(x[part] for x in (rows - first, sensors, new, behind, apart, returns))
            before = came.cells_in(rounds, layer)
            is_contested = np.bincount(came.rows * self.width + came.sensors).max() > 1
            if is_contested := is_contested or not np.isnan(before["offset_s"]).all():
                self._set_aside(rounds, layer, came, now_s)
            self._merge(rounds, layer, came, now_s)
            if is_contested and layer == Layer.READINGS:
                self._keep_extremes(rounds, came, before, now_s, takers)

    def _keep_extremes(
        self, rounds: list[OpenRound], came: _Arrivals, before: Cells, now_s: float, takers: Takers
    ) -> None:
        """`before` has the record that each arrival's cell had, which may have lost its round to it.

        Extremes are judged as their round's own record is, so one that goes by another revision is *far*. So
        are those that a record leaves behind, if it gives way to one of another revision.
        """
        taken, places = came.cells_in(rounds, Layer.READINGS), np.array([x.place for x in rounds])[came.rows]
        db, per_kelvin = self._spool.db, self._per_kelvin
        for records in before, came.new:
            gaps = np.abs(records["value"] - taken["value"])
            left = (gaps > 0) | ((gaps == 0) & (records["offset_s"] != taken["offset_s"]))
            whose, ours, theirs = (places[left], came.sensors[left]), *np.zeros((2, len(left)), np.int64)
            ours[left], theirs[left] = (
                takers(*whose, x["label"][left], x["offset_s"][left]) for x in (records, taken)
            )
            for place, own in came.by_round(rounds, ours != theirs):
                columns, far, revisions = came.sensors[own], records[own], ours[own]
                if records is before:
                    far = np.array([far] * 3)
                    far["value"][1:], far["celsius"][1:] = extremes.take_out(db, place, self.width, columns)
                    columns, far, revisions = np.tile(columns, 3), far.ravel(), np.tile(revisions, 3)
                waits = (revisions < 0) & ~np.isnan(far["value"])  # No revision takes these yet.
                rivals.keep(db, Layer.READINGS, place, columns[waits], far[waits], now_s)
                extremes.keep_far(db, place, per_kelvin, columns, far, revisions, now_s)
            has_own_warmth = (per_kelvin[came.sensors] != 0) & ~np.isnan(records["celsius"])
            for place, own in came.by_round(rounds, left & (ours == theirs) & ((gaps > 0) | has_own_warmth)):
                extremes.widen(db, place, per_kelvin, came.sensors[own], records[own], now_s)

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

    def _set_aside(self, rounds: list[OpenRound], layer: int, came: _Arrivals, now_s: float) -> None:
        """Files the values that lose their round to one of another time, as rivals or as spares."""
        rows, sensors, new, *_ = came
        count, db = self.width, self._spool.db
        held = np.unique(cells := rows * count + sensors)
        stored = _records_of(np.concatenate([each.cells for each in rounds])[held], layer)
        cells, records = np.r_[held, cells], np.concatenate([stored, new])
        behind, apart = (np.r_[np.zeros(len(held), bool), each] for each in (came.behind, came.apart))
        remoteness = _remoteness(records)
        remoteness[: len(held)][np.concatenate([_fixed(each, layer) for each in rounds])[held]] = -1
        order = np.lexsort((remoteness, cells))
        order = order[~np.isnan(records["value"][order])]
        _, firsts, groups = np.unique(cells[order], return_index=True, return_inverse=True)
        winners = order[firsts][groups]
        loses = records["offset_s"][order] != records["offset_s"][winners]
        pairs = np.array([order[loses], winners[loses]])
        own, starts = np.unique(cells[pairs[0]] // count, return_index=True)
        for row, (lost, won) in zip(own, np.split(pairs, starts, axis=1)[1:], strict=True):
            place, whose, offsets = rounds[row].place, cells[lost] % count, records["offset_s"][lost]
            spares = rivals.Spares(db, place, layer)
            is_rival = (behind[lost] != behind[won]) | apart[np.maximum(lost, won)]
            found = np.flatnonzero(is_rival & ~spares.has(whose, offsets) & ~spares.are_fast(whose))
            found = found[np.unique(whose[found], return_index=True)[1]]
            rivals.keep(db, layer, place, whose[found], records[lost[found]], now_s)
            spares.add(np.delete(whose, found), np.delete(records[lost], found), now_s)

    def _merge(self, rounds: list[OpenRound], layer: int, came: _Arrivals, now_s: float) -> None:
        rows, sensors, new, *_, returns = came
        table = np.array([each.cells[:, layer] for each in rounds])
        fixed = np.array([_fixed(each, layer) for each in rounds])
        order = np.lexsort((_remoteness(new), sensors, rows))
        best = order[np.diff(rows[order] * self.width + sensors[order], prepend=-1) > 0]
        at = rows[best], sensors[best]
        best = best[(_remoteness(new[best]) < _remoteness(table[at])) & ~fixed[at]]
        table[rows[best], sensors[best]] = new[best][_OF_A_CELL]
        behind = np.zeros_like(fixed)
        behind[rows[best], sensors[best]] = came.behind[best] & (layer == Layer.READINGS)
        kept = table[rows, sensors]
        gaps = np.abs(kept["value"] - new["value"]) * (kept["offset_s"] == new["offset_s"])
        for place, own in came.by_round(rounds, (gaps > 0) & returns):
            rivals.keep(self._spool.db, layer, place, sensors[own], new[own], now_s)
        for place, own in came.by_round(rounds, (gaps > 0) & ~returns):
            rivals.Spares(self._spool.db, place, layer).add(sensors[own], new[own], now_s)
        for index in np.flatnonzero(gaps >= self._resolutions[sensors])[:1]:
            when = as_datetime(self.time_us(rounds[rows[index]].place))
            name = self.names[sensors[index]]
            self._notices.warn(f"{name} has two values for {when:%F %T} UTC; its round takes the first")
        for row in np.unique(rows[best]).tolist():
            this = rounds[row]
            this.cells[:, layer], this.touched_s = table[row], now_s
            this.doubted |= this.covered & behind[row]
            if this.opened_s is None and not np.isnan(this.cells["offset_s"][:, Layer.READINGS]).all():
                this.opened_s = now_s
            if layer == Layer.READINGS and this.place >= self._state.newest:
                self._state.newest, self.news_s = this.place, now_s
                self._state.newest_us = self.time_us(this.place) - self.round_us
            self._store(this)

    def _store(self, this: OpenRound) -> None:
        bits = map(packed, (this.covered, this.doubted, this.unheard))
        labels = zlib.compress(codes.tobytes(), 1) if (codes := this.cells["label"][:, 0]).any() else b""
        body = this.cells[["offset_s", "value"]].astype(_STORED).tobytes()
        row = this.place, this.opened_s, this.touched_s, *bits, labels, body
        self._spool.db.execute(f"REPLACE INTO rounds ({FIELDS}) VALUES (?, ?, ?, ?, ?, ?, ?, ?)", row)

    def load(self, place: int) -> OpenRound:
        found = self._spool.db.execute(f"SELECT {FIELDS} FROM rounds WHERE place = ?", (place,)).fetchone()
        this = self.opened(*found or (place, None, 0.0, b"", b"", b"", b"", b""))
        this.unheard |= not found
        return this

    def opened(self, place: int, opened_s: float | None, touched_s: float, *blobs: bytes) -> OpenRound:
        """From its `FIELDS`. A revision may have added columns since it was stored."""
        covered, doubted, unheard = map(self.unpacked, blobs[:3])
        labels, body = blobs[3:]
        cells = np.full((self.width, len(Layer)), _NO_RECORD)
        stored = np.frombuffer(body or b"", _STORED).reshape(-1, len(Layer))[: self.width]
        codes = np.frombuffer(labels and zlib.decompress(labels), "<u2")
        cells[["offset_s", "value"]][: len(stored)], cells["label"][: len(codes), 0] = stored, codes
        return OpenRound(place, opened_s, touched_s, covered, doubted, unheard, cells)

    def reopen(self, place: int, columns: Chosen) -> None:
        """For these sensors' readings, which no verdict has taken."""
        if own := [(place, column) for column in np.flatnonzero(columns).tolist()]:
            self._spool.db.execute("UPDATE rounds SET opened_s = touched_s WHERE place = ?", (place,))
            self._spool.db.executemany("UPDATE rivals SET came_s = 0 WHERE place = ? AND sensor = ?", own)

    def unpacked(self, bits: bytes) -> Chosen:
        covered = np.frombuffer(zlib.decompress(bits) if bits else b"\0", np.uint8)
        return np.unpackbits(covered, count=self.width) > 0

    def prune(self) -> None:
        """Which readings were covered is kept for good."""
        self._spool.db.execute("DELETE FROM blanked WHERE place < ?", (self._state.head or 0,))
        kept = KEPT_BYTES // (self.width * len(Layer) * _STORED.itemsize)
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
            self._spool.db.execute(f"{each} place < ?", ((self._state.head or 0) - kept,))


def _records_of(cells: Cells, layer: int) -> Cells:
    """From cells by layer."""
    records, warmths = np.zeros(len(cells), _RECORD), cells[:, Layer.TEMPERATURES]
    records[_OF_A_CELL] = cells[:, layer]
    records["celsius"] = np.where(warmths["offset_s"] == records["offset_s"], warmths["value"], np.nan)
    return records


def _fixed(this: OpenRound, layer: int) -> Chosen:
    """A record that a verdict has covered never changes. One that the spool has forgotten may come again."""
    return np.asarray(this.covered & ~np.isnan(this.cells["value"][:, layer]))


def _remoteness(cells: Cells) -> NDArray[np.float64]:
    """The least is a round's choice: any value before an empty cell, then the nearer, then the earlier."""
    offsets_s = cells["offset_s"].astype(np.float64)
    remoteness = np.where(np.isnan(cells["value"]), 1e9, np.abs(offsets_s) + 1e-9 * (offsets_s > 0))
    return np.where(np.isnan(offsets_s), np.inf, remoteness)


def packed(covered: Chosen) -> bytes:
    return zlib.compress(np.packbits(covered).tobytes().rstrip(b"\0"), 1, 9) if covered.any() else b""
