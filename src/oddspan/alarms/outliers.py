"""Outliers' alarms. `marks.py` says when a sensor's readings are news, and `latch.py` how an alarm ends.

1. Each new mark pages. But an unacknowledged alarm pages no value twice.
2. A spell is *serious* if one of its marks has a distance of 2 d. Its end may only mean that others have
   failed alike. So an acknowledged alarm then pages once, unless the value is known to be back within 2 d of
   `before`, or the marks were uncertain and missing sensors have returned. The end of a slighter spell pages
   likewise if the others are known to have come to the sensor, and not it to them.
3. An alarm whose marks have all fallen is disproved.
4. In a channel that awaits a revision's letters, an uncertain listing counts as a missing reading.
"""

from collections.abc import Container, Iterable, Iterator
from functools import cache, partial
from itertools import takewhile
from typing import Final, NamedTuple

import numpy as np
from msgspec import Struct, field
from numpy.typing import NDArray

from oddspan.alarms import peers
from oddspan.alarms.back import LEAP_ROUNDS
from oddspan.alarms.chronology import Chronology, Placement
from oddspan.alarms.events import AlarmId, Rise, StoredAlarm, StoredReading, StoredSample
from oddspan.alarms.failures import (
    FOR_EVER,
    SERIOUS,
    Hindsight,
    JudgedCrowds,
    failures_of,
    has_failed,
    is_serious,
)
from oddspan.alarms.latch import Condition, LatchNews, Observation, OperatorState
from oddspan.alarms.letters import AwaitedUpdates
from oddspan.alarms.marks import DEADBAND, Changed, Course, Courses, ListedReading, News, outlier_terms
from oddspan.alarms.moves import Evidence, Moves
from oddspan.alarms.samples import (
    INSTANT,
    SENSOR,
    VALUE,
    Samples,
    Table,
    column_of,
    find,
    measures_alike,
    samples_in,
    steps_under,
    table_of,
    under,
)
from oddspan.alarms.stretches import common, is_among, union, without
from oddspan.alarms.tracks import Delays
from oddspan.alarms.witnesses import VALUES
from oddspan.log.decision import PEAKS, Decision, Ranges, members, ranges
from oddspan.log.values import values_of, whole_spans
from oddspan.settings.schema import Channel
from oddspan.site.model import Site, ranges_of

DISPROVED: Final = "a fuller verdict has disproved the listings that raised it"
NOT_BACK: Final = "was not known to be back when its spell ended, so others may have failed alike"
_LEAP_ROUNDS: Final = 120
"""After a leap, the value from before it is kept for so long. A load can hide damage for a while."""
_FALL_TO_THRESHOLD: Final = 1 / 8
_FALL_TO_DISTANCE: Final = 1 / 2
"""In thresholds. With less, sound gauges at the edge of their channel page when their spells end."""
_PRESENT: Final = Observation(Condition.PRESENT)
_ABSENT: Final = Observation(Condition.ABSENT)
_UNKNOWN: Final = Observation(Condition.UNKNOWN)


class OutlierCase(Struct, array_like=True):
    """A sensor in alarm."""

    alarm: AlarmId
    latest: StoredSample
    before: StoredSample | None
    has_moved: bool
    """From `before`, by half a threshold or more, when it rose."""
    size: float = 0
    """The greatest distance that a page of its last spell has shown, in thresholds."""
    certain: bool = False
    is_proved: bool = False
    """A page has shown a certain listing."""
    disproved: bool = False
    closed: int | None = None
    """The instant of the last mark whose spell's end it has dealt with."""
    read: int = -(2**62)
    """The instant of `latest`."""
    is_astray: bool = False
    """Others may have ended that spell, by failing alike."""
    fetched: StoredSample | None = None
    """Its value from before, by its own history."""

    @property
    def severity(self) -> int:
        return max(1, int(self.size).bit_length())


class OutlierEvidence(NamedTuple):
    """What one verdict tells these rules."""

    decision: Decision
    """With the lists of `peers.py`."""
    among_failed: set[int]
    crowds: dict[int, peers.SmallCrowds]
    values: Table
    is_whole: bool
    """It has saved every value, as a feed does."""
    failed: dict[int, Ranges]
    """For a late one, as it was known until then."""
    latest: Site


