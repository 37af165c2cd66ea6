"""Which gateways a station can still ask in a round."""

from collections.abc import Container, Mapping
from typing import NamedTuple, Self

from oddspan.protocol.radio import EXCHANGE_SLOTS
from oddspan.protocol.wire import Answer


class Audience(NamedTuple):
    able: set[int]
    """Those with time for another pass."""
    mending: set[int]
    """Those that would have, if they broke off their repairs."""
    pass_slots: int
    """What the slowest of them needs for it."""
    passes_left: int
    has_slack: bool
    """Whether one pass would leave time to spare."""
    willing: set[int]
    """Those that have not said that their time is up. An early Answer's `pass_slots` includes a wait."""

    @classmethod
    def of(cls, answers: Mapping[int, Answer], expected: Container[int], slots_left: int) -> Self:
        present = {gateway: answer for gateway, answer in answers.items() if gateway in expected}
        # A pass often takes less than a gateway expects, and its last Answer stands if it fails.
        able = {g for g, a in present.items() if not a.last and a.pass_slots // 2 < slots_left}
        able -= (mending := {gateway for gateway in able if present[gateway].mending})
        pass_slots = max((answers[gateway].pass_slots for gateway in able), default=0) + EXCHANGE_SLOTS
        fitting = slots_left * 3 // 4 // max(1, pass_slots)
        passes = min((answers[gateway].passes or fitting for gateway in able), default=fitting)
        willing = {g for g, a in present.items() if slots_left > 0 and not (a.last or a.mending)}
        return cls(able, mending, pass_slots, max(1, passes), passes > 0, willing)
