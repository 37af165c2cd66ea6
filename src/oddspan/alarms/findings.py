"""How events, and the outcomes of actions, are saved in the log.

The rules make a `Finding` of each record that changes anything. A `Findings` note holds those of one stretch
of the log, and counts only if it begins where the last one that counted ends. So any station may save one at
any time: of two for the same stretch the log takes the first, and no event is lost or doubled.

These classes are stored: add fields at the end, with defaults.
"""

import hashlib
from typing import Final, NamedTuple, TypeVar

import msgspec
from msgspec import Raw, Struct

from oddspan.alarms.events import Rise, StoredAction, StoredAlarm, StoredEvent
from oddspan.alarms.works import Booking

T = TypeVar("T")

PART_BYTES: Final = 256 << 10
"""A note that waits is repeated in every beat."""


class LogPosition(NamedTuple):
    """A place in the log, and what was found up to it: how many events, and a checksum of the findings."""

    rounds: int = 0
    notes: int = 0
    events: int = 0
    checksum: int = 0

    @property
    def records(self) -> int:
        return self.rounds + self.notes


class ActionOutcome(NamedTuple):
    """The note of an action, with its deed if it took effect, and otherwise with the reason why not."""

    note: int
    nonce: bytes
    body: bytes
    deed: StoredAction | None
    refusal: str | None


class WorksEvent(NamedTuple):
    """Works were planned or ended, by the act with that number."""

    round: int
    revision: int
    id: int
    booking: Booking
    act: int


class Finding(Struct, array_like=True, omit_defaults=True):
    """What one round or note has changed. Its events make one delivery."""

    events: list[StoredEvent] = []
    outcome: ActionOutcome | None = None
    works: WorksEvent | None = None
    restated: list[StoredAlarm] = []
    """Alarms that have changed without an event of their own."""
    sequence: int | None = None
    """The number that an earlier release gave the delivery."""


class Findings(Struct, frozen=True, array_like=True, omit_defaults=True, tag=20):
    start: LogPosition
    end: LogPosition
    found: list[Raw]
    """Each is a `Finding`."""
    checkpoint: bytes | None = None
    """What the judge remembers at the end, so that no start has to go further back."""
    sequence: int | None = None
    delivered: int | None = None
    """How far an earlier release had numbered its deliveries, and how far they were accepted."""
    keeps_counts: bool = False
    """Only 0.4.1 sets or reads it."""
    state: bytes | None = None
    """The `checkpoint` of 0.5.0 and later. A station of 0.4.1 reads past it, as it could not use it."""


class FindingsPart(Struct, frozen=True, array_like=True, tag=21):
    """Of `Findings` that are too large for one note. They count once all their parts are saved."""

    digest: bytes
    place: int
    count: int
    data: bytes


class Started(Struct, frozen=True, array_like=True, tag=22):
    """A station has started. The first such note ends the part of a log that an earlier release wrote."""

    station: str
    clock_us: int | None
    """Its time since 1970, if it has a webhook. See `FindingTables._take_start`."""
    by_majority: bool = False
    """Its release lets two clocks outvote one that is behind the log. That of 0.4.0 did not."""
    kept: tuple[int, int] | None = None
    """In one note after each accepted loss: from how many rounds and notes the log went on."""


class Paged(Struct, frozen=True, array_like=True, tag=23):
    """These alarms went ahead to the webhook, by rounds that were not judged yet."""

    rises: list[Rise]


def decoded(decoder: msgspec.msgpack.Decoder[T], note: bytes) -> T | None:
    """None for a note of another kind."""
    try:
        return decoder.decode(note)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None


def as_notes(findings: Findings) -> list[bytes]:
    whole = msgspec.msgpack.encode(findings)
    if len(whole) <= PART_BYTES:
        return [whole]
    digest, starts = hashlib.sha256(whole).digest(), range(0, len(whole), PART_BYTES)
    return [
        msgspec.msgpack.encode(FindingsPart(digest, place, len(starts), whole[start : start + PART_BYTES]))
        for place, start in enumerate(starts)
    ]
