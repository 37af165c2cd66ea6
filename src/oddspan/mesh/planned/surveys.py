"""Each gateway's graph, from one survey to the next.

All of it follows from the revisions alone. So a new gateway knows when every sensor listens.
"""

from typing import NamedTuple

import numpy as np

from oddspan.mesh.planned.planner.graph import Graph, Ints
from oddspan.mesh.planned.timetable import RING_RANKS, Timetable
from oddspan.mesh.post.layouts import Layout, homes_of


class _Places(NamedTuple):
    nodes: Ints
    ranks: Ints
    depths: Ints


class Surveys:
    def __init__(self, round_slots: int) -> None:
        self._round_slots = round_slots
        self._places: dict[tuple[int, int], _Places] = {}
        """By a layout's index, and a gateway's row."""

    def graph(self, layout: Layout, row: int) -> Graph:
        graph = self._plain(layout, row)
        if layout.index:
            layout.retrace(row, self._places.__contains__, self._place)
            _, graph.ranks, graph.depths = self._places[layout.index, row]
        return graph

    def _plain(self, layout: Layout, row: int) -> Graph:
        return Graph(layout.survey(row), Timetable.of(self._round_slots, layout.site.timed.extent))

    def _place(self, layout: Layout, index: int, row: int) -> None:
        """Unless it is installed afresh, a sensor keeps its depth, and its rank while that is about right."""
        graph = self._plain(layout, row)
        sensors, ranks, depths = graph.nodes[:-1], graph.ranks, graph.ranks.copy()
        if layout.earlier:
            homes = np.where(
                np.isin(sensors, list(layout.site.installed)), -1, homes_of(layout.earlier, sensors)
            )
            for home in np.unique(homes[homes >= 0]).tolist():
                old, now = self._places[index - 1, home], np.flatnonzero(homes == home)
                then = np.searchsorted(old.nodes, sensors[now])
                alike = abs(old.ranks[then] - ranks[now]) <= RING_RANKS
                depths[now], ranks[now[alike]] = old.depths[then], old.ranks[then[alike]]
        self._places[index, row] = _Places(sensors, ranks, depths)
