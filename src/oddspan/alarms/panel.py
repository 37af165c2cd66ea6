"""The alarms that are not closed. Rounds and actions go in, and events come out.

Every change of an alarm is made by `apply`, from an event. So a panel that is given only the saved events
holds the same alarms and shelves as the one that made them.
"""

from collections import ChainMap
from collections.abc import Callable, Iterable, Mapping
from typing import Final

from msgspec import Struct, field
from msgspec.structs import replace

from oddspan.alarms.absences import COUNTED, absence_severity
from oddspan.alarms.drifts import DAY_MS, SHOWN_DRIFTS, DriftCheck, StoredDrift, doubled
from oddspan.alarms.events import (
    BY_FED_TIME,
    GROUP,
    AlarmId,
    Rise,
    Shelf,
    StoredAction,
    StoredAlarm,
    StoredEvent,
)
from oddspan.alarms.latch import Latch, LogPlace, OperatorState, Seen
from oddspan.alarms.notes import Act
from oddspan.alarms.rules import LATCHED, Step, Tracker
from oddspan.alarms.samples import under
from oddspan.alarms.stretches import common, is_among, union, without
from oddspan.alarms.works import WorksSchedule
from oddspan.api.models import ChangeKind
from oddspan.log.decision import ChannelVerdict, Decision, Ranges, count_of, ranges
from oddspan.site.model import Site

ENDED_ALARMS: Final = 1024
_ENDED_ROUNDS: Final = 20_160
"""A week of usual rounds. An older page raises its alarm."""
_ABSENCES: Final = {
    "unreached": "unreached",
    "no_reading": "with no reading",
    "low_battery": "with a low battery",
    "stuck": "stuck",
}
_NO_FEED: Final = -1
"""No feed's clock has this id."""
Find = Callable[[str], StoredAlarm | None]
"""Looks up an id that the panel lacks: that of a closed or long returned alarm, or another name of any."""


