"""The sensors in a gateway's tree that do not answer, and when to call each again.

An absent sensor is called through one neighbour after another, ever more rarely, or at once when it knocks.
One that went dark in an outage is called only through its parent, so that the tree is whole when it ends.
A stranger that the gateway adopts begins as absent.
"""

from collections.abc import Iterable, Mapping, Set
from itertools import islice
from typing import Final, NamedTuple

from oddspan.mesh import cells
from oddspan.mesh.loans import Loans
from oddspan.mesh.routing.router import Router
from oddspan.site.survey import Survey

_MAX_CALLS: Final = 48
_PROBES: Final = 8
"""Strangers called until one answers. All may be dead, or their gateway back by the next round."""
_LONGEST_WAIT_ROUNDS: Final = 64
_HOSTED_WAIT_ROUNDS: Final = 4
_WAKE_FROM_TRY: Final = 3
"""By this try an absent sensor may have lost the clock, so its caller also sends a wake-up."""
_LAST_DARK_TRY: Final = 6
"""After this many calls in place, an outage is taken to be for good."""
_LAST_GUEST_TRY: Final = _WAKE_FROM_TRY + 3


class Attempt(NamedTuple):
    round: int
    tries: int
    """Those made so far."""


class Absence:
    def __init__(self, router: Router, survey: Survey, loans: Loans) -> None:
        self._router, self._survey, self._loans = router, survey, loans
        self.nodes: dict[int, Attempt] = {}
        """Each absent node's next attempt."""
        self.calling: set[int] = set()
        """Those to try in the next mail."""
        self.hosted: frozenset[int] = frozenset()
        """Own sensors that another gateway covers. Absent ones are taken back from its leaves inward."""
        self.leaving: set[int] = set()
        """Guests that are being sent home."""
        self.dark: set[int] = set()
        """Those lost in an outage. They keep their places, unless they knock or stay away for long."""
        self.cramped = False
        """Whether last calls come too late for mail even without a repair. Wake-ups then wait a round."""
        self._knocked: set[int] = set()
        self._offered: set[int] = set()
        self._answering = False
        """Whether a stranger has answered since the offers began."""

    def away(self) -> set[int]:
        """Those through which nothing can be reached."""
        return {*self.nodes, *self._loans.lent, *self.leaving}

    def add(self, nodes: Iterable[int], round_: int) -> None:
        for node in nodes:
            if node not in self._loans.lent:
                self.nodes.setdefault(node, Attempt(round_ + 1, 1))

    def darken(self, nodes: Set[int], round_: int) -> None:
        self.add(nodes, round_)
        self.dark |= self.nodes.keys() & nodes

    def heard(self, nodes: Set[int], round_: int) -> None:
        """The dark children of one that is back may only need a wake-up."""
        for node in self.nodes.keys() & nodes:
            self.remove(node)
            for child in self.dark.intersection(self._router.route(node).children) - nodes:
                self.nodes[child] = Attempt(round_, _WAKE_FROM_TRY)

    def remove(self, node: int) -> None:
        self.dark.discard(node)
        self.nodes.pop(node, None)
        self.calling.discard(node)

    def knocked(self, node: int, round_: int) -> None:
        if node in self.nodes:
            self.nodes[node] = Attempt(round_, 1)
            self._knocked.add(node)
            if node not in self._loans.above:
                self.dark.discard(node)

    def answered(self, node: int) -> None:
        """What hung below it gets a fresh chance too."""
        self._answering |= node in self._offered
        self._offered.discard(node)
        self._knocked.discard(node)
        if node in self.nodes:
            for returned in {node, *set(self._router.subtree(node)) - self.hosted}:
                self.nodes.pop(returned, None)
                self.dark.discard(returned)

    def is_astray(self, node: int) -> bool:
        """Whether to ring it as a stranger, in case the gateway has lost track of its route."""
        attempt = self.nodes.get(node)
        return attempt is not None and (
            node in self._knocked or (attempt.tries > 1 and attempt.tries % 2 == 1)
        )

    def may_be_scanning(self, node: int, after_outage: bool) -> bool:
        return node not in self.hosted and (after_outage or self.nodes[node].tries >= _WAKE_FROM_TRY)

    def would_jam(self, node: int, waker: int, wakers: Mapping[int, int]) -> bool:
        """Whether waking it would put some sleeper in earshot of two. `wakers` are by sleeper."""
        around, reached = set(self._survey.neighbours(node)), set(self._survey.neighbours(waker))
        return any(other != waker and (other in around or each in reached) for each, other in wakers.items())

    def hopeless_guests(self, round_: int) -> list[int]:
        """Those that never answer, and those no longer offered, whose own gateway may be back."""
        guests = ((node, attempt) for node, attempt in self.nodes.items() if node not in self._router.own)
        return [
            node
            for node, attempt in guests
            if attempt.round <= round_ and (attempt.tries > _LAST_GUEST_TRY or node not in self._offered)
        ]

    def retry_due(self, round_: int) -> None:
        nodes, dark, parent = self.nodes, self.dark, self._router.parent
        due = sorted((node for node in nodes if nodes[node].round <= round_), key=lambda n: (nodes[n], n))
        if not due:
            return
        dark.difference_update(node for node in due if nodes[node].tries > _LAST_DARK_TRY)
        chosen = list(islice(filter(self._can_be_called, due), _MAX_CALLS))
        for node in chosen if len(chosen) == _MAX_CALLS else due:
            tries = nodes[node].tries
            wait = min(1 << tries - 1, self._longest_wait(node))
            if node in chosen and wait > 2 and round_ % wait == 0:
                # A try ends with a wake-up, so it is repeated while the woken sensor still has the clock.
                nodes[node] = Attempt(round_ + 1 + self.cramped, tries)
            else:
                # Retries fall in rounds that are multiples of their wait, so that many share one call.
                counts = node in chosen or node in dark
                nodes[node] = Attempt((round_ // wait + 1) * wait, tries + counts)
        in_place = [n for n in chosen if n in dark or (nodes[n].tries % 2 and parent[n] not in nodes)]
        self.calling.update(in_place)
        self.retry([node for node in chosen if node not in in_place], set())

    def retry(self, nodes: list[int], shunned: set[int]) -> None:
        self._router.retry(nodes, self.away() | shunned)
        self.calling.update(nodes)

    def offer(self, strangers: list[int]) -> None:
        self._offered = set(self._survey.known(strangers) if strangers else ())
        self._answering &= bool(self._offered)

    def adopt(self, round_: int) -> None:
        """One hop a round: a stranger can be rung only at its door bells."""
        router = self._router
        if not self._offered:
            return
        strangers = router.nearest_first(self._offered - router.parent.keys())
        unanswered = len(self.nodes.keys() - router.own)
        if self._answering:
            room = _MAX_CALLS - unanswered
        else:
            room = _PROBES - unanswered
            strangers.sort(key=lambda node: cells.toss(node, round_))
        guests = list(islice(filter(self._has_present_neighbour, strangers), max(0, room)))
        router.adopt(guests, self.away().union(guests))
        for guest in router.parent.keys() & guests:
            self.nodes[guest] = Attempt(round_ + 1, _WAKE_FROM_TRY)
            self.calling.add(guest)

    def _longest_wait(self, node: int) -> int:
        if node in self.hosted:
            return _HOSTED_WAIT_ROUNDS
        return _LONGEST_WAIT_ROUNDS if node in self._router.own else 1

    def _can_be_called(self, node: int) -> bool:
        if node in self.dark:
            return self._router.parent[node] not in self.nodes
        return self._has_present_neighbour(node)

    def _has_present_neighbour(self, node: int) -> bool:
        parent, gateway = self._router.parent, self._survey.gateway
        peers = set(self._survey.neighbours(node)) - self._loans.lent - self.leaving
        return any(peer == gateway or (peer in parent and peer not in self.nodes) for peer in peers)
