"""What the rounds raise and clear.

Each round says one of three things about a sensor and a condition: present, absent or unknown. A timer raises
an alarm once "present" has been said `on` times, each "absent" taking back half of one. It clears the alarm
after `off` rounds of "absent" with no "present" among them. "Unknown" holds the timer, which is why missing
data never clears an alarm, and why a lossy link cannot keep one from being raised.

Sensors that go missing and reach the delay in the same round share one alarm, which clears when the last of
them is back. So do those that report a low battery together, or a stuck gauge. An outlier's alarm rises by
the same count, in `outliers.py`, but it belongs to one sensor and it latches: see `latch.py`. So does that of
`limits.py`.

Timers are kept for stretches of sensor numbers, and a healthy sensor has none. A round therefore costs time
in proportion to its lists of ranges, however many sensors they hold.
"""

import math
from collections.abc import Iterable
from typing import Final, Literal, NamedTuple

from msgspec import Struct, field, structs

from oddspan.alarms.events import GROUP, AlarmId, Rise, StoredAlarm
from oddspan.alarms.latch import UNHEEDED, Condition, Latch, OperatorState
from oddspan.alarms.limits import LimitAlarms
from oddspan.alarms.outliers import ABSENCES_TO_FORGET, OutlierAlarms
from oddspan.alarms.runs import Evidence, ListRun, RunKind, Runs, absences
from oddspan.alarms.severity import absence_severity
from oddspan.alarms.stretches import common, joined, marked, overlay
from oddspan.alarms.works import WorksSchedule
from oddspan.api.models import AlarmKind
from oddspan.log.decision import Decision, Ranges, ranges
from oddspan.mesh.battery import LOW_PARTS
from oddspan.site.due import slow_stretches
from oddspan.site.limits import MAX_ROUND_SECONDS
from oddspan.site.load import Site

LATCHED: Final[dict[AlarmKind, str]] = {
    "outlier": "no longer listed as an outlier",
    "limit": "no longer beyond a limit",
}
"""The kinds that only a reset ends, and what is said of each once its condition has gone."""


class Timer(NamedTuple):
    alarm: AlarmId | None
    rounds: int
    """The absences that would bring it back to zero or, with an alarm, the rounds towards clearing."""


class RevisionEnding(NamedTuple):
    """The part that a revision has in the end of a shared alarm."""

    revision: int
    reason: str


class Step(NamedTuple):
    raised: list[Rise]
    cleared: dict[AlarmId, RevisionEnding | None]
    remarked: list[tuple[Literal["confirmed", "hidden"], AlarmId]]


