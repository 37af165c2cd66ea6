"""Older rows of sensors' histories, in files that are written once and checked whenever they are read.

A row is a tile of sensors (see `runs.py`), a first round, a kind and a length. A file is cut into parts by
sensor, so one sensor's rows are in two short reads. Only each file's checksum stays in memory. So a disk
can lose rows, which are then filed again from the log, but it cannot change or hide one.
"""

import zlib
from collections.abc import Sequence
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

FOLDER: Final = "derived.histories"
_PARTS: Final = 64
"""And one more, for the tiles that are wider than a part."""
_HEAD_BYTES: Final = 8 * 2 * (_PARTS + 1)
_INT: Final = np.dtype("<i8")

Rows = NDArray[np.int64]


class SegmentLost(Exception):
    pass


class Segment(NamedTuple):
    number: int
    earliest: int
    latest: int
    """No row of this segment begins before the one round, or after the other."""
    width: int
    """Sensors in a part."""
    checksum: int
    """Of the file's head, which has each part's end and checksum."""

    @classmethod
    def write(cls, folder: Path, number: int, rows: Rows) -> "Segment":
        """Raises OSError. It does not sync, as a power cut costs only the time to file the rows again."""
        tiles, firsts = rows[:, 0], rows[:, 1]
        width = max((1 << int(tiles.max() // 2).bit_length()) // _PARTS, 1)
        places = np.where(tiles & -tiles > width, _PARTS, tiles // 2 // width)
        columns = (np.diff(rows[places == place], axis=0, prepend=0).T for place in range(_PARTS + 1))
        parts = [zlib.compress(each.astype(_INT).tobytes(), 1) for each in columns]
        head = np.array([np.cumsum([*map(len, parts)]), [*map(zlib.crc32, parts)]], _INT).tobytes()
        folder.mkdir(exist_ok=True)
        (folder / str(number)).write_bytes(b"".join([head, *parts]))
        return cls(number, int(firsts.min()), int(firsts.max()), width, zlib.crc32(head))

    def read(self, folder: Path, sensor: int, tiles: Sequence[int]) -> Rows:
        """The rows of these tiles, which all hold that sensor."""
        found = []
        try:
            with (folder / str(self.number)).open("rb") as file:
                ends, checksums = np.frombuffer(
                    _checked(file.read(_HEAD_BYTES), self.checksum), _INT
                ).reshape(2, -1)
                for place in {min(sensor // self.width, _PARTS), _PARTS}:
                    start = ends[place - 1] if place else 0
                    file.seek(_HEAD_BYTES + start)
                    part = zlib.decompress(_checked(file.read(ends[place] - start), checksums[place]))
                    found.append(np.frombuffer(part, _INT).reshape(4, -1).cumsum(axis=1).T)
        except OSError as error:
            raise SegmentLost(error.strerror) from error
        rows = np.concatenate(found)
        return np.asarray(rows[(rows[:, :1] == np.array(tiles)).any(axis=1)])


def _checked(data: bytes, checksum: int) -> bytes:
    if zlib.crc32(data) != checksum:
        raise SegmentLost("it is damaged")
    return data
