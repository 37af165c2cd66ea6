"""Finding the clock again. A *train* is a run of beacons on one frequency, and one scan within it is enough.

A train is sent for one of two reasons:

- A *hail* is for one missing sensor, on that sensor's frequencies, at the round's end. The gateway asks for
  it.
- A *wake-up* is for a whole region. Each sensor that it wakes sends its own, on its own frequencies and at
  the time of its rank, so that one round can wake a whole mesh.
"""

from collections.abc import Iterable
from math import ceil
from typing import Final, NamedTuple

from oddspan.mesh.planned.mac import frames
from oddspan.mesh.planned.mac.hopping import beacon_frequency
from oddspan.mesh.planned.mac.link import Link
from oddspan.mesh.planned.routes import Neighbour
from oddspan.mesh.planned.timetable import TRAIN_LANES
from oddspan.mesh.radio import BEACON_BYTES, BROADCAST, SCAN, Scanned, Steps

_DRIFT: Final = 5e-6
"""The most by which a sensor's clock is expected to run fast or slow."""
_RANK_BYTES: Final = 2
SPREAD: Final = 1
_HAIL: Final = 2
_DEPUTY: Final = 4
_EAGER_ROUNDS: Final = 64
"""A blind sensor scans all the time for so long, which is as long as its hails are frequent."""
_RESTING_ROUNDS: Final = 6
"""After its eager rounds, a blind sensor sleeps for so many between two of scanning."""
LATE_WAKING_ROUNDS: Final = 1 + 2 * (1 + _RESTING_ROUNDS)
"""A wake-up for such sensors lasts through two of their rests, as it changes frequency with each round."""
_MOST_SCANS: Final = 32
"""For one train. With more, scanning blindly is cheaper."""


class Beacon(NamedTuple):
    sender: Neighbour
    spread: bool
    """Whoever it wakes should send wake-ups."""
    hail: bool
    deputy: bool
    """Its sender stands in for a dead gateway."""
    late: bool = False
    """It came when the blind sensor's eager rounds were over."""


def train(link: Link, start: int, on: int, rank: int, flags: int) -> Steps[None]:
    head = bytes((frames.BEACON | flags,)) + rank.to_bytes(_RANK_BYTES)
    for slot in range(start, min(start + link.timetable.train_slots, link.timetable.busy_slots)):
        yield from link.broadcast(slot, head + (link.base + slot).to_bytes(BEACON_BYTES), on)


def hail(link: Link, sensor: int, lane: int, rank: int, spread: bool, deputy: bool = False) -> Steps[None]:
    """A sensor keeps whoever has hailed it as one more way, but a `deputy` only while that stands in."""
    start = link.timetable.trains + lane * link.timetable.train_slots
    flags = (_DEPUTY if deputy else _HAIL) | SPREAD * spread
    return train(link, start, beacon_frequency(sensor, link.round + lane), rank, flags)


def wake_up(link: Link, rank: int) -> Steps[None]:
    return _wake_up(link, link.node, rank, SPREAD)


def stand_in(link: Link, gateway: int, spread: bool) -> Steps[None]:
    """A deputy's wake-up, where the dead gateway's neighbours look for that one's."""
    return _wake_up(link, gateway, 0, _DEPUTY | SPREAD * spread)


def _wake_up(link: Link, waker: int, rank: int, flags: int) -> Steps[None]:
    start = link.timetable.downlink_cell(rank) - link.timetable.train_slots // 2
    return train(link, start, beacon_frequency(waker, link.round), rank, flags)


def _scans_for_a_train(link: Link) -> int:
    """Trains are hit in their middles, so a clock may be half a train out before a second scan is needed."""
    error = _DRIFT * (link.round + 1 - (link.synced or 0)) * link.timetable.round_slots
    return 1 + 2 * ceil(max(0, int(error) + 1 - link.timetable.train_slots // 2) / link.timetable.train_slots)


def has_drifted(link: Link) -> bool:
    return _scans_for_a_train(link) > _MOST_SCANS


def scan_in_time(link: Link, wakers: Iterable[Neighbour]) -> Steps[Beacon | None]:
    """For a sensor that has a rough clock."""
    timetable, length, count = link.timetable, link.timetable.train_slots, _scans_for_a_train(link)
    trains = [(timetable.downlink_cell(rank), beacon_frequency(node, link.round)) for node, rank in wakers]
    for lane in range(TRAIN_LANES):
        trains.append(
            (timetable.trains + lane * length + length // 2, beacon_frequency(link.node, link.round + lane))
        )
    scans = sorted(
        (middle + (each - count // 2) * length, on) for middle, on in trains for each in range(count)
    )
    for slot, on in scans:
        if link.now <= slot + 1 < timetable.round_slots:
            delay = max(0, slot - link.now)
            heard, link.now = (yield SCAN, delay, 1, on), link.now + delay + 1
            if beacon := (yield from _read(link, heard)):
                return beacon
    return None


def scan_for_deputy(link: Link, gateway: int) -> Steps[Beacon | None]:
    """For a sensor that has the clock."""
    if (delay := link.timetable.downlink_cell(0) - link.now) < 0:
        return None
    heard = yield SCAN, delay, 1, beacon_frequency(gateway, link.round)
    link.now += delay + 1
    beacon = yield from _read(link, heard)
    return beacon if beacon and beacon.deputy else None


def scan_blindly(link: Link, waker: int) -> Steps[Beacon]:
    """In each train's length it scans once on each of its own frequencies, and once on one of its waker's."""
    length, round_slots = link.timetable.train_slots, link.timetable.round_slots
    slots = rounds = 0
    while True:
        wanted = [
            beacon_frequency(link.node, 0),
            beacon_frequency(link.node, 1),
            beacon_frequency(waker, rounds // 2),
        ]
        wanted = (
            wanted if length >= len(wanted) else [wanted[(rounds + at) % len(wanted)] for at in range(length)]
        )
        delay = length - len(wanted)
        if slots >= round_slots:
            slots, rounds = 0, rounds + 1
            delay += _RESTING_ROUNDS * round_slots * (rounds > _EAGER_ROUNDS)
        for on in wanted:
            if beacon := (yield from _read(link, (yield SCAN, delay, 1, on))):
                return beacon._replace(late=rounds > _EAGER_ROUNDS)
            delay = 0
        slots += length


def _read(link: Link, heard: Scanned | None) -> Steps[Beacon | None]:
    if not heard or heard[2] != BROADCAST or len(heard[3]) != 1 + _RANK_BYTES + BEACON_BYTES:
        return None
    payload = heard[3]
    if payload[0] & ~(SPREAD | _HAIL | _DEPUTY) != frames.BEACON:
        return None
    link.enter(int.from_bytes(payload[-BEACON_BYTES:]))
    link.now += 1
    yield from link.take_time()
    sender = Neighbour(heard[1], int.from_bytes(payload[1:-BEACON_BYTES]))
    return Beacon(sender, *(bool(payload[0] & flag) for flag in (SPREAD, _HAIL, _DEPUTY)))
