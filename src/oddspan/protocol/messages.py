"""The gateway port: what a station and its gateways say to each other. docs/gateway-port.md has the rules.

A gateway sends every station the same reports: its Answers, and how far its slot clock has come. A station
replies with its words for the gateway, and with the cluster's clock. Simulated hosts add pacing in
`hostlink`.
"""

from typing import Annotated, Final

from msgspec import Meta, Struct

from oddspan.protocol.fed import Fed, Receipt
from oddspan.protocol.health import HostHealth
from oddspan.protocol.medians import MedianBatch
from oddspan.protocol.names import FIRST_CLOCK, Clock, Names, RoundName, Tick
from oddspan.protocol.wire import Answer, Ask, Finish
from oddspan.site.history import SiteRevision

REPORT_S: Final = 1.0
"""A peer reports at least this often, times `transport.stretch`, and each station replies."""
REPEATED_SLOTS: Final = 1000
"""A station that connects gets the Answers of these 10 s again. After a longer cut another has taken over."""
LEAD_ROUNDS: Final = 2
"""A revision takes effect so many rounds after the present one, so every peer has a whole round to get it."""
NEVER: Final = 1 << 62
LAST_RESORT: Final = -1
"""The term of a station whose log hangs. Nobody sees its verdicts meanwhile, so any other goes first."""

Slot = Annotated[int, Meta(ge=0, le=NEVER)]
"""Counted from the start of its clock's tick 0."""
Milliseconds = Annotated[int, Meta(ge=-(2**45), le=2**47)]
"""In a message. The limits keep it within the years that a date can have."""
Saved = tuple[RoundName, Milliseconds]
"""The last round of a log, and its time."""
Word = tuple[int, Slot, Ask | Finish]
"""With its gateway's row, and the slot in which it was sent."""
Words = list[Word]


def stage(slot: Slot, round_slots: int) -> tuple[int, bool]:
    """The round, and whether its readings are taken. Until then a standstill can still put them off."""
    return slot // round_slots, slot % round_slots > 0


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
    revisions: list[SiteRevision] = []
    """The first few of those that a station `wants`. A file that is as in the one before is left empty."""
    saved: Saved | None = None
    """As a leader last told it, for a station that is cut off from that."""
    last_loss: int | None = None
    """That of the last station whose log had all its revisions. With None it vouches for them itself."""
    clock_id: Clock = FIRST_CLOCK
    """The clock that counts `slot`, and the rounds of its Answers."""
    after: dict[Tick, Names] = {}
    """For the tick of each Answer, the rounds of other clocks that it knew of before it took the readings."""
    known: Names = ()
    """Those that it knows of now. A round that gets no Answer comes after them."""
    sent_ms: Milliseconds | None = None
    """By its own steady clock. Replies echo it."""
    fed: Fed | None = None
    """From a feed, which has no slot clock and tells no Answers."""
    not_before_ms: dict[str, Milliseconds] = {}
    """By station, the `sent_ms` of its last reply and the time since. So it can tell a delay from a drift."""
    medians: list[MedianBatch] = []
    """For the archive. Their revisions are among those that it knows of."""

    def furthest(self, round_slots: int) -> int:
        """The last slot that it speaks of."""
        return max([self.slot, *(answer.round * round_slots for answer in self.told)])

    def gateways(self) -> set[int]:
        """Those that it speaks for."""
        return {*self.dark, *(answer.gateway for answer in self.told)}


class Notice(Struct, frozen=True, array_like=True):
    revision: SiteRevision
    """A file that is as in the revision before is left empty."""
    due: Annotated[int, Meta(ge=0, le=2**40)]
    """It takes effect with this round, or with the first to begin once the peer has it."""


class StationToGateway(Struct, tag="reply", omit_defaults=True):
    term: int | None = None
    """Under which the station conducts, if it does."""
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
    saved: Saved | None = None
    """Only for a real gateway."""
    alone: bool = False
    """It conducts without a pair, and not from a backup. So it may have missed revisions that a peer kept."""
    last_loss: int = 0
    """It changes whenever the log may have lost revisions, as in a restore."""
    digest: bytes = b""
    """Of all its log's revisions, unless that is a backup."""
    clock_id: Clock = FIRST_CLOCK
    """The clock that counts its slots and rounds."""
    names: Names = ()
    """The latest rounds that it knows to have begun."""
    echo_ms: Milliseconds | None = None
    """The `sent_ms` of the peer's last report, so `clock` is no older than that."""
    leads: bool = False
    """Only one log can have a leader, so a peer that serves another goes over to this station's."""
    borrows: bool = False
    """It conducts by a revision that its log lacks, or as the LAST_RESORT."""
    receipt: Receipt | None = None
    """For a feed."""
    sent_ms: Milliseconds | None = None
    """For a real gateway, by the station's steady clock."""
    wall_s: float | None = None
    """For a feed, the station's Unix time."""
    archived: list[bytes] = []
    """The digests of the peer's batches of medians that the pair has saved."""
    answered: RoundName | None = None
    """For a real gateway that is not running, the last round that it has answered this station."""

    def is_of(self, log: str) -> bool:
        """Whether a peer that serves this log, or none yet, may heed it."""
        return not log or self.log in ("", log)

    @property
    def rank(self) -> tuple[bool, bool, int]:
        """A peer obeys the connected station that conducts with the highest."""
        return self.leads, not self.borrows, self.term or 0