class Panel(Struct, omit_defaults=True):
    tracker: Tracker = field(default_factory=Tracker)
    alarms: dict[str, StoredAlarm] = field(default_factory=dict)
    """By id, each as of its last event. `now` gives the rest."""
    tagged: dict[str, list[str]] = field(default_factory=dict)
    """Their ids by tag."""
    shelves: dict[str, Shelf] = field(default_factory=dict)
    """By tag."""
    quiet: list[StoredAlarm] = field(default_factory=list)
    """Those that judging has changed without an event of their own. Whoever files them empties this."""
    paged: dict[str, int] = field(default_factory=dict)
    """The ids that pages have brought before the rounds that they name, and those rounds."""
    muted: set[str] = field(default_factory=set)
    """The alarms that last rose under a shelf, and so have paged nobody."""
    ended: list[tuple[AlarmId, Ranges, int]] = field(default_factory=list)
    """The last alarms that have cleared, with their sensors and that round. An old page may be of one."""
    unraised: list[Rise] = field(default_factory=list)
    """Latched alarms that it had found, and that the saved events lack. They rise with the next record."""
    once_seen: set[str] = field(default_factory=set)
    """The active alarms that have had a shelf or a restore since they last rose. They count as seen."""
    outlived: set[tuple[str, int]] = field(default_factory=set)
    """The tags and acts of shelves that an earlier release let outlast a reset. The next round ends them."""
    unpaged: dict[str, Rise] = field(default_factory=dict)
    """By id, further rises that it had found, and that the saved events lack. They go as `unraised` do."""
    restored: tuple[int, int] | None = None
    """From how many rounds and notes the log went on after its last loss."""
    uncleared: list[AlarmId] = field(default_factory=list)
    """Absences that it had cleared, and that the saved events have not. They clear with the next round."""
    fed: Tracker | None = None
    """Of the fed channels beside a mesh. It goes by their rounds, so neither side waits for the other."""
    ended_ms: dict[str, int] = field(default_factory=dict)
    """By id, when the fed alarms among the `ended` did. The mesh's rounds do not tell."""
    risen: set[str] = field(default_factory=set)
    """The active alarms that have risen since it was `restored`."""

    @property
    def trackers(self) -> list[Tracker]:
        return [self.tracker, self.fed] if self.fed else [self.tracker]

    @property
    def latches(self) -> Mapping[str, Latch]:
        return ChainMap(self.tracker.latches, self.fed.latches) if self.fed else self.tracker.latches

    @property
    def revision(self) -> int:
        """The latest under which either side has had a round."""
        return max(each.revision for each in self.trackers)

    @property
    def booked(self) -> set[int]:
        """The ids of the works that are not over on every side."""
        return {works_id for each in self.trackers for works_id in each.schedule.bookings}

    def schedule_of(self, fed: bool) -> WorksSchedule:
        return (self._fed_tracker() if fed else self.tracker).schedule

    def tracker_of(self, name: str) -> Tracker:
        """Of an active alarm."""
        return self.fed if self.fed and self.fed.follows(name) else self.tracker

    def wanting(self) -> dict[AlarmId, Ranges]:
        return {name: sensors for each in self.trackers for name, sensors in each.wanting().items()}

    def resettable(self) -> list[str]:
        return [name for each in self.trackers for name in each.resettable()]

    def apply(self, event: StoredEvent) -> list[StoredAlarm]:
        """Returns the alarms that the event changes, its own first."""
        alarm = event.alarm
        if alarm.shelf is None and event.change == "unshelved":
            self.shelves.pop(alarm.tag, None)
        elif alarm.shelf:
            self.shelves[alarm.tag] = alarm.shelf
        if event.change == "raised" and alarm.shelf:
            self.muted.add(alarm.id)
        elif event.change in ("raised", "acknowledged", "cleared"):
            self.muted.discard(alarm.id)
        if event.change == "unshelved" and alarm.cleared is None:
            self.once_seen.add(alarm.id)
        elif event.change in ("raised", "cleared"):
            self.once_seen.discard(alarm.id)
        if event.change == "raised" and self.restored:
            self.risen.add(alarm.id)
        if event.change == "cleared":
            self.risen.discard(alarm.id)
            self.note_end(alarm, event.round)
        changed = [alarm]
        if event.change == "raised" and not alarm.escalation:
            # A shelf is always listed, by its latest alarm. One before stays only if it awaits an operator.
            done = (each for each in self._with_tag(alarm.tag) if each.acknowledged is not None)
            changed += [replace(each, shelf=None) for each in done]
        for each in changed:
            self.restate(each)
        return changed

    def note_end(self, alarm: StoredAlarm, round: int) -> None:
        self.ended.append((alarm.origin.alarm, alarm.last_rise.sensors, round))
        if alarm.cleared_ms:
            self.ended_ms[alarm.id] = alarm.cleared_ms
        while len(self.ended) > ENDED_ALARMS or self.ended[0][2] < round - _ENDED_ROUNDS:
            self.ended_ms.pop(str(self.ended.pop(0)[0]), None)

    def restate(self, alarm: StoredAlarm) -> None:
        self._keep(alarm, alarm.state != "closed")

    def _keep(self, alarm: StoredAlarm, is_kept: bool) -> None:
        name, tag = alarm.id, alarm.tag
        names = [each for each in self.tagged.pop(tag, ()) if each != name]
        if is_kept:
            self.alarms[name] = alarm
            names.append(name)
        else:
            self.alarms.pop(name, None)
        if names:
            self.tagged[tag] = names

    def _forget_returned(self) -> None:
        """Only an act can change one that returned long ago, and it finds that as it finds a closed one."""
        stop = self._round - _ENDED_ROUNDS
        for alarm in [
            each for each in self.alarms.values() if each.cleared is not None and each.cleared < stop
        ]:
            if alarm.state == "returned":
                self._keep(alarm, False)

    def resume(
        self, rounds: int, site: Site, notes: int = 0, own: dict[str, StoredAlarm] | None = None
    ) -> None:
        """Makes it ready to judge from that place on, by its alarms. Its tracker had found the `own` ones."""

        def is_own(alarm: StoredAlarm) -> bool:
            found = (own or {}).get(alarm.id)
            return found is not None and found.escalation == alarm.escalation

        def as_due(alarm: StoredAlarm) -> StoredAlarm:
            found = (own or {}).get(alarm.id)
            return found if found and found.last_rise == self.unpaged.get(alarm.id) else alarm

        self.tracker.rounds = rounds
        self.tracker.revision = self.tracker.revision if self.fed else site.revision
        # A sensor that was back may have left one shared alarm, and have raised a later one.
        alarms = sorted(map(as_due, self.alarms.values()), key=lambda each: -each.origin.alarm.raised)
        active = [each for each in alarms if each.cleared is None and each.origin.alarm not in self.uncleared]
        sides = {each.id: self._side_of(each.origin, site)[0] for each in active}
        due = {rise.alarm.sensor for rise in self.unraised if without(rise.sensors, self._over_since(rise))}
        for tracker in self.trackers:
            its = [(each, is_own(each)) for each in active if sides[each.id] is tracker]
            tracker.take_over(its, due, site.side(tracker is self.fed), notes)
        self.paged |= {each.id: each.origin.alarm.raised for each in alarms}

    def now(self, alarm: StoredAlarm) -> StoredAlarm:
        """The alarm with all that changes without an event."""
        shelf = self.shelves.get(alarm.tag)
        if alarm.shelf and shelf and shelf.act == alarm.shelf.act:
            alarm = replace(alarm, shelf=shelf)
        return (self.fed if self.fed and alarm.id in self.fed.latches else self.tracker).now(alarm)

    def take_round(self, decision: Decision, site: Site) -> list[StoredEvent]:
        """`site` is under the decision's revision."""
        self._share_fed_works(decision, site)
        step = self.tracker.take(decision, site, self._heed(self.paged.__contains__))
        step.cleared.update(dict.fromkeys(self.uncleared))
        self.uncleared = []
        self._forget_returned()
        self.paged = {name: round for name, round in self.paged.items() if round > decision.round}
        freed, events = self._unshelve(self._over_with_round(site))
        events += self._events_of(step) + self._unmute(freed, None)
        events += self._raise_restored_absences(self.tracker, decision)
        if self.fed and self.fed.revision < site.revision and not site.fed:
            events += self.take_late(_without_sensors(decision), site, self.alarms.get)
        return events

    def take_late(
        self, decision: Decision, site: Site, find: Find, note: int = 0, latest: Site | None = None
    ) -> list[StoredEvent]:
        """Its events come after the last round, so other alarms may have the ids that they would take.

        No earlier verdict is under a later revision than `latest`, though the rounds may not have reached it.
        """
        tracker = self.tracker
        if decision.fed:
            tracker = self._fed_tracker()
            is_past = tracker.chronology.has_passed(decision) or decision.revision < tracker.revision
            decision = replace(decision.numbered(self._round), in_turn=decision.in_turn and not is_past)
            self._share_works(tracker.schedule, site)
        if decision.status == "refused" and not decision.in_turn:
            return []
        heed = self._heed(lambda name: name in self.paged or find(name))
        latest = latest if latest and latest.revision > site.revision else site
        step = tracker.take(decision, site, heed, note, latest)
        self.paged |= {str(rise.alarm): rise.alarm.raised for rise in step.raised}
        if not decision.fed:
            return self._events_of(step)
        # A late verdict's events bear the time of its own side's last round, as the mesh may be far behind.
        time_ms = max(decision.time_ms or 0, tracker.chronology.newest_ms or 0)
        freed, events = self._unshelve(self.run_out(time_ms, fed=True) if decision.in_turn else ())
        events += self._events_of(step, time_ms) + self._unmute(freed, note)
        events += self._raise_restored_absences(tracker, decision) if decision.in_turn else []
        return [replace(each, time_ms=time_ms) for each in events]

    def take_drifts(self, check: DriftCheck, site: Site, find: Find, note: int) -> list[StoredEvent]:
        """The sensors of one day and side share an alarm, which is dated by that day's end."""
        events, news = [], check.drifts
        for alarm in self._drift_alarms():
            own = [each for each in news if is_among(each.sensor, alarm.origin.sensors)]
            news = [each for each in news if not is_among(each.sensor, alarm.origin.sensors)]
            events += self._raise_doubled(alarm, own, note)
        groups: dict[tuple[int, bool], list[StoredDrift]] = {}
        for drift in news:
            is_beside = _is_beside(ranges([drift.sensor]), drift.revision, site)
            groups.setdefault((drift.day, is_beside), []).append(drift)
        for (day, _), drifts in sorted(groups.items()):
            name, time_ms = AlarmId("drift", GROUP, self._round).unused(find), (day + 1) * DAY_MS
            sensors, severity = ranges(each.sensor for each in drifts), absence_severity(len(drifts))
            rise = Rise(name, sensors, None, severity, revision=drifts[0].revision, time_ms=time_ms)
            alarm = StoredAlarm(rise, severity, drifts=(*drifts[:SHOWN_DRIFTS],))
            self._side_of(rise, site)[0].adopt(alarm, site)
            events.append(replace(self._record("raised", alarm), time_ms=time_ms))
        return events

    def _drift_alarms(self) -> list[StoredAlarm]:
        """The active ones."""
        active = map(self.alarms.__getitem__, sorted(self.latches))
        return [each for each in active if each.origin.alarm.kind == "drift"]

    def _raise_doubled(self, alarm: StoredAlarm, drifts: list[StoredDrift], note: int) -> list[StoredEvent]:
        bars, other_bar = doubled(alarm.drifts)
        grown = [each for each in drifts if each.distance >= bars.get(each.sensor, other_bar * each.allowed)]
        if not grown:
            return []
        latest = {each.sensor: each for each in (*alarm.drifts, *grown)}
        shown = sorted(latest.values(), key=lambda each: -each.excess)[:SHOWN_DRIFTS]
        self.restate(replace(alarm, drifts=(*shown,)))
        time_ms = (min(each.day for each in grown) + 1) * DAY_MS
        rise = alarm.last_rise._replace(severity=alarm.severity + 1, time_ms=time_ms)
        return [replace(self._raise_again(rise, note), time_ms=time_ms)]

    def adopt(self, rise: Rise, site: Site) -> list[StoredEvent]:
        """Raises an alarm that the saved rounds did not, for those of its sensors that have none."""
        self.paged[str(rise.alarm)] = rise.alarm.raised
        if not (sensors := self.uncovered(rise, site)):
            return []
        rise, (tracker, site) = rise._replace(sensors=sensors, escalated=False), self._side_of(rise, site)
        tracker.adopt(
            StoredAlarm(rise, rise.severity, uncertain=bool(rise.reading and not rise.reading.certain)), site
        )
        return [self._raise(rise)]

    def raise_unraised(self, site: Site, note: int | None) -> list[StoredEvent]:
        rises, further, self.unraised, self.unpaged = self.unraised, self.unpaged, [], {}
        events = [event for rise in rises for event in self.adopt(rise, site)]
        for name in sorted(further.keys() & self.latches.keys()):
            self.latches[name].announced = False
            events.append(self._raise_again(further[name], note))
        return events

    def uncovered(self, rise: Rise, site: Site) -> Ranges:
        """Those of its sensors that have had no alarm of its kind since it rose, and that no works excuse."""
        tracker, site = self._side_of(rise, site)
        excused = tracker.excused_sensors if rise.alarm.kind in COUNTED else []
        return without(tracker.unalarmed(rise, site), union(self._over_since(rise), excused))

    def covering(self, rise: Rise) -> AlarmId | None:
        """An alarm of the same kind that has any of its sensors, and is active or has ended since it rose."""
        active = (each for tracker in self.trackers for each in tracker.active().items())
        alike = (each for each in active if each[0].kind == rise.alarm.kind)
        return next(
            (name for name, own in (*alike, *self._ended_since(rise)) if common(own, rise.sensors)), None
        )

    def active_like(self, alarm: StoredAlarm) -> list[StoredAlarm]:
        """The active alarm with its id, or else those of its kind that have any of its sensors."""
        if (same := self.alarms.get(alarm.id)) and same.cleared is None:
            return [same]
        rise = alarm.last_rise
        others = self._with_tag(alarm.tag) if rise.reading else self.alarms.values()
        alike = (each for each in others if each.origin.alarm.kind == rise.alarm.kind)
        return [
            each for each in alike if each.cleared is None and common(each.last_rise.sensors, rise.sensors)
        ]

    def refusal(self, act: Act, site: Site, find: Find) -> str | None:
        """Why the act can have no effect. `site` is the latest, and names the sensors."""
        objections = [(alarm, self._objection(act, alarm)) for alarm in self._named(act, find)]
        refused = [(alarm, why) for alarm, why in objections if why]
        if not refused or (act.partial and len(refused) < len(objections)):
            return None
        alarm, why = refused[0]
        if alarm.origin.reading:
            return f"the alarm of {site.names[alarm.origin.alarm.sensor]} {why}"
        return f"the alarm “{self._title(alarm, site)}” {why}"

    def take_act(
        self, act: Act, note: int, deed: StoredAction, find: Find, fed_shelf: Shelf | None = None
    ) -> list[StoredEvent]:
        """For an act that has no `refusal`. The fed side's alarms get the `fed_shelf`, not the deed's."""
        named = [alarm for alarm in self._named(act, find) if not self._objection(act, alarm)]
        if act.change in ("shelved", "unshelved"):
            named = [alarm for alarm in named if deed.shelf or alarm.tag in self.shelves]
            moved = {each.id: each for alarm in named for each in self._sharing_a_shelf(alarm, deed.shelf)}
            others = [moved[name] for name in sorted(moved.keys() - {alarm.id for alarm in named})]
            fed = {each.tag for each in named + others if fed_shelf and self.is_fed(each)}
            events = [
                self._record(
                    act.change, replace(each, shelf=fed_shelf if each.tag in fed else deed.shelf), note
                )
                for each in named + others
            ]
            return events + self._unmute(named + others, note)
        events = []
        for alarm in named:
            if act.reset:  # What was shelved is over, and new damage must page.
                events += self._unshelve([alarm.tag])[1]
                alarm = replace(alarm, shelf=None)
            first = note if alarm.acknowledged is None else alarm.acknowledged
            events.append(self._record(act.change, replace(alarm, acknowledged=first), note))
            if act.reset:
                (tracker := self.tracker_of(alarm.id)).reset(alarm.origin.alarm)
                reason = f"reset by {act.operator or 'an operator'}"
                ended = replace(events[-1].alarm, cleared=self._round, resettable=False, reason=reason)
                time_ms = tracker.chronology.newest_ms if tracker is self.fed else None
                events.append(self._record("cleared", replace(ended, cleared_ms=time_ms), note))
        return events

    def is_fed(self, alarm: StoredAlarm) -> bool:
        """Whether the fed side follows it, or has ended it."""
        return alarm.cleared_ms is not None or self.tracker_of(alarm.id) is self.fed

    def names_only_fed(self, act: Act, find: Find) -> bool:
        return all(map(self.is_fed, named)) if (named := self._named(act, find)) else False

    def take_time(self, now_ms: int, note: int | None, fed: bool = False) -> list[StoredEvent]:
        """By the stations' clock."""
        freed, events = self._unshelve(self.run_out(now_ms, fed))
        return [replace(each, time_ms=now_ms) for each in events + self._unmute(freed, note)]

    def run_out(self, time_ms: int, fed: bool = False) -> set[str]:
        """The tags of that side's shelves that are over by then."""
        shelves = ((tag, own) for tag, own in self.shelves.items() if (own.until_round == BY_FED_TIME) == fed)
        return {tag for tag, own in shelves if own.until_ms and own.until_ms <= time_ms}

    def take_restore(self, rounds: int, notes: int, note: int) -> list[StoredEvent]:
        """The log went on from so many rounds and notes, and may have lost any action on its alarms.

        So older shelves end, and the next listings of an older alarm are a second failure. A drift holds
        until it is reset, so its alarm rises again at once.
        """
        self.restored, self.risen = (rounds, notes), set()
        freed, events = self._unshelve(tag for tag, shelf in self.shelves.items() if shelf.act < notes)
        for alarm in map(self.alarms.__getitem__, self.latches):
            if self._is_restored(alarm):
                self.once_seen.add(alarm.id)
                self.tracker_of(alarm.id).rearm(alarm.origin.alarm)
        events += self._unmute(freed, note)
        for alarm in filter(self._is_restored, self._drift_alarms()):
            time_ms = self.fed.chronology.newest_ms if self.fed and self.is_fed(alarm) else None
            events.append(replace(self._raise_again(alarm.last_rise, note), time_ms=time_ms))
        return events

    @property
    def _round(self) -> int:
        return self.tracker.round

    def _fed_tracker(self) -> Tracker:
        """Its events come after the mesh's last round."""
        self.fed = self.fed or Tracker()
        self.fed.rounds = self._round + 1
        return self.fed

    def _share_works(self, fed: WorksSchedule, site: Site) -> None:
        """The mesh's works can gain fed sensors by a revision, and 0.5.0 booked all works there."""
        for works_id, booking in self.tracker.schedule.bookings.items():
            if works_id not in fed.over and common(booking.sensors, site.with_both_sides.fed):
                fed.bookings.setdefault(works_id, booking)

    def _share_fed_works(self, round: Decision, site: Site) -> None:
        """The fed side's can gain mesh sensors. A mesh with other dates might never end them."""
        if not self.fed or round.time_ms is None:
            return
        mesh = self.tracker.schedule
        for works_id in sorted(self.fed.schedule.bookings.keys() - {*mesh.bookings, *mesh.over}):
            booking = self.fed.schedule.bookings[works_id]
            if booking.start_ms <= round.time_ms + mesh.lag_ms < booking.end_ms:
                booking = booking.placed(site.with_both_sides)
                if without(booking.sensors, site.with_both_sides.fed):
                    mesh.bookings[works_id] = booking

    def _side_of(self, rise: Rise, site: Site) -> tuple[Tracker, Site]:
        if _is_beside(rise.sensors, rise.revision, site):
            return self._fed_tracker(), site.side(True)
        return self.tracker, site.side()

    def _is_restored(self, alarm: StoredAlarm) -> bool:
        """It is from before the last loss, and has neither risen nor been set aside since."""
        rounds, notes = self.restored or (0, 0)
        rose = alarm.escalation[0] if alarm.escalation else alarm.origin.alarm.raised
        is_seen = alarm.shelf or (alarm.acknowledged is not None and alarm.acknowledged >= notes)
        # A fed alarm bears round 0 before the mesh has saved that.
        return (rose < rounds or (not rounds and self.is_fed(alarm))) and not (
            is_seen or alarm.id in self.risen
        )

    def _raise_restored_absences(self, tracker: Tracker, decision: Decision) -> list[StoredEvent]:
        """Their sensors may have come back and failed again in what was lost, under an alarm that is gone."""
        names = tracker.unexcused(decision) if self.restored else []
        restored = filter(self._is_restored, [self.alarms[str(name)] for name in names])
        return [self._raise(each.last_rise._replace(escalated=True)) for each in restored]

    def _ended_since(self, rise: Rise) -> list[tuple[AlarmId, Ranges]]:
        """Those of its kind that have ended after its round or, on the fed side, after its time."""
        name, rose_ms = rise.alarm, None if rise.late else rise.time_ms

        def is_later(other: AlarmId, round: int) -> bool:
            ended_ms = self.ended_ms.get(str(other))
            return ended_ms >= rose_ms if ended_ms and rose_ms else round > name.raised

        alike = (each for each in self.ended if each[0].kind == name.kind and each[0] != name)
        return [(other, sensors) for other, sensors, round in alike if is_later(other, round)]

    def _over_since(self, rise: Rise) -> Ranges:
        return union(*(sensors for _, sensors in self._ended_since(rise)))

    def _heed(self, is_taken: Callable[[str], object]) -> OperatorState:
        acknowledged = {name for name, each in self.alarms.items() if each.acknowledged is not None}
        return OperatorState(acknowledged | self.once_seen, self.shelves, is_taken)

    def _events_of(self, step: Step, time_ms: int | None = None) -> list[StoredEvent]:
        events = []
        for name, ending in step.cleared.items():
            ended_by, reason = ending or (None, None)
            ended = replace(self.alarms[str(name)], cleared=self._round, ended_by=ended_by, reason=reason)
            events.append(self._record("cleared", replace(ended, cleared_ms=time_ms)))
        events += [self._raise(rise) for rise in step.raised]
        return events + [self._record(change, self.alarms[str(name)]) for change, name in step.remarked]

    def _unmute(self, alarms: list[StoredAlarm], note: int | None) -> list[StoredEvent]:
        """What rose under a shelf that has ended rises again, so that it pages."""
        muted = [self.alarms[each.id] for each in alarms if each.id in self.muted]
        due = [each for each in muted if each.state == "new" and each.id in self.latches]
        return [self._raise_again(each.last_rise, note) for each in due]

    def _raise_again(self, rise: Rise, note: int | None) -> StoredEvent:
        self.latches[str(rise.alarm)].worsened = LogPlace(self._round, note)
        return self._raise(rise._replace(escalated=True))

    def _title(self, alarm: StoredAlarm, site: Site) -> str:
        """Of a shared alarm, as the dashboard has it."""
        rise = alarm.last_rise
        if rise.excursion:
            return f"{_who(rise.sensors, site)} beyond a limit of {rise.excursion.channel}"
        if rise.alarm.kind == "drift":
            return f"{_who(rise.sensors, site)} drifting"
        absence = _ABSENCES[rise.alarm.kind]
        if wanting := self.wanting().get(rise.alarm) if alarm.cleared is None else rise.sensors:
            return f"{_who(wanting, site)} {absence}"
        return f"{_who(rise.sensors, site)} back after being {absence}"

    def _record(self, change: ChangeKind, alarm: StoredAlarm, act: int | None = None) -> StoredEvent:
        event = StoredEvent(change, self._round, self.revision, self.now(alarm), act)
        self.quiet += self.apply(event)[1:]
        return event

    def _raise(self, rise: Rise) -> StoredEvent:
        self.unpaged.pop(str(rise.alarm), None)
        if not rise.escalated:
            return self._record(
                "raised", StoredAlarm(rise, rise.severity, shelf=self.shelves.get(rise.alarm.tag))
            )
        alarm = replace(self.alarms[str(rise.alarm)], severity=rise.severity, acknowledged=None)
        return self._record("raised", replace(alarm, escalation=(self._round, rise)))

    def _with_tag(self, tag: str) -> list[StoredAlarm]:
        """The oldest first."""
        alarms = (self.alarms[name] for name in self.tagged.get(tag, ()))
        return sorted(alarms, key=lambda alarm: alarm.origin.alarm.raised)

    def _sharing_a_shelf(self, alarm: StoredAlarm, new: Shelf | None) -> list[StoredAlarm]:
        """Those on its tag's present shelf. A new shelf takes the active one too."""
        return [each for each in self._with_tag(alarm.tag) if each.shelf or (new and each.cleared is None)]

    def _over_with_round(self, site: Site) -> set[str]:
        """The count of rounds ends a shelf where the times have gone back, and no clock is kept."""
        schedule, outlived, self.outlived = self.tracker.schedule, self.outlived, set()
        timed = self.run_out(schedule.time_ms(self._round, site)) if schedule.dated else set()
        shelves = self.shelves.items()
        if not site.fed:
            timed |= {tag for tag, own in shelves if own.until_round == BY_FED_TIME}
        return timed | {t for t, own in shelves if self._round >= own.until_round or (t, own.act) in outlived}

    def _unshelve(self, tags: Iterable[str]) -> tuple[list[StoredAlarm], list[StoredEvent]]:
        freed = [alarm for tag in sorted(tags) for alarm in self._with_tag(tag) if alarm.shelf]
        return freed, [self._record("unshelved", replace(alarm, shelf=None)) for alarm in freed]

    def _named(self, act: Act, find: Find) -> list[StoredAlarm]:
        found = filter(None, (self.alarms.get(name) or find(name) for name in act.alarms))
        return list({alarm.id: self.alarms.get(alarm.id, alarm) for alarm in found}.values())

    def _objection(self, act: Act, alarm: StoredAlarm) -> str | None:
        round = act.stamp.last_round if act.seen_round is None and act.stamp else act.seen_round
        seen, shelf = Seen(round, act.seen_notes), self.shelves.get(alarm.tag)
        if (
            shelf
            and seen.notes is not None
            and shelf.act >= seen.notes
            and act.change in ("shelved", "unshelved")
        ):
            return "was shelved after you saw it"
        if act.change == "unshelved":
            return None
        if alarm.cleared is not None and (act.reset or alarm.origin.alarm.kind in LATCHED):
            is_harmless = act.change == "acknowledged" and (
                alarm.acknowledged is None or act.seen_round is None
            )
            return None if is_harmless else "has already ended"
        latch = self.latches.get(alarm.id)
        worsened = latch.worsened if latch else alarm.escalation and LogPlace(alarm.escalation[0])
        if worsened and seen.misses(worsened):
            return "was raised again, or failed again, after you saw it; look at it once more"
        if not act.reset:
            return None
        return latch.why_no_reset(seen) if latch else "clears by itself, and cannot be reset"


def is_fed(rise: Rise, latest: Site) -> bool:
    """Whether fed rounds raised it. A drift comes from the archive, whichever side its sensors are on."""
    return rise.alarm.kind != "drift" and _is_beside(rise.sensors, rise.revision, latest)


def _is_beside(sensors: Ranges, revision: int, latest: Site) -> bool:
    """An alarm stays with the side on which its sensors were when it rose."""
    return latest.has_sides and bool(common(sensors[:1], under(latest, revision).fed))


def _without_sensors(round: Decision) -> Decision:
    """In place of the fed round that ends the alarms of the last fed channel, as its feed may be gone."""
    channels = [ChannelVerdict(True, [], []) for _ in round.channels]
    empty = Decision(
        0, "complete", None, 0, 0, [], [], channels, revision=round.revision, time_ms=round.time_ms
    )
    return replace(empty, clock=_NO_FEED, tick_offset=round.round, fed=True, in_turn=True)


def _who(sensors: Ranges, site: Site) -> str:
    count = count_of(sensors)
    return site.names[sensors[0][0]] if count == 1 else f"{count:,} sensors"
