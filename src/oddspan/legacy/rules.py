"""Alarms and sensor histories, as a function of the saved rounds alone.

Each round says one of three things about a sensor and a condition: present, absent or unknown. A timer raises
an alarm once "present" has been said `on` times, each "absent" taking back half of one. It clears the alarm
after `off` rounds of "absent" with no "present" among them. "Unknown" holds the timer, which is why missing
data never clears an alarm, and why a lossy link cannot keep one from being raised. It does not end a run
either.

An outlier alarm belongs to one sensor. Its condition is present while the sensor is listed, or is hidden, or
hides another: see `homes.py`. Sensors that go missing and reach the delay in the same round share one alarm,
which clears when the last of them is back. So do those that report a low battery together.

All state is kept for stretches of sensor numbers, and a healthy sensor has none. A round therefore costs
time in proportion to its lists of ranges, however many sensors they hold.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import compress
from typing import Final, Literal, NamedTuple

from msgspec import Struct, field

from oddspan.alarms.latch import Condition
from oddspan.alarms.runs import ListRun, RunKind
from oddspan.alarms.stretches import joined, overlay
from oddspan.legacy.former.outliers import FormerOutliers, FormerTerms
from oddspan.legacy.judged import Judged, Return, count_by_channel, is_among
from oddspan.legacy.outliers import LegacyOutliers, LegacyReading, Remarks
from oddspan.legacy.revised import LETTER_ROUNDS, SETTLING_ROUNDS, LegacyEnding, RevisedTerms
from oddspan.legacy.severity import absence_severity
from oddspan.legacy.versions import guesses_homes, has_first_homes, has_first_rules, has_former_rules
from oddspan.legacy.works import LegacySchedule
from oddspan.log.decision import Decision, Explanation, members, ranges
from oddspan.protocol.battery import LOW_PARTS
from oddspan.site.load import Site

Kind = Literal["outlier", "unreached", "no_reading", "low_battery"]
Range = tuple[int, int]

GROUP: Final = -1
ABSENCES_TO_FORGET: Final = 2
"""So many rounds without a condition take back one round with it. More raises more alarms from noise."""


_Evidence = list[tuple[int, int, Condition]]


class LegacyAlarmId(NamedTuple):
    kind: Kind
    sensor: int
    """GROUP for an alarm that sensors share."""
    raised: int

    def __str__(self) -> str:
        return self.tag if self.sensor == GROUP else f"{self.tag}-{self.raised}"

    @property
    def tag(self) -> str:
        """What a shelf holds: a sensor's own alarms of one kind, or one shared alarm."""
        return f"{self.kind}-{self.raised if self.sensor == GROUP else self.sensor}"


class LegacyTimer(NamedTuple):
    alarm: LegacyAlarmId | None
    rounds: int
    """The absences that would bring it back to zero or, with an alarm, the rounds towards clearing."""


class LegacyRise(NamedTuple):
    """An alarm is raised or, if it is `escalated`, raised again."""

    alarm: LegacyAlarmId
    sensors: list[Range]
    reading: LegacyReading | None
    severity: int
    escalated: bool = False
    revision: int = 0
    """The one whose channel and steps its `reading` has."""


class LegacyStep(NamedTuple):
    raised: list[LegacyRise]
    cleared: list[LegacyAlarmId]
    ended: list[ListRun]
    endings: dict[str, LegacyEnding]
    """By id, for those of the cleared alarms that have ended through a revision."""
    remarks: dict[LegacyAlarmId, Remarks]
    """The last on each outlier alarm that has cleared."""
    remarked: list[tuple[Literal["confirmed", "hidden"], LegacyAlarmId]]


