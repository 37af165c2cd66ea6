"""Radios: taking each step that firmware asks for, within the rules, and charging for it.

Work follows frames, not slots. A sender looks at the next cell of each of its neighbours, in one table. A
listener's entry moves on only when a sender finds it out of date. Cells in which nothing was heard are
charged in one sum, when the step ends or the round does.

A SEND or LISTEN takes place in the slot that it names, whatever the clock's error, which only decides who
hears whom. A SCAN really moves, so after one the firmware's count of slots may differ from the medium's.
"""

from array import array
from bisect import bisect_left
from collections.abc import Callable
from typing import Any, Final

import numpy as np

from oddspan.protocol.messages import NEVER
from oddspan.protocol.radio import (
    ACK_BYTES,
    BEACON_BYTES,
    CHARGE,
    FRAME_BYTES,
    FREQUENCIES,
    GUARD_SLOTS,
    LISTEN,
    LISTEN_ALL,
    LIVELY,
    MAX_PAYLOAD,
    MOTION,
    RAW,
    SAMPLE,
    SCAN,
    SEND,
    TAKE_TIME,
    TELL,
    WAIT,
)
from oddspan.sim import meter, trace
from oddspan.sim.arenas import Arenas
from oddspan.sim.border import Border, NeighbourHost, Transmission
from oddspan.sim.links import LossyLinks
from oddspan.sim.node import ENDS, NO_STEP, SENDS, WAKES, Agenda, Node
from oddspan.site.motion import Motions

TUNED_CELLS: Final = 16
"""A long LISTEN is entered this many cells at a time, as most end early."""
_ANY_CELL: Final = -1
_SEND_CHARGE: Final = meter.SEND
_SEND_BYTE_CHARGE: Final = meter.SEND_BYTE
_RECEIVE_CHARGE: Final = meter.RECEIVE
_RECEIVE_BYTE_CHARGE: Final = meter.RECEIVE_BYTE
_IDLE_CHARGE: Final = meter.IDLE_LISTEN


def _next_cell(node: Node) -> int:
    if node.kind == LISTEN:
        cell: int = node.base * FREQUENCIES + node.step[2][node.passed]
        return cell
    return _ANY_CELL if node.kind == SCAN and node.tuned else NEVER


