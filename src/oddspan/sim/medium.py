"""The medium: simulated time for a set of nodes, with their power, readings and wires.

Only slots in which something happens are visited. In each, in this order: the last round closes, events
apply, sensors sample and gateways use their wires, radios send, radios hear and acknowledge, and steps end.

`advance` goes as far as it may and then returns, so the caller decides what waiting means. Three things stop
it: the caller's `limit`; a gateway in WAIT that has reached the `grant`, beyond which a station's message
could still arrive; and a neighbouring host that has not yet said what its nodes did (see border.py).
"""

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence, Set
from dataclasses import dataclass
from functools import lru_cache
from heapq import heappop
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.protocol.hostlink import Outage
from oddspan.protocol.medians import RoundBlocks
from oddspan.protocol.messages import NEVER
from oddspan.protocol.radio import SAMPLE, SCAN, TELL, Firmware
from oddspan.settings.values import Readings, no_readings, to_step
from oddspan.sim.border import Border, NeighbourHost
from oddspan.sim.links import LossyLinks
from oddspan.sim.medians import SiteMedians
from oddspan.sim.meter import Airtime, Meters
from oddspan.sim.node import NO_STEP, WAKES, Node
from oddspan.sim.radios import Radios
from oddspan.sim.trace import Trace
from oddspan.site.model import FaultEvent


@dataclass(frozen=True)
class World:
    """All that one medium simulates."""

    nodes: Sequence[int]
    """Addresses: the sensors, rising, then the gateways. Meters and readings are in this order."""
    gateways: Mapping[int, int]
    """The address of each gateway here, by its row."""
    links: LossyLinks
    round_slots: int
    rounds: int
    meters: Meters
    readings: Readings
    """In steps, as the sensors were installed."""
    boot: Callable[[int, bytes], Firmware]
    """Makes a node's firmware from its flash."""
    flash: Mapping[int, bytes]
    drift_ppm: Callable[[int], float]
    """By how much a sensor's clock runs fast."""
    events: Sequence[FaultEvent] = ()
    values: Readings | None = None
    """In their channels' units, for calibrated sensors. A letter may outrun its revision."""
    temperatures: Readings | None = None
    resolutions: NDArray[np.float64] | None = None
    retired: Set[int] = frozenset()
    manner: str = ""
    """Stands for all that decides its `values`, and that no letter tells a sensor."""
    medians: SiteMedians | None = None


class WorldChange(NamedTuple):
    """A revision. The medium's nodes live on in the new world; those with flash there reboot from it."""

    round: int
    world: World
    around: Mapping[int, int]
    """The host of each node that has a link into it."""
    announce: Callable[[], None]
    """Tells the gateways."""


