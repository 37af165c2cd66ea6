"""Which meshes a gateway serves. That of a dead gateway becomes the *ward* of one beside it, its *heir*.

An heir is about as near to the sensors, so their old routes and ways bring their values to it until its own
schedule starts, as if it had replaced the dead one. A gateway that comes back to find that done stands by
in its turn, since another change would only cost readings.

All that a gateway learns of another is which sensors each verdict lacks. Only a mesh's own gateway and its
heir ever serve it, so whatever is covered, and not by the one, shows that the other is there. But a
gateway that has only lost the stations still runs its mesh, and two would fight over it. So the other first
hails its own neighbours in that mesh, which answer only if they are at rest.
"""

from collections.abc import Set
from typing import Final

import numpy as np

from oddspan.mesh.planned.gateway.shifts import NO_GRAPH, Ledger, Schedule
from oddspan.mesh.planned.gateway.strays import DISPLACED_PART
from oddspan.mesh.planned.planner.graph import Ints
from oddspan.mesh.planned.routes import UNDECIDED
from oddspan.mesh.planned.surveys import Surveys
from oddspan.mesh.post.layouts import Layout
from oddspan.site.model import within

_SILENT_ROUNDS: Final = 8
"""A mesh is hailed once no other gateway has covered any of it for so long. Sooner, it is not at rest."""
_ANSWERS: Final = 3
"""It is taken over once so many have answered. One or two may just have lost their way."""
_RETURNED_ROUNDS: Final = 3
"""A ward is given up once its own gateway has covered some of it in so many rounds running."""


def heir_of(surveys: Surveys, layout: Layout, row: int) -> int | None:
    """The other gateway with most links into that mesh, if it reaches all of it and would leave no strays."""
    site = layout.site
    links = site.links(site.members(row))
    ends = np.concatenate(links.where(links.loss < 1)[:2]) - site.sensors
    if not len(rows := ends[(ends >= 0) & (ends != row)]):
        return None
    heir = int(np.bincount(rows).argmax())
    joined, own = surveys.serving(layout, heir, (heir, row)), surveys.graph(layout, row)
    _, there, here = np.intersect1d(joined.nodes[:-1], own.nodes[:-1], return_indices=True)
    displaced = np.count_nonzero(joined.ranks[there] != own.ranks[here])
    return heir if len(there) == own.size - 1 >= displaced * DISPLACED_PART else None


class Wards:
    """Under one survey. A mesh goes by its gateway's row."""

    def __init__(self, surveys: Surveys, layout: Layout, row: int, ledger: Ledger) -> None:
        site = layout.site
        self._row, self._ledger, self._gateway = row, ledger, layout.survey(row).gateway
        self.members = frozenset(site.members(row).tolist())
        """The sensors that the stations take for this gateway's own."""
        links = site.links([site.sensors + row])
        ends = np.concatenate(links.where(links.loss < 1)[:2])
        self._neighbours = np.unique(ends[ends < site.sensors])
        near = np.unique(site.home_of(self._neighbours)).tolist()
        heirs = {each: heir_of(surveys, layout, each) for each in near if each >= 0}
        self._meshes = {
            each: site.members(each)
            for each, heir in heirs.items()
            if heir is not None and row in (each, heir)
        }
        """Those that two gateways may serve."""
        ledger.wards = tuple(each for each in ledger.wards if each in self._meshes)
        ledger.stands_by &= row in self._meshes
        self._silent = dict.fromkeys(self._meshes, 0)
        self._covered = dict.fromkeys(self._meshes, 0)
        """In how many verdicts running the other has covered none of a mesh, and some of it."""
        self._answered: dict[int, set[int]] = {row: set() for row in self._meshes}
        """The sensors that it has heard while it hailed."""

    @property
    def served(self) -> tuple[int, ...]:
        return (self._row,) * (not self._ledger.stands_by) + self._ledger.wards

    @property
    def sought(self) -> list[int]:
        """The neighbours to hail."""
        silent = (row for row, rounds in self._silent.items() if rounds >= _SILENT_ROUNDS)
        return [node for row in silent if row not in self.served for node in self._near(row)]

    def _near(self, row: int) -> list[int]:
        near: list[int] = np.intersect1d(self._neighbours, self._meshes[row]).tolist()
        return near

    @property
    def is_idle(self) -> bool:
        """Then it keeps off the air. Sensors may still have ways to it, and would show it as serving."""
        vacant = not self._ledger.wards and (self._ledger.stands_by or not self.members)
        return bool(self._meshes) and vacant and not self.sought and len(self._ledger.current.routes) == 1

    def review(self, number: int, heard: Set[int], unreached: list[tuple[int, int]]) -> None:
        """Call this after each verdict. `unreached` is as in a Finish."""
        if not self._meshes:
            return
        ledger, before, edges = self._ledger, {*self.served}, np.array(unreached, np.int64).ravel()
        served = {row for row in self._meshes if self._serves(row, heard, edges)}
        served |= before - self._meshes.keys()
        ledger.stands_by, ledger.wards = self._row not in served, tuple(sorted(served - {self._row}))
        if before and not served:
            # At once, as its calls would disturb the heir's trunk.
            ledger.coming, ledger.owed = Schedule.none(self._gateway), set()
        elif served - before or (heard and number - ledger.last_heard > _SILENT_ROUNDS):
            # Meanwhile the other may have sent its own routes and ways.
            ledger.current.graph = NO_GRAPH
            ledger.owed_fallback |= ledger.fallbacks.keys()
            if ledger.coming and ledger.coming.start == UNDECIDED:
                ledger.coming, ledger.owed = None, set()
        ledger.last_heard = number if heard else ledger.last_heard

    def _serves(self, row: int, heard: Set[int], unreached: Ints) -> bool:
        """Whoever covers most of a mesh keeps it. Where neither does, its own gateway has it."""
        members = self._meshes[row]
        mine = heard & {*members.tolist()}
        others = {*members[~within(unreached, members)].tolist()} - mine
        self._silent[row] = 0 if others else self._silent[row] + 1
        self._covered[row] = self._covered[row] + 1 if others else 0
        self._answered[row] = self._answered[row] | mine if self._silent[row] >= _SILENT_ROUNDS else set()
        if 2 * len(others) > len(members):
            return False
        if row not in self.served:
            return len(self._answered[row]) >= min(_ANSWERS, len(self._near(row)))
        return row == self._row or self._covered[row] < _RETURNED_ROUNDS or 2 * len(mine) > len(members)
