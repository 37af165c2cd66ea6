"""Which sensors a period's exact rounds lacked, and when they were so many that a part was blind."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from functools import lru_cache
from itertools import groupby, starmap
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.api.models import Layout, Place, Revision, Round
from oddspan.site.model import ranges_of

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
_BRIEF_S: Final = 60
"""A loss of fewer rounds that is over so soon cannot have lasted, whatever their intervals."""
_UNKNOWN: Final = None
"""The channel of a sensor that the layout lacks, as that is a sample, or as an earlier version kept none."""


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
        self.ranks = {
            own.names[at]: rank for rank, at in enumerate(np.argsort(along, kind="stable").tolist())
        }
        """Along the structure."""
        self.sizes = Counter[str | None](self.channels.values())
        self.sizes[_UNKNOWN] = revision.sensors - len(own.names)
        self.whole = not self.sizes[_UNKNOWN]
        self.small = {
            each.name for each in revision.channels if self.whole and self.sizes[each.name] <= each.k
        }
        """The channels that have too few sensors to be judged even when none is missing."""

    def within(self, ranges: Sequence[tuple[int, int]]) -> list[Place]:
        places = list(self.places.values())
        cuts = np.searchsorted([place.number for place in places], ranges).tolist()
        return [place for start, stop in cuts for place in places[start:stop]]


class _Blind(NamedTuple):
    channels: frozenset[str | None]
    stretches: list[tuple[int, int]]
    """Of ranks, without their stops."""


class _Lost:
    """The sensors of one roster that have been missing for long."""

    def __init__(self, roster: Roster, small: set[str]) -> None:
        self._roster, self._small = roster, small
        self._counts, self._along = Counter[str | None](), np.zeros(len(roster.ranks), np.int64)

    def add(self, names: Iterable[str], step: int) -> None:
        for name in names:
            self._counts[self._roster.channels.get(name, _UNKNOWN)] += step
            if name in self._roster.ranks:
                self._along[self._roster.ranks[name]] += step

    def blind(self) -> _Blind | None:
        channels = frozenset(
            channel
            for channel, size in self._roster.sizes.items()
            if self._counts[channel] > max(_MOST_SHARE * size, min(_FEW, _FEW_SHARE * size))
            and channel not in self._small
        )
        width, totals = min(_STRETCH, len(self._along)), np.append(0, self._along.cumsum())
        starts = ranges_of(totals[width:] - totals[: len(totals) - width] > width / 2)
        stretches = [(start, stop - 1 + width) for start, stop in starts]
        return _Blind(channels, stretches) if channels or stretches else None


def _too_few(round: Round) -> set[str]:
    return {name for name, verdict in round.channels.items() if verdict.too_few}


class Losses:
    """It takes a period's rounds in order, and is then closed."""

    def __init__(self, revisions: Iterable[Revision], layout: Callable[[int], Layout | None]) -> None:
        by_number = {each.revision: each for each in revisions}
        self.roster: Callable[[int], Roster] = lru_cache(1)(lambda n: Roster(by_number[n], layout(n)))
        self.missed = Counter[str]()
        """By sensor, the exact rounds that did not cover it."""
        self.small: dict[int, set[str]] = defaultdict(set)
        """By revision, the channels that can never be judged."""
        self.last_heard: Round | None = None
        """The last round that was not refused."""
        self._exact = 0
        self._due = Counter[str]()
        self._revision = self._credited = 0
        self._revisions: dict[int, int] = {}
        """Of each exact round."""
        self._open: dict[str, tuple[int, float]] = {}
        """By sensor, how many exact rounds came before it went missing, and the time at which it did."""
        self._ended: dict[range, list[str]] = defaultdict(list)
        """The losses that may have lasted, by their places among the exact rounds."""
        self._lasted: dict[range, list[str]] = {}
        self._blind: dict[int, _Blind] = {}

    def take(self, round: Round, time_s: float) -> None:
        self.last_heard = self.last_heard if round.status == "refused" else round
        if round.status not in ("complete", "partial"):
            return
        if round.revision != self._revision:
            self._credit()
            self._revision = round.revision
        roster, missing = self.roster(round.revision), dict.fromkeys([*round.unreached, *round.no_reading])
        self.small[round.revision] |= roster.small & _too_few(round)
        self.note_small(round)
        for name in self._open.keys() - missing:
            first, since_s = self._open.pop(name)
            if self._exact - first >= _LASTING_ROUNDS or not 0 <= time_s - since_s <= _BRIEF_S:
                self._ended[range(first, self._exact)].append(name)
        self._open |= dict.fromkeys(missing.keys() - self._open, (self._exact, time_s))
        self.missed.update(missing.keys())
        self._revisions[round.round] = round.revision
        self._exact += 1

    def note_small(self, round: Round) -> None:
        if round.status == "complete" and not (round.unreached or round.no_reading):
            self.small[round.revision] |= _too_few(round)

    def close(self, intervals_s: NDArray[np.float64]) -> None:
        """It is given each exact round's own interval."""
        self._credit()
        for name, (first, _) in self._open.items():
            self._ended[range(first, self._exact)].append(name)
        numbers = [*self._revisions, max(self._revisions, default=0) + 1]
        for places, names in self._ended.items():
            if len(places) >= min(_LASTING_ROUNDS, self._exact) or intervals_s[places].sum() >= _LASTING_S:
                self._lasted[range(numbers[places.start], numbers[places.stop])] = names
        went, came = defaultdict[int, list[str]](list), defaultdict[int, list[str]](list)
        for rounds, names in self._lasted.items():
            went[rounds.start] += names
            came[rounds.stop] += names
        missing = set[str]()
        # A revision may move a missing sensor to another channel or stretch.
        for revision, own in groupby(self._revisions, self._revisions.__getitem__):
            lost, blind = _Lost(self.roster(revision), self.small[revision]), None
            lost.add(missing, 1)
            for at, round in enumerate(own):
                if not at or went[round] or came[round]:
                    missing.difference_update(came[round])
                    missing.update(went[round])
                    lost.add(came[round], -1)
                    lost.add(went[round], 1)
                    blind = lost.blind()
                if blind:
                    self._blind[round] = blind

    def lacks_a_part(self, round: int) -> bool:
        return round in self._blind

    def part(self, rounds: range) -> Part:
        """What these rounds lacked, each of which lacks a part."""
        lost: dict[str, Place | None] = {}
        for revision, group in groupby(filter(self.lacks_a_part, rounds), self._revisions.__getitem__):
            own, roster = list(group), self.roster(revision)
            channels = set().union(*(self._blind[round].channels for round in own))
            stretches = {stretch for round in own for stretch in self._blind[round].stretches}
            ranks = set().union(*starmap(range, stretches))
            for lasted, names in self._lasted.items():
                for name in names if lasted.start <= own[-1] and own[0] < lasted.stop else ():
                    if roster.channels.get(name, _UNKNOWN) in channels or roster.ranks.get(name) in ranks:
                        lost[name] = roster.places.get(name)
        return Part(len(lost), [place for place in lost.values() if place])

    def held_share(self, name: str) -> float:
        """Of the exact rounds in which this sensor was in the roster."""
        return 1 - self.missed[name] / max(self._due[name] or self._exact, self.missed[name])

    def _credit(self) -> None:
        if rounds := self._exact - self._credited:
            self._due.update(dict.fromkeys(self.roster(self._revision).places, rounds))
        self._credited = self._exact
