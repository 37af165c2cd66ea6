"""How far a file has been read, and by what its content is known."""

from typing import IO

from msgspec import Struct, field

from oddspan.feed.spool import draw_id
from oddspan.feed.text import mark_of


class Cursor(Struct):
    stream: int = field(default_factory=draw_id)
    offset: int = 0
    row: int = 1
    mark: bytes = b""
    inode: int = 0
    modified_ns: int = 0
    done: tuple[int, ...] = ()
    """The file's version when it had nothing more to give."""
    first: int = 0
    """Where its text begins."""
    dated: bool = True
    """Its last line has a time, so it has come further than a head."""
    target: bytes = b""
    """Where the file really is."""
    line_bytes: int = 0
    """Of its longest line."""
    source: bytes = b""
    """The one that its stream began in."""
    is_gone: bool = False
    crc: int | None = None
    """Of all its text before the offset. A cursor of 0.5.0 has none, until its file has been summed."""
    version: tuple[int, ...] = ()
    summed: tuple[int, ...] = ()
    """The file's version when it was last read, and the last that had that sum."""
    is_rewound: bool = False
    """Its lines have changed. They are read again under the head that lay above them."""

    def mark_in(self, file: IO[bytes]) -> bytes:
        return mark_of(file, self.offset, self.line_bytes)
