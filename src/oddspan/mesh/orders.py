"""What a gateway has told its sensors, and what it still owes them.

The router says what the tree should be. A node whose route has changed is owed an order until a pass shows
that it arrived, so the real tree converges on the router's however many orders are lost.
"""

from collections.abc import Iterable, Iterator, Mapping, Set
from typing import Final

from oddspan.mesh.absence import Absence
from oddspan.mesh.messages import Mail
from oddspan.mesh.route import Route
from oddspan.mesh.routing.router import Router

_MAX_ORDERS: Final = 200
"""In one pass. More would make the call too long for the time between two bells."""
_MAX_WAKES: Final = 32
_NOTICE_ROUNDS: Final = 6
"""Guests are dropped untold if no mail can go out to them for this long."""

Path = list[int]
"""From a neighbour of the gateway down to an addressee."""


class Orders:
    def __init__(self, router: Router, gateway: int, absence: Absence, owed: Iterable[int]) -> None:
        self._router, self._gateway, self._absence = router, gateway, absence
        self.owed: dict[int, int] = dict.fromkeys(owed, 0)
        """The nodes that are owed an order, and since which round."""
        self._told = {node: router.route(node) for node in router.parent if node not in self.owed}
        """The route that each node last confirmed."""
        self.waiting = {node for node, route in self._told.items() if route.trunk}
        """The nodes that are thought to wait for a call in each round."""
        self._planned_slots = {node: [router.route(node).cell >> 4] for node in router.parent}
        """For each node, the planned slots whose bells are rung in turn."""
        self._doubted: set[int] = set()
        """Nodes that may or may not have got their last order."""
        self._sent: dict[int, Path] = {}
        self._mails = 0
        self._notices: set[int] = set()
        """The topmost of the guests that are to leave, until they have been told."""
        self._last_round: int | None = None
        """Of those guests. It is set when the notice first goes out, and gives it a round to get through."""
        self._round = self._deadline_round = 0

    def open_round(self, round_: int) -> bool:
        """Returns whether the guests that were given notice have left."""
        self._round = round_
        if not self._absence.leaving or round_ <= self._parting_round:
            return False
        self._notices, self._last_round = set(), None
        return True

    @property
    def _parting_round(self) -> int:
        return self._last_round or self._deadline_round

    def parting(self) -> Set[int]:
        """The guests whose last round this is."""
        return self._absence.leaving if self._round == self._parting_round else frozenset()

    def give_notice(self, guests: Set[int]) -> None:
        self._notices = {guest for guest in guests if self._router.parent[guest] not in guests}
        self._deadline_round = self._round + _NOTICE_ROUNDS

    def take_changes(self, round_: int) -> None:
        for node in sorted(self._router.take_changes() - {self._gateway}):
            if node in self._router.parent:
                self.owed.setdefault(node, round_)
            else:
                self.owed.pop(node, None)
                self._told.pop(node, None)
                self._notices.discard(node)
                self._absence.remove(node)
                self.lose_track(node)

    def lose_track(self, node: int) -> None:
        self._planned_slots.pop(node, None)
        self.waiting.discard(node)

    def settle(self, failed: Set[int]) -> None:
        """Note what became of the last mail, given the nodes that did not reply."""
        for node, path in self._sent.items():
            route = self._router.route(node)
            if failed.isdisjoint(path):
                self.owed.pop(node, None)
                self._notices.discard(node)
                self._doubted.discard(node)
                self._told[node], self._planned_slots[node] = route, [route.cell >> 4]
                (self.waiting.add if route.trunk else self.waiting.discard)(node)
                self._absence.answered(node)
            elif failed.isdisjoint(path[:-1]):
                # The order probably did not arrive, so the old bells are rung three times in four.
                self._doubted.add(node)
                if node in self._planned_slots:
                    self._planned_slots[node] = [*self._planned_slots[node][:1] * 3, route.cell >> 4]
        self._absence.calling.difference_update(self._sent)
        self._sent = {}

    def link_is_agreed(self, node: int) -> bool:
        """Whether both ends are known to use the link as planned, so that silence on it means something."""
        route, told = self._router.route(node), self._told.get(node)
        if told is None or (told.parent, told.trunk) != (route.parent, route.trunk):
            return False
        above = (
            self._router.route(route.parent)
            if route.parent == self._gateway
            else self._told.get(route.parent)
        )
        if above is None:
            return False
        return node in above.limbs if route.trunk else (node, told.cell) in above.twigs

    def paths(self) -> list[Path]:
        """To every node that is owed an order or is to be called, unless an absent one is in the way."""
        absent, calling = self._absence.away(), self._absence.calling
        paths = map(self._path, self.owed.keys() - absent | calling - self._absence.leaving)
        clear = [path for path in paths if all(node not in absent or node in calling for node in path)]
        return clear + [path for path in map(self._path, self._notices) if absent.isdisjoint(path[:-1])]

    def _path(self, node: int) -> Path:
        path = []
        while node != self._gateway:
            path.append(node)
            node = self._router.parent[node]
        return path[::-1]

    def is_urgent(self, node: int, missing: Set[int]) -> bool:
        """Whether this round's coverage may need its order. One that only moves cells can wait."""
        route, told = self._router.route(node), self._told.get(node)
        topmost = node in missing and route.parent not in missing
        return topmost or told is None or node in self._doubted or _shape(told) != _shape(route)

    def mail(self, paths: list[Path], missing: Set[int], after_outage: bool) -> Mail | None:
        """The orders on these paths, nested; urgent ones first, if there are too many."""
        root, self._sent, absence = Mail(), {}, self._absence
        wakers: dict[int, int] = {}
        self._mails += 1
        for path in sorted(paths, key=lambda p: (not self.is_urgent(p[-1], missing), len(p), p[-1])):
            if len(self._sent) >= _MAX_ORDERS:
                break
            mail = root
            for depth, node in enumerate(path, 1):
                caller, mail = mail, mail.below.setdefault(node, self._envelope(node))
                # An absent node's parent may have come back with an older route than it confirmed.
                if node in self._notices:
                    self._last_round = self._last_round or self._round + 1
                    mail.notice, self._sent[node] = self._last_round - self._round, path[:depth]
                elif node in self.owed or not absence.calling.isdisjoint(path[depth - 1 : depth + 1]):
                    mail.route, mail.absent = self._router.route(node), node in absence.nodes
                    mail.polite, mail.stranger = node in absence.hosted, node not in self._router.own
                    self._sent[node] = path[:depth]
            if mail.absent and absence.may_be_scanning(node, after_outage) and len(wakers) < _MAX_WAKES:
                # Only every other mail omits wake-ups that would jam, so that none is omitted for good.
                waker = self._router.parent[node]
                if self._mails % 2 or not absence.would_jam(node, waker, wakers):
                    caller.wake, wakers[node] = True, waker
        return root if root.below else None

    def left_behind(self) -> list[tuple[int, frozenset[int]]]:
        """Trunk nodes that hold values of twigs which the last mail moves to another, with those twigs.

        The old parent drops them only if its own order arrives. If not, they would count twice.
        """
        found = []
        for node, path in self._sent.items():
            told, route = self._told.get(node), self._router.route(node)
            if (
                told is None
                or told.trunk
                or told.parent == route.parent
                or told.parent in self._absence.nodes
            ):
                continue
            above = _upward(told.parent, self._told)
            old = next((each for each in above if each not in self._told or self._told[each].trunk), None)
            new = next((each for each in reversed(path) if self._router.route(each).trunk), self._gateway)
            if old is not None and old not in (told.parent, new):
                moved = [node]
                for each in moved:
                    twigs = self._told[each].twigs if each in self._told else ()
                    moved += (twig for twig, _ in twigs if twig not in moved)
                found.append((old, frozenset(moved)))
        return found

    def _envelope(self, node: int) -> Mail:
        if node in self.waiting:
            return Mail(waiting=True)
        slots = self._planned_slots.get(node)
        if not slots or self._absence.is_astray(node):
            return Mail()
        return Mail(planned_slot=slots[self._mails % len(slots)])


def _upward(node: int, routes: Mapping[int, Route]) -> Iterator[int]:
    """Routes that were confirmed at different times may form a loop."""
    for _ in routes:
        yield node
        if node not in routes:
            return
        node = routes[node].parent


def _shape(route: Route) -> tuple[object, ...]:
    return route.parent, route.trunk, route.limbs, {twig for twig, _ in route.twigs}