class Radios:
    def __init__(
        self,
        nodes: dict[int, Node],
        links: LossyLinks,
        border: Border,
        meters: meter.Meters,
        tracer: trace.Trace | None,
        purpose: Callable[[bytes], str] | None,
    ) -> None:
        self.agenda = Agenda()
        self.airtime = meter.Airtime(0)
        self.motions = Motions()
        self.raw: Callable[[int], tuple[float, float]]
        """By row. The medium sets it."""
        self._border = border
        self._trace = tracer
        self._purpose = purpose
        self.steady_until = 0
        """No node loses power before this slot."""
        self.arenas = Arenas(len(meters.radio))
        self.rewire(nodes, links, meters)

    def rewire(self, nodes: dict[int, Node], links: LossyLinks, meters: meter.Meters) -> None:
        self._nodes, self._links, self._meters = nodes, links, meters
        self._by_row = list(nodes.values())
        self._next_cells = array("q", [*map(_next_cell, self._by_row), NEVER])
        """By row: no earlier cell of a node's LISTEN is still to come. Cells here count from slot 0."""
        numbers, listeners = np.array([*nodes, NEVER]), np.asarray(links.listeners)
        order = np.argsort(numbers)
        rows = order[np.searchsorted(numbers, listeners, sorter=order)].astype(np.int32)
        rows[numbers[rows] != listeners] = len(nodes)
        self._listener_rows = array("i", rows.tobytes())
        """By way. The nodes of other hosts share a last row, which never listens."""

    def watch_afresh(self, now: int) -> None:
        """The borders have moved, with steps pending."""
        self._border.restless.clear()
        for slot, (wakes, senders, ends) in list(self.agenda.items()):
            for node in (*wakes, *senders):
                Border.watch(node.sides, 2 * slot)
            resting = [each for each in wakes if each.kind == LISTEN]
            for node in [each for each in (*ends, *resting) if each.sides]:
                if node.kind == SCAN:
                    self._border.restless.update(node.sides)
                listens = (
                    [node.base + (cell >> 4) for cell in node.step[2][: node.tuned]]
                    if node.kind == LISTEN
                    else [now]
                )
                for each in listens:
                    if each >= now:
                        self.watch(node, 2 * each + 1)

    def resume(self, node: Node, result: object, earliest: int, heard_error: float | None = None) -> None:
        """Give the firmware its step's result, and put its next step on the agenda.

        `heard_error` is that of the clock from which it may take the time, in the slot before `earliest`.
        """
        self._next_cells[node.row] = NEVER
        self._step(node, result, earliest, heard_error)
        if earliest == node.scan_end:
            self._skip_overrun(node, earliest)
        step, kind = node.step, node.kind
        if kind == NO_STEP:
            return
        if kind <= LISTEN and not node.has_clock:
            raise node.refuse("samples, sends or listens without the clock")
        if kind == LISTEN:
            if not step[2]:
                raise node.refuse("listens in no cell")
            node.base, cell = step[1], step[2][0]
            if node.base + (cell >> 4) < earliest:
                raise node.refuse(f"listens before slot {earliest}")
            self._next_cells[node.row] = node.base * FREQUENCIES + cell
            node.charged = node.tuned = node.passed = 0
            node.rests = step[3] if len(step) > 3 else 0
            self._tune(node)
            return
        slot = step[1]
        if kind == SEND:
            if type(step[4]) is not bytes or len(step[4]) > MAX_PAYLOAD or not 0 <= step[2] < FREQUENCIES:
                raise node.refuse("sends a payload or on a frequency that is out of range")
        elif kind == SAMPLE:
            if earliest == node.scan_end and node.own_now <= slot:
                node.own_now, slot = slot, max(slot, earliest)
        elif kind == SCAN:
            slot = self._place_scan(node, earliest)
        else:
            self._check_wire(node, kind, step)
        if slot < earliest:
            raise node.refuse(f"takes a step before slot {earliest}")
        self._enter(node, slot, SENDS if kind == SEND else WAKES)
        if node.sides:
            Border.watch(node.sides, 2 * slot)
        # Its result is certain, and the firmware's state is in the processor's cache now, but not then.
        if kind == SEND and not step[5] and slot < self.steady_until:
            node.following = self._take_step(node, False)

    def _step(self, node: Node, result: object, earliest: int, heard_error: float | None) -> None:
        """Run the firmware up to its next step that needs a slot."""
        while True:
            node.step = node.following or self._take_step(node, result)
            node.kind, node.following, node.heard = node.step[0], None, None
            if node.kind == LISTEN_ALL:
                node.kind, node.heard = LISTEN, []
            if node.kind <= WAIT:
                return
            result = self._at_once(node, node.kind, earliest, heard_error)

    def _take_step(self, node: Node, result: object) -> tuple[Any, ...]:
        assert node.resume is not None
        self.arenas.enter(node.row)
        try:
            return node.resume(result)
        except StopIteration:
            return (NO_STEP,)
        finally:
            self.arenas.leave()

    def _begin_turn(self, nodes: list[Node], index: int) -> Node:
        node, following = nodes[index], nodes[min(index + 1, len(nodes) - 1)]
        if node.heard is None:  # Otherwise its firmware will most likely sleep on.
            self.arenas.fetch(node.row, following.row)
        return node

    def _enter(self, node: Node, slot: int, queue: int) -> None:
        node.queue = self.agenda[slot][queue]
        node.queue[node] = None

    def _at_once(self, node: Node, kind: int, earliest: int, heard_error: float | None) -> object:
        """Take a step that needs no slot."""
        if kind not in (TAKE_TIME, CHARGE, MOTION, RAW, LIVELY):
            raise node.refuse("takes an unknown step")
        if node.inbox is not None:
            raise node.refuse("is a gateway, with an exact clock and no battery")
        if kind == CHARGE:
            return self._meters.spent_uc(node.row, node.charge)
        if kind == RAW:
            return self.raw(node.row)
        if kind == LIVELY:
            return self.motions.recall(node.row, node.step[1])
        if kind == MOTION:
            return self.motions.of(node.row)
        if heard_error is None:
            raise node.refuse("takes the time, but has not just heard a frame, acknowledgement or beacon")
        node.clock_offset = heard_error - node.drift * (earliest - 1)
        node.has_clock, node.scan_end = True, -1
        return None

    def _skip_overrun(self, node: Node, earliest: int) -> None:
        """Drop the sends and cells that a late scan has overrun."""
        while True:
            step = node.step
            result: object = node.heard
            if step[0] == SEND and node.own_now <= step[1] < earliest:
                node.own_now, result = step[1] + 1, False
            elif node.kind == LISTEN and step[2] and node.own_now <= step[1] + (step[2][0] >> 4) < earliest:
                base, cells = step[1:3]
                if left := cells[bisect_left(cells, earliest - base << 4) :]:
                    node.step = LISTEN, base, left
                    return
                node.own_now = base + (cells[-1] >> 4) + 1
            else:
                return
            self._step(node, result, earliest, None)

    @staticmethod
    def _place_scan(node: Node, earliest: int) -> int:
        """Returns the slot in which it truly begins."""
        _, delay, slots, frequency = node.step
        if delay < 0:
            raise node.refuse(f"takes a step before slot {earliest}")
        if slots < 1 or not 0 <= frequency < FREQUENCIES:
            raise node.refuse("scans for no slot, or on a frequency that is out of range")
        node.tuned, node.own_now = 0, (node.own_now if earliest == node.scan_end else earliest) + delay
        fast_slots = int(node.clock_offset + node.drift * node.own_now) if node.has_clock else 0
        return max(earliest, node.own_now - fast_slots)

    @staticmethod
    def _end_scan(node: Node, slot: int) -> int:
        """`slot` was its last. Returns how many it scanned before that one."""
        elapsed: int = slot - (node.tuned - node.step[2])
        node.scan_end, node.own_now = slot + 1, node.own_now + elapsed + 1
        return elapsed

    @staticmethod
    def _check_wire(node: Node, kind: int, step: tuple[Any, ...]) -> None:
        if kind not in (TELL, WAIT):
            raise node.refuse("takes an unknown step")
        if node.inbox is None:
            raise node.refuse("has no wire")
        if kind == WAIT and step[2] < step[1]:
            raise node.refuse("waits until a slot that is past")

    def _tune(self, node: Node) -> None:
        """Enter the next cells of a LISTEN."""
        cells, first = node.step[2], node.tuned
        node.tuned = min(first + TUNED_CELLS, len(cells))
        last = node.base + (cells[first - 1] >> 4) if first else -1
        for index in range(first, node.tuned):
            cell = cells[index]
            if (slot := node.base + (cell >> 4)) <= last:
                raise node.refuse("listens twice in one slot, or out of order")
            if node.sides:
                self.watch(node, 2 * slot + 1)
            last = slot
        node.last = last
        if node.rests > last and node.tuned == len(cells):
            self._enter(node, node.rests, WAKES)
            if node.sides:
                Border.watch(node.sides, 2 * node.rests)
        else:
            self._enter(node, last, ENDS)

    def watch(self, node: Node, half: int) -> None:
        self.agenda[half >> 1]
        Border.watch(node.sides, half)

    def reach_border(self, slot: int, until: int) -> int:
        """The first slot, from here up to `until`, by which a pending step could reach a border."""
        while slot < until:
            for due in self.agenda.get(slot, ()):
                for node in due:
                    until = min(until, slot + node.depth)
            slot += 1
        return until

    def start_scan(self, node: Node, slot: int) -> None:
        node.charged, node.tuned = slot, slot + node.step[2]
        self._next_cells[node.row] = _ANY_CELL
        self._enter(node, node.tuned - 1, ENDS)
        if node.sides:
            self.watch(node, 2 * slot + 1)
            self._border.restless.update(node.sides)

    def settle(self, node: Node, before: int) -> None:
        """Charge for the idle listening or scanning that the pending step has done before this slot."""
        step = node.step
        if node.kind == LISTEN and before > node.last:
            self._charge_cells(node, node.tuned)
        elif node.kind == LISTEN:
            self._charge_cells(node, bisect_left(step[2], before - step[1] << 4, node.charged, node.tuned))
        elif node.kind == SCAN and node.tuned and before > node.charged:
            node.charge += meter.SCAN * (before - node.charged)
            if self._trace:
                self._trace.idle_scan(node.number, node.charged, before - node.charged, step[3])
            node.charged = before

    def _charge_cells(self, node: Node, count: int) -> None:
        if count > node.charged:
            node.charge += _IDLE_CHARGE * (count - node.charged)
            if self._trace:
                self._trace.idle_listen(node.number, node.step[1], node.step[2][node.charged : count])
            node.charged = count

    def cancel(self, node: Node, slot: int) -> None:
        """End the pending step at the start of this slot."""
        node.queue.pop(node, None)
        self.settle(node, slot)
        self._next_cells[node.row] = NEVER
        if node.kind == SCAN and node.tuned and node.sides:
            self._border.restless.subtract(node.sides)

    def transmit(
        self, slot: int, senders: dict[Node, None]
    ) -> tuple[list[Transmission], list[NeighbourHost]]:
        """The first half of a slot. Returns its frames, and the hosts that may acknowledge one."""
        frames: list[Transmission] = []
        owing = []
        payload_bytes = 0
        for node in senders:
            _, _, frequency, to, payload, ask_ack = node.step
            error = node.clock_offset + node.drift * slot
            frame = (slot, frequency, node.number, to, payload, bool(ask_ack), error)
            frames.append(frame)
            size = len(payload)
            payload_bytes += size
            node.charge += _SEND_CHARGE + _SEND_BYTE_CHARGE * size + (meter.AWAIT_ACK if ask_ack else 0)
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

    def hear(self, slot: int, frames: list[Transmission]) -> dict[int, float]:
        """The second half of a slot. Returns each acknowledging clock's error, by sender on this host."""
        links, next_cells, rows = self._links, self._next_cells, self._listener_rows
        offered: dict[Node, tuple[Transmission, int] | None] = {}
        for frame in frames:
            cell, first = slot * FREQUENCIES + frame[1], links.first_way.get(frame[2], 0)
            for way in range(first, first + len(links.peers.get(frame[2], ()))):
                if next_cells[rows[way]] <= cell and self._is_tuned(node := self._by_row[rows[way]], cell):
                    offered[node] = None if node in offered else (frame, way)
        hearers = []
        for node, alone in offered.items():
            if alone is not None and links.spares_way(alone[1], alone[0][2], slot, alone[0][1]):
                hearers.append(node)
        acknowledged = {}
        for index in range(len(hearers)):
            node = self._begin_turn(hearers, index)
            frame = offered[node][0]  # type: ignore[index]
            _, frequency, sender, _, _, _, sender_error = frame
            error = node.clock_offset + node.drift * slot
            if node.kind == SCAN:
                self._scan_hears(node, frame)
            elif (
                abs(error - sender_error) <= GUARD_SLOTS
                and self._receive(node, frame)
                and links.spares(node.number, sender, slot, frequency)
            ):
                if sender in self._nodes:
                    acknowledged[sender] = error
                else:
                    self._border.across[sender].acks.append((slot, sender, error))
        return acknowledged

    def _is_tuned(self, node: Node, cell: int) -> bool:
        """Whether it listens or scans in this cell, which is in the present slot."""
        if node.kind == SCAN:
            return bool(node.step[3] == cell & 15)
        if node.last < cell >> 4:
            self._next_cells[node.row] = NEVER
            return False
        if self._next_cells[node.row] >> 4 == cell >> 4:
            return self._next_cells[node.row] == cell
        cells, start = node.step[2], node.base * FREQUENCIES
        own: int = cells[node.passed]
        while start + own < cell & ~15:
            node.passed += 1
            own = cells[node.passed]
        self._next_cells[node.row] = start + own
        return start + own == cell

    def _receive(self, node: Node, frame: Transmission) -> bool:
        """A LISTEN hears. Returns whether it sent an acknowledgement."""
        slot, frequency, sender, to, payload, ask_ack, error = frame
        self._charge_cells(node, node.passed)
        node.charge += _RECEIVE_CHARGE + _RECEIVE_BYTE_CHARGE * len(payload)
        if acknowledges := ask_ack and to == node.number:
            node.charge += meter.SEND_ACK
            self.airtime.acks += 1
            if self._purpose:
                self._count("ack", ACK_BYTES)
        if self._trace:
            ack = trace.ACK_SENT if acknowledges else trace.NONE
            self._trace.frame(slot, node.number, trace.LISTEN, frequency, sender, len(payload), ack)
        if node.heard is None:
            del node.queue[node]
            self.resume(node, (slot, sender, to, payload), slot + 1, error)
        else:
            node.heard.append((slot, sender, to, payload))
            node.charged += 1
        return acknowledges

    def _scan_hears(self, node: Node, frame: Transmission) -> None:
        slot, frequency, sender, to, payload, _, error = frame
        self.cancel(node, slot)
        node.charge += meter.SCAN
        if self._trace:
            self._trace.frame(slot, node.number, trace.SCAN, frequency, sender, len(payload), trace.NONE)
        beacon = payload.endswith(slot.to_bytes(BEACON_BYTES))
        self.resume(
            node, (self._end_scan(node, slot), sender, to, payload), slot + 1, error if beacon else None
        )

    def end_listens(self, slot: int, ends: dict[Node, None]) -> None:
        nodes = list(ends)
        for index in range(len(nodes)):
            node = self._begin_turn(nodes, index)
            if node.kind == SCAN:
                self.cancel(node, slot + 1)
                self._end_scan(node, slot)
            elif node.tuned < len(node.step[2]):
                self._tune(node)
                continue
            else:
                self._charge_cells(node, node.tuned)
            self.resume(node, node.heard, slot + 1)

    def wake(self, slot: int, wakes: dict[Node, None], readings: list[float] | None) -> list[Node]:
        """Ends rests, and gives uncalibrated sensors these readings. Returns the other nodes that wake."""
        nodes, others = list(wakes), []
        wakes.clear()
        for index in range(len(nodes)):
            node = self._begin_turn(nodes, index)
            if node.kind == LISTEN:
                self._charge_cells(node, node.tuned)
                self.resume(node, None, slot)
                if node not in wakes:
                    continue
                del wakes[node]
            step = node.step
            as_installed = node.inbox is None and (len(step) < 3 or not step[2])
            if node.kind == SAMPLE and readings and step[1] == slot and as_installed:
                value = readings[node.row]
                self.resume(node, None if value != value else int(value), slot)
            else:
                others.append(node)
        return others

    def end_sends(self, slot: int, senders: dict[Node, None], acknowledged: dict[int, float]) -> None:
        from_afar = self._border.acks
        for node in senders:
            _, _, frequency, to, payload, ask_ack = node.step
            number = node.number
            error = acknowledged.get(number, from_afar.get((slot, number))) if ask_ack else None
            got = error is not None
            if self._trace:
                ack = trace.ACK_GOT if got else trace.ACK_MISSED if ask_ack else trace.NONE
                self._trace.frame(slot, number, trace.SEND, frequency, to, len(payload), ack)
            self.resume(node, got, slot + 1, error)

    def take_charges(self, slot: int) -> list[int]:
        """By row, what each radio has spent since the last call, up to this slot."""
        charges = []
        for node in self._by_row:
            if node.kind != SAMPLE:
                self.settle(node, slot)
            charges.append(node.charge)
            node.charge = 0
        return charges

    def turn_round(self) -> meter.Airtime:
        """Returns the airtime of the round that is over."""
        airtime, self.airtime = self.airtime, meter.Airtime(self.airtime.round + 1)
        return airtime
