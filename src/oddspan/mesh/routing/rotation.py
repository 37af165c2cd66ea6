"""Unhurried changes: resting the relays that have spent most, leaving bad links, and tidying after repairs.

Sensors do not report their batteries, so the gateway keeps a ledger of what its model says each has spent.
The aim is the least worst *total* a short horizon ahead: each sensor's past, spread over the horizon, is
added to its charge in the tree's cost, and the local search that polished the first tree does the rest.

The horizon is short beside the past on purpose. With a long one the best answer is an even load, and every
neighbour of the gateway works all the time. With a short one it pays to run a few rested relays hot and let
the others sleep. That is cheaper in all, as a summary grows more slowly than the subtree that it counts.
Orders can be held up, so no relay is made hotter than it could stay for its whole promised life.
"""

from collections.abc import Iterator, Set
from itertools import zip_longest

import numpy as np
from msgspec import Struct

from oddspan.mesh.routing.charge import Traffic, steady_summary_bytes
from oddspan.mesh.routing.graft import Orders
from oddspan.mesh.routing.graph import Floats
from oddspan.mesh.routing.polish import Polisher
from oddspan.mesh.routing.tree import Tree

HORIZON_ROUNDS = 60
HORIZON_SHARE = 1 / 16
"""The horizon is this share of the rounds so far, once that is more. A shorter one takes more orders."""
PAYBACK_ROUNDS = 40
PAYBACK_SHARE = 1 / 8
"""Likewise, the time in which a move must repay its orders."""
MEMORY_ROUNDS = 128
"""The trunk's traffic is forecast from about this many rounds."""
ORDER_AIR_BYTES = 700
ORDER_UC = 30
"""What one order costs each relay on its path."""
HOT_NODES = 24
LEAST_ORDERS = 8
"""About what the smallest change to the trunk takes."""
TRIALS = 12
"""Searches of the whole mesh in one call, which take most of its time."""
REVIEWS = 300
"""Other sensors whose place is reviewed in one call, in turn."""


class Ledger(Struct, array_like=True):
    spent_uc: bytes
    """A float64 for each position."""
    forecast: Traffic = Traffic()
    rounds: int = 0
    calls: int = 0


