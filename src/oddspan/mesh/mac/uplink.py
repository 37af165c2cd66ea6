"""Getting a report from child to parent.

A node has a cell in every period, from its first slot on. In each it sends its report, if every child's is
in, or else a POLL. Either frame goes to its parent, and its children overhear it:

- To the parent, a POLL says "I am alive; come back in so many periods".
- To the children, both confirm whose reports are in, and a POLL names the frames to send again, one a slot.

So a report that arrives costs no acknowledgement, and a loss costs one short frame and the repeat.
"""

# Otherwise each call of `gather` would evaluate its inner functions' annotations.
from __future__ import annotations

from collections.abc import Collection
from operator import attrgetter
from typing import Final

from msgspec import Struct

from oddspan.mesh.mac import frames
from oddspan.mesh.mac.frames import AGGREGATOR, KIND, PART, PASS, POLL, REPORT, STANDING_PASS, Assembly
from oddspan.mesh.mac.hopping import cells, draw, frequency
from oddspan.mesh.mac.jobs import PAUSE
from oddspan.mesh.mac.link import Link
from oddspan.mesh.radio import BROADCAST, LISTEN, SEND, TAKE_TIME, Frame, Steps
from oddspan.mesh.timeline import MOST_PORTS, PATIENCE_PERIODS

LONG_PATIENCE_PERIODS: Final = PATIENCE_PERIODS * 5 // 3
"""For a child that has been heard in this pass, or whose call may be late."""
CONFIRM_BYTES: Final = MOST_PORTS // 8
_LONGEST_PROMISE_SLOTS: Final = 48
"""A promise spares the parent its listens, but the report must then wait for it."""
_QUIET_PERIODS: Final = 4
"""A gateway's neighbour that only waits says so once in this many."""
_DEAR_PERIODS: Final = 3
"""The least promise to such a neighbour, which pays for each one that it hears."""
_HOPEFUL_POLLS: Final = 4
_MOST_DOUBLED: Final = 6
_MOST_POLLED: Final = 30
_ENTRY_BYTES: Final = 3
_TURN: Final = attrgetter("cell", "polls")
"""Of two children with one cell, the one nearer to being given up is heard."""


class Receipt(Struct, gc=False):
    confirmed: bool
    """If not, it may be that only the parent's one frame was lost."""
    tag: int
    """Of the last frame heard from the parent, or 0."""
    clean: bool
    """No frame was lost, either way."""


class Feed:
    """A child from which a report is awaited."""

    __slots__ = (
        "assembly",
        "body",
        "cell",
        "heard",
        "long",
        "missed",
        "node",
        "polls",
        "port",
        "tag",
    )

    def __init__(self, node: int, port: int, cell: int, polls: int, long: bool = False) -> None:
        self.node, self.port, self.cell, self.polls = node, port, cell, polls
        self.long = long
        """Its report may fill several frames, so the second is worth a listen even if the first was lost."""
        self.heard = self.missed = False
        self.assembly: Assembly | None = None
        self.tag = 0
        """The first byte of its report; 0 for a leaf's."""
        self.body: bytes | None = None
        """Emptied once it has been read, as a sensor has no room for two copies."""

    def hear(self, slot: int, payload: bytes, number: int, period: int) -> None:
        tag = payload[0] if payload else POLL
        if tag < POLL:
            self.body = payload if number == STANDING_PASS else None
        elif tag & PASS != number or len(payload) <= CONFIRM_BYTES:
            return
        elif tag & KIND == REPORT:
            self.tag, self.body = tag, payload[1 + CONFIRM_BYTES :]
        elif tag & KIND == PART:
            self.assembly = self.assembly or Assembly()
            if whole := self.assembly.add(payload):
                self.tag, self.body, self.assembly = tag, whole[CONFIRM_BYTES:], None
        elif tag & KIND == POLL and len(payload) > 1 + CONFIRM_BYTES:
            self.cell, self.missed = slot + max(1, payload[1 + CONFIRM_BYTES]) * period, False
        else:
            return
        self.heard, self.polls = True, LONG_PATIENCE_PERIODS


def confirmations(feeds: list[Feed]) -> bytes:
    bits = sum(1 << feed.port for feed in feeds if feed.body is not None and feed.port < MOST_PORTS)
    return (bits % (1 << MOST_PORTS)).to_bytes(CONFIRM_BYTES)


