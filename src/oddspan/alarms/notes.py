"""What the replicated log of notes holds: operators' actions, and the webhook's progress."""

from typing import Literal

import msgspec
from msgspec import Struct

from oddspan.errors import DecodeError


class Act(Struct, frozen=True, array_like=True, tag=1):
    """An acknowledgement or, with `rounds`, a shelving for so many rounds. Zero ends a shelving."""

    nonce: bytes
    """Makes a note that was saved twice, or a request that was sent twice, count once."""
    alarms: tuple[str, ...]
    operator: str
    comment: str
    rounds: int | None = None


def change_of(rounds: int | None) -> Literal["acknowledged", "shelved", "unshelved"]:
    """What an `Act` with these `rounds` does."""
    return "acknowledged" if rounds is None else "shelved" if rounds else "unshelved"


class Delivered(Struct, frozen=True, array_like=True, tag=2):
    """The webhook has accepted every delivery up to this one."""

    sequence: int


class Numbering(Struct, frozen=True, array_like=True, tag=3):
    """Later deliveries are numbered above this: a leader's clock, in microseconds since 1970.

    So their numbers go on rising in a new log, and in one that was restored from a backup.
    """

    floor: int


class Pin(Struct, frozen=True, array_like=True, tag=8):
    """A sensor is to be watched whatever its alarms or, unless `pinned`, no longer."""

    nonce: bytes
    sensor: int
    pinned: bool
    operator: str
    comment: str


Content = Act | Delivered | Numbering | Pin
_DECODER: msgspec.msgpack.Decoder[Content] = msgspec.msgpack.Decoder(Content)


def encode_note(note: Content) -> bytes:
    return msgspec.msgpack.encode(note)


def decode_note(data: bytes) -> Content:
    try:
        return _DECODER.decode(data)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DecodeError(f"not a note: {error}") from error
