"""The gateway port: what a station and its gateways say to each other. docs/gateway-port.md has the rules.

A gateway sends every station the same reports: its Answers, and how far its slot clock has come. A station
replies with its words for the gateway, and with the cluster's clock. Simulated hosts add pacing in
`hostlink`.
"""

from typing import Annotated, Final

from msgspec import Meta, Struct

from oddspan.mesh.wire import Answer, Ask, Finish
from oddspan.net.health import HostHealth
from oddspan.site.history import Revision

REPORT_S: Final = 1.0
"""A peer reports at least this often, times `transport.stretch`, and each station replies."""
REPEATED_SLOTS: Final = 1000
"""A station that connects gets the Answers of these 10 s again. After a longer cut another has taken over."""
NEVER: Final = 1 << 62

Slot = Annotated[int, Meta(ge=0, le=NEVER)]
"""Counted from the start of round 0."""
Milliseconds = Annotated[int, Meta(ge=-(2**45), le=2**47)]
"""In a message. The limits keep it within the years that a date can have."""
Saved = tuple[Annotated[int, Meta(ge=0, le=2**40)], Milliseconds]
"""The last round of a log, and its time."""
Words = list[tuple[int, Slot, Ask | Finish]]
"""Each with its gateway's row, and the slot in which it was sent."""


def stage(slot: Slot, round_slots: int) -> tuple[int, bool]:
    """The round, and whether its readings are taken. Until then a standstill can still put them off."""
    return slot // round_slots, slot % round_slots > 0


def to_repeat(held: list[Answer], new: list[Answer], slot: Slot, round_slots: int) -> list[Answer]:
    """Each gateway's last Answer in each recent round, once the `new` ones are told."""
    recent = (each for each in held if (each.round + 1) * round_slots > slot - REPEATED_SLOTS)
    return [*{(each.round, each.gateway): each for each in (*recent, *new)}.values()] if new else held


class Reached(Struct, frozen=True, array_like=True):
    """The round after the last that a gateway knows to be decided, and the log whose number that is."""

    log: str = ""
    last_loss: int = 0
    round: Annotated[int, Meta(ge=0, le=2**40)] = 0
    time_ms: Milliseconds = 0
    """When it learnt that, by its own clock, but not before its station's last saved round."""


class GatewayToStation(Struct, tag="report", omit_defaults=True):
    slot: Slot
    """Its gateways will say nothing more before this slot. Until it runs: how far it had come before."""
    running: bool = True
    """False until a station has told it the clock."""
    told: list[Answer] = []
    dark: list[int] = []
    """Its gateways that cannot answer now, though the clock goes on."""
    health: HostHealth | None = None
    began: tuple[Milliseconds, Milliseconds] | None = None
    """In real time, when the round of `slot` began: how long ago, and at what Unix time by its clock."""
    revision: Annotated[int, Meta(ge=0)] = 0
    """The latest that it knows of, which may not be in force yet."""
    digest: bytes = b""
    """Of all revisions up to that. A peer that leaves it empty vouches for them itself."""
    log: str = ""
    """The log whose rounds its clock counts. A peer that leaves it empty vouches for that too."""
    revisions: list[Revision] = []
    """The first few of those that a station `wants`. A file that is as in the one before is left empty."""
    saved: Saved | None = None
    """As a leader last told it, for a station that is cut off from that."""
    finished: Annotated[int, Meta(ge=0, le=2**40)] = 0
    """The round of the last Finish that a leader has sent it, which may have been saved since."""
    last_loss: int | None = None
    """That of the last station whose log had all its revisions. With None it vouches for them itself."""
    reached: Reached | None = None
    """Before a real gateway's restart, until it runs again."""

    def gateways(self) -> set[int]:
        """Those that it speaks for."""
        return {*self.dark, *(answer.gateway for answer in self.told)}


class Notice(Struct, frozen=True, array_like=True):
    revision: Revision
    """A file that is as in the revision before is left empty."""
    due: Annotated[int, Meta(ge=0, le=2**40)]
    """It takes effect with this round, or with the first to begin once the peer has it."""


class StationToGateway(Struct, tag="reply", omit_defaults=True):
    term: int | None = None
    """Under which the station conducts, if it does. Gateways obey the highest among those connected."""
    words: Words = []
    clock: Slot | None = None
    """The slot in which a gateway should start. None while time stands still."""
    revisions: list[Notice] = []
    """The first few of those that the peer lacks."""
    more: bool = False
    """Others follow, once the peer has reported again."""
    kept: Annotated[int, Meta(ge=1)] | None = None
    """The log has only so many revisions, as after a restore. The peer must forget the others."""
    wants: tuple[Annotated[int, Meta(ge=0)], bytes] | None = None
    """It has no other station to learn from, and asks for those after this revision with this digest."""
    log: str = ""
    """The id of the station's log."""
    afresh: bool = False
    """The peer's clock is ahead of the cluster's. It must forget it, and start as after a reboot."""
    saved: Saved | None = None
    """Only for a real gateway."""
    alone: bool = False
    """It conducts without a pair, and not from a backup. So it may have missed revisions that a peer kept."""
    last_loss: int = 0
    """It changes whenever the log may have lost revisions, as in a restore."""
    digest: bytes = b""
    """Of all its log's revisions, unless that is a backup."""

    def is_of(self, log: str) -> bool:
        """Whether a peer that serves this log, or none yet, may heed it."""
        return not log or self.log in ("", log)

    def leads(self, stations: int) -> bool:
        """Only one log can have a pair, so a peer that serves another goes over to this station's."""
        return self.term is not None and self.term >= stations
