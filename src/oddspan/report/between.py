"""Late verdicts on times that have no round, as after a feed's leap. A report counts each as a round."""

from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Iterable, Iterator
from dataclasses import replace
from itertools import groupby

import numpy as np
from numpy.typing import ArrayLike, NDArray

from oddspan.api.intervals import seconds
from oddspan.api.models import Round, RoundsOutline
from oddspan.log.decision import PEAKS
from oddspan.results import fullest_of


def by_time(late: Iterable[Round]) -> list[Round]:
    """The fullest of each time, in order."""
    whole = (each for each in late if each.reason != PEAKS and each.status != "refused")
    in_order = sorted(whole, key=lambda each: seconds(each.time))
    return [fullest_of(own, others) for _, (own, *others) in groupby(in_order, lambda each: each.time)]


class RoundPlaces:
    """Gives the rounds and the late verdicts between them one series of numbers, their *places*."""

    def __init__(self) -> None:
        self._of_late: list[int] = []

    def filled(
        self,
        rounds: Iterable[Round | RoundsOutline],
        late: list[Round],
        first: int,
        last_s: float,
        round_s: float,
    ) -> Iterator[Round | RoundsOutline]:
        """`late` is `by_time`. The `first` round follows one at `last_s`, which is infinite if none does."""
        waiting, number = deque(late), first

        def before(stop_s: float) -> Iterator[Round]:
            nonlocal last_s
            while waiting and (time_s := seconds(waiting[0].time)) < stop_s - round_s / 2:
                each = waiting.popleft()
                if time_s > last_s + round_s / 2:
                    self._of_late.append(number + len(self._of_late))
                    last_s = time_s
                    yield replace(each, round=self._of_late[-1])

        for each in rounds:
            yield from before(seconds(each.time))
            last = each if isinstance(each, Round) else each.last
            number, last_s = last.round + 1, seconds(last.time)
            yield _shifted(each, len(self._of_late)) if self._of_late else each
        yield from before(float("inf"))

    def round(self, place: int) -> int:
        """That of this place, or else the last before it."""
        return place - bisect_right(self._of_late, place)

    def timed(self, place_times: ArrayLike) -> NDArray[np.float64]:
        """Rows of a place and a time, with its `round` for each place."""
        rows = np.array(place_times, np.float64)
        rows[:, 0] -= np.searchsorted(self._of_late, rows[:, 0], "right")
        return rows

    def rounds(self, places: range) -> range:
        return range(*(each - bisect_left(self._of_late, each) for each in (places.start, places.stop)))


def _shifted(each: Round | RoundsOutline, by: int) -> Round | RoundsOutline:
    if isinstance(each, Round):
        return replace(each, round=each.round + by)
    last = replace(each.last, round=each.last.round + by)
    return replace(each, first=each.first + by, thinnest=each.thinnest + by, last=last)
