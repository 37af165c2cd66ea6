"""The count by which an absence or a limit raises an alarm, in whatever order its verdicts come.

A sensor's *track* holds the instants at which the condition was present, and those around them at which it
was absent. It is read in the order of the instants:

1. A presence adds two to the count, and an absence takes one back. An instant that is unknown changes
   nothing.
2. With `on` presences' worth the sensor is *due*, and a *spell* has begun. That ends with `off` absences in a
   row, after which the count begins anew.
3. Each spell is *told* once. A verdict that fills a gap may complete a spell, or split a told one in two.
4. An absence overrules a presence that was `DOUBTFUL`.
5. New delays revive no spell that had ended, and make none of presences that had come to rest.

Sensors with equal tracks share a stretch, and a sound one has none. A track that no verdict can change any
more is dropped, but for the instants of its spells. Any other rests until one does.
"""

from bisect import bisect, bisect_left
from collections.abc import Iterator
from functools import lru_cache
from itertools import pairwise
from typing import Final, NamedTuple

from msgspec import Struct, field

from oddspan.alarms.chronology import Aspect, Placement
from oddspan.alarms.stretches import (
    common,
    is_among,
    joined,
    marked,
    overlay,
    put_in,
    sensors_of,
    take_out,
    union,
    value_at,
    without,
)
from oddspan.log.decision import Ranges

ABSENCES_TO_FORGET: Final = 2
"""So many rounds without a condition take back one round with it. More raises more alarms from noise."""
ABSENT, DOUBTFUL, PRESENT, GRAVE = range(4)
"""What is known of an instant. One that is `GRAVE` is due at once."""
_TOLD: Final = 4
"""A bit beside those."""
_MOST_RUNS: Final = 64
_KEPT_RUNS: Final = 16
"""A longer track has its beginning summed up, but never so near the last verdict's instant, or its end."""
_MOST_DOUBTFUL_RUNS: Final = 256
"""For one that may yet be split or disproved, which what is summed up cannot be."""
RESTING_INSTANTS: Final = 100_000
"""Five weeks of usual rounds."""
SWEEP_INSTANTS: Final = 1024

_Run = tuple[int, int, int]


class Delays(NamedTuple):
    on: int
    off: int
    aspect: Aspect
    """The sensors that would have been listed, had the condition been present."""
    awaited: Aspect | None
    """Those of which no late verdict can still bring a presence. With None, any that a verdict has met."""

    @property
    def reach(self) -> int:
        """So many absences part what comes before them from what comes after."""
        return max(self.off, ABSENCES_TO_FORGET * self.on)


class Presence(NamedTuple):
    level: int
    pace: int = 1
    """Only one presence in so many instants counts."""
    instants: int = 1
    """It stands for so many, up to its verdict's."""


class SensorTrack(NamedTuple):
    runs: tuple[_Run, ...] = ()
    """Stretches of instants, with their levels."""
    pace: int = 1

    def untold(self) -> "SensorTrack":
        return SensorTrack(tuple(joined((a, b, level & ~_TOLD) for a, b, level in self.runs)), self.pace)

    def with_run(self, first: int, stop: int, level: int, over: tuple[int, ...]) -> "SensorTrack":
        """It fills what is unknown, and replaces the levels in `over`."""
        runs = self.runs
        if not runs or runs[-1][1] <= first:
            return SensorTrack((*runs[:-1], *joined([*runs[-1:], (first, stop, level)])), self.pace)
        start, end = max(bisect_left(runs, (first,)) - 2, 0), bisect(runs, (stop + 1,))
        cut = overlay(runs[start:end], [(first, stop, level)])
        own = (
            (
                a,
                b,
                old
                if new is None or (old is not None and old & ~_TOLD not in over)
                else new | _told(old, new),
            )
            for a, b, old, new in cut
        )
        return SensorTrack((*runs[:start], *joined(own), *runs[end:]), self.pace)


class Spell(NamedTuple):
    first: int
    due: int
    stop: int | None
    """None while it lasts."""
    told: bool

    def has(self, instant: int) -> bool:
        return self.first <= instant and (self.stop is None or instant < self.stop)


class TrackCount(NamedTuple):
    spells: tuple[Spell, ...]
    score: int
    """The count of rule 1."""
    quiet: int
    """The absences since the last presence that counted."""

    @property
    def lasts(self) -> bool:
        return bool(self.spells) and self.spells[-1].stop is None


