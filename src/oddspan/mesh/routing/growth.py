"""Growing the next shift's tree, beside the one in use and a few steps a round.

The gateway offers first. Whoever joins offers in turn, after a delay that grows with its wear, so tired ones
end up as leaves. The *spine* runs ahead without delay: each of its nodes appoints one of those who joined it
to carry it on towards a far landmark. The gateway appoints its least worn neighbour, and that one takes no
other child, so the rest of the gateway's neighbours have the shift off.
"""

from collections.abc import Callable, Container, Iterable, Mapping
from math import log2
from typing import Final, NamedTuple

from oddspan.mesh.mac.frames import GROWTH, JOIN, RESTART
from oddspan.mesh.mac.hopping import draw, frequency
from oddspan.mesh.mac.link import Child, Link, Route, Standing
from oddspan.mesh.radio import CHARGE, SEND, Steps
from oddspan.mesh.routing import offers
from oddspan.mesh.routing.offers import Neighbourhood, Offer, Request
from oddspan.mesh.timeline import APPOINT_SLOTS

WEAR_OCTAVE: Final = 1024
"""Wear is a logarithm of the charge spent: this much more is twice as much."""
HOP: Final = 8
"""Distances to landmarks are in so many parts of a hop."""
DETOUR_HOPS: Final = 6
"""The spine goes this far round the gateway's neighbours. If that is too little, two share the shift."""
_NEAR_HOPS: Final = 2.5
"""The spine ends this near to a landmark."""
_PRIOR_ROUNDS: Final = 50
_USUAL_UC: Final = 200
"""Until much has been spent, wear rests on so many rounds of this charge and of the sensor's sampling."""
_OCTAVE_STEPS: Final = 9
"""The delay of a sensor that has spent twice as much as its parent."""
_OCTAVE_HOPS: Final = 3
"""How far the spine goes round such a sensor."""
_MOST_WEAR_STEPS: Final = 6
_DELAY_STEPS: Final = 3
"""The others wait for the spine to pass, or their branches would race it and grow deep."""
REST_STEPS: Final = 21
"""The gateway's neighbours offer only this late, for whoever has no other way."""
_SAFE_WAYS: Final = 2
_WAY_HOPS: Final = 0.6
"""Where links fade, the spine gives up this much progress for each detour that a link lacks of so many."""
_SPINE_TRIES: Final = 4
_APPOINT_TRIES: Final = 3


def wear_of(spent_uc: float, sample_uc: float) -> int:
    return round(WEAR_OCTAVE * log2(spent_uc + _PRIOR_ROUNDS * (_USUAL_UC + sample_uc)))


def delay_steps(wear: int, parent: Offer, salt: int, spared: bool) -> int:
    """From joining to offering, for a sensor that is not on the spine."""
    if parent.ring == 0 and parent.spine:
        return REST_STEPS
    tired = min(_MOST_WEAR_STEPS, max(0, round((wear - (parent.wear or wear)) * _OCTAVE_STEPS / WEAR_OCTAVE)))
    return _DELAY_STEPS + (not parent.spine) + (_MOST_WEAR_STEPS if spared else tired) + draw(2, salt)


class Appointment(NamedTuple):
    landmarks: frozenset[int]
    slot: int

    def encode(self) -> bytes:
        return bytes((JOIN,)) + self.slot.to_bytes(2) + sum(1 << each for each in self.landmarks).to_bytes(2)

    @staticmethod
    def decode(payload: bytes) -> "Appointment":
        mask = int.from_bytes(payload[3:5])
        return Appointment(
            frozenset(bit for bit in range(16) if mask >> bit & 1), int.from_bytes(payload[1:3])
        )


def successor(
    landmarks: frozenset[int], around: Neighbourhood, ring: int, requests: Mapping[int, Request]
) -> tuple[int, frozenset[int]] | None:
    """Who carries the spine on, and towards which of the landmarks.

    Up to ring 1, one carries them all, unless the gateway's own neighbours bar its way to some.
    """
    own = around.landmarks
    fit = {node: each for node, each in requests.items() if len(each.landmarks) == len(own) and each.wear}
    fit = {node: each for node, each in fit.items() if not (ring and each.repeated)} or fit
    if not fit or not (landmarks := frozenset(each for each in landmarks if each < len(own))):
        return None  # A new survey may have fewer landmarks than this tree began with.
    if not ring:
        best = {each: min(request.landmarks[each] for request in fit.values()) for each in landmarks}
        for node in sorted(fit, key=lambda node: fit[node].wear):
            if near := [
                each for each in landmarks if fit[node].landmarks[each] <= best[each] + DETOUR_HOPS * HOP
            ]:
                return node, frozenset(near)
    if ring < 2:
        return min(fit, key=lambda node: fit[node].wear), landmarks
    lead, least = max(landmarks, key=own.__getitem__), min(each.wear for each in fit.values())

    def cost(node: int) -> float:
        hops = fit[node].landmarks
        tired = min(1, (fit[node].wear - least) / WEAR_OCTAVE)
        return (
            max(hops[lead], _NEAR_HOPS * HOP)
            + _OCTAVE_HOPS * HOP * tired
            + _WAY_HOPS * HOP * _lacking_ways(around.ways.get(node), requests)
            + sum(hops[each] for each in landmarks) / len(landmarks) / 4
        )

    node = min(fit, key=cost)
    return node, frozenset(
        each for each in landmarks if each == lead or fit[node].landmarks[each] < own[each]
    )


