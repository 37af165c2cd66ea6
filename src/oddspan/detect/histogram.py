"""What the station knows of one channel's readings: disjoint pieces of the range, each with a count.

Every covered reading lies in a piece, and a piece one step wide is an exact value. Each query's summary
replaces what was known within its zones. A piece that a zone cuts through keeps its other parts with an
unknown count, so a histogram is true for any list of queries, even one planned under another coverage.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property
from itertools import chain
from typing import Any, Final

import numpy as np

from oddspan.detect import spans
from oddspan.detect.exact import Ints
from oddspan.detect.query import HIGHEST, LOWEST, NAMES, Lane, Scale
from oddspan.detect.spans import Mask, Spans
from oddspan.detect.summary import LaneSummary

_EDGE: Final = 4
"""So many pieces at each end of a run of full ones are taken to hide fewer readings."""
EVERYONE: Final = 2**40
"""A horizon beyond every sensor number."""


@dataclass(frozen=True)
class ChannelHistogram:
    low: Ints
    high: Ints
    count: Ints
    more: Mask
    """The piece may hold more readings than its count."""
    age: Ints
    """Which query gave the piece, counting from 0."""
    named: dict[int, int] = field(default_factory=dict)
    """The reading of each sensor that has been named."""
    horizons: tuple[tuple[Spans, int], ...] = ()
    """Within these spans, every sensor up to this number has been named."""
    queries: int = 0
    watched: dict[int, int] = field(default_factory=dict)
    """The readings of watched sensors. No distance rests on them."""
    order: Ints | None = None
    """Each sensor's place in the roster, unless that is its number. Relays know only the numbers."""

    @staticmethod
    def blank(order: Ints | None = None) -> "ChannelHistogram":
        none = np.zeros(1, np.int64)
        return ChannelHistogram(none + LOWEST, none + HIGHEST, none, np.ones(1, bool), none, order=order)

    @property
    def exact(self) -> Mask:
        return np.asarray(self.low == self.high)

    @cached_property
    def naming(self) -> Spans:
        """Where every reading has been named."""
        return spans.union(spans.of(()), *(where for where, last in self.horizons if last == EVERYONE))

    def spans(self, chosen: Mask) -> Spans:
        return spans.between(self.low[chosen], self.high[chosen])

    def horizon(self) -> Ints:
        """For each exact piece, the sensor number up to which all its readings are named; else -1."""
        horizon = np.full(len(self.low), -1)
        for region, sensor in self.horizons:
            inside = self.exact & spans.touches(region, self.low, self.high)
            horizon[inside] = np.maximum(horizon[inside], sensor)
        return horizon

    def overlay(self, lane: Lane, summary: LaneSummary) -> "ChannelHistogram":
        parts = [self._beyond(spans.of((zone.low, zone.high) for zone in lane.zones))]
        named, horizons = dict(self.named), list(self.horizons)
        for kind, (counts, shift, names) in summary.tallies.items():
            scale = lane.scale(kind, shift)
            cells, count = counts.columns()
            low, high = edges(scale, cells)
            more = (count >= lane.cap) & (names is None)
            parts.append((low, high, count, more, np.full(len(low), self.queries)))
            if kind == NAMES and names is not None:
                cells, sensors = np.fromiter(chain.from_iterable(names), np.int64).reshape(-1, 2).T
                named.update(zip(sensors.tolist(), edges(scale, cells)[0].tolist(), strict=True))
                horizons.append((spans.of((zone.low, zone.high) for zone in scale.zones), EVERYONE))
        if lane.first:
            named.update(summary.first)
            last = summary.first[-1][0] if len(summary.first) == lane.first else EVERYONE
            if self.order is None or last == EVERYONE:
                horizons.append((spans.of(lane.among), last))
        watched = self.watched | summary.watched
        return ChannelHistogram(
            *_in_order(parts), named, tuple(horizons), self.queries + 1, watched, self.order
        )

    def except_within(self, region: Spans, before: "ChannelHistogram") -> "ChannelHistogram":
        """Undo the overlay on `before` in this region, where the summary may have lacked some readings."""
        kept = spans.touches(region, before.low, before.high)
        region, old = before.spans(kept), (before.low, before.high, before.count, before.more, before.age)
        low, high, count, more, age = _in_order([self._beyond(region), tuple(each[kept] for each in old)])
        horizons = (
            *before.horizons,
            *((spans.without(where, region), last) for where, last in self.horizons),
        )
        return replace(self, low=low, high=high, count=count, more=more, age=age, horizons=horizons)

    def _beyond(self, asked: Spans) -> tuple[Ints, Ints, Ints, Mask, Ints]:
        rest = spans.outside(asked)
        first, stop = spans.overlap(rest, self.low, self.high)
        shares = stop - first
        piece = np.repeat(np.arange(len(shares)), shares)
        row = np.arange(len(piece)) + np.repeat(stop - np.cumsum(shares), shares)
        low, high = np.maximum(self.low[piece], rest[row, 0]), np.minimum(self.high[piece], rest[row, 1])
        cut = (low > self.low[piece]) | (high < self.high[piece])
        return low, high, np.where(cut, 0, self.count[piece]), self.more[piece] | cut, self.age[piece]

    def estimate(self, readings: int) -> Ints:
        """Counts, with the readings that caps have hidden shared among the pieces that may hold them."""
        hidden = max(0, readings - int(self.count.sum()))
        near = np.convolve(np.append(self.more, False), np.ones(2 * _EDGE + 1))[_EDGE : -_EDGE - 1]
        weight = (self.count + 1) * self.more * (near - _EDGE).clip(1) ** 2
        totals = np.rint(np.append(0, np.cumsum(weight)) * (hidden / max(1, int(weight.sum()))))
        return np.asarray(self.count + totals[1:] - totals[:-1], np.int64)

    def scatter(self, counts: Ints, rng: np.random.Generator) -> Ints:
        """Sorted readings that would give these counts. They guide costs and plans, never a verdict."""
        return np.sort(rng.integers(np.repeat(self.low, counts), np.repeat(self.high, counts) + 1))


def _in_order(parts: Sequence[tuple[Any, ...]]) -> tuple[Ints, Ints, Ints, Mask, Ints]:
    low, high, count, more, age = (np.concatenate(column) for column in zip(*parts, strict=True))
    order = np.argsort(low)
    return low[order], high[order], count[order], more[order], age[order]


def edges(scale: Scale, cells: Ints) -> tuple[Ints, Ints]:
    zone = np.searchsorted(scale.bases, cells, "right") - 1
    lows, highs = np.array([(each.low, each.high) for each in scale.zones]).T
    width = np.array(scale.widths)[zone]
    low = lows[zone] + (cells - np.array(scale.bases)[zone]) * width
    return low, np.minimum(low + width - 1, highs[zone])
