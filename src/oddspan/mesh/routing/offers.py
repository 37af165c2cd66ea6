"""The one way to get a parent: hear its offer, ask to join, and be acknowledged.

That is three frames over the link, two down and one up, so a link that is dead or poor in either direction is
seldom taken. A sensor takes a child on only once it has a way to a gateway, so no join can close a loop.
"""

from array import array
from bisect import bisect_left
from contextlib import suppress
from functools import lru_cache
from itertools import cycle
from operator import itemgetter
from typing import Any, Final, NamedTuple

from msgspec import Struct

from oddspan.detect.bits import Reader, Writer
from oddspan.errors import DecodeError
from oddspan.mesh.mac.detours import Ways
from oddspan.mesh.mac.frames import JOIN, OFFER
from oddspan.mesh.mac.hopping import EVERYONE, cells, draw, frequency
from oddspan.mesh.mac.link import Child, Link, Route, Standing
from oddspan.mesh.mac.ports import port_bit, read_ports, write_ports
from oddspan.mesh.radio import BROADCAST, LISTEN, SEND, TAKE_TIME, Frame, Steps
from oddspan.mesh.timeline import MOST_PORTS, RETRY_SLOTS, Timeline

_SHARED_PORTS: Final = 8
"""Up to this many neighbours beyond MOST_PORTS share join slots. A node with more takes them in pages."""
_DRAWN_PAGES: Final = 8
"""A port is drawn from so many times as many as there are join slots, so that children seldom share one."""
_MOST_ASKED: Final = 5
_MOST_NUMBER: Final = 1 << 16


class Neighbourhood(Struct, array_like=True):
    """What the installer tells a node of its surroundings. A revision changes it in place."""

    home: int
    """The row of its nearest gateway."""
    nodes: bytes
    """Those that it may take as its parent: rising, 4 bytes each."""
    ports: bytes
    """Its port at each of them, 2 bytes each."""
    links: int
    """How many ports it has itself."""
    offers: int
    """How often it offers when a tree grows. Once is enough where its neighbours have many others."""
    hops: int
    """To its home, by the survey."""
    landmarks: tuple[int, ...]
    """Its distance to each of the far places that its home's spine runs to."""
    sample_uc: float = 0
    ways: Ways = {}
    """Only where links fade."""
    spared: bool = False
    """Its readings cost more than most, so it keeps no door, listens less, and offers last."""

    @property
    def neighbours(self) -> "array[int]":
        return array("I", self.nodes)

    def port_at(self, node: int, unknown: int | None = None) -> int | None:
        nodes = self.neighbours
        place = bisect_left(nodes, node)
        return array("H", self.ports)[place] if place < len(nodes) and nodes[place] == node else unknown

    @property
    def pages(self) -> int:
        return pages(self.links)


