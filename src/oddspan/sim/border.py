"""Keeping step with the hosts that simulate this one's radio neighbours.

A slot has two halves: in the first, radios send; in the second, they hear and acknowledge. Half `2 * slot`
is the first. A host promises each neighbour the earliest half in which any of its nodes on their common
border can next do anything, and by then has passed on all that those nodes did before. It knows that half
because a node does nothing but at its pending step: a listener that sleeps until slot 900 cannot send
before slot 901, whatever happens around it.

A host waits for a neighbour only in a slot in which one of its own border nodes listens, or awaits an
acknowledgement from that neighbour. Each host promises past a half before it waits for that same half, so
the host that is furthest behind can always go on. While the border sleeps, hosts run freely.

That alone costs a message for each slot in which a border node listens, even if the whole mesh is idle. So a
host also names the slot until which it is quiet: none of its border nodes will send, unless the neighbour's
own frames make them. News travels at most one hop a slot. So this is the earliest of each node's next step
plus its hops to a border, and of what the other neighbours have left open plus the hops from one border to
another. The claim lapses once the neighbour sends a frame that it did not take into account.
"""

from collections import Counter, deque
from collections.abc import Callable, Iterable, Mapping, Sequence
from heapq import heappop, heappush
from typing import Annotated, Final

from msgspec import Meta, Struct

from oddspan.protocol.messages import NEVER, Slot
from oddspan.protocol.radio import FREQUENCIES, MAX_PAYLOAD, SLOTS_PER_SECOND
from oddspan.settings import limits

_LAST_SLOT: Final = limits.MAX_ROUNDS * limits.MAX_ROUND_SECONDS * SLOTS_PER_SECOND

ClockError = Annotated[float, Meta(ge=-NEVER, le=NEVER)]
"""By how many slots a clock is fast."""
Transmission = tuple[
    Slot,
    Annotated[int, Meta(ge=0, lt=FREQUENCIES)],
    int,
    int,
    Annotated[bytes, Meta(max_length=MAX_PAYLOAD)],
    bool,
    ClockError,
]
"""Slot, frequency, sender, destination, payload, whether it asks for an acknowledgement, and its clock."""


class Crossing(Struct, array_like=True, tag="x", gc=False):
    """What one host's border nodes did since its last such message."""

    promise: Slot
    since: Slot = 0
    """`quiet` takes the receiver's frames before this slot into account."""
    quiet: Slot = 0
    frames: list[Transmission] = []
    acks: list[tuple[Slot, int, ClockError]] = []
    """The slot and the sender of each frame whose acknowledgement got through, and that one's clock."""
    held: bool = False
    """The sender has waited long for another neighbour."""


class NeighbourHost:
    def __init__(self) -> None:
        self.said = Crossing(0)
        self.told = Crossing(0)
        self.last_frame_from = self.last_frame_to = -1
        self.silent = False
        """It is not waited for. Whatever it still says in time is heard."""
        self.frames: list[Transmission] = []
        self.acks: list[tuple[int, int, float]] = []
        self.halves: set[int] = set()
        self.heap: list[int] = [NEVER]
        self.cap = NEVER
        """No promise may pass this until the nodes that sent in this slot have chosen their next steps."""

    @property
    def horizon(self) -> int:
        """The half before which it will do nothing that this host has not been told of."""
        return _horizon(self.said, self.last_frame_to)


def _horizon(crossing: Crossing, last_frame: int) -> int:
    return max(crossing.promise, 2 * crossing.quiet) if last_frame < crossing.since else crossing.promise


