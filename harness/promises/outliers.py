"""Outlier alarms where the verdicts do not settle them: what the sensors' true values allow.

An alarm's home and baseline rest on the values that happened to be saved. So here the stations' events are
claims, and each is granted only if the site's readings bear it out. Everything is in steps.
"""

import math
from collections import defaultdict
from dataclasses import dataclass
from itertools import groupby

import numpy as np

from harness.promises.truth import EXACT

MEMORY_ROUNDS = 120
AWAITING_ROUNDS = 60
"""An alarm may wait so long for its value before it must say why it stands."""
LETTER_ROUNDS = 20
"""After a revision, so many rounds may lack sensors that await their letters."""
NEAR = 2.5
"""In thresholds: the 1.5 that count as back, and one by which a histogram may blur a crowd's edge."""
BACK, LEAP = 1.5, 2
"""In thresholds: so far from home is back, and a move so far by itself gives a sensor two homes."""
FETCH_ROUNDS = 10
"""While the watch list has room, so many rounds may lack the value of a sensor that is put back."""
LOAD_ROUNDS = 3
"""A move that lasts no longer is a passing load's."""
NARROW = 3
"""In thresholds. An only crowd that is no wider cannot hold two homes."""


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
    """The round before it was first listed, if that began the case and still tells its home."""
    since: int = 0
    """The round of its last reset, which is then `sound`. No earlier value counts."""


@dataclass
class Retired:
    """A sensor that was retired in alarm. When it is put back it may alarm once more, unlisted."""

    zero: float
    channel: str
    first: int
    sound: int | None
    since: int
    """Those of its case."""
    owed: bool
    """Nothing has happened that may have ended the case."""
    nudged: bool = False
    """New zeros of others have moved the crowds by too little to tell."""
    wrong: float = 0
    """The rounds since it was put back in which it may have been away, less half of those at home."""
    right: int = 0
    """And those in which it may have been back."""
    mended: int = 0
    """For how many rounds running it has been plainly back, and watched."""
    waited: int = 0
    """And for how many it has not been."""
    suspect: bool = False
    """It may have been away when it was last heard."""


