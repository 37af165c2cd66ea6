"""A subtree's answer to a query: how it is made, merged and put on the air.

Merging loses nothing. Encoding applies the query's caps, so they hold for each radio link: a count may be
cut to its cap, names may be dropped and buckets may be widened. What is left is still true, and a count at
or above its cap means "at least".
"""

from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import accumulate, chain, repeat
from operator import itemgetter, sub
from typing import Final, NamedTuple

from oddspan.detect.bits import Reader, Writer
from oddspan.detect.limits import Excess, excess_of, merge_excesses, read_excesses, write_excesses
from oddspan.detect.query import COUNT, HIGHEST, LOWEST, MAX_SHIFT, NAMES, Lane, Query
from oddspan.detect.watch import read_watched, write_watched
from oddspan.errors import DecodeError

WIRED_FACTOR: Final = 8
"""A gateway's wire carries this many times a link's caps, which bounds the station's work."""
_MAX_NUMBER: Final = 2**31
"""No count or sensor number reaches this."""
_RUNS_ABOVE: Final = 2.5
"""Above this many readings for each occupied cell, counts are shorter than one gap for each reading."""
_VALUE: Final = itemgetter(1)


class Tally(NamedTuple):
    """The readings in a lane's zones of one kind."""

    counts: dict[int, int]
    """For each occupied cell of the scale at `shift`."""
    shift: int = 0
    names: list[tuple[int, int]] | None = None
    """Cell and sensor of every reading, if this is a NAMES tally that has kept them."""


class LaneSummary(NamedTuple):
    tallies: dict[int, Tally]
    """By kind."""
    first: list[tuple[int, int]]
    """Sensor and reading, in roster order."""
    watched: dict[int, int]
    """The readings of the lane's watched sensors."""
    excesses: tuple[Excess, ...] = ()
    """One for each of the lane's limits."""


Summary = list[LaneSummary]


def summarize(query: Query, readings: Iterable[tuple[int, int, int]]) -> Summary:
    """Summarize (sensor, channel, value) triples."""
    by_channel: list[list[tuple[int, int]]] = [[] for _ in query.lanes]
    for sensor, channel, value in readings:
        if channel < len(by_channel):
            by_channel[channel].append((sensor, value))
    return [summarize_lane(lane, own) for lane, own in zip(query.lanes, by_channel, strict=True)]


def summarize_lane(lane: Lane, readings: list[tuple[int, int]]) -> LaneSummary:
    lows, zones = lane.lookup
    counts: list[dict[int, int]] = [{}, {}, {}]
    names = []
    # Readings crowd into few cells, so the walk goes from cell to cell.
    ordered = sorted(readings, key=_VALUE) if zones else []
    values, start = list(map(_VALUE, ordered)), 0
    while start < len(values):
        value = values[start]
        row = bisect_right(lows, value)
        low, high, kind, width, base = zones[row - 1]
        if low <= value <= high:
            place = (value - low) // width
            last = low + place * width + width - 1
            stop = bisect_right(values, last if last < high else high, start)
            counts[kind][base + place] = stop - start
            if kind == NAMES:
                names += [(base + place, sensor) for sensor, _ in ordered[start:stop]]
            start = stop
        else:
            start = bisect_left(values, lows[row], start) if row < len(lows) else len(values)
    first = []
    if lane.first and lane.among:
        starts = [low for low, _ in lane.among]
        for sensor, value in readings:
            low, high = lane.among[bisect_right(starts, value) - 1]
            if low <= value <= high:
                first.append((sensor, value))
    tallies = {kind: Tally(counts[kind], 0, names if kind == NAMES else None) for kind in lane.kinds}
    wanted = lane.watched
    watched = {sensor: value for sensor, value in readings if sensor in wanted} if wanted else {}
    excesses = tuple(excess_of(limit, readings) for limit in lane.limits)
    return LaneSummary(tallies, sorted(first)[: lane.first], watched, excesses)


def sensors_in(summary: Summary) -> set[int]:
    """Every sensor that it gives by number."""
    sensors: set[int] = set()
    for tallies, first, watched, excesses in summary:
        for excess in excesses:
            sensors.update(excess.sensors or (), dict(excess.furthest))
        sensors.update(watched, (sensor for sensor, _ in first))
        sensors.update(sensor for tally in tallies.values() for _, sensor in tally.names or ())
    return sensors