class Border:
    """`host_of` places every other host's node that has a link to this host. `send` must not block."""

    def __init__(self, host_of: Mapping[int, int], send: Callable[[int, Crossing], None]) -> None:
        self.neighbours = {host: NeighbourHost() for host in sorted(set(host_of.values()))}
        self.across = {node: self.neighbours[host] for node, host in host_of.items()}
        self.restless: Counter[NeighbourHost] = Counter()
        """How many nodes may act in any slot: scanners, and gateways that wait for a station."""
        self.frames: dict[int, list[Transmission]] = {}
        self.acks: dict[tuple[int, int], float] = {}
        self._send = send
        self._changes: list[int] = []
        self._width = 0
        """The fewest hops between the borders with two different neighbours."""

    def add(self, host: int) -> NeighbourHost:
        """A host that is a neighbour under some revision of the site."""
        if host not in self.neighbours:
            self.neighbours[host] = neighbour = NeighbourHost()
            for half in self._changes:
                self.watch([neighbour], half)
        return self.neighbours[host]

    def widen(self, host_of: Mapping[int, int]) -> None:
        """These nodes too may send to this host."""
        self.across.update((node, self.add(host)) for node, host in host_of.items())

    def expect_change(self, half: int) -> None:
        """From this half on, other nodes may be on the border. So no promise passes it."""
        self._changes.append(half)
        self.watch(self.neighbours.values(), half)
        for host, neighbour in self.neighbours.items():
            if neighbour.told.promise > half:
                neighbour.told = Crossing(half)
                self._send(host, neighbour.told)

    def sides(self, peers: Iterable[int]) -> tuple[NeighbourHost, ...]:
        """The neighbours that a node with these peers borders on."""
        across = self.across
        return tuple(dict.fromkeys([across[peer] for peer in peers if peer in across]))

    def sound(self, peers: Mapping[int, Sequence[int]]) -> dict[int, int]:
        """Returns the hops from each of this host's nodes to a border, if it has a way there."""
        nearest: dict[int, NeighbourHost] = {}
        depths = dict.fromkeys(self.across, -1)
        self._width, queue = NEVER, deque(self.across)
        while queue:
            node = queue.popleft()
            side, depth = nearest.get(node) or self.across[node], depths[node] + 1
            for peer in peers.get(node, ()):
                if peer not in depths:
                    nearest[peer], depths[peer] = side, depth
                    queue.append(peer)
                elif nearest.get(peer, side) is not side:
                    self._width = min(self._width, depth + depths[peer])
        return {node: depths[node] for node in nearest}

    def receive(self, host: int, crossing: Crossing, now: int) -> None:
        """Frames of slots before `now` are dropped: nobody was listening, or nobody waited."""
        neighbour = self.neighbours[host]
        neighbour.said = crossing
        for frame in crossing.frames:
            if frame[0] > _LAST_SLOT:
                continue
            neighbour.last_frame_from = frame[0]
            # Under another revision it may have senders that no link here leads to.
            if frame[0] >= now and self.across.get(frame[2]) is neighbour:
                self.frames.setdefault(frame[0], []).append(frame)
        self.acks.update(((slot, sender), error) for slot, sender, error in crossing.acks if slot >= now)

    def forget(self, before: int) -> None:
        self.frames = {slot: frames for slot, frames in self.frames.items() if slot >= before}
        self.acks = {ack: error for ack, error in self.acks.items() if ack[0] >= before}

    @staticmethod
    def watch(sides: Iterable[NeighbourHost], half: int) -> None:
        """A node on the border with `sides` may act in this half."""
        for neighbour in sides:
            if half not in neighbour.halves:
                neighbour.halves.add(half)
                heappush(neighbour.heap, half)

    def hearing(self, slot: int) -> list[NeighbourHost]:
        """The neighbours whose frames of this slot may be heard here."""
        return [neighbour for neighbour in self.neighbours.values() if 2 * slot + 1 in neighbour.halves]

    def publish(self, done: int, quiet_until: int, patient: bool = False) -> None:
        """Tell the neighbours that every half before `done` is over, if that is news to them.

        No border node sends before slot `quiet_until` unless another host's frame is heard. `patient` keeps
        back a promise that only reaches `done`, when a better one is about to follow.
        """
        now = done >> 1
        for host, neighbour in self.neighbours.items():
            heap = neighbour.heap
            while heap[0] < done:
                neighbour.halves.remove(heappop(heap))
            quiet = quiet_until
            for other in self.neighbours.values() if quiet > now else ():
                if other is not neighbour and not other.silent:
                    stirred = now if other.last_frame_from >= now else other.horizon // 2 + 1
                    quiet = min(quiet, stirred + self._width)
            crossing = Crossing(min(heap[0], neighbour.cap), now, quiet, neighbour.frames, neighbour.acks)
            known = max(_horizon(neighbour.told, neighbour.last_frame_from), done if patient else 0)
            if crossing.frames or crossing.acks or _horizon(crossing, neighbour.last_frame_from) > known:
                self._send(host, crossing)
                neighbour.told, neighbour.frames, neighbour.acks = crossing, [], []

    def close(self) -> None:
        for host, neighbour in self.neighbours.items():
            neighbour.told = Crossing(NEVER)
            self._send(host, neighbour.told)

    def repeat(self, host: int, held: bool = False) -> None:
        """Make the last promise again, to a neighbour that may have missed it."""
        neighbour = self.neighbours[host]
        neighbour.told = Crossing(neighbour.told.promise, held=held)
        self._send(host, neighbour.told)
