"""What a node knows of the tree, and what a gateway knows of the mesh."""

from typing import Final, Literal

from msgspec import Struct

from oddspan.site.limits import WORKING_SLOTS

Protocol = Literal["detector", "classic", "packed", "raw"]

PERIOD_SLOTS: Final = 8
"""Every node has one cell of its own in each period, for retries and calls. Longer is slower."""
RETRY_PERIODS: Final = 2
"""A twig listens for its parent's poll this many times after reporting. Each costs 22 µC a round."""
PLANNED_FREQUENCIES: Final = 8
"""Planned cells use the frequencies below this, and the nodes' own cells the rest."""
TICK_SLOTS: Final = 1500
"""After the active part of a long round, relays send a bare frame this often to keep the clock."""
_POLLS: Final = 14
_ALL_TRUNK_POLLS: Final = 24
"""Without twigs a parent can have a hundred limbs, of which the last must wait longer for its poll."""
_MOST_POLLS: Final = 48
_SPELLS_OUTWAITED: Final = 7
_LONG_REPORT_SENSORS: Final = 8000
"""Shipping more values than this keeps a relay busy with one report for longer than _POLLS periods."""


class Route(Struct, frozen=True, array_like=True):
    """A twig sends its subtree's values. A trunk node keeps its twigs' values and sends summaries."""

    parent: int
    """-1 for a gateway, and for a sensor that the survey leaves without a path."""
    trunk: bool
    cell: int
    """`slot * 16 + frequency` in the round: a twig's report starts here; a trunk node says "all in"."""
    parent_cell: int
    twigs: tuple[tuple[int, int], ...] = ()
    """Each twig child and its cell, earliest first."""
    limbs: tuple[int, ...] = ()
    """The trunk children."""

    @property
    def children(self) -> list[int]:
        return [*self.limbs, *(twig for twig, _ in self.twigs)]


class Settings(Struct, frozen=True):
    """What every node is told at installation."""

    protocol: Protocol
    round_slots: int
    channels: int
    sensors: int
    """The roster's length, which is also the first gateway's node number."""
    burst_slots: float = 0
    """The mean length of a link's bad spells, if the site gives one."""

    @property
    def patience(self) -> int:
        """Polls, one a period, before a child counts as silent: 1 in 12,000 live ones at 30% loss."""
        if self.protocol == "packed" and self.sensors > _LONG_REPORT_SENSORS:
            return _MOST_POLLS
        polls = round(_SPELLS_OUTWAITED * self.burst_slots / PERIOD_SLOTS)
        # Spells so long that no round could outwait them are left to repair.
        least = _ALL_TRUNK_POLLS if self.protocol == "classic" else _POLLS
        return least if polls > 2 * _MOST_POLLS else min(_MOST_POLLS, max(least, polls))

    @property
    def attentive_slots(self) -> int:
        """How long a node listens in every period. It must outlast its parent's patience."""
        return (self.patience + 2) * PERIOD_SLOTS

    @property
    def active_slots(self) -> int:
        """A round's work is done in these. The rest of a long round only keeps the clock."""
        return min(self.round_slots, max(3000, self.round_slots - TICK_SLOTS), WORKING_SLOTS)
