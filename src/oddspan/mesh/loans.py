"""A gateway's sensors that serve another gateway because this one was away.

Such a sensor keeps its own route beside the borrowed one, and this gateway keeps its place in the tree as it
was. So one notice, passed down the other gateway's tree, brings them all back in the same round. The
stations say who is due, so that one who missed the notice is bypassed in that round, as a dead relay is.

A gateway that no station hears cannot tell a dead sensor from one that a neighbour has been told to adopt.
It takes a gap for a loan, and neither repairs its tree nor calls the sensor back. But adoption spreads from
the border by one hop a round. So until many are lent, a large gap whose top was out of reach is repaired.
"""

from collections.abc import Iterable, Set
from typing import Final

from oddspan.mesh.outage import LARGE_GAP, tops_of
from oddspan.mesh.routing.router import Router
from oddspan.site.survey import Survey

_CUT_OFF_ROUNDS: Final = 2
"""Without a word from a station. Stations wait longer than this before they offer its sensors."""
_LONGEST_ROUNDS: Final = 16
"""Sensors that are still away this long after the tree was ready are fetched one by one."""
_CLEAR_SHARE: Final = 0.9
"""Of the lent sensors, those that must have a working path home before all are recalled."""


class Loans:
    def __init__(self, router: Router, survey: Survey) -> None:
        self._router, self._survey = router, survey
        self.lent: Set[int] = frozenset()
        self.shaded: Set[int] = frozenset()
        """Those that are unheard only because they, or a relay above them, are lent."""
        self.above: set[int] = set()
        """The relays on their paths. Moving one would take their places away."""
        self._ready = False
        """Whether nearly all have a working path home."""
        self.recall = False
        """Whether to have the stations send them home."""
        self.homing: Set[int] = frozenset()
        """Those that are due home in the next round."""
        self._hosted: Set[int] = frozenset()
        self._lent_before: Set[int] | None = frozenset()
        """At the end of the last round. After a reboot, any sensor may have been."""
        self._unheard_rounds = self._waited_rounds = 0

    def rebooted(self) -> None:
        self._unheard_rounds, self._lent_before = _CUT_OFF_ROUNDS, None

    def open_round(self) -> Set[int]:
        """Returns those that are due home. From now on, one that is unheard is missing, not lent."""
        homing, self.homing = self.homing, frozenset()
        self._hosted -= homing
        return homing

    def note_contact(self, in_touch: bool) -> None:
        """Call once a round."""
        self._unheard_rounds = 0 if in_touch else self._unheard_rounds + 1
        self._waited_rounds = self._waited_rounds + self._ready if self.lent else 0
        self._lent_before = self.lent

    def note_heard(self, heard: Set[int], absent: Set[int], owed: Set[int]) -> None:
        """A sensor that is `owed` an order would come home to a place that is no longer there."""
        router, parent = self._router, self._router.parent
        cut_off = self._unheard_rounds >= _CUT_OFF_ROUNDS
        self.lent = (router.own.intersection(parent) - absent if cut_off else self._hosted) - heard
        if cut_off and (before := self._lent_before) is not None and len(before) <= LARGE_GAP:
            relays = filter(self._is_large, tops_of(parent, self.lent))
            self.lent -= self._below(top for top in relays if not self._in_reach(top, before))
        self.shaded = self._below(n for n in self.lent if parent[n] in heard or parent[n] not in parent)
        self.above = set()
        for node in self.lent:
            while (node := parent[node]) in parent and node not in self.above:
                self.above.add(node)
        self._ready = not cut_off and len(self.lent & self.shaded) > _CLEAR_SHARE * len(self.lent)
        misplaced = (self.lent - self.shaded) | (self.lent & self._below(self.shaded & owed))
        self.recall = self._ready and len(misplaced) <= LARGE_GAP

    def _in_reach(self, node: int, lent: Set[int]) -> bool:
        """Whether another gateway could have called it, given those that were `lent`."""
        own, gateway = self._router.own, self._survey.gateway
        peers = node, *self._survey.neighbours(node)
        return any(peer in lent or (peer not in own and peer != gateway) for peer in peers)

    def needed(self) -> list[int]:
        """In a recall, the lent relays that must come home with the rest, as many hang below them."""
        relays = self.lent & self.above if self.recall else ()
        return sorted(filter(self._is_large, relays))

    def _is_large(self, node: int) -> bool:
        return len(self._router.subtree(node)) > LARGE_GAP

    def _below(self, nodes: Iterable[int]) -> set[int]:
        return {below for node in nodes for below in self._router.subtree(node)}

    def note_hosted(self, hosted: Set[int]) -> None:
        """`hosted` are those that a neighbour covers, and that this gateway had not failed to reach."""
        self.lent = self._hosted = hosted if self._waited_rounds <= _LONGEST_ROUNDS else frozenset()
