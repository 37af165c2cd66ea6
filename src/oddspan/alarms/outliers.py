"""What is remembered of each active outlier alarm besides its timer, and what a round does to that."""

from collections import defaultdict
from collections.abc import Callable, Collection, Container, Iterable, Mapping
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np
from msgspec import Struct, field, structs

from oddspan.alarms.former import former_course, has_former_rules
from oddspan.alarms.homes import Hiding, Home
from oddspan.alarms.revised import Terms
from oddspan.alarms.severity import Course, outlier_severity
from oddspan.api.views import values_in_roster
from oddspan.log.decision import Decision, Explanation, Outlier
from oddspan.log.values import Value, values_of
from oddspan.site.model import Site
from oddspan.site.nearest import nearest


class Remarks(NamedTuple):
    """What an operator should know of an outlier alarm. `value` is the latest, in that revision's steps."""

    value: int
    revision: int
    uncertain: bool
    hiding: Hiding | None = None
    """Set once it has been hidden for as long as it takes to clear."""
    hiders: tuple[int, ...] = ()


class Return(NamedTuple):
    """The sensors from `start` up to `stop` have a reading again, after an absence from round `first` on."""

    start: int
    stop: int
    first: int


@dataclass
class Judged:
    """One round, with the site under its revision. Whatever is slow to decode waits until it is needed."""

    decision: Decision
    site: Site
    explain: Callable[[], Explanation]
    find_returns: Callable[[], Iterable[Return]]

    @cached_property
    def listed(self) -> dict[int, Outlier]:
        return {
            outlier.sensor: outlier for channel in self.decision.channels for outlier in channel.threshold
        }

    @cached_property
    def values(self) -> dict[int, Value]:
        return values_in_roster(self.decision, self.site)

    @cached_property
    def values_by_channel(self) -> dict[int, dict[int, Value]]:
        parted: dict[int, dict[int, Value]] = defaultdict(dict)
        for channel, each in zip(
            self.site.channels_of([*self.values]).tolist(), self.values.values(), strict=True
        ):
            parted[channel][each.sensor] = each
        return parted

    @cached_property
    def explanation(self) -> Explanation:
        return self.explain()

    @cached_property
    def returns_by_channel(self) -> dict[int, list[Return]]:
        parted: dict[int, list[Return]] = defaultdict(list)
        for each in self.find_returns():
            for channel in np.unique(self.site.channel_of[each.start : each.stop]).tolist():
                parted[channel].append(each)
        return parted

    def channel(self, sensor: int) -> int:
        return int(self.site.channel_of[sensor])

    def threshold(self, sensor: int) -> int:
        return self.site.channels[self.channel(sensor)].threshold_steps or 1


