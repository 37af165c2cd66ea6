"""How bad an alarm is, and when an outlier has become so much worse that its alarm is raised again.

1. An outlier's *size* is the distance that raised it. Its severity is 1 at d, and one more for each doubling.
2. It has grown to its present distance or, if that is more, by its value's move that is too fast for heat.
   A distance that is not certain counts only as far as the sensor's own move explains it.
3. Once it has doubled, and grown by 4 d, in `on_rounds` listings, it is raised again at that size. As in
   `tracks.py`, a listing that shows less takes back half of one. The same goes for the distance that its
   last rise showed, which after a move can be far below its size. If that distance has doubled one of the
   listings that made the rise, it must pass the same count, or it was a *spike*, and what followed counts.
   That must pass the count in its turn, as a blow may ring down.
4. What a revision does to its value or its distance is no growth, and hides none.
5. An alarm that sensors share has severity 1 for up to nine of them, and one more for each power of ten.

The value counts because a failing member can pass other members' readings, and its distance then shrinks.

These rules always read a sensor's listings in the order of their instants. A late one is put in its place,
and those after it are read again. That gives the rises that would have come in time. Each is paged, unless
the page before or after it has shown as much.
"""

import math
from bisect import bisect_left
from collections.abc import Callable, Iterable
from functools import lru_cache
from itertools import pairwise
from typing import Final, NamedTuple, Self

import numpy as np
from msgspec import Struct, field

from oddspan.alarms.tracks import ABSENCES_TO_FORGET, Spell
from oddspan.detect.exact import StepOutlier
from oddspan.site.model import Site

CREEP_ROUNDS: Final = 4
"""The baseline follows the value by a threshold in so many rounds, which is faster than heat moves it."""
LEAST_GROWTH: Final = 4
"""In thresholds. With less, noise at the threshold raises alarms again and again."""
_MOST_CELSIUS: Final = 80
TRAIL_DELAYS: Final = 24
"""A trail holds at most so many times `on_rounds` listings."""


class Terms(NamedTuple):
    """What a sensor's steps mean under one revision."""

    revision: int
    unit: str
    resolution: float
    zero: float
    threshold: int
    per_kelvin: float = 0

    @classmethod
    def of(cls, sensor: int, site: Site) -> Self:
        channel = site.channels[site.channels_of([sensor])[0]]
        _, zero, per_kelvin, resolution = site.gauging([sensor]).ravel().tolist()
        return cls(site.revision, channel.unit, resolution, zero, channel.threshold_steps or 1, per_kelvin)

    def conversion(self, new: "Terms", before: float, after: float) -> tuple[float, float, float]:
        """The scales of a distance and of a value, and the value's jump. It read `before`, and then `after`.

        Between two units the thresholds stand for each other, and only the distance can show growth. No
        station knows what a new `per_kelvin` adds, so it excuses any move that a temperature could give.
        """
        is_relabelled = math.isclose(self.threshold * self.resolution, new.threshold * new.resolution)
        if new.unit != self.unit and not is_relabelled:
            return new.threshold / self.threshold, 0, after
        scale, jump = self.resolution / new.resolution, (self.zero - new.zero) / new.resolution
        reach = abs(new.per_kelvin - self.per_kelvin) * _MOST_CELSIUS / new.resolution
        return scale, scale, jump + min(max(after - (before * scale + jump), -reach), reach)


class Unlisting(NamedTuple):
    """The first value after a listing, from a verdict that did not list its sensor."""

    instant: int
    value: int
    distance: int | None
    revision: int


class Footing(NamedTuple):
    """The last certain listing or, until there is one, the one that began the spell."""

    value: float
    distance: float
    certain: bool
    revision: int


class Stride(Struct, array_like=True):
    """One listing of an outlier that is in alarm, and how that leaves its course."""

    instant: int
    value: float
    distance: float
    baseline: float = 0
    """Where its value would be if only heat had moved it."""
    size: int = 0
    """It is 0 before any spell was due."""
    is_fixed: bool = False
    """What came before it is forgotten, so it is not read again."""
    skipped: int = 0
    """It also stands for so many like it, straight before it."""
    listing: StepOutlier | None = None
    time_ms: int | None = None
    revision: int = 0
    """That of its `listing`. All else is in the course's terms."""
    after: Unlisting | None = None
    is_start: bool = False
    """Its spell is due here."""
    has_paged: bool = False
    """Its spell has. The start of any other can only lower the size."""
    footing: Footing | None = None
    score: int = 0
    """The count of rule 3."""
    rises: bool = False
    is_told: bool = False
    """A page has shown it, or as much."""
    is_shown: bool = False
    risen_at: int = 0
    """The distance of the last rise, if that was less than its size."""
    alike_for: int = 0
    """So many revisions before that of its `listing` gave its channel the same distances."""
    risen_from: int = 0
    """The least distance of the listings that made the last rise."""
    on_trial: int = 0
    """The count for that rise's own distance, while it may have been a spike."""

    @property
    def certain(self) -> bool:
        return bool(self.listing and self.listing.certain)

    @property
    def trusted(self) -> float:
        """Its distance, as far as its own move explains that."""
        value, distance, *_ = self.footing or (self.value, self.distance)
        return min(self.distance, distance + abs(self.value - value))

    @property
    def counts(self) -> bool:
        """Those after it would read otherwise without it."""
        return bool(self.score or self.is_start or self.is_shown or self.rises or self.on_trial)

    @property
    def state(self) -> object:
        return (
            self.size,
            self.baseline,
            self.score,
            self.footing,
            self.risen_at,
            self.risen_from,
            self.on_trial,
        )


