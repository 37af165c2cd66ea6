"""Bookmarks: which record a round has played, and where the next readings file goes on after it.

A *record* is what one round plays, and records count from 0. Nothing here is a matter of likeness: a file
goes on after a bookmark if it has the played values at the played time, or only later records. In any other
case the operator is asked.
"""

import zlib
from bisect import bisect_right
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from functools import lru_cache, partial
from hashlib import sha256
from itertools import compress
from typing import Annotated, Final

import numpy as np
from msgspec import Meta, Struct, structs
from numpy.typing import NDArray

from oddspan.readings.recording import Gauges
from oddspan.readings.spool import Contents
from oddspan.readings.timeline import Timeline
from oddspan.readings.times import Times
from oddspan.settings.values import in_range, no_readings
from oddspan.site.model import Site

_CHECKSUM_BYTES: Final = 8


class Bookmark(Struct, frozen=True, array_like=True, omit_defaults=True):
    count: Annotated[int, Meta(ge=1)]
    """Its record is the last of so many in the file."""
    running: int
    """A checksum of the values of all those."""
    checksum: int
    """Of its own record's values."""
    time_ms: int
    """Unix time, or in a file without dates the time since the first record."""
    zone: str | None
    """The offset or zone that gave that time. It is empty if none did, and None without a date of its own."""
    roster: Annotated[int, Meta(ge=0)]
    """The revision whose sensors the checksums cover, so that a column for a later one changes nothing."""
    temperatures: tuple[Annotated[int, Meta(ge=0)], int] | None = None
    """The size and checksum of the temperatures file that it was played with."""
    early_ms: Annotated[int, Meta(ge=0)] = 0
    """The file ended so long before `time_ms`. The next may have a later record for that same time."""
    late_us: int | None = None
    """Its last reading was taken at most so long after `time_ms`. 0.4.0 saved neither this nor the next."""
    steady_ms: int | None = None
    """For so long before it, every record had readings of the same sensors."""

    @property
    def taken_ms(self) -> int:
        return self.time_ms - self.early_ms


def _checksums(block: NDArray[np.float64]) -> Iterator[bytes]:
    # There are many NaNs and two zeros. No reading is infinite, so that can stand for none.
    for values in np.ascontiguousarray(np.fmin(block, np.inf) + 0.0, "<f8"):
        yield sha256(values).digest()[:_CHECKSUM_BYTES]


def terms_of_use(site: Site) -> bytes:
    """A checksum of the settings that decide which values are usable."""
    assert site.gauges
    roster, ranges = site.gauges.roster, [each.range for each in site.gauges.settings.channels]
    heated = np.asarray(roster.per_kelvin != 0)
    return sha256(ascii(ranges).encode() + roster.channel_of.tobytes() + heated.tobytes()).digest()


def _usable(
    site: Site, gauges: Gauges, names: Sequence[str], contents: Contents
) -> Callable[[int, NDArray[np.float64]], NDArray[np.bool_]]:
    """Which values, in the rows from some record on, are in range and have any temperature that they need.

    The files are read as `site` reads them, and judged as for `gauges`.
    """
    assert site.gauges
    listed = {name: sensor for sensor, name in enumerate(gauges.names)}
    sensors = np.array([listed.get(name, -1) for name in names])
    heated = np.flatnonzero((sensors >= 0) & (gauges.roster.per_kelvin[sensors] != 0))
    celsius = no_readings(len(heated))
    if site.thermometers and len(heated):
        wanted = [names[each] for each in heated.tolist()]
        celsius = site.thermometers.values(site.gauges.read_by(site.reads_by), contents, wanted)

    def usable(first: int, values: NDArray[np.float64]) -> NDArray[np.bool_]:
        valid = in_range(values, gauges.settings.channels, gauges.roster.channel_of[sensors])
        found = ~np.isnan(np.where(sensors >= 0, valid, values))
        for row in range(len(values) if len(heated) else 0):
            found[row, heated] &= ~np.isnan(celsius(first + row))
        return np.asarray(found)

    return usable


