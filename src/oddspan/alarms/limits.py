"""What raises the alarm of readings beyond a limit, and what each round says of it. It ends by `latch.py`.

1. A sensor is *due* after `on_rounds` beyond `low` or `high`, and at once beyond `low_low` or `high_high`.
2. A channel's due sensors share one alarm. A further sensor, or a further limit, raises it again.
3. Those that are due at `low` or `high` wait for that until `off_rounds` after its last raising. A channel
   that crosses a limit sensor by sensor thus does not page in every round.
4. Nobody joins a shelved alarm. They get a new one, so shelving a stuck gauge hides no other.
5. Its condition is absent once each of its sensors, when last covered, was within all limits.
6. A sensor that has been within a limit for `off_rounds` can be due at it again, whatever the alarm's other
   sensors do. Such a *relapse* raises an acknowledged alarm again, and always waits as in rule 3.
"""

from collections.abc import Container, Iterable
from itertools import chain
from typing import Final, NamedTuple

import numpy as np
from msgspec import Struct, field

from oddspan.alarms.events import GROUP, AlarmId, Rise, StoredAlarm, StoredExcursion, StoredSample
from oddspan.alarms.latch import Condition, Observation, OperatorState
from oddspan.alarms.outliers import ABSENCES_TO_FORGET
from oddspan.alarms.severity import absence_severity
from oddspan.alarms.stretches import common, is_among, joined, marked, overlay, without
from oddspan.detect.limits import LIMIT_NAMES, LimitName, Reading, StepBreach
from oddspan.log.decision import Decision, Ranges, ranges
from oddspan.log.values import values_of
from oddspan.site.model import Site

_WIDER_THAN: Final[dict[LimitName, LimitName]] = {"low": "low_low", "high": "high_high"}
WIDER: Final = frozenset(_WIDER_THAN.values())
ByLimit = dict[LimitName, Ranges]
Counts = dict[LimitName, list[tuple[int, int, int]]]
"""For each limit, a number for stretches of sensors."""


class Due(NamedTuple):
    """Sensors of one channel."""

    channel: str
    sensors: ByLimit
    values: list[tuple[int, StoredSample]]
    """Those that came, the gravest first."""
    revision: int


class Incident(Struct, array_like=True):
    """The sensors of one alarm."""

    alarm: AlarmId
    channel: str
    named: ByLimit = field(default_factory=dict)
    waiting: ByLimit = field(default_factory=dict)
    """Rule 3."""
    raised: int | None = None
    """The round of its last raising."""
    beyond: Ranges = field(default_factory=list)
    """Those that were beyond a limit when last covered."""
    shown: int | None = None
    """The sensor whose values the alarm shows."""
    at_raising: StoredSample | None = None
    latest: StoredSample | None = None
    to_show: tuple[int, StoredSample] | None = None
    """One of those that are waiting."""
    held: Counts = field(default_factory=dict)
    """Rule 6: those that cannot be due, and for how many rounds running they have been within the limit."""
    revision: int = 0
    """The latest under which sensors joined. A later one may lack the channel."""

    @property
    def sensors(self) -> Ranges:
        return _union([*self.named.values(), *self.waiting.values()])

    @property
    def newcomers(self) -> ByLimit:
        """Those that are waiting, and not for a relapse."""
        return _less(self.waiting, _with_narrower(self.named))

    def hold(self, sensors: ByLimit) -> None:
        self.beyond = _union([self.beyond, *sensors.values()])
        for limit, own in _with_narrower(sensors).items():
            cut = overlay(self.held.get(limit, []), marked(own, 0))
            self.held[limit] = joined(
                (start, stop, old if new is None else new) for start, stop, old, new in cut
            )

    def join(self, due: Due) -> None:
        """The gravest of them will be shown, if its value came."""
        self.hold(due.sensors)
        self.waiting, self.revision = _merged(self.waiting, due.sensors), max(self.revision, due.revision)
        sensors = _union(due.sensors.values())
        self.to_show = next((each for each in due.values if is_among(each[0], sensors)), self.to_show)

    def give_up_newcomers(self) -> Due:
        due = Due(self.channel, self.newcomers, [self.to_show] if self.to_show else [], self.revision)
        self.waiting, self.to_show = _less(self.waiting, due.sensors), None
        self.beyond = common(self.beyond, self.sensors)
        return due

    def count_rounds_within(self, decision: Decision, site: Site) -> None:
        for limit, held in self.held.items():
            said = overlay(marked(_unknown(decision, site), True), marked(_beyond(decision, [limit]), True))
            cut = overlay(held, ((start, stop, bool(beyond)) for start, stop, _, beyond in said))
            counts = [
                (start, stop, 0 if is_beyond else rounds + (is_beyond is None))
                for start, stop, rounds, is_beyond in cut
                if rounds is not None
            ]
            self.held[limit] = joined(each for each in counts if each[2] < site.alarms.off_rounds)

    def must_rise(self, round: int, off_rounds: int) -> bool:
        has_rested = self.raised is None or round >= self.raised + off_rounds
        return bool(self.waiting) and (has_rested or not WIDER.isdisjoint(self.newcomers))

    def rise(self, round: int) -> Rise:
        is_again = self.raised is not None
        self.named, self.waiting, self.raised = _merged(self.named, self.waiting), {}, round
        if self.to_show:
            self.shown, self.at_raising = self.to_show
            self.latest, self.to_show = self.at_raising, None
        size = sum(stop - start for start, stop in self.sensors)
        severity = absence_severity(size) + any(limit in WIDER for limit in self.named)
        excursion = StoredExcursion(self.channel, self.named, self.shown, self.at_raising)
        return Rise(self.alarm, self.sensors, None, severity, is_again, self.revision, excursion=excursion)


