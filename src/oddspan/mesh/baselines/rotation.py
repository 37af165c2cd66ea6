"""The trees that suit reports of many frames.

Neither `packed`'s blocks nor `classic`'s pulls shrink as they merge, so one spine for a whole mesh would take
too long, and too much memory. The gateway puts as few of its neighbours on shift as can carry them.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable
from itertools import islice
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

_APPOINT_TRIES: Final = 2
_BARRED: Final = 1 << 15
"""A distance to a landmark that rules a sensor out."""


def first_tree(
    spines: Callable[[int], int], graph: Graph, around: dict[int, Neighbourhood], timeline: Timeline
) -> dict[int, Route]:
    """The usual one, once each spine has landmarks that only one neighbour of the gateway may take."""
    peers = [peer for peer in graph.peers(graph.root).tolist() if peer in around]
    peers.sort(key=lambda peer: around[peer].sample_uc)
    count, real = min(spines(len(around) - 1), len(peers)), len(around[graph.root].landmarks)
    if count < 2 or not real:
        return commission.first_tree(graph, around, timeline)

    def dealt(position: int, own: Neighbourhood) -> Neighbourhood:
        landmarks = (
            _BARRED if position in peers and position != peers[each % count] else own.landmarks[each % real]
            for each in range(max(count, real))
        )
        return structs.replace(own, landmarks=tuple(landmarks))

    return commission.first_tree(graph, {at: dealt(at, own) for at, own in around.items()}, timeline)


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


class SpinesGateway(Gateway, ABC):
    def __init__(self, *installed: Any) -> None:
        super().__init__(*installed)
        self._growth = Spines(self.link, self._around, self.spines(len(self.absence.own)))

    @staticmethod
    @abstractmethod
    def spines(sensors: int) -> int:
        """How many a mesh of this size needs."""
