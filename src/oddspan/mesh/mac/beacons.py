"""Finding the clock again. A *train* is a run of beacons on one frequency, and one scan within it is enough.

- An *invite* is a train for whoever is missing near its sender, at the round's end. The gateway asks for it.
- A *wake-up* is for a region that rests, and so has a rough clock. Each sensor that it wakes sends its own
  train, on its own frequencies and at the time of its rank, so that one round can wake a whole mesh.
- A *flood* is for a region that has no clock at all. Each sensor that it wakes scatters beacons at once, so
  it spreads in every direction and over any link that works.

A wake-up runs only away from a mesh's own gateway. So an invite for a deputy's parcel names the next
sensors on that parcel's way, and each of them sends its own in a later lane of the same round.

A beacon is *local* if no gateway stands behind it, as when a parent invites a silent child. That gives the
time, and ends nobody's rest. A mesh without a gateway would else keep waking itself, and drift away.

Floods and three lanes of invites use the same two frequencies on the whole site, and a blind sensor scans one
at a time. It begins with that of the even lanes, so one train finds a sensor that has just rebooted.
The last lane's moves slowly through all the others, for a sensor that has lost both. That sensor reckons
where it is from the last round that it knew.
"""

from collections.abc import Iterable, Sequence
from math import ceil
from typing import Final, NamedTuple

from oddspan.mesh.mac import frames
from oddspan.mesh.mac.hopping import beacon_frequency, draw
from oddspan.mesh.mac.link import Broadcast, Link, Message, Outgoing
from oddspan.mesh.routes import Neighbour
from oddspan.mesh.timetable import TRAIN_LANES
from oddspan.protocol.radio import BEACON_BYTES, BROADCAST, SCAN, Scanned, Steps

_DRIFT: Final = 5e-6
"""The most by which a sensor's clock is expected to run fast or slow."""
_RANK_BYTES: Final = 2
_NAME_BYTES: Final = 4
_SPREAD: Final = 1
_INVITE: Final = 2
_LOCAL: Final = 4
_COMMON: Final = (4, 14)
"""Frequencies. No one band of interference takes both."""
_OTHERS: Final = (9, 1, 12, 6, 15, 3, 10, 0, 7, 13, 2, 8, 11, 5)
"""Each is a band away from the last."""
_DWELL_ROUNDS: Final = 16
"""On each of those. With more, a sensor can be off for longer and still know which it is, and waits longer
for one that works."""
_FIRST_ROUNDS: Final = 2
"""A blind sensor keeps to the first common frequency for so long."""
_COMMON_ROUNDS: Final = 4
_MOVING_PART: Final = 3
"""After so many it also scans the moving one, in one round of so many."""
_EAGER_ROUNDS: Final = 64
"""A blind sensor scans once in each train's length for so long, while its invites are frequent."""
_LATE_TRAINS: Final = 4
"""After that it scans once in so many."""
_FLOOD_CHANCES: Final = 12
"""A flood gives a sensor about so many to hear a beacon, from all its neighbours together."""
_MOST_FLOODS: Final = 3
_MOST_LAPS: Final = 8
_MOST_SCANS: Final = 32
"""For one train. With more, scanning blindly is cheaper."""


class Beacon(NamedTuple):
    sender: Neighbour
    spread: bool
    """Whoever it wakes should wake others."""
    invite: bool
    error: int
    """By how many slots the clock of the sensor that heard it may have been out."""
    onward: Sequence[int] = ()
    """The sensors that are to invite in the following lanes."""
    local: bool = False


def _head(rank: int, flags: int) -> bytes:
    return bytes((frames.BEACON | flags,)) + rank.to_bytes(_RANK_BYTES)


