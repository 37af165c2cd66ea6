"""A sensor's round when it has more to do than report: aggregating, helping others, or finding a way itself.

An aggregator answers calls until the final one. Beside that, each sensor on duty attends the round's windows.
In each it learns whether it has a way to a gateway, and tells its children. If it has, it runs any errand; if
it has not, it listens for offers, joins one, and sends what it holds by the new way.
"""

from collections.abc import Callable
from contextlib import suppress
from enum import Enum
from typing import Final, Self

from oddspan.errors import DecodeError
from oddspan.mesh.collect import values, waves
from oddspan.mesh.collect.messages import (
    NOBODY,
    Call,
    Contributors,
    Errand,
    Means,
    Purpose,
    Wave,
    Way,
    errands_for,
    replied,
)
from oddspan.mesh.collect.relay import Digest, Relay
from oddspan.mesh.collect.sweeps import Sweeps
from oddspan.mesh.mac import downlink, frames, uplink
from oddspan.mesh.mac.frames import AGGREGATOR, RESCUE_PASS, STANDING_PASS
from oddspan.mesh.mac.hopping import draw
from oddspan.mesh.mac.jobs import PAUSE, Job, Jobs
from oddspan.mesh.mac.link import Link
from oddspan.mesh.mac.uplink import LONG_PATIENCE_PERIODS, Feed, Receipt
from oddspan.mesh.post import parcels
from oddspan.mesh.post.letters import Calibration, Mailbox
from oddspan.mesh.radio import Steps
from oddspan.mesh.routing import offers
from oddspan.mesh.routing.offers import Neighbourhood, Offer
from oddspan.mesh.timeline import PATIENCE_PERIODS, WAVE_REPEATS

_CUT_STEPS: Final = 2
"""The children of an aggregator that is cut off listen only this long: enough to let an offer in to it."""
_EAGER_ROUNDS: Final = 4
"""After so many rounds without a way, a sensor listens through a whole window only once in as many."""
_POOR_LOSS: Final = 0.3
_LOSS_ROUNDS: Final = 4
_WEIGHTY_VALUES: Final = 8
"""With so many values, a sensor in doubt takes any offer: the gateway cannot name each often enough."""
_LATE_POST_ROUNDS: Final = 4
"""Late news of post is repeated for up to so many, so that it passes several early turns on one path."""
_OVERDUE_PERIODS: Final = PATIENCE_PERIODS + 6


class Reach(Enum):
    """What a sensor believes of its way to a gateway."""

    OPEN = 0
    UNSURE = 1
    """It did not hear its parent. It takes only an offer that names it."""
    CUT = 2
    """Its parent has its values, and is cut off."""
    ADRIFT = 3
    """It has no way, and tells its children so."""


class Memory:
    """What a sensor carries from one round to the next, besides its route and its plan."""

    __slots__ = (
        "around",
        "digest",
        "known",
        "late",
        "loss",
        "mailbox",
        "sent",
        "stranded",
        "under_aggregator",
        "unsure_of_plan",
    )

    def __init__(self, around: Neighbourhood, digest: Digest, calibration: Calibration | None) -> None:
        self.around, self.digest, self.mailbox = around, digest, Mailbox(calibration, around)
        self.under_aggregator = False
        """Its parent is one, and so sends a wave in every round."""
        self.stranded = 0
        """How many rounds in a row it has ended without a way."""
        self.loss = 0.0
        """The share of its recent reports that met a loss."""
        self.unsure_of_plan = False
        """It, or an aggregator below it, may have missed a new plan, so it listens for a briefing."""
        self.late: Wave | None = None
        """News that came after its own turn in the last round, and keeps: post, and errands for beacons."""
        self.sent: Contributors | None = None
        """Those of its last report."""
        self.known: Contributors | None = None
        """The same, once a call has shown that its parent has that report."""

    @property
    def wave_listens(self) -> int:
        """Over a poor link a single listen would miss too many errands."""
        return WAVE_REPEATS if self.under_aggregator or self.loss > _POOR_LOSS else 1

    @property
    def relays_detours(self) -> bool:
        """The gateway's neighbour on shift has no forwarders, so those near it stand in."""
        return self.under_aggregator or self.around.hops <= 2

    def note(self, receipt: Receipt) -> None:
        self.loss += ((not receipt.clean) - self.loss) / _LOSS_ROUNDS
        if receipt.tag:
            self.under_aggregator = bool(receipt.tag & AGGREGATOR)


