"""Outlier alarms in the rounds of versions 1 to 3, and their handing over to the present rules."""

from collections.abc import Collection, Container, Mapping

from msgspec import field, structs

from oddspan.detect.exact import StepOutlier
from oddspan.legacy import homes
from oddspan.legacy.former.homes import LEAP, FormerHome
from oddspan.legacy.judged import Judged, ValueRange
from oddspan.legacy.origins import Origins
from oddspan.legacy.outliers import Episodic, LegacyOutliers, LegacyReading, Remarks
from oddspan.legacy.retired import Retired
from oddspan.legacy.revised import OWN_CAUSES, Cause, RevisedTerms
from oddspan.legacy.severity import LegacyCourse, outlier_severity
from oddspan.legacy.versions import former_course, has_former_rules
from oddspan.legacy.warmth import CommonModeDrift, Witness
from oddspan.log.decision import Decision, Explanation
from oddspan.log.values import Value, values_of
from oddspan.site.model import Site
from oddspan.site.nearest import nearest


class FormerTerms(RevisedTerms):
    """A new name made another channel, and a new unit changed nothing."""

    def scale(self, sensor: int) -> float:
        before, after = self._channels(sensor)
        return before.resolution / after.resolution

    def _has_moved(self, sensor: int) -> dict[Cause, bool]:
        before, after = self._channels(sensor)
        old_zero, new_zero = (site.zeros([sensor]).item() for site in self.sites)
        return {"channel": before.name != after.name, "zero": old_zero != new_zero}

    def moves_value(self, sensor: int) -> bool:
        return any(self._has_moved(sensor).values())