class Medium:
    """Everything boots in the slot `start`: with the clock, as when installed, or as after a power cut."""

    def __init__(
        self,
        world: World,
        border: Border | None = None,
        *,
        start: int = 0,
        rebooting: bool = False,
        trace: Trace | None = None,
        purpose: Callable[[bytes], str] | None = None,
    ) -> None:
        self.now = start
        """Nothing more will happen before this slot."""
        self.finished = False
        self.grant = 0
        """Every station message that arrives before this slot has been delivered."""
        self.awaited: list[NeighbourHost] = []
        """The neighbours that stopped the last `advance`."""
        self.told: list[Any] = []
        """Gateways' messages and Outages, oldest first, for the caller to take."""
        self.closed: list[Airtime] = []
        """The rounds that have ended, for the caller to take."""
        self.changes: deque[WorldChange] = deque()
        """Those that are planned, in order."""
        self.border = border or Border({}, lambda host, crossing: None)
        self._trace = trace
        self._nodes: dict[int, Node] = {}
        self._populate(world)
        self._radios = Radios(self._nodes, world.links, self.border, world.meters, trace, purpose)
        self._radios.raw = self._raw  # type: ignore[assignment]
        self._radios.airtime.round = self.now // world.round_slots
        self._waiting: dict[Node, None] = {}
        self._readings: list[float] = []
        self._raws: list[tuple[float, float, RoundBlocks | None]] = []
        self._blocks: RoundBlocks | None = None
        self._empty = world.meters.empty()
        self._limit = 0
        self._quiet = self._renew_quiet = 0
        """Each new claim costs messages, so one is renewed only when half spent, or when frames come in."""
        self._started = self._wires_from = self.now
        self._turned = -1
        """The first slot of the last round that it has opened."""
        self._power_up(installed=not rebooting)
        self._slots = self._run()

    def _populate(self, world: World) -> None:
        self.world, before, gateways = world, self._nodes, set(world.gateways.values())
        self._nodes = {}
        for row, number in enumerate(world.nodes):
            flash, drift = world.flash.get(number, b""), world.drift_ppm(number) / 1e6
            self._nodes[number] = node = before.get(number) or Node(
                number, row, flash, number in gateways, drift
            )
            node.row = row
        self._sensors = [node for node in self._nodes.values() if node.inbox is None]
        self._gateways = {row: self._nodes[number] for row, number in world.gateways.items()}
        """The rows of this medium's gateways."""
        self._values = world.values and lru_cache(1)(world.values)
        self._temperatures = world.temperatures and lru_cache(1)(world.temperatures)
        self._switched_off: set[int] = set()
        self._events = deque(world.events)

    @property
    def waiting(self) -> bool:
        """Whether a gateway is in WAIT with nothing on its way."""
        return bool(self._waiting)

    @property
    def next_slot(self) -> int:
        """The next slot in which something is due."""
        return self._radios.agenda.slots[0]

    def advance(self, limit: int = NEVER) -> None:
        """Simulate on, but no slot from `limit` on."""
        self._limit = limit
        next(self._slots, None)

    def plan(self, change: WorldChange) -> None:
        """It applies when its round begins, or the next to begin after that."""
        round_slots = self.world.round_slots
        earliest = max(self.now, self._wires_from, self._turned + 1)
        slot = max(change.round * round_slots, earliest + -earliest % round_slots)
        self.changes.append(change._replace(round=slot // round_slots))
        self.border.widen(change.around)
        self.border.expect_change(2 * slot)

    def world_in(self, slot: int) -> World:
        """As planned, for a slot that is not past."""
        due = [change.world for change in self.changes if change.round * self.world.round_slots <= slot]
        return due[-1] if due else self.world

    def deliver(self, gateway: int, slot: int, message: object) -> None:
        """A station's message reaches the gateway of this row in `slot`, or as soon after as it still can."""
        if (node := self._gateways.get(gateway)) is None:  # It comes with a later revision.
            return
        assert node.inbox is not None
        node.inbox.append((slot, message))
        if node in self._waiting:
            self._wake(node, max(min(slot, node.step[2]), self._wires_from, self.now))

    def powered(self) -> NDArray[np.bool_]:
        """Which sensors have power."""
        return np.array([node.firmware is not None for node in self._sensors], bool)

    def dark_gateways(self) -> list[int]:
        """The rows of those without power."""
        return [row for row, node in self._gateways.items() if not node.firmware]

    def flash(self) -> dict[int, bytes]:
        return {n: node.firmware.flash() if node.firmware else node.flash for n, node in self._nodes.items()}

    def keep_open_blocks(self) -> None:
        if medians := self.world.medians:
            medians.keep_open((node.number, node.firmware) for node in self._sensors if node.firmware)

    def _power_up(self, installed: bool) -> None:
        self._rig()
        for node in self._nodes.values():
            if self._has_supply(node):
                self._boot(node, self.now, installed)
        self._radios.agenda[self.now + -self.now % self.world.round_slots]

    def _rig(self) -> None:
        """Bring the world's events up to now, and find its borders."""
        meters = self.world.meters
        metered_slot = meters.last_change_slot
        while self._events and self._events[0].slot < self.now:
            event = self._events.popleft()
            if (node := self._note(event)) and event.action == "battery_change" and event.slot > metered_slot:
                meters.change_battery(node.row, event.slot)
        self._empty = meters.empty()
        for number, depth in self.border.sound(self.world.links.peers).items():
            self._nodes[number].depth = depth
            self._nodes[number].sides = self.border.sides(self.world.links.peers[number])
        for event in self._events:
            self._radios.agenda[event.slot]
            if event.action.endswith(("_on", "_change")) and event.a in self._nodes:
                self._radios.watch(self._nodes[event.a], 2 * event.slot)

    def _revise(self, change: WorldChange, slot: int) -> None:
        world = change.world
        self._read_out(
            [each for each in self._sensors if each.number in world.flash or each.number in world.retired]
        )
        for node in self._nodes.values():
            if node.firmware and (node.number in world.flash or node.number in world.retired):
                self._cut_power(node, slot)
            node.flash, node.sides, node.depth = world.flash.get(node.number, node.flash), (), NEVER
        world.meters.take_over(self.world.meters)
        self._populate(world)
        self._radios.rewire(self._nodes, world.links, world.meters)
        self._rig()
        self._radios.watch_afresh(slot)
        for node in self._waiting:
            self.border.restless.update(node.sides)
            Border.watch(node.sides, 2 * slot + 1)
        self._renew_quiet = 0
        change.announce()
        for node in self._nodes.values():
            if not node.firmware and self._has_supply(node):
                self._boot(node, slot)

    def _read_out(self, sensors: list[Node], is_last: bool = False) -> None:
        """Their medians, before their flash is lost."""
        if self.world.medians and sensors:
            self.world.medians.read_out(self._by_cable(sensors), is_last)

    def _by_cable(self, sensors: list[Node]) -> Iterator[tuple[int, Firmware]]:
        """One that is off is booted for it."""
        for node in sensors:
            if node.number not in self.world.retired:
                yield node.number, node.firmware or self.world.boot(node.number, node.flash)

    def _boot(self, node: Node, slot: int, installed: bool = False) -> None:
        node.has_clock = installed or node.inbox is not None
        node.booted, node.scan_end, node.clock_offset = slot, -1, -node.drift * slot
        self._radios.motions.forget(node.row)
        self._radios.arenas.enter(node.row)
        try:
            node.firmware = self.world.boot(node.number, node.flash)
            node.resume = node.firmware.run(slot if node.has_clock else None).send
        finally:
            self._radios.arenas.leave()
        self._radios.resume(node, None, slot)

    def _cut_power(self, node: Node, slot: int) -> None:
        assert node.firmware is not None
        self._radios.cancel(node, slot)
        self._stop_waiting(node)
        node.flash, node.firmware, node.resume = node.firmware.flash(), None, None
        node.step, node.kind = (NO_STEP,), NO_STEP

    def _run(self) -> Iterator[None]:
        agenda, radios, border = self._radios.agenda, self._radios, self.border
        round_slots = self.world.round_slots
        end = self.world.rounds * round_slots
        while self.now < end:
            slot = agenda.slots[0]
            stop = min(self._limit, self.grant) if self._waiting else self._limit
            if slot >= stop:
                self.now = max(self.now, stop)
                self._publish(2 * self.now)
                yield
                continue
            self.now = slot
            if slot == end:
                break
            wakes, senders, ends = agenda[slot]
            if slot % round_slots == 0:
                self._turn_round(slot)
            elif slot >= radios.steady_until:
                self._apply_events(slot)
            while wakes or self._waiting:
                if wakes:
                    self._wake_up(slot, wakes)
                elif self.grant <= slot:
                    self._publish(2 * slot)
                    yield
                elif not self._give_up_waiting(slot):
                    break
            self._wires_from = slot + 1
            frames, owing = radios.transmit(slot, senders) if senders else ([], [])
            if border.neighbours:
                yield from self._await(border.hearing(slot), 2 * slot)
                if slot in border.frames:
                    frames += border.frames.pop(slot)
                    self._renew_quiet = 0
            acknowledged = radios.hear(slot, frames) if frames else {}
            if ends:
                radios.end_listens(slot, ends)
            if border.neighbours:
                self._watch_restless(slot + 1)
                if owing:
                    yield from self._await(owing, 2 * slot + 1)
            if senders:
                radios.end_sends(slot, senders, acknowledged)
            del agenda[heappop(agenda.slots)]
            self.now = slot + 1
            if border.neighbours:
                for neighbour in border.neighbours.values():
                    neighbour.cap = NEVER
                self._publish(2 * slot + 2, patient=True)
        self._close_round(end)
        self._read_out(self._sensors, is_last=True)
        border.close()
        self.finished = True

    def _await(self, neighbours: Iterable[NeighbourHost], half: int) -> Iterator[None]:
        """Finish this half here, and wait for the neighbours to."""
        while True:
            self._publish(half + 1)
            self.awaited = [each for each in neighbours if each.horizon <= half and not each.silent]
            if not self.awaited:
                return
            yield

    def _publish(self, done: int, patient: bool = False) -> None:
        if self.border.neighbours:
            self.border.publish(done, self._quiet_until(), patient)

    def _quiet_until(self) -> int:
        """The first slot in which a border node could send, unless another host's frame is heard."""
        slot = self.now
        if slot >= self._renew_quiet:
            quiet = slot + -slot % self.world.round_slots
            quiet = min(quiet, self._events[0].slot) if self._events else quiet
            quiet = min([quiet, *(slot + node.depth for node in self._waiting)])
            quiet = self._radios.reach_border(slot, quiet)
            self._quiet, self._renew_quiet = quiet, (self.now + quiet + 1) // 2
        return self._quiet

    def _watch_restless(self, slot: int) -> None:
        if sides := [neighbour for neighbour, count in self.border.restless.items() if count]:
            self._radios.agenda[slot]
            Border.watch(sides, 2 * slot)
            Border.watch(sides, 2 * slot + 1)

    def _turn_round(self, slot: int) -> None:
        self._close_round(slot)
        self._turned = slot
        while self.changes and self.changes[0].round * self.world.round_slots <= slot:
            self._revise(self.changes.popleft(), slot)
        self._apply_events(slot)
        self._radios.agenda[slot + self.world.round_slots]
        self.world.meters.open_round(self.powered())
        self._readings = self.world.readings(slot // self.world.round_slots).tolist()
        if self._values and self.world.resolutions is not None:
            self._radios.motions.take(self._values(slot // self.world.round_slots), self.world.resolutions)
        self._raws, powered = [], ((node.number, node.firmware) for node in self._sensors if node.firmware)
        if medians := self.world.medians:
            every = self._by_cable(self._sensors)
            self._blocks = medians.open_round(slot // self.world.round_slots, powered, every)
        self.told += [Outage(row, slot) for row in self.dark_gateways()]

    def _close_round(self, slot: int) -> None:
        if slot <= self._started:
            return
        radios, meters = self._radios, self.world.meters
        meters.close_round(np.array(radios.take_charges(slot)[: len(self._sensors)], np.int64))
        self._empty = meters.empty()
        for row in np.flatnonzero(self._empty):
            if self._sensors[row].firmware:
                self._cut_power(self._sensors[row], slot)
        self.border.forget(slot)
        if self._trace:
            self._trace.close_round(radios.airtime.round, slot - self.world.round_slots)
        self.closed.append(radios.turn_round())

    def _apply_events(self, slot: int) -> None:
        while self._events and self._events[0].slot <= slot:
            event = self._events.popleft()
            if node := self._note(event):
                if event.action == "battery_change":
                    self._change_battery(node, slot)
                self._switch(node, self._has_supply(node), slot)
        round_end = slot - slot % self.world.round_slots + self.world.round_slots
        self._radios.steady_until = min(round_end, self._events[0].slot if self._events else NEVER)

    def _note(self, event: FaultEvent) -> Node | None:
        """Set a link's loss or a node's switch. Returns the node, if it is here and its power may change."""
        if event.action.endswith("_loss"):
            self.world.links.apply(event)
            return None
        if event.action.endswith("_off"):
            self._switched_off.add(event.a)
        elif event.action.endswith("_on"):
            self._switched_off.discard(event.a)
        return self._nodes.get(event.a)

    def _has_supply(self, node: Node) -> bool:
        off = node.number in self._switched_off or node.number in self.world.retired
        return not off and not (node.inbox is None and self._empty[node.row])

    def _change_battery(self, node: Node, slot: int) -> None:
        self._radios.settle(node, slot)
        left_slots = -slot % self.world.round_slots if node.firmware else 0
        self.world.meters.change_battery(node.row, slot, node.charge, left_slots / self.world.round_slots)
        self._empty[node.row] = False

    def _switch(self, node: Node, on: bool, slot: int) -> None:
        if on == (node.firmware is not None):
            return
        if on:
            self._boot(node, slot)
        else:
            self._cut_power(node, slot)
        left_slots = -slot % self.world.round_slots
        if node.inbox is None:
            self.world.meters.switch(node.row, on, left_slots / self.world.round_slots)
        elif left_slots and not on:
            self.told += [Outage(row, slot) for row, gateway in self._gateways.items() if gateway is node]

    def _wake_up(self, slot: int, wakes: dict[Node, None]) -> None:
        resume, round_slots = self._radios.resume, self.world.round_slots
        opening = slot - slot % round_slots
        for node in self._radios.wake(slot, wakes, self._readings if slot == opening else None):
            kind = node.step[0]
            if kind == SAMPLE:
                if (asked := node.step[1]) == opening:
                    readings = self._readings
                elif asked % round_slots:
                    raise node.refuse("samples in mid-round")
                else:  # a late scan has overrun a whole round
                    readings = self.world.readings(asked // round_slots).tolist()
                value = readings[node.row] if node.inbox is None else None
                if len(node.step) > 2 and (calibration := node.step[2]):
                    assert self._values
                    raw, baseline = self._values(asked // round_slots).item(node.row), calibration.zero
                    if per_kelvin := calibration.per_kelvin:
                        assert self._temperatures
                        baseline += per_kelvin * self._temperatures(asked // round_slots).item(node.row)
                    value = to_step(raw, baseline, calibration.resolution)
                resume(node, None if value is None or value != value else int(value), slot)
            elif kind == SCAN:
                self._radios.start_scan(node, slot)
            elif kind == TELL:
                medians = self.world.medians
                self.told.append(medians.take(node.step[2]) if medians else node.step[2])
                resume(node, None, slot)
            else:
                self._read_wire(node, slot)

    def _raw(self, row: int) -> tuple[float, float, RoundBlocks | None]:
        if not self._raws:
            number, none = self._turned // self.world.round_slots, no_readings(len(self._nodes))
            layers = ((each or none)(number).tolist() for each in (self._values, self._temperatures))
            self._raws = [(value, celsius, self._blocks) for value, celsius in zip(*layers, strict=True)]
        return self._raws[row]

    def _read_wire(self, node: Node, slot: int) -> None:
        inbox, until = node.inbox, node.step[2]
        assert inbox is not None
        while inbox and inbox[0][0] < node.booted:
            inbox.popleft()
        if not inbox:
            self._waiting[node] = None
            self.border.restless.update(node.sides)
            Border.watch(node.sides, 2 * slot + 1)
            self._radios.agenda[until]
        elif inbox[0][0] <= slot:
            self._radios.resume(node, (slot, inbox.popleft()[1]), slot)
        elif slot == until:
            self._radios.resume(node, (slot, None), slot)
        else:
            self._wake(node, min(inbox[0][0], until))

    def _wake(self, node: Node, slot: int) -> None:
        self._stop_waiting(node)
        node.queue = self._radios.agenda[slot][WAKES]
        node.queue[node] = None
        Border.watch(node.sides, 2 * slot)

    def _stop_waiting(self, node: Node) -> None:
        if node in self._waiting:
            del self._waiting[node]
            self.border.restless.subtract(node.sides)

    def _give_up_waiting(self, slot: int) -> bool:
        due = [node for node in self._waiting if node.step[2] <= slot]
        for node in due:
            self._stop_waiting(node)
            self._radios.resume(node, (slot, None), slot)
        return bool(due)
