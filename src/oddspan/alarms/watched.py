"""Whose exact readings are fetched in every round: pinned sensors, those in alarm, and their neighbours."""

from collections.abc import Iterable, Iterator
from itertools import chain
from typing import Final

from oddspan.alarms.rules import Tracker
from oddspan.alarms.runs import RunKind
from oddspan.alarms.stretches import is_among
from oddspan.api.backend import Wanted
from oddspan.log.decision import ranges
from oddspan.site.model import Site
from oddspan.site.nearest import nearest

WORST_ALARMS: Final = 5
"""The neighbours of so many alarms are pressing. More would send the list anew for alarms that flicker."""
_ABSENCES: Final[tuple[RunKind, ...]] = "unreached", "no_reading"


def wanted(site: Site, tracker: Tracker, pins: Iterable[int]) -> Wanted:
    """Pins, alarms that lack a value to be reset by, the worst and their neighbours, and then the rest.

    A listed sensor has its value anyway. If the unlisted are too many, they take turns.
    """
    cases = tracker.outliers.cases
    latches = {sensor: tracker.latches[str(case.alarm)] for sensor, case in cases.items()}
    missing = ranges((), [(a, b) for kind in _ABSENCES for a, b, _ in tracker.listed(kind)])
    heard = (sensor for sensor in cases if not is_among(sensor, missing))
    stalest = sorted(heard, key=lambda sensor: (cases[sensor].latest.round, sensor))
    unlisted = [sensor for sensor in stalest if latches[sensor].absent_rounds or latches[sensor].resettable]

    def lacks_a_value(sensor: int) -> bool:
        return latches[sensor].resettable and cases[sensor].latest.round <= latches[sensor].last_present

    def around(sensors: Iterable[int]) -> Iterator[int]:
        return chain.from_iterable(nearest(site, sensor) for sensor in sensors)

    def first(*groups: Iterable[int]) -> tuple[int, ...]:
        chosen: dict[int, None] = {}
        for sensor in chain(*groups):
            if len(chosen) >= site.alarms.watched_sensors:
                break
            if is_among(sensor, site.measuring):
                chosen[sensor] = None
        return tuple(chosen)

    pinned, alarmed = first(pins), first(sorted(cases, key=lambda sensor: cases[sensor].size, reverse=True))
    worst, overdue = alarmed[:WORST_ALARMS], [*filter(lacks_a_value, unlisted)]
    overdue += [each.shown for each in tracker.limits.incidents.values() if each.shown is not None]
    turn = (site.alarms.watched_sensors + 1) // 2  # A flood must leave room for the trends of real damage.
    needed = first(pinned, overdue[:turn], worst, around(worst), overdue, unlisted)
    sensors = first(needed, around(pinned), alarmed, tracker.limits.crowded_out(), around(alarmed))
    pressing = {*pinned, *overdue, *worst, *around(worst), *around(pinned)}.intersection(sensors)
    return Wanted(sensors, frozenset(pressing), frozenset(pinned))
