"""What the station asks of the mesh.

A query has a lane for each channel, and a lane cuts the 32-bit range of readings into zones:

    COUNT    how many readings lie in each bucket of the zone's width
    VALUES   the exact readings, without saying whose they are
    NAMES    the exact readings, each with its sensor

Readings outside every zone are ignored. A round's first query leaves no such gap. A lane may also watch some
sensors, whose exact readings then come wherever they lie, and ask for the readings beyond fixed limits.

No query can flood a relay, however stale it is. A link carries at most `names` names for a lane, and beyond
that only the values. It carries at most `cells` distinct values, and beyond that buckets of 2, 4, 8... steps.
So one NAMES zone over the whole range is a histogram that finds its own scale.
"""

from bisect import bisect_right
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property, lru_cache
from itertools import accumulate
from math import gcd, log2
from typing import Final, NamedTuple

from oddspan.detect.bits import Reader, Writer
from oddspan.detect.limits import USUAL_ROLL, Limits, read_limits, write_limits
from oddspan.detect.watch import Watch, read_watch, write_watch
from oddspan.errors import DecodeError

LOWEST: Final = -(2**31)
HIGHEST: Final = 2**31 - 1
MAX_CELLS: Final = 2**22
"""The most buckets in a lane's COUNT zones, and the greatest of its caps."""
MAX_SHIFT: Final = 32

COUNT: Final = 0
VALUES: Final = 1
NAMES: Final = 2
KINDS: Final = (COUNT, VALUES, NAMES)
_SKIP: Final = 3

Span = tuple[int, int]
"""Lowest and highest reading, both included."""


class ChannelQuery(NamedTuple):
    """What the engineers want of a channel. The threshold is in steps."""

    k: int
    threshold: int | None = None
    top: int | None = None
    limits: Limits = ()

    def within(self, sensors: int) -> "ChannelQuery":
        """The same question for a roster of this length, in numbers that cannot overflow."""
        threshold = None if self.threshold is None else min(max(self.threshold, 0), 2**32)
        return ChannelQuery(min(self.k, sensors), threshold, self.top and min(self.top, sensors), self.limits)


class Zone(NamedTuple):
    low: int
    high: int
    kind: int
    width: int = 1