class Duty:
    def __init__(self, link: Link, relay: Relay, memory: Memory, reach: Reach = Reach.OPEN) -> None:
        self._link, self._relay, self._memory = link, relay, memory
        self.jobs = Jobs()
        self.reach = reach
        self.beacons: Errand | None = None
        """The gateway wants a train of beacons from it."""
        self._owed = reach != Reach.OPEN
        """Whether the values that it named may be lost, unless it sends them again."""
        self._aggregator = self._done = self._joined = False
        self._named = False
        """An offer has said that the gateway lacks it, and it has not joined since."""
        self._called = False
        """Whether a call has come since the last window."""
        self._due: int | None = None
        """While it waits for a call: when that is overdue."""
        self._tag = 0
        """Of the last call."""
        self._errands: dict[int | None, list[Errand]] = {}
        """Those that calls have brought, by window; under None, those of the final call."""
        self._pass: Job | None = None
        self._listening: Job | None = None
        self._carrier: parcels.Carrier | None = None

    @property
    def misses(self) -> int:
        """What this round adds to its rounds out of touch: more where it is sure of that."""
        if self._aggregator:
            return 0 if self._tag or self._joined else 2
        if self.reach == Reach.CUT:
            return 2  # An aggregator that is cut off has no better clock.
        return 0 if self._link.synced >= self._link.base else 1 + (self.reach == Reach.ADRIFT)

    def forward(self, window: int, wave: Wave | None) -> Self:
        """Attend the windows from this one on, of which it may already have the wave."""
        link, memory = self._link, self._memory
        self.jobs.start(self._attend(window, wave))
        if link.timeline.sweeps and (self._aggregator or memory.relays_detours):
            by_spine = self._aggregator or (memory.under_aggregator and link.route.parent_ring > 0)
            link.open_detours(memory.around.ways, self.jobs, seldom=not by_spine)
        return self

    def aggregate(self, feeds: list[Feed], cell: int | None, swept: bool = False) -> Self:
        """Report in the standing pass, then answer calls.

        With `cell`, the feeds are already in. With `swept`, those of forwarders are.
        """
        self._aggregator, self._owed = True, True
        self._pass = self.jobs.start(self._standing(feeds, cell, swept))
        return self.forward(0, None)

    def _standing(self, feeds: list[Feed], cell: int | None, swept: bool) -> Steps[None]:
        link, relay, start = self._link, self._relay, self._link.origin + self._link.timeline.delay
        if cell is None:
            if self._memory.unsure_of_plan:
                self._listening = self.jobs.start(self._hear_briefing())
            if link.timeline.sweeps:
                if not swept:
                    yield from Sweeps(link, relay, feeds).run()
                feeds = relay.after_sweeps(feeds)
            cell = yield from uplink.gather(link, AGGREGATOR, start + link.route.slot, feeds, link.limit)
            relay.absorb_standing(feeds)
        self._memory.unsure_of_plan = True
        if relay.plan or swept or len(relay.named) > self._memory.digest.most_planless:
            relay.keep()
        yield from self._answer(STANDING_PASS, None, cell, feeds, start.__add__)

    # Calls

    def _hear_briefing(self) -> Steps[None]:
        link, relay = self._link, self._relay
        tag, body = yield from downlink.receive(link, link.origin, 0)
        with suppress(DecodeError):
            call = Call.decode(body, link.round)
            if tag == frames.BRIEFING and call.plan and call.queries:
                relay.plan = call.plan, call.queries[0]
                relay.brief(self.jobs)

    def _await_call(self, leaves_gateway: int) -> None:
        link, lag = self._link, self._link.timeline.lag(self._link.route.slot)
        self._due = max(link.now + 2 * lag, leaves_gateway) + lag + _OVERDUE_PERIODS * link.timeline.period
        if self._listening:
            self.jobs.stop(self._listening)
        self._listening = self.jobs.start(self._hear_call(leaves_gateway + lag))

    def _hear_call(self, earliest: int) -> Steps[None]:
        link, relay, memory, timeline = self._link, self._relay, self._memory, self._link.timeline
        while True:
            tag, body = yield from downlink.receive(link, earliest, self._tag)
            if tag == frames.BRIEFING or tag & ~frames.PASS == frames.POST:
                continue
            self._tag = tag
            try:
                call = Call.decode(body, link.round)
            except DecodeError:
                continue
            if call.purpose != Purpose.RESCUE or 0 <= call.start < len(timeline.windows):
                break
        self._listening, self._due, self._called = None, None, True
        self.reach, self._owed, memory.known = Reach.OPEN, False, memory.sent if call.confirms else None
        relay.named, link.route.gateway, link.keeps = {}, call.gateway, call.keeps
        link.post = call.post
        self._note_beacon(call.errands)
        if self._pass:
            self.jobs.stop(self._pass)
        self._pass = None
        if call.purpose == Purpose.QUERY:
            self._pass = self.jobs.start(self._query(call))
        elif call.purpose == Purpose.RESCUE:
            self._errands[call.start] = call.errands
            feeds = relay.pass_on(self.jobs, self._tag, call)
            self._pass = self.jobs.start(self._help(call.start, call.errands, feeds))
        else:
            relay.pass_on(self.jobs, self._tag, call)
            if call.purpose == Purpose.HOLD:
                self._await_call(link.now)
                return
            self._done, self._errands[None] = True, call.errands
            link.close_detours()
            self._await_post()
            memory.unsure_of_plan = call.plan is not None
            if call.plan and call.queries:
                relay.plan = call.plan, call.queries[0]

    def _await_post(self) -> bool:
        """Returns whether any child should await it too."""
        if self._link.post and not self._carrier and (self._done or not self._aggregator):
            self._carrier = parcels.Carrier(self._relay, self._memory.mailbox, self.jobs)
        return bool(parcels.listening(self._relay))

    def _query(self, call: Call) -> Steps[None]:
        link, relay, number = self._link, self._relay, self._tag & frames.PASS

        def cell_of(slot: int) -> int:
            return link.origin + call.reply_slot(link.timeline, slot)

        relay.forget(call.forget)
        feeds = relay.pass_on(self.jobs, self._tag, call)
        cell = yield from uplink.gather(
            link, number | AGGREGATOR, cell_of(link.route.slot), feeds, link.limit
        )
        relay.absorb_answers(feeds)
        yield from self._answer(number, call.queries, cell, feeds, cell_of)

    def _answer(
        self,
        number: int,
        queries: list[bytes] | None,
        cell: int,
        feeds: list[Feed],
        cell_of: Callable[[int], int],
    ) -> Steps[None]:
        """Send the report of a pass. `cell_of` turns a node's first slot into its first cell in this pass."""
        link = self._link
        payloads = frames.report_frames(
            number | AGGREGATOR, uplink.confirmations(feeds) + self._report(queries)
        )
        yield PAUSE, cell
        self._await_call(cell_of(link.timeline.top))
        parent_cell = cell_of(link.route.parent_slot)
        yield from uplink.report(link, number, cell, payloads, parent_cell, False, LONG_PATIENCE_PERIODS)

    def _report(self, queries: list[bytes] | None) -> bytes:
        link, relay, memory = self._link, self._relay, self._memory
        report, parts = relay.merged(queries)
        unanswered = report._replace(contributors=NOBODY, short=True)
        if report.contributors.sensors:
            asked = [relay.plan[1]] if queries is None and relay.plan else queries or []
            try:
                report = report._replace(summaries=memory.digest.answer(asked, relay.kept, parts))
            except (DecodeError, IndexError):
                report = unanswered
        if sum(map(len, report.summaries)) > frames.MOST_BYTES // 2:
            report = unanswered
        body = report.encode(link.node, link.node * relay.kinds.count, link.round, memory.known)
        memory.sent, memory.known = report.contributors, None
        relay.drop_summaries()
        return body

    # Windows

    def _attend(self, first: int, wave: Wave | None) -> Steps[None]:
        link, relay, timeline = self._link, self._relay, self._link.timeline
        late, early = self._memory.late, False
        lasts = late and late.post and link.round % _LATE_POST_ROUNDS
        self._memory.late = Wave(Way.OPEN, post=late.post) if late and lasts else None
        for window, start in list(enumerate(timeline.windows))[first:]:
            if self._aggregator:
                if link.origin + start + timeline.lag(link.route.slot) < link.now:
                    continue
                yield PAUSE, link.origin + start + timeline.lag(link.route.slot)
                wave = self._wave_of_calls(window)
            else:
                # A sensor that kept its slot in a rescue may have its turn before its parent's.
                early = timeline.lag(link.route.slot) <= timeline.lag(link.route.parent_slot)
                if early and (link.keeps or late) and link.route.children and self.reach == Reach.OPEN:
                    yield from waves.send(link, start, late or Wave(Way.OPEN), 1)
                    link.post = late.post if late else link.post
                wave = yield from self._wave_of_parent(start, wave)
            passed = [errand for own in relay.errands_below(wave.errands).values() for errand in own]
            news = self._aggregator or passed or link.keeps or wave.way in (Way.CUT, Way.ADRIFT)
            post, trains = self._await_post(), [each for each in passed if each.means >= Means.BEACONS]
            if early and ((post and wave.post) or trains):
                self._memory.late = Wave(Way.OPEN, trains, post=wave.post)
            if (post or news) and link.route.children.keys() - relay.reports.keys():
                yield from waves.send(link, start, Wave(wave.way, passed), WAVE_REPEATS)
            if wave.way in (Way.CUT, Way.ADRIFT):
                link.route.doubt_children()
            self._note_beacon(wave.errands)
            if wave.way == Way.DONE:
                link.close_detours()
                yield from run_errands(link, self._memory.around, window, wave.errands)
                return
            if self.reach != Reach.OPEN:
                yield from self._seek(window)
            elif not self._aggregator and replied(passed + errands_for(wave.errands, [link.node])):
                yield from self._help(window, wave.errands, [])
            wave = None

    def _wave_of_calls(self, window: int) -> Wave:
        """An aggregator that has a way gets a call between any two windows."""
        called, self._called = self._called, False
        called |= self._link.timeline.sweeps > 0 and not self._memory.stranded  # Fades often delay a call.
        if self._done:
            return Wave(Way.DONE, self._errands.get(None, []))
        if self._due is None or (called and self._link.now < self._due):
            return Wave(Way.OPEN, self._errands.get(window, []))
        self.reach = Reach.ADRIFT
        return Wave(Way.CUT)

    def _wave_of_parent(self, start: int, wave: Wave | None) -> Steps[Wave]:
        link, expected = self._link, self._memory.under_aggregator and not self._done
        expected = expected and link.origin + start + link.timeline.lag(link.route.parent_slot) >= link.now
        if link.timeline.sweeps and link.synced >= link.base:
            expected = False  # A fade takes all of a wave's repeats, and is far likelier than a death.
        wave = wave or (yield from waves.hear(link, start, self._memory.wave_listens))
        self._done |= wave is not None and wave.way == Way.DONE
        if wave is None:
            if expected:
                self.reach, self._owed = Reach.ADRIFT, True
        elif wave.way in (Way.CUT, Way.ADRIFT):
            self.reach = Reach.CUT if wave.way == Way.CUT and self.reach != Reach.ADRIFT else Reach.ADRIFT
        elif not self._owed or errands_for(wave.errands, self._relay.kinds.sensors(self._relay.named)):
            # An errand goes only to a sensor that the gateway has heard.
            self.reach = Reach.OPEN
            return wave
        elif self.reach == Reach.ADRIFT:
            self.reach = Reach.UNSURE
        if self.reach == Reach.CUT and self._memory.stranded:
            return Wave(Way.CUT)
        return Wave(Way.ADRIFT if self.reach == Reach.ADRIFT else Way.OPEN)

    def _note_beacon(self, errands: list[Errand]) -> None:
        for errand in errands:
            if errand.helper == self._link.node and errand.means >= Means.BEACONS:
                self.beacons = errand

    def _rescue_cells(self, window: int) -> Callable[[int], int]:
        link = self._link
        return lambda slot: link.origin + link.timeline.rescue_reply(window, slot)

    def _help(self, window: int, errands: list[Errand], feeds: list[Feed]) -> Steps[None]:
        """Run its own errand, if it has one, and pass on whatever the errands below it bring in."""
        link, relay, cell_of = self._link, self._relay, self._rescue_cells(window)
        feeds = feeds + relay.waved(window, errands)
        held, relay.named = relay.named, {}
        feeds += yield from run_errands(link, self._memory.around, window, errands)
        if self._owed:
            relay.named |= held
        yield from self._reply(
            window, feeds, cell_of(link.route.slot), cell_of(link.route.parent_slot), False
        )
        relay.named |= held

    def _seek(self, window: int) -> Steps[None]:
        link, memory, timeline = self._link, self._memory, self._link.timeline
        steps = {Reach.UNSURE: 1, Reach.CUT: _CUT_STEPS}.get(self.reach, timeline.window_steps)
        if memory.stranded > _EAGER_ROUNDS and (link.round % _EAGER_ROUNDS or window):
            steps = 1
        for step in range(timeline.window_steps):
            if step >= steps + self._named:
                return
            slot = link.origin + timeline.rescue_step(window, step)
            if slot < link.now:
                continue
            heard = [
                (sender, offer.heard_by(link.node, memory.around.port_at(sender)))
                for sender, offer in (yield from offers.hear_offers(link, slot))
            ]
            heard = [each for each in heard if self._accepts(*each)]
            self._named |= any(offer.target == link.node for _, offer in heard)
            if self.reach == Reach.OPEN:
                return
            keep = link.route if link.route.children else None
            joined = yield from offers.join(link, memory.around, slot + timeline.offer_slots, heard, keep)
            if joined:
                break
        else:
            return
        (link.route, parent), self._joined = joined, True
        spreads, self.reach = parent.open, Reach.OPEN
        self._owed, self._named = self._owed or self._named, False
        memory.sent = memory.known = None
        memory.under_aggregator, self._called, self._due = False, True, None
        self._relay.reports.pop(link.route.parent, None)
        held = self._relay.named
        self._relay.named = held.copy() if self._owed else {}
        feeds = (yield from _recruit(link, memory.around, window, step + 1, None)) if spreads else []
        cell = (
            link.origin + timeline.rescue_step(window, step + 1 + spreads) + link.route.port % timeline.ports
        )
        if step:
            parent_cell = (
                link.origin + timeline.rescue_step(window, step + 1) + parent.step_port % timeline.ports
            )
        else:
            parent_cell = link.origin + timeline.rescue_reply(window, link.route.parent_slot)
        yield from self._reply(window, feeds, cell, parent_cell, self._aggregator)
        self._relay.named |= held

    def _accepts(self, sender: int, offer: Offer) -> bool:
        # While it hears its parent, its own gateway may only be late, and would then count it too.
        in_touch = self._link.synced >= self._link.base and not self._memory.stranded
        if offer.gateway != self._link.route.gateway and in_touch:
            return False
        if offer.target == self._link.node or not offer.open:
            return offer.target == self._link.node
        if self.reach == Reach.UNSURE:
            return self._named or len(self._relay.named) >= _WEIGHTY_VALUES
        # A parent that has found a way brings its children along, unless it has none of their reports.
        return sender != self._link.route.parent or (self._owed and not self._aggregator)

    def _reply(
        self, window: int, feeds: list[Feed], cell: int, parent_cell: int, grafted: bool
    ) -> Steps[None]:
        link, relay = self._link, self._relay
        cell = yield from uplink.gather(link, RESCUE_PASS, cell, feeds, link.limit)
        grafted |= relay.absorb_rescued(feeds)
        payloads = frames.report_frames(
            RESCUE_PASS | AGGREGATOR * grafted,
            uplink.confirmations(feeds) + values.encode(relay.named, link.node * relay.kinds.count),
        )
        self._aggregator |= grafted
        yield PAUSE, cell
        if self._aggregator:
            self._called = True
            self._await_call(self._rescue_cells(window)(link.timeline.top))
        receipt = yield from uplink.report(
            link, RESCUE_PASS, cell, payloads, parent_cell, False, PATIENCE_PERIODS + 1
        )
        if grafted and not receipt.confirmed:
            self._called = False
        if not self._aggregator and relay.named:
            self.reach, self._owed = Reach.OPEN if receipt.confirmed else Reach.UNSURE, not receipt.confirmed


