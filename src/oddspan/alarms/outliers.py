"""What raises an outlier's alarm, and what each verdict says of it. `latch.py` says how it ends.

A listing that is not `certain` counts, but a verdict that covers more sensors may overrule it. Where that is
likely, the rise waits: while the sensor's earlier listings are being overruled, unless it has leapt, or for
`unreached_rounds` if a feed's records may still come and it has not moved. If the spell began as records went
missing, a sensor in alarm also waits for as long as they have taken to overrule it before.

Members that fail to where an alarmed one reads are never listed, as they end its listing too. So a spell that
ends because others have come to its sensor counts as a relapse.
"""

from functools import lru_cache
from itertools import islice
from typing import Final, NamedTuple

from msgspec import Struct, field

from oddspan.alarms.chronology import Chronology, Placement
from oddspan.alarms.events import AlarmId, Rise, StoredAlarm, StoredReading, StoredSample
from oddspan.alarms.latch import Condition, Observation, OperatorState
from oddspan.alarms.letters import AwaitedUpdates
from oddspan.alarms.severity import LEAST_GROWTH, Course, Stride, Terms, Unlisting, distance_terms
from oddspan.alarms.stretches import common, is_among, sensors_of, union, without
from oddspan.alarms.tracks import DOUBTFUL, PRESENT, Delays, Presence, Spell, Tracks
from oddspan.api.views import values_in_roster
from oddspan.detect.exact import StepOutlier
from oddspan.log.decision import LACKS_RECORDS, Decision, members, ranges
from oddspan.log.values import Value
from oddspan.site.model import Site

DISPROVED: Final = "a fuller verdict has disproved the listings that raised it"
JOINED: Final = "others have come to read like it, and may have failed alike"
MOST_SAMPLES: Final = 20_000
"""Unless one verdict has more. More gives more alarms a value from before, but enlarges checkpoints."""
_UNRAISED_DELAYS: Final = 8
"""So many times `on_rounds` listings are kept of a sensor that they have not raised."""
_LEAP_ROUNDS: Final = 120
"""After a leap, the value from before it is kept for so long. A load can hide damage for a while."""


class OutlierCase(Struct, array_like=True):
    """A sensor in alarm."""

    alarm: AlarmId
    course: Course
    latest: StoredSample
    before: StoredSample | None
    relapse: int | None = None
    """Only 0.4.0 counted here."""
    ended: tuple[int, int] | None = None
    """The instants of the first and the last listing of its last spell that has ended."""
    is_joined: bool | None = False
    """Whether others ended that spell, by coming to its value. None until a value tells."""
    lag: int = 0
    """The most instants after which one of its listings was overruled."""


class Suspicion(NamedTuple):
    """The last listing of a sensor that has a track."""

    outlier: StepOutlier
    instant: int
    revision: int
    time_ms: int | None
    may_be_overruled: bool


class OutlierNews(NamedTuple):
    rises: list[Rise]
    relapsed: list[AlarmId]
    confirmed: list[AlarmId]
    disproved: list[AlarmId]
    findings: dict[AlarmId, Observation]


