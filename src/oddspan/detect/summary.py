"""A subtree's answer to a query: how it is made, merged and put on the air.

Merging loses nothing. Encoding applies the query's caps, so they hold for each radio link: a count may be
cut to its cap, names may be dropped and buckets may be widened. What is left is still true, and a count at
or above its cap means "at least".

It is compiled with the C types of summary.pxd.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable
from itertools import accumulate
from operator import itemgetter
from typing import Final, NamedTuple

from oddspan.detect.bits import Reader, Writer
from oddspan.detect.cells import CellCounts, total_of
from oddspan.detect.limits import Excess, excess_of, merge_excesses, read_excesses, write_excesses
from oddspan.detect.query import COUNT, HIGHEST, LOWEST, MAX_SHIFT, NAMES, Lane, Query, Scale
from oddspan.detect.watch import read_listed, write_listed
from oddspan.errors import DecodeError

WIRED_FACTOR: Final = 8
"""A gateway's wire carries this many times a link's caps, which bounds the station's work."""
_MAX_NUMBER: Final = 2**31
"""No count or sensor number reaches this."""
_NO_CAP: Final = 2**62
_RUNS_ABOVE: Final = 1.7
"""Above this many readings for each occupied cell, counts are shorter than one gap for each reading."""
_STRIDE: Final = 4
"""Occupied cells that are at most so far apart share a run, in which those between them count 0."""
_VALUE: Final = itemgetter(1)
_OUTSIDE: Final = "a summary counts readings outside its query"


class ZoneTally(NamedTuple):
    """The readings in a lane's zones of one kind."""

    counts: CellCounts
    """On the scale at `shift`."""
    shift: int = 0
    names: list[tuple[int, int]] | None = None
    """Cell and sensor of every reading, if this is a NAMES tally that has kept them."""


class LaneSummary(NamedTuple):
    tallies: dict[int, ZoneTally]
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
    wanted = lane.watched
    watched = {sensor: value for sensor, value in readings if sensor in wanted} if wanted else {}
    excesses = tuple([excess_of(limit, readings) for limit in lane.limits])
    return LaneSummary(
        _tally(lane, readings) if lane.zones else {}, _first(lane, readings), watched, excesses
    )


def _tally(lane: Lane, readings: list[tuple[int, int]]) -> dict[int, ZoneTally]:
    lows, zones = lane.lookup
    found: list[list[tuple[int, int]]] = [[], [], []]
    names = []
    # Readings crowd into few cells, so the walk goes from cell to cell.
    ordered = sorted(readings, key=_VALUE)
    values, start = [reading[1] for reading in ordered], 0
    while start < len(values):
        value = values[start]
        row = bisect_right(lows, value)
        low, high, kind, width, base = zones[row - 1]
        if low <= value <= high:
            place = (value - low) // width
            stop = bisect_right(values, min(low + place * width + width - 1, high), start)
            found[kind].append((base + place, stop - start))
            if kind == NAMES:
                names += [(base + place, reading[0]) for reading in ordered[start:stop]]
            start = stop
        else:
            start = bisect_left(values, lows[row], start) if row < len(lows) else len(values)
    tallies = {}
    for kind in lane.kinds:
        counts = CellCounts(len(found[kind]))
        for cell, count in found[kind]:
            counts.add(cell, count)
        tallies[kind] = ZoneTally(counts, 0, names if kind == NAMES else None)
    return tallies


def _first(lane: Lane, readings: list[tuple[int, int]]) -> list[tuple[int, int]]:
    first = []
    if lane.first and lane.among:
        starts = [low for low, _ in lane.among]
        for sensor, value in readings:
            low, high = lane.among[bisect_right(starts, value) - 1]
            if low <= value <= high:
                first.append((sensor, value))
    return sorted(first)[: lane.first]


def sensors_in(summary: Summary) -> list[int]:
    """Every sensor that it gives by number, some of them twice."""
    sensors: list[int] = []
    for tallies, first, watched, excesses in summary:
        for excess in excesses:
            sensors += [*(excess.sensors or ()), *dict(excess.furthest)]
        sensors += [*watched, *dict(first)]
        if NAMES in tallies:
            sensors += [name[1] for name in tallies[NAMES].names or ()]
    return sensors


