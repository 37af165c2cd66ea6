"""Outliers' alarms, worked out from the saved rounds by the rules of docs/alarms.md."""

from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from harness.promises.peers import Peers, is_fed

LETTER_ROUNDS = 3


@dataclass
class Episode:
    raised: int
    sensors: int
    cleared: float = np.inf
    escalations: list[int] = field(default_factory=list)
    """The rounds in which it was raised again."""
    hidden: list[int] = field(default_factory=list)
    """Those in which it says that it can be reset."""
    listed: list[int] = field(default_factory=list)
    resettable: set[int] = field(default_factory=set)
    """Those after which it can be."""
    relapses: list[int] = field(default_factory=list)
    """Those in which it failed again, whether or not that raised it."""
    is_read: bool = False
    """Late verdicts have a part in it, so it is read from the events, and judged by `late_alarms.py`."""
    between: bool = False
    """It rose between two rounds, from late verdicts or from a page."""
    sizes: dict = field(default_factory=dict)
    """By round, if further sensors have joined it."""

    def can_be_reset(self, number, seen):
        """After that round, by an operator who has seen the list of round `seen`."""
        return number in self.resettable and not any(seen < each <= number for each in self.listed)


class Reading(NamedTuple):
    """One that a round has listed, in the steps of the `truth` of then."""

    sensor: int
    value: int
    distance: int
    certain: bool
    truth: object
    covered: int | None = None
    """None if it only lacks peers."""
    added: float = 0
    """What revisions have added to its sensor's distance, in its unit."""

    @property
    def step(self):
        return self.truth.step[self.sensor]

    @property
    def d(self):
        return self.truth.d(self.sensor)

    @property
    def unit(self):
        return self.truth.query(self.sensor).get("unit", "")

    @property
    def level(self):
        return self.value * self.step + self.truth.zero[self.sensor]

    def is_like(self, other):
        slopes = {each.truth.per_kelvin[self.sensor] for each in (self, other)}
        return self.unit == other.unit and len(slopes) == 1

    def measures_as(self, truth):
        """Whether the same readings would give it the same distance under that."""

        def terms(own):
            members = (own.channel_of == own.channel_of[self.sensor]) & own.in_use
            columns = np.arange(len(members)), own.zero, own.per_kelvin, own.step
            query = own.query(self.sensor)
            return query["k"], query.get("unit", ""), [each[members].tolist() for each in columns]

        return truth is self.truth or terms(truth) == terms(self.truth)

    def is_outgrown_by(self, other):
        is_sure = other.covered and (other.certain or other.covered >= (self.covered or np.inf))
        growth = (other.distance * other.step - other.added + self.added) / self.step - self.distance
        return is_sure and self.is_like(other) and growth >= max(4 * self.d, self.distance)

    def has_in_deadband(self, other, is_earlier=False):
        if (is_earlier and other.certain and not self.certain) or self.is_outgrown_by(other):
            return False
        deadband = max(4 * self.d, self.distance / 2 * self.certain)
        if other.truth is self.truth:
            return abs(other.value - self.value) < deadband
        if self.is_like(other):
            return abs(other.level - self.level) < deadband * self.step
        scale = other.step / self.step if self.unit == other.unit else self.d / other.d
        return not other.certain or abs(other.distance * scale - self.distance) < deadband

    def is_serious(self, now):
        is_same_unit = now.query(self.sensor).get("unit", "") == self.unit
        d_now = round(now.d(self.sensor) * now.step[self.sensor] / self.step) * is_same_unit
        return self.distance >= 2 * max(self.d, d_now)


