"""Whose readings are fetched in every round: pinned and alarmed sensors, witnesses and neighbours."""

from collections.abc import Iterable, Iterator
from itertools import chain
from typing import Final

from oddspan.alarms.rules import Tracker
from oddspan.alarms.runs import RunKind
from oddspan.alarms.stretches import is_among
from oddspan.alarms.witnesses import VALUES, WITNESSES, witnesses_of
from oddspan.api.backend import Wanted
from oddspan.log.decision import ranges
from oddspan.site.model import Site
from oddspan.site.nearest import nearest

WORST_ALARMS: Final = 5
"""The neighbours of so many alarms are pressing. More would send the list anew for alarms that flicker."""
_WITNESS_SHARE: Final = 3 / 8
"""Of `watched_sensors`. By default that has room for those of four channels."""
_ABSENCES: Final[tuple[RunKind, ...]] = "unreached", "no_reading"


def wanted(site: Site, tracker: Tracker, pins: Iterable[int]) -> Wanted:
    """Pins, witnesses, alarms that lack values to be reset by, the worst and their neighbours, and the rest.

    A listed sensor has its value anyway. If the unlisted are too many, they take turns.
    """
    cases = tracker.outliers.cases
    latches = {sensor: tracker.latches[str(case.alarm)] for sensor, case in cases.items()}
    missing = ranges((), [(a, b) for kind in _ABSENCES for a, b, _ in tracker.listed(kind)])
    heard = (sensor for sensor in cases if not is_among(sensor, missing))
    stalest = sorted(heard, key=lambda sensor: (cases[sensor].latest.round, sensor))
    unlisted = [sensor for sensor in stalest if latches[sensor].absent_rounds or latches[sensor].resettable]

    def values_known(sensor: int) -> int:
        trace = tracker.outliers.moves.traces.get(sensor)
        return trace.unlisted if trace else 0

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
    lacking = (sensor for sensor in unlisted if latches[sensor].resettable and values_known(sensor) < VALUES)
    # Each gets one value first, and then those that are nearest to enough get the rest.
    overdue, worst = sorted(lacking, key=lambda each: -values_known(each) % VALUES), alarmed[:WORST_ALARMS]
    overdue += [each.shown for each in tracker.limits.incidents.values() if each.shown is not None]
    turn = (site.alarms.watched_sensors + 1) // 2  # A flood must leave room for the trends of real damage.
    witnesses = witnesses_for(site, tracker)
    needed = first(pinned, [*witnesses, *overdue][:turn], worst, around(worst), overdue, unlisted)
    sensors = first(needed, around(pinned), alarmed, tracker.limits.crowded_out(), around(alarmed))
    pressing = {*pinned, *overdue, *worst, *around(worst), *around(pinned)}.intersection(sensors)
    return Wanted(
        sensors, frozenset(pressing), frozenset(pinned), failed=(*tracker.outliers.far_apart(site),)
    )


def witnesses_for(site: Site, tracker: Tracker) -> list[int]:
    """Of the channels that have an outlier's alarm. Where room is short, each has an equal share of it.

    A mesh watches none. They would cost its batteries, as journal/value-is-back.md records.
    """
    alarmed = (each for each in tracker.outliers.cases if is_among(each, site.measuring))
    channels = {int(site.channel_of[each]) for each in alarmed if site.wired or site.is_fed([each])[0]}
    every = [sensor for channel in sorted(channels) for sensor in witnesses_of(site, channel)]
    share = int(_WITNESS_SHARE * site.alarms.watched_sensors)
    room = min(share, len(every)) if share >= WITNESSES else 0
    return [every[place * len(every) // room] for place in range(room)]