def merge(query: Query, summaries: Iterable[Summary]) -> Summary:
    """Merge summaries of disjoint sets of readings. They are left as they are."""
    parts = list(summaries)
    if len(parts) <= 1:
        return parts[0] if parts else summarize(query, ())
    return [
        LaneSummary(
            {kind: _add(lane, kind, [part[row].tallies[kind] for part in parts]) for kind in lane.kinds},
            sorted(chain.from_iterable(part[row].first for part in parts))[: lane.first],
            dict(chain.from_iterable(part[row].watched.items() for part in parts)),
            tuple(
                merge_excesses(limit, [part[row].excesses[place] for part in parts])
                for place, limit in enumerate(lane.limits)
            ),
        )
        for row, lane in enumerate(query.lanes)
    ]


def _add(lane: Lane, kind: int, tallies: list[Tally]) -> Tally:
    shift = max(tally.shift for tally in tallies)
    by_shift: dict[int, dict[int, int]] = {}
    for tally in sorted(tallies, key=lambda tally: -len(tally.counts)):
        if tally.shift in by_shift:
            _add_into(by_shift[tally.shift], tally.counts)
        else:
            by_shift[tally.shift] = dict(tally.counts)
    total = by_shift.pop(shift)
    for finer, counts in by_shift.items():
        _add_into(total, _widen(lane, kind, counts, finer, shift))
    if any(tally.names is None for tally in tallies):
        return Tally(total, shift)
    return Tally(total, shift, [name for tally in tallies for name in tally.names or ()])


def _add_into(total: dict[int, int], counts: dict[int, int]) -> None:
    get = total.get
    for cell, count in counts.items():
        total[cell] = get(cell, 0) + count


def _widen(lane: Lane, kind: int, counts: dict[int, int], shift: int, wider: int) -> dict[int, int]:
    locate, bases = lane.scale(kind, shift).locate, lane.scale(kind, wider).bases
    total: dict[int, int] = {}
    for cell, count in counts.items():
        zone, place = locate(cell)
        cell = bases[zone] + (place >> wider - shift)
        total[cell] = total.get(cell, 0) + count
    return total


