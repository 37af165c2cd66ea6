"""Which sensors a period's exact rounds lacked, and when they were so many that a part was blind."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from functools import lru_cache
from typing import Final, NamedTuple

import numpy as np

from oddspan.api.models import Layout, Place, Revision, Round

_MOST_SHARE: Final = 0.05
"""Of a channel, as on the dashboard."""
_FEW: Final = 5
_FEW_SHARE: Final = 0.25
"""So many dead sensors are no part of the structure, unless they are over this share of a small channel."""
_STRETCH: Final = 100
"""Sensors in a row along the structure. Half of them are a part, however many more the site has."""
_LASTING_ROUNDS: Final = 3
_LASTING_S: Final = 90
"""A sensor that is back sooner than either has only met a poor link."""
_UNKNOWN: Final = None
"""The channel of a sensor that the layout lacks, as that is a sample, or as an earlier version kept none."""

_Group = str | int | None
"""A channel by its name, or a stretch by its number."""


class Part(NamedTuple):
    """Some sensors. `places` are those that are known."""

    sensors: int
    places: list[Place]


class Roster:
    def __init__(self, revision: Revision, layout: Layout | None) -> None:
        own = layout or Layout([], [], [], [], [], [])
        places = map(Place, own.names, own.numbers, zip(own.x, own.y, own.z, strict=True))
        self.places = {place.name: place for place in places}
        self.channels = {
            name: revision.channels[at].name for name, at in zip(own.names, own.channel, strict=True)
        }
        along = max(own.x, own.y, key=lambda axis: max(axis, default=0) - min(axis, default=0))
        many, order = max(1, len(along) // _STRETCH), np.argsort(along, kind="stable").tolist()
        self.stretches = {own.names[at]: rank * many // len(order) for rank, at in enumerate(order)}
        self.sizes = Counter[_Group]([*self.channels.values(), *self.stretches.values()])
        self.sizes[_UNKNOWN] = revision.sensors - len(own.names)
        self.whole = not self.sizes[_UNKNOWN]
        self.small = {
            each.name for each in revision.channels if self.whole and self.sizes[each.name] <= each.k
        }
        """The channels that have too few sensors to be judged even when none is missing."""

    def groups(self, name: str) -> tuple[_Group, ...]:
        return (self.channels[name], self.stretches[name]) if name in self.places else (_UNKNOWN,)

    def within(self, ranges: Sequence[tuple[int, int]]) -> list[Place]:
        places = list(self.places.values())
        cuts = np.searchsorted([place.number for place in places], ranges).tolist()
        return [place for start, stop in cuts for place in places[start:stop]]


class _Absence(NamedTuple):
    first: int
    exact_before: int
    groups: tuple[_Group, ...]
    place: Place | None


class Losses:
    """It takes a period's rounds in order, and is then closed."""

    def __init__(
        self, revisions: Iterable[Revision], layout: Callable[[int], Layout | None], interval_s: float
    ) -> None:
        by_number = {each.revision: each for each in revisions}
        self.roster: Callable[[int], Roster] = lru_cache(1)(lambda n: Roster(by_number[n], layout(n)))
        self.missed = Counter[str]()
        """By sensor, the exact rounds that did not cover it."""
        self.small: dict[int, set[str]] = defaultdict(set)
        """By revision, the channels that can never be judged."""
        self.last_heard: Round | None = None
        """The last round that was not refused."""
        self._lasting = min(_LASTING_ROUNDS, math.ceil(_LASTING_S / interval_s))
        self._exact = 0
        self._due = Counter[str]()
        self._revision = self._credited = 0
        self._sizes: dict[int, Counter[_Group]] = {}
        self._revisions: dict[int, int] = {}
        """Of each exact round."""
        self._open: dict[str, _Absence] = {}
        self._lasted: dict[tuple[_Group, range], dict[str, Place | None]] = defaultdict(dict)
        self._blind: dict[int, set[_Group]] = defaultdict(set)

    def take(self, round: Round) -> None:
        self.last_heard = self.last_heard if round.status == "refused" else round
        if round.status not in ("complete", "partial"):
            return
        if round.revision != self._revision:
            self._credit()
            self._revision = round.revision
        roster, missing = self.roster(round.revision), dict.fromkeys([*round.unreached, *round.no_reading])
        too_few = {name for name, verdict in round.channels.items() if verdict.too_few}
        self.small[round.revision] |= too_few & roster.small if missing else too_few
        self._end(self._open.keys() - missing, round.round)
        for name in missing.keys() - self._open:
            where = roster.groups(name), roster.places.get(name)
            self._open[name] = _Absence(round.round, self._exact, *where)
        self.missed.update(missing.keys())
        self._sizes[round.revision], self._revisions[round.round] = roster.sizes, round.revision
        self._exact += 1

    def close(self) -> None:
        self._credit()
        self._lasting = min(self._lasting, self._exact)
        self._end(list(self._open), max(self._revisions, default=0) + 1)
        steps: dict[_Group, Counter[int]] = defaultdict(Counter)
        for (group, rounds), sensors in self._lasted.items():
            steps[group].update({rounds.start: len(sensors), rounds.stop: -len(sensors)})
        for group, own in steps.items():
            lost = 0
            for round, revision in self._revisions.items():
                lost += own[round]
                size = self._sizes[revision][group]
                most = max(_MOST_SHARE * size, min(_FEW, _FEW_SHARE * size))
                if (
                    lost > (size / 2 if isinstance(group, int) else most)
                    and group not in self.small[revision]
                ):
                    self._blind[round].add(group)

    def lacks_a_part(self, round: int) -> bool:
        return round in self._blind

    def part(self, rounds: range) -> Part:
        """What these rounds lacked, each of which lacks a part."""
        groups = {group for round in rounds for group in self._blind[round]}
        groups |= {group + step for group in groups if isinstance(group, int) for step in (-1, 1)}
        lost: dict[str, Place | None] = {}
        for (group, own), sensors in self._lasted.items():
            if group in groups and own.start < rounds.stop and rounds.start < own.stop:
                lost |= sensors
        return Part(len(lost), [place for place in lost.values() if place])

    def held_share(self, name: str) -> float:
        """Of the exact rounds in which this sensor was in the roster."""
        return 1 - self.missed[name] / max(self._due[name] or self._exact, self.missed[name])

    def _credit(self) -> None:
        if rounds := self._exact - self._credited:
            self._due.update(dict.fromkeys(self.roster(self._revision).places, rounds))
        self._credited = self._exact

    def _end(self, names: Iterable[str], stop: int) -> None:
        for name in names:
            first, exact_before, groups, place = self._open.pop(name)
            if self._exact - exact_before >= self._lasting:
                for group in groups:
                    self._lasted[group, range(first, stop)][name] = place