class OutlierAlarms(Struct, omit_defaults=True):
    cases: dict[int, OutlierCase] = field(default_factory=dict)
    counts: dict[int, int] = field(default_factory=dict)
    """Only earlier releases kept these. They become tracks."""
    samples: dict[int, StoredSample] = field(default_factory=dict)
    """The values from before of other sensors, the least recently read first."""
    letters: AwaitedUpdates = field(default_factory=AwaitedUpdates)
    tracks: Tracks = field(default_factory=Tracks)
    suspicions: dict[int, Suspicion] = field(default_factory=dict)
    overruled: dict[int, tuple[int, int]] = field(default_factory=dict)
    """By sensor, if a listing has just been overruled: after which round, and that listing's instant."""
    disproved: set[int] = field(default_factory=set)
    unproved: set[int] = field(default_factory=set)
    """Those whose alarms still need an uncertain listing. Only these can be disproved."""
    unraised: dict[int, list[Suspicion]] = field(default_factory=dict)
    """By sensor, the last listings that may yet raise it: it had no alarm, or they may be overruled."""

    def take(
        self, decision: Decision, site: Site, at: Placement, round: int, heed: OperatorState, revision: int
    ) -> OutlierNews:
        """`round` is the last, and `revision` the latest. A verdict under an earlier one releases none."""
        listed, rule, news = _listed(decision), delays(site), OutlierNews([], [], [], [], {})
        unsettled = set() if at.late or decision.status == "refused" else self.letters.take(decision, site)
        new = {*members(self.tracks.unseen(at.news(ranges(listed), "judged"), at))}
        new |= {s for s in listed.keys() - new if listed[s].certain and self.tracks.doubts(s, at.instant)}
        present = [(s, s + 1, Presence(PRESENT if listed[s].certain else DOUBTFUL)) for s in sorted(new)]
        overruled = {*members(self.tracks.take(present, ranges(listed), at, rule))}
        self.overruled = {
            s: r for s, r in self.overruled.items() if round - r[0] < site.alarms.unreached_rounds
        }
        self.overruled |= dict.fromkeys(overruled, (round, at.instant))
        time_ms = decision.time_ms if at.late else None
        for sensor, outlier in listed.items():
            if sensor in new or outlier.certain:
                self.suspicions[sensor] = Suspicion(
                    outlier, at.instant, site.revision, time_ms, decision.reason == LACKS_RECORDS
                )
        for sensor in sorted(
            overruled | (new if decision.reason == LACKS_RECORDS else new - self.cases.keys())
        ):
            others = [each for each in self.unraised.get(sensor, ()) if each.instant != at.instant]
            own = [self.suspicions[sensor]] if sensor in new else []
            self.unraised[sensor] = (others + own)[-_UNRAISED_DELAYS * rule.on :]
        self._follow_cases(listed, new, overruled, decision.time_ms, site, at, news)
        told = []
        for start, stop, spell in self.tracks.due():
            for sensor in range(start, stop):
                is_doubtful = sensor not in listed or not listed[sensor].certain
                if is_doubtful and sensor in new and site.channel_of[sensor] in unsettled:
                    self.tracks.unsay(sensor, at.instant)
                elif sensor < site.sensors and not self._waits(sensor, spell, site, at):
                    told.append(sensor)
                    self._raise(sensor, spell, site, at, round, heed, news)
        # A late verdict can move the listing at which a spell was due, even by showing its sensor sound.
        moved = (
            {*members(at.news(common(sensors_of(self.tracks.awake), at.own.judged), "judged"))}
            if at.late
            else set()
        )
        for sensor in sorted((listed.keys() | overruled | moved) & self.cases.keys()):
            case, runs = self.cases[sensor], self.tracks.of(sensor).runs
            if at.late and (sensor in moved or sensor in overruled):
                self._start(sensor, site)
            if sensor not in self.disproved and (worse := case.course.page(sensor in self.overruled)):
                news.rises.append(_rise_again(case, worse, at))
            case.course.shorten(at.instant, runs[0][0] if runs else at.instant, rule.on)
        self.tracks.tell(ranges(told))
        certain = {*told, *(sensor for sensor in new if listed[sensor].certain)} & self.unproved
        self.unproved -= {sensor for sensor in certain if self.tracks.is_founded(sensor, least=PRESENT)}
        for sensor in sorted(overruled & self.unproved & self.cases.keys() - self.disproved):
            if not self.tracks.is_founded(sensor):
                self.disproved.add(sensor)
                self.tracks.retract([(sensor, sensor + 1)])
                news.disproved.append(self.cases[sensor].alarm)
        values = {} if decision.status == "refused" else values_in_roster(decision, site)
        for sensor in sorted(
            self.cases.keys()
            - listed.keys()
            - self.disproved
            - {*told, *(each.alarm.sensor for each in news.rises)}
        ):
            self._follow_unlisted(sensor, values.get(sensor), site, at, heed, news)
        news.rises.sort(key=lambda rise: rise.alarm.sensor)
        news.findings.update(self._findings(listed, new, overruled, site, at, revision))
        self._note_values(values, listed, overruled, site, at, round, time_ms)
        self.tracks.rest(at, rule)
        if len(self.suspicions) > 2 * len(self.tracks.awake) + 2 * len(self.tracks.resting):
            tracked = sensors_of([*self.tracks.awake, *self.tracks.resting])
            self.suspicions = {s: each for s, each in self.suspicions.items() if is_among(s, tracked)}
            self.unraised = {s: each for s, each in self.unraised.items() if s in self.suspicions}
        return news

    def revise(self, old: Site, new: Site) -> None:
        self.letters.revise(old, new)
        self.tracks.drop(without([(0, new.sensors)], new.measuring))

    def adopt(self, alarm: StoredAlarm, site: Site, instant: int) -> None:
        """Follows an alarm that other rounds raised. `site` is under their revision, or a later one."""
        round, rise = alarm.escalation or (alarm.origin.alarm.raised, alarm.origin)
        assert rise.reading
        sensor, value, distance, _ = rise.reading
        outlier = StepOutlier(sensor, value, distance or 0, not alarm.uncertain)
        course = Course.starting(outlier, instant, Terms.of(sensor, _under(site, rise.revision)))
        course.size = max(course.size, course.terms.threshold << alarm.severity - 1)
        latest = alarm.latest or StoredSample(value, round, rise.revision, rise.time_ms)
        self.cases[sensor] = OutlierCase(rise.alarm, course, latest, alarm.before)
        if alarm.disproved or (alarm.uncertain and not alarm.escalation):
            self.unproved.add(sensor)
        if alarm.disproved:
            self.disproved.add(sensor)

    def rearm(self, alarm: AlarmId) -> None:
        """It can be reset, so its next listings are a new spell."""
        self.tracks.untell([(alarm.sensor, alarm.sensor + 1)], lasting=True)

    def drop(self, alarm: AlarmId) -> None:
        self.samples[alarm.sensor] = self.cases.pop(alarm.sensor).latest
        self.unraised.pop(alarm.sensor, None)
        self.disproved.discard(alarm.sensor)
        self.unproved.discard(alarm.sensor)
        self.tracks.untell([(alarm.sensor, alarm.sensor + 1)])

    def _follow_cases(
        self,
        listed: dict[int, StepOutlier],
        new: set[int],
        overruled: set[int],
        time_ms: int | None,
        site: Site,
        at: Placement,
        news: OutlierNews,
    ) -> None:
        for sensor in sorted((listed.keys() | overruled) & self.cases.keys()):
            case, stands = self.cases[sensor], sensor not in self.disproved
            if outlier := listed.get(sensor):
                case.course.take(outlier, at.instant, time_ms, site, sensor in new)
                if stands and outlier.certain and not case.course.certain:
                    case.course.certain = True
                    news.confirmed.append(case.alarm)
            else:
                case.lag = max(case.lag, ((at.chronology.newest or 0) - at.instant) * stands)
                case.course.overrule(at.instant, site.alarms.on_rounds)

    def _follow_unlisted(
        self,
        sensor: int,
        own: Value | None,
        site: Site,
        at: Placement,
        heed: OperatorState,
        news: OutlierNews,
    ) -> None:
        """Once a spell has ended, the first value after it tells whether others have come to the sensor."""
        course = (case := self.cases[sensor]).course
        if own and (last := course.last_listed(at.instant.__gt__)) and not last.after:
            last.after = Unlisting(at.instant, own.value, own.distance, site.revision)
        for spell in (each for each in self.tracks.spells(sensor) if each.stop is not None):
            if (last := course.last_listed(spell.has)) and (not case.ended or last.instant > case.ended[1]):
                case.ended, case.is_joined = (spell.first, last.instant), None
        if case.is_joined is not None or not case.ended:
            return
        first, final = case.ended
        if not (last := course.last_listed(final.__eq__)) or not last.after:
            return
        if site.revision < max(last.after.revision, course.terms.revision):
            return  # The next round has those revisions.
        listings = [each for each in course.trail if each.listing and first <= each.instant <= final]
        case.is_joined = _is_joined(listings, last.after, case, site, at.chronology)
        if case.is_joined and heed.has_set_aside(case.alarm):
            news.rises.append(_rise_again(case, last, at))
        elif case.is_joined:
            news.relapsed.append(case.alarm)

    def _start(self, sensor: int, site: Site) -> None:
        spells, track = self.tracks.spells_in_time(sensor), self.tracks.of(sensor)
        self.cases[sensor].course.start(spells, track.knows, site.alarms.on_rounds)

    def _last_listing(self, sensor: int, spell: Spell, site: Site) -> Suspicion:
        """Of that spell, unless all of those are forgotten."""
        last, known = self.suspicions[sensor], self.unraised.get(sensor, [])
        if case := self.cases.get(sensor):
            trail = case.course.trail
            known = [
                Suspicion(s.listing, s.instant, s.revision, s.time_ms, False) for s in trail if s.listing
            ]
        own = (each for each in (last, *reversed(known)) if each.revision <= site.revision)
        return next((each for each in own if spell.has(each.instant)), last)

    def _has_leapt(self, sensor: int, spell: Spell, site: Site) -> bool:
        """By 4 d, in its last `on_rounds` listings: from its value from before or else from the oldest."""
        known, on_rounds = self.unraised.get(sensor, []), site.alarms.on_rounds
        last = [each for each in known if spell.has(each.instant) and each.revision == site.revision]
        if len(last) < on_rounds:
            return False
        before = self.samples.get(sensor) or StoredSample(known[0].outlier.value, 0, known[0].revision)
        old, new = (Terms.of(sensor, each) for each in (_under(site, before.revision), site))

        def move(value: int) -> float:
            _, gain, jump = old.conversion(new, before.value, value)
            return abs(value - before.value * gain - jump)

        least = min(move(each.outlier.value) for each in last[-on_rounds:])
        return before.revision <= site.revision and least >= LEAST_GROWTH * new.threshold

    def _waits(self, sensor: int, spell: Spell, site: Site, at: Placement) -> bool:
        assert at.chronology.newest is not None
        if not (suspicion := self.suspicions.get(sensor)):
            return True  # Its count is from an earlier release, and its next listing will tell.
        if suspicion.revision > site.revision:
            return True  # The next round has the terms of that listing.
        if sensor in self.overruled and not self._has_leapt(sensor, spell, site):
            return spell.due > self.overruled[sensor][1] and not self.tracks.is_founded(
                sensor, spell, PRESENT
            )
        if suspicion.outlier.certain:
            return False
        case, then = self.cases.get(sensor), at.chronology.read_at
        lag = case.lag if case and without(then(spell.first - 1), then(spell.first)) else 0
        is_recent = at.chronology.newest - spell.due < site.alarms.unreached_rounds + lag
        before = self.samples.get(sensor)
        is_unmoved = before is not None and _is_near(before, suspicion.outlier.value, sensor, site)
        return suspicion.may_be_overruled and is_unmoved and is_recent

    def _raise(
        self,
        sensor: int,
        spell: Spell,
        site: Site,
        at: Placement,
        round: int,
        heed: OperatorState,
        news: OutlierNews,
    ) -> None:
        """For a spell that is due. It rises by its last listing, which may be an earlier verdict's."""
        outlier, instant, revision, time_ms, _ = last = self._last_listing(sensor, spell, site)
        is_again = sensor in self.cases
        case = self.cases[sensor] if is_again else self._open(last, site, at, round, heed)
        course, case.is_joined = case.course, False
        if not course.last_listed(instant.__eq__):
            course.take(outlier, instant, time_ms, _under(site, revision))
        own = course.last_listed(instant.__eq__)
        assert own
        is_told = not is_again or sensor in self.disproved or heed.has_set_aside(case.alarm)
        own.has_paged |= is_told
        self._start(sensor, site)
        if (shown := course.page(sensor in self.overruled, own if is_told else None)) and shown.listing:
            self.disproved.discard(sensor)
            course.certain = shown.certain
            rise = _rise(case, shown.listing, shown.revision, is_again, int(shown.distance))
            news.rises.append(rise._replace(time_ms=time_ms if shown is own else shown.time_ms))
        else:
            news.relapsed.append(case.alarm)

    def _open(
        self, last: Suspicion, site: Site, at: Placement, round: int, heed: OperatorState
    ) -> OutlierCase:
        outlier, instant, revision, time_ms, _ = last
        sensor, then = outlier.sensor, _under(site, revision)
        self.unproved.add(sensor)
        before = self.samples.pop(sensor, None)
        if before and (_is_near(before, outlier.value, sensor, then) or not at.fresh([(sensor, sensor + 1)])):
            before = None
        course = Course.starting(outlier, instant, Terms.of(sensor, then))
        course.trail = [Stride(instant, outlier.value, outlier.distance)]
        for each in (*self.unraised.pop(sensor, ()), last):
            if each.revision <= site.revision:
                course.take(each.outlier, each.instant, each.time_ms, _under(site, each.revision))
        alarm = AlarmId("outlier", sensor, round).unused(heed.is_taken)
        latest = StoredSample(outlier.value, round, then.revision, time_ms)
        self.cases[sensor] = OutlierCase(alarm, course, latest, before)
        return self.cases[sensor]

    def _findings(
        self,
        listed: dict[int, StepOutlier],
        new: set[int],
        overruled: set[int],
        site: Site,
        at: Placement,
        revision: int,
    ) -> dict[AlarmId, Observation]:
        if not self.cases:
            return {}
        judged = at.fresh(common(ranges(self.cases), at.own.judged), "judged")

        def finding(sensor: int, case: OutlierCase) -> Observation:
            is_dubious = sensor in self.overruled or sensor in self.disproved
            if sensor in new and (listed[sensor].certain or not is_dubious):
                return Observation(Condition.PRESENT)
            if sensor in self.disproved:
                return Observation(Condition.UNKNOWN, DISPROVED)
            if release := _release(sensor, site):
                is_current = not at.late and site.revision >= max(revision, case.latest.revision)
                return Observation(Condition.UNKNOWN, release if is_current else None)
            is_absent = sensor in overruled or (sensor not in listed and is_among(sensor, judged))
            return Observation(Condition.ABSENT if is_absent else Condition.UNKNOWN)

        return {case.alarm: finding(sensor, case) for sensor, case in sorted(self.cases.items())}

    def _note_values(
        self,
        values: dict[int, Value],
        listed: dict[int, StepOutlier],
        overruled: set[int],
        site: Site,
        at: Placement,
        round: int,
        time_ms: int | None,
    ) -> None:
        if not values:
            return
        suspects = {*listed, *members(self.tracks.counting())} - overruled
        for sensor in members(common(ranges(listed.keys() & self.cases.keys() & values.keys()), at.rivals)):
            self.cases[sensor].latest = StoredSample(values[sensor].value, round, site.revision, time_ms)
        for sensor in [*members(at.fresh(ranges(values))), *overruled & values.keys()] if at.late else values:
            sample = StoredSample(values[sensor].value, round, site.revision, time_ms)
            if case := self.cases.get(sensor):
                if sensor in overruled:
                    self.samples[sensor] = sample
                if sensor not in overruled or at.fresh([(sensor, sensor + 1)]):
                    case.latest = sample
            elif before := self.samples.pop(sensor, None):
                has_leapt = before.revision == site.revision and not _is_near(
                    before, sample.value, sensor, site
                )
                is_kept = sensor in suspects or (has_leapt and round - before.round <= _LEAP_ROUNDS)
                self.samples[sensor] = before if is_kept else sample
            elif sensor not in suspects:
                self.samples[sensor] = sample
        for sensor in [*islice(self.samples, max(len(self.samples) - max(MOST_SAMPLES, len(values)), 0))]:
            del self.samples[sensor]


