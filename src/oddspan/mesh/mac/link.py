"""One node's radio, and the exchange by which a message of any length reaches a neighbour.

The sender tries a slot in which the receiver should be listening, and asks for an acknowledgement. Once it
has one, it sends the other fragments in a *run*, without any. The receiver answers the run with a *tally* of
what it lacks, and the next run brings that. The receiver stays a little longer, since its last word may be
lost and the sender would then turn to another way.

A node listens on a sequence of all 16 frequencies, which anyone can work out. Two rules keep exchanges off
the frequencies that are bad for their link, with no list that could go stale:

1. A message of several frames stays on the frequency on which it began, as that has just worked.
2. Neighbours on the trunk have an *appointment* in the slot in which a message is due. It is on the frequency
   of their last exchange. If that has turned bad, or one has forgotten it, they meet in a later slot of the
   sequence, and so agree on a new one.

A node is in one phase of the round at a time. A duty that must not wait for that phase to end is a *task*,
which the link serves in the slots that the phase leaves free.

Every slot here counts from the start of the present round.
"""

from bisect import bisect_left
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from hashlib import blake2s
from itertools import chain
from typing import Final, NamedTuple, Protocol

from oddspan.mesh.mac import frames
from oddspan.mesh.mac.hopping import beats_of, cells, frequency
from oddspan.mesh.routes import Detour
from oddspan.mesh.timetable import CENSUS_ROUNDS, Timetable, last_census
from oddspan.protocol.radio import BROADCAST, LISTEN, MAX_PAYLOAD, SEND, TAKE_TIME, Frame, Steps

FRAGMENT_BYTES: Final = MAX_PAYLOAD - 4
_ALONE: Final = 254
"""A fragment's last byte says how many follow in its run, or with this that it is in none."""
_UNANSWERED: Final = 255
"""The same, from a sender that has had no answer so far."""
_MOST_MISSES: Final = 6
"""In a row, in the middle of a message. More ride out heavier loss, and cost more when a link has died."""
_UNSURE_RUN: Final = 3
"""A run is so short after one that got no tally, as the receiver may have gone or may have everything."""
_SURE_RUN: Final = 8
"""At an appointment, a message of so many frames is one run. A longer one would waste more if it failed than
the first frame's acknowledgement costs."""
_STAY_SLOTS: Final = 2
"""After a whole message. With one, a trunk of 25 hops would send a needless copy in every eighth round.
It stays one more for each frame that the exchange has lost."""
STORM_STARTS: Final = 7
"""At a loss of 50%, so many in a row fail once in 30."""
_EAGER_STARTS: Final = 3
"""In its first few starts a sender tries for as long as the receiver would stay. Later it tries once."""


class Message(NamedTuple):
    sender: int
    kind: int
    body: bytes


class Outgoing:
    """A message on its way. `slots` rise: those in which its receiver should be listening."""

    __slots__ = (
        "answered",
        "fewest",
        "heard",
        "payloads",
        "silent",
        "slots",
        "starts",
        "to",
        "tried",
        "tries",
        "unacknowledged",
        "unsure",
    )

    def __init__(
        self, to: int, payloads: list[bytes], slots: Sequence[int], tries: int = 1 + _STAY_SLOTS
    ) -> None:
        self.tries = tries
        """In a row, before it knows that its receiver is there."""
        self.to, self.unacknowledged, self.slots = to, deque(payloads), slots
        self.payloads, self.starts, self.answered = payloads, 0, False
        self.unsure = False
        """Its last run got no tally, or one that showed no progress."""
        self.fewest = len(payloads)
        """That a tally has lacked. A receiver without room drops fragments again, and that is no progress."""
        self.heard = 0
        """The slot after its receiver's last word."""
        self.tried = self.silent = 0
        """The slot of its last start, and how many in a row have had no answer."""

    @property
    def burst(self) -> int:
        """The tries of its next start."""
        return self.tries if self.starts < _EAGER_STARTS or self.answered else 1

    @property
    def is_taken(self) -> bool:
        return not self.unacknowledged

    def chances(self, now: int) -> "list[tuple[int, Outgoing]]":
        """Its next, and those of any messages that serve it."""
        at = bisect_left(self.slots, now)
        return [(self.slots[at], self)] if self.unacknowledged and at < len(self.slots) else []


class Broadcast(Outgoing):
    """One frame, for a task to send."""

    __slots__ = ("on",)

    def __init__(self, slot: int, on: int, payload: bytes) -> None:
        super().__init__(BROADCAST, [payload], (slot,))
        self.on = on


