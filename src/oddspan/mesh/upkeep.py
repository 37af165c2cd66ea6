"""A gateway's care of its tree: whom to blame for a gap, and which orders are owed.

The router says what the tree should be. A node whose route has changed is owed an order until a pass shows
that it arrived, so the real tree converges on the router's however many orders are lost. The highest missing
node on a path is the suspect: its children are hung elsewhere, and it is then absent. An absent sensor is
called through one neighbour after another, ever more rarely, or at once when it knocks.
"""

from collections.abc import Iterable
from itertools import islice
from typing import Final

from msgspec.structs import replace

from oddspan.mesh import messages
from oddspan.mesh.census import Coverage
from oddspan.mesh.messages import Mail, Note
from oddspan.mesh.route import Route
from oddspan.mesh.routing.router import Router
from oddspan.site.survey import Survey

_MAX_ORDERS: Final = 200
"""In one pass. More would make the call too long for the time between two bells."""
_STORM_SUSPECTS: Final = 12
_ALARM_DECAY: Final = 0.85
_NOISY_ALARMS: Final = 12
"""Suspects that were back a round later, summed with that decay: about two a round."""
_MAX_SUSPECTS: Final = 24
"""Blamed in one round. More at once is an outage, after which the old tree is the best one."""
_MAX_RETRIES: Final = 48
_LONGEST_RETRY_ROUNDS: Final = 64
_HOSTED_RETRY_ROUNDS: Final = 4
_WAKE_FROM_TRY: Final = 3
"""By this try an absent sensor may have lost the clock, so its caller also sends a wake-up."""
_LAST_GUEST_TRY: Final = _WAKE_FROM_TRY + 3
_MAX_WAKES: Final = 32
_RESTART_ROUNDS: Final = 16
"""For this long after the gateway's own outage, any absent sensor may have lost the clock."""
_OFFER_ROUNDS: Final = 4
"""How long it keeps trying for the sensors that a station has offered."""
_OVERDUE_ROUNDS: Final = 3
_GRACE_ROUNDS: Final = 3
"""After the gateway's own reboot, sensors that rebooted with it get this long to find the clock."""
_IMPROVE_ROUNDS: Final = 16
_CRAMPED_IMPROVE_ROUNDS: Final = 240
_IMPROVE_ORDERS: Final = 40