def _lane_frequency(lane: int, number: int) -> int:
    return _OTHERS[number // _DWELL_ROUNDS % len(_OTHERS)] if lane == TRAIN_LANES - 1 else _COMMON[lane % 2]


def _payload(link: Link, slot: int, head: bytes) -> bytes:
    return head + (link.base + slot).to_bytes(BEACON_BYTES)


def _send(link: Link, slots: Iterable[int], on: int, head: bytes) -> Steps[None]:
    for slot in slots:
        yield from link.broadcast(slot, _payload(link, slot, head), on)


def invite(
    link: Link, lane: int, rank: int, spread: bool, onward: Sequence[int] = (), local: bool = False
) -> Steps[None]:
    """A sensor keeps whoever has invited it as one more way."""
    length = link.timetable.train_slots
    start, head = (
        link.timetable.trains + lane * length,
        _head(rank, _INVITE | _SPREAD * spread | _LOCAL * local),
    )
    head += b"".join(node.to_bytes(_NAME_BYTES) for node in onward[: TRAIN_LANES - 1 - lane])
    return _send(link, range(start, start + length), _lane_frequency(lane, link.round), head)


def pass_on(link: Link, rank: int, onward: Sequence[int]) -> Steps[None]:
    """An invite that it has just heard, if that names it."""
    if link.node in onward:
        lane = (link.now - 1 - link.timetable.trains) // link.timetable.train_slots
        turn = onward.index(link.node) + 1
        if lane + turn < TRAIN_LANES:
            yield from invite(link, lane + turn, rank, True, onward[turn:])


def wake_up(link: Link, rank: int, error: int) -> Steps[None]:
    """For clocks that are out by up to `error` slots."""
    slots = _wake_up_slots(link, rank, error)
    yield from link.run_tasks(slots.start)
    yield from _send(link, slots, beacon_frequency(link.node, link.round), _head(rank, _SPREAD))


def _wake_up_slots(link: Link, rank: int, error: int) -> range:
    length = min(link.timetable.train_slots, 2 * error + 3)
    start = _middle(link, rank) - length // 2
    return range(start, start + length)


class Waking:
    """The task of sending a wake-up, for a sensor whose part in the trunk may not be over by then."""

    __slots__ = ("outgoing",)
    cells: Sequence[int] = ()

    def __init__(self, link: Link, rank: int, error: int) -> None:
        on, head = beacon_frequency(link.node, link.round), _head(rank, _SPREAD)
        self.outgoing: list[Outgoing] = [
            Broadcast(slot, on, _payload(link, slot, head)) for slot in _wake_up_slots(link, rank, error)
        ]

    def take(self, message: Message) -> Message:
        return message


def _middle(link: Link, rank: int) -> int:
    """Of a wake-up. It is over before its sender's cell in the downlink."""
    return link.timetable.downlink_cell(rank) - (link.timetable.train_slots + 1) // 2


def start_flood(link: Link, until: int) -> Steps[None]:
    """From a gateway, which has no battery to spare."""
    length = min(_LATE_TRAINS * link.timetable.train_slots, (until - link.now) // 2)
    for on in _COMMON:
        yield from _send(link, range(link.now, link.now + length), on, _head(0, _SPREAD))


def _flood(link: Link, rank: int, neighbours: int, stride: int, local: bool) -> Steps[None]:
    """Whoever scans once in `stride` slots meets one of its beacons. Each is in a lap drawn at random, so
    that few collide with a neighbour's."""
    laps, head = max(2, min(_MOST_LAPS, neighbours // 3)), _head(rank, _SPREAD | _LOCAL * local)
    for _ in range(min(_MOST_FLOODS, ceil(_FLOOD_CHANCES / max(1, neighbours)))):
        start = link.now
        beacons = (
            (start + (2 * draw(laps, link.node, start, slot, row) + row) * stride + slot, on)
            for slot in range(stride)
            for row, on in enumerate(_COMMON)
        )
        for slot, on in sorted(beacons):
            yield from _send(link, (slot,), on, head)


def _error(link: Link) -> int:
    return 1 + int(_DRIFT * (link.round + 1 - (link.synced or 0)) * link.timetable.round_slots)


def _scans_for_a_train(link: Link) -> int:
    """Trains are hit in their middles, so a clock may be half a train out before a second scan is needed."""
    length = link.timetable.train_slots
    return 1 + 2 * ceil(max(0, _error(link) - length // 2) / length)


def has_drifted(link: Link) -> bool:
    return _scans_for_a_train(link) > _MOST_SCANS


def scan_in_time(link: Link, wakers: Iterable[Neighbour]) -> Steps[Beacon | None]:
    """For a sensor that has a rough clock."""
    timetable, length, count = link.timetable, link.timetable.train_slots, _scans_for_a_train(link)
    trains = [(_middle(link, rank), beacon_frequency(node, link.round)) for node, rank in wakers]
    for lane in range(TRAIN_LANES):
        trains.append((timetable.trains + lane * length + length // 2, _lane_frequency(lane, link.round)))
    scans = sorted(
        (middle + (each - count // 2) * length, on) for middle, on in trains for each in range(count)
    )
    for slot, on in scans:
        yield from link.run_tasks(slot)
        if link.now <= slot + 1 < timetable.round_slots:
            delay = max(0, slot - link.now)
            heard, link.now = (yield SCAN, delay, 1, on), link.now + delay + 1
            if beacon := (yield from _read(link, heard, _error(link))):
                return beacon
    return None


def scan_blindly(link: Link, rank: int, neighbours: int, last_round: int) -> Steps[Beacon]:
    """It keeps each frequency for a round. The longer it has scanned, the longer it may have been off."""
    round_slots, length, slots, rounds = link.timetable.round_slots, link.timetable.train_slots, 0, 0
    while True:
        before, rounds = rounds, slots // round_slots
        trains = _LATE_TRAINS if rounds >= _EAGER_ROUNDS else 1
        # Once in a round it draws its pause, or it could meet the same lane in every round.
        stride, pause = (
            length * trains,
            length * (trains - (rounds > before and draw(trains, link.node, rounds, 1))),
        )
        on = [_COMMON[rounds >= _FIRST_ROUNDS and not draw(3, link.node, rounds)]]
        if rounds >= _COMMON_ROUNDS and not draw(_MOVING_PART, link.node, rounds, 0):
            off_rounds = draw(1 + rounds * (rounds >= _EAGER_ROUNDS), link.node, -rounds)
            on.append(_lane_frequency(TRAIN_LANES - 1, last_round + off_rounds + rounds))
        heard = yield SCAN, pause - len(on), 1, on[0]
        for each in on[1:]:
            heard = heard or (yield SCAN, 0, 1, each)
        if beacon := (yield from _read(link, heard, round_slots)):
            if beacon.spread:
                yield from _flood(link, rank, neighbours, stride, beacon.local)
                link.enter(link.base + link.now - 1)
                link.now += 1
            return beacon._replace(onward=())  # Its flood has outlasted the lanes.
        slots += pause


def _read(link: Link, heard: Scanned | None, error: int) -> Steps[Beacon | None]:
    if not heard or heard[2] != BROADCAST or len(heard[3]) < 1 + _RANK_BYTES + BEACON_BYTES:
        return None
    payload = heard[3]
    if payload[0] & ~(_SPREAD | _INVITE | _LOCAL) != frames.BEACON:
        return None
    if (slot := int.from_bytes(payload[-BEACON_BYTES:])) // link.timetable.round_slots != link.round:
        link.enter(slot)
    link.now = slot - link.base + 1
    yield from link.take_time()
    sender = Neighbour(heard[1], int.from_bytes(payload[1 : 1 + _RANK_BYTES]))
    names = range(1 + _RANK_BYTES, len(payload) - BEACON_BYTES, _NAME_BYTES)
    onward = [int.from_bytes(payload[at : at + _NAME_BYTES]) for at in names]
    spread, is_invite, local = (bool(payload[0] & flag) for flag in (_SPREAD, _INVITE, _LOCAL))
    return Beacon(sender, spread, is_invite, error, onward, local)
