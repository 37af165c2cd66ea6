"""The trees and times that suit reports of many frames.

Neither `packed`'s blocks nor `classic`'s pulls shrink as they merge, so one spine for a whole mesh would take
too long, and too much memory. The gateway puts as few of its neighbours on shift as can carry them.
"""

from dataclasses import replace
from itertools import islice
from math import ceil
from typing import Any, Final

from msgspec import structs

from oddspan.mesh.gateway.gateway import Gateway
from oddspan.mesh.mac.hopping import frequency
from oddspan.mesh.mac.link import Child, Link, Route
from oddspan.mesh.radio import SEND, Steps
from oddspan.mesh.routing import commission
from oddspan.mesh.routing.commission import Graph
from oddspan.mesh.routing.growth import Appointment, Growth
from oddspan.mesh.routing.offers import Neighbourhood, Request
from oddspan.mesh.timeline import APPOINT_SLOTS, Timeline

SPINE_SENSORS: Final = 3200
"""For each spine. Their first blocks of a shift, under `packed`, come to about 8 KB."""
_FRAME_VALUES: Final = 120
"""About so many fill a frame, in the other rounds."""
_APPOINT_TRIES: Final = 2


def stretch(timeline: Timeline) -> Timeline:
    """Make the gap between a child's slot and its parent's long enough for a spine's usual report."""
    gap = 2 * timeline.period + 1
    top = timeline.top * gap // timeline.gap
    if gap <= timeline.gap or top > timeline.round_slots // 3:
        return timeline
    later, last = top - timeline.top, timeline.round_slots - timeline.lag(0) - 2 * timeline.step_slots
    windows = tuple(start + later for start in timeline.windows if start + later < last)
    return replace(timeline, top=top, gap=gap, windows=windows)


def first_tree(graph: Graph, around: dict[int, Neighbourhood], timeline: Timeline) -> dict[int, Route]:
    """Where one spine is too few, it has none, and all of the gateway's neighbours share the load."""
    if len(around) - 1 <= SPINE_SENSORS:
        return commission.first_tree(graph, around, timeline)
    root = structs.replace(around[graph.root], landmarks=())
    routes = commission.first_tree(graph, around | {graph.root: root}, timeline)
    by_node = {int(graph.survey.nodes[position]): route for position, route in routes.items()}
    _make_room(by_node, timeline)
    return routes


def _make_room(routes: dict[int, Route], timeline: Timeline) -> None:
    """Give each child as many slots as its report has frames, so that it hides no sibling's."""
    downwards, sizes = sorted(routes, key=lambda node: routes[node].ring), dict[int, int]()
    for node in reversed(downwards):
        sizes[node] = 1 + sum(sizes[child] for child in routes[node].children)
    for route in map(routes.__getitem__, downwards):
        slot = route.slot - timeline.gap
        for row, node in enumerate(sorted(route.children, key=sizes.__getitem__, reverse=True)):
            slot -= ceil(sizes[node] / _FRAME_VALUES) if row else 0
            route.children[node].slot = routes[node].slot = slot if slot >= 0 else row % timeline.period
            routes[node].parent_slot = route.slot


class Spines(Growth):
    """A gateway's growth, which appoints its least worn neighbours and deals the landmarks out among them."""

    __slots__ = ("_count",)

    def __init__(self, link: Link, around: Neighbourhood, count: int) -> None:
        super().__init__(link, around)
        self._count = min(count, APPOINT_SLOTS)

    def _appoint(self, route: Route, start: int, requests: dict[int, Request]) -> Steps[None]:
        """A neighbour that does not acknowledge may never have joined, so its share goes to the next."""
        link, landmarks = self._link, sorted(self._landmarks)
        nodes = sorted(requests, key=lambda node: requests[node].wear)
        count, appointed = min(self._count, len(nodes)), 0
        slots = iter(range(max(start, link.now), min(start + APPOINT_SLOTS, link.end)))
        for row, node in enumerate(nodes):
            if appointed == count:
                break
            share = frozenset(landmarks[appointed % len(landmarks) :: count])
            appointment = Appointment(share, max(0, route.slot - link.timeline.gap * (1 + row)))
            for slot in islice(slots, _APPOINT_TRIES):
                route.children[node] = Child(requests[node].port, appointment.slot, aggregator=True)
                acknowledged = yield SEND, slot, frequency(link.node, slot), node, appointment.encode(), True
                link.now = slot + 1
                if acknowledged:
                    self._landmarks, appointed = frozenset(), appointed + 1
                    break


class SpinesGateway(Gateway):
    def __init__(self, *installed: Any) -> None:
        super().__init__(*installed)
        self._growth = Spines(self.link, self._around, ceil(len(self.absence.own) / self._spine_sensors()))

    def _spine_sensors(self) -> int:
        return SPINE_SENSORS
