"""The evidence on which homes rest: sensors' earlier values, and their channels' crowds."""

from collections.abc import Callable, Collection, Container, Iterator, Set
from copy import copy
from functools import cache
from itertools import pairwise
from statistics import median
from typing import Final, NamedTuple

from msgspec import Struct, field

from oddspan.detect.exact import StepOutlier
from oddspan.legacy.anchors import LOAD_ROUNDS, Anchor
from oddspan.legacy.census import ChannelCensus, count_crowds
from oddspan.legacy.judged import Judged, ValueRange, count_by_channel, is_among, without
from oddspan.legacy.outline import FEW, Outline
from oddspan.legacy.revised import RevisedTerms
from oddspan.legacy.warmth import LEAP
from oddspan.log.decision import Ranges
from oddspan.site.nearest import nearest

MEMORY_ROUNDS: Final = 120
"""For so long a saved value shows where its sensor belongs. In more, temperature could mislead."""
WIDEST: Final = 10
"""In thresholds. To lie somewhere in a wider crowd does not show that a sensor is back."""
_DEAD_ROUNDS: Final = 60
"""A few sensors that have been missing for so long are taken for dead gauges, and not for a crowd."""
_RECOUNT_ROUNDS: Final = 8
_FRESH_ROUNDS: Final = 8
"""An older value cannot show that a sensor has not moved, as temperature may have made up for the move."""


class View(NamedTuple):
    """A channel in one round."""

    outline: Outline
    lone: ValueRange | None
    grown: Callable[[], bool | None]
    """Whether it has a new crowd, which may be damage that was never listed. None if that is not known."""


Views = Callable[[int], View]
"""By channel."""