class OutlierAlarms(Struct, omit_defaults=True):
    cases: dict[int, OutlierCase] = field(default_factory=dict)
    courses: Courses = field(default_factory=Courses)
    calm: Samples = field(default_factory=Samples)
    """The values from before, of the sensors without an alarm."""
    last: Samples = field(default_factory=Samples)
    """A feed's latest values."""
    letters: AwaitedUpdates = field(default_factory=AwaitedUpdates)
    hindsight: Hindsight = field(default_factory=Hindsight)
    moves: Moves = field(default_factory=Moves)

    def read(
        self, decision: Decision, site: Site, latest: Site, instant: int, round: int, late: Chronology | None
    ) -> OutlierEvidence:
        """Call this before `take`. `round` is the last. A `late` verdict comes with what has gone before."""
        values = table_of(decision, site, instant, round, decision.time_ms if late or decision.fed else None)
        is_whole = peers.has_every_value(decision, values.shape[1], site)
        spans = [] if is_whole else whole_spans(decision)
        if not (is_whole or spans or (late and self.hindsight.off)):
            return OutlierEvidence(decision, set(), {}, values, False, {}, latest)
        if late:
            known = self._failures(
                [*self.cases, *(each.sensor for each in self.hindsight.reset)], latest, late
            )
            failed = _failed_at(instant, known, site)
        else:
            known, failed = {}, [sensor for sensor in self.cases if self._has_failed(sensor, site)]
        if is_whole:
            compared = peers.compared(decision, values, self.last.table, instant, failed, site, latest)
            self.last.put(values)
        else:
            compared = peers.compared_within(decision, values, spans, failed, site)
        return OutlierEvidence(*compared, values, is_whole, known, latest)

    def take(
        self,
        verdict: OutlierEvidence,
        site: Site,
        at: Placement,
        round: int,
        heed: OperatorState,
        revision: int,
    ) -> LatchNews:
        """`revision` is the latest. A verdict under an earlier one releases none."""
        decision, rule, news = verdict.decision, _delays(site), LatchNews.empty()
        if decision.status == "refused" or decision.reason == PEAKS:
            return news
        listed, time_ms = {}, decision.time_ms
        unsettled, unknown = set() if at.late else self.letters.take(decision, site), []
        for index, channel in enumerate(decision.channels):
            for sensor, value, distance, certain in channel.threshold:
                if certain or index not in unsettled:
                    own = ListedReading(at.instant, value, distance, certain, site.revision, time_ms)
                    own.covered = None if sensor in verdict.among_failed else decision.covered
                    listed[sensor] = own
                else:
                    unknown.append(sensor)
        for sensor in listed.keys() & self.courses.of.keys():
            if (course := self.courses.of[sensor]).listings and site.revision not in course.terms:
                is_alike = measures_alike(sensor, course.listings[-1].revision, site)
                course.note_revised(listed[sensor], outlier_terms(sensor, site), is_alike)
        taken = self.courses.take(listed, ranges(unknown), at, rule, partial(outlier_terms, site=site))
        for sensor in sorted(taken.listed & self.cases.keys()):
            if listed[sensor].certain and not (case := self.cases[sensor]).certain and not case.disproved:
                case.certain = True
                news.confirmed.append(case.alarm)
        if at.is_fuller:
            self.hindsight.keep(JudgedCrowds(at.instant, site.revision, time_ms, verdict.crowds), rule)
        changed = self._page_news(rule, at, round, heed, news) | listed.keys()
        if at.late and self.hindsight.off:
            self.hindsight.prove(listed, site)
            while found := self._judge_again(verdict.failed, changed, verdict.latest, at):
                changed = self._page_news(rule, at, round, heed, news) | found
        for sensor in sorted(taken.overruled & self.cases.keys()):
            case = self.cases[sensor]
            if not (case.is_proved or case.disproved or self.courses.of[sensor].has_marks):
                case.disproved = True
                news.disproved.append(case.alarm)
        is_calm = self._note_values(verdict.values, listed, at, site)
        alarmed = {sensor: self.courses.of[sensor] for sensor in self.cases}
        self.moves.take(
            verdict.values,
            is_calm if verdict.is_whole else None,
            alarmed,
            news.rises,
            site,
            verdict.latest,
            at.instant,
        )
        self._close_spells(decision, site, at, heed, news)
        alone = {s: each for s, each in listed.items() if s not in verdict.among_failed}
        judged = at.fresh(without(at.own.judged, ranges(unknown)), "judged") if self.cases else []
        is_current = not at.late and site.revision >= revision
        for sensor, case in sorted(self.cases.items()):
            news.findings[case.alarm] = self._observe(
                case, alone.get(sensor), taken, judged, site, is_current
            )
            if news.findings[case.alarm] is _PRESENT:
                self.moves.note_listing(sensor)
        self.courses.shorten(taken.listed, self.cases, at, rule)
        return news

    def revise(self, old: Site, new: Site) -> None:
        self.letters.revise(old, new)
        if _delays(old) != _delays(new):
            self.courses.settle()
        for sensor in self.courses.of.keys() - self.cases.keys():
            if not is_among(sensor, new.measuring):
                del self.courses.of[sensor]

    def adopt(self, alarm: StoredAlarm, site: Site, instant: int, quiet: int) -> None:
        """Follows an alarm that another judge has raised. Its last page leaves a mark, as if it were its own.

        `site` is under that page's revision, or a later one. Its sensor has been sound for `quiet` readings.
        """
        round, rise = alarm.escalation or (alarm.origin.alarm.raised, alarm.origin)
        assert rise.reading
        (sensor, value, distance, certain), then = rise.reading, under(site, rise.revision)
        latest = alarm.latest or StoredSample(value, round, rise.revision, rise.time_ms)
        case = self.cases[sensor] = OutlierCase(rise.alarm, latest, alarm.before, True)
        case.certain, case.disproved = not alarm.uncertain, alarm.disproved
        case.is_proved = not alarm.disproved and (case.certain or alarm.escalation is not None)
        course = self.courses.of.setdefault(sensor, Course())
        course.note_terms(rise.revision, outlier_terms(sensor, then))
        mark = ListedReading(instant, value, distance or 0, certain, rise.revision, rise.time_ms)
        case.size = max(DEADBAND * course.gravity(mark), 2 ** (alarm.severity - 1))
        if alarm.disproved:
            self.courses.clear(sensor)
            return
        course.adopt(mark, quiet)
        course.news(_delays(site))  # The other judge has had its say on these listings.
        for last in course.marks[-1:]:  # But the first releases let even a doubled distance pass.
            if last.certain and DEADBAND * course.gravity(last) >= case.size + max(case.size, DEADBAND):
                course.unmark(last.instant)
        case.closed = course.last_mark if course.has_ended(site.alarms.off_rounds) else None

    def carry_on(self, own: dict[int, OutlierCase], alike: Container[AlarmId], due: Container[int]) -> None:
        """The adopted cases get what its `own` knew. It had found the last pages of those `alike`.

        The `due` sensors are about to be adopted, and keep their marks for that.
        """
        for sensor, case in own.items():
            if (adopted := self.cases.get(sensor)) is None:
                if sensor not in due:
                    self.courses.clear(sensor)
            elif adopted.alarm in alike:
                case.alarm, case.closed = adopted.alarm, adopted.closed
                case.before, case.has_moved = adopted.before or case.before, adopted.before is not None
                self.cases[sensor] = case
            elif case.latest.round >= adopted.latest.round:
                adopted.latest, adopted.read = case.latest, case.read

    def evidence(self, sensor: int, latest: Site) -> Evidence:
        site = under(latest, self.cases[sensor].latest.revision)
        return self.moves.evidence(sensor, self.courses.of[sensor], site, latest)

    def take_history(self, sensor: int, samples: list[StoredSample], site: Site) -> None:
        """Some of the readings that it has kept itself, in their order."""
        if case := self.cases.get(sensor):
            listed = case.alarm.raised + 1 - site.alarms.on_rounds
            own = [each for each in samples if listed - LEAP_ROUNDS <= each.round < listed]
            own = [each for each in own[-VALUES:] if each.revision == own[-1].revision]
            if own and is_among(sensor, under(site, own[-1].revision).measuring):
                case.fetched = case.fetched or sorted(own)[len(own) // 2]

    def far_apart(self, site: Site) -> Iterator[tuple[int, int]]:
        """The failed sensors that have a recent serious listing, each with its value in today's steps."""
        for sensor in sorted(self.cases):
            if is_among(sensor, site.measuring) and self._has_failed(sensor, site):
                course, channel = self.courses.of[sensor], _channel(sensor, site)
                recent = reversed(course.listings[-site.alarms.off_rounds :])
                if own := next((each for each in recent if is_serious(each, course, channel)), None):
                    then = course.terms[own.revision]
                    now = course.terms.get(site.revision) or outlier_terms(sensor, site)
                    yield sensor, round((then.level(own.value) - now.zero) / now.resolution)

    def rearm(self, alarm: AlarmId) -> None:
        """Its next listings are a new spell."""
        (course := self.courses.of[alarm.sensor]).end()
        self.cases[alarm.sensor].closed = course.last_mark

    def drop(self, alarm: AlarmId, instant: int, chronology: Chronology) -> None:
        self.hindsight.end(alarm.sensor, self.courses.of[alarm.sensor], instant, chronology)
        self.calm.put(column_of(alarm.sensor, instant, self.cases.pop(alarm.sensor).latest))
        self.courses.clear(alarm.sensor)
        self.moves.traces.pop(alarm.sensor, None)

    def _page_news(
        self, rule: Delays, at: Placement, round: int, heed: OperatorState, news: LatchNews
    ) -> set[int]:
        """Returns the sensors whose courses had changed."""
        for sensor, course, found in (changed := self.courses.news(rule)):
            for each in found:
                self._page(sensor, course, each, at, round, heed, news)
        return {sensor for sensor, _, _ in changed}

    def _page(
        self,
        sensor: int,
        course: Course,
        found: News,
        at: Placement,
        round: int,
        heed: OperatorState,
        news: LatchNews,
    ) -> None:
        mark, is_again, time_ms = found.mark, sensor in self.cases, at.time_ms and found.last.time_ms
        case = self.cases[sensor] if is_again else self._open(sensor, course, found, round, time_ms, heed)
        if is_again and not found.former:
            news.relapsed.append(case.alarm)
        case.is_astray = False
        if _pages(case.alarm, heed, news):
            course.shown = []
        elif is_again and course.has_shown(mark):
            news.unseen.append(case.alarm)
            return
        is_anew = not found.former and not any(rise.alarm == case.alarm for rise in news.rises[-1:])
        case.size = max(DEADBAND * course.gravity(mark), 0 if is_anew else case.size)
        case.certain, case.is_proved = mark.certain, case.is_proved or mark.certain
        case.disproved = False
        course.show(mark)
        news.rises.append(_rise(case, mark, is_again, time_ms))

    def _open(
        self, sensor: int, course: Course, found: News, round: int, time_ms: int | None, heed: OperatorState
    ) -> OutlierCase:
        mark, before, has_moved = found.mark, None, False
        for instant, sample in samples_in(self.calm.table, [sensor]).values():
            if instant <= mark.instant:
                threshold = course.terms[mark.revision].band / DEADBAND
                before = sample
                has_moved = (
                    sample.revision != mark.revision or 2 * abs(mark.value - sample.value) >= threshold
                )
        alarm = AlarmId("outlier", sensor, round).unused(heed.is_taken)
        latest = StoredSample(found.last.value, round, found.last.revision, time_ms)
        self.cases[sensor] = OutlierCase(alarm, latest, before, has_moved)
        return self.cases[sensor]

    def _close_spells(
        self, decision: Decision, site: Site, at: Placement, heed: OperatorState, news: LatchNews
    ) -> None:
        """Rule 2."""
        saved = cache(lambda: values_of(decision))
        for sensor, case in sorted(self.cases.items()):
            course, off = self.courses.of[sensor], site.alarms.off_rounds
            if case.closed == course.last_mark or not course.has_ended(off):
                continue
            spell = [each for each in course.spells(off) if any(own.is_mark for own in each)][-1]
            marks = [each for each in spell if each.is_mark]
            serious = [each for each in marks if is_serious(each, course, _channel(sensor, site))]
            if _release(sensor, site):
                is_astray = False
            elif _lacked_twins(sensor, serious or marks, spell, site, at.chronology):
                is_astray = False
                self.moves.excuse(sensor, spell[0].instant)
            elif serious:
                is_astray = not _is_near_before(case, course, site)
            elif case.read > course.listings[-1].instant:
                own = saved().get(sensor) if case.read == at.instant else None
                is_astray = _is_joined(case, spell, own and own.distance, site)
            elif _is_joined(case, spell, None, site):
                continue  # Its first value after the spell will tell.
            else:
                is_astray = False
            case.closed, case.is_astray = course.last_mark, is_astray
            if case.is_astray and _pages(case.alarm, heed, news):
                course.shown = []
                news.rises.append(_rise(case, spell[-1], True, None))
            elif case.is_astray:
                news.unseen.append(case.alarm)

    def _has_failed(self, sensor: int, site: Site) -> bool:
        course, off = self.courses.of[sensor], site.alarms.off_rounds
        return sensor < site.sensors and has_failed(course, off, _channel(sensor, site))

    def _failures(self, sensors: Iterable[int], site: Site, chronology: Chronology) -> dict[int, Ranges]:
        """By sensor, the instants at which it is known to have failed.

        Readings that are no longer kept cannot be judged again. So they end no failure whose value stands.
        """
        found: dict[int, Ranges] = {sensor: [] for sensor in sensors}
        failures = [each for each in self.hindsight.reset if each.sensor in found]
        last = samples_in(self.last.table, alarmed := sorted(found.keys() & self.cases.keys()))
        for sensor in (each for each in alarmed if each < site.sensors):
            course, latest = (
                self.courses.of[sensor],
                last[sensor][1] if sensor in last else self.cases[sensor].latest,
            )
            own = [*failures_of(sensor, course, site.alarms.off_rounds, _channel(sensor, site), chronology)]
            failures += own
            if own and own[-1].first == course.began and course.stands_at(latest.value, latest.revision):
                failures[-1] = own[-1]._replace(stop=FOR_EVER)
        for sensor, first, stop, _ in (each for each in failures if each.is_proved):
            found[sensor] = union(found[sensor], [(first, stop)])
        return found

    def _judge_again(
        self, failed: dict[int, Ranges], changed: set[int], site: Site, at: Placement
    ) -> set[int]:
        """Wherever the `changed` sensors have now failed too. Returns those that are newly listed."""
        now, rule = self._failures(changed, site, at.chronology), _delays(site)
        instants = union(*(without(own, failed.get(sensor, [])) for sensor, own in now.items()))
        failed |= now
        found = set[int]()
        for judged in self.hindsight.judged_at(instants):
            instant, then = judged.instant, under(site, judged.revision)
            listed = {
                each.sensor: ListedReading(instant, *each[1:], judged.revision, judged.time_ms)
                for each in peers.apart_in(judged.crowds, _failed_at(instant, failed, then), then)
            }
            again = at.again(instant, ranges(listed))
            found |= self.courses.take(listed, [], again, rule, partial(outlier_terms, site=then)).listed
        return found

    def _observe(
        self,
        case: OutlierCase,
        own: ListedReading | None,
        taken: Changed,
        judged: Ranges,
        site: Site,
        is_current: bool,
    ) -> Observation:
        """One that only lacks peers is not listed here. Otherwise a mended crowd could never be reset."""
        sensor = case.alarm.sensor
        is_dubious = own and (case.disproved or self.courses.of[sensor].is_refuted(own)) and not own.certain
        if own and sensor in taken.listed and not is_dubious:
            return _PRESENT
        if case.disproved:
            return Observation(Condition.UNKNOWN, DISPROVED)
        if release := _release(sensor, site):
            is_current &= site.revision >= case.latest.revision
            return Observation(Condition.UNKNOWN, release if is_current else None)
        return _ABSENT if sensor in taken.overruled or (not own and is_among(sensor, judged)) else _UNKNOWN

    def _note_values(
        self, values: Table, listed: dict[int, ListedReading], at: Placement, site: Site
    ) -> NDArray[np.bool_]:
        """Returns which of them are values from before."""
        if not values.size:
            return np.zeros(0, bool)
        alarmed = ranges(self.cases)
        seconds = common(ranges(listed.keys() & self.cases.keys()), at.rivals) if at.rivals else []
        for sensor, own in samples_in(values, [*members(union(at.fresh(alarmed), seconds))]).items():
            self.cases[sensor].read, self.cases[sensor].latest = own
        counting = (
            s for s, each in self.courses.of.items() if each.count and not each.begins_after(at.instant)
        )
        columns, is_there = find(values, np.array([*listed, *self.cases, *counting], np.int64))
        is_calm = np.ones(values.shape[1], bool)
        is_calm[columns[is_there]] = False
        columns, is_there = find(calm := self.calm.table, values[SENSOR])
        known = np.flatnonzero(is_there)
        known = known[at.instant - calm[INSTANT].take(columns[known]) <= _LEAP_ROUNDS]
        last, value = calm.take(columns[known], axis=1), values[VALUE].take(known)
        # A new zero moves the value without the gauge, and a new gauge does the opposite.
        leap = np.minimum(abs(value - last[VALUE]), abs(value - steps_under(last, site, site)))
        thresholds = np.array([*(each.threshold_steps or 1 for each in site.channels), 1])
        is_calm[known[2 * leap >= thresholds[site.channel_of[last[SENSOR]]]]] = False
        self.calm.put(values, is_calm)
        return is_calm


def _delays(site: Site) -> Delays:
    return Delays(site.alarms.on_rounds, site.alarms.off_rounds, "judged", "judged")


def _channel(sensor: int, site: Site) -> Channel:
    return site.channels[int(site.channel_of[sensor])]


def _failed_at(instant: int, failed: dict[int, Ranges], site: Site) -> list[int]:
    return [sensor for sensor, own in failed.items() if sensor < site.sensors and is_among(instant, own)]


def _pages(alarm: AlarmId, heed: OperatorState, news: LatchNews) -> bool:
    """Whether an operator has set it aside, and this verdict has not raised it yet."""
    return heed.has_set_aside(alarm) and not any(rise.alarm == alarm for rise in news.rises)


def _lacked_twins(
    sensor: int, marks: list[ListedReading], spell: list[ListedReading], site: Site, chronology: Chronology
) -> bool:
    """Whether these marks are all uncertain, and sensors of the channel have returned since their spell."""
    if any(each.certain for each in marks):
        return False
    channel = ranges_of(site.channel_of == site.channel_of[sensor])
    read = union(*(covered.read for _, _, covered in chronology.after(spell[-1].instant)))
    return bool(without(common(read, channel), union(*(chronology.read_at(each.instant) for each in spell))))


def _is_near_before(case: OutlierCase, course: Course, site: Site) -> bool:
    """No verdict says that it was sound at its fetched value. So that counts only if it has moved there."""
    last, latest, before = course.listings[-1], case.latest, case.before or case.fetched
    if before is None or case.read <= last.instant:
        return False
    then, now = (outlier_terms(case.alarm.sensor, under(site, each.revision)) for each in (before, latest))
    level, listed = now.level(latest.value), course.terms[last.revision]
    threshold = min(listed.threshold, now.threshold) if listed.is_like(now) else now.threshold
    has_left = listed.is_like(now) and abs(level - listed.level(last.value)) >= threshold
    is_near = now.is_like(then) and abs(level - then.level(before.value)) < SERIOUS * threshold
    return is_near and (case.before is not None or has_left)


def _is_joined(case: OutlierCase, spell: list[ListedReading], distance: int | None, site: Site) -> bool:
    """Whether its distance has fallen by more than its value has swung, since any `on_rounds` listings.

    It has fallen to under d, and to `distance` if that is known. A serious fall needs only the last listing.
    """
    sensor, site = case.alarm.sensor, under(site, case.latest.revision)
    threshold, on = _channel(sensor, site).threshold_steps or 1, site.alarms.on_rounds
    apart = (1 + _FALL_TO_THRESHOLD) * threshold
    if distance is not None:
        apart = min(apart, distance + _FALL_TO_DISTANCE * threshold)
    swing, distances = 0, []
    for each in takewhile(lambda each: measures_alike(sensor, each.revision, site), reversed(spell)):
        swing = max(swing, abs(case.latest.value - each.value))
        distances.append(each.distance)
        if min(distances[-on:]) - swing >= (apart if len(distances) >= on else SERIOUS * threshold):
            return True
    return False


def _release(sensor: int, site: Site) -> str | None:
    if not is_among(sensor, site.roster):
        return "its sensor is retired"
    if is_among(sensor, site.relays):
        return "its sensor is only a relay now"
    if _channel(sensor, site).threshold_steps is None:
        return "its channel has no threshold now"
    return None


def _rise(case: OutlierCase, shown: ListedReading, escalated: bool, time_ms: int | None) -> Rise:
    sensor = case.alarm.sensor
    reading = StoredReading(sensor, shown.value, shown.distance, shown.certain)
    sensors = [(sensor, sensor + 1)]
    return Rise(case.alarm, sensors, reading, case.severity, escalated, shown.revision, time_ms=time_ms)