class Tracker(Struct, omit_defaults=True):
    """Everything that must be remembered between rounds."""

    rounds: int = 0
    """The round after the last one that it has taken."""
    timers: dict[AlarmKind, list[tuple[int, int, Timer]]] = field(default_factory=dict)
    runs: Runs = field(default_factory=Runs)
    ended: list[ListRun] = field(default_factory=list)
    """The runs that the last round ended."""
    outliers: OutlierAlarms = field(default_factory=OutlierAlarms)
    limits: LimitAlarms = field(default_factory=LimitAlarms)
    latches: dict[str, Latch] = field(default_factory=dict)
    """By id, for each active alarm of a latched kind."""
    revision: int = 0
    endings: dict[str, RevisionEnding] = field(default_factory=dict)
    """By id, for the active alarms whose end would be a revision's doing."""
    schedule: WorksSchedule = field(default_factory=WorksSchedule)
    empty_rounds: int = 0
    """Those in which sensors were heard, since the last one in which any had a reading."""

    def take(self, decision: Decision, site: Site, heed: OperatorState = UNHEEDED) -> Step:
        """`site` is under the decision's revision. Rounds that are skipped count as unknown."""
        assert decision.round >= self.rounds
        self.rounds, step = decision.round + 1, Step([], {}, [])
        # Rounds may skip a revision, but what it changed is still put down to it.
        for revised in site.revisions_after(self.revision):
            self._revise(revised, step)
        if decision.status != "refused":
            self._follow_latched(decision, site, heed, step)
        delays, evidence = site.alarms, absences(decision, site)
        unlisted = Condition.ABSENT if decision.status in ("complete", "partial") else Condition.UNKNOWN
        excused = self.schedule.take(decision, site)
        unreached, no_reading = (_excusing(evidence[kind], excused) for kind in ("unreached", "no_reading"))
        self.ended = self.runs.take(decision, site)
        no_reading = _excusing(no_reading, self._not_due(decision.round, site))
        due = self._readings_due(decision, site)
        rules: list[tuple[AlarmKind, Evidence, Condition, int, int, int]] = [
            ("unreached", unreached, unlisted, delays.unreached_rounds, delays.off_rounds, 1),
            ("no_reading", no_reading, unlisted, delays.unreached_rounds, delays.off_rounds, due),
            ("low_battery", _batteries(decision), Condition.UNKNOWN, 1, 1, 1),
            ("stuck", _gauges(decision), Condition.UNKNOWN, 1, 1, 1),
        ]
        for kind, listed, otherwise, on, off, weight in rules:
            before = self.timers.get(kind, [])
            new = AlarmId(kind, GROUP, decision.round).unused(lambda name: name in heed.paged)
            self.timers[kind] = joined(
                (start, stop, _advance(timer, said or otherwise, new, on, off, weight))
                for start, stop, timer, said in overlay(before, listed)
            )
            active = _members(self.timers[kind])
            self._clear([alarm for alarm in _members(before) if alarm not in active], step)
            if sensors := active.get(new):
                severity = absence_severity(sum(stop - start for start, stop in sensors))
                step.raised.append(Rise(new, sensors, None, severity, False, site.revision))
        self._confirm_low_batteries(decision)
        return step

    def _not_due(self, round: int, site: Site) -> Ranges:
        """The slow sensors that lack a reading, but for the rounds in which they miss one that was due."""
        cut = overlay(slow_stretches(site), self.runs.open.get("no_reading", []))
        return ranges((), [(a, b) for a, b, pace, run in cut if pace and run and (round + 1 - run[0]) % pace])

    def _readings_due(self, decision: Decision, site: Site) -> int:
        """For how many rounds a lacking reading counts in this one.

        A logger may record less often than the rounds come, so those between its records are no fault. But if
        the whole site is without a record for longer than any round may last, they all count.
        """
        if decision.covered:
            self.empty_rounds = 0
        if decision.covered or not decision.no_reading:
            return 1
        self.empty_rounds += 1
        overdue = min(math.ceil(MAX_ROUND_SECONDS / site.round_seconds), site.alarms.unreached_rounds)
        if self.empty_rounds < overdue:
            return 0
        return overdue if self.empty_rounds == overdue else 1

    def take_late(self, rise: Rise, site: Site, heed: OperatorState) -> list[Rise]:
        """What a late verdict's rise raises here. It is a limit's, or that of an outlier in alarm."""
        round, kind = rise.alarm.raised, self.limits if rise.excursion else self.outliers
        rises = kind.take_late(rise, round, site, heed)
        self.latches.update((str(each.alarm), Latch(round)) for each in rises)
        return [each._replace(late=True, time_ms=rise.time_ms) for each in rises]

    def now(self, alarm: StoredAlarm) -> StoredAlarm:
        """The alarm with what changes without an event: its values, and whether it can be reset."""
        if (latch := self.latches.get(alarm.id)) is None:
            return alarm
        cause = latch.release or LATCHED[alarm.origin.alarm.kind]
        reason = f"{cause}; check it, and reset the alarm if it is sound" if latch.resettable else None
        alarm = structs.replace(alarm, resettable=latch.resettable, announced=latch.announced, reason=reason)
        if case := self.outliers.cases.get(alarm.origin.alarm.sensor):
            doubt = not case.course.certain
            return structs.replace(alarm, latest=case.latest, before=case.before, uncertain=doubt, hiders=())
        if incident := self.limits.incidents.get(alarm.id):
            return structs.replace(alarm, latest=incident.latest)
        return alarm

    def resettable(self) -> list[str]:
        return [name for name, latch in self.latches.items() if latch.resettable]

    def reset(self, alarm: AlarmId) -> None:
        del self.latches[str(alarm)]
        if alarm.kind == "limit":
            del self.limits.incidents[str(alarm)]
        else:
            self.outliers.drop(alarm)

    def adopt(self, alarm: StoredAlarm, site: Site) -> None:
        """Follows an active alarm that it has not raised itself. Sensors that have another keep that."""
        name = alarm.origin.alarm
        if name.kind in LATCHED:
            listed = min(name.raised, self.rounds - 1)  # A paged id may name a round that is still to come.
            self.latches[alarm.id] = Latch(listed, alarm.resettable, alarm.announced or alarm.resettable)
            if name.kind == "limit":
                self.limits.adopt(alarm)
            else:
                self.outliers.adopt(alarm, site)
            return
        cut = overlay(
            self.timers.get(name.kind, []), marked(self.unalarmed(alarm.origin, site), Timer(name, 0))
        )
        self.timers[name.kind] = joined((start, stop, new or old) for start, stop, old, new in cut)

    def unalarmed(self, rise: Rise, site: Site) -> Ranges:
        """Those of its sensors that have no active alarm of its kind. A shared one loses the retired."""
        if rise.alarm.kind == "outlier":
            return [] if rise.alarm.sensor in self.outliers.cases else rise.sensors
        if rise.alarm.kind == "limit":
            return self.limits.unalarmed(rise)
        alarmed = [each for each in self.timers.get(rise.alarm.kind, []) if each[2].alarm]
        cut = overlay(marked(common(rise.sensors, site.roster), True), alarmed)
        return ranges((), [(start, stop) for start, stop, _, timer in cut if not timer])

    def active(self) -> dict[AlarmId, Ranges]:
        """Each active alarm, and the sensors that keep it so."""
        own = {case.alarm: [(sensor, sensor + 1)] for sensor, case in self.outliers.cases.items()}
        beyond = {incident.alarm: incident.sensors for incident in self.limits.incidents.values()}
        return own | beyond | self._shared()

    def wanting(self) -> dict[AlarmId, Ranges]:
        """The shared ones, without the sensors that are back and only await the delay."""
        return _members(each for timers in self.timers.values() for each in timers if not each[2].rounds)

    def listed(self, kind: RunKind) -> list[tuple[int, int, int]]:
        return self.runs.listed(kind)

    def excused(self, site: Site) -> int:
        """How many of the last round's unreached sensors were out of service."""
        out = marked(common(self.schedule.out_of_service(self.rounds - 1, site), site.measuring), True)
        cut = overlay(self.listed("unreached"), out)
        return sum(stop - start for start, stop, since, excuse in cut if excuse and since is not None)

    def _shared(self) -> dict[AlarmId, Ranges]:
        return _members(stretch for timers in self.timers.values() for stretch in timers)

    def _follow_latched(self, decision: Decision, site: Site, heed: OperatorState, step: Step) -> None:
        rises, confirmed = self.outliers.take(decision, site, heed)
        findings = self.outliers.findings(decision, site, self.revision)
        rises += self.limits.take(decision, site, heed)
        findings |= self.limits.findings(decision, site, self.revision)
        step.raised.extend(rises)
        step.remarked.extend(("confirmed", alarm) for alarm in confirmed)
        self.latches.update((str(rise.alarm), Latch(decision.round)) for rise in rises)
        for alarm, finding in findings.items():
            latch = self.latches[str(alarm)]
            if latch.take(finding, decision.round, site.alarms.off_rounds):
                step.remarked.append(("hidden", alarm))
            if latch.resettable:
                (self.limits if alarm.kind == "limit" else self.outliers).rearm(alarm)

    def _revise(self, site: Site, step: Step) -> None:
        """Retired sensors leave the alarms that they share, and one that has none left clears."""
        assert site.previous
        before, number = self._shared(), site.revision
        self.revision = number
        self.schedule.revise(site)
        self.outliers.revise(site.previous, site)
        for kind, timers in self.timers.items():
            cut = overlay(
                timers, marked(site.measuring if kind in ("no_reading", "stuck") else site.roster, True)
            )
            self.timers[kind] = joined((start, stop, timer) for start, stop, timer, kept in cut if kept)
        after, has_larger_batteries = (
            self._shared(),
            site.battery.capacity_mah > site.previous.battery.capacity_mah,
        )
        for alarm, sensors in before.items():
            if alarm not in after:
                reason = f"retired by revision {number}"
            elif after[alarm] != sensors:
                reason = f"revision {number} retired some of its sensors, and the rest have recovered"
            elif alarm.kind == "low_battery" and has_larger_batteries:
                reason = _larger_batteries(number)
            else:
                continue
            self.endings[str(alarm)] = RevisionEnding(number, reason)
        self._clear([alarm for alarm in before if alarm not in after], step)

    def _clear(self, alarms: list[AlarmId], step: Step) -> None:
        step.cleared.update((alarm, self.endings.pop(str(alarm), None)) for alarm in alarms)

    def _confirm_low_batteries(self, decision: Decision) -> None:
        """One that is low under the larger capacity too will not owe its end to that revision."""
        if not self.endings:
            return
        for _, _, timer, said in overlay(self.timers["low_battery"], _batteries(decision)):
            if timer and said is Condition.PRESENT:
                ending = self.endings.get(str(timer.alarm))
                if ending and ending.reason == _larger_batteries(ending.revision):
                    del self.endings[str(timer.alarm)]


