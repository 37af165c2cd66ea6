"""What verdicts raise and clear. Rounds and late verdicts go the same way.

Each verdict says one of three things about a sensor and a condition: present, absent or unknown.
`chronology.py` puts it in its place, and `tracks.py` or `marks.py` says when the sensor is due.
"Unknown" changes no count, which is why missing data never clears an alarm, and why a lossy link cannot keep
one from being raised.

The alarms of `outliers.py` and `limits.py` latch: see `latch.py`. Those of `absences.py` clear by themselves.

Tracks are kept for stretches of sensor numbers, and a healthy sensor has none. A verdict therefore costs time
in proportion to its lists of ranges, however many sensors they hold.
"""

from collections.abc import Iterable
from typing import Final, Literal, NamedTuple

from msgspec import Struct, field, structs

from oddspan.alarms import absences
from oddspan.alarms.absences import COUNTED, REPORTED, Timer, Timers, absence_severity, sensors_by_alarm
from oddspan.alarms.chronology import Chronology, Placement
from oddspan.alarms.events import GROUP, AlarmId, Rise, StoredAlarm
from oddspan.alarms.latch import UNHEEDED, Condition, Latch, LatchNews, LogPlace, OperatorState
from oddspan.alarms.limits import Incident, LimitAlarms
from oddspan.alarms.marks import LONG
from oddspan.alarms.outliers import NOT_BACK, OutlierAlarms
from oddspan.alarms.runs import RunKind, Runs
from oddspan.alarms.stretches import (
    common,
    joined,
    marked,
    overlay,
    put_in,
    sensors_of,
    take_out,
    union,
    without,
)
from oddspan.alarms.tracks import Tracks
from oddspan.alarms.works import WorksSchedule
from oddspan.api.models import AlarmKind
from oddspan.log.decision import Decision, Ranges, count_of, members
from oddspan.site.load import Site

LATCHED: Final[dict[AlarmKind, str]] = {
    "outlier": "no longer listed as an outlier",
    "limit": "no longer beyond a limit",
    "drift": "a drift holds until it is reset",
}
"""The kinds that only a reset ends, and what is said of each once its condition has gone."""


class RevisionEnding(NamedTuple):
    """The part that a revision has in the end of a shared alarm."""

    revision: int
    reason: str


class Step(NamedTuple):
    raised: list[Rise]
    cleared: dict[AlarmId, RevisionEnding | None]
    remarked: list[tuple[Literal["confirmed", "hidden"], AlarmId]]


