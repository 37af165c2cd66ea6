"""Which sensors a set of Answers covers. The work grows with gateways and exceptions, not with sensors."""

from collections import defaultdict
from collections.abc import Callable, Collection, Container, Mapping
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.detect import spans
from oddspan.detect.exact import Ints
from oddspan.mesh.wire import Answer
from oddspan.station.decision import Ranges, ranges

ADOPT_AFTER_ROUNDS: Final = 2
ADOPT_WHOLE_AFTER_ROUNDS: Final = 4
"""The same for a silent gateway's sensors. They keep the clock this long, so a shorter outage moves none."""
RETURN_ROUNDS: Final = 6
"""A gateway that comes back gets this much longer to find its sensors itself."""
OFFER_ROUNDS: Final = 5
"""How long an offer stands, unless the sensor is reached or its gateway comes back."""
ADOPT_EVERY_ROUNDS: Final = 64
"""Offers come after 2, 4, 8... rounds, and at least this often. Each makes gateways search by radio."""
ADOPT_MOST: Final = 8192
"""Sensors offered to one gateway at a time."""
_TRACKED_MOST: Final = 2**18
"""Unreached sensors that are followed for adoption; the rest wait their turn."""


class Coverage(NamedTuple):
    readings: list[int]
    """For each channel."""
    absent: list[int]
    """Each channel's number of unreached sensors."""
    unreached: Ranges
    no_reading: Ranges


class Loans(NamedTuple):
    """By gateway, the lists of a Finish."""

    hosted: dict[int, list[int]]
    """Its sensors that others cover."""
    returning: dict[int, list[int]]
    """Its guests whose own gateway has answered."""
    dismiss: dict[int, list[int]]
    """Those of them that their gateway recalls."""
    homing: dict[int, list[int]]
    """Those of `hosted` that are due home in the next round."""


class Roster:
    def __init__(self, channel_of: NDArray[Any], home: NDArray[Any], gateways: int, channels: int) -> None:
        self.sensors, self.gateways, self.home = len(home), gateways, home
        self._channel_of, self._channels = channel_of, channels
        # The last row holds the sensors without a home.
        row = home.astype(np.int64) % (gateways + 1)
        own = np.bincount(row * channels + channel_of, minlength=(gateways + 1) * channels)
        self._own = own.reshape(gateways + 1, channels)
        self.sizes: list[int] = self._own.sum(axis=1).tolist()
        starts = np.flatnonzero(np.diff(row, prepend=-1))
        self._runs = np.column_stack([starts, np.append(starts[1:], self.sensors)[: len(starts)] - 1])
        self._run_home = row[starts]

    def plausible(self, answer: Answer) -> bool:
        """Whether the Answer's lists could be true of its gateway."""
        missing, guests = set(answer.missing), set(answer.guests)
        lists = answer.missing, answer.guests, answer.no_reading
        return (
            all(len(set(each)) == len(each) and all(0 <= s < self.sensors for s in each) for each in lists)
            and bool((self.home[answer.missing] == answer.gateway).all())
            and bool((self.home[answer.guests] != answer.gateway).all())
            and all(
                sensor in guests or (self.home[sensor] == answer.gateway and sensor not in missing)
                for sensor in answer.no_reading
            )
        )

    def doubles(self, answers: Mapping[int, Answer], fixed: Container[int] = ()) -> dict[int, list[int]]:
        """What each gateway must leave out so that no sensor counts twice.

        A sensor stays with a gateway that can no longer change its Answer, or else with its home.
        """
        holders: dict[int, list[int]] = defaultdict(list)
        for gateway in sorted(answers):
            for sensor in answers[gateway].guests:
                holders[sensor].append(gateway)
        missing = {sensor for answer in answers.values() for sensor in answer.missing} if holders else set()
        surplus: dict[int, list[int]] = defaultdict(list)
        for sensor, gateways in holders.items():
            home = int(self.home[sensor])
            counted = [home] * (home in answers and sensor not in missing) + gateways
            for gateway in sorted(counted, key=lambda gateway: gateway not in fixed)[1:]:
                surplus[gateway].append(sensor)
        return dict(surplus)

    def loans(self, answers: Mapping[int, Answer]) -> Loans:
        loans = Loans(defaultdict(list), defaultdict(list), defaultdict(list), defaultdict(list))
        guests = sorted((each, row) for row in answers for each in answers[row].guests)
        heard = {guest for guest, _ in guests}
        recalling = {row for row, each in answers.items() if each.recall and heard.issuperset(each.needed)}
        parting = {guest for answer in answers.values() for guest in answer.parting}
        for guest, host in guests:
            if 0 <= guest < self.sensors:
                home = int(self.home[guest])
                loans.hosted[home].append(guest)
                if guest in parting:
                    loans.homing[home].append(guest)
                if home in answers:
                    loans.returning[host].append(guest)
                if home in recalling:
                    loans.dismiss[host].append(guest)
        return loans

    def coverage(self, answers: Collection[Answer]) -> Coverage:
        """Of Answers that count no sensor twice."""
        present = np.zeros(self.gateways + 1, bool)
        present[[answer.gateway for answer in answers]] = True
        missing, guests, no_reading = (
            np.array([sensor for answer in answers for sensor in getattr(answer, name)], np.int64)
            for name in ("missing", "guests", "no_reading")
        )
        heard = self._own[present].sum(axis=0) - self._by_channel(missing) + self._by_channel(guests)
        lost = spans.union(self._runs[~present[self._run_home]], spans.between(missing, missing))
        unreached = spans.without(lost, spans.between(guests, guests))
        return Coverage(
            (heard - self._by_channel(no_reading)).tolist(),
            (self._own.sum(axis=0) - heard).tolist(),
            [(low, high + 1) for low, high in unreached.tolist()],
            ranges(no_reading.tolist()),
        )

    def _by_channel(self, sensors: Ints) -> Ints:
        return np.bincount(self._channel_of[sensors], minlength=self._channels)


