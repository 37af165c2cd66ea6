"""A mesh without radios, for testing and tuning detection alone.

Each gateway's readings are dealt into branches. A branch's summary goes through the real codec once, and is
charged by the cost model's constants.
"""

from dataclasses import dataclass, field
from math import ceil

import numpy as np

from oddspan.detect.cost import BYTE_UC, FRAME_BYTES, FRAME_UC, PASS_UC
from oddspan.detect.exact import verdict
from oddspan.detect.query import Query
from oddspan.detect.summary import decode_summary, encode_summary, merge, summarize
from oddspan.log.decision import members
from oddspan.protocol.settings import Settings
from oddspan.protocol.wire import Answer, Ask
from oddspan.station.conductor import Conductor

ROUND_SLOTS = 3000
FIRST_SLOT = 900
PASS_SLOTS = 450


def relay_uc(size):
    return size * BYTE_UC + ceil(size / FRAME_BYTES) * FRAME_UC


@dataclass
class Bill:
    """One round at one gateway."""

    up: list = field(default_factory=list)
    """For each pass, each branch's bytes."""
    down: list = field(default_factory=list)
    """The bytes of each query that was sent by radio, plans included."""

    def branch_uc(self):
        asked = sum(PASS_UC + relay_uc(size) for size in self.down)
        return asked + np.array([[relay_uc(size) for size in each] for each in self.up]).sum(axis=0)


class PaperGateway:
    def __init__(self, row, channel_of, home, branches):
        self.row, self.channel_of, self.home, self.branches = row, channel_of, home, branches
        self.plan = None
        self.own = set(np.flatnonzero(home == row).tolist())

    def begin(self, number, steps):
        self.round, self.steps, self.slot = number, steps, FIRST_SLOT
        self.heard, self.known, self.bill = set(self.own), {}, Bill()
        self.last_slot = ROUND_SLOTS - PASS_SLOTS

    def answer(self, ask=None):
        queries = ask.queries if ask else [self.plan] * (self.plan is not None)
        if ask:
            self.heard -= set(ask.exclude)
            self.slot += PASS_SLOTS if self.branches else 0
            if self.branches:
                self.bill.down += [len(query) for query in queries if query not in self.known]
        heard = np.array(sorted(self.heard), int)
        for query in queries:
            if self.known.get(query, (None,))[0] != self.heard:
                self.known[query] = set(self.heard), self._gather(Query.decode(query), heard)
        return Answer(
            self.row,
            self.round,
            self.slot,
            queries,
            [self.known[query][1] for query in queries],
            sorted(self.own - self.heard),
            sorted(self.heard - self.own),
            heard[np.isnan(self.steps[heard])].tolist(),
            self.branches,
            PASS_SLOTS if self.branches else 0,
            last=self.slot > self.last_slot,
        )

    def _gather(self, query, heard):
        heard = heard[~np.isnan(self.steps[heard])]
        # As on a span: the branches on each side of the gateway share that side's sensors.
        ways = max(1, self.branches)
        branch = (heard > np.median(heard) if len(heard) else 0) * (ways // 2) + heard % (ways - ways // 2)
        parts = [
            summarize(
                query,
                zip(*(c.tolist() for c in (s, self.channel_of[s], self.steps[s].astype(int))), strict=True),
            )
            for s in (heard[branch == way] for way in range(ways))
        ]
        if self.branches:
            sent = [encode_summary(query, part) for part in parts]
            self.bill.up.append([len(data) for data in sent])
            parts = [decode_summary(query, data) for data in sent]
        return encode_summary(query, merge(query, parts), wired=True)

    def finish(self, plan):
        if plan != self.plan and self.branches:
            self.bill.down.append(len(plan))
        self.plan = plan


class PaperMesh:
    def __init__(self, channels, channel_of, home=None, branches=6, protocol="detector", lockstep=True):
        self.channels, self.channel_of = channels, np.asarray(channel_of)
        self.home = np.zeros(len(channel_of), int) if home is None else np.asarray(home)
        self.gateways = [
            PaperGateway(row, self.channel_of, self.home, branches) for row in range(self.home.max() + 1)
        ]
        self.settings = Settings(protocol, ROUND_SLOTS, len(channels), len(channel_of))
        self.lockstep, self.round = lockstep, 0
        self.conductor = self.station()
        self.conductor.lead(1, 0)

    def station(self):
        gateways = len(self.gateways)
        return Conductor(self.channels, self.channel_of, self.home, gateways, self.settings, self.lockstep)

    def begin(self, steps):
        for gateway in self.gateways:
            gateway.begin(self.round, np.asarray(steps, float))
        self.round += 1

    def play(self, steps, meddle=lambda gateway, ask: None):
        """One round. `meddle` is called before each Answer, and may change the gateway."""
        self.begin(steps)
        words = [(gateway.row, 0, None) for gateway in self.gateways]
        decisions = []
        while words:
            for row, _, word in words:
                gateway = self.gateways[row]
                if word is None or isinstance(word, Ask):
                    meddle(gateway, word)
                    self.conductor.receive(gateway.answer(word))
                else:
                    gateway.finish(word.plan)
            words, decided = self.conductor.drain()
            decisions += decided
        (decision,) = decisions
        return decision

    def truth(self, steps, decision):
        """The centralized verdicts over the sensors that a decision says it covers."""
        steps = np.array(steps, float)
        steps[list(members(decision.unreached))] = np.nan
        return [
            verdict(np.where(self.channel_of == row, steps, np.nan), query)
            for row, query in enumerate(self.channels)
        ]