class Outliers(Struct, omit_defaults=True):
    """By sensor."""

    courses: dict[int, Course] = field(default_factory=dict)
    remarks: dict[int, Remarks] = field(default_factory=dict)
    homes: dict[int, Home] = field(default_factory=dict)
    """Without one, the verdict alone clears the alarm."""
    returns: dict[int, int] = field(default_factory=dict)
    """For a hidden alarm, the rounds running in which it has been an outlier again."""
    origins: dict[int, int] = field(default_factory=dict)
    """For a sensor on its way to an alarm, its value in the round before it was first listed."""
    previous: Decision | None = None
    """The last round, for its values."""

    def look(self, round: Judged, timed: Collection[int], judged: Container[int]) -> dict[int, bool | None]:
        """Takes in the round's values, before the timers move. `timed` are the sensors that have one.

        For those that were `judged` and not listed, but of which that is not all: whether something is still
        wrong with each, or None if that awaits its value.
        """
        if has_former_rules(round.decision):
            return {}
        self._note_origins(round, timed)
        wrong: dict[int, bool | None] = {}
        suspect = {*timed, *round.listed}
        for sensor, home in list(self.homes.items()):
            if outlier := round.listed.get(sensor):
                home.see_listed(outlier, round.decision.round)
            elif not home.unlisted:
                home.relieved = home.relieved or _brings_company(round, home)
            unlisted = sensor in judged and not outlier
            known = round.values.get(sensor) if unlisted else None
            if unlisted and not home.unlisted and home.is_explained(known, round.threshold(sensor)):
                del self.homes[sensor]
                continue
            if known:
                peers = round.values_by_channel[round.channel(sensor)]
                home.see_company(known.value, peers, round.threshold(sensor))
                self.remarks[sensor] = self.remarks[sensor]._replace(
                    value=known.value, revision=round.site.revision
                )
            home.follow(nearest(round.site, sensor) if round.decision.values else (), round.values, suspect)
            if unlisted:
                home.unlisted += 1
                home.away = not home.holds(known.value) if known else home.away
                self.returns.pop(sensor, None)
                # A round without any values is of a mesh that watches nobody, where none will ever come.
                wrong[sensor] = home.away if round.decision.values else bool(home.away)
        return dict.fromkeys(self._hiders().keys() - self.courses.keys(), True) | wrong

    def follow(self, sensor: int, round: Judged) -> tuple[Outlier, int] | None:
        """For an active alarm. If that is raised in this round, or raised again: its reading and severity."""
        before, outlier = self.courses.get(sensor), round.listed.get(sensor)
        if outlier is None:
            return self._follow_hidden(sensor, round) if before else self._raise_hider(sensor, round)
        threshold, delay = round.threshold(sensor), round.site.alarms.on_rounds
        if before is None:
            course, raised = Course.starting(outlier.distance, outlier, round.decision.round), True
        elif has_former_rules(round.decision):
            course, raised = former_course(before, outlier, round.decision, threshold, delay)
        else:
            course, raised = self._grown(outlier, round)
        self.courses[sensor] = course
        was = self.remarks.get(sensor, Remarks(0, 0, True))
        if was.hiding:
            self.returns[sensor] = self.returns.get(sensor, 0) + 1
            raised |= self.returns[sensor] >= delay
        latest = outlier.value, round.site.revision, was.uncertain and not outlier.certain
        self.remarks[sensor] = Remarks(*latest) if raised else Remarks(*latest, was.hiding, was.hiders)
        if raised:
            self.returns.pop(sensor, None)
        if sensor not in self.homes and not has_former_rules(round.decision):
            self._find_home(outlier, round)
        return (outlier, outlier_severity(course.size, threshold)) if raised else None

    def newly_hidden(self, sensor: int, delay: int) -> bool:
        """Keeps its remarks up to date. Call this once a round."""
        home, was = self.homes.get(sensor), self.remarks[sensor]
        if home is None or not home.away or (home.unlisted < delay and not was.hiding):
            return False
        self.remarks[sensor] = was._replace(hiding=home.hiding, hiders=tuple(home.hiders))
        return not was.hiding

    def revise(self, sensor: int, terms: Terms) -> bool:
        """Carries an alarm over to new terms. Returns whether they could be what ends it."""
        self.courses[sensor] = terms.carry(self.courses[sensor], sensor)
        if terms.moves_value(sensor):
            self.homes.pop(sensor, None)
        elif home := self.homes.get(sensor):
            home.revise(terms.scale(sensor))
            return not home.away
        return True

    def forget_values(self) -> None:
        """A revision may have put them on another scale."""
        self.origins, self.previous = {}, None

    def drop(self, sensor: int) -> Remarks:
        for each in self.courses, self.homes, self.returns:
            each.pop(sensor, None)
        return self.remarks.pop(sensor)._replace(hiding=None, hiders=())

    def _grown(self, reading: Outlier, round: Judged) -> tuple[Course, bool]:
        sensor, delay = reading.sensor, round.site.alarms.on_rounds
        drift = self.homes[sensor].take_drift() if sensor in self.homes else None
        course = self.courses[sensor].rebased(reading)
        return course.after(reading, round.decision.round, round.threshold(sensor), delay, drift)

    def _follow_hidden(self, sensor: int, round: Judged) -> tuple[Outlier, int] | None:
        """Damage may grow on the way into a crowd, and within it."""
        home, threshold = self.homes.get(sensor), round.threshold(sensor)
        if home is None or not home.away or sensor not in round.values:
            return None
        reading = _as_reading(round.values[sensor], threshold, self.remarks[sensor])
        self.courses[sensor], raised = self._grown(reading, round)
        return (reading, outlier_severity(self.courses[sensor].size, threshold)) if raised else None

    def _note_origins(self, round: Judged, timed: Container[int]) -> None:
        self.origins = {sensor: value for sensor, value in self.origins.items() if sensor in timed}
        if self.previous and (new := [sensor for sensor in round.listed if sensor not in timed]):
            before = values_of(self.previous)
            self.origins.update((sensor, before[sensor].value) for sensor in new if sensor in before)
        valued = round.decision.values or any(channel.top for channel in round.decision.channels)
        lean = structs.replace(round.decision, unreached=[], no_reading=[], explanation=Explanation())
        self.previous = lean if valued else None

    def _find_home(self, outlier: Outlier, round: Judged) -> None:
        sensor, histograms = outlier.sensor, round.explanation.histograms
        bands = histograms[round.channel(sensor)] if histograms else []
        home = Home.of(outlier, self.origins.pop(sensor, None), bands, round.threshold(sensor))
        home.see_listed(outlier, round.decision.round)
        self.homes[sensor] = home

    def _hiders(self) -> Mapping[int, Home]:
        """Each sensor that has come to hide an outlier, and that outlier's home."""
        return {hider: home for home in self.homes.values() if home.away for hider in home.failed_alike}

    def _raise_hider(self, sensor: int, round: Judged) -> tuple[Outlier, int]:
        hidden, threshold = self._hiders()[sensor], round.threshold(sensor)
        known, uncertain = hidden.hiders[sensor], self.remarks[hidden.listed.sensor].uncertain
        home = self.homes[sensor] = hidden.shared_with(known)
        home.see_company(known.value, round.values_by_channel[round.channel(sensor)], threshold)
        self.courses[sensor] = Course.starting(home.listed.distance, home.listed, round.decision.round)
        self.remarks[sensor] = Remarks(
            known.value, round.site.revision, uncertain, "hides", tuple(home.hiders)
        )
        return _as_reading(known, threshold, self.remarks[sensor]), outlier_severity(
            home.listed.distance, threshold
        )


def _brings_company(round: Judged, home: Home) -> bool:
    """Whether readings are back for want of which it may have been an outlier.

    A returning crowd's values are not saved, so an absence that lasted all along is enough.
    """
    sensor, value, _, _ = home.listed
    channel, threshold = round.channel(sensor), round.threshold(sensor)
    if not (returns := round.returns_by_channel[channel]):
        return False
    peers = round.values_by_channel[channel].values()
    near = [each.sensor for each in peers if each.sensor != sensor and abs(each.value - value) < threshold]
    return any(
        back.first <= home.since or any(back.start <= each < back.stop for each in near) for back in returns
    )


def _as_reading(known: Value, threshold: int, remarks: Remarks) -> Outlier:
    """Of a sensor that is no outlier, so the threshold bounds a distance that the round does not give."""
    distance = threshold if known.distance is None else known.distance
    return Outlier(known.sensor, known.value, distance, not remarks.uncertain)
