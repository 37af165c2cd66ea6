"""Under which revision a round's records are judged: the one that was in force at that round.

So a gauge's old readings are never taken against the zero of the gauge that has replaced it. A
revision's *era* begins with the first round after it was saved, however far behind the records are.
"""

from bisect import bisect_right
from collections.abc import Iterator, Sequence
from functools import lru_cache
from itertools import pairwise
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.feed.cells import OpenRound, RoundRecords
from oddspan.feed.judge import CentralJudge
from oddspan.feed.spool import FeedState
from oddspan.log.decision import Decision
from oddspan.site.due import slow_stretches
from oddspan.site.history import History
from oddspan.site.model import Site
from oddspan.site.values import baselines, to_steps

KEPT_REVISIONS: Final = 16


class Gauging:
    """A revision's terms, by column. Each sensor has the baseline of the first `earlier` one that has it."""

    def __init__(self, site: Site, cells: RoundRecords, earlier: Sequence[Site] = ()) -> None:
        sensors, pace = np.arange(site.sensors), np.ones(site.sensors, np.int64)
        for start, stop, rounds in slow_stretches(site):
            pace[start:stop] = rounds
        self.site, self._judge, self._columns = site, CentralJudge(site), cells.columns[: site.sensors]
        terms, left = site.gauging(sensors), site.measures(sensors).copy()
        for each, later in pairwise([*earlier, site]):
            own = np.flatnonzero(left[: each.sensors] & each.measures(sensors[: each.sensors]))
            if len(own):
                terms[1:3, own], left[own] = each.gauging(own)[1:3], False
            anew = np.flatnonzero(_rebased(later, each) & site.measures(sensors[: later.sensors]))
            if len(anew):
                terms[1:3, anew], left[anew] = later.gauging(anew)[1:3], False
        self.in_use, self.pace = cells.spread(site.measures(sensors)), cells.spread(pace)
        _, self._zeros, self.per_kelvin, self._resolutions = map(cells.spread, terms)

    def steps(self, this: OpenRound) -> NDArray[np.float64]:
        values, celsius = this.cells["value"].T
        steps = to_steps(values, baselines(self._zeros, self.per_kelvin, celsius), self._resolutions)
        if this.recalled is not None:
            steps = np.where(np.isnan(steps), to_steps(this.recalled, 0, self._resolutions), steps)
        return np.where(self.in_use, steps, np.nan)

    def unsaved(self, this: OpenRound, recalled: NDArray[np.float64]) -> NDArray[np.bool_]:
        return np.asarray(np.abs(self.steps(this) - to_steps(recalled, 0, self._resolutions)) > 0)

    def verdicts(self, rounds: list[OpenRound], watched: Sequence[int] | None) -> Iterator[Decision]:
        table = np.array([self.steps(each)[self._columns] for each in rounds])
        for this, steps, distance in zip(rounds, table, self._judge.distances(table), strict=True):
            unreached = np.isnan(this.cells["offset_s"][:, 0]) & (self.pace == 1) & self.in_use
            yield self._judge.decision(
                0, steps, distance, watched, unreached[self._columns] & np.isnan(steps)
            )


def _rebased(site: Site, before: Site) -> NDArray[np.bool_]:
    """The sensors of each channel whose new sensors or limits were made for new baselines of most of it."""
    shared = np.arange(before.sensors)
    shared = shared[before.measures(shared) & site.measures(shared)]
    moved = (site.gauging(shared)[1:3] != before.gauging(shared)[1:3]).any(axis=0)
    limits, rebased = {each.name: each.limits for each in before.channels}, np.zeros(site.sensors, bool)
    for number, channel in enumerate(site.channels):
        members = (site.channel_of == number) & site.measures(np.arange(site.sensors))
        own = moved[members[shared]]
        if 2 * own.sum() > len(own) and (
            members.sum() > len(own) or channel.limits != limits.get(channel.name)
        ):
            rebased |= members
    return rebased


class Eras:
    """Under one history. A revision that it lacks was lost in a restore, and the latest stands in for it."""

    def __init__(self, state: FeedState, history: History, cells: RoundRecords, now_s: float) -> None:
        self._state, self.digests, self._cells = state, history.digests, cells
        self._saved_ms = [each.saved_ms or 0 for each in history.revisions]
        self._numbers = {digest: number for number, digest in enumerate(history.digests)}
        self.latest = Gauging(history.site, cells)
        self._earlier = lru_cache(KEPT_REVISIONS)(lambda number: Gauging(history.sites[number], cells))
        self._widened = lru_cache(KEPT_REVISIONS)(
            lambda first: Gauging(history.site, cells, history.sites[first:-1])
        )
        self.begin(now_s)

    def begin(self, now_s: float) -> None:
        """Gives the further revisions their eras. Before the first round, only the latest counts."""
        state, last = self._state, len(self.digests) - 1
        first, starts = max(state.reached, state.head or 0), {digest: place for place, digest in state.eras}
        if first and last and not state.eras:
            state.uncharted = 0, first
        state.eras = [each for each in state.eras if each[0] < first] or [(first, self.digests[-1])]
        for number in range(self._numbers.get(state.eras[-1][1], last - 1) + 1, last + 1):
            # It was saved before the feed first heard of it, whatever the station's clock says.
            saved_us, digest = 1000 * min(self._saved_ms[number], round(1000 * now_s)), self.digests[number]
            place = (saved_us - self._cells.time_us(0)) // self._cells.round_us + 1
            first = max(first, min(place, starts.get(digest, place)))
            state.eras.append((first, digest))

    def _number(self, place: int) -> int:
        eras = self._state.eras
        _, digest = eras[max(bisect_right(eras, place, key=lambda each: each[0]) - 1, 0)]
        return self._numbers.get(digest, len(self.digests) - 1)

    def at(self, place: int) -> Gauging:
        number, (first, digest) = self._number(place), self._state.widened
        if number == self.latest.site.revision:
            return self.latest
        is_widened = place >= first and number < self._numbers.get(digest, 0)
        return self._widened(number) if is_widened else self._earlier(number)

    def reach(self, this: OpenRound) -> None:
        """This is the next round, and none after it may name an earlier revision."""
        if (own := self.of(this)).site.revision > self._number(this.place):
            first = self._state.widened[0] if own is self.at(this.place) else this.place
            self._state.widened = first, self.digests[-1]

    def differing(self, this: OpenRound) -> NDArray[np.bool_]:
        """Its doubted readings that are not the saved ones, whichever baselines that verdict has used."""
        if this.recalled is None:
            return np.zeros_like(this.doubted)
        own, named = self.of(this), self._earlier(this.recalled_revision)
        return this.doubted & own.unsaved(this, this.recalled) & named.unsaved(this, this.recalled)

    def of(self, this: OpenRound) -> Gauging:
        """A round with a reading of a sensor that was added later needs a roster that has it."""
        if (own := self.at(this.place)) is self.latest:
            return own
        added = self.latest.in_use & ~own.in_use & ~np.isnan(this.cells["value"][:, 0])
        # A retired sensor's records are not read, which must not make it unreached.
        retired = own.in_use & ~self.latest.in_use & np.isnan(this.cells["offset_s"][:, 0])
        is_widened = added.any() or (retired.any() and this.place >= (self._state.head or 0))
        return self._widened(own.site.revision) if is_widened else own
