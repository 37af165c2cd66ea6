"""What any node does for its twigs: gathering their values, and keeping their clocks.

A parent listens once in each twig's planned cell, and in the two periods before its own cell polls for what
it missed. If that is not enough it says BUSY in its own cell, so that its twigs stay attentive and its parent
waits, and carries on polling.
"""

from collections.abc import Collection
from typing import Final

from oddspan.errors import DecodeError
from oddspan.mesh import cells, frames, messages
from oddspan.mesh.link import Link, LinkLayer
from oddspan.mesh.messages import Note
from oddspan.mesh.radio import BROADCAST, CLOCK_SLOTS, LISTEN, SEND, Steps
from oddspan.mesh.route import RETRY_PERIODS, TICK_SLOTS, Route, Settings
from oddspan.mesh.values import Values, apply, decode_changes

_MAX_NOTES: Final = 24
"""Notes that can wait are dropped beyond this many; their senders repeat them."""
_STRAIN_ROUNDS: Final = 16
_STRAIN_POLLS: Final = 10
"""A link is reported when it needs this many polls in _STRAIN_ROUNDS rounds, as 30% loss does."""
_NOTHING: Final[Values] = [], []


class Parent(LinkLayer):
    __slots__ = (
        "active_slots", "before", "gathered", "notes", "own", "parts", "quiet", "round", "settings", "strain",
        "synced",
    )  # fmt: skip

    def __init__(self, node: int, route: Route, settings: Settings) -> None:
        super().__init__(node, route, settings.patience)
        self.settings, self.active_slots = settings, settings.active_slots
        self.round = 0
        self.synced = 1 << 62
        """The slot, from round 0, in which it last heard a time source. A gateway needs none."""
        self.own = _NOTHING
        self.gathered: dict[int, Values] = {}
        """The twigs' reports of this round's twig pass, and `before` those of the round before."""
        self.before: dict[int, Values] = {}
        self.parts = self.gathered
        """The twigs' latest reports."""
        self.notes: list[Note] = []
        self.quiet: frozenset[int] = frozenset()
        """Children that were silent when last expected. They get few polls, and hold nobody up."""
        self.strain: dict[int, list[int]] = {}
        """For a child that needed polls: the round of the first, how many, and how many to report."""

    def forget_values(self, base: int) -> None:
        """Begin the round that starts in slot `base`."""
        round_slots = self.settings.round_slots
        if self.gathered or self.before or self.parts is not self.gathered:
            self.before = self.gathered if base == self.base + round_slots else {}
            self.gathered = self.parts = {}
        self.base, self.round, self.now, self.own = base, base // round_slots, 0, _NOTHING

    def install(self, route: Route) -> None:
        self.route = route
        self.parts = {child: self.parts[child] for child, _ in route.twigs if child in self.parts}
        self.quiet = self.quiet.intersection(route.children)

    def gather(self, busy: tuple[int, int] | None) -> Steps[bool]:
        """The twig pass. Returns whether it ended in time for this node's own cell."""
        route, base, links = self.route, self.base, []
        for child, cell in route.twigs:
            slot, frame = cell >> 4, None
            if self.now <= slot < self.end:
                frame = yield LISTEN, base, (cell,)
                self.now = slot + 1
                if frame is not None and (frame[1] != child or frame[2] != self.node):
                    frame = None
                if frame and frame[3] and frame[3][0] < 0x80 and self._take_values(child, frame[3]):
                    continue
            link = yield from self._follow_up(child, cell, None if frame is None else frame[3])
            if link is not None:
                links.append(link)
        slot, on_time = route.cell >> 4, True
        if links:
            chased = links.copy()
            yield from self.exchange(links, frames.TWIG_PASS, self._take_values, until=slot)
            if links:
                on_time = False
                if self.now <= slot:
                    yield from self.send(slot, route.cell & 15, route.parent, bytes([frames.BUSY]))
                yield from self.exchange(links, frames.TWIG_PASS, self._take_values, busy=busy)
            self.judge(chased, self.gathered)
        elif self.quiet:
            self.quiet = self.quiet.difference(self.gathered)
        return on_time and self.now <= slot

    def _follow_up(self, child: int, cell: int, payload: bytes | None) -> Steps[Link | None]:
        """See out a planned report that was not one good frame. Returns its link if polls are needed."""
        link = Link(child, -1, RETRY_PERIODS if child in self.quiet else self.patience)
        link.poll = True
        if payload is not None:
            self.take(link, frames.TWIG_PASS, payload)
        expected = (child, frames.TWIG_PASS) in self.burst_sizes
        several = expected if payload is None else link.assembly.missing()
        if several and self.now == (cell >> 4) + 1:
            yield from self.hear_burst(link, frames.TWIG_PASS, self.now, cell & 15, 1 << 12)
        if self.settle(link, self._take_values):
            return None
        link.cell = cells.own_cell(child, cells.first_retry_period(self.route.cell))
        return link

    def _take_values(self, child: int, body: bytes) -> bool:
        try:
            if body and body[0] < 0x80:
                if child not in self.before:
                    return False
                keys, values = self.before[child]
                self.gathered[child] = keys, decode_changes(body, values)
                return True
            reply = messages.decode_reply(body, child, self.settings.channels)
            if reply.values is not None and reply.edits is not None:
                if child not in self.before:
                    return False
                reply.values = apply(reply.edits, reply.values, self.before[child])
        except DecodeError:
            return False
        if reply.values is not None:
            self.gathered[child] = reply.values
            self.notes += reply.notes[:_MAX_NOTES]
        return True

    def judge(self, links: list[Link], replied: Collection[int]) -> None:
        """Remember who was silent, and report links that keep needing polls."""
        silent = {link.child for link in links if not link.heard}
        if silent or self.quiet:
            self.quiet = self.quiet.difference(replied).union(silent)
        for link in links:
            if link.child in replied and link.polls >= len(link.assembly):
                tally = self.strain.setdefault(link.child, [self.round, 0, _STRAIN_POLLS])
                if self.round - tally[0] >= _STRAIN_ROUNDS:
                    tally[:2] = self.round, 0
                tally[1] += min(link.polls // len(link.assembly), _STRAIN_POLLS // 3)
                if tally[1] >= tally[2]:
                    self.notes.append((link.child, messages.LOSS_PERCENT + _loss_percent(tally[1])))
                    tally[1:] = 0, tally[2] * 2

    def say_all_in(self, on_time: bool) -> Steps[None]:
        route = self.route
        if on_time and (route.twigs or self.quiet or route.parent < 0):
            yield from self.send(route.cell >> 4, route.cell & 15, BROADCAST, b"")

    def take_notes(self) -> list[Note]:
        notes, self.notes = self.notes[:_MAX_NOTES], []
        return notes

    def values(self) -> Values:
        """This node's value and its twigs', always in the same order."""
        keys, values = self.own[0].copy(), self.own[1].copy()
        for child, _ in self.route.twigs:
            if (part := self.parts.get(child)) is not None:
                keys += part[0]
                values += part[1]
        return keys, values

    def tick(self, start: int) -> Steps[None]:
        """Keep the clock, and the children's, from slot `start` to the end of a long round."""
        route, stop = self.route, self.base + self.settings.round_slots
        speakers = [route.parent] if route.parent >= 0 else []
        if route.twigs or route.limbs:
            speakers.append(self.node)
        for base in range(self.base + self.active_slots, stop, TICK_SLOTS):
            span = min(TICK_SLOTS, stop - base)
            for cell, speaker in sorted((cells.tick_cell(node, base, span), node) for node in speakers):
                slot = base + (cell >> 4)
                if start <= slot < min(self.synced + CLOCK_SLOTS, stop):
                    start = slot + 1
                    if speaker == self.node:
                        yield SEND, slot, cell & 15, BROADCAST, b"", False
                    elif (frame := (yield LISTEN, base, (cell,))) is not None and frame[1] == speaker:
                        self.synced = slot

    def wake_neighbours(self) -> Steps[None]:
        for slot in range(self.now, self.now + cells.WAKE_SLOTS):
            yield from self.send(slot, cells.WAKE_FREQUENCY, BROADCAST, frames.WAKE)


def _loss_percent(polls: int) -> int:
    """The loss p at which a report needs this many polls: p / (1 - p)² a round."""
    return next(p for p in range(100) if p / (100 - p) ** 2 * 100 * _STRAIN_ROUNDS >= polls or p == 99)