def delays(site: Site) -> Delays:
    return Delays(site.alarms.on_rounds, site.alarms.off_rounds, "judged", "judged")


def _listed(decision: Decision) -> dict[int, StepOutlier]:
    channels = () if decision.status == "refused" else decision.channels
    return {outlier.sensor: outlier for channel in channels for outlier in channel.threshold}


def _under(site: Site, revision: int) -> Site:
    while site.previous and site.revision > revision:
        site = site.previous
    return site


def _is_near(sample: StoredSample, value: int, sensor: int, site: Site) -> bool:
    """Within half a threshold, and under the same revision."""
    threshold = site.channels[site.channel_of[sensor]].threshold_steps or 1
    return sample.revision == site.revision and 2 * abs(value - sample.value) < threshold


def _is_joined(
    listings: list[Stride], after: Unlisting, case: OutlierCase, site: Site, chronology: Chronology
) -> bool:
    """Whether others have come d/2 nearer, and more than it has moved, since any listing of the spell.

    Traffic moves others as far as it. So less than 4 d must exceed its swings in `on_rounds` listings there.
    What a revision of its channel did to the distance does not count.
    """

    def is_revised(one: int, other: int) -> bool:
        old, new, sensor = _under(site, one), _under(site, other), case.alarm.sensor
        return one != other and not _reads_alike(old, old.channel_of[sensor], new, new.channel_of[sensor])

    terms, on_rounds = case.course.terms, site.alarms.on_rounds
    own = [each for each in listings if each.revision >= case.course.unit_since]
    if not own or is_revised(own[-1].revision, after.revision) or is_revised(terms.revision, after.revision):
        return False
    read = (chronology.read_at(each.instant) for each in own if not is_revised(each.revision, after.revision))
    if without(chronology.read_at(after.instant), union(*read)):
        return False  # It may only have lacked its twins.
    distance: float = terms.threshold if after.distance is None else after.distance
    for at, since in reversed([*enumerate(own)]):
        if at + 1 < len(own) and is_revised(since.revision, own[at + 1].revision):
            distance += since.trusted - own[at + 1].trusted
        around = own[max(at - on_rounds + 1, 0) : at + on_rounds] + own[-on_rounds:]
        fall, moved = since.trusted - distance, abs(after.value - since.value)
        if fall - moved < LEAST_GROWTH * terms.threshold:
            moved = max(abs(after.value - each.value) for each in around)
        if fall - moved >= max(moved, terms.threshold / 2):
            return True
    return False


@lru_cache(256)
def _reads_alike(old: Site, old_channel: int, new: Site, new_channel: int) -> bool:
    """Whether the same readings give that channel the same outliers under both."""

    def terms(site: Site, index: int) -> object:
        return site.channels[index].threshold_steps, distance_terms(site, index)

    return terms(old, old_channel) == terms(new, new_channel)


def _release(sensor: int, site: Site) -> str | None:
    if not is_among(sensor, site.roster):
        return "its sensor is retired"
    if is_among(sensor, site.relays):
        return "its sensor is only a relay now"
    if site.channels[site.channel_of[sensor]].threshold_steps is None:
        return "its channel has no threshold now"
    return None


def _rise_again(case: OutlierCase, by: Stride, at: Placement) -> Rise:
    assert by.listing
    rise = _rise(case, by.listing, by.revision, True, by.size)
    return rise._replace(time_ms=by.time_ms if at.late else None)


def _rise(case: OutlierCase, outlier: StepOutlier, revision: int, escalated: bool, size: int = 0) -> Rise:
    sensors = [(outlier.sensor, outlier.sensor + 1)]
    return Rise(case.alarm, sensors, StoredReading(*outlier), case.course.severity(size), escalated, revision)
