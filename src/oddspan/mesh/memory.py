"""A sensor's 16 KiB. All that it holds for others shares one pool, so that no mix of duties can pass them.

Before it keeps a frame, it makes room by giving up what will be sent again: first the answers of earlier
passes, then the parcels that it could not hand on, and then notes.
It never gives up a reading that it has taken. If there is still no room, the oldest unfinished message
gives way.
"""

from collections.abc import Callable, Iterable
from typing import Final

from oddspan.mesh.collect.carrier import Carrier
from oddspan.mesh.downlink import Forwarder
from oddspan.mesh.mac.link import Link, Outgoing

STATE_BYTES: Final = 16 * 1024
HISTORY_BYTES: Final = 4 * 1024
"""For its history and its medians, and for learning its baseline."""
OWN_BYTES: Final = 4800
"""Its flash with two routes, a census, two plans, and a full cluster's values of two rounds."""
POOL_BYTES: Final = STATE_BYTES - HISTORY_BYTES - OWN_BYTES


class Memory:
    __slots__ = ("_carrier", "_forwarder", "_history_bytes", "_link")

    def __init__(
        self, link: Link, carrier: Carrier, forwarder: Forwarder, history_bytes: Callable[[], int]
    ) -> None:
        self._link, self._carrier, self._forwarder = link, carrier, forwarder
        self._history_bytes = history_bytes
        """Short rounds, huge readings or learning can take more than their room. The pool gives way."""

    def make_room(self, wanted: int) -> bool:
        """For so many bytes of unfinished messages. Returns whether it has."""
        link, cargo, forwarder = self._link, self._carrier.cargo, self._forwarder
        excess = wanted + cargo.size - POOL_BYTES
        excess += sum(_size(task.outgoing) for task in link.tasks)
        excess += max(0, self._history_bytes() - HISTORY_BYTES)
        if excess + (members := self._carrier.relay.members).known_bytes > 0:
            members.forget()
        if not forwarder.is_open and excess + _size(forwarder.outgoing) > 0:
            forwarder.give_up()
        return excess <= 0 or cargo.shed_notes(excess)


def _size(messages: Iterable[Outgoing]) -> int:
    return sum(len(payload) for each in messages for payload in each.unacknowledged)