def pages(links: int) -> int:
    return 1 if links <= MOST_PORTS + _SHARED_PORTS else -(-links // MOST_PORTS)


class Offer(NamedTuple):
    gateway: int
    slot: int
    ring: int
    spine: bool = False
    exclusive: bool = False
    """Only those that it appoints to the spine become its children."""
    wear: int = 0
    page: int = 0
    pages: int = 1
    """It is meant for the ports whose remainder by `pages` is `page`."""
    named: int = 0
    """A helper's ports at which the gateway lacks a sensor."""
    level: int = 0
    """In a search, the sender's hops from a helper."""
    depth: int = 0
    """The steps of that search. In a beacon, 1 if a helper sends it."""

    @staticmethod
    def of(route: Route) -> "Offer":
        return Offer(route.gateway, route.slot, route.ring, route.spine)

    def names(self, port: int | None) -> bool:
        return port is not None and bool(self.named & port_bit(port))

    def encode(self) -> bytes:
        out = Writer()
        out.number(self.gateway)
        out.number(self.slot, 8)
        out.number(self.ring, 3)
        out.flag(self.spine)
        out.flag(self.exclusive)
        _write_wear(out, self.wear)
        out.number(self.page)
        out.number(self.pages - 1)
        write_ports(out, self.named)
        out.number(self.level)
        out.number(self.depth)
        return out.to_bytes()

    @staticmethod
    @lru_cache(maxsize=1024)
    def decode(data: bytes) -> "Offer":
        source = Reader(data)
        gateway, slot, ring = source.number(), source.number(8), source.number(3)
        spine, exclusive, wear = source.flag(), source.flag(), _read_wear(source)
        page, count, named = source.number(), source.number() + 1, read_ports(source)
        level, depth = source.number(), source.number()
        if max(gateway, slot, ring, level, depth) >= _MOST_NUMBER:
            raise DecodeError("an offer is out of range")
        return Offer(gateway, slot, ring, spine, exclusive, wear, page, count, named, level, depth)


class Request(NamedTuple):
    port: int
    slot: int
    wear: int = 0
    landmarks: tuple[int, ...] = ()
    """These two only in reply to a spine's offer, for it to choose who carries the spine on."""
    repeated: bool = False
    """Not sent: the parent heard it in a retry slot. The link may be poor, or the child gone elsewhere."""

    def encode(self) -> bytes:
        out = Writer()
        out.number(self.port, 4)
        out.number(self.slot, 8)
        _write_wear(out, self.wear)
        if self.wear:
            out.number(len(self.landmarks))
            out.numbers(self.landmarks)
        return bytes((JOIN,)) + out.to_bytes()

    @staticmethod
    def decode(payload: bytes) -> "Request":
        source = Reader(payload[1:])
        port, slot, wear = source.number(4), source.number(8), _read_wear(source)
        if payload[0] != JOIN or max(port, slot) >= _MOST_NUMBER:
            raise DecodeError("not a request to join")
        return Request(port, slot, wear, tuple(source.numbers(source.number())) if wear else ())


def _write_wear(out: Writer, wear: int) -> None:
    out.flag(wear > 0)
    if wear:
        out.fixed(wear, 16)


def _read_wear(source: Reader) -> int:
    return source.fixed(16) if source.flag() else 0


def offer_slots(timeline: Timeline, tag: int) -> int:
    return timeline.offer_slots + timeline.crowd_slots * (tag != OFFER)


def send(link: Link, slot: int, content: Offer, tag: int = OFFER) -> Steps[bool]:
    if not link.now <= slot < link.end:
        return False
    yield SEND, slot, frequency(EVERYONE, slot), BROADCAST, bytes((tag,)) + content.encode(), False
    link.now = slot + 1
    return True


def offer(
    link: Link, step: int, content: Offer, links: int, tag: int, probes: bool | None
) -> Steps[dict[int, Request]]:
    """Offer in the step of growth that begins in this slot. Returns the requests of those who joined."""
    slots = offer_slots(link.timeline, tag)
    if not (yield from send(link, step + draw(slots, link.node, step), content, tag)):
        return {}
    return (yield from admit(link, step + slots, links, probes))


def admit(link: Link, start: int, links: int, probes: bool | None = None) -> Steps[dict[int, Request]]:
    """Listen for requests in the join slots that begin at `start`.

    Unless `probes` is None, as many slots of probes come first. If it is true, only those who get a probe
    through are listened for.
    """
    ports, requests = link.timeline.ports, {}
    heard = yield from hear_all(link, link.node, start + ports * (probes is False), min(links, ports))
    start += ports * (probes is not None)
    if probes:
        probed, heard = heard, []
        for probe in probed:
            heard += yield from hear_all(link, link.node, probe[0] + ports, int(probe[2] == link.node))
    for slot in sorted({start + ports + (frame[0] - start) % RETRY_SLOTS for frame in heard}):
        heard += yield from hear_all(link, link.node, slot, 1)
    for slot, sender, to, payload in heard:
        if to == link.node and len(payload) > 1:
            with suppress(DecodeError):
                requests[sender] = Request.decode(payload)._replace(repeated=slot >= start + ports)
    return requests


def hear_all(link: Link, node: int, start: int, count: int) -> Steps[list[Frame]]:
    """Every frame in these slots, on the frequencies of `node`."""
    heard, stop = [], min(start + count, link.end)
    while (slot := max(start, link.now)) < stop:
        frame = yield LISTEN, slot, cells(node, slot, stop - slot)
        link.now = frame[0] + 1 if frame else stop
        if frame:
            heard.append(frame)
    return heard


def hear_offers(link: Link, step: int, tag: int = OFFER) -> Steps[list[tuple[int, Offer]]]:
    return read((yield from hear_all(link, EVERYONE, step, offer_slots(link.timeline, tag))), tag)


def read(frames: list[Frame], tag: int) -> list[tuple[int, Offer]]:
    """The offers among them, with their senders."""
    offers = []
    for _, sender, _, payload in frames:
        if payload and payload[0] == tag:
            with suppress(DecodeError):
                offers.append((sender, Offer.decode(payload[1:])))
    return offers


def join(
    link: Link,
    around: Neighbourhood,
    start: int,
    offers: list[tuple[int, Offer]],
    wear: int,
    probed: bool,
) -> Steps[tuple[Route, Offer] | None]:
    """Ask one of these to be its parent in the next tree, in the join slots that begin at `start`."""
    timeline, choices = link.timeline, _choices(link, around, offers)
    if not choices:
        return None
    # Trying a second parent would leave the first with a child that never reports, if only its ack was lost.
    place, parent, port, content = min(choices, key=lambda choice: (not choice[3].spine, choice[3].wear))
    route = route_under(timeline, parent, port, content, None)
    if probed and link.now <= start + place < link.end:
        yield SEND, start + place, frequency(parent, start + place), parent, bytes((JOIN,)), False
        link.now = start + place + 1
    start += probed * timeline.ports
    for slot in start + place, start + timeline.ports + place % RETRY_SLOTS:
        if (yield from request(link, route, slot, wear * content.spine, around.landmarks)):
            return route, content
    return None


def join_any(
    link: Link, around: Neighbourhood, start: int, offers: list[tuple[int, Offer]], keep: Route | None
) -> Steps[tuple[Route, Offer] | None]:
    """As `join`, where a reading depends on it: it asks several in turn, those that report latest."""
    timeline = link.timeline
    choices = sorted(_choices(link, around, offers), key=lambda choice: -choice[3].slot)[:_MOST_ASKED]
    tries = [(choice[0], choice) for choice in choices]
    retries = [
        at for at in range(RETRY_SLOTS) if at != draw(RETRY_SLOTS, link.node, start)
    ]  # Siblings share them.
    tries += zip((timeline.ports + at for at in retries), cycle(choices), strict=False)
    for place, (_, parent, port, content) in sorted(tries, key=itemgetter(0)):
        route = route_under(timeline, parent, port, content, keep)
        if (yield from request(link, route, start + place)):
            return route, content
    return None


def request(link: Link, route: Route, slot: int, *candidacy: Any) -> Steps[bool]:
    """Ask to join. With a candidacy it is for the next tree, whose parent does not yet give the time."""
    if not link.now <= slot < link.end:
        return False
    payload = Request(route.port, route.slot, *candidacy).encode()
    acknowledged = yield SEND, slot, frequency(route.parent, slot), route.parent, payload, True
    link.now = slot + 1
    if acknowledged and not candidacy:
        link.synced = slot
        yield (TAKE_TIME,)
    return bool(acknowledged)


def _choices(
    link: Link, around: Neighbourhood, offers: list[tuple[int, Offer]]
) -> list[tuple[int, int, int, Offer]]:
    """A helper may be a neighbour that the sensor's flash does not list, such as a new gateway.

    The sensor then draws a port, which has no bit. All its neighbours may be asking the same helper.
    """
    timeline = link.timeline
    unknown = MOST_PORTS * timeline.ports + draw(_DRAWN_PAGES * timeline.ports, link.node, link.now)
    ports = (
        (sender, around.port_at(sender, unknown if content.depth else None), content)
        for sender, content in offers
    )
    return [
        (port // content.pages % timeline.ports, sender, port, content)
        for sender, port, content in ports
        if port is not None and port % content.pages == content.page
    ]


def route_under(timeline: Timeline, parent: int, port: int, content: Offer, keep: Route | None) -> Route:
    if keep is None:
        slot, ring = timeline.child_slot(content.slot, port, content.spine), content.ring + 1
        return Route(
            content.gateway, parent, port, slot, ring, content.slot, content.ring, parent_spine=content.spine
        )
    children = {node: child for node, child in keep.children.items() if node != parent}
    return Route(
        content.gateway, parent, port, keep.slot, keep.ring, content.slot, content.ring, keep.spine, children
    )


def adopt(route: Route, requests: dict[int, Request]) -> None:
    """Never its own parent, which may ask after a change of shift that only one of them made."""
    for node, request in requests.items():
        if node != route.parent:
            standing = Standing.FADING if request.repeated else Standing.NEW
            route.children[node] = Child(request.port, request.slot, False, standing)