def _lacking_ways(ways: list[tuple[int, ...]] | None, joined: Container[int]) -> int:
    """Only the spine's own children relay, so a way of over three hops is seldom of use."""
    return 0 if ways is None else max(0, _SAFE_WAYS - sum(len(way) < 3 and way[0] in joined for way in ways))


def unreached(landmarks: frozenset[int], own: tuple[int, ...]) -> frozenset[int]:
    return frozenset(each for each in landmarks if each < len(own) and own[each] > _NEAR_HOPS * HOP)


class Growth:
    __slots__ = (
        "_around",
        "_failures",
        "_landmarks",
        "_lenient",
        "_link",
        "_offers",
        "_tag",
        "_wear",
        "route",
        "shift",
    )

    def __init__(self, link: Link, around: Neighbourhood) -> None:
        self._link, self._around = link, around
        self.route: Route | None = None
        """For the next shift, once it has joined."""
        self.shift = 0
        """The one that `route` is for."""
        self._offers: list[int] = []
        """The steps in which it will offer."""
        self._landmarks: frozenset[int] = frozenset()
        """Those for which it has yet to appoint a successor."""
        self._wear, self._tag = 0, GROWTH
        self._failures = 0
        """Its requests to join this tree that came to nothing."""
        self._lenient = 0
        """From this step on, its offers do not insist on probes."""

    def root(self) -> None:
        """Begin at a gateway. Its slot never changes, so a neighbour that misses growth keeps its place."""
        route, around = self._link.route, self._around
        self._landmarks = frozenset(range(len(around.landmarks)))
        children = {
            node: Child(child.port, child.slot, False, Standing.LAPSED)
            for node, child in route.children.items()
        }
        self.route = Route(
            route.gateway, -1, 0, route.slot, 0, spine=bool(self._landmarks), children=children
        )
        self._offers, self._lenient = list(range(max(around.offers, _SPINE_TRIES))), 0

    def due(self) -> Route | None:
        """At a round's start: its place in a new tree, if that now serves. It may have missed the change."""
        link = self._link
        if self.route is None and not link.keeps and not self._failures:
            return None
        shift = link.timeline.shift(link.round)
        if not link.timeline.opens_shift(link.round) and (self.route is None or shift < self.shift):
            return None
        route = self.take()
        return route if shift == self.shift else None

    def take(self) -> Route | None:
        """End the shift. Returns its place in the next tree, if it has one and that tree is to serve."""
        route, self.route, self._offers, self._landmarks = self.route, None, [], frozenset()
        keeps, self._link.keeps, self._failures = self._link.keeps, False, 0
        return None if keeps else route

    def grow(self, steps: Iterable[tuple[int, int]], joined: Callable[[], None] | None = None) -> Steps[None]:
        """Take these steps, each in its slot of the round.

        With `joined`, the tree is to replace the survey's within round 0, and that is called on joining it.
        """
        link, self._tag = self._link, GROWTH if joined is None else RESTART
        for step, slot in steps:
            if link.base + slot < link.now:
                self._offers = [each + (each >= step) for each in self._offers]
            elif self.route is None:
                if step >= self._around.hops - 1:
                    yield from self._seek(step, link.base + slot)
                    if joined and self.route:
                        joined()
            elif step in self._offers:
                yield from self._offer(self.route, step, link.base + slot)

    @property
    def _step_slots(self) -> int:
        """Up to the appointments. Where there is time, a request follows a probe, which poor links fail."""
        timeline = self._link.timeline
        return timeline.step_slots + timeline.crowd_slots + timeline.ports * (self._tag == GROWTH)

    def _seek(self, step: int, slot: int) -> Steps[None]:
        link, around, timeline = self._link, self._around, self._link.timeline
        gateways = around.home, link.route.gateway
        heard = [
            each
            for each in (yield from offers.hear_offers(link, slot, self._tag))
            if each[1].gateway in gateways
        ]
        if not heard:
            return
        self._wear = wear_of((yield (CHARGE,)), around.sample_uc)
        joined = yield from offers.join(
            link,
            around,
            slot + offers.offer_slots(timeline, self._tag),
            heard,
            self._wear,
            self._tag == GROWTH,
        )
        if joined is None:
            self._failures += 1
            return
        route, parent = joined
        first = step + delay_steps(self._wear, parent, hash((link.node, link.base)), around.spared)
        count = around.offers
        if self._tag == RESTART:
            # There is no time to wait, and so many offer at once that some collide.
            first, count = (
                step
                + (
                    REST_STEPS // 3 if first >= step + REST_STEPS else 1 + (2 * step < timeline.restart_steps)
                ),
                count + 1,
            )
        elif first > (latest := timeline.latest_offer(around.hops)):
            first, count = max(step + 1, latest), count + 1
        self._offers, self._lenient = list(range(first, first + count)), first + count
        if self._failures:
            # Links are poor here, so its neighbours may need more chances, and without probes.
            self._offers += [
                first + count + each * (_DELAY_STEPS if self._tag == GROWTH else 1) for each in (1, 2)
            ]
        if parent.spine:
            for frame in (
                yield from offers.hear_all(link, route.parent, slot + self._step_slots, APPOINT_SLOTS)
            ):
                if frame[1:3] == (route.parent, link.node) and frame[3][1:] and frame[3][0] == JOIN:
                    landmarks, route.slot = Appointment.decode(frame[3])
                    route.spine, self._landmarks = True, unreached(landmarks, around.landmarks)
            if route.spine:
                self._lenient = step + _SPINE_TRIES
                self._offers = list(range(step + 1, step + 1 + max(around.offers, _SPINE_TRIES)))
        if route.spine or not parent.exclusive:
            self.route, self.shift = route, timeline.shift(link.round) + 1

    def _offer(self, route: Route, step: int, slot: int) -> Steps[None]:
        link, around = self._link, self._around
        exclusive = route.ring == 1 and bool(self._landmarks)
        page = step % around.pages
        content = Offer(
            route.gateway, route.slot, route.ring, route.spine, exclusive, self._wear, page, around.pages
        )
        probes = step < self._lenient if self._tag == GROWTH else None
        requests = yield from offers.offer(link, slot, content, around.links, self._tag, probes)
        if not exclusive:
            offers.adopt(route, requests)
        if self._landmarks:
            yield from self._appoint(route, slot + self._step_slots, requests)
            if exclusive and (not self._landmarks or step == self._offers[-1]):
                self._landmarks = frozenset()
                first = step + (REST_STEPS if self._tag == GROWTH else 1)
                self._offers = list(range(first, first + around.offers))
            elif not self._landmarks and route.ring:
                # A neighbour that a fade keeps from joining would relay no detour.
                least = max(around.offers, link.timeline.growth_pace + 1 if around.ways else 0)
                self._offers = self._offers[: max(least, self._offers.index(step) + 1)]

    def _appoint(self, route: Route, start: int, requests: dict[int, Request]) -> Steps[None]:
        """A candidate must first acknowledge a probe, as a poor link would cost the whole spine beyond it."""
        link, unsound = self._link, dict[int, Request]()
        stop, link.now = min(start + APPOINT_SLOTS, link.end), max(start, link.now)
        while self._landmarks and link.now + 2 < stop:
            if not requests:
                requests, unsound = unsound, {}
            if not (choice := successor(self._landmarks, self._around, route.ring, requests)):
                return
            (node, landmarks), request = choice, requests.pop(choice[0])
            sound = yield from self._tell(node, bytes((JOIN,)))
            if not (sound or route.ring):  # A gateway has few neighbours, and each must take its turn.
                sound = yield from self._tell(node, bytes((JOIN,)))
            if not sound:
                unsound[node] = request
                continue
            forks = sum(child.aggregator for child in route.children.values())
            appointment = Appointment(landmarks, link.timeline.spine_slot(route.slot, route.ring, forks))
            # It may have the appointment though no acknowledgement comes.
            route.children[node] = Child(request.port, appointment.slot, aggregator=True)
            for _ in range(min(_APPOINT_TRIES, stop - link.now)):
                if (yield from self._tell(node, appointment.encode())):
                    self._landmarks -= landmarks
                    break

    def _tell(self, node: int, payload: bytes) -> Steps[bool]:
        """In the next slot. Returns whether it acknowledged."""
        link, slot = self._link, self._link.now
        acknowledged = yield SEND, slot, frequency(link.node, slot), node, payload, True
        link.now = slot + 1
        return bool(acknowledged)
