"""Under which revision a reading is judged. No verdict mixes two.

1. A revision's *era* begins with the first round after it was saved, however far behind the records are.
   A round goes by the revision of its era. So a gauge's old readings never get its successor's zero.
2. A reading goes by the first revision from that one on which *takes* it: one that has its sensor, in a
   channel of its unit. If that is a later one, the reading gives a late verdict under it.
   `lost.py` says which revisions take it after a restore.
3. Such a verdict has the round's other readings too, but for those that it would measure otherwise.
"""

import sys
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from functools import cached_property, lru_cache
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.feed.cells import OpenRound, RoundRecords, Taken
from oddspan.feed.judge import CentralJudge
from oddspan.feed.lost import LostBaselines
from oddspan.feed.spool import FeedSpool
from oddspan.feed.units import KEPT_REVISIONS, Units
from oddspan.log.decision import Decision
from oddspan.site.due import slow_stretches
from oddspan.site.formats.times import Times
from oddspan.site.formats.units import unit_of
from oddspan.site.history import History
from oddspan.site.model import Site
from oddspan.site.values import baselines, in_range, to_steps

UNTAKEN: Final = -1

Ints = NDArray[np.int64]
Chosen = NDArray[np.bool_]


class Gauging:
    """A revision's terms, by column."""

    def __init__(self, site: Site, cells: RoundRecords) -> None:
        sensors, pace = np.arange(site.sensors), np.ones(site.sensors, np.int64)
        for start, stop, rounds in slow_stretches(site):
            pace[start:stop] = rounds
        self.site, self._judge, self._columns = site, CentralJudge(site), cells.columns[: site.sensors]
        self.in_use, self.pace = cells.spread(site.measures(sensors)), cells.spread(pace)
        self.ignored = np.isin(cells.names, site.settings.readings.ignore or [""]) & ~self.in_use
        self._channels = cells.spread(site.channel_of)
        _, self._zeros, self.per_kelvin, self._resolutions = map(cells.spread, site.gauging(sensors))
        self._scales = [
            (lane, each.resolution, unit_of(each.unit), each.limits)
            for lane, each in zip(site.lanes, site.channels, strict=True)
        ]

    def measures_as(self, other: "Gauging", values: NDArray[np.float64]) -> Chosen:
        """The sensors for which these values mean the same under both."""
        twins = [other._scales.index(each) if each in other._scales else UNTAKEN for each in self._scales]
        alike = np.array([*twins, UNTAKEN])[self._channels] == other._channels
        alike &= (self._zeros == other._zeros) & (self.per_kelvin == other.per_kelvin)
        alike &= self._blanks(values) == other._blanks(values)
        return np.asarray(alike & self.in_use & other.in_use)

    def _blanks(self, values: NDArray[np.float64]) -> Chosen:
        return np.isnan(in_range(values, self.site.channels, self._channels))

    def steps(self, this: OpenRound) -> NDArray[np.float64]:
        values, celsius = this.cells["value"].T
        values = in_range(values, self.site.channels, self._channels)
        steps = to_steps(values, baselines(self._zeros, self.per_kelvin, celsius), self._resolutions)
        if this.recalled is not None:
            steps = np.where(np.isnan(steps), to_steps(this.recalled, 0, self._resolutions), steps)
        return np.where(self.in_use, steps, np.nan)

    def differing(self, this: OpenRound) -> Chosen:
        """The round's doubted readings that are not the saved ones."""
        if this.recalled is None:
            return np.zeros_like(this.doubted)
        return this.doubted & (np.abs(self.steps(this) - to_steps(this.recalled, 0, self._resolutions)) > 0)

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


