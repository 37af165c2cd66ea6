"""Where a report's lines and ticks go. The template draws them."""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from datetime import UTC, datetime
from itertools import pairwise
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

_TICKS: Final = 4
_TIME_STEPS_S: Final = (30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10_800, 21_600, 43_200, 86_400)
_DAY_S: Final = 86_400
_LAST_TICK: Final = 0.8
"""As a share of the axis. A label stands to the right of its tick."""

Tick = tuple[float, str]
"""A place, as a share of the axis, and its label."""


class Plot(NamedTuple):
    """In a box of 1 by 1, with y downwards."""

    paths: list[str]
    ticks: list[Tick]
    marks: str


class Axis:
    """Rounds' times as places that never go back. Where the times do, the places go on by `step_s`."""

    def __init__(
        self, times_s: Sequence[float] | NDArray[np.float64], step_s: float | NDArray[np.float64]
    ) -> None:
        steps_s = np.diff(times_s, prepend=times_s[:1])
        (turns,) = np.nonzero(steps_s < 0)
        shifts_s = np.cumsum(np.where(steps_s < 0, step_s - steps_s, 0))
        self.places_s = times_s + shifts_s
        self._turns_s: list[float] = self.places_s[turns].tolist()
        self._shifts_s: list[float] = [0, *shifts_s[turns].tolist()]
        """How far the places are ahead of the times, at first and after each turn."""

    def time_s(self, place_s: float, end: bool = False) -> float:
        return place_s - self._shifts_s[(bisect_left if end else bisect_right)(self._turns_s, place_s)]

    def ticks(self, start_s: float, end_s: float) -> list[Tick]:
        """Only the longest stretch in which time goes on has any."""
        low_s, high_s = max(pairwise([start_s, *self._turns_s, end_s]), key=lambda ends: ends[1] - ends[0])
        ticks = _time_ticks(self.time_s(low_s), self.time_s(high_s, end=True))
        span_s = max(end_s - start_s, 1)
        return [((low_s - start_s + share * (high_s - low_s)) / span_s, label) for share, label in ticks]


def plot(
    places_s: Sequence[float],
    breaks: Sequence[int],
    columns: Sequence[Sequence[float | None]],
    marks: Sequence[float | None] = (),
) -> Plot:
    """No line leads to the points at `breaks`. With `marks`, the scale holds those and 0."""
    xs = [(each - places_s[0]) / max(places_s[-1] - places_s[0], 1) for each in places_s]
    known = [
        each for column in (*columns, marks, [0] if marks else []) for each in column if each is not None
    ]
    low, high = min(known, default=0), max(known, default=0)
    low, high = (low, high) if high > low else (low - 1, high + 1)

    def y(value: float) -> float:
        return (high - value) / (high - low)

    def path(column: Sequence[float | None]) -> str:
        # A line of no length has round ends, so a lone reading shows as a dot.
        return "".join(
            f"M{x:.4f} {y(value):.3f}h0" if before is None or at in breaks else f"L{x:.4f} {y(value):.3f}"
            for at, (x, before, value) in enumerate(zip(xs, [None, *column], column, strict=False))
            if value is not None
        )

    ticks = [(y(value), f"{value:.10g}") for value in _multiples(_round_step(high - low), low, high)]
    return Plot([path(column) for column in columns], ticks, path(marks))


def _time_ticks(start_s: float, end_s: float) -> list[Tick]:
    span_s = max(end_s - start_s, 1)
    last_s = start_s + _LAST_TICK * span_s
    steps = (each for each in _TIME_STEPS_S if span_s / each <= _TICKS + 1)
    step = next(steps, None) or math.ceil(_round_step(span_s / _DAY_S)) * _DAY_S

    def label(time_s: float) -> str:
        clock = "%H:%M:%S" if step < 60 else "%H:%M"
        return datetime.fromtimestamp(time_s, UTC).strftime(clock if time_s % _DAY_S else "%Y-%m-%d")

    return [((each - start_s) / span_s, label(each)) for each in _multiples(step, start_s, last_s)]


def _round_step(span: float) -> float:
    power = 10.0 ** math.floor(math.log10(span / _TICKS))
    return next(power * factor for factor in (1, 2, 5, 10) if power * factor >= span / _TICKS)


def _multiples(step: float, low: float, high: float) -> list[float]:
    multiples: list[float] = (np.arange(math.ceil(low / step), math.floor(high / step) + 1) * step).tolist()
    return multiples
