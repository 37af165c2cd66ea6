"""The cost model: what a query would cost the busiest relay, in µC.

A gateway's neighbour receives and resends each byte of a query and of its branch's summary, and each pass has
a fixed cost besides. Bytes are predicted by rehearsal: readings are scattered to fit what is known, one
branch's share of them goes through the real encoder, and the real bounds say what would be left in doubt.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property
from heapq import nsmallest
from typing import Final, NamedTuple

import numpy as np

from oddspan.detect import spans
from oddspan.detect.bounds import ChannelBounds, judge
from oddspan.detect.cells import CellCounts
from oddspan.detect.density import radii_of, sparse
from oddspan.detect.exact import Ints
from oddspan.detect.histogram import ChannelHistogram
from oddspan.detect.query import ChannelQuery, Lane, Query
from oddspan.detect.spans import Spans
from oddspan.detect.summary import (
    LaneSummary,
    ZoneTally,
    decode_summary,
    encode_summary,
    merge,
    summarize_lane,
)

BYTE_UC: Final = 0.66
"""To receive one payload byte and send it on."""
FRAME_UC: Final = 48
FRAME_BYTES: Final = 107
PASS_UC: Final = 220
"""To wake for one more pass, whatever it carries."""
MEAN_BYTE_UC: Final = BYTE_UC + FRAME_UC / FRAME_BYTES
"""Channels share frames, so a lane is charged for its part of one."""
RELAY_BYTES: Final = 4400
"""The longest summary that is asked of a mesh with limited room. A relay holds it, and its frames too."""
_CRAMPED_BYTES: Final = 1000
CUT_MARGIN: Final = 1.5
"""In deviations of a count of n. More puts more readings in doubt, and less makes more guesses fail."""
_SAMPLE_READINGS: Final = 30_000
"""Crowded pieces are thinned to keep a rehearsal near this size."""


class Mesh(NamedTuple):
    """What a query's cost depends on."""

    share: float
    """The part of all readings that the busiest branch holds. 0 if no query uses the radio."""
    sensors: int
    """The roster's length for one gateway, which sets the size of a name."""
    room_bytes: int = 0
    """The longest summary of the busiest branch that a standing pass can carry in time. 0 for any."""
    pass_uc: float = PASS_UC
    """The price of a plan's needing a further pass. A mesh on poor links must keep spare ways open for it."""

    @property
    def spare_plan_bytes(self) -> int:
        """A long plan falls behind at each hop. A trunk that has little room has no time for that."""
        return max(0, self.room_bytes - _CRAMPED_BYTES) // 2

    def can_hold(self, size: float) -> bool:
        return not self.room_bytes or size <= RELAY_BYTES


class Price(NamedTuple):
    lane: Lane
    now_uc: float
    later_uc: float
    """Of the bytes of any further pass."""
    another: float
    """The chance that a further pass is needed."""