class Tracker(Struct, omit_defaults=True):
    """Everything that must be remembered between verdicts."""

    rounds: int = 0
    """The round after the last one that it has taken."""
    timers: dict[AlarmKind, Timers] = field(default_factory=dict)
    """Of the sensors that are in a shared alarm."""
    runs: Runs = field(default_factory=Runs)
    outliers: OutlierAlarms = field(default_factory=OutlierAlarms, name="apart")
    """The checkpoints of 0.4 have other rules' memory under this field's own name."""
    limits: LimitAlarms = field(default_factory=LimitAlarms)
    latches: dict[str, Latch] = field(default_factory=dict)
    """By id, for each active alarm of a latched kind."""
    revision: int = 0
    endings: dict[str, RevisionEnding] = field(default_factory=dict)
    """By id, for the active alarms whose end would be a revision's doing."""
    schedule: WorksSchedule = field(default_factory=WorksSchedule)
    empty_rounds: int = 0
    """Those in which sensors were heard, since the last one in which any had a reading."""
    chronology: Chronology = field(default_factory=Chronology)
    tracks: dict[AlarmKind, Tracks] = field(default_factory=dict)
    """Of the absences."""
    excused_sensors: Ranges = field(default_factory=list)
    """Those that were out of service in the last round."""

    @property
    def round(self) -> int:
        """The last. A late verdict's events have it."""
        return max(self.rounds - 1, 0)

    @property
    def _newest(self) -> int:
        """The instant of the last round."""
        return self.rounds - 1 if self.chronology.newest is None else self.chronology.newest

    def take(
        self,
        decision: Decision,
        site: Site,
        heed: OperatorState = UNHEEDED,
        note: int | None = None,
        latest: Site | None = None,
    ) -> Step:
        """`site` is under the decision's revision. Skipped rounds are unknown.

        A late verdict has a `note`, and the `latest` site. So has a fed round, which bears the number of the
        mesh's last.
        """
        step, late = Step([], {}, []), note is not None and not decision.in_turn
        site, latest = site.side(decision.fed), (latest or site).side(decision.fed)
        if self.chronology.newest is None:
            self._begin(self.rounds - 1 if late else decision.round - 1)
        if late:
            excused = self.schedule.out_of_service_at(decision.time_ms)
        else:
            assert decision.round >= self.rounds or decision.fed
            self.rounds = decision.round + 1
            # Rounds may skip a revision, but what it changed is still put down to it.
            for revised in site.revisions_after(self.revision):
                self._revise(revised, step)
            excused = self.excused_sensors = self.schedule.take(decision, site)
            self.runs.take(decision, site, only_absences=True)
        instant, latest = self.chronology.place(decision, site, late), latest if late else site
        verdict = self.outliers.read(
            decision, site, latest, instant, self.round, self.chronology if late else None
        )
        at = self.chronology.take(verdict.decision, site, instant, late)
        for news in (
            self.outliers.take(verdict, site, at, self.round, heed, self.revision),
            self.limits.take(decision, site, latest, at, self.round, heed, self.revision),
        ):
            self._follow_latches(news, decision, site, at, LogPlace(self.round, note), step)
        self._follow_shared(decision, site, at, heed, excused, step)
        if note is not None:
            step.raised[:] = [r._replace(late=late, time_ms=r.time_ms or at.time_ms) for r in step.raised]
        return step

    def may_lack_round(self, late: Decision, site: Site) -> bool:
        """On that one's instant. The checkpoints of 0.4.0 tell of no round."""
        if self.chronology.newest is None:
            self._begin(self.rounds - 1)
        return self.chronology.may_lack_round(late, site)

    def now(self, alarm: StoredAlarm) -> StoredAlarm:
        """The alarm with what changes without an event: its values, and whether it can be reset."""
        if (latch := self.latches.get(alarm.id)) is None:
            return alarm
        since = "" if latch.gone_with is None else f" since revision {latch.gone_with}"
        case = self.outliers.cases.get(alarm.origin.alarm.sensor)
        astray = f", but {NOT_BACK}" if case and case.is_astray else ""
        cause = latch.release or LATCHED[alarm.origin.alarm.kind] + since + astray
        reason = f"{cause}; check it, and reset the alarm if it is sound" if latch.resettable else None
        alarm = structs.replace(alarm, resettable=latch.resettable, announced=latch.announced, reason=reason)
        if case:
            before = case.before if case.has_moved else None
            values = structs.replace(alarm, latest=case.latest, before=before, hiders=())
            if case.is_astray and not reason:
                values = structs.replace(values, reason=f"it {NOT_BACK}")
            return structs.replace(values, uncertain=not case.certain, disproved=case.disproved)
        if (incident := self.limits.incidents.get(alarm.id)) and (named := alarm.last_rise.excursion):
            shown, sample = incident.shown, incident.at_raising
            furthest = (shown, sample) if shown is not None and sample and shown != named.shown else None
            return structs.replace(alarm, latest=incident.latest, furthest=furthest)
        return alarm

    def follows(self, name: str) -> bool:
        """Whether that is the id of one of its active alarms."""
        return name in self.latches or name in map(str, self._shared())

    def resettable(self) -> list[str]:
        return [name for name, latch in self.latches.items() if latch.resettable]

    def reset(self, alarm: AlarmId) -> None:
        del self.latches[str(alarm)]
        if alarm.kind == "limit":
            self.limits.drop(alarm)
        elif alarm.kind == "outlier":
            self.outliers.drop(alarm, self._newest, self.chronology)

    def rearm(self, alarm: AlarmId) -> None:
        """The next listings of its sensors are new spells."""
        if alarm.kind != "drift":
            (self.limits if alarm.kind == "limit" else self.outliers).rearm(alarm)

    def doubt_absences(self, missed_rounds: int, site: Site) -> None:
        """The sensors that could have left their shared alarms in so many rounds leave them."""
        for kind, timers in self.timers.items() if missed_rounds else ():
            needed = site.alarms.off_rounds if kind in COUNTED else 1
            take_out(timers, back := sensors_of(t for t in timers if t[2].rounds + missed_rounds >= needed))
            if kind in self.tracks:
                self.tracks[kind].untell(back)

    def break_counts(self, spared: int) -> None:
        """Verdicts were passed over, and may have been sound. Only so many last instants go on counting."""
        limits, stop = self.limits, self._newest + 1 - spared
        for tracks in (*self.tracks.values(), *limits.tracks.values(), limits.swings):
            tracks.break_counts(stop)
        for courses in (self.outliers.courses, limits.growth.courses):
            courses.break_counts(stop)

    def adopt(self, alarm: StoredAlarm, site: Site) -> None:
        """Follows an active alarm that it has not raised itself. Sensors that have another keep that."""
        name, newest = alarm.origin.alarm, self.chronology.newest
        sensors = self.unalarmed(alarm.origin, site)
        self._follow(alarm, site, sensors)
        if newest is not None and name.kind == "limit":
            self.limits.hold(self.limits.incidents[alarm.id], newest)
        elif newest is not None and name.kind in COUNTED:
            self._tracks_of(name.kind).begin(sensors, newest + 1, quiet=0)

    def take_over(
        self, alarms: list[tuple[StoredAlarm, bool]], due: set[int], site: Site, notes: int
    ) -> None:
        """These are the active alarms, whatever it has found. Each says if it found their last rise too.

        It keeps its counts. What it has told in vain counts from nothing, but for an absence that lasts,
        and for the `due` outliers, which it is about to adopt.
        """
        cases, incidents, latches, timers = (
            self.outliers.cases,
            self.limits.incidents,
            self.latches,
            self._shared(),
        )
        names = {None, *(alarm.origin.alarm for alarm, _ in alarms)}
        kept = {kind: [each for each in own if each[2].alarm in names] for kind, own in self.timers.items()}
        self.outliers.cases, self.limits.incidents, self.latches, self.timers = {}, {}, {}, kept
        for alarm, is_own in alarms:
            name, latch = alarm.origin.alarm, latches.get(alarm.id)
            if name.kind not in LATCHED and name not in timers:
                self.adopt(alarm, site)
            else:
                self._follow(alarm, site, [], incidents.get(alarm.id), latch)
            if latch:
                self.latches[alarm.id] = structs.replace(latch, announced=alarm.announced)
            if alarm.escalation and name.kind in LATCHED and not is_own:
                round, rise = alarm.escalation
                self.latches[alarm.id].worsened = LogPlace(round, notes - 1 if rise.late else None)
        self.endings = {
            name: each for name, each in self.endings.items() if name in {*map(str, self._shared())}
        }
        everyone = [(0, site.sensors)]
        self.outliers.carry_on(cases, {alarm.origin.alarm for alarm, is_own in alarms if is_own}, due)
        self.limits.growth.drop(without(everyone, union(*self.limits.alarmed.values())))
        for limit, tracks in self.limits.tracks.items():
            tracks.untell(without(everyone, self.limits.alarmed.get(limit, [])))
        self.limits.swings.untell(without(everyone, union(*self.limits.alarmed.values())))
        for kind, tracks in self.tracks.items():
            unalarmed = without(everyone, sensors_of(self.timers.get(kind, [])))
            tracks.retract(common(unalarmed, sensors_of(each for each in tracks.lasting() if not each[2])))
            tracks.untell(unalarmed)

    def recall(self, alarms: Iterable[StoredAlarm], last: list[tuple[Decision, Site]], site: Site) -> None:
        """An earlier release's checkpoint has no marks. Each outlier's last page leaves one.

        The `last` rounds before it then restore the counts. That release has judged them, so none pages.
        """
        first, outliers, chronology = self._newest - len(last), OutlierAlarms(), Chronology()
        active = [each for each in alarms if each.origin.reading and each.id in self.latches]
        for alarm in active:
            outliers.adopt(alarm, site, first, LONG if self.latches[alarm.id].resettable else 0)
        for instant, (decision, then) in enumerate(last, first + 1):
            verdict = outliers.read(decision, then, site, instant, decision.round, None)
            at = chronology.take(verdict.decision, then, instant, False)
            outliers.take(verdict, then, at, decision.round, UNHEEDED, site.revision)
        self.outliers, found, outliers.cases = outliers, outliers.cases, {}
        for alarm in active:
            self._adopt_outlier(alarm, site, self.latches[alarm.id])
        outliers.carry_on(found, (), ())
        outliers.courses.since = self._newest
        for incident in self.limits.incidents.values():
            if incident.shown is not None and incident.latest:
                self.limits.growth.bound([(incident.shown, incident.shown + 1)], incident.latest)

    def unalarmed(self, rise: Rise, site: Site) -> Ranges:
        """Those of its sensors that have no active alarm of its kind. A shared one loses the retired."""
        if rise.alarm.kind == "outlier":
            return [] if rise.alarm.sensor in self.outliers.cases else rise.sensors
        if rise.alarm.kind == "limit":
            return self.limits.unalarmed(rise)
        alarmed = sensors_of(each for each in self.timers.get(rise.alarm.kind, []) if each[2].alarm)
        return without(common(rise.sensors, site.roster), alarmed)

    def active(self) -> dict[AlarmId, Ranges]:
        """Each active alarm, and the sensors that keep it so."""
        own = {case.alarm: [(sensor, sensor + 1)] for sensor, case in self.outliers.cases.items()}
        beyond = {incident.alarm: incident.sensors for incident in self.limits.incidents.values()}
        return own | beyond | self._shared()

    def wanting(self) -> dict[AlarmId, Ranges]:
        """The shared ones, without the sensors that are back. None is back in the round of its alarm."""
        found: dict[AlarmId, Ranges] = {}
        for kind, timers in self.timers.items():
            is_listed = kind in ("unreached", "no_reading")
            off = common(sensors_of(self.runs.listed(kind)), self.excused_sensors) if is_listed else []  # type: ignore[arg-type]
            cut = overlay(timers, marked(off, True))
            found |= sensors_by_alarm(
                (a, b, timer)
                for a, b, timer, is_off in cut
                if timer and timer.alarm and (is_off or not timer.rounds or timer.alarm.raised == self.round)
            )
        return found

    def unexcused(self, decision: Decision) -> list[AlarmId]:
        """The shared ones with a sensor that this, the last round, shows to be in that state unexcused."""
        listed = {"unreached": decision.unreached, "no_reading": decision.no_reading}
        shown = {kind: without(sensors, self.excused_sensors) for kind, sensors in listed.items()}
        shown |= {kind: absences.reports(kind, decision)[0] for kind in REPORTED}
        wanting = self.wanting() if decision.status != "refused" else {}
        return [alarm for alarm, sensors in wanting.items() if common(sensors, shown[alarm.kind])]

    def listed(self, kind: RunKind) -> list[tuple[int, int, int]]:
        return self.runs.listed(kind)

    def excused(self, site: Site) -> int:
        """How many of the last round's unreached sensors were out of service."""
        out = marked(common(self.schedule.out_of_service(self.rounds - 1, site), site.side().measuring), True)
        cut = overlay(self.listed("unreached"), out)
        return sum(stop - start for start, stop, since, excuse in cut if excuse and since is not None)

    def _shared(self) -> dict[AlarmId, Ranges]:
        return sensors_by_alarm(stretch for timers in self.timers.values() for stretch in timers)

    def _tracks_of(self, kind: AlarmKind) -> Tracks:
        return self.tracks.setdefault(kind, Tracks())

    def _follow(
        self,
        alarm: StoredAlarm,
        site: Site,
        sensors: Ranges,
        own: Incident | None = None,
        latch: Latch | None = None,
    ) -> None:
        name = alarm.origin.alarm
        if name.kind not in LATCHED:
            put_in(self.timers.setdefault(name.kind, []), marked(sensors, Timer(name, 0)))
            return
        listed = min(name.raised, self.rounds - 1)  # A paged id may name a round that is still to come.
        self.latches[alarm.id] = Latch(listed, alarm.resettable, alarm.announced or alarm.resettable)
        if name.kind == "limit":
            self.limits.adopt(alarm, own)
        elif name.kind == "drift":
            self.latches[alarm.id] = Latch(listed, settled=True, announced=True)
        else:
            self._adopt_outlier(alarm, site, latch or self.latches[alarm.id])

    def _adopt_outlier(self, alarm: StoredAlarm, site: Site, latch: Latch) -> None:
        self.outliers.adopt(alarm, site, self._newest, LONG if latch.resettable else latch.absent_rounds)

    def _begin(self, newest: int) -> None:
        """Its alarms and counts may come from saved events, or an earlier release. They become tracks."""
        dated = self.schedule.dated
        self.chronology = Chronology(newest, dated[1] if dated and dated[0] == newest else None)
        for incident in self.limits.incidents.values():
            self.limits.hold(incident, newest)
        for kind in COUNTED:
            for start, stop, (alarm, rounds) in self.timers.get(kind, []):
                self._tracks_of(kind).begin([(start, stop)], newest + 1, rounds, rounds if alarm else None)
            self.timers[kind] = [each for each in self.timers.get(kind, []) if each[2].alarm]

    def _follow_latches(
        self, news: LatchNews, decision: Decision, site: Site, at: Placement, place: LogPlace, step: Step
    ) -> None:
        step.raised.extend(news.rises)
        step.remarked.extend(("confirmed", alarm) for alarm in news.confirmed)
        for rise in news.rises:
            old = self.latches.get(str(rise.alarm))
            if old and rise.reading and news.findings[rise.alarm].condition is Condition.ABSENT:
                old.announced = False  # It rises for having left the lists, so it can be reset as soon.
            else:
                relapsed = old.relapsed if old else None
                self.latches[str(rise.alarm)] = Latch(place.round, present_note=place.note, relapsed=relapsed)
        for alarm in (*news.unseen, *(rise.alarm for rise in news.rises if rise.escalated)):
            self.latches[str(alarm)].worsened = place
        for alarm in news.relapsed:
            self.latches[str(alarm)].relapsed = place
        for alarm in news.disproved:
            self.latches[str(alarm)].announced = False
        for alarm, finding in news.findings.items() if decision.status != "refused" else ():
            latch = self.latches[str(alarm)]
            was_resettable = latch.resettable
            if latch.take(finding, place, at, site):
                step.remarked.append(("hidden", alarm))
            # Its sensors' spells need not be over, if one is missing or cannot be listed.
            if latch.resettable and not was_resettable and (latch.release or alarm.kind == "limit"):
                self.rearm(alarm)

    def _follow_shared(
        self, decision: Decision, site: Site, at: Placement, heed: OperatorState, excused: Ranges, step: Step
    ) -> None:
        is_empty = bool(decision.no_reading) and not decision.covered
        self.empty_rounds = 0 if decision.covered else self.empty_rounds + is_empty
        weight = absences.empty_weight(self.empty_rounds, site) if is_empty else 1
        for kind in (*COUNTED, *REPORTED):
            before, off = self.timers.setdefault(kind, []), site.alarms.off_rounds
            if kind in COUNTED:
                due, lasting = absences.count(
                    kind, self._tracks_of(kind), before, decision, site, at, excused, weight
                )
            else:
                due, lasting = absences.follow_reports(kind, before, decision, at)
            if not (due or before):
                continue
            new = AlarmId(kind, GROUP, self.round).unused(heed.is_taken)
            timers = absences.advanced(before, due, lasting, new, off)
            if sensors := sensors_by_alarm(timers).get(new):
                severity = absence_severity(count_of(sensors))
                step.raised.append(Rise(new, sensors, None, severity, False, site.revision))
            self.timers[kind] = timers
            if not at.late:
                self.timers[kind] = [each for each in timers if each[2].rounds < off or each[2].alarm == new]
                if site.revision == self.revision:
                    self._keep_roster(kind, site)  # A late verdict may have been under an earlier revision.
                active = sensors_by_alarm(self.timers[kind])
                self._clear([alarm for alarm in sensors_by_alarm(before) if alarm not in active], step)
        self._confirm_low_batteries(decision)

    def _keep_roster(self, kind: AlarmKind, site: Site) -> None:
        kept = site.measuring if kind in ("no_reading", "stuck") else site.roster
        cut = overlay(self.timers.get(kind, []), marked(kept, True))
        self.timers[kind] = joined((start, stop, timer) for start, stop, timer, is_kept in cut if is_kept)
        if kind in self.tracks:
            self.tracks[kind].drop(without([(0, site.sensors)], kept))

    def _revise(self, site: Site, step: Step) -> None:
        """Retired sensors leave the alarms that they share, and one that has none left clears."""
        assert site.previous
        before, number = self._shared(), site.revision
        self.revision = number
        self.schedule.revise(site.with_both_sides)
        self.outliers.revise(site.previous, site)
        self.limits.revise(site)
        for kind in (*COUNTED, *REPORTED):
            self._keep_roster(kind, site)
        after = self._shared()
        for alarm, sensors in before.items():
            if alarm not in after:
                reason = f"retired by revision {number}"
            elif after[alarm] != sensors:
                reason = f"revision {number} retired some of its sensors, and the rest have recovered"
            elif alarm.kind == "low_battery" and _has_larger_batteries(site.previous, site, sensors):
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
        low, _ = absences.reports("low_battery", decision)
        for alarm, sensors in sensors_by_alarm(self.timers.get("low_battery", [])).items():
            ending = self.endings.get(str(alarm))
            if ending and ending.reason == _larger_batteries(ending.revision) and common(sensors, low):
                del self.endings[str(alarm)]


def _has_larger_batteries(old: Site, new: Site, sensors: Ranges) -> bool:
    return all(new.capacity_mah(each) > old.capacity_mah(each) for each in members(sensors))


def _larger_batteries(revision: int) -> str:
    return f"no longer low since revision {revision} raised the batteries' capacity"
