"""Rising, disjoint ranges of sensor numbers that each carry a value. As in `range`, stop is not included."""

from bisect import bisect, bisect_left, insort
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain
from typing import Final, TypeVar

from oddspan.log.decision import Ranges, ranges

A = TypeVar("A")
B = TypeVar("B")
_END: Final = (2**63, 2**63, None)


def overlay(
    left: Iterable[tuple[int, int, A]], right: Iterable[tuple[int, int, B]]
) -> Iterator[tuple[int, int, A | None, B | None]]:
    """Cuts two rising lists of disjoint stretches against each other, skipping what neither holds."""
    lefts, rights = iter(left), iter(right)
    a_start, a_stop, a = next(lefts, _END)
    b_start, b_stop, b = next(rights, _END)
    while a is not None or b is not None:
        if a_start < b_start:
            stop = min(a_stop, b_start)
            yield a_start, stop, a, None
            a_start = stop
        elif b_start < a_start:
            stop = min(b_stop, a_start)
            yield b_start, stop, None, b
            b_start = stop
        else:
            stop = min(a_stop, b_stop)
            yield a_start, stop, a, b
            a_start = b_start = stop
        if a is not None and a_start == a_stop:
            a_start, a_stop, a = next(lefts, _END)
        if b is not None and b_start == b_stop:
            b_start, b_stop, b = next(rights, _END)


def joined(stretches: Iterable[tuple[int, int, A | None]]) -> list[tuple[int, int, A]]:
    whole: list[tuple[int, int, A]] = []
    for start, stop, value in stretches:
        if value is None:
            continue
        if whole and whole[-1][1:] == (start, value):
            start = whole.pop()[0]
        whole.append((start, stop, value))
    return whole


def marked(sensors: Ranges, value: A) -> list[tuple[int, int, A]]:
    return [(start, stop, value) for start, stop in sensors]


def common(these: Ranges, those: Ranges) -> Ranges:
    if not (these and those):
        return []
    cut = overlay(marked(these, True), marked(those, True))
    return ranges((), [(start, stop) for start, stop, here, there in cut if here and there])


def without(these: Ranges, those: Ranges) -> Ranges:
    if not these:
        return []
    cut = overlay(marked(these, True), marked(those, True))
    return ranges((), [(start, stop) for start, stop, here, there in cut if here and not there])


def is_among(sensor: int, sensors: Ranges) -> bool:
    after = bisect(sensors, sensor, key=lambda each: each[0])
    return after > 0 and sensor < sensors[after - 1][1]


def union(*parts: Ranges) -> Ranges:
    return ranges((), chain.from_iterable(parts))


def sensors_of(stretches: Iterable[tuple[int, int, A]]) -> Ranges:
    return ranges((), ((start, stop) for start, stop, _ in stretches))


def value_at(sensor: int, stretches: Sequence[tuple[int, int, A]]) -> A | None:
    after = bisect(stretches, sensor, key=lambda each: each[0])
    return stretches[after - 1][2] if after and sensor < stretches[after - 1][1] else None


def take_out(stretches: list[tuple[int, int, A]], sensors: Ranges) -> list[tuple[int, int, A]]:
    """Removes these sensors, and returns what they had. It does not walk through the other stretches."""
    taken = []
    for start, stop in sensors if stretches else ():
        first = bisect(stretches, start, key=lambda each: each[1])
        last = bisect_left(stretches, stop, key=lambda each: each[0])
        if own := stretches[first:last]:
            taken += [(max(a, start), min(b, stop), value) for a, b, value in own]
            rest = (own[0][0], start, own[0][2]), (stop, own[-1][1], own[-1][2])
            stretches[first:last] = [each for each in rest if each[0] < each[1]]
    return taken


def put_in(stretches: list[tuple[int, int, A]], new: Iterable[tuple[int, int, A]]) -> None:
    """In place of what those sensors had."""
    for each in new:
        take_out(stretches, [each[:2]])
        insort(stretches, each, key=lambda each: each[0])
