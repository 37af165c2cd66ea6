"""The alarms that are not closed. Rounds and actions go in, and events come out.

Every change of an alarm is made by `apply`, from an event. So a panel that is given only the saved events
holds the same alarms and shelves as the one that made them.
"""

from collections.abc import Callable
from copy import deepcopy
from typing import Final

from msgspec import Struct, field
from msgspec.structs import replace

from oddspan.alarms.events import AlarmId, Rise, Shelf, StoredAction, StoredAlarm, StoredEvent
from oddspan.alarms.latch import OperatorState
from oddspan.alarms.notes import Act
from oddspan.alarms.rules import LATCHED, Tracker
from oddspan.alarms.streaks import Streaks
from oddspan.alarms.stretches import common
from oddspan.api.models import ChangeKind
from oddspan.log.decision import Decision, Ranges
from oddspan.site.model import Site

_LATE_CLOCKS: Final = 4
"""So many stations' backlogs may be saved by turns."""
_ABSENCES: Final = {
    "unreached": "unreached",
    "no_reading": "with no reading",
    "low_battery": "with a low battery",
    "stuck": "stuck",
}
Find = Callable[[str], StoredAlarm | None]
"""Looks up an id that the panel lacks: that of a closed alarm, or another name of any."""


class Panel(Struct, omit_defaults=True):
    tracker: Tracker = field(default_factory=Tracker)
    alarms: dict[str, StoredAlarm] = field(default_factory=dict)
    """By id, each as of its last event. `now` gives the rest."""
    tagged: dict[str, list[str]] = field(default_factory=dict)
    """Their ids by tag."""
    shelves: dict[str, Shelf] = field(default_factory=dict)
    """By tag."""
    late: dict[int, Tracker] = field(default_factory=dict)
    """By clock, of the last run of late verdicts."""
    streaks: Streaks = field(default_factory=Streaks)
    quiet: list[StoredAlarm] = field(default_factory=list)
    """Those that judging has changed without an event of their own. Whoever files them empties this."""
    paged: dict[str, int] = field(default_factory=dict)
    """The ids that pages have brought before the rounds that they name, and those rounds."""

    def apply(self, event: StoredEvent) -> list[StoredAlarm]:
        """Returns the alarms that the event changes, its own first."""
        alarm = event.alarm
        if alarm.shelf is None and event.change == "unshelved":
            self.shelves.pop(alarm.tag, None)
        elif alarm.shelf:
            self.shelves[alarm.tag] = alarm.shelf
        changed = [alarm]
        if event.change == "raised" and not alarm.escalation:
            # A shelf is always listed, by its latest alarm. One before stays only if it awaits an operator.
            done = (each for each in self._with_tag(alarm.tag) if each.acknowledged is not None)
            changed += [replace(each, shelf=None) for each in done]
        for each in changed:
            self.restate(each)
        return changed

    def restate(self, alarm: StoredAlarm) -> None:
        name, tag = alarm.id, alarm.tag
        names = [each for each in self.tagged.pop(tag, ()) if each != name]
        if alarm.state == "closed":
            self.alarms.pop(name, None)
        else:
            self.alarms[name] = alarm
            names.append(name)
        if names:
            self.tagged[tag] = names

    def resume(self, rounds: int, site: Site) -> None:
        """Makes it ready to judge from that round on, by its alarms alone. Every delay begins anew."""
        old = self.tracker
        self.tracker = Tracker(rounds, runs=old.runs, revision=site.revision, schedule=old.schedule)
        # A sensor that was back may have left one shared alarm, and have raised a later one.
        for alarm in sorted(self.alarms.values(), key=lambda each: -each.origin.alarm.raised):
            if alarm.cleared is None:
                self.tracker.adopt(alarm, site)
            self.paged[alarm.id] = alarm.origin.alarm.raised

    def now(self, alarm: StoredAlarm) -> StoredAlarm:
        """The alarm with all that changes without an event."""
        shelf = self.shelves.get(alarm.tag)
        if alarm.shelf and shelf and shelf.act == alarm.shelf.act:
            alarm = replace(alarm, shelf=shelf)
        return self.tracker.now(alarm)

    def take_round(self, decision: Decision, site: Site) -> list[StoredEvent]:
        """`site` is under the decision's revision."""
        self.streaks.credit(self.tracker, decision, site.alarms.on_rounds, late=False)
        step = self.tracker.take(decision, site, self._heed())
        self.paged = {name: round for name, round in self.paged.items() if round > decision.round}
        freed = [alarm for tag in self._run_out(site) for alarm in self._with_tag(tag) if alarm.shelf]
        events = [self._record("unshelved", replace(alarm, shelf=None)) for alarm in freed]
        for name, ending in step.cleared.items():
            ended_by, reason = ending or (None, None)
            ended = replace(self.alarms[str(name)], cleared=decision.round, ended_by=ended_by, reason=reason)
            events.append(self._record("cleared", ended))
        events += [self._raise(rise) for rise in step.raised]
        return events + [self._record(change, self.alarms[str(name)]) for change, name in step.remarked]

    def take_late(self, decision: Decision, site: Site, find: Find) -> list[StoredEvent]:
        """A run of late verdicts is judged apart. It raises alarms as of the last round, and ends none."""
        run, events = self.late.get(decision.clock), []
        if decision.status == "refused" or (run and decision.round == run.rounds - 1):
            return []
        if run is None or not 0 <= decision.round - run.rounds < site.alarms.off_rounds:
            run = Tracker(revision=site.revision, schedule=deepcopy(self.tracker.schedule))
        others = [each for each in self.late.items() if each[0] != decision.clock]
        self.late = dict([*others, (decision.clock, run)][-_LATE_CLOCKS:])
        heed = self._heed()
        self.streaks.credit(run, decision, site.alarms.on_rounds, late=True)
        for rise in run.take(decision, site).raised:
            if rise.alarm.kind in LATCHED:
                run.reset(rise.alarm)  # It goes on among the saved rounds, where it can be reset.
            name = rise.alarm._replace(raised=self._round).unused(find)
            late = rise._replace(alarm=name, late=True, time_ms=decision.time_ms)
            if rise.excursion or name.sensor in self.tracker.outliers.cases:
                events += [self._raise(each) for each in self.tracker.take_late(late, site, heed)]
            else:
                events += self.adopt(late, site)
        return events

    def adopt(self, rise: Rise, site: Site) -> list[StoredEvent]:
        """Raises an alarm that the saved rounds did not, for those of its sensors that have none."""
        self.paged[str(rise.alarm)] = rise.alarm.raised
        if not (sensors := self.tracker.unalarmed(rise, site)):
            return []
        rise = rise._replace(sensors=sensors, escalated=False)
        self.tracker.adopt(
            StoredAlarm(rise, rise.severity, uncertain=bool(rise.reading and not rise.reading.certain)), site
        )
        return [self._raise(rise)]

    def covering(self, rise: Rise) -> AlarmId | None:
        """An active alarm of the same kind that has any of its sensors."""
        alike = (each for each in self.tracker.active().items() if each[0].kind == rise.alarm.kind)
        return next((name for name, sensors in alike if common(sensors, rise.sensors)), None)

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

    def take_act(self, act: Act, note: int, deed: StoredAction, find: Find) -> list[StoredEvent]:
        """For an act that has no `refusal`."""
        named = [alarm for alarm in self._named(act, find) if not self._objection(act, alarm)]
        if act.change in ("shelved", "unshelved"):
            moved = {each.id: each for alarm in named for each in self._sharing_a_shelf(alarm, deed.shelf)}
            others = [moved[name] for name in sorted(moved.keys() - {alarm.id for alarm in named})]
            return [
                self._record(act.change, replace(each, shelf=deed.shelf), note) for each in named + others
            ]
        events = []
        for alarm in named:
            first = note if alarm.acknowledged is None else alarm.acknowledged
            events.append(self._record(act.change, replace(alarm, acknowledged=first), note))
            if act.reset:
                self.tracker.reset(alarm.origin.alarm)
                reason = f"reset by {act.operator or 'an operator'}"
                ended = replace(events[-1].alarm, cleared=self._round, resettable=False, reason=reason)
                events.append(self._record("cleared", ended, note))
        return events

    @property
    def _round(self) -> int:
        return max(self.tracker.rounds - 1, 0)

    def _heed(self) -> OperatorState:
        acknowledged = {name for name, each in self.alarms.items() if each.acknowledged is not None}
        return OperatorState(acknowledged, self.shelves, self.paged)

    def _title(self, alarm: StoredAlarm, site: Site) -> str:
        """Of a shared alarm, as the dashboard has it."""
        rise = alarm.last_rise
        if rise.excursion:
            return f"{_who(rise.sensors, site)} beyond a limit of {rise.excursion.channel}"
        absence = _ABSENCES[rise.alarm.kind]
        if wanting := self.tracker.wanting().get(rise.alarm) if alarm.cleared is None else rise.sensors:
            return f"{_who(wanting, site)} {absence}"
        return f"{_who(rise.sensors, site)} back after being {absence}"

    def _record(self, change: ChangeKind, alarm: StoredAlarm, act: int | None = None) -> StoredEvent:
        event = StoredEvent(change, self._round, self.tracker.revision, self.now(alarm), act)
        self.quiet += self.apply(event)[1:]
        return event

    def _raise(self, rise: Rise) -> StoredEvent:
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

    def _run_out(self, site: Site) -> list[str]:
        """Takes the shelves into the last round. Returns the tags of those that are over, in order."""
        schedule = self.tracker.schedule
        if schedule.leap:
            self.shelves.update({tag: shelf.after(schedule.leap) for tag, shelf in self.shelves.items()})

        def is_over(shelf: Shelf) -> bool:
            if shelf.until_ms is None:
                return self._round >= shelf.until_round
            return schedule.time_ms(self._round, site) >= shelf.until_ms

        return sorted(tag for tag, shelf in self.shelves.items() if is_over(shelf))

    def _named(self, act: Act, find: Find) -> list[StoredAlarm]:
        found = filter(None, (self.alarms.get(name) or find(name) for name in act.alarms))
        return list({alarm.id: self.alarms.get(alarm.id, alarm) for alarm in found}.values())

    def _objection(self, act: Act, alarm: StoredAlarm) -> str | None:
        seen_round = act.stamp.last_round if act.seen_round is None and act.stamp else act.seen_round
        shelf = self.shelves.get(alarm.tag)
        if shelf and act.seen_notes is not None and shelf.act >= act.seen_notes:
            return "was shelved after you saw it"
        has_risen = alarm.escalation and seen_round is not None and alarm.escalation[0] > seen_round
        if has_risen and act.change != "unshelved":
            return "was raised again after you saw it; look at it once more"
        if not act.reset:
            return None
        if alarm.cleared is not None:
            return "has already ended"
        if latch := self.tracker.latches.get(alarm.id):
            return latch.why_no_reset(seen_round)
        return "clears by itself, and cannot be reset"


def _who(sensors: Ranges, site: Site) -> str:
    count = sum(stop - start for start, stop in sensors)
    return site.names[sensors[0][0]] if count == 1 else f"{count:,} sensors"
