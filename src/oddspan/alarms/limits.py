"""What raises the alarm of readings beyond a limit, and what each round says of it. It ends by `latch.py`.

1. A sensor is *due* after `on_rounds` beyond `low` or `high`, and at once beyond `low_low` or `high_high`.
2. A channel's due sensors share one alarm. A further sensor, or a further limit, raises it again.
3. Those that are due at `low` or `high` wait for that until `off_rounds` after its last raising. A channel
   that crosses a limit sensor by sensor thus does not page in every round.
4. Nobody joins a shelved alarm. They get a new one, so shelving a stuck gauge hides no other.
5. Its condition is absent once each of its sensors, when last covered, was within all limits.
"""

from collections.abc import Container, Iterable
from itertools import chain
from typing import Final

from msgspec import Struct, field

from oddspan.alarms.events import GROUP, Alarm, AlarmId, Excursion, Rise, Sample
from oddspan.alarms.latch import Condition, Finding
from oddspan.alarms.outliers import ABSENCES_TO_FORGET
from oddspan.alarms.severity import absence_severity
from oddspan.alarms.stretches import common, is_among, joined, marked, overlay, without
from oddspan.detect.limits import LIMIT_NAMES, Breach, LimitName
from oddspan.log.decision import Decision, Ranges, ranges
from oddspan.log.values import values_of
from oddspan.site.model import Site

_WIDER_THAN: Final[dict[LimitName, LimitName]] = {"low": "low_low", "high": "high_high"}
WIDER: Final = frozenset(_WIDER_THAN.values())
ByLimit = dict[LimitName, Ranges]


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
    at_raising: Sample | None = None
    latest: Sample | None = None
    to_show: tuple[int, Sample] | None = None
    """One of those that are waiting."""

    @property
    def sensors(self) -> Ranges:
        return _union([*self.named.values(), *self.waiting.values()])

    def join(self, due: ByLimit, breaches: Iterable[Breach], round: int, revision: int) -> None:
        """The furthest of them will be shown, if its value came. The wider limits go first."""
        self.waiting = _merged(self.waiting, due)
        for breach in sorted(breaches, key=lambda breach: breach.limit not in WIDER):
            for sensor, value in breach.furthest:
                if is_among(sensor, due.get(breach.limit, [])):
                    self.to_show = sensor, Sample(value, round, revision)
                    return

    def must_rise(self, round: int, off_rounds: int) -> bool:
        has_rested = self.raised is None or round >= self.raised + off_rounds
        return any(has_rested or limit in WIDER for limit in self.waiting)

    def rise(self, round: int, revision: int) -> Rise:
        is_again = self.raised is not None
        self.named, self.waiting, self.raised = _merged(self.named, self.waiting), {}, round
        if self.to_show:
            self.shown, self.at_raising = self.to_show
            self.latest, self.to_show = self.at_raising, None
        size = sum(stop - start for start, stop in self.sensors)
        severity = absence_severity(size) + any(limit in WIDER for limit in self.named)
        excursion = Excursion(self.channel, self.named, self.shown, self.at_raising)
        return Rise(self.alarm, self.sensors, None, severity, is_again, revision, excursion=excursion)


class LimitAlarms(Struct, omit_defaults=True):
    incidents: dict[str, Incident] = field(default_factory=dict)
    """By id, the oldest first."""
    counts: dict[LimitName, list[tuple[int, int, int]]] = field(default_factory=dict)
    """For stretches of sensors, the rounds within that limit that would bring them back to none."""

    def take(self, decision: Decision, site: Site, shelved: Container[str]) -> list[Rise]:
        due = {limit: self._count(limit, decision, site) for limit in LIMIT_NAMES}
        for index, (channel, verdict) in enumerate(zip(site.channels, decision.channels, strict=True)):
            found = {breach.limit: common(breach.sensors, due[breach.limit]) for breach in verdict.beyond}
            if own := _merged(found):
                new = AlarmId("limit", GROUP, decision.round, index)
                incident = self._open(channel.name, new, shelved)
                incident.join(own, verdict.beyond, decision.round, site.revision)
        return [
            incident.rise(decision.round, site.revision)
            for incident in self.incidents.values()
            if incident.must_rise(decision.round, site.alarms.off_rounds)
        ]

    def findings(self, decision: Decision, site: Site) -> dict[AlarmId, Finding]:
        if not self.incidents:
            return {}
        beyond, unknown = _beyond(decision, LIMIT_NAMES), _unknown(decision, site)
        values, findings = values_of(decision), {}
        for incident in self.incidents.values():
            sensors = common(incident.sensors, site.roster)
            present = common(sensors, beyond)
            incident.beyond = _union([present, common(incident.beyond, unknown)])
            if incident.shown in values:
                incident.latest = Sample(values[incident.shown].value, decision.round, site.revision)
            if present:
                findings[incident.alarm] = Finding(Condition.PRESENT)
            elif not incident.beyond and without(sensors, unknown):
                findings[incident.alarm] = Finding(Condition.ABSENT)
            else:
                findings[incident.alarm] = Finding(
                    Condition.UNKNOWN, None if sensors else "its sensors are retired"
                )
        return findings

    def unalarmed(self, rise: Rise) -> Ranges:
        """Those of its sensors that no alarm has for the same limit."""
        assert rise.excursion
        own = (without(sensors, self._alarmed(limit)) for limit, sensors in rise.excursion.sensors.items())
        return common(_union(own), rise.sensors)

    def adopt(self, alarm: Alarm) -> None:
        """Follows an alarm that other rounds raised."""
        round, rise = alarm.escalation or (alarm.origin.alarm.raised, alarm.origin)
        assert rise.excursion
        channel, sensors, shown, sample = rise.excursion
        named = _merged({limit: common(own, rise.sensors) for limit, own in sensors.items()})
        beyond = [] if alarm.resettable else rise.sensors
        self.incidents[alarm.id] = Incident(
            rise.alarm, channel, named, {}, round, beyond, shown, sample, alarm.latest or sample
        )

    def _open(self, channel: str, new: AlarmId, shelved: Container[str]) -> Incident:
        for incident in reversed(self.incidents.values()):
            if incident.channel == channel and incident.alarm.tag not in shelved:
                return incident
        return self.incidents.setdefault(str(new), Incident(new, channel))

    def _count(self, limit: LimitName, decision: Decision, site: Site) -> Ranges:
        """Returns the sensors that this round makes due."""
        beyond = _beyond(decision, [limit])
        if not beyond and limit not in self.counts:
            return []
        said = overlay(
            marked(_unknown(decision, site), 0),
            marked(without(beyond, self._alarmed(limit)), ABSENCES_TO_FORGET),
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

    def _alarmed(self, limit: LimitName) -> Ranges:
        """An alarm for a wider limit stands for the narrower one too."""
        alike = {limit, _WIDER_THAN.get(limit, limit)}
        parts = (part for each in self.incidents.values() for part in (each.named, each.waiting))
        return _union(part.get(each, []) for part in parts for each in alike)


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
