"""Outliers' alarms, worked out from the saved rounds by the rules of docs/alarms.md. All is in steps."""

import math
from dataclasses import dataclass, field

import numpy as np

LETTER_ROUNDS, WATCH_ROUNDS = 3, 24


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


class Growth:
    """Whether an active outlier has become much worse."""

    def __init__(self, sensor, entry, number, truth, listings):
        self.sensor, self.number, self.truth, self.streak, self.revised = sensor, number, truth, 0, False
        self.value, self.distance, self.certain = entry
        self.size, self.baseline, self.is_worse = self.distance, self.value, False
        self.paged, self.worse = math.inf, []
        self.distances = [own[1] * then.step[sensor] / truth.step[sensor] for own, then in listings]
        self._suspect_spike(self.distances or [self.distance])

    def _suspect_spike(self, counted):
        """The last of these distances has risen."""
        counted = counted[-self.truth.alarms["on_rounds"] :]
        alike = sum(not self._is_double(counted[-1], each) for each in counted)
        self.least, self.lasted = int(min(counted)), alike % len(counted)

    def _is_double(self, distance, before):
        return distance >= before + max(before, 4 * self.truth.d(self.sensor))

    def _revise(self, new, value):
        old, sensor = self.truth, self.sensor
        units = {each.query(sensor).get("unit", "") for each in (old, new)}
        is_relabelled = math.isclose(*(each.d(sensor) * each.step[sensor] for each in (old, new)))
        if is_comparable := len(units) == 1 or is_relabelled:
            scale = old.step[sensor] / new.step[sensor]
            added = (old.zero[sensor] - new.zero[sensor]) / new.step[sensor]
            self.baseline, self.value = self.baseline * scale + added, self.value * scale + added
        else:
            scale, self.baseline, self.value = new.d(sensor) / old.d(sensor), value, value
        self.size, self.distance = round(self.size * scale), self.distance * scale
        self.revised = is_comparable and (self.revised or self._gauging(old) != self._gauging(new))
        self.truth, self.paged, self.least = new, self.paged * scale, self.least * scale
        self.distances, self.worse = ([each * scale for each in own] for own in (self.distances, self.worse))

    def _gauging(self, truth):
        own, query = (
            truth.in_use & (truth.channel_of == truth.channel_of[self.sensor]),
            truth.query(self.sensor),
        )
        tables = np.flatnonzero(own), truth.zero[own], truth.per_kelvin[own], truth.step[own]
        return query.get("k"), query.get("unit", ""), [each.tolist() for each in tables]

    def begin_anew(self, entry, has_risen):
        if has_risen or (entry[1] < self.size and not self.is_worse):
            self.baseline, self.size, self.streak = *entry[:2], 0
        if has_risen:
            (self.value, self.distance, self.certain), self.revised, self.paged = entry, False, math.inf
            self._suspect_spike([*self.distances[:-1], self.distance])

    def doubled(self, entry, number, truth):
        (value, distance, certain), d = entry, truth.d(self.sensor)
        if truth is not self.truth:
            self._revise(truth, value)
        moved = abs(value - self.value)
        if certain:
            self.size = self.size if self.certain else min(self.size, int(distance + moved))
            explained = np.clip(distance, self.distance - moved, self.distance + moved)
            added = int(distance - explained) * self.revised
            self.size, self.paged = max(self.size + added, 1), max(self.paged + added, 1)
            self.value, self.distance, self.certain, self.revised = value, distance, True, False
        else:
            distance = min(distance, self.distance + moved)
        was_spike = False
        if 0 < self.lasted < truth.alarms["on_rounds"]:
            lasting = max(self.least, int(distance))
            self.lasted += -1 / 2 if self._is_double(min(self.paged, self.size), lasting) else 1
            if was_spike := not self.lasted:
                self.paged, self.lasted = lasting, int(lasting > self.least)
        reach, self.number = d * max(number - self.number, 0) / 4, number
        self.baseline += np.clip(value - self.baseline, -reach, reach)
        grown = int(max(distance - self.size, abs(value - self.baseline)))
        grown *= grown >= max(self.size, 4 * d)
        self.is_worse = grown > 0 or self._is_double(distance, self.paged)
        if was_spike and not self.is_worse:
            self.size, self.baseline = self.paged, value
        self.distances.append(distance)
        self.worse += [distance] * bool(self.is_worse)
        self.streak = max(self.streak + (1 if self.is_worse else -1 / 2), 0)
        if self.streak < truth.alarms["on_rounds"]:
            return False
        self.size, self.baseline, self.streak = max(self.size + grown, int(distance)), value, 0
        self.paged = int(distance) if int(distance) < self.size else math.inf
        self._suspect_spike(self.worse)
        return True


@dataclass
class Case:
    episode: Episode
    growth: Growth
    unlisted: int = 0
    owes_hidden: bool = True
    acknowledged: bool = False
    """Or it has been shelved since it last rose."""
    shelved: bool = False
    muted: bool = False
    """It last rose under a shelf."""
    relapse: float | None = None
    """Once it has been resettable, its count towards a relapse."""
    listings: list = field(default_factory=list)
    """Each with the truth of then, until others have raised it by joining it."""
    is_joined: bool = False
    is_restored: bool = False
    """It is from before a restore, and has not risen since."""

    def has_company(self, number, truth):
        """Whether, by the true values, others have come half a threshold nearer since one of those."""
        sensor, steps = self.growth.sensor, truth.steps[number]
        gaps = np.sort(abs(steps[truth.channel_of == truth.channel_of[sensor]] - steps[sensor]))
        own = (entry for entry, then in self.listings if then is truth)
        furthest = max((distance - abs(steps[sensor] - value) for value, distance, _ in own), default=0)
        return 2 * (furthest - gaps[truth.query(sensor)["k"]]) >= truth.d(sensor)

    def rise(self, number):
        self.episode.escalations.append(number)
        self.owes_hidden, self.acknowledged, self.muted = True, False, self.shelved
        self.is_restored = False