class Course:
    """A sensor's readings since it was last sound for long. A sound one is None."""

    def __init__(self):
        self.readings, self.marked, self.quiet = [], set(), 0

    def take(self, reading, alarms):
        """Returns the readings that become marks."""
        if reading and (last := next(filter(None, reversed(self.readings)), None)):
            leap = max(reading.distance * reading.step - last.distance * last.step, 0)
            reading = reading._replace(added=last.added + leap * (not last.measures_as(reading.truth)))
        self.readings.append(reading)
        self.quiet = 0 if reading else self.quiet + 1
        marks, found = self.marks(alarms["off_rounds"]), []
        is_unlike = reading and marks and not marks[-1].is_like(reading)
        if is_unlike and reading.certain and marks[-1].has_in_deadband(reading):
            self.marked.add(len(self.readings) - 1)
        while reading and (at := self._lasting(alarms["on_rounds"], alarms["off_rounds"])) is not None:
            self.marked.add(at)
            found.append(self.readings[at])
        return found

    def marks(self, off):
        """Of the last spell."""
        return [self.readings[at] for at in self._spells(off)[-1] if at in self.marked]

    def listings(self, off):
        """Of the last spell."""
        return [self.readings[at] for at in self._spells(off)[-1] if self.readings[at]]

    def _spells(self, off):
        spells, quiet = [[]], 0
        for at, reading in enumerate(self.readings):
            spells += [[]] * bool(reading and quiet >= off)
            spells[-1].append(at)
            quiet = 0 if reading else quiet + 1
        return spells

    def _lasting(self, on, off):
        """The median of the first news that has lasted."""
        count, news = 0, []
        for spell in self._spells(off):
            marks = [at for at in spell if at in self.marked]
            for at in spell:
                mark, own = [each for each in marks if each <= at][-1:] or marks[:1], self.readings[at]
                if own and not any(self.readings[each].has_in_deadband(own, at < each) for each in mark):
                    count, news = count + 1, [*news[-on:], at]
                else:
                    count = max(count - 1 / 2, 0)
                if count >= on:
                    return sorted(news[-on:], key=lambda each: self.readings[each].level)[on // 2]
        return None


@dataclass
class Case:
    episode: Episode
    shown: list
    unlisted: int = 0
    owes_hidden: bool = True
    acknowledged: bool = False
    """Or it has been shelved since it last rose."""
    shelved: bool = False
    muted: bool = False
    """It last rose under a shelf."""
    is_restored: bool = False
    """It is from before a restore, and has not risen since."""
    slight: list = field(default_factory=list)
    """The listings of a spell that was not serious, and has ended without a page."""

    @property
    def is_set_aside(self):
        return self.acknowledged or self.shelved

    def rise(self, number):
        self.episode.escalations.append(number)
        self.owes_hidden, self.acknowledged, self.muted = True, False, self.shelved
        self.is_restored = False


class Outliers:
    def __init__(self, found, sensors, taken=(), rises=()):
        """A round does not say whose values it saves. So the `rises` tell if one was known to be back."""
        self.found, self.cases, self.courses, self.taken, self.rises = found, {}, {}, taken, rises
        self.awaited, self.waited = np.zeros(sensors, bool), 0
        self.peers, self.calm = Peers(sensors), defaultdict(list)
        """By sensor, behind a feed: its values while it was neither apart nor in alarm, and at its resets."""
        self.rested = set()
        """The sensors that have had such a value with no listing just before it."""

    def revise(self, old, new):
        renamed = ~np.isin(old.channel_of, [*new.channels, ""]) & ~np.isin(new.channel_of, [*old.channels])
        moved = (old.channel_of != new.channel_of) & ~renamed
        self.awaited |= moved | (old.zero != new.zero) | (old.step != new.step)
        self.awaited |= (old.per_kelvin != new.per_kelvin) | ~old.in_use
        self.awaited, self.waited = self.awaited & new.in_use, 0
        self.courses = {s: each for s, each in self.courses.items() if new.in_use[s] or s in self.cases}

    def take(self, round, truth, absent):
        """`absent` is a mask of the sensors that the round has judged, and not listed."""
        number, unsettled, alarms = round["round"], self._unsettled(round, truth), truth.alarms
        entered, crowded = entries(round, truth), set()
        if is_fed(round, truth):
            failed = [sensor for sensor in self.cases if self._has_failed(sensor, truth)]
            entered, crowded = self.peers.take(round, truth, entered, failed)
            absent = self.peers.judged & ~np.isin(range(len(absent)), [*entered])
            for sensor in {*np.flatnonzero(absent).tolist()} - self.cases.keys():
                self.calm[sensor].append(truth.steps[number, sensor])
                self.rested |= {sensor} - self.courses.keys()
        listed = {s: own for s, own in entered.items() if own[2] or truth.channel_of[s] not in unsettled}
        for sensor in sorted({*listed, *(each for each in self.courses if absent[each])}):
            course, case = self.courses.setdefault(sensor, Course()), self.cases.get(sensor)
            covered = None if sensor in crowded else round["covered"]
            reading = Reading(sensor, *listed[sensor], truth, covered) if sensor in listed else None
            if reading and case and case.is_restored and (sensor, number) in self.rises:
                case.acknowledged, course.marked = True, set()
                del course.readings[: max(len(course.readings) + 1 - alarms["on_rounds"], 0)]
            for mark in course.take(reading, alarms):
                self._mark(mark, number)
            if case and course.quiet == alarms["off_rounds"] and _is_queried(sensor, truth):
                self._end_spell(case, course, sensor, round, truth)
            if course.quiet >= max(alarms["off_rounds"], 2 * alarms["on_rounds"]):
                del self.courses[sensor]
        for sensor, case in self.cases.items():
            if case.slight and (sensor, number) in self.rises and case.episode.escalations[-1:] != [number]:
                self._end_slight_spell(case, sensor, number, truth)
            queried = _is_queried(sensor, truth)
            is_alone = sensor in listed and sensor not in crowded
            is_judged = absent[sensor] or (sensor in listed and sensor in crowded)
            case.unlisted = 0 if is_alone else case.unlisted + bool(queried and is_judged)
            case.episode.listed += [number] * is_alone
            if not queried:
                self.courses.pop(sensor, None)
            if not queried or case.unlisted >= alarms["off_rounds"]:
                case.episode.resettable.add(number)
                case.episode.hidden += [number] * case.owes_hidden
                case.owes_hidden = False

    def _has_failed(self, sensor, truth):
        course, off = self.courses.get(sensor), truth.alarms["off_rounds"]
        if not (course and course.quiet < off and truth.in_use[sensor]):
            return False
        is_proved = any(each.certain and each.is_serious(truth) for each in course.listings(off))
        return is_proved and any(each.is_serious(truth) for each in course.marks(off))

    def _mark(self, mark, number):
        if mark.sensor in self.cases:
            self.cases[mark.sensor].slight = []
        if (case := self.cases.get(mark.sensor)) is None:
            episode = self.found[new_id(f"outlier-{mark.sensor}-{number}", self.taken)] = Episode(number, 1)
            self.cases[mark.sensor] = Case(episode, [mark])
        elif case.is_set_aside or not any(each.has_in_deadband(mark) for each in case.shown):
            case.shown = [mark] if case.is_set_aside else [*case.shown, mark]
            case.rise(number)
        else:
            case.episode.relapses.append(number)

    def _end_spell(self, case, course, sensor, round, truth):
        """It must page if the true values show that no saved one can be back.

        Otherwise it may, unless a feed has saved them all, and it is back at each from before.
        """
        number, off = round["round"], truth.alarms["off_rounds"]
        if not (serious := [each for each in course.marks(off) if each.is_serious(truth)]):
            case.slight = course.listings(off) if course.marks(off) else case.slight
            if case.slight and _is_joined(case.slight, number, truth, 1.5):
                case.episode.relapses.append(number)
                if is_fed(round, truth) and all(e.certain and e.measures_as(truth) for e in case.slight):
                    self._end_slight_spell(case, sensor, number, truth)
            return
        case.episode.relapses.append(number)
        last = max(each for each in case.episode.listed if each < number) if case.episode.listed else 0
        before = truth.steps[: max(case.episode.raised + 1 - truth.alarms["on_rounds"], 0), sensor]
        is_near = abs(before[:, None] - truth.steps[last + 1 : number + 1, sensor]) <= 2 * truth.d(sensor)
        is_astray = any(each.certain for each in serious) and len(truth.under) == 1 and not is_near.any()
        moves = abs(np.array(self.calm[sensor]) - truth.steps[number, sensor])
        is_back = sensor in self.rested and len(truth.under) == 1 and (moves < 2 * truth.d(sensor)).all()
        if case.is_set_aside and (is_astray or ((sensor, number) in self.rises and not is_back)):
            case.shown = []
            case.rise(number)

    def _end_slight_spell(self, case, sensor, number, truth):
        """It may page, with its first saved value, if that has stood. Behind a feed, a clear case must."""
        if case.is_set_aside and _is_joined(case.slight, number, truth, 0.5):
            case.shown, case.slight = [], []
            case.rise(number)

    def restore(self):
        """Each alarm may rise once more. No round says when the log heard of it, so the `rises` tell."""
        for case in self.cases.values():
            case.is_restored = True

    def hold(self, number):
        """A refused round changes nothing."""
        for case in self.cases.values():
            if number - 1 in case.episode.resettable and not case.owes_hidden:
                case.episode.resettable.add(number)

    def open(self, alarm, episode, entry, truth):
        """For a page that went ahead of the rounds."""
        sensor = int(alarm.split("-")[1])
        if sensor not in self.cases:
            mark, course = Reading(sensor, *entry, truth), Course()
            course.readings, course.marked = [mark], {0}
            self.found[alarm], self.cases[sensor], self.courses[sensor] = (
                episode,
                Case(episode, [mark]),
                course,
            )

    def acknowledge(self, alarm):
        if case := self._active(alarm):
            case.acknowledged, case.muted = True, False

    def shelve(self, alarm, number, is_shelved):
        """What rose under a shelf rises again when that ends."""
        if case := self._active(alarm):
            case.shelved, case.acknowledged = is_shelved, case.acknowledged or is_shelved
            if case.muted and not is_shelved:
                case.episode.escalations.append(number)
                case.muted = case.acknowledged = False

    def _active(self, alarm):
        case = self.cases.get(int(alarm.split("-")[1]))
        return case if case and case.episode is self.found.get(alarm) else None

    def reset(self, alarm, number, seen):
        episode = self.found.get(alarm)
        if episode and episode.cleared > number and episode.can_be_reset(number, seen):
            episode.cleared = number
            del self.cases[sensor := int(alarm.split("-")[1])]
            self.calm[sensor].append(self.peers.values[sensor])
            if sensor in self.courses and self.courses[sensor].marked:
                del self.courses[sensor]

    def _unsettled(self, round, truth):
        """The channels in which a sensor awaits a revision's letter."""
        still = self.awaited & truth.mask(round["unreached"]) & (round["decided_after_s"] != 0)
        self.waited = self.waited + 1 if still.any() and (still == self.awaited).all() else 0
        self.awaited = still & (self.waited < LETTER_ROUNDS)
        return {*truth.channel_of[self.awaited]}


def _is_joined(listings, number, truth, thresholds):
    """Whether `on_rounds` listings in a row lay further out, by so much, than the value has swung since.

    For what may page, fewer at the end will do.
    """
    sensor, on = listings[0].sensor, truth.alarms["on_rounds"]
    level = truth.steps[number, sensor] * truth.step[sensor] + truth.zero[sensor]
    return any(
        min(each.distance * each.step for each in listings[at : at + on])
        - max(abs(level - each.level) for each in listings[at:])
        >= thresholds * truth.d(sensor) * truth.step[sensor]
        for at in range(len(listings) - (on - 1) * (thresholds > 1))
    )


def _is_queried(sensor, truth):
    return truth.in_use[sensor] and "threshold" in truth.query(sensor)


def new_id(alarm, taken):
    return f"{alarm}.1" if alarm in taken else alarm


def in_steps(entry, truth):
    step = truth.step[truth.number[entry["sensor"]]]
    return round(entry["value"] / step), round(entry["distance"] / step), entry.get("certain")


def entries(round, truth):
    """By sensor, each outlier's value and distance, and whether it is certain."""
    listed = (entry for verdict in round["channels"].values() for entry in verdict["threshold"])
    return {truth.number[entry["sensor"]]: in_steps(entry, truth) for entry in listed}