class LegacyTracker(Struct, omit_defaults=True):
    """Everything that must be remembered between rounds. Its encoding is the snapshot."""

    rounds: int = 0
    """The round after the last one that it has taken."""
    timers: dict[Kind, list[tuple[int, int, LegacyTimer]]] = field(default_factory=dict)
    runs: dict[RunKind, list[tuple[int, int, tuple[int, int]]]] = field(default_factory=dict)
    """The stretches whose runs have not ended, with the first and last round of each so far."""
    outliers: LegacyOutliers | FormerOutliers = field(default_factory=FormerOutliers)
    revision: int = 0
    endings: dict[str, LegacyEnding] = field(default_factory=dict)
    """By id, for the active alarms that a revision has put in doubt."""
    schedule: LegacySchedule = field(default_factory=LegacySchedule)
    waiting: list[Range] = field(default_factory=list)
    """The sensors that a revision has changed, and that have not been heard since."""
    waited: int = 0
    """The rounds since one of them was."""

    def take(
        self, decision: Decision, site: Site, explain: Callable[[], Explanation] | None = None
    ) -> LegacyStep:
        """`site` is under the decision's revision. Rounds that are skipped count as unknown.

        `explain` is for a decision that was decoded without its explanation, which few rounds need.
        """
        assert decision.round >= self.rounds
        unseen = site.revisions_after(self.revision)
        if not guesses_homes(decision):
            self._upgrade(unseen[0].previous or site if unseen else site)
        self.rounds = decision.round + 1
        step, explain = LegacyStep([], [], [], {}, {}, []), explain or (lambda: decision.explanation)
        judged = Judged(decision, site, explain, lambda: self._returns(decision))
        # Rounds may skip a revision, but what it changed is still put down to it.
        self._clear([alarm for each in unseen for alarm in self._revise(each, decision.round)], step)
        delays, evidence = site.alarms, self._evidence(decision, site)
        unlisted = Condition.ABSENT if decision.status in ("complete", "partial") else Condition.UNKNOWN
        outlying = self._with_values(evidence["threshold"], unlisted, judged)
        excused = self.schedule.take(decision, site)
        unreached, no_reading = (_excusing(evidence[kind], excused) for kind in ("unreached", "no_reading"))
        rules: list[tuple[Kind, _Evidence, Condition, int, int]] = [
            ("outlier", outlying, unlisted, delays.on_rounds, delays.off_rounds),
            ("unreached", unreached, unlisted, delays.unreached_rounds, delays.off_rounds),
            ("no_reading", no_reading, unlisted, delays.unreached_rounds, delays.off_rounds),
            ("low_battery", _batteries(decision), Condition.UNKNOWN, 1, 1),
        ]
        for kind, listed, otherwise, on, off in rules:
            before = self.timers.get(kind, [])
            after = self.timers[kind] = joined(
                (start, stop, _advance(timer, said or otherwise, decision, kind, start, on, off))
                for start, stop, timer, said in overlay(before, listed)
            )
            active = _members(after)
            self._clear([alarm for alarm in _members(before) if alarm not in active], step)
            for alarm, sensors in active.items():
                if kind == "outlier":
                    self._follow_outlier(alarm, judged, step)
                elif alarm.raised == decision.round:
                    severity = absence_severity(sum(stop - start for start, stop in sensors))
                    step.raised.append(LegacyRise(alarm, sensors, None, severity, False, site.revision))
        self._confirm_low_batteries(decision)
        for run_kind, said in evidence.items():
            # Any round that does not list a sensor as absent has heard it.
            otherwise = unlisted if run_kind in ("threshold", "top") else Condition.ABSENT
            step.ended.extend(self._follow_runs(run_kind, said, otherwise, decision.round))
        return step

    def active(self) -> dict[LegacyAlarmId, list[Range]]:
        """Each active alarm, and the sensors that keep it so."""
        return _members(stretch for timers in self.timers.values() for stretch in timers)

    def remarks_on(self, alarm: LegacyAlarmId) -> Remarks | None:
        """For an active alarm."""
        return self.outliers.remarks.get(alarm.sensor)

    def hidden(self) -> dict[str, int]:
        """By id, the sensor of each alarm that stands though it is no outlier, and gives its value as why."""
        unlisted, alarms = set(self.outliers.awaiting()), _members(self.timers.get("outlier", ()))
        return {
            str(alarm): alarm.sensor
            for alarm in alarms
            if alarm.sensor in unlisted
            and self.outliers.remarks[alarm.sensor].hiding not in (None, "unwatched")
        }

    def reset(self, sensor: int, site: Site) -> None:
        """An operator vouches for its last known value. `site` is under the last round's revision."""
        threshold = site.channels[site.channel_of[sensor]].threshold_steps or 1
        self._upgrade(site).reset(sensor, self.rounds - 1, threshold)

    def has_moved_since(self, sensor: int, round: int) -> bool:
        """For a sensor whose alarm is hidden."""
        return isinstance(self.outliers, LegacyOutliers) and self.outliers.has_moved_since(sensor, round)

    def _upgrade(self, site: Site) -> LegacyOutliers:
        """There is no way back, so any later round comes under the present rules."""
        if isinstance(self.outliers, FormerOutliers):
            ended = ((alarm, self.endings.get(str(alarm))) for alarm in self.active())
            causes = {alarm.sensor: ending.cause for alarm, ending in ended if ending}
            self.outliers = self.outliers.upgraded(site, self.rounds, causes)
        return self.outliers

    def _revise(self, site: Site, round: int) -> list[LegacyAlarmId]:
        """Carries the alarms over to the site's revision, and returns those that have no sensor left."""
        assert site.previous
        before = self.active()
        terms = (RevisedTerms if isinstance(self.outliers, LegacyOutliers) else FormerTerms)(
            site.previous, site
        )
        self.revision = site.revision
        self.schedule.revise(site)
        self.outliers.carry_over(terms)
        if isinstance(self.outliers, LegacyOutliers):
            self.waiting, self.waited = ranges((), [*self.waiting, *terms.moved.ranges]), 0
        roster = [(start, stop, True) for start, stop in site.roster]
        for kind, timers in self.timers.items():
            self.timers[kind] = joined((a, b, timer) for a, b, timer, kept in overlay(timers, roster) if kept)
        after = self.active()
        for alarm, sensors in before.items():
            if after.get(alarm) != sensors:
                retired = LegacyEnding(site.revision, "some_retired" if alarm in after else "retired", round)
                self.endings[str(alarm)] = retired
            elif alarm.kind == "outlier" and (cause := self.outliers.revise(alarm.sensor, terms)):
                self.endings[str(alarm)] = LegacyEnding(site.revision, cause, round)
            elif alarm.kind == "low_battery" and terms.larger_batteries:
                self.endings[str(alarm)] = LegacyEnding(site.revision, "capacity", round)
        return [alarm for alarm in before if alarm not in after]

    def _clear(self, alarms: list[LegacyAlarmId], step: LegacyStep) -> None:
        step.cleared.extend(alarms)
        for alarm in alarms:
            ending = self.endings.pop(str(alarm), None)
            if alarm.kind == "outlier":
                ending = ending if self.outliers.is_in_doubt(alarm.sensor) else None
                step.remarks[alarm] = self.outliers.drop(alarm.sensor)
            if ending:
                step.endings[str(alarm)] = ending

    def _confirm_low_batteries(self, decision: Decision) -> None:
        if not self.endings:
            return
        for _, _, timer, said in overlay(self.timers["low_battery"], _batteries(decision)):
            doubt = self.endings.get(str(timer.alarm)) if timer else None
            if timer and doubt and doubt.cause == "capacity" and said is Condition.PRESENT:
                del self.endings[str(timer.alarm)]

    def _evidence(self, decision: Decision, site: Site) -> dict[RunKind, _Evidence]:
        """For each list, the sensors that are in it, and those of which the round cannot tell."""
        channels = decision.channels
        unreached = site.roster if decision.status == "refused" else decision.unreached
        unjudged: list[int] = []
        if too_few := {index for index, channel in enumerate(channels) if channel.too_few}:
            followed: list[tuple[int, int, object]] = [
                *self.timers.get("outlier", ()),
                *self.runs.get("top", ()),
            ]
            followed += self.runs.get("threshold", ())
            unjudged = [s for a, b, _ in followed for s in range(a, min(b, site.sensors))]
            unjudged = [s for s in unjudged if site.channel_of[s] in too_few]
            unjudged = list(compress(unjudged, site.in_use(unjudged)))
        if site.revision < self.revision and not has_first_homes(decision):
            timed = members([(a, b) for a, b, _ in self.timers.get("outlier", ())])
            unjudged += (sensor for sensor in timed if not is_among(sensor, site.roster))
        unknown = ranges(unjudged, [*unreached, *decision.no_reading])
        # Outliers are never joined into ranges, as each has an alarm of its own.
        return {
            "threshold": _said([(o.sensor, o.sensor + 1) for c in channels for o in c.threshold], unknown),
            "top": _said([(o.sensor, o.sensor + 1) for c in channels for o in c.top], unknown),
            "unreached": _said(unreached, []),
            "no_reading": _said(decision.no_reading, unreached),
        }

    def _returns(self, decision: Decision) -> Iterator[Return]:
        """Before the runs have taken this round."""
        missing = [(a, b, True) for a, b in ranges((), [*decision.unreached, *decision.no_reading])]
        for kind in "unreached", "no_reading":
            for start, stop, rounds, still in overlay(self.runs.get(kind, []), missing):
                if rounds and not still:
                    yield Return(start, stop, rounds[0])

    def _with_values(self, listed: _Evidence, unlisted: Condition, round: Judged) -> _Evidence:
        """Adds what the values say of the sensors that the round has judged, and not listed."""
        timers = self.timers.get("outlier", [])
        counts = {sensor: timer.rounds for start, stop, timer in timers for sensor in range(start, stop)}
        silent = ((a, b) for a, b, timer, said in overlay(timers, listed) if timer and not said)
        judged = set(members(list(silent))) if unlisted is Condition.ABSENT else set()
        further: _Evidence = []
        for sensor, wrong in sorted(self.outliers.look(round, counts, judged).items()):
            if wrong:
                further.append((sensor, sensor + 1, Condition.PRESENT))
            elif wrong is None and (
                sensor not in self.outliers.courses or counts[sensor] + 1 >= round.site.alarms.off_rounds
            ):
                further.append((sensor, sensor + 1, Condition.UNKNOWN))
        last_step = (round.site.alarms.on_rounds - 1) * ABSENCES_TO_FORGET
        held = {sensor for sensor in self._sparse(round) if counts.get(sensor, 0) >= last_step}
        if held:
            listed = [(a, b, Condition.UNKNOWN if a in held else said) for a, b, said in listed]
        return (
            [(a, b, said or more or unlisted) for a, b, said, more in overlay(listed, further)]
            if further
            else listed
        )

    def _sparse(self, round: Judged) -> list[int]:
        """Those without an alarm that may be listed only because others still await a revision's letters."""
        outliers, decision = self.outliers, round.decision
        if not self.waiting or decision.status == "refused" or not isinstance(outliers, LegacyOutliers):
            return []
        cut = overlay(_said(self.waiting, []), _said(decision.unreached, []))
        still = ranges((), [(a, b) for a, b, waiting, unreached in cut if waiting and unreached])
        self.waited = self.waited + 1 if still == self.waiting else 0
        self.waiting = still if self.waited < LETTER_ROUNDS else []
        waiting, channels = count_by_channel(round.site, self.waiting), round.site.channels
        return [
            sensor
            for sensor, outlier in round.listed.items()
            if not (round.proves(outlier) or sensor in outliers.courses or outliers.has_leapt(outlier, round))
            and 0
            < waiting[channel := round.channel(sensor)]
            >= channels[channel].k - len(round.near(outlier))
        ]

    def _follow_outlier(self, alarm: LegacyAlarmId, round: Judged, step: LegacyStep) -> None:
        sensor, number, site = alarm.sensor, round.decision.round, round.site
        before, doubt = self.remarks_on(alarm), self.endings.get(str(alarm))
        if raised := self.outliers.follow(sensor, round):
            step.raised.append(
                LegacyRise(alarm, [(sensor, sensor + 1)], *raised, before is not None, site.revision)
            )
        outlier, hidden = round.listed.get(sensor), self.outliers.newly_hidden(sensor, site.alarms.off_rounds)
        if hidden:
            step.remarked.append(("hidden", alarm))
        elif (
            before
            and before.uncertain
            and outlier
            and outlier.certain
            and not has_former_rules(round.decision)
        ):
            step.remarked.append(("confirmed", alarm))
        if doubt and (hidden or (outlier and (outlier.certain or number >= doubt.round + SETTLING_ROUNDS))):
            del self.endings[str(alarm)]
            self.outliers.confirm(sensor)

    def _follow_runs(
        self, kind: RunKind, evidence: _Evidence, unlisted: Condition, round: int
    ) -> list[ListRun]:
        ended, going = [], []
        for start, stop, rounds, said in overlay(self.runs.get(kind, []), evidence):
            if said is Condition.PRESENT:
                going.append((start, stop, (rounds[0] if rounds else round, round)))
            elif rounds and (said or unlisted) is Condition.UNKNOWN:
                going.append((start, stop, rounds))
            elif rounds:
                ended.append(ListRun(kind, start, stop, *rounds))
        self.runs[kind] = joined(going)
        return ended


