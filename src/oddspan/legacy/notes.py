"""The notes of 0.3.0: today's actions and deliveries, and a kind that is no longer written."""

import msgspec
from msgspec import Struct

from oddspan.alarms.notes import Action, Delivered
from oddspan.errors import DecodeError


class DeliveryFloor(Struct, frozen=True, array_like=True, tag=3):
    """Later deliveries are numbered above this: a station's clock, in microseconds since 1970.

    So their numbers go on rising in a new log, and in one that was restored from a backup.
    """

    floor: int


Content = Action | Delivered | DeliveryFloor
_DECODER: msgspec.msgpack.Decoder[Content] = msgspec.msgpack.Decoder(Content)


def decode_note(data: bytes) -> Content:
    try:
        return _DECODER.decode(data)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DecodeError(f"not a note: {error}") from error
