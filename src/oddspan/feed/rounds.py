"""Records go onto the rounds of their own times, and rounds become verdicts. No clock and no socket.

1. A record belongs to the nearest round, and a round takes each sensor's nearest record.
2. Rounds are judged in order. Each is judged once it has all its records, or has waited `late_seconds`.
3. A round without records is refused once a later one is judged. If no new record comes at all, they are
   refused when the `unreached` alarm is due. So records that come in batches still make rounds.
4. Records for a round that is past give a late verdict, among all of that round's records. A reading that a
   verdict has covered never changes, and gives no further verdict.
5. Another value for the very same time is a *rival*, and gives a late verdict in the first one's place. Where
   a sensor's times have gone back, a round can have a record from before and after. The further is one too.
"""

import zlib
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Final

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from oddspan.feed import rivals
from oddspan.feed.judge import CentralJudge
from oddspan.feed.live import AHEAD_US, Taken
from oddspan.feed.notices import Notices
from oddspan.feed.spool import FeedSpool, Layer, draw_id
from oddspan.log.decision import Decision, refused
from oddspan.port.names import Names, RoundName, merged
from oddspan.site.due import slow_stretches
from oddspan.site.formats.roster import some
from oddspan.site.formats.timeline import Timeline
from oddspan.site.formats.times import SECOND_US, as_datetime
from oddspan.site.model import Site
from oddspan.site.settings import SLOTS_PER_SECOND
from oddspan.site.values import baselines, to_steps
from oddspan.site.wired import WiredSensors

USUAL_LATE_S: Final = 5.0, 60.0
"""Unless the site says otherwise, a round waits for half its length, within these."""
LONGEST_GAP: Final = 1000
"""More rounds than this without a record are a standstill: a gap in the times, and a new clock."""
KEPT_BYTES: Final = 256 << 20
"""Of judged rounds' records, among which late ones are judged."""
STEP_CELLS: Final = 1 << 17
NO_RECORD: Final = "no record of this time had reached the feed"

_CELL: Final = np.dtype([("offset_s", "<f4"), ("value", "<f8")])
"""A sensor's record, and how long after the round's time it was taken. Both are NaN without one."""
_COLUMNS: Final = "place, opened_s, touched_s, covered, cells"


@dataclass
class _OpenRound:
    place: int
    opened_s: float | None
    """When the first record came that is yet to be judged."""
    touched_s: float
    covered: NDArray[np.bool_]
    cells: NDArray[np.void]
    """By sensor and layer."""


