"""What raises an outlier's alarm, and what each round says of it. `latch.py` says how it ends.

The values that are kept here decide nothing. They are for the person who decides on a reset.
"""

from itertools import islice
from typing import Final

from msgspec import Struct, field

from oddspan.alarms.events import AlarmId, Rise, StoredAlarm, StoredReading, StoredSample
from oddspan.alarms.latch import Condition, Observation, OperatorState
from oddspan.alarms.letters import AwaitedUpdates
from oddspan.alarms.severity import LEAST_GROWTH, Course, Terms
from oddspan.alarms.stretches import is_among
from oddspan.api.views import values_in_roster
from oddspan.detect.exact import StepOutlier
from oddspan.log.decision import Decision
from oddspan.site.model import Site

ABSENCES_TO_FORGET: Final = 2
"""So many rounds without a condition take back one round with it. More raises more alarms from noise."""
MOST_SAMPLES: Final = 2000
"""A round saves about 500 values. More gives more alarms a value from before, but enlarges checkpoints."""


class OutlierCase(Struct, array_like=True):
    """A sensor in alarm."""

    alarm: AlarmId
    course: Course
    latest: StoredSample
    before: StoredSample | None
    relapse: int | None = None
    """Once its alarm has been resettable: like the count towards an alarm, but of listings far out."""


class OutlierAlarms(Struct, omit_defaults=True):
    cases: dict[int, OutlierCase] = field(default_factory=dict)
    counts: dict[int, int] = field(default_factory=dict)
    """For each sensor on its way to an alarm, the unlisted rounds that would bring it back to none."""
    samples: dict[int, StoredSample] = field(default_factory=dict)
    """The last saved values of other sensors, the oldest first."""
    letters: AwaitedUpdates = field(default_factory=AwaitedUpdates)

    def take(self, decision: Decision, site: Site, heed: OperatorState) -> tuple[list[Rise], list[AlarmId]]:
        """Returns the alarms that it raises or raises again, and those that it is the first to confirm."""
        listed, unsettled = _listed(decision), self.letters.take(decision, site)
        for sensor in [each for each in self.counts if each not in listed and _judges(decision, site, each)]:
            self.counts[sensor] -= 1
            if not self.counts[sensor]:
                del self.counts[sensor]
        rises, confirmed, relapsed = [], [], self._count_relapses(decision, site)
        for sensor, outlier in sorted(listed.items()):
            is_trusted = outlier.certain or site.channel_of[sensor] not in unsettled
            if case := self.cases.get(sensor):
                if outlier.certain and not case.course.certain:
                    confirmed.append(case.alarm)
                if case.course.take(outlier, decision.round, site):
                    case.relapse = None
                    rises.append(_rise(case, outlier, escalated=True))
                elif sensor in relapsed and is_trusted:
                    case.relapse = None
                    if str(case.alarm) in heed.acknowledged:
                        rises.append(_relapse(case, outlier, decision.round, site))
                continue
            count = self.counts.get(sensor, 0) + ABSENCES_TO_FORGET
            if count < site.alarms.on_rounds * ABSENCES_TO_FORGET:
                self.counts[sensor] = count
            elif is_trusted:
                rises.append(_rise(self._open(outlier, decision.round, site, heed), outlier, escalated=False))
        self._note_values(decision, site)
        return rises, confirmed

    def findings(self, decision: Decision, site: Site, revision: int) -> dict[AlarmId, Observation]:
        """`revision` is the latest of any round. One under an earlier revision releases nothing."""
        listed = _listed(decision)

        def finding(sensor: int, case: OutlierCase) -> Observation:
            if sensor in listed:
                return Observation(Condition.PRESENT)
            if release := _release(sensor, site):
                is_current = site.revision >= max(revision, case.latest.revision)
                return Observation(Condition.UNKNOWN, release if is_current else None)
            return Observation(Condition.ABSENT if _judges(decision, site, sensor) else Condition.UNKNOWN)

        return {case.alarm: finding(sensor, case) for sensor, case in sorted(self.cases.items())}

    def revise(self, old: Site, new: Site) -> None:
        self.letters.revise(old, new)
        self.counts = {
            sensor: count for sensor, count in self.counts.items() if is_among(sensor, new.measuring)
        }

    def adopt(self, alarm: StoredAlarm, site: Site) -> None:
        """Follows an alarm that other rounds raised. `site` is under their revision, or a later one."""
        round, rise = alarm.escalation or (alarm.origin.alarm.raised, alarm.origin)
        assert rise.reading
        while site.previous and site.revision > rise.revision:
            site = site.previous
        sensor, value, distance, _ = rise.reading
        outlier = StepOutlier(sensor, value, distance or 0, not alarm.uncertain)
        course = Course.starting(outlier, round, Terms.of(sensor, site))
        course.size = max(course.size, course.terms.threshold << alarm.severity - 1)
        latest = alarm.latest or StoredSample(value, round, rise.revision, rise.time_ms)
        self.cases[sensor] = OutlierCase(
            rise.alarm, course, latest, alarm.before, 0 if alarm.announced else None
        )
        self.counts.pop(sensor, None)

    def take_late(self, rise: Rise, round: int, site: Site, heed: OperatorState) -> list[Rise]:
        """For a sensor in alarm, a rise among late verdicts is a relapse if it is far out."""
        assert rise.reading
        sensor, value, distance, certain = rise.reading
        case, outlier = self.cases[sensor], StepOutlier(sensor, value, distance or 0, certain)
        if case.relapse is None or not _is_far_out(outlier, site) or str(case.alarm) not in heed.acknowledged:
            return []
        return [_relapse(case, outlier, round, site)]

    def rearm(self, alarm: AlarmId) -> None:
        case = self.cases[alarm.sensor]
        case.relapse = case.relapse or 0

    def drop(self, alarm: AlarmId) -> None:
        self.samples[alarm.sensor] = self.cases.pop(alarm.sensor).latest

    def _count_relapses(self, decision: Decision, site: Site) -> set[int]:
        """Returns the sensors whose listing in this round reaches the delay."""
        listed, enough, due = _listed(decision), site.alarms.on_rounds * ABSENCES_TO_FORGET, set()
        for sensor, case in self.cases.items():
            if case.relapse is None:
                continue
            if sensor in listed and _is_far_out(listed[sensor], site):
                case.relapse += ABSENCES_TO_FORGET
                if case.relapse >= enough:
                    due.add(sensor)
            elif case.relapse and (sensor in listed or _judges(decision, site, sensor)):
                case.relapse -= 1
        return due

    def _open(self, outlier: StepOutlier, round: int, site: Site, heed: OperatorState) -> OutlierCase:
        sensor = outlier.sensor
        self.counts.pop(sensor, None)
        self.cases[sensor] = OutlierCase(
            AlarmId("outlier", sensor, round).unused(lambda name: name in heed.paged),
            Course.starting(outlier, round, Terms.of(sensor, site)),
            StoredSample(outlier.value, round, site.revision),
            self.samples.pop(sensor, None),
        )
        return self.cases[sensor]

    def _note_values(self, decision: Decision, site: Site) -> None:
        listed = _listed(decision)
        for sensor, known in values_in_roster(decision, site).items():
            sample = StoredSample(known.value, decision.round, site.revision)
            if sensor in self.cases:
                self.cases[sensor].latest = sample
            elif sensor not in self.counts and sensor not in listed:
                self.samples.pop(sensor, None)
                self.samples[sensor] = sample
        for sensor in [*islice(self.samples, max(len(self.samples) - MOST_SAMPLES, 0))]:
            del self.samples[sensor]


