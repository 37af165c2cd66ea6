"""The built-in bridge's hangers, with its own noise and weather, played through the alarm rules.

A feed saves every value. A mesh saves the listed and the watched ones, and its watch list lags.
"""

from collections import deque
from functools import lru_cache

import numpy as np
from msgspec import structs

from harness.sites import write_site
from harness.web.fake import Log
from oddspan.alarms.panel import Panel
from oddspan.alarms.watched import wanted
from oddspan.feed.judge import CentralJudge
from oddspan.log.values import decode_values, encode_values
from oddspan.site.bridge.loads import SpanLoads
from oddspan.site.bridge.span import HANGER, BridgeSpan
from oddspan.site.load import load_site

K, STEP, WATCH_ROUNDS = 10, 0.1, 4
_span = lru_cache(BridgeSpan)


class Weathered:
    """Change `damage` and `thresholds`, which go by round, and then `play`. `d` is the right threshold."""

    def __init__(self, seed, rounds, baselines, is_fed, sensors=900, round_s=30):
        self.rng, span = np.random.default_rng([seed, 5]), _span(sensors)
        own = np.flatnonzero((span.member == HANGER) & ~span.vibration)
        loads, first = SpanLoads(span, seed, 0, round_s, []), int(self.rng.integers(7 * 86_400 // round_s))
        self.lines = loads.baselines()[:, own] * baselines
        self.sound = np.array(
            [
                loads.values(at)[own] - self.lines[0] - self.lines[1] * loads.temperatures(at)[own]
                for at in range(first, first + rounds)
            ]
        )
        self.places, self.count, self.is_fed = span.positions[own], len(own), is_fed
        self.damage, self.d = np.zeros_like(self.sound), 10 if baselines else 20
        self.thresholds, self.round_s = {0: self.d}, round_s

    def play(self, folder):
        """Yields each round's events."""
        self.steps, self.panel = np.rint((self.sound + self.damage) / STEP), Panel()
        self.log, threshold, lists = self.log_in(folder), self.thresholds[0], deque([(), ()])
        self.revisions = []
        for number, row in enumerate(self.steps):
            if (new := self.thresholds.get(number, threshold)) != threshold:
                self.log.edit(toml={f"threshold = {threshold}\n": f"threshold = {new}\n"})
            if number in self.thresholds:
                site, threshold, judge = self.log.site, new, CentralJudge(self.log.site)
            watched = None if self.is_fed else lists.popleft()
            made = judge.decision(number, row, judge.distances(row[None])[0], watched, explained=False)
            if not self.is_fed:
                bounded = encode_values(each._replace(distance=None) for each in decode_values(made.values))
                made = structs.replace(made, decided_slot=940, values=bounded)
            self.log.save(made)
            self.revisions.append(site.revision)
            yield self.panel.take_round(made, site)
            if not self.is_fed:
                is_sent = not number % WATCH_ROUNDS
                lists.append(wanted(site, self.panel.tracker, ()).sensors if is_sent else lists[-1])

    def log_in(self, folder):
        query = {"unit": "microstrain", "resolution": STEP, "k": K, "threshold": self.thresholds[0]}
        links = [(sensor, self.count) for sensor in range(self.count)]
        write_site(folder, self.sound[:1], links, channels={"hangers": query})
        cells = zip(self.places.tolist(), *self.lines.tolist(), strict=True)
        rows = (
            f"S{n},hangers,{x},{y},{z},{zero},{slope}\n" for n, ((x, y, z), zero, slope) in enumerate(cells)
        )
        (folder / "sensors.csv").write_text("sensor,channel,x,y,z,zero,per_kelvin\n" + "".join(rows))
        if self.lines.any():
            (folder / "temperatures.csv").write_text("round,sensor,value\n0,S0,20\n")
        return Log(load_site(folder))
