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
