"""When a sensor that is beyond a limit has gone much further. The rule is that of `marks.py`.

A listing's distance is here its *overshoot*: how far it lies beyond the narrowest limit on its side. The
least deadband is half the way from `low` to `high` or, with only one of them, half the way from that to zero.
News beyond `low_low` or `high_high` need not last. Only a mark that lies further out than the one before it
is growth, as an overload that recedes is no news to anybody.
"""

from collections.abc import Iterable
from functools import partial
from typing import Final, NamedTuple

from msgspec import Struct, field

from oddspan.alarms.chronology import Placement
from oddspan.alarms.events import StoredSample
from oddspan.alarms.marks import Course, Courses, ListedReading, News, Terms
from oddspan.alarms.samples import under
from oddspan.alarms.stretches import common, is_among, marked, put_in, take_out, value_at
from oddspan.alarms.tracks import Delays
from oddspan.detect.limits import LimitName
from oddspan.log.decision import Decision, Ranges, members, ranges
from oddspan.site.model import Channel, Site

WIDER_THAN: Final[dict[LimitName, LimitName]] = {"low": "low_low", "high": "high_high"}
WIDER: Final = frozenset(WIDER_THAN.values())
_LEAST_STEPS: Final = 4
Shown = tuple[int, StoredSample]


class Grown(NamedTuple):
    sensors: Ranges
    unshown: Ranges
    """Those of them that lie where no page has shown them."""
    marks: dict[int, ListedReading]
    """By sensor, the gravest new mark, whether or not that is growth."""


class Growth(Struct, omit_defaults=True):
    courses: Courses = field(default_factory=Courses)
    bounds: list[tuple[int, int, StoredSample]] = field(default_factory=list)
    """The furthest that sensors can have been when they were last due. It stands in for a first mark."""

    def take(
        self, beyond: Ranges, values: dict[int, StoredSample], site: Site, latest: Site, at: Placement
    ) -> Grown:
        """A sensor is `beyond` a limit in this verdict, but its value may not have come."""
        rule = Delays(site.alarms.on_rounds, site.alarms.off_rounds, "read", "read")
        listed = {s: _listing(s, each, at.instant, site) for s, each in values.items() if is_among(s, beyond)}
        taken = self.courses.take(listed, beyond, at, rule, partial(_terms, site=site))
        grown, unshown, marks = [], [], {}
        for sensor, course, found in self.courses.news(rule):
            for news in found if sensor < site.sensors else ():
                marks[sensor] = news.mark
                if self._is_growth(sensor, course, news, site, latest):
                    grown.append(sensor)
                    unshown += [sensor] * (not course.has_shown(news.mark))
        self.courses.shorten(taken.listed, listed, at, rule)
        return Grown(ranges(grown), ranges(unshown), marks)

    def tell(self, sensors: Ranges, grown: Grown, decision: Decision, round: int) -> None:
        """These sensors will raise an alarm by this verdict."""
        for sensor, mark in grown.marks.items():
            if is_among(sensor, sensors):
                self.courses.of[sensor].show(mark)
        breaches = (each for channel in decision.channels for each in channel.beyond if each.furthest)
        for breach in sorted(breaches, key=lambda each: each.limit in WIDER):
            bound = StoredSample(breach.furthest[-1][1], round, decision.revision)
            self.bound(common(breach.sensors, sensors), bound)

    def acknowledge(self, sensors: Ranges) -> None:
        """The values that they have shown may page again."""
        for sensor, course in self.courses.of.items() if sensors else ():
            if course.shown and is_among(sensor, sensors):
                course.shown = []

    def bound(self, sensors: Ranges, sample: StoredSample) -> None:
        put_in(self.bounds, marked(sensors, sample))

    def drop(self, sensors: Ranges) -> None:
        take_out(self.bounds, sensors)
        for sensor in members(common(ranges(self.courses.of), sensors)):
            self.courses.clear(sensor)

    def _is_growth(self, sensor: int, course: Course, news: News, site: Site, latest: Site) -> bool:
        """A new spell grows from the mark before it, or else from the first."""
        mark, former = news.mark, news.former
        if former is None and (others := [e for e in course.listings if e.is_mark and e is not mark]):
            former = [others[0], *(each for each in others if each.instant < mark.instant)][-1]
        if former is None and (bound := value_at(sensor, self.bounds)):
            then = under(max(site, latest, key=lambda each: each.revision), bound.revision)
            course.note_terms(bound.revision, _terms(sensor, then))
            former = _listing(sensor, bound, mark.instant, then)
        if former is None or course.covers(former, mark):
            return False
        now, channel = _terms(sensor, site), site.channels[site.channel_of[sensor]]

        def overshoot(own: ListedReading) -> float:
            if not (terms := course.terms[own.revision]).is_like(now):
                return course.gravity(own) * now.band
            return _overshoot(round((terms.level(own.value) - now.zero) / now.resolution), channel)

        return overshoot(mark) > overshoot(former)


def by_gravity(readings: Iterable[Shown | None], site: Site) -> list[Shown]:
    """Those beyond a wider limit first, and then the furthest. Of equals, the first stays the first."""

    def gravity(reading: Shown) -> tuple[bool, int]:
        channel, value = site.channels[site.channel_of[reading[0]]], reading[1].value
        return _is_grave(value, channel), _overshoot(value, channel)

    return sorted((each for each in readings if each and each[0] < site.sensors), key=gravity, reverse=True)


def gravest(readings: Iterable[Shown | None], site: Site) -> Shown | None:
    return next(iter(by_gravity(readings, site)), None)


def _listing(sensor: int, sample: StoredSample, instant: int, site: Site) -> ListedReading:
    channel, value = site.channels[site.channel_of[sensor]], sample.value
    is_grave = _is_grave(value, channel)
    return ListedReading(
        instant, value, _overshoot(value, channel), True, sample.revision, sample.time_ms, is_grave
    )


def _terms(sensor: int, site: Site) -> Terms:
    limits = site.channels[site.channel_of[sensor]].limits
    lows, highs = ([each.steps for each in limits if each.sign == sign] for sign in (-1, 1))
    return Terms.of(sensor, site, max(abs(min(highs, default=0) - max(lows, default=0)) // 2, _LEAST_STEPS))


def _is_grave(value: int, channel: Channel) -> bool:
    return any(each.name in WIDER and each.overshoot(value) > 0 for each in channel.limits)


def _overshoot(value: int, channel: Channel) -> int:
    return max((limit.overshoot(value) for limit in channel.limits), default=0)
