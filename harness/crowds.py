"""Rows of readings, told to the alarms by a real conductor behind a paper mesh, or by a feed."""

from collections import deque

import numpy as np
from msgspec import structs

from harness.hangers import acknowledge_all
from harness.paper_mesh import PaperMesh
from oddspan.alarms.panel import Panel
from oddspan.alarms.watched import wanted
from oddspan.api.backend import Wanted
from oddspan.feed.judge import CentralJudge
from oddspan.station.setup import queries_of
from oddspan.station.watcher import Watcher

WAYS = "mesh", "feed", "feed without values"


class Told:
    """The watch list comes `lag` rounds late. `rises` has the round and the sensor of each page."""

    def __init__(self, site, way, lag=1, branches=6, gateways=1):
        self.site, self.way, self.panel = site, way, Panel()
        self.rises, self.decisions, self._lists = [], [], deque([Wanted()] * (lag + 1))
        home = np.arange(site.sensors) % gateways
        self.mesh, self._judge = (
            PaperMesh(queries_of(site), site.channel_of, home, branches),
            CentralJudge(site),
        )
        self.take_over()

    def take_over(self):
        """A new leader, which knows nothing of the rounds so far."""
        self.mesh.conductor = self.mesh.station()
        self.mesh.conductor.watcher = Watcher(self.site)
        self.mesh.conductor.lead(1 + self.mesh.round, self.mesh.round)

    def play(self, rows, acknowledged=True):
        for row in rows:
            self.decisions.append(decision := self.decision(row, self._lists.popleft()))
            events = self.panel.take_round(decision, self.site)
            rises = (each for each in events if each.change == "raised" and each.rise.reading)
            self.rises += [(each.round, each.rise.alarm.sensor) for each in rises]
            if acknowledged and events:
                acknowledge_all(self.panel)
            self._lists.append(wanted(self.site, self.panel.tracker, ()))
        return self.rises

    def decision(self, row, told):
        if self.way == "mesh":
            self.mesh.conductor.watcher.told = told
            return structs.replace(self.mesh.play(row), revision=self.site.revision)
        watched = None if self.way == "feed" else told.sensors
        return self._judge.decision(len(self.decisions), row, self._judge.distances(row[None])[0], watched)