class RecordBookmarks:
    """The bookmark of every record of a site's file, for the sensors of the revision `roster`.

    Making one reads the whole file, and raises NoScratchError if there is no room for that. The revision
    `in_force` says which values are usable, if `site` is yet to take effect.
    """

    def __init__(self, site: Site, roster: Site, in_force: Site | None = None) -> None:
        in_force = in_force or site
        assert site.recording and roster.gauges and in_force.gauges
        contents, dating = site.recording.contents(site.reads_by), site.file_dating
        self.roster, self._zones = roster.revision, contents.zones
        self.terms, self._has_spare_values = terms_of_use(in_force), contents.has_spare_values
        self._temperatures = site.thermometers.fingerprint() if site.thermometers else None
        self._needs_temperatures = bool(np.any(in_force.gauges.roster.per_kelvin))
        self._has_ranges = any(each.range for each in in_force.gauges.settings.channels)
        self._start_ms = 1000 * dating.start.timestamp() if dating.start else 0
        self.interval_ms = 1000 * dating.interval_s
        gauges, self._early_ms = roster.gauges.read_by(site.reads_by), contents.early_us // 1000
        self._nearest = lru_cache(2)(partial(site.recording.nearest, gauges))
        self.names, self._blocks = gauges.names, partial(site.recording.blocks, gauges)
        self.timeline = Timeline(round(1000 * self._start_ms), round(1000 * self.interval_ms))
        checksums, running, so_far = bytearray(), bytearray(), sha256()
        heard, earliest, latest, step_us = [], [], [], self.timeline.interval_us
        self._contents, self._usable = contents, partial(_usable, site, in_force.gauges, self.names)
        self._regridded = partial(site.recording.regridded, gauges)
        self._usable_by_grid: dict[Timeline, NDArray[np.uint8]] = {}
        usable, judged = self._usable(contents), []
        for values, offsets_us in self._blocks():
            judged.append(np.packbits(usable(len(checksums) // _CHECKSUM_BYTES, values), axis=1))
            heard.append(np.packbits(has := ~np.isnan(values), axis=1))
            earliest.append(has.any(1) * offsets_us.min(1, where=has, initial=step_us))
            latest.append(has.any(1) * offsets_us.max(1, where=has, initial=-step_us))
            for checksum in _checksums(values):
                so_far.update(checksum)
                checksums += checksum
                running += so_far.digest()[:_CHECKSUM_BYTES]
        self._checksums, self._running = np.frombuffer(checksums, "<u8"), np.frombuffer(running, "<u8")
        self._earliest_us = np.concatenate(earliest)
        self._latest_us, rows = np.concatenate(latest) + self.timeline.grain_us - 1, np.concatenate(heard)
        self._changes = np.flatnonzero(np.append(True, (rows[1:] != rows[:-1]).any(1)))
        """The records that have readings of other sensors than the one before."""
        self.heard = zlib.compress(np.ascontiguousarray(rows).data, 1)
        """A row for each record, with a bit for each sensor that has a value in it."""
        self.unusable = zlib.compress((rows & ~np.concatenate(judged)).tobytes(), 1)
        """Likewise, for the values that are no reading: out of range, or without their temperature."""
        self.shows_interval = bool((np.bitwise_or.accumulate(rows)[:-1] & rows[1:]).any())
        """Whether any sensor has two values."""

    def __len__(self) -> int:
        return len(self._checksums)

    def time_ms(self, record: int) -> int:
        return round(self._start_ms + record * self.interval_ms)

    def zone(self, record: int) -> str | None:
        if not self._zones:
            return None
        return self._zones[bisect_right(self._zones, record, lo=1, key=lambda run: run[0]) - 1][1]

    def bookmark(self, record: int) -> Bookmark:
        running, checksum = int(self._running[record]), int(self._checksums[record])
        time_ms, zone = self.time_ms(record), self.zone(record)
        early_ms = self._early_ms if record == len(self) - 1 else 0
        late_us = self.timeline.time_us(record) + int(self._latest_us[record]) - 1000 * time_ms
        spans = early_ms, late_us, time_ms - self.time_ms(self._steady_from(record))
        return Bookmark(record + 1, running, checksum, time_ms, zone, self.roster, self._temperatures, *spans)

    def _steady_from(self, record: int) -> int:
        return int(self._changes[self._changes.searchsorted(record, "right") - 1])

    def taken(self, stop: int) -> Iterator[tuple[NDArray[np.bool_], Times]]:
        """Which sensors have a reading in each record before `stop`, and its time. Some rows at a time."""
        first = 0
        for values, offsets_us in self._blocks():
            if (count := min(len(values), stop - first)) <= 0:
                return
            rounds_us = self.timeline.time_us(first) + self.timeline.interval_us * np.arange(count)
            heard = ~np.isnan(values[:count])
            yield heard, rounds_us[:, None] + np.where(heard, offsets_us[:count], 0)
            first += count

    def takes_same_rows_as(self, grid: Timeline) -> bool:
        """Rounds at other times take other rows of a fast logger's file."""
        own = self.timeline
        is_same = grid.interval_us == own.interval_us and not (grid.start_us - own.start_us) % own.interval_us
        return is_same or not self._has_spare_values

    def usable_on(self, grid: Timeline, times: Times) -> NDArray[np.bool_]:
        """Whether each sensor would have a usable value in that grid's round of its time. Reads the file.

        A round that lies before the file's start has lost its nearest row, and so has none.
        """
        start_us = self.first_us() + (grid.start_us - self.first_us()) % grid.interval_us
        if (grid := Timeline(start_us, grid.interval_us)) not in self._usable_by_grid:
            own, count = self._contents.timeline, grid.rounds(np.array(self.timeline.time_us(len(self))))
            assert own
            timeline = Timeline(own.start_us + start_us - self.timeline.start_us, grid.interval_us)
            contents = structs.replace(self._contents, rounds=max(int(count), 0) + 1, timeline=timeline)
            usable, first = self._usable(contents), 0
            bits = np.zeros((contents.rounds, -(-len(self.names) // 8)), np.uint8)
            for values, _ in self._regridded(contents):
                bits[first : first + len(values)] = np.packbits(usable(first, values), axis=1)
                first += len(values)
            self._usable_by_grid[grid] = bits
        bits, rounds, columns = self._usable_by_grid[grid], grid.rounds(times), np.arange(len(self.names))
        kept = rounds.clip(0, len(bits) - 1)
        return np.asarray((bits[kept, columns // 8] & (128 >> columns % 8) > 0) & (kept == rounds))

    def adds_nothing(self, stop: int, mark: Bookmark) -> bool:
        """Whether the bookmark alone shows that no reading was filled in before `stop`, which follows it."""
        if not self.has_temperatures_of(mark):
            return False
        if self.begins_with(mark.count, mark.running):
            return True
        # A value that was out of range may have been mended.
        steady_ms = 0 if self._has_ranges else mark.steady_ms or 0
        is_within = self.time_ms(0) >= mark.time_ms - steady_ms
        return is_within and stop - 1 in self.like(mark) and not self._steady_from(stop - 1)

    def has_temperatures_of(self, mark: Bookmark) -> bool:
        """Whether it has the very file of them that was played, or needs none. No checksum covers them."""
        return not self._needs_temperatures or self._temperatures == mark.temperatures

    def begins_with(self, count: int, running: int) -> bool:
        """Whether its first so many records have that running checksum."""
        return count <= len(self) and int(self._running[count - 1]) == running

    def is_known_by(self, count: int) -> bool:
        """Whether its first so many records could be no others: they have dates, or one never recurs."""
        if self.zone(0) is not None:
            return True
        _, firsts, counts = np.unique(self._checksums, return_index=True, return_counts=True)
        return bool((firsts[counts == 1] < count).any())

    def like(self, mark: Bookmark) -> list[int]:
        """The records that have the values of the bookmark's."""
        found: list[int] = np.flatnonzero(self._checksums == mark.checksum).tolist()
        return found

    def until(self, time_ms: int) -> int:
        """How many records are no later than that."""
        return bisect_right(range(len(self)), time_ms, key=self.time_ms)

    def next_after(self, mark: Bookmark) -> int | None:
        """The record to go on with, or None if the operator must say."""
        if self.begins_with(mark.count, mark.running) and self._is_at(mark.count - 1, mark):
            return mark.count if self.is_known_by(mark.count) else None
        alike = self.like(mark)
        if len(alike) == 1 and self._is_at(alike[0], mark):
            return alike[0] + 1
        if not alike and self._is_later_than(mark):
            return 0
        return self._after_the_time_of(mark, alike)

    def _after_the_time_of(self, mark: Bookmark, alike: list[int]) -> int | None:
        """The played record need not lie on this file's grid, which may even pass it over."""
        later = self.until(mark.taken_ms)
        if not self.shares_zone(mark) or alike not in ([], [later - 1], [later]):
            return None
        if self._gives(mark, mark.taken_ms, self.timeline.interval_us):
            return alike[0] + 1 if alike else later
        later += self._is_at(later, mark) and later < len(self)  # The played file ended before that time.
        # Rows that the played file did not yet have may stand in for empty cells.
        if mark.late_us is None or alike or not self._follows(later, mark):
            return None
        return later if self._gives(mark, mark.time_ms, mark.late_us) else None

    def repeats(self, record: int, mark: Bookmark) -> list[str]:
        """The sensors whose reading in this record was played in the bookmark's, on another grid."""
        if mark.late_us is None or record == len(self) or self._follows(record, mark):
            return []
        for time_ms, late_us in (mark.taken_ms, self.timeline.interval_us), (mark.time_ms, mark.late_us):
            if self._gives(mark, time_ms, late_us):
                played = self._round_at(1000 * time_ms, late_us)
                own_us = self.timeline.time_us(record)
                ((_, times),) = deque(self.taken(record + 1), maxlen=1)
                is_same = self._round_at(own_us, self.timeline.interval_us) == played
                return [*compress(self.names, is_same & (times[-1] <= 1000 * mark.time_ms + mark.late_us))]
        return []

    def _round_at(self, time_us: int, late_us: int) -> NDArray[np.float64] | None:
        return self._nearest(time_us - self.timeline.start_us, self.timeline.interval_us, late_us)

    def _gives(self, mark: Bookmark, time_ms: int, late_us: int) -> bool:
        """Whether a round at that time would have the bookmark's values."""
        values = self._round_at(1000 * time_ms, late_us)
        return (
            values is not None and int.from_bytes(next(_checksums(values[None])), "little") == mark.checksum
        )

    def _follows(self, record: int, mark: Bookmark) -> bool:
        """Whether each of its readings was taken after the bookmark's last."""
        if mark.late_us is None or record == len(self):
            return self.time_ms(record) > mark.time_ms
        return self.first_us(record) > 1000 * mark.time_ms + mark.late_us

    def first_us(self, record: int = 0) -> int:
        """When its first reading was taken."""
        return self.timeline.time_us(record) + int(self._earliest_us[record])

    def shares_zone(self, mark: Bookmark) -> bool:
        """Whether its own dates can be compared with the bookmark's."""
        return mark.zone is not None and self.zone(self.until(mark.taken_ms) - 1) == mark.zone

    def shares_clock(self, mark: Bookmark) -> bool:
        """Also if both name their zones, which differ. That is enough for a question, but places no file."""
        return self.shares_zone(mark) or bool(mark.zone and self.zone(0))

    def _is_at(self, record: int, mark: Bookmark) -> bool:
        return self.time_ms(record) == mark.time_ms and self.zone(record) == mark.zone

    def _is_later_than(self, mark: Bookmark) -> bool:
        """A `start_time` proves nothing, as it may have been corrected or left as it was."""
        return self.shares_zone(mark) and self._follows(0, mark)
