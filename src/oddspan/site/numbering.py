"""The numbers of a site's nodes, once a revision has changed their list.

Every name that the site has ever had keeps one *address*: its place in the list of revision 0's sensors,
revision 0's gateways, and later nodes in the order of their coming. A sensor's address is its number, in the
log and on the air. So `sensors` counts numbers, and `roster` says which of them are in use: a retired sensor
leaves a gap, and so does a gateway. Gateways are numbered after the sensors, in the order of their addresses.

A Numbering holds only what is new since the one before, so a long history takes little room.
"""

from functools import cached_property
from itertools import count, filterfalse, product
from math import dist
from typing import Self

import numpy as np
from msgspec import Struct
from numpy.typing import ArrayLike, NDArray

from oddspan.site.model import Site, edges_of, within

Ints = NDArray[np.int64]
Key = tuple[bool, str]
"""Whether it is a gateway, and its name."""


def _keys_of(site: Site) -> list[Key]:
    return [(node >= site.sensors, name) for node, name in enumerate(site.names)]


class Turnover(Struct, array_like=True):
    """What is new in one revision's numbers."""

    newcomers: list[Key]
    used: list[int] = []
    """The nodes, as starts and stops in turn."""
    left: dict[int, tuple[float, float, float]] = {}
    """The addresses that it retires, and where they were."""
    rows: list[int] = []
    anchors: list[int] = []
    """For each newcomer, an older address whose host it goes to, or -1."""


class Numbering:
    def __init__(self, first: Site, before: "Numbering | None", turnover: Turnover) -> None:
        self._first, self._before, self.turnover = first, before, turnover
        older = before._count if before else first.sensors + first.gateways
        is_gateway = np.array([gateway for gateway, _ in turnover.newcomers], bool)
        gateways = before._gateways if before else np.arange(first.sensors, older)
        self._gateways: Ints = np.append(gateways, older + np.flatnonzero(is_gateway))
        self._count: int = older + len(is_gateway)
        self.gateways = len(self._gateways)
        self.sensors: int = max(
            [(before or first).sensors, *(older + 1 + np.flatnonzero(~is_gateway)).tolist()]
        )
        self._edges, self.rows = np.array(turnover.used, np.int64), turnover.rows

    @classmethod
    def after(cls, first: Site, before: "Numbering | None", previous: Site, listed: Site) -> Self:
        """For the nodes of `listed`, which follows `previous`. `before` is the latter's, if it has one."""
        known = cls(first, before, Turnover([]))._known()
        draft = cls(first, before, Turnover([key for key in _keys_of(listed) if key not in known]))
        numbers, used = draft.numbers(listed), np.zeros(draft.sensors + draft.gateways, bool)
        used[numbers] = True
        old = np.arange(previous.sensors + previous.gateways)
        left = old[previous.in_use(old) & ~used[draft._nodes(previous.addresses(old))]]
        places = zip(previous.addresses(left).tolist(), previous.positions(left).tolist(), strict=True)
        turnover = Turnover(
            draft.turnover.newcomers,
            edges_of(used).tolist(),
            {address: (x, y, z) for address, (x, y, z) in places},
            draft._rows(previous, listed, numbers),
            draft._anchors(listed, draft.addresses(numbers)),
        )
        return cls(first, before, turnover)

    def _chain(self) -> list["Numbering"]:
        chain = [self]
        while before := chain[-1]._before:
            chain.append(before)
        return chain[::-1]

    def _known(self) -> dict[Key, int]:
        keys = _keys_of(self._first) + [key for each in self._chain() for key in each.turnover.newcomers]
        return {key: address for address, key in enumerate(keys)}

    def _nodes(self, addresses: Ints) -> Ints:
        gateways = np.searchsorted(self._gateways, addresses)
        return np.where(np.isin(addresses, self._gateways), self.sensors + gateways, addresses)

    def _rows(self, previous: Site, listed: Site, numbers: Ints) -> list[int]:
        """One that comes takes the row of the nearest that leaves, its own old row, or a free one."""
        old_rows = [*previous.rows, *range(previous.gateways, self.gateways)]
        nodes = previous.sensors + np.arange(previous.gateways)
        was, old_places = np.flatnonzero(previous.in_use(nodes)).tolist(), previous.positions(nodes)
        own = np.arange(listed.sensors, len(numbers))
        places = dict(zip((numbers[own] - self.sensors).tolist(), listed.positions(own), strict=True))
        coming, leaving = places.keys() - was, set(was) - places.keys()
        rows, taken = [*old_rows], {old_rows[gateway] for gateway in places.keys() - coming}
        pairs = [*product(coming, leaving), *((back, back) for back in coming if back < previous.gateways)]
        for *_, new, old in sorted((dist(places[a], old_places[b]), a == b, a, b) for a, b in pairs):
            if new in coming and old_rows[old] not in taken:
                rows[new], coming, taken = old_rows[old], coming - {new}, taken | {old_rows[old]}
        vacant = filterfalse(taken.__contains__, count())
        for gateway in sorted(coming):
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
            for address, position in each.turnover.left.items():
                positions[address] = position
        return positions[self.addresses(np.arange(self.sensors + self.gateways))]

    def _anchors(self, listed: Site, addresses: Ints) -> list[int]:
        """A newcomer is tied to an older node that its links lead to."""
        if (older := self._count - len(self.turnover.newcomers)) == self._count:
            return []
        links = listed.links(np.flatnonzero(addresses >= older))
        a, b = np.sort(self._nodes(addresses[np.array([links.a, links.b])]), axis=0)
        order = np.lexsort((b, a))
        a, b = self.addresses(a[order]), self.addresses(b[order])
        tails, heads = np.append(a, b), np.append(b, a)
        anchors = np.append(np.arange(older), np.full(self._count - older, -1))
        while (edge := (anchors[tails] >= 0) & (anchors[heads] < 0)).any():
            anchors[heads[edge]] = anchors[tails[edge]]
        return list(anchors[older:].tolist())

    def owners(self, hosts: int, cut_across: bool) -> Ints:
        """By node. A node stays on its first host for ever."""
        first, owners = self._first, np.zeros(self._count, np.int64)
        count = first.sensors + first.gateways
        owners[:count] = first.owner(hosts, np.arange(count), cut_across)
        for each in self._chain():
            anchors = np.array(each.turnover.anchors, np.int64)
            owners[each._count - len(anchors) : each._count] = np.where(anchors < 0, 0, owners[anchors])
        return owners[self.addresses(np.arange(self.sensors + self.gateways))]
