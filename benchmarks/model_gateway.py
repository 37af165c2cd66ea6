"""A gateway of the generated bridge without radios, whose sensors each reboot about once a month.

It summarizes its span's real readings. Its times are those of a simulated mesh of 6,000 with such reboots.
"""

from random import Random

import numpy as np

from benchmarks.scale import MONTH_S
from oddspan.detect.query import Query
from oddspan.detect.summary import encode_summary, summarize
from oddspan.mesh.wire import Answer, Ask
from oddspan.site.settings import SLOTS_PER_SECOND

FIRST_SLOTS, SLOW_SLOTS, SLOW_SHARE = (420, 510), (510, 850), 0.05
"""When the standing pass ends: mostly, and in so many rounds otherwise."""
RESCUE_SLOTS = (1200, 1290)
SECOND_RESCUE_SLOTS, SECOND_RESCUE_SHARE = 600, 0.005
PASS_SLOTS = 330
SPINE_SHARE, SPINE_SLOTS, GRAFTED_SLOTS = 20 / 6000, (1900, 2200), (780, 1410)
"""So many reboots cut off a part of the spine. Then the repair ends late, and the next standing pass too."""


class ModelGateway:
    def __init__(self, site, row, plan, seed):
        self._site, self._row, self._plan, self._seed = site, row, plan, seed
        self._sensors = site.members(row)
        self._readings, self._channels = site.readings(self._sensors), site.channels_of(self._sensors)
        self._round, self._grafted = -1, False

    def begin(self, number):
        """The Answers that it gives unasked. Each names the slot in which it is due."""
        rng, size = Random(repr((self._seed, self._row, number))), len(self._sensors)
        self._round, self._steps, self._missing, self._known = number, self._readings(number), [], {}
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
            readings = zip(*(np.delete(column, self._missing).tolist() for column in columns), strict=True)
            self._known[data] = encode_summary(query := Query.decode(data), summarize(query, readings))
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
        )
