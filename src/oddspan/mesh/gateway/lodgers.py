"""Sensors that change meshes. A *lodger* is another gateway's sensor, which this one serves as its own.

A guest gets no parcels here, and so no seat, no letter and no order for its history. One that stays, and
suffers for that, is taken in with all that have been out beside it. Its own gateway goes on offering it a
route, and it is let go once another gateway covers it again.
"""

from collections.abc import Mapping, Set
from typing import Final

import numpy as np

from oddspan.mesh.config.layouts import homes_of
from oddspan.mesh.gateway.borders import among
from oddspan.site.model import Site

STAY_ROUNDS: Final = 16
"""A sensor is taken in or let go after so many. A change costs a schedule, and most guests leave sooner."""


class Lodgers:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._out: dict[int, int] = {}
        """Since which round no other gateway has covered each of the sensors in the guests' meshes."""
        self._guests: set[int] = set()
        """Those of them that it has heard."""

    def newcomers(
        self, number: int, guests: Set[int], unreached: list[tuple[int, int]], owed: Set[int]
    ) -> set[int]:
        """Call this in each round. `unreached` is as in a Finish, and those `owed` need a parcel."""
        site = self._site
        if not (self._guests or guests):
            return set()
        known = np.array(sorted(self._guests | guests), np.int64)
        homes = homes_of(site, known)
        lost = set[int]().union(*(among(site.members(row), unreached) for row in {*homes.tolist()} - {-1}))
        self._guests = self._guests & lost | set(known[homes >= 0].tolist()) & guests
        out = sorted(lost | self._guests) if self._guests else []
        self._out = {node: self._out.get(node, number) for node in out}
        settled = {node for node, since in self._out.items() if number - since >= STAY_ROUNDS}
        if not (staying := settled & self._guests):
            return set()
        links = site.links(np.array(sorted(staying)))
        suffering = staying & owed or (settled & lost).intersection([*links.a.tolist(), *links.b.tolist()])
        return settled if suffering else set()


def leavers(number: int, elsewhere: Mapping[int, int]) -> set[int]:
    """`elsewhere` has since when it lacks those that other gateways cover. They leave together."""
    return set(elsewhere) if any(number - since >= STAY_ROUNDS for since in elsewhere.values()) else set()
