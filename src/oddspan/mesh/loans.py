"""A gateway's sensors that serve another gateway because this one was away.

Such a sensor keeps its own route beside the borrowed one, and this gateway keeps its place in the tree as it
was. So one notice, passed down the other gateway's tree, brings them all back in the same round.

A gateway that no station hears cannot tell a dead sensor from one that a neighbour has been told to adopt.
It takes every gap for a loan, and neither repairs its tree nor calls the sensor back.
"""

from collections.abc import Iterable, Set
from typing import Final

from oddspan.mesh.routing.router import Router

_CUT_OFF_ROUNDS: Final = 2
"""Without a word from a station. Stations wait longer than this before they offer its sensors."""
_LONGEST_ROUNDS: Final = 16
"""Sensors that are still away this long after the tree was ready are fetched one by one."""
_CLEAR_SHARE: Final = 0.9
"""Of the lent sensors, those that must have a working path home before all are recalled."""
_MOST_MISPLACED: Final = 24
"""The most that a recall may leave unreached until a repair."""


class Loans:
    def __init__(self, router: Router) -> None:
        self._router = router
        self.lent: Set[int] = frozenset()
        self.shaded: Set[int] = frozenset()
        """Those that are unheard only because they, or a relay above them, are lent."""
        self.above: set[int] = set()
        """The relays on their paths. Moving one would take their places away."""
        self._ready = False
        """Whether nearly all have a working path home."""
        self.recall = False
        """Whether to have the stations send them home."""
        self._hosted: Set[int] = frozenset()
        self._unheard_rounds = self._waited_rounds = 0

    def rebooted(self) -> None:
        self._unheard_rounds = _CUT_OFF_ROUNDS

    def note_contact(self, in_touch: bool) -> None:
        """Call once a round."""
        self._unheard_rounds = 0 if in_touch else self._unheard_rounds + 1
        self._waited_rounds = self._waited_rounds + self._ready if self.lent else 0

    def note_heard(self, heard: Set[int], absent: Set[int], owed: Set[int]) -> None:
        """A sensor that is `owed` an order would come home to a place that is no longer there."""
        router, parent = self._router, self._router.parent
        cut_off = self._unheard_rounds >= _CUT_OFF_ROUNDS
        self.lent = (router.own.intersection(parent) - absent if cut_off else self._hosted) - heard
        self.shaded = self._below(n for n in self.lent if parent[n] in heard or parent[n] not in parent)
        self.above = set()
        for node in self.lent:
            while (node := parent[node]) in parent and node not in self.above:
                self.above.add(node)
        self._ready = not cut_off and len(self.lent & self.shaded) > _CLEAR_SHARE * len(self.lent)
        misplaced = (self.lent - self.shaded) | (self.lent & self._below(self.shaded & owed))
        self.recall = self._ready and len(misplaced) <= _MOST_MISPLACED

    def needed(self) -> list[int]:
        """In a recall, the lent relays that must come home with the rest, as many hang below them."""
        relays = self.lent & self.above if self.recall else ()
        return sorted(node for node in relays if len(self._router.subtree(node)) > _MOST_MISPLACED)

    def _below(self, nodes: Iterable[int]) -> set[int]:
        return {below for node in nodes for below in self._router.subtree(node)}

    def note_hosted(self, hosted: Set[int]) -> None:
        """`hosted` are those that a neighbour covers, and that this gateway had not failed to reach."""
        self.lent = self._hosted = hosted if self._waited_rounds <= _LONGEST_ROUNDS else frozenset()
