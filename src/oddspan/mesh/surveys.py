"""Each gateway's graph, from one survey to the next.

All of it follows from the revisions alone. So a new gateway knows when every sensor listens.
"""

from dataclasses import replace
from typing import Final, NamedTuple

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components

from oddspan.mesh.config.layouts import MeshLayout, homes_of
from oddspan.mesh.planner.graph import Graph, Ints
from oddspan.mesh.timetable import RING_RANKS, Timetable
from oddspan.site.survey import Survey

_NEAR_RANKS: Final = 2 * RING_RANKS


class _Places(NamedTuple):
    nodes: Ints
    ranks: Ints
    depths: Ints


class Surveys:
    def __init__(self, round_slots: int, value_bytes: float = 0) -> None:
        self._round_slots, self._value_bytes = round_slots, value_bytes
        self._places: dict[tuple[int, int], _Places] = {}
        """By a layout's index, and a gateway's row."""

    def graph(self, layout: MeshLayout, row: int) -> Graph:
        graph = self._plain(layout, layout.survey(row))
        if layout.index:
            layout.retrace(row, self._places.__contains__, self._place)
            _, graph.ranks, graph.depths = self._places[layout.index, row]
        return graph

    def with_others(
        self, layout: MeshLayout, row: int, adopted_meshes: tuple[int, ...], foreign_sensors: list[int]
    ) -> Graph:
        """With all that it can reach of these gateways' meshes, and of the foreign sensors. Each keeps its
        depth.

        If the meshes together are much deeper than each, a sweep of the fallback has no time to cross them.
        The sensors then keep their ranks and their ways too.
        """
        if not (adopted_meshes or foreign_sensors):
            return self.graph(layout, row)
        meshes = [layout.survey(each) for each in (row, *adopted_meshes)]
        for survey in map(layout.survey, np.unique(layout.site.home_of(foreign_sensors)).tolist()):
            meshes.append(replace(survey, own=survey.own & np.isin(survey.nodes, foreign_sensors)))
        graph = self._plain(layout, _joined(meshes))
        ranks, graph.depths = graph.ranks.copy(), graph.ranks.copy()
        for home in (self.graph(layout, each.row) for each in meshes):
            _, here, there = np.intersect1d(graph.nodes[:-1], home.nodes[:-1], return_indices=True)
            ranks[here], graph.depths[here] = home.ranks[there], home.depths[there]
        change = abs(ranks - graph.ranks)
        graph.keeps_ways = bool(np.median(change) > _NEAR_RANKS)
        graph.ranks = np.where(graph.keeps_ways | (change <= RING_RANKS), ranks, graph.ranks)
        return graph

    def _plain(self, layout: MeshLayout, survey: Survey) -> Graph:
        return Graph(survey, Timetable.of(self._round_slots, layout.site.timed.extent), self._value_bytes)

    def _place(self, layout: MeshLayout, index: int, row: int) -> None:
        """Unless it is installed afresh, a sensor keeps its depth, and its rank while that is about right."""
        graph = self._plain(layout, layout.survey(row))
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


def _joined(meshes: list[Survey]) -> Survey:
    """For the first's gateway. Its own are those of the meshes' sensors that have a path to it among them."""
    first, sensors = meshes[0], np.unique(np.concatenate([each.nodes[each.own] for each in meshes]))
    nodes, size = np.append(sensors, first.gateway), len(sensors) + 1
    channel, sample_uc, pairs, losses = np.zeros(size, np.int32), np.zeros(size), [], []
    batteries = np.ones(size)
    for each in meshes:
        at = np.where(each.nodes == first.gateway, size - 1, np.searchsorted(sensors, each.nodes))
        among, tails = nodes[at] == each.nodes, np.repeat(np.arange(len(at)), np.diff(each.starts))
        channel[at[among]], sample_uc[at[among]] = each.channel[among], each.sample_uc[among]
        batteries[at[among]] = each.batteries[among]
        kept = among[tails] & among[each.peers] & (each.loss < 1)
        pairs.append((at[tails] * size + at[each.peers])[kept])
        losses.append(each.loss[kept])
    edges, firsts = np.unique(np.concatenate(pairs), return_index=True)
    starts, peers = np.searchsorted(edges // size, np.arange(size + 1)), (edges % size).astype(np.int32)
    parts = connected_components(csr_array((np.ones(len(peers)), peers, starts), (size, size)))[1]
    own, loss = np.append(parts[:-1] == parts[-1], False), np.concatenate(losses)[firsts]
    return Survey(first.gateway, nodes, own, channel, sample_uc, batteries, starts, peers, loss, first.row)
