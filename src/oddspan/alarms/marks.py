"""The one rule by which a sensor's readings page: for a first rise, for growth and for a relapse alike.

1. A sensor's *course* holds its last listings in the order of their instants, each with the number of sound
   readings before it. A missing reading counts for nothing, and a fuller verdict replaces a lesser.
2. A *spell* ends with `off` sound readings in a row.
3. A listing is *news* unless it lies within the *deadband* of its spell's last *mark* before it, or else of
   its first. The deadband is `Terms.band`, or half of the mark's distance if that is certain and more.
   An uncertain mark may yet fall, so it has none for the certain listings from before it.
   A listing is also news if its distance is twice the mark's, and `Terms.band` more. Missing sensors lengthen
   a distance, so that listing must be certain, or its verdict must cover as many sensors as the mark's.
   What a revision adds to a distance does not count.
4. News is counted as in `tracks.py`. Once it has lasted for `on` listings, their median becomes a mark.
5. If a fuller verdict shows a listing's reading sound, the listing falls, and so does its mark. Uncertain
   listings of that value are then no news, or a logger that is always late would page for each batch.

Whatever has changed a course, it is read again from its beginning. So the order of arrival hides nothing.
"""

from bisect import bisect_left
from collections.abc import Callable, Container, Iterator
from functools import partial
from operator import attrgetter
from typing import Final, NamedTuple

from msgspec import Struct, field

from oddspan.alarms.chronology import Placement
from oddspan.alarms.stretches import is_among, union, without
from oddspan.alarms.tracks import ABSENCES_TO_FORGET, RESTING_INSTANTS, SWEEP_INSTANTS, Delays
from oddspan.log.decision import Ranges, count_of, ranges
from oddspan.site.model import Site

DEADBAND: Final = 4
"""An outlier's, in thresholds. With less, noise at the threshold raises alarms again and again."""
LONG: Final = 2**31
"""Stands for so many sound readings that nothing before them bears on what follows, under any delays."""
KEPT_LISTINGS: Final = 256
"""More lets a later record complete a count, but enlarges checkpoints."""
_FLOOD_LISTINGS: Final = 65_536
"""In a flood, the sensors share so many."""
_LEAST_DELAYS: Final = 8
"""But each keeps so many times `on`, and one without an alarm keeps no more."""
_KEPT_MARKS: Final = 64
_KEPT_RANGES: Final = 64
_KEPT_FALLEN: Final = 8
_SAME_SHARE: Final = 1 / 4
"""Of its deadband, which is one threshold, within which a listing has a fallen one's value."""
_INSTANT: Final = attrgetter("instant")


class Terms(NamedTuple):
    """What a sensor's steps mean under one revision."""

    unit: str
    per_kelvin: float
    resolution: float
    zero: float
    band: int
    """The least deadband."""

    @classmethod
    def of(cls, sensor: int, site: Site, band: int) -> "Terms":
        _, zero, per_kelvin, resolution = site.gauging([sensor]).ravel().tolist()
        return cls(site.channels[site.channel_of[sensor]].unit, per_kelvin, resolution, zero, band)

    def is_like(self, other: "Terms") -> bool:
        """Whether values can be compared. No station knows the temperature that a new slope needs."""
        return self[:2] == other[:2]

    def level(self, value: int) -> float:
        """In its unit, with its zero added back."""
        return value * self.resolution + self.zero

    @property
    def threshold(self) -> float:
        """An outlier's, in its unit."""
        return self.band / DEADBAND * self.resolution


def outlier_terms(sensor: int, site: Site) -> Terms:
    return Terms.of(sensor, site, DEADBAND * (site.channels[site.channel_of[sensor]].threshold_steps or 1))


class ListedReading(Struct, array_like=True, gc=False):
    instant: int
    value: int
    distance: int
    certain: bool
    revision: int
    time_ms: int | None = None
    is_grave: bool = False
    """As news, it need not last."""
    quiet: int = 0
    """The sound readings since the listing before it."""
    is_mark: bool = False
    covered: int | None = None
    """How many readings its verdict had, if its distance is that verdict's from their k-th nearest."""


class News(NamedTuple):
    mark: ListedReading
    last: ListedReading
    """The listing with which it had lasted."""
    former: ListedReading | None
    """The mark whose deadband it has left. A new spell has none."""