def _begins_a_detoured_call(payload: bytes) -> bool:
    """The time goes down with it. A branch would otherwise take it from its own members, and drift away."""
    heads = payload[3:5] if payload[0] & frames.KIND == frames.FRAGMENT else payload[:2]
    return [head & frames.KIND for head in heads] == [frames.DETOUR, frames.CALL]


class LinkTask(Protocol):
    outgoing: list[Outgoing]

    @property
    def cells(self) -> Sequence[int]:
        """The slots in which it listens."""

    def take(self, message: Message) -> Message | None:
        """Returns None if the message was for this task."""


class Link:
    __slots__ = (
        "_appointments",
        "_fragments",
        "_heard",
        "_inbox",
        "_kept",
        "_serials",
        "_whole",
        "base",
        "bulky",
        "census",
        "detours",
        "fading",
        "is_asked",
        "make_room",
        "node",
        "now",
        "reached",
        "round",
        "stuck",
        "synced",
        "tasks",
        "timetable",
        "woken",
    )

    def __init__(self, node: int, timetable: Timetable) -> None:
        self.node, self.timetable = node, timetable
        self.round = self.base = self.now = 0
        self.census = 0
        """The first round of the last one that the gateway has ordered."""
        self.is_asked = False
        """Whether a call has put a question in this round."""
        self.synced: int | None = 0
        """The round in which it last took the time. None for a gateway, which never does."""
        self._serials: dict[int, tuple[int, bytes]] = {}
        self._fragments: dict[tuple[int, int], dict[int, bytes]] = {}
        self._whole: set[tuple[int, int]] = set()
        """These two are by a message's sender and number, so that a repeat is not taken for another."""
        self._kept: dict[int, int | None] = {}
        """The frequency of its last exchange with each neighbour on the trunk, unless that seems dead."""
        self._appointments: dict[tuple[int, int], int] = {}
        """By receiver and slot: the neighbour at the other end."""
        self.tasks: tuple[LinkTask, ...] = ()
        """They end with the round."""
        self.detours: tuple[Detour, ...] = ()
        """As in a route."""
        self.fading = False
        """Whether a link that fails will likely go on so: links fade, or only the survey vouches for them."""
        self.bulky = False
        """Whether reports take several beats a hop, as a baseline's do. Detours then get more time."""
        self.woken = 0
        """Up to this slot of the round, it knows of a neighbour that is stuck."""
        self.reached = dict[Detour, int]()
        """The detours by which something has come in this round, and until when each is surely awake."""
        self.stuck: list[Callable[[int, int], None]] = []
        """Each is told the sender and the number in a receipt."""
        self._heard: Frame | None = None
        """That which ended a doze, until the phase whose slot it came in listens for it."""
        self._inbox: list[Message] = []
        """What has come in a task's cell, and was not for it."""
        self.make_room: Callable[[int], bool] | None = None
        """A sensor's, as in memory.py."""

    def enter(self, slot: int) -> None:
        """Go to a slot that counts from round 0."""
        self.round, self.now = divmod(slot, self.timetable.round_slots)
        self.base, self.tasks, self.is_asked = slot - self.now, (), False
        if self._serials or self._whole or self._fragments or self._appointments:
            self._serials, self._fragments, self._whole, self._appointments = {}, {}, set(), {}
            self._inbox, self.stuck = [], []

    @property
    def in_census(self) -> bool:
        return self.round < last_census(self.round, self.census) + CENSUS_ROUNDS

    @property
    def end(self) -> int:
        """Of the time for collecting. A census takes the rest of its rounds, unless the verdict needs it."""
        return self.timetable.census if self.in_census and not self.is_asked else self.timetable.busy_slots

    def take_time(self) -> Steps[None]:
        if self.synced is not None:
            self.synced = self.round
            yield (TAKE_TIME,)

    def keep_frequencies(self, neighbours: Iterable[int]) -> None:
        self._kept = {node: self._kept.get(node) for node in neighbours}

    def may_be_dead(self, neighbour: int) -> bool:
        """Whether their hop of the trunk is new, or has been silent for longer than a storm explains."""
        return self._kept.get(neighbour, 0) is None

    def appoint(self, sender: int, receiver: int, due: int) -> None:
        """Both call this. The appointment is in the receiver's first beat from that slot on."""
        slot = beats_of(receiver, self.timetable.beat, due, due).start
        self._appointments[receiver, slot] = sender if receiver == self.node else receiver

    def _appointed(self, receiver: int, slot: int) -> int | None:
        """The frequency, if there is an appointment and its link has one."""
        return self._kept.get(self._appointments.get((receiver, slot), BROADCAST))

    def _frequency(self, receiver: int, slot: int) -> int:
        kept = self._appointed(receiver, slot)
        return frequency(receiver, self.base + slot) if kept is None else kept

    def _note_frequency(self, neighbour: int, on: int | None) -> None:
        if neighbour in self._kept:
            self._kept[neighbour] = on

    def listen(self, owner: int, slots: Sequence[int], on: int | None = None) -> Steps[Frame | None]:
        """The first frame in those of these rising slots that are still to come.

        It listens on `owner`'s frequencies, unless it is told `on` which.
        """
        if slots and slots[0] < self.now:
            slots = slots[bisect_left(slots, self.now) :]
        if not slots:
            return None
        wanted = cells(owner, self.base, slots) if on is None else [slot << 4 | on for slot in slots]
        for receiver, slot in self._appointments if on is None else ():
            if receiver == owner == self.node and slot in slots:
                wanted[slots.index(slot)] = slot << 4 | self._frequency(owner, slot)
        frame, self._heard = self._heard, None
        frame = frame or (yield LISTEN, self.base, wanted)
        self.now = (frame[0] - self.base if frame else slots[-1]) + 1
        return frame

    def doze(self, slots: Sequence[int], last: bool) -> Steps[bool]:
        """Listen in several phases' slots at once. Returns whether a frame came.

        They may then all be played: those that are past do nothing, and the next gets the frame. If this is
        the `last` thing that it does in the round, it sleeps on into the next.
        """
        if slots := slots[bisect_left(slots, self.now) :]:
            until = self.base + self.timetable.round_slots if last else 0
            self._heard = yield LISTEN, self.base, cells(self.node, self.base, slots), until
            self.now = self._heard[0] - self.base if self._heard else slots[-1] + 1
        return self._heard is not None

    def broadcast(self, slot: int, payload: bytes, on: int | None = None) -> Steps[None]:
        if slot >= self.now:
            at, self.now = self.base + slot, slot + 1
            yield SEND, at, frequency(self.node, at) if on is None else on, BROADCAST, payload, False

    def number(self, to: int, body: bytes) -> int:
        """No two messages of a round to one node share one, so their fragments cannot be mixed.

        Another try at one that was not acknowledged keeps its number.
        """
        serial, unfinished = self._serials.get(to, (-1, b""))
        serial += unfinished != (digest := blake2s(body, digest_size=8).digest())
        self._serials[to] = serial, digest
        return serial

    def renumber(self) -> None:
        """No further message is another try at an earlier one. Its receiver may have passed that on."""
        self._serials = {to: (serial, b"") for to, (serial, _) in self._serials.items()}

    def prepare(
        self, to: int, kind: int, body: bytes, slots: Sequence[int], tries: int = 1 + _STAY_SLOTS
    ) -> Outgoing:
        serial, count = self.number(to, body), len(body) // FRAGMENT_BYTES + 1
        if serial > frames.DETAIL or count > 255:
            return Outgoing(to, [b""], ())
        if len(body) < MAX_PAYLOAD:
            return Outgoing(to, [bytes((kind | serial,)) + body], slots, tries)
        body = bytes((kind,)) + body
        parts = (body[index * FRAGMENT_BYTES :][:FRAGMENT_BYTES] for index in range(count))
        heads = (bytes((frames.FRAGMENT | serial, index, count)) for index in range(count))
        return Outgoing(to, [head + part for head, part in zip(heads, parts, strict=True)], slots, tries)

    def send(self, *messages: Outgoing, for_time: bool = False) -> Steps[bool]:
        """Each until it is acknowledged or out of slots. Returns whether all are acknowledged."""
        while chance := self.next_chance(messages):
            slot, message = chance
            yield from self.run_tasks(slot)
            if slot >= self.now and message.unacknowledged:
                yield from self.start(message, slot, for_time)
        return not any(each.unacknowledged for each in messages)

    def next_chance(self, messages: Iterable[Outgoing]) -> tuple[int, Outgoing] | None:
        """Those that share their slots take turns, or one for a dead neighbour would take them all.

        No slot beyond the round is a chance, as nothing can be sent in it.
        """
        end = self.timetable.round_slots
        due = (chance for each in messages for chance in each.chances(self.now) if chance[0] < end)
        return min(due, key=lambda chance: (chance[0], chance[1].starts), default=None)

    def start(self, message: Outgoing, slot: int, for_time: bool = False) -> Steps[None]:
        """Fragments take turns, so a message arrives even where no acknowledgement does."""
        if isinstance(message, Broadcast):
            yield from self.broadcast(slot, message.unacknowledged.pop(), message.on)
            return
        to, left, end = message.to, message.unacknowledged, self.timetable.round_slots
        tries, self.now, met = message.burst, slot, False
        message.starts, message.tried = message.starts + 1, slot
        on, is_long = self._frequency(to, slot), len(message.payloads) > 1
        is_sure = self._appointed(to, slot) is not None and len(left) <= _SURE_RUN
        while left and tries and self.now < end:
            if (met or (is_sure and self.now == slot)) and len(left) > 1 and self.now + len(left) < end:
                heard = yield from self._run(message, on)
            else:
                on = on if is_long else self._frequency(to, self.now)
                at, self.now = self.base + self.now, self.now + 1
                tail = bytes([_ALONE if message.answered else _UNANSWERED] * is_long)
                if heard := (yield SEND, at, on, to, left[0] + tail, True):
                    left.popleft()
                else:
                    left.rotate(-1)
            tries -= 1
            if heard:
                tries, met, message.answered = _MOST_MISSES, True, True
                message.heard = self.now
                self._note_frequency(to, on)
                if for_time:
                    yield from self.take_time()
        message.silent = 0 if met else message.silent + 1
        if message.silent >= STORM_STARTS:
            self._note_frequency(to, None)
        if not left:
            self._serials[to] = self._serials[to][0], b""

    def _run(self, message: Outgoing, on: int) -> Steps[bool]:
        """Returns whether a tally has shown progress."""
        to, left = message.to, message.unacknowledged
        for following in reversed(range(min(len(left), _UNSURE_RUN if message.unsure else _ALONE))):
            at, self.now = self.base + self.now, self.now + 1
            yield SEND, at, on, to, left[0] + bytes((following,)), False
            left.rotate(-1)
        frame = yield from self.listen(to, (self.now,), on)
        head = bytes((frames.CONFIRMATION | left[0][0] & frames.DETAIL,))
        message.unsure = not frame or (*frame[1:3], frame[3][:1]) != (to, self.node, head)
        if not frame or message.unsure:
            return False
        before, lacking = min(len(left), message.fewest), int.from_bytes(frame[3][1:], "little")
        left.clear()
        left.extend(each for index, each in enumerate(message.payloads) if lacking >> index & 1)
        message.fewest, message.unsure = min(before, len(left)), len(left) >= before
        return not message.unsure

    def receive(self, slots: Sequence[int], for_time: bool = False) -> Steps[list[Message]]:
        """The messages of the first exchange that completes any. Empty once the slots are over."""
        return self._receive_among_tasks(slots, for_time) if self.tasks else self._receive(slots, for_time)

    def next_task(self) -> int:
        """The first slot from now on that a task needs, or else the round's end."""
        cells = (each for task in self.tasks for each in task.cells if each >= self.now)
        chance = self.next_chance(chain(*(task.outgoing for task in self.tasks)))
        return min([*cells, chance[0] if chance else self.timetable.round_slots])

    def run_tasks(self, until: int) -> Steps[None]:
        """An exchange that begins before that slot may end after it."""
        while self.tasks and (yield from self._exchange((), until, False)):
            pass

    def _receive_among_tasks(self, slots: Sequence[int], for_time: bool) -> Steps[list[Message]]:
        while slots and not self._inbox and (yield from self._exchange(slots, slots[-1] + 1, for_time)):
            pass
        messages, self._inbox = self._inbox, []
        return messages

    def _exchange(self, slots: Sequence[int], until: int, for_time: bool) -> Steps[bool]:
        """The next one, in these slots or for a task. Returns whether there may be more."""
        chance = self.next_chance(chain(*(task.outgoing for task in self.tasks)))
        end = min(until, chance[0]) if chance else until
        wanted = chain(slots, *(task.cells for task in self.tasks))
        messages = yield from self._receive(
            sorted({each for each in wanted if self.now <= each < end}), for_time
        )
        for message in messages:
            self._sort(message)
        if messages or not chance or chance[0] >= until:
            return bool(messages)
        if chance[0] >= self.now:
            yield from self.start(chance[1], chance[0])
        return True

    def _sort(self, message: Message) -> None:
        for task in self.tasks:
            if not (left := task.take(message)):
                return
            message = left
        self._inbox.append(message)

    def _receive(self, slots: Sequence[int], for_time: bool) -> Steps[list[Message]]:
        while frame := (yield from self.listen(self.node, slots)):
            if messages := (yield from self.follow(frame, for_time)):
                return messages
        return []

    def follow(self, frame: Frame | None, for_time: bool = False) -> Steps[list[Message]]:
        """Stay with the exchange that this frame has begun."""
        messages, end, lost, repeats = [], self.timetable.round_slots, 0, 0
        held: int | None = None
        """The frequency to which a long message holds it."""
        while frame and frame[2] == self.node and len(frame[3]) > 1 and frame[3][0] >= frames.DETOUR:
            sender, payload, since = frame[1], frame[3], self.now
            on = self._frequency(self.node, since - 1) if held is None else held
            held = on if payload[0] >= frames.FRAGMENT else None
            self._note_frequency(sender, on)
            if for_time or _begins_a_detoured_call(payload):
                yield from self.take_time()
            name = sender, payload[0] & frames.DETAIL
            lost += name in self._whole
            repeats += name in self._whole and not (
                payload[0] >= frames.FRAGMENT and 0 < payload[-1] < _ALONE
            )
            if repeats > 1:
                self.woken = max(self.woken, self.now)
            if message := self._assemble(sender, payload):
                messages.append(message)
            frame = None
            if (
                payload[0] >= frames.FRAGMENT
                and len(payload) > 4
                and payload[-1] < _ALONE
                and since + payload[-1] < end
            ):
                frame = yield from self._hear(range(since, since + payload[-1]), on)
                if not frame:
                    lost, since = lost + payload[-1], self.now + 1
                    yield from self._tally(name, payload[2], on)
            stay = _MOST_MISSES if name in self._fragments else min(_MOST_MISSES, _STAY_SLOTS + lost)
            frame = frame or (yield from self._hear(range(self.now, min(end, self.now + stay)), held))
            lost += self.now - since - 1
        return messages

    def _hear(self, slots: range, on: int | None) -> Steps[Frame | None]:
        while (frame := (yield from self.listen(self.node, slots, on))) and frame[2] != self.node:
            pass
        return frame

    def _tally(self, name: tuple[int, int], count: int, on: int) -> Steps[None]:
        held = range(count) if name in self._whole else self._fragments.get(name, ())
        lacking = sum(1 << index for index in range(count) if index not in held)
        body = lacking.to_bytes(-(-lacking.bit_length() // 8), "little")
        at, self.now = self.base + self.now, self.now + 1
        yield SEND, at, on, name[0], bytes((frames.CONFIRMATION | name[1],)) + body, False

    def _assemble(self, sender: int, payload: bytes) -> Message | None:
        kind, serial, body = payload[0] & frames.KIND, payload[0] & frames.DETAIL, payload[1:]
        if (sender, serial) in self._whole:
            return None
        if kind != frames.CALL and not self.has_room(len(body)):
            return None
        if kind == frames.FRAGMENT:
            if len(body) < 4 or body[0] >= body[1]:
                return None
            parts = self._fragments.pop((sender, serial), {}) | {body[0]: body[2:-1]}
            if len(parts) < body[1]:
                self._fragments[sender, serial] = parts
                return None
            if body[-1] == _UNANSWERED:
                self.woken = max(self.woken, self.now)
            whole = b"".join(part for _, part in sorted(parts.items()))
            kind, body = whole[0], whole[1:]
        self._whole.add((sender, serial))
        return Message(sender, kind, body)

    def is_new(self, sender: int, serial: int) -> bool:
        """Call this for a message that has come by another way. A later repeat of it is then dropped."""
        new = (sender, serial) not in self._whole
        self._whole.add((sender, serial))
        return new

    def has_heard(self, sender: int) -> bool:
        """Whether a message has come from it in this round."""
        return any(each == sender for each, _ in self._whole)

    def has_room(self, wanted: int) -> bool:
        """For so many more bytes. Its oldest unfinished messages give way."""
        while self.make_room:
            unread = sum(len(each.body) for each in self._inbox)
            if self.make_room(wanted + unread + FRAGMENT_BYTES * sum(map(len, self._fragments.values()))):
                break
            if not self._fragments:
                return False
            del self._fragments[next(iter(self._fragments))]
        return True