class FormerOutliers(Episodic, tag=3):
    homes: dict[int, FormerHome] = field(default_factory=dict)
    """Without one, the verdict alone clears the alarm."""
    origins: dict[int, int] = field(default_factory=dict)
    """For a sensor on its way to an alarm, its value in the round before it was first listed."""
    leapt_from: dict[int, int] = field(default_factory=dict)
    """The same for one that has leapt to hide others. Only the present rules use it."""
    previous: Decision | None = None
    """The last round, for its values."""
    evidence: Origins = field(default_factory=Origins)
    """Gathered for the present rules, to which earlier damage would else be a crowd that was always there."""
    changed: set[int] = field(default_factory=set)
    """Those in alarm whose values a revision has changed by the present rules too, unlike a new name."""
    retired: dict[int, Retired] = field(default_factory=dict)
    """Only the present rules use it."""

    def look(self, round: Judged, timed: Collection[int], judged: Container[int]) -> dict[int, bool | None]:
        wrong = {} if has_former_rules(round.decision) else self._look(round, timed, judged)
        proved = {sensor for sensor, remarks in self.remarks.items() if not remarks.uncertain}
        suspect = {*timed, *round.listed, *wrong}
        views = self.evidence.look(round, suspect, self.courses.keys(), proved)
        self.evidence.remember(round, suspect, views)
        return wrong

    def _look(self, round: Judged, timed: Collection[int], judged: Container[int]) -> dict[int, bool | None]:
        previous = self.previous
        self._note_origins(round, timed)
        wrong: dict[int, bool | None] = {}
        suspect = {*timed, *round.listed}
        for sensor, home in list(self.homes.items()):
            if outlier := round.listed.get(sensor):
                home.see_listed(outlier, round.decision.round)
            elif not home.unlisted:
                home.relieved = home.relieved or _brings_company(round, home)
            unlisted = sensor in judged and not outlier
            known = round.values.get(sensor) if unlisted else None
            if unlisted and not home.unlisted and home.is_explained(known, round.threshold(sensor)):
                del self.homes[sensor]
                continue
            if known:
                peers = round.values_by_channel[round.channel(sensor)]
                home.see_company(known.value, peers, round.threshold(sensor))
                self.note_value(known, round)
            home.follow(nearest(round.site, sensor) if round.decision.values else (), round.values, suspect)
            if unlisted:
                home.unlisted += 1
                home.away = not home.holds(known.value) if known else home.away
                self.returns.pop(sensor, None)
                # A round without any values is of a mesh that watches nobody, where none will ever come.
                wrong[sensor] = home.away if round.decision.values else bool(home.away)
        hiders = self._hiders().keys() - self.courses.keys()
        self._note_leaps(hiders, previous, round)
        return dict.fromkeys(hiders, True) | wrong

    def follow(self, sensor: int, round: Judged) -> tuple[LegacyReading, int] | None:
        raised = self._follow(sensor, round)
        return raised and (LegacyReading(*raised[0]), raised[1])

    def _follow(self, sensor: int, round: Judged) -> tuple[StepOutlier, int] | None:
        before, outlier = self.courses.get(sensor), round.listed.get(sensor)
        if outlier is None:
            return self._follow_hidden(sensor, round) if before else self._raise_hider(sensor, round)
        threshold, delay = round.threshold(sensor), round.site.alarms.on_rounds
        if before is None:
            course, raised = LegacyCourse.starting(outlier.distance, outlier, round.decision.round), True
        elif has_former_rules(round.decision):
            course, raised = former_course(before, outlier, round.decision, threshold, delay)
        else:
            course, raised = self._grown(outlier, round)
        self.courses[sensor] = course
        raised = self.note_listing(outlier, round, raised, True)
        if sensor not in self.homes and not has_former_rules(round.decision):
            self._find_home(outlier, round)
        return (outlier, outlier_severity(course.size, threshold)) if raised else None

    def newly_hidden(self, sensor: int, delay: int) -> bool:
        """Keeps its remarks up to date. Call this once a round."""
        home, was = self.homes.get(sensor), self.remarks[sensor]
        if home is None or not home.away or (home.unlisted < delay and not was.hiding):
            return False
        self.remarks[sensor] = was._replace(hiding=home.hiding, hiders=tuple(home.hiders))
        return not was.hiding

    def awaiting(self) -> list[int]:
        return sorted(
            (s for s in self.homes if self.homes[s].unlisted), key=lambda s: bool(self.homes[s].away)
        )

    def carry_over(self, terms: RevisedTerms) -> None:
        self.origins, self.leapt_from, self.previous = {}, {}, None
        site = terms.sites[0]
        for sensor, course in self.courses.items():
            if not terms.keeps(sensor):
                threshold = site.channels[site.channel_of[sensor]].threshold_steps or 1
                home = homes.Home.at(course.value, course.distance, [], threshold, site.revision)
                home.proved, home.grown = not self.remarks[sensor].uncertain, None
                self.retired[sensor] = Retired.of(sensor, site, home, self.evidence)
        self.evidence.revise(present := RevisedTerms(*terms.sites))
        for each in self.retired.values():
            each.carry_over(present, self.evidence)
        self.changed.update(sensor for sensor in self.courses if sensor in present.moved)

    def revise(self, sensor: int, terms: RevisedTerms) -> Cause | None:
        if not (changes := terms.changes(sensor)):
            return None
        self.courses[sensor] = terms.carry(self.courses[sensor], sensor)
        if terms.moves_value(sensor):
            self.homes.pop(sensor, None)
        elif home := self.homes.get(sensor):
            home.revise(terms.scale(sensor))
            return None if home.away else changes[0]
        return changes[0]

    def confirm(self, sensor: int) -> None:
        self.changed.discard(sensor)

    def is_in_doubt(self, sensor: int) -> bool:
        return True

    def drop(self, sensor: int) -> Remarks:
        self.homes.pop(sensor, None)
        self.changed.discard(sensor)
        return super().drop(sensor)

    def upgraded(self, site: Site, round: int, causes: Mapping[int, Cause]) -> LegacyOutliers:
        """A home that was guessed becomes unknown. `site` is under the last round's revision."""
        present = LegacyOutliers(
            self.courses, self.remarks, self.returns, origins=self.evidence, retired=self.retired
        )
        present.valued, present.first_homes = bool(self.previous and self.previous.values), True
        for sensor, course in self.courses.items():
            threshold = site.channels[site.channel_of[sensor]].threshold_steps or 1
            was, remarks = self.homes.get(sensor), self.remarks[sensor]
            shift, listed = (was.shift, was.listed.value) if was else (0, course.value)
            distance = was.listed.distance if was else course.distance
            # Whom the last listing missed is not known, so it shows nobody to have moved.
            home = homes.Home.at(listed - shift, distance, [(0, site.sensors)], threshold, site.revision)
            home.proved, home.cause = not remarks.uncertain, causes.get(sensor)
            if home.cause in OWN_CAUSES and sensor not in self.changed:
                home.cause = None
            home.grown = None
            if self.evidence.plain.get(site.channels[site.channel_of[sensor]].name) is False:
                home.plain = False
            if anchor := self.evidence.anchors.get(sensor):
                anchor.torn |= anchor.left is not None
            if was:
                home.span = None if was.origin is None else ValueRange(was.origin, was.origin)
                home.warmth = CommonModeDrift(
                    shift, witnesses={s: Witness(at, shift) for s, at in was.offsets.items()}
                )
                home.unlisted, home.away, home.hiding = was.unlisted, was.away or None, was.hiding
                home.hider, home.hiders = was.hiding == "hides", [*was.hiders]
                home.place = remarks.value - shift
                present.valued |= bool(was.offsets or was.away)
            elif home.cause not in OWN_CAUSES:
                home.unlisted = round - 1 - course.seen
            present.homes[sensor] = home
        return present

    def _grown(self, reading: StepOutlier, round: Judged) -> tuple[LegacyCourse, bool]:
        sensor, delay = reading.sensor, round.site.alarms.on_rounds
        drift = self.homes[sensor].take_drift() if sensor in self.homes else None
        course = _rebased(self.courses[sensor], reading)
        return course.after(reading, round.decision.round, round.threshold(sensor), delay, drift)

    def _follow_hidden(self, sensor: int, round: Judged) -> tuple[StepOutlier, int] | None:
        """Damage may grow on the way into a crowd, and within it."""
        home, threshold = self.homes.get(sensor), round.threshold(sensor)
        if home is None or not home.away or sensor not in round.values:
            return None
        reading = _as_reading(round.values[sensor], threshold, self.remarks[sensor])
        self.courses[sensor], raised = self._grown(reading, round)
        return (reading, outlier_severity(self.courses[sensor].size, threshold)) if raised else None

    def _note_origins(self, round: Judged, timed: Container[int]) -> None:
        self.origins = {sensor: value for sensor, value in self.origins.items() if sensor in timed}
        if self.previous and (new := [sensor for sensor in round.listed if sensor not in timed]):
            before = values_of(self.previous)
            self.origins.update((sensor, before[sensor].value) for sensor in new if sensor in before)
        valued = round.decision.values or any(channel.top for channel in round.decision.channels)
        lean = structs.replace(round.decision, unreached=[], no_reading=[], explanation=Explanation())
        self.previous = lean if valued else None

    def _note_leaps(self, hiders: Collection[int], previous: Decision | None, round: Judged) -> None:
        self.leapt_from = {sensor: value for sensor, value in self.leapt_from.items() if sensor in hiders}
        before = values_of(previous) if previous and hiders else {}
        for sensor in (each for each in hiders if each in before and each in round.values):
            if abs(round.values[sensor].value - before[sensor].value) >= LEAP * round.threshold(sensor):
                self.leapt_from.setdefault(sensor, before[sensor].value)

    def _find_home(self, outlier: StepOutlier, round: Judged) -> None:
        sensor, histograms = outlier.sensor, round.explanation.histograms
        bands = histograms[round.channel(sensor)] if histograms else []
        home = FormerHome.of(outlier, self.origins.pop(sensor, None), bands, round.threshold(sensor))
        home.see_listed(outlier, round.decision.round)
        self.homes[sensor] = home

    def _hiders(self) -> Mapping[int, FormerHome]:
        """Each sensor that has come to hide an outlier, and that outlier's home."""
        return {hider: home for home in self.homes.values() if home.away for hider in home.failed_alike}

    def _raise_hider(self, sensor: int, round: Judged) -> tuple[StepOutlier, int]:
        hidden, threshold = self._hiders()[sensor], round.threshold(sensor)
        known, uncertain = hidden.hiders[sensor], self.remarks[hidden.listed.sensor].uncertain
        home = self.homes[sensor] = hidden.shared_with(known)
        home.origin = self.leapt_from.pop(sensor, None)
        home.see_company(known.value, round.values_by_channel[round.channel(sensor)], threshold)
        self.courses[sensor] = LegacyCourse.starting(home.listed.distance, home.listed, round.decision.round)
        self.remarks[sensor] = Remarks(
            known.value, round.site.revision, uncertain, "hides", tuple(home.hiders)
        )
        return _as_reading(known, threshold, self.remarks[sensor]), outlier_severity(
            home.listed.distance, threshold
        )


