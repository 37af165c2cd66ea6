"""What a round's summaries prove about the readings beyond each channel's limits.

A lane is settled by one query that carries its limits, if every gateway that may hold such a reading has
answered it, and if each excess either names its sensors or counts every covered reading.
"""

from collections.abc import Container, Mapping, Sequence
from dataclasses import replace

from numpy.typing import ArrayLike

from oddspan.detect import spans
from oddspan.detect.limits import FULL_ROLL, USUAL_ROLL, Excess, Limits, StepBreach, breach_of
from oddspan.detect.query import ChannelQuery, Query
from oddspan.detect.spans import Spans
from oddspan.detect.summary import Summary
from oddspan.station.coverage import Coverage, GatewayRosters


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
        channels: Sequence[ChannelQuery],
        roster: GatewayRosters,
        coverage: Coverage,
        answered: Sequence[tuple[Query, Summary]],
        unasked: Mapping[tuple[int, int], Spans],
    ) -> None:
        """`answered` and `unasked` are as for `assess`."""
        self._roster, self._coverage = roster, coverage
        self._limits = {lane: channel.limits for lane, channel in enumerate(channels) if channel.limits}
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

    @property
    def decided(self) -> bool:
        return not self._unsettled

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
        return with_limits(query, self._unsettled, self._unsettled)

    def breaches(self, lane: int) -> tuple[StepBreach, ...]:
        """What is proved so far."""
        pairs = zip(self._limits.get(lane, ()), self._excesses.get(lane, ()), strict=False)
        return tuple(
            breach_of(limit, each, self._proved(lane, each)) for limit, each in pairs if each.readings
        )

    def _proved(self, lane: int, excess: Excess) -> ArrayLike:
        if not self._names_all(lane, excess):
            return [sensor for sensor, _ in excess.furthest]
        return excess.sensors or self._roster.covered(self._coverage, lane)
