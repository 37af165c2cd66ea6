"""What a host remembers of the readings files that it has played, to hold the next one against."""

import logging
import zlib
from pathlib import Path
from typing import Final

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from oddspan.runtime.files import write_whole
from oddspan.site.bookmarks import COUNT, Bookmark

log = logging.getLogger(__name__)

_FILE: Final = "played"


class FileTally(Struct, frozen=True):
    units: dict[int, str]
    """By lane, the last that any file has named."""
    interval_ms: float
    counts: bytes
    """How many readings each of the file's records has."""
    earlier: bytes
    """The same for each interval before its first, as far back as the files have kept to its grid."""

    def until(self, mark: Bookmark) -> NDArray[np.uint32]:
        """All the counts, of which the last is that of the bookmark's record."""
        own = np.frombuffer(self.counts, COUNT)[: mark.count]
        return np.append(np.frombuffer(self.earlier, COUNT), own) if len(own) == mark.count else own[:0]


class FileTallies:
    """By placing. It writes to the first of the hosts' `folders`. No failure here stops a host."""

    def __init__(self, *folders: Path) -> None:
        self._paths = [folder / _FILE for folder in folders]

    def load(self, placing: int) -> FileTally | None:
        for path in self._paths:
            try:
                saved = msgspec.msgpack.decode(zlib.decompress(path.read_bytes()), type=dict[int, FileTally])
            except FileNotFoundError:
                continue
            except (OSError, zlib.error, msgspec.DecodeError) as error:
                log.warning("cannot read %s (%s); carrying on without it", path, error)
                continue
            if placing in saved:
                return saved[placing]
        return None

    def save(self, tallies: dict[int, FileTally]) -> None:
        for path in self._paths[:1]:
            try:
                write_whole(path, zlib.compress(msgspec.msgpack.encode(tallies)))
            except OSError as error:
                log.warning("cannot write %s (%s); carrying on", path, error.strerror)