def _advance(
    timer: LegacyTimer | None,
    condition: Condition,
    decision: Decision,
    kind: Kind,
    sensor: int,
    on: int,
    off: int,
) -> LegacyTimer | None:
    if condition is Condition.UNKNOWN:
        return timer
    alarm, count = timer or (None, 0)
    if condition is Condition.ABSENT:
        if alarm:
            return LegacyTimer(alarm, count + 1) if count + 1 < off else None
        return LegacyTimer(None, count - 1) if count > 1 and not has_first_rules(decision) else None
    if alarm is None and count + ABSENCES_TO_FORGET < on * ABSENCES_TO_FORGET:
        return LegacyTimer(None, count + ABSENCES_TO_FORGET)
    return LegacyTimer(
        alarm or LegacyAlarmId(kind, sensor if kind == "outlier" else GROUP, decision.round), 0
    )


def _members(timers: Iterable[tuple[int, int, LegacyTimer]]) -> dict[LegacyAlarmId, list[Range]]:
    members: dict[LegacyAlarmId, list[Range]] = {}
    for start, stop, alarm in joined((start, stop, timer.alarm) for start, stop, timer in timers):
        members.setdefault(alarm, []).append((start, stop))
    return members


def _batteries(decision: Decision) -> _Evidence:
    """Reports are rare and free of noise, so one of them raises an alarm, and one clears it."""
    return [
        (sensor, sensor + 1, Condition.PRESENT if parts >= LOW_PARTS else Condition.ABSENT)
        for sensor, parts in decision.charges
    ]


def _excusing(absences: _Evidence, excused: Sequence[Range]) -> _Evidence:
    """The absence of a sensor that is out of service says nothing about it."""
    if not excused:
        return absences
    cut = overlay(absences, [(start, stop, Condition.UNKNOWN) for start, stop in excused])
    return [(start, stop, excuse or said) for start, stop, said, excuse in cut if said]


def _said(present: Sequence[Range], unknown: Sequence[Range]) -> _Evidence:
    evidence = [(start, stop, Condition.PRESENT) for start, stop in present]
    evidence += [(start, stop, Condition.UNKNOWN) for start, stop in unknown]
    return sorted(evidence, key=lambda stretch: stretch[0])
