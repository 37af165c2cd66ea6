"""A gateway of the generated bridge without radios, whose sensors each reboot about once a month.

It summarizes its span's real readings. Its times and deposits are those of a mesh of 6,000
with such reboots.
"""

from bisect import bisect_left
from collections import deque
from random import Random

import numpy as np

from benchmarks.scale import MONTH_S
from oddspan.detect.cells import CellCounts
from oddspan.detect.query import NAMES, Query
from oddspan.detect.summary import LaneSummary, ZoneTally, encode_summary, summarize_lane
from oddspan.mesh.timetable import CENSUS_PERIOD, CENSUS_ROUNDS
from oddspan.protocol.wire import Answer, Ask, Custody, Deposit, roll_of
from oddspan.settings.schema import SLOTS_PER_SECOND

FIRST_SLOTS, SLOW_SLOTS, SLOW_SHARE = (780, 800), (800, 900), 0.1
"""When the standing pass ends: mostly, and in so many rounds otherwise."""
TRUNK_END, FALLBACK_END, CENSUS_SLOT = 1137, 1659, 2339
"""The trunk can be called at the first in round 0, and later at the second. A census begins at the third."""
PASS_SLOTS = 315
TRUNK_SHARE = 22 / 6000
"""So many reboots break the trunk. Its pass then ends late, and a call fetches the branch."""
MISSED_ROUNDS = 2
REPORTING_ROUNDS = 5760
"""A sensor reports its charge about once in two days."""
ROUTES, LINKS = bytes(22_000), bytes(410_000)
DEPOSIT_TURNS = 32
"""Whole deposits take turns over so many rounds. Routes are deposited again after each reboot."""


