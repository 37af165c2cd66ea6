"""The register's values as bytes. Each is compressed, which gives it a checksum."""

import zlib
from typing import TypeVar

import msgspec
from msgspec import msgpack, structs

from oddspan.exceedances.rule import Burst, Overrun

S = TypeVar("S", Overrun, Burst)


def bytes_of(sensors: int) -> bytes:
    return sensors.to_bytes(-(-sensors.bit_length() // 8), "little")


def set_in(bits: bytes) -> int:
    return int.from_bytes(bits, "little")


def packed(each: Overrun | Burst) -> bytes:
    return zlib.compress(msgpack.encode((structs.replace(each, sensors=0), bytes_of(each.sensors))), 1)


def unpacked(body: object, kind: type[S]) -> S:
    rest, bits = msgpack.decode(unzipped(body), type=tuple[msgspec.Raw, bytes])
    return structs.replace(msgpack.decode(rest, type=kind), sensors=set_in(bits))


def unzipped(body: object) -> bytes:
    """Damage can also change the type of a column."""
    return zlib.decompress(body if isinstance(body, bytes) else b"")
