"""What a round's summaries prove about the readings beyond each channel's limits.

A lane is settled by one query that carries its limits, if every gateway that may hold such a reading has
answered it, and if each excess either names its sensors or counts every covered reading.

Relays settle ties among the furthest by sensor number. Where the roster has another order, a sensor that they
have left out is a *rival* if it may tie with the last of the furthest, and would then come before it. A lane
is in doubt while it has rivals.
"""

from collections.abc import Container, Iterator, Mapping, Sequence
from dataclasses import replace
from functools import cached_property
from typing import Final

import numpy as np
from numpy.typing import ArrayLike

from oddspan.detect import spans
from oddspan.detect.cost import ChannelState
from oddspan.detect.limits import (
    FULL_ROLL,
    FURTHEST,
    USUAL_ROLL,
    Excess,
    Limit,
    Limits,
    StepBreach,
    breach_of,
    excess_of,
)
from oddspan.detect.query import Lane, Query
from oddspan.detect.spans import Spans
from oddspan.detect.summary import Summary
from oddspan.station.coverage import Coverage, GatewayRosters

_TIES: Final = 64
"""A first query for rivals names up to so many ties, and watches a quarter as many of the first rivals. So
few ties are all named, and of very many the first are found. Each further one asks for four times as much."""


def with_limits(query: Query, limits: Mapping[int, Limits], full_rolls: Container[int] = ()) -> Query:
    """The query with these limits, by lane, in place of any that it had."""
    lanes = (
        replace(lane, limits=limits.get(row, ()), roll=FULL_ROLL if row in full_rolls else USUAL_ROLL)
        for row, lane in enumerate(query.lanes)
    )
    return Query(tuple(lanes))


class Beyond:
    def __init__(
        self,
        scenes: Sequence[ChannelState],
        roster: GatewayRosters,
        coverage: Coverage,
        answered: Sequence[tuple[Query, Summary]],
        unasked: Mapping[tuple[int, int], Spans],
    ) -> None:
        """`answered` and `unasked` are as for `assess`."""
        self._roster, self._coverage = roster, coverage
        self._histograms = [scene.finding.histogram for scene in scenes]
        self._queries = [query for query, _ in answered]
        self._limits = {lane: scene.query.limits for lane, scene in enumerate(scenes) if scene.query.limits}
        self._excesses: dict[int, tuple[Excess, ...]] = {}
        """By lane: from the query that settled it, or else from the last that carried its limits."""
        self._unsettled = dict(self._limits)
        for place, (query, summary) in enumerate(answered):
            for row, limits in list(self._unsettled.items()):
                lane = query.lanes[row]
                if lane.limits != limits:
                    continue
                self._excesses[row] = summary[row].excesses
                unheard = unasked.get((place, row), spans.of(()))
                lacking = spans.touches(unheard, *spans.of(lane.beyond).T).any()
                if not lacking and all(self._names_all(row, excess) for excess in self._excesses[row]):
                    del self._unsettled[row]

    def _names_all(self, lane: int, excess: Excess) -> bool:
        return excess.sensors is not None or excess.readings == self._coverage.readings[lane]

    def _pairs(self, lane: int) -> Iterator[tuple[Limit, Excess]]:
        return zip(self._limits.get(lane, ()), self._excesses.get(lane, ()), strict=False)

    def _by_rows(self, lane: int, limit: Limit, excess: Excess) -> Excess:
        """With the furthest of all the readings that are known by name."""
        histogram = self._histograms[lane]
        if histogram.order is None:
            return excess
        known = histogram.named | histogram.watched | dict(excess.furthest)
        return excess._replace(furthest=excess_of(limit, known.items(), histogram.order).furthest)

    def _rivals_in(self, lane: int, limit: Limit, excess: Excess) -> list[int]:
        histogram = self._histograms[lane]
        if (order := histogram.order) is None or excess.readings <= FURTHEST:
            return []
        last_kept, value = excess.furthest[-1]
        if spans.held(histogram.naming, np.array([value])).any():
            return []
        last = self._by_rows(lane, limit, excess).furthest[-1][0]
        passed = (each for other, each in self._pairs(lane) if other.overshoot(value) > 0)
        fewest = self._at_most(lane, min(passed, key=lambda each: each.readings))
        unknown = np.setdiff1d(fewest, [*histogram.named, *histogram.watched, *dict(excess.furthest)])
        rivals = unknown[(unknown > last_kept) & (order[unknown] < order[last])]
        return sorted(rivals.tolist(), key=order.item)

    @cached_property
    def _rivals(self) -> dict[int, dict[int, list[int]]]:
        """By lane, and by the value at which they may tie. They are in the roster's order."""
        found: dict[int, dict[int, list[int]]] = {}
        for lane in self._excesses:
            for limit, excess in self._pairs(lane):
                if rivals := self._rivals_in(lane, limit, excess):
                    found.setdefault(lane, {})[excess.furthest[-1][1]] = rivals
        return found

    @property
    def decided(self) -> bool:
        return not (self._unsettled or self._rivals)

    @property
    def consistent(self) -> bool:
        """Whether no more readings are beyond a limit than are covered."""
        covered = self._coverage.readings
        return all(each.readings <= covered[lane] for lane, own in self._excesses.items() for each in own)

    @property
    def large_groups(self) -> set[int]:
        """The lanes that may take a full roll to settle."""
        return {
            lane
            for lane, own in self._excesses.items()
            if any(USUAL_ROLL < each.readings < self._coverage.readings[lane] for each in own)
        }

    def settled_by(self, query: Query) -> Query:
        """The query, with what it takes to settle the rest."""
        lanes = (self._asking_for_rivals(row, lane) for row, lane in enumerate(query.lanes))
        return with_limits(Query(tuple(lanes)), self._unsettled, self._unsettled)

    def _asking_for_rivals(self, row: int, lane: Lane) -> Lane:
        """Nothing else asks for the `first` where the roster has another order."""
        if not (rivals := self._rivals.get(row)):
            return lane
        ties = min(_TIES << 2 * sum(bool(query.lanes[row].first) for query in self._queries), FULL_ROLL)
        watch = sorted({(sensor, 0) for own in rivals.values() for sensor in own[: ties // 4]})
        among = tuple((value, value) for value in sorted(rivals))
        return replace(lane, first=ties, among=among, watch=tuple(watch))

    @cached_property
    def breaches(self) -> list[tuple[StepBreach, ...]]:
        """By lane, what is proved so far."""
        return [*map(self._breaches, range(len(self._histograms)))]

    def _breaches(self, lane: int) -> tuple[StepBreach, ...]:
        pairs = ((limit, self._by_rows(lane, limit, each)) for limit, each in self._pairs(lane))
        return tuple(
            breach_of(limit, each, self._proved(lane, each)) for limit, each in pairs if each.readings
        )

    def _proved(self, lane: int, excess: Excess) -> ArrayLike:
        if not self._names_all(lane, excess):
            return [sensor for sensor, _ in excess.furthest]
        return self._at_most(lane, excess)

    def _at_most(self, lane: int, excess: Excess) -> ArrayLike:
        return excess.sensors or self._roster.covered(self._coverage, lane)
