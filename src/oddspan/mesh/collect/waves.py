"""Waves: one broadcast from a parent to the forwarders among its children, at a fixed time of the round."""

from typing import Final

from oddspan.errors import DecodeError
from oddspan.mesh.collect.messages import Wave, Way
from oddspan.mesh.mac.hopping import cells, draw, frequency
from oddspan.mesh.mac.link import Link
from oddspan.mesh.radio import BROADCAST, LISTEN, SEND, TAKE_TIME, Frame, Steps
from oddspan.mesh.timeline import WAVE_REPEATS

_REMINDING_ROUNDS: Final = 2
"""A sensor repeats its turn in one of so many. It draws which, as its parent may use the same slot."""


def send(link: Link, start: int, wave: Wave, repeats: int) -> Steps[None]:
    """`start` is when, in the round, the wave leaves the gateway."""
    first = link.origin + start + (link.timeline.lag(link.route.slot) if wave.turn else link.turn)
    payload = wave._replace(
        gateway=link.route.gateway, keeps=link.keeps, post=wave.post or link.post
    ).encode()
    for slot in range(max(first, link.now), min(first + repeats, link.end)):
        yield SEND, slot, frequency(link.node, slot), BROADCAST, payload, False
        link.now = slot + 1


def hear(link: Link, start: int, repeats: int, turn: int | None = None) -> Steps[Wave | None]:
    """If its own frame has taken the first slot, it tries the repeats."""
    due = link.origin + start + (link.parents_turn if turn is None else turn)
    first = max(due, link.now)
    repeats = min(repeats, due + WAVE_REPEATS - first)
    if repeats < 1 or first + repeats > link.end:
        return None
    frame = yield LISTEN, first, cells(link.route.parent, first, repeats)
    link.now = frame[0] + 1 if frame else first + repeats
    return (yield from read(link, frame)) if frame else None


def settle_turns(link: Link, start: int, wave: Wave | None, repeats: int) -> Steps[Wave | None]:
    """In the first window. Returns the parent's wave, if that has come.

    A sensor that kept its slot in a rescue may be due before its parent, and could pass no errand on. It
    takes a later turn, and says so in the one that its slot gives it. Its children may have to do the same.
    """
    own, parents = map(link.timeline.lag, (link.route.slot, link.route.parent_slot))
    if own <= parents:
        yield from _take_turn(link, start, parents)
    wave = wave or (yield from hear(link, start, repeats, parents))
    if own > parents:
        yield from _take_turn(link, start, link.parents_turn)
    return None if wave and wave.turn else wave


def _take_turn(link: Link, start: int, next_listen: int) -> Steps[None]:
    route, lag = link.route, link.timeline.lag
    if not route.children:
        return
    moves = link.turn <= link.parents_turn < link.timeline.last_turn
    if moves:
        route.turn = min(link.parents_turn + WAVE_REPEATS - 1, link.timeline.last_turn)
    if route.turn > (own := lag(route.slot)) and (moves or not draw(_REMINDING_ROUNDS, link.node, link.base)):
        repeats = max(1, min(WAVE_REPEATS if moves else 1, next_listen - own))
        yield from send(link, start, Wave(Way.OPEN, turn=route.turn), repeats)


def read(link: Link, frame: Frame) -> Steps[Wave | None]:
    if frame[1] != link.route.parent:
        return None
    try:
        wave = Wave.decode(frame[3])
    except DecodeError:
        return None
    link.synced, link.route.gateway, link.keeps = frame[0], wave.gateway, wave.keeps
    link.post, link.route.parent_turn = wave.post or link.post, wave.turn or link.route.parent_turn
    yield (TAKE_TIME,)
    return wave