class Course(Struct, array_like=True):
    """An outlier since it was last raised, in the steps of its `terms`."""

    terms: Terms
    size: int
    baseline: float
    seen: int
    """These three are of its newest listing."""
    value: float
    distance: float
    """These two are of its last certain listing or, unless it is `certain`, of the one that raised it."""
    certain: bool
    worse_rounds: int = 0
    revised: bool = False
    """Only 0.4.0 kept these two."""
    trail: list[Stride] = field(default_factory=list)
    """By instant."""
    unit_since: int = 0
    """The last revision across which its values cannot be compared."""

    @classmethod
    def starting(cls, outlier: StepOutlier, instant: int, terms: Terms) -> Self:
        _, value, distance, certain = outlier
        return cls(terms, distance, value, instant, value, distance, certain)

    def severity(self, size: int = 0) -> int:
        return max(1, (max(size, self.size) // self.terms.threshold).bit_length())

    def take(
        self, outlier: StepOutlier, instant: int, time_ms: int | None, site: Site, is_new: bool = True
    ) -> bool:
        """Returns whether that listing rises. One that is not new can only come from a fuller verdict."""
        trail, own = self._trail(), self._in_terms(outlier, site)
        at = bisect_left(trail, instant, key=lambda each: each.instant)
        is_known = at < len(trail) and trail[at].instant == instant
        if not (is_new or (is_known and own.value == trail[at].value and own.distance < trail[at].distance)):
            return False
        if not is_known:
            trail.insert(at, Stride(instant, own.value, own.distance))
        if abs((stride := trail[at]).value - own.value) >= 1:  # It is a second record.
            stride.value, stride.is_told, stride.is_shown, stride.rises = own.value, False, False, False
        stride.distance, stride.time_ms, stride.revision = (
            own.distance,
            time_ms or stride.time_ms,
            site.revision,
        )
        stride.alike_for = _alike_for(site, int(site.channels_of([outlier.sensor])[0]))
        stride.listing = outlier._replace(certain=outlier.certain or stride.certain)
        self._read_from(at, site.alarms.on_rounds)
        return stride.rises

    def overrule(self, instant: int, on_rounds: int) -> None:
        if own := self.last_listed(instant.__eq__):
            own.listing, own.rises = None, False
            self._read_from(self.trail.index(own), on_rounds)

    def start(self, spells: Iterable[Spell], is_tracked: Callable[[int], bool], on_rounds: int) -> None:
        """Of its listings that are tracked, these spells are now made."""
        starts = {}
        for spell in spells:
            own = [each for each in self.trail if spell.has(each.instant)]
            if due := next((each for each in own if each.listing and each.instant >= spell.due), None):
                starts[due.instant] = any(each.has_paged for each in own)
        for at, each in enumerate(self.trail):
            new = each.instant in starts, starts.get(each.instant, each.has_paged)
            if new != (each.is_start, each.has_paged) and is_tracked(each.instant):
                each.is_start, each.has_paged = new
                self._read_from(at, on_rounds)

    def page(self, is_doubted: bool, anyway: Stride | None = None) -> Stride | None:
        """The worst of the rises that no page has told of, and of that listing. All then count as told.

        It `is_doubted` while its listings are being overruled. A spell's start then moves along them all.
        """
        due = [anyway] if anyway else []
        for at, each in enumerate(self.trail):
            if each.rises and not each.is_told and (each.certain or not (is_doubted and each.is_start)):
                each.is_told = True
                due += [each] * (not self._was_shown(at))
        if worst := max(due, key=lambda each: each.trusted, default=None):
            worst.is_shown = True
        return worst

    def last_listed(self, among: Callable[[int], bool]) -> Stride | None:
        """Of those whose instants are `among`."""
        return next((each for each in reversed(self.trail) if each.listing and among(each.instant)), None)

    def shorten(self, instant: int, tracked_from: int, on_rounds: int) -> None:
        """Forgets what nothing can change, the middle of an even row, and else what is furthest."""
        trail, reach = self.trail, ABSENCES_TO_FORGET * on_rounds
        if (past := bisect_left(trail, tracked_from, key=lambda each: each.instant) - 1) > 0:
            trail[past].is_fixed = True
            del trail[:past]
        at = bisect_left(trail, instant, key=lambda each: each.instant)
        for index in at + reach + on_rounds, at - on_rounds:
            if reach <= index < len(trail) - on_rounds and self._is_even(trail[index - reach : index + 2]):
                trail[index + 1].skipped += trail[index].skipped + 1
                del trail[index]
        if len(trail) > TRAIL_DELAYS * on_rounds:
            far = (
                range(reach, at - reach) if 2 * at > len(trail) else range(len(trail) - reach, at + reach, -1)
            )
            gone = trail.pop(index := min(far, key=lambda each: self._worth(each, on_rounds)))
            trail[index].is_fixed |= gone.counts

    @property
    def _least(self) -> int:
        return LEAST_GROWTH * self.terms.threshold

    def _is_doubled(self, distance: float, since: float) -> bool:
        return distance - since >= max(since, self._least)

    def _worth(self, index: int, on_rounds: int) -> tuple[bool, bool]:
        values = [each.value for each in self.trail[index - on_rounds : index + 2]]
        return self.trail[index].counts, max(values) - min(values) >= self._least

    def _is_even(self, row: list[Stride]) -> bool:
        """Whether its last but one adds nothing, whatever may come before the row."""
        first, *_, own, last = row
        is_peak = all(each is own or each.trusted < own.trusted for each in row)
        if own.counts or own.after or is_peak or first.revision != last.revision:
            return False
        if last.instant - first.instant != sum(each.skipped + 1 for each in row[1:]):
            return False
        values, distances = [each.value for each in row], [each.trusted for each in row]
        return max(max(values) - min(values), max(distances) - min(distances)) < self._least

    def _was_shown(self, at: int) -> bool:
        """By the next page, or by the one before if that was for a rise which has since moved.

        A fixed listing that was no worse stands for the pages that are forgotten.
        """
        own = self.trail[at]
        before = [each for each in self.trail[:at] if each.is_shown][-1:]
        after = [each for each in self.trail[at:] if each.is_shown or (each.is_fixed and not each.score)][:1]
        return any(
            max(abs(own.value - each.value), (own.distance - each.distance) * own.certain)
            < max(each.distance * each.certain, self._least)
            for each in (*(each for each in before if not each.rises), *after)
        )

    def _read_from(self, first: int, on_rounds: int) -> None:
        trail = self.trail
        for at in range(first, len(trail)):
            if (own := trail[at]).is_fixed:
                break
            state = own.state
            self._read(own, trail[at - 1] if at else Stride(own.instant, 0, 0), on_rounds)
            if own.rises:
                self._put_on_trial(at, on_rounds)
            if own.state == state and at > first:
                break
        if (last := trail[-1]).size and last.footing:
            self.size, self.baseline, self.seen = last.size, last.baseline, last.instant
            self.value, self.distance, *_ = last.footing

    def _put_on_trial(self, at: int, on_rounds: int) -> None:
        """Any listing counts towards a spell's start, but only a worse one towards a further rise."""
        own, pairs = self.trail[at], pairwise([Stride(0, 0, 0), *self.trail[:at]])
        counted = [b for a, b in pairs if b.listing and (own.is_start or b.score > a.score)]
        distances = [max(int(each.trusted), 1) for each in [*counted, own][-on_rounds:]]
        lesser = [each for each in distances if self._is_doubled(own.trusted, each)]
        count = ABSENCES_TO_FORGET * (len(distances) - len(lesser))
        own.risen_from, own.on_trial = (min(lesser), count) if lesser else (0, 0)

    def _follow_trial(self, own: Stride, on_rounds: int) -> bool:
        """Returns whether its mark was a spike's, and is now lower."""
        lasting = max(own.risen_from, int(own.trusted))
        own.on_trial += -1 if self._is_doubled(own.risen_at or own.size, lasting) else ABSENCES_TO_FORGET
        if not own.on_trial:
            own.risen_at, own.on_trial = lasting, ABSENCES_TO_FORGET * (lasting > own.risen_from)
            return True
        if own.on_trial >= ABSENCES_TO_FORGET * on_rounds:
            own.on_trial = 0
        return False

    def _read(self, own: Stride, earlier: Stride, on_rounds: int) -> None:
        """Rules 1 to 4. A certain listing corrects the size, for missing sensors and for revisions."""
        creep = self.terms.threshold * (own.instant - earlier.instant) / CREEP_ROUNDS
        own.baseline = earlier.baseline + min(max(own.value - earlier.baseline, -creep), creep)
        own.size, own.score, own.footing, own.rises = earlier.size, earlier.score, earlier.footing, False
        own.risen_at, own.risen_from, own.on_trial = earlier.risen_at, earlier.risen_from, earlier.on_trial
        if not own.listing:
            return
        footing = Footing(own.value, own.distance, own.certain, own.revision)
        if (old := own.footing) and own.certain and own.size:
            if not old.certain:
                own.size = min(own.size, int(own.distance + abs(own.value - old.value)))
            if self.unit_since <= old.revision < own.revision - own.alike_for:
                added = int(own.distance - max(own.trusted, old.distance - abs(own.value - old.value)))
                own.size = max(own.size + added, 1)
                own.risen_at = own.risen_at and max(own.risen_at + added, 1)
        own.footing = footing if own.certain else old
        has_fallen = bool(own.on_trial) and self._follow_trial(own, on_rounds)
        growth = int(max(own.trusted - own.size, abs(own.value - own.baseline)))
        has_grown = bool(own.size) and growth >= max(own.size, self._least)
        is_further = bool(own.risen_at) and self._is_doubled(own.trusted, own.risen_at)
        is_worse = has_grown or is_further
        if has_fallen and not is_worse:
            own.size, own.baseline = own.risen_at, own.value
        own.score = max(own.score + (ABSENCES_TO_FORGET if is_worse else -1), 0)
        if is_worse and own.score >= ABSENCES_TO_FORGET * on_rounds:
            own.size = max(own.size + growth * has_grown, distance := max(int(own.trusted), 1))
            own.risen_at = distance if distance < own.size else 0
            own.baseline, own.score, own.rises = own.value, 0, True
        own.rises |= own.is_start and (own.has_paged or not own.size)
        is_anew = own.rises if own.is_start else own.has_paged and not own.size
        if is_anew or (own.is_start and own.distance < own.size and not is_worse):
            own.size, own.baseline, own.score = max(int(own.distance), 1), own.value, 0
        if is_anew:
            own.footing, own.risen_at = footing, 0

    def _trail(self) -> list[Stride]:
        """Without one, it goes on from where it stands."""
        if not self.trail:
            footing = Footing(self.value, self.distance, self.certain, self.terms.revision - self.revised)
            own = Stride(
                self.seen, self.value, self.distance, self.baseline, self.size, True, footing=footing
            )
            own.score, self.worse_rounds, self.revised = ABSENCES_TO_FORGET * self.worse_rounds, 0, False
            self.trail = [own]
        return self.trail

    def _in_terms(self, outlier: StepOutlier, site: Site) -> StepOutlier:
        """Its terms only go forward, as late verdicts under one revision alternate with newer rounds."""
        if site.revision > self.terms.revision:
            self._convert(Terms.of(outlier.sensor, site), outlier.value)
        if site.revision == self.terms.revision:
            return outlier
        scale, gain, jump = Terms.of(outlier.sensor, site).conversion(self.terms, outlier.value, self.value)
        value, distance = round(outlier.value * gain + jump), round(outlier.distance * scale)
        return outlier._replace(value=value, distance=distance)

    def _convert(self, new: Terms, value: int) -> None:
        scale, gain, jump = self.terms.conversion(new, self.value, value)
        parts: list[Course | Stride] = [self, *self._trail()]
        for each in parts:
            each.baseline, each.value = each.baseline * gain + jump, each.value * gain + jump
            each.size, each.distance = each.size and max(round(each.size * scale), 1), each.distance * scale
        for stride in self.trail:
            stride.risen_at = math.ceil(stride.risen_at * scale)
            stride.risen_from = math.ceil(stride.risen_from * scale)
            if old := stride.footing:
                stride.footing = old._replace(value=old.value * gain + jump, distance=old.distance * scale)
        self.terms, self.unit_since = new, self.unit_since if gain else new.revision


def distance_terms(site: Site, channel: int) -> object:
    """All that turns readings into that channel's distances."""
    sensors, own = np.flatnonzero(site.channel_of == channel), site.channels[channel]
    sensors = sensors[site.measures(sensors)]
    return own.k, own.unit, sensors.tobytes(), site.gauging(sensors).tolist()


@lru_cache(256)
def _alike_for(site: Site, channel: int) -> int:
    """How many revisions in a row, up to this one, have left that channel's distances alone."""
    first, lane = site, site.lanes[channel]
    terms = site.previous and distance_terms(site, channel)
    while (
        (old := first.previous) and lane in old.lanes and distance_terms(old, old.lanes.index(lane)) == terms
    ):
        first = old
    return site.revision - first.revision


def absence_severity(sensors: int) -> int:
    return len(str(sensors))