@lru_cache(4096)
def _tally(track: SensorTrack, on: int, off: int) -> TrackCount:
    spells: list[Spell] = []
    score = quiet = began = 0
    due, told, last = None, False, track.runs[0][0] - 1 if track.runs else 0
    for first, stop, level in track.runs:
        if level == ABSENT:
            score, quiet, last = max(score - (stop - first), 0), quiet + stop - first, stop - 1
            if due is not None and quiet >= off:
                spells.append(Spell(began, due, stop, told))
                score, due, told = 0, None, False
        elif counted := range(first if level & _TOLD else max(first, last + track.pace), stop, track.pace):
            if due is None:
                lacking = 1 if level >= GRAVE else max(on - score // ABSENCES_TO_FORGET, 1)
                began, due = began if score else first, next(iter(counted[lacking - 1 :]), None)
                score += ABSENCES_TO_FORGET * len(counted)
            quiet, last, told = 0, counted[-1], told or bool(level & _TOLD)
    return TrackCount((*spells, *([] if due is None else [Spell(began, due, None, told)])), score, quiet)


class Tracks(Struct, omit_defaults=True):
    """Of one condition. For each verdict: `take` it, `tell` those that are `due`, and then `rest`."""

    awake: list[tuple[int, int, SensorTrack]] = field(default_factory=list)
    resting: list[tuple[int, int, SensorTrack]] = field(default_factory=list)
    on: int = 1
    off: int = 0
    """The delays at the last verdict. This one is 0 before the first."""
    spent: list[tuple[int, int, Ranges]] = field(default_factory=list)
    """The instants of the presences that have made spells, where those may have left their tracks."""

    def unseen(self, sensors: Ranges, at: Placement) -> Ranges:
        """Without those whose presence it has had already, which the chronology may have forgotten."""
        if not (at.late and sensors):
            return sensors
        had = [(a, b) for a, b, track in (*self.awake, *self.resting) if value_at(at.instant, track.runs)]
        had += [(a, b) for a, b, instants in self.spent if is_among(at.instant, instants)]
        return without(sensors, without(union(had), at.rivals))

    def take(
        self, present: list[tuple[int, int, Presence]], listed: Ranges, at: Placement, rule: Delays
    ) -> None:
        """`present` is what is new among the `listed`."""
        if self.off and (self.on, self.off) != rule[:2]:
            self._leave_behind(rule)
        self.on, self.off = rule.on, rule.off
        if at.set_back:
            self.untell(common(at.set_back, sensors_of(self.resting)))
        if not (present or self.awake or (at.late and self.resting)):
            return
        now = at.instant
        near = (each for each in self.resting if each[2].runs[0][0] <= now < each[2].runs[-1][1])
        self._wake(sensors_of([*present, *(near if at.late else ())]))

        def changed() -> Iterator[tuple[int, int, SensorTrack | None]]:
            cut = overlay(self.awake, present)
            tracks = [(a, b, (track or SensorTrack(), presence)) for a, b, track, presence in cut]
            absent = overlay(marked(at.own.of(rule.aspect), True), marked(listed, True))
            for a, b, both, is_absent in overlay(tracks, ((a, b, not on) for a, b, _, on in absent)):
                track, presence = both or (None, None)
                if track and presence:
                    level, pace, instants = presence
                    track = SensorTrack(track.runs, pace).with_run(
                        now + 1 - instants, now + 1, level, (*range(level),)
                    )
                elif track and is_absent:
                    track = track.with_run(now, now + 1, ABSENT, () if at.rivals else (DOUBTFUL,))
                yield a, b, track

        self.awake = joined(changed())
        self._catch_up(sensors_of(present), at, rule)

    def due(self) -> list[tuple[int, int, Spell]]:
        """The sensors that have a spell which is not told, each with the first such."""
        untold = ((a, b, [s for s in tally.spells if not s.told]) for a, b, tally in self._tallies())
        return [(start, stop, spells[0]) for start, stop, spells in untold if spells]

    def lasting(self) -> list[tuple[int, int, int]]:
        """The sensors that are in a spell, with their absences so far."""
        return [(start, stop, tally.quiet) for start, stop, tally in self._tallies() if tally.lasts]

    def tell(self, sensors: Ranges) -> None:
        def told(track: SensorTrack) -> SensorTrack:
            spells = _tally(track, self.on, self.off).spells
            runs = ((a, b, v | _TOLD if v and any(s.has(a) for s in spells) else v) for a, b, v in track.runs)
            return SensorTrack(tuple(joined(runs)), track.pace)

        put_in(self.awake, [(a, b, told(track)) for a, b, track in take_out(self.awake, sensors)])

    def tell_of(self, sensors: Ranges, instant: int) -> None:
        """Their presence at that instant has been told, whatever their count."""
        for start, stop, track in take_out(self.awake, sensors):
            put_in(
                self.awake, [(start, stop, track.with_run(instant, instant + 1, PRESENT | _TOLD, (PRESENT,)))]
            )

    def untell(self, sensors: Ranges, lasting: bool = False) -> None:
        """Forgets their told spells, so that only further presences count. With `lasting`, only the last."""
        self._wake([] if lasting else sensors)
        for start, stop, track in take_out(self.awake, sensors):
            spells = _tally(track, self.on, self.off).spells
            self._forget(
                start, stop, track, [s for s in spells if s.told and (s.stop is None or not lasting)]
            )

    def retract(self, sensors: Ranges) -> None:
        """What was told of them does not count. Their presences stay, and can make them due again."""
        for start, stop, track in take_out(self.awake, sensors):
            put_in(self.awake, [(start, stop, track.untold())])

    def break_counts(self, stop: int) -> None:
        """No presence before that instant counts towards a further spell."""

        def rest_of(track: SensorTrack) -> SensorTrack | None:
            runs = ((a if v == ABSENT or v & _TOLD else max(a, stop), b, v) for a, b, v in track.runs)
            kept = tuple(run for run in runs if run[0] < run[1])
            return SensorTrack(kept, track.pace) if kept else None

        self.awake = joined((a, b, rest_of(track)) for a, b, track in self.awake)

    def drop(self, sensors: Ranges) -> None:
        take_out(self.awake, sensors)
        take_out(self.resting, sensors)

    def begin(self, sensors: Ranges, stop: int, score: int = 0, quiet: int | None = None) -> None:
        """Gives them that count before the instant `stop` or, with `quiet`, a told spell."""
        self.drop(sensors)
        if runs := _summed_up(stop, score, quiet):
            put_in(self.awake, marked(sensors, SensorTrack(runs)))

    def rest(self, at: Placement, rule: Delays) -> None:
        awake, resting = list[tuple[int, int, SensorTrack]](), list[tuple[int, int, SensorTrack]]()
        for start, stop, track in self.awake:
            tally, runs = _tally(track, *rule[:2]), track.runs
            is_told = all(spell.told for spell in tally.spells)
            is_open = tally.score or tally.lasts or runs[-1][2] != ABSENT or not is_told
            last = 0 if is_open else _last_part(runs, rule.reach)
            if is_open or _may_change(runs[last:], (start, stop), at, rule):
                shorter = _shortened(track, (start, stop), at, rule)
                (awake if is_open or tally.quiet < rule.reach else resting).append((start, stop, shorter))
                if shorter is not track:
                    self._spend(start, stop, track)
            else:
                self._spend(start, stop, track)
                resting += [(start, stop, SensorTrack(runs[:last], track.pace))] * bool(last)
        self.awake = joined(awake)
        put_in(self.resting, resting)
        if not at.late and not at.instant % SWEEP_INSTANTS:
            oldest = at.instant - RESTING_INSTANTS
            self.resting = [each for each in self.resting if each[2].runs[-1][1] > oldest]
            self.spent = [each for each in self.spent if each[2][-1][1] > oldest]

    def _leave_behind(self, rule: Delays) -> None:
        """Rule 5."""
        self.resting = [
            each for each in self.resting if all(s.told for s in _tally(each[2], *rule[:2]).spells)
        ]
        for start, stop, track in (*self.awake, *self.resting):
            ends = {None, *(spell.stop for spell in _tally(track, *rule[:2]).spells)}
            if over := [s for s in _tally(track, self.on, self.off).spells if s.told and s.stop not in ends]:
                self.drop([(start, stop)])
                self._forget(start, stop, track, over)

    def _forget(self, start: int, stop: int, track: SensorTrack, spells: list[Spell]) -> None:
        """Puts the track back without these."""
        self._spend(start, stop, track)
        if runs := tuple(run for run in track.runs if not any(spell.has(run[0]) for spell in spells)):
            put_in(self.awake, [(start, stop, SensorTrack(runs, track.pace))])

    def _spend(self, start: int, stop: int, track: SensorTrack) -> None:
        spells = _tally(track, self.on, self.off).spells
        if own := [(a, b) for a, b, level in track.runs if level and any(each.has(a) for each in spells)]:
            cut = overlay([(start, stop, True)], take_out(self.spent, [(start, stop)]))
            put_in(self.spent, [(a, b, union(old or [], own)[-_MOST_RUNS:]) for a, b, _, old in cut])

    def _tallies(self) -> Iterator[tuple[int, int, TrackCount]]:
        return ((start, stop, _tally(track, self.on, self.off)) for start, stop, track in self.awake)

    def _wake(self, sensors: Ranges) -> None:
        put_in(self.awake, take_out(self.resting, sensors))

    def _catch_up(self, sensors: Ranges, at: Placement, rule: Delays) -> None:
        """Gives them the absences that came after this instant, but before its verdict."""
        lacking = marked(sensors, rule.reach)
        for first, stop, covered in at.chronology.after(at.instant):
            if not lacking:
                break
            cut = [each for each in overlay(lacking, marked(covered.of(rule.aspect), True)) if each[2]]
            for start, end, track in take_out(self.awake, [(a, b) for a, b, _, known in cut if known]):
                put_in(self.awake, [(start, end, track.with_run(first, stop, ABSENT, ()))])
            left = ((a, b, (count or 0) - (stop - first) * bool(known)) for a, b, count, known in cut)
            lacking = [each for each in left if each[2] > 0]


def _last_part(runs: tuple[_Run, ...], reach: int) -> int:
    """The index of the last presence that follows so many absences, or else 0."""
    last = quiet = 0
    for index, (first, stop, level) in enumerate(runs):
        last = index if level != ABSENT and quiet >= reach else last
        quiet = quiet + stop - first if level == ABSENT else 0
    return last


def _may_change(runs: tuple[_Run, ...], sensors: tuple[int, int], at: Placement, rule: Delays) -> bool:
    """Whether a late verdict could still complete, split or disprove a spell."""
    if not (present := [run for run in runs if run[2] != ABSENT]):
        return False
    is_told, first, stop = any(level & _TOLD for _, _, level in present), runs[0][0], runs[-1][1]
    if rule.awaited and common([(first, stop)], at.chronology.rivalled):
        return True
    if rule.awaited:
        first -= rule.reach + rule.on
        gaps = at.chronology.gaps(sensors, first, stop, rule.awaited)
    else:
        gaps = [(one[1], other[0]) for one, other in pairwise(runs) if one[1] < other[0]]
    if is_told or not gaps:
        return bool(gaps)
    # At worst, the condition was present wherever it is unknown.
    cut = overlay([(first, stop, ABSENT)], marked(union(gaps, sensors_of(present)), PRESENT))
    worst = _tally(SensorTrack(tuple((a, b, level or ABSENT) for a, b, _, level in cut)), *rule[:2])
    return bool(
        worst.score or any(spell.stop is None or spell.stop > present[0][0] for spell in worst.spells)
    )


def _told(old: int | None, new: int) -> int:
    return (old or 0) & _TOLD if new != ABSENT else 0


def _summed_up(stop: int, score: int, quiet: int | None, pace: int = 1) -> tuple[_Run, ...]:
    """Runs up to `stop` that leave this count or, with `quiet`, a told spell with so many absences."""
    if quiet is not None:
        runs = (stop - quiet - 1, stop - quiet, GRAVE | _TOLD), (stop - quiet, stop, ABSENT)
    else:
        presences, absences = -(-score // ABSENCES_TO_FORGET) * pace, -score % ABSENCES_TO_FORGET
        runs = (stop - absences - presences, stop - absences, PRESENT), (stop - absences, stop, ABSENT)
    return tuple(run for run in runs if run[0] < run[1])


def _shortened(track: SensorTrack, sensors: tuple[int, int], at: Placement, rule: Delays) -> SensorTrack:
    runs = track.runs
    cut = min(bisect(runs, (at.instant + 1,)), len(runs) - _KEPT_RUNS) - _KEPT_RUNS
    if len(runs) <= _MOST_RUNS or cut < _KEPT_RUNS:
        return track
    if len(runs) <= _MOST_DOUBTFUL_RUNS and (
        any(level == DOUBTFUL | _TOLD for _, _, level in runs[:cut])
        or _may_change(runs[:cut], sensors, at, rule)
    ):
        return track
    tally = _tally(SensorTrack(runs[:cut], track.pace), *rule[:2])
    if not all(spell.told for spell in tally.spells):
        return track
    head = _summed_up(runs[cut][0], tally.score, tally.quiet if tally.lasts else None, track.pace)
    return SensorTrack((*head, *runs[cut:]), track.pace)
