"""Radios: taking each step that firmware asks for, within the rules, and charging for it.

Work follows frames, not slots. A listener leaves its number in each cell of the round that it will listen in,
and a scanner on its frequency. A sender looks up its own cell, and asks those whom it finds there whether
they are listening now. Numbers stay where they are for some rounds, so a node that listens in the same cells
every round has nothing to enter. Cells in which nothing was heard are charged in one sum, when the step ends
or the round does.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable
from typing import Any, Final

from oddspan.mesh.radio import (
    ACK_BYTES,
    FRAME_BYTES,
    FREQUENCIES,
    LISTEN,
    MAX_PAYLOAD,
    SAMPLE,
    SCAN,
    SEND,
    TELL,
    WAIT,
)
from oddspan.sim import meter, trace
from oddspan.sim.border import Border, Neighbour, Transmission
from oddspan.sim.links import Links
from oddspan.sim.node import ENDS, SENDS, WAKES, Agenda, Node

TUNED_CELLS: Final = 16
"""A long LISTEN is entered this many cells at a time, as most end early."""
SWEEP_ROUNDS: Final = 16
"""How often the cells are cleared of old listeners. More often costs time, and less often memory."""


class Radios:
    def __init__(
        self,
        nodes: dict[int, Node],
        links: Links,
        border: Border,
        first_gateway: int,
        round_slots: int,
        clock_slots: int,
        tracer: trace.Trace | None,
        purpose: Callable[[bytes], str] | None,
    ) -> None:
        self.agenda = Agenda()
        self.airtime = meter.Airtime(0)
        self._nodes = nodes
        self._links = links
        self._border = border
        self._first_gateway = first_gateway
        self._round_slots = round_slots
        self._round_cells = round_slots * FREQUENCIES
        self._clock_slots = clock_slots
        self._trace = tracer
        self._purpose = purpose
        self._listeners: defaultdict[int, set[int]] = defaultdict(set)
        self._scanners: list[set[int]] = [set() for _ in range(FREQUENCIES)]

    def resume(self, node: Node, result: object, earliest: int) -> None:
        """Give the firmware its step's result, and put its next step on the agenda."""
        try:
            node.step = step = node.resume(result)
        except StopIteration:
            node.step = (None,)
            return
        kind = step[0]
        if kind == LISTEN:
            _, base, cells = step
            if not cells:
                raise node.refuse("listens in no cell")
            last = base + (cells[-1] >> 4)
            if last > node.clock_until:
                raise node.refuse("listens without the clock")
            if base + (cells[0] >> 4) < earliest:
                raise node.refuse(f"listens before slot {earliest}")
            node.charged, node.tuned = 0, len(cells)
            if node.tuned == 1:
                self._listeners[((base << 4) + cells[0]) % self._round_cells].add(node.number)
            elif base % self._round_slots or (cells is not node.entered and cells is not node.entered_before):
                node.tuned = 0
                last = self._tune(node)
            node.queue = queue = self.agenda[last][ENDS]
            queue[node] = None
            if node.sides:
                self._watch_cells(node, 0)
            return
        slot = step[1] + earliest if kind == SCAN else step[1]
        if slot < earliest:
            raise node.refuse(f"takes a step before slot {earliest}")
        if kind == SEND:
            if slot > node.clock_until:
                raise node.refuse("sends without the clock")
            if type(step[4]) is not bytes or len(step[4]) > MAX_PAYLOAD or not 0 <= step[2] < FREQUENCIES:
                raise node.refuse("sends a payload or on a frequency that is out of range")
            node.queue = queue = self.agenda[slot][SENDS]
        else:
            if kind != SAMPLE:
                self._check(node, kind, step)
            node.queue = queue = self.agenda[slot][WAKES]
        queue[node] = None
        if node.sides:
            Border.watch(node.sides, 2 * slot)

    @staticmethod
    def _check(node: Node, kind: int, step: tuple[Any, ...]) -> None:
        if kind == SCAN:
            node.tuned = 0
            if step[2] < 1 or not 0 <= step[3] < FREQUENCIES:
                raise node.refuse("scans for no slot, or on a frequency that is out of range")
        elif kind not in (TELL, WAIT):
            raise node.refuse("takes an unknown step")
        elif node.inbox is None:
            raise node.refuse("has no wire")
        elif kind == WAIT and step[2] < step[1]:
            raise node.refuse("waits until a slot that is past")

    def _tune(self, node: Node) -> int:
        """Enter the next cells of a LISTEN. Returns the slot of the last."""
        _, base, cells = node.step
        listeners, number, first, round_cells = self._listeners, node.number, base << 4, self._round_cells
        taken = cells[node.tuned - 1] | 15 if node.tuned else cells[0] - 1
        for cell in cells[node.tuned : node.tuned + TUNED_CELLS]:
            if cell <= taken:
                raise node.refuse("listens twice in one slot, or out of order")
            taken = cell | 15
            listeners[(first + cell) % round_cells].add(number)
        node.tuned = min(node.tuned + TUNED_CELLS, len(cells))
        if len(cells) <= TUNED_CELLS and type(cells) is tuple and not first % round_cells:
            node.entered, node.entered_before = cells, node.entered
        return int(base + (taken >> 4))

    def _watch_cells(self, node: Node, first: int) -> None:
        _, base, cells = node.step
        for cell in cells[first : node.tuned]:
            self.watch(node, 2 * (base + (cell >> 4)) + 1)

    def watch(self, node: Node, half: int) -> None:
        self.agenda[half >> 1]
        Border.watch(node.sides, half)

    def start_scan(self, node: Node, slot: int) -> None:
        _, _, slots, frequency = node.step
        node.charged, node.tuned = slot, slot + slots
        self._scanners[frequency].add(node.number)
        node.queue = queue = self.agenda[slot + slots - 1][ENDS]
        queue[node] = None
        if node.sides:
            self.watch(node, 2 * slot + 1)
            self._border.restless.update(node.sides)

    def settle(self, node: Node, before: int) -> None:
        """Charge for the idle listening or scanning that the pending step has done before this slot."""
        step = node.step
        if step[0] == LISTEN:
            self._charge_cells(node, bisect_left(step[2], before - step[1] << 4, node.charged, node.tuned))
        elif step[0] == SCAN and node.tuned and before > node.charged:
            node.charge += meter.SCAN * (before - node.charged)
            if self._trace:
                self._trace.idle_scan(node.number, node.charged, before - node.charged, step[3])
            node.charged = before

    def _charge_cells(self, node: Node, count: int) -> None:
        if count > node.charged:
            node.charge += meter.IDLE_LISTEN * (count - node.charged)
            if self._trace:
                self._trace.idle_listen(node.number, node.step[1], node.step[2][node.charged : count])
            node.charged = count

    def cancel(self, node: Node, slot: int) -> None:
        """End the pending step at the start of this slot."""
        node.queue.pop(node, None)
        self.settle(node, slot)
        step = node.step
        if step[0] == SCAN and node.tuned:
            self._scanners[step[3]].remove(node.number)
            if node.sides:
                self._border.restless.subtract(node.sides)

    def transmit(self, slot: int, senders: dict[Node, None]) -> tuple[list[Transmission], list[Neighbour]]:
        """The first half of a slot. Returns its frames, and the hosts that may acknowledge one."""
        frames: list[Transmission] = []
        owing = []
        payload_bytes = 0
        for node in senders:
            _, _, frequency, to, payload, ask_ack = node.step
            frame = (slot, frequency, node.number, to, payload, bool(ask_ack))
            frames.append(frame)
            size = len(payload)
            payload_bytes += size
            node.charge += meter.SEND + meter.SEND_BYTE * size + (meter.AWAIT_ACK if ask_ack else 0)
            if self._purpose:
                self._count(self._purpose(payload), FRAME_BYTES + size)
            for neighbour in node.sides:
                assert neighbour.told.promise <= 2 * slot, "a promise to a neighbouring host is broken"
                neighbour.frames.append(frame)
                neighbour.cap, neighbour.last_frame_to = 2 * slot + 2, slot
                if ask_ack and self._border.across.get(to) is neighbour:
                    owing.append(neighbour)
        self.airtime.frames += len(frames)
        self.airtime.payload_bytes += payload_bytes
        return frames, owing

    def _count(self, purpose: str, air_bytes: int) -> None:
        purposes = self.airtime.purposes
        purposes[purpose] = purposes.get(purpose, 0) + air_bytes

    def hear(self, slot: int, frames: list[Transmission]) -> set[int]:
        """The second half of a slot. Returns the senders on this host that were acknowledged."""
        links, nodes, listeners, scanners = self._links, self._nodes, self._listeners, self._scanners
        offered: dict[Node, Transmission | None] = {}
        for frame in frames:
            cell = slot << 4 | frame[1]
            if entered := listeners.get(cell % self._round_cells):
                for number in links.among(frame[2], entered):
                    node = nodes[number]
                    step = node.step
                    if step[0] == LISTEN and cell - (step[1] << 4) in step[2]:
                        offered[node] = None if node in offered else frame
            if scanning := scanners[frame[1]]:
                for number in links.among(frame[2], scanning):
                    node = nodes[number]
                    offered[node] = None if node in offered else frame
        acknowledged = set()
        for node, alone in offered.items():
            if alone and links.spares(alone[2], node.number, slot, alone[1]) and self._receive(node, alone):
                sender = alone[2]
                if not links.spares(node.number, sender, slot, alone[1]):
                    continue
                if sender in self._nodes:
                    acknowledged.add(sender)
                else:
                    self._border.across[sender].acks.append((slot, sender))
        return acknowledged

    def _receive(self, node: Node, frame: Transmission) -> bool:
        """Returns whether it sent an acknowledgement."""
        slot, frequency, sender, to, payload, ask_ack = frame
        step, acknowledges = node.step, False
        if step[0] == LISTEN:
            action = trace.LISTEN
            del node.queue[node]
            if node.tuned > 1:
                self._charge_cells(node, step[2].index((slot - step[1] << 4) + frequency))
            node.charge += meter.RECEIVE + meter.RECEIVE_BYTE * len(payload)
            if ask_ack and to == node.number:
                acknowledges = True
                node.charge += meter.SEND_ACK
                self.airtime.acks += 1
                if self._purpose:
                    self._count("ack", ACK_BYTES)
        else:
            action = trace.SCAN
            self.cancel(node, slot)
            node.charge += meter.SCAN
        if self._trace:
            ack = trace.ACK_SENT if acknowledges else trace.NONE
            self._trace.frame(slot, node.number, action, frequency, sender, len(payload), ack)
        self._keep_clock(node, sender, slot)
        self.resume(node, (slot, sender, to, payload), slot + 1)
        return acknowledges

    def _keep_clock(self, node: Node, heard: int, slot: int) -> None:
        assert node.firmware is not None
        if node.inbox is None and (heard in node.firmware.time_sources or heard >= self._first_gateway):
            node.clock_until = slot + self._clock_slots

    def end_listens(self, slot: int, ends: dict[Node, None]) -> None:
        for node in tuple(ends):
            if node.step[0] == SCAN:
                self.cancel(node, slot + 1)
            elif node.tuned < len(node.step[2]):
                first = node.tuned
                node.queue = self.agenda[self._tune(node)][ENDS]
                node.queue[node] = None
                if node.sides:
                    self._watch_cells(node, first)
                continue
            else:
                self._charge_cells(node, node.tuned)
            self.resume(node, None, slot + 1)

    def end_sends(self, slot: int, senders: dict[Node, None], acknowledged: set[int]) -> None:
        from_afar = self._border.acks
        for node in senders:
            _, _, frequency, to, payload, ask_ack = node.step
            number = node.number
            got = bool(ask_ack) and (number in acknowledged or (slot, number) in from_afar)
            if got:
                self._keep_clock(node, to, slot)
            if self._trace:
                ack = trace.ACK_GOT if got else trace.ACK_MISSED if ask_ack else trace.NONE
                self._trace.frame(slot, number, trace.SEND, frequency, to, len(payload), ack)
            self.resume(node, got, slot + 1)

    def turn_round(self) -> meter.Airtime:
        """Returns the airtime of the round that is over."""
        airtime, self.airtime = self.airtime, meter.Airtime(self.airtime.round + 1)
        if self.airtime.round % SWEEP_ROUNDS == 0:
            self._listeners.clear()
            for node in self._nodes.values():
                node.entered = node.entered_before = None
                if node.step[0] == LISTEN:
                    _, base, cells = node.step
                    for cell in cells[node.charged : node.tuned]:
                        self._listeners[((base << 4) + cell) % self._round_cells].add(node.number)
        return airtime
