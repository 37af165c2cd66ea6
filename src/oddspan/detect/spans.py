"""Sets of readings' values, held as sorted, disjoint rows of (low, high), both included."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from oddspan.detect.exact import Ints
from oddspan.detect.query import HIGHEST, LOWEST, Span, Zone

Spans = Ints
Mask = NDArray[np.bool_]


def of(pairs: Iterable[Span]) -> Spans:
    return union(np.array(list(pairs), np.int64).reshape(-1, 2))


def between(lows: Ints, highs: Ints) -> Spans:
    """The union of spans in any order. Those that end before they begin are empty."""
    lows, highs = np.maximum(lows, LOWEST), np.minimum(highs, HIGHEST)
    real = lows <= highs
    order = np.argsort(lows[real], kind="stable")
    spans = np.column_stack([lows[real][order], np.maximum.accumulate(highs[real][order])])
    return join(spans, spans[1:, 0] <= spans[:-1, 1] + 1)


def union(*sets: Spans) -> Spans:
    rows = np.concatenate(sets)
    return between(rows[:, 0], rows[:, 1])


def join(spans: Spans, close: Mask) -> Spans:
    """Fill the gaps that `close` marks."""
    if not len(spans):
        return spans
    apart = np.flatnonzero(~close)
    return np.column_stack([spans[np.append(0, apart + 1), 0], spans[np.append(apart, -1), 1]])


def gaps(spans: Spans) -> Spans:
    """The gaps between neighbours only."""
    return np.column_stack([spans[:-1, 1] + 1, spans[1:, 0] - 1])


def outside(spans: Spans) -> Spans:
    rows = np.column_stack([np.append(LOWEST, spans[:, 1] + 1), np.append(spans[:, 0] - 1, HIGHEST)])
    return rows[np.flatnonzero(rows[:, 0] <= rows[:, 1])]


def without(spans: Spans, removed: Spans) -> Spans:
    return outside(union(outside(spans), removed))


def grown(spans: Spans, steps: int) -> Spans:
    return between(spans[:, 0] - steps, spans[:, 1] + steps)


def lengths(spans: Spans) -> Ints:
    return spans[:, 1] - spans[:, 0] + 1


def overlap(spans: Spans, lows: Ints, highs: Ints) -> tuple[Ints, Ints]:
    """For each (low, high), the first row of `spans` that it touches and the row after the last."""
    return np.searchsorted(spans[:, 1], lows), np.searchsorted(spans[:, 0], highs, "right")


def touches(spans: Spans, lows: Ints, highs: Ints) -> Mask:
    first, stop = overlap(spans, lows, highs)
    return first < stop


def held(spans: Spans, values: Ints) -> Ints:
    """How many of the sorted `values` lie in each span."""
    return np.searchsorted(values, spans[:, 1], "right") - np.searchsorted(values, spans[:, 0])


def zones(*layers: tuple[Spans, int, int]) -> tuple[Zone, ...]:
    """Zones from (spans, kind, width) layers. Where layers overlap, the earlier one wins."""
    made: list[Zone] = []
    taken = of(())
    for spans, kind, width in layers:
        made += [Zone(low, high, kind, width) for low, high in without(spans, taken).tolist()]
        taken = union(taken, spans)
    return tuple(sorted(made))


EVERYTHING: Spans = of([(LOWEST, HIGHEST)])
