"""Puts rounds and late verdicts into one order, and knows which sensors they have covered.

An *instant* is a place in that order, one for each round's time. Ticks of one clock keep their distances. A
clock that is new is placed by its time or, if that cannot be compared, before all others. Each round comes
after everything that is known, whatever its time says.
"""

from bisect import bisect
from collections.abc import Iterator
from functools import lru_cache
from typing import Final, Literal, NamedTuple

from msgspec import Struct, field

from oddspan.alarms.stretches import common, is_among, joined, put_in, union, value_at, without
from oddspan.log.decision import PEAKS, Decision, Ranges
from oddspan.site.model import Site, ranges_of

_MOST_RANGES: Final = 16_384
_LEAST_SPANS: Final = 8
"""Beyond so many ranges, old coverage is coarsened or forgotten. Tracks still know what they have told."""
_CLOCKS: Final = 64
_RIVALLED_RANGES: Final = 256
_LONG_AGO: Final = 2**41
"""More instants than a clock has ticks."""

Aspect = Literal["heard", "read", "judged"]


class Covered(NamedTuple):
    """The sensors of which verdicts can tell."""

    clock: int
    heard: Ranges
    read: Ranges
    """Those that had a reading too."""
    judged: Ranges
    """Those whose channel had enough readings too."""

    @classmethod
    def by(cls, decision: Decision, site: Site) -> "Covered":
        if decision.status not in ("complete", "partial"):
            return cls(decision.clock, [], [], [])
        heard = without(site.roster, decision.unreached)
        read = without(common(heard, site.measuring), decision.no_reading)
        sparse = tuple(index for index, channel in enumerate(decision.channels) if channel.too_few)
        return cls(decision.clock, heard, read, without(read, _members(site, sparse)) if sparse else read)

    def of(self, aspect: Aspect) -> Ranges:
        sensors: Ranges = getattr(self, aspect)
        return sensors

    def rivals(self, earlier: "Covered") -> bool:
        """No verdict is saved twice, so one that hears the same and adds nothing has other readings."""
        return self.clock != earlier.clock or (self.heard == earlier.heard and not self._adds_to(earlier))

    def _adds_to(self, earlier: "Covered") -> bool:
        return self.read != earlier.read and not without(earlier.read, self.read)

    @property
    def size(self) -> int:
        return 1 + sum(map(len, self[1:]))