class Rotation:
    def __init__(self, tree: Tree, orders: Orders, ledger: Ledger | None = None) -> None:
        self.tree, self.orders = tree, orders
        self.ledger = ledger or Ledger(np.zeros(tree.graph.count).tobytes())
        self.unsettled: set[int] = set()
        """Nodes that were placed in a hurry, or whose link has changed."""
        self._rounds = 0
        self._passes = self._bulk = 0.0
        self._close_books()

    def account(self, passes: int, summary_bytes: dict[int, int]) -> None:
        steady = sum(steady_summary_bytes(self.tree.size[limb]) for limb in summary_bytes)
        self._rounds += 1
        self._passes += max(1, passes)
        self._bulk += sum(summary_bytes.values()) / steady if steady else self.ledger.forecast.bulk

    def improvements(self, absent: Set[int]) -> tuple[Polisher, Iterator[float]]:
        """The search, and its attempts in order of promise. Each yields its gain, if it changed the tree."""
        tree, ledger = self.tree, self.ledger
        for a, b, loss in tree.graph.fade():
            for node, parent in ((a, b), (b, a)):
                if tree.parent[node] == parent:
                    tree.loss[node] = loss
        self._close_books()
        ledger.calls += 1
        order = tree.below(tree.root)
        relay_slope = sum(tree.slope(node) for node in order if tree.size[node] * 40 > len(order))
        order_bytes = ORDER_AIR_BYTES + ORDER_UC * relay_slope / max(1, len(tree.children[tree.root]))
        payback = max(PAYBACK_ROUNDS, PAYBACK_SHARE * ledger.rounds)
        polisher = Polisher(tree, absent, order_bytes / payback, self.orders)
        polisher.ceiling_uc = max(
            [tree.promised_uc, *(tree.uc[node] for node in order[1:] if tree.children[node])]
        )
        polisher.reprice(order)
        return polisher, self._attempts(polisher, order[1:])

    def _close_books(self) -> None:
        tree, ledger, rounds = self.tree, self.ledger, self._rounds
        spent: Floats = np.frombuffer(ledger.spent_uc)
        if rounds:
            ledger.rounds += rounds
            # Charge is so nearly linear in traffic that the forecast's errors cancel over the rounds.
            weight = min(1.0, rounds / min(ledger.rounds, MEMORY_ROUNDS))
            old = ledger.forecast
            tree.traffic = ledger.forecast = Traffic(
                old.passes + weight * (self._passes / rounds - old.passes),
                old.bulk + weight * (self._bulk / rounds - old.bulk),
            )
            tree.recount()
            spent = spent + rounds * np.array(tree.uc)
            spent[tree.root] = 0
            ledger.spent_uc = spent.tobytes()
            self._rounds, self._passes, self._bulk = 0, 0.0, 0.0
        horizon = max(HORIZON_ROUNDS, HORIZON_SHARE * ledger.rounds)
        tree.past_uc = (spent / horizon).tolist()
        tree.set_level(stretch=1 + ledger.rounds / horizon)

    def _attempts(self, polisher: Polisher, sensors: list[int]) -> Iterator[float]:
        tree, is_live, turn = self.tree, polisher.grafter.is_live, self.ledger.calls
        hot = sorted(filter(tree.children.__getitem__, sensors), key=tree.strain, reverse=True)[:HOT_NODES]
        start = turn * REVIEWS % max(1, len(sensors))
        reviewed = [*sorted(self.unsettled), *sensors[start : start + REVIEWS]]
        levels = tree.trunk_levels(tree.root)
        for level in reversed(levels):
            yield from map(polisher.switch_role, filter(is_live, level))
        tall = tree.path(levels[-1][0])[:-1] if len(levels) > tree.tallest else []
        cuts = self._cuts(hot, tall, reviewed, polisher.order_bytes)[:TRIALS] if tree.may_ship else tall
        gains = {limb: polisher.reroute(limb, trial=True) for limb in filter(is_live, cuts)}
        for limb in sorted(filter(gains.__getitem__, gains), key=gains.__getitem__, reverse=True):
            yield polisher.reroute(limb) if tree.trunk[limb] else 0.0
        for node in hot:
            children = sorted(filter(is_live, tree.children[node]), key=tree.size.__getitem__)
            yield from map(polisher.rehang, children)
        for node in filter(is_live, reviewed):
            self.unsettled.discard(node)
            yield polisher.switch_role(node) or polisher.rehang(node)

    def _cuts(self, hot: list[int], tall: list[int], reviewed: list[int], order_bytes: float) -> list[int]:
        """Limbs worth grafting afresh. Each reason gets its turn, so that none crowds the others out."""
        tree, turn = self.tree, self.ledger.calls
        worth = LEAST_ORDERS * order_bytes
        above = [limb for node in hot if tree.strain(node) > worth for limb in tree.limbs(node)]
        forks = [
            min(limbs, key=lambda limb: abs(2 * tree.size[limb] - tree.size[node]))
            for hot_limb in above
            for node in [tree.parent[hot_limb], *(self._descend(hot_limb, steps) for steps in range(4))]
            if len(limbs := tree.limbs(node)) > 1
        ]
        lossy = [
            node
            for node in reviewed
            if tree.trunk[node] and tree.link[node][2] - tree.link_cost(True, tree.size[node], 0.1)[2] > worth
        ]
        longer = [self._descend(limb, 1 + turn % 4) for limb in above]
        reasons = (dict.fromkeys(limbs) for limbs in (forks, above, longer, lossy, tall[turn % 4 :: 4]))
        return list(dict.fromkeys(limb for row in zip_longest(*reasons) for limb in row if limb is not None))

    def _descend(self, limb: int, steps: int) -> int:
        """A limb further down the same trunk. Cutting there replaces a longer stretch."""
        for _ in range(steps):
            limb = max(self.tree.limbs(limb), key=self.tree.size.__getitem__, default=limb)
        return limb
