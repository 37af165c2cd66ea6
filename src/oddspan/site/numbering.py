"""The numbers of a site's nodes, once a revision has changed their list.

Every name that the site has ever had keeps one *address*: its place in the list of revision 0's sensors,
revision 0's gateways, and later nodes in the order of their coming. A sensor's address is its number, in the
log and on the air. So `sensors` counts numbers, and `roster` says which of them are in use: a retired sensor
leaves a gap, and so does a gateway. Gateways are numbered after the sensors, in the order of their addresses.

A Numbering holds only what is new since the one before, so a long history takes little room.
"""

from functools import cached_property
from itertools import count, filterfalse

import numpy as np
from numpy.typing import ArrayLike, NDArray

from oddspan.site.model import Links, Site, edges_of, within

Ints = NDArray[np.int64]
Key = tuple[bool, str]
"""Whether it is a gateway, and its name."""


def _keys_of(site: Site) -> list[Key]:
    return [(node >= site.sensors, name) for node, name in enumerate(site.names)]


class Numbering:
    """For the nodes of `listed`, which follows `previous`. `before` is the latter's, if it has one."""

    def __init__(self, first: Site, before: "Numbering | None", previous: Site, listed: Site) -> None:
        self._first, self._before = first, before
        self._newcomers: list[Key] = []
        known = self._known()
        self._newcomers = [key for key in _keys_of(listed) if key not in known]
        keys = [*known, *self._newcomers]
        self.sensors = 1 + max(address for address, (gateway, _) in enumerate(keys) if not gateway)
        self._gateways = np.flatnonzero([gateway for gateway, _ in keys])
        self.gateways, self._count = len(self._gateways), len(keys)
        used = np.zeros(self.sensors + self.gateways, bool)
        used[self.numbers(listed)] = True
        self._edges = edges_of(used)
        old = np.arange(previous.sensors + previous.gateways)
        was, now = previous.in_use(old), self._nodes(previous.addresses(old))
        left = old[was & ~used[now]]
        self._left = previous.addresses(left), previous.positions(left)
        """Those that it retires, and where they were."""
        self.rows = self._rows(previous, used[self.sensors :])
        self._anchors = np.empty(0, np.int64)

    def _chain(self) -> list["Numbering"]:
        chain = [self]
        while before := chain[-1]._before:
            chain.append(before)
        return chain[::-1]

    def _known(self) -> dict[Key, int]:
        keys = _keys_of(self._first) + [key for each in self._chain() for key in each._newcomers]
        return {key: address for address, key in enumerate(keys)}

    def _nodes(self, addresses: Ints) -> Ints:
        gateways = np.searchsorted(self._gateways, addresses)
        return np.where(np.isin(addresses, self._gateways), self.sensors + gateways, addresses)

    def _rows(self, previous: Site, used: NDArray[np.bool_]) -> list[int]:
        """A new gateway takes the first row that no other in use has."""
        rows = [*previous.rows, *range(previous.gateways, self.gateways)]
        was = previous.in_use(previous.sensors + np.arange(previous.gateways))
        stayed = np.flatnonzero(was & used[: len(was)]).tolist()
        vacant = filterfalse({rows[gateway] for gateway in stayed}.__contains__, count())
        for gateway in np.setdiff1d(np.flatnonzero(used), stayed).tolist():
            rows[gateway] = next(vacant)
        return rows

    def numbers(self, listed: Site) -> Ints:
        """Of each listed node."""
        return self._nodes(np.array(list(map(self._known().__getitem__, _keys_of(listed))), np.int64))

    def addresses(self, nodes: ArrayLike) -> Ints:
        nodes = np.asarray(nodes, np.int64)
        return np.where(nodes < self.sensors, nodes, self._gateways[(nodes - self.sensors).clip(0)])

    def in_use(self, nodes: ArrayLike) -> NDArray[np.bool_]:
        return within(self._edges, nodes)

    @cached_property
    def roster(self) -> list[tuple[int, int]]:
        spans = self._edges.clip(max=self.sensors).reshape(-1, 2).tolist()
        return [(start, stop) for start, stop in spans if start < stop]

    def names(self) -> list[str]:
        names = [name for _, name in self._known()]
        return names[: self.sensors] + [names[address] for address in self._gateways.tolist()]

    def last_positions(self) -> NDArray[np.float64]:
        """By node. Right for the retired ones alone."""
        positions = np.zeros((self._count, 3))
        for each in self._chain():
            positions[each._left[0]] = each._left[1]
        return positions[self.addresses(np.arange(self.sensors + self.gateways))]

    @property
    def newcomers(self) -> Ints:
        return self._nodes(np.arange(self._count - len(self._newcomers), self._count))

    def anchor(self, links: Links) -> None:
        """Tie each newcomer to an older node that its `links` lead to, whose host it then goes to."""
        older = self._count - len(self._newcomers)
        anchors = np.append(np.arange(older), np.full(len(self._newcomers), -1))
        tails, heads = (
            self.addresses(np.append(links.a, links.b)),
            self.addresses(np.append(links.b, links.a)),
        )
        while (edge := (anchors[tails] >= 0) & (anchors[heads] < 0)).any():
            anchors[heads[edge]] = anchors[tails[edge]]
        self._anchors = anchors[older:].copy()

    def owners(self, hosts: int, cut_across: bool) -> Ints:
        """By node. A node stays on its first host for ever."""
        first, owners = self._first, np.zeros(self._count, np.int64)
        count = first.sensors + first.gateways
        owners[:count] = first.owner(hosts, np.arange(count), cut_across)
        for each in self._chain():
            anchors = each._anchors
            owners[each._count - len(anchors) : each._count] = np.where(anchors < 0, 0, owners[anchors])
        return owners[self.addresses(np.arange(self.sensors + self.gateways))]
