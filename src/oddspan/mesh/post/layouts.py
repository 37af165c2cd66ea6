"""A survey, and the flash that an installer would make from it.

A link keeps its ports from one survey to the next. So the tree in use stays sound, a sensor that has not had
its letter can still join its old neighbours, and only those whose own links change need a letter at all.

Each survey thus rests on the one before. A Layout is large, so only what each one changed is kept.
"""

import threading
from bisect import bisect_right, insort
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from copy import copy
from itertools import count, filterfalse
from operator import itemgetter
from typing import Final
from weakref import WeakValueDictionary

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from oddspan.mesh.routing.commission import Graph, neighbourhoods
from oddspan.mesh.routing.flash import Flash
from oddspan.mesh.routing.offers import Neighbourhood
from oddspan.site.model import Site
from oddspan.site.survey import Survey

Commission = Callable[[Site, Graph], dict[int, Flash]]
Ports = dict[int, int]
"""Of one node, by its neighbours' addresses."""
Ints = NDArray[np.int64]
Step = Callable[["Layout", int, int], None]
"""For a layout, its index and a row."""

FIELDS: Final = Neighbourhood.__struct_fields__
"""A set of them is a mask, with a bit for each."""


def homes_of(site: Site, sensors: Ints) -> Ints:
    return np.where(sensors < site.sensors, site.home_of(sensors.clip(max=site.sensors - 1)), -1)


def _has_gateway(site: Site, row: int) -> bool:
    return row < site.gateways and bool(site.in_use([site.sensors + row])[0])


class Layout:
    """It serves from its site's revision until the next that has another survey."""

    def __init__(self, layouts: "Layouts", index: int) -> None:
        self.site, self._layouts, self.index = layouts.sites[index], layouts, index
        self.earlier = layouts.sites[index - 1] if index else None
        self._plain: dict[int, Graph] = {}
        self._surveys: dict[int, Survey] = {}
        self._graphs: dict[int, Graph] = {}
        self._flash: dict[int, dict[int, Flash]] = {}

    def survey(self, row: int) -> Survey:
        return self._surveys.get(row) or self._surveys.setdefault(row, self.site.survey(row))

    def plain(self, row: int) -> Graph:
        """With the ports of a first survey."""
        return self._plain.get(row) or self._plain.setdefault(row, Graph(self.survey(row)))

    def graph(self, row: int) -> Graph:
        if not self.index:
            return self.plain(row)
        return self._graphs.get(row) or self._graphs.setdefault(row, self._graph(row))

    def flash(self, row: int) -> dict[int, Flash]:
        return self._flash.get(row) or self._flash.setdefault(
            row, self._layouts.commission(self.site, self.graph(row))
        )

    def around(self, sensor: int) -> Neighbourhood | None:
        """None for a sensor that is not there, or has no path."""
        row = homes_of(self.site, np.array([sensor])).item()
        return self.flash(row)[sensor].around if row >= 0 else None

    def changes(self, sensors: Ints) -> dict[int, Ints]:
        """By revision up to its own, which fields changed in each of these rising sensors' surroundings."""
        return self._layouts.changes(self.index, sensors)

    def retrace(self, row: int, done: Callable[[tuple[int, int]], bool], step: Step) -> None:
        """Take a step for this row, and before that for the rows of earlier surveys that it rests on."""
        self._layouts.work({self.index: {row}}, done, step)

    def _graph(self, row: int) -> Graph:
        graph = copy(self.plain(row))
        graph.ports, graph.links, nodes = graph.ports.copy(), graph.links.copy(), graph.survey.nodes
        for position, ports in enumerate(self._layouts.ports(self.index, nodes[:-1], row)):
            own = slice(*graph.starts[position : position + 2])
            peers = zip(nodes[graph.heads[own]].tolist(), graph.ports[own].tolist(), strict=True)
            graph.ports[own] = [ports.get(peer, port) for peer, port in peers]
            graph.links[position] = max([*ports.values(), *graph.ports[own]], default=-1) + 1
        return graph


