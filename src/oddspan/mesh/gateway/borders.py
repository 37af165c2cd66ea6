"""Hails for other gateways' sensors. One whose only working links cross the border can get no others."""

from collections.abc import Container, Set
from functools import cached_property
from typing import Final

import numpy as np

from oddspan.mesh.mac.hopping import draw
from oddspan.mesh.planner.graph import Graph, Ints
from oddspan.mesh.timetable import TRAIN_LANES
from oddspan.mesh.updates import Hail
from oddspan.site.model import Site

_FIRST_ROUNDS: Final = 32
"""For so long a sensor is left to its own gateway."""
_AWAITED_ROUNDS: Final = 4
_PAUSE_PART: Final = 8
"""Between two hails lies one part in so many of its absence, so those for the dead soon cost nothing."""


def among(sensors: Ints, ranges: list[tuple[int, int]]) -> set[int]:
    """`ranges` are as a Finish's `unreached`."""
    edges = np.array(ranges, np.int64).ravel()
    return set(sensors[np.searchsorted(edges, sensors, "right") % 2 == 1].tolist())


class Borders:
    def __init__(self, site: Site, graph: Graph) -> None:
        self._site, self._graph = site, graph
        self.guests: dict[int, int] = {}
        """Those that it has lately hailed or since heard, and until which round a verdict awaits them."""
        self._missing: dict[int, tuple[int, int, int]] = {}
        """Each with the first round that lacked it, that of its next hail, and how many it has had."""

    @cached_property
    def _ends(self) -> tuple[Ints, Ints]:
        """Of the links across the border: its own nodes, and the other sensors."""
        site, own = self._site, self._graph.nodes
        links = site.links(own if site.gateways > 1 else own[:0])
        near, far = np.append(links.a, links.b), np.append(links.b, links.a)
        across = np.isin(near, own) & ~np.isin(far, own) & (far < site.sensors)
        return near[across], far[across]

    def close_round(self, number: int, heard: Set[int], unreached: list[tuple[int, int]] | None) -> None:
        self.guests |= dict.fromkeys(self.guests.keys() & heard, number + _AWAITED_ROUNDS)
        self.guests = {node: until for node, until in self.guests.items() if until > number}
        if unreached is not None:
            lost, fresh = (
                among(self._ends[1], unreached) if unreached else (),
                (number, number + _FIRST_ROUNDS, 0),
            )
            self._missing = {node: self._missing.get(node, fresh) for node in sorted(lost)}

    def hails(self, number: int, absent: Container[int]) -> dict[int, Hail]:
        """By helper. At most one, as a whole mesh that is missing is its deputy's affair."""
        due = [node for node, (_, turn, _) in self._missing.items() if turn <= number]
        if not due:
            return {}
        sensor, (near, far) = min(due, key=lambda node: self._missing[node][1]), self._ends
        since, _, count = self._missing[sensor]
        self._missing[sensor] = since, number + (number - since) // _PAUSE_PART, count + 1
        helpers = [node for node in near[far == sensor].tolist() if node not in absent]
        self.guests[sensor] = number + _AWAITED_ROUNDS
        hail = Hail(draw(TRAIN_LANES, sensor, number), period=1, rounds=2, spread=False)
        return {helpers[count % len(helpers)]: hail} if helpers else {}
