"""Outlier alarms where the verdicts do not settle them: what the sensors' true values allow.

An alarm's home and baseline rest on the values that happened to be saved. So here the stations' events are
claims, and each is granted only if the site's readings bear it out. Everything is in steps.
"""

import math
from collections import defaultdict
from dataclasses import dataclass

import numpy as np

from harness.promises.truth import EXACT

MEMORY_ROUNDS = 120
AWAITING_ROUNDS = 60
"""An alarm may wait so long for its value before it must say why it stands."""
LETTER_ROUNDS = 20
"""After a revision, so many rounds may lack sensors that await their letters."""
NEAR = 2.5
"""In thresholds: the 1.5 that count as back, and one by which a histogram may blur a crowd's edge."""
MENDED = 0.5
"""In thresholds from its earlier value: home reaches to within one of that, and 1.5 from home is back."""


@dataclass
class Case:
    """One sensor's way to an alarm, and that alarm's course."""

    first: int
    """The round in which it was first listed."""
    raised: int | None = None
    """The last round in which it was raised."""
    least: float = 0
    most: float = math.inf
    """The bounds of its size."""
    proved: bool = False
    hidden: bool = False
    excused: bool = False
    """A revision or an operator may have ended it."""
    sound: int | None = None
    """The round before it was first listed, if that began the case."""


@dataclass
class Retired:
    """A sensor that was retired in alarm. When it is put back it may alarm once more, unlisted."""

    zero: float
    step: float
    sound: int | None
    heard: int = 0
    """For how many rounds it has had a reading since."""


class Claims:
    def __init__(self, history):
        events = (each for page in history.events["events"] for each in page["events"])
        self.recorded, self.by_round = bool(history.events["events"]), defaultdict(set)
        for event in events:
            if event["alarm"].startswith("outlier"):
                self.by_round[event["round"], event["change"]].add(int(event["alarm"].split("-")[1]))
        self.cases, self.revised = {}, -math.inf
        self.retired = {}
        self.calm = True
        """A mask of the sensors that have had no alarm. Their moves tell the temperature."""

    def revise(self, old, new, number):
        self.revised = number
        for sensor, case in self.cases.items():
            case.least, case.most = case.least * old.step[sensor] / new.step[sensor], math.inf
            case.excused = True
            if case.raised is not None and old.in_use[sensor] and not new.in_use[sensor]:
                self.retired[sensor] = Retired(old.zero[sensor], old.step[sensor], case.sound)

    def turns(self, round, truth, listed, up, streak, due):
        """The sensors whose alarms rise or clear in this round. `due` are those that the verdicts imply."""
        number, turned = round["round"], due.copy()
        if not self.recorded:
            return turned
        self.calm = self.calm & ~up
        self.cases = {s: case for s, case in self.cases.items() if up[s] or streak[s]}
        for sensor, (_, distance, certain) in listed.items():
            case = self.cases.setdefault(sensor, Case(number, sound=number - 1 if number else None))
            case.excused &= not certain
            if certain and not case.proved:
                case.least, case.proved = min(case.least, distance), True
        self._hear_retired(round, truth)
        raised, cleared = self.by_round[number, "raised"], self.by_round[number, "cleared"]
        for sensor in self.by_round[number - 1, "reset"] & self.cases.keys():
            self.cases[sensor].excused = True
        for sensor in self.by_round[number, "hidden"] & self.cases.keys():
            self.cases[sensor].hidden = True
        for sensor in np.flatnonzero(due).tolist():
            case = self.cases[sensor]
            if not up[sensor]:
                sparse = round["unreached"] and number < self.revised + LETTER_ROUNDS
                turned[sensor] = sensor in raised or listed[sensor][2] or not sparse
            elif sensor in cleared:
                let_off = case.excused or not case.proved
                turned[sensor] = let_off or _is_back(truth, sensor, case.first, number, up, self.calm)
            else:
                waited = streak[sensor] - truth.alarms["off_rounds"]
                turned[sensor] = not case.hidden and waited > AWAITING_ROUNDS
        for sensor in (each for each in raised if not (up[each] or due[each])):
            turned[sensor] = self._is_restored(truth, sensor, number) or _hides(truth, sensor, number, up)
            self.cases.setdefault(sensor, Case(number - truth.alarms["on_rounds"]))
        for sensor in np.flatnonzero(turned & ~up).tolist():
            case, (_, distance, certain) = self.cases[sensor], listed.get(sensor, (0, math.inf, False))
            self.retired.pop(sensor, None)
            case.raised, case.most, case.least = number, distance, distance if certain else truth.d(sensor)
            case.hidden, case.proved = sensor not in listed, case.proved or sensor not in listed
        return turned

    def _hear_retired(self, round, truth):
        """A new zero ends the case against one. So does the longest wait for its value."""
        if self.retired and round["status"] in EXACT:
            heard = truth.in_use & ~truth.mask(round["unreached"] + round["no_reading"])
            for sensor, was in [(s, was) for s, was in self.retired.items() if heard[s]]:
                was.heard += 1
                converted = math.isclose(truth.zero[sensor] / truth.step[sensor], was.zero / was.step)
                kept = converted or truth.zero[sensor] == was.zero
                if not kept or was.heard > truth.alarms["on_rounds"] + AWAITING_ROUNDS:
                    del self.retired[sensor]

    def _is_restored(self, truth, sensor, number):
        """It has been put back for `on_rounds`, and is not plainly where it was while it was sound."""
        was = self.retired.get(sensor)
        if not was or not truth.in_use[sensor] or was.heard < truth.alarms["on_rounds"]:
            return False
        moved = math.nan if was.sound is None else _own_move(truth, sensor, was.sound, number, self.calm)[1]
        return not moved <= MENDED * truth.d(sensor)

    def raised_again(self, round, truth, sensor, entry, implied):
        """For an active alarm. `implied` holds if its value's slow moves are all of temperature."""
        if not self.recorded:
            return implied
        number, case, (_, distance, certain) = round["round"], self.cases[sensor], entry or (0, 0, False)
        if sensor not in self.by_round[number, "raised"]:
            return implied and certain and distance >= 2 * case.most
        grown = max(distance - case.least, _reach(truth, sensor, case.raised, number, self.calm))
        returned, case.hidden = case.hidden and entry is not None, case.hidden and entry is None
        case.raised, case.most = number, case.most + grown
        case.least *= 1 if returned else 2
        return returned or 2 * grown >= case.least


