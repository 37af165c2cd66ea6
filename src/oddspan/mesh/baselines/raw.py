"""The `raw` baseline: each reading travels in a frame of its own, acknowledged and retried on every hop.

Sensors use their cheapest surveyed paths; among equally cheap parents, the least loaded. Each has one window
of consecutive slots, after its children's, in which it sends all that it holds. Windows are planned so that
none in a mesh collide, and a parent stops listening when its child is done, so hardly a slot is idle. The
round is as long as these windows need. Nothing is repaired: a dead relay costs its subtree.

Its clocks do not drift. A parent that hears nothing in a child's window ends it with a beacon, in case the
child has rebooted.
"""

import math
from collections.abc import Iterator, Set
from itertools import count
from typing import Final

import msgspec
import numpy as np
from msgspec import Struct

from oddspan.detect.query import Query
from oddspan.detect.summary import encode_summary, summarize
from oddspan.mesh.boot import Unrouted
from oddspan.mesh.config.versions import MeshConfig, MeshConfigs
from oddspan.mesh.gateway import inbox
from oddspan.protocol.radio import (
    BEACON_BYTES,
    BROADCAST,
    FREQUENCIES,
    LISTEN,
    SAMPLE,
    SCAN,
    SEND,
    TAKE_TIME,
    Firmware,
    Steps,
)
from oddspan.protocol.settings import Settings
from oddspan.protocol.wire import Answer, Ask, roll_of
from oddspan.site.links import hop_bytes
from oddspan.site.survey import Survey

STATION_SLOTS: Final = 300
"""Left after the last window for the exchanges with the station."""
_SURE_TRIES: Final = 16
"""Times the mean number of tries: a live link fails that often in a row less than once in a million."""
_MOST_TRIES: Final = 200
_STRANDED: Final = 0.0005
"""How often a child may be left retrying a frame that its parent has, and no longer listens for."""
_LONGEST_PAUSE_ROUNDS: Final = 64
_NO_READING: Final = -(1 << 23)

_Heard = list[tuple[int, int, int | None]]
"""Sensor, channel and reading."""


class Window(Struct, frozen=True, array_like=True):
    sender: int
    start: int
    stop: int
    offset: int
    frames: int
    tries: int
    """Both ends give up after this many slots in a row without success."""
    linger: int
    """The quiet slots after which a parent that has everything stops: its last ack may have been lost."""


class RawFlash(Struct, frozen=True, array_like=True):
    index: int
    """Its place in its gateway's survey, by which its readings are labelled."""
    parent: int
    stride: int
    """Frequencies move on by this much each slot. Neighbouring meshes differ, so they seldom meet."""
    own: Window
    """A gateway's is empty."""
    children: list[Window]

    def frequency(self, window: Window, slot: int) -> int:
        return (window.offset + self.stride * slot) % FREQUENCIES


def _pack(index: int, value: int | None) -> bytes:
    """Five bytes, unless the mesh has over 65,536 sensors or the reading needs over 24 bits."""
    if index < 1 << 16 and (value is None or abs(value) < 1 << 23):
        return index.to_bytes(2) + (_NO_READING if value is None else value).to_bytes(3, signed=True)
    return index.to_bytes(4) + (b"" if value is None else value.to_bytes(4, signed=True))


def _unpack(payload: bytes) -> tuple[int, int | None]:
    if len(payload) == 5:
        value = int.from_bytes(payload[2:], signed=True)
        return int.from_bytes(payload[:2]), None if value == _NO_READING else value
    return int.from_bytes(payload[:4]), int.from_bytes(payload[4:], signed=True) if payload[4:] else None


