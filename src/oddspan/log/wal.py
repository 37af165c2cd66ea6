"""A store's write-ahead log, read by SQLite's published file format.

After a crash SQLite takes the first frame with a wrong checksum for the log's end, and says nothing. That is
right for a write that was cut off. If a later write follows, confirmed data would be dropped.
"""

from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.log.file_identity import WAL

PAGE_BYTES: Final = 16384
"""A page of 4 KiB holds two typical rounds and wastes a quarter of itself."""
CUT_SHORT: Final = "its write-ahead log is damaged, which cuts off its latest records"
_HEADER_BYTES: Final = 32
_FRAME_HEADER_BYTES: Final = 24


class WalFrame(NamedTuple):
    number: int
    """Its page's."""
    page: bytes
    commits: bool
    sound: bool
    """Its checksum follows from that of the frame before."""
    salt: bytes


def frames(store: Path) -> Iterator[WalFrame]:
    """First the header, as a frame of page 0. What is left from before the log last began anew is skipped."""
    with suppress(FileNotFoundError), open(f"{store}{WAL}", "rb") as file:
        if len(header := file.read(_HEADER_BYTES)) < _HEADER_BYTES:
            return
        salt, before = header[16:24], header[24:]
        orders = (each for each in "<>" if any(header) and _checksum(bytes(8), header[:24], each) == before)
        order = next(orders, None)
        yield WalFrame(0, b"", False, order is not None, salt)
        while len(frame := file.read(_FRAME_HEADER_BYTES + PAGE_BYTES)) == _FRAME_HEADER_BYTES + PAGE_BYTES:
            head, page = frame[:_FRAME_HEADER_BYTES], frame[_FRAME_HEADER_BYTES:]
            sound = any(head) and _checksum(before, head[:8] + page, order or "=") == head[16:]
            if order is None and sound:  # The header's salt is in doubt, and its frames come first.
                order, salt = "=", head[8:16]
            if order is None or head[8:16] == salt:
                yield WalFrame(int.from_bytes(head[:4]), page, any(head[4:8]), sound, salt)
            else:
                yield WalFrame(0, b"", False, False, salt)
            before = head[16:]


def is_cut_short(store: Path) -> bool:
    """Damage within the last write looks as if that had been cut off, and does not count."""
    # A running station may write a frame just after it was read, but not the same one twice.
    return (found := _cut(store)) is not None and found == _cut(store)


def _cut(store: Path) -> tuple[bytes, int] | None:
    """The first unsound frame, if the write that it belongs to was synced, as another went on from it."""
    first, committed = None, False
    for index, frame in enumerate(frames(store)):
        if first and committed and frame.sound:
            return first
        first = first or (None if frame.sound else (frame.salt, index))
        committed = frame.commits
    return None


def _checksum(before: bytes, data: bytes, order: str) -> bytes:
    """Each sum is the next word plus the two sums before it, so the words have Fibonacci weights."""
    words = np.concatenate([np.frombuffer(before, ">u4"), np.frombuffer(data, f"{order}u4")], dtype=np.uint32)
    return (_weights(len(words)) @ words).astype(">u4").tobytes()


@cache
def _weights(count: int) -> NDArray[np.uint32]:
    """For the last two sums. The first two of the words are the sums to begin with."""
    numbers = [0, 1]
    while len(numbers) < count:
        numbers.append((numbers[-1] + numbers[-2]) % 2**32)
    rows = ([numbers[last - 1], *numbers[last:0:-1]] for last in (count - 2, count - 1))
    return np.array([row + [0] * (count - len(row)) for row in rows], np.uint32)
