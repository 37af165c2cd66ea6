"""A sensor's half of its link to the parent: sending replies, hearing polls, and serving calls.

The parent's half, and the rules of the link, are in link.py. A sensor answers only its parent, and takes a
new parent only from a call that carries a route. It serves each pass once, in rising order.
"""

from collections.abc import Sequence
from typing import Final, NamedTuple

from oddspan.detect.query import Query
from oddspan.detect.summary import encode_summary
from oddspan.errors import DecodeError
from oddspan.mesh import cells, frames, messages
from oddspan.mesh.link import BURST_FRAMES, QUIET_SLOTS
from oddspan.mesh.messages import Call, Mail, News, Reply, Roll
from oddspan.mesh.radio import CLOCK_SLOTS, LISTEN, Frame, Steps
from oddspan.mesh.relay import Outcome, Relay
from oddspan.mesh.route import PERIOD_SLOTS, Route, Settings
from oddspan.mesh.values import Values

FORSAKEN_ROUNDS: Final = 3
"""A trunk node that has had no call for this long waits for one only briefly, then keeps just its bells."""
_CELLS_AT_ONCE: Final = 4


class Place(NamedTuple):
    route: Route
    reply_slot: int
    call_slot: int


class Child(Relay):
    __slots__ = (
        "asleep", "attentive_until", "bells", "called_round", "caller", "confirmed_roll", "gateway", "home",
        "incoming", "last_round", "loyal_until", "offer", "parent_round", "reported", "sent_roll", "served",
        "unsure", "untold", "wake_due",
    )  # fmt: skip

    def __init__(self, node: int, route: Route, settings: Settings, reply_slot: int, call_slot: int) -> None:
        super().__init__(node, route, settings, reply_slot, call_slot)
        self.bells: tuple[int, ...] = ()
        self.parent_round = self.called_round = self.loyal_until = 0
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
        self.home: Place | None = None
        """While it is another gateway's guest: its place in its own gateway's tree."""
        self.last_round: int | None = None
        """As a guest, once it has been given notice."""
        self.untold: dict[int, Mail] = {}
        """The children to which it could not pass that on."""

    def go_home(self, home: Place) -> None:
        self.install(home.route)
        self.reply_slot, self.first_call_slot = home.reply_slot, home.call_slot
        self.forget_passes()
        self.home = self.last_round = self.gateway = self.confirmed_roll = self.sent_roll = None

    def sync(self, slot: int) -> None:
        self.synced, self.end = slot, min(self.active_slots, slot + CLOCK_SLOTS - self.base)

    def summary_reply(self, queries: list[Query], outcome: Outcome, held: int = 0) -> Reply:
        summaries, roll = self.summarize(queries, outcome)
        known, self.sent_roll = self.confirmed_roll, roll
        if roll != known:
            outcome.news.append(News(self.node, known is None, roll if known is None else roll ^ known))
            self.confirmed_roll = None
        first = 0 if outcome.news else held
        encoded = list(map(encode_summary, queries[first:], summaries[first:]))
        return Reply(outcome.notes + self.take_notes(), None, None, outcome.news, self.stamp, encoded)

    def make_offer(self, reply: Reply) -> None:
        body = messages.encode_reply(reply, self.node, self.settings.channels)
        self.offer = frames.split(frames.REPLY, self.served, body)

    def reply(self, slot: int) -> Steps[None]:
        if slot >= self.now:
            cell = cells.appointed_cell(self.node, self.base, slot)
        else:
            cell = cells.next_cell(self.node, self.now) + 16
        yield from self._answer(range(len(self.offer)), cell)

    def burst(self, wanted: Sequence[int], cell: int, ask_ack: bool = False) -> Steps[None]:
        for slot, index in enumerate(wanted, cell >> 4):
            if (yield from self.send(slot, cell & 15, self.route.parent, self.offer[index], ask_ack)):
                self._hear_parent(self.base + slot)
            ask_ack = False
        self.attentive_until = self.now + self.settings.attentive_slots + PERIOD_SLOTS * (len(self.offer) - 1)

    def _answer(self, wanted: Sequence[int], cell: int) -> Steps[None]:
        """Send parts of the offer, and go on for as long as the parent polls at once for more."""
        while wanted:
            yield from self.burst(wanted[:BURST_FRAMES], cell)
            if self.served == frames.TWIG_PASS or self.now >= self.end:
                return
            frame = yield LISTEN, self.base + self.now, (cell & 15,)
            self.now += 1
            wanted, cell = () if frame is None else self._wanted(frame), self.now << 4 | cell & 15

    def _hear_parent(self, slot: int) -> None:
        """The parent has shown that it knows this child."""
        self.parent_round, self.unsure = self.round, False
        self.sync(slot)

    def _wanted(self, frame: Frame) -> Sequence[int]:
        """The parts of the offer that this frame asks for."""
        slot, sender, to, payload = frame
        if sender != self.route.parent or to != self.node:
            return ()
        self._hear_parent(slot)
        kind, number = frames.kind_and_pass(payload)
        if payload == frames.REDO and self.served == frames.TWIG_PASS and self.reported is not None:
            self.make_offer(Reply([], self.reported))
            return range(len(self.offer))
        if number == self.served and kind == frames.RECEIPT:
            self.attentive_until = 0
        elif number == self.served and kind in (frames.POLL, frames.CALL, frames.CALL_PART):
            try:
                return frames.polled(payload if kind == frames.POLL else b"", len(self.offer))
            except DecodeError:
                pass
        return ()

    def attend(self, until: int) -> Steps[None]:
        """Listen in whichever cells this node's state calls for, up to slot `until`."""
        while not self.asleep and (watch := self._next_cells(min(until, self.end))):
            frame = yield LISTEN, self.base, watch
            if frame is None:
                self.now = (watch[-1] >> 4) + 1
            else:
                yield from self.handle(frame, watch)

    def _next_cells(self, until: int) -> tuple[int, ...]:
        slot, forsaken = self.now, self.round > self.called_round + FORSAKEN_ROUNDS
        waiting = self.route.trunk and not (forsaken and slot >= self.call_slot + cells.ATTENTIVE_SLOTS)
        watch: list[int] = []
        bells = self.bells
        if forsaken if self.route.trunk else self.unsure or self.parent_round + 1 < self.round:
            bells = cells.bells(self.node, self.route.cell >> 4, self.active_slots, stray=True)
        if not waiting and slot >= self.attentive_until:
            return tuple(cell for cell in bells if slot <= cell >> 4 < until)
        while len(watch) < (_CELLS_AT_ONCE if slot >= self.attentive_until else 2 * _CELLS_AT_ONCE):
            cell = cells.next_cell(self.node, slot) if slot < self.attentive_until else until << 4
            if waiting:
                call_cell = cells.next_call_cell(self.node, self.base, slot, self.call_slot)
                cell = call_cell if call_cell >> 4 <= cell >> 4 else cell
            bell = next((bell for bell in bells if bell >> 4 >= slot), cell)
            cell = bell if bell >> 4 < cell >> 4 else cell
            if cell >> 4 >= until:
                break
            watch.append(cell)
            slot = (cell >> 4) + 1
        return tuple(watch)

    def handle(self, frame: Frame, watch: tuple[int, ...] | None) -> Steps[None]:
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
                self.attentive_until = self.now + self.settings.attentive_slots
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
        if call.mail is not None and call.mail.notice is not None and self.home is None:
            return
        if sender == self.route.parent or (call.mail is not None and self._takes(call.mail, call.gateway)):
            yield from self._serve(call, number, queries, frame)

    def _takes(self, mail: Mail, gateway: int) -> bool:
        """Whether to leave its parent for the sender of this mail. Two gateways may want the same guest."""
        rival = mail.stranger and self.home is not None and self.gateway not in (None, gateway)
        needed = (mail.polite or rival) and (self.parts or self.limbs)
        return mail.route is not None and not needed and not (mail.stranger and self.round < self.loyal_until)

    def _serve(self, call: Call, number: int, queries: list[Query], frame: Frame) -> Steps[None]:
        if frame[1] == self.route.parent:
            self._hear_parent(frame[0])
        else:
            # Its last reply went elsewhere, so this caller can only be confirming one from before a reboot.
            self.sent_roll = None
        self.served, self.offer, self.attentive_until, self.called_round = number, [], 0, self.round
        if self.gateway not in (None, call.gateway):
            self.confirmed_roll = self.sent_roll = None
        self.gateway = call.gateway
        if call.mail is not None:
            self._mind_home(call.mail)
        if call.whole_rolls:
            self.confirmed_roll = None
        elif call.confirmed:
            self.confirmed_roll = self.sent_roll
        busy = None
        if call.reply_slot is not None:
            busy = number, cells.appointed_cell(self.node, self.base, call.reply_slot)
        outcome = yield from self.called_pass(call, number, queries, busy)
        if call.mail is not None and call.mail.notice is not None:
            failed = {node for node, note in outcome.notes if note in (messages.SILENT, messages.UNTRIED)}
            self.untold = {child: mail for child, mail in call.mail.below.items() if child in failed}
        if call.reply_slot is not None:
            if call.final:
                self.make_offer(Reply(outcome.notes))
            elif self.route.trunk:
                self.make_offer(self.summary_reply(queries, outcome, call.held))
            else:
                self.make_offer(Reply(outcome.notes, self.values()))
            yield from self.reply(call.reply_slot)
            if call.final:
                yield from self._see_off()
        self.wake_due |= call.mail is not None and call.mail.wake
        self.asleep = call.final and self.route.trunk

    def _mind_home(self, mail: Mail) -> None:
        if mail.notice is not None:
            self.last_round = self.round + mail.notice
        if mail.route is None:
            return
        self.last_round = None
        if not mail.stranger:
            self.home = None
        elif self.home is None:
            self.home = Place(self.route, self.reply_slot, self.first_call_slot)

    def _see_off(self) -> Steps[None]:
        """Stay for polls after replying to the round's last call, whose times are the next round's."""
        while (cell := cells.next_cell(self.node, self.now)) >> 4 < min(self.attentive_until, self.end):
            frame = yield LISTEN, self.base, (cell,)
            self.now = (cell >> 4) + 1
            if frame is not None:
                yield from self._answer(self._wanted(frame), self.now << 4 | cell & 15)
