"""What simulated hosts add to the gateway port, so that simulated time can keep step with a station's work.

A host says when it waits, and how far it should have come. A station grants it the slot up to which a waiting
gateway may run. The frames that cross between hosts are in `sim.border`.
"""

from collections.abc import Sequence
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct

from oddspan.protocol.downloads import LogEnd, Playing, Waiting
from oddspan.protocol.messages import GatewayToStation, Milliseconds, Slot, StationToGateway
from oddspan.protocol.names import Tick
from oddspan.protocol.radio import LIFE_BITS

Life = Annotated[int, Meta(ge=0, lt=2**LIFE_BITS)]


class Outage(Struct, frozen=True, tag="outage"):
    """A gateway lost power in this slot, or had none when this slot opened a round."""

    gateway: int
    """Its row in the site's list of gateways."""
    slot: Slot


class HostToStation(GatewayToStation):
    outages: list[Outage] = []  # noqa: RUF012
    waiting: bool = False
    """It would like to hear of every new grant."""
    pace: Slot = 0
    """The slot that its wall clock says it should have reached."""
    download: Waiting | Playing | None = None
    """None if it has no readings file."""
    held: bool = False
    """It waits for the others, as the station that it obeys has said."""
    earliest: Slot | None = None
    """While it waits to start: how far it can go back, to play again the rounds that got no verdict."""
    drawn_life: Life = 0
    """While it waits to start: the number that it has drawn for this life."""

    def gateways(self) -> set[int]:
        return super().gateways().union(outage.gateway for outage in self.outages)

    def furthest(self, round_slots: int) -> int:
        return max(super().furthest(round_slots), self.pace)


class StationToHost(StationToGateway):
    grant: Slot = 0
    pace: Slot = 0
    call: Slot = 0
    """A host should report as soon as it reaches this slot, as the station then stops waiting."""
    hold: bool = False
    """The host has come back ahead of the others, and must wait for them."""
    start: Slot = 0
    """Where the station last set simulated time going, after it had stood still."""
    end: LogEnd | None = None
    """The host may not start until its file is placed after this."""
    dated: tuple[Tick, Milliseconds] | None = None
    """The last saved round and its time, or else round 0 and when the log was made."""
    first_drawn_life: Life = 0
    """Of this host. Only the leader of a log's first term says it, so no two lives ever hear their own."""


class Heard(Struct, array_like=True, tag="heard"):
    """A paced host's first words to a radio neighbour, which may have restarted since they last spoke."""

    before: Slot
    """Every frame that it has had from that neighbour was sent before this slot."""


class Mark(NamedTuple):
    """A revision, and the digest of all up to it."""

    revision: Annotated[int, Meta(ge=0)]
    digest: bytes

    def among(self, digests: Sequence[bytes]) -> bool:
        return self.revision < len(digests) and digests[self.revision] == self.digest


class Plays(Struct, array_like=True, tag="plays"):
    """What holds for the frames that a paced host sends from now on."""

    marks: list[Mark]
    """The revisions that may have written to its nodes' flash."""
    manner: str
    """The `[readings]` by which its sensors read."""
    placing: int = 0
    """That of the readings file which they read."""
    log: str = ""
    """That whose rounds they count. Each log has first lives of its own."""
