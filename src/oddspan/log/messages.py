"""What stations send each other. Any message may be lost, repeated or late."""

from typing import Annotated, Final

from msgspec import Meta, Struct

from oddspan.log.calendar import Sighting
from oddspan.log.disks import Disks
from oddspan.log.record import Chain, Count, Gap, Identity, LogRecord, Tip
from oddspan.log.replica import ReplicaReport, Role
from oddspan.net.port import Milliseconds

CHUNK_RECORDS: Final = 2048
"""The most records in one message of catching up. More is faster, and holds up the sender for longer."""
BATCH_ROUNDS: Final = 128
"""The most rounds in one proposal or offer. More clears a backlog in fewer syncs, with larger beats."""
MESSAGE_BYTES: Final = 1 << 20
"""A list of records or drafts ends with the one that takes it past this size."""

Reach = Annotated[int, Meta(ge=-1, le=2**62)]


class Draft(Struct, frozen=True, array_like=True):
    """A pending round: decided, but not saved."""

    round: Count
    merit: tuple[Count, Count]
    """Of two drafts for a round, the one with the greater merit is saved."""
    body: bytes
    even_ms: Milliseconds | None = None
    """If the clocks were set back: its time, had the log that its station knew gone on evenly."""


class Offer(Struct, frozen=True, array_like=True):
    """All the pending rounds that a station has from `first` up to, but not including, `end`."""

    first: Count
    end: Count
    drafts: tuple[Draft, ...]
    clocked: bool = True
    """Their times are by the clocks. The readings' own say nothing of which came first."""


class Standing(Struct, frozen=True, array_like=True):
    """What a station could do for the others. The fields are as in `Beat`."""

    reach: Reach
    fit: bool
    votes: bool
    saved: Count
    frontier: Count
    offer: Offer | None


class Beat(Struct, frozen=True, array_like=True, tag="beat"):
    """Everything that a station has to say to one peer. Each beat replaces the last."""

    identity: Identity | None
    report: ReplicaReport
    hears: bool = False
    """It has lately heard the receiver."""
    led: bool = False
    """It leads or campaigns, or has a link both ways to a station that does."""
    pair: tuple[Annotated[int, Meta(ge=0, le=2)], ...] = ()
    """The leader and its partner, if it is the leader or linked to it and they can save."""
    reach: Reach = 0
    """How many gateways it is connected to, or -1 while it is far behind or cannot open its store."""
    frontier: Count = 0
    """The first round after all that it has saved or holds as pending."""
    lag_s: Annotated[float, Meta(ge=0, le=60)] = 0.0
    """How long its writes have lately kept it silent."""
    stalled: bool = False
    """It cannot write. It only answers those that recover, and offers its pending rounds."""
    offer: Offer | None = None
    notes: tuple[tuple[str, bytes], ...] = ()
    """Notes that wait to be saved, as id and body."""
    fit: bool = True
    """It could do a leader's whole job."""
    sound: bool = True
    """It knows of no damage in its store."""
    sighting: Sighting | None = None
    """When the latest round began, by its clock."""
    poll: Count = 0
    """The number of its latest poll of how far the log may reach."""
    poll_echo: tuple[int, Count] | None = None
    """The start and the `poll` of the last beat that it heard from the receiver."""
    frontier_ms: Milliseconds | None = None
    """The time of its last pending round, if that is by the clocks."""
    third: Standing | None = None
    """That of the station which neither sends nor gets this, passed on in case those two have no link."""
    disks: Disks = Disks()
    gaps: tuple[Gap, ...] = ()
    """Where its log has placeholders."""
    frontier_even_ms: Milliseconds | None = None
    """The `even_ms` of its last pending round."""

    @property
    def standing(self) -> Standing | None:
        """None if the sender does not hear the receiver, or cannot tell what it holds."""
        if not self.hears or (self.stalled and self.reach < 0):
            return None
        votes, saved = self.report.role is not Role.RECOVERING, self.report.state.saved.rounds
        return Standing(self.reach, self.fit, votes, saved, self.frontier, self.offer)


class Fetch(Struct, frozen=True, array_like=True, tag="fetch"):
    """Asks for what was saved after a tip."""

    after: Tip


class Chunk(Struct, frozen=True, array_like=True, tag="chunk"):
    log: str
    after: Tip
    records: tuple[LogRecord, ...]


class Mend(Struct, frozen=True, array_like=True, tag="mend"):
    """Asks for sound copies of the records from one that is damaged."""

    chain: Chain
    first: Count


class Patch(Struct, frozen=True, array_like=True, tag="patch"):
    log: str
    records: tuple[LogRecord, ...]


class ClockSample(Struct, frozen=True, array_like=True, tag="clock"):
    """A station asks for another's wall clock, or answers. This shares the log's connections."""

    asked_s: float
    """By the asker's monotonic clock."""
    wall_s: float | None = None
    """None in a request."""


Message = Beat | Fetch | Chunk | Mend | Patch
