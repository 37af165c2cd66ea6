"""What raises the alarm of readings beyond a limit, and what each verdict says of it. It ends by `latch.py`.

Each sensor has a track for each limit and one for them all, and an alarm only groups them.

1. A sensor is *due* after `on_rounds` beyond `low` or `high`, and at once beyond `low_low` or `high_high`. It
   is due again in each new spell, and when it has gone much further by `growth.py`.
2. A channel's due sensors share one alarm, which they raise again. Only the relapse of an alarm that nobody
   has acknowledged is silent.
3. They wait for that until `off_rounds` after its last raising, unless they pass `low_low` or `high_high` for
   the first time. A channel that crosses a limit sensor by sensor thus does not page in every round.
4. Nobody joins a shelved alarm, or waits in one. They get a new one, so a shelf covers only what it showed.
5. Its condition is absent once each of its sensors, when last covered, was within all limits, and none waits.
   But it cannot be reset while any sensor's spell lasts, as the rounds that count may have lacked that one.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from msgspec import Struct, field

from oddspan.alarms.absences import absence_severity
from oddspan.alarms.chronology import Placement
from oddspan.alarms.events import GROUP, AlarmId, Rise, StoredAlarm, StoredExcursion, StoredSample
from oddspan.alarms.growth import WIDER, WIDER_THAN, Growth, Shown, by_gravity, gravest
from oddspan.alarms.latch import Condition, LatchNews, Observation, OperatorState
from oddspan.alarms.stretches import common, is_among, marked, sensors_of, union, without
from oddspan.alarms.tracks import PRESENT, Delays, Presence, Tracks
from oddspan.detect.limits import FURTHEST, LIMIT_NAMES, LimitName
from oddspan.log.decision import PEAKS, Decision, Ranges, count_of, members
from oddspan.log.values import values_of
from oddspan.site.model import Site, ranges_of

ByLimit = dict[LimitName, Ranges]
Counts = dict[LimitName, list[tuple[int, int, int]]]
"""For each limit, a number for stretches of sensors."""


class Due(NamedTuple):
    """Sensors of one channel."""

    channel: str
    sensors: ByLimit
    worse: Ranges
    """Those that have gone further, to where no page has shown them."""
    values: list[Shown]
    """Those that came, the gravest first."""
    revision: int


class Incident(Struct, array_like=True):
    """The sensors of one alarm."""

    alarm: AlarmId
    channel: str
    named: ByLimit = field(default_factory=dict)
    """All that have raised it."""
    waiting: ByLimit = field(default_factory=dict)
    """Rule 3."""
    raised: int | None = None
    """The round of its last raising."""
    beyond: Ranges = field(default_factory=list)
    """Those that were beyond a limit when last covered."""
    shown: int | None = None
    """The furthest at its last raising. The alarm shows that sensor's values."""
    at_raising: StoredSample | None = None
    latest: StoredSample | None = None
    to_show: Shown | None = None
    """The gravest of those that are waiting."""
    held: Counts = field(default_factory=dict)
    """`beyond`, by limit. Earlier releases also kept those that were back, with their rounds since."""
    revision: int = 0
    """The latest under which sensors joined. Another may know the channel by another name."""
    furthest: Shown | None = None
    """Of those that are `beyond`."""

    @property
    def sensors(self) -> Ranges:
        return union(*self.named.values(), *self.waiting.values())

    @property
    def now(self) -> ByLimit:
        """Those of its raisings that were beyond each limit when last covered."""
        named = union(*self.named.values())
        held = {limit: union([(a, b) for a, b, back in own if not back]) for limit, own in self.held.items()}
        return _merged({limit: common(own, named) for limit, own in held.items()})

    def is_of(self, channel: str, site: Site) -> bool:
        """Where no channel has its own one's name, it goes by its sensors."""
        if any(each.name == self.channel for each in site.channels):
            return channel == self.channel
        own = _by_channel(common(self.sensors, site.measuring), site)
        return [site.channels[index].name for index, _ in own] == [channel]

    def join(self, due: Due, site: Site) -> None:
        self.waiting = _merged(self.waiting, due.sensors)
        if due.revision >= self.revision:
            self.channel, self.revision = due.channel, due.revision
        sensors = union(*due.sensors.values())
        own = (each for each in due.values if is_among(each[0], sensors))
        self.to_show = gravest([next(own, None), self.to_show], site)

    def give_up_waiting(self) -> Due:
        due = Due(self.channel, self.waiting, [], [self.to_show] if self.to_show else [], self.revision)
        self.waiting, self.to_show = {}, None
        return due

    def must_rise(self, round: int, off_rounds: int) -> bool:
        has_rested = self.raised is None or round >= self.raised + off_rounds
        return bool(self.waiting) and (has_rested or not WIDER.isdisjoint(_less(self.waiting, self.named)))

    def rise(self, round: int, site: Site) -> Rise:
        """It names the gravest of those that raise it now."""
        is_again, newest = self.raised is not None, self.to_show or (self.shown, self.at_raising)
        self.named, self.waiting, self.raised = _merged(self.named, self.waiting), {}, round
        if furthest := gravest([self.to_show, self.furthest], site):
            (self.shown, self.at_raising), self.latest, self.to_show = furthest, furthest[1], None
        size = count_of(self.sensors)
        severity = absence_severity(size) + any(limit in WIDER for limit in self.named)
        excursion = StoredExcursion(self.channel, self.named, *newest)
        return Rise(self.alarm, self.sensors, None, severity, is_again, self.revision, excursion=excursion)


