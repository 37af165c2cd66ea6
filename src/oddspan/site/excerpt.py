"""One gateway's mesh as a site of its own, without events, for a trial of any length."""

from dataclasses import replace
from functools import cached_property
from typing import Final

import numpy as np
from numpy.typing import ArrayLike, NDArray

from oddspan.settings.values import Readings
from oddspan.site import graph
from oddspan.site.links import Links
from oddspan.site.model import FaultEvent, Site

_CROWD: Final = 50
"""Made-up readings spread over as many thresholds as the channel has sensors, over so many times k.
Then the threshold flags under 1% of them, as a well-chosen one does."""
_SPREAD_STEPS: Final = 500
"""Without a threshold."""
_MOST_SPREAD_STEPS: Final = 10**8
_NOISE_PART: Final = 30
"""Of the spread."""
_PROBES: Final = 40
_FULL_SHARE: Final = 0.95
"""Of the readings of the fullest stretch."""


class Excerpt(Site):
    """It plays the site's readings to and fro, from where the mesh's are fullest.

    Without any, each channel reads a bell curve.
    """

    def __init__(self, whole: Site, gateway_row: int, rounds: int, brief: bool = False) -> None:
        """If `brief`, each channel lists only its oddest reading."""
        settings = whole.settings
        if brief:
            channels = [replace(each, threshold_steps=None, top=1) for each in settings.channels]
            settings = replace(settings, channels=channels)
        super().__init__(whole.folder, settings, {})
        self.whole, self._rounds = whole, rounds
        self._nodes = np.append(whole.members(gateway_row), whole.sensors + gateway_row)
        self.sensors, self.gateways = len(self._nodes) - 1, 1
        self.names = [whole.names[node] for node in self._nodes.tolist()]
        self.own_mah = {
            at: whole.own_mah[n] for at, n in enumerate(self._nodes.tolist()) if n in whole.own_mah
        }
        self._links = whole.links(self._nodes).among(self._nodes)
        self._home, self._raw_bytes = graph.cheapest_paths(self._links, self.sensors, 1)

    @property
    def rounds(self) -> int:
        return self._rounds

    @cached_property
    def channel_of(self) -> NDArray[np.int32]:
        return self.whole.channels_of(self._nodes[:-1])

    @cached_property
    def home(self) -> NDArray[np.int32]:
        return self._home

    @cached_property
    def events(self) -> list[FaultEvent]:
        return []

    def number(self, name: str) -> int:
        return {each: node for node, each in enumerate(self.names)}[name]

    def find(self, name: str) -> int:
        return self.number(name)

    def positions(self, nodes: ArrayLike) -> NDArray[np.float64]:
        return self.whole.positions(self._nodes[np.asarray(nodes)])

    def links(self, nodes: ArrayLike) -> Links:
        return self._links.touching(nodes)

    def raw_bytes(self, nodes: ArrayLike) -> NDArray[np.float64]:
        return self._raw_bytes[np.asarray(nodes, np.int64)]

    def values(self, nodes: ArrayLike) -> Readings:
        return self.whole.values(self._nodes[np.asarray(nodes)])

    def temperatures(self, nodes: ArrayLike) -> Readings:
        return self.whole.temperatures(self._nodes[np.asarray(nodes)])

    def readings(self, nodes: ArrayLike) -> Readings:
        if not self.whole.rounds:
            return lambda number: np.append(self._made_up(number), np.nan)[np.asarray(nodes)]
        read = self.whole.readings(self._nodes[np.asarray(nodes)])
        first, had = self._first_full, self.whole.rounds - self._first_full
        return lambda number: read(first + min(number % (2 * had), 2 * had - 1 - number % (2 * had)))

    @cached_property
    def _first_full(self) -> int:
        """Every sensor sends, but raw collection counts only readings. So an absent logger looks dear."""
        if not self.whole.has_file:
            return 0
        read, rounds = self.whole.readings(self._nodes[:-1]), self.whole.rounds
        firsts = range(0, rounds, rounds // _PROBES + 1)
        counts = np.array(
            [
                np.mean([np.isfinite(read(n)).sum() for n in range(first, min(first + self._rounds, rounds))])
                for first in firsts
            ]
        )
        return firsts[int(np.argmax(counts >= _FULL_SHARE * counts.max()))]

    def _made_up(self, number: int) -> NDArray[np.float64]:
        spreads = [
            _SPREAD_STEPS if each.threshold_steps is None else each.threshold_steps * count / _CROWD / each.k
            for each, count in zip(self.whole.channels, self.channel_sizes.values(), strict=True)
        ]
        level, noise = (np.random.default_rng(seed).normal(size=self.sensors) for seed in (0, number + 1))
        spread = np.clip([*spreads, np.nan], 0, _MOST_SPREAD_STEPS)[self.channel_of]
        return np.asarray(np.rint(spread * (level + noise / _NOISE_PART)))

    def members(self, gateway_row: int) -> NDArray[np.int64]:
        return np.arange(self.sensors)

    def owner(self, hosts: int, nodes: ArrayLike, cut_across: bool = False) -> NDArray[np.int64]:
        return np.zeros_like(nodes, np.int64)

    def share(self, hosts: int, index: int, cut_across: bool = False) -> NDArray[np.int64]:
        return np.arange(0 if index else self.sensors + 1)

    def check(self) -> list[str]:
        return []

    def _roster_identity(self) -> object:
        return self.names, self.channel_of.tolist()
