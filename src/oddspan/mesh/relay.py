"""What sensors and gateways both do in the passes after the twigs have reported.

First comes the standing pass: each trunk node, unasked, sends up a summary of the values that it keeps and of
its limbs' summaries. Any further pass begins with a call from the gateway, and ends with replies in the same
way. A call also carries orders to twigs, which then reply with their values.

A summary is always made afresh from the parts that this node holds for its present children, and its roll
says which those were. The gateway adds up the rolls, so it never has to assume what the tree looks like.
A reply without news of any roll is about the same readings as the last, so it leaves out what was sent then.
"""

from collections.abc import Callable
from functools import partial
from itertools import takewhile
from typing import Final

from msgspec.structs import replace

from oddspan.detect.query import Query
from oddspan.detect.summary import Summary, decode_summary, may_hold, merge, summarize
from oddspan.errors import DecodeError
from oddspan.mesh import cells, frames, messages, timing
from oddspan.mesh.link import Link
from oddspan.mesh.messages import Call, Mail, News, Note, Roll, Stamp
from oddspan.mesh.parent import Parent
from oddspan.mesh.radio import Steps
from oddspan.mesh.route import PERIOD_SLOTS, Route, Settings
from oddspan.mesh.values import NO_READING

_FINAL_CALLS: Final = 5
"""A last call gets few tries: when only the acknowledgement was lost, the child is already asleep."""
_PUNCTUAL_CALLS: Final = 4
_BELL_CALLS: Final = 3
"""Unanswered bells after which a node counts as silent. It gets two more unless it is already absent."""
_RING_PERIODS: Final = 3
_QUIET_TRIES: Final = 7
"""For a limb that was silent last time. If it is back, the first polls fall into its own long reply."""


class Outcome:
    """What the nodes below gave in one pass."""

    __slots__ = ("held", "news", "notes", "summaries")

    def __init__(self, queries: int) -> None:
        self.notes: list[Note] = []
        self.news: list[News] = []
        self.summaries: list[list[Summary]] | None = [[] for _ in range(queries)]
        """For each query, the limbs' summaries. None if one of them had another plan."""
        self.held: dict[int, list[Summary]] = {}
        """For a limb, its earlier answers to the first queries."""


