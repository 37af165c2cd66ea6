"""One sensor's firmware: its round, and how it keeps or regains its place in the mesh.

A twig reports in its planned cell, listens in two cells for a poll, and then overhears its parent's own
report. That one frame keeps its clock and tells it that the parent is no longer waiting for it, at no cost
in air bytes. For the rest of the round it wakes only for its bells, in case the gateway has orders for it.
A trunk node sends its summary and then waits for calls, until the last one sends it to sleep.
"""

from collections.abc import Container
from typing import Final

import msgspec
from msgspec.structs import replace

from oddspan.mesh import cells, frames
from oddspan.mesh.child import FORSAKEN_ROUNDS, Child, Place
from oddspan.mesh.clock import Anyone, find_clock
from oddspan.mesh.link import BURST_FRAMES
from oddspan.mesh.messages import Call, Mail, Reply
from oddspan.mesh.radio import BROADCAST, CLOCK_SLOTS, LISTEN, SAMPLE, SEND, Steps
from oddspan.mesh.route import RETRY_PERIODS, Route, Settings
from oddspan.mesh.values import NO_READING, edit, encode_changes

_KNOCKS: Final = 4
_UNHEARD_ROUNDS: Final = 3
"""A sensor knocks when it has not heard its parent for this long."""
_LOYAL_ROUNDS: Final = 8
"""After a reboot, a sensor gives its own gateway this long to find it before it goes to another."""
_BEACONS: Final = 5
"""Sent on regaining the clock, for children that rebooted at the same time and are scanning."""


class Flash(msgspec.Struct, array_like=True):
    route: Route
    nearer: tuple[int, ...]
    """Neighbours nearer to a gateway by the survey: where to get the clock without the parent."""
    others: tuple[int, ...]
    """A few more neighbours, on whose doors it can knock."""
    reply_slot: int = 0
    call_slot: int = 0
    home: Place | None = None