class Layouts:
    """Of every survey so far, by index. A gateway's part of each is worked out when it is first needed."""

    def __init__(self, commission: Commission) -> None:
        self.commission, self.sites = commission, list[Site]()
        self._lock = threading.RLock()
        self._alive: WeakValueDictionary[int, Layout] = WeakValueDictionary()
        self._ports: dict[int, list[tuple[int, Ports]]] = defaultdict(list)
        """By address, from each index on."""
        self._assigned: set[tuple[int, int]] = set()
        self._changes: dict[tuple[int, int], tuple[Ints, Ints]] = {}
        """These two are by index and row. The sensors whose surroundings changed, and in which fields."""
        self._around: dict[tuple[int, int], Neighbourhood] = {}
        """By index and sensor, until it has been compared with the next."""

    def at(self, index: int) -> Layout:
        return self._alive.get(index) or self._alive.setdefault(index, Layout(self, index))

    def ports(self, index: int, sensors: Ints, row: int) -> list[Ports]:
        """Of these sensors, and then of that gateway. Each node's home decides them."""
        site, homes = self.sites[index], homes_of(self.sites[index], sensors)
        there = _has_gateway(site, row)
        wanted = {index: {*homes.tolist(), row if there else -1}}
        self.work(wanted, self._assigned.__contains__, self._assign_ports)
        gateway = int(site.addresses([site.sensors + row])[0]) if there else -1
        nodes = [*np.where(homes < 0, -1, sensors).tolist(), gateway]
        held = (self._ports.get(node, []) for node in nodes)
        return [own[bisect_right(own, index, key=itemgetter(0)) - 1][1] if own else {} for own in held]

    def changes(self, last: int, sensors: Ints) -> dict[int, Ints]:
        wanted = {at: set(np.unique(homes_of(self.sites[at], sensors)).tolist()) for at in range(1, last + 1)}
        self.work(wanted, self._changes.__contains__, self._compare)
        found: dict[int, Ints] = defaultdict(lambda: np.zeros(len(sensors), np.int64))
        for index, rows in wanted.items():
            for nodes, masks in (self._changes[index, row] for row in rows - {-1}):
                if (asked := np.isin(nodes, sensors)).any():
                    found[self.sites[index].revision][np.searchsorted(sensors, nodes[asked])] = masks[asked]
        return dict(found)

    def work(
        self,
        wanted: dict[int, set[int]],
        done: Callable[[tuple[int, int]], bool],
        step: Step,
    ) -> None:
        """Take a step for these rows of each index, and before that for all that those rest on."""
        if all(done((index, row)) for index, rows in wanted.items() for row in rows - {-1}):
            return
        with self._lock:
            for index, rows in reversed(list(self._owing(wanted, done))):
                layout = self.at(index)
                for row in sorted(rows):
                    step(layout, index, row)

    def _owing(
        self, wanted: dict[int, set[int]], done: Callable[[tuple[int, int]], bool]
    ) -> Iterator[tuple[int, set[int]]]:
        """The latest first."""
        rows = set[int]()
        for index in range(max(wanted), -1, -1):
            rows = {row for row in rows.union(wanted.get(index, ())) - {-1} if not done((index, row))}
            if rows:
                yield index, rows
                rows = set(self._sources(index, rows)) if index else rows
            elif len(wanted) == 1:
                return

    def _sources(self, index: int, rows: set[int]) -> Iterable[int]:
        """The rows that these gateways and their sensors had in the survey before."""
        site, before = self.sites[index], self.sites[index - 1]
        for row in rows:
            yield from np.unique(homes_of(before, site.members(row))).tolist()
            yield row if _has_gateway(before, row) else -1

    def _assign_ports(self, layout: Layout, index: int, row: int) -> None:
        """A port is free again once its link is gone. A new link takes the first that is."""
        graph, survey = layout.plain(row), layout.survey(row)
        positions, nodes = np.flatnonzero(graph.home).tolist(), survey.nodes
        before = self.ports(index - 1, nodes[positions[:-1]], row) if index else [{}] * len(positions)
        for position, held in zip(positions, before, strict=True):
            linked = set(nodes[survey.peers[slice(*survey.starts[position : position + 2])]].tolist())
            ports = {peer: port for peer, port in held.items() if peer in linked}
            free = filterfalse(set(ports.values()).__contains__, count())
            ports |= {peer: next(free) for peer in nodes[graph.peers(position)].tolist() if peer not in ports}
            if not held or ports != held:
                insort(self._ports[int(nodes[position])], (index, ports), key=itemgetter(0))
        self._assigned.add((index, row))

    def _compare(self, layout: Layout, index: int, row: int) -> None:
        """Without detours: an outdated one costs one try, and a new one would cost thousands of letters."""
        graph, changed = layout.graph(row), {}
        for position, now in neighbourhoods(graph, row, fades=False).items():
            sensor = int(graph.survey.nodes[position])
            was, self._around[index, sensor] = self._around.pop((index - 1, sensor), None), now
            if was is None:
                changed[sensor] = (1 << len(FIELDS)) - 1
            elif was != now:
                pairs = zip(structs.astuple(was), structs.astuple(now), strict=True)
                changed[sensor] = sum((old != new) << bit for bit, (old, new) in enumerate(pairs))
        self._changes[index, row] = np.array([*changed], np.int64), np.array([*changed.values()], np.int64)
