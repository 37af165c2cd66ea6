"""Whose exact readings are fetched in every round: pinned sensors, those in alarm, and their neighbours."""

from collections.abc import Iterable
from functools import lru_cache
from itertools import chain
from typing import Final, NamedTuple

import numpy as np

from oddspan.alarms.rules import Tracker
from oddspan.site.model import Site

WORST_ALARMS: Final = 5
"""The neighbours of so many alarms are pressing. More would send the list anew for alarms that flicker."""
_CACHED_SENSORS: Final = 4096
_WHOLE_ROSTER: Final = 100_000
"""In a longer roster, a sensor's neighbours are sought only in its own mesh and those beside it."""


class Wanted(NamedTuple):
    sensors: tuple[int, ...] = ()
    """The most wanted first."""
    pressing: frozenset[int] = frozenset()
    """Those of them that are worth sending a new list for."""
    pinned: frozenset[int] = frozenset()


class Watchlist:
    """Safe to use from several threads."""

    def __init__(self, site: Site) -> None:
        self._site = site
        self.neighbours = lru_cache(_CACHED_SENSORS)(self._nearest)

    def wanted(self, tracker: Tracker, pins: Iterable[int]) -> Wanted:
        """Pins, then alarms from the worst down, then the neighbours of each in that order."""
        site, most = self._site, self._site.alarms.watched_sensors

        def size(sensor: int) -> float:
            threshold = site.channels[site.channel_of[sensor]].threshold_steps
            return tracker.courses[sensor].size / (threshold or 1)

        pinned, alarmed = list(pins)[:most], sorted(tracker.courses, key=size, reverse=True)[:most]
        foremost = [*pinned, *alarmed[:WORST_ALARMS]]
        # A flood of mild alarms must not take the neighbours from the worst.
        pressing = self._first(chain(foremost, *map(self.neighbours, foremost)))
        around = chain.from_iterable(map(self.neighbours, alarmed))
        sensors = self._first(chain(pressing, alarmed, around))
        return Wanted(sensors, frozenset(pressing), frozenset(pinned))

    def _first(self, sensors: Iterable[int]) -> tuple[int, ...]:
        chosen: dict[int, None] = {}
        for sensor in sensors:
            if len(chosen) >= self._site.alarms.watched_sensors:
                break
            chosen[sensor] = None
        return tuple(chosen)

    def _nearest(self, sensor: int) -> list[int]:
        """The sensors of its channel that stand nearest to it, the nearest first. Ties go in roster order."""
        site = self._site
        if site.sensors <= _WHOLE_ROSTER:
            others = np.arange(site.sensors)
        else:
            home = int(site.home_of([sensor])[0])
            rows = sorted([home, *site.neighbour_gateways(home)]) if home >= 0 else [home]
            others = np.concatenate([site.members(row) for row in rows])
        alike = site.channels_of(others) == site.channels_of([sensor])
        others = others[alike & site.in_use(others) & (others != sensor)]
        gaps = np.linalg.norm(site.positions(others) - site.positions([sensor]), axis=1)
        nearest: list[int] = others[np.lexsort((others, gaps))[: site.alarms.watched_neighbours]].tolist()
        return nearest