class Eras:
    """Under one history. A revision that it lacks was lost in a restore."""

    def __init__(self, spool: FeedSpool, history: History, cells: RoundRecords, now_s: float) -> None:
        self._state, self._cells, self.units = spool.state, cells, Units(spool, history)
        self.spool, self.sites, self.digests = spool, history.sites, history.digests
        self.names = {*history.site.names}
        """Of all sensors that the site has had."""
        self.lost_names = {*cells.names} - self.names
        self._saved_ms = [each.saved_ms or 0 for each in history.revisions]
        self._numbers = {digest: number for number, digest in enumerate(history.digests)}
        self._gauging = lru_cache(KEPT_REVISIONS)(lambda number: Gauging(history.sites[number], cells))
        self.latest = self._gauging(history.site.revision)
        self._taking: dict[int, tuple[int, Chosen]] = {}
        self.lost = LostBaselines(spool, history, cells, now_s)
        self.begin(now_s)
        self.lost.keep()
        self.missed_names = self.lost.missed_names()

    def begin(self, now_s: float) -> None:
        """Gives the further revisions their eras. Before the first round, only the latest counts."""
        state, last = self._state, len(self.digests) - 1
        first, starts = max(state.reached, state.head or 0), {digest: place for place, digest in state.eras}
        if first and last and not state.eras:
            state.uncharted = 0, first
        state.eras = [each for each in state.eras if each[0] < first] or [(first, self.digests[-1])]
        place, digest = state.eras[-1]
        begun = self._numbers.get(digest)
        is_own = begun is not None and (place, digest) not in state.stand_ins
        kept = last if is_own else self.lost.stand_ins(place)[0]
        # A new revision that stands in for a lost one has an era of its own too, as it may be lost in turn.
        for number in range(min(kept + 1, last) if begun is None else begun + (begun <= kept), last + 1):
            # It was saved before the feed first heard of it, whatever the station's clock says.
            saved_us, digest = 1000 * min(self._saved_ms[number], round(1000 * now_s)), self.digests[number]
            place = (saved_us - self._cells.time_us(0)) // self._cells.round_us + 1
            first = max(first, min(place, starts.get(digest, place)))
            state.eras.append((first, digest))
            if begun is None and number == kept:
                state.stand_ins.append((first, digest))

    def replace_lost(self) -> None:
        """The rounds of a lost revision are judged again under another, and so are their late records."""
        state, number = self._state, len(self.digests) - 1
        for index, (place, digest) in reversed([*enumerate(state.eras)]):
            if digest in self._numbers:
                number = self._numbers[digest]
            else:
                number = min(number, self.lost.stand_ins(place)[-1])
                state.eras[index] = place, self.digests[number]
                state.stand_ins.append(state.eras[index])

    def _number(self, place: int) -> int:
        eras = self._state.eras
        _, digest = eras[max(bisect_right(eras, place, key=lambda each: each[0]) - 1, 0)]
        return self._numbers.get(digest, len(self.digests) - 1)

    def at(self, place: int) -> Gauging:
        return self._gauging(self._number(place))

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

    def _takers(
        self, places: Ints, columns: Ints, values: NDArray[np.float64], labels: NDArray[np.uint16]
    ) -> Ints:
        """The revision that each reading goes by."""
        firsts, takers = self._revisions(places), np.full(len(columns), UNTAKEN)
        for revision in range(firsts.min(initial=len(self.sites)), len(self.sites)):
            if not (left := takers == UNTAKEN).any():
                break
            left &= ~self.lost.bar(revision, places, columns, values)
            takers[left & (firsts <= revision) & self._takes(revision)[columns, labels]] = revision
        return takers

    def awaited(self) -> Chosen:
        """The sensors for which the latest revision lacks what a restore has lost."""
        columns = np.arange(width := self._cells.width)
        places, values = np.full(width, sys.maxsize), np.full(width, np.nan)
        return self.lost.bar(self.latest.site.revision, places, columns, values)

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

    def barred(self, this: OpenRound) -> Chosen:
        """The round's readings for which a revision from its own on lacks what a restore has lost."""
        columns, values = np.arange(width := self._cells.width), this.cells["value"][:, 0]
        places, barred = np.full(width, this.place), np.zeros(width, bool)
        for revision in range(self._number(this.place), len(self.sites)):
            barred |= self.lost.bar(revision, places, columns, values)
        return barred

    def in_range(self, taken: Taken) -> NDArray[np.float64]:
        """Its values, with NaN for each that is outside the `range` of the revision that it goes by.

        So too if its sensor was in `ignore` at its time, as it makes no difference when it is read.
        """
        times, sensors, values, labels, _ = taken
        places, columns = self._cells.timeline.rounds(times), self._cells.columns[sensors]
        firsts, takers = self._revisions(places), self._takers(places, columns, values, labels)
        values = values.copy()
        for revision in np.unique(firsts[takers > firsts]).tolist():
            ignored = (firsts == revision) & self._gauging(revision).ignored[columns]
            values[ignored & ~self.lost.bar(revision, places, columns, values)] = np.nan
        for revision in np.unique(takers[takers != UNTAKEN]).tolist():
            site, own = self.sites[revision], takers == revision
            values[own] = in_range(values[own], site.channels, site.channels_of(sensors[own]))
        return values

    def hearings(self, this: OpenRound) -> list[Hearing]:
        """That of the round's own revision, and one for each later one that any of its readings goes by."""
        first, records = self.at(this.place), this.cells[:, 0]
        number, read = first.site.revision, np.flatnonzero(~np.isnan(records["value"]))
        takers = np.where(first.in_use, number, UNTAKEN)
        values, labels = records["value"][read], records["label"][read]
        takers[read] = self._takers(np.full(len(read), this.place), read, values, labels)
        found = [Hearing(first, this.only(takers == number), takers == number)]
        for revision in sorted({*takers[takers > number].tolist()}):
            gauging, own = self._gauging(revision), takers == revision
            peers = [each.own & gauging.measures_as(each.gauging, records["value"]) for each in found]
            found.append(Hearing(gauging, this.only(own | np.any(peers, axis=0)), own))
        return found