def _hops(survey: Survey) -> Iterator[tuple[int, int, float, int]]:
    """Each sensor's position, its parent's, the loss between them and its subtree's size; leaves first."""
    from scipy.sparse import csr_array
    from scipy.sparse.csgraph import dijkstra

    size = len(survey.nodes)
    member = np.append(survey.own[:-1], True)
    cost = np.where(member[survey.peers] & (survey.loss < 1), hop_bytes(survey.loss), np.inf)
    distance = dijkstra(csr_array((cost, survey.peers, survey.starts), (size, size)), indices=[size - 1])[0]
    load = np.ones(size, np.int64)
    waiting = np.flatnonzero(survey.own[:-1] & np.isfinite(distance[:-1]))
    levels = np.unique(-distance[waiting].round(6), return_inverse=True)[1]
    order = np.argsort(levels, kind="stable")
    for level in np.split(waiting[order], np.flatnonzero(np.diff(levels[order])) + 1):
        for node in level[np.argsort(-load[level], kind="stable")].tolist():
            links = np.arange(survey.starts[node], survey.starts[node + 1])
            through = distance[survey.peers[links]] + cost[links]
            links = links[through <= through.min() + 1e-6]
            link = links[load[survey.peers[links]].argmin()]
            parent = int(survey.peers[link])
            load[parent] += load[node]
            yield node, parent, float(survey.loss[link]), int(load[node])


def _plan(survey: Survey) -> dict[int, tuple[int, Window]]:
    """Each position's parent and window."""
    size = len(survey.nodes)
    free = [1] * size
    hearing_until, noisy_until = np.zeros((2, size, FREQUENCIES), np.int64)
    plan = {}
    for node, parent, loss, frames in _hops(survey):
        success = max((1 - loss) ** 2, 0.01)
        tries = min(math.ceil(_SURE_TRIES / success), _MOST_TRIES)
        slots = math.ceil((frames + 6 * math.sqrt(frames * (1 - success))) / success) + tries
        linger = next((quiet for quiet in range(1, tries) if loss ** (quiet + 1) < _STRANDED), tries)
        peers = survey.peers[survey.starts[node] : survey.starts[node + 1]]
        clear = np.maximum(noisy_until[parent], hearing_until[peers].max(axis=0))
        starts = np.maximum(clear, max(free[node], free[parent]))
        offset = int(starts.argmin())
        start = int(starts[offset])
        free[parent] = hearing_until[parent, offset] = stop = start + slots
        noisy_until[peers, offset] = np.maximum(noisy_until[peers, offset], stop)
        plan[node] = parent, Window(int(survey.nodes[node]), start, stop, offset, frames, tries, linger)
    return plan


def slots_needed(survey: Survey) -> int:
    return max((window.stop for _, window in _plan(survey).values()), default=1) + STATION_SLOTS


def _commission(survey: Survey, settings: Settings) -> dict[int, bytes]:
    row, root = survey.gateway - settings.sensors, len(survey.nodes) - 1
    stride = (2 * row + 1) % FREQUENCIES
    plan = _plan(survey)
    children: dict[int, list[Window]] = {}
    for parent, window in plan.values():
        children.setdefault(parent, []).append(window)
    plan[root] = root, Window(survey.gateway, 0, 0, 0, 0, 0, 0)
    flash = {}
    for node, (parent, own) in plan.items():
        content = RawFlash(node, plan[parent][1].sender, stride, own, children.get(node, []))
        flash[own.sender] = msgspec.msgpack.encode(content)
    return flash


class _Node:
    def __init__(self, flash: bytes, settings: Settings) -> None:
        self._saved = flash
        self._flash = msgspec.msgpack.decode(flash, type=RawFlash)
        self._round_slots = settings.round_slots

    def flash(self) -> bytes:
        return self._saved

    def _gather(self, base: int, held: dict[bytes, None]) -> Steps[int]:
        """Adds the children's frames to `held`, each once. Returns the first slot that is left free."""
        flash, slot = self._flash, 0
        for window in flash.children:
            wanted, quiet = len(held) + window.frames, 0
            for slot in range(window.start, window.stop):
                frame = yield LISTEN, base + slot, (flash.frequency(window, slot),)
                if frame and frame[1:3] == (window.sender, flash.own.sender):
                    held[frame[3]], quiet = None, 0
                elif (quiet := quiet + 1) >= (window.tries if len(held) < wanted else window.linger):
                    break
            if len(held) == wanted - window.frames:
                slot += 1
                beacon = (base + slot).to_bytes(BEACON_BYTES)
                yield SEND, base + slot, flash.frequency(window, slot), BROADCAST, beacon, False
        return slot + 1


