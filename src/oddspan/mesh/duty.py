"""A sensor's round when it has more to do than report: aggregating, helping others, or finding a way itself.

An aggregator answers calls until the final one. Beside that, each sensor on duty attends the round's windows.
In each it learns whether it has a way to a gateway, and tells its children. If it has, it runs any errand; if
it has not, it listens for offers, joins one, and sends what it holds by the new way.
"""

from bisect import bisect_left
from contextlib import suppress
from enum import Enum
from itertools import takewhile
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
    search_depth,
)
from oddspan.mesh.collect.relay import Digest, Relay
from oddspan.mesh.collect.sweeps import Sweeps
from oddspan.mesh.mac import downlink, frames, uplink
from oddspan.mesh.mac.frames import AGGREGATOR, RESCUE_PASS, STANDING_PASS
from oddspan.mesh.mac.jobs import PAUSE, Job, Jobs
from oddspan.mesh.mac.link import Link, Route
from oddspan.mesh.mac.uplink import LONG_PATIENCE_PERIODS, Feed, Receipt
from oddspan.mesh.post import parcels
from oddspan.mesh.post.letters import Calibration, Mailbox
from oddspan.mesh.radio import Steps
from oddspan.mesh.routing import search
from oddspan.mesh.routing.offers import Neighbourhood, Offer
from oddspan.mesh.timeline import PATIENCE_PERIODS, SEARCH_STEPS, WAVE_REPEATS, Search

