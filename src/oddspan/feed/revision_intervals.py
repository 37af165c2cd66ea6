"""Under which revision a reading is judged. No verdict mixes two.

1. A revision's *interval* begins with the first round after it was saved, however far behind the records are.
   A round goes by the revision of its interval. So a gauge's old readings never get its successor's zero.
   A record that lies across a revision from its round goes by its own time, if its baseline differs.
   If a round was judged before its time, its interval stays, and only the records that come later do so.
2. A reading goes by the first revision from that one on which *takes* it: one that has its sensor, in a
   channel of its unit. If that is not its round's, the reading gives a late verdict under it.
3. Such a verdict has the round's other readings too, but for those that it would measure otherwise.
"""

import math
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from functools import cached_property, lru_cache
from itertools import accumulate, pairwise
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.feed import rivals
from oddspan.feed.cells import OpenRound, RoundRecords, Taken
from oddspan.feed.held_sensors import NEVER, HeldSensors
from oddspan.feed.judge import CentralJudge
from oddspan.feed.spool import FeedSpool, Layer
from oddspan.feed.stored_rounds import Chosen
from oddspan.feed.units import KEPT_REVISIONS, Units
from oddspan.log.decision import Decision
from oddspan.readings.times import SECOND_US, Times
from oddspan.readings.units import unit_of
from oddspan.settings.values import baselines, in_range, to_steps
from oddspan.site.due import slow_stretches
from oddspan.site.history import History
from oddspan.site.model import Site

UNTAKEN: Final = -1
_OFFSET_ERROR_US: Final = 1000
"""A record's offset from its round is kept in 32 bits."""

Ints = NDArray[np.int64]
Offsets = NDArray[np.float32]


class Gauging:
    """A revision's terms, by column."""

    def __init__(self, site: Site, cells: RoundRecords) -> None:
        sensors, pace = np.arange(site.sensors), np.ones(site.sensors, np.int64)
        for start, stop, rounds in slow_stretches(site):
            pace[start:stop] = rounds
        self.site, self._judge, self._columns = site, CentralJudge(site), cells.columns[: site.sensors]
        self.in_use, self.pace = cells.spread(site.measures(sensors)), cells.spread(pace)
        self.ignored = np.isin(cells.names, site.settings.readings.ignore or [""]) & ~self.in_use
        self.retired = cells.spread(~site.in_use(sensors) & ~site.side().in_use(sensors))
        self.channels = cells.spread(site.channel_of)
        _, self._zeros, self.per_kelvin, self._resolutions = map(cells.spread, site.gauging(sensors))
        self._scales = [
            (lane, each.resolution, unit_of(each.unit), each.limits)
            for lane, each in zip(site.lanes, site.channels, strict=True)
        ]
        bounds = np.full((len(site.channels) + 1, 2, 2), np.inf)
        for index, channel in enumerate(site.channels):
            for limit in channel.limits:
                bounds[index, int(limit.sign > 0), int("_" in limit.name)] = limit.sign * limit.steps
        self._bounds, self.has_limits = bounds[self.channels].transpose(1, 2, 0), np.isfinite(bounds).any()

    def passed(self, outwards: NDArray[np.float64]) -> Chosen:
        """By side, limit and column. `outwards` has each column's steps by side, the low one's negated."""
        return outwards[:, None] > self._bounds

    def peaks(self, steps: NDArray[np.float64]) -> Decision:
        return self._judge.peaks(steps[self._columns])

    def measures_as(self, other: "Gauging", values: NDArray[np.float64]) -> Chosen:
        """The sensors for which these values mean the same under both."""
        twins = [other._scales.index(each) if each in other._scales else UNTAKEN for each in self._scales]
        alike = np.array([*twins, UNTAKEN])[self.channels] == other.channels
        alike &= (self._zeros == other._zeros) & (self.per_kelvin == other.per_kelvin)
        alike &= self._blanks(values) == other._blanks(values)
        return np.asarray(alike & self.in_use & other.in_use)

    def subtracts_otherwise(self, other: "Gauging") -> Chosen:
        differs = (self._zeros != other._zeros) | (self.per_kelvin != other.per_kelvin)
        return np.asarray(differs & self.in_use & other.in_use)

    def overflow(self, columns: Ints, values: NDArray[np.float64]) -> Chosen:
        """Which of these are too large for any verdict, as 9.9E+37 is."""
        return np.asarray(np.abs(values - self._zeros[columns]) >= 2**31 * self._resolutions[columns])

    def _blanks(self, values: NDArray[np.float64]) -> Chosen:
        return np.isnan(in_range(values, self.site.channels, self.channels))

    def steps(self, this: OpenRound) -> NDArray[np.float64]:
        values, celsius = this.cells["value"].T
        values = in_range(values, self.site.channels, self.channels)
        steps = to_steps(values, baselines(self._zeros, self.per_kelvin, celsius), self._resolutions)
        if this.recalled is not None:
            steps = np.where(np.isnan(steps), to_steps(this.recalled, 0, self._resolutions), steps)
        return np.where(self.in_use, steps, np.nan)

    def steps_of(
        self, columns: Ints, values: NDArray[np.float64], celsius: NDArray[np.float64]
    ) -> NDArray[np.float64]:
        """Of single records."""
        values = in_range(values, self.site.channels, self.channels[columns])
        baseline = baselines(self._zeros[columns], self.per_kelvin[columns], celsius)
        return to_steps(values, baseline, self._resolutions[columns])

    def differing(self, this: OpenRound) -> Chosen:
        """The round's doubted readings, but for those that are known to be the saved ones."""
        if this.recalled is None:
            return np.zeros_like(this.doubted)
        steps = self.steps(this)
        return np.asarray(
            this.doubted & ~np.isnan(steps) & (steps != to_steps(this.recalled, 0, self._resolutions))
        )

    def verdicts(self, rounds: list[OpenRound], watched: Sequence[int] | None) -> Iterator[Decision]:
        table = np.array([self.steps(each)[self._columns] for each in rounds])
        for this, steps, distance in zip(rounds, table, self._judge.distances(table), strict=True):
            unreached = np.isnan(this.cells["offset_s"][:, 0]) & (self.pace == 1) & self.in_use
            yield self._judge.decision(
                0, steps, distance, watched, unreached[self._columns] & np.isnan(steps)
            )


