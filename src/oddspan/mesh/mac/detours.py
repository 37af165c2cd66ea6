"""Getting a message round a link that has faded, to the node that it was meant for.

Two neighbours seldom share a third, but most have a few paths of three hops, which the installer lists. A
message names its whole path. Each node on it listens in a cell of its own on every beat, and passes on what
comes. Neither end gets a new parent or child, so nothing can be counted in a second place.
"""

from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from typing import Final

from oddspan.detect.bits import Reader, Writer
from oddspan.errors import DecodeError
from oddspan.mesh.mac import frames
from oddspan.mesh.mac.frames import CALL, DETOUR, KIND, Assembly
from oddspan.mesh.mac.hopping import cells, draw, frequency
from oddspan.mesh.mac.jobs import Clock, Jobs
from oddspan.mesh.radio import LISTEN, SEND, Steps

Ways = dict[int, list[tuple[int, ...]]]
"""For each neighbour, the relays of a few paths to it. No two paths share one."""
_BEATS: Final = 2
"""A hop is given up after so many without progress. A seldom needed node listens on one in as many."""
_MOST_FRAMES: Final = 24
"""A longer message would seldom pass three hops, and its copies would crowd a sensor's memory."""


class Detours:
    """One node's part in them, within `slots`, whose step is the beat."""

    def __init__(self, clock: Clock, node: int, ways: Ways, slots: range, jobs: Jobs, seldom: bool) -> None:
        self._clock, self._node, self._ways, self._slots, self._jobs = clock, node, ways, slots, jobs
        self._tries = Counter[int]()
        self._next_try: dict[int, int] = {}
        self._serial = 0
        """Of the last message that it sent on, so that the parts of two are never mixed."""
        self.call: list[bytes] = []
        """The parts of the latest call to come, until they are read."""
        self.hear: Callable[[int, bytes], None] = lambda child, payload: None
        """Takes each frame of a report."""
        self._listening = jobs.start(self._attend(slots.step * (_BEATS if seldom else 1)))

    def close(self) -> None:
        self._jobs.stop(self._listening)

    def send(self, to: int, payloads: list[bytes]) -> bool:
        """By the next of its ways, unless the last try may still be under way. Returns whether it sent."""
        ways, now = self._ways.get(to), self._clock.now
        if not ways or now < self._next_try.get(to, self._slots.start) or len(payloads) > _MOST_FRAMES:
            return False
        laps, turn = divmod(self._tries[to], len(ways))
        self._jobs.start(self._pass_on([self._node, *ways[turn], to], payloads))
        self._tries[to] += 1
        self._next_try[to] = now + (_BEATS + 1) * self._slots.step * (1 + min(laps, 1))
        return True

    def _next_cell(self, node: int, stride: int) -> int:
        now = max(self._clock.now, self._slots.start)
        return now + (draw(self._slots.step, node, self._clock.end) - now) % stride

    def _pass_on(self, path: list[int], payloads: list[bytes]) -> Steps[None]:
        """`path` is the origin, then the nodes that are still to come."""
        out, to = Writer(), path[1]
        out.number(len(path) - 2)
        for node in path[0], *path[2:]:
            out.signed(node - to, 8)
        out.number(len(payloads))
        for payload in payloads:
            out.blob(payload)
        self._serial = (self._serial + 1) % 256
        parts = [bytes((DETOUR,)) + part for part in frames.parts(self._serial, out.to_bytes(), 1)]
        failures = 0
        while parts and failures < _BEATS:
            failures += 1
            # It goes on past a lost acknowledgement, since the way back may have faded alone.
            for slot, part in enumerate(parts.copy(), self._next_cell(to, self._slots.step)):
                if (yield SEND, slot, frequency(~to, slot), to, part, True):
                    parts.remove(part)
                    failures = 0

    def _attend(self, stride: int) -> Steps[None]:
        node, coming = self._node, dict[tuple[int, bytes], Assembly | None]()
        while (slot := self._next_cell(node, stride)) < self._slots.stop:
            frame = yield LISTEN, slot, cells(~node, slot, 1)
            while frame and frame[2] == node and frame[3][:1] == bytes((DETOUR,)):
                slot, key = frame[0] + 1, (frame[1], frame[3][1:2])
                if (assembly := coming.setdefault(key, Assembly())) is None:
                    break
                if message := assembly.add(frame[3][1:]):
                    coming[key] = None
                    with suppress(DecodeError):
                        self._take(Reader(message))
                    break
                frame = yield LISTEN, slot, cells(~node, slot, min(_MOST_FRAMES, len(assembly.lacking())))

    def _take(self, source: Reader) -> None:
        path = [self._node + source.signed(8) for _ in range(source.number() + 1)]
        payloads = [source.blob() for _ in range(source.number())]
        if not payloads or not all(payloads):
            raise DecodeError("a detour carries nothing")
        if path[1:]:
            self._jobs.start(self._pass_on(path, payloads))
        elif payloads[0][0] & KIND == CALL:
            self.call = payloads
        else:
            for payload in payloads:
                self.hear(path[0], payload)
