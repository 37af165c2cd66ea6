"""A sensor's 16 KiB. All that it holds for others shares one pool, so that no mix of duties can pass them.

Before it keeps a frame, it makes room by giving up what will be sent again: first the parcels that it could
not hand on, and then notes. It never gives up a reading that it has taken. If there is still no room, the
oldest unfinished message gives way.
"""

from collections.abc import Iterable
from typing import Final

from oddspan.mesh.collect.carrier import Carrier
from oddspan.mesh.downlink import Porter
from oddspan.mesh.mac.link import Link, Outgoing

STATE_BYTES: Final = 16 * 1024
HISTORY_BYTES: Final = 4 * 1024
"""For its history, and for learning its baseline."""
OWN_BYTES: Final = 4800
"""Its flash with two routes, a census, two plans, and a full cluster's values of two rounds."""
POOL_BYTES: Final = STATE_BYTES - HISTORY_BYTES - OWN_BYTES


class Memory:
    __slots__ = ("_carrier", "_link", "_porter", "history_bytes")

    def __init__(self, link: Link, carrier: Carrier, porter: Porter) -> None:
        self._link, self._carrier, self._porter = link, carrier, porter
        self.history_bytes = 0
        """Short rounds or huge readings can take more than their room while it learns. The pool gives way."""

    def make_room(self, wanted: int) -> bool:
        """For so many bytes of unfinished messages. Returns whether it has."""
        link, cargo, porter = self._link, self._carrier.cargo, self._porter
        excess = wanted + cargo.size - POOL_BYTES
        excess += sum(_size(errand.outgoing) for errand in link.errands)
        excess += max(0, self.history_bytes - HISTORY_BYTES)
        if not porter.is_open and excess + _size(porter.outgoing) > 0:
            porter.give_up()
        return excess <= 0 or cargo.shed_notes(excess)


def _size(messages: Iterable[Outgoing]) -> int:
    return sum(len(payload) for each in messages for payload in each.unacknowledged)