def run_errands(link: Link, around: Neighbourhood, window: int, errands: list[Errand]) -> Steps[list[Feed]]:
    """Make the offer that is asked of this node, if one is."""
    for errand in errands:
        if errand.helper == link.node and errand.means < Means.BEACONS:
            return (yield from _recruit(link, around, window, 0, errand))
    return []


def _recruit(
    link: Link, around: Neighbourhood, window: int, step: int, errand: Errand | None
) -> Steps[list[Feed]]:
    """Make an errand's offer, or without one pass an open offer on. Returns those who joined.

    They reply after this step; or if the offer is open, after the next, in which they pass it on.
    """
    slot = link.origin + link.timeline.rescue_step(window, step)
    content = Offer.of(link.route)._replace(spine=False, step_port=link.route.port)
    if errand:
        content = content._replace(
            target=errand.target, others=errand.others, open=errand.means == Means.OPEN_OFFER
        )
    place = errand.place if errand else draw(link.timeline.offer_slots, link.node, slot)
    requests = yield from offers.offer(link, slot, place, content, around.links)
    offers.adopt(link.route, requests)
    start = link.origin + link.timeline.rescue_step(window, step + content.open + 1)
    return [
        Feed(node, each.port, start + each.port % link.timeline.ports, PATIENCE_PERIODS * 2 // 3)
        for node, each in requests.items()
    ]