_EAGER_ROUNDS: Final = 3
"""After so many rounds without a way, a sensor listens for a search in only one window a round."""
_POOR_LOSS: Final = 0.3
_LOSS_ROUNDS: Final = 4
WEIGHTY_VALUES: Final = 8
"""With so many values, a sensor in doubt listens in every window, and gives its parent up sooner."""
_UNSURE_WINDOWS: Final = 2
"""The others listen in so many. Later ones are held only for a large gap."""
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
        "sent_to",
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
        self.sent_to = -1
        """Its parent at the time. Another may hold an older list of its own."""
        self.known: Contributors | None = None
        """Those of its last report, once a call has shown that its parent has it."""

    def wave_listens(self, route: Route) -> int:
        """Over a poor link a single listen would cost its whole branch too many errands."""
        return WAVE_REPEATS if self.under_aggregator or (self.loss > _POOR_LOSS and route.children) else 1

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
        self._heard_cut = False
        """In the last window."""
        self._confirmed = False
        """Its parent has its last report."""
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

    @property
    def stranded(self) -> bool:
        """An aggregator's last call may only be late."""
        return bool(self.misses) if self._aggregator else self.reach != Reach.OPEN

    @property
    def aggregator(self) -> bool:
        return self._aggregator

    @property
    def is_spent(self) -> bool:
        """Whether it aggregates for so few that it had better forward again."""
        relay, route = self._relay, self._link.route
        if (
            route.spine
            or relay.reports
            or any(each.aggregator and each.standing for each in route.children.values())
        ):
            return False
        return self._done and 0 < len(relay.kept) <= self._memory.digest.most_forwarded // 2

    def forward(self, window: int, wave: Wave | None) -> Self:
        """Attend the windows from this one on, of which it may already have the wave."""
        link, memory = self._link, self._memory
        self.jobs.meek = self.jobs.start(self._attend(window, wave))
        # One that is long cut off relays nothing, and needs the end of the round for doors and beacons.
        relays = memory.relays_detours and memory.stranded < _EAGER_ROUNDS
        if link.timeline.sweeps and (self._aggregator or relays):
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
            yield PAUSE, cell  # Its children are often in long before, and a briefing may yet come.
        self._memory.unsure_of_plan = True
        if relay.plan or swept or len(relay.named) > self._memory.digest.most_planless:
            relay.keep()
        yield from self._answer(
            STANDING_PASS,
            None,
            cell,
            feeds,
            start + link.route.parent_slot,
            start + link.timeline.top,
        )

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
        self._due = (
            max(link.now + 2 * lag * link.route.on_spine, leaves_gateway)
            + lag
            + _OVERDUE_PERIODS * link.timeline.period
        )
        if self._listening:
            self.jobs.stop(self._listening)
        self._listening = self.jobs.start(self._hear_call(leaves_gateway + lag * link.route.on_spine))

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
        self._listening, self._due = None, None
        self.reach, self._owed, memory.known = Reach.OPEN, False, memory.sent if call.confirms else None
        relay.named, link.route.gateway, link.keeps = {}, call.gateway, call.keeps
        link.post = call.post
        if call.plan and call.queries:
            relay.plan = call.plan, call.queries[0]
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
                passed = link.now - link.origin - timeline.lag(link.route.slot)
                self._errands.setdefault(bisect_left(timeline.windows, passed), call.errands)
                self._await_call(link.origin + call.start)
                return
            self._done, self._errands[None] = True, call.errands
            link.close_detours()
            self._await_post()
            memory.unsure_of_plan = call.plan is not None

    def _await_post(self) -> bool:
        """Returns whether any child should await it too."""
        if self._link.post and not self._carrier and (self._done or not self._aggregator):
            self._carrier = parcels.Carrier(self._relay, self._memory.mailbox, self.jobs)
        return bool(parcels.listening(self._relay))

    def _query(self, call: Call) -> Steps[None]:
        link, relay, number = self._link, self._relay, self._tag & frames.PASS
        end = link.origin + call.start
        relay.forget(call.forget)
        feeds = relay.pass_on(self.jobs, self._tag, call)
        cell = yield from uplink.gather(link, number | AGGREGATOR, end - call.leads[0], feeds, link.limit)
        relay.absorb_answers(feeds)
        yield from self._answer(number, call.queries, cell, feeds, end - call.leads[1], end)

    def _answer(
        self,
        number: int,
        queries: list[bytes] | None,
        cell: int,
        feeds: list[Feed],
        parent_cell: int,
        gateway_cell: int,
    ) -> Steps[None]:
        """Send the report of a pass."""
        link = self._link
        payloads = frames.report_frames(
            number | AGGREGATOR, uplink.confirmations(feeds) + self._report(queries)
        )
        yield PAUSE, cell
        self._await_call(gateway_cell)
        self._confirmed = False
        receipt = yield from uplink.report(
            link, number, cell, payloads, parent_cell, False, LONG_PATIENCE_PERIODS
        )
        self._confirmed = receipt.confirmed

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
        known, memory.sent_to = (
            memory.known if memory.sent_to == link.route.parent else None,
            link.route.parent,
        )
        body = report.encode(link.node, link.node * relay.kinds.count, link.round, known)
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
                wave = yield from self._wave_of_calls(window, start)
            else:
                early = link.is_early
                # Its children would never learn that they are cut off, and would look for no other way.
                if early and self._memory.stranded and (not window or self.reach != Reach.OPEN):
                    yield from waves.send(link, start, Wave(Way.CUT), int(bool(link.route.children)))
                elif early and (link.keeps or late) and link.route.children and self.reach == Reach.OPEN:
                    yield from waves.send(link, start, late or Wave(Way.OPEN), 1)
                    link.post = late.post if late else link.post
                wave = yield from self._wave_of_parent(start, wave)
            passed = [errand for own in relay.errands_below(wave.errands).values() for errand in own]
            post, trains = self._await_post(), [each for each in passed if each.means >= Means.BEACONS]
            if early and ((post and wave.post) or trains):
                self._memory.late = Wave(Way.OPEN, trains, post=wave.post)
            news = post or self._aggregator or passed
            if link.route.children.keys() - (() if self._is_overdue(link.now) else relay.reports.keys()):
                repeats = WAVE_REPEATS if news else int(wave.way >= Way.CUT or link.keeps)
                yield from waves.send(link, start, Wave(wave.way, passed), repeats)
            if wave.way >= Way.CUT:
                link.route.doubt_children()
            self._note_beacon(wave.errands)
            if wave.way == Way.DONE:
                link.close_detours()
                yield from run_errands(link, self._memory.around, window, wave.errands)
                return
            if self.reach != Reach.OPEN:
                yield from self._seek(window, wave.way == Way.STRANDED)
            elif not self._aggregator:
                yield from self._help(window, passed + errands_for(wave.errands, [link.node]), [])
            wave = None

    def _wave_of_calls(self, window: int, start: int) -> Steps[Wave]:
        """An aggregator whose call is overdue is cut off. Unless its parent is too, it must find a way."""
        link, timeline = self._link, self._link.timeline
        own, parents = (
            link.origin + start + timeline.lag(at) for at in (link.route.slot, link.route.parent_slot)
        )
        yield PAUSE, min(own, parents)
        if not self._is_overdue(own):
            self.reach = Reach.OPEN
        elif parents < own:
            yield from self._hear_if_cut(start, min(WAVE_REPEATS, own - parents))
        else:
            self.reach = Reach.ADRIFT
            self.jobs.start(self._hear_if_cut(start, WAVE_REPEATS))
        yield PAUSE, own
        if self._done:
            return Wave(Way.DONE, self._errands.get(None, []))
        if self.reach == Reach.OPEN:
            return Wave(Way.OPEN, self._errands.get(window, []))
        return Wave(Way.STRANDED if self._memory.stranded else Way.CUT)

    def _is_overdue(self, slot: int) -> bool:
        patient = self._link.timeline.sweeps > 0 and not self._memory.stranded  # Fades often delay a call.
        return self._due is not None and self._due + patient * self._link.timeline.delay <= slot

    def _hear_if_cut(self, start: int, listens: int) -> Steps[None]:
        wave = yield from waves.hear(self._link, start, listens)
        if self._due is None:
            return
        if wave is None or wave.way == Way.DONE or not (self._confirmed or wave.way >= Way.CUT):
            self.reach = Reach.ADRIFT
        else:  # With an open way, the gateway is only late.
            self.reach = Reach.CUT if wave.way >= Way.CUT else Reach.OPEN

    def _wave_of_parent(self, start: int, wave: Wave | None) -> Steps[Wave]:
        link, expected = self._link, self._memory.under_aggregator and not self._done
        expected = expected and link.origin + start + link.timeline.lag(link.route.parent_slot) >= link.now
        if link.timeline.sweeps and link.synced >= link.base:
            expected = False  # A fade takes all of a wave's repeats, and is far likelier than a death.
        wave = wave or (yield from waves.hear(link, start, self._memory.wave_listens(link.route)))
        self._done |= wave is not None and wave.way == Way.DONE
        heard_cut, self._heard_cut = self._heard_cut, wave is not None and wave.way >= Way.CUT
        if wave is None:
            if expected:
                self.reach, self._owed = Reach.ADRIFT, True
            elif self.reach == Reach.CUT and not heard_cut:  # One such wave may have been lost.
                self.reach = Reach.OPEN
        elif wave.way >= Way.CUT:
            self.reach = Reach.UNSURE if self._owed and self.reach == Reach.UNSURE else Reach.CUT
            return wave
        elif not self._owed or errands_for(wave.errands, self._relay.kinds.sensors(self._relay.named)):
            # An errand goes only to a sensor that the gateway has heard.
            self.reach = Reach.OPEN
            return wave
        elif self.reach == Reach.ADRIFT:
            self.reach = Reach.UNSURE
        if self.reach != Reach.ADRIFT:
            return Wave(Way.OPEN)
        return Wave(Way.STRANDED if self._memory.stranded and self._weighty else Way.CUT)

    def _note_beacon(self, errands: list[Errand]) -> None:
        for errand in errands:
            if errand.helper == self._link.node and errand.means >= Means.BEACONS:
                self.beacons = errand

    def _help(self, window: int, errands: list[Errand], feeds: list[Feed]) -> Steps[None]:
        """Run its own errand, if it has one, and pass on whatever the errands below it bring in."""
        link, relay = self._link, self._relay
        if not (depth := search_depth(errands, link.timeline)):
            return
        times = link.timeline.search(link.origin, window, depth)
        feeds = feeds + relay.waved(window, errands)
        feeds += yield from run_errands(link, self._memory.around, window, errands)
        yield from self._reply(
            times,
            search.Way(feeds, times.reply(link.route.slot), times.reply(link.route.parent_slot), depth),
            False,
        )

    @property
    def _weighty(self) -> bool:
        return len(self._relay.named) >= WEIGHTY_VALUES

    @property
    def _in_doubt(self) -> bool:
        """It has most likely missed one frame. With many values, and no wave to go by, it takes no risk."""
        weighty = self._weighty and self._link.synced < self._link.base
        return self.reach == Reach.UNSURE and (self._memory.under_aggregator or not weighty)

    def _seek(self, window: int, from_afar: bool) -> Steps[None]:
        link, memory, timeline = self._link, self._memory, self._link.timeline
        steps = min(timeline.widest_search, timeline.widest_search if from_afar else SEARCH_STEPS)
        if self._in_doubt:
            steps = int(window < _UNSURE_WINDOWS or self._weighty)
        elif memory.stranded >= _EAGER_ROUNDS:
            steps *= window == link.round % _UNSURE_WINDOWS
        elif window >= _UNSURE_WINDOWS:
            steps = min(steps, SEARCH_STEPS)
        cut_off = takewhile(lambda _: self.reach != Reach.OPEN, range(steps))
        heard = yield from search.listen(link, window, cut_off, self._accepts)
        if heard is None or self.reach == Reach.OPEN:
            return
        # An offer that cannot be passed on is of no use to its parent, so it goes by itself.
        needs = self.reach != Reach.CUT or (heard.offers[0][1].depth == 1 and not self._aggregator)
        # A few values are not worth a long way. They wait until their neighbours are back.
        needs &= self._aggregator or heard.step < SEARCH_STEPS or self._weighty
        way = yield from search.follow(link, memory.around, window, heard, needs)
        if way is None:
            self.reach = Reach.ADRIFT if self.reach == Reach.UNSURE else self.reach
            return
        self.reach, self._joined, self._owed = Reach.OPEN, True, self._owed or needs
        memory.sent = memory.known = self._due = None
        memory.under_aggregator = False
        self._relay.reports.pop(link.route.parent, None)
        yield from self._reply(timeline.search(link.origin, window, way.depth), way, self._aggregator)

    def _accepts(self, sender: int, offer: Offer) -> bool:
        # Until a whole round has shown otherwise, its own gateway may only be late, and would count it too.
        in_touch = self._in_doubt or not (self._memory.stranded or self._link.synced < self._link.base)
        port = self._memory.around.port_at(sender)
        if port is None or (offer.gateway != self._link.route.gateway and in_touch):
            return False
        return offer.names(port) or (offer.depth > 1 and not self._in_doubt)

    def _reply(self, times: Search, way: search.Way, grafted: bool) -> Steps[None]:
        """With what the rescue has brought in, and what it holds if that may be lost."""
        link, relay = self._link, self._relay
        cell = yield from uplink.gather(link, RESCUE_PASS, way.cell, way.feeds, link.limit)
        held, relay.named = relay.named, relay.named.copy() if self._owed else {}
        grafted |= relay.absorb_rescued(way.feeds)
        news = relay.named
        relay.named = held | news
        payloads = frames.report_frames(
            RESCUE_PASS | AGGREGATOR * grafted,
            uplink.confirmations(way.feeds) + values.encode(news, link.node * relay.kinds.count),
        )
        self._aggregator |= grafted
        if grafted and self._carrier and not self._done:  # It would take the calls, which come as post does.
            self._carrier.stop()
            self._carrier = None
        yield PAUSE, cell
        if self._aggregator:
            self._await_call(times.reply(link.timeline.top))
        receipt = yield from uplink.report(
            link, RESCUE_PASS, cell, payloads, way.parent_cell, False, PATIENCE_PERIODS + 1
        )
        self._confirmed = receipt.confirmed
        if not self._aggregator and news:
            self.reach, self._owed = Reach.OPEN if receipt.confirmed else Reach.UNSURE, not receipt.confirmed


def run_errands(link: Link, around: Neighbourhood, window: int, errands: list[Errand]) -> Steps[list[Feed]]:
    """Make the offer that is asked of this node, if one is."""
    for errand in errands:
        if errand.helper == link.node and errand.means < Means.BEACONS:
            times = link.timeline.search(link.origin, window, search_depth([errand], link.timeline))
            return (yield from search.begin(link, around, times, errand.place, errand.named))
    return []
