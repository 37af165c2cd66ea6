"""Measuring the links. In a census each sensor broadcasts 16 probes, one on each frequency, and counts its
neighbours'. It takes the place of the downlink in four rounds: the first, and then once in 2,880.
"""

import zlib
from bisect import bisect_left
from collections.abc import Sequence
from typing import Final

from oddspan.detect.bits import Reader, Writer
from oddspan.mesh.planned.mac.hopping import draw, frequency
from oddspan.mesh.planned.mac.link import Link
from oddspan.mesh.planned.timetable import CENSUS_ROUNDS
from oddspan.mesh.radio import BROADCAST, FREQUENCIES, LISTEN, Steps

_PROBES: Final = FREQUENCIES // CENSUS_ROUNDS
GRADES: Final = (0, 1, 2, 3.5, 6.5, 11.5, 15.7)
"""How many of 16 probes were lost. A report gives the nearest, and the grade after these if it cannot
tell."""
_EDGES: Final = (0.5, 1.5, 2.5, 4.5, 8.5, 14.5)
_LEAST_PROBES: Final = 3


class Census:
    """One node's counts, by its list of neighbours."""

    __slots__ = ("_heard", "_neighbours", "_tried")

    def __init__(self, neighbours: Sequence[int]) -> None:
        self._neighbours = neighbours
        self._tried, self._heard = bytearray(len(neighbours)), bytearray(len(neighbours))

    def take_part(self, link: Link) -> Steps[None]:
        timetable = link.timetable
        first, length = timetable.census, (timetable.trains - timetable.census) // _PROBES
        for probe in range(_PROBES if length > 1 else 0):
            number, start = link.round % CENSUS_ROUNDS * _PROBES + probe, first + probe * length
            own, senders = start + draw(length, link.node, link.round, probe), dict[int, int]()
            for row, node in enumerate(self._neighbours):
                slot = start + draw(length, node, link.round, probe)
                if slot not in senders or self._tried[row] < self._tried[senders[slot]]:
                    senders[slot] = row
            senders[own] = -1
            for slot, row in sorted(senders.items()):
                node = self._neighbours[row] if row >= 0 else link.node
                on = (frequency(node, 0) + 5 * number) % FREQUENCIES
                if row < 0:
                    yield from link.broadcast(slot, b"", on)
                elif slot >= link.now:
                    frame, link.now = (yield LISTEN, link.base, (slot << 4 | on,)), slot + 1
                    self._tried[row] += 1
                    self._heard[row] += bool(frame and frame[1] == node and frame[2] == BROADCAST)

    def unheard(self) -> frozenset[int]:
        counts = zip(self._neighbours, self._tried, self._heard, strict=True)
        return frozenset(
            node for node, tried, heard in counts if tried >= _LEAST_PROBES and 2 * heard < tried
        )

    def report(self) -> bytes:
        out = Writer()
        out.fixed(fingerprint(self._neighbours), 8)
        out.fixed(min(15, sum(self._tried) // max(1, len(self._tried))), 4)
        for tried, heard in zip(self._tried, self._heard, strict=True):
            lost = FREQUENCIES * (tried - heard) / max(1, tried)
            out.number(bisect_left(_EDGES, lost) if tried >= _LEAST_PROBES else len(GRADES))
        return out.to_bytes()


def fingerprint(neighbours: Sequence[int]) -> int:
    return zlib.crc32(repr(tuple(neighbours)).encode()) & 255


def read_report(body: bytes, neighbours: Sequence[int]) -> tuple[int, list[int]] | None:
    """How many probes it listened for, on average, and each link's grade. None if its list is another."""
    source = Reader(body)
    if source.fixed(8) != fingerprint(neighbours):
        return None
    return source.fixed(4) + 1, [min(source.number(), len(GRADES)) for _ in neighbours]