def gather(link: Link, flags: int, cell: int, feeds: list[Feed], limit: int) -> Steps[int]:
    """Hear each feed's report, or give it up. At `limit` it stops waiting.

    Returns the cell for this node's own report: the first free one from `cell` on that its parent expects.
    """
    period, number = link.timeline.period, flags & PASS
    first = cell
    pending, promised, polled = {feed.node: feed for feed in feeds}, cell, 0
    if number == STANDING_PASS and link.route.spine and link.route.ring:
        cell -= link.timeline.head_start(link.route.slot)

    def hear(slot: int, frame: Frame | None) -> None:
        # The radio may have acknowledged the frame, so it counts even if another child's was expected.
        link.now = slot + 1
        if frame and frame[2] == link.node and (sender := pending.get(frame[1])):
            sender.hear(slot, frame[3], number, period)
            if sender.body is not None:
                del pending[sender.node]

    def listen(feed: Feed, slot: int) -> Steps[None]:
        if link.now <= slot < link.end and feed.body is None:
            hear(slot, (yield LISTEN, slot, (frequency(feed.node, slot),)))

    def hear_detour(child: int, payload: bytes) -> None:
        if feed := pending.get(child):
            feed.hear(link.now, payload, number, period)
            if feed.body is not None:
                del pending[child]

    if link.detours:
        link.detours.hear = hear_detour
    while True:
        while pending and (feed := min(pending.values(), key=_TURN)).cell <= cell:
            slot = feed.cell
            # A late child that shares this node's cell gets it half of the time.
            if slot == cell and not (feed.missed and draw(2, link.node, slot)):
                break
            feed.cell, feed.missed = slot + period, True
            if link.now <= slot < link.end and feed.assembly is None:
                hear(slot, (yield LISTEN, slot, (frequency(feed.node, slot),)))
                # The parts of a report follow its first frame slot by slot.
                part = 1
                while feed.missed and part < (
                    feed.assembly.count if feed.assembly else 2 * (feed.long and slot + 1 < cell)
                ):
                    yield from listen(feed, slot + part)
                    part += 1
            if feed.body is None and feed.missed and not feed.polls:
                del pending[feed.node]
            elif feed.missed:  # Until it is polled, it would mostly be silent.
                feed.cell += max(0, cell - feed.cell) // period * period
        if link.detours and pending:
            yield PAUSE, cell  # A report may yet come by a detour.
        if cell >= link.now and (cell >= first or any(feed.missed for feed in pending.values())):
            for feed in [feed for feed in pending.values() if not feed.polls or cell + period > limit]:
                del pending[feed.node]
            if not pending and cell >= promised:
                return cell
            lacking = [feed for feed in pending.values() if feed.missed]
            if link.route.ring == 1 and not link.route.parent_ring and cell >= first:
                # A gateway listens in every cell, and its neighbours' charge is the dearest.
                promised = cell + period
                if not lacking and (cell - first) // period % _QUIET_PERIODS:
                    cell += period
                    continue
            elif cell >= promised:
                promised = _promise(
                    cell,
                    period,
                    pending.values(),
                    polled >= _HOPEFUL_POLLS and any(not each.heard for each in lacking),
                    limit,
                    link.route.parent_ring == 1 and (polled > 1 or not lacking),
                )
            head = (
                bytes((POLL | flags,))
                + confirmations(feeds)
                + bytes((min(0xFF, (promised - cell) // period),))
            )
            wanted = _wanted(lacking, polled > 0)
            # A child that is still gathering hears no poll, so its own cell must stay its own.
            for feed in sorted(pending.values(), key=_TURN):
                if feed.assembly is None and 0 < feed.cell - cell <= len(wanted):
                    wanted.insert(feed.cell - cell - 1, (feed, 0))
            del wanted[_MOST_POLLED:]
            entries = b"".join(feed.port.to_bytes(2) + bytes((part,)) for feed, part in wanted)
            to = link.route.parent if link.route.parent >= 0 else BROADCAST
            yield SEND, cell, frequency(link.node, cell), to, head + entries, False
            link.now, polled = cell + 1, polled + bool(lacking)
            for slot, (feed, _) in enumerate(wanted, cell + 1):
                yield from listen(feed, slot)
        cell = max(first, cell + period * max(1, (link.now - cell) // period))


def _wanted(lacking: list[Feed], again: bool) -> list[tuple[Feed, int]]:
    """The parts that one poll asks for. It spends one of each such child's polls.

    Once polls have failed the link is poor, so it asks for each part twice.
    """
    wanted = [
        (feed, part) for feed in lacking for part in (feed.assembly.lacking() if feed.assembly else [0])
    ]
    wanted += wanted[: max(0, _MOST_DOUBLED - len(wanted)) * again]
    for feed in {feed: None for feed, _ in wanted[:_MOST_POLLED]}:
        feed.polls -= 1
    return wanted[:_MOST_POLLED]


def _promise(
    cell: int, period: int, pending: Collection[Feed], hopeless: bool, limit: int, dear: bool
) -> int:
    """When to speak to the parent next: after the latest child, or when one that seems dead is given up."""
    periods = (max(feed.cell for feed in pending) + 1 - cell) // period + 1
    periods = max(periods, _DEAR_PERIODS * dear)
    if hopeless:
        periods = max(periods, min(feed.polls for feed in pending if feed.missed and not feed.heard))
    return cell + period * max(1, min(periods, _LONGEST_PROMISE_SLOTS // period, (limit - cell) // period))


def close(link: Link, flags: int, cell: int, feeds: list[Feed]) -> Steps[None]:
    """A gateway has no report to overhear, so it confirms in a frame of its own."""
    if link.now <= cell < link.end:
        payload = frames.report_frames(flags, confirmations(feeds))[0]
        yield SEND, cell, frequency(link.node, cell), BROADCAST, payload, False
        link.now = cell + 1


def report(
    link: Link, number: int, cell: int, payloads: list[bytes], parent_cell: int, ask_ack: bool, patience: int
) -> Steps[Receipt]:
    """Send a report in `cell`, then serve the parent's polls."""
    route, period = link.route, link.timeline.period
    parent, port = route.parent, route.port
    ask_ack = (ask_ack or port >= MOST_PORTS) and len(payloads) == 1
    wanted, tag, clean = list(enumerate(payloads, cell)), 0, True
    early = parent_cell
    if number == STANDING_PASS and route.parent_spine and route.parent_ring:
        early -= link.timeline.head_start(route.parent_slot)
    while True:
        for slot, payload in wanted:
            if link.now <= slot < link.end:
                acknowledged = yield SEND, slot, frequency(link.node, slot), parent, payload, ask_ack
                link.now = slot + 1
                if acknowledged:
                    link.synced = slot
                    yield (TAKE_TIME,)
                    return Receipt(True, tag, clean)
        slot = link.next_cell(parent_cell, period)
        if slot >= link.end:
            return Receipt(False, tag, False)
        frame, last = None, min(slot + patience * period, link.end - 1)
        if link.now <= early < slot:  # The sooner it has passed its values on, the fewer a death can take.
            frame = yield LISTEN, early, (frequency(parent, early),)
            link.now = early + 1
        if not frame:
            frame = yield LISTEN, slot, (frequency(parent, slot),)
            link.now = slot + 1
        while not (
            frame and frame[1] == parent and len(frame[3]) > CONFIRM_BYTES and _is_status(frame[3], number)
        ):
            slot = link.next_cell(parent_cell, period)
            if slot > last:
                return Receipt(False, tag, False)
            count = 1 if link.detours else (last - slot) // period + 1
            if link.detours:
                link.detours.send(parent, payloads)
            frame = yield LISTEN, slot, cells(parent, slot, count, period)
            link.now = (frame[0] if frame else slot + (count - 1) * period) + 1
        slot, _, _, status = frame
        link.synced, tag = slot, status[0]
        yield (TAKE_TIME,)
        at = 3 if tag & KIND == PART else 1
        if int.from_bytes(status[at : at + CONFIRM_BYTES]) >> port & 1:
            return Receipt(True, tag, clean)
        if tag & KIND != POLL:
            return Receipt(False, tag, False)
        clean = False
        if link.detours:
            link.detours.send(parent, payloads)
        wanted = [
            (slot + 1 + place, payloads[status[at + 2]])
            for place, at in enumerate(range(2 + CONFIRM_BYTES, len(status) - 2, _ENTRY_BYTES))
            if int.from_bytes(status[at : at + 2]) == port and status[at + 2] < len(payloads)
        ]


def _is_status(payload: bytes, number: int) -> bool:
    tag = payload[0] & ~AGGREGATOR
    return tag == REPORT | number or tag == POLL | number or (tag == PART | number and payload[1] == 0)
