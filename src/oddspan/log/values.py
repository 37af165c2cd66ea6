"""The exact readings that a round keeps beside its lists, for trends."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.detect.bits import Reader, Writer
from oddspan.detect.crowds import WholeSpan
from oddspan.log.decision import Decision

ValueTable = NDArray[np.int64]
"""A column for each `Value`. A distance that is not known is -1."""


class Value(NamedTuple):
    """In sensor numbers and steps."""

    sensor: int
    value: int
    distance: int | None
    """None if the round's counts only bound it."""


def encode_values(values: Iterable[Value], whole: Sequence[WholeSpan] = ()) -> bytes:
    """For `Decision.values`. No sensor may come twice."""
    ordered = sorted(values)
    distances = [-1 if each.distance is None else each.distance for each in ordered]
    sensors, steps = [each.sensor for each in ordered], [each.value for each in ordered]
    return encode_columns(sensors, steps, distances, whole)


def encode_columns(
    sensors: list[int], values: list[int], distances: list[int], whole: Sequence[WholeSpan] = ()
) -> bytes:
    """The same, by rising sensor. A distance that is not known is -1."""
    if not sensors:
        return b""
    out, lowest = Writer(), min(values)
    out.rising(sensors)
    out.signed(lowest, 10)
    out.rice([value - lowest for value in values])
    out.rice([distance + 1 for distance in distances])
    for sensor, low, high in whole:  # 0.5.0 stops reading before these.
        out.number(sensor, 8)
        out.signed(low, 10)
        out.number(high - low, 10)
    return out.to_bytes()


def whole_spans(decision: Decision) -> list[WholeSpan]:
    if not decision.values:
        return []
    source, found = Reader(decision.values), []
    count, _ = len(source.rising()), source.signed(10)
    for _ in range(2):
        source.rice_array(count)
    while source.bits_left() >= 8:
        sensor, low = source.number(8), source.signed(10)
        found.append(WholeSpan(sensor, low, low + source.number(10)))
    return found


def sensors_with_values(decision: Decision) -> set[int]:
    """Those of `values_of`, in a third of its time."""
    return {*_listed(decision), *(Reader(decision.values).rising() if decision.values else ())}


def decode_values(code: bytes) -> list[Value]:
    if not code:
        return []
    source = Reader(code)
    sensors, lowest = source.rising(), source.signed(10)
    rows = zip(sensors, *(source.rice(len(sensors)) for _ in range(2)), strict=True)
    return [Value(sensor, lowest + above, gap - 1 if gap else None) for sensor, above, gap in rows]


def values_of(decision: Decision) -> dict[int, Value]:
    """By sensor, every reading that the round holds, in its lists or beside them."""
    return _listed(decision) | {each.sensor: each for each in decode_values(decision.values)}


def value_columns(decision: Decision) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """The first two rows of its `value_table`."""
    sensors, values = _table(decision, 2)
    return sensors, values


def value_table(decision: Decision) -> ValueTable:
    """What `values_of` gives, by rising sensor, in a tenth of its time and memory."""
    return _table(decision, 3)


def value_at(table: ValueTable, column: int) -> Value:
    sensor, value, distance = table[:, column].tolist()
    return Value(sensor, value, None if distance < 0 else distance)


def _table(decision: Decision, rows: int) -> ValueTable:
    each_listed = sorted(
        (s, value, -1 if gap is None else gap) for s, value, gap in _listed(decision).values()
    )
    listed = np.array(each_listed, np.int64).reshape(-1, 3).T[:rows]
    if not decision.values:
        return listed
    source = Reader(decision.values)
    count, first = source.number(), source.signed(8)  # As `Reader.rising`, but with no loop in Python.
    table = np.empty((rows, count), np.int64)
    table[0] = first + np.append(0, np.cumsum(np.asarray(source.rice_array(count - 1)) + 1))
    for row, lowest in zip(table[1:], (source.signed(10), -1), strict=False):
        row[:] = lowest + np.asarray(source.rice_array(count))
    places = np.searchsorted(table[0], listed[0])
    is_new = np.append(table[0], -1)[places] != listed[0]
    return np.insert(table, places[is_new], listed[:, is_new], axis=1) if is_new.any() else table


def _listed(decision: Decision) -> dict[int, Value]:
    entries = (entry for channel in decision.channels for entry in (*channel.threshold, *channel.top))
    beyond = (each for channel in decision.channels for breach in channel.beyond for each in breach.furthest)
    values = {sensor: Value(sensor, value, None) for sensor, value in beyond}
    return values | {sensor: Value(sensor, value, distance) for sensor, value, distance, _ in entries}
