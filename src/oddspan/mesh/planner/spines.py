"""Dealing a trunk out among several ways to the gateway, for reports that do not shrink as they merge.

One way for a whole mesh would then take too long, too much memory, and a day's charge in one shift. So each
aggregator in turn takes all below it to the way where their bytes cost least, at each sensor's price.
"""

from collections.abc import Generator
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.mesh.mac.link import FRAGMENT_BYTES
from oddspan.mesh.planner import bulk, trunk
from oddspan.mesh.planner.graph import Floats, Graph, Ints
from oddspan.mesh.planner.trunk import Traffic
from oddspan.mesh.planner.wear import lasting
from oddspan.mesh.timetable import MOST_SWEEPS

SPINE_BYTES: Final = 1700
"""Of a usual report. `packed`'s first in a shift is three times as long, and must fit a sensor too."""
_GENTLE: Final = 5
"""Prices rise so many times more slowly than the detector's, as loads are that much greater."""
_AIR_PRICE: Final = 0.08
"""Added to every price, which keeps ways short where nobody is worn."""
_CALLING_AIR_PRICE: Final = 3
"""The same where verdicts need calls, as `classic`'s do. Each hop then costs far more time and charge."""
_RING_PART: Final = 0.7
"""Where the gateway's neighbours are the worst off, this part of their price is added too. Sparing others
would take more aggregators, and each one's block lengthens their reports."""
_PLACE_UC: Final = 1500
"""What one more aggregator costs others, in escorts and breaks. It counts at the price of air."""
_CLUSTER_UC: Final = 35
"""A cluster costs its aggregator this, times the root of its members."""
_FAIR_TRIES: Final = 1.15
_RISK_POWER: Final = 4
"""A link that takes over so many times the tries of a good one costs more, by this power."""
_CALL_SPANS: Final = 2.9
"""A call and a long answer take so many times as long as a usual report."""
_HASTES: Final = (1, 4, 16, 256, 16384)
"""The price of air is multiplied by each in turn, until a way is in time."""
_OVERFULL: Final = 1e13
_MOST_RISE: Final = 30
_PASSES: Final = 3
_STEP_MOVES: Final = 3


def spread(
    graph: Graph, tries: Floats, excess: Floats, alive: NDArray[np.bool_], parents: Ints, traffic: Traffic
) -> Generator[None, None, Ints]:
    """Each aggregator's parent, as from `trunk.grow`. Those that were aggregators stay so."""
    if (parents < 0).all():
        return parents
    ways = _Ways(graph, tries, excess, alive, parents, traffic)
    for _ in range(_PASSES):
        ways.deal_members()
        for done, node in enumerate(upwards(ways.tree), 1):
            if node in ways.tree:
                ways.move(node)
            if not done % _STEP_MOVES:
                yield
    dealt = np.full(graph.size, -1)
    dealt[list(ways.tree)] = list(ways.tree.values())
    return dealt


def _timely_slots(graph: Graph, traffic: Traffic) -> float:
    """The most that a usual report may take up its way. The standing pass must fit, and one call or two."""
    timetable = graph.timetable
    call_slots = (timetable.deadline - timetable.fallback_end(MOST_SWEEPS)) / (1 + traffic.calling)
    queue = 2 * graph.value_bytes * graph.size / FRAGMENT_BYTES  # The ways take turns at the gateway.
    return min(timetable.trunk_end - timetable.backups.stop, call_slots / _CALL_SPANS) - queue


Tree = dict[int, int]
"""Each aggregator's parent."""


def price(excess: Floats) -> Floats:
    prices: Floats = np.exp((excess / _GENTLE).clip(max=_MOST_RISE))
    return prices


def upwards(tree: Tree) -> list[int]:
    """Its nodes, each before its parent."""
    children: dict[int, list[int]] = {}
    for node, parent in tree.items():
        children.setdefault(parent, []).append(node)
    order = [node for node, parent in tree.items() if parent not in tree]
    for node in order:
        order += children.get(node, ())
    return order[::-1]