class LimitAlarms(Struct, omit_defaults=True):
    incidents: dict[str, Incident] = field(default_factory=dict)
    """By id, the oldest first."""
    tracks: dict[LimitName, Tracks] = field(default_factory=dict)
    now: ByLimit = field(default_factory=dict)
    """The sensors that were beyond each limit when last covered."""
    swings: Tracks = field(default_factory=Tracks)
    """Of lying beyond any limit. To the track of `high`, a round beyond `low` is a good one."""
    growth: Growth = field(default_factory=Growth)
    second: ByLimit = field(default_factory=dict)
    """As `now`, by the second records that have come since. Those may be newer, whatever their times say."""

    def take(
        self,
        decision: Decision,
        site: Site,
        latest: Site,
        at: Placement,
        round: int,
        heed: OperatorState,
        revision: int,
    ) -> LatchNews:
        """`round` is the last, and `revision` the latest. A verdict under an earlier one releases none."""
        listed, news = _listed(decision), LatchNews.empty()
        if not (listed or self.tracks or self.swings.awake or self.incidents):
            return news
        new = _merged(
            {
                limit: self.tracks.get(limit, Tracks()).unseen(at.news(own, "read"), at)
                for limit, own in listed.items()
            }
        )
        beyond, time_ms = union(*listed.values()), at.time_ms
        fresh = at.fresh(union(beyond, common(at.own.read, self._sensors)))
        rivals = [] if decision.reason == PEAKS else at.rivals  # A peak is no newer than its time says.
        second = without(common(common(rivals, at.own.read), union(beyond, *self.second.values())), fresh)
        self.now = _renewed(self.now, listed, fresh)
        self.second = _renewed(_renewed(self.second, {}, fresh), listed, second)
        wanted = union(
            beyond,
            [(each.shown, each.shown + 1) for each in self.incidents.values() if each.shown is not None],
        )
        values = {
            sensor: StoredSample(each.value, round, site.revision, time_ms)
            for sensor, each in (values_of(decision) if wanted else {}).items()
            if is_among(sensor, wanted) and sensor < site.sensors
        }
        for incident in (each for name, each in self.incidents.items() if name in heed.acknowledged):
            self.growth.acknowledge(without(incident.sensors, union(*incident.waiting.values())))
        grown, spells = self.growth.take(beyond, values, site, latest, at), self._due(new, listed, site, at)
        further = common(common(grown.sensors, union(*self.alarmed.values())), [(0, site.sensors)])
        due = _merged(spells, _renewed({}, _renewed(self.alarmed, listed, beyond), further))
        marks = ((s, StoredSample(e.value, round, e.revision, e.time_ms)) for s, e in grown.marks.items())
        readings = [*values.items(), *marks]
        for incident in [*self.incidents.values()]:
            if incident.alarm.tag in heed.shelved and incident.waiting:
                successor = self._open(incident.alarm._replace(raised=round), incident.channel, heed)
                successor.join(incident.give_up_waiting(), site)
        for index, sensors in _by_channel(union(*due.values()), site):
            shown = by_gravity((each for each in readings if is_among(each[0], sensors)), site)
            own = _merged({limit: common(each, sensors) for limit, each in due.items()})
            channel = Due(site.channels[index].name, own, grown.unshown, shown, site.revision)
            told = self._admit(channel, AlarmId("limit", GROUP, round, index), site, heed, news)
            self.growth.tell(told, grown, decision, round)
        stirred, stale = union(*new.values(), *due.values()), without(union(*self.now.values()), beyond)
        lasting = sensors_of(self.swings.lasting())
        # The mesh's rounds may stand still, so beside them a rest is counted in the feed's own.
        count = (at.chronology.newest or 0) if decision.fed else round
        for incident in self.incidents.values():
            if decision.fed and incident.raised is not None:
                incident.raised = min(incident.raised, count)
            self._follow(incident, values, union(fresh, without(second, stale)), site)
            if spells and common(incident.sensors, union(*spells.values())):
                news.relapsed.append(incident.alarm)
            if incident.must_rise(count, site.alarms.off_rounds):
                news.rises.append(incident.rise(count, site))
            is_current = not at.late and site.revision >= max(revision, incident.revision)
            finding = _finding(incident, stirred, common(fresh, at.own.read), site, is_current)
            news.findings[incident.alarm] = finding._replace(lasts=bool(common(incident.sensors, lasting)))
        return news

    def revise(self, new: Site) -> None:
        gone = without([(0, new.sensors)], new.measuring)
        for tracks in self.swings, *self.tracks.values():
            tracks.drop(gone)
        self.now, self.second = _renewed(self.now, {}, gone), _renewed(self.second, {}, gone)

    def unalarmed(self, rise: Rise) -> Ranges:
        """Those of its sensors that no alarm has for the same limit, or for a wider one."""
        assert rise.excursion
        return common(union(*_less(rise.excursion.sensors, self.alarmed).values()), rise.sensors)

    def crowded_out(self) -> Iterator[int]:
        """The sensors whose values may not come with a verdict's furthest. Small alarms' come first."""
        if all(count_of(own) <= FURTHEST for own in self.now.values()):
            return
        for beyond in sorted(
            (each.beyond for each in self.incidents.values()), key=lambda own: count_of(own)
        ):
            yield from members(beyond)

    @property
    def alarmed(self) -> ByLimit:
        parts = (part for each in self.incidents.values() for part in (each.named, each.waiting))
        return _with_narrower(_merged(*parts))

    def adopt(self, alarm: StoredAlarm, own: Incident | None = None) -> Incident:
        """Follows an alarm that other rounds raised. What its `own` judging has not told yet still waits."""
        round, rise = alarm.escalation or (alarm.origin.alarm.raised, alarm.origin)
        assert rise.excursion
        channel, sensors, _, _ = rise.excursion
        shown, sample = alarm.furthest or (rise.excursion.shown, rise.excursion.sample)
        named = _merged({limit: common(each, rise.sensors) for limit, each in sensors.items()})
        incident = self.incidents[alarm.id] = Incident(
            rise.alarm, channel, named, {}, round, revision=rise.revision
        )
        incident.shown, incident.at_raising, incident.latest = shown, sample, alarm.latest or sample
        if shown is not None and sample:
            self.growth.bound([(shown, shown + 1)], sample)
        if own:
            incident.waiting, incident.to_show = _merged(own.waiting, _less(own.named, named)), own.to_show
            incident.beyond, incident.held, incident.furthest = own.beyond, own.held, own.furthest
            incident.latest = own.latest if own.shown == shown else incident.latest
        elif not alarm.resettable:
            incident.beyond = rise.sensors
            incident.held = {limit: marked(each, 0) for limit, each in _with_narrower(named).items()}
        return incident

    def hold(self, incident: Incident, instant: int) -> None:
        """Its sensors are taken to be in told spells, up to that instant."""
        for limit, held in incident.held.items():
            for start, stop, back in held:
                self.tracks.setdefault(limit, Tracks()).begin([(start, stop)], instant + 1, quiet=back)
                self.swings.begin([(start, stop)], instant + 1, quiet=back)
        self.now = _merged(self.now, incident.now)

    def rearm(self, alarm: AlarmId) -> None:
        """It can be reset, so its sensors' next listings are new spells."""
        for tracks in self.swings, *self.tracks.values():
            tracks.untell(self.incidents[str(alarm)].sensors, lasting=True)

    def drop(self, alarm: AlarmId) -> None:
        sensors = self.incidents.pop(str(alarm)).sensors
        for tracks in self.swings, *self.tracks.values():
            tracks.untell(sensors)
        self.growth.drop(without(sensors, union(*self.alarmed.values())))

    @property
    def _sensors(self) -> Ranges:
        return union(
            *self.now.values(), *self.second.values(), *(each.sensors for each in self.incidents.values())
        )

    def _due(self, new: ByLimit, listed: ByLimit, site: Site, at: Placement) -> ByLimit:
        """What is due at a wider limit is told for the narrower one too."""
        due: ByLimit = {}
        for limit in (each for each in LIMIT_NAMES if each in new or each in self.tracks):
            tracks, rule = self.tracks.setdefault(limit, Tracks()), delays(limit, site)
            tracks.take(marked(new.get(limit, []), Presence(PRESENT)), listed.get(limit, []), at, rule)
            due[limit] = common(union([each[:2] for each in tracks.due()]), [(0, site.sensors)])
        swinging = self._swinging(union(*due.values()), new, listed, site, at)
        for limit, tracks in [*self.tracks.items()]:
            rule, wider = delays(limit, site), WIDER_THAN.get(limit)
            tracks.tell(due[limit])
            tracks.tell_of(common(swinging.get(limit, []), new.get(limit, [])), at.instant)
            tracks.tell_of(common(due.get(wider, []), new.get(limit, [])) if wider else [], at.instant)
            tracks.rest(at, rule)
            if not (tracks.awake or tracks.resting or tracks.spent):
                del self.tracks[limit]
        return _merged(due, swinging)

    def _swinging(self, due: Ranges, new: ByLimit, listed: ByLimit, site: Site, at: Placement) -> ByLimit:
        """Those that are due only by both sides together."""
        rule, beyond = delays("low", site), union(*new.values())
        self.swings.take(marked(beyond, Presence(PRESENT)), union(*listed.values()), at, rule)
        self.swings.tell(own := sensors_of(self.swings.due()))
        self.swings.tell_of(common(due, beyond), at.instant)
        self.swings.rest(at, rule)
        own = without(common(own, [(0, site.sensors)]), due)
        return _renewed({}, _renewed(self.alarmed, new, beyond), own) if own else {}

    def _admit(self, due: Due, new: AlarmId, site: Site, heed: OperatorState, news: LatchNews) -> Ranges:
        """A sensor stays with an alarm that has it, or joins the last. Returns those that will raise one."""
        told = list[Ranges]()
        own = (each for each in reversed(self.incidents.values()) if each.is_of(due.channel, site))
        unshelved, left = [each for each in own if each.alarm.tag not in heed.shelved], due.sensors
        for incident in unshelved:
            others = _less(left, _with_narrower(incident.named))
            left, again = others, _less(left, others)
            if again and str(incident.alarm) not in heed.acknowledged:
                news.unseen.append(incident.alarm)
                again = _merged({limit: common(each, due.worse) for limit, each in again.items()})
            if again:
                incident.join(due._replace(sensors=again), site)
                told += again.values()
        if left:
            incident = next(iter(unshelved), None) or self._open(new, due.channel, heed)
            incident.join(due._replace(sensors=left), site)
        return union(*told, *left.values())

    def _open(self, alarm: AlarmId, channel: str, heed: OperatorState) -> Incident:
        alarm = alarm.unused(lambda name: name in self.incidents or heed.is_taken(name))
        incident = self.incidents[str(alarm)] = Incident(alarm, channel)
        return incident

    def _follow(self, incident: Incident, values: dict[int, StoredSample], fresh: Ranges, site: Site) -> None:
        now = _renewed({}, _merged(self.now, self.second), incident.sensors)
        incident.beyond = union(*now.values())
        incident.held = {limit: marked(own, 0) for limit, own in now.items()}
        if incident.shown in values and is_among(incident.shown, fresh):
            incident.latest = values[incident.shown]
        renewed, last = common(incident.beyond, fresh), incident.furthest
        kept = last if last and is_among(last[0], without(incident.beyond, fresh)) else None
        incident.furthest = gravest(
            [kept, *(each for each in values.items() if is_among(each[0], renewed))], site
        )