class Adoption:
    """Offers sensors that stay unreached to the gateways near their home."""

    def __init__(self, roster: Roster, neighbours: Callable[[int], list[int]] | None) -> None:
        self._roster = roster
        self._neighbours = neighbours or self._nearest_rows
        self._sensors: Ints = np.zeros(0, np.int64)
        self._rounds: Ints = np.zeros(0, np.int64)
        self._standing: Ints = np.zeros(0, np.int64)
        """For how many more rounds each is on offer."""
        self._silent: set[int] = set()

    def _nearest_rows(self, gateway: int) -> list[int]:
        rows = range(max(0, gateway - 4), min(self._roster.gateways, gateway + 5))
        return sorted(rows, key=lambda row: abs(row - gateway))[1:5]

    def offers(
        self, unreached: Ranges, answers: Mapping[int, Answer], heard: Collection[int]
    ) -> dict[int, list[int]]:
        """Call once a round. `answers` are those in the verdict, of all the gateways `heard`."""
        if self._roster.gateways < 2:
            return {}
        starts, stops = np.array(unreached, np.int64).reshape(-1, 2).T
        ends = np.cumsum(stops - starts).clip(max=_TRACKED_MOST)
        sizes = np.diff(ends, prepend=0)
        sensors = np.repeat(starts - (ends - sizes), sizes) + np.arange(sizes.sum())
        rounds, standing = np.ones(len(sensors), np.int64), np.zeros(len(sensors), np.int64)
        _, now, before = np.intersect1d(sensors, self._sensors, assume_unique=True, return_indices=True)
        rounds[now] += self._rounds[before]
        standing[now] = self._standing[before] - 1
        home = self._roster.home[sensors]
        returned = np.isin(home, list(self._silent.intersection(heard)))
        rounds[returned], standing[returned] = 1 - RETURN_ROUNDS, 0
        self._silent = set(range(self._roster.gateways)).difference(heard)
        # An adoption opens paths to the sensors behind it, so those are offered again at once.
        adopted = np.intersect1d(self._sensors, [s for answer in answers.values() for s in answer.guests])
        self._sensors, self._rounds, self._standing = sensors, rounds, standing
        due = (rounds & (rounds - 1) == 0) | (rounds % ADOPT_EVERY_ROUNDS == 0)
        due |= np.isin(home, self._roster.home[adopted.astype(np.int64)])
        due &= rounds >= np.where(np.isin(home, list(answers)), ADOPT_AFTER_ROUNDS, ADOPT_WHOLE_AFTER_ROUNDS)
        standing[due & (home >= 0)] = OFFER_ROUNDS
        offers: dict[int, list[int]] = defaultdict(list)
        for row in np.unique(home[standing > 0]).tolist():
            orphans = sensors[(standing > 0) & (home == row)].tolist()
            for gateway in self._neighbours(row):
                if gateway in answers:
                    offers[gateway] += orphans
        return {gateway: _turn(orphans, answers[gateway].round) for gateway, orphans in offers.items()}


def _turn(sensors: list[int], round: int) -> list[int]:
    """At most ADOPT_MOST of them, and other ones in another round."""
    start = round * 7919 % len(sensors) if len(sensors) > ADOPT_MOST else 0
    return sorted((sensors[start:] + sensors[:start])[:ADOPT_MOST])