class Scale:
    """The zones of one kind laid end to end, so that each of their buckets has one number: its cell."""

    def __init__(self, zones: Sequence[Zone], shift: int) -> None:
        self.zones = zones
        self.widths = [zone.width << shift for zone in zones]
        sizes = ((zone.high - zone.low) // width + 1 for zone, width in zip(zones, self.widths, strict=True))
        *self.bases, self.size = accumulate(sizes, initial=0)
        self.origin = 0
        """A cell near the lowest one that is likely to be occupied."""
        if zones and zones[0].low == LOWEST:
            self.origin = ((0 if zones[0].high == HIGHEST else zones[0].high) - LOWEST) // self.widths[0]

    def locate(self, cell: int) -> tuple[int, int]:
        """A cell's zone, and its place within that zone."""
        zone = bisect_right(self.bases, cell) - 1
        return zone, cell - self.bases[zone]


@dataclass(frozen=True)
class Lane:
    zones: tuple[Zone, ...] = ()
    """In rising order, and disjoint."""
    cap: int = 1
    """A link may report any greater count as this one. It takes k + 1 to prove a bucket crowded."""
    cells: int = 1
    names: int = 0
    first: int = 0
    """Also name this many sensors, the first in the roster that read within `among`. It settles ties."""
    among: tuple[Span, ...] = ()
    watch: Watch = ()
    limits: Limits = ()
    roll: int = USUAL_ROLL
    regulars: Watch = ()
    """Unwatched sensors that it is likely to name. They change a summary's length, and never its content."""
    _scales: dict[tuple[int, int], Scale] = field(default_factory=dict, init=False, compare=False, repr=False)

    def scale(self, kind: int, shift: int = 0) -> Scale:
        if (kind, shift) not in self._scales:
            self._scales[kind, shift] = Scale([zone for zone in self.zones if zone.kind == kind], shift)
        return self._scales[kind, shift]

    @cached_property
    def kinds(self) -> list[int]:
        return sorted({zone.kind for zone in self.zones})

    @cached_property
    def watched(self) -> frozenset[int]:
        return frozenset(sensor for sensor, _ in self.watch)

    @cached_property
    def listed(self) -> Watch:
        return tuple(sorted(dict(self.regulars + self.watch).items()))

    @cached_property
    def listed_sensors(self) -> frozenset[int]:
        return frozenset(sensor for sensor, _ in self.listed)

    @cached_property
    def whole(self) -> bool:
        """Whether every reading falls in a zone."""
        return sum(zone.high - zone.low + 1 for zone in self.zones) == HIGHEST - LOWEST + 1

    @cached_property
    def asked(self) -> list[Span]:
        """Only readings in these spans can show in a summary."""
        return [*((zone.low, zone.high) for zone in self.zones), *self.among, *self.beyond]

    @property
    def beyond(self) -> list[Span]:
        """What lies beyond its limits."""
        return [
            (each.steps + 1, HIGHEST) if each.sign > 0 else (LOWEST, each.steps - 1) for each in self.limits
        ]

    @cached_property
    def lookup(self) -> tuple[list[int], list[tuple[int, int, int, int, int]]]:
        """Each zone's low end, for bisection, and each zone with its first cell."""
        bases = [iter(self.scale(kind).bases) for kind in KINDS]
        return [zone.low for zone in self.zones], [(*zone, next(bases[zone.kind])) for zone in self.zones]


@dataclass(frozen=True)
class Query:
    lanes: tuple[Lane, ...]

    def encode(self) -> bytes:
        out = Writer()
        out.number(len(self.lanes))
        before = None
        for lane in self.lanes:
            _write_zones(out, lane.zones)
            out.number(lane.first)
            if lane.first:
                _write_zones(out, [Zone(*span, NAMES) for span in lane.among])
            if lane.zones:
                caps = lane.cap, lane.cells, lane.names
                out.flag(caps != before)
                if caps != before:
                    for cap in caps:
                        out.number(cap, 4)
                before = caps
        out.flag(extras := any(lane.listed or lane.limits for lane in self.lanes))
        for lane in self.lanes if extras else ():
            write_watch(out, lane.watch)
            write_watch(out, lane.regulars)
            out.flag(bool(lane.limits))
            if lane.limits:
                write_limits(out, lane.limits, lane.roll)
        return out.to_bytes()

    @staticmethod
    def decode(data: bytes) -> "Query":
        return _decode(bytes(data))


@lru_cache(maxsize=64)
def _decode(data: bytes) -> Query:
    source = Reader(data)
    lanes = []
    caps = [0, 0, 0]
    for _ in range(source.number()):
        zones = _read_zones(source)
        first = source.number()
        among = tuple((zone.low, zone.high) for zone in _read_zones(source)) if first else ()
        if not zones:
            lanes.append(Lane(first=first, among=among))
            continue
        if source.flag():
            caps = [source.number(4) for _ in caps]
        cap, cells, names = caps
        lane = Lane(zones, cap, cells, names, first, among)
        if not (cap and cells) or max(*caps, lane.scale(COUNT).size) > MAX_CELLS:
            raise DecodeError("a query's caps are out of range")
        lanes.append(lane)
    if source.flag():
        lanes = [_with_extras(source, lane) for lane in lanes]
    return Query(tuple(lanes))


def _with_extras(source: Reader, lane: Lane) -> Lane:
    watch, regulars = read_watch(source), read_watch(source)
    limits, roll = read_limits(source) if source.flag() else ((), USUAL_ROLL)
    return replace(lane, watch=watch, limits=limits, roll=roll, regulars=regulars)


def _write_zones(out: Writer, zones: Sequence[Zone]) -> None:
    """Zones and the gaps between them, as kinds and lengths.

    A follow-up's zones are runs of an earlier query's buckets, so most lengths are multiples of one unit.
    """
    parts: list[Zone] = []
    for zone in zones:
        if parts and parts[-1].high + 1 < zone.low:
            parts.append(Zone(parts[-1].high + 1, zone.low - 1, _SKIP))
        parts.append(zone)
    out.number(len(parts))
    if not parts:
        return
    from_lowest, to_highest = parts[0].low == LOWEST, parts[-1].high == HIGHEST
    out.flag(from_lowest)
    out.flag(to_highest)
    edges = [part.low for part in parts[from_lowest:]] + ([] if to_highest else [parts[-1].high + 1])
    after = _successors()
    previous = (_SKIP, _SKIP)
    for part in parts:
        # A kind is predicted from the two before it, as zones come in repeating patterns.
        out.flag(after[previous] != part.kind)
        if after[previous] != part.kind:
            out.fixed(part.kind, 2)
        after[previous] = part.kind
        previous = previous[1], part.kind
    width = 0
    for part in parts:
        if part.kind == COUNT:
            out.flag(part.width != width)
            if part.width != width:
                out.number(part.width - 1, 4)
            width = part.width
    if not edges:
        return
    out.signed(edges[0], 10)
    bounded = parts[from_lowest : len(parts) - to_highest]
    lengths = [part.high - part.low + 1 for part in bounded]
    unit = _unit(lengths)
    out.number(unit - 1, 2)
    for kind in (*KINDS, _SKIP):
        out.numbers([(n - 1) // unit for n, part in zip(lengths, bounded, strict=True) if part.kind == kind])
    if unit > 1:
        odd = [row for row, length in enumerate(lengths) if length % unit]
        out.number(len(odd))
        for row in odd:
            out.fixed(row, len(lengths).bit_length())
            out.fixed(-lengths[row] % unit, unit.bit_length())


def _read_zones(source: Reader) -> tuple[Zone, ...]:
    count = source.number()
    if not count:
        return ()
    from_lowest, to_highest = source.flag(), source.flag()
    after = _successors()
    previous = (_SKIP, _SKIP)
    kinds = []
    for _ in range(count):
        kind = after[previous] = source.fixed(2) if source.flag() else after[previous]
        kinds.append(kind)
        previous = previous[1], kind
    widths, width = [], 1
    for kind in kinds:
        if kind == COUNT and source.flag():
            width = source.number(4) + 1
        widths.append(width if kind == COUNT else 1)
    edges = []
    if count + 1 > from_lowest + to_highest:
        start, unit = source.signed(10), source.number(2) + 1
        bounded = kinds[from_lowest : count - to_highest]
        units = [iter(source.numbers(bounded.count(kind))) for kind in (*KINDS, _SKIP)]
        short = {}
        for _ in range(source.number() if unit > 1 else 0):
            row = source.fixed(len(bounded).bit_length())
            short[row] = source.fixed(unit.bit_length())
        edges = [start]
        for row, kind in enumerate(bounded):
            edges.append(edges[-1] + (next(units[kind]) + 1) * unit - short.get(row, 0))
    edges = [LOWEST] * from_lowest + edges + [HIGHEST + 1] * to_highest
    zones = [Zone(edges[i], edges[i + 1] - 1, kinds[i], widths[i]) for i in range(count)]
    if not all(LOWEST <= zone.low <= zone.high <= HIGHEST and zone.width <= 2**32 for zone in zones):
        raise DecodeError("a query's zones are out of order or out of range")
    return tuple(zone for zone in zones if zone.kind != _SKIP)


def _successors() -> dict[tuple[int, int], int]:
    """The usual next kind: names lie between values, and values border everything else."""
    usual = {(a, b): VALUES for a in (*KINDS, _SKIP) for b in (*KINDS, _SKIP)}
    return usual | {(_SKIP, VALUES): NAMES, (COUNT, VALUES): NAMES, (NAMES, VALUES): _SKIP}


def _unit(lengths: list[int]) -> int:
    """The divisor that saves most bits, given that each length which it does not divide must be listed."""
    common = [length for length, _ in Counter(lengths).most_common(8)]
    options = sorted({1} | {gcd(one, other) for one in common for other in common})

    def saving(unit: int) -> float:
        odd = sum(length % unit != 0 for length in lengths)
        return (len(lengths) - 2) * log2(unit) - odd * (len(lengths).bit_length() + unit.bit_length())

    return max(options, key=saving)