def _own_move(truth, sensor, before, number, calm):
    """The least and the most by which it has moved, given how differently temperature moves its peers."""
    moves = truth.steps[number] - truth.steps[before]
    low, high = np.nanquantile(np.append(moves[truth.peers(sensor) & calm], 0), [0.05, 0.95])
    low, high = moves[sensor] - max(high, 0), moves[sensor] - min(low, 0)
    return max(low, -high, 0), max(-low, high)


def _reach(truth, sensor, since, number, calm):
    moves = (_own_move(truth, sensor, before, number, calm)[1] for before in range(since, number))
    return max((each for each in moves if not math.isnan(each)), default=0)


def _crowd(truth, sensor, number):
    """The sensors that were linked to it by gaps below the threshold."""
    peers = np.flatnonzero(truth.peers(sensor) & ~np.isnan(truth.steps[number]))
    peers = peers[np.argsort(truth.steps[number, peers])]
    chains = np.cumsum(np.diff(truth.steps[number, peers], prepend=0) >= truth.d(sensor))
    return peers[np.isin(chains, chains[peers == sensor])]


def _is_back(truth, sensor, first, number, up, calm):
    """It is where it was before it was listed, or beside a sound sensor of the crowd that it was in."""
    values, near = truth.steps[number], NEAR * truth.d(sensor)
    for before in range(first - 1, max(first - 1 - MEMORY_ROUNDS, -1), -1):
        crowd = _crowd(truth, sensor, before)
        beside = np.abs(values[crowd[~up[crowd]]] - values[sensor]) <= near
        if beside.any() or _own_move(truth, sensor, before, number, calm)[0] <= near:
            return True
    return np.isnan(truth.steps[:first, sensor]).all()


def _hides(truth, sensor, number, up):
    """It has moved by itself, and reads like a sensor in alarm."""
    lately = truth.steps[max(0, number - truth.alarms["on_rounds"]) : number + 1]
    alike = np.abs(lately[:, up & truth.peers(sensor)] - lately[:, [sensor]]) < truth.d(sensor)
    moves = truth.steps[number, truth.peers(sensor)] - truth.steps[:number, truth.peers(sensor)]
    own = truth.steps[number, sensor] - truth.steps[:number, sensor] - np.nanmedian(moves, axis=1)
    return alike.any() and (np.abs(own) >= truth.d(sensor)).any()
