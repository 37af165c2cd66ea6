"""The way down for calls. It is not planned or inferred: a call retraces the reports of its round.

A node's *feeders* are the neighbours that have handed it a report in this round, on the trunk or off it. So a
call gets past whatever the reports got past, and it does not matter which mends have arrived.
"""

from enum import IntEnum
from typing import Final

from oddspan.mesh.collect.reports import Report
from oddspan.mesh.routes import Branch, TrunkRole
from oddspan.mesh.timetable import Timetable

_EXCHANGE_SLOTS: Final = 6
"""What a hop that no schedule has timed gets beside a beat."""


class Reach(IntEnum):
    """To whom a call goes. Each takes in the one before."""

    TRUNK = 0
    STRAYS = 1
    SILENT = 2
    """The planned children that have not reported."""


class Feeders:
    __slots__ = ("_gaps", "_heights", "_planned", "_rest", "_strays", "_untimed", "all", "prompt")

    def __init__(self, role: TrunkRole | None, timetable: Timetable) -> None:
        self._planned = role.children if role else ()
        self._gaps, self._untimed = dict(self._planned), timetable.beat + _EXCHANGE_SLOTS
        self._strays: set[object] = set()
        self._heights: dict[int, int] = {}
        self._rest = role.span - role.lead if role else 0
        """The greatest height that was planned."""
        self.all: set[int] = set()
        self.prompt: set[int] = set()
        """Those whose reports came on the trunk. Their answers can be merged, so they are waited for."""

    def note(self, sender: int, reports: list[Report]) -> list[Report]:
        """Returns the reports, with the hop from their sender added to their heights."""
        strays = {(each.label.schedule, each.label.clusters) for each in reports if each.stray is not None}
        if any(each.stray is None for each in reports):
            self.prompt.add(sender)
        elif strays <= self._strays:  # A call needs only one way to them, and this one may be a loop.
            return reports
        self._strays |= strays
        self.all.add(sender)
        gap = self._gaps.setdefault(sender, max(self._gaps.values(), default=0) + self._untimed)
        self._heights[sender] = max(self._heights.get(sender, 0), *(each.height + gap for each in reports))
        return [each._replace(height=each.height + gap) for each in reports]

    def height(self, branches: list[Branch]) -> int:
        """The sum of the gaps from here to the furthest end of these."""
        return max((self._heights.get(each.node, self._rest) for each in branches), default=0)

    @property
    def has_strays(self) -> bool:
        return bool(self._strays)

    def leave_the_silent(self) -> None:
        """They may now report to a deputy, whose calls they would miss for this one's."""
        self._planned = ()

    def branches(self, reach: Reach) -> list[Branch]:
        silent = (each.node for each in self._planned if reach is Reach.SILENT)
        return [
            Branch(node, self._gaps[node])
            for node in sorted((self.all if reach else self.prompt).union(silent))
        ]