class Sensor(Child):
    __slots__ = ("key", "nearer", "others", "time_sources", "watch")

    def __init__(self, node: int, channel: int, flash: Flash, settings: Settings) -> None:
        super().__init__(node, flash.route, settings, flash.reply_slot, flash.call_slot)
        self.key = [node * settings.channels + channel]
        self.nearer, self.others, self.home = flash.nearer, flash.others, flash.home
        self._follow_route()

    def flash(self) -> bytes:
        return msgspec.msgpack.encode(
            Flash(self.route, self.nearer, self.others, self.reply_slot, self.first_call_slot, self.home)
        )

    def install(self, route: Route) -> None:
        if route.parent != self.route.parent:
            self.reported = None
        super().install(route)
        self._follow_route()

    def _follow_route(self) -> None:
        self.time_sources: Container[int] = (self.route.parent, *self.nearer)
        first = cells.first_retry_period(self.route.parent_cell)
        retries = (cells.own_cell(self.node, first + period) for period in range(RETRY_PERIODS))
        last = self.route.parent_cell >> 4
        self.bells = cells.bells(self.node, self.route.cell >> 4, self.active_slots)
        self.watch = (*(cell for cell in retries if cell >> 4 < last), self.route.parent_cell)

    def run(self, slot: int | None) -> Steps[None]:
        round_slots, active_slots = self.settings.round_slots, self.active_slots
        if slot is None:
            base = yield from self._rejoin(None)
        else:
            self.synced = base = slot
        while True:
            lasts = self.synced + CLOCK_SLOTS - base
            if lasts < active_slots and lasts < self._opening_slots():
                base = yield from self._rejoin(base)
                continue
            reading = yield SAMPLE, base
            self._open(base)
            self.own = self.key, [NO_READING if reading is None else reading]
            if self.untold and self.last_round == self.round:
                yield from self._last_round_as_guest()
            elif not self.route.trunk and (yield from self._twig_round()) and not self.unsure:
                # Nearly every round of nearly every sensor.
                if self.now > self.bells[0] >> 4:
                    yield from self._rest()
                elif (frame := (yield LISTEN, base, self.bells)) is not None:
                    yield from self.handle(frame, None)
                    yield from self._rest()
            else:
                if self.route.trunk and not self.served:
                    yield from self._trunk_round()
                if self.unsure or (self.synced < base and self._is_adrift()):
                    yield from self._knock()
                yield from self._rest()
            if round_slots > active_slots:
                yield from self.tick(base + active_slots)
            base += round_slots

    def _open(self, base: int) -> None:
        if base != self.base + self.settings.round_slots:
            self.reported = None
        if self.home and self.last_round is not None and base // self.settings.round_slots > self.last_round:
            self.go_home(self.home)
        self.forget_values(base)
        self.sync(self.synced)
        self.attentive_until = 0
        if self.served or self.incoming is not None:
            self.forget_passes()
            self.served, self.asleep, self.incoming = 0, False, None

    def _last_round_as_guest(self) -> Steps[None]:
        """It reports as usual, then rings the children that its notice came too late for."""
        if self.route.trunk:
            yield from self._trunk_round()
            yield from self._rest()
        else:
            yield from self._twig_round()
        below = {child: replace(mail, notice=0) for child, mail in self.untold.items()}
        self.untold, times = {}, (self.first_call_slot, self.reply_slot)
        call = Call(self.gateway or 0, 0, *times, mail=Mail(below=below), last_try_slot=self.end)
        yield from self.called_pass(call, frames.LAST_PASS, [], None)

    def _rest(self) -> Steps[None]:
        yield from self.attend(self.active_slots)
        if self.asleep and self.settings.protocol == "classic":
            yield from self._mind_doors()
        # A trunk node whose round ended too late for a whole wake-up sends it in the next.
        if self.wake_due and not (self.route.trunk and self.now + cells.WAKE_SLOTS > self.end):
            self.wake_due = False
            yield from self.wake_neighbours()

    def _mind_doors(self) -> Steps[None]:
        """In a mesh without twigs, nobody else is idle to hear a knock."""
        for cell in cells.door_bells(self.node, self.active_slots):
            if self.now <= cell >> 4 < self.end:
                frame = yield LISTEN, self.base, (cell,)
                self.now = (cell >> 4) + 1
                if frame is not None:
                    yield from self.handle(frame, (cell,))

    def _twig_round(self) -> Steps[bool]:
        """Returns whether the parent was heard to be done with it."""
        route, base = self.route, self.base
        slot, on_time, late_cell = route.cell >> 4, True, 0
        if route.twigs:
            late_cell = max(self.watch[0], route.cell + 16) + 16
            on_time = yield from self.gather((frames.TWIG_PASS, late_cell))
            report = self.values()
        else:
            report = self.own
        before, self.reported = self.reported, report
        if before is not None and not self.notes and before[0] == report[0]:
            self.offer = frames.split(frames.REPLY, frames.TWIG_PASS, encode_changes(report[1], before[1]))
        elif before is not None:
            edits, added = edit(report, before)
            self.make_offer(Reply(self.take_notes(), added, edits))
        else:
            self.make_offer(Reply(self.take_notes(), report))
        short_of_time = base + slot + self.active_slots * 3 // 2 > self.synced + CLOCK_SLOTS
        if not on_time:
            cell = cells.next_cell(self.node, max(self.now, (late_cell >> 4) - 1)) + 16
            yield from self.burst(range(len(self.offer))[:BURST_FRAMES], cell)
        elif short_of_time and not self.unsure:
            # It waits to be polled, which gives the clock and, unlike an acknowledgement, is repeated.
            self.now = slot
        elif len(self.offer) > 1 or self.unsure or slot >= self.end:
            yield from self.burst(range(len(self.offer)), route.cell, self.unsure)
        else:
            yield SEND, base + slot, route.cell & 15, route.parent, self.offer[0], False
            self.now = slot + 1
        parent_slot = route.parent_cell >> 4
        while self.now <= parent_slot < self.end and self.route is route:
            watch = self.watch
            if watch[0] >> 4 < self.now:
                watch = tuple(cell for cell in watch if cell >> 4 >= self.now)
            frame = yield LISTEN, base, watch
            if frame is None:
                self.now = parent_slot + 1
            elif frame[1] == route.parent and frame[0] == base + parent_slot:
                self.now, self.parent_round = parent_slot + 1, self.round
                self.synced, self.end = frame[0], self.active_slots
                if not frame[3] or frame[3][0] < frames.CALL:
                    self.attentive_until = 0
                    return True
            else:
                yield from self.handle(frame, None)
        self.attentive_until = max(self.now, parent_slot) + self.settings.attentive_slots
        return False

    def _trunk_round(self) -> Steps[None]:
        self.served, self.reported, self.offer = frames.STANDING_PASS, None, []
        due = cells.appointed_cell(self.node, self.base, self.reply_slot)
        on_time = yield from self.gather((self.served, due))
        yield from self.say_all_in(on_time)
        queries, outcome = yield from self.standing_pass((self.served, due))
        self.make_offer(self.summary_reply(queries, outcome))
        yield from self.reply(self.reply_slot)

    def _is_adrift(self) -> bool:
        return self._clock_is_short() or self.round >= self.parent_round + _UNHEARD_ROUNDS

    def _clock_is_short(self) -> bool:
        """Whether it would run out before the next chance to hear the parent."""
        return self.synced + CLOCK_SLOTS < self.base + self.active_slots + self._opening_slots()

    def _opening_slots(self) -> int:
        """How much of a round the clock must last for the round to be worth playing."""
        return (self.reply_slot if self.route.trunk else self.route.parent_cell >> 4) + cells.ATTENTIVE_SLOTS

    def _knock(self) -> Steps[None]:
        """Ring neighbours' door bells until one acknowledges. A nearer one's answer also keeps the clock."""
        doors = [node for node in (*self.nearer, self.route.parent) if node < self.settings.sensors]
        if not doors or (self.round % 2 and not self._clock_is_short()):
            doors += self.others
        rings = {cell: node for node in doors for cell in cells.door_bells(node, self.active_slots)}
        # Strays that always chose the same doors would collide for ever, and jam the gateway's calls there.
        ahead = [cell for cell in rings if cell >> 4 >= self.now]
        ahead.sort(key=lambda cell: cells.toss(self.node, self.base + cell))
        for cell in sorted(ahead[: min(_KNOCKS, (len(ahead) + 1) // 2)]):
            yield from self.attend(cell >> 4)
            if self.asleep or (not self.unsure and self.synced >= self.base):
                return
            slot, neighbour = cell >> 4, rings[cell]
            if self.now <= slot and (yield from self.send(slot, cell & 15, neighbour, frames.KNOCK, True)):
                if neighbour in self.time_sources:
                    self.sync(self.base + slot)
                return

    def _rejoin(self, base: int | None) -> Steps[int]:
        """Find the clock, and pass it on. Returns the start of the next round."""
        if self.home:
            # Its host has given it up by now, and its own gateway can wake it only in its own place.
            self.go_home(self.home)
        round_slots, route = self.settings.round_slots, self.route
        sources, self.time_sources = self.time_sources, Anyone()
        slot, _, _, payload = yield from find_clock(sources, route.parent_cell, round_slots, base)
        self.time_sources, self.synced, self.unsure = sources, slot, True
        if base is None:
            self.loyal_until = slot // round_slots + _LOYAL_ROUNDS
        self._open(slot)
        self.now = 1
        if route.twigs or route.limbs:
            for period in range(1, 1 + _BEACONS):
                yield from self.send(cells.own_cell(self.node, period) >> 4, route.cell & 15, BROADCAST, b"")
            if payload == frames.WAKE:
                yield from self.wake_neighbours()
        done = slot + self.now
        self._open(done - done % round_slots)
        self.now, self.reported, self.offer = done % round_slots, None, []
        self.parent_round = self.called_round = self.round - FORSAKEN_ROUNDS - 1
        yield from self._knock()
        yield from self._rest()
        yield from self.tick(max(done, self.base + self.now))
        self.called_round = self.round
        return self.base + round_slots
