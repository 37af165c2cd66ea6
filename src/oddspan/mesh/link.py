"""The parent's half of the link layer: calling children and collecting their replies.

A child sends its reply at its appointment, all frames in a row and unacknowledged. The parent says nothing
if a twig's planned report arrives whole, and sends any other reply a receipt. Otherwise it polls for what it
missed: at once if it heard part of the burst, else in the child's next own cell. A child that is late says
BUSY once a period, so a parent gives up only on a child that has been silent for `patience` tries, and a pass
takes as long as its slowest path really needs. A call goes the other way, each frame acknowledged.

A reply is fixed once made, and is stored under its child and pass, so a repeat can never be added twice.
`slot` and `now` count from `base`, the start of the round, and no step is taken at or after `end`.
"""

from collections.abc import Callable
from functools import partial
from operator import attrgetter
from typing import Final

from oddspan.errors import DecodeError
from oddspan.mesh import cells, frames
from oddspan.mesh.radio import LISTEN, SEND, Steps
from oddspan.mesh.route import PERIOD_SLOTS, Route

BURST_FRAMES: Final = 24
"""The most frames sent in answer to one poll, so that one child cannot starve its siblings."""
QUIET_SLOTS: Final = 4
"""Either end leaves a run of frames after this many failures in a row."""
_MIN_PROMISE_PERIODS: Final = 3
"""A shorter promise of silence saves less than its acknowledgement costs."""


class Link:
    """What a parent is doing with one child in one pass."""

    __slots__ = (
        "assembly", "call", "call_cell", "cell", "child", "early_calls", "heard", "misses", "patience",
        "poll", "polls", "redo", "reply_slot",
    )  # fmt: skip

    def __init__(self, child: int, reply_slot: int | None, patience: int) -> None:
        self.child = child
        self.reply_slot = reply_slot
        """When a reply is due; None if none is."""
        self.patience = patience
        self.early_calls = patience - 1
        """Tries before the reply is due. Patience then starts afresh, in case the call got through."""
        self.cell = -1 << 8
        """Where the next step falls: a call, a poll, or a listen."""
        self.call: list[bytes] = []
        """The frames of a call that are not yet acknowledged."""
        self.call_cell: Callable[[int], int | None] = partial(cells.next_cell, child)
        self.assembly = frames.Assembly()
        self.poll = False
        self.redo = False
        self.heard = False
        self.misses = 0
        self.polls = 0


