"""What the rest of a round has time for, as a gateway reckons it at one moment."""

from dataclasses import dataclass
from typing import Final

from oddspan.mesh import cells, frames
from oddspan.mesh.timing import Shape

_SLOW_HOP_SLOTS: Final = 16
"""What a hop adds to a call that comes too late for the trunk's closely spaced cells."""


@dataclass(frozen=True)
class Budget:
    now: int
    end: int
    active_slots: int
    number: int
    """Of the latest pass."""
    call_slot: int
    """When the trunk expects the next call."""
    shape: Shape
    height: int
    """Of the trunk. Without one, passes take no time."""
    overrun_slots: int
    """How late the next pass may end, going by the last ones."""

    @property
    def nominal_slots(self) -> int:
        """For one pass, on good links."""
        if not self.height:
            return 0
        late = self.now > self.call_slot + cells.ATTENTIVE_SLOTS
        return self.shape.pass_slots + late * _SLOW_HOP_SLOTS * self.height

    @property
    def reply_slot(self) -> int:
        return max(self.now, self.call_slot) + self.nominal_slots

    @property
    def pass_slots(self) -> int:
        """From now until one more pass is over, if the links are as they have lately been."""
        nominal = self.nominal_slots
        return nominal and self.reply_slot - self.now + min(nominal, self.overrun_slots)

    @property
    def rough(self) -> bool:
        """Whether passes are ending so late that no estimate can be trusted."""
        return 4 * self.overrun_slots > self.nominal_slots

    @property
    def passes_left(self) -> int:
        if not self.height:
            return frames.LAST_PASS
        # A pass that fails takes nothing from the files, so the last is worth trying on a bare estimate.
        passes = max(self.reply_slot < self.end, (self.end - self.now) // self.pass_slots)
        return min(passes, frames.LAST_PASS - 1 - self.number)

    @property
    def _may_mend(self) -> bool:
        """Whether a repair would leave pass numbers for the queries after it."""
        return self.number < frames.LAST_PASS - 3

    def mending_until(self, large: bool, wide: bool) -> int | None:
        """The last slot for waking twigs in a repair, or None if there is no time for one.

        An unfinished round loses every sensor, so a small repair must leave time for two more passes, and a
        large one for one. With the `wide` query, a large repair decides the round by itself.
        """
        if not self._may_mend:
            return None
        first_bell, gap, last_bell = cells.bell_span(self.active_slots)
        quarters = (5 if wide else 7) if large else 11
        until = last_bell - 3 * gap if self.height and not large else self.active_slots * 2 // 3
        until = min(until, self.end - self.pass_slots * quarters // 4)
        soonest = max(self.now + self.shape.down_slots // 2, first_bell)
        return until if min(until, last_bell) > soonest + gap else None

    def last_chance(self) -> int | None:
        """Likewise for a repair that risks nothing, as the round can be decided without it."""
        until = min(cells.bell_span(self.active_slots)[2], self.end - self.nominal_slots * 3 // 4)
        return until if self._may_mend and until > self.now + self.shape.down_slots else None
