"""A rescue's search for those that the gateway lacks: offers go out, and joins come back.

Helpers offer in step 0. In a search of more than one step, whoever is cut off and hears an offer passes it on
in the next, without joining. Then the steps are retraced. A sensor that needs a way asks one of those that
it heard; that one asks in turn, and so on back to a helper. Only the sensors on those paths move.
"""

from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Final, NamedTuple

from oddspan.errors import DecodeError
from oddspan.mesh.mac.frames import OFFER
from oddspan.mesh.mac.hopping import EVERYONE, draw
from oddspan.mesh.mac.link import Link
from oddspan.mesh.mac.ports import ports_of
from oddspan.mesh.mac.uplink import Feed
from oddspan.mesh.radio import Steps
from oddspan.mesh.routing import offers
from oddspan.mesh.routing.offers import Neighbourhood, Offer, Request
from oddspan.mesh.timeline import PATIENCE_PERIODS, RETRY_SLOTS, Search

_REPLY_PERIODS: Final = PATIENCE_PERIODS * 2 // 3


class Heard(NamedTuple):
    step: int
    offers: list[tuple[int, Offer]]


class Way(NamedTuple):
    """Who will reply to a sensor that has joined, and when it and its new parent reply."""

    feeds: list[Feed]
    cell: int
    parent_cell: int
    depth: int


def begin(link: Link, around: Neighbourhood, search: Search, place: int, named: int) -> Steps[list[Feed]]:
    """A helper's offer. Returns those who joined it."""
    content = Offer.of(link.route)._replace(spine=False, named=named, depth=search.depth)
    if not (yield from offers.send(link, search.offers(0)[place % link.timeline.offer_slots], content)):
        return []
    requests = yield from _admit(
        link, search.joins(0), ports_of(named) if search.depth == 1 else range(around.links)
    )
    return _adopt(link, search, 1, requests)


def listen(
    link: Link, window: int, steps: Iterable[int], accepts: Callable[[int, Offer], bool]
) -> Steps[Heard | None]:
    """Up to the first step with an offer. A lone one may have come by a poor link, so then one more."""
    best = None
    for step in steps:
        slots = link.timeline.search(link.origin, window).offers(step)
        frames = yield from offers.hear_all(link, EVERYONE, slots.start, len(slots))
        heard = [each for each in offers.read(frames, OFFER) if accepts(*each)]
        if best:
            return Heard(step, heard) if len(heard) > 1 else best
        if heard:
            best = Heard(step, heard)
            first = heard[0][1]
            if len(heard) > 1 or not step or step + 1 >= first.depth:
                break
    return best


def follow(link: Link, around: Neighbourhood, window: int, heard: Heard, needs: bool) -> Steps[Way | None]:
    """Pass the offers on. Join one if this sensor `needs` a way, or another has asked it for one."""
    first, level, route = heard.offers[0][1], heard.step + 1, link.route
    search = link.timeline.search(link.origin, window, first.depth)
    step, requests = level + (search.offers(level).start < link.now), {}
    if passes_on := step < search.depth:
        slots = search.offers(step)
        content = Offer(first.gateway, route.slot, route.ring, level=level, depth=search.depth)
        yield from offers.send(link, slots[draw(len(slots), link.node, slots.start)], content)
        requests = yield from _admit(link, search.joins(step), range(around.links))
    if not (needs or requests):
        return None
    keep = route if route.children or passes_on else None
    alike = [each for each in heard.offers if each[1].depth == search.depth]
    joined = yield from offers.join_any(link, around, search.joins(heard.step), alike, keep)
    if not joined:  # Those who asked it are not taken on, so no loop can close.
        return None
    link.route, parent = joined
    parent_cell = search.reply(parent.slot)
    if parent.level:
        parent_cell = search.joined_reply(parent.level, link.route.parent)
    feeds = _adopt(link, search, level + 1, requests)
    return Way(feeds, search.joined_reply(level, link.node), parent_cell, search.depth)


def _admit(link: Link, start: int, ports: Iterable[int]) -> Steps[dict[int, Request]]:
    count, requests = link.timeline.ports, {}
    for place in sorted({*(port % count for port in ports), *range(count, count + RETRY_SLOTS)}):
        for _, sender, to, payload in (yield from offers.hear_all(link, link.node, start + place, 1)):
            if to == link.node and len(payload) > 1:
                with suppress(DecodeError):
                    requests[sender] = Request.decode(payload)
    return requests


def _adopt(link: Link, search: Search, level: int, requests: dict[int, Request]) -> list[Feed]:
    offers.adopt(link.route, requests)
    return [
        Feed(node, each.port, search.joined_reply(level, node), _REPLY_PERIODS)
        for node, each in requests.items()
    ]
