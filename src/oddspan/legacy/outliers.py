"""What is remembered of each outlier alarm besides its timer, and what a round does to that."""

from collections.abc import Collection, Container, Iterator
from itertools import pairwise
from typing import Final, NamedTuple, get_args

from msgspec import Struct, field

from oddspan.detect.exact import StepOutlier
from oddspan.legacy.homes import DEPTH, MOST_HIDERS, SLACK, Hiding, Home
from oddspan.legacy.judged import Judged, ValueRange, count_by_channel, is_among
from oddspan.legacy.origins import Origins, View, Views
from oddspan.legacy.peers import is_unchanged_since, peers_since
from oddspan.legacy.retired import Retired
from oddspan.legacy.revised import OWN_CAUSES, SETTLING_ROUNDS, Cause, RevisedTerms
from oddspan.legacy.severity import LegacyCourse, outlier_severity
from oddspan.legacy.versions import has_first_homes
from oddspan.legacy.warmth import LEAP
from oddspan.log.decision import ranges
from oddspan.log.values import Value

STARVED_ROUNDS: Final = 60
"""An alarm that has awaited its value for so many rounds says so. The watch list has then had two turns."""
_FLOOD: Final = 200
"""More alarms would wait too long for their values. Those that a new threshold would not raise need none."""


class LegacyReading(NamedTuple):
    """What raised an alarm, in steps. A hidden sensor has a distance only if its round proves it."""

    sensor: int
    value: int
    distance: int | None
    certain: bool


class Remarks(NamedTuple):
    """What an operator should know of an outlier alarm. `value` is the latest, in that revision's steps."""

    value: int
    revision: int
    uncertain: bool
    hiding: Hiding | None = None
    """Set once it has been hidden for as long as it takes to clear."""
    hiders: tuple[int, ...] = ()


class Episodic(Struct, omit_defaults=True, tag_field="v"):
    """What the rules of every version keep of an active alarm, by sensor."""

    courses: dict[int, LegacyCourse] = field(default_factory=dict)
    remarks: dict[int, Remarks] = field(default_factory=dict)
    returns: dict[int, int] = field(default_factory=dict)
    """For a hidden alarm, the rounds running in which it has been an outlier again."""

    def note_listing(self, outlier: StepOutlier, round: Judged, raised: bool, counts: bool) -> bool:
        """Returns whether it is raised, as it also is if it was hidden and enough listings have counted."""
        sensor = outlier.sensor
        was = self.remarks.get(sensor, Remarks(0, 0, True))
        if was.hiding and counts:
            self.returns[sensor] = self.returns.get(sensor, 0) + 1
            raised |= self.returns[sensor] >= round.site.alarms.on_rounds
        latest = outlier.value, round.site.revision, was.uncertain and not outlier.certain
        self.remarks[sensor] = Remarks(*latest) if raised else Remarks(*latest, was.hiding, was.hiders)
        if raised:
            self.returns.pop(sensor, None)
        return raised

    def note_value(self, known: Value, round: Judged) -> None:
        was = self.remarks[known.sensor]
        self.remarks[known.sensor] = was._replace(value=known.value, revision=round.site.revision)

    def drop(self, sensor: int) -> Remarks:
        for each in self.courses, self.returns:
            each.pop(sensor, None)
        return self.remarks.pop(sensor)._replace(hiding=None, hiders=())


