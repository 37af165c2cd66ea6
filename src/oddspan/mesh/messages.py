"""The two messages of a pass, and their bits: a Call goes down the tree, and a Reply comes up.

Node numbers are written as differences from a node that both ends know, since the roster tends to keep
neighbours together.
"""

from typing import Final

from msgspec import Struct

from oddspan.detect.bits import Reader, Writer, unzigzag, zigzag
from oddspan.errors import DecodeError
from oddspan.mesh.route import Route
from oddspan.mesh.values import Edits, Values, checked

KNOCKED: Final = 0
"""The node asked a neighbour for a place in the tree."""
SILENT: Final = 1
"""The node was called in this pass and gave no reply."""
UNTRIED: Final = 2
"""Time ran out before the node had a fair chance to reply."""
LOSS_PERCENT: Final = 3
"""A note of this or more: the node's link to its parent loses that many frames in 100, plus this."""

_MAX_MAIL_DEPTH: Final = 300

Note = tuple[int, int]
"""A node, and one of the above."""
Stamp = tuple[int, int]
"""Names a plan for good: its gateway's row, and the rounds since it was issued."""


class Roll(Struct, frozen=True):
    """What a trunk node's summary was made from."""

    held: frozenset[int] = frozenset()
    blank: frozenset[int] = frozenset()
    """Heard, but without a reading."""
    limbs: frozenset[int] = frozenset()

    def __xor__(self, other: "Roll") -> "Roll":
        return Roll(self.held ^ other.held, self.blank ^ other.blank, self.limbs ^ other.limbs)


class News(Struct, frozen=True):
    """A trunk node's roll: whole, or what differs from the one that its gateway has confirmed."""

    keeper: int
    whole: bool
    roll: Roll


class Reply(Struct):
    notes: list[Note] = []
    values: Values | None = None
    """From a twig: its whole report, or with `edits` the entries to add."""
    edits: Edits | None = None
    news: list[News] = []
    """This and the rest are from a trunk node."""
    stamp: Stamp | None = None
    summaries: list[bytes] = []
    """One for each query not held; none if some node below did not have the sender's plan."""


class Mail(Struct):
    """Orders for one node and, through it, for nodes below."""

    route: Route | None = None
    wake: bool = False
    """Wake any neighbours that have lost the clock."""
    waiting: bool = False
    """The node is thought to be waiting for a call, so its caller need not wait for a bell."""
    absent: bool = False
    """The node is probably dead, so its caller gives up soon."""
    polite: bool = False
    """The node is serving another gateway, and should take the route only if nobody depends on it."""
    stranger: bool = False
    """The node belongs to another gateway, for which it should wait if it has only just rebooted."""
    planned_slot: int | None = None
    """Of the route that the node is thought to have, which gives its bells."""
    notice: int | None = None
    """A guest, and all below it, go back to their own gateway after this many more rounds."""
    below: dict[int, "Mail"] = {}


class Call(Struct):
    gateway: int
    """The row of the gateway that began this pass."""
    reply_slot: int | None
    """None: pass it on, and do not reply."""
    next_call_slot: int
    next_reply_slot: int | None = None
    """Set in the round's last call, whose two `next` slots lie in the next round."""
    confirmed: bool = False
    """The gateway has taken in your last reply."""
    same_readings: bool = False
    """Answer for the subtrees that answered last time, and ask only those that can hold something."""
    whole_rolls: bool = False
    queries: list[bytes] = []
    forget: list[tuple[int, list[int]]] = []
    """A trunk node, and sensors that it must leave out because another has counted them."""
    plan: tuple[int, bytes] | None = None
    """The rounds since a plan was issued, and the plan."""
    mail: Mail | None = None
    held: int = 0
    """The caller has your answers to so many of the queries. Send those again only with news."""
    last_try_slot: int = 0
    """With mail: a node that is not yet awake by then is left out, so that the pass ends in time."""

    @property
    def final(self) -> bool:
        return self.next_reply_slot is not None


def encode_reply(reply: Reply, sender: int, channels: int) -> bytes:
    writer = Writer()
    writer.flag(True)
    writer.number(len(reply.notes))
    for node, note in reply.notes:
        writer.signed(node - sender, 8)
        writer.number(note, 1)
    writer.flag(reply.values is not None)
    if reply.values is not None:
        keys, values = reply.values
        writer.number(len(keys))
        writer.rice([zigzag(key - last) for key, last in zip(keys, [sender * channels, *keys], strict=False)])
        writer.rice([zigzag(value) for value in values])
        writer.flag(reply.edits is not None)
        if reply.edits is not None:
            writer.rising(reply.edits.dropped)
            writer.rising(reply.edits.added)
            writer.blob(reply.edits.changes)
        return writer.to_bytes()
    writer.number(len(reply.news))
    for news in reply.news:
        writer.signed(news.keeper - sender, 8)
        writer.flag(news.whole)
        for nodes in (news.roll.held, news.roll.blank, news.roll.limbs):
            writer.rising(nodes, news.keeper)
    writer.flag(reply.stamp is not None)
    if reply.stamp is not None:
        writer.number(reply.stamp[0])
        writer.number(reply.stamp[1], 3)
    _write_blobs(writer, reply.summaries)
    return writer.to_bytes()


