"""Sensors that change meshes. A *foreign sensor* is another gateway's sensor, which this one serves as its
own.

A guest gets no parcels here, and so no seat, no letter and no order for its history. One that stays, and
suffers for that, is taken in with all that have been out beside it. Its own gateway goes on offering it a
route, and it is let go once another gateway covers it again.
"""

from collections.abc import Iterable, Mapping, Set
from typing import Final

import numpy as np

from oddspan.mesh.config.layouts import homes_of
from oddspan.mesh.gateway.borders import SpellAway, lost_beside, spells
from oddspan.mesh.gateway.cuts import RETURN_ROUNDS
from oddspan.site.model import Site

STAY_ROUNDS: Final = 16
"""A sensor is taken in or let go after so many. A change costs a schedule, and most guests leave sooner."""
_BESIDE_ROUNDS: Final = STAY_ROUNDS - RETURN_ROUNDS
"""Those come with it that have been out in so many. One that answers a knock begins with this count."""


class ForeignSensors:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._out: dict[int, SpellAway] = {}
        """The sensors in the guests' meshes that no other gateway covers."""
        self._guests: set[int] = set()
        """Those of them that it has heard, or that have answered."""

    def note_answers(self, sensors: Iterable[int], out: dict[int, SpellAway]) -> None:
        """Those that are `out` could be its guests, but may be trusting a parent that is cut off.

        Or they have only just woken, and so get some more rounds to go home.
        """
        for node in (out.keys() & sensors) - self._guests:
            self._guests.add(node)
            self._out = out | {each: self._out[each] for each in self._guests & self._out.keys()}
            self._out[node] = out[node]._replace(lost=_BESIDE_ROUNDS)

    def newcomers(
        self, number: int, guests: Set[int], unreached: list[tuple[int, int]], owed: Set[int]
    ) -> set[int]:
        """Call this in each round. `unreached` is as in a Finish, and those `owed` need a parcel."""
        site = self._site
        if not (self._guests or guests):
            return set()
        known = np.array(sorted(self._guests | guests), np.int64)
        housed = set(known[homes_of(site, known) >= 0].tolist())
        lost = lost_beside(site, housed, unreached)
        out = spells(self._out, lost | housed & guests, number)
        self._guests = out.keys() & housed
        self._out = out if self._guests else {}
        settled = {node for node, each in self._out.items() if each.lost > STAY_ROUNDS}
        if not (staying := settled & self._guests):
            return set()
        links = site.links(np.array(sorted(staying)))
        suffering = staying & owed or (settled & lost).intersection([*links.a.tolist(), *links.b.tolist()])
        return {node for node, each in self._out.items() if each.lost >= _BESIDE_ROUNDS and suffering}


def leavers(number: int, elsewhere: Mapping[int, int]) -> set[int]:
    """`elsewhere` has since when it lacks those that other gateways cover. They leave together."""
    return set(elsewhere) if any(number - since >= STAY_ROUNDS for since in elsewhere.values()) else set()
