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
    """Pins and the worst alarms, their neighbours, the other alarms from the worst down, and theirs.

    Of those other alarms, the ones that are no longer listed go first: they cannot clear without a value.
    """
    courses, homes = tracker.outliers.courses, tracker.outliers.homes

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
    foremost = [*pinned, *alarmed[:WORST_ALARMS]]
    pressing = first(foremost, around(foremost))
    unlisted = sorted(
        (each for each in homes if homes[each].unlisted), key=lambda each: bool(homes[each].away)
    )
    return Wanted(first(pressing, unlisted, alarmed, around(alarmed)), frozenset(pressing), frozenset(pinned))