def summary_of(lane, sensors, values):
    """It encodes to the same bytes as what `summarize_lane` gives, and takes a tenth of the time."""
    if lane.first or lane.limits:
        return summarize_lane(lane, list(zip(sensors.tolist(), values.tolist(), strict=True)))
    first, stop = (bisect_left(lane.watch, (int(each),)) for each in (sensors[0], sensors[-1] + 1))
    watched = [each for each, _ in lane.watch[first:stop]]
    rows = np.flatnonzero(np.isin(sensors, watched)) if watched else []
    summary = LaneSummary({}, [], dict(zip(sensors[rows].tolist(), values[rows].tolist(), strict=True)))
    ordered = np.sort(values)
    for kind in lane.kinds:
        found, names = [], []
        scale = lane.scale(kind)
        bounds = np.searchsorted(ordered, [(zone.low, zone.high + 1) for zone in scale.zones])
        for row in np.flatnonzero(bounds[:, 0] < bounds[:, 1]).tolist():
            zone, (start, stop) = scale.zones[row], bounds[row]
            found.append(scale.bases[row] + (ordered[start:stop] - zone.low) // zone.width)
            if kind == NAMES and stop - start <= lane.names:
                own = np.flatnonzero((zone.low <= values) & (values <= zone.high))
                names += zip(
                    (values[own] + scale.bases[row] - zone.low).tolist(), sensors[own].tolist(), strict=True
                )
        cells = np.concatenate(found) if found else ordered[:0]
        edges = np.flatnonzero(np.diff(cells, prepend=-1, append=-1))
        counts = CellCounts(len(edges))
        deque(map(counts.add, cells[edges[:-1]].tolist(), np.diff(edges).tolist()), 0)
        summary.tallies[kind] = ZoneTally(
            counts, 0, names if kind == NAMES and len(names) == len(cells) else None
        )
    return summary


class ModelGateway:
    def __init__(self, site, row, plan, seed):
        self._site, self._row, self.plan, self._seed = site, row, plan, seed
        self._sensors = site.members(row)
        self._readings, self._channels = site.readings(self._sensors), site.channels_of(self._sensors)
        self._round, self._rebooted, self._roll = -1, {}, roll_of(self._sensors)
        self._deposited = self._base = -1
        self._late_plans = {}
        """By the round whose Finish came too late. Each goes out with the next round's final call."""

    def begin(self, number):
        """The Answers that it gives unasked. Each names the slot in which it is due."""
        rng, size = Random(repr((self._seed, self._row, number))), len(self._sensors)
        self.plan = self._late_plans.pop(number - 2, self.plan)
        self._round, self._steps, self._missing, self._known = number, self._readings(number), [], {}
        reporting = self._sensors[number % REPORTING_ROUNDS :: REPORTING_ROUNDS].tolist()
        self._charges = [(sensor, 2_000_000 + sensor % 1000 * 10_000) for sensor in reporting]
        self._free_slot = rng.randint(*SLOW_SLOTS if rng.random() < SLOW_SHARE else FIRST_SLOTS)
        self._call_slot = FALLBACK_END if number else TRUNK_END
        self._end = CENSUS_SLOT if number % CENSUS_PERIOD < CENSUS_ROUNDS else self._site.round_slots
        self._deposit = self._next_deposit(number)
        self._rebooted = {place: at for place, at in self._rebooted.items() if number < at + MISSED_ROUNDS}
        exposed_slots, cut_off, broken = self._site.round_slots if number else self._free_slot, [], False
        if rng.random() < size * exposed_slots / (MONTH_S * SLOTS_PER_SECOND):
            broken = rng.random() < TRUNK_SHARE
            count = rng.randrange(size // 2) + 1 if broken else min(int(rng.paretovariate(3)), size // 60)
            cut_off = rng.sample(range(size), count)
            self._rebooted[cut_off[0]], self._free_slot = number, TRUNK_END if broken else self._free_slot
        self._missing, self._unrepaired = sorted({*cut_off, *self._rebooted}), None
        if not self._missing:
            return [self._answer([self.plan])]
        first, self._unrepaired = self._answer([self.plan], mending=True), self._free_slot
        if len(cut_off) > 1:
            self._missing, self._known = [*self._rebooted], {}
        self._free_slot = FALLBACK_END + PASS_SLOTS * broken
        return [first, self._answer([self.plan])]

    def _next_deposit(self, number):
        if whole := self._base < 0 < number and not (number + self._row) % DEPOSIT_TURNS:
            self._base = number
        elif self._base < 0 or number - 1 not in self._rebooted.values():
            return None
        self._deposited = number
        return Deposit(self._row, [self._row], 0, number, ROUTES, LINKS if whole else b"", self._base)

    def hear(self, word, slot):
        """The Answers to a station's word, which came in this slot of the round.

        An Ask breaks off a repair, so its Answer takes the place of any that is not due yet.
        """
        if not isinstance(word, Ask):
            if word.round == self._round:
                self._base = -1 if word.mandate and word.mandate.lacking else self._base
            if word.round == self._round and slot + PASS_SLOTS // 2 < self._end:
                self.plan, self._late_plans = word.plan, {}
            else:
                self._late_plans[word.round] = word.plan
            return []
        if word.round != self._round:
            return []
        self._free_slot, self._unrepaired = max(self._unrepaired or self._free_slot, slot), None
        if not self._known.keys() >= {*word.queries}:
            self._free_slot = max(self._free_slot, self._call_slot) + PASS_SLOTS
        return [self._answer(word.queries)] if self._free_slot < self._end else []

    def _answer(self, queries, mending=False):
        for data in {*queries} - self._known.keys():
            columns = self._sensors, self._channels, self._steps.astype(np.int64)
            sensors, channels, values = (
                (np.delete(each, self._missing) for each in columns) if self._missing else columns
            )
            lanes = [(lane, channels == row) for row, lane in enumerate(Query.decode(data).lanes)]
            summary = [summary_of(lane, sensors[own], values[own]) for lane, own in lanes]
            self._known[data] = encode_summary(Query.decode(data), summary)
        start = max(self._free_slot, self._call_slot)
        deposit, self._deposit = self._deposit, None
        return Answer(
            self._row,
            self._round,
            self._free_slot,
            queries,
            [self._known[data] for data in queries],
            missing=sorted(self._sensors[self._missing].tolist()),
            guests=[],
            no_reading=[],
            branches=1,
            pass_slots=start - self._free_slot + PASS_SLOTS,
            passes=None if self._round else (self._end - start) * 3 // 4 // PASS_SLOTS,
            last=start + PASS_SLOTS > self._end,
            mending=mending,
            charges=self._charges,
            custody=Custody(self._deposited, deposit),
            roll=(self._roll - (roll_of(self._sensors[self._missing]) if self._missing else 0)) % 2**64,
        )
