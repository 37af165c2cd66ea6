"""A file with the round of each late verdict, so that a restart need not read them all again.

It names the last note and round that it rests on by their digests, and counts only for a log that has those.
"""

import zlib
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Final

import msgspec

from oddspan.api.readings import Placed, SavedReadings
from oddspan.log.record import RoundRecord
from oddspan.runtime.files import write_whole

KEPT_EVERY: Final = 1 << 15
"""So many verdicts take about a second to read. Fewer would have the whole file written more often."""
_FORM: Final = hash((1, 2)).to_bytes(8, signed=True)
"""Change the first number with the form or the rule. Names are hashes, so another Python may differ too."""


class KeptReadings:
    """For one thread at a time."""

    def __init__(
        self, path: Path, readings: SavedReadings, entries: Callable[[range], Sequence[RoundRecord]]
    ) -> None:
        self._path, self._readings, self._entries = path, readings, entries
        self._kept: int | None = None
        """How many verdicts the file has, once it has been looked at."""

    def advance(self, saved: int, late: int) -> bool:
        """As `SavedReadings.advance`."""
        if self._kept is None:
            self._read(saved)
            self._kept = self._readings.taken
        if self._readings.advance(saved, late):
            return True
        if abs(self._readings.taken - self._kept) >= KEPT_EVERY:
            self._kept, placed = self._readings.taken, self._readings.placed()
            body = msgspec.msgpack.encode(placed)
            with suppress(OSError):
                write_whole(self._path, self._seal(body, placed) + body)
        return False

    def _read(self, saved: int) -> None:
        with suppress(OSError, msgspec.DecodeError, OverflowError):
            content = memoryview(self._path.read_bytes())
            placed = msgspec.msgpack.decode(body := content[4:], type=Placed)
            if 0 <= placed.saved <= saved and content[:4] == self._seal(body, placed):
                self._readings.take_up(placed)

    def _seal(self, body: bytes | memoryview, placed: Placed) -> bytes:
        last = self._entries(range(max(placed.saved - 1, 0), placed.saved))
        return zlib.crc32(b"".join([_FORM, *(each.digest for each in last)]), zlib.crc32(body)).to_bytes(4)