class _Sensor(_Node):
    def run(self, slot: int | None) -> Steps[None]:
        round_slots, first = self._round_slots, (slot or 0) // self._round_slots
        if slot is None:
            first = (yield from self._find_clock()) // round_slots + 1
        for base in count(first * round_slots, round_slots):
            held = {_pack(self._flash.index, (yield SAMPLE, base)): None}
            yield from self._gather(base, held)
            yield from self._forward(base, held)

    def _forward(self, base: int, held: dict[bytes, None]) -> Steps[None]:
        flash, window = self._flash, self._flash.own
        slot = window.start
        for payload in held:
            give_up = min(slot + window.tries, window.stop)
            while slot < give_up:
                got = yield SEND, base + slot, flash.frequency(window, slot), flash.parent, payload, True
                slot += 1
                if got:
                    break
            else:
                break

    def _find_clock(self) -> Steps[int]:
        """Scans for a round, then pauses for twice as long as the last time. Returns the beacon's slot."""
        own, pause_rounds = self._flash.own, 0
        frequency = self._flash.frequency(own, own.start + own.tries)
        while True:
            delay, left = pause_rounds * self._round_slots, self._round_slots
            while left and (heard := (yield SCAN, delay, left, frequency)):
                elapsed, _, to, payload = heard
                if to == BROADCAST:
                    yield (TAKE_TIME,)
                    return int.from_bytes(payload)
                delay, left = 0, left - elapsed - 1
            pause_rounds = min(2 * pause_rounds + 1, _LONGEST_PAUSE_ROUNDS)


class _Gateway(_Node):
    def __init__(self, survey: Survey, flash: bytes, settings: Settings) -> None:
        super().__init__(flash, settings)
        self._row = survey.gateway - settings.sensors
        self._own: set[int] = set(survey.nodes[:-1][survey.own[:-1]].tolist())
        self._labels = list(zip(survey.nodes.tolist(), survey.channel.tolist(), strict=True))

    def run(self, slot: int | None) -> Steps[None]:
        plan: list[bytes] = []
        for round in count(-(-(slot or 0) // self._round_slots)):
            base, held = round * self._round_slots, dict[bytes, None]()
            now = yield from self._gather(base, held)
            heard = [(*self._labels[index], value) for index, value in map(_unpack, held)]
            first = self._answer(round, now, plan, heard)

            def answer(ask: Ask, now: int, heard: _Heard = heard) -> Answer:
                return self._answer(ask.round, now, ask.queries, heard)

            finish = yield from inbox.serve(base, first, self._round_slots - 1, answer)
            plan = [finish.plan] if finish else plan

    def _answer(self, round: int, slot: int, queries: list[bytes], heard: _Heard) -> Answer:
        readings = [(sensor, channel, value) for sensor, channel, value in heard if value is not None]
        decoded = map(Query.decode, queries)
        return Answer(
            gateway=self._row,
            round=round,
            slot=slot,
            queries=queries,
            summaries=[encode_summary(query, summarize(query, readings)) for query in decoded],
            missing=sorted(self._own.difference(sensor for sensor, _, _ in heard)),
            guests=[],
            no_reading=sorted(sensor for sensor, _, value in heard if value is None),
            branches=0,
            pass_slots=0,
            roll=roll_of([sensor for sensor, _, _ in heard]),
        )


class RawKit:
    """In the place of the detector's."""

    def __init__(self, settings: Settings) -> None:
        self._settings = settings

    def commission(self, config: MeshConfig, row: int, only: Set[int] | None = None) -> dict[int, bytes]:
        return _commission(config.layout.survey(row), self._settings)

    def boot_sensor(self, node: int, channel: int, flash: bytes) -> Firmware:
        return _Sensor(flash, self._settings) if flash else Unrouted()

    def boot_gateway(self, configs: MeshConfigs, row: int, flash: bytes) -> Firmware:
        return _Gateway(configs.current.layout.survey(row), flash, self._settings)
