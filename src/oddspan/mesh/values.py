"""A twig's report in its usual form: the changes since the round before.

A reading travels under a key, `sensor * channels + channel`. Keys are sent only when they join a report. The
reference is always the report of the round just before on the same link. The slot tells both ends which
round that is, so there is no version number to wrap, and a parent that lacks the reference knows it.
"""

from functools import lru_cache
from operator import add, sub
from typing import Final

from msgspec import Struct

from oddspan.detect.bits import Reader, Writer, unzigzag, zigzag
from oddspan.errors import DecodeError

NO_READING: Final = 2**31
"""Stands for the value of a sensor that had none. No reading can be this large."""

Values = tuple[list[int], list[int]]
"""Keys, and a value for each."""

# Changes are nearly always small, and a look-up is quicker than a call.
_code_of: Final = lru_cache(4096)(zigzag)
_change_of: Final = lru_cache(4096)(unzigzag)


class Edits(Struct, frozen=True):
    """Turns the last round's report into this one's when their keys differ. New entries travel whole."""

    dropped: list[int]
    """Positions in the old report."""
    added: list[int]
    """Positions in the new one."""
    changes: bytes
    """Of the entries that stay."""


def encode_changes(values: list[int], before: list[int]) -> bytes:
    """The first bit is 0, which tells these from every other payload."""
    if len(values) == 1:
        code = zigzag(values[0] - before[0])
        return code.to_bytes(code.bit_length() // 8 + 1)
    writer = Writer()
    writer.flag(False)
    writer.rice(list(map(_code_of, map(sub, values, before))))
    return writer.to_bytes()


def decode_changes(body: bytes, before: list[int]) -> list[int]:
    if len(before) == 1:
        value = before[0] + unzigzag(int.from_bytes(body))
        return [value] if -NO_READING <= value <= NO_READING else checked([value])
    reader = Reader(body)
    reader.flag()
    return checked(list(map(add, before, map(_change_of, reader.rice(len(before))))))


def checked(values: list[int]) -> list[int]:
    if values and (min(values) < -NO_READING or max(values) > NO_READING):
        raise DecodeError("a value is beyond 32 bits")
    return values


def edit(report: Values, before: Values) -> tuple[Edits, Values]:
    """Returns the edits and the added entries. An entry that has moved is dropped and added."""
    was_at = {key: position for position, key in enumerate(before[0])}
    kept: dict[int, int] = {}
    added, last = [], -1
    for position, (key, value) in enumerate(zip(*report, strict=True)):
        if was_at.get(key, -1) > last:
            last = was_at[key]
            kept[last] = value
        else:
            added.append(position)
    dropped = [position for position in range(len(before[0])) if position not in kept]
    changes = encode_changes(list(kept.values()), [before[1][position] for position in kept])
    return Edits(dropped, added, changes), ([report[0][at] for at in added], [report[1][at] for at in added])


def apply(edits: Edits, added: Values, before: Values) -> Values:
    dropped = set(edits.dropped)
    kept = [position for position in range(len(before[0])) if position not in dropped]
    keys = [before[0][position] for position in kept]
    values = decode_changes(edits.changes, [before[1][position] for position in kept])
    if len(edits.added) != len(added[0]):
        raise DecodeError("edits name more or fewer entries than came with them")
    for position, key, value in zip(edits.added, *added, strict=True):
        if not 0 <= position <= len(keys):
            raise DecodeError("an entry is added outside its report")
        keys.insert(position, key)
        values.insert(position, value)
    return keys, values
