"""Standing in for a dead gateway. Its mesh is then the *ward* of the gateway beside it, its *deputy*.

A mesh never changes hands. Its own gateway takes no notice of a deputy, and a deputy sends it no route, way
or mend. The ward runs on its last schedule, whose clusters the deputy learns from their rosters. So its own
gateway has all of it again as soon as it is back. deputy.py has the sensors' side.

All that a gateway learns of another is which sensors each verdict lacks. A deputy that misjudges this sends
some needless beacons and parcels, and stops as soon as anyone else covers one sensor of the ward.
"""

from collections.abc import Set
from typing import Final

import numpy as np

from oddspan.mesh.planned.mac.hopping import draw
from oddspan.mesh.planned.planner.graph import Ints
from oddspan.site.model import Site, within

_SILENT_ROUNDS: Final = 8
"""A mesh is woken once no other gateway has covered any of it for so long. Sooner, it is not at rest."""
_WAKING_PART: Final = 3
"""In one round of so many. Its own gateway may be trying the same, and their trains collide."""
_UNANSWERED_ROUNDS: Final = 8
"""It is a ward until it has not answered for so long."""
_UNINFORMED_ROUNDS: Final = 3
"""Or until there has been no verdict for so long, as its gateway may be back by then."""


def _neighbours(site: Site, row: int) -> Ints:
    links = site.links([site.sensors + row])
    ends = np.concatenate(links.where(links.loss < 1)[:2])
    return np.unique(ends[ends < site.sensors]).astype(np.int64)


def deputy_of(site: Site, row: int) -> int | None:
    """The other gateway that hears most of this one's neighbours, if that is at least half of them."""
    near = _neighbours(site, row)
    links = site.links(near := near[site.home_of(near) == row])
    rows = np.concatenate(links.where(links.loss < 1)[:2]) - site.sensors
    shared = np.bincount(rows[(rows >= 0) & (rows != row)], minlength=1)
    return int(shared.argmax()) if 2 * shared.max() >= len(near) > 0 else None


class _Watch:
    """Over one mesh."""

    def __init__(self, gateway: int, members: Ints) -> None:
        self.gateway, self.members = gateway, members
        self.silent = 0
        """In how many verdicts running no other gateway has covered any of it."""
        self.answered: int | None = None
        """The last round in which it has heard some of it."""


class Wards:
    """A mesh goes by its gateway's row."""

    def __init__(self, site: Site, row: int) -> None:
        self._row, self._informed = row, -_UNINFORMED_ROUNDS
        self._watches: dict[int, _Watch] = {}
        self.resurvey(site)

    def resurvey(self, site: Site) -> None:
        near, before = _neighbours(site, self._row), self._watches
        homes, self._watches = site.home_of(near), {}
        for row in np.unique(homes[(homes >= 0) & (homes != self._row)]).tolist():
            if deputy_of(site, row) == self._row:
                watch = self._watches[row] = _Watch(
                    int(site.addresses([site.sensors + row])[0]), site.members(row)
                )
                if row in before:
                    watch.silent, watch.answered = before[row].silent, before[row].answered

    def review(self, number: int, heard: Set[int], unreached: list[tuple[int, int]]) -> None:
        """Call this after each verdict. `unreached` is as in a Finish."""
        self._informed, edges = number, np.array(unreached, np.int64).ravel()
        for watch in self._watches.values():
            if not heard >= {*watch.members[~within(edges, watch.members)].tolist()}:
                watch.silent, watch.answered = 0, None
                continue
            watch.silent += 1
            if not heard.isdisjoint(watch.members.tolist()):
                watch.answered = number

    def served(self, number: int) -> tuple[int, ...]:
        return tuple(
            row
            for row, each in self._informed_watches(number).items()
            if each.answered is not None and number < each.answered + _UNANSWERED_ROUNDS
        )

    def wake_up(self, number: int, region: bool) -> tuple[int, bool] | None:
        """For which gateway to send this round's, and whether it should spread. `region`: one is lacking."""
        watches, served = self._informed_watches(number), self.served(number)
        forsaken = [row for row, each in watches.items() if row in served or each.silent >= _SILENT_ROUNDS]
        rows = [*forsaken, *served * region]
        if not rows or (turn := draw(_WAKING_PART * len(forsaken), self._row, number)) >= len(rows):
            return None
        return watches[rows[turn]].gateway, region or rows[turn] not in served

    def _informed_watches(self, number: int) -> dict[int, _Watch]:
        return self._watches if number < self._informed + _UNINFORMED_ROUNDS else {}
