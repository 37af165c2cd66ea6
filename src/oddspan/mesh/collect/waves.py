"""Waves: one broadcast from a parent to the forwarders among its children, at a fixed time of the round."""

from oddspan.errors import DecodeError
from oddspan.mesh.collect.messages import Wave
from oddspan.mesh.mac.hopping import cells, frequency
from oddspan.mesh.mac.link import Link
from oddspan.mesh.radio import BROADCAST, LISTEN, SEND, TAKE_TIME, Frame, Steps


def send(link: Link, start: int, wave: Wave, repeats: int) -> Steps[None]:
    """`start` is when, in the round, the wave leaves the gateway."""
    first = link.origin + start + link.timeline.lag(link.route.slot)
    payload = wave._replace(
        gateway=link.route.gateway, keeps=link.keeps, post=wave.post or link.post
    ).encode()
    for slot in range(max(first, link.now), min(first + repeats, link.end)):
        yield SEND, slot, frequency(link.node, slot), BROADCAST, payload, False
        link.now = slot + 1


def hear(link: Link, start: int, repeats: int) -> Steps[Wave | None]:
    first = link.origin + start + link.timeline.lag(link.route.parent_slot)
    if first < link.now or first + repeats > link.end:
        return None
    frame = yield LISTEN, first, cells(link.route.parent, first, repeats)
    link.now = frame[0] + 1 if frame else first + repeats
    return (yield from read(link, frame)) if frame else None


def read(link: Link, frame: Frame) -> Steps[Wave | None]:
    if frame[1] != link.route.parent:
        return None
    try:
        wave = Wave.decode(frame[3])
    except DecodeError:
        return None
    link.synced, link.route.gateway, link.keeps = frame[0], wave.gateway, wave.keeps
    link.post = wave.post or link.post
    yield (TAKE_TIME,)
    return wave
