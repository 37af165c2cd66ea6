"""How long each round stands for, and so where the stations stood still."""

from collections.abc import Sequence
from datetime import datetime
from itertools import pairwise
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from oddspan.api.models import Intervals, Overview, Round, RoundsOutline, SiteInfo

STANDSTILL: Final = 1.5
"""Two rounds that lie so many usual intervals apart have a standstill between them."""
_ROUNDING_MS: Final = 1.5


class RoundTime(NamedTuple):
    """What tells a round's interval."""

    round: int
    time_s: float

    @classmethod
    def of(cls, round: Round) -> "RoundTime":
        return cls(round.round, seconds(round.time))


def seconds(time: str) -> float:
    return datetime.fromisoformat(time).timestamp()


def time_in(outline: RoundsOutline, round: int) -> float:
    first_s = seconds(outline.time)
    return first_s + (round - outline.first) * (seconds(outline.last.time) - first_s) / outline.rounds


def intervals_s(
    round_times: ArrayLike, site: Overview | SiteInfo, saved: Intervals | None
) -> tuple[NDArray[np.float64], list[bool]]:
    """How long each `RoundTime` stands for, and whether that is on record. If not, that is the least.

    A round has the interval of the download that dated it. Two can give it the same time, and then the last
    that has a record for it counts. Versions up to 0.2.0 saved no downloads. One of their rounds has the
    site's own interval if the next is just that much later.
    """
    rounds, times_s = np.asarray(round_times, np.float64).T
    steps_s, own_s = np.diff(times_s), np.full(len(rounds), float(site.round_seconds))
    if saved is None:  # Only the folder of a `run` lacks them, and a run never stands still.
        return np.append(steps_s, steps_s[-1]) if len(steps_s) else own_s, [True] * len(rounds)
    former = rounds < saved.former_rounds
    stated = ~former
    if site.interval_seconds:
        fits = former & np.append(1000 * np.abs(steps_s - site.interval_seconds) <= _ROUNDING_MS, False)
        own_s[fits], stated = site.interval_seconds, stated | fits
    recorded = np.zeros(len(rounds), bool)
    for each in saved.downloads:
        records = rounds - each.first_round
        fits = np.abs(each.start_ms + 1000 * (records * each.interval_seconds - times_s)) <= _ROUNDING_MS
        fits &= (records >= 0) | ~former
        own_s[fits & ((records >= 0) | ~recorded)] = each.interval_seconds
        recorded |= fits & (records >= 0)
        stated |= fits
    return own_s, stated.tolist()


def after_standstills(
    round_times: Sequence[RoundTime], site: Overview | SiteInfo, saved: Intervals | None
) -> list[int]:
    """Of a sample of rounds, the places of those that come far later than the rounds before them explain."""
    if not round_times:
        return []
    (own_s, stated), places = intervals_s(round_times, site, saved), []
    for place, (before, beat) in enumerate(pairwise(round_times), 1):
        due_s = (beat.round - before.round) * max(own_s[place - 1], own_s[place])
        if stated[place - 1] and beat.time_s - before.time_s > STANDSTILL * due_s:
            places.append(place)
    return places
