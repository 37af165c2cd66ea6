"""The sensors that a logger's names stand for: all that the site has had.

So a retired sensor's earlier records are read whenever they come, and its column costs later lines nothing.
"""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from oddspan.readings.roster import Index
from oddspan.site.model import Site

Bearers = tuple[int, ...]
"""The sensors that have borne a name, one after another."""


class LiveRoster:
    def __init__(self, sites: Sequence[Site]) -> None:
        self.site = site = sites[-1]
        firsts, lasts = np.full(site.sensors, len(sites)), np.full(site.sensors, -1)
        for revision, each in enumerate(sites):
            used = np.flatnonzero(each.measures(np.arange(each.sensors)))
            firsts[used], lasts[used] = np.minimum(firsts[used], revision), revision
        self._firsts, self._lasts = firsts.tolist(), lasts.tolist()
        self.names = [*site.names[: site.sensors]]
        self.index = Index(self.names, "sensor", "sensors.csv", lambda name: True)
        self.in_use = {*np.flatnonzero(lasts == len(sites) - 1).tolist()}
        self.needs_warmth = any("compensated" in each.values_are or each.settings.learning for each in sites)
        self._namesakes = defaultdict[str, list[int]](list)
        for sensor, name in enumerate(self.names):
            self._namesakes[name.casefold()].append(sensor)

    def is_on_the_mesh(self, sensor: int) -> bool:
        """And it has never been fed."""
        return self._lasts[sensor] < 0 and self.site.is_fed_side and self.site.side().measures([sensor])[0]

    def bearers(self, found: Sequence[int]) -> Bearers:
        """The first of the sensors that fit a name has it. Another has it only before or after that one."""
        own, fitting = found[0], (x for each in found for x in self._namesakes[self.names[each].casefold()])
        first, last = self._firsts[own], self._lasts[own]
        others = (x for x in fitting if x != own and (self._lasts[x] < first or self._firsts[x] > last))
        return tuple(sorted(dict.fromkeys([own, *others]), key=self._lasts.__getitem__))

    def is_yet_to_come(self, sensor: int, revision: int) -> bool:
        return bool(self._firsts[sensor] > revision)

    def bearer(self, bearers: Bearers, revision: int) -> int:
        """The first that is in use from that revision on, or else -1."""
        return next((each for each in bearers if self._lasts[each] >= revision), -1)
