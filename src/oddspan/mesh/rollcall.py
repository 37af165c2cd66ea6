"""A parent invites a child that has fallen silent, as that may have rebooted.

It knows rounds before the gateway could ask it to. Whoever stays away is left to the gateway, which can try
other neighbours. But most silent children have only lost their link. They complain of that by another way,
and the gateway then tells their parents to stop.
"""

from collections.abc import Collection, Hashable
from typing import Final

_LANES: Final = {1: 1, 2: 1, 3: 2, 4: 1, 5: 1, 6: 1, 7: 1, 8: 1}
"""By the rounds of silence, in how many lanes it invites. Two cover both frequencies."""
_MOST_TRAINS: Final = sum(_LANES.values())
_TRAIN_ROUNDS: Final = 100
"""It can afford one more train after so many, so children on poor links cost it at most 10 µC a round."""


class RollCall:
    __slots__ = ("_before", "_silent", "_trains")

    def __init__(self) -> None:
        self._trains: float = _MOST_TRAINS
        self.move()

    def move(self) -> None:
        """To other children. One that is silent from the start may only lack its route, or a working link."""
        self._silent: dict[Hashable, int] = {}
        self._before = max(_LANES) + 1
        """For how many rounds a child that is silent in the next one is taken to have been so already."""

    def end(self) -> None:
        """For those that are silent now."""
        self._silent = dict.fromkeys(self._silent, max(_LANES))

    def wake(self) -> None:
        self._silent, self._before = {}, 1

    def lanes(self, silent: Collection[Hashable], fading: bool = False) -> int:
        """Call this once in each round, with the places of the children that it has not heard.

        A short silence may be a fade. It lets two rounds pass where links are `fading`, and one if it has
        spent most of its trains.
        """
        self._silent = {each: self._silent.get(each, self._before) + 1 for each in silent} if silent else {}
        self._before, self._trains = 0, min(_MOST_TRAINS, self._trains + 1 / _TRAIN_ROUNDS)
        if not silent:
            return 0
        patience = 2 if fading else 2 * self._trains < _MOST_TRAINS
        wanted = max(_LANES.get(rounds, 0) * (rounds > patience) for rounds in self._silent.values())
        lanes = min(wanted, int(self._trains))
        self._trains -= lanes
        return lanes
