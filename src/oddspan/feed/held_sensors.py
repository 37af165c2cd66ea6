"""Readings that waited for a lost baseline under 0.4.1, which kept no copy of the lost revisions.

Their sensors' readings from then on are held, until an operator releases them or drops them.
"""

import sys
from typing import Final

from msgspec import Struct

from oddspan.feed.spool import FeedSpool

NEVER: Final = 2**32
"""Beyond any revision."""
LATEST: Final = -1
CAUSE: Final = (
    "readings are held as a restore has lost their baseline, channel or range; save a revision that has the"
    " right one, and release them"
)


class HeldSensors(Struct):
    first: int
    """The place from which they are held."""
    names: list[str]
    revision: int = NEVER
    """The first that may take them. The feed puts a number in place of LATEST."""
    stop: int = sys.maxsize
    """The place up to which they have been dropped."""

    @classmethod
    def of(cls, spool: FeedSpool) -> "HeldSensors | None":
        return spool.recall("held sensors", cls)

    @property
    def is_held(self) -> bool:
        return self.revision == NEVER and self.stop == sys.maxsize

    def save(self, spool: FeedSpool) -> None:
        spool.remember("held sensors", self)
