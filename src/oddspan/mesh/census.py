"""Measuring the links. In a census each sensor broadcasts 16 probes, one on each frequency, and counts its
neighbours'. It takes four rounds: the first, and then once in 2,880.

It has the time of the downlink, where each parcel may cost a probe. So a gateway sends none meanwhile,
unless a sensor needs a letter. A pass may go on through it. The trunk then counts fewer probes, but still
sends its own, or its links would seem to have lost them.
"""

import zlib
from array import array
from bisect import bisect_left
from collections.abc import Sequence
from functools import lru_cache
from typing import Final

from oddspan.detect.bits import Reader, Writer
from oddspan.mesh.mac.hopping import draw
from oddspan.mesh.mac.link import Broadcast, Link, Message, Outgoing
from oddspan.mesh.timetable import CENSUS_ROUNDS
from oddspan.protocol.radio import BROADCAST, FREQUENCIES, LISTEN_ALL, Steps

_PROBES: Final = FREQUENCIES // CENSUS_ROUNDS
GRADES: Final = (0, 1, 2, 3.5, 6.5, 11.5, 15.7)
"""How many of 16 probes were lost. A report gives the nearest, and the grade after these if it cannot
tell."""
DEAD: Final = len(GRADES) - 1
_EDGES: Final = (0.5, 1.5, 2.5, 4.5, 8.5, 14.5)
_LEAST_PROBES: Final = 3
_BAND: Final = 0b1111
"""Interference and notches take neighbouring frequencies, as one channel of Wi-Fi takes four."""
_BAD_BAND_PROBES: Final = 3
"""So many that are lost in one band, and more than in all others, are seldom chance."""
_HOPPING_PART: Final = 0.5
"""A bad band costs a link this part of its loss. First tries avoid it, but retries and backups do not."""


class Probing:
    """The task of sending its probes, until it is free to take part."""

    __slots__ = ("outgoing",)
    cells: Sequence[int] = ()

    def __init__(self, link: Link) -> None:
        own = _probes(link.node, link.round, *_stretches(link))
        self.outgoing: list[Outgoing] = [Broadcast(cell >> 4, cell & 15, b"") for cell in own]

    def take(self, message: Message) -> Message:
        return message


class Census:
    """The frequencies on which one node has listened for each neighbour, and heard it, as bits."""

    __slots__ = ("_heard", "_neighbours", "_tried")

    def __init__(self, neighbours: Sequence[int]) -> None:
        self._neighbours = neighbours
        self._tried, self._heard = array("H", [0] * len(neighbours)), array("H", [0] * len(neighbours))

    def take_part(self, link: Link) -> Steps[None]:
        (first, length), tried = _stretches(link), self._tried
        link.tasks = tuple(each for each in link.tasks if not isinstance(each, Probing))
        probes = [_probes(node, link.round, first, length) for node in self._neighbours]
        for probe, own in enumerate(_probes(link.node, link.round, first, length)):
            rows: dict[int, int] = {}
            for row, cells in enumerate(probes):
                slot = cells[probe] >> 4
                if slot >= link.now and (
                    slot not in rows or tried[row].bit_count() < tried[rows[slot]].bit_count()
                ):
                    rows[slot] = row
            rows.pop(own >> 4, None)
            due = sorted([probes[row][probe] for row in rows.values()])
            yield from self._count(link, due[: bisect_left(due, own)], rows)
            yield from link.run_tasks(own >> 4)
            yield from link.broadcast(own >> 4, b"", own & 15)
            yield from self._count(link, due[bisect_left(due, own) :], rows)

    def _count(self, link: Link, cells: list[int], rows: dict[int, int]) -> Steps[None]:
        """`rows` are the senders', by slot."""
        while cells := cells[bisect_left(cells, link.now << 4) :]:
            if free := cells[: bisect_left(cells, link.next_task() << 4)]:
                yield from self._listen(link, free, rows)
            else:
                yield from link.run_tasks(link.next_task() + 1)

    def _listen(self, link: Link, cells: list[int], rows: dict[int, int]) -> Steps[None]:
        frames = yield LISTEN_ALL, link.base, cells
        senders = {slot - link.base: sender for slot, sender, to, _ in frames if to == BROADCAST}
        for cell in cells:
            row, bit = rows[cell >> 4], 1 << cell % FREQUENCIES
            self._tried[row] |= bit
            self._heard[row] |= bit * (senders.get(cell >> 4) == self._neighbours[row])
        link.now = (cells[-1] >> 4) + 1

    def unheard(self) -> frozenset[int]:
        counts = zip(
            self._neighbours, *(map(int.bit_count, each) for each in (self._tried, self._heard)), strict=True
        )
        return frozenset(
            node for node, tried, heard in counts if tried >= _LEAST_PROBES and 2 * heard < tried
        )

    def report(self) -> bytes:
        out = Writer()
        out.fixed(fingerprint(self._neighbours), 8)
        out.fixed(min(15, sum(map(int.bit_count, self._tried)) // max(1, len(self._tried))), 4)
        for tried, heard in zip(self._tried, self._heard, strict=True):
            is_known = tried.bit_count() >= _LEAST_PROBES
            out.number(bisect_left(_EDGES, probes_lost(tried, heard)) if is_known else len(GRADES))
        return out.to_bytes()


def probes_lost(tried: int, heard: int) -> float:
    """Of 16, on the frequencies that the link would use."""
    lost = tried & ~heard
    count = lost.bit_count()
    if count >= _BAD_BAND_PROBES:
        banded = max((lost >> low & _BAND).bit_count() for low in range(FREQUENCIES))
        if banded >= _BAD_BAND_PROBES and 2 * banded > count:
            return FREQUENCIES * (count - (1 - _HOPPING_PART) * banded) / tried.bit_count()
    return FREQUENCIES * count / tried.bit_count()


def _stretches(link: Link) -> tuple[int, int]:
    """The start of a round's first, and the length of each."""
    return link.timetable.census, (link.timetable.trains - link.timetable.census) // _PROBES


@lru_cache(8192)  # Every neighbour asks.
def _probes(node: int, number: int, first: int, length: int) -> tuple[int, ...]:
    """The cells of a node's in this round: one in each stretch of this length, from the slot `first` on.

    A collision would count against a sound link. So each `length` nodes in a row share out the slots, and
    16 such rows the frequencies. A roster mostly follows the bridge. Any other collides as by chance.
    """
    return tuple(
        first + probe * length + (node + draw(length, node // length, number, probe)) % length << 4
        | (node // length + 5 * (number % CENSUS_ROUNDS * _PROBES + probe)) % FREQUENCIES
        for probe in range(_PROBES if length > 1 else 0)
    )


def fingerprint(neighbours: Sequence[int]) -> int:
    return zlib.crc32(repr(tuple(neighbours)).encode()) & 255


def read_report(body: bytes, neighbours: Sequence[int]) -> tuple[int, list[int]] | None:
    """How many probes it listened for, on average, and each link's grade. None if its list is another."""
    source = Reader(body)
    if source.fixed(8) != fingerprint(neighbours):
        return None
    return source.fixed(4) + 1, [min(source.number(), len(GRADES)) for _ in neighbours]
