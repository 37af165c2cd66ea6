"""One gateway's firmware: it runs the passes of its mesh, and answers the stations from them.

It keeps no picture of the tree. It knows whom it has heard, says whom it lacks, and starts each new tree.
"""

from typing import Final

import msgspec
from msgspec.structs import replace

from oddspan.errors import DecodeError
from oddspan.mesh.collect import waves
from oddspan.mesh.collect.messages import (
    FIRST_PLAN,
    Call,
    Errand,
    Means,
    PlanId,
    Purpose,
    Wave,
    Way,
    errands_for,
    search_depth,
)
from oddspan.mesh.collect.relay import Relay
from oddspan.mesh.collect.sweeps import Sweeps
from oddspan.mesh.collect.values import Kinds
from oddspan.mesh.duty import run_errands
from oddspan.mesh.gateway import desk
from oddspan.mesh.gateway.absence import Absence
from oddspan.mesh.gateway.files import Files
from oddspan.mesh.mac import frames, uplink
from oddspan.mesh.mac.frames import AGGREGATOR, CALL, RESCUE_PASS, STANDING_PASS
from oddspan.mesh.mac.jobs import PAUSE, Job, Jobs
from oddspan.mesh.mac.link import Link, Standing
from oddspan.mesh.mac.uplink import Feed
from oddspan.mesh.post.editions import Editions
from oddspan.mesh.post.office import PostOffice
from oddspan.mesh.radio import TELL, Steps
from oddspan.mesh.routing import beacons
from oddspan.mesh.routing.flash import Flash
from oddspan.mesh.routing.growth import Growth
from oddspan.mesh.timeline import WAVE_REPEATS, Timeline
from oddspan.mesh.wire import Answer, Ask, Finish, roll_of

_WORTH_A_WINDOW: Final = (1, 3, 12, 40)
"""How many newly missing sensors justify holding the verdict for each rescue of a round, in order."""
_HELD_ROUNDS: Final = 2
"""A missing sensor holds up this many verdicts. After that its offers go out with the final call."""
_CALLING_ROUNDS: Final = 9
_LARGE_PART: Final = 12
_LETTING_GO: Final = range(3, 5)
"""After so many rounds without a Finish it acts cut off, so that a gateway with a wire can take its sensors.
Only briefly, and once a shift, since it may be the stations that are down."""
_HOSTING_SHIFTS: Final = 8
"""With many guests it changes its tree only once in so many shifts. More would wear its relays unevenly."""
_KEEPING_ROUNDS: Final = range(2, 12)
"""With so many rounds of a shift left, it may call off the change of tree. Later, too many would not hear."""
_HURRIED_PART: Final = 4
"""A pass is hurried once one part in so many of the round is gone."""
_WRONG_SURVEY_PART: Final = 10
"""Round 0 starts again if it lacks more than one sensor in this many."""