def encode_summary(query: Query, summary: Summary, *, wired: bool = False) -> bytes:
    """A gateway passes `wired`, so that the station gets all that the branches sent."""
    out = Writer()
    factor = WIRED_FACTOR if wired else 1
    named: list[list[int]] = []
    for lane, (tallies, first, *_) in zip(query.lanes, summary, strict=True):
        named.append([])
        for kind, (counts, shift, names) in tallies.items():
            if kind == NAMES:
                keep = names is not None and len(names) <= lane.names * factor
                out.flag(keep)
                if keep:
                    ordered = sorted(names or ())
                    _write_cells(out, [cell for cell, _ in ordered], lane.scale(kind).origin, even=False)
                    named[-1] = [sensor for _, sensor in ordered]
                    continue
            if kind != COUNT:
                while len(counts) > lane.cells * factor and shift < MAX_SHIFT:
                    # Halving the cells takes at least one shift, so none of these overshoots.
                    step = max(1, (len(counts) // (lane.cells * factor)).bit_length() - 1)
                    wider = min(shift + step, MAX_SHIFT)
                    counts, shift = _widen(lane, kind, counts, shift, wider), wider
                out.number(shift)
            cap = lane.cap
            if not wired and counts and max(counts.values()) > cap:
                counts = {cell: count if count < cap else cap for cell, count in counts.items()}
            _write_counts(out, counts, lane.scale(kind, shift).origin)
        if lane.first:
            out.number(len(first), 2)
            lowest = min((value for _, value in first), default=0)
            out.signed(lowest, 8)
            out.numbers([value - lowest for _, value in first])
            out.rising(sensor for sensor, _ in first)
    if sensors := list(chain.from_iterable(named)):
        # A subtree's sensors usually lie close together in the roster. The base is rounded to be short.
        base = min(sensors) >> 8
        width = (max(sensors) - (base << 8)).bit_length()
        out.number(base, 3)
        out.fixed(width, 5)
        for sensor in sensors:
            out.fixed(sensor - (base << 8), width)
    for lane, own, by_name in zip(query.lanes, summary, named, strict=True):
        if lane.watch:
            write_watched(out, lane.watch, own.watched, set(by_name))
        if lane.limits:
            write_excesses(out, lane.limits, own.excesses, lane.roll * factor)
    return out.to_bytes()


def decode_summary(query: Query, data: bytes) -> Summary:
    source = Reader(data)
    summary = []
    unnamed: list[tuple[list[int], list[tuple[int, int]]]] = []
    for lane in query.lanes:
        tallies = {}
        for kind in lane.kinds:
            if kind == NAMES and source.flag():
                cells = _read_cells(source, lane.scale(kind).origin, even=False)
                names: list[tuple[int, int]] = []
                unnamed.append((cells, names))
                tally = Tally(Counter(cells), 0, names)
            else:
                shift = 0 if kind == COUNT else source.number()
                if shift > MAX_SHIFT:
                    raise DecodeError("a summary's buckets are too wide")
                scale = lane.scale(kind, shift)
                most = scale.size if kind == COUNT else max(lane.cells * WIRED_FACTOR, len(scale.zones))
                tally = Tally(_read_counts(source, scale.origin, most), shift)
            size = lane.scale(kind, tally.shift).size
            if tally.counts and not 0 <= min(tally.counts) <= max(tally.counts) < size:
                raise DecodeError("a summary counts readings outside its query")
            tallies[kind] = tally
        summary.append(LaneSummary(tallies, _read_first(source, lane) if lane.first else [], {}))
    if any(cells for cells, _ in unnamed):
        base, width = source.number(3) << 8, source.fixed(5)
        if base >= _MAX_NUMBER:
            raise DecodeError("a summary names a sensor beyond any roster")
        for cells, names in unnamed:
            names += [(cell, base + source.fixed(width)) for cell in cells]
    for row, (lane, own) in enumerate(zip(query.lanes, summary, strict=True)):
        if lane.watch:
            own.watched.update(read_watched(source, lane.watch, _watched_by_name(lane, own)))
        if lane.limits:
            summary[row] = own._replace(excesses=read_excesses(source, lane.limits))
    return summary


def _watched_by_name(lane: Lane, summary: LaneSummary) -> dict[int, int]:
    names = summary.tallies[NAMES].names if NAMES in summary.tallies else None
    scale, watched = lane.scale(NAMES), lane.watched
    places = ((sensor, *scale.locate(cell)) for cell, sensor in names or () if sensor in watched)
    return {sensor: scale.zones[zone].low + place for sensor, zone, place in places}


def _read_first(source: Reader, lane: Lane) -> list[tuple[int, int]]:
    count, lowest = source.number(2), source.signed(8)
    values = [lowest + above for above in source.numbers(count)]
    sensors = source.rising()
    if not len(sensors) == count <= lane.first or not all(
        0 <= sensor < _MAX_NUMBER and LOWEST <= value <= HIGHEST
        for sensor, value in zip(sensors, values, strict=True)
    ):
        raise DecodeError("a summary's first sensors are out of range")
    return list(zip(sensors, values, strict=True))


def _write_cells(out: Writer, cells: Sequence[int], origin: int, *, even: bool) -> None:
    """A sorted list, repeats allowed. `even` says that its gaps are of about one size."""
    out.number(len(cells), 2)
    if cells:
        out.signed(cells[0] - origin, 6)
        (out.rice if even else out.numbers)(list(map(sub, cells[1:], cells)))


def _read_cells(source: Reader, origin: int, *, even: bool) -> list[int]:
    count = source.number(2)
    if not count:
        return []
    start = origin + source.signed(6)
    return list(accumulate((source.rice if even else source.numbers)(count - 1), initial=start))


def _write_counts(out: Writer, counts: dict[int, int], origin: int) -> None:
    crowded = sum(counts.values()) > _RUNS_ABOVE * len(counts)
    out.flag(crowded)
    if not crowded:
        _write_cells(
            out, sorted(chain.from_iterable(map(repeat, counts, counts.values()))), origin, even=True
        )
        return
    cells = sorted(counts)
    ordered = [counts[cell] for cell in cells]
    ceiling = max(ordered)
    out.runs(cells, origin)
    out.number(ceiling, 2)
    out.runs([place for place, count in enumerate(ordered) if count == ceiling], 0)
    out.rice([count - 1 for count in ordered if count != ceiling])


def _read_counts(source: Reader, origin: int, most: int) -> dict[int, int]:
    if not source.flag():
        return Counter(_read_cells(source, origin, even=True))
    cells = source.runs(origin, most)
    ceiling = source.number(2)
    full = set(source.runs(0, len(cells)))
    if not 0 <= min(full) <= max(full) < len(cells):
        raise DecodeError("a summary's full buckets are not among its buckets")
    rest = source.rice(len(cells) - len(full))
    if not max(rest, default=0) < ceiling < _MAX_NUMBER:
        raise DecodeError("a summary's counts are out of range")
    others = iter(rest)
    return {cell: ceiling if place in full else next(others) + 1 for place, cell in enumerate(cells)}
