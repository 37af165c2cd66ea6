"""Rounds become verdicts, by the records' own times. No clock and no socket.

1. A record belongs to the nearest round, and a round takes each sensor's nearest record. `backlogs.py`
   withholds one while a nearer may be unread.
2. Rounds are judged in order. Each is judged once it has all its records, or has waited as long as their
   sources may be late. `peaks.py` cuts that short for a record beyond a limit.
3. A round without records is refused once a later one is judged. If no new record comes at all, they are
   refused when the `unreached` alarm is due. So records that come in batches still make rounds.
4. Records for a round that is past give a late verdict, among all of that round's records. A reading that a
   verdict has covered never changes, and gives no further verdict. `revision_intervals.py` has its revision.
5. A further record for a round is a *rival*, unless its logger is faster than the rounds. It gives a late
   verdict in the first one's place. If the spool has forgotten the first, it asks the log.
6. Live work goes first. The next rounds come before all others, and then the late ones that lie just before
   them. Older ones wait until no backlog is unread, as it may have more for them.
7. So do the next rounds, if the backlog has reached them. Only a live overload ends that wait. If many rounds
   wait before its own, or any that may lie in a long unread backlog, they are passed over as a gap, and give
   late verdicts. That is spared if it stands, and the last round or the first of those shows it already.
"""

import math
import sys
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from enum import IntEnum
from itertools import compress, groupby, takewhile
from typing import Final

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from oddspan.feed import medians, rivals
from oddspan.feed.ahead import AHEAD_US
from oddspan.feed.cells import FIELDS, STEP_CELLS, OpenRound, RoundRecords
from oddspan.feed.notices import Notices
from oddspan.feed.peaks import LimitWatch
from oddspan.feed.recall import Recall
from oddspan.feed.reports import Backlog, GaugeReports
from oddspan.feed.revision_intervals import Hearing, RevisionIntervals
from oddspan.feed.spool import FeedSpool, Layer, draw_id
from oddspan.feed.stored_rounds import packed
from oddspan.feed.unlisted import Unlisted
from oddspan.log.decision import Decision, refused
from oddspan.log.late import verdict_digest
from oddspan.protocol.names import Names, RoundName, merged
from oddspan.readings.roster import some
from oddspan.readings.times import SECOND_US, as_datetime
from oddspan.site.history import History
from oddspan.site.model import ranges_of, within

LONGEST_GAP: Final = 1000
"""More rounds than this without a record are a standstill: a gap in the times, and a new clock."""
NO_RECORD: Final = "no record of this time had reached the feed"
LIVE_S: Final = 600.0
"""A round is *live* for so long, and for as long again as any source may be late."""
LEAP_ROUNDS: Final = 2000
LEAP_CELLS: Final = 1 << 21
"""A live overload waits behind so many rounds at most, or so many cells. Either takes a few seconds."""
_BACKLOG: Final = -2
"""What a round with withheld records awaits, in the place of a verdict's serial."""


class Unread(IntEnum):
    """What waits to be read."""

    NOTHING = 0
    LATE = 1
    """A backlog, whose last slice lay before the next round."""
    TIMELY = 2