def _listed(decision: Decision) -> dict[int, StepOutlier]:
    return {outlier.sensor: outlier for channel in decision.channels for outlier in channel.threshold}


def _is_far_out(outlier: StepOutlier, site: Site) -> bool:
    threshold = site.channels[site.channel_of[outlier.sensor]].threshold_steps
    return outlier.distance >= LEAST_GROWTH * (threshold or 1)


def _judges(decision: Decision, site: Site, sensor: int) -> bool:
    """Whether the round would have listed the sensor, had it been an outlier."""
    if decision.status not in ("complete", "partial") or not is_among(sensor, site.measuring):
        return False
    is_missing = is_among(sensor, decision.unreached) or is_among(sensor, decision.no_reading)
    return not is_missing and not decision.channels[site.channel_of[sensor]].too_few


def _release(sensor: int, site: Site) -> str | None:
    if not is_among(sensor, site.roster):
        return "its sensor is retired"
    if is_among(sensor, site.relays):
        return "its sensor is only a relay now"
    if site.channels[site.channel_of[sensor]].threshold_steps is None:
        return "its channel has no threshold now"
    return None


def _relapse(case: OutlierCase, outlier: StepOutlier, round: int, site: Site) -> Rise:
    """Growth is counted from the new failure."""
    case.course, case.relapse = Course.starting(outlier, round, Terms.of(outlier.sensor, site)), None
    return _rise(case, outlier, escalated=True)


def _rise(case: OutlierCase, outlier: StepOutlier, escalated: bool) -> Rise:
    sensors, course = [(outlier.sensor, outlier.sensor + 1)], case.course
    return Rise(
        case.alarm, sensors, StoredReading(*outlier), course.severity, escalated, course.terms.revision
    )
