"""When each sensor had failed, and so was no peer. The order in which records come must not change that.

1. A sensor has failed throughout a spell that has a serious mark, and a listing that proves as much.
2. A reset ends that from then on, and changes nothing before it.
3. A late verdict can show that a sensor had failed at instants that were judged with it as a peer. So the
   readings that it could have hidden are kept, and are judged again.
4. Of older readings, only those are kept with which a sensor came to a crowd. A failure in it begins so.
"""

from bisect import bisect_left, insort
from collections.abc import Iterator
from heapq import merge
from itertools import takewhile
from operator import attrgetter
from typing import Final, NamedTuple

import numpy as np
from msgspec import Struct, field

from oddspan.alarms.chronology import Chronology
from oddspan.alarms.marks import DEADBAND, Course, ListedReading
from oddspan.alarms.peers import SmallCrowds
from oddspan.alarms.stretches import without
from oddspan.alarms.tracks import Delays
from oddspan.log.decision import Ranges
from oddspan.settings.schema import Channel
from oddspan.site.model import Site

SERIOUS: Final = 2
"""In thresholds. With less, sound gauges that traffic lists page twice, and deprive others of their peers."""
_KEPT_BYTES: Final = 2**19
"""About 20,000 readings, and as many older ones. More shows more brief failures, but enlarges checkpoints."""
_KEPT_FAILURES: Final = 1024
_INSTANT: Final = attrgetter("instant")
FOR_EVER: Final = 2**62


class Failure(NamedTuple):
    """A spell with a serious mark."""

    sensor: int
    first: int
    stop: int
    is_proved: bool


class JudgedCrowds(Struct, array_like=True):
    """Of the fullest verdict on one instant."""

    instant: int
    revision: int
    time_ms: int | None
    crowds: dict[int, SmallCrowds]

    @property
    def size(self) -> int:
        return sum(len(each.data) for each in self.crowds.values())

    def has_arrivals(self, before: "JudgedCrowds | None") -> bool:
        """Whether any of its readings is new to these crowds, or lies d from where it did."""
        if before is None or before.revision != self.revision or self.crowds.keys() - before.crowds.keys():
            return True
        for index, own in self.crowds.items():
            (sensors, values, is_asked), old = own.table, before.crowds[index].table
            _, now, then = np.intersect1d(sensors, old[0], return_indices=True)
            stays = abs(values[now] - old[1, then]) < own.threshold
            if is_asked[now][stays].sum() < is_asked.sum():
                return True
        return False


class Hindsight(Struct, omit_defaults=True):
    judged: list[JudgedCrowds] = field(default_factory=list)
    """Of the latest instants, in their order."""
    size: int = 0
    reset: list[Failure] = field(default_factory=list)
    """Those whose alarms have been reset, up to then."""
    off: int = 0
    """The last `off_rounds`, once it has kept any readings."""
    arrivals: list[JudgedCrowds] = field(default_factory=list)
    """Rule 4, in the order of their instants."""
    passed: JudgedCrowds | None = None
    """The last that has left the latest ones."""
    due: int = 0
    """So many more are kept for the last arrival."""
    arrivals_size: int = 0

    def keep(self, own: JudgedCrowds, rule: Delays) -> None:
        self.off = rule.off if own.crowds or self.off else 0
        old = _among(self.arrivals, own.instant, own.instant + 1)
        self.arrivals_size -= sum(each.size for each in self.arrivals[old])
        del self.arrivals[old]
        old = _among(self.judged, own.instant, own.instant + 1)
        self.size += own.size - sum(each.size for each in self.judged[old])
        self.judged[old] = [own] if own.crowds else []
        while self.size > _KEPT_BYTES:
            self.size -= (oldest := self.judged.pop(0)).size
            self._pass(oldest, rule.on)

    def _pass(self, own: JudgedCrowds, on: int) -> None:
        if own.has_arrivals(self.passed):
            self.due = on
        if self.due:
            insort(self.arrivals, own, key=_INSTANT)
            self.arrivals_size += own.size
            while self.arrivals_size > _KEPT_BYTES:
                self.arrivals_size -= self.arrivals.pop(0).size
        self.passed, self.due = own, max(self.due - 1, 0)

    def judged_at(self, instants: Ranges) -> Iterator[JudgedCrowds]:
        for both in instants:
            yield from merge(*(own[_among(own, *both)] for own in (self.arrivals, self.judged)), key=_INSTANT)

    def end(self, sensor: int, course: Course, instant: int, chronology: Chronology) -> None:
        """Rule 2."""
        failures = failures_of(sensor, course, self.off, None, chronology) if self.off else ()
        ended = (each._replace(stop=min(each.stop, instant + 1)) for each in failures)
        self.reset = [*self.reset, *ended][-_KEPT_FAILURES:]

    def prove(self, listed: dict[int, ListedReading], site: Site) -> None:
        """Their courses have forgotten these spells, but a late verdict can still prove one."""
        for index, (sensor, first, stop, is_proved) in enumerate(self.reset):
            if not is_proved and (own := listed.get(sensor)) and own.certain and first <= own.instant < stop:
                threshold = site.channels[site.channel_of[sensor]].threshold_steps or 1
                self.reset[index] = Failure(sensor, first, stop, own.distance >= SERIOUS * threshold)


def _among(judged: list[JudgedCrowds], first: int, stop: int) -> slice:
    return slice(bisect_left(judged, first, key=_INSTANT), bisect_left(judged, stop, key=_INSTANT))


def has_failed(course: Course, off: int, channel: Channel) -> bool:
    """Rule 1, after all readings so far."""
    if course.quiet >= off or not any(is_serious(each, course, channel) for each in course.marks):
        return False
    spell = takewhile(lambda each: each.instant >= course.began, reversed(course.listings))
    return any(each.certain and is_serious(each, course, channel) for each in spell)


def failures_of(
    sensor: int, course: Course, off: int, channel: Channel | None, chronology: Chronology
) -> Iterator[Failure]:
    """Rule 1, for any instant."""
    for spell in course.spells(off):
        if any(each.is_mark and is_serious(each, course, channel) for each in spell):
            is_proved = any(each.certain and is_serious(each, course, channel) for each in spell)
            stop = _end_of(sensor, course, spell[-1].instant, off, chronology)
            yield Failure(sensor, spell[0].instant, stop, is_proved)


def _end_of(sensor: int, course: Course, last: int, off: int, chronology: Chronology) -> int:
    """The instant after so many sound readings."""
    for instants in chronology.covering(sensor, last + 1, FOR_EVER, "judged"):
        for first, stop in without([instants], course.forgotten):
            if (off := off - (stop - first)) <= 0:
                return stop + off
    return FOR_EVER


def is_serious(own: ListedReading, course: Course, channel: Channel | None) -> bool:
    """Under its own threshold and under its channel's, which a revision may have raised for good reason."""
    terms = course.terms[own.revision]
    now = (channel.threshold_steps or 0) * channel.resolution if channel and channel.unit == terms.unit else 0
    return own.distance >= SERIOUS * max(terms.band / DEADBAND, round(now / terms.resolution))