class LegacyOutliers(Episodic, tag=4):
    homes: dict[int, Home] = field(default_factory=dict)
    """Of every sensor that has a timer."""
    origins: Origins = field(default_factory=Origins)
    valued: bool = False
    """A round has saved values beside its lists. In a mesh that watches nobody, none ever will."""
    spared: dict[int, int] = field(default_factory=dict)
    """By sensor, the round in which its alarm ended. No earlier listing shows that it has come anywhere."""
    retired: dict[int, Retired] = field(default_factory=dict)
    """Until they are put back. Those that were in alarm must then stay at home for `off_rounds`, or alarm."""
    settling: list[tuple[int, int]] = field(default_factory=list)
    """The revisions that have lately been replaced, each with the number of verdicts since."""
    first_homes: bool = False
    """Whether the last round `has_first_homes`. An action comes under the rules of the round before it."""

    def look(self, round: Judged, timed: Collection[int], judged: Container[int]) -> dict[int, bool | None]:
        """Takes in the round's values, before the timers move. `timed` are the sensors that have one.

        For those that were `judged` and not listed: whether something is still wrong with each, or None if
        that awaits its value. Sensors that have come to hide one of them are added.
        """
        self.valued |= bool(round.decision.values)
        self.first_homes = has_first_homes(round.decision)
        self.settling = [(each, n + round.has_verdict) for each, n in self.settling if n < SETTLING_ROUNDS]
        self.homes = {sensor: home for sensor, home in self.homes.items() if sensor in timed}
        suspect = {*timed, *round.listed}
        self.origins.recall(round, timed)
        proved = {sensor for sensor, home in self.homes.items() if home.proved}
        view = self.origins.look(round, suspect, self.courses.keys(), proved)
        self._follow_the_retired(round, view)
        restored = [*self._restore(round, view)]
        for sensor, outlier in round.listed.items():
            if sensor not in self.homes:
                self._find_home(outlier, round, view(round.channel(sensor)), round.proves(outlier))
        for sensor, home in self.homes.items():
            if home.cause in OWN_CAUSES and not self.first_homes and home.revision <= round.site.revision:
                self._undo(sensor, round)
            place = home.span.low if home.span else home.first.place
            if not home.span and home.warmth.outline and not home.warmth.outline.crowds:
                home.warmth.outline = None  # No home can go astray if it starts anew.
            if round.has_verdict and sensor < round.site.sensors and not self._is_held(sensor, round):
                outline, lone, _ = view(round.channel(sensor))
                home.warmth.follow(sensor, round, suspect, place, outline, bool(home.crowd and lone))
                if known := round.values.get(sensor):
                    home.follow_leaps(known.value, outline.crowds, lone, round.threshold(sensor))
            else:
                home.warmth.lapse()
            if sensor not in self.courses and (pending := round.listed.get(sensor)):
                home.see_listed(pending, round, round.proves(pending))
        wrong: dict[int, bool | None] = {}
        for sensor, home in list(self.homes.items()):
            if sensor not in judged or not (sensor in self.courses or home.hider):
                continue
            home.see_unlisted(round)
            self.returns.pop(sensor, None)
            if (known := round.values.get(sensor)) and self._is_held(sensor, round):
                home.place, home.starved, home.cause = known.value - home.warmth.shift, 0, None
                self.note_value(known, round)
            elif known:
                around = view(round.channel(sensor))
                for hider in self._see_value(known, round, around):
                    wrong |= self._accuse(hider, home, round, around)
            wrong[sensor] = self._is_wrong(sensor, round)
            if wrong[sensor] is False and sensor in self.courses:
                self._spare(sensor, round)
        for known, was, former in restored:
            if (sensor := known.sensor) not in round.listed:
                wrong |= self._accuse(known, former, round, view(round.channel(sensor)), restored=True)
            was.back = 0 if sensor in round.listed or self.homes[sensor].away else was.back + 1
            if was.back >= round.site.alarms.off_rounds:
                del self.retired[sensor]
        self.spared = {
            s: since for s, since in self.spared.items() if self._could_be_accused(s, since, round)
        }
        self.origins.remember(round, self.homes, view)
        return wrong

    def follow(self, sensor: int, round: Judged) -> tuple[LegacyReading, int] | None:
        """For an active alarm. If that is raised in this round, or raised again: its reading and severity."""
        home, number, known = self.homes[sensor], round.decision.round, round.values.get(sensor)
        if sensor not in round.listed and round.decision.status != "refused":
            home.note_move(number, round.threshold(sensor))
        if outlier := round.listed.get(sensor):
            proved, reading = round.proves(outlier), LegacyReading(*outlier)
            if raised := sensor not in self.courses:
                self.courses[sensor] = LegacyCourse.starting(outlier.distance, outlier, number)
            else:
                raised = self._grow(outlier, round, proved)
                home.see_listed(outlier, round, proved)
            raised = self.note_listing(outlier, round, raised, proved)
        elif sensor not in self.courses:
            value, size = known.value if known else int(home.place), int(home.last.distance)
            raised, reading = True, LegacyReading(sensor, value, known and known.distance, False)
            self.courses[sensor] = LegacyCourse.starting(size, StepOutlier(sensor, value, 0), number)
            self.remarks[sensor] = Remarks(
                value, round.site.revision, not home.proved, home.accusation, tuple(home.hiders)
            )
        elif known and home.is_astray() and not self._is_held(sensor, round):
            # Damage may grow on the way into a crowd, and within it.
            raised = self._grow(StepOutlier(sensor, known.value, 0), round, False)
            reading = LegacyReading(*known, False)
        else:
            return None
        severity = outlier_severity(self.courses[sensor].size, round.threshold(sensor))
        return (reading, severity) if raised else None

    def newly_hidden(self, sensor: int, delay: int) -> bool:
        """Keeps its remarks up to date. Call this once a round."""
        home, was = self.homes[sensor], self.remarks[sensor]
        if not home.away and home.starved >= STARVED_ROUNDS:
            self.remarks[sensor] = was._replace(hiding="unwatched", hiders=())
        elif home.away and (home.unlisted >= delay or was.hiding):
            self.remarks[sensor] = was._replace(hiding=home.hiding, hiders=tuple(home.hiders))
        elif was.hiding == "unwatched":
            self.remarks[sensor] = was._replace(hiding=None)
        return bool(self.remarks[sensor].hiding) and not was.hiding

    def awaiting(self) -> list[int]:
        """The sensors that are not listed, and whose values decide their alarms. The neediest come first."""
        unlisted = (s for s, home in self.homes.items() if home.unlisted)
        return sorted(unlisted, key=lambda s: (bool(self.homes[s].away), -self.homes[s].starved))

    def has_leapt(self, outlier: StepOutlier, round: Judged) -> bool:
        before = self.origins.before(outlier.sensor, round)
        return before is not None and abs(outlier.value - before) >= LEAP * round.threshold(outlier.sensor)

    def has_moved_since(self, sensor: int, round: int) -> bool:
        return not self.first_homes and self.homes[sensor].arrived > round

    def reset(self, sensor: int, round: int, threshold: int) -> None:
        """After that round."""
        home = self.homes[sensor]
        home.declare()
        self.origins.start_anew(sensor, home.place + home.warmth.shift, round, home.warmth.latest)
        if (course := self.courses[sensor]).revised != "value":  # Growth counts from here.
            seen = max(course.seen, home.warmth.told)
            self.courses[sensor] = course._replace(baseline=home.place + home.warmth.shift, seen=seen)
            home.warmth.take_drift()
        if not self.first_homes:  # What was wrong is over, so any leap from here is news.
            size = min(course.size, int(LEAP * max(threshold, home.threshold)))
            self.courses[sensor] = self.courses[sensor]._replace(size=size)

    def carry_over(self, terms: RevisedTerms) -> None:
        """Brings all to a revision's steps, and leaves out of the evidence what that has changed."""
        for sensor in self.courses:
            if not terms.keeps(sensor) and (home := self.homes.get(sensor)):
                self.retired[sensor] = Retired.of(sensor, terms.sites[0], home, self.origins)
        for sensor in self.origins.anchors:
            if sensor in terms.moved and not terms.keeps(sensor) and sensor not in self.retired:
                self.retired[sensor] = Retired.of(sensor, terms.sites[0], None, self.origins)
        self.origins.revise(terms)
        self.settling.append((terms.sites[0].revision, 0))
        for each in self.retired.values():
            each.carry_over(terms, self.origins)
        for sensor, home in list(self.homes.items()):
            if sensor in self.courses and terms.keeps(sensor):
                self.courses[sensor] = terms.carry(self.courses[sensor], sensor)
            elif sensor in terms.moved:
                del self.homes[sensor]
                continue
            home.scale(scale := terms.scale(sensor))
            home.warmth = home.warmth.revised(scale, terms.moved, terms.keeps_crowds(sensor))
            home.last = home.last._replace(missing=ranges((), [*home.last.missing, *terms.moved.ranges]))
            if sensor in terms.moved:
                home.forget(terms.jump(sensor), terms.sites[1].revision)
            elif home.crowd:
                site, home.rezeroed = terms.sites[1], home.rezeroed + terms.rezeroed(sensor)
                if home.rezeroed > site.channels[site.channel_of[sensor]].k:
                    home.crowd = None

    def revise(self, sensor: int, terms: RevisedTerms) -> Cause | None:
        """What could now end an active alarm, if this revision is the one to name for that."""
        home, cause = self.homes[sensor], next(iter(terms.reliefs(sensor)), None)
        if cause is None:
            return None
        if cause not in OWN_CAUSES:
            order = get_args(Cause).index
            ending = home.cause and order(home.cause) <= order(cause) and not home.away
            if ending or home.away is False or (home.away and cause != "threshold"):
                return None
        home.cause = cause
        return cause

    def confirm(self, sensor: int) -> None:
        self.homes[sensor].cause = None

    def is_in_doubt(self, sensor: int) -> bool:
        """Whether it would be a revision's doing if the alarm cleared now."""
        return sensor not in self.homes or self.homes[sensor].cause is not None

    def drop(self, sensor: int) -> Remarks:
        self.homes.pop(sensor, None)
        return super().drop(sensor)

    def _find_home(self, first: StepOutlier, round: Judged, view: View, proved: bool) -> Home:
        sensor, (now, lone, grown) = first.sensor, view
        torn = self.origins.is_torn(sensor, round, now)
        before = None if torn else self.origins.before_at_present_warmth(sensor, round, now)
        saved, leap = self.origins.before(sensor, round), LEAP * round.threshold(sensor)
        if before is not None and saved is not None and not proved and abs(first.value - saved) < leap:
            # It has stayed. If its crowd seems to have left, that may be missing, and another have formed.
            before = before if abs(before - saved) < leap else None
        home = self.homes[sensor] = Home.at(
            first.value, first.distance, round.missing, round.threshold(sensor), round.site.revision
        )
        plain = self.origins.plain.get(round.site.channels[round.channel(sensor)].name)
        home.first_revision, home.plain = round.site.revision, None if plain and not lone else plain
        home.revision = next(self._before_its_peers_left(sensor, round), home.revision)
        home.deserted = sensor in round.listed and (
            home.revision < round.site.revision or self.origins.is_deserted(first, round)
        )
        if proved and sensor in round.listed:
            home.vacated = self.origins.vacated(first, round)
        if former := self.retired[sensor].home if sensor in self.retired else None:
            home.revision, home.first_revision, home.plain = (
                former.revision,
                former.first_revision,
                former.plain,
            )
        elif round.missing_by_channel[round.channel(sensor)] <= round.k(sensor):
            home.parting = max((b.low - a.high for a, b in pairwise(now.crowds)), default=None)
        lone = home.own_crowd(sensor, round, lone)
        telling = before is None and not self._hidden_one_leaps(round, round.channel(sensor))
        left = self.origins.left(round, round.channel(sensor)) if telling and not torn else None
        census = self.origins.census(sensor, round)
        home.grown, home.newcomer = grown(), census is not None and is_among(sensor, census.unheard)
        home.sudden, home.lost = self.origins.is_sudden(first, round), self.origins.lost(sensor, round)
        home.wanting = round.site.channels[round.channel(sensor)].k - len(round.near(first))
        thinned = (
            not proved and count_by_channel(round.site, home.lost)[round.channel(sensor)] >= home.wanting
        )
        put_back = former is not None and sensor not in round.listed and not self.first_homes
        home.find(before, now.crowds, lone if proved else None, left if proved else None, thinned, put_back)
        if before is not None and lone:
            for place in self.origins.other_readings(sensor, round, now):
                if not lone.gap(place):
                    home.admit(place)
        if before is not None and home.span is None:
            home.company = self.origins.company(sensor, round)
        return home

    def _before_its_peers_left(self, sensor: int, round: Judged) -> Iterator[int]:
        """If revisions have just moved its crowd or taken it away, that may be why it is listed."""
        for revision, _ in self.settling:
            peers = peers_since(revision, round.site, sensor)
            if (peers.rezeroed or not peers.stayed) and is_unchanged_since(revision, round.site, sensor):
                yield revision

    def _undo(self, sensor: int, round: Judged) -> None:
        """No revision ends an alarm whose sensor again has the zero and the channel with which it rose."""
        home, course = self.homes[sensor], self.courses[sensor]
        if home.first_revision is None or not is_unchanged_since(home.first_revision, round.site, sensor):
            return
        home.cause, home.revision = None, home.first_revision
        if home.jump:
            added, home.jump = home.take_jump(home.jump, 0), 0
            self.courses[sensor] = course._replace(baseline=course.baseline + added)

    def _is_held(self, sensor: int, round: Judged) -> bool:
        """While its channel has no threshold, nothing can show that a hidden sensor is back."""
        return (
            bool(self.homes[sensor].away)
            and round.site.channels[round.channel(sensor)].threshold_steps is None
            and sensor in self.courses
            and self.homes[sensor].cause not in OWN_CAUSES
            and not self.first_homes
        )

    def _follow_the_retired(self, round: Judged, view: Views) -> None:
        """One that had no alarm gets its anchor again as soon as it is put back."""
        channels = {each.name: index for index, each in enumerate(round.site.channels)}
        for sensor, was in [*self.retired.items()]:
            if was.unsettled and was.channel.name in channels:
                was.settle(view(channels[was.channel.name]).outline)
            if was.home or not was.anchor:
                continue
            if is_among(sensor, round.site.roster) and (now := view(round.channel(sensor)).outline).crowds:
                if was.channel.name == round.site.channels[round.channel(sensor)].name and was.put_back(
                    sensor, round, now
                ):
                    self.origins.anchors[sensor] = was.anchor
                del self.retired[sensor]
            elif was.anchor.is_stale(round.decision.round):
                del self.retired[sensor]

    def _restore(self, round: Judged, view: Views) -> Iterator[tuple[Value, Retired, Home]]:
        """Those that were retired in alarm, and are heard again with the zero that they had."""
        for sensor, was in [*self.retired.items()]:
            if not (was.home and sensor in round.values and round.has_verdict):
                continue
            if round.site.channels[round.channel(sensor)].threshold_steps is None and not self.first_homes:
                continue  # Nothing can show yet whether it is back.
            now = view(round.channel(sensor)).outline
            if sensor in self.courses or not was.put_back(sensor, round, now):
                del self.retired[sensor]
                continue
            if (home := self.homes.get(sensor)) and home.hider and not (home.span or self.first_homes):
                del self.homes[sensor]  # This round may show where it belongs.
            if sensor not in self.homes:
                self.origins.put_back(sensor, was.anchor, round, now)
            yield round.values[sensor], was, was.home

    def _spare(self, sensor: int, round: Judged) -> None:
        """Its alarm is ending where it lies, so only a later move is held against it."""
        self.spared[sensor] = round.decision.round
        if census := self.origins.census(sensor, round):
            census.unplace(sensor)

    def _could_be_accused(self, sensor: int, since: int, round: Judged) -> bool:
        """Whether a sensor that was last listed before then may still lie near it."""
        known, reach = round.values.get(sensor), (1 + LEAP) * round.threshold(sensor)

        def value(other: int, home: Home) -> float:
            return round.values[other].value if other in round.values else home.place + home.warmth.shift

        return any(
            home.sighted < since
            and other != sensor
            and (not known or abs(value(other, home) - known.value) <= reach)
            for other, home in self.homes.items()
        )

    def _hidden_one_leaps(self, round: Judged, channel: int) -> bool:
        """Then it may be that one which a crowd has lost."""
        return any(
            abs(known.value - home.warmth.shift - home.place) >= LEAP * round.threshold(sensor)
            for sensor, home in self.homes.items()
            if home.unlisted and (known := round.values_by_channel[channel].get(sensor))
        )

    def _see_value(self, known: Value, round: Judged, view: View) -> list[Value]:
        """Of a sensor that is not listed. Returns those that are shown to have come to hide it."""
        sensor, threshold = known.sensor, round.threshold(known.sensor)
        home, near = self.homes[sensor], round.near(known)
        crowds, lone, grown = view.outline.crowds, view.lone, view.grown()
        home.see_place(known.value, threshold)
        home.starved = 0
        stayed = home.is_near(home.last.place, threshold)
        if not stayed:  # Its last listing shows nothing about another place, even if it should return.
            home.last = home.last._replace(missing=[(0, round.site.sensors)])
            home.cause = home.cause if home.cause in OWN_CAUSES else None
        crowded = any(crowd.gap(known.value) <= threshold for crowd in crowds)
        hides = not crowded and self._has_damage(near, threshold)
        if (hides or (grown and not crowded)) and home.cause == "threshold":
            home.cause = None
        # A crowd that was always there has been carried to it by a load, or it to the crowd.
        come = list(self._come(home, known, near, round)) if stayed and (grown or not crowded) else []
        # Those that once lay in the only crowd, and lie here, have left it.
        outside = lone is not None and lone.gap(known.value) > (1 + LEAP) * threshold
        if lone and outside and home.proved and (census := self.origins.census(sensor, round)):
            come = [each for each in near if each in come or census.has_left(each, lone, threshold)]
        joined = any(each.sensor not in self.homes or self.homes[each.sensor].hider for each in come)
        excusable = not outside and home.is_excused(known, round, crowds, joined or hides)
        # Two homes cannot both lie in a narrow crowd that is the only one.
        torn = lone is None or lone.high - lone.low > (1 + LEAP) * threshold
        torn = torn and self.origins.gainsays(sensor, round, view.outline)
        # With no earlier value, it may have leapt into that crowd unseen.
        belongs = home.newcomer or home.company or self.origins.is_anchored(sensor, round, view.outline)
        if excusable and belongs and grown is False and not torn:
            home.vouched = home.first.place
        lone = lone if home.span else home.own_crowd(sensor, round, lone)
        there = home.holds(known.value, crowds, lone, threshold)
        doubted = home.warmth.doubted or (
            (sensor in self.courses or home.restored) and home.is_in_question(grown)
        )
        doubted |= home.is_overrun(threshold) and not self.first_homes
        home.away = not (self._is_let_off(sensor, round) or (there and not doubted and not torn))
        hiding: Hiding = "unknown" if excusable else "joined" if come else home.why_hidden(lone, threshold)
        if torn and (there or not home.span) and not come:
            hiding = "aside" if lone and not lone.gap(known.value) else "torn"
        elif there and home.away:
            hiding = "unsure"
        home.hiding = home.accusation if home.hider and stayed and not there else hiding
        unheard = (each for each in home.hiders if stayed and each not in round.values)
        home.hiders = [*(each.sensor for each in near), *unheard][:MOST_HIDERS]
        if sensor in self.remarks:
            self.note_value(known, round)
        return come if home.away and not there else []

    def _has_damage(self, near: list[Value], threshold: int) -> bool:
        """Whether any is proved damage. Outside a sound crowd, no return or threshold excuses that."""
        alarmed = (each.sensor for each in near if each.sensor in self.courses)
        return any(self.homes[each].proved and self.courses[each].size >= threshold for each in alarmed)

    def _come(self, home: Home, known: Value, near: list[Value], round: Judged) -> Iterator[Value]:
        """If nothing is left where its nearest readings were, a load has moved their whole crowd."""
        threshold, distance = round.threshold(known.sensor), home.last.distance
        gaps = (
            ValueRange(band.low, band.high).gap(known.value + side * distance)
            for band in round.bands(round.channel(known.sensor))
            for side in (-1, 1)
        )
        told = home.warmth.told == round.decision.round
        if told and not home.hider and min(gaps, default=0) <= min(distance / 2, DEPTH * threshold):
            unspared = (each for each in near if self.spared.get(each.sensor, -1) <= home.sighted)
            yield from (each for each in unspared if home.has_come(each, threshold))

    def _accuse(
        self, hider: Value, hidden: Home, round: Judged, view: View, restored: bool = False
    ) -> dict[int, bool]:
        sensor, home = hider.sensor, self.homes.get(hider.sensor)
        if sensor in round.listed or sensor in self.courses or (home and home.hider):
            return {}
        first = StepOutlier(sensor, hider.value, int(hidden.last.distance))
        home = home or self._find_home(first, round, view, hidden.proved)
        home.see_listed(first, round, True)
        home.hider, home.proved, home.unlisted = True, hidden.proved, 1
        if restored:
            home.restored, home.grown = True, hidden.grown
        self._see_value(hider, round, view)
        return {sensor: bool(home.away)}

    def _is_let_off(self, sensor: int, round: Judged) -> bool:
        """Whether a revision has changed it, or its value is vouched for, or the new query would pass it."""
        home, threshold = self.homes[sensor], round.site.channels[round.channel(sensor)].threshold_steps
        if threshold is None or home.cause in OWN_CAUSES:
            return True
        if sensor in round.values and home.vouched is not None and home.is_near(home.vouched, threshold):
            return True
        if home.declared and self.origins.is_anchored(sensor, round, home.warmth.latest):
            return True  # Its neighbours may feel temperature otherwise than the crowd in which it now lies.
        far = home.span is not None and home.span.gap(home.place) > (1 + LEAP) * threshold
        passes = home.cause == "k" or (
            home.cause == "threshold" and self.courses[sensor].size < threshold and not far
        )
        flood = home.cause == "threshold" and len(self.courses) > _FLOOD
        known = sensor in round.values or flood or not self._is_watching(round)
        return passes and known and home.is_near(home.last.place, threshold)

    def _is_watching(self, round: Judged) -> bool:
        return self.valued and round.site.alarms.watched_sensors > 0

    def _is_wrong(self, sensor: int, round: Judged) -> bool | None:
        home, watching = self.homes[sensor], self._is_watching(round)
        if sensor not in self.courses:
            stayed = home.is_near(home.last.place, round.threshold(sensor))
            hides = home.away and (home.restored or (home.hiding != "unsure" and stayed))
            return bool(hides) if sensor in round.values or not watching else None
        if not watching and home.hiding in ("unknown", "unsure"):
            home.away = False
        if sensor in round.values or self._is_held(sensor, round):
            return home.away
        if self._is_let_off(sensor, round) or not (watching or home.away):
            home.away, home.starved = None, 0
            return False
        return home.away or None

    def _grow(self, reading: StepOutlier, round: Judged, proved: bool) -> bool:
        """Takes a reading into the course, and returns whether that raises the alarm again.

        A distance that missing sensors may have lengthened counts only as far as its own move explains it.
        """
        sensor, course, threshold = (
            reading.sensor,
            self.courses[reading.sensor],
            round.threshold(reading.sensor),
        )
        home, further = self.homes[sensor], proved and reading.distance > course.size
        if not course.revised and not further and home.has_returned(reading.value, threshold):
            self.courses[sensor] = course._replace(worse_rounds=0)
            return False
        drift = home.warmth.take_drift()
        if course.revised == "value":
            added = home.take_jump(reading.value - course.value, SLACK * threshold)
            course = course._replace(baseline=course.baseline + added, revised="distance")
        sure = home.last if home.proved else home.first
        moved = abs(reading.value - home.warmth.shift - sure.place)
        size, explained = course.size, int(sure.distance + moved)
        if not proved:
            reading = reading._replace(distance=min(reading.distance, explained))
        elif not home.proved:
            size = min(size, int(reading.distance + moved))
        if proved and course.revised:
            size += max(0, reading.distance - explained)
        pending = None if proved else course.revised
        course, raised = course._replace(size=size).after(
            reading, round.decision.round, threshold, round.site.alarms.on_rounds, drift, home.warmth.stir
        )
        self.courses[sensor] = course._replace(revised=pending)
        return raised
