"""What a sensor spends, as it tells its gateway. The planner's own reckoning knows only a schedule's loads.

The sensor keeps the very mean by which the planner prices its charge. So a report replaces the reckoning, and
one that is lost or repeated does no harm.
"""

from math import exp
from typing import Final, NamedTuple

from oddspan.detect.bits import Reader, Writer

HORIZON_ROUNDS: Final = 2400
"""A round's charge counts for e times less after so many."""
METER_ROUNDS: Final = 40
"""From one reading of the meter to the next."""
_HARD_UC: Final = 950
_RARITY_POWER: Final = 6
"""A sensor that spends so much in a round tells every reading, and one that spends half of it one in 64."""
_STEP_UC: Final = 4


class Meter(NamedTuple):
    """As last read."""

    round: int = -1
    spent_uc: int = 0
    mean_uc: float = 0
    """A round, with nothing spent before its first reading."""
    news: float = 0
    """It is told once this reaches 1."""

    def is_due(self, node: int, number: int) -> bool:
        return self.round < 0 or not (number - node) % METER_ROUNDS

    def read(self, number: int, spent_uc: int) -> "Meter":
        """`spent_uc` is of the present battery, which may be a new one."""
        if self.round < 0:
            return Meter(number, spent_uc)
        rounds = max(1, number - self.round)
        rate_uc = (spent_uc - self.spent_uc * (spent_uc >= self.spent_uc)) / rounds
        mean_uc = rate_uc + (self.mean_uc - rate_uc) * exp(-rounds / HORIZON_ROUNDS)
        news = (max(rate_uc, mean_uc) / _HARD_UC) ** _RARITY_POWER * min(1, rounds / METER_ROUNDS)
        return Meter(number, spent_uc, mean_uc, news + self.news * (self.news < 1))

    def encode(self) -> bytes:
        out = Writer()
        out.number(round(self.mean_uc / _STEP_UC), 7)
        return out.to_bytes()


def decode_mean_uc(body: bytes) -> float:
    return Reader(body).number(7) * _STEP_UC