def delays(limit: LimitName, site: Site) -> Delays:
    return Delays(1 if limit in WIDER else site.alarms.on_rounds, site.alarms.off_rounds, "read", "read")


def _finding(
    incident: Incident, stirred: Ranges, covered: Ranges, site: Site, is_current: bool
) -> Observation:
    sensors = common(incident.sensors, site.roster)
    if common(sensors, stirred):
        return Observation(Condition.PRESENT)
    if incident.waiting:
        return Observation(Condition.UNKNOWN)
    if release := _release(sensors, site):
        return Observation(Condition.UNKNOWN, release if is_current else None)
    return Observation(
        Condition.UNKNOWN if incident.beyond or not common(sensors, covered) else Condition.ABSENT
    )


def _by_channel(sensors: Ranges, site: Site) -> Iterator[tuple[int, Ranges]]:
    found: dict[int, Ranges] = {}
    for start, stop in sensors:
        own = site.channel_of[start:stop]
        for index in np.unique(own).tolist():
            found.setdefault(index, []).extend((start + a, start + b) for a, b in ranges_of(own == index))
    return iter(sorted(found.items()))


def _release(sensors: Ranges, site: Site) -> str | None:
    if not sensors:
        return "its sensors are retired"
    if not (sensors := without(sensors, site.relays)):
        return "its sensors are only relays now"
    channels = (index for start, stop in sensors for index in np.unique(site.channel_of[start:stop]))
    return None if any(site.channels[index].limits for index in channels) else "its channel has no limits now"


def _listed(decision: Decision) -> ByLimit:
    breaches = [breach for channel in decision.channels for breach in channel.beyond]
    return _merged(*({breach.limit: breach.sensors} for breach in breaches)) if breaches else {}


def _merged(*parts: ByLimit) -> ByLimit:
    """Without the limits that have no sensors."""
    owns = ((limit, [own for part in parts if (own := part.get(limit))]) for limit in LIMIT_NAMES)
    return {limit: union(*own) for limit, own in owns if own}


def _renewed(old: ByLimit, new: ByLimit, sensors: Ranges) -> ByLimit:
    """As `new` for these sensors, and as `old` for the others."""
    return _merged(
        {limit: without(own, sensors) for limit, own in old.items()},
        {limit: common(own, sensors) for limit, own in new.items()},
    )


def _less(these: ByLimit, those: ByLimit) -> ByLimit:
    return _merged({limit: without(sensors, those.get(limit, [])) for limit, sensors in these.items()})


def _with_narrower(sensors: ByLimit) -> ByLimit:
    """What is beyond a wider limit is beyond the narrower one too."""
    return _merged(sensors, {narrower: sensors.get(wider, []) for narrower, wider in WIDER_THAN.items()})