class Relay(Parent):
    __slots__ = (
        "call_slot", "first_call_slot", "forgotten", "limbs", "plan", "reply_bytes", "reply_slot", "stamps",
    )  # fmt: skip

    def __init__(self, node: int, route: Route, settings: Settings, reply_slot: int, call_slot: int) -> None:
        super().__init__(node, route, settings)
        self.reply_slot, self.first_call_slot = reply_slot, call_slot
        """When the standing summary is due, and a round's first call."""
        self.call_slot = call_slot
        """When the next call is due."""
        self.plan: tuple[int, int, bytes] | None = None
        """Its gateway's row, the round of its issue, and the query."""
        self.limbs: dict[int, dict[Query, Summary]] = {}
        """The limbs in the last reply, and what they have answered about their present readings."""
        self.stamps: dict[int, Stamp | None] = {}
        self.reply_bytes: dict[int, int] = {}
        self.forgotten: frozenset[int] = frozenset()

    @property
    def stamp(self) -> Stamp | None:
        return None if self.plan is None else (self.plan[0], self.round - self.plan[1])

    def forget_passes(self) -> None:
        self.limbs, self.stamps, self.reply_bytes, self.forgotten = {}, {}, {}, frozenset()
        self.call_slot = self.first_call_slot

    def summarize(self, queries: list[Query], outcome: Outcome) -> tuple[list[Summary], Roll]:
        channels = self.settings.channels
        held = dict(zip(*self.values(), strict=True))
        readings = [(key // channels, key % channels, value) for key, value in held.items()]
        if self.forgotten:
            readings = [reading for reading in readings if reading[0] not in self.forgotten]
        blank: frozenset[int] = frozenset()
        if NO_READING in held.values():
            blank = frozenset(sensor for sensor, _, value in readings if value == NO_READING)
            readings = [reading for reading in readings if reading[2] != NO_READING]
        roll = Roll(frozenset([reading[0] for reading in readings]), blank, frozenset(self.limbs))
        if outcome.summaries is None:
            return [], roll
        pairs = zip(queries, outcome.summaries, strict=True)
        return [merge(query, [summarize(query, readings), *below]) for query, below in pairs], roll

    def standing_pass(self, busy: tuple[int, int] | None) -> Steps[tuple[list[Query], Outcome]]:
        queries = [] if self.plan is None else [Query.decode(self.plan[2])]
        links = []
        for index, limb in enumerate(self.route.limbs):
            slot = timing.limb_reply_slot(self.reply_slot, index)
            links.append(link := Link(limb, slot, self._patience(limb)))
            link.cell = cells.appointed_cell(limb, self.base, slot)
        bodies = yield from self._collect_all(links, frames.STANDING_PASS, busy)
        self.judge(links, bodies)
        outcome = Outcome(len(queries))
        for limb, body in bodies.items():
            self._take_reply(limb, body, queries, outcome)
        for limb in self.limbs:
            if self.stamps[limb] != self.stamp:
                self.limbs[limb], outcome.summaries = {}, None
        return queries, outcome

    def called_pass(
        self, call: Call, number: int, queries: list[Query], busy: tuple[int, int] | None
    ) -> Steps[Outcome]:
        """Obey a call, pass it on, and collect what comes back."""
        mail = call.mail or Mail()
        if mail.route is not None:
            self.install(mail.route)
        if mail.notice is not None:
            mail.below = {limb: Mail(waiting=True, notice=mail.notice) for limb in self.route.limbs}
            for twig, cell in self.route.twigs:
                mail.below[twig] = Mail(planned_slot=cell >> 4, notice=mail.notice)
        if call.plan is not None:
            self.plan = call.gateway, self.round - call.plan[0], call.plan[1]
        for keeper, sensors in call.forget:
            if keeper == self.node:
                self.forgotten = self.forgotten.union(sensors)
        outcome = Outcome(len(queries))
        links = self._call_limbs(call, number, queries, mail, outcome)
        links += [
            self._link(child, self._onward(call, child, 0, inner), number, inner, None)
            for child, inner in mail.below.items()
            if child not in self.route.limbs
        ]
        self.call_slot = call.next_call_slot
        if call.next_reply_slot is not None:
            self.reply_slot, self.first_call_slot = call.next_reply_slot, call.next_call_slot
        expected = [link for link in links if link.reply_slot is not None]
        earlier = self.limbs
        if call.reply_slot is not None:
            spared = {link.child for link in links if link.reply_slot is None}
            kept = spared if call.same_readings else ()
            self.limbs = {limb: earlier[limb] for limb in kept if limb in earlier}
        bodies = yield from self._collect_all(links, number, busy)
        self.quiet = self.quiet.difference(bodies)
        for link in expected:
            if link.child in bodies:
                news = len(outcome.news)
                self._take_reply(link.child, bodies[link.child], queries, outcome)
                if call.confirmed and len(outcome.news) == news and link.child in self.limbs:
                    self.limbs[link.child] |= earlier.get(link.child, {})
            else:
                blamed = link.misses >= min(link.patience, _BELL_CALLS * _RING_PERIODS)
                self.quiet = self.quiet.union([link.child] if blamed else [])
                outcome.notes.append((link.child, messages.SILENT if blamed else messages.UNTRIED))
        return outcome

    def _call_limbs(
        self, call: Call, number: int, queries: list[Query], mail: Mail, outcome: Outcome
    ) -> list[Link]:
        links = []
        for index, limb in enumerate(self.route.limbs):
            inner = mail.below.get(limb)
            onward = self._onward(call, limb, index, inner)
            if self.plan is not None and self.plan[0] == call.gateway and self.stamps.get(limb) != self.stamp:
                onward.plan = self.round - self.plan[1], self.plan[2]
            known = self.limbs.get(limb, {})
            if onward.confirmed:
                outcome.held[limb] = [known[query] for query in takewhile(known.__contains__, queries)]
                onward.held = len(outcome.held[limb])
            if call.final:
                if inner is None:
                    onward.reply_slot = None
            elif call.same_readings:
                if limb not in self.limbs:
                    continue
                if all(any(not may_hold(query, *answer) for answer in known.items()) for query in queries):
                    onward.reply_slot, onward.queries = None, []
            links.append(
                self._link(limb, onward, number, inner, timing.limb_call_slot(self.call_slot, index))
            )
        return links

    def _onward(self, call: Call, child: int, index: int, mail: Mail | None) -> Call:
        reply_slot, next_reply_slot = (
            None if slot is None else timing.limb_reply_slot(slot, index)
            for slot in (call.reply_slot, call.next_reply_slot)
        )
        limb = child in self.route.limbs
        if mail is not None and not mail.waiting:
            reply_slot = 0
        return replace(
            call,
            reply_slot=reply_slot,
            next_call_slot=timing.limb_call_slot(call.next_call_slot, index),
            next_reply_slot=next_reply_slot,
            confirmed=call.confirmed and child in self.limbs,
            queries=call.queries if limb else [],
            forget=call.forget if limb else [],
            held=0,
            plan=None,
            mail=mail,
        )

    def _link(self, child: int, call: Call, number: int, mail: Mail | None, call_slot: int | None) -> Link:
        link = Link(child, call.reply_slot, self.patience if mail else self._patience(child))
        link.call = frames.split(frames.CALL, number, messages.encode_call(call, child))
        if mail is not None and not mail.waiting:
            self._ring(link, mail, call)
        elif call_slot is None:
            link.call_cell = partial(cells.next_sparse_cell, child)
        else:
            link.call_cell = partial(cells.next_call_cell, child, self.base, call_slot=call_slot)
        # A punctual call shows good links, on which a few unanswered tries mean a lost acknowledgement.
        punctual = mail is None and self.now < self.call_slot + PERIOD_SLOTS // 2 and self.route.parent >= 0
        link.early_calls = min(
            link.patience - 1, _PUNCTUAL_CALLS if punctual else self.patience - _FINAL_CALLS
        )
        if call.final and call.reply_slot is None:
            link.patience = min(link.patience, _PUNCTUAL_CALLS if punctual else _FINAL_CALLS)
        return link

    def _ring(self, link: Link, mail: Mail, call: Call) -> None:
        """Call at a twig's bells, and in a few cells after each, in case it did hear and is answering."""
        active_slots = self.active_slots
        stranger = mail.planned_slot is None
        bells = cells.bells(link.child, mail.planned_slot, active_slots, stray=stranger)
        # A twig minds no bell before it has reported, which may be later than now if its route is old.
        first = max(self.now, mail.planned_slot or 0)
        slots = [bell >> 4 for bell in bells if first <= bell >> 4 <= call.last_try_slot]
        if mail.absent and not stranger:
            doors = (bell >> 4 for bell in cells.door_bells(link.child, active_slots))
            slots = slots[: _BELL_CALLS - 1] + [slot for slot in doors if slot in slots][: call.final]
        periods = {slot // PERIOD_SLOTS + after for slot in slots for after in range(_RING_PERIODS)}
        rings = [cells.own_cell(link.child, period) for period in sorted(periods)]
        link.call_cell = lambda slot: next((cell for cell in rings if cell >> 4 >= slot), None)
        link.patience = len(rings) if stranger else _RING_PERIODS * (_BELL_CALLS + 2)

    def _patience(self, child: int) -> int:
        return min(_QUIET_TRIES, self.patience) if child in self.quiet else self.patience

    def _collect_all(
        self, links: list[Link], number: int, busy: tuple[int, int] | None
    ) -> Steps[dict[int, bytes]]:
        bodies: dict[int, bytes] = {}
        if links:
            yield from self.exchange(links.copy(), number, _keep_in(bodies), busy=busy)
        return bodies

    def _take_reply(self, child: int, body: bytes, queries: list[Query], outcome: Outcome) -> None:
        try:
            reply = messages.decode_reply(body, child, self.settings.channels)
        except DecodeError:
            outcome.notes.append((child, messages.UNTRIED))
            return
        outcome.notes += reply.notes
        if reply.values is not None:
            if reply.edits is None and any(child == twig for twig, _ in self.route.twigs):
                self.parts = {**self.parts, child: reply.values}
        elif child in self.route.limbs:
            held = [] if reply.news else outcome.held.get(child, [])
            summaries = _decode_summaries(queries, held, reply.summaries)
            self.limbs[child] = dict(zip(queries, summaries or [], strict=False))
            self.stamps[child] = reply.stamp
            self.reply_bytes[child] = self.reply_bytes.get(child, 0) + len(body)
            outcome.news += reply.news
            if summaries is None or outcome.summaries is None:
                outcome.summaries = None
            else:
                for below, summary in zip(outcome.summaries, summaries, strict=True):
                    below.append(summary)


def _decode_summaries(queries: list[Query], held: list[Summary], sent: list[bytes]) -> list[Summary] | None:
    """None if they answer other queries, as from a limb with an old plan; its rolls still count."""
    if len(held) + len(sent) != len(queries):
        return None
    try:
        return [*held, *map(decode_summary, queries[len(held) :], sent)]
    except DecodeError:
        return None


def _keep_in(bodies: dict[int, bytes]) -> Callable[[int, bytes], bool]:
    def accept(child: int, body: bytes) -> bool:
        bodies[child] = body
        return True

    return accept
