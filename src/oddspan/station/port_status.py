"""All that a station's other threads know of its port server.

The port server belongs to its own thread, which publishes one of these in each step. A reader that takes it
once sees a single moment.
"""

from collections.abc import Callable, Mapping
from typing import NamedTuple

from oddspan.api.holdings import Holding
from oddspan.protocol.health import HostHealth
from oddspan.protocol.wire import Fetched
from oddspan.site.history import History


class PortStatus(NamedTuple):
    standstill: str | None
    """Why no round is made, if the peers are the cause."""
    feed_standstill: str | None
    """The same for the fed channels beside the mesh."""
    feed_warning: str | None
    undeclared: tuple[str, ...]
    first_new: int
    """Earlier rounds may have been saved before this port server was made."""
    borrowed: Mapping[bytes, History]
    """By seal, the revisions under which it has withheld verdicts."""
    health: tuple[HostHealth, ...]
    recorded: bool
    """False once a gateway has said that its sensors keep no histories."""
    offers: tuple[Fetched, ...] | None
    """None in lockstep, where the port server itself decides what to fetch."""
    holding: Callable[[int], Holding]
    """Deposits are too large to publish. This only reads one, and may wait for the disk."""