class Rounds:
    """`ways_to_miss` says how records may have got lost while the feed was away.

    `is_long` says whether all that is unread may take over a few seconds.
    """

    def __init__(
        self,
        spool: FeedSpool,
        notices: Notices,
        now_s: float,
        ways_to_miss: Callable[[], list[str]],
        is_long: Callable[[], bool],
    ) -> None:
        self._spool, self._state, self._notices = spool, spool.state, notices
        self.cells = RoundRecords(spool, notices, now_s)
        self._reports = GaugeReports(spool, self.cells)
        self.recall = Recall(spool.db, self.cells)
        self._unlisted = Unlisted(spool, self.cells, notices)
        self._lateness = self.cells.lateness
        self._ways_to_miss = ways_to_miss
        self._is_long = is_long
        self._left_at = spool.state.head
        """The head at its start, until it has judged the rounds of its absence."""
        self._gaps: list[int] = []
        self._unread = Unread.NOTHING
        self.is_stalled = False
        """No record comes, but by this machine's clock no round is due that it could refuse."""

    def revise(self, history: History, now_s: float) -> None:
        """Call this before anything else too."""
        self._site = site = history.site
        self._reports.save()
        self.cells.revise(site)
        self.intervals = RevisionIntervals(self._spool, history, self.cells, now_s)
        blanked = self.cells.blanked()
        fits = ~np.isnan(self.intervals.in_range(blanked))
        self.cells.put(Layer.READINGS, blanked.only(fits), self.cells.news_s, self.intervals)
        self._unlisted.revise(self.intervals)
        self._reports.revise(site)
        medians.follow(self._spool, self.cells, self.intervals, now_s)
        valued = np.frombuffer(self._spool.recall("valued", bytes) or b"", "<i8")
        self._valued = np.pad(valued, (0, self.cells.width - len(valued)))
        """By column, the last place at which it had a reading, or before it first showed that it has none."""
        self._limits = LimitWatch(self._spool, self.cells, self.intervals, self._lateness.usual_s)

    def close(self) -> None:
        self._reports.save()

    def judge(self, now_s: float, known: Names, watched: tuple[int, ...], room: int, unread: Unread) -> bool:
        """Puts about `room` verdicts at most into the outbox. Returns whether it has judged any round."""
        state, cells = self._state, self.cells
        size = min(room, STEP_CELLS // cells.width + 1)
        # A wall clock that is set back must not hold up the rounds.
        cells.news_s = min(cells.news_s, now_s)
        self._lateness.started_s = min(self._lateness.started_s, now_s)
        self._now_s, self._unread = now_s, unread
        self._known, self._kept = known, None if self._site.settings.feed.save_values else watched
        late = [this for places in self._pasts() for this in self._ready(now_s, places, size)]
        timely = [*self._ready(now_s, following := self._next_places(size), size)]
        if late and not unread and cells.time_us((state.head or 0) - 2) > now_s * SECOND_US + AHEAD_US:
            # The clock has been set back, and all records would be late until it caught up.
            state.head, state.newest, state.reached = None, 0, min(this.place for this in late)
            state.newest_us = 0
            self.intervals.begin(0)  # Nor do the revisions' times count.
            return True
        if timely and not unread:
            cells.prune()
        late = self._in_turn(late, size)
        self._reports.backlog = self._backlog(late)
        had_late = self._judge_late(late)
        if timely and following.start > (state.head or 0):
            self._reports.backlog = Backlog(0, np.ones(cells.width, bool))
            self._begin_clock(following.start)
        hearings = [self.intervals.hearings(this) for this in timely]
        decisions = self._verdicts([own[0] for own in hearings])
        for this, (own, *later), decision in zip(timely, hearings, decisions, strict=True):
            self._mind_pace(this.place)
            self._mind_absence(this)
            self._refuse_until(this.place)
            self._send_round(this.place, self._reports.added(own.records, decision))
            if not decision.covered:
                self._note_blanks(this.place, b"", np.zeros_like(this.covered))
            self._close(this, [own], later)
            self._advance(this.place + 1)
        rivalled = not unread and self._judge_rivals(now_s, size)
        peaked = any([self._limits.judge(places, now_s, size, self._send_late) for places in self._pasts()])
        if not unread:
            self._mind_silence(now_s)
        if had_late or timely:
            self._reports.tend()
            self._spool.remember("valued", self._valued.tobytes())
        return bool(had_late or timely or rivalled or peaked)

    @property
    def _live_rounds(self) -> int:
        return math.ceil((LIVE_S + self._lateness.longest_s) / self._site.round_seconds)

    def _pasts(self) -> list[range]:
        """The places whose late verdicts may now be made, the live ones first."""
        head = self._state.head or 0
        live = range(max(head - self._live_rounds, 0), head)
        return [live] if self._unread else [live, range(live.start)]

    def _in_turn(self, late: list[OpenRound], size: int) -> list[OpenRound]:
        """By their times, unless that leaves no room for the live ones."""
        return sorted(late, key=lambda this: this.place) if len(late) <= size else late[:size]

    def _backlog(self, due: list[OpenRound]) -> Backlog:
        """What is unread, or is yet to be judged after these rounds and lies before the live ones."""
        sql = "SELECT place FROM rounds INDEXED BY unjudged WHERE opened_s IS NOT NULL AND place < ?"
        db, live = self._spool.db, self._pasts()[0].start
        columns = self.cells.backlogs.before(sys.maxsize)
        rows = db.execute(f"{sql} ORDER BY place LIMIT ?", (live, len(due) + 1))
        if places := {place for (place,) in rows} - {this.place for this in due}:
            (last,) = db.execute(f"{sql} ORDER BY place DESC", (live,)).fetchone()
            for each in map(self.cells.load, {min(places), last}):
                columns |= ~np.isnan(each.cells["value"][:, 0]) & ~each.covered
        return Backlog(0 if self._unread else min(places, default=sys.maxsize), columns)

    def _next_places(self, size: int) -> range:
        """Those whose rounds may now be made. They begin beyond the head if a live overload needs that."""
        head, most = self._state.head or 0, min(LEAP_ROUNDS, LEAP_CELLS // self.cells.width)
        is_held = self._unread == Unread.TIMELY
        first, far = self._open_place(0), self._open_place(most)
        if first is None:
            return range(head, sys.maxsize)
        if (gap := self._unread_gap(self._state.head or first, most)) == sys.maxsize and not far:
            return range(head, sys.maxsize)
        # A few rounds may lack the sensors of an unread backlog. Over more, others would lose their peers.
        near = min(most, math.ceil(LIVE_S / self._site.round_seconds))
        far, stop = (min(first + near, gap), head) if is_held else (min(far or gap, gap), gap)
        now = (round(self._now_s * SECOND_US) - self.cells.time_us(0)) // self.cells.round_us
        overloads = self._limits.due(
            range(max(now - self._live_rounds, head), sys.maxsize), self._now_s, size
        )
        soon = range(far, (self._state.head or first) + most)
        if self._unread and any(place in soon for place in overloads) and not self._is_long():
            overloads = [place for place in overloads if place not in soon]  # Those wait for the rest.
        stop = max([stop, *(place + 1 for place in overloads if place < far)])
        if held_up := [place for place in overloads if place >= far][-size:]:
            shown, coming = self._limits.passed(head - 1), self._limits.passed(min(first, gap))
            for place in reversed(held_up):
                passed = self._limits.passed(place)
                if (passed & (self._limits.within(place - 1) | ~(shown | coming))).any():
                    return range(place, place + 1)
                if (passed & ~shown).any():  # The first rounds raise the same alarm.
                    stop = max(stop, first + self._site.alarms.on_rounds)
        return range(head, min(stop, gap))

    def _unread_gap(self, head: int, most: int) -> int:
        """The first place without records, if an unread backlog may have some. It must not be refused."""
        time_us = self.cells.time_us(head)
        is_passed = self._unread and (self.cells.backlogs.before(time_us) & (self.cells.latest_us > time_us))
        if not (self._unread == Unread.TIMELY or np.any(is_passed)):
            return sys.maxsize
        sql = "SELECT place FROM rounds INDEXED BY unjudged WHERE opened_s IS NOT NULL AND place >= ?"
        places = self._spool.db.execute(f"{sql} ORDER BY place LIMIT ?", (head, most))
        return head + sum(place == own for own, (place,) in enumerate(places, head))

    def _open_place(self, index: int) -> int | None:
        """Among those from the head on."""
        sql = "SELECT place FROM rounds INDEXED BY unjudged WHERE opened_s IS NOT NULL AND place >= ?"
        found = self._spool.db.execute(
            f"{sql} ORDER BY place LIMIT 1 OFFSET ?", (self._state.head or 0, index)
        )
        return next((place for (place,) in found), None)

    def _judge_late(self, rounds: list[OpenRound]) -> bool:
        """Returns whether it has dealt with any."""
        late, due = [], list[tuple[Hearing, NDArray[np.bool_]]]()
        for this in rounds:
            hearings = self.intervals.hearings(this)
            if any(_has_news(each, this.doubted) for each in hearings):
                late.append(this)
            else:
                self._close(this, hearings)
        had_any, closing = len(late) < len(rounds), []
        if not late:
            self.recall.wanted = None
        for this in takewhile(lambda x: self.recall.fill(x, self.intervals.at(x.place).site), late):
            hearings = self.intervals.hearings(this)
            count = 1 if hearings[1:] and self._is_unsaved(this.place) else len(hearings)
            changed = hearings[0].gauging.differing(hearings[0].records)
            news = [_has_news(each, changed) for each in hearings]
            due += [(each, this.doubted & changed.any()) for each in compress(hearings[:count], news)]
            closing.append((this, hearings[:count], hearings[count:]))
        for (own, seconds), decision in zip(due, self._verdicts([each for each, _ in due]), strict=True):
            this, decision = own.records, self._with_rivals(decision, seconds & own.own)
            decision = self._with_awaited(this.place, decision)
            digest = self._send_late(this.place, self._reports.added(this, decision))
            if (blanks := _new_blanks(own)).any():
                self._note_blanks(this.place, digest, blanks)
            age_s = this.touched_s - self.cells.time_us(this.place) / SECOND_US
            is_overdue = (age_s >= self._lateness.seconds[own.own & ~this.covered, 0]).all()
            if is_overdue and decision.revision == self.intervals.at(this.place).site.revision:
                self._notices.warn(
                    f"records came {age_s:.0f} s after their time, and gave a late verdict;"
                    " if that is usual, set the logger's clock, or raise late_seconds for its source"
                )
        for each in closing:
            self._close(*each)
        return had_any or bool(closing)

    def _note_blanks(self, place: int, late: bytes, columns: NDArray[np.bool_]) -> None:
        """What the log covers does not show that it has lost a verdict on records without a reading."""
        self._spool.db.execute("REPLACE INTO blanks VALUES (?, ?, ?)", (place, late, packed(columns)))

    def _is_unsaved(self, place: int) -> bool:
        """Until a round is saved, the log could take a verdict under a later revision in its stead.

        It would then admit no further round under that round's own revision.
        """
        key = place, self.intervals.digests[self.intervals.at(place).site.revision]
        return bool(
            self._spool.db.execute("SELECT 1 FROM outbox WHERE (place, digest) = (?, ?)", key).fetchone()
        )

    def _judge_rivals(self, now_s: float, size: int) -> bool:
        db, head, wait_s = self._spool.db, self._state.head or 0, self._lateness.usual_s
        had_any = rivals.settle_lone(db, head - 2, now_s - 2 * self._site.round_seconds - wait_s, size)
        for due in list(rivals.due(db, head, now_s - wait_s, size)):
            this, whose = self.cells.load(due.place), np.zeros(self.cells.width, bool)
            for cell, (value, label) in due.values.items():
                this.cells["value"][cell], this.cells["label"][cell], whose[cell[0]] = value, label, True
            this.cells["offset_s"][[*due.offsets_s], Layer.READINGS] = [*due.offsets_s.values()]
            _, *later = self.intervals.hearings(this)
            if any((each.own & whose).any() for each in later) and self._is_unsaved(due.place):
                continue  # Asking for it now would displace the answer for the next.
            if self.recall.wanted or not self.recall.fill(this, self.intervals.at(due.place).site, True):
                break
            hearings, digest = [x for x in self.intervals.hearings(this) if (x.own & whose).any()], b""
            for each, decision in zip(hearings, self._verdicts(hearings), strict=True):
                self._mind_cold(each)
                steps = np.where(each.own & whose, each.gauging.steps(each.records), np.nan)
                if not (np.isnan(steps) | self.recall.compared(steps, decision.revision)).all():
                    digest = self._send_late(due.place, self._with_rivals(decision, each.own & whose))
                self._limits.show(due.place, steps)
                whose &= ~each.own
            self._unlisted.keep(this.place, whose)
            due.judged(db, digest)
            had_any = True
        return had_any

    def _with_rivals(self, decision: Decision, by_column: NDArray[np.bool_]) -> Decision:
        return structs.replace(decision, rivals=ranges_of(by_column[self.cells.columns]))

    def _ready(self, now_s: float, places: range, size: int) -> Iterator[OpenRound]:
        """The first rounds of these places that wait for nothing more."""
        sql = f"SELECT {FIELDS} FROM rounds INDEXED BY unjudged WHERE opened_s IS NOT NULL"
        sql += " AND NOT EXISTS (SELECT 1 FROM outbox WHERE serial = awaits)"
        sql += f" AND awaits IS NOT {_BACKLOG}" * bool(self._unread)
        place, due = self._state.head, None
        for row in self._spool.db.execute(
            f"{sql} AND place >= ? AND place < ? ORDER BY place LIMIT ?", (places.start, places.stop, size)
        ):
            if (withheld := self.cells.withheld(this := self.cells.opened(*row))).any():
                this = replace(this.only(~withheld), awaits_backlog=True)
            waits = self._lateness.waits(
                self.cells.time_us(this.place) / SECOND_US, this.opened_s or 0, now_s
            )
            follows_a_gap = place is not None and place < this.place
            if waits.any() and (waits & self._lacking(this, follows_a_gap, now_s)).any():
                due = max(self._limits.due(places, now_s, size), default=-1) if due is None else due
                if this.place > due:
                    return
            place = max(place or 0, this.place + 1)
            yield this

    def _lacking(self, this: OpenRound, follows_a_gap: bool, now_s: float) -> NDArray[np.bool_]:
        """By column and layer. An empty cell may be another logger's, unless its gauge has failed."""
        offsets_s = this.cells["offset_s"]
        values = this.cells["value"]
        gauging = self.intervals.at(this.place)
        rested = np.where(self._valued > 0, np.abs(this.place - self._valued), gauging.pace)
        unheard = np.isnan(offsets_s[:, 0]) & (rested >= np.where(gauging.pace > 1, gauging.pace, 0))
        unread = np.isnan(values[:, 0]) & (rested == gauging.pace)
        cold = (gauging.per_kelvin != 0) & ~np.isnan(values[:, 0]) & np.isnan(offsets_s[:, 1])
        # A record from before the round's time may be followed by a nearer one.
        rested_s, is_last = now_s - this.touched_s, self.cells.latest_us < self.cells.time_us(this.place)
        early = is_last & (rested_s >= 0) & (rested_s < -2 * offsets_s[:, 0])
        lacking = np.column_stack([unheard | unread | early | follows_a_gap, cold])
        return np.asarray(lacking & gauging.in_use[:, None])

    def _verdicts(self, hearings: list[Hearing]) -> Iterator[Decision]:
        for gauging, run in groupby(hearings, lambda each: each.gauging):
            yield from gauging.verdicts([each.records for each in run], self._kept)

    def _close(self, this: OpenRound, hearings: Sequence[Hearing], put_off: Sequence[Hearing] = ()) -> None:
        """If any hearings are `put_off`, it opens again once all verdicts so far are saved."""
        untaken = ~np.isnan(this.cells["value"][:, 0])
        for each in hearings:
            self._mind_cold(each)
            this.covered |= (judged := each.judged)
            this.doubted &= ~judged
        for each in *hearings, *put_off:
            untaken &= ~each.own
        self._unlisted.keep(this.place, untaken & ~this.covered)
        this.unheard &= (unheard := np.isnan(this.cells["offset_s"][:, 0]))
        np.putmask(self._valued, (self._valued == 0) & ~unheard, this.place - self.intervals.latest.pace)
        np.maximum(self._valued, this.place * this.covered, out=self._valued)
        self._limits.close(this)
        medians.keep_readings(self._spool, self.cells, self.intervals, hearings, self._now_s)
        awaits = self._state.serial - 1 if put_off else _BACKLOG if this.awaits_backlog else None
        opened_s = None if awaits is None else this.opened_s
        row = opened_s, awaits, *map(packed, (this.covered, this.doubted, this.unheard)), this.place
        changes = "opened_s = ?, awaits = ?, covered = ?, doubted = ?, unheard = ?"
        self._spool.db.execute(f"UPDATE rounds SET {changes} WHERE place = ?", row)

    def _advance(self, head: int) -> None:
        self._state.head, self._state.reached = head, max(head, self._state.reached)

    def _mind_cold(self, hearing: Hearing) -> None:
        values, celsius = hearing.records.cells["value"].T
        if (cold := (hearing.gauging.per_kelvin != 0) & np.isnan(celsius) & ~np.isnan(values)).any():
            self._notices.warn(
                "readings have no temperature in their round, and so are no reading; give the feed"
                f" --temperatures; sensors: {some(self.cells.names, cold)}"
            )

    def _mind_absence(self, this: OpenRound) -> None:
        """Neither a broker's crash nor a file that came and went leaves any other sign."""
        if self._left_at is None:
            return
        silent = self.cells.load(self._left_at - 1).covered & np.isnan(this.cells["offset_s"][:, 0])
        silent &= ~self._awaited(this.place)
        left_us, is_back = self.cells.time_us(self._left_at), self._lateness.started_s * SECOND_US
        if left_us < is_back and (
            this.place > (self._state.head or 0) or (silent & (self.intervals.latest.pace == 1)).any()
        ):
            if ways := self._ways_to_miss():
                self._notices.report(
                    f"records are missing from the time since {as_datetime(left_us):%F %T} UTC, when the feed"
                    f" was away; {'; '.join(ways)}"
                )
            self._left_at = None
        elif self.cells.time_us(this.place + 1) >= is_back:
            self._left_at = None

    def _mind_pace(self, place: int) -> None:
        self._gaps = [*self._gaps[-2:], place + 1 - (self._state.head or place)]
        if self._gaps == [gap := self._gaps[0]] * 3 and gap > 1:
            apart_s = f"{gap * self._site.round_seconds:g}"
            self._notices.warn(
                f"the records are {apart_s} s apart, so the rounds between them are refused;"
                f" set {'[feed] ' * self._site.is_fed_side}round_seconds = {apart_s},"
                " and begin a new data folder"
            )

    def _mind_silence(self, now_s: float) -> None:
        site, head, self.is_stalled = self._site, self._state.head, False
        late_s = self._lateness.seconds[self.intervals.latest.in_use, 0].max(initial=0).item()
        if (
            head is None
            or now_s - self.cells.news_s < site.alarms.unreached_rounds * site.round_seconds + late_s
        ):
            return
        overdue = (round((now_s - late_s) * SECOND_US) - self.cells.time_us(0)) // self.cells.round_us + 1
        sql = "SELECT 1 FROM rounds INDEXED BY unjudged WHERE opened_s IS NOT NULL AND place >= ?"
        self.is_stalled = now_s * SECOND_US < self.cells.time_us(head - 1)
        if overdue > head and not self._spool.db.execute(sql, (head,)).fetchone():
            self._refuse_until(max(head, overdue - site.alarms.unreached_rounds))
            self._refuse_until(overdue)

    def _refuse_until(self, stop: int) -> None:
        state = self._state
        if state.head is None or stop - state.head > LONGEST_GAP + self._site.alarms.unreached_rounds:
            self._begin_clock(stop)
        for place in range(state.head or 0, stop):
            site = self.intervals.at(place).site
            refusal = refused(0, NO_RECORD, 0, len(site.channels))
            self._send_round(place, structs.replace(refusal, unreached=site.roster, revision=site.revision))
            medians.keep_refusal(self._spool, self.cells, self.intervals, place, self._now_s)
        self._advance(stop)

    def _begin_clock(self, place: int) -> None:
        self._state.clock, self._state.origin, self._state.head = draw_id(), place, place

    def _awaited(self, place: int) -> NDArray[np.bool_]:
        time_s, latest_s = self.cells.time_us(place) / SECOND_US, self.cells.latest_us / SECOND_US
        awaited = self._lateness.awaited(time_s, self._now_s, latest_s)
        if self._unread:
            awaited |= (latest_s <= time_s) | self.cells.backlogs.before(self.cells.time_us(place))
        return awaited

    def _with_awaited(self, place: int, decision: Decision) -> Decision:
        if decision.unreached and (awaited := self._awaited(place)[self.cells.columns]).any():
            awaited &= within(np.array(decision.unreached, np.int64).ravel(), np.arange(len(awaited)))
            return structs.replace(decision, awaited=ranges_of(awaited))
        return decision

    def _send_round(self, place: int, decision: Decision) -> None:
        decision = self._with_awaited(place, decision)
        self._send(place, structs.replace(decision, in_turn=self._site.is_fed_side))

    def _send_late(self, place: int, decision: Decision) -> bytes:
        """Returns its digest."""
        digest = verdict_digest(self._send(place, decision))
        self._spool.db.execute("INSERT OR IGNORE INTO late VALUES (?, ?)", (place, digest))
        return digest

    def _send(self, place: int, decision: Decision) -> Decision:
        """A verdict is late in the log if its tick has passed, or if its clock follows no other."""
        state, after = self._state, Names()
        name = RoundName(state.clock, place - state.origin)
        if name.tick < 0:
            name = self._spool.name_at(place) or RoundName(state.name, place)
        else:
            state.known = merged(state.known, [*self._known, name])
            self._spool.note_round(name, place)
            after = tuple(sorted(each for each in state.known if each.clock not in (name.clock, state.name)))
        time_ms = self.cells.time_us(place) // 1000
        named = structs.replace(decision, round=name.tick, clock=name.clock, after=after, time_ms=time_ms)
        named = structs.replace(named, fed=self._site.is_fed_side, by_values=bool(named.rivals))
        row = state.serial, place, self.intervals.digests[named.revision], named.encode()
        self._spool.db.execute("INSERT INTO outbox VALUES (?, ?, ?, ?)", row)
        state.serial += 1
        return named


def _has_news(hearing: Hearing, changed: NDArray[np.bool_]) -> bool:
    return bool(((hearing.judged & (~hearing.records.covered | changed)) | _new_blanks(hearing)).any())


def _new_blanks(hearing: Hearing) -> NDArray[np.bool_]:
    """A record without a reading is news too, if its sensor was thought to be unreached."""
    gauging, this, own = hearing
    blank = ~np.isnan(this.cells["offset_s"][:, 0]) & np.isnan(this.cells["value"][:, 0])
    return np.asarray(blank & own & (gauging.pace == 1) & this.unheard & ~this.covered)
