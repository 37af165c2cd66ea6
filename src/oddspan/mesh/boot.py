"""What any firmware needs to boot from flash."""

from typing import TypeVar

import msgspec

from oddspan.errors import DecodeError
from oddspan.protocol.radio import Steps

T = TypeVar("T")


def read_flash(flash: bytes, kind: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(flash, type=kind)
    except msgspec.DecodeError as error:
        raise DecodeError(f"damaged flash: {error}") from error


class Unrouted:
    """A sensor to which the survey found no path. Links are never created, so its radio stays off."""

    def run(self, slot: int | None) -> Steps[None]:
        yield from ()

    def flash(self) -> bytes:
        return b""
