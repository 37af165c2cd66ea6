"""A gateway's sensors that serve another gateway because this one was away.

Such a sensor keeps its own route beside the borrowed one, and this gateway keeps its place in the tree as it
was. So one dismissal, passed down the other gateway's tree, brings them all back for the next round.

A gateway that no station hears cannot tell a dead sensor from one that a neighbour has been told to adopt.
It takes every gap for a loan, and neither repairs its tree nor calls the sensor back.
"""

from collections.abc import Set
from typing import Final

_CUT_OFF_ROUNDS: Final = 2
"""Without a word from a station. Stations wait longer than this before they offer its sensors."""
_LONGEST_ROUNDS: Final = 16
"""Sensors that are still away this long after the gateway's return are fetched one by one."""


class Loans:
    def __init__(self, own: Set[int], has_neighbours: bool) -> None:
        self._own, self._has_neighbours = own, has_neighbours
        self.lent: Set[int] = frozenset()
        """While there are any, the gateway asks the stations to have them sent home."""
        self._unheard_rounds = self._waited_rounds = 0

    def rebooted(self) -> None:
        self._unheard_rounds = _CUT_OFF_ROUNDS

    def note_contact(self, in_touch: bool) -> None:
        """Call once a round."""
        self._unheard_rounds = 0 if in_touch else self._unheard_rounds + 1
        self._waited_rounds = self._waited_rounds + 1 if self.lent else 0

    def note_heard(self, heard: Set[int], absent: Set[int]) -> None:
        if self._has_neighbours and self._unheard_rounds >= _CUT_OFF_ROUNDS:
            self.lent, self._waited_rounds = self._own - absent, 0
        self.lent = self.lent - heard if self._waited_rounds <= _LONGEST_ROUNDS else frozenset()

    def note_hosted(self, hosted: Set[int]) -> None:
        """`hosted` are those that a neighbour covers, and that this gateway had not failed to reach."""
        self.lent = hosted
