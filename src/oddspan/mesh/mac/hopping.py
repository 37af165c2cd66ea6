"""Frequencies, and the other choices that two nodes must make alike without talking."""

from functools import lru_cache
from hashlib import shake_128
from typing import Final

from oddspan.mesh.radio import FREQUENCIES

EVERYONE: Final = -1
"""Stands for a node where the listener cannot know who will send."""
_LENGTH: Final = 8191
"""A prime, so that no round or period repeats a short run of frequencies."""
_SEQUENCE: Final = bytes(byte % FREQUENCIES for byte in shake_128(b"hopping").digest(_LENGTH))


def frequency(node: int, slot: int) -> int:
    return _SEQUENCE[(slot + node * 1237) % _LENGTH]


@lru_cache(maxsize=256)
def cells(node: int, first: int, count: int, stride: int = 1) -> tuple[int, ...]:
    """For a LISTEN whose base is `first`. Siblings ask for the same ones, as do all who await an offer."""
    return tuple([at * FREQUENCIES + frequency(node, first + at) for at in range(0, count * stride, stride)])


@lru_cache(maxsize=256)
def cells_at(node: int, first: int, offsets: tuple[int, ...], now: int, end: int) -> tuple[int, ...]:
    """The same for these offsets from `first`, as far as they fall from `now` to before `end`."""
    return tuple(
        [at * FREQUENCIES + frequency(node, first + at) for at in offsets if now <= first + at < end]
    )


def beacon_frequencies(node: int) -> tuple[int, int]:
    """They cannot hop, as a scanner does not know the slot. They lie far apart, as jammers take bands."""
    first = frequency(node, 0)
    return first, (first + FREQUENCIES // 4 + draw(FREQUENCIES // 2 + 1, node)) % FREQUENCIES


def draw(choices: int, *salt: int) -> int:
    """A number below `choices` that looks random, and depends on `salt` alone."""
    word = hash(salt)
    return ((word ^ word >> 29) * 0xBF58476D1CE4E5B9 >> 40 & 0xFFFFFFFF) % choices