class Origins(Struct, omit_defaults=True):
    recent: dict[int, tuple[int, float]] = field(default_factory=dict)
    """By sensor, the last round that saved its value while it was not suspect, and that value in steps."""
    leapt_from: dict[int, tuple[int, float]] = field(default_factory=dict)
    """The same from before its last leap, which may have been a passing load's doing."""
    anchors: dict[int, Anchor] = field(default_factory=dict)
    plain: dict[str, bool] = field(default_factory=dict)
    """By channel, whether it has only one crowd. None is judged while a crowd could be missing."""
    counts: dict[str, list[tuple[ValueRange, int]]] = field(default_factory=dict)
    """For the others, while relays count them in full, each crowd of the last round and its readings."""
    missing: Ranges = field(default_factory=list)
    """From the last round that had a verdict."""
    outlines: dict[str, list[tuple[int, Outline]]] = field(default_factory=dict)
    """By channel, the crowds from each round on in which they changed."""
    turn: int = 0
    """Counts the verdicts, and begins again at `_DEAD_ROUNDS`."""
    fitful: Ranges = field(default_factory=list)
    """Those of `missing` that had a reading since it last began."""
    dead: Ranges = field(default_factory=list)
    presumed: dict[str, Ranges] = field(default_factory=dict)
    """By channel, the dead without which it was found plain. That holds until one of them returns."""
    censuses: dict[str, ChannelCensus] = field(default_factory=dict)
    unsettled: dict[str, Outline | None] = field(default_factory=dict)
    """By channel, its last crowds before a revision that may have moved them, until a round shows any."""

    def look(self, round: Judged, suspect: Collection[int], alarmed: Set[int], proved: Set[int]) -> Views:
        """Takes in the round's crowds. Earlier rounds have shown that the `proved` are outliers."""
        proved = {*proved, *(sensor for sensor, outlier in round.listed.items() if round.proves(outlier))}
        self._survey(round, suspect, alarmed & {*round.listed, *proved})
        self._take_census(round, suspect, proved)

        @cache
        def view(channel: int) -> View:
            crowds = round.crowds(channel, suspect)
            census = self.censuses.get(round.site.channels[channel].name)
            grown = cache(lambda: census is not None and census.has_new_crowd(round, channel, proved))
            return View(Outline.of(round, channel, crowds), self._lone_crowd(round, channel, crowds), grown)

        for index, channel in enumerate(round.site.channels):
            if channel.name in self.unsettled and (now := view(index).outline).crowds:
                before = self.unsettled.pop(channel.name)
                for sensor, anchor in self.anchors.items():
                    if round.channel(sensor) == index:
                        anchor.cross(before, now, round.threshold(sensor))
        return view

    def remember(self, round: Judged, suspect: Container[int], views: Views) -> None:
        number = round.decision.round
        if not number % MEMORY_ROUNDS:
            self.recent, self.leapt_from = (
                {s: known for s, known in each.items() if known[0] >= number - MEMORY_ROUNDS}
                for each in (self.recent, self.leapt_from)
            )
            self.anchors = {
                s: each for s, each in self.anchors.items() if not each.is_stale(number) or s in suspect
            }
        noted = {sensor: known.value for sensor, known in round.values.items() if sensor not in suspect}
        for sensor, value in noted.items():
            self._note(sensor, value, number, views(round.channel(sensor)).outline, round)
        for sensor in noted:
            if (anchor := self.anchors[sensor]).left is not None:
                beside = [self.anchors[each].off for each in nearest(round.site, sensor) if each in noted]
                anchor.compare(median(beside or [0]), number, round.threshold(sensor))
        if not round.has_verdict:
            return
        counted, self.counts, self.missing = self.counts, {}, round.missing
        for census in self.censuses.values():
            census.unheard = without(census.unheard, without(census.unheard, round.missing))
        for index, channel in enumerate(round.site.channels):
            due = channel.name in counted or not number % _RECOUNT_ROUNDS
            if due and self.plain.get(channel.name) is False and (counts := _full_counts(round, index)):
                self.counts[channel.name] = [*counts.items()]
            if not channel.threshold_steps:
                self.outlines.pop(channel.name, None)
            elif (now := views(index).outline).crowds:
                drawn = self.outlines.get(channel.name, [])
                if not drawn or drawn[-1][1] != now:
                    self.outlines[channel.name] = [*drawn[-MEMORY_ROUNDS:], (number, now)]

    def _note(self, sensor: int, value: int, seen: int, now: Outline, round: Judged) -> None:
        """Of the round `seen`, whose crowds are `now`."""
        before, threshold = self.before(sensor, round), round.threshold(sensor)
        if anchor := self.anchors.get(sensor):
            anchor.see(value, before, seen, now, round.k(sensor), threshold)
        else:
            self.anchors[sensor] = Anchor(value, now if now.crowds else None, seen, seen)
        if before is not None and abs(value - before) > threshold:
            # If it has only leapt back, the value in between was a load's.
            left, origin = self.leapt_from.get(sensor, (0, None))
            back = origin is not None and abs(value - origin) <= threshold and seen - left <= LOAD_ROUNDS + 1
            self.leapt_from[sensor] = (seen, value) if back else self.recent[sensor]
        self.recent[sensor] = seen, value

    def recall(self, round: Judged, suspect: Container[int]) -> None:
        seen = round.decision.round - 1
        for sensor, value in round.decision.earlier:
            if sensor not in suspect:
                then = self._outline_at(seen, sensor, round) or Outline([], 0, [])
                self._note(sensor, value, seen, then, round)
                self.anchors[sensor].compare(0, seen, round.threshold(sensor))

    def is_torn(self, sensor: int, round: Judged, now: Outline) -> bool:
        """As it is first listed: whether it has two possible homes. A load's value is taken off record."""
        anchor = self.anchors.get(sensor)
        if anchor and self.before(sensor, round) is None:
            anchor.lapsed = True
        if anchor and anchor.left is not None and not anchor.torn:
            anchor.torn = not self._was_loaded(sensor, round, now)
            if not anchor.torn:
                anchor.left, anchor.off = None, 0
                self.recent[sensor] = self.leapt_from.pop(sensor)
        return anchor is not None and anchor.torn

    def _was_loaded(self, sensor: int, round: Judged, now: Outline) -> bool:
        """Whether others shared its last leap, and are back: most neighbours, or all that read like it."""
        if self.before(sensor, round) is None or sensor not in self.leapt_from:
            return False
        (seen, value), (_, origin) = self.recent[sensor], self.leapt_from[sensor]
        leap, threshold = value - origin, round.threshold(sensor)
        if not leap or abs(self.anchors[sensor].off - leap) >= LEAP * threshold:
            return False
        if (then := self._outline_at(seen, sensor, round)) and _has_passed(value, sensor, then, now, round):
            return True

        def shared(other: int) -> bool:
            (_, loaded), (_, unloaded) = self.recent[other], self.leapt_from.get(other, self.recent[other])
            return min((loaded - each) / leap for each in (unloaded, round.values[other].value)) > 1 / 2

        heard = (each for each in nearest(round.site, sensor) if each in round.values)
        votes = [shared(each) for each in heard if self.recent.get(each, (None,))[0] == seen]
        return 2 * sum(votes) > len(votes)

    def gainsays(self, sensor: int, round: Judged, now: Outline) -> bool:
        """Whether the first of its saved values keeps the round's from showing that it is back."""
        anchor, value = self.anchors.get(sensor), round.values[sensor].value
        return anchor is not None and anchor.gainsays(value, now, round.k(sensor), round.threshold(sensor))

    def is_anchored(self, sensor: int, round: Judged, now: Outline | None) -> bool:
        """Whether the round shows it to be at its anchor."""
        anchor, known = self.anchors.get(sensor), round.values.get(sensor)
        place = anchor.place(now, round.k(sensor), round.threshold(sensor)) if anchor and now else None
        return bool(known and place is not None and abs(known.value - place) < LEAP * round.threshold(sensor))

    def left(self, round: Judged, channel: int) -> ValueRange | None:
        """The crowd that the round's newly suspect sensors have left, if only one has lost any."""
        before = self.counts.get(round.site.channels[channel].name)
        if not before or not round.lacks_the_same(self.missing, channel):
            return None
        now, losers = _full_counts(round, channel), list[ValueRange]()
        for was, count in before:
            heirs = [crowd for crowd in now if crowd.low <= was.high and was.low <= crowd.high]
            if len(heirs) != 1:
                return None
            losers += heirs * (now[heirs[0]] < count)
        return _narrow(losers[0], round, channel) if len(losers) == 1 else None

    def is_sudden(self, first: StepOutlier, round: Judged) -> bool:
        """Whether it has come to lie far from the others with no change in who is missing."""
        far = first.distance >= LEAP * round.threshold(first.sensor)
        return far and round.lacks_the_same(self.missing, round.channel(first.sensor))

    def is_deserted(self, first: StepOutlier, round: Judged) -> bool:
        """Whether a crowd lay at its value in the round before."""
        then = self._outline_at(round.decision.round - 1, first.sensor, round)
        return then is not None and any(not crowd.gap(first.value) for crowd in then.crowds)

    def vacated(self, first: StepOutlier, round: Judged) -> ValueRange | None:
        """The crowd that lay within a leap of its value in the round before, if that has leapt away.

        It must have lain about there in three of four remembered rounds. Else a load may have put it there.
        """
        number, leap = round.decision.round, LEAP * round.threshold(first.sensor)
        then = self._outline_at(number - 1, first.sensor, round)
        drawn = self.outlines.get(round.site.channels[round.channel(first.sensor)].name, [])
        starts = [*(max(since, number - MEMORY_ROUNDS) for since, _ in drawn), number]
        away = sum(
            stop - start
            for (start, stop), (_, outline) in zip(pairwise(starts), drawn, strict=True)
            if all(crowd.gap(first.value) >= max(leap, first.distance / 2) for crowd in outline.crowds)
        )
        if 4 * away > number - starts[0]:
            return None
        reach, crowds = min(leap, first.distance - leap), then.crowds if then else []
        return next((crowd for crowd in crowds if crowd.gap(first.value) < reach), None)

    def lost(self, sensor: int, round: Judged) -> Ranges:
        """Who has gone missing since the last verdict or, if that did not judge the sensor, all that are."""
        return round.missing if is_among(sensor, self.missing) else without(round.missing, self.missing)

    def before(self, sensor: int, round: Judged) -> float | None:
        seen, value = self.recent.get(sensor, (0, None))
        return value if seen >= round.decision.round - MEMORY_ROUNDS else None

    def other_readings(self, sensor: int, round: Judged, now: Outline) -> Iterator[float]:
        """In a channel's only crowd, where else its earlier values could put it now.

        Bands show the crowd's move only roughly, and a value just after a leap may be a load's.
        """
        for seen, value in filter(None, (self.recent.get(sensor), self.leapt_from.get(sensor))):
            then = self._outline_at(seen, sensor, round)
            if then and self.recent[sensor][0] - seen <= LOAD_ROUNDS:
                yield value + then.mean_move(now)

    def start_anew(self, sensor: int, value: float, seen: int, outline: Outline | None) -> None:
        self.recent[sensor], self.anchors[sensor] = (seen, value), Anchor(value, outline, seen, seen)
        self.leapt_from.pop(sensor, None)

    def put_back(self, sensor: int, anchor: Anchor | None, round: Judged, now: Outline) -> None:
        """Only the anchor that it had before it was retired counts."""
        for each in self.recent, self.leapt_from, self.anchors:
            each.pop(sensor, None)
        if anchor:
            self.anchors[sensor] = copy(anchor)
            if (place := anchor.place(now, round.k(sensor), round.threshold(sensor))) is not None:
                self.recent[sensor] = round.decision.round, place

    def before_at_present_warmth(self, sensor: int, round: Judged, now: Outline) -> float | None:
        """`before`, moved as its crowd has moved since. Else another crowd may have taken its place."""
        settings, threshold = round.site.channels[round.channel(sensor)], round.threshold(sensor)
        k, plain = settings.k, self.plain.get(settings.name)
        for seen, before in filter(None, (self.recent.get(sensor), self.leapt_from.get(sensor))):
            if seen < round.decision.round - MEMORY_ROUNDS:
                return None
            fresh = seen >= round.decision.round - _FRESH_ROUNDS
            if (then := self._outline_at(seen, sensor, round)) is None:
                crowded = any(each.gap(before) <= LEAP * threshold for each in now.crowds)
                return before if fresh or crowded else None
            if plain:  # Its crowd is better evidence than a value that cannot be brought up to date.
                fresh = seen == round.decision.round - 1
            if (move := then.move(before, now, k, threshold)) is None and not fresh:
                return None
            moved = before + (move if move and abs(move) > threshold else 0)
            if not _has_passed(moved, sensor, then, now, round):
                return moved
        return None

    def _outline_at(self, seen: int, sensor: int, round: Judged) -> Outline | None:
        """Of its channel, in the round `seen`."""
        drawn = self.outlines.get(round.site.channels[round.channel(sensor)].name, [])
        return next((each for since, each in reversed(drawn) if since <= seen), None)

    def company(self, sensor: int, round: Judged) -> list[int]:
        """The sensors that read like it when its earlier value was saved."""
        (seen, value), threshold = self.recent[sensor], round.threshold(sensor)
        if seen < round.decision.round - _FRESH_ROUNDS:
            return []
        near = (
            s for s, known in self.recent.items() if known[0] >= seen and abs(known[1] - value) < threshold
        )
        return [each for each in near if round.channel(each) == round.channel(sensor)]

    def _survey(self, round: Judged, suspect: Collection[int], odd: Container[int]) -> None:
        """A channel's first whole view decides. Later, damage could pass for a crowd, or break one up.

        So only a channel without any suspect sensor gets another chance, once it has long had one crowd.
        `odd` are the suspects that make no crowd. The others may be listed because one of theirs was missing.
        """
        if not round.has_verdict:
            return
        self._follow_the_dead(round)
        for index, channel in enumerate(round.site.channels):
            if round.has_regained(self.presumed.get(channel.name, []), index):
                del self.plain[channel.name], self.presumed[channel.name]
            known = self.plain.get(channel.name)
            if known or (known is False and round.decision.round % MEMORY_ROUNDS):
                continue
            if known is False and (
                any(round.channel(sensor) == index for sensor in suspect)
                or self._was_parted(channel.name, round)
            ):
                continue
            dead = count_by_channel(round.site, self.dead)[index]
            dead *= dead <= FEW * round.size(index)
            if (
                not channel.threshold_steps
                or (spare := channel.k - round.missing_by_channel[index] + dead) < 0
            ):
                continue
            listed = round.decision.channels[index].threshold
            if round.bands(index) and (spare == channel.k or all(len(round.near(o)) < spare for o in listed)):
                self.plain[channel.name] = count_crowds(round, index, odd, channel.threshold_steps) == 1
                if dead and self.plain[channel.name]:
                    self.presumed[channel.name] = self.dead

    def _was_parted(self, channel: str, round: Judged) -> bool:
        """Whether it has had several crowds within `MEMORY_ROUNDS`."""
        for since, outline in reversed(self.outlines.get(channel, [])):
            if len(outline.crowds) > 1 or since <= round.decision.round - MEMORY_ROUNDS:
                return len(outline.crowds) > 1
        return False

    def _take_census(self, round: Judged, suspect: Collection[int], proved: Container[int]) -> None:
        for index, channel in enumerate(round.site.channels):
            if not round.has_verdict or not channel.threshold_steps:
                continue
            if census := self.censuses.get(channel.name):
                census.recount(round, index, proved)
            elif round.bands(index):
                census = self.censuses[channel.name] = ChannelCensus.of(round, index, proved)
            if not census or not self.plain.get(channel.name):
                continue
            if census.parted is not None or not round.decision.round % _RECOUNT_ROUNDS:
                census.follow_parting(round, index, suspect)
            if census.can_place(round, index, suspect) and (
                lone := self._lone_crowd(round, index, round.crowds(index, suspect))
            ):
                census.place(round, index, lone)

    def census(self, sensor: int, round: Judged) -> ChannelCensus | None:
        return self.censuses.get(round.site.channels[round.channel(sensor)].name)

    def _follow_the_dead(self, round: Judged) -> None:
        heard = without([(0, round.site.sensors)], round.missing)
        absent = without(without(self.missing, self.fitful), heard)
        self.dead = without(self.dead, heard) if self.turn else absent
        self.fitful = without(round.missing, absent) if self.turn else []
        self.turn = (self.turn + 1) % _DEAD_ROUNDS

    def _lone_crowd(self, round: Judged, channel: int, crowds: list[ValueRange]) -> ValueRange | None:
        """The one in which all sound sensors of the channel belong, if the round shows such a crowd."""
        settings = round.site.channels[channel]
        if len(crowds) != 1 or not self.plain.get(settings.name) or not round.hears_most(channel):
            return None
        census = self.censuses.get(settings.name)
        return None if census and census.parted is not None else _narrow(crowds[0], round, channel)

    def revise(self, terms: RevisedTerms) -> None:
        self.recent, self.leapt_from = (
            {s: (seen, value * terms.scale(s)) for s, (seen, value) in each.items() if s not in terms.moved}
            for each in (self.recent, self.leapt_from)
        )
        self.anchors = {sensor: each for sensor, each in self.anchors.items() if sensor not in terms.moved}
        for sensor, anchor in self.anchors.items():
            anchor.scale(terms.scale(sensor))
        last = {name: drawn[-1][1] for name, drawn in self.outlines.items()} | self.unsettled
        self.unsettled = {
            each.after.name: (before := last.get(each.before.name)) and before.scaled(each.scale)
            for each in terms.successions
            if each.after.name not in terms.kept_crowds or each.before.name in self.unsettled
        }
        # If most sensors are displaced, it is the others that have changed places.
        self.censuses = {
            each.after.name: census.revised(each.scale, each.displaced, terms.added)
            for each in terms.successions
            if (census := self.censuses.get(each.before.name))
            and each.stayed > sum(stop - start for start, stop in each.displaced)
            and (each.after.threshold_steps or 0) <= LEAP * census.gap * each.scale
        }
        kept = [*terms.kept_channels()]
        self.plain = {new: self.plain[old] for old, new in kept if old in self.plain}
        self.presumed = {new: self.presumed[old] for old, new in kept if old in self.presumed}
        self.outlines = {
            new: [(since, each.scaled(scale)) for since, each in self.outlines[old]]
            for new, (old, scale) in terms.kept_crowds.items()
            if old in self.outlines
        }
        self.counts = {name: [] for name in self.counts}


def _has_passed(before: float, sensor: int, then: Outline, now: Outline, round: Judged) -> bool:
    """Whether all that read like that have left too, though none went missing, as when a lorry has passed."""
    reach, bands = LEAP * round.threshold(sensor), round.bands(round.channel(sensor))
    crowded = any(not crowd.gap(before) for crowd in then.crowds) and now.missing <= then.missing
    return crowded and all(ValueRange(band.low, band.high).gap(before) > reach / 2 for band in bands)


def _narrow(crowd: ValueRange, round: Judged, channel: int) -> ValueRange | None:
    return (
        crowd
        if crowd.high - crowd.low <= WIDEST * (round.site.channels[channel].threshold_steps or 1)
        else None
    )


def _full_counts(round: Judged, channel: int) -> dict[ValueRange, int]:
    return (
        {} if any(band.at_least for band in round.bands(channel)) else round.headcounts(channel, round.listed)
    )