class Gateway:
    def __init__(
        self, editions: Editions, flash: Flash, timeline: Timeline, kinds: Kinds, first_plan: bytes
    ) -> None:
        graph = editions.current.graph(flash.around.home)
        self._around, self._row = flash.around, flash.around.home
        self.link = Link(graph.survey.gateway, flash.route, timeline)
        self.relay = Relay(self.link, kinds)
        self.relay.plan = FIRST_PLAN, first_plan
        self.absence = Absence(graph)
        self._editions, self._post = editions, PostOffice(editions.current, self.relay)
        self.files = Files(kinds)
        self._growth = Growth(self.link, flash.around)
        self._jobs = Jobs()
        self._calling = -1
        """The last round in which it sends beacons for a neighbour that has fallen silent."""
        self._unfinished = 0
        """Its rounds since the last Finish or change of shift."""
        self._overrun = 0
        """How late the last pass ended."""
        self._briefs = False
        """Whether the next round begins with a briefing."""
        self._deferred = False
        """Whether it turned the last round's new plan down."""
        self._usual_asks = 2
        """How many times the stations asked in the last round. A cold start takes two."""
        self._former: tuple[PlanId, bytes] | None = None
        """The plan before the present one, which the spine keeps if the final call does not reach it."""
        self._heirs: set[int] = set()
        """Those of the next shift that it has heard since their appointment."""
        self._first_shift = -1
        """That in which it was installed in a running mesh, whose next tree may be its predecessor's."""
        self._attempt: list[Job] = []
        self._open()

    def _open(self) -> None:
        self.files = Files(self.relay.kinds)
        self._calls = self._rescues = self._asks = 0
        self._window = 0
        """The first that is still unused."""
        self._idle = self._stale = self._short = False
        self._dropped = False
        """A neighbour fell silent in the first rescue, so whoever joined it needs another."""
        self._spread = False
        """A query has taken the plan to those that lacked it."""
        self._errands: dict[int | None, list[Errand]] = {}
        """By window; under None, those of the final call."""

    @property
    def _letting_go(self) -> bool:
        return self._unfinished in _LETTING_GO and self.absence.has_neighbours

    def flash(self) -> bytes:
        return msgspec.msgpack.encode(Flash(self._around, self.link.route))

    def run(self, slot: int | None) -> Steps[None]:
        link = self.link
        link.enter(slot or 0)
        if slot:
            self.relay.plan = None
            self.absence.expect_nobody()
            self._calling = link.round + _CALLING_ROUNDS
            if not link.route.children:
                self._first_shift = link.timeline.shift(link.round)
        if link.now > link.base:
            yield TELL, link.now, self._answer([], last=True)
            yield from self._train(link.timeline.train(0))
            yield from self._train(link.timeline.train())
            link.enter(link.end)
        while True:
            if link.timeline.opens_shift(link.round) and (route := self._growth.take()):
                link.route, self.relay.listed, self._unfinished, self._briefs = route, {}, 0, True
                self._former = None
            if self._briefs:
                self.relay.brief(self._jobs)
            self._briefs = False
            # Guests may have come, or it may have rebooted, since the next tree began to grow.
            inherits = self.absence.has_neighbours or link.timeline.shift(link.round) == self._first_shift
            if link.timeline.rounds_left(link.round) in _KEEPING_ROUNDS and inherits:
                link.keeps |= not self._growth.route or self._keeps_its_tree()
            link.keeps |= (
                self._has_lost_its_heir() and link.timeline.rounds_left(link.round) in _KEEPING_ROUNDS[:3]
            )
            self._begin()
            self._jobs.start(self._upkeep())
            if not link.base and link.timeline.restart:
                self._jobs.start(self._restart())
            yield from self._jobs.run(link)
            link.enter(link.end)

    def _begin(self) -> None:
        self._open()
        self._attempt = [self._jobs.start(self._round()), self._jobs.start(self._attend())]

    def _restart(self) -> Steps[None]:
        """Round 0 tests the survey. If much of it is wrong, a new tree is quicker than mending."""
        link = self.link
        yield PAUSE, link.timeline.restart.start
        heard = self.files.heard(self.files.latest).union(
            *(each.sensors for each in self.relay.listed.values())
        )
        if len(self.absence.newly_missing(heard)) * _WRONG_SURVEY_PART <= len(self.absence.own):
            return
        for job in *self._attempt, *self.relay.calls:
            self._jobs.stop(job)
        self._growth.root()
        yield from self._growth.grow(enumerate(link.timeline.restart), lambda: None)
        link.origin = link.timeline.restart.stop
        link.route, self.relay.listed = self._growth.take() or link.route, {}
        self._begin()

    def _round(self) -> Steps[None]:
        link, relay, timeline = self.link, self.relay, self.link.timeline
        feeds = relay.open({})
        if timeline.sweeps:
            link.open_detours(self._around.ways, self._jobs)
            yield from Sweeps(link, relay, feeds).run()
            feeds = relay.after_sweeps(feeds)
        yield from self._gather(STANDING_PASS, link.origin + timeline.delay + timeline.top, feeds)
        relay.absorb_standing(feeds)
        self._follow_revisions()
        self.absence.note_silent(relay.kinds.silent(relay.named))
        if self._former and any(each and each.plan == self._former[0] for each in relay.reports.values()):
            relay.plan = self._former
        self._file(None)
        first = yield from self._settle([relay.plan[1]] if relay.plan else [])
        until = timeline.deadline - (timeline.lag(0) + 2 * timeline.beat if relay.reports else 0)
        self._idle = True
        _, finish = yield from desk.serve(link.base, first, until, self._asked, timeline.round_slots - 1)
        self._idle = False
        self._close(finish)
        if link.post:
            self._jobs.start(self._post.send())

    def _follow_revisions(self) -> None:
        """Not before the standing pass: a round's first steps are chosen while the last round still lasts."""
        old, new = self._post.edition, self._editions.current
        self._post = PostOffice(new, self.relay, self._post)
        if new.lanes != old.lanes or (not self.link.round and new.lanes != self.relay.kinds.channels):
            self.relay.plan = self._former = None
        if new.layout is not old.layout:
            new.resurvey(self._around)
            self.absence = self.absence.resurveyed(
                new.graph(self._row), new.newcomers(self._row, old.revision)
            )

    def _asked(self, ask: Ask, now: int) -> Steps[Answer]:
        self._idle, self._asks = False, self._asks + 1
        self.files.excluded = self.files.excluded.union(ask.exclude)
        answer = yield from self._settle(ask.queries)
        self._idle = True
        return answer

    def _settle(self, queries: list[bytes]) -> Steps[Answer]:
        """Rescue and ask until one set of readings answers every query, or time is short."""
        link, files = self.link, self.files
        while True:
            yield PAUSE, link.now
            self._post.screen(files)
            best, latest = files.best(queries), files.latest
            usable = len(files.heard(latest) - files.excluded)
            served = len(files.heard(best) - files.outdated)
            in_time = link.now + self._pass_slots() * 3 // 4 <= link.base + link.timeline.deadline
            has_time = in_time and bool(self.relay.reports)
            urgent = self._dropped or (not self._rescues and self.absence.has_a_new_cut)
            # Rescues must not use up a round in which it cannot yet answer for most of those that it has.
            ask_first = has_time and (2 * served < usable or (self._short and not urgent))
            errands = [] if ask_first else self._wanted()
            if self._short and has_time and not errands:
                yield from self._query(queries)
            elif errands:
                yield TELL, link.now, replace(self._answer(queries, last=False), mending=True)
                yield from self._rescue(errands)
            elif has_time and (best.answered(queries) < len(queries) or usable > served):
                clean = files.excluded.isdisjoint(latest.contributors.sensors)
                yield from self._query(
                    [query for query in queries if not clean or query not in latest.summaries]
                )
            else:
                return self._answer(queries, last=not in_time)

    def _wanted(self) -> list[Errand]:
        """The errands for the next window that a call can still reach, if it is worth waiting for."""
        link, timeline, files = self.link, self.link.timeline, self.files
        lead = 3 * timeline.beat if self.relay.reports else 0
        while (
            self._window < len(timeline.windows)
            and link.origin + timeline.windows[self._window] < link.now + lead
        ):
            self._window += 1
        if self._window == len(timeline.windows) or self._letting_go:
            return []
        heard = files.heard(files.latest)
        missing = self.absence.newly_missing(heard) - files.excluded
        lately = self.absence.lately_missing(heard, link.round)
        # Those that have had their helpers in this round, or in earlier ones, are most likely dead.
        lack = len(missing - self.relay.kinds.silent(files.named).keys() if self._rescues else missing)
        hopeful = self.absence.lately_missing(heard, link.round, _HELD_ROUNDS)
        # Its neighbours' sensors get one rescue. More would make its own late, and all who wait for it.
        own = len(self.absence.own.intersection(hopeful))
        lack += own * (own * _LARGE_PART > len(heard)) if self._rescues else len(hopeful)
        back = timeline.search(link.origin, self._window).reply(timeline.top)
        # The stations may need as many passes as in the last round. Only a large gap is worth risking those.
        # Where links fade, any pass may take as long again as the sweeps did.
        passes = max(1, self._usual_asks - self._asks) * (self._pass_slots() + timeline.top // 2)
        if back + passes + timeline.delay > link.limit:
            # A further try must leave time for one pass, or nothing could be said of those it has.
            back += bool(self._rescues) * self._pass_slots()
            lack *= (len(missing) + own) * _LARGE_PART > len(heard) and back < link.limit
        if lack < _WORTH_A_WINDOW[self._rescues]:
            return []
        return self.absence.offers(
            {*missing, *lately}, heard, bool(self._rescues), link.round, not self._window
        )

    def _call(self, call: Call) -> list[Feed]:
        self._calls += 1
        return self.relay.pass_on(self._jobs, CALL | frames.called_pass(self._calls), call)

    def _gather(self, number: int, cell: int, feeds: list[Feed]) -> Steps[None]:
        link = self.link
        closing = yield from uplink.gather(
            link, number | AGGREGATOR, cell, feeds, link.base + link.timeline.deadline
        )
        yield from uplink.close(link, number | AGGREGATOR, closing, feeds)
        # A standing pass also waits for forwarders, and for the dead. A fade is soon over.
        recurs = STANDING_PASS < number < RESCUE_PASS and not link.timeline.sweeps
        self._overrun = (closing - cell) // (1 if recurs else 4)

    def _next_query(self, queries: list[bytes]) -> Call:
        """Replies begin when the call will have reached the furthest aggregator."""
        link, timeline = self.link, self.link.timeline
        hurried = (link.now - link.base) * _HURRIED_PART > timeline.round_slots
        span = self.relay.span
        start = link.now - link.origin + 2 * timeline.beat + timeline.descent(span) + (span >> hurried)
        return Call(Purpose.QUERY, start, queries, forget=sorted(self.files.excluded), hurried=hurried)

    def _pass_slots(self) -> int:
        link = self.link
        end = link.origin + self._next_query([]).start
        return end + self._overrun - link.now if self.relay.reports else 0

    def _query(self, queries: list[bytes]) -> Steps[None]:
        link, call, plan = self.link, self._next_query(queries), self.relay.plan
        if self._stale and plan and queries[:1] == [plan[1]]:  # It may leave no time for a final call.
            call, self._spread = call._replace(plan=plan[0]), True
        feeds = self._call(call)
        cell = link.origin + call.start
        yield from self._gather(frames.called_pass(self._calls), cell, feeds)
        self.relay.absorb_answers(feeds)
        self._file(queries)

    def _file(self, queries: list[bytes] | None) -> None:
        relay = self.relay
        report, parts = relay.merged(queries)
        self._stale |= report.stale
        self._short = report.short and queries is None
        self.files.named = relay.named
        asked = queries if queries is not None else [relay.plan[1]] if relay.plan else []
        try:
            self.files.add(report.contributors, asked, parts)
        except (DecodeError, IndexError):
            self.files.add(report.contributors, [], parts)

    def _rescue(self, errands: list[Errand]) -> Steps[None]:
        link, relay, timeline, window = self.link, self.relay, self.link.timeline, self._window
        errands = _one_each(errands, self._beacons())  # The final call may come too late for a wave.
        self._errands[window], self._window, self._rescues = errands, window + 1, self._rescues + 1
        feeds = self._call(Call(Purpose.RESCUE, window, errands=errands))
        feeds += relay.waved(window, errands)
        times = timeline.search(link.origin, window, search_depth(errands, timeline))
        feeds += yield from run_errands(link, self._around, window, errands)
        yield from self._gather(RESCUE_PASS, times.reply(timeline.top), feeds)
        self._dropped = not window and any(feed.heard and feed.body is None for feed in feeds)
        if relay.absorb_rescued(feeds):
            self._short = self._stale = True

    def _answer(self, queries: list[bytes], last: bool) -> Answer:
        link, files, own = self.link, self.files, self.absence.own
        file = files.best(queries)
        queries, heard = queries[: file.answered(queries)], files.heard(file) - files.outdated
        summaries, blank = files.answer(file, queries)
        # A battery's charge holds under any revision, for as long as its sensor is in the roster.
        expected = self._post.edition.expected(files.outdated)
        charges = self.relay.kinds.charges(files.named)
        return Answer(
            gateway=self._row,
            round=link.round,
            slot=link.now - link.base,
            queries=queries,
            summaries=summaries,
            missing=sorted(own - heard),
            guests=sorted(heard - own),
            no_reading=sorted(blank),
            branches=len(self.relay.reports),
            pass_slots=self._pass_slots(),
            last=last,
            charges=[each for each in charges if each[0] not in files.outdated or expected[each[0]]],
            revision=self._post.edition.revision,
            outdated=len(files.outdated),
            roll=roll_of(heard),
        )

    def _close(self, finish: Finish | None) -> None:
        link, relay = self.link, self.relay
        changed = (
            finish is not None and bool(finish.plan) and (relay.plan is None or finish.plan != relay.plan[1])
        )
        # Without time for a final call, a new plan would undo the query's work. It waits for one round.
        late = link.end - link.now <= 2 * link.timeline.lag(0)
        self._deferred = changed and self._spread and late and not self._deferred
        changed &= not self._deferred
        if finish is not None and changed:
            self._former, relay.plan = relay.plan, ((self._row, link.round), finish.plan)
        self._usual_asks = max(self._asks, 2 * (relay.plan is None))
        # A verdict may cover those that the last pass lost. The next round must still miss them.
        self.absence.close_round(link.round, self.files.heard_in_any(), finish.unreached if finish else None)
        heard = self.files.heard(self.files.latest)
        if finish or not self._letting_go:
            # Those that no rescue was held for can still find a way for the next round.
            lately = [] if self._rescues else self.absence.lately_missing(heard, link.round)
            self._errands[None] = _one_each(
                self.absence.offers(lately, heard, False, link.round), self._beacons()
            )
            self._call(self._final(changed or self._stale, self._errands[None]))
        else:
            self.absence.expect_nobody()
        # A final call in the second half of the round may not get all the way.
        self._briefs = (changed or self._stale) and link.end - link.now < link.now - link.base
        self._unfinished = 0 if finish else self._unfinished + 1

    def _beacons(self) -> list[Errand]:
        """These errands go out with each call that has a wave, as one wave may be lost."""
        return self.absence.beacons(self.files.heard(self.files.latest), self.link.round, self._rescues > 0)

    def _final(self, with_plan: bool, errands: list[Errand]) -> Call:
        plan = self.relay.plan if with_plan else None
        return Call(Purpose.FINAL, 0, [plan[1]] if plan else [], plan[0] if plan else None, errands=errands)

    def _attend(self) -> Steps[None]:
        """In each window, show its children that the way is open."""
        link, relay, timeline = self.link, self.relay, self.link.timeline
        for window, start in enumerate(timeline.windows):
            yield PAUSE, link.origin + start - 4 * timeline.beat
            if self._idle and not self._letting_go:
                self._call(Call(Purpose.HOLD))
            yield PAUSE, link.origin + start
            done = None in self._errands
            errands = relay.errands_below(self._errands.get(None if done else window, []))
            if self._letting_go and not done:
                continue
            way = Way.DONE if done else Way.OPEN
            wave = Wave(way, [errand for own in errands.values() for errand in own])
            yield from waves.send(link, start, wave, WAVE_REPEATS if link.route.children else 0)
            if done:
                yield from run_errands(link, self._around, window, self._errands[None])
                return

    def _ring(self) -> Steps[None]:
        """While it is calling, the round's first train of beacons is its own."""
        link, timeline = self.link, self.link.timeline
        yield PAUSE, link.base + timeline.train(0)
        if not link.route.proven_children():
            self._calling = link.round
        if self._calling >= link.round and timeline.rings:
            yield from self._train(timeline.train(0))

    def _upkeep(self) -> Steps[None]:
        link, timeline = self.link, self.link.timeline
        self._jobs.start(self._ring())
        for start in timeline.ticks:
            self._jobs.start(waves.send(link, start, Wave(Way.OPEN), 1))
        steps = timeline.growth(link.round)
        if steps and steps[0][0] == 0 and not self._keeps_its_tree():
            self._growth.root()
        if self._growth.route:  # Not if it keeps its tree, or has booted since the first step.
            yield from self._growth.grow(steps)
        yield PAUSE, link.base + timeline.train()
        own = errands_for([each for sent in self._errands.values() for each in sent], [link.node])
        if trains := {each.means for each in own if each.means >= Means.BEACONS}:
            helper = Means.BEACONS in trains
            yield from beacons.train(link, link.base + timeline.train(), self._around.links, helper)
        elif self._calling >= link.round:
            yield from self._train(timeline.train())

    def _has_lost_its_heir(self) -> bool:
        """Whether a neighbour has fallen silent since it was given the next shift."""
        coming = self._growth.route.children if self._growth.route else {}
        heirs = {node for node, child in coming.items() if child.aggregator}
        heard = self.link.route.proven_children()
        self._heirs = heirs & (self._heirs | heard)
        return not self._heirs <= heard

    def _keeps_its_tree(self) -> bool:
        """A new tree stops soon beyond its own mesh, so it would cut many guests off for a round or two."""
        shift = self.link.round // self.link.timeline.shift_rounds
        return self.absence.guests * _LARGE_PART > len(self.absence.own) and (shift + 1) % _HOSTING_SHIFTS > 0

    def _train(self, start: int) -> Steps[None]:
        link = self.link
        if link.base + start >= link.now and any(
            child.standing != Standing.PROVEN or not self._calls for child in link.route.children.values()
        ):
            yield from beacons.train(link, link.base + start, self._around.links)


def _one_each(first: list[Errand], second: list[Errand]) -> list[Errand]:
    """A helper has one errand in a call. The second list wins."""
    return list({each.helper: each for each in (*first, *second)}.values())
