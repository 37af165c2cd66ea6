"""Frequencies, and the other choices that two nodes must make alike without talking."""

from collections.abc import Iterable
from hashlib import shake_128
from itertools import accumulate
from typing import Final

from oddspan.protocol.radio import FREQUENCIES

_LENGTH: Final = 65521
"""A prime, so that no round or period repeats a short run of frequencies."""
_LEAST_HOP: Final = 4
"""Interference takes bands, so a retry in the next slot is at least this many frequencies away."""
_HOPS: Final = (
    _LEAST_HOP + byte % (FREQUENCIES + 1 - 2 * _LEAST_HOP) for byte in shake_128().digest(_LENGTH)
)
_SEQUENCE: Final = bytes(total % FREQUENCIES for total in accumulate(_HOPS))
_NODE_STRIDE: Final = 1237
SLOW_BEAT: Final = 3
"""A node that has long awaited a call listens in one beat of so many, which makes the wait cheaper."""
_RETRY_STEPS: Final = (0, 6, 2, 10, 5, 12, 1, 8)
_RETRY_SPREAD: Final = 4


def frequency(node: int, slot: int) -> int:
    """A frame goes on its receiver's frequency, and a broadcast on its sender's."""
    return _SEQUENCE[(slot + node * _NODE_STRIDE) % _LENGTH]


def retry_frequency(node: int, first: int, attempt: int) -> int:
    """For a frame that was first tried in slot `first`. Each try is far from the last.

    Its step is partly drawn, or two families that have collided would do so in every try.
    """
    step = attempt and _RETRY_STEPS[attempt] + draw(_RETRY_SPREAD, node, first, attempt)
    return (frequency(node, first) + step) % FREQUENCIES


def cells(node: int, base: int, slots: Iterable[int]) -> list[int]:
    """For a LISTEN on this node's frequencies, in slots that count from `base`."""
    start = base + node * _NODE_STRIDE
    return [slot << 4 | _SEQUENCE[(start + slot) % _LENGTH] for slot in slots]


def beacon_frequency(node: int, turn: int) -> int:
    """One of two, by the parity of `turn`. A train cannot hop, as a scanner does not know the slot."""
    return frequency(node, turn & 1)


def draw(choices: int, *salt: int) -> int:
    """A number below `choices` that looks random, and depends on `salt` alone."""
    word = hash(salt)
    return ((word ^ word >> 29) * 0xBF58476D1CE4E5B9 >> 40 & 0xFFFFFFFF) % choices


def beats_of(node: int, beat: int, start: int, end: int) -> range:
    """The slots in which a node listens while it awaits a message."""
    return range(start + (draw(beat, node) - start) % beat, end, beat)
