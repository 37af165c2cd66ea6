"""A gateway of the generated bridge without radios, whose sensors each reboot about once a month.

It summarizes its span's real readings. Its times are those of a simulated mesh of 6,000 with such reboots.
"""

from random import Random

import numpy as np

from benchmarks.scale import MONTH_S
from oddspan.detect.cells import CellCounts
from oddspan.detect.query import COUNT, Query
from oddspan.detect.summary import Tally, encode_summary, summarize_lane
from oddspan.mesh.wire import Answer, Ask, roll_of
from oddspan.site.settings import SLOTS_PER_SECOND

FIRST_SLOTS, SLOW_SLOTS, SLOW_SHARE = (420, 510), (510, 850), 0.05
"""When the standing pass ends: mostly, and in so many rounds otherwise."""
RESCUE_SLOTS = (1200, 1290)
SECOND_RESCUE_SLOTS, SECOND_RESCUE_SHARE = 600, 0.005
PASS_SLOTS = 330
SPINE_SHARE, SPINE_SLOTS, GRAFTED_SLOTS = 20 / 6000, (1900, 2200), (780, 1410)
"""So many reboots cut off a part of the spine. Then the repair ends late, and the next standing pass too."""
REPORTING_ROUNDS = 5760
"""A sensor reports its charge about once in two days."""


def summary_of(lane, sensors, values):
    """As `summarize_lane`, but NumPy takes the readings that are only counted, and drops those not asked."""

    def summarized(chosen):
        return summarize_lane(lane, list(zip(sensors[chosen].tolist(), values[chosen].tolist(), strict=True)))

    if lane.first or lane.limits or not lane.zones:
        return summarized(slice(None) if lane.asked or lane.watch else slice(0))
    zones, watched = _arrays(lane)
    low, high, kind, width, base = zones[:, np.searchsorted(zones[0], values, "right") - 1]
    asked = (low <= values) & (values <= high)
    counted = asked & (kind == COUNT)
    own = watched[(sensors[0] <= watched) & (watched <= sensors[-1])]
    summary = summarized(asked & ~counted | (len(own) > 0 and np.isin(sensors, own)))
    if COUNT in lane.kinds:
        cells, numbers = np.unique((base + (values - low) // width)[counted], return_counts=True)
        summary.tallies[COUNT] = Tally(counts := CellCounts(len(cells)))
        for cell, number in zip(cells.tolist(), numbers.tolist(), strict=True):
            counts.add(cell, number)
    return summary


def _arrays(lane):
    if "arrays" not in vars(lane):
        vars(lane)["arrays"] = np.array(lane.lookup[1]).T.copy(), np.array(sorted(lane.watched), np.int64)
    return vars(lane)["arrays"]


class ModelGateway:
    def __init__(self, site, row, plan, seed):
        self._site, self._row, self._plan, self._seed = site, row, plan, seed
        self._sensors = site.members(row)
        self._readings, self._channels = site.readings(self._sensors), site.channels_of(self._sensors)
        self._round, self._grafted, self._roll = -1, False, roll_of(self._sensors)

    def begin(self, number):
        """The Answers that it gives unasked. Each names the slot in which it is due."""
        rng, size = Random(repr((self._seed, self._row, number))), len(self._sensors)
        self._round, self._steps, self._missing, self._known = number, self._readings(number), [], {}
        reporting = self._sensors[number % REPORTING_ROUNDS :: REPORTING_ROUNDS].tolist()
        self._charges = [(sensor, 2_000_000 + sensor % 1000 * 10_000) for sensor in reporting]
        first = GRAFTED_SLOTS if self._grafted else SLOW_SLOTS if rng.random() < SLOW_SHARE else FIRST_SLOTS
        self._free_slot, self._grafted, answers = rng.randint(*first), False, []
        exposed_slots = self._site.round_slots if number else self._free_slot
        if rng.random() < size * exposed_slots / (MONTH_S * SLOTS_PER_SECOND):
            self._grafted = spine = rng.random() < SPINE_SHARE
            cut_off = rng.randrange(size // 2) + 1 if spine else min(int(rng.paretovariate(0.9)), size // 60)
            self._missing = rng.sample(range(size), cut_off)
            answers.append(self._answer([self._plan], mending=True))
            self._missing, self._known = self._missing[:1], {}
            self._free_slot = max(self._free_slot, rng.randint(*SPINE_SLOTS if spine else RESCUE_SLOTS))
            self._free_slot += SECOND_RESCUE_SLOTS * (rng.random() < SECOND_RESCUE_SHARE)
        return [*answers, self._answer([self._plan])]

    def hear(self, word, slot):
        """The Answers to a station's word, which came in this slot of the round."""
        if word.round != self._round:
            return []
        if not isinstance(word, Ask):
            self._plan = word.plan
            return []
        self._free_slot = max(self._free_slot, slot) + PASS_SLOTS * (
            not self._known.keys() >= {*word.queries}
        )
        return [self._answer(word.queries)] if self._free_slot < self._site.round_slots else []

    def _answer(self, queries, mending=False):
        for data in {*queries} - self._known.keys():
            columns = self._sensors, self._channels, self._steps.astype(np.int64)
            sensors, channels, values = (np.delete(column, self._missing) for column in columns)
            lanes = [(lane, channels == row) for row, lane in enumerate(Query.decode(data).lanes)]
            summary = [summary_of(lane, sensors[own], values[own]) for lane, own in lanes]
            self._known[data] = encode_summary(Query.decode(data), summary)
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
            pass_slots=PASS_SLOTS,
            last=self._free_slot + PASS_SLOTS > self._site.round_slots,
            mending=mending,
            charges=self._charges,
            roll=(self._roll - roll_of(self._sensors[self._missing])) % 2**64,
        )