class LimitAlarms(Struct, omit_defaults=True):
    incidents: dict[str, Incident] = field(default_factory=dict)
    """By id, the oldest first."""
    counts: Counts = field(default_factory=dict)
    """The rounds within that limit that would bring them back to none."""

    def take(self, decision: Decision, site: Site, heed: OperatorState) -> list[Rise]:
        round, revision = decision.round, site.revision
        for incident in [*self.incidents.values()]:
            incident.count_rounds_within(decision, site)
            if incident.alarm.tag in heed.shelved and incident.newcomers:
                self._admit(incident.give_up_newcomers(), incident.alarm._replace(raised=round), heed)
        due = {limit: self._count(limit, decision, site) for limit in LIMIT_NAMES}
        for index, (channel, verdict) in enumerate(zip(site.channels, decision.channels, strict=True)):
            found = {breach.limit: common(breach.sensors, due[breach.limit]) for breach in verdict.beyond}
            if own := _merged(found):
                values = [
                    (s, StoredSample(value, round, revision)) for s, value in _gravest(verdict.beyond, found)
                ]
                self._admit(
                    Due(channel.name, own, values, revision), AlarmId("limit", GROUP, round, index), heed
                )
        return self._rises(round, site)

    def take_late(self, rise: Rise, round: int, site: Site, heed: OperatorState) -> list[Rise]:
        """The sensors that were due among late verdicts are due now, unless an alarm holds them."""
        assert rise.excursion
        channel, sensors, shown, sample = rise.excursion
        own, values = _less(sensors, {limit: self._held(limit) for limit in sensors}), []
        if shown is not None and sample:
            values.append((shown, sample._replace(round=round, time_ms=rise.time_ms)))
        self._admit(Due(channel, own, values, rise.revision), rise.alarm, heed)
        return self._rises(round, site)

    def findings(self, decision: Decision, site: Site, revision: int) -> dict[AlarmId, Observation]:
        """`revision` is the latest of any round. One under an earlier revision releases nothing."""
        if not self.incidents:
            return {}
        beyond, unknown = _beyond(decision, LIMIT_NAMES), _unknown(decision, site)
        values, findings = values_of(decision), {}
        for incident in self.incidents.values():
            sensors = common(incident.sensors, site.roster)
            present = common(sensors, beyond)
            incident.beyond = _union([present, common(incident.beyond, unknown)])
            if incident.shown in values:
                incident.latest = StoredSample(values[incident.shown].value, decision.round, site.revision)
            if present:
                findings[incident.alarm] = Observation(Condition.PRESENT)
            elif release := _release(sensors, site):
                is_current = site.revision >= max(revision, incident.revision)
                findings[incident.alarm] = Observation(Condition.UNKNOWN, release if is_current else None)
            elif not incident.beyond and without(common(sensors, site.measuring), unknown):
                findings[incident.alarm] = Observation(Condition.ABSENT)
            else:
                findings[incident.alarm] = Observation(Condition.UNKNOWN)
        return findings

    def rearm(self, alarm: AlarmId) -> None:
        self.incidents[str(alarm)].held = {}

    def unalarmed(self, rise: Rise) -> Ranges:
        """Those of its sensors that no alarm has for the same limit, or for a wider one."""
        assert rise.excursion
        alarmed = _merged(*(part for each in self.incidents.values() for part in (each.named, each.waiting)))
        return common(_union(_less(rise.excursion.sensors, _with_narrower(alarmed)).values()), rise.sensors)

    def adopt(self, alarm: StoredAlarm) -> None:
        """Follows an alarm that other rounds raised."""
        round, rise = alarm.escalation or (alarm.origin.alarm.raised, alarm.origin)
        assert rise.excursion
        channel, sensors, shown, sample = rise.excursion
        named = _merged({limit: common(own, rise.sensors) for limit, own in sensors.items()})
        incident = self.incidents[alarm.id] = Incident(
            rise.alarm,
            channel,
            named,
            {},
            round,
            [],
            shown,
            sample,
            alarm.latest or sample,
            revision=rise.revision,
        )
        if not alarm.resettable:
            incident.hold(named)

    def _admit(self, due: Due, new: AlarmId, heed: OperatorState) -> None:
        """A sensor that relapses stays with its alarm. The others join the last that is not shelved."""
        own = [each for each in reversed(self.incidents.values()) if each.channel == due.channel]
        for incident in sorted(own, key=lambda each: each.alarm.tag in heed.shelved):
            others = _less(due.sensors, _with_narrower(incident.named))
            relapsed = _less(due.sensors, others)
            incident.hold(relapsed)
            if relapsed and str(incident.alarm) in heed.acknowledged:
                incident.join(due._replace(sensors=relapsed))
            due = due._replace(sensors=others)
        if due.sensors:
            unshelved = (each for each in own if each.alarm.tag not in heed.shelved)
            new = new.unused(lambda name: name in self.incidents or name in heed.paged)
            incident = next(unshelved, None) or Incident(new, due.channel)
            self.incidents[str(incident.alarm)] = incident
            incident.join(due)

    def _count(self, limit: LimitName, decision: Decision, site: Site) -> Ranges:
        """Returns the sensors that this round makes due."""
        beyond = _beyond(decision, [limit])
        if not beyond and limit not in self.counts:
            return []
        said = overlay(
            marked(_unknown(decision, site), 0),
            marked(without(beyond, self._held(limit)), ABSENCES_TO_FORGET),
        )
        changes = [(start, stop, gain or 0) for start, stop, _, gain in said]
        counts = [
            (start, stop, (count or 0) + (-1 if change is None else change))
            for start, stop, count, change in overlay(self.counts.pop(limit, []), changes)
        ]
        enough = ABSENCES_TO_FORGET * (1 if limit in WIDER else site.alarms.on_rounds)
        if running := joined(each for each in counts if 0 < each[2] < enough):
            self.counts[limit] = running
        return ranges((), [(start, stop) for start, stop, count in counts if count >= enough])

    def _rises(self, round: int, site: Site) -> list[Rise]:
        incidents, off_rounds = self.incidents.values(), site.alarms.off_rounds
        return [incident.rise(round) for incident in incidents if incident.must_rise(round, off_rounds)]

    def _held(self, limit: LimitName) -> Ranges:
        return ranges((), (each[:2] for own in self.incidents.values() for each in own.held.get(limit, [])))