def merge(query: Query, summaries: Iterable[Summary]) -> Summary:
    """Merge summaries of disjoint sets of readings. They are left as they are."""
    parts = list(summaries)
    if len(parts) <= 1:
        return parts[0] if parts else summarize(query, ())
    return [_merge_lane(lane, [part[row] for part in parts]) for row, lane in enumerate(query.lanes)]


def _merge_lane(lane: Lane, parts: list[LaneSummary]) -> LaneSummary:
    tallies = {kind: _add(lane, kind, [part.tallies[kind] for part in parts]) for kind in lane.kinds}
    first = sorted([each for part in parts for each in part.first])[: lane.first]
    watched = {sensor: value for part in parts for sensor, value in part.watched.items()}
    excesses = [
        merge_excesses(limit, [part.excesses[place] for part in parts])
        for place, limit in enumerate(lane.limits)
    ]
    return LaneSummary(tallies, first, watched, tuple(excesses))


def counts_by_shift(tallies: list[ZoneTally]) -> dict[int, CellCounts]:
    """The sums of those that are on the same scale."""
    groups: dict[int, list[CellCounts]] = {}
    for tally in tallies:
        groups.setdefault(tally.shift, []).append(tally.counts)
    return {shift: total_of(group) for shift, group in groups.items()}


def _add(lane: Lane, kind: int, tallies: list[ZoneTally]) -> ZoneTally:
    by_shift = counts_by_shift(tallies)
    shift = max(by_shift)
    total = total_of([_widen(lane, kind, counts, finer, shift) for finer, counts in by_shift.items()])
    if None in [tally.names for tally in tallies]:
        return ZoneTally(total, shift)
    return ZoneTally(total, shift, [name for tally in tallies for name in tally.names or ()])


def _widen(lane: Lane, kind: int, counts: CellCounts, shift: int, wider: int) -> CellCounts:
    if shift == wider:
        return counts
    scale, bases = lane.scale(kind, shift), lane.scale(kind, wider).bases
    stops, total = [*scale.bases[1:], scale.size], CellCounts(counts.size)
    start, stop, base = 0, 0, 0
    for row in range(counts.size):
        cell = counts.cell(row)
        if cell >= stop:
            zone = bisect_right(stops, cell)
            start, stop, base = scale.bases[zone], stops[zone], bases[zone]
        total.add(base + (cell - start >> wider - shift), counts.count(row))
    return total