class LinkLayer:
    __slots__ = ("base", "burst_sizes", "end", "node", "now", "patience", "route")

    def __init__(self, node: int, route: Route, patience: int) -> None:
        self.node, self.route, self.patience = node, route, patience
        self.base = self.now = self.end = 0
        self.burst_sizes: dict[tuple[int, int], int] = {}
        """By child and pass, last replies of several frames: losing the first need not lose the rest."""

    def send(self, slot: int, frequency: int, to: int, payload: bytes, ask_ack: bool = False) -> Steps[bool]:
        if slot >= self.end:
            self.now = self.end
            return False
        self.now = slot + 1
        acknowledged: bool = yield SEND, self.base + slot, frequency, to, payload, ask_ack
        return acknowledged

    def exchange(
        self,
        links: list[Link],
        number: int,
        accept: Callable[[int, bytes], bool],
        *,
        busy: tuple[int, int] | None = None,
        until: int | None = None,
    ) -> Steps[None]:
        """Work through `links`, removing each when it is done or given up.

        `accept` takes a child's whole reply, or returns False to have it redone. `busy` is the pass and the
        cell in which this node's parent expects its reply. With `until`, stop before that slot.
        """
        links[:] = filter(self._reschedule, links)
        while links:
            link = min(links, key=attrgetter("cell"))
            slot = link.cell >> 4
            if until is not None and slot + 1 >= until:
                break
            if busy is not None and busy[1] >> 4 < min(slot + 1, self.end):
                cell = busy[1] if busy[1] >> 4 >= self.now else cells.next_cell(self.node, self.now) + 16
                # A turn that was missed is made up only once the parent has begun to lose patience.
                if cell >> 4 < slot + (not link.call) or self.now > (busy[1] >> 4) + 2 * PERIOD_SLOTS:
                    busy = busy[0], (yield from self._say_busy(busy[0], cell, links))
                    continue
            done = False
            if self.now <= slot < self.end - 1:
                calling = link.call and (slot != link.reply_slot or not link.misses)
                done = yield from (self._call if calling else self._collect)(link, number, accept)
            if done or link.misses >= link.patience or not self._reschedule(link):
                links.remove(link)

    def _reschedule(self, link: Link) -> bool:
        if link.cell >> 4 < self.now:
            if link.reply_slot == link.cell >> 4:
                link.poll = True
                if link.call and link.misses:
                    link.misses, link.call_cell = 0, partial(cells.next_cell, link.child)
            cell = link.call_cell(self.now) if link.call else cells.next_cell(link.child, self.now)
            due = link.reply_slot
            if due is not None and due >= self.now:
                calling = link.call and link.misses < link.early_calls
                if not calling or cell is None or (link.misses and cell >> 4 >= due):
                    cell, link.poll = cells.appointed_cell(link.child, self.base, due), False
            if cell is None:
                return False
            link.cell = cell
        return link.cell >> 4 < self.end - 1

    def _say_busy(self, number: int, cell: int, links: list[Link]) -> Steps[int]:
        """Returns the cell in which to speak next."""
        slot = cell >> 4
        periods = min(255, ((max(link.cell for link in links) >> 4) - slot) // PERIOD_SLOTS)
        promise = periods >= _MIN_PROMISE_PERIODS
        payload = bytes([frames.BUSY | number, periods] if promise else [frames.BUSY | number])
        if (yield from self.send(slot, cell & 15, self.route.parent, payload, promise)):
            return cells.next_cell(self.node, slot + periods * PERIOD_SLOTS) + 16
        return cells.next_cell(self.node, self.now) + 16

    def _call(self, link: Link, number: int, accept: Callable[[int, bytes], bool]) -> Steps[bool]:
        cell, failures = link.cell, QUIET_SLOTS - 1
        slot, frequency = cell >> 4, cell & 15
        link.misses += 1
        while link.call and failures < QUIET_SLOTS and slot < (cell >> 4) + BURST_FRAMES:
            failures += 1
            if (yield from self.send(slot, frequency, link.child, link.call[0], True)):
                del link.call[0]
                link.misses = failures = 0
                link.call_cell = partial(cells.next_cell, link.child)
                link.patience = self.patience
            slot += 1
        if link.reply_slot is None:
            return not link.call
        if len(link.call) <= 1 and link.reply_slot < self.now:
            # An earlier try may have got through, so that the child is already answering.
            return (yield from self.hear(link, number, accept, self.now, frequency))
        return False

    def _collect(self, link: Link, number: int, accept: Callable[[int, bytes], bool]) -> Steps[bool]:
        slot, frequency = link.cell >> 4, link.cell & 15
        link.misses += 1
        if link.poll:
            yield from self._poll(link, number, slot, frequency)
        if link.poll or slot != link.reply_slot:
            slot += 1
        return (yield from self.hear(link, number, accept, slot, frequency))

    def _poll(self, link: Link, number: int, slot: int, frequency: int) -> Steps[None]:
        wanted = link.assembly.missing()[:BURST_FRAMES]
        link.polls += 1
        payload = frames.REDO if link.redo and not wanted else frames.poll(number, wanted)
        yield from self.send(slot, frequency, link.child, payload)

    def hear(
        self, link: Link, number: int, accept: Callable[[int, bytes], bool], slot: int, frequency: int
    ) -> Steps[bool]:
        """Listen for a burst from `slot`, and see it through while the child is there. True when done."""
        stop = slot + BURST_FRAMES
        while (yield from self.hear_burst(link, number, slot, frequency, BURST_FRAMES)):
            if self.settle(link, accept):
                if number != frames.TWIG_PASS:
                    yield from self.send(self.now, frequency, link.child, bytes([frames.RECEIPT | number]))
                return True
            if number == frames.TWIG_PASS or self.now >= stop:
                break
            yield from self._poll(link, number, self.now, frequency)
            slot = self.now
        return False

    def hear_burst(self, link: Link, number: int, slot: int, frequency: int, most: int) -> Steps[bool]:
        """Returns whether any part of the reply came."""
        wanted = link.assembly.missing()[:most]
        stop = slot + min(len(wanted) or self.burst_sizes.get((link.child, number), 1), QUIET_SLOTS)
        link.poll, got = True, False
        while slot < (stop := min(stop, self.end)):
            offsets = tuple(offset << 4 | frequency for offset in range(stop - slot))
            frame = yield LISTEN, self.base + slot, offsets
            self.now = slot = stop if frame is None else frame[0] - self.base + 1
            if frame is None or frame[1] != link.child or frame[2] != self.node:
                continue
            index = self.take(link, number, frame[3])
            if index is not None:
                got = True
                wanted = wanted or list(range(min(most, len(link.assembly))))
                stop = slot + sum(other > index for other in wanted)
            elif not link.poll:
                break
        return got

    def take(self, link: Link, number: int, payload: bytes) -> int | None:
        """Note a frame from the child, heard just now. Returns its index if it is part of the reply."""
        kind, its_number = frames.kind_and_pass(payload)
        if its_number != number or kind not in (frames.REPLY, frames.REPLY_PART, frames.BUSY):
            return None
        link.call, link.heard, link.misses, link.patience = [], True, 0, self.patience
        if kind == frames.BUSY:
            periods = payload[1] if len(payload) > 1 else 0
            link.cell = cells.next_cell(link.child, max(self.now, self.now - 1 + periods * PERIOD_SLOTS))
            link.poll, link.reply_slot = False, -1
            return None
        try:
            index = link.assembly.add(payload)
        except DecodeError:
            return None
        if len(link.assembly) > 1:
            self.burst_sizes[link.child, number] = len(link.assembly)
        else:
            self.burst_sizes.pop((link.child, number), None)
        return index

    def settle(self, link: Link, accept: Callable[[int, bytes], bool]) -> bool:
        """Hand over the reply if it is whole. True if nothing more is wanted from the child."""
        if (body := link.assembly.body()) is None:
            return False
        if accept(link.child, body) or link.redo:
            return True
        link.assembly, link.redo = frames.Assembly(), True
        return False