@dataclass(frozen=True)
class ChannelState:
    """A channel as far as it is known, and a guess at the rest."""

    query: ChannelQuery
    finding: ChannelBounds
    readings: int
    mesh: Mesh
    _sent: dict[Lane, bytes] = field(default_factory=dict, init=False, compare=False, repr=False)

    @cached_property
    def counts(self) -> Ints:
        return self.finding.histogram.estimate(self.readings)

    @cached_property
    def sample(self) -> Ints:
        """Like all the readings, as far as sparse places go."""
        histogram = self.finding.histogram
        # Thinning must leave a crowded piece safe, however many thresholds wide it is.
        thresholds = 1 + (histogram.high - histogram.low) // (self.query.threshold or 2**32)
        enough = (self.query.k + 1) * np.where(histogram.exact, 3, 12 * thresholds)
        most = enough.clip(min=_SAMPLE_READINGS // max(1, int(histogram.more.sum())))
        counts = np.where(histogram.more, np.minimum(self.counts, most), self.counts)
        return histogram.scatter(counts, np.random.default_rng(0))

    @cached_property
    def branch(self) -> list[tuple[int, int]]:
        """Like the busiest branch's sensors and readings."""
        rng = np.random.default_rng(1)
        histogram = self.finding.histogram
        known = histogram.exact & spans.touches(histogram.naming, histogram.low, histogram.high)
        values = histogram.scatter(rng.binomial(np.where(known, 0, self.counts), self.mesh.share), rng)
        sensors = rng.integers(0, self.mesh.sensors, len(values))
        # A branch is mostly a stretch of the roster.
        named = nsmallest(round(len(histogram.named) * self.mesh.share), histogram.named)
        return [
            *zip(sensors.tolist(), values.tolist(), strict=True),
            *((s, histogram.named[s]) for s in named),
        ]

    @cached_property
    def _distances(self) -> Ints:
        """The sample's, falling."""
        enough = len(self.sample) > self.query.k
        return -np.sort(-radii_of(self.sample, self.query.k, self.sample)) if enough else self.sample[:0]

    def cut_with(self, margin: float) -> int:
        """The n-th greatest distance, if n were more by so many of its deviations."""
        top = self.query.top or 0
        rank = top + int(margin * (top**0.5 + 1))
        return int(self._distances[rank - 1]) if len(self._distances) > rank else 0

    def bar_with(self, margin: float) -> int:
        bars = [] if self.query.threshold is None else [self.query.threshold]
        return max(1, min([*bars, self.cut_with(margin)] if self.query.top else bars, default=2**32))

    @cached_property
    def likely_cut(self) -> int:
        """A distance that the n-th greatest is unlikely to fall below."""
        return self.cut_with(CUT_MARGIN)

    @property
    def deciding(self) -> int:
        """The threshold or the n-th greatest distance, whichever is less."""
        return self.bar_with(0)

    @cached_property
    def bar(self) -> int:
        """The least distance that is likely to matter."""
        return self.bar_with(CUT_MARGIN)

    @cached_property
    def lonely(self) -> Spans:
        """Where a reading would be an outlier."""
        return sparse(self.sample, self.query.k + 1, self.bar)

    def likely_within(self, region: Spans) -> float:
        """How many of all the readings lie there, if each piece's are spread evenly."""
        histogram, totals = self.finding.histogram, np.cumsum(self.counts)
        edges = np.column_stack([histogram.low, histogram.high + 1]).ravel()
        below = np.column_stack([totals - self.counts, totals]).ravel()
        return float(np.diff(np.interp(region + np.array([0, 1]), edges, below)).sum()) if len(edges) else 0

    def sent(self, lane: Lane) -> bytes:
        """The busiest branch's likely summary."""
        if lane not in self._sent:
            self._sent[lane] = encode_summary(Query((lane,)), [summarize_lane(lane, self.branch)])
        return self._sent[lane]

    def pass_uc(self, lane: Lane) -> float:
        """The cost of a lane's bytes down and up."""
        return (len(Query((lane,)).encode()) + len(self.sent(lane))) * MEAN_BYTE_UC

    def rehearse(self, lane: Lane, known: ChannelHistogram) -> "ChannelState":
        """The likely scene once `lane` is answered on top of `known`."""
        query = Query((lane,))
        (link,) = decode_summary(query, self.sent(lane))
        none = CellCounts(0)
        losses = {
            kind: ZoneTally(none, shift, names and []) for kind, (_, shift, names) in link.tallies.items()
        }
        whole = summarize_lane(lane, list(enumerate(self.sample.tolist())))
        (summary,) = merge(query, [[whole], [LaneSummary(losses, [], {})]])
        finding = judge(self.query, known.overlay(lane, summary), len(self.sample))
        return ChannelState(self.query, finding, self.readings, self.mesh)


def cheapest(
    options: Sequence[Sequence[Price]], pass_uc: float, weight: float = 1
) -> tuple[list[Price], float]:
    """One option for each channel, and their cost. A further pass is paid once, however many need it.

    In the choice, the first pass's bytes count `weight` times.
    """

    def choose(each_pass_uc: float) -> tuple[list[Price], float]:
        chosen = [
            min(own, key=lambda p: weight * p.now_uc + p.later_uc + p.another * each_pass_uc)
            for own in options
        ]
        another = 1 - float(np.prod([1 - price.another for price in chosen]))
        return chosen, sum(price.now_uc + price.later_uc for price in chosen) + another * pass_uc

    def weighed(choice: tuple[list[Price], float]) -> float:
        return choice[1] + (weight - 1) * sum(price.now_uc for price in choice[0])

    return min(choose(1e9), choose(pass_uc), choose(0), key=weighed)