class Hearing(NamedTuple):
    """What one verdict has of a round."""

    gauging: Gauging
    records: OpenRound
    own: Chosen
    """The sensors that go by its revision. Others are there only to be compared with."""

    @property
    def judged(self) -> Chosen:
        return np.asarray(self.own & ~np.isnan(self.gauging.steps(self.records)))


def _read_before(digest: bytes) -> str:
    """The name under which the spool keeps how far it had read each sensor when it heard of that revision."""
    return f"read before {digest.hex()}"


class RevisionIntervals:
    """Under one history."""

    def __init__(self, spool: FeedSpool, history: History, cells: RoundRecords, now_s: float) -> None:
        self._state, self._cells, self.units = spool.state, cells, Units(spool, history)
        self.spool, self.sites, self.digests = spool, history.sites, history.digests
        self.names = {*history.site.names}
        """Of all sensors that the site has had."""
        self._saved_ms = [each.saved_ms or 0 for each in history.revisions]
        later_ms = [*accumulate((each or math.inf for each in self._saved_ms[::-1]), min)][::-1]
        self._since_ms = [int(min(pair)) for pair in zip(self._saved_ms, later_ms, strict=True)]
        """Earlier than its saving if older revisions were recovered behind it. It was then never in force."""
        self._numbers = {digest: number for number, digest in enumerate(history.digests)}
        self._gauging = lru_cache(KEPT_REVISIONS)(lambda number: Gauging(history.sites[number], cells))
        self.latest = self._gauging(history.site.revision)
        self._taking: dict[int, tuple[int, Chosen]] = {}
        self.held_sensors = self._held_sensors()
        self.begin(now_s)

    def begin(self, now_s: float) -> None:
        """Gives the further revisions their intervals. Before the first round, only the latest counts."""
        state, last = self._state, len(self.digests) - 1
        first = max(state.reached, state.head or 0)
        starts = {digest: place for place, digest in state.intervals}
        state.intervals = [each for each in state.intervals if each[0] < first] or [(first, self.digests[-1])]
        numbers, places = range(self._number(first) + 1, last + 1), []
        latest_ms = round(1000 * now_s)
        for number in reversed(numbers):
            # Whatever a station's clock says, it was saved before the next, and before the feed heard of it.
            saved_ms = min(self._saved_ms[number], latest_ms)
            latest_ms = saved_ms or latest_ms
            place = self._cells.place_after(saved_ms)
            places.append(min(place, starts.get(self.digests[number], place)))
        for number, place in zip(numbers, reversed(places), strict=True):
            if place < first and self.digests[number] not in starts:
                had_us = rivals.latest_us(self.spool.db, Layer.READINGS, self._cells.width)
                self.spool.remember(_read_before(self.digests[number]), had_us.tobytes())
            state.intervals.append((first := max(first, place), self.digests[number]))

    def _number(self, place: int) -> int:
        intervals = self._state.intervals
        _, digest = intervals[max(bisect_right(intervals, place, key=lambda each: each[0]) - 1, 0)]
        return self._numbers.get(digest, len(self.digests) - 1)

    def at(self, place: int) -> Gauging:
        return self._gauging(self._number(place))

    def under(self, revision: int) -> Gauging:
        return self._gauging(revision)

    def revisions(self, times: Times) -> Ints:
        """Of the rounds to which records of these times belong."""
        return self._revisions(self._cells.timeline.rounds(times))

    def _revisions(self, places: Ints) -> Ints:
        places, rows = np.unique(places, return_inverse=True)
        return np.array([*map(self._number, places.tolist())], np.int64)[rows]

    def _takes(self, revision: int) -> Chosen:
        """By column and label."""
        units, site = self.units, self.sites[revision]
        if self._taking.get(revision, (None,))[0] != units.changes:
            fits = np.ones((len(site.channels) + 1, len(units.labels)), bool)
            for channel, (_, label) in units.chosen(revision).items():
                fits[channel] = [units.unit(each) in (None, units.unit(label)) for each in units.labels]
            own = fits[site.channel_of].T & site.measures(np.arange(site.sensors))
            self._taking[revision] = units.changes, np.column_stack([*map(self._cells.spread, own)])
        return self._taking[revision][1]

    def takers(self, places: Ints, columns: Ints, labels: NDArray[np.uint16], offsets_s: Offsets) -> Ints:
        """The revision that each reading goes by."""
        firsts, takers = self._at_own_times(places, columns, offsets_s), np.full(len(columns), UNTAKEN)
        firsts = np.maximum(firsts, self.earliest(places, columns))
        revisions = range(firsts.min(initial=len(self.sites)), len(self.sites))
        in_turn = ((x, self._since_ms[x] == self._saved_ms[x]) for x in revisions)
        for revision, is_open in *in_turn, *((x, True) for x in revisions):
            if not (left := takers == UNTAKEN).any():
                break
            may_take = firsts <= revision if is_open else firsts == revision
            takers[left & may_take & self._takes(revision)[columns, labels]] = revision
        return takers

    def slopes(self, revisions: Ints, columns: Ints) -> NDArray[np.float64]:
        """Each one's `per_kelvin` under that revision, or under the latest if none takes it."""
        slopes = self.latest.per_kelvin[columns]
        for revision in np.unique(revisions[revisions != UNTAKEN]).tolist():
            slopes[revisions == revision] = self._gauging(revision).per_kelvin[columns[revisions == revision]]
        return slopes

    def _at_own_times(self, places: Ints, columns: Ints, offsets_s: Offsets) -> Ints:
        """Their rounds' revisions, but that of its own time for each whose baseline differs under that."""
        firsts, cells = self._revisions(places), self._cells
        span = range(places.min(initial=2**62), places.max(initial=0) + 2)
        for place in {first for first, _ in self._state.intervals[1:] if first in span}:
            numbers = range(self._number(place - 1), self._number(place) + 1)
            saved_us = [1000 * self._since_ms[each] for each in numbers[1:]]
            bounds_us = cells.time_us(place - 1) - cells.round_us // 2, *saved_us, cells.time_us(place) - 1
            if not saved_us or any(one > other for one, other in pairwise(bounds_us)):
                continue  # They bear no times, or their interval did not begin by those.
            near = np.flatnonzero((places == place - 1) | ((places == place) & (offsets_s < 0)))
            times_us = (
                cells.time_us(0) + places[near] * cells.round_us + (offsets_s[near] * 1e6).astype(np.int64)
            )
            own = numbers.start + np.searchsorted(saved_us, times_us)
            if saved_us[0] < cells.time_us(place - 1):  # That round was judged before its time.
                if not (body := self.spool.recall(_read_before(self.digests[numbers[1]]), bytes)):
                    continue
                had_us = np.pad(np.frombuffer(body, "<i8"), (0, cells.width))
                own[times_us <= had_us[columns[near]] + _OFFSET_ERROR_US] = numbers.start
            for ours, theirs in {*zip(own.tolist(), firsts[near].tolist(), strict=True)}:
                differs = self._gauging(ours).subtracts_otherwise(self._gauging(theirs))[columns[near]]
                firsts[near[(own == ours) & (firsts[near] == theirs) & differs]] = ours
        return firsts

    def _held_sensors(self) -> HeldSensors | None:
        """The table `unlisted` of 0.4.1 does not say why a reading waits, so all do if any was lost."""
        spool, cells = self.spool, self._cells
        if spool.db.execute("DELETE FROM memory WHERE name = 'setbacks'").rowcount:
            waiting = dict(spool.db.execute("SELECT place, sensors FROM unlisted"))
            columns = np.flatnonzero(
                np.any([cells.unpacked(each) for each in (b"", *waiting.values())], axis=0)
            )
            if names := [cells.names[each] for each in columns if cells.names[each] in self.names]:
                HeldSensors(min(waiting), names).save(spool)
        if (
            (own := HeldSensors.of(spool))
            and own.revision != NEVER
            and not 0 <= own.revision < len(self.sites)
        ):
            own.revision = len(self.sites) - 1
            own.save(spool)
        return own

    def earliest(self, places: Ints, columns: Ints) -> Ints:
        """The first revision that may take each reading, where 0.4.1 has left one that is not its round's."""
        found, span = np.zeros(len(columns), np.int64), (places.min(initial=2**62), places.max(initial=0))
        if own := self.held_sensors:
            whose = np.isin(self._cells.names, own.names)[columns]
            found[whose & (places >= own.first) & (places < own.stop)] = own.revision
        sql = "SELECT * FROM logged_under WHERE place BETWEEN ? AND ? ORDER BY revision DESC"
        for place, revision, bits in self.spool.db.execute(sql, [*map(int, span)]):
            found[(places == place) & self._cells.unpacked(bits)[columns]] = revision
        return found

    @cached_property
    def _last_uses(self) -> Ints:
        """By column, the last revision that has it in use."""
        last = np.full(self._cells.width, UNTAKEN)
        for number, site in enumerate(self.sites):
            last[self._cells.spread(site.measures(np.arange(site.sensors)))] = number
        return last

    def used_since(self, place: int) -> Chosen:
        """The sensors that were in use in that round or since."""
        return self._last_uses >= self._number(place)

    def in_range(self, taken: Taken) -> NDArray[np.float64]:
        """Its values, with NaN for each that is no reading under the revision that it goes by.

        So too if its sensor was retired or in `ignore` at its time, whenever it is read.
        """
        times, sensors, values, labels, *_ = taken
        places, columns = self._cells.timeline.rounds(times), self._cells.columns[sensors]
        offsets_s = (self._cells.timeline.offsets(times) / SECOND_US).astype(np.float32)
        firsts, takers = self._revisions(places), self.takers(places, columns, labels, offsets_s)
        values = values.copy()
        for revision in np.unique(firsts[takers > firsts]).tolist():
            gauging = self._gauging(revision)
            values[(firsts == revision) & (gauging.ignored | gauging.retired)[columns]] = np.nan
        for revision in np.unique(takers[takers != UNTAKEN]).tolist():
            site, own = self.sites[revision], takers == revision
            values[own] = in_range(values[own], site.channels, site.channels_of(sensors[own]))
            values[own & self._gauging(revision).overflow(columns, values)] = np.nan
        return values

    def hearings(self, this: OpenRound) -> list[Hearing]:
        """That of the round's own revision, and one for each other one that any of its readings goes by."""
        first, records = self.at(this.place), this.cells[:, 0]
        number, read = first.site.revision, np.flatnonzero(~np.isnan(records["value"]))
        takers = np.where(first.in_use, number, UNTAKEN)
        takers[read] = self.takers(
            np.full(len(read), this.place), read, records["label"][read], records["offset_s"][read]
        )
        found = [Hearing(first, this.only(takers == number), takers == number)]
        for revision in sorted({*takers[(takers != number) & (takers != UNTAKEN)].tolist()}):
            gauging, own = self._gauging(revision), takers == revision
            peers = [each.own & gauging.measures_as(each.gauging, records["value"]) for each in found]
            found.append(Hearing(gauging, this.only(own | np.any(peers, axis=0)), own))
        return found