def _gravest(breaches: Iterable[StepBreach], due: ByLimit) -> list[Reading]:
    """The due sensors' values that came: those beyond the wider limits first, and then the furthest."""
    ordered = sorted(breaches, key=lambda breach: breach.limit not in WIDER)
    return [each for breach in ordered for each in breach.furthest if is_among(each[0], due[breach.limit])]


def _release(sensors: Ranges, site: Site) -> str | None:
    if not sensors:
        return "its sensors are retired"
    if not (sensors := without(sensors, site.relays)):
        return "its sensors are only relays now"
    channels = (index for start, stop in sensors for index in np.unique(site.channel_of[start:stop]))
    return None if any(site.channels[index].limits for index in channels) else "its channel has no limits now"


def _beyond(decision: Decision, limits: Container[LimitName]) -> Ranges:
    breaches = chain.from_iterable(channel.beyond for channel in decision.channels)
    return _union(breach.sensors for breach in breaches if breach.limit in limits)


def _unknown(decision: Decision, site: Site) -> Ranges:
    """The sensors that may be beyond a limit though the round does not say so."""
    return (
        site.roster if decision.status == "incomplete" else _union([decision.unreached, decision.no_reading])
    )


def _union(parts: Iterable[Ranges]) -> Ranges:
    return ranges((), chain.from_iterable(parts))


def _merged(*parts: ByLimit) -> ByLimit:
    """Without the limits that have no sensors."""
    merged = {limit: _union(part.get(limit, []) for part in parts) for limit in LIMIT_NAMES}
    return {limit: sensors for limit, sensors in merged.items() if sensors}


def _less(these: ByLimit, those: ByLimit) -> ByLimit:
    return _merged({limit: without(sensors, those.get(limit, [])) for limit, sensors in these.items()})


def _with_narrower(sensors: ByLimit) -> ByLimit:
    """What is beyond a wider limit is beyond the narrower one too."""
    return _merged(sensors, {narrower: sensors.get(wider, []) for narrower, wider in _WIDER_THAN.items()})
