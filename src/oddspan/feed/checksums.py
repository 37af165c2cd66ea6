"""Finding a change within the lines that have been read, as when a logger's software exports its table anew.

A cursor's mark has only a file's two ends. So each file that has changed is also summed from its top, at a
pace that leaves a large and growing one cheap to follow.
"""

import time
from typing import IO, Final, NamedTuple

from oddspan.feed.text import crc_of

BYTES_PER_S: Final = 1 << 22
"""For all plain files together, and the most at once. A change in a file of 100 MB shows within a minute."""


class Sum(NamedTuple):
    version: tuple[int, ...]
    """The file's, when the sum was begun."""
    offset: int
    crc: int = 0


class Summer:
    def __init__(self) -> None:
        self._room, self._summed_s = BYTES_PER_S, time.monotonic()

    def has_room(self) -> bool:
        before_s, self._summed_s = self._summed_s, time.monotonic()
        self._room = min(self._room + int((self._summed_s - before_s) * BYTES_PER_S), BYTES_PER_S)
        return self._room > BYTES_PER_S // 64

    def further(self, file: IO[bytes], own: Sum, stop: int, at_once: bool) -> Sum:
        """Towards that offset. A compressed file goes `at_once`, as each step would unpack all of it."""
        share = min(stop - own.offset, self._room)
        self._room -= share
        stop = stop if at_once else own.offset + share
        return Sum(own.version, stop, crc_of(file, own.offset, stop, own.crc))