class _Ways:
    def __init__(
        self,
        graph: Graph,
        tries: Floats,
        excess: Floats,
        alive: NDArray[np.bool_],
        parents: Ints,
        traffic: Traffic,
    ) -> None:
        self.tree: Tree = {node: parent for node, parent in enumerate(parents.tolist()) if parent >= 0}
        self._graph, self._tries, self._excess, self._needed = graph, tries, excess, set(self.tree)
        self._usable = alive[graph.tails] & alive[graph.heads]
        self._risk = np.maximum(1, tries / (_FAIR_TRIES * np.percentile(tries, 20))) ** _RISK_POWER
        self._own: Floats = np.zeros(graph.size)
        """The bytes of each one's own cluster."""
        self._timely = _timely_slots(graph, traffic)
        ring = graph.heads[graph.edges(graph.root)]
        self._air_price = _CALLING_AIR_PRICE if traffic.calling else _AIR_PRICE
        self._air_price += _RING_PART * max(0, float(np.median(price(excess[ring]))) - 1)

    def deal_members(self) -> None:
        graph, costs = self._graph, np.where(self._usable, self._tries**2, np.inf)
        nearest = trunk.roots(graph.search(costs, [graph.root, *self.tree])[1])
        self._own = np.bincount(nearest, minlength=graph.size).astype(np.float64) * graph.value_bytes

    def move(self, node: int) -> None:
        graph, rest, own = self._graph, dict(self.tree), self._own.copy()
        above = rest.pop(node)
        while above in rest and above not in self._needed and above not in rest.values():
            own[node], own[above] = own[node] + own[above], 0
            above = rest.pop(above)
        worn, air, barred = self._costs(rest, own, node)
        bearable = max(self._timely, self._slots(self.tree, self._own, node))
        for haste in _HASTES:
            distance, before = graph.search(worn + haste * air + barred, node)
            if np.isinf(distance[graph.root]):
                return
            path = graph.path(before, graph.root)
            tree = rest | dict(zip(path[1:], path, strict=False))
            if self._slots(tree, own, node) <= bearable:
                self.tree, self._own = tree, own
                return

    def _carry(self, tree: Tree, own: Floats) -> tuple[Floats, Floats, Floats]:
        """Each node's report in bytes, its charge, and the slots until its parent has that report."""
        graph, size = self._graph, own.copy()
        load_uc, slots = np.zeros((2, graph.size))
        for node in upwards(tree):
            tries, sent = float(self._tries[graph.edge(node, parent := tree[node])]), float(size[node])
            sending_uc, taking_uc = bulk.hop_uc(sent, tries)
            load_uc[node] += sending_uc
            load_uc[parent] += taking_uc
            size[parent] += sent
            slots[node] += bulk.hop_slots(graph, sent, tries)
            slots[parent] = max(slots[parent], slots[node])
        return size, load_uc, slots

    def _slots(self, tree: Tree, own: Floats, node: int) -> float:
        """For the whole of the way that it is on."""
        while tree[node] in tree:
            node = tree[node]
        return float(self._carry(tree, own)[2][node])

    def _costs(self, rest: Tree, own: Floats, node: int) -> tuple[Floats, Floats, Floats]:
        """By edge, for a hop with this node's report: the wear, the air, and what bars the hop."""
        graph, (size, load_uc, _) = self._graph, self._carry(rest, own)
        parents, tails, heads = np.full(graph.size, -1), graph.tails, graph.heads
        parents[list(rest)] = list(rest.values())
        new = parents[tails] < 0
        sending_uc = (bulk.PASS_UC * new + bulk.SENT_BYTE_UC * size[node]) * self._tries
        taking_uc = bulk.PASS_UC * new * self._tries + bulk.TAKEN_BYTE_UC * size[node]
        # A sensor's price is its mean while the load rises.
        added_uc = 2 * bulk.PASS_UC * (parents < 0) + (bulk.SENT_BYTE_UC + bulk.TAKEN_BYTE_UC) * size[node]
        rise = (added_uc * lasting() / _GENTLE).clip(1e-9, _MOST_RISE)
        load_uc = load_uc + _CLUSTER_UC * np.sqrt(own / graph.value_bytes)
        prices = price(self._excess + load_uc * lasting()) * np.expm1(rise) / rise
        worn = prices[tails] * sending_uc + prices[heads] * taking_uc
        air = self._air_price * (sending_uc + taking_uc + _PLACE_UC * new)
        full = _OVERFULL * np.maximum(0, (size + size[node]) / SPINE_BYTES - 1) * (parents >= 0)
        full[trunk.roots(parents) == node] = np.inf
        barred = np.where(self._usable & (new | (parents[tails] == heads)), full[heads], np.inf)
        return worn * self._risk, air * self._risk, barred
