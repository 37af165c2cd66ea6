"""Which sensors a period's exact rounds lacked, and in which they were so many that a part was blind.

Each round is judged by itself. Damage goes unseen in a blind round, however soon the sensors are back.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from functools import lru_cache
from itertools import compress, pairwise
from typing import Final, NamedTuple

import numpy as np

from oddspan.api.criteria import criteria_in
from oddspan.api.models import Layout, Place, Revision, Round, RoundsOutline
from oddspan.history.outlines import ALONG, FEW, most_missing
from oddspan.settings.relays import RELAY
from oddspan.site.alarming import Criteria

_APART_SHARE: Final = 0.25
"""Missing sensors lie apart if so much of a stretch lies between them."""
_MOST_STRETCHES: Final = 3
"""More are given as one box."""
_UNKNOWN: Final = None
"""The channel of a sensor that the layout lacks, as that is a sample, or as an earlier version kept none."""


class BlindPart(NamedTuple):
    """What some rounds lacked. The places that are known come in `stretches`, which lie apart."""

    throughout: int
    """The sensors that were in it in every round. The places are theirs or, if there are none, of all."""
    most: int
    """In any one round."""
    stretches: list[list[Place]]


class RoundLoss(NamedTuple):
    """Of an exact round."""

    missing: int
    """The sensors whose reading is due and has not come."""
    covered_share: float
    resting: frozenset[str]
    """The channels that owe no reading, or too few to compare while the rest were compared when last due."""


class ReportRoster:
    """Of one side. The `places` and the `limits` are those of both."""

    def __init__(self, revision: Revision, layout: Layout | None, fed: bool = False) -> None:
        others = {each.name for each in revision.channels if each.fed != fed}
        own = layout or Layout([], [], [], [], [], [])
        places = map(Place, own.names, own.numbers, zip(own.x, own.y, own.z, strict=True))
        self.places = {place.name: place for place in places}
        self.channels = {
            name: revision.channels[at].name
            for name, at in zip(own.names, own.channel, strict=True)
            if at != RELAY and revision.channels[at].name not in others
        }
        along = max(own.x, own.y, key=lambda axis: max(axis, default=0) - min(axis, default=0))
        ordered = (own.names[at] for at in np.argsort(along, kind="stable").tolist())
        self.ranks = {name: rank for rank, name in enumerate(filter(self.channels.__contains__, ordered))}
        """Along the structure."""
        self.sizes = Counter[str | None](self.channels.values())
        self.sizes[_UNKNOWN] = (
            revision.sensors - len(self.channels) - sum(revision.channel_sensors[x] for x in others)
        )
        self.whole = not self.sizes[_UNKNOWN]
        counts = revision.channel_sensors or (Counter(self.channels.values()) if self.whole else None)
        self.criteria = {
            name: each for name, each in criteria_in(revision, counts).items() if name not in others
        }
        self.limits = {each.name: each.limits for each in revision.channels}
        self.paces = {
            place.name: pace
            for start, stop, pace in revision.slow
            for place in self.within([(start, stop)])
            if place.name in self.channels
        }
        """The rounds between due readings, of the sensors that are not due in every round."""
        self.blind_part: Callable[[tuple[str, ...]], frozenset[str]] = lru_cache(1)(self._blind_part)
        """An outage lacks the same thousands of sensors in round after round."""

    def within(self, ranges: Sequence[tuple[int, int]]) -> list[Place]:
        places = list(self.places.values())
        cuts = np.searchsorted([place.number for place in places], ranges).tolist()
        return [place for start, stop in cuts for place in places[start:stop]]

    def stretches(self, names: Iterable[str]) -> list[list[str]]:
        """Those with a known place, in the order of the structure, and parted where they lie apart."""
        along = sorted(filter(self.ranks.__contains__, names), key=self.ranks.__getitem__)
        steps = np.diff([self.ranks[name] for name in along])
        cuts = (np.flatnonzero(steps > max(_APART_SHARE * min(ALONG, len(self.ranks)), FEW)) + 1).tolist()
        return [along[start:stop] for start, stop in pairwise([0, *cuts, len(along)]) if along]

    def _blind_part(self, missing: tuple[str, ...]) -> frozenset[str]:
        """The missing sensors of each stretch that is blind by itself, or else those that are so together."""
        if not (together := self._too_many(missing)):
            return together
        parts = [each for each in self.stretches(missing) if self._too_many(each)]
        rest = set(missing).difference(*parts)
        return self._too_many(rest).union(*parts)

    def _too_many(self, missing: Collection[str]) -> frozenset[str]:
        """Those that are much of their channel, or most of a stretch."""
        by_channel: dict[str | None, list[str]] = defaultdict(list)
        for name in missing:
            by_channel[self.channels.get(name, _UNKNOWN)].append(name)
        part = set[str]()
        for channel, names in by_channel.items():
            size = self.sizes[channel]
            if len(names) > most_missing(size) and not self._idle(channel):
                part.update(names)
        along = sorted(filter(self.ranks.__contains__, missing), key=self.ranks.__getitem__)
        width = min(ALONG, len(self.ranks))
        most = width // 2 + 1
        ranks, inside = np.array([self.ranks[name] for name in along]), np.zeros(len(along), bool)
        if len(along) >= most:
            starts_a_stretch = ranks[most - 1 :] - ranks[: len(along) - most + 1] < width
            inside = np.convolve(starts_a_stretch, np.ones(most)) > 0
        return frozenset(part).union(compress(along, inside.tolist()))

    def _idle(self, channel: str | None) -> bool:
        """Nothing is judged of it even when no sensor is missing."""
        return (
            channel is not None and self.criteria[channel].too_small and not self.criteria[channel].has_limit
        )


class Losses:
    """It takes a period's rounds in order, and is then closed."""

    def __init__(
        self, revisions: Iterable[Revision], layout: Callable[[int], Layout | None], fed: bool = False
    ) -> None:
        by_number = {each.revision: each for each in revisions}
        self.roster: Callable[[int], ReportRoster] = lru_cache(1)(
            lambda n: ReportRoster(by_number[n], layout(n), fed)
        )
        self.criteria: dict[int, dict[str, Criteria]] = {}
        """By channel, of each revision that has had a round."""
        self.missed = Counter[str]()
        """By sensor, the exact rounds that did not cover it."""
        self.last_heard: Round | None = None
        """The last round that was not refused."""
        self._exact = 0
        self._last_read: dict[str, int] = {}
        """By slow sensor, the round of its last reading. Without one, it is the round before its first."""
        self._compared: set[str] = set()
        """The slow sensors whose last readings came with enough others."""
        self._due = Counter[str]()
        self._revision = self._credited = 0
        self._blind: dict[int, tuple[int, int]] = {}
        """The rounds that lack a part, each with its revision and the part's size."""
        self._in_part: dict[str, tuple[int, Place | None]] = {}
        """The sensors of the part that is blind now, each with the round since which it has been in it."""
        self._parts: dict[range, dict[str, Place | None]] = defaultdict(dict)
        """The sensors that have left it, by the rounds in which they were in it."""

    def recall(self, earlier: Round, revision: int) -> None:
        """Before the period, it takes as many rounds as the slowest sensor of its first revision needs."""
        if earlier.status in ("complete", "partial"):
            self._overdue(earlier, None, self.roster(revision))

    def take(self, round: Round, following: Round | None) -> RoundLoss:
        roster = self._enter(round.revision)
        self.last_heard = self.last_heard if round.status == "refused" else round
        if round.status not in ("complete", "partial"):
            return RoundLoss(0, 0, frozenset())
        missing, loss = self._overdue(round, following, roster)
        self.missed.update(missing)
        self._exact += 1
        if part := roster.blind_part(missing) if missing else frozenset():
            self._blind[round.round] = round.revision, len(part)
        self._leave_part(self._in_part.keys() - part, round.round)
        self._in_part |= {
            name: (round.round, roster.places.get(name)) for name in part - self._in_part.keys()
        }
        return loss

    def take_outline(self, outline: RoundsOutline) -> float:
        """Returns the share of its readings that were covered. It has no slow sensor, and no blind part."""
        last = outline.last
        self._enter(last.revision)
        self.missed.update(outline.missed)
        self._exact += outline.rounds
        self._last_read, self._compared = {}, set()
        self._leave_part(set(self._in_part), outline.first)
        due = outline.rounds * (last.covered + len(last.unreached) + len(last.no_reading))
        return 1 - sum(outline.missed.values()) / due if due else 0

    def _enter(self, revision: int) -> ReportRoster:
        if revision != self._revision:
            self._credit()
            self._revision = revision
        roster = self.roster(revision)
        self.criteria[revision] = roster.criteria
        return roster

    def _overdue(
        self, round: Round, following: Round | None, roster: ReportRoster
    ) -> tuple[tuple[str, ...], RoundLoss]:
        """A slow sensor's reading is spread over the rounds up to its next, so that all weigh alike.

        It is in time if it falls into the `following` round, as a second of jitter can put it there.
        """
        lacking, paces = (*round.unreached, *round.no_reading), roster.paces
        unread = paces.keys() & lacking if paces else set()
        self._last_read = {
            name: self._last_read.get(name, round.round - 1) if name in unread else round.round
            for name in paces
        }
        few = {name for name, verdict in round.channels.items() if verdict.too_few}
        self._compared &= unread
        self._compared.update(name for name in paces.keys() - unread if roster.channels[name] not in few)
        coming = unread.difference(following.unreached, following.no_reading) if following and unread else ()
        resting = {
            name for name in unread if round.round - self._last_read[name] < paces[name] + (name in coming)
        }
        missing = tuple(name for name in lacking if name not in resting)
        due = round.covered + len(lacking) - sum(1 - 1 / pace for pace in paces.values())
        missed = sum(1 / paces.get(name, 1) for name in missing)
        counts = Counter(roster.channels[name] for name in resting)
        idle = frozenset(channel for channel, count in counts.items() if count == roster.sizes[channel])
        compared = Counter(roster.channels[name] for name in resting & self._compared)
        idle |= {
            each for each, count in compared.items() if roster.sizes[each] - count <= roster.criteria[each].k
        }
        return missing, RoundLoss(len(missing), max(0, 1 - missed / due) if due else 0, idle)

    def close(self) -> None:
        self._credit()
        self._leave_part(set(self._in_part), max(self._blind, default=0) + 1)

    def lacks_a_part(self, round: int) -> bool:
        return round in self._blind

    def part(self, rounds: range) -> BlindPart:
        """Each of these rounds lacks one."""
        lost, always = dict[str, Place | None](), dict[str, Place | None]()
        for lasted, sensors in self._parts.items():
            if lasted.start <= rounds[-1] and rounds[0] < lasted.stop:
                lost |= sensors
                always |= sensors if rounds[0] in lasted and rounds[-1] in lasted else {}
        known = {name: place for name, place in (always or lost).items() if place}
        stretches = self.roster(self._blind[rounds[0]][0]).stretches(known)
        if len(stretches) > _MOST_STRETCHES or sum(map(len, stretches)) < len(known):
            stretches = [[*known]]
        most = max(self._blind[round][1] for round in rounds if round in self._blind)
        return BlindPart(len(always), most, [[known[name] for name in each] for each in stretches])

    def _leave_part(self, names: set[str], round: int) -> None:
        for name in names:
            first, place = self._in_part.pop(name)
            self._parts[range(first, round)][name] = place

    def held_share(self, name: str) -> float:
        """Of the exact rounds in which this sensor was in the roster."""
        return 1 - self.missed[name] / max(self._due[name] or self._exact, self.missed[name])

    def _credit(self) -> None:
        if rounds := self._exact - self._credited:
            self._due.update(dict.fromkeys(self.roster(self._revision).places, rounds))
        self._credited = self._exact
