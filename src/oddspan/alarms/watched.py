"""Whose exact readings are fetched in every round: pinned sensors, those in alarm, and their neighbours."""

from collections.abc import Iterable, Iterator
from itertools import chain
from typing import Final

from oddspan.alarms.rules import Tracker
from oddspan.api.backend import Wanted
from oddspan.site.model import Site
from oddspan.site.nearest import nearest

WORST_ALARMS: Final = 5
"""The neighbours of so many alarms are pressing. More would send the list anew for alarms that flicker."""


def wanted(site: Site, tracker: Tracker, pins: Iterable[int]) -> Wanted:
    """Pins, alarms that lack only a value, the worst alarms, the neighbours, the other alarms, and theirs.

    An alarm that is no longer listed cannot clear without a value, while a pin's neighbours are only drawn.
    """
    outliers, courses = tracker.outliers, tracker.outliers.courses

    def size(sensor: int) -> float:
        threshold = site.channels[site.channel_of[sensor]].threshold_steps
        return courses[sensor].size / (threshold or 1)

    def around(sensors: Iterable[int]) -> Iterator[int]:
        return chain.from_iterable(nearest(site, sensor) for sensor in sensors)

    def first(*groups: Iterable[int]) -> tuple[int, ...]:
        chosen: dict[int, None] = {}
        for sensor in chain(*groups):
            if len(chosen) >= site.alarms.watched_sensors:
                break
            if sensor < site.sensors and site.in_use([sensor])[0]:
                chosen[sensor] = None
        return tuple(chosen)

    pinned, alarmed = first(pins), first(sorted(courses, key=size, reverse=True))
    worst, overdue = alarmed[:WORST_ALARMS], outliers.overdue(site.alarms.off_rounds)
    needed = first(pinned, overdue, worst, around(worst), outliers.awaiting())
    sensors = first(needed, around(pinned), alarmed, around(alarmed))
    pressing = {*first(pinned, overdue, worst, around(worst), around(pinned))}.intersection(sensors)
    return Wanted(sensors, frozenset(pressing), frozenset(pinned))
