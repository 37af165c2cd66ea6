"""Which links parcels should avoid, by what sensors have told of them since the census."""

from collections.abc import Container, Iterable, Mapping
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.mesh.downlink import LATEST_ROUNDS
from oddspan.mesh.planner.graph import Floats, Graph
from oddspan.mesh.routes import Route

BLOCKED_HOPS: Final = 6
"""The penalty on a link for each report that it took no parcel."""
_MEMORY: Final = 0.99
"""The part of that penalty which is left after a round."""
_UNPROVEN_HOPS: Final = 20
_VOUCHED_ROUNDS: Final = 200
_SPELL_ROUNDS: Final = LATEST_ROUNDS // 2


class Penalties:
    def __init__(self, graph: Graph) -> None:
        self._graph, self.blocked = graph, np.zeros(len(graph.heads))
        """In hops, by edge."""
        self._vouched = np.zeros(len(graph.heads))
        """For how many more rounds each edge is vouched for, as a lifeline or by a census."""
        self._behind: dict[int, int] = {}
        """In how many rounds each sensor has been heard without its letter."""
        self._near: Container[int] = ()

    def note_behind(self, sensors: Iterable[int], missing: Container[int], near: Container[int] = ()) -> None:
        """Call this once in each round. `near` are those that the gateway has just heard itself."""
        self._near = near
        unheard = {node: rounds for node, rounds in self._behind.items() if node in missing}
        self._behind = unheard | {node: self._behind.get(node, 0) + 1 for node in sensors}

    def note_blocked(self, node: int, neighbours: Iterable[int]) -> None:
        np.add.at(self.blocked, self._graph.edges_to(node, neighbours), BLOCKED_HOPS)

    def note_lifelines(self, node: int, neighbours: Iterable[int]) -> None:
        self._vouched[edges := self._graph.edges_to(node, neighbours)] = _VOUCHED_ROUNDS
        self.blocked[self._graph.reverse[edges]] = 0

    def note_census(self, measured: NDArray[np.bool_]) -> None:
        """For these edges the estimates say all."""
        self.blocked[measured], self._vouched[measured] = 0, _VOUCHED_ROUNDS

    def age(self) -> None:
        self.blocked *= _MEMORY
        self._vouched -= 1

    @property
    def _by_receiver(self) -> Floats:
        return np.bincount(self._graph.heads, self.blocked, self._graph.size).astype(np.float64)

    @property
    def is_hard(self) -> NDArray[np.bool_]:
        """By position: whether it has lately been blocked more than once."""
        return self._by_receiver > BLOCKED_HOPS

    def by_edge(self, routes: Mapping[int, Route]) -> Floats:
        """A sensor that is hard to reach is sought by the links that carry readings.

        To try its others in turn would take six rounds for each, and what has cut one has often cut most.
        If its letter is overdue, each report counts against them all, until any way round is cheaper.
        And if the gateway hears it, their own link gets every other spell, whatever was once known of that.
        """
        graph = self._graph
        if not (is_hard := self.is_hard).any():
            return self.blocked
        overdue = [node for node, rounds in self._behind.items() if rounds > LATEST_ROUNDS]
        doubt = (self._by_receiver * np.isin(graph.nodes, overdue)).clip(_UNPROVEN_HOPS)[graph.heads]
        hops = self.blocked + np.where(is_hard[graph.heads] & ~self._proven(routes), doubt, 0)
        near = [
            node for node in overdue if node in self._near and not self._behind[node] // _SPELL_ROUNDS % 2
        ]
        return np.where(np.isin(graph.nodes, near)[graph.heads] & (graph.tails != graph.root), np.inf, hops)

    def _proven(self, routes: Mapping[int, Route]) -> NDArray[np.bool_]:
        """By edge: whether it joins a sensor to its parent, or is vouched for, and takes parcels."""
        graph = self._graph
        above = (routes[node].parent if node in routes else None for node in graph.addresses)
        parents = np.array([-1 if each is None else each for each in above])
        used: NDArray[np.bool_] = (parents[graph.tails] == graph.nodes[graph.heads]) | (self._vouched > 0)
        return (used | used[graph.reverse]) & (self.blocked + self.blocked[graph.reverse] <= BLOCKED_HOPS)
