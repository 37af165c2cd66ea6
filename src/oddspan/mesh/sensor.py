"""One sensor's firmware: its round as a child. Its duties as a parent are in relay.py.

A twig reports in its planned cell, listens in two cells for a poll, and then overhears its parent's own
report. That one frame keeps its clock and tells it that the parent is no longer waiting for it, at no cost
in air bytes. For the rest of the round it wakes only for its bells, in case the gateway has orders for it.
A trunk node sends its summary and then waits for calls, until the last one sends it to sleep.

A sensor answers only its parent, and takes a new parent only from a call that carries a route.
"""

from collections.abc import Container, Sequence
from typing import Final

import msgspec

from oddspan.detect.query import Query
from oddspan.detect.summary import encode_summary
from oddspan.errors import DecodeError
from oddspan.mesh import cells, frames, messages
from oddspan.mesh.clock import Anyone, find_clock
from oddspan.mesh.link import BURST_FRAMES, QUIET_SLOTS
from oddspan.mesh.messages import Call, News, Reply, Roll
from oddspan.mesh.radio import BROADCAST, CLOCK_SLOTS, LISTEN, SAMPLE, SEND, Frame, Steps
from oddspan.mesh.relay import Outcome, Relay
from oddspan.mesh.route import PERIOD_SLOTS, RETRY_PERIODS, Route, Settings
from oddspan.mesh.values import NO_READING, Values, edit, encode_changes

_KNOCKS: Final = 4
_CELLS_AT_ONCE: Final = 4
_BEACONS: Final = 5
"""Sent on regaining the clock, for children that rebooted at the same time and are scanning."""
_FORSAKEN_ROUNDS: Final = 3
"""A trunk node that has had no call for this long waits for one only briefly, then keeps just its bells."""


class Flash(msgspec.Struct, array_like=True):
    route: Route
    nearer: tuple[int, ...]
    """Neighbours nearer to a gateway by the survey: where to get the clock without the parent."""
    others: tuple[int, ...]
    """A few more neighbours, on whose doors it can knock."""
    reply_slot: int = 0
    call_slot: int = 0


