"""What stations send each other. Any message may be lost, repeated or late."""

from collections.abc import Callable, Iterable, Iterator
from typing import Annotated, Final, TypeVar

from msgspec import Meta, Struct

from oddspan.log.calendar import Sighting
from oddspan.log.disks import Disks
from oddspan.log.draft import Draft
from oddspan.log.membership import Waiver
from oddspan.log.record import Chain, Count, Gap, Identity, LogHead, LogRecord, Unchained
from oddspan.log.replica import ReplicaReport, Role
from oddspan.protocol.names import Names

CHUNK_RECORDS: Final = 2048
"""The most records in one message of catching up. More is faster, and holds up the sender for longer."""
BATCH_ROUNDS: Final = 128
"""The most rounds in one proposal or offer. More clears a backlog in fewer syncs, with larger beats."""
MESSAGE_BYTES: Final = 1 << 20
"""A list of records or drafts ends with the one that takes it past this size."""

Reach = Annotated[int, Meta(ge=-1, le=2**62)]


_Bodied = TypeVar("_Bodied", bound=LogRecord | Draft | Unchained)


def bounded(items: Iterable[_Bodied], most_bytes: int = MESSAGE_BYTES) -> Iterator[_Bodied]:
    """As many as fit in a message, and always one."""
    size_bytes = 0
    for item in items:
        yield item
        size_bytes += len(item.body)
        if size_bytes >= min(most_bytes, MESSAGE_BYTES):
            return


class Offer(Struct, frozen=True, array_like=True):
    """A part of a station's queue: the first `drafts` from position `first` on, and how many follow them."""

    drafts: tuple[Draft, ...]
    rest: Count = 0
    first: Count = 0

    def first_wanted(self, settles: Callable[[Draft], bool]) -> int:
        end = self.drafts[-1].position + 1 if self.drafts else self.first
        return next((draft.position for draft in self.drafts if not settles(draft)), end)


class Standing(Struct, frozen=True, array_like=True):
    """What a station could do for the others. The fields are as in `Heartbeat`."""

    reach: Reach
    fit: bool
    votes: bool
    frontier: Count
    placing: Count
    queued: Count
    names: Names
    offer: Offer | None
    has_feed: bool = False


class Heartbeat(Struct, frozen=True, array_like=True, tag="beat"):
    """Everything that a station has to say to one peer. Each beat replaces the last."""

    identity: Identity | None
    report: ReplicaReport
    hears: bool = False
    """It has lately heard the receiver."""
    led: bool = False
    """It leads or campaigns, or has a link both ways to a station that does."""
    pair: tuple[Annotated[int, Meta(ge=0, le=2)], ...] = ()
    """The seats of the leader and its partner, if it is the leader or linked to it and they can save."""
    reach: Reach = 0
    """How many gateways it is connected to, or -1 while it is far behind or cannot open its store."""
    frontier: Count = 0
    """How many rounds its log would have, if that took its own queue alone."""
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
    third: Standing | None = None
    """That of the station which neither sends nor gets this, passed on in case those two have no link."""
    disks: Disks = Disks()
    gaps: tuple[Gap, ...] = ()
    """Where its log has placeholders."""
    placing: Count = 0
    """The latest that its log has. A later one makes its queue late, and its `frontier` void."""
    queued: Count = 0
    """How many drafts it holds."""
    names: Names = ()
    """Of the last rounds in its log and its queue."""
    wanted: Count = 0
    """Its log needs nothing from before this position in the receiver's queue."""
    bars: dict[str, str] = {}
    """By the id of one of its `notes`, that of a note after which it must not be saved."""
    listed: tuple[str, ...] = ()
    """The stations in its cluster file. A release that knows of no membership gives none."""
    waiver: Waiver | None = None
    has_feed: bool = False
    """A feed beside a mesh is connected to it."""

    def omits(self, name: str) -> bool:
        """Whether the sender's cluster file has no such station, as it is a copy."""
        return bool(self.listed) and name not in self.listed

    @property
    def leads(self) -> bool:
        """Or campaigns."""
        return self.report.role >= Role.CANDIDATE

    @property
    def standing(self) -> Standing | None:
        """None if the sender does not hear the receiver, or cannot tell what it holds."""
        if not self.hears or (self.stalled and self.reach < 0):
            return None
        votes = self.report.role is not Role.RECOVERING
        queue = self.frontier, self.placing, self.queued, self.names, self.offer
        return Standing(self.reach, self.fit, votes, *queue, self.has_feed)


class Fetch(Struct, frozen=True, array_like=True, tag="fetch"):
    """Asks for what was saved after a tip."""

    after: LogHead
    most_bytes: Count = MESSAGE_BYTES


class Chunk(Struct, frozen=True, array_like=True, tag="chunk"):
    log: str
    after: LogHead
    records: tuple[LogRecord, ...]


class RepairRequest(Struct, frozen=True, array_like=True, tag="mend"):
    """Asks for sound copies of the records from one that is damaged."""

    chain: Chain
    first: Count


class RepairReply(Struct, frozen=True, array_like=True, tag="patch"):
    log: str
    records: tuple[LogRecord, ...]
    late: bool = False
    """The note that was asked for is damaged here too, but is known to be a late verdict."""


TokenMark = tuple[Count, bytes]
"""Names a user's token, and gives nothing of its secret away."""


class ClockSample(Struct, frozen=True, array_like=True, tag="clock"):
    """A station asks for another's wall clock, or answers. This shares the log's connections."""

    asked_s: float
    """By the asker's monotonic clock."""
    wall_s: float | None = None
    """None in a request."""
    users: Count | None = None
    """How many changes of users the sender knows. An answer has that only if its `ended` is complete."""
    ended: tuple[TokenMark, ...] = ()
    """From a station that knows more, the tokens that have ended. No disk can hold this message up."""
    contacts: tuple[tuple[str, str, str], ...] = ()
    """In a request, while the asker's file lacks one: the name, address and URL of each station, in order."""


Message = Heartbeat | Fetch | Chunk | RepairRequest | RepairReply