class Claims:
    def __init__(self, history):
        events = (each for page in history.events["events"] for each in page["events"])
        self.recorded, self.by_round = bool(history.events["events"]), defaultdict(set)
        for event in events:
            if event["alarm"].startswith("outlier"):
                self.by_round[event["round"], event["change"]].add(int(event["alarm"].split("-")[1]))
        self.cases, self.revised = {}, -math.inf
        self.retired, self.in_doubt = {}, defaultdict(set)
        """By sensor. The latter has the rounds of all its cases."""
        self.calm = True
        """A mask of the sensors that have had no alarm. Their moves tell the temperature."""
        self.heard = {}
        """By exact round, a mask of the sensors that had a reading."""

    def revise(self, old, new, number):
        """`old` is in the units of `new`."""
        self.revised = number
        self._take_resets(old, number - 1)
        for sensor, case in self.cases.items():
            if case.raised is not None and old.in_use[sensor] and not new.in_use[sensor]:
                terms = old.zero[sensor] / new.conversion[sensor], old.channel_of[sensor]
                self.retired[sensor] = Retired(
                    *terms, case.first, case.sound, case.since, case.proved and not case.excused
                )
            elif not _keeps(new, sensor, old.zero[sensor], _heir(old, new, old.channel_of[sensor])):
                case.sound = None
            case.least, case.most = case.least * old.step[sensor] / new.step[sensor], math.inf
            case.excused = True
        shifted = old.in_use & new.in_use & (np.abs(old.zero - new.zero) >= new.step)
        for sensor, was in self.retired.items():
            was.zero *= new.conversion[sensor]
            was.wrong *= bool(new.in_use[sensor])
            before, was.channel = old.channel_of == was.channel, _heir(old, new, was.channel)
            peers = np.flatnonzero(shifted & before & (new.channel_of == was.channel))
            if was.channel not in new.channels:
                was.sound = None
            elif len(peers) > new.channels[was.channel]["k"]:
                was.nudged = True
                was.sound = was.sound if _same_crowds(old, new, peers[0], number) else None

    def _take_resets(self, truth, number):
        """One declares the last saved value, which is known only if the sensor has lately been still."""
        for sensor in self.by_round[number, "reset"] & self.cases.keys():
            if (case := self.cases[sensor]).since != number:
                moved = _reach(truth, sensor, max(number + 1 - FETCH_ROUNDS, 0), number, self.calm)
                case.sound = number if moved < truth.d(sensor) / 2 else None
                case.excused, case.since = True, number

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
        for sensor in self.cases:
            self.in_doubt[sensor].add(number)
        if round["status"] in EXACT:
            self.heard[number] = truth.in_use & ~truth.mask(round["unreached"] + round["no_reading"])
        overdue = [*self._hear_retired(number, truth, listed, up)]
        raised, cleared = self.by_round[number, "raised"], self.by_round[number, "cleared"]
        self._take_resets(truth, number - 1)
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
        for sensor in (each for each in {*raised, *overdue} if not (up[each] or due[each])):
            was = self.retired.get(sensor)
            if was and truth.in_use[sensor] and was.suspect and was.wrong >= truth.alarms["on_rounds"]:
                turned[sensor], self.cases[sensor] = True, Case(was.first, sound=was.sound)
            else:
                turned[sensor] = _hides(truth, sensor, number, up)
                self.cases.setdefault(sensor, Case(number - truth.alarms["on_rounds"]))
        for sensor in np.flatnonzero(turned & ~up).tolist():
            case, (_, distance, certain) = self.cases[sensor], listed.get(sensor, (0, math.inf, False))
            self.retired.pop(sensor, None)
            case.raised, case.most, case.least = number, distance, distance if certain else truth.d(sensor)
            case.hidden, case.proved = sensor not in listed, case.proved or sensor not in listed
        return turned

    def _hear_retired(self, number, truth, listed, up):
        """Yields those whose alarms are overdue. A new zero ends a case, and so does a stay at home."""
        if not self.retired or number not in self.heard:
            return
        heard, watched = self.heard[number], truth.alarms.get("watched_sensors") != 0
        for sensor, was in [(s, was) for s, was in self.retired.items() if heard[s]]:
            if truth.channel_of[sensor] != was.channel:
                was.sound, was.owed = None, False
            was.suspect = sensor in listed or not self._is_mended(truth, sensor, was, number, up)
            was.wrong = was.wrong + 1 if was.suspect else max(was.wrong - watched / 2, 0)
            was.mended = 0 if was.suspect else was.mended + watched
            was.waited = was.waited + watched if was.suspect else 0
            unsound = up | truth.mask([truth.names[each] for each in self.retired])
            was.right += was.owed and _is_back(truth, sensor, was.first, number, unsound, self.calm)
            was.owed &= was.right < truth.alarms["off_rounds"] and "threshold" in truth.query(sensor)
            late = was.waited > truth.alarms["on_rounds"] + AWAITING_ROUNDS
            same = math.isclose(truth.zero[sensor], was.zero)
            if same and late and was.owed:
                yield sensor
            elif not same or late or was.mended >= truth.alarms["off_rounds"] + FETCH_ROUNDS:
                del self.retired[sensor]

    def _is_mended(self, truth, sensor, was, number, up):
        """It is plainly back: near its only home, in a crowd, and nothing puts that crowd in doubt."""
        if was.sound is None:
            return False
        d, k, peers = truth.d(sensor), truth.query(sensor)["k"], truth.peers(sensor)
        # Home may be a threshold off its earlier value if it crept out, or if a histogram had to move it.
        crept = not _own_move(truth, sensor, was.sound, was.first, self.calm)[0] >= LEAP * d
        moves = (truth.steps[number] - truth.steps[was.sound])[peers & self.calm]
        blur = d if crept or was.nudged or np.nanmax(np.abs(moves), initial=0) >= d / 2 else 0
        if not _own_move(truth, sensor, was.sound, number, self.calm)[1] <= BACK * d - blur:
            return False
        crowded = (self.heard[number] & ~up)[_crowd(truth, sensor, number)].sum() - 1 > k
        first, then, now = (len(_crowds(truth, sensor, each)) for each in (0, was.sound, number))
        return (
            crowded and first >= min(then, now) and not self._may_have_two_homes(truth, sensor, was, number)
        )

    def _may_have_two_homes(self, truth, sensor, was, number):
        """It began elsewhere or stayed there by itself, or an outage hides how its crowd has moved."""
        k, peers, missing = truth.query(sensor)["k"], truth.peers(sensor), ~self.heard[number]
        rounds = [each for each in range(was.since, was.sound) if each not in self.in_doubt[sensor]]
        rounds = [each for each in (*rounds, was.sound) if each in self.heard and self.heard[each][sensor]]
        if (peers & missing).sum() > max(k, peers.sum() / 10) and any(
            (peers & (missing == self.heard[each])).sum() > k for each in rounds
        ):
            return True
        spans = (_crowds(truth, sensor, each) for each in (0, was.sound, number))
        if all(len(each) == 1 and np.ptp(each) <= NARROW * truth.d(sensor) for each in spans):
            return False
        away = [_has_leapt(truth, sensor, each, number, self.calm) for each in rounds]
        return any(away[:1]) or any(far and len([*run]) > LOAD_ROUNDS for far, run in groupby(away))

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


