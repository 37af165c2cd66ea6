"""Getting letters down the tree. A round without letters has no step of this.

1. After the standing pass the gateway knows who needs one. Each later call and wave of the round names a few
   stretches of sensor numbers that hold them all.
2. A sensor with any of those at or below it listens on its beats; an aggregator does so after the final call.
3. Once the round is decided the gateway sends its parcels. Each sensor keeps its own letter, and makes up a
   parcel for each child from the rest. The last parcel goes to every child that listens, even if it is empty.
4. Nothing is confirmed or kept. The sensor's next reading shows whether it has its letter.
"""

import zlib
from bisect import bisect_right
from collections.abc import Iterable
from itertools import pairwise
from typing import Final

from oddspan.detect.bits import Reader, Writer
from oddspan.errors import DecodeError
from oddspan.mesh.collect.relay import Relay
from oddspan.mesh.mac import downlink, frames
from oddspan.mesh.mac.jobs import PAUSE, Job, Jobs
from oddspan.mesh.post.letters import Mailbox
from oddspan.mesh.radio import Steps

MOST_PARCELS: Final = frames.PASS + 1
"""In a round. Each has a tag of its own, so that no part of one is taken for another's."""
_MOST_STRETCHES: Final = 6
"""More would leave a wave less room for errands. Fewer keep more sensors listening for nothing."""
_CHECK_BYTES: Final = 4

Letters = dict[int, bytes]
"""By sensor."""


def stretches(sensors: Iterable[int]) -> tuple[int, ...]:
    """The starts and stops, in turn, of a few ranges that hold them all."""
    rising = sorted(sensors)
    widest = sorted(pairwise(rising), key=lambda pair: pair[0] - pair[1])[: _MOST_STRETCHES - 1]
    inner = [edge for low, high in sorted(widest) if high > low + 1 for edge in (low + 1, high)]
    return (rising[0], *inner, rising[-1] + 1) if rising else ()


def _any_within(edges: tuple[int, ...], sensors: Iterable[int]) -> bool:
    return any(bisect_right(edges, sensor) % 2 for sensor in sensors)


def listening(relay: Relay) -> dict[int, set[int]]:
    """The children that await parcels, each with the sensors at and below it."""
    edges, children = relay.link.post, relay.link.route.children
    below = ((node, relay.below(node)) for node in children) if edges else ()
    return {node: sensors for node, sensors in below if _any_within(edges, sensors)}


def encode(letters: Letters, last: bool) -> bytes:
    """With a checksum: a sensor that changes its parent in mid-parcel gets parts of two."""
    out, sensors = Writer(), sorted(letters)
    out.flag(last)
    out.rising(sensors)
    out.rice([len(letters[sensor]) for sensor in sensors])
    for sensor in sensors:
        out.fixed(int.from_bytes(letters[sensor]), 8 * len(letters[sensor]))
    body = out.to_bytes()
    return zlib.crc32(body).to_bytes(_CHECK_BYTES) + body


def decode(parcel: bytes) -> tuple[Letters, bool]:
    body = parcel[_CHECK_BYTES:]
    if zlib.crc32(body).to_bytes(_CHECK_BYTES) != parcel[:_CHECK_BYTES]:
        raise DecodeError("a parcel is damaged")
    source = Reader(body)
    last, sensors = source.flag(), source.rising()
    sizes = zip(sensors, source.rice(len(sensors)), strict=True)
    return {sensor: source.fixed(8 * size).to_bytes(size) for sensor, size in sizes}, last


def split(relay: Relay, tag: int, letters: Letters, last: bool) -> list[downlink.Delivery]:
    deliveries = []
    for node, below in listening(relay).items():
        own = {sensor: letters[sensor] for sensor in letters.keys() & below}
        if own or last:
            slot = relay.link.route.children[node].slot
            deliveries.append(downlink.Delivery(node, slot, frames.parts(tag, encode(own, last)), None))
    return deliveries


class Carrier:
    """A sensor's part in one round's post."""

    def __init__(self, relay: Relay, mailbox: Mailbox, jobs: Jobs) -> None:
        self._relay, self._mailbox, self._jobs = relay, mailbox, jobs
        link, self._own = relay.link, list[Job]()
        if listening(relay) or _any_within(link.post, [link.node]):
            self._own = [jobs.start(self._carry()), jobs.start(self._give_up())]

    def stop(self) -> None:
        for job in self._own:
            self._jobs.stop(job)

    def _carry(self) -> Steps[None]:
        link, tag, last = self._relay.link, 0, False
        while not last:
            tag, body = yield from downlink.receive(link, link.now, tag)
            try:
                letters, last = decode(body)
            except DecodeError:
                continue
            if link.node in letters:
                self._mailbox.take(letters[link.node])
            deliveries = split(self._relay, tag, letters, last)
            del letters, body  # A sensor has no room for them twice.
            yield from downlink.deliver(link, deliveries)
        self.stop()

    def _give_up(self) -> Steps[None]:
        """In time for the round's last train, unless the round is so short that the post needs all of it."""
        link = self._relay.link
        yield PAUSE, link.base + link.timeline.train() if len(link.timeline.windows) > 1 else link.end
        self.stop()
