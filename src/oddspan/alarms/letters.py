"""The sensors that are unreached because a revision has changed them, and its letter has yet to come.

After a large revision the first few to have theirs are alone in their channel, and so look like outliers.
"""

from typing import Final

import numpy as np
from msgspec import Struct, field

from oddspan.alarms.stretches import common
from oddspan.log.decision import Decision, Ranges, ranges
from oddspan.site.model import Site, ranges_of

LETTER_ROUNDS: Final = 3
"""Sensors are taken to await their letters until none has had one for so many rounds."""


class AwaitedUpdates(Struct, omit_defaults=True):
    waiting: Ranges = field(default_factory=list)
    """The sensors that a revision has changed, and that have not been heard since."""
    waited: int = 0
    """The rounds since one of them was."""

    def revise(self, old: Site, new: Site) -> None:
        changed = np.ones(new.sensors, bool)
        for sensors in old.sensors_in_blocks():
            changed[sensors] = ~old.in_use(sensors) | (old.gauging(sensors) != new.gauging(sensors)).any(
                axis=0
            )
        self.waiting, self.waited = common(ranges((), [*self.waiting, *ranges_of(changed)]), new.roster), 0

    def take(self, decision: Decision, site: Site) -> set[int]:
        """Returns the channels in which a sensor still waits."""
        is_by_radio = decision.decided_slot > 0  # A feed judges at once, and applies a revision itself.
        still = common(self.waiting, decision.unreached) if self.waiting and is_by_radio else []
        self.waited = self.waited + 1 if still and still == self.waiting else 0
        self.waiting = still if self.waited < LETTER_ROUNDS else []
        return {channel for a, b in self.waiting for channel in np.unique(site.channel_of[a:b]).tolist()}
