"""A gateway's tree and schedule, in the site's node numbers."""

from collections.abc import Iterable

import msgspec

from oddspan.errors import DecodeError
from oddspan.mesh.route import Route, Settings
from oddspan.mesh.routing.build import build
from oddspan.mesh.routing.charge import Traffic
from oddspan.mesh.routing.graph import WORST_LOSS, Graph
from oddspan.mesh.routing.repair import Repair
from oddspan.mesh.routing.rotation import Ledger, Rotation
from oddspan.mesh.routing.schedule import Plan, Schedule
from oddspan.mesh.routing.tree import OUT, Tree
from oddspan.site.survey import Survey

NEARER = 8
LOSS_BLEND = 0.5
"""The weight of a new measurement of a link's loss."""
UNROUTED = Route(parent=-1, trunk=False, cell=0, parent_cell=0)


class _Saved(msgspec.Struct, array_like=True):
    parent: list[int]
    trunk: list[bool]
    loss: list[float]
    plan: Plan
    measured: list[tuple[int, int, float]]
    ledger: Ledger
    may_count: bool


class Router:
    """Methods that take sets of nodes ignore those that they do not apply to."""

    def __init__(self, survey: Survey, settings: Settings, saved: bytes | None = None) -> None:
        self._numbers: list[int] = survey.nodes.tolist()
        self._positions = {number: position for position, number in enumerate(self._numbers)}
        self._graph = Graph(survey)
        self._settings, self._saved = settings, saved
        tree = Tree(self._graph, settings, Traffic())
        state = None if saved is None else self._decode(saved)
        if state is None:
            build(tree)
        else:
            for a, b, loss in state.measured:
                self._graph.set_loss(a, b, loss)
            tree.traffic, tree.may_count = state.ledger.forecast, state.may_count
            tree.plant(state.parent, state.trunk, state.loss)
        self.own = frozenset(survey.nodes[survey.own].tolist()) - {survey.gateway}
        self.parent: dict[int, int] = {}
        """Of every sensor in the tree."""
        self.trunk_height = 0
        self.twig_slots = 0
        """All planned frames end before this slot."""
        self._routes: dict[int, Route] = {}
        self._told: dict[int, Route] = {}
        self._fresh_slots = 0
        """How much of the round a new tree took, when one was last tried."""
        self._use(Schedule(tree, state.plan if state else None), state.ledger if state else None)
        self._told.clear()

    def _use(self, schedule: Schedule, ledger: Ledger | None) -> None:
        self._tree = tree = schedule.tree
        self._schedule, self._repair = schedule, Repair(tree, schedule.orders)
        self._rotation = Rotation(tree, schedule.orders, ledger)
        self._publish([*tree.below(tree.root), *self._held(self.parent)])

    def route(self, node: int) -> Route:
        return self._routes.get(node, UNROUTED)

    def subtree(self, node: int) -> list[int]:
        nodes = [node]
        for above in nodes:
            nodes += self.route(above).children
        return nodes

    def nearer(self, node: int) -> list[int]:
        """Neighbours that the survey puts nearer to the gateway, best first."""
        position, rank = self._positions[node], self._graph.rank
        ways = [
            (rank[peer] + (1 - loss) ** -2, peer)
            for peer, loss in self._graph.arcs(position)
            if rank[peer] < rank[position] - 1e-6
        ]
        return [self._numbers[peer] for _, peer in sorted(ways)[:NEARER]]

    def nearest_first(self, nodes: Iterable[int]) -> list[int]:
        return sorted(nodes, key=lambda node: (self._graph.rank[self._positions[node]], node))

    def predicted_uc(self, node: int) -> float:
        return float(self._tree.uc[self._positions[node]])

    def take_changes(self) -> set[int]:
        """The nodes whose Route differs from what it was when this was last called."""
        told, self._told = self._told, {}
        return {node for node, route in told.items() if route != self.route(node)}

    def bypass(self, suspects: Iterable[int], absent: Iterable[int]) -> None:
        """Hang the children of silent nodes elsewhere. Each suspect stays as a twig leaf."""
        self._repair.bypass(self._held(suspects), self._held(absent))
        self._commit()

    def retry(self, nodes: Iterable[int], absent: Iterable[int]) -> None:
        """Hang absent sensors under their next untried present neighbour, where they have one."""
        self._repair.retry(self._held(nodes), self._held(absent))
        self._commit()

    def adopt(self, nodes: Iterable[int], absent: Iterable[int]) -> None:
        """Take in other gateways' sensors, the nearest first and a bounded number at a time."""
        known = {self._positions[node] for node in nodes if node in self._positions}
        self._repair.adopt({node for node in known if not self._tree.holds(node)}, self._held(absent))
        self._commit()

    def release(self, nodes: Iterable[int]) -> None:
        self._repair.release(self._held(set(nodes) - self.own))
        self._commit()

    def observe(self, child: int, parent: int, loss: float) -> None:
        """Blend in a loss that was measured by radio. Only `improve` acts on it."""
        if child not in self._positions or parent not in self._positions:
            return
        tree, a, b = self._tree, self._positions[child], self._positions[parent]
        known = self._graph.loss(a, b)
        if known is None:
            return
        loss = known + LOSS_BLEND * (min(max(loss, 0.0), WORST_LOSS) - known)
        self._graph.set_loss(a, b, loss)
        for node, above in ((a, b), (b, a)):
            if tree.parent[node] == above:
                tree.move(node, above, tree.trunk[node], loss)
                self._rotation.unsettled.add(node)
        tree.log.clear()
        self._saved = None

    def account(self, passes: int, summary_bytes: dict[int, int]) -> None:
        """Note one round: its trunk passes, and the summary bytes that each of the gateway's limbs sent."""
        sent = {self._positions[limb]: size for limb, size in summary_bytes.items() if limb in self.parent}
        self._rotation.account(passes, sent)

    def improve(self, absent: Iterable[int], budget: int) -> None:
        """Change about `budget` routes at most, where the gain repays the orders."""
        polisher, attempts = self._rotation.improvements(self._held(absent))
        polisher.budget = budget
        changed: set[int] = set()
        for gain in attempts:
            if gain:
                changed |= self._commit(hurried=False)
                polisher.budget = budget - len(changed)
                if polisher.budget < 3:
                    break
        self._saved = None

    def replant(self, share: float) -> bool:
        """Start again from the survey, if that takes under this `share` of the time. Guests are left out."""
        limit_slots = share * self._schedule.busy_slots()
        if self._fresh_slots >= limit_slots:
            return False
        tree, ledger = Tree(self._graph, self._settings, Traffic()), self._rotation.ledger
        build(tree)
        schedule = Schedule(tree)
        self._fresh_slots = schedule.busy_slots()
        if self._fresh_slots >= limit_slots:
            return False
        tree.traffic = ledger.forecast
        tree.recount()
        self._use(schedule, ledger)
        self._saved = None
        return True

    def save(self) -> bytes:
        if self._saved is None:
            tree = self._tree
            measured = [(a, b, loss) for (a, b), loss in self._graph.measured.items()]
            plan, ledger = self._schedule.plan, self._rotation.ledger
            state = _Saved(tree.parent, tree.trunk, tree.loss, plan, measured, ledger, tree.may_count)
            self._saved = msgspec.msgpack.encode(state)
        return self._saved

    def _decode(self, saved: bytes) -> _Saved:
        try:
            state = msgspec.msgpack.decode(saved, type=_Saved)
        except msgspec.DecodeError as error:
            raise DecodeError(f"damaged routing state: {error}") from error
        if len(state.parent) != self._graph.count:
            raise DecodeError("the routing state belongs to another survey")
        return state

    def _held(self, nodes: Iterable[int]) -> set[int]:
        return {self._positions[node] for node in nodes if node in self.parent}

    def _commit(self, hurried: bool = True) -> set[int]:
        """Schedule and publish the latest moves. Returns the positions whose routes may have changed."""
        tree = self._tree
        touched = tree.touched()
        if hurried:
            self._rotation.unsettled.update(move[0] for move in tree.log)
        tree.log.clear()
        if not touched:
            return touched
        for node in self._schedule.settle(sorted(touched)):
            touched.update((node, tree.parent[node], *tree.children[node]))
        self._publish(touched - {OUT})
        self._saved = None
        return touched

    def _publish(self, positions: Iterable[int]) -> None:
        for position in positions:
            node = self._numbers[position]
            self._told.setdefault(node, self.route(node))
            self._routes[node] = route = self._route(position)
            if route.parent == -1:
                self.parent.pop(node, None)
            else:
                self.parent[node] = route.parent
        self.trunk_height = len(self._tree.trunk_levels(self._tree.root))
        self.twig_slots = self._schedule.end_slot

    def _route(self, position: int) -> Route:
        tree, cell, numbers = self._tree, self._schedule.cell, self._numbers
        if not tree.holds(position):
            return UNROUTED
        parent = tree.parent[position]
        return Route(
            parent=-1 if parent == OUT else numbers[parent],
            trunk=tree.trunk[position],
            cell=cell[position],
            parent_cell=0 if parent == OUT else cell[parent],
            twigs=tuple(
                (numbers[twig], cell[twig]) for twig in sorted(tree.twigs(position), key=cell.__getitem__)
            ),
            limbs=tuple(numbers[limb] for limb in sorted(tree.limbs(position))),
        )
