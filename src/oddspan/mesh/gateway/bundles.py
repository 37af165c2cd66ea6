"""Which routes travel inside their parents' updates.

A parent holds most of its children's routes in its own, and has good links to them. So a *bundle* takes fewer
bytes than its routes would singly, and only its head needs a way from the gateway.

Receipts climb the trunk, where bytes are dearest, and most sensors are leaves. So a parent's receipt also
stands for the leaves in its bundle, and it tells the gateway if it has to give one of them up.
"""

from collections import Counter
from collections.abc import Callable, Container, Iterable, Mapping, Set
from typing import Final

from oddspan.mesh.gateway.shifts import Schedule
from oddspan.mesh.notes import receipt_for
from oddspan.mesh.planner.graph import Graph
from oddspan.mesh.routes import NO_SCHEDULE, Fallback
from oddspan.mesh.updates import BUNDLE_LEVELS, NestedUpdate, Update

_MOST_ROUTES: Final = 48
"""In one bundle, which then takes about four frames. If no more are due they go singly, which is quicker."""
_MOST_SENDINGS: Final = 2
"""After so many a sensor's route goes alone. A parent that takes no parcel would hold up its children."""


class RouteBundles:
    def __init__(self, graph: Graph) -> None:
        self._depths = dict(zip(graph.addresses, graph.depths.tolist(), strict=True))
        self._schedule, self._sendings = NO_SCHEDULE, Counter[int]()
        self._children: dict[int, list[int]] = {}
        self._nests: dict[int, int] = {}
        self.nested: set[int] = set()
        self._receipts: dict[int, bytes] = {}
        """Of the leaves among those."""
        self._vouched: dict[int, dict[int, bytes]] = {}
        """By parent: the same, as they were in its last bundle."""
        self._vouchers: dict[int, int] = {}
        """The parents of all that have been sent so."""

    def form(
        self, schedule: Schedule, fallbacks: Mapping[int, Fallback], owed: Set[int], relays: Container[int]
    ) -> None:
        """This round's, of sensors whose routes are due. Parcels pass the `relays` anyway."""
        if schedule.name != self._schedule:
            self._schedule, self._sendings, self._vouched, self._vouchers = schedule.name, Counter(), {}, {}
        routes, self._children = schedule.routes, {}
        sizes = {node: 1 for node in sorted(owed) if self._sendings[node] < _MOST_SENDINGS}
        sizes = sizes if len(sizes) > _MOST_ROUTES else {}
        seats, levels = (
            {node: seat for node in sizes if (seat := routes[node].seat) and node not in relays},
            Counter[int](),
        )
        # A family's cells come before its parent's own, so this order has children first.
        for node, (parent, family, *_) in sorted(seats.items(), key=lambda each: each[1][1:]):
            fits = parent in sizes and sizes[parent] + sizes[node] <= _MOST_ROUTES
            if fits and levels[node] < BUNDLE_LEVELS and family in routes[parent].families:
                sizes[parent] += sizes[node]
                levels[parent] = max(levels[parent], levels[node] + 1)
                self._children.setdefault(parent, []).append(node)
        self.nested = {node for children in self._children.values() for node in children}
        leaves = (node for node in self.nested & fallbacks.keys() if not routes[node].families)
        self._receipts = {node: receipt_for(routes[node], fallbacks[node]) for node in leaves}

    @property
    def members(self) -> set[int]:
        """Their receipts may take a round more for each level."""
        return self.nested | self._children.keys()

    def update(self, node: int, own: Callable[[int], Update]) -> Update:
        """`own` gives each sensor's update without a bundle."""
        bundle = (
            NestedUpdate(child, self._depths[child] - self._depths[node], self.update(child, own))
            for child in self._children.get(node, ())
        )
        return own(node)._replace(bundle=tuple(bundle), receipt=self._receipts.get(node))

    def nests(self, awaited: Set[int]) -> dict[int, int]:
        """The parents of those of them that were last sent their routes in a bundle."""
        return {node: self._nests[node] for node in awaited & self._nests.keys()}

    def note_sent(self, heads: Set[int]) -> set[int]:
        """Returns them with their bundles."""
        members = list(heads)
        for head in heads:
            self._nests.pop(head, None)
        for node in members:
            members += (children := self._children.get(node, []))
            self._nests |= dict.fromkeys(children, node)
            self._vouched[node] = {each: self._receipts[each] for each in children if each in self._receipts}
            self._vouchers |= dict.fromkeys(self._vouched[node], node)
        self._sendings.update(members)
        return set(members)

    def vouched(self, parents: Iterable[int]) -> dict[int, bytes]:
        """The receipts for which theirs stand, each only once."""
        return {node: each for parent in parents for node, each in self._vouched.pop(parent, {}).items()}

    def doubt(self, sensors: Set[int]) -> set[int]:
        """No other receipt stands for theirs any more. Returns those for which one did, or was to."""
        parents = {node: self._vouchers.pop(node) for node in sensors & self._vouchers.keys()}
        for node, parent in parents.items():
            self._vouched.get(parent, {}).pop(node, None)
        return set(parents)