class Outliers:
    def __init__(self, found, sensors, taken=(), rises=()):
        """A round does not say whose values it saves. So the `rises` tell when a joined sensor had one."""
        self.found, self.cases, self.taken, self.rises = found, {}, taken, rises
        self.unraised = {}
        self.counts, self.awaited, self.waited = np.zeros(sensors), np.zeros(sensors, bool), 0

    def revise(self, old, new):
        renamed = ~np.isin(old.channel_of, [*new.channels, ""]) & ~np.isin(new.channel_of, [*old.channels])
        moved = (old.channel_of != new.channel_of) & ~renamed
        self.awaited |= moved | (old.zero != new.zero) | (old.step != new.step)
        self.awaited, self.waited = self.awaited & new.in_use, 0
        self.counts *= new.in_use

    def take(self, round, truth, absent):
        """`absent` is a mask of the sensors that the round has judged, and not listed."""
        number, listed, unsettled = round["round"], entries(round, truth), self._unsettled(round, truth)
        self.counts = np.maximum(self.counts - absent / 2, 0)
        for sensor, case in self.cases.items():
            if case.relapse is not None and absent[sensor]:
                case.relapse = max(case.relapse - 1 / 2, 0)
        for sensor, entry in listed.items():
            trusted = entry[2] or truth.channel_of[sensor] not in unsettled
            if sensor not in self.cases:
                self.unraised.setdefault(sensor, []).append((entry, truth))
            if case := self.cases.get(sensor):
                has_grown = case.growth.doubled(entry, number, truth)
                is_due = case.relapse is not None and case.relapse + 1 >= truth.alarms["on_rounds"]
                if case.relapse is not None and not is_due:
                    case.relapse += 1
                if has_grown or (is_due and trusted and (case.acknowledged or case.shelved)):
                    case.rise(number)
                elif case.is_restored and (sensor, number) in self.rises:
                    case.rise(number)
                    is_due = True
                if is_due and trusted:
                    case.episode.relapses.append(number)
                    case.relapse = None
                    case.growth.begin_anew(entry, number in case.episode.escalations)
            elif self.counts[sensor] + 1 < truth.alarms["on_rounds"]:
                self.counts[sensor] += 1
            elif trusted:
                self.open(new_id(f"outlier-{sensor}-{number}", self.taken), Episode(number, 1), entry, truth)
        for sensor, case in self.cases.items():
            queried = truth.in_use[sensor] and "threshold" in truth.query(sensor)
            case.unlisted = 0 if sensor in listed else case.unlisted + bool(queried and absent[sensor])
            case.episode.listed += [number] * (sensor in listed)
            if sensor in listed:
                case.listings.append((listed[sensor], truth))
                case.is_joined &= case.relapse is not None
            elif queried and absent[sensor] and case.listings and not case.is_joined:
                case.is_joined = bool(case.has_company(number, truth))
            has_ended = case.relapse is not None or case.unlisted >= truth.alarms["off_rounds"]
            if sensor not in listed and has_ended and case.is_joined:
                is_recent = case.unlisted <= truth.alarms["off_rounds"] + WATCH_ROUNDS
                case.episode.relapses += [number] * is_recent
                if (case.acknowledged or case.shelved) and (sensor, number) in self.rises:
                    case.rise(number)
                    case.episode.listed.append(number)
                    case.listings, case.is_joined = [], False
                    case.unlisted, case.relapse = 1, case.relapse or 0
            if not queried or case.unlisted >= truth.alarms["off_rounds"]:
                case.episode.resettable.add(number)
                case.episode.hidden += [number] * case.owes_hidden
                case.owes_hidden, case.relapse = False, case.relapse or 0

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
        sensor, number = map(int, alarm.partition(".")[0].split("-")[1:])
        if sensor not in self.cases:
            self.found[alarm], self.counts[sensor] = episode, 0
            listings = self.unraised.pop(sensor, [])
            self.cases[sensor] = Case(
                episode, Growth(sensor, entry, number, truth, listings), listings=listings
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
            del self.cases[int(alarm.split("-")[1])]

    def _unsettled(self, round, truth):
        """The channels in which a sensor awaits a revision's letter."""
        still = self.awaited & truth.mask(round["unreached"])
        self.waited = self.waited + 1 if still.any() and (still == self.awaited).all() else 0
        self.awaited = still & (self.waited < LETTER_ROUNDS)
        return {*truth.channel_of[self.awaited]}


def new_id(alarm, taken):
    return f"{alarm}.1" if alarm in taken else alarm


def in_steps(entry, truth):
    step = truth.step[truth.number[entry["sensor"]]]
    return round(entry["value"] / step), round(entry["distance"] / step), entry.get("certain")


def entries(round, truth):
    """By sensor, each outlier's value and distance, and whether it is certain."""
    listed = (entry for verdict in round["channels"].values() for entry in verdict["threshold"])
    return {truth.number[entry["sensor"]]: in_steps(entry, truth) for entry in listed}
