"""What the replicated log of notes holds: operators' actions, and the webhook's progress."""

import msgspec
from msgspec import Struct

from oddspan.errors import DecodeError


class Act(Struct, frozen=True, array_like=True, tag=1):
    """An acknowledgement or, with `rounds`, a shelving for so many rounds. Zero ends a shelving."""

    nonce: bytes
    """Makes a note that was saved twice count once."""
    alarms: tuple[str, ...]
    operator: str
    comment: str
    rounds: int | None = None


class Delivered(Struct, frozen=True, array_like=True, tag=2):
    """The webhook has accepted every delivery up to this one."""

    sequence: int


_DECODER: msgspec.msgpack.Decoder[Act | Delivered] = msgspec.msgpack.Decoder(Act | Delivered)


def encode_note(note: Act | Delivered) -> bytes:
    return msgspec.msgpack.encode(note)


def decode_note(data: bytes) -> Act | Delivered:
    try:
        return _DECODER.decode(data)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DecodeError(f"not a note: {error}") from error
