"""A survey, and the flash that an installer would make from it.

A link keeps its ports from one survey to the next. So the tree in use stays sound, a sensor that has not had
its letter can still join its old neighbours, and only those whose own links change need a letter at all.
"""

from collections.abc import Callable
from copy import copy
from functools import cache
from itertools import count, filterfalse

import numpy as np

from oddspan.mesh.routing.commission import Graph
from oddspan.mesh.routing.flash import Flash
from oddspan.mesh.routing.offers import Neighbourhood
from oddspan.site.model import Site

Commission = Callable[[Graph], dict[int, Flash]]
Ports = dict[int, int]
"""Of one node, by its neighbours' addresses."""


class Layout:
    """It serves from its site's revision until the next that has another survey."""

    def __init__(self, site: Site, commission: Commission, earlier: list["Layout"]) -> None:
        self.site, self._earlier = site, earlier
        self.survey = cache(site.survey)
        self.graph = cache(self._graph)
        self.flash: Callable[[int], dict[int, Flash]] = cache(lambda row: commission(self.graph(row)))
        self._plain: Callable[[int], Graph] = cache(lambda row: Graph(self.survey(row)))
        self._own_ports = cache(self._assign_ports)

    def around(self, sensors: list[int]) -> list[Neighbourhood | None]:
        """None for a sensor that is not there, or has no path."""
        homes = zip(sensors, self._homes(sensors), strict=True)
        return [self.flash(row)[sensor].around if row >= 0 else None for sensor, row in homes]

    def _homes(self, sensors: list[int]) -> list[int]:
        nodes, last = np.array(sensors, np.int64), self.site.sensors - 1
        homes: list[int] = np.where(nodes <= last, self.site.home_of(nodes.clip(max=last)), -1).tolist()
        return homes

    def _graph(self, row: int) -> Graph:
        if not self._earlier:
            return self._plain(row)
        for layout in self._earlier:  # Oldest first, or each would call on the one before it.
            layout._ports([], row)
        graph = copy(self._plain(row))
        graph.ports, graph.links, nodes = graph.ports.copy(), graph.links.copy(), graph.survey.nodes
        for position, ports in enumerate(self._ports(nodes[:-1].tolist(), row)):
            own = slice(*graph.starts[position : position + 2])
            peers = zip(nodes[graph.heads[own]].tolist(), graph.ports[own].tolist(), strict=True)
            graph.ports[own] = [ports.get(peer, port) for peer, port in peers]
            graph.links[position] = max([*ports.values(), *graph.ports[own]], default=-1) + 1
        return graph

    def _ports(self, sensors: list[int], row: int) -> list[Ports]:
        """Of these sensors, and then of that gateway. Each node's home decides them."""
        homes = zip(sensors, self._homes(sensors), strict=True)
        found = [self._own_ports(home)[sensor] if home >= 0 else {} for sensor, home in homes]
        there = row < self.site.gateways and self.site.in_use([self.site.sensors + row])[0]
        return [*found, self._own_ports(row)[self.survey(row).gateway] if there else {}]

    def _assign_ports(self, row: int) -> dict[int, Ports]:
        """A port is free again once its link is gone. A new link takes the first that is."""
        graph, survey = self._plain(row), self.survey(row)
        positions, nodes = np.flatnonzero(graph.home).tolist(), survey.nodes
        before = self._earlier[-1]._ports(nodes[positions[:-1]].tolist(), row) if self._earlier else []
        assigned = {}
        for position, held in zip(positions, before or [{}] * len(positions), strict=True):
            linked = set(nodes[survey.peers[slice(*survey.starts[position : position + 2])]].tolist())
            ports = {peer: port for peer, port in held.items() if peer in linked}
            free = filterfalse(set(ports.values()).__contains__, count())
            ports |= {peer: next(free) for peer in nodes[graph.peers(position)].tolist() if peer not in ports}
            assigned[int(nodes[position])] = held if held == ports else ports
        return assigned
