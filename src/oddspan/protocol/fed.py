"""What a feed and a station add to the messages of the gateway port.

A feed has every value, so it sends verdicts in place of Answers. It numbers them, and repeats each until a
station says that the log holds it. The log saves a verdict once, however often it comes.

A feed that is new, or whose log has been restored, asks the leader what the log holds.
"""

from typing import Annotated, Final

from msgspec import Meta, Struct

from oddspan.protocol.names import RoundName

RECALLED_LATE: Final = 64

Serial = Annotated[int, Meta(ge=0, le=2**62)]


class FedVerdict(Struct, frozen=True, array_like=True):
    serial: Serial
    digest: bytes
    """Of all revisions up to the one that it was judged under."""
    body: bytes
    """An encoded `Decision`, with its name and its time."""


class Fed(Struct, frozen=True, omit_defaults=True):
    start: int
    """Drawn at each start of the feed. Serials count only within it."""
    first: Serial
    """The first verdict that it does not know to be saved."""
    verdicts: list[FedVerdict] = []
    standstill: str | None = None
    """Why it makes no rounds."""
    warning: str | None = None
    asks: tuple[Serial, Serial] | None = None
    """For a `LogPage`, after so many rounds and so many late verdicts."""
    recalls: Annotated[int, Meta(ge=0, le=2**47)] | None = None
    """It asks for the saved rounds from this time on, in Unix milliseconds."""
    recalls_late: Annotated[list[bytes], Meta(max_length=RECALLED_LATE)] = []
    """And for the late verdicts with these digests."""
    last_loss: int | None = None
    """That of the log for which it has made its verdicts."""
    undeclared: list[str] = []
    """How it reads the sources that have no declaration."""


class LogEntry(Struct, frozen=True, array_like=True):
    """What a saved round or late verdict covers."""

    name: RoundName
    time_ms: int | None
    revision: int
    lacking: list[tuple[int, int]] | None
    """The ranges of sensors without a reading. None stands for all."""
    digest: bytes = b""
    """Only of a late verdict."""
    no_reading: list[tuple[int, int]] = []
    """The ranges of sensors that it has heard without a reading."""


class LogPage(Struct, frozen=True):
    """From a leader that has nothing left to save. The page after the log's end is empty."""

    asked: tuple[Serial, Serial]
    last_loss: int
    rounds: list[LogEntry]
    late: list[LogEntry]


class Recalled(Struct, frozen=True):
    asked_ms: int
    rounds: list[bytes]
    """The first few, each an encoded `Decision`."""
    late: list[tuple[bytes, bytes]] = []
    """The first few digests, each with its verdict, which is empty if the log lacks it."""


class Receipt(Struct, frozen=True, omit_defaults=True):
    start: int
    wanted: Serial
    """The station takes verdicts only in order, and this is the next."""
    unsaved: Serial
    """All before this one are saved."""
    watched: tuple[int, ...] = ()
    """The sensors whose values a round must keep."""
    page: LogPage | None = None
    recalled: Recalled | None = None
    last_late: bytes = b""
    """The digest of the log's last late verdict as this feed came. A spool that lacks it is an old copy."""