class Chronology(Struct, omit_defaults=True):
    newest: int | None = None
    """The instant of the last round."""
    newest_ms: int | None = None
    offsets: dict[int, int] = field(default_factory=dict)
    """By clock, how far its instants are ahead of its ticks."""
    spans: list[tuple[int, int, Covered]] = field(default_factory=list)
    """Stretches of instants, with what all their verdicts have covered."""
    size: int = 0
    rivalled: Ranges = field(default_factory=list)
    """The instants that have had a rival. Their neighbours may get one too, as a clock was set back."""
    forgotten: Ranges = field(default_factory=list)
    first: int | None = field(default=None, name="at")
    """The instant of the first round that it has taken."""

    def take(self, decision: Decision, site: Site, instant: int, late: bool) -> "Placement":
        """`instant` is its `place`."""
        own, earlier = Covered.by(decision, site), value_at(instant, self.spans)
        if earlier is None and is_among(instant, self.forgotten):
            earlier = Covered(own.clock, [], [], [])
        both = earlier and Covered(earlier.clock, *map(union, earlier[1:], own[1:]))
        first, last = (max(self._index(instant + side), 0) for side in (-2, 2))
        around = self.spans[first : last + 1]
        self.size -= sum(each[2].size for each in around)
        put_in(around, [(instant, instant + 1, both or own)])
        self.spans[first : last + 1] = around = joined(around)
        self.size += sum(each[2].size for each in around)
        while self.size > _MOST_RANGES and len(self.spans) > _LEAST_SPANS:
            self.size -= self._coarsen() or self._forget()
        near = [(instant - site.alarms.off_rounds, instant + site.alarms.off_rounds)]
        set_back = [] if decision.reason == PEAKS or common(near, self.rivalled) else decision.rivals
        if is_rival := earlier is not None and (bool(decision.rivals) or own.rivals(earlier)):
            nearest = sorted(self.rivalled, key=lambda each: abs(each[1] - instant))[:_RIVALLED_RANGES]
            self.rivalled = union(sorted(nearest), [(instant, instant + 1)])
        rivals, time_ms = (decision.rivals or site.roster) * is_rival, decision.time_ms
        return Placement(
            instant, late, own, earlier, rivals, set_back, self, time_ms if late or decision.fed else None
        )

    def has_passed(self, decision: Decision) -> bool:
        """Whether a round of its clock has had its tick, or a later one."""
        offset = self.offsets.get(decision.clock)
        return offset is not None and self.newest is not None and decision.tick + offset <= self.newest

    def may_lack_round(self, late: Decision, site: Site) -> bool:
        """Whether a round from before its first may lie on that one's instant, of which it knows nothing."""
        instant = self.place(late, site, True)
        if self.first is not None and (self.first == 0 or instant >= self.first):
            return False
        return value_at(instant, self.spans) is None and not is_among(instant, self.forgotten)

    def _rounds_until(self, decision: Decision, site: Site) -> int | None:
        """From the last round, if both have a time."""
        if decision.time_ms is None or self.newest_ms is None:
            return None
        return round((decision.time_ms - self.newest_ms) / 1000 / site.round_seconds)

    def read_at(self, instant: int) -> Ranges:
        covered = value_at(instant, self.spans)
        return covered.read if covered else []

    def after(self, instant: int) -> Iterator[tuple[int, int, Covered]]:
        for first, stop, covered in self.spans[self._index(instant + 1) :]:
            yield max(first, instant + 1), stop, covered

    def covering(self, sensor: int, first: int, stop: int, aspect: Aspect) -> Iterator[tuple[int, int]]:
        """Those of these instants at which it knows that the sensor was covered."""
        for index in range(self._index(first), min(self._index(stop - 1) + 1, len(self.spans))):
            start, end, covered = self.spans[index]
            if max(start, first) < min(end, stop) and is_among(sensor, covered.of(aspect)):
                yield max(start, first), min(end, stop)

    def gaps(self, sensors: tuple[int, int], first: int, stop: int, aspect: Aspect) -> Ranges:
        """Those of these instants at which it does not know that they were all covered."""
        known = []
        for start, end, covered in self.spans[self._index(first) : self._index(stop - 1) + 1]:
            own = covered.of(aspect)
            before = bisect(own, sensors[0], key=lambda each: each[0])
            if before and own[before - 1][1] >= sensors[1]:
                known.append((start, end))
        return without([(first, stop)], union(known))

    def _forget(self) -> int:
        """Of the oldest span, keeps only that it has had verdicts. Returns the saving."""
        first, stop, covered = self.spans.pop(0)
        self.forgotten = union(self.forgotten[-_CLOCKS:], [(first, stop)])
        return covered.size

    def _coarsen(self) -> int:
        """Of the two spans that are shortest for their age, keeps what both cover. Returns the saving."""
        spans, end = self.spans, self.spans[-1][1]
        at = min(
            range(len(spans) - _LEAST_SPANS), key=lambda n: (end - spans[n][0]) / (end - spans[n + 1][1])
        )
        (first, middle, one), (start, stop, other) = spans[at : at + 2]
        both = Covered(one.clock, *map(common, one[1:], other[1:]))
        saved = one.size + other.size - both.size
        if (middle, one.clock) != (start, other.clock) or 2 * saved < min(one.size, other.size):
            return 0
        spans[at : at + 2] = [(first, stop, both)]
        return saved

    def _index(self, instant: int) -> int:
        """Of the first span that has this instant, or comes after it."""
        return bisect(self.spans, instant, key=lambda span: span[1])

    def place(self, decision: Decision, site: Site, late: bool) -> int:
        """The verdict's instant. Ask only once for a round."""
        assert self.newest is not None
        offset, tick = self.offsets.pop(decision.clock, None), decision.tick
        gap = self._rounds_until(decision, site)
        if late and offset is None:
            is_placed = gap is not None and gap <= 0
            offset = (
                self.newest + (gap or 0) - tick if is_placed else min([0, *self.offsets.values()]) - _LONG_AGO
            )
        elif offset is None or (not late and tick + offset <= self.newest):
            offset = max(self.newest + max(gap or 1, 1), self.spans[-1][1] if self.spans else 0) - tick
        self.offsets[decision.clock] = offset
        if len(self.offsets) > _CLOCKS:
            del self.offsets[next(iter(self.offsets))]
        if not late:
            self.newest, self.newest_ms = tick + offset, decision.time_ms
            self.first = self.newest if self.first is None else self.first
        return tick + offset


class Placement(NamedTuple):
    """One verdict, among those that came before it."""

    instant: int
    late: bool
    own: Covered
    earlier: Covered | None
    """By the other verdicts on its instant."""
    rivals: Ranges
    """The sensors of which it has, or may have, other readings than those."""
    set_back: Ranges
    """Those whose second readings begin here. What had ended before has no part in their next spell."""
    chronology: Chronology
    time_ms: int | None = None
    """Its own, unless it has a round's number to be dated by."""

    @property
    def is_last(self) -> bool:
        """No other verdict has its instant, or a later one."""
        return self.earlier is None and self.chronology.spans[-1][1] == self.instant + 1

    @property
    def is_before_the_rounds(self) -> bool:
        first = self.chronology.first
        return first is not None and self.instant < first

    @property
    def is_fuller(self) -> bool:
        """It has every reading that the other verdicts on its instant have had."""
        return self.earlier is None or not without(self.earlier.read, self.own.read)

    def again(self, instant: int, sensors: Ranges) -> "Placement":
        """That of a second look at these sensors' readings of any instant."""
        own = Covered(self.own.clock, sensors, sensors, sensors)
        return Placement(instant, True, own, own, [], [], self.chronology)

    def news(self, listed: Ranges, aspect: Aspect) -> Ranges:
        """Those whose readings no other verdict has had. So a reading counts once."""
        return without(listed, without(self.earlier.of(aspect), self.rivals)) if self.earlier else listed

    def fresh(self, sensors: Ranges, aspect: Aspect = "read") -> Ranges:
        """Those of which nothing later is known."""
        for _, _, covered in self.chronology.after(self.instant) if self.late else ():
            if not (sensors := without(sensors, covered.of(aspect))):
                break
        return sensors


@lru_cache(8)
def _members(site: Site, channels: tuple[int, ...]) -> Ranges:
    return union(*(ranges_of(site.channel_of == index) for index in channels))
