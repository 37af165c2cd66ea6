"""Making up a round's parcels: a cheap way to each sensor, and as many updates as the downlink can carry."""

from collections.abc import Callable, Collection, Mapping
from functools import partial
from typing import Final

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import depth_first_order

from oddspan.mesh.downlink import LONG_BYTES, PARCEL_SLOTS, Parcel, cell_of, is_cramped
from oddspan.mesh.gateway.inward import stages
from oddspan.mesh.planner.graph import Floats, Graph, Ints
from oddspan.mesh.planner.trunk import roots
from oddspan.mesh.planner.wear import GENTLE, Wear
from oddspan.mesh.routes import Neighbour

_PARCEL_BYTES: Final = 1250
"""A longer parcel would not be handed on within the round."""
_TURNS: Final = 2
"""So many parcels may be due in one slot. Each but the first loses a round."""
_NAME_BYTES: Final = 3
"""For each sensor on a parcel's ways."""
_WORST_HOPS: Final = 60
"""For a link that is believed dead. It may be back, so the penalties on other ways can outweigh it."""
_ROUND_HOPS: Final = 4
"""A hop to a sensor that listens too early loses a round, which counts as so many hops."""
_WORN_HOPS: Final = 2
"""The penalty for each e-fold of a sensor's price. The dearest then carry no long parcel beside the first."""
_STEEP_FOLDS: Final = 6
"""After so many, each costs one hop."""
_SPARED_EXCESS: Final = -2.0
"""From this price on, a sensor's wear counts."""
_NOISE: Final = 0.5
"""Costs differ by so much from one spell to the next, so an update that was lost goes another way next
time."""
_BUSY_COST: Final = 0.4
"""A hop to a sensor that is busy anyway counts for so much of another, which keeps long parcels to the
same ways."""
_RIVAL_HOPS: Final = 10
"""For a hop to a sensor that may be about to get a parcel from another neighbour. The two would jam each
other for rounds."""
_STEADY_ROUNDS: Final = 6
"""The length of a spell."""
_DETOUR_HOPS: Final = 8
"""A further parcel in a round may go so much further than the first would."""
_BYTE_UC: Final = 1.75
"""As metered at a relay, with its retries and its further listening. One clean try would take 1.1."""
_EXCHANGE_UC: Final = 120