def decode_reply(body: bytes, sender: int, channels: int) -> Reply:
    reader = Reader(body)
    reader.flag()
    reply = Reply([(sender + reader.signed(8), reader.number(1)) for _ in range(reader.number())])
    if reader.flag():
        count, key, keys = reader.number(), sender * channels, []
        for step in reader.rice(count):
            key += unzigzag(step)
            keys.append(key)
        if min(keys, default=0) < 0:
            raise DecodeError("a report names a sensor that cannot exist")
        reply.values = keys, checked([unzigzag(code) for code in reader.rice(count)])
        if reader.flag():
            reply.edits = Edits(reader.rising(), reader.rising(), reader.blob())
        return reply
    for _ in range(reader.number()):
        keeper, whole = sender + reader.signed(8), reader.flag()
        reply.news.append(News(keeper, whole, Roll(*(frozenset(reader.rising(keeper)) for _ in range(3)))))
    if reader.flag():
        reply.stamp = reader.number(), reader.number(3)
    reply.summaries = _read_blobs(reader)
    return reply


def encode_call(call: Call, callee: int) -> bytes:
    writer = Writer()
    writer.number(call.gateway)
    for slot in (call.reply_slot, call.next_call_slot, call.next_reply_slot):
        _write_slot(writer, slot, 9)
    for flag in (call.confirmed, call.same_readings, call.whole_rolls):
        writer.flag(flag)
    _write_blobs(writer, call.queries)
    writer.number(call.held)
    writer.number(len(call.forget))
    for keeper, sensors in call.forget:
        writer.signed(keeper - callee, 8)
        writer.rising(sensors, keeper)
    writer.flag(call.plan is not None)
    if call.plan is not None:
        writer.number(call.plan[0])
        writer.blob(call.plan[1])
    writer.flag(call.mail is not None)
    if call.mail is not None:
        writer.number(call.last_try_slot, 10)
        _write_mail(writer, call.mail, callee)
    return writer.to_bytes()


def decode_call(body: bytes, callee: int, caller: int) -> Call:
    reader = Reader(body)
    gateway = reader.number()
    reply_slot, next_call_slot, next_reply_slot = (_read_slot(reader, 9) for _ in range(3))
    call = Call(gateway, reply_slot, next_call_slot or 0, next_reply_slot)
    call.confirmed, call.same_readings, call.whole_rolls = reader.flag(), reader.flag(), reader.flag()
    call.queries, call.held = _read_blobs(reader), reader.number()
    for _ in range(reader.number()):
        keeper = callee + reader.signed(8)
        call.forget.append((keeper, reader.rising(keeper)))
    if reader.flag():
        call.plan = reader.number(), reader.blob()
    if reader.flag():
        call.last_try_slot = reader.number(10)
        call.mail = _read_mail(reader, callee, caller, _MAX_MAIL_DEPTH)
    return call


def _write_slot(writer: Writer, slot: int | None, order: int) -> None:
    writer.flag(slot is not None)
    if slot is not None:
        writer.number(slot, order)


def _read_slot(reader: Reader, order: int) -> int | None:
    return reader.number(order) if reader.flag() else None


def _write_blobs(writer: Writer, blobs: list[bytes]) -> None:
    writer.number(len(blobs))
    for blob in blobs:
        writer.blob(blob)


def _read_blobs(reader: Reader) -> list[bytes]:
    return [reader.blob() for _ in range(reader.number())]


def _write_mail(writer: Writer, mail: Mail, node: int) -> None:
    """A route's parent is whoever hands it over, so it is not written."""
    writer.flag(mail.wake)
    writer.flag(mail.waiting)
    writer.flag(mail.absent)
    writer.flag(mail.polite)
    writer.flag(mail.stranger)
    _write_slot(writer, mail.planned_slot, 7)
    _write_slot(writer, mail.notice, 0)
    writer.flag(mail.route is not None)
    if (route := mail.route) is not None:
        writer.flag(route.trunk)
        writer.number(route.cell, 11)
        writer.number(route.parent_cell, 11)
        writer.number(len(route.twigs))
        for child, cell in route.twigs:
            writer.signed(child - node, 8)
            writer.signed(route.cell - cell, 11)
        writer.number(len(route.limbs))
        for child in route.limbs:
            writer.signed(child - node, 8)
    writer.number(len(mail.below))
    for child, inner in mail.below.items():
        writer.signed(child - node, 8)
        _write_mail(writer, inner, child)


def _read_mail(reader: Reader, node: int, parent: int, depth: int) -> Mail:
    if not depth:
        raise DecodeError("mail is nested too deeply")
    mail = Mail(wake=reader.flag(), waiting=reader.flag(), absent=reader.flag(), polite=reader.flag())
    mail.stranger = reader.flag()
    mail.planned_slot, mail.notice = _read_slot(reader, 7), _read_slot(reader, 0)
    if reader.flag():
        trunk, cell, parent_cell = reader.flag(), reader.number(11), reader.number(11)
        twigs = tuple((node + reader.signed(8), cell - reader.signed(11)) for _ in range(reader.number()))
        limbs = tuple(node + reader.signed(8) for _ in range(reader.number()))
        mail.route = Route(parent, trunk, cell, parent_cell, twigs, limbs)
    for _ in range(reader.number()):
        child = node + reader.signed(8)
        mail.below[child] = _read_mail(reader, child, node, depth - 1)
    return mail
