"""What the stations save: a hash chain of rounds, a second chain of notes, and the log's identity.

Each record holds the digest before it, so one record can be checked alone, and a `LogHead` stands for all
up to it. A round's digest does not depend on the notes. A note holds the number of rounds saved before it,
which puts both chains in one order that is the same on every station.

A *placeholder* stands for a record of which every copy was damaged. It keeps that record's digest, so the
chain stays whole, and its body ends with a seal by which it is checked instead.
"""

import hashlib
import secrets
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime
from typing import Annotated, Final, Literal, NamedTuple, Self

import msgspec
from msgspec import Meta, Struct, structs

MAX_NOTE_BYTES: Final = 1 << 20
LOST_NOTE: Final = "lost-"
"""The id of a note's placeholder is this and its number, unless that note was a late verdict."""
_SEAL: Final = b"placeholder"
SEAL_BYTES: Final = len(_SEAL) + 32
ANOTHER_SITE: Final = (
    "holds the log of another site: the roster, the queries or the length of a round differ. A log of an"
    " earlier release must first be started with the site that it was made for, and can then be revised"
)

Count = Annotated[int, Meta(ge=0, le=2**62)]
Chain = Literal["round", "note"]


def digest_of(*fields: object) -> bytes:
    return hashlib.sha256(msgspec.msgpack.encode(fields)).digest()


class Identity(Struct, frozen=True, array_like=True):
    """Fixed at the first initialisation. Stations work together only if theirs are equal."""

    log: str
    start_s: Annotated[int, Meta(ge=0, le=2**36)]
    """When the log was made, in Unix seconds. Rounds without a time of their own are dated from it."""
    site: str
    """The fingerprint of the site's revision 0."""
    stations: tuple[str, ...]
    """Its first membership."""

    @classmethod
    def new(cls, site: str, stations: Sequence[str], start_time: datetime) -> Self:
        return cls(secrets.token_hex(8), int(start_time.timestamp()), site, tuple(stations))

    @property
    def start_time(self) -> datetime:
        return datetime.fromtimestamp(self.start_s, UTC)

    @property
    def title(self) -> str:
        return f"the log {self.log} of {self.start_time:%F %H:%M} UTC"


class RoundRecord(Struct, frozen=True, array_like=True, tag=0):
    """A saved round."""

    round: Count
    previous: bytes
    digest: bytes
    body: bytes
    """An encoded `Decision`."""

    @property
    def number(self) -> int:
        return self.round

    @property
    def intact(self) -> bool:
        return self.digest == digest_of("round", self.round, self.previous, self.body) or is_placeholder(self)


class Note(Struct, frozen=True, array_like=True, tag=1):
    """A saved note: anything but a round."""

    number: Count
    previous: bytes
    digest: bytes
    body: bytes
    id: str
    rounds_before: Count
    """The note comes after this many rounds, and before the round that has this number."""

    @property
    def intact(self) -> bool:
        fields = (self.number, self.previous, self.body, self.id, self.rounds_before)
        return self.digest == digest_of("note", *fields) or is_placeholder(self)


LogRecord = RoundRecord | Note


class Unchained(NamedTuple):
    """What is to be saved: a round's body or, with an id, a note's."""

    body: bytes
    note_id: str | None = None


class Gap(NamedTuple):
    """A run of placeholders."""

    chain: Chain
    first: Count
    stop: Count


def placeholder(record: LogRecord, digest: bytes) -> LogRecord:
    """`record`, under the digest of the one that it stands for."""
    record = structs.replace(record, digest=digest)
    return structs.replace(record, body=record.body + _SEAL + digest_of("placeholder", record))


def is_placeholder(record: LogRecord) -> bool:
    # A damaged row may hold anything.
    if not (isinstance(record.body, bytes) and record.body.startswith(_SEAL, -SEAL_BYTES)):
        return False
    return record == placeholder(structs.replace(record, body=record.body[:-SEAL_BYTES]), record.digest)


def chain_of(record: LogRecord) -> Chain:
    return "round" if isinstance(record, RoundRecord) else "note"


class LogHead(Struct, frozen=True, array_like=True):
    """The end of both chains: how many records each has, and its last digest."""

    rounds: Count = 0
    round_digest: bytes = b""
    notes: Count = 0
    note_digest: bytes = b""

    @classmethod
    def origin(cls, identity: Identity) -> Self:
        # Without the random part of the identity, so that a repeated run repeats its digests.
        digest = digest_of("origin", identity.start_s, identity.site)
        return cls(0, digest, 0, digest)

    @property
    def size(self) -> int:
        return self.rounds + self.notes

    def length(self, chain: Chain) -> int:
        return self.rounds if chain == "round" else self.notes

    def next_round(self, body: bytes) -> RoundRecord:
        digest = digest_of("round", self.rounds, self.round_digest, body)
        return RoundRecord(self.rounds, self.round_digest, digest, body)

    def next_note(self, note_id: str, body: bytes) -> Note:
        digest = digest_of("note", self.notes, self.note_digest, body, note_id, self.rounds)
        return Note(self.notes, self.note_digest, digest, body, note_id, self.rounds)

    def chained(self, items: Iterable[Unchained]) -> tuple[LogRecord, ...]:
        tip, records = self, list[LogRecord]()
        for body, note_id in items:
            records.append(tip.next_round(body) if note_id is None else tip.next_note(note_id, body))
            tip = tip.after(records[-1:])
        return tuple(records)

    def precedes(self, record: LogRecord) -> bool:
        """Whether `record` is sound and continues the log exactly here."""
        if isinstance(record, RoundRecord):
            fits = (record.round, record.previous) == (self.rounds, self.round_digest)
        else:
            # The place of a lost note among the rounds is not known, so its placeholder has the earliest.
            due = record.rounds_before == self.rounds or (
                record.rounds_before < self.rounds and is_placeholder(record)
            )
            fits = due and (record.number, record.previous) == (self.notes, self.note_digest)
        return fits and record.intact

    def after(self, records: Iterable[LogRecord]) -> "LogHead":
        rounds, round_digest, notes, note_digest = structs.astuple(self)
        for record in records:
            if isinstance(record, RoundRecord):
                rounds, round_digest = record.round + 1, record.digest
            else:
                notes, note_digest = record.number + 1, record.digest
        return LogHead(rounds, round_digest, notes, note_digest)