def encode_summary(query: Query, summary: Summary, *, wired: bool = False) -> bytes:
    """A gateway passes `wired`, so that the station gets all that the branches sent."""
    out = Writer()
    factor = WIRED_FACTOR if wired else 1
    sensors: list[int] = []
    for lane, (tallies, first, watched, excesses) in zip(query.lanes, summary, strict=True):
        names = tallies[NAMES].names if NAMES in tallies else None
        names = sorted(names) if names is not None and len(names) <= lane.names * factor else None
        if listed := lane.listed_sensors:
            write_listed(
                out, lane.listed, watched | _readings(lane, [n for n in names or () if n[1] in listed])
            )
            names = names and [name for name in names if name[1] not in listed]
        for kind, (counts, shift, _) in tallies.items():
            if kind == NAMES:
                out.flag(names is not None)
                if names is not None:
                    _write_named_cells(out, [cell for cell, _ in names], lane.scale(kind).origin)
                    sensors += [sensor for _, sensor in names]
                    continue
            if kind != COUNT:
                while counts.size > lane.cells * factor and shift < MAX_SHIFT:
                    # Halving the cells takes at least one shift, so none of these overshoots.
                    step = max(1, (counts.size // (lane.cells * factor)).bit_length() - 1)
                    wider = min(shift + step, MAX_SHIFT)
                    counts, shift = _widen(lane, kind, counts, shift, wider), wider
                out.number(shift)
            _write_counts(out, counts, lane.scale(kind, shift).origin, _NO_CAP if wired else lane.cap)
        if lane.first:
            _write_first(out, dict(first))
        if lane.limits:
            write_excesses(out, lane.limits, excesses, lane.roll * factor)
    if sensors:
        _write_sensors(out, sensors)
    return out.to_bytes()


def decode_summary(query: Query, data: bytes) -> Summary:
    source = Reader(data)
    summary = []
    unnamed: list[tuple[list[int], list[tuple[int, int]]]] = []
    for lane in query.lanes:
        tallies = {}
        listed = read_listed(source, lane.listed) if lane.listed else {}
        for kind in lane.kinds:
            if kind == NAMES and source.flag():
                cells = _read_named_cells(source, lane.scale(kind))
                names = _names(lane, listed) if listed else []
                if cells:
                    unnamed.append((cells, names))
                if names:
                    cells = sorted(cells + [name[0] for name in names])
                counts = CellCounts(len(cells))
                for cell in cells:
                    counts.add(cell, 1)
                tallies[kind] = ZoneTally(counts, 0, names)
                continue
            shift = 0 if kind == COUNT else source.number()
            if shift > MAX_SHIFT:
                raise DecodeError("a summary's buckets are too wide")
            scale = lane.scale(kind, shift)
            if source.flag():
                most = scale.size if kind == COUNT else max(lane.cells * WIRED_FACTOR, len(scale.zones))
                tallies[kind] = ZoneTally(_read_crowded(source, scale, most), shift)
            else:
                tallies[kind] = ZoneTally(_read_gaps(source, scale), shift)
        first = _read_first(source, lane) if lane.first else []
        watched = {sensor: value for sensor, value in listed.items() if sensor in lane.watched}
        excesses = read_excesses(source, lane.limits) if lane.limits else ()
        summary.append(LaneSummary(tallies, first, watched, excesses))
    if unnamed:
        sensors = iter(_read_sensors(source, sum([len(each[0]) for each in unnamed])))
        for cells, names in unnamed:
            names += zip(cells, sensors, strict=False)
            names.sort()
    return summary


def _write_sensors(out: Writer, sensors: list[int]) -> None:
    """A subtree's lie close together in the roster. Codes beyond its range are spare, and shorten others."""
    base = min(sensors) >> 8 << 8
    width = (last := max(8, max(sensors) - base)).bit_length()
    spare = (2**width - 1 - last) >> width - 4 << width - 4
    out.number(base >> 8, 3)
    out.fixed(width - 4, 5)
    out.fixed(spare >> width - 4, 3)
    for sensor in sensors:
        if sensor - base < spare:
            out.fixed(sensor - base, width - 1)
        else:
            out.fixed(sensor - base + spare, width)


def _read_sensors(source: Reader, count: int) -> list[int]:
    base, width = source.number(3), source.fixed(5) + 4
    if base >= _MAX_NUMBER >> 8 or width > 31:
        raise DecodeError("a summary names a sensor beyond any roster")
    spare, sensors = source.fixed(3) << width - 4, []
    for _ in range(count):
        code = source.fixed(width - 1)
        sensors.append((base << 8) + (code if code < spare else 2 * code + source.flag() - spare))
    return sensors


def _readings(lane: Lane, names: list[tuple[int, int]]) -> dict[int, int]:
    scale, readings = lane.scale(NAMES), {}
    for cell, sensor in names:
        zone, place = scale.locate(cell)
        readings[sensor] = scale.zones[zone].low + place
    return readings


def _names(lane: Lane, readings: dict[int, int]) -> list[tuple[int, int]]:
    """Of those that lie in its NAMES zones."""
    lows, zones = lane.lookup
    names = []
    for sensor, value in readings.items():
        low, high, kind, _, base = zones[bisect_right(lows, value) - 1]
        if kind == NAMES and low <= value <= high:
            names.append((base + value - low, sensor))
    return sorted(names)


def _write_first(out: Writer, first: dict[int, int]) -> None:
    """By sensor, as a rehearsal's drawn sensors can repeat, and a set has no code for that."""
    out.number(len(first), 2)
    lowest = min(first.values(), default=0)
    out.signed(lowest, 8)
    out.numbers([value - lowest for value in first.values()])
    out.rising(first)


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


def _write_named_cells(out: Writer, cells: list[int], origin: int) -> None:
    """A sorted list, repeats allowed."""
    out.number(len(cells), 2)
    if cells:
        out.signed(cells[0] - origin, 6)
        out.numbers([cells[place] - cells[place - 1] for place in range(1, len(cells))])


def _read_named_cells(source: Reader, scale: Scale) -> list[int]:
    count = source.number(2)
    if not count:
        return []
    start = scale.origin + source.signed(6)
    cells = list(accumulate(source.numbers(count - 1), initial=start))
    if start < 0 or cells[-1] >= scale.size:
        raise DecodeError(_OUTSIDE)
    return cells


def _write_counts(out: Writer, counts: CellCounts, origin: int, cap: int) -> None:
    readings, ceiling = 0, 0
    for row in range(counts.size):
        count = min(counts.count(row), cap)
        readings, ceiling = readings + count, max(ceiling, count)
    crowded = readings > _RUNS_ABOVE * counts.size
    out.flag(crowded)
    if crowded:
        _write_crowded(out, counts, origin, ceiling)
        return
    out.number(readings, 2)
    if readings:
        gaps = []
        for row in range(counts.size):
            if row:
                gaps.append(counts.cell(row) - counts.cell(row - 1))
            for _ in range(1, min(counts.count(row), cap)):
                gaps.append(0)
        out.signed(counts.cell(0) - origin, 6)
        out.rice(gaps)


def _write_crowded(out: Writer, counts: CellCounts, origin: int, ceiling: int) -> None:
    """Runs of cells, the runs of those that are full, and each other count by its rank about their median."""
    cells: list[int] = []
    held: list[int] = []
    for row in range(counts.size):
        if row and counts.cell(row) - counts.cell(row - 1) <= _STRIDE:
            for cell in range(counts.cell(row - 1) + 1, counts.cell(row)):
                cells.append(cell)
                held.append(0)
        cells.append(counts.cell(row))
        held.append(min(counts.count(row), ceiling))
    out.runs(cells, origin)
    out.number(ceiling, 2)
    out.runs([row for row, count in enumerate(held) if count == ceiling], 0)
    if held := [count for count in held if count < ceiling]:
        usual = sorted(held)[len(held) // 2]
        out.number(usual, 1)
        out.rice(
            [min(count, 2 * (count - usual)) if count >= usual else 2 * (usual - count) - 1 for count in held]
        )


def _read_gaps(source: Reader, scale: Scale) -> CellCounts:
    """One for each reading."""
    readings = source.number(2)
    if not readings:
        return CellCounts(0)
    start, size = scale.origin + source.signed(6), scale.size
    shift = source.rice_shift(readings - 1)
    if not 0 <= start < size:
        raise DecodeError(_OUTSIDE)
    counts, cell = CellCounts(readings), start
    counts.add(cell, 1)
    for _ in range(1, readings):
        cell += source.rice_code(shift)
        if cell >= size:
            raise DecodeError(_OUTSIDE)
        counts.add(cell, 1)
    return counts


def _read_crowded(source: Reader, scale: Scale, most: int) -> CellCounts:
    runs = source.run_bounds(scale.origin, most * _STRIDE)
    ceiling, size = min(source.number(2), _MAX_NUMBER), _members(runs)
    full = source.run_bounds(0, size)
    if runs[0][0] < 0 or runs[-1][1] > scale.size:
        raise DecodeError(_OUTSIDE)
    if full[0][0] < 0 or full[-1][1] > size:
        raise DecodeError("a summary's full buckets are not among its buckets")
    if not 0 < ceiling < _MAX_NUMBER:
        raise DecodeError("a summary's counts are out of range")
    usual = min(source.number(1), ceiling) if size > _members(full) else 0
    counts, shift, row = CellCounts(size), source.rice_shift(size - _members(full)), 0
    full.reverse()
    full_from, full_stop = full.pop()
    for start, stop in runs:
        for cell in range(start, stop):
            if row == full_stop and full:
                full_from, full_stop = full.pop()
            if full_from <= row < full_stop:
                count = ceiling
            else:
                count = source.rice_code(shift)
                if count < 2 * usual:
                    count = usual - (count + 1 >> 1) if count & 1 else usual + (count >> 1)
            if count > ceiling:
                raise DecodeError("a summary's counts are out of range")
            if count:
                counts.add(cell, count)
            row += 1
    return counts


def _members(runs: list[tuple[int, int]]) -> int:
    return sum([run[1] - run[0] for run in runs])
