"""Which gauges have stuck, and what they learn. The spool keeps both through a restart.

A gauge's readings count in their order. So a round that is judged ahead of a backlog counts only after that.
"""

import sys
from itertools import chain
from typing import Final, NamedTuple

import numpy as np
from msgspec import Struct, structs

from oddspan.feed.cells import OpenRound, RoundRecords
from oddspan.feed.spool import FeedSpool
from oddspan.feed.stored_rounds import Chosen
from oddspan.log.decision import Decision
from oddspan.site.model import Site
from oddspan.site.wired import TURN_ROUNDS, Reports, WiredMemory, WiredSensors

UNSEEN_ROUNDS: Final = 10_000
"""Catching up goes back over at most so many, as no round is judged meanwhile."""
LEARNERS_PER_STEP: Final = 100
"""A learner takes up to 3 kB. So those of a large site are saved only now and then, and at a clean stop."""


class _Gauges(Struct):
    """Sensors go by column here."""

    memory: WiredMemory
    places: bytes
    """The last at which each has had a reading."""


class Backlog(NamedTuple):
    """From that place on, the readings of these gauges are judged before their turn."""

    start: int
    columns: Chosen


class GaugeReports:
    def __init__(self, spool: FeedSpool, cells: RoundRecords) -> None:
        self._spool, self._cells = spool, cells
        self._wired: WiredSensors | None = None
        self._steps = 0
        self.backlog = Backlog(sys.maxsize, np.zeros(0, bool))
        self._early: set[int] = set()
        """The rounds with readings that were judged before their turn, and have not counted yet."""

    def revise(self, site: Site) -> None:
        """Call `save` before the cells are revised, and this after."""
        kept = self._spool.recall("gauges", _Gauges) or _Gauges(WiredMemory(), b"")
        learners = self._spool.recall("learners", WiredMemory) or WiredMemory()
        self._columns, stored = self._cells.columns, np.frombuffer(kept.places, "<i8")
        self._places = np.pad(stored, (0, max(self._cells.width - len(stored), 0)))
        # A sensor that a restore has lost keeps its row, under a number that no sensor has.
        numbers = {column: number for number, column in enumerate(self._columns.tolist())}
        sensors = [numbers.get(column, ~column) for column in kept.memory.sensors]
        own = {numbers[column]: each for column, each in learners.learners.items() if column in numbers}
        self._wired = WiredSensors(WiredMemory(sensors, kept.memory.motions, own))
        self._roster = np.flatnonzero(site.measures(np.arange(site.sensors)))
        self._wired.revise(site, self._roster)
        self._site, self._is_current = site, False

    def _catch_up(self) -> None:
        """With the readings that the log covers, which a new or old folder has not seen judged."""
        assert self._wired
        memory = self._wired.memory
        self._wired = WiredSensors(WiredMemory(memory.sensors, memory.motions))
        self._wired.revise(self._site, self._roster[:0])  # They may be from before a period of learning.
        db, head = self._spool.db, self._spool.state.head or 0
        sql = "SELECT place FROM rounds WHERE cells IS NOT NULL AND place < ?"
        recent = db.execute(f"{sql} ORDER BY place DESC LIMIT ?", (head, TURN_ROUNDS))
        bounds = head, int(self._places.max()), UNSEEN_ROUNDS
        unseen = db.execute(f"{sql} AND place > ? ORDER BY place DESC LIMIT ?", bounds)
        for (place,) in sorted({*recent, *unseen}):
            self._take(self._in_turn(self._covered(place)))
        self._wired = WiredSensors(structs.replace(self._wired.memory, learners=memory.learners))
        self._wired.revise(self._site, self._roster)
        self._is_current = True

    def added(self, this: OpenRound, decision: Decision) -> Decision:
        """With the reports on the round's readings. Each gauge's count in their order, however late."""
        if not self._is_current:
            self._catch_up()
        earlier = sorted(place for place in self._early if place < min(this.place, self.backlog.start))
        self._early -= {*earlier}
        rounds = chain(map(self._covered, earlier), [self._in_turn(this)])
        if not (reports := [*filter(None, map(self._take, rounds))]):
            return decision
        # Stuck goes before moving, as the gauge's next turn tells if that has ended.
        motions = dict(sorted(each for own in reports for each in own.motions))
        lines = dict(
            each for own in reports for each in own.lines if decision.revision == self._site.revision
        )
        return structs.replace(decision, motions=sorted(motions.items()), lines=[*lines.items()])

    def _in_turn(self, this: OpenRound) -> OpenRound:
        """Without the readings that must wait."""
        start, columns = self.backlog
        if this.place < start or np.isnan(this.cells["value"][columns, 0]).all():
            return this
        self._early.add(this.place)
        return this.only(~columns)

    def _covered(self, place: int) -> OpenRound:
        return (this := self._cells.load(place)).only(this.covered)

    def _take(self, this: OpenRound) -> Reports | None:
        assert self._wired
        columns = self._columns[self._roster]
        values, celsius = this.cells["value"][columns].T
        last = self._places[columns]
        is_new = ~np.isnan(values) & ((this.place > last) | (last > self._spool.state.newest))
        if not is_new.any():
            return None
        self._places[columns[is_new]] = this.place
        own = np.flatnonzero(is_new | (last > 0))  # A gauge that has never had a reading needs no row.
        return self._wired.take(
            this.place, self._roster[own], np.where(is_new, values, np.nan)[own], celsius[own]
        )

    def tend(self) -> None:
        """After each step that has judged a round."""
        self._steps += 1
        self.save(LEARNERS_PER_STEP * self._steps)

    def save(self, most_learners: float = np.inf) -> None:
        if self._wired is None:
            return
        memory, columns = self._wired.memory, self._columns.tolist()
        sensors = [columns[number] if number >= 0 else ~number for number in memory.sensors]
        self._spool.remember("gauges", _Gauges(WiredMemory(sensors, memory.motions), self._places.tobytes()))
        if len(memory.learners) <= most_learners:
            learners = {columns[number]: each for number, each in memory.learners.items()}
            self._spool.remember("learners", WiredMemory(learners=learners))
            self._steps = 0