class DownlinkDispatch:
    """For one round. No two of its parcels pass through one sensor."""

    def __init__(
        self,
        graph: Graph,
        ranked: Collection[int],
        tries: Floats,
        blocked: Floats,
        wear: Wear,
        penalties: dict[int, float],
        busy: Collection[int],
        senders: Mapping[int, int],
        number: int,
        engaged: Collection[int] | None,
    ) -> None:
        """`blocked` and `penalties` are in hops: by edge, and for sensors that may not be there.

        `busy` have lately had long parcels, so they listen more often. `senders` says from whom a sensor may
        be about to get one. `ranked` are sought at the time of their ranks, and others by their depths.
        With `engaged`, parcels may go inward.
        """
        self._graph, self._wear = graph, wear
        self._most_bytes = _PARCEL_BYTES // (2 if is_cramped(graph.timetable) else 1)
        self._cell_of = partial(cell_of, graph.timetable)
        self._ranks: list[int] = np.where(
            np.isin(graph.nodes, list(ranked)), graph.ranks, graph.depths
        ).tolist()
        self._cells = np.array([self._cell_of(each) for each in map(Neighbour, graph.addresses, self._ranks)])
        gaps = self._cells[graph.heads] - self._cells[graph.tails]
        early = np.where(gaps < min(3, gaps.max(initial=0) / 4), 1, 0.4 * (gaps < 2 * PARCEL_SLOTS))
        early[graph.tails == graph.root] = 0
        if engaged is not None:
            early = 1.0 * ~stages(graph, np.array(self._ranks), tries, engaged)[1]
        noise = _NOISE * np.random.default_rng(number // _STEADY_ROUNDS).random(graph.size)
        sparing = GENTLE * wear.sparing()
        worn = np.logaddexp(0, GENTLE * wear.outlook() - sparing - _SPARED_EXCESS)
        penalty = _WORN_HOPS * worn.clip(0, _STEEP_FOLDS) + noise
        # A gateway's few neighbours may all lie beyond that. Until the first rehearsal it is only a guess.
        penalty += (worn - _STEEP_FOLDS).clip(0, 2 * _STEEP_FOLDS) * np.isfinite(wear.ahead)
        penalty[[graph.positions[node] for node in penalties]] += list(penalties.values())
        self._costs = np.minimum(tries**3, _WORST_HOPS * tries / (tries + 2)) + penalty[graph.tails]
        self._costs[np.isin(graph.nodes, list(busy))[graph.heads]] *= _BUSY_COST
        awaited = np.full(graph.size, -1)
        awaited[[graph.positions[node] for node in senders]] = list(senders.values())
        rival = (awaited[graph.heads] >= 0) & (awaited[graph.heads] != graph.nodes[graph.tails])
        self._costs += sparing[graph.tails] + blocked + _ROUND_HOPS * early + _RIVAL_HOPS * rival
        self._carried: dict[int, int] = {}
        self.senders: dict[int, int] = {}
        """From whom each sensor on the ways gets its parcel."""
        self._parcels: dict[int, Parcel] = {}
        self._bodies: set[tuple[int, bytes]] = set()
        self.sizes: dict[int, int] = {}
        """By the gateway's neighbour."""
        self.packed: set[int] = set()
        self._least = graph.search(self._costs, graph.root)[0]
        self._search()

    def _search(self) -> None:
        graph = self._graph
        costs, parents = graph.search(self._costs, graph.root)
        self._parents = np.where(costs <= self._least + _DETOUR_HOPS, parents, -1).clip(-1)
        self._firsts = roots(np.where(self._parents == graph.root, -1, self._parents))
        reached = np.flatnonzero(self._parents >= 0)
        tree = csr_array((np.ones(len(reached)), (self._parents[reached], reached)), (graph.size, graph.size))
        self._order = depth_first_order(tree, graph.root, return_predecessors=False)[1:].astype(np.int64)

    def _queue(self, wanted: Collection[int]) -> Ints:
        """In the order of their ways, so that neighbours in it share most of theirs."""
        queue: Ints = self._order[np.isin(self._graph.nodes[self._order], list(wanted))]
        return queue

    def pack(
        self, urgent: set[int], others: list[set[int]], most: int, update: Callable[[int], bytes]
    ) -> None:
        """Up to `most` long parcels are filled with the others, the earlier sets first.

        Each begins with the furthest. Few ways lead there, so those should be in use from the first round.
        """
        graph, filled = self._graph, set[int]()
        for at in self._queue(urgent).tolist():
            if self.sizes.get(int(self._firsts[at]), 0) < self._most_bytes:
                self._add(at, update)
        while len(filled) < most:
            queues = (self._queue(each - self.packed) for each in (urgent, *others))
            if (queue := next(filter(len, queues), None)) is None:
                break
            firsts, counts = np.unique(self._firsts[queue], return_counts=True)
            own = queue[self._firsts[queue] == (first := int(firsts[counts.argmax()]))]
            rest = self._queue(others[-1] - self.packed)
            for at in [
                *np.roll(own, -self._least[own].argmax()).tolist(),
                *rest[self._firsts[rest] == first].tolist(),
            ]:
                if self.sizes.get(first, 0) >= self._most_bytes:
                    break
                self._add(at, update)
            filled.add(first)
            self._costs[np.isin(graph.heads, list(self._parcels))] = np.inf
            self.avoid([Neighbour(graph.addresses[first], self._ranks[first])])

    def _has_room(self, at: int) -> bool:
        """A node hands on one parcel at a time, so its receivers should listen in different slots."""
        if at in self._parcels:
            return not self._parcels[at].update
        while (parent := int(self._parents[at])) not in self._parcels and parent != self._graph.root:
            at = parent
        others = self._parcels[parent].onward if parent in self._parcels else self.parcels()
        cells = ((self._cell_of(each.to), bool(each.onward)) for each in others)
        clashes = [cell for cell, long in cells if abs(self._cells[at] - cell) <= long]
        return len(clashes) < _TURNS

    def _add(self, at: int, update: Callable[[int], bytes]) -> None:
        if not self._has_room(at):
            return
        graph, parcels, first, child = self._graph, self._parcels, int(self._firsts[at]), None
        self.packed.add(graph.addresses[at])
        body = update(graph.addresses[at])
        size = 1 if (first, body) in self._bodies else len(body)
        self._bodies.add((first, body))
        while at != graph.root:
            if fresh := at not in parcels:
                parcels[at] = Parcel(Neighbour(graph.addresses[at], self._ranks[at]), b"", [])
                self.senders[graph.addresses[at]] = graph.addresses[self._parents[at]]
                size += _NAME_BYTES
            parcels[at].update, body = parcels[at].update or body, b""
            if child:
                parcels[at].onward.append(child)
            self._carried[at] = self._carried.get(at, 0) + size
            self._wear.spend(at, _EXCHANGE_UC * fresh + _BYTE_UC * size)
            child, at = parcels[at] if fresh else None, int(self._parents[at])
        self.sizes[first] = self.sizes.get(first, 0) + size

    def relays(self) -> set[int]:
        """The sensors that get long parcels."""
        return {self._graph.addresses[at] for at, size in self._carried.items() if size > LONG_BYTES}

    def avoid(self, receivers: list[Neighbour]) -> None:
        """The gateway has one radio, so a long parcel must be over before another neighbour listens."""
        graph, first_hops = self._graph, self._graph.edges(self._graph.root)
        for receiver in receivers:
            near = abs(self._cells[graph.heads[first_hops]] - self._cell_of(receiver)) < PARCEL_SLOTS
            self._costs[first_hops][near] = np.inf
        self._search()

    def parcels(self) -> list[Parcel]:
        return [self._parcels[first] for first in self.sizes]
