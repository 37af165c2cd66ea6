"""Finding the clock again, by sparse scans against a neighbour's train of beacons.

A train fills `beacon_slots` on one frequency and as many on another, and the join slots follow it. A scanner
that looks in twice in that time, on each frequency in turn, has two chances at it.

A parent that misses a child sends a train on its own two frequencies. A helper that the gateway has chosen
sends it on the two that are common to all, for a sensor whose parent is gone.
"""

from collections.abc import Iterable
from itertools import count, cycle, islice
from typing import Final, NamedTuple

from oddspan.errors import DecodeError
from oddspan.mesh.mac.frames import BEACON
from oddspan.mesh.mac.hopping import EVERYONE, beacon_frequencies
from oddspan.mesh.mac.link import Link
from oddspan.mesh.radio import BEACON_BYTES, BROADCAST, SCAN, SEND, TAKE_TIME, Steps
from oddspan.mesh.routing import offers
from oddspan.mesh.routing.offers import Offer

DRIFT: Final = 5e-6
"""The most that a clock is taken to run fast or slow."""
_INHERITED_SLOTS: Final = 2
"""What the error may already have been when the time was last taken."""
HELPED_ROUNDS: Final = 4
"""A missing sensor gets a helper's train once in so many rounds, so a blind search lasts as many."""
_EAGER_SEARCHES: Final = 4
"""A round of blind search costs 12,000 µC. After so many, each rest is a round longer than the last."""
_LONGEST_REST_ROUNDS: Final = 60
_HOPEFUL_ROUNDS: Final = 32


class Beacon(NamedTuple):
    sender: int
    offer: Offer
    join_slot: int


def train(link: Link, start: int, links: int, helper: bool = False) -> Steps[bool]:
    """Returns whether anyone joined."""
    length, route = link.timeline.beacon_slots, link.route
    pair = beacon_frequencies(EVERYONE if helper else link.node)
    head = bytes((BEACON,)) + Offer.of(route)._replace(depth=helper).encode()
    for slot in range(max(start, link.now), start + 2 * length):
        yield SEND, slot, pair[(slot - start) // length], BROADCAST, head + slot.to_bytes(BEACON_BYTES), False
        link.now = slot + 1
    requests = yield from offers.admit(link, start + 2 * length, link.timeline.ports if helper else links)
    offers.adopt(route, requests)
    return bool(requests)


def error_slots(link: Link) -> int:
    """How far its clock may be out by now."""
    return _INHERITED_SLOTS + int((link.now - link.synced) * DRIFT)


def scan_in_time(link: Link) -> Steps[Beacon | None]:
    """One round's search by a sensor whose clock is nearly right. It scans only when a train could come."""
    timeline, route, length = link.timeline, link.route, link.timeline.beacon_slots
    spread = error_slots(link) // (length // 2)
    # After a long silence a train in its ring's turn is the likely one, and the others get one look each.
    eager = link.now - link.synced < _HOPEFUL_ROUNDS * timeline.round_slots
    trains = (
        (timeline.train(route.parent_ring), route.parent),
        (timeline.train(), route.parent),
        (timeline.train(), EVERYONE),
    )
    looks = sorted(
        (link.base + start + half * length + (1 + shift) * length // 2 - (sender < 0), frequency)
        for start, sender in trains
        for half, frequency in enumerate(beacon_frequencies(sender))
        if start != timeline.train() or eager or half == link.round % 2
        for shift in range(-spread, spread + 1)
    )
    for slot, frequency in looks:
        if link.now <= slot < link.end:
            delay, link.now = slot - link.now, slot + 1
            if beacon := (yield from _look(link, delay, [frequency])):
                return beacon
    return None


def scan_blindly(link: Link) -> Steps[Beacon]:
    """The search of a sensor without a clock: first for its parent alone, then for any helper too."""
    timeline = link.timeline
    delay = timeline.beacon_slots // 2 - 1
    looks = (timeline.round_slots + timeline.train_slots) // (delay + 1)
    own, common = beacon_frequencies(link.route.parent), beacon_frequencies(EVERYONE)
    for rounds in count():
        searches, place = divmod(rounds, HELPED_ROUNDS)
        rest = 0 if place else min(_LONGEST_REST_ROUNDS, searches - _EAGER_SEARCHES)
        if rest > 0 and (beacon := (yield from _look(link, rest * timeline.round_slots, own[:1]))):
            return beacon
        half = (searches + place) % 2
        pair = (own[half], common[half]) if rounds else own
        if beacon := (yield from _look(link, delay, islice(cycle(pair), looks))):
            return beacon
    raise AssertionError


def _look(link: Link, delay: int, frequencies: Iterable[int]) -> Steps[Beacon | None]:
    """Sleep, then scan one slot, for each of these. A beacon that it can trust sets its clock."""
    for frequency in frequencies:
        heard = yield SCAN, delay, 1, frequency
        if heard is None or len(heard[3]) <= BEACON_BYTES or heard[3][0] != BEACON:
            continue
        _, sender, _, payload = heard
        try:
            content = Offer.decode(payload[1:-BEACON_BYTES])
        except DecodeError:
            continue
        if sender == link.route.parent or content.depth:
            yield (TAKE_TIME,)
            slot, timeline = int.from_bytes(payload[-BEACON_BYTES:]), link.timeline
            link.enter(slot)
            link.now, link.synced = slot + 1, slot
            start = slot - (slot - link.end) % timeline.train_slots
            return Beacon(sender, content, start + 2 * timeline.beacon_slots)
    return None
