"""Mending the trunk between two schedules: a few sensors become relays round a break.

Each of them gets its new role by the downlink, and any order of arrival is safe. Until all have it, the
report fails as before, and goes by the fallback.
"""

from collections.abc import Collection
from typing import Final

import numpy as np

from oddspan.mesh.planned.collect.reports import Report
from oddspan.mesh.planned.gateway import strays
from oddspan.mesh.planned.gateway.shifts import Shifts
from oddspan.mesh.planned.gateway.trees import Aggregators
from oddspan.mesh.planned.planner.graph import Floats, Graph
from oddspan.mesh.planned.routes import Branch, Role

_SETTLING_ROUNDS: Final = 6
"""A mend gets so long to arrive before the next is tried."""
_MOST_RELAYS: Final = 5
_HOP_SLOTS: Final = 9
"""A way round that leaves its hops less time than this makes the pass late."""
_LATE_SLOTS: Final = 2
"""So many slots of lateness are as bad as one more relay."""


def mend(
    graph: Graph,
    tries: Floats,
    excess: Floats,
    roles: dict[int, Role],
    node: int,
    sound: Collection[int],
    absent: Collection[int],
) -> dict[int, Role]:
    """New roles that lead from `node` to one of the `sound` trunk nodes. Empty if there is no way."""
    positions, role = graph.positions, roles[node]
    costs = tries**4 + np.logaddexp(0, excess).clip(0, 6)[graph.heads] / 2
    costs[np.isin(graph.nodes[graph.tails], [*absent, *(roles.keys() - {node})])] = np.inf
    if (broken := graph.edge(positions[node], positions.get(role.parent, -1))) is not None:
        costs[broken] = np.inf
    distance, before = graph.search(costs, positions[node])
    options = []
    for target in filter(positions.__contains__, sound):
        path = [positions[target]]
        while before[path[-1]] >= 0:
            path.append(int(before[path[-1]]))
        late = (len(path) - 1) * _HOP_SLOTS - (role.lead - roles[target].lead)
        if 1 < len(path) <= _MOST_RELAYS + 2 and roles[target].lead < role.lead:
            options.append(
                (distance[path[0]] + max(0, late) / _LATE_SLOTS, [graph.addresses[at] for at in path])
            )
    if not options:
        return {}
    target, *below = min(options)[1]
    top, hops = roles[target].lead, len(below)
    leads = [top + (role.lead - top) * step // hops for step in range(hops + 1)]
    branches = [Branch(each, leads[step + 1] - leads[step]) for step, each in enumerate(below)]
    others = tuple(each for each in roles[target].children if each.node != branches[0].node)
    changed = {target: roles[target]._replace(children=(*others, branches[0]))}
    for step, (parent, (each, gap)) in enumerate(zip([target, *below], branches, strict=False)):
        children = role.children if each == node else (branches[step + 1],)
        changed[each] = Role(parent, leads[step + 1], gap, role.span, children)
    if role.parent in roles and role.parent not in changed and role.parent not in absent:
        kept = tuple(each for each in roles[role.parent].children if each.node != node)
        changed[role.parent] = roles[role.parent]._replace(children=kept)
    return changed


class Mends:
    """Of the schedule in force."""

    def __init__(self, aggregators: Aggregators) -> None:
        self._aggregators = aggregators
        self._broken: dict[int, int] = {}
        """The trunk nodes whose reports do not get through, and since which round."""
        self.owed: dict[int, Role] = {}
        """New roles for which no receipt has come."""
        self._issued: dict[int, int] = {}
        self.count = 0

    def review(
        self, number: int, reports: list[Report], shifts: Shifts, absent: Collection[int], patience: int
    ) -> None:
        """`reports` are of the standing pass. A break is mended once it has lasted `patience` rounds."""
        aggregators, graph = self._aggregators, shifts.graph
        roles, gateway = aggregators.roles | self.owed, graph.addresses[graph.root]
        through = aggregators.parents(each for each in reports if not each.trail).keys()
        sound, above = {gateway}, list(through & roles.keys())
        for node in above:
            sound.add(node)
            above += {roles[node].parent} & roles.keys() - sound
        trailed = {each.trail[0] for each in reports if each.trail}
        # Of a branch that has not been heard at all, its top is the likeliest to have no way on.
        silent = {
            node for node in aggregators.unheard(reports) if roles[node].parent in {*sound, *self._broken}
        }
        silent.difference_update(strays.left(shifts))
        if not shifts.ledger.coming:  # One that has yet to take its place is no sign of a bad link.
            silent -= shifts.ledger.owed
        self._broken = {
            node: self._broken.get(node, number) for node in (trailed - sound | silent) & roles.keys()
        }
        for node, since in sorted(self._broken.items()):
            settled = number - self._issued.get(node, -_SETTLING_ROUNDS) >= _SETTLING_ROUNDS
            hopeful = node in trailed or number - since < 3 * _SETTLING_ROUNDS
            if (
                number + 1 - since >= patience + (node in silent)
                and settled
                and hopeful
                and node in graph.positions
            ):
                if node in trailed and roles[node].parent in graph.positions:
                    shifts.estimates.note_trouble(
                        graph.positions[node], graph.positions[roles[node].parent], 0.9
                    )
                    shifts.tries = shifts.estimates.tries()
                changed = mend(
                    graph, shifts.tries, shifts.wear.excess(), roles, node, sound, set(absent) - {node}
                )
                roles, self.count = roles | changed, self.count + 1
                self._issued |= dict.fromkeys([node, *changed], number)
                self.owed |= changed
                aggregators.unsure |= changed.keys()
        self.note_receipts({gateway})

    def note_receipts(self, nodes: Collection[int]) -> None:
        self._aggregators.roles |= {node: self.owed.pop(node) for node in self.owed.keys() & nodes}