def _heir(old, new, channel):
    """Its name after the revision. It is renamed if its sensors all go to one new name."""
    names = {*new.channel_of[(old.channel_of == channel) & new.in_use]}
    renamed = channel not in new.channels and len(names) == 1 and names.isdisjoint(old.channels)
    return names.pop() if renamed else channel


def _keeps(truth, sensor, zero, channel):
    return truth.channel_of[sensor] == channel and math.isclose(truth.zero[sensor], zero)


def _own_move(truth, sensor, before, number, calm):
    """The least and the most by which it has moved, given how differently temperature moves its peers."""
    moves = truth.steps[number] - truth.steps[before]
    low, high = np.nanquantile(np.append(moves[truth.peers(sensor) & calm], 0), [0.05, 0.95])
    low, high = moves[sensor] - max(high, 0), moves[sensor] - min(low, 0)
    return max(low, -high, 0), max(-low, high)


def _has_leapt(truth, sensor, before, number, calm):
    """It may have moved far, and most of its present crowd have not moved with it."""
    moves, d = truth.steps[number] - truth.steps[before], truth.d(sensor)
    alone = abs(moves[sensor] - np.nanmedian(moves[_crowd(truth, sensor, number)])) >= d
    return alone and _own_move(truth, sensor, before, number, calm)[1] >= LEAP * d


def _reach(truth, sensor, since, number, calm):
    moves = (_own_move(truth, sensor, before, number, calm)[1] for before in range(since, number))
    return max((each for each in moves if not math.isnan(each)), default=0)


def _chains(truth, sensor, number):
    """Its channel's sensors, and a number for each that those share which gaps below the threshold link."""
    peers = np.flatnonzero(truth.peers(sensor) & ~np.isnan(truth.steps[number]))
    peers = peers[np.argsort(truth.steps[number, peers])]
    return peers, np.cumsum(np.diff(truth.steps[number, peers], prepend=0) >= truth.d(sensor))


def _crowd(truth, sensor, number):
    peers, chains = _chains(truth, sensor, number)
    return peers[np.isin(chains, chains[peers == sensor])]


def _crowds(truth, sensor, number):
    """The edges of each that its channel has."""
    peers, chains = _chains(truth, sensor, number)
    groups = np.split(truth.steps[number, peers], np.flatnonzero(np.diff(chains)) + 1)
    return np.array([each[[0, -1]] for each in groups if len(each) > truth.query(sensor)["k"]])


def _same_crowds(old, new, sensor, number):
    """In its channel, on either side of a revision. With more than half a threshold, bands may differ."""
    before = _crowds(old, sensor, number - 1) * old.step[sensor] / new.step[sensor]
    after = _crowds(new, sensor, number)
    return len(before) == len(after) and np.allclose(before, after, 0, new.d(sensor) / 2)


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
