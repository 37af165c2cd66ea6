"""When a gateway should give up its tree and start again from the survey.

Repairs take detours and never shorten the schedule. Enough of them leave a tree so slow that no order gets
through, not even one that would speed it up.
"""

from collections.abc import Set
from typing import Final

_ROUNDS: Final = 8
_SLIGHT_GAIN: Final = 0.95
_CLEAR_GAIN: Final = 0.67
"""Orders can be stuck for other reasons than time, and a new tree needs thousands more."""


class Cramp:
    def __init__(self) -> None:
        self._passless_rounds = 0
        self._owed_rounds: dict[int, int] = {}

    def note(self, passless: bool, owed: Set[int]) -> float:
        """Call once a round. Returns the share of the present tree's time that a new one must beat, or 0.

        In a `passless` round no pass fits after the standing one. `owed` are present, and lack an order.
        """
        self._passless_rounds = self._passless_rounds + 1 if passless else 0
        self._owed_rounds = {node: self._owed_rounds.get(node, 0) + 1 for node in owed}
        if self._passless_rounds >= _ROUNDS:
            return _SLIGHT_GAIN
        return _CLEAR_GAIN if max(self._owed_rounds.values(), default=0) >= _ROUNDS else 0