def _rebased(course: LegacyCourse, outlier: StepOutlier) -> LegacyCourse:
    if course.revised is None:
        return course
    moved = outlier.value - course.value
    own, baseline = (0.0, course.baseline + moved) if course.revised == "value" else (moved, course.baseline)
    added = max(0, round(outlier.distance - course.distance - abs(own)))
    return course._replace(size=course.size + added, baseline=baseline)


def _brings_company(round: Judged, home: FormerHome) -> bool:
    """Whether readings are back for want of which it may have been an outlier.

    A returning crowd's values are not saved, so an absence that lasted all along is enough.
    """
    sensor, value, _, _ = home.listed
    channel, threshold = round.channel(sensor), round.threshold(sensor)
    if not (returns := round.returns_by_channel[channel]):
        return False
    peers = round.values_by_channel[channel].values()
    near = [each.sensor for each in peers if each.sensor != sensor and abs(each.value - value) < threshold]
    return any(
        back.first <= home.since or any(back.start <= each < back.stop for each in near) for back in returns
    )


def _as_reading(known: Value, threshold: int, remarks: Remarks) -> StepOutlier:
    """Of a sensor that is no outlier, so the threshold bounds a distance that the round does not give."""
    distance = threshold if known.distance is None else known.distance
    return StepOutlier(known.sensor, known.value, distance, not remarks.uncertain)
