"""A twig's report in its usual form: the changes since the round before.

A reading travels under a key, `sensor * channels + channel`. A report names its keys only when they differ
from the last round's, and then it goes as a Reply (messages.py). The reference is always the report of the
round just before on the same link. The slot tells both ends which round that is, so there is no version
number to wrap, and a parent that lacks the reference knows it.
"""

from typing import Final

from oddspan.detect.bits import Reader, Writer, unzigzag, zigzag
from oddspan.errors import DecodeError

NO_READING: Final = 2**31
"""Stands for the value of a sensor that had none. No reading can be this large."""

Values = tuple[list[int], list[int]]
"""Keys, and a value for each."""


def encode_changes(values: list[int], before: list[int]) -> bytes:
    """The first bit is 0, which tells these from every other payload."""
    if len(values) == 1:
        code = zigzag(values[0] - before[0])
        return code.to_bytes(code.bit_length() // 8 + 1)
    writer = Writer()
    writer.flag(False)
    writer.rice([zigzag(value - old) for value, old in zip(values, before, strict=True)])
    return writer.to_bytes()


def decode_changes(body: bytes, before: list[int]) -> list[int]:
    if len(before) == 1:
        values = [before[0] + unzigzag(int.from_bytes(body))]
    else:
        reader = Reader(body)
        reader.flag()
        values = [old + unzigzag(code) for old, code in zip(before, reader.rice(len(before)), strict=True)]
    return checked(values)


def checked(values: list[int]) -> list[int]:
    if values and (min(values) < -NO_READING or max(values) > NO_READING):
        raise DecodeError("a value is beyond 32 bits")
    return values