def _larger_batteries(revision: int) -> str:
    return f"no longer low since revision {revision} raised the batteries' capacity"


def _advance(
    timer: Timer | None, condition: Condition, new: AlarmId, on: int, off: int, weight: int
) -> Timer | None:
    """A condition that is present counts for `weight` rounds."""
    if condition is Condition.UNKNOWN or not weight:
        return timer
    alarm, count = timer or (None, 0)
    if condition is Condition.ABSENT:
        if alarm:
            return Timer(alarm, count + 1) if count + 1 < off else None
        return Timer(None, count - 1) if count > 1 else None
    count += weight * ABSENCES_TO_FORGET
    if alarm is None and count < on * ABSENCES_TO_FORGET:
        return Timer(None, count)
    return Timer(alarm or new, 0)


def _members(timers: Iterable[tuple[int, int, Timer]]) -> dict[AlarmId, Ranges]:
    members: dict[AlarmId, Ranges] = {}
    for start, stop, alarm in joined((start, stop, timer.alarm) for start, stop, timer in timers):
        members.setdefault(alarm, []).append((start, stop))
    return members


def _batteries(decision: Decision) -> Evidence:
    """Reports are rare and free of noise, so one of them raises an alarm, and one clears it."""
    return [
        (sensor, sensor + 1, Condition.PRESENT if parts >= LOW_PARTS else Condition.ABSENT)
        for sensor, parts in decision.charges
    ]


def _gauges(decision: Decision) -> Evidence:
    """A sensor has waited before it calls its gauge stuck, or moving again."""
    return [
        (sensor, sensor + 1, Condition.PRESENT if stuck else Condition.ABSENT)
        for sensor, stuck in decision.motions
    ]


def _excusing(absences: Evidence, excused: Ranges) -> Evidence:
    """The absence of a sensor that is out of service says nothing about it."""
    if not excused:
        return absences
    cut = overlay(absences, marked(excused, Condition.UNKNOWN))
    return [(start, stop, excuse or said) for start, stop, said, excuse in cut if said]