class Course(Struct, omit_defaults=True):
    listings: list[ListedReading] = field(default_factory=list)
    arrivals: list[int] = field(default_factory=list)
    """Their instants, in the order in which they came."""
    terms: dict[int, Terms] = field(default_factory=dict)
    """By revision."""
    added: dict[int, float] = field(default_factory=dict)
    """By revision: what that one and those before it have added to its distance, in its unit."""
    quiet: int = LONG
    """The sound readings since the last listing."""
    forgotten: Ranges = field(default_factory=list)
    """The instants of the listings that have had their say. No verdict brings those again."""
    fallen: list[ListedReading] = field(default_factory=list)
    """The last listing of each value that has."""
    shown: list[ListedReading] = field(default_factory=list)
    """The marks that pages have shown since its alarm was last acknowledged."""
    marks: list[ListedReading] = field(default_factory=list)
    """Those of the last spell. This and what follows spare it from reading all listings in every round."""
    began: int = 0
    """The instant at which the last spell did."""
    last_mark: int | None = None
    """Its instant, in whichever spell."""
    count: int = 0
    is_stale: bool = False
    ended: int | None = None
    """The instant of the listing after which a spell was made to end, though no reading was sound."""

    def at(self, instant: int) -> ListedReading | None:
        index = self._index(instant)
        is_there = index < len(self.listings) and self.listings[index].instant == instant
        return self.listings[index] if is_there else None

    def begins_after(self, instant: int) -> bool:
        """Whether that instant comes before all its listings, also those that it has forgotten."""
        firsts = [each.instant for each in self.listings[:1]] + [first for first, _ in self.forgotten[:1]]
        return all(instant < each for each in firsts)

    def append(self, own: ListedReading, rule: Delays) -> None:
        """It comes after all readings so far."""
        own.quiet, self.quiet = self.quiet, 0
        self.listings.append(own)
        self.arrivals.append(own.instant)
        if own.quiet >= rule.off:
            self.marks, self.began = [], own.instant
        mark = self.marks[-1] if self.marks else None
        is_news = self._is_news(own, mark)
        self.count = self.count + ABSENCES_TO_FORGET if is_news else max(self.count - 1, 0)
        self.is_stale |= is_news and (own.is_grave or self.count >= ABSENCES_TO_FORGET * rule.on)
        if mark and own.certain and not is_news and not self.is_comparable(own, mark):
            own.is_mark = self.is_stale = True  # Values can tell again.
            if self.has_shown(mark):
                self.show(own)

    def insert(self, own: ListedReading, rule: Delays, sound: Callable[[int, int], int]) -> None:
        """`sound` counts the sound readings from one instant up to another."""
        index = self._index(own.instant)
        quiet, later = self._quiet(index), self.listings[index : index + 1]
        if not quiet and not later:
            return self.append(own, rule)
        if not index:
            own.quiet = LONG
        elif self.ended is not None and self.listings[index - 1].instant <= self.ended < own.instant:
            own.quiet = quiet
        else:
            own.quiet = min(quiet, sound(self.listings[index - 1].instant + 1, own.instant))
        self._set_quiet(index, min(quiet, sound(own.instant + 1, later[0].instant if later else 2**62)))
        self.listings.insert(index, own)
        self.arrivals.append(own.instant)
        self.is_stale = True

    def replace(self, old: ListedReading, new: ListedReading) -> None:
        """By another verdict's listing on its instant. A mark stays unless that lies elsewhere."""
        new.quiet, new.time_ms = old.quiet, old.time_ms or new.time_ms
        new.is_mark = old.is_mark and self.covers(old, new)
        self.listings[self._index(old.instant)] = new
        differs = (old.value, old.certain) != (new.value, new.certain)
        self.is_stale |= old.is_mark or differs or bool(self.fallen)

    def add_sound(self, instant: int, rule: Delays) -> None:
        index = self._index(instant)
        quiet = self._quiet(index) + 1
        self._set_quiet(index, quiet if quiet < rule.reach else LONG)
        if index == len(self.listings):
            self.count = max(self.count - 1, 0)
        else:
            self.is_stale |= quiet <= rule.reach

    def overrule(self, old: ListedReading, rule: Delays) -> None:
        del self.listings[index := self._index(old.instant)]
        quiet = old.quiet + 1 + self._quiet(index)
        self._set_quiet(index, quiet if quiet < rule.reach else LONG)
        others = [each for each in self.fallen[-_KEPT_FALLEN:] if not self.covers(each, old, _SAME_SHARE)]
        self.fallen, self.is_stale = [*others, old], True
        self.shown = [each for each in self.shown if each.instant != old.instant]

    def news(self, rule: Delays) -> list[News]:
        """Marks what has lasted since it was last asked. The gravest comes last."""
        found = []
        while self.is_stale and (news := self._first_news(rule)):
            news.mark.is_mark = True
            found.append(news)
        self.is_stale = False
        return sorted(found, key=lambda each: self.gravity(each.mark))

    def adopt(self, own: ListedReading, quiet: int) -> None:
        """Marks the reading that another judge's page showed. Without it or any mark, it begins anew."""
        alike = [e for e in self.listings if (e.value, e.revision) == (own.value, own.revision)]
        if not (alike or self.has_marks):
            self.forget(self.listings)
            own.quiet, self.quiet, self.listings, alike = LONG, quiet, [own], [own]
        for mark in ([each for each in alike if each.is_mark] or alike)[-1:]:
            mark.is_mark = self.is_stale = True
            self.show(mark)

    def unmark(self, instant: int) -> None:
        self.listings[self._index(instant)].is_mark, self.is_stale = False, True
        self.shown = [each for each in self.shown if each.instant != instant]

    @property
    def has_marks(self) -> bool:
        return any(each.is_mark for each in self.listings)

    def end(self) -> None:
        """Its next listings are a new spell."""
        if self.marks:
            self.quiet, self.count, self.ended = LONG, 0, self.listings[-1].instant

    def has_ended(self, off: int) -> bool:
        """Whether the spell of its last mark has."""
        return self.last_mark is not None and (self.quiet >= off or not self.marks)

    def stands_at(self, value: int, revision: int) -> bool:
        """Whether that is the value of its last listing."""
        last = self.listings[-1]
        return revision == last.revision and abs(value - last.value) < _SAME_SHARE * self.terms[revision].band

    def spells(self, off: int) -> Iterator[list[ListedReading]]:
        starts = [index for index, each in enumerate(self.listings) if each.quiet >= off or not index]
        return (self.listings[a:b] for a, b in zip(starts, [*starts[1:], None], strict=False))

    def forget(self, listings: list[ListedReading]) -> None:
        """The longer of the rests around each remains, so that no spells are joined or parted."""
        instants = [each.instant for each in listings]
        for instant in instants:
            gone = self.listings.pop(index := self._index(instant))
            self._set_quiet(index, max(gone.quiet, self._quiet(index)))
        if len(instants) == 1 and self.forgotten and self.forgotten[-1][1] == instants[0]:
            self.forgotten[-1] = self.forgotten[-1][0], instants[0] + 1
        else:
            self.forgotten = union(self.forgotten, ranges(instants))[-_KEPT_RANGES:]

    def shorten(self, most: int) -> None:
        """Forgets the listings that came first. The last marks stay."""
        while len(self.arrivals) > most:
            if (oldest := self.at(self.arrivals.pop(0))) and not oldest.is_mark:
                self.forget([oldest])
            elif oldest:
                self.forget([each for each in self.listings if each.is_mark][:-_KEPT_MARKS])

    def has_shown(self, own: ListedReading) -> bool:
        return any(self.is_comparable(each, own) and self._stands_for(each, own) for each in self.shown)

    def show(self, mark: ListedReading) -> None:
        self.shown = [*self.shown[-_KEPT_MARKS:], mark]

    def is_comparable(self, one: ListedReading, other: ListedReading) -> bool:
        return one.revision == other.revision or self.terms[one.revision].is_like(self.terms[other.revision])

    def covers(self, mark: ListedReading, own: ListedReading, share: float = 1) -> bool:
        """Whether it lies within that share of the mark's deadband. Without like values, distances tell."""
        then = self.terms[mark.revision]
        deadband = share * (max(then.band, mark.distance / 2) if mark.certain else then.band)
        if own.revision == mark.revision:
            return abs(own.value - mark.value) < deadband
        if (now := self.terms[own.revision]).is_like(then):
            return abs(now.level(own.value) - then.level(mark.value)) < deadband * then.resolution
        scale = now.resolution / then.resolution if now.unit == then.unit else then.band / now.band
        return not own.certain or abs(own.distance * scale - mark.distance) < deadband

    def gravity(self, own: ListedReading) -> float:
        """Its distance, in least deadbands."""
        return own.distance / self.terms[own.revision].band

    def is_refuted(self, own: ListedReading) -> bool:
        return not own.certain and any(self.covers(each, own, _SAME_SHARE) for each in self.fallen)

    def note_terms(self, revision: int, terms: Terms) -> None:
        used = {each.revision for each in (*self.listings, *self.fallen, *self.shown)}
        self.terms = {each: self.terms[each] for each in sorted(used)} | {revision: terms}
        self.added = {each: self.added[each] for each in self.terms if each in self.added}

    def note_revised(self, own: ListedReading, terms: Terms, is_alike: bool) -> None:
        """Before its first listing under a revision, which `is_alike` if it has changed no distance."""
        last = self.listings[-1]
        leap = own.distance * terms.resolution - last.distance * self.terms[last.revision].resolution
        if added := self.added.get(last.revision, 0) + (0 if is_alike else max(leap, 0)):
            self.added[own.revision] = added
        self.note_terms(own.revision, terms)

    def _is_news(self, own: ListedReading, mark: ListedReading | None) -> bool:
        is_doubted = mark and own.certain and not mark.certain and own.instant < mark.instant
        is_covered = mark and not is_doubted and self._stands_for(mark, own)
        return not is_covered and not self.is_refuted(own)

    def _stands_for(self, mark: ListedReading, own: ListedReading) -> bool:
        return self.covers(mark, own) and not self._has_grown(mark, own)

    def _has_grown(self, mark: ListedReading, own: ListedReading) -> bool:
        """By its distance, as when the others take a load and it takes none."""
        if own.covered is None or not (own.certain or own.covered >= (mark.covered or LONG)):
            return False
        then, now = self.terms[mark.revision], self.terms[own.revision]
        revised = self.added.get(own.revision, 0) - self.added.get(mark.revision, 0)
        growth = (own.distance * now.resolution - revised) / then.resolution - mark.distance
        return growth >= max(mark.distance, then.band) and now.is_like(then)

    def _first_news(self, rule: Delays) -> News | None:
        """The count as it stood tells of its last listing, as what it has forgotten may have a part."""
        count, run, due = 0, list[tuple[ListedReading, ListedReading | None]](), ABSENCES_TO_FORGET * rule.on
        last = self.listings[-1] if self.count >= due else None
        self.marks, self.last_mark, self.count = [], None, 0
        for spell in self.spells(rule.off):
            self.marks, self.began = [each for each in spell if each.is_mark], spell[0].instant
            mark = self.marks[0] if self.marks else None
            self.last_mark = self.marks[-1].instant if mark else self.last_mark
            for own in spell:
                count, mark = max(count - own.quiet, 0), own if own.is_mark else mark
                if own is mark or not self._is_news(own, mark):
                    count = max(count - 1, 0)
                    continue
                if own.is_grave:
                    return News(own, own, mark)
                run.append((own, mark))
                if (count := count + ABSENCES_TO_FORGET) >= due or own is last:
                    by_value = sorted(run[-rule.on :], key=lambda each: self._level(each[0]))
                    median, former = by_value[len(by_value) // 2]
                    return News(median, own, former)
        self.count = max(count - self.quiet, 0)
        return None

    def _level(self, own: ListedReading) -> float:
        return self.terms[own.revision].level(own.value)

    def _index(self, instant: int) -> int:
        if not self.listings or instant > self.listings[-1].instant:
            return len(self.listings)
        return bisect_left(self.listings, instant, key=_INSTANT)

    def _quiet(self, index: int) -> int:
        return self.listings[index].quiet if index < len(self.listings) else self.quiet

    def _set_quiet(self, index: int, quiet: int) -> None:
        if index < len(self.listings):
            self.listings[index].quiet = quiet
        else:
            self.quiet = quiet


class Changed(NamedTuple):
    """The sensors whose courses a verdict has changed."""

    listed: set[int]
    """With a new reading, or with the proof of an uncertain one."""
    overruled: set[int]


class Courses(Struct, omit_defaults=True):
    """Of one condition. A sensor that has not been listed for weeks has none."""

    of: dict[int, Course] = field(default_factory=dict)
    since: int | None = None
    """Up to this instant an earlier release has judged. What its verdicts had is not known to be sound."""

    def take(
        self,
        listed: dict[int, ListedReading],
        unknown: Ranges,
        at: Placement,
        rule: Delays,
        terms: Callable[[int], Terms],
    ) -> Changed:
        """The other sensors that the verdict covers are sound, but for the `unknown` ones."""
        for sensor, course in self.of.items() if at.set_back else ():
            if course.quiet >= rule.off and is_among(sensor, at.set_back):
                self.of[sensor] = Course()
        known, taken = at.earlier.of(rule.aspect) if at.earlier else [], Changed(set(), set())
        covered = without(at.own.of(rule.aspect), unknown) if unknown else at.own.of(rule.aspect)
        for sensor, course in self.of.items():
            is_resting = course.quiet == LONG and (
                not course.listings or course.listings[-1].instant < at.instant
            )
            if is_resting or sensor in listed or not is_among(sensor, covered):
                continue
            if not (old := course.at(at.instant)):
                if not is_among(sensor, known):
                    course.add_sound(at.instant, rule)
            elif not (old.certain or is_among(sensor, at.rivals)):
                course.overrule(old, rule)
                taken.overruled.add(sensor)
        is_last, is_fuller = at.is_last, at.is_fuller and (self.since is None or at.instant > self.since)
        for sensor, own in listed.items():
            course = self.of.get(sensor) or self.of.setdefault(sensor, Course())
            if own.revision not in course.terms:
                course.note_terms(own.revision, terms(sensor))
            if is_last and not course.at(own.instant):
                course.append(own, rule)
            elif not _take_late(course, sensor, own, at, rule, is_fuller or not is_among(sensor, known)):
                continue
            taken.listed.add(sensor)
        return taken

    def news(self, rule: Delays) -> list[tuple[int, Course, list[News]]]:
        """By rising sensor."""
        stale = sorted(sensor for sensor, course in self.of.items() if course.is_stale)
        return [(sensor, self.of[sensor], self.of[sensor].news(rule)) for sensor in stale]

    def shorten(self, listed: set[int], alarmed: Container[int], at: Placement, rule: Delays) -> None:
        least = _LEAST_DELAYS * rule.on
        most = max(min(KEPT_LISTINGS, _FLOOD_LISTINGS // (len(listed) or 1)), least)
        for sensor in listed:
            self.of[sensor].shorten(most if sensor in alarmed else least)
        if not at.late and not at.instant % SWEEP_INSTANTS:
            oldest = at.instant - RESTING_INSTANTS
            self.of = {s: each for s, each in self.of.items() if s in alarmed or _last(each) > oldest}

    def clear(self, sensor: int) -> None:
        """Forgets the marks and the listings around them, so that only further listings count."""
        if course := self.of.get(sensor):
            told = (part for part in course.spells(LONG) if any(each.is_mark for each in part))
            course.forget([each for part in told for each in part])
            course.fallen, course.shown, course.marks = [], [], []
            course.last_mark, course.count, course.is_stale = None, 0, True

    def break_counts(self, stop: int) -> None:
        """No listing before that instant counts towards further news."""
        for course in self.of.values():
            if early := [each for each in course.listings if each.instant < stop and not each.is_mark]:
                course.forget(early)
                course.count, course.is_stale = 0, True

    def settle(self) -> None:
        """For new delays, which must make no news of listings that had come to rest."""
        for course in self.of.values():
            rested = [*course.spells(LONG)][: None if course.quiet == LONG else -1]
            course.forget([each for part in rested for each in part if not each.is_mark])


def _take_late(
    course: Course, sensor: int, own: ListedReading, at: Placement, rule: Delays, counts: bool
) -> bool:
    """Returns whether it is a new reading, or a proof. It `counts` unless a verdict as full came before."""
    old, is_second = course.at(own.instant), is_among(sensor, at.rivals)
    if old is None:
        if is_new := is_second or (counts and not is_among(own.instant, course.forgotten)):
            course.insert(own, rule, partial(_sound, course, sensor, at, rule))
        return is_new
    is_new = (own.certain and not old.certain) or (is_second and own.value != old.value)
    if is_new or (counts and own.value == old.value and own.certain >= old.certain):
        course.replace(old, own)
    return is_new


def _sound(course: Course, sensor: int, at: Placement, rule: Delays, first: int, stop: int) -> int:
    count = 0
    for instants in at.chronology.covering(sensor, first, stop, rule.aspect):
        count += count_of(without([instants], course.forgotten))
        if count >= rule.reach:
            return LONG
    return count


def _last(course: Course) -> int:
    return max([*(each.instant for each in course.listings[-1:]), *(b for _, b in course.forgotten[-1:]), 0])