class Rounds:
    def __init__(self, spool: FeedSpool, notices: Notices, now_s: float) -> None:
        self._spool, self._state, self._notices = spool, spool.state, notices
        self._wired = WiredSensors()
        self._news_s = self._started_s = now_s
        """When the last record of the newest round came, and since when any could."""
        self._latest_us = np.zeros(0, np.int64)
        self._valued = np.zeros(0, np.int64)
        """By sensor, the time of its latest record, and the last place at which it had a reading."""
        self._gaps: list[int] = []

    def revise(self, site: Site, digest: bytes) -> None:
        """Call this before anything else too."""
        self._site, self._digest, self._judge = site, digest, CentralJudge(site)
        sensors = np.arange(site.sensors)
        self._in_use, self._pace = site.measures(sensors), np.ones(site.sensors, np.int64)
        _, self._zeros, self._per_kelvin, self._resolutions = site.gauging(sensors)
        for start, stop, pace in slow_stretches(site):
            self._pace[start:stop] = pace
        self._roster = sensors[self._in_use]
        self._wired.revise(site, self._roster)
        self._latest_us, self._valued = np.zeros((2, site.sensors), np.int64)
        self._last_us = np.zeros((len(Layer), site.sensors), np.int64)
        self._round_us = site.round_slots * SECOND_US // SLOTS_PER_SECOND
        stated_s = site.settings.feed.late_seconds
        self._late_s = float(np.clip(site.round_seconds / 2, *USUAL_LATE_S)) if stated_s is None else stated_s

    @property
    def _timeline(self) -> Timeline:
        return Timeline(self._state.phase_us or 0, self._round_us)

    def _time_us(self, place: int) -> int:
        return (self._state.phase_us or 0) + place * self._round_us

    # Records

    def take(self, layer: int, taken: Taken, now_s: float) -> None:
        state, wanted = self._state, taken.times >= (self._state.since_us or 0)
        times, sensors, values = taken.times[wanted], taken.sensors[wanted], taken.values[wanted]
        if not len(times):
            return
        if state.phase_us is None:
            phases, counts = np.unique(times % self._round_us // 1000, return_counts=True)
            state.phase_us = 1000 * int(phases[counts.argmax()])
        if layer == Layer.READINGS:
            np.maximum.at(self._latest_us, sensors, times)
        places, new = self._timeline.rounds(times), np.zeros(len(times), _CELL)
        new["offset_s"], new["value"] = self._timeline.offsets(times) / SECOND_US, values
        own, rows = np.unique(places, return_inverse=True)
        size, returns = (
            STEP_CELLS // self._site.sensors + 1,
            rivals.returning(times, sensors, self._last_us[layer]),
        )
        behind = rivals.behind(self._spool.db, layer, times, sensors)
        for first in range(0, len(own), size):
            part = (rows >= first) & (rows < first + size)
            rounds = [self._load(place) for place in own[first : first + size].tolist()]
            self._set_aside(rounds, layer, rows[part] - first, sensors[part], new[part], behind[part], now_s)
            self._merge(rounds, layer, rows[part] - first, sensors[part], new[part], returns[part], now_s)

    def _set_aside(
        self,
        rounds: list[_OpenRound],
        layer: int,
        rows: NDArray[np.int64],
        sensors: NDArray[np.int64],
        new: NDArray[np.void],
        behind: NDArray[np.bool_],
        now_s: float,
    ) -> None:
        """Files the values that lose their round to one of another time, as rivals or as spares."""
        count, db = self._site.sensors, self._spool.db
        stored = np.array([each.cells[:, layer] for each in rounds]).ravel()
        held = np.unique(cells := rows * count + sensors)
        cells, records = np.r_[held, cells], np.concatenate([stored[held], new])
        behind = np.r_[np.zeros(len(held), bool), behind]
        remoteness = _remoteness(records)
        remoteness[: len(held)][np.concatenate([each.covered for each in rounds])[held]] = -1
        order = np.lexsort((remoteness, cells))
        order = order[~np.isnan(records["value"][order])]
        _, firsts, groups = np.unique(cells[order], return_index=True, return_inverse=True)
        winners = order[firsts][groups]
        loses = records["offset_s"][order] != records["offset_s"][winners]
        losers, winners = order[loses], winners[loses]
        own, starts = np.unique(cells[losers] // count, return_index=True)
        for row, lost, won in zip(
            own, np.split(losers, starts)[1:], np.split(winners, starts)[1:], strict=True
        ):
            place, whose, offsets = rounds[row].place, cells[lost] % count, records["offset_s"][lost]
            spares = rivals.Spares(db, place, layer)
            found = np.flatnonzero((behind[lost] != behind[won]) & ~spares.has(whose, offsets))
            found = found[np.unique(whose[found], return_index=True)[1]]
            values = zip(whose[found].tolist(), records["value"][lost[found]].tolist(), strict=True)
            rivals.keep(db, layer, ((place, *each) for each in values), now_s)
            spares.add(np.delete(whose, found), np.delete(offsets, found))

    def _merge(
        self,
        rounds: list[_OpenRound],
        layer: int,
        rows: NDArray[np.int64],
        sensors: NDArray[np.int64],
        new: NDArray[np.void],
        returns: NDArray[np.bool_],
        now_s: float,
    ) -> None:
        table = np.array([each.cells[:, layer] for each in rounds])
        covered = np.array([each.covered for each in rounds])
        order = np.lexsort((_remoteness(new), sensors, rows))
        best = order[np.diff(rows[order] * self._site.sensors + sensors[order], prepend=-1) > 0]
        at = rows[best], sensors[best]
        best = best[(_remoteness(new[best]) < _remoteness(table[at])) & ~covered[at]]
        table[rows[best], sensors[best]] = new[best]
        kept = table[rows, sensors]
        gaps = np.abs(kept["value"] - new["value"]) * (kept["offset_s"] == new["offset_s"])
        found = np.flatnonzero((gaps > 0) & returns)
        records = ((rounds[rows[n]].place, int(sensors[n]), float(new["value"][n])) for n in found)
        rivals.keep(self._spool.db, layer, records, now_s)
        for index in np.flatnonzero(gaps >= self._resolutions[sensors])[:1]:
            when = as_datetime(self._time_us(rounds[rows[index]].place))
            name = self._site.names[sensors[index]]
            self._notices.warn(f"{name} has two values for {when:%F %T} UTC; its round takes the first")
        for row in np.unique(rows[best]).tolist():
            this = rounds[row]
            this.cells[:, layer], this.touched_s = table[row], now_s
            if this.opened_s is None and not np.isnan(this.cells["offset_s"][:, Layer.READINGS]).all():
                this.opened_s = now_s
            if layer == Layer.READINGS and this.place >= self._state.newest:
                self._state.newest, self._news_s = this.place, now_s
            stored = this.place, this.opened_s, now_s, _packed(this.covered), this.cells.tobytes()
            self._spool.db.execute(f"REPLACE INTO rounds ({_COLUMNS}) VALUES (?, ?, ?, ?, ?)", stored)

    def _load(self, place: int) -> _OpenRound:
        found = self._spool.db.execute(f"SELECT {_COLUMNS} FROM rounds WHERE place = ?", (place,)).fetchone()
        return self._round(*found or (place, None, 0.0, b"", None))

    def _round(
        self, place: int, opened_s: float | None, touched_s: float, bits: bytes, body: bytes | None
    ) -> _OpenRound:
        """A revision may have added sensors since it was stored."""
        sensors = self._site.sensors
        cells = np.full((sensors, len(Layer)), np.nan, _CELL)
        stored = np.frombuffer(body or b"", _CELL).reshape(-1, len(Layer))[:sensors]
        cells[: len(stored)] = stored
        covered = np.frombuffer(zlib.decompress(bits) if bits else b"\0", np.uint8)
        return _OpenRound(place, opened_s, touched_s, np.unpackbits(covered, count=sensors) > 0, cells)

    # Verdicts

    def judge(self, now_s: float, known: Names, watched: tuple[int, ...], room: int) -> bool:
        """Puts about `room` verdicts at most into the outbox. Returns whether it has judged any round."""
        state, size = self._state, min(room, STEP_CELLS // self._site.sensors + 1)
        # A wall clock that is set back must not hold up the rounds.
        self._news_s, self._started_s = min(self._news_s, now_s), min(self._started_s, now_s)
        self._known, self._kept = known, None if self._site.settings.feed.save_values else watched
        late, timely = (list(self._ready(now_s, side, size)) for side in ("<", ">="))
        if late and self._time_us((state.head or 0) - 2) > now_s * SECOND_US + AHEAD_US:
            # The clock has been set back, and all records would be late until it caught up.
            state.head, state.newest = None, 0
            return True
        if timely and not self._spool.db.execute("SELECT 1 FROM outbox").fetchone():
            self._prune()
        for this, decision in zip(late, self._verdicts(late), strict=True):
            if (~np.isnan(self._steps(this)) & ~this.covered).any():
                self._send(this.place, decision)
                age_s = this.touched_s - self._time_us(this.place) / SECOND_US
                self._notices.warn(
                    f"records came {age_s:.0f} s after their time, and gave a late verdict;"
                    " if that is usual, set the logger's clock, or raise late_seconds in site.toml's [feed]"
                )
            self._close(this)
        for this, decision in zip(timely, self._verdicts(timely), strict=True):
            self._mind_pace(this.place)
            self._refuse_until(this.place)
            reports = self._wired.take(this.place, self._roster, *this.cells["value"][self._roster].T)
            self._send(this.place, structs.replace(decision, motions=reports.motions, lines=reports.lines))
            self._close(this)
            state.head = this.place + 1
        rivalled = list(self._rivalled(now_s, size))
        for this, decision in zip(rivalled, self._verdicts(rivalled), strict=True):
            self._send(this.place, decision)
        self._mind_silence(now_s)
        return bool(late or timely or rivalled)

    def _rivalled(self, now_s: float, size: int) -> Iterator[_OpenRound]:
        came_s = now_s - min(self._late_s, USUAL_LATE_S[1])
        for place, values in rivals.due(self._spool.db, self._state.head or 0, came_s, size):
            this = self._load(place)
            for cell, value in values.items():
                this.cells["value"][cell] = value
            yield this

    def _ready(self, now_s: float, side: str, size: int) -> Iterator[_OpenRound]:
        """The first rounds on that side of the head that wait for nothing more."""
        sql = f"SELECT {_COLUMNS} FROM rounds INDEXED BY unjudged WHERE opened_s IS NOT NULL"
        place = self._state.head
        for row in self._spool.db.execute(
            f"{sql} AND place {side} ? ORDER BY place LIMIT ?", (place or 0, size)
        ):
            this = self._round(*row)
            time_s = self._time_us(this.place) / SECOND_US
            # A backlog is overdue as it comes, but its other loggers may be about to deliver theirs.
            since_s = max(this.opened_s or 0, self._started_s)
            waits = now_s < time_s + self._late_s or 0 <= now_s - since_s < min(self._late_s, USUAL_LATE_S[1])
            if waits and ((place is not None and place < this.place) or not self._is_whole(this, now_s)):
                return
            place = max(place or 0, this.place + 1)
            yield this

    def _is_whole(self, this: _OpenRound, now_s: float) -> bool:
        """An empty cell may be another logger's column, so it counts only from a gauge that has failed."""
        offsets_s, values = this.cells["offset_s"], this.cells["value"]
        rested = np.where(self._valued > 0, np.abs(this.place - self._valued), self._pace)
        unheard = np.isnan(offsets_s[:, 0]) & (rested >= np.where(self._pace > 1, self._pace, 0))
        unread = np.isnan(values[:, 0]) & (rested == self._pace)
        cold = (self._per_kelvin != 0) & ~np.isnan(values[:, 0]) & np.isnan(offsets_s[:, 1])
        if ((unheard | unread | cold) & self._in_use).any():
            return False
        # A record from before the round's time may be followed by a nearer one.
        early_s = -offsets_s[(offsets_s[:, 0] < 0) & (self._latest_us < self._time_us(this.place)), 0]
        return not 0 <= now_s - this.touched_s < 2 * early_s.max(initial=0)

    def _steps(self, this: _OpenRound) -> NDArray[np.float64]:
        values, celsius = this.cells["value"].T
        steps = to_steps(values, baselines(self._zeros, self._per_kelvin, celsius), self._resolutions)
        return np.where(self._in_use, steps, np.nan)

    def _verdicts(self, rounds: list[_OpenRound]) -> Iterator[Decision]:
        table = np.array([self._steps(each) for each in rounds])
        for this, steps, distance in zip(
            rounds, table, self._judge.distances(table) if rounds else (), strict=True
        ):
            values, celsius = this.cells["value"].T
            if (cold := (self._per_kelvin != 0) & np.isnan(celsius) & ~np.isnan(values)).any():
                self._notices.warn(
                    "readings have no temperature in their round, and so are no reading; give the feed"
                    f" --temperatures; sensors: {some(self._site.names, cold)}"
                )
            unreached = np.isnan(this.cells["offset_s"][:, 0]) & (self._pace == 1) & self._in_use
            yield self._judge.decision(0, steps, distance, self._kept, unreached)

    def _close(self, this: _OpenRound) -> None:
        this.covered |= ~np.isnan(self._steps(this))
        np.maximum(self._valued, this.place * this.covered, out=self._valued)
        sql = "UPDATE rounds SET opened_s = NULL, covered = ? WHERE place = ?"
        self._spool.db.execute(sql, (_packed(this.covered), this.place))

    def _mind_pace(self, place: int) -> None:
        self._gaps = [*self._gaps[-2:], place + 1 - (self._state.head or place)]
        if self._gaps == [gap := self._gaps[0]] * 3 and gap > 1:
            apart_s = f"{gap * self._site.round_seconds:g}"
            self._notices.warn(
                f"the records are {apart_s} s apart, so the rounds between them are refused;"
                f" set round_seconds = {apart_s}, and begin a new data folder"
            )

    def _mind_silence(self, now_s: float) -> None:
        site, head = self._site, self._state.head
        if (
            head is None
            or now_s - self._news_s < site.alarms.unreached_rounds * site.round_seconds + self._late_s
        ):
            return
        overdue = (round((now_s - self._late_s) * SECOND_US) - self._time_us(0)) // self._round_us + 1
        sql = "SELECT 1 FROM rounds INDEXED BY unjudged WHERE opened_s IS NOT NULL AND place >= ?"
        if overdue > head and not self._spool.db.execute(sql, (head,)).fetchone():
            self._refuse_until(max(head, overdue - site.alarms.unreached_rounds))
            self._refuse_until(overdue)

    def _refuse_until(self, stop: int) -> None:
        state = self._state
        if state.head is None or stop - state.head > LONGEST_GAP + self._site.alarms.unreached_rounds:
            state.clock, state.origin, state.head = draw_id(), stop, stop
        for place in range(state.head, stop):
            self._send(place, self._refusal())
        state.head = stop

    def _refusal(self) -> Decision:
        refusal = refused(0, NO_RECORD, 0, len(self._site.channels))
        return structs.replace(refusal, unreached=self._site.roster, revision=self._site.revision)

    def _send(self, place: int, decision: Decision) -> None:
        """A verdict is late in the log if its tick has passed, or if its clock follows no other."""
        state, after = self._state, Names()
        name = RoundName(state.clock, place - state.origin)
        if name.tick < 0:
            name = RoundName(state.name, place)
        else:
            state.known = merged(state.known, [*self._known, name])
            after = tuple(sorted(each for each in state.known if each.clock not in (name.clock, state.name)))
        time_ms = self._time_us(place) // 1000
        named = structs.replace(decision, round=name.tick, clock=name.clock, after=after, time_ms=time_ms)
        row = state.serial, place, self._digest, named.encode()
        self._spool.db.execute("INSERT INTO outbox VALUES (?, ?, ?, ?)", row)
        state.serial += 1

    def judge_again(self, digests: tuple[bytes, ...]) -> None:
        """The unsaved verdicts whose revisions are not among these, as a restore has lost them."""
        db, self._kept = self._spool.db, None
        for serial, place, digest in db.execute("SELECT serial, place, digest FROM outbox").fetchall():
            if digest not in digests:
                (body,) = db.execute("SELECT body FROM outbox WHERE serial = ?", (serial,)).fetchone()
                old = Decision.decode(body)
                (new,) = [self._refusal()] if old.status == "refused" else self._verdicts([self._load(place)])
                new = structs.replace(
                    new, round=old.round, clock=old.clock, after=old.after, time_ms=old.time_ms
                )
                db.execute(
                    "REPLACE INTO outbox VALUES (?, ?, ?, ?)", (serial, place, self._digest, new.encode())
                )

    def reopen_after(self, time_us: int) -> None:
        """The log has lost the later rounds, so those whose records are still kept are judged again."""
        state, first = self._state, int(self._timeline.rounds(np.array([time_us]))[0]) + 1
        sql = "SELECT place FROM rounds WHERE place >= ? AND cells IS NOT NULL AND length(covered) > 0"
        found = self._spool.db.execute(f"{sql} ORDER BY place LIMIT 1", (first,)).fetchone()
        if found and state.head:
            state.head = max(state.origin, min(state.head, found[0]))
            self._wired = WiredSensors()
            self.revise(self._site, self._digest)
        self._spool.db.execute(f"UPDATE rounds SET opened_s = touched_s WHERE place IN ({sql})", (first,))
        self._spool.db.execute("UPDATE rounds SET covered = x'' WHERE place >= ?", (first,))
        self._spool.db.execute("UPDATE rivals SET came_s = 0 WHERE place >= ?", (first,))

    def _prune(self) -> None:
        """Which readings were covered is kept for good."""
        kept = KEPT_BYTES // (self._site.sensors * len(Layer) * _CELL.itemsize)
        sql = "UPDATE rounds INDEXED BY kept SET cells = NULL WHERE cells IS NOT NULL AND opened_s IS NULL"
        sql += " AND place NOT IN (SELECT place FROM rivals INDEXED BY waiting WHERE came_s IS NOT NULL)"
        for each in f"{sql} AND", "DELETE FROM rivals WHERE came_s IS NULL AND", "DELETE FROM spares WHERE":
            self._spool.db.execute(f"{each} place < ?", ((self._state.head or 0) - kept,))


def _remoteness(cells: NDArray[np.void]) -> NDArray[np.float64]:
    """The least is a round's choice: any value before an empty cell, then the nearer, then the earlier."""
    offsets_s = cells["offset_s"].astype(np.float64)
    remoteness = np.where(np.isnan(cells["value"]), 1e9, np.abs(offsets_s) + 1e-9 * (offsets_s > 0))
    return np.where(np.isnan(offsets_s), np.inf, remoteness)


def _packed(covered: NDArray[np.bool_]) -> bytes:
    return zlib.compress(np.packbits(covered).tobytes(), 1, 9) if covered.any() else b""
