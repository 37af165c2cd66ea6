"""Reading the JSON that a station serves, or that a run has written."""

from typing import TypeVar

import msgspec

from oddspan.errors import UserError

T = TypeVar("T")


def decode(body: bytes, kind: type[T], name: str = "") -> T:
    """An error calls it by that `name`, or else by its kind's."""
    try:
        return msgspec.json.decode(body, type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise UserError(f"not a valid {name or kind.__name__.lower()}: {error}") from None


class _Numbered(msgspec.Struct):
    round: int


def round_of(served: bytes | msgspec.Raw) -> int:
    """Of any JSON that has one. Raises UserError."""
    return decode(bytes(served), _Numbered, "round").round
