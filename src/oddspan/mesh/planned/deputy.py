"""A sensor's side of a takeover: what it would give to its dead gateway, it gives to that one's deputy.

Only the gateway's neighbours know of it, and none keeps it in flash. Each keeps listening for its own
gateway, and forgets the deputy at the first word. So no deputy can keep a mesh from a sound gateway.
"""

from typing import Final, NamedTuple

from msgspec.structs import replace

from oddspan.mesh.planned.collect.fallback import hear_gateway
from oddspan.mesh.planned.mac.link import Link
from oddspan.mesh.planned.routes import Neighbour, Route
from oddspan.mesh.radio import Steps

_ASKING_PART: Final = 4
"""In one round of so many it listens to the deputy instead, as its link to the gateway may have failed."""
_SILENT_ROUNDS: Final = 40
"""A deputy is forgotten that has not been heard for so long."""


class Deputy(NamedTuple):
    node: int
    gateway: int
    """The dead one."""
    heard: int
    """The last round in which it said that it stands in."""

    def route(self, route: Route) -> Route:
        """It cannot confirm a seat, so that is made up for in the backups' cells."""
        ways = (
            way._replace(node=self.node) if way.node == self.gateway else way for way in route.backup.ways
        )
        role = route.role
        if role and role.parent == self.gateway:
            role = role._replace(parent=self.node)
        return replace(route, backup=route.backup._replace(ways=tuple(ways)), role=role)

    def ways(self, ways: tuple[Neighbour, ...]) -> tuple[Neighbour, ...]:
        return tuple(Neighbour(self.node, 0) if way.node == self.gateway else way for way in ways)

    def check(self, link: Link) -> "Steps[Deputy | None]":
        """Call this once in each round. Returns the deputy from now on, if there still is one."""
        if link.round % _ASKING_PART:
            if (yield from hear_gateway(link, self.gateway)):
                return None
        elif word := (yield from hear_gateway(link, self.node)):
            return self._replace(heard=link.round) if word[1] else None
        return self if link.round < self.heard + _SILENT_ROUNDS else None
