"""Invites for other gateways' sensors. One whose only working links cross the border can get no others."""

from collections.abc import Callable, Container, Mapping, Set
from functools import cache, cached_property
from typing import Final, NamedTuple

import numpy as np

from oddspan.mesh.config.layouts import homes_of
from oddspan.mesh.mac.hopping import draw
from oddspan.mesh.planner.graph import Graph, Ints
from oddspan.mesh.timetable import TRAIN_LANES
from oddspan.mesh.updates import Invite
from oddspan.site.model import Site

FIRST_ROUNDS: Final = 32
"""For so long a sensor is left to its own gateway."""
_AWAITED_ROUNDS: Final = 4
_PAUSE_PART: Final = 8
"""Between two invites lies one part in so many of its absence, so those for the dead soon cost nothing."""
_FORGIVEN_ROUNDS: Final = 8
"""A sensor that has been covered in so many running is no longer out. Behind a near cut, few are."""


def among(sensors: Ints, ranges: list[tuple[int, int]]) -> set[int]:
    """`ranges` are as a Finish's `unreached`."""
    edges = np.array(ranges, np.int64).ravel()
    return set(sensors[np.searchsorted(edges, sensors, "right") % 2 == 1].tolist())


def lost_beside(site: Site, sensors: Set[int], unreached: list[tuple[int, int]]) -> set[int]:
    """All that are unreached in the meshes of these sensors."""
    rows = {*homes_of(site, np.array(sorted(sensors), np.int64)).tolist()} - {-1} if sensors else ()
    return set[int]().union(*(among(site.members(row), unreached) for row in rows))


class SpellAway(NamedTuple):
    """Of a sensor that is out, though a reading may get through now and then."""

    lost: int
    last: int
    """How many rounds have lacked it, and which was the latest."""


def spells(before: Mapping[int, SpellAway], out: Set[int], number: int) -> dict[int, SpellAway]:
    going = {node: each for node, each in before.items() if number < each.last + _FORGIVEN_ROUNDS}
    return going | {node: SpellAway(before.get(node, (0,))[0] + 1, number) for node in sorted(out)}


class Borders:
    def __init__(self, site: Site, graph: Graph, graph_of: Callable[[int], Graph]) -> None:
        """`graph_of` gives another gateway's, by its row."""
        self._site, self._graph, self._graph_of = site, graph, cache(graph_of)
        self.guests: dict[int, int] = {}
        """Those that it has lately invited or since heard, and until which round a verdict awaits them."""
        self.out: dict[int, SpellAway] = {}
        """Of the meshes that lack a sensor at its border."""
        self._invited: dict[int, tuple[int, int]] = {}
        """Those at the border that have long been out: the round of the next invite, and how many they had.
        """

    @cached_property
    def _ends(self) -> tuple[Ints, Ints]:
        """Of the links across the border: its own nodes, and the other sensors."""
        site, own = self._site, self._graph.nodes
        links = site.links(own if site.gateways > 1 else own[:0])
        near, far = np.append(links.a, links.b), np.append(links.b, links.a)
        across = np.isin(near, own) & ~np.isin(far, own) & (far < site.sensors)
        return near[across], far[across]

    @property
    def exist(self) -> bool:
        return bool(len(self._ends[0]))

    def close_round(self, number: int, heard: Set[int], unreached: list[tuple[int, int]] | None) -> None:
        self.guests |= dict.fromkeys(self.guests.keys() & heard, number + _AWAITED_ROUNDS)
        self.guests = {node: until for node, until in self.guests.items() if until > number}
        if unreached is not None and (unreached or self.out):
            far = self._ends[1]
            rim = among(far, unreached) | self.out.keys() & far.tolist()
            self.out = spells(self.out, lost_beside(self._site, rim, unreached), number)
            sought = (node for node in rim & self.out.keys() if self.out[node].lost > FIRST_ROUNDS)
            self._invited = {node: self._invited.get(node, (number, 0)) for node in sorted(sought)}

    def invites(self, number: int, absent: Container[int]) -> dict[int, Invite]:
        """By helper. At most one, as a whole mesh that is missing is its deputy's affair."""
        due = [node for node, (turn, _) in self._invited.items() if turn <= number]
        if not due:
            return {}
        sensor, (near, far) = min(due, key=lambda node: self._invited[node][0]), self._ends
        count, home = self._invited[sensor][1], self._graph_of(int(self._site.home_of([sensor])[0]))
        self._invited[sensor] = number + self.out[sensor].lost // _PAUSE_PART, count + 1
        helpers = [node for node in near[far == sensor].tolist() if node not in absent]
        self.guests[sensor] = number + _AWAITED_ROUNDS
        invite = Invite(
            draw(TRAIN_LANES, sensor, number), period=1, rounds=2, spread=False, knock=home.door(sensor)
        )
        return {helpers[count % len(helpers)]: invite} if helpers else {}
