"""A way round a break in the trunk of the schedule that serves."""

from collections.abc import Collection, Mapping
from typing import Final

import numpy as np

from oddspan.mesh.planner.graph import Floats, Graph
from oddspan.mesh.planner.wear import GENTLE, lasting
from oddspan.mesh.routes import Branch, TrunkRole

_MOST_RELAYS: Final = 5
_WORST_TRIES: Final = 8
"""A link that has been measured as worse is less likely to serve than the one that has just broken."""
_WORN_HOPS: Final = 0.75
"""For each e-fold of the price that a relay would reach."""
_RELAY_UC: Final = 900
"""In each round. A mend lasts the shift, and may carry the whole mesh."""
_HOP_SLOTS: Final = 9
"""A way round that leaves its hops less time than this makes the pass late."""
_LATE_SLOTS: Final = 2
"""So many slots of lateness are as bad as one more relay."""


def reattach(
    graph: Graph,
    tries: Floats,
    excess: Floats,
    roles: dict[int, TrunkRole],
    node: int,
    sound: Collection[int],
    absent: Collection[int],
) -> dict[int, TrunkRole]:
    """New roles that lead from `node` to one of the `sound` trunk nodes. Empty if there is no way.

    Their lists of children are left to `tidy`.
    """
    positions, role = graph.positions, roles[node]
    costs = tries**4 + _WORN_HOPS * np.logaddexp(0, GENTLE * (excess + _RELAY_UC * lasting()))[graph.heads]
    costs[np.isin(graph.nodes, [*absent, *(roles.keys() - {node})])[graph.tails]] = np.inf
    costs[tries > _WORST_TRIES] = np.inf
    if (broken := graph.edge(positions[node], positions.get(role.parent, -1))) is not None:
        costs[broken] = np.inf
    distance, before = graph.search(costs, positions[node])
    options = []
    for target in filter(positions.__contains__, sound):
        path = graph.path(before, positions[target])
        late = (len(path) - 1) * _HOP_SLOTS - (role.lead - roles[target].lead)
        if 1 < len(path) <= _MOST_RELAYS + 2 and roles[target].lead < role.lead:
            options.append((distance[path[0]] + max(0, late) / _LATE_SLOTS, graph.nodes[path].tolist()))
    if not options:
        return {}
    if graph.value_bytes:  # Another way would have to carry twice its share.
        above = tidy(roles, [node])
        options = [each for each in options if each[1][0] in above] or options
    way = min(options)[1]
    top, hops = roles[way[0]].lead, len(way) - 1
    leads = [top + (role.lead - top) * step // hops for step in range(hops + 1)]
    return {
        way[step]: TrunkRole(way[step - 1], leads[step], leads[step] - leads[step - 1], role.span, ())
        for step in range(1, len(way))
    }


def tidy(
    roles: dict[int, TrunkRole], needed: Collection[int], spare: Mapping[int, set[Branch]] | None = None
) -> dict[int, TrunkRole]:
    """The roles of the `needed` and of all above them, each listing the children that it is left with.

    `spare` gives some nodes further children to await, whose own roles name another parent.
    """
    spare = spare or {}
    kept, pending = set[int](), [*needed, *spare]
    while pending:
        if (node := pending.pop()) in roles and node not in kept:
            kept.add(node)
            pending.append(roles[node].parent)
    children: dict[int, set[Branch]] = {node: set() for node in sorted(kept)}
    for node in kept:
        if (parent := roles[node].parent) in kept and parent != node:
            children[parent].add(Branch(node, roles[node].gap))
    awaited = {node: own | spare.get(node, set()) for node, own in children.items()}
    tidied = {
        node: roles[node]
        if own == set(roles[node].children)
        else roles[node]._replace(children=tuple(sorted(own)))
        for node, own in awaited.items()
    }
    for own in children.values():
        for turn, (node, _) in enumerate(sorted(own)):
            tidied[node] = tidied[node]._replace(turn=turn, turns=len(own))
    return tidied