class Upkeep:
    def __init__(self, router: Router, survey: Survey, owed: Iterable[int] = ()) -> None:
        self.router, self._survey, self._gateway = router, survey, survey.gateway
        self.owed: dict[int, int] = dict.fromkeys(owed, 0)
        """The nodes that are owed an order, and since which round."""
        self._absent: dict[int, tuple[int, int]] = {}
        """The round of each one's next try, and the tries so far."""
        self._calling: set[int] = set()
        """Absent nodes to try in the next mail."""
        self._waiting = {node for node in router.parent if router.route(node).trunk and node not in self.owed}
        self._told = {node: router.route(node) for node in router.parent if node not in self.owed}
        """The route that each node is known to have."""
        self._planned_slots = {node: [router.route(node).cell >> 4] for node in router.parent}
        """The planned slot that each node last confirmed, then the one in its latest unconfirmed order."""
        self._guesses, self._improve_round = 0, _IMPROVE_ROUNDS - 1
        self._false_alarms = 0.0
        self._doubted: set[int] = set()
        """Nodes that may or may not have got their last order."""
        self._knocked: set[int] = set()
        self._hosted: frozenset[int] = frozenset()
        """Own sensors that another gateway covers. They are taken back from the leaves of its tree inward."""
        self._offered: dict[int, int] = {}
        self._sent: dict[int, list[int]] = {}
        """The last mail's addressees, each with its path."""
        self._missing: set[int] = set()
        self._suspected: set[int] = set()
        self._streaks: dict[int, int] = {}
        """For how many rounds in a row, before this one, a node has been the highest one missing."""
        self._round = self._blame_from = self._blamed = self._planned_round = self._mailed_round = 0

    def rebooted(self, round_: int) -> None:
        self._blame_from = self._planned_round = round_ + _GRACE_ROUNDS

    def open_round(self, round_: int) -> None:
        self._round, self._blamed = round_, 0
        self._streaks = {node: self._streaks.get(node, 0) + 1 for node in self._suspected}
        self._missing, self._suspected = set(), set()

    def welcome(self, coverage: Coverage) -> None:
        """Sensors that reported unasked are alive, and those that sent summaries are waiting for a call."""
        heard = coverage.heard
        self._false_alarms = self._false_alarms * _ALARM_DECAY + len(self._streaks.keys() & heard)
        self._waiting = (self._waiting - heard) | coverage.keepers.keys()
        for node in [node for node in self._absent if node in heard]:
            del self._absent[node]
            self._calling.discard(node)

    def note_hosted(self, hosted: list[int]) -> None:
        self._hosted = self.router.own.intersection(hosted)
        for node in self._hosted.intersection(self.router.parent):
            self._absent.setdefault(node, (self._round + 1, 1))
            self._planned_slots.pop(node, None)
            self._waiting.discard(node)

    def hear(self, notes: list[Note]) -> set[int]:
        """Take in a pass's notes. Returns the nodes that were silent, and were not known to be absent."""
        router = self.router
        failed = {node for node, note in notes if note in (messages.SILENT, messages.UNTRIED)}
        for node, path in self._sent.items():
            if failed.isdisjoint(path):
                self._delivered(node)
            elif failed.isdisjoint(path[:-1]):
                self._doubt(node)
        self._calling.difference_update(self._sent)
        self._sent = {}
        for node, note in notes:
            if note == messages.KNOCKED and node in self._absent:
                self._absent[node] = self._round, 1
                self._knocked.add(node)
            elif note >= messages.LOSS_PERCENT and node in router.parent:
                router.observe(node, router.parent[node], (note - messages.LOSS_PERCENT) / 100)
        return {node for node, note in notes if note == messages.SILENT and node not in self._absent}

    def _doubt(self, node: int) -> None:
        """Its order probably did not arrive, so its old bells are rung three times in four."""
        self._doubted.add(node)
        if node in self._planned_slots:
            self._planned_slots[node] = [
                *self._planned_slots[node][:1] * 3,
                self.router.route(node).cell >> 4,
            ]

    def _delivered(self, node: int) -> None:
        self.owed.pop(node, None)
        self._offered.pop(node, None)
        self._doubted.discard(node)
        self._knocked.discard(node)
        self._told[node] = self.router.route(node)
        self._planned_slots[node] = [self._told[node].cell >> 4]
        (self._waiting.add if self.router.route(node).trunk else self._waiting.discard)(node)
        if node in self._absent:
            for returned in {node, *set(self._subtree(node)) - self._hosted}:
                self._absent.pop(returned, None)

    def review(self, heard: frozenset[int], silent: set[int], in_time: bool) -> None:
        """Blame and bypass whatever keeps sensors from being heard.

        If the round cannot be mended `in_time`, or many are silent at once, or suspects keep coming back,
        only those that were silent in the round before too are blamed: changing the tree for a passing storm
        would outlast the storm.
        """
        router, absent = self.router, self._absent
        parent = router.parent
        if self._planned_round + _OVERDUE_ROUNDS < self._round:
            self.plan_ahead([], roomy=False)
        self._missing = missing = parent.keys() - heard - absent.keys()
        if self._round < self._blame_from or not missing:
            return
        tops = {node for node in missing if parent[node] not in missing}
        suspects = {node for node in tops if self._link_is_agreed(node) or self._streaks.get(node, 0) > 1}
        suspects.update(silent & missing)
        ranked = sorted(suspects, key=lambda node: (-len(self._subtree(node)), node))
        self._suspected |= suspects | tops
        at_once = in_time and len(suspects) <= _STORM_SUSPECTS and self._false_alarms < _NOISY_ALARMS
        blamed = [node for node in ranked if at_once or node in self._streaks]
        del blamed[max(0, _MAX_SUSPECTS - self._blamed) :]
        self._blamed += len(blamed)
        spared = {below for node in suspects.difference(blamed) for below in self._subtree(node)}
        guests = [node for node in blamed if node not in router.own]
        if any(router.route(node).trunk for node in blamed):
            self._improve_round = min(self._improve_round, self._round + _IMPROVE_ROUNDS // 2)
        router.bypass(blamed, absent.keys() | spared)
        for node in blamed:
            for stranded in self._subtree(node):
                absent.setdefault(stranded, (self._round + 1, 1))
            self._waiting.discard(node)
        self._retry([node for node in blamed if node in router.own], spared)
        self.release(guests)
        self._missing = (missing - spared) & parent.keys()

    def _link_is_agreed(self, node: int) -> bool:
        """Whether both ends are known to use the link as planned, so that silence on it means something."""
        route, told = self.router.route(node), self._told.get(node)
        if told is None or (told.parent, told.trunk) != (route.parent, route.trunk):
            return False
        above = (
            self._told.get(route.parent) if route.parent != self._gateway else self.router.route(route.parent)
        )
        return above is not None and (
            node in above.limbs if route.trunk else (node, told.cell) in above.twigs
        )

    def release(self, guests: Iterable[int]) -> None:
        self.router.release(guests)
        self._take_changes()

    def plan_ahead(self, adopt: list[int], roomy: bool) -> None:
        """Changes that can wait for the round's last call.

        An order that is lost can cost a subtree until a repair, so without room for repairs in a round the
        tree is improved only rarely.
        """
        router, absent, round_ = self.router, self._absent, self._round
        self._planned_round = round_
        due = [node for node, (when, _) in absent.items() if when <= round_]
        if due:
            self._retry_due(due)
        if adopt:
            self._offered = dict.fromkeys(self._survey.known(adopt), round_ + _OFFER_ROUNDS)
        if self._offered:
            self._adopt()
        stuck = {node for node, since in self.owed.items() if since + _IMPROVE_ROUNDS <= round_}
        settled = self.owed.keys() <= absent.keys() | stuck
        if settled and round_ >= self._improve_round + (0 if roomy else _CRAMPED_IMPROVE_ROUNDS):
            self._improve_round = round_ + _IMPROVE_ROUNDS
            router.improve(absent.keys() | self._missing | stuck, _IMPROVE_ORDERS)
        self._take_changes()

    def _adopt(self) -> None:
        """One hop a round: a stranger can be rung only at its door bells."""
        router, absent = self.router, self._absent
        self._offered = {node: until for node, until in self._offered.items() if until >= self._round}
        strangers = (node for node in self._offered if node not in router.parent)
        guests = list(islice(filter(self._has_present_neighbour, strangers), _MAX_RETRIES))
        router.adopt(guests, absent.keys() | set(guests))
        for guest in router.parent.keys() & guests:
            absent[guest] = self._round + 1, _WAKE_FROM_TRY
            self._calling.add(guest)

    def _retry_due(self, due: list[int]) -> None:
        absent, parent = self._absent, self.router.parent
        self.release(
            [node for node in due if node not in self.router.own and absent[node][1] > _LAST_GUEST_TRY]
        )
        due = sorted((node for node in due if node in absent), key=lambda node: (absent[node], node))
        reachable = (node for node in due if self._has_present_neighbour(node))
        chosen = list(islice(reachable, _MAX_RETRIES))
        for node in chosen if len(chosen) == _MAX_RETRIES else due:
            wait = min(1 << absent[node][1] - 1, self._longest_wait(node))
            # Retries fall in rounds that are multiples of their wait, so that many share one call.
            when, tries = (self._round // wait + 1) * wait, absent[node][1] + (node in chosen)
            # A try ends with a wake-up, so it is repeated while the woken sensor still has the clock.
            again = wait > 2 and node in chosen and self._round % wait == 0
            absent[node] = (self._round + 1, tries - 1) if again else (when, tries)
        in_place = [node for node in chosen if absent[node][1] % 2 and parent[node] not in absent]
        self._calling.update(in_place)
        self._retry([node for node in chosen if node not in in_place], set())

    def _longest_wait(self, node: int) -> int:
        if node in self._hosted:
            return _HOSTED_RETRY_ROUNDS
        return _LONGEST_RETRY_ROUNDS if node in self.router.own else 1

    def _has_present_neighbour(self, node: int) -> bool:
        parent, peers = self.router.parent, self._survey.neighbours(node)
        return any(peer == self._gateway or (peer in parent and peer not in self._absent) for peer in peers)

    def _retry(self, nodes: list[int], shunned: set[int]) -> None:
        self.router.retry(nodes, self._absent.keys() | shunned)
        self._calling.update(nodes)

    def _take_changes(self) -> None:
        parent = self.router.parent
        for node in sorted(self.router.take_changes() - {self._gateway}):
            if node in parent:
                self.owed.setdefault(node, self._round)
            else:
                self.owed.pop(node, None)
                self._absent.pop(node, None)
                self._calling.discard(node)
                self._waiting.discard(node)
                self._told.pop(node, None)
                self._planned_slots.pop(node, None)

    def _subtree(self, node: int) -> list[int]:
        nodes = [node]
        for above in nodes:
            route = self.router.route(above)
            nodes += [*route.limbs, *(twig for twig, _ in route.twigs)]
        return nodes

    def _path(self, node: int) -> list[int]:
        """From the gateway's neighbour down to `node`."""
        path = []
        while node != self._gateway:
            path.append(node)
            node = self.router.parent[node]
        return path[::-1]

    def _addressees(self) -> list[list[int]]:
        absent, calling = self._absent, self._calling
        paths = (self._path(node) for node in self.owed.keys() - absent.keys() | calling)
        return [path for path in paths if all(node not in absent or node in calling for node in path)]

    def _urgent(self, node: int) -> bool:
        """Whether this round's coverage may need its order. One that only moves cells can wait."""
        route, told = self.router.route(node), self._told.get(node)
        topmost = node in self._missing and route.parent not in self._missing
        return topmost or told is None or node in self._doubted or _shape(told) != _shape(route)

    def _overdue(self, paths: list[list[int]]) -> bool:
        """Whether rounds keep ending too late for their last call to carry the mail."""
        return bool(paths) and self._mailed_round + _OVERDUE_ROUNDS < self._round

    def live_route(self, node: int) -> Route:
        """Trunk that is stranded below an absent node must not set the times of the rest."""
        route = self.router.route(node)
        return replace(route, limbs=()) if node in self._absent and node not in self._calling else route

    def starved(self) -> bool:
        """Whether rounds have been too short for mail for so long that one must be given up to it."""
        return self._mailed_round + 2 * _OVERDUE_ROUNDS < self._round and bool(self._addressees())

    def at_stake(self) -> int:
        """How many sensors a pass with mail might bring into this round."""
        paths = self._addressees()
        helpful = self._missing and any(self._urgent(path[-1]) for path in paths)
        return len(self._missing) if helpful else self._overdue(paths)

    def _may_be_scanning(self, node: int) -> bool:
        restarted = 0 < self._blame_from > self._round - _RESTART_ROUNDS
        return node not in self._hosted and (restarted or self._absent[node][1] >= _WAKE_FROM_TRY)

    def _envelope(self, node: int) -> Mail:
        if node in self._waiting:
            return Mail(waiting=True)
        slots = self._planned_slots.get(node)
        tries = self._absent[node][1] if node in self._absent else 0
        # The gateway may have lost track of an absent node's route, so it is also rung as a stranger.
        if not slots or (tries and node in self._knocked) or (tries > 1 and tries % 2):
            return Mail()
        return Mail(planned_slot=slots[self._guesses % len(slots)])

    def mail(self, final: bool) -> Mail | None:
        """The orders owed, nested along their paths. Before the verdict, only those that it needs."""
        root, self._sent, wakes = Mail(), {}, 0
        self._guesses += 1
        paths = self._addressees()
        if final or self._overdue(paths):
            self._mailed_round = self._round
        else:
            paths = [path for path in paths if self._urgent(path[-1])]
        for path in sorted(paths, key=lambda path: (not self._urgent(path[-1]), len(path), path[-1])):
            if len(self._sent) >= _MAX_ORDERS:
                break
            mail = root
            for depth, node in enumerate(path, 1):
                caller, mail = mail, mail.below.setdefault(node, self._envelope(node))
                if node in self.owed or node in self._calling:
                    mail.route, mail.absent = self.router.route(node), node in self._absent
                    mail.polite, self._sent[node] = node in self._hosted, path[:depth]
            if mail.absent and self._may_be_scanning(node) and wakes < _MAX_WAKES:
                caller.wake, wakes = True, wakes + 1
        return root if root.below else None


def _shape(route: Route) -> tuple[object, ...]:
    return route.parent, route.trunk, route.limbs, {twig for twig, _ in route.twigs}
