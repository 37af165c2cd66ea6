"""A round's lists of sensors, in roster order: by name, or as ranges."""

from collections.abc import Iterator
from functools import partial
from typing import Final

import msgspec
import numpy as np

from oddspan.api.long import GAP, Body, Items, Long, bracketed
from oddspan.api.models import SensorRange
from oddspan.detect.exact import Ints
from oddspan.log.decision import Ranges, count_of
from oddspan.site.load import Site

LONG_NAMES: Final = 1_000_000
"""A longer list is not held in memory, but spelt out for each client."""
NAMES_AT_ONCE: Final = 20_000
"""Encoding them holds the interpreter for a few milliseconds."""
_NONE: Final = msgspec.Raw(b"[]")


class Rosters:
    """For one record. Ask for its lists in the order in which they stand in it."""

    def __init__(self, site: Site, as_ranges: bool) -> None:
        self._site, self._as_ranges = site, as_ranges
        self._long: list[Items] = []

    def of(self, sensors: Ranges) -> msgspec.Raw | list[SensorRange]:
        if not sensors:
            return _NONE
        if self._as_ranges:
            return self._ranges(sensors)
        items = partial(self._names, sensors)
        if count_of(sensors) <= LONG_NAMES:
            return msgspec.Raw(b"".join(bracketed(items)))
        self._long.append(items)
        return GAP

    def encode(self, record: object) -> Body:
        outline = msgspec.json.encode(record)
        return Long(outline, self._long) if self._long else outline

    def _names(self, sensors: Ranges) -> Iterator[bytes]:
        names, batch = self._site.names, list[str]()
        for start, stop in sensors if self._site.order is None else _runs(self._in_order(sensors)):
            for first in range(start, stop, NAMES_AT_ONCE):
                batch += names[first : min(first + NAMES_AT_ONCE, stop)]
                if len(batch) >= NAMES_AT_ONCE:
                    yield msgspec.json.encode(batch)[1:-1]
                    batch = []
        if batch:
            yield msgspec.json.encode(batch)[1:-1]

    def _ranges(self, sensors: Ranges) -> list[SensorRange]:
        names, order = self._site.names, self._site.order
        if order is None:
            return [SensorRange(names[start], names[stop - 1], stop - start) for start, stop in sensors]
        numbers, ranges, at = self._in_order(sensors), [], 0
        for start, stop in _runs(order[numbers]):
            first, last = numbers[[at, (at := at + stop - start) - 1]].tolist()
            ranges.append(SensorRange(names[first], names[last], stop - start))
        return ranges

    def _in_order(self, sensors: Ranges) -> Ints:
        assert self._site.order is not None
        numbers = np.concatenate([np.arange(*each) for each in sensors])
        return numbers[np.argsort(self._site.order[numbers])]


def _runs(numbers: Ints) -> Ranges:
    """Of consecutive numbers, in the order given."""
    ends = np.flatnonzero(np.diff(numbers) != 1)
    starts, stops = numbers[np.append(0, ends + 1)], numbers[np.append(ends, -1)] + 1
    return list(zip(starts.tolist(), stops.tolist(), strict=True))
