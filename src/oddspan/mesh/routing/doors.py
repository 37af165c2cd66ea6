"""Finding a parent without the gateway's help, for the next round.

Late in each round a sensor with a way listens in one slot, its *door*. A sensor without a way knocks at its
neighbours' doors in turn. An offer and a request to join follow in the next two slots.
"""

from collections.abc import Container
from contextlib import suppress
from typing import Final

from oddspan.errors import DecodeError
from oddspan.mesh.mac.frames import KNOCK, OFFER
from oddspan.mesh.mac.hopping import draw, frequency
from oddspan.mesh.mac.link import Link, Route
from oddspan.mesh.radio import LISTEN, SEND, Steps
from oddspan.mesh.routing import offers
from oddspan.mesh.routing.offers import Neighbourhood, Offer, Request

_MOST_KNOCKS: Final = 12


def _door(link: Link, node: int) -> int:
    doors = link.timeline.doors
    return link.base + doors[draw(len(doors), node, link.base)]


def keep(link: Link) -> Steps[None]:
    node, slot = link.node, _door(link, link.node)
    if slot < link.now:
        return
    frame = yield LISTEN, slot, (frequency(node, slot),)
    link.now = slot + 1
    if frame and frame[2:] == (node, bytes((KNOCK,))):
        payload = bytes((OFFER,)) + Offer.of(link.route).encode()
        yield SEND, slot + 1, frequency(node, slot + 1), frame[1], payload, False
        for _, sender, to, payload in (yield from offers.hear_all(link, node, slot + 2, 1)):
            if to == node and payload:
                with suppress(DecodeError):
                    offers.adopt(link.route, {sender: Request.decode(payload)})


def knock(link: Link, around: Neighbourhood, below: Container[int], in_order: bool) -> Steps[Route | None]:
    """Returns its new route. `in_order` rules out every loop: a parent must then report after its child."""
    keep = link.route if link.route.children else None
    doors = sorted((_door(link, node), node) for node in around.neighbours if node not in below)
    for slot, node in doors[:_MOST_KNOCKS]:
        if slot < link.now:
            continue
        yield SEND, slot, frequency(node, slot), node, bytes((KNOCK,)), False
        for sender, offer in offers.read((yield from offers.hear_all(link, node, slot + 1, 1)), OFFER):
            if sender == node and not (in_order and keep and offer.slot <= keep.slot):
                route = offers.route_under(link.timeline, node, around.port_at(node) or 0, offer, keep)
                if (yield from offers.request(link, route, slot + 2)):
                    return route
    return None
