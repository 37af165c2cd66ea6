"""What the manual says that a truth must give, worked out with none of the product's code.

Each figure is a set of tuples. Times are the truth's round numbers, and values are less the first zeros.
"""

from itertools import groupby
from math import inf, isnan
from statistics import median
from typing import NamedTuple

from harness.tellings import truth as site
from harness.tellings.truth import CABLES, HANGERS, LIMITS, OFF_ROUNDS, ON_ROUNDS


class Alarm(NamedTuple):
    """A sensor's part in one. Sensors that join a limit's alarm wait for each other, and may rise later."""

    kind: str
    sensor: str
    due: int
    reset: float
    again: tuple = ()
    """The rounds with which a drift has doubled. That pages for all the sensors of its alarm."""


class Expected:
    def __init__(self, truth):
        self._truth = truth
        self._readings = {
            sensor: {round: value for round, value in enumerate(values.tolist()) if not isnan(value)}
            for sensor, values in truth.values.items()
        }
        self._blocks = list(self._medians())
        self._alarms = [*self._outlier_alarms(), *self._limit_alarms(), *self._drift_alarms()]

    def at_visit(self, chapter, is_restored):
        """Before the operator acts. After a restore, the alarms that stand rise once more."""
        active = [each for each in self._alarms if each.due < chapter.stop <= each.reset]
        doubled = {each.due for each in active if any(due in chapter for due in each.again)}
        return {
            "alarms": {(each.kind, each.sensor) for each in active},
            "alarms' times": {each[:3] for each in active if each.kind != "limit"},
            "alarms that are over": {x[:2] for x in active if x.kind != "drift" and x.reset == chapter.stop},
            "pages": {
                _subject(each)
                for each in active
                if is_restored or each.due in chapter or (each.kind == "drift" and each.due in doubled)
            },
            "pages for a sensor's own drift": {
                _subject(each)
                for each in active
                if each.kind == "drift"
                and (is_restored or any(due in chapter for due in (each.due, *each.again)))
            },
            "absences": set(self._absent(chapter)),
        }

    def at_end(self, periods):
        exceedances = set(self._exceedances())
        return {
            "values": {(sensor, *each) for sensor, own in self._readings.items() for each in own.items()},
            "values served twice": set(),
            "medians": {each for each in self._blocks if each[2] is not None},
            "gaps": {
                (sensor, round, "no_reading") for sensor, round, value, _ in self._blocks if value is None
            },
            "exceedances": exceedances,
            "report's alarms": {
                (period, *_subject(each))
                for period in periods
                for each in self._alarms
                if each.due < period.stop and period.start < each.reset
            },
            "report's exceedances": {
                (period, sum(first < period.stop and period.start <= last for first, last, *_ in exceedances))
                for period in periods
            },
        }

    def _medians(self):
        """Of each block but the last, which is still open."""
        truth = self._truth
        for logger, own in truth.loggers.items():
            for sensor in own:
                for first in range(0, truth.rounds - truth.block_rounds, truth.block_rounds):
                    readings = self._readings[sensor]
                    read = [round for round in range(first, first + truth.block_rounds) if round in readings]
                    warmth = truth.celsius[logger][read].tolist() if sensor in HANGERS else []
                    values = [truth.zeros[sensor] + readings[round] for round in read]
                    yield sensor, first, _median(values), _median([x for x in warmth if not isnan(x)])

    def _is_outlier(self, sensor, round):
        others = (self._readings[other].get(round) for other in HANGERS if other != sensor)
        value = self._readings[sensor][round]
        return sum(abs(value - each) < site.THRESHOLD for each in others if each is not None) < site.K

    def _outlier_alarms(self):
        for sensor in HANGERS:
            flags = {round: self._is_outlier(sensor, round) for round in self._readings[sensor]}
            for chapter in self._truth.chapters:
                if (due := _rise(flags, chapter)) is not None:
                    lasts = flags[chapter[-1]]
                    yield Alarm("outlier", sensor, due, inf if lasts else chapter.stop)
                    if lasts:
                        break

    def _limit_alarms(self):
        """Every overload is over by the next visit. The lower limits mirror the upper ones."""
        for sensor in CABLES:
            readings = self._readings[sensor]
            for chapter in self._truth.chapters:
                dues = [
                    _rise({n: abs(value) > LIMITS[limit] for n, value in readings.items()}, chapter, needed)
                    for limit, needed in (("high", ON_ROUNDS), ("high_high", 1))
                ]
                if dues := [each for each in dues if each is not None]:
                    yield Alarm("limit", sensor, min(dues), chapter.stop)

    def _drift_alarms(self):
        """Each sound past lies at its zero, and no history is long enough for a second alarm."""
        truth, day_rounds = self._truth, site.DAY_S // self._truth.round_s
        for sensor in (x for x in truth.sensors if x not in CABLES and "drift" in truth.traits):
            blocks = (each for each in self._blocks if each[0] == sensor and each[2] is not None)
            sides, dues, bar = [], [], site.DRIFT
            for day, own in groupby(blocks, lambda each: each[1] // day_rounds):
                away, due = median(each[2] - truth.zeros[sensor] for each in own), (day + 1) * day_rounds
                sides.append((away > bar) - (away < -bar))
                if abs(sum(sides[-site.DRIFT_DAYS :])) == site.DRIFT_DAYS and due < truth.rounds:
                    sides, dues, bar = [], [*dues, due], 2 * abs(away)
            for due in dues[:1]:
                resets = [visit for visit in truth.visits if visit > due and truth.resets_drift[visit]]
                yield Alarm("drift", sensor, due, min(resets, default=inf), (*dues[1:],))

    def _absent(self, chapter):
        """The sensors that lack a reading for long enough."""
        for sensor in HANGERS + CABLES:
            is_on = self._truth.is_on[next(x for x, own in site.LOGGERS.items() if sensor in own)]
            unheard = {round: not is_on[round] for round in chapter}
            blank = {round: round not in self._readings[sensor] for round in chapter if is_on[round]}
            if any(_rise(each, chapter, site.UNREACHED_ROUNDS) is not None for each in (unheard, blank)):
                yield (sensor,)

    def _passings(self, limit):
        """Each time that a sensor passes it anew: its rounds beyond it, the sensor and the limit."""
        for sensor in CABLES:
            rounds, was_beyond = [], False
            for round, value in self._readings[sensor].items():
                if is_beyond := value / LIMITS[limit] > 1:
                    if rounds and not was_beyond and round - rounds[-1] > OFF_ROUNDS:
                        yield rounds, sensor, limit
                        rounds = []
                    rounds.append(round)
                was_beyond = is_beyond
            if rounds:
                yield rounds, sensor, limit

    def _exceedances(self):
        """The first and the last round, the widest limit, the members, and the peak's value."""
        for limits in ("high", "high_high"), ("low", "low_low"):
            groups, begun = [], -inf
            for passing in (passings := sorted(each for limit in limits for each in self._passings(limit))):
                now = {each[1:] for each in passings if each[0][0] == passing[0][0]}
                had = {each[1:] for group in groups[-1:] for each in group if each[0][0] < passing[0][0]}
                if passing[0][0] - begun > OFF_ROUNDS or now & had:
                    groups.append([])
                groups[-1].append(passing)
                begun = passing[0][0]
            for group in groups:
                spans, members, passed = zip(*group, strict=True)
                peak = max((self._readings[sensor][n] for own, sensor, _ in group for n in own), key=abs)
                first, last = spans[0][0], max(own[-1] for own in spans)
                yield first, last, max(passed, key=len), tuple(sorted({*members})), peak


def _subject(alarm):
    """All the cables share one alarm, and a page need not name each."""
    return alarm.kind, "cables" if alarm.kind == "limit" else alarm.sensor


def _median(values):
    return median(values) if values else None


def _rise(flags, rounds, needed=ON_ROUNDS):
    """The round that completes the delay. A sound reading takes back half of one."""
    count = 0
    for round in (each for each in rounds if each in flags):
        if (count := max(0, count + (1 if flags[round] else -0.5))) >= needed:
            return round
    return None