class Sensor(Relay):
    __slots__ = (
        "asleep", "attentive_until", "bells", "called_round", "caller", "confirmed_roll", "gateway",
        "incoming", "key", "nearer", "offer", "others", "parent_round", "reported", "sent_roll", "served",
        "time_sources", "unsure", "wake_due", "watch",
    )  # fmt: skip

    def __init__(self, node: int, channel: int, flash: Flash, settings: Settings) -> None:
        super().__init__(node, flash.route, settings, flash.reply_slot, flash.call_slot)
        self.key = node * settings.channels + channel
        self.nearer, self.others = flash.nearer, flash.others
        self.parent_round = self.called_round = 0
        self.unsure = False
        """It has been away, and its parent may have stopped listening for it."""
        self.reported: Values | None = None
        """Its report in this round's twig pass, which the next round's refers to."""
        self.offer: list[bytes] = []
        """The frames of its reply in pass `served`."""
        self.served = self.attentive_until = 0
        self.asleep = self.wake_due = False
        self.incoming: frames.Assembly | None = None
        self.caller = -1, 0
        self.gateway: int | None = None
        self.sent_roll: Roll | None = None
        self.confirmed_roll: Roll | None = None
        self._follow_route()

    def flash(self) -> bytes:
        return msgspec.msgpack.encode(
            Flash(self.route, self.nearer, self.others, self.reply_slot, self.first_call_slot)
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
        self.bells = cells.bells(self.node, self.route.cell >> 4, self.settings.active_slots)
        self.watch = (*(cell for cell in retries if cell >> 4 < last), self.route.parent_cell)

    def run(self, slot: int | None) -> Steps[None]:
        round_slots, active_slots = self.settings.round_slots, self.settings.active_slots
        if slot is None:
            base = yield from self._rejoin(None)
        else:
            self.synced = base = slot
        while True:
            if self.synced + CLOCK_SLOTS < base + min(active_slots, self._opening_slots()):
                base = yield from self._rejoin(base)
                continue
            reading = yield SAMPLE, base
            self._open(base)
            self.own = [self.key], [NO_READING if reading is None else reading]
            yield from self._trunk_round() if self.route.trunk else self._twig_round()
            if self.unsure or (
                self.synced < base and (self._clock_is_short() or self.round > self.parent_round + 2)
            ):
                yield from self._knock()
            idle = not (self.route.trunk or self.attentive_until) and self.end == active_slots
            if not (idle and self.bells and self.now <= self.bells[0] >> 4):
                yield from self._attend(self.settings.active_slots)
            elif (frame := (yield LISTEN, base, self.bells)) is not None:
                yield from self._handle(frame, None)
                yield from self._attend(self.settings.active_slots)
            if self.wake_due:
                self.wake_due = False
                yield from self.wake_neighbours()
            if round_slots > active_slots:
                yield from self.tick(base + active_slots)
            base += round_slots

    def _open(self, base: int) -> None:
        if base != self.base + self.settings.round_slots:
            self.reported = None
        self.open_round(base)
        self._sync(self.synced)
        self.served = self.attentive_until = 0
        self.asleep, self.incoming, self.offer = False, None, []

    def _sync(self, slot: int) -> None:
        self.synced, self.end = slot, min(self.settings.active_slots, slot + CLOCK_SLOTS - self.base)

    def _twig_round(self) -> Steps[None]:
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
            self._offer(Reply(self.take_notes(), added, edits))
        else:
            self._offer(Reply(self.take_notes(), report))
        short_of_time = base + slot + self.settings.active_slots * 3 // 2 > self.synced + CLOCK_SLOTS
        if not on_time:
            cell = cells.next_cell(self.node, max(self.now, (late_cell >> 4) - 1)) + 16
            yield from self._burst(range(len(self.offer))[:BURST_FRAMES], cell)
        elif len(self.offer) > 1 or short_of_time or self.unsure or slot >= self.end:
            yield from self._burst(range(len(self.offer)), route.cell, short_of_time or self.unsure)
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
                self._sync(frame[0])
                if frames.kind_and_pass(frame[3])[0] not in (frames.BUSY, frames.POLL):
                    self.attentive_until = 0
                    return
            else:
                yield from self._handle(frame, None)
        self.attentive_until = max(self.now, parent_slot) + cells.ATTENTIVE_SLOTS

    def _trunk_round(self) -> Steps[None]:
        self.served, self.reported = frames.STANDING_PASS, None
        due = cells.appointed_cell(self.node, self.base, self.reply_slot)
        on_time = yield from self.gather((self.served, due))
        yield from self.say_all_in(on_time)
        queries, outcome = yield from self.standing_pass((self.served, due))
        self._offer(self._summary_reply(queries, outcome))
        yield from self._reply(self.reply_slot)

    def _summary_reply(self, queries: list[Query], outcome: Outcome) -> Reply:
        summaries, roll = self.summarize(queries, outcome)
        known, self.sent_roll = self.confirmed_roll, roll
        if roll != known:
            outcome.news.append(News(self.node, known is None, roll if known is None else roll ^ known))
            self.confirmed_roll = None
        encoded = list(map(encode_summary, queries, summaries))
        return Reply(outcome.notes + self.take_notes(), None, None, outcome.news, self.stamp, encoded)

    def _offer(self, reply: Reply) -> None:
        body = messages.encode_reply(reply, self.node, self.settings.channels)
        self.offer = frames.split(frames.REPLY, self.served, body)

    def _reply(self, slot: int) -> Steps[None]:
        if slot >= self.now:
            cell = cells.appointed_cell(self.node, self.base, slot)
        else:
            cell = cells.next_cell(self.node, self.now) + 16
        yield from self._answer(range(len(self.offer)), cell)

    def _burst(self, wanted: Sequence[int], cell: int, ask_ack: bool = False) -> Steps[None]:
        for slot, index in enumerate(wanted, cell >> 4):
            if (yield from self.send(slot, cell & 15, self.route.parent, self.offer[index], ask_ack)):
                self._hear_parent(self.base + slot)
            ask_ack = False
        self.attentive_until = self.now + cells.ATTENTIVE_SLOTS + PERIOD_SLOTS * (len(self.offer) - 1)

    def _answer(self, wanted: Sequence[int], cell: int) -> Steps[None]:
        """Send parts of the offer, and go on for as long as the parent polls at once for more."""
        while wanted:
            yield from self._burst(wanted[:BURST_FRAMES], cell)
            if self.served == frames.TWIG_PASS or self.now >= self.end:
                return
            frame = yield LISTEN, self.base + self.now, (cell & 15,)
            self.now += 1
            wanted, cell = () if frame is None else self._wanted(frame), self.now << 4 | cell & 15

    def _hear_parent(self, slot: int) -> None:
        """The parent has shown that it knows this child."""
        self.parent_round, self.unsure = self.round, False
        self._sync(slot)

    def _wanted(self, frame: Frame) -> Sequence[int]:
        """The parts of the offer that this frame asks for."""
        slot, sender, to, payload = frame
        if sender != self.route.parent or to != self.node:
            return ()
        self._hear_parent(slot)
        kind, number = frames.kind_and_pass(payload)
        if payload == frames.REDO and self.served == frames.TWIG_PASS and self.reported is not None:
            self._offer(Reply([], self.reported))
            return range(len(self.offer))
        if number == self.served and kind == frames.RECEIPT:
            self.attentive_until = 0
        elif number == self.served and kind in (frames.POLL, frames.CALL, frames.CALL_PART):
            try:
                return frames.polled(payload if kind == frames.POLL else b"", len(self.offer))
            except DecodeError:
                pass
        return ()

    def _attend(self, until: int) -> Steps[None]:
        """Listen in whichever cells this node's state calls for, up to slot `until`."""
        while not self.asleep and (watch := self._next_cells(min(until, self.end))):
            frame = yield LISTEN, self.base, watch
            if frame is None:
                self.now = (watch[-1] >> 4) + 1
            else:
                yield from self._handle(frame, watch)

    def _next_cells(self, until: int) -> tuple[int, ...]:
        slot, forsaken = self.now, self.round > self.called_round + _FORSAKEN_ROUNDS
        waiting = self.route.trunk and not (forsaken and slot >= self.call_slot + cells.ATTENTIVE_SLOTS)
        watch: list[int] = []
        if not waiting and slot >= self.attentive_until:
            return tuple(cell for cell in self.bells if slot <= cell >> 4 < until)
        while len(watch) < (_CELLS_AT_ONCE if slot >= self.attentive_until else 2 * _CELLS_AT_ONCE):
            cell = cells.next_cell(self.node, slot) if slot < self.attentive_until else until << 4
            if waiting:
                call_cell = cells.next_call_cell(self.node, self.base, slot, self.call_slot)
                cell = call_cell if call_cell >> 4 <= cell >> 4 else cell
            bell = next((bell for bell in self.bells if bell >> 4 >= slot), cell)
            cell = bell if bell >> 4 < cell >> 4 else cell
            if cell >> 4 >= until:
                break
            watch.append(cell)
            slot = (cell >> 4) + 1
        return tuple(watch)

    def _handle(self, frame: Frame, watch: tuple[int, ...] | None) -> Steps[None]:
        slot, sender, to, payload = frame
        slot -= self.base
        self.now = slot + 1
        if to != self.node:
            return
        heard_in = (cell for cell in watch or () if cell >> 4 == slot)
        frequency = next(heard_in, cells.next_cell(self.node, slot)) & 15
        kind, number = frames.kind_and_pass(payload)
        if payload == frames.KNOCK:
            if (sender, messages.KNOCKED) not in self.notes:
                self.notes.append((sender, messages.KNOCKED))
        elif kind in (frames.CALL, frames.CALL_PART) and number > self.served:
            yield from self._hear_call(frame, frequency)
        else:
            yield from self._answer(self._wanted(frame), self.now << 4 | frequency)

    def _hear_call(self, frame: Frame, frequency: int) -> Steps[None]:
        sender, number = caller = frame[1], frames.kind_and_pass(frame[3])[1]
        if self.incoming is None or caller != self.caller:
            self.incoming, self.caller = frames.Assembly(), caller
        try:
            self.incoming.add(frame[3])
            while (body := self.incoming.body()) is None:
                self.attentive_until = self.now + cells.ATTENTIVE_SLOTS
                span = min(QUIET_SLOTS, self.end - self.now)
                watch = tuple(offset << 4 | frequency for offset in range(span))
                more = (yield LISTEN, self.base + self.now, watch) if watch else None
                self.now = self.now + span if more is None else more[0] - self.base + 1
                if more is None:
                    return
                if more[1:3] == (sender, self.node) and more[3][:1] == frame[3][:1]:
                    self.incoming.add(more[3])
            call = messages.decode_call(body, self.node, sender)
            queries = [Query.decode(query) for query in call.queries]
            if call.plan is not None:
                Query.decode(call.plan[1])
        except DecodeError:
            self.incoming = None
            return
        if sender == self.route.parent or (call.mail is not None and call.mail.route is not None):
            yield from self._serve(call, number, queries, frame)

    def _serve(self, call: Call, number: int, queries: list[Query], frame: Frame) -> Steps[None]:
        if frame[1] == self.route.parent:
            self._hear_parent(frame[0])
        self.served, self.offer, self.attentive_until, self.called_round = number, [], 0, self.round
        if self.gateway not in (None, call.gateway):
            self.confirmed_roll = self.sent_roll = None
        self.gateway = call.gateway
        if call.whole_rolls:
            self.confirmed_roll = None
        elif call.confirmed:
            self.confirmed_roll = self.sent_roll
        busy = None
        if call.reply_slot is not None:
            busy = number, cells.appointed_cell(self.node, self.base, call.reply_slot)
        outcome = yield from self.called_pass(call, number, queries, busy)
        if call.reply_slot is not None:
            if call.final:
                self._offer(Reply(outcome.notes))
            elif self.route.trunk:
                self._offer(self._summary_reply(queries, outcome))
            else:
                self._offer(Reply(outcome.notes, self.values()))
            yield from self._reply(call.reply_slot)
            if call.final:
                yield from self._see_off()
        self.wake_due |= call.mail is not None and call.mail.wake
        self.asleep = call.final and self.route.trunk

    def _see_off(self) -> Steps[None]:
        """Stay for polls after replying to the round's last call, whose times are the next round's."""
        while (cell := cells.next_cell(self.node, self.now)) >> 4 < min(self.attentive_until, self.end):
            frame = yield LISTEN, self.base, (cell,)
            self.now = (cell >> 4) + 1
            if frame is not None:
                yield from self._answer(self._wanted(frame), self.now << 4 | cell & 15)

    def _clock_is_short(self) -> bool:
        """Whether it would run out before the next chance to hear the parent."""
        return self.synced + CLOCK_SLOTS < self.base + self.settings.active_slots + self._opening_slots()

    def _opening_slots(self) -> int:
        """How much of a round the clock must last for the round to be worth playing."""
        return (self.reply_slot if self.route.trunk else self.route.parent_cell >> 4) + cells.ATTENTIVE_SLOTS

    def _knock(self) -> Steps[None]:
        """Ring neighbours' door bells until one acknowledges. A nearer one's answer also keeps the clock."""
        doors = [node for node in (*self.nearer, self.route.parent) if node < self.settings.sensors]
        if not doors or (self.round % 2 and not self._clock_is_short()):
            doors += self.others
        rings = {cell: node for node in doors for cell in cells.door_bells(node, self.settings.active_slots)}
        ahead = [cell for cell in sorted(rings) if cell >> 4 >= self.now]
        for cell in ahead[self.round % max(1, len(ahead) // 2) :][:_KNOCKS]:
            yield from self._attend(cell >> 4)
            if self.asleep or (not self.unsure and self.synced >= self.base):
                return
            slot, neighbour = cell >> 4, rings[cell]
            if self.now <= slot and (yield from self.send(slot, cell & 15, neighbour, frames.KNOCK, True)):
                if neighbour in self.time_sources:
                    self._sync(self.base + slot)
                return

    def _rejoin(self, base: int | None) -> Steps[int]:
        """Find the clock, and pass it on. Returns the start of the next round."""
        round_slots, route = self.settings.round_slots, self.route
        sources, self.time_sources = self.time_sources, Anyone()
        slot, _, _, payload = yield from find_clock(sources, route.parent_cell, round_slots, base)
        self.time_sources, self.synced, self.unsure = sources, slot, True
        self._open(slot)
        self.now = 1
        if route.twigs or route.limbs:
            for period in range(1, 1 + _BEACONS):
                yield from self.send(cells.own_cell(self.node, period) >> 4, route.cell & 15, BROADCAST, b"")
            if payload == frames.WAKE:
                yield from self.wake_neighbours()
        done = slot + self.now
        self._open(done - done % round_slots)
        self.now, self.reported = done % round_slots, None
        self.parent_round = self.called_round = self.round - _FORSAKEN_ROUNDS - 1
        yield from self._knock()
        yield from self._attend(self.settings.active_slots)
        yield from self.tick(done)
        self.called_round = self.round
        return self.base + round_slots
