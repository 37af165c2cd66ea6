"""A gateway's part in collecting one round: the standing pass, the fallback, and the passes that it calls."""

from collections import ChainMap, deque
from collections.abc import Callable, Iterable, Mapping, Set
from contextlib import suppress
from typing import Final

from oddspan.errors import DecodeError
from oddspan.mesh.census import Probing
from oddspan.mesh.collect import cargo as cargoes
from oddspan.mesh.collect import trunk
from oddspan.mesh.collect.cargo import Cargo, Topic
from oddspan.mesh.collect.feeders import Feeders, Reach
from oddspan.mesh.collect.parent import Parent
from oddspan.mesh.collect.reports import Question, QuestionId, Report
from oddspan.mesh.collect.trunk import EVEN, Call, Offers, TrunkPass
from oddspan.mesh.collect.values import Kinds
from oddspan.mesh.gateway.contributions import NOBODY, Contributions, Contributors
from oddspan.mesh.gateway.trees import Aggregators
from oddspan.mesh.mac import detours, frames
from oddspan.mesh.mac.hopping import SLOW_BEAT
from oddspan.mesh.mac.link import FRAGMENT_BYTES, Link, Message
from oddspan.mesh.notes import ClusterRoster
from oddspan.mesh.planner import escorts
from oddspan.mesh.planner.spines import SPINE_BYTES
from oddspan.mesh.planner.trunk import Traffic, usual_bytes
from oddspan.mesh.routes import Branch, Route, ScheduleNotice, TrunkRole
from oddspan.mesh.timetable import USUAL_SWEEPS
from oddspan.protocol.radio import Steps

_FINAL_PATIENCE_PART: Final = 5
"""A final call is offered to a neighbour for one part in so many of a round."""
_MOST_STRETCH: Final = 12 * EVEN
_BYTE_SLOTS: Final = 0.8 / FRAGMENT_BYTES
"""What each byte at the top adds to a hop. Half way down the trunk, a report is two thirds as long."""
PASS_UC: Final = 350
"""A relay takes a call and an answer and passes both on. Each has an acknowledgement, a tally, a stay and
about two idle beats."""
_PRIOR_ROUNDS: Final = 8
"""It starts as if it had seen so many without a break."""
_MEETING_SLOTS: Final = 5
"""However short the beat, a call spends so many on each hop beside its frames, with the receiver's stay."""
_GLANCE_SLOTS: Final = 25
"""While it mends, it looks at the wire so often."""
_TRAFFIC_MEMORY: Final = 0.97
"""The weight that earlier rounds keep."""


class Collector:
    def __init__(self, link: Link, kinds: Kinds, sensors: int, row: int, value_bytes: float = 0) -> None:
        self._link, self._kinds, self.sensors, self._row = link, kinds, sensors, row
        self._value_bytes = value_bytes
        self._parent = Parent(link, kinds.count)
        self.aggregators = Aggregators()
        self.questions: dict[QuestionId, list[bytes]] = {}
        """The standing plans that aggregators may hold, and this round's calls."""
        self.traffic = Traffic()
        self._rounds = _PRIOR_ROUNDS
        """For which it has counted breaks. At first it takes their plain mean, which finds fades sooner."""
        self.stretch = EVEN
        """Of the standing pass."""
        self._call_stretch = EVEN
        self._sweeps = USUAL_SWEEPS
        self._routes: Mapping[int, Route] = {}
        self._breaks = deque[set[int]](maxlen=4)
        """Where the trunk was broken in each of the last rounds."""
        self._unsent: Question | None = None
        """A standing plan for which the last round had no time."""
        self._plans: dict[int, QuestionId] = {}
        """The standing plan that each aggregator has last answered."""
        self.new_files: Callable[[Kinds], Contributions] = Contributions
        self._open(None)

    def _open(self, role: TrunkRole | None) -> None:
        self.feeders, self._offers = Feeders(role, self._link.timetable), Offers()
        self._span = role.span if role else 0
        """As planned."""
        self.unfinished: set[int] = set()
        """The neighbours that have said that more will come."""
        self.eager = True
        """Whether the whole trunk listens for an early call."""
        self.orderly = False
        """Whether the last call's pass ended as no more could come, and not for want of time."""
        self._awaited: set[int] = set()
        """The neighbours that have yet to answer in this pass."""
        self._given_up: set[int] = set()
        """The aggregators that a pass has had to get round, and has then lacked."""
        self.dropped: set[int] = set()
        """Those that a pass has awaited in vain. The next ends without them."""
        self._number = self._asking = 0
        """Of its last call, and of the last that put a question."""
        self.cargo, self.files = Cargo({}, {}, []), self.new_files(self._kinds)
        self.files.named = self.cargo.values
        self.reports: list[Report] = []
        """Of all this round's passes, the latest first."""
        self.standing: list[Report] = []
        """Those that came before any call."""
        self._filed: dict[QuestionId, list[Report]] = {}
        """The reports whose sum is on file, by what they answer."""
        self._asked: set[QuestionId] = set()
        """The last call's question, if there has been one."""
        self.present = NOBODY.sensors
        """The sensors in the reports of the last pass, and in earlier ones that answer the same."""
        self._before = NOBODY.sensors
        """The same before the last call, whose query was made for those. Their sum is filed too."""
        self.marks = NOBODY.marks
        self.withheld = NOBODY.sensors
        """These two are of any report."""
        self.calls, self.call_due = 0, self._link.timetable.fallback_end(self._sweeps)
        self._bytes = self._longest = 0
        self.awaits_fallback = False
        """Whether it still lacked a sensor at the end of the standing pass."""
        self._lateness = 0
        """Of the last report of the standing pass."""
        self.direct = frozenset[int]()
        """The keys of the values that came from its own cluster."""
        self.is_asked: Callable[[], Steps[bool]] | None = None
        """While it mends: whether a query has come. That ends any wait, once the trunk can be called."""

    @property
    def deadline(self) -> int:
        return self._link.timetable.deadline

    @property
    def fade_slots(self) -> int:
        """What a way down the trunk may well take beyond its time."""
        return 3 * detours.period(self._link.timetable) * self.traffic.fading

    @property
    def guarded_until(self) -> int:
        """Where links fade, a later call would find the escorts asleep, and one fade would end it."""
        timetable = self._link.timetable
        fading = escorts.late_call(timetable) + 2 * detours.period(timetable)
        return fading if self.traffic.fading else self.deadline

    @property
    def detoured(self) -> set[int]:
        return {node for topic, node in self.cargo.notes if topic == Topic.DETOURED}

    @property
    def skipping(self) -> set[int]:
        """Those of them whose detours have got past their parents. Their notes have a byte."""
        return {node for node in self.detoured if self.cargo.notes[Topic.DETOURED, node]}

    def has_heard(self, node: int) -> bool:
        """Directly, in this round."""
        return self.has_heard_in_cells(node) or self._link.has_heard(node)

    def has_heard_in_cells(self, node: int) -> bool:
        return self._parent.has_heard(node)

    def standing_pass(self, routes: Mapping[int, Route], notice: ScheduleNotice | None) -> Steps[None]:
        link, timetable, route = self._link, self._link.timetable, routes[self._link.node]
        self._routes = routes
        self._sweeps = route.sweeps
        self._open(route.role)
        self.questions = {name: queries for name, queries in self.questions.items() if not name[2]}
        yield from self._parent.collect(route, self.cargo, notice)
        detours.open_round(link, route)
        link.tasks += (self._offers, Probing(link)) if link.in_census else (self._offers,)
        yield from self.listen(timetable.backups.stop)
        self._awaited = {child.node for child in self.feeders.branches(Reach.SILENT)}
        self.direct = frozenset(self.cargo.values)
        self._appoint(
            trunk.standing_times(timetable, self._span, self.stretch), self.feeders.branches(Reach.SILENT)
        )
        while self._awaited and (
            messages := (yield from link.receive(range(link.now, timetable.trunk_end - 1)))
        ):
            self._unpack(messages)
        self.file()
        self.stretch = self._stretch(self.stretch)

    def _appoint(self, times: TrunkPass, branches: Iterable[Branch]) -> None:
        for node, gap in branches:
            self._link.appoint(node, self._link.node, times.due(gap))

    def listen(self, until: int, enough: Callable[[], bool] = lambda: False) -> Steps[None]:
        link = self._link
        while self.is_asked and (glance := max(link.now + _GLANCE_SLOTS, self.call_due)) < until:
            yield from self._listen(glance, enough)
            if enough() or link.now >= until or (yield from self.is_asked()):
                return
        yield from self._listen(until, enough)

    def _listen(self, until: int, enough: Callable[[], bool]) -> Steps[None]:
        """Mains power lets it listen in every slot."""
        link = self._link
        while not enough() and (messages := (yield from link.receive(range(link.now, until)))):
            self._unpack(messages)

    def _unpack(self, messages: list[Message]) -> None:
        number = self._link.round
        for sender, _, body in (each for each in messages if each.kind == frames.CARGO):
            try:
                cargo = cargoes.decode(body, sender, self._kinds.count, number)
            except DecodeError:
                continue
            if cargo.reports:
                cargo.reports = list(filter(self._is_news, self.feeders.note(sender, cargo.reports)))
                self.eager &= cargo.eager
                if not self.calls:
                    due = self._link.timetable.backups.stop + self._span * self.stretch // EVEN
                    self._lateness = max(0, self._link.now - due)
            self.cargo.add(cargo, copies=True)
            if cargo.call == self._asking:
                self.unfinished = self.unfinished | {sender} if cargo.more else self.unfinished - {sender}
                self._awaited.discard(sender)
                if self._asking:
                    self._offers.note_answer(sender)
            if sizes := [sum(map(len, each.summaries)) for each in cargo.reports if each.stray is None]:
                self._bytes, self._longest = self._bytes + sum(sizes), max(self._longest, len(body))
            for (topic, node), note in cargo.notes.items():
                with suppress(DecodeError):
                    if topic == Topic.CLUSTER:
                        self.aggregators.learn(node, ClusterRoster.decode(note, node))

    def _is_news(self, report: Report) -> bool:
        """A copy from an earlier pass does not show that its sensors are still there."""
        earlier = (each for each in self.reports if each.question == report.question)
        is_old = bool(self._asked) and report.question not in self._asked
        return not (is_old and self.aggregators.of([report]) <= self.aggregators.of(earlier))

    def file(self) -> None:
        """File the last pass's reports, each with those of earlier passes that answer the same question.

        Calling this again adds what has come since.
        """
        fresh = self.cargo.reports
        self.reports = [*fresh, *(each for each in self.reports if each not in fresh)]
        self.standing = self.standing if self.calls else self.reports
        names = {each.question for each in fresh} | self._asked
        known = (
            (each, self.aggregators.contributors(each.label))
            for each in self.reports
            if each.question in names
        )
        counted = sorted(((a, b) for a, b in known if b), key=lambda each: -len(each[1].sensors))
        self.present = NOBODY.sensors.union(*(each.sensors for _, each in counted))
        self.marks = self.marks.union(*(each.marks for _, each in counted))
        self.withheld = self.withheld.union(*(each.label.withheld for each, _ in counted))
        for name in dict.fromkeys(report.question for report, _ in reversed(counted)):
            if name in self.questions:
                own = [each for each in counted if each[0].question == name]
                if (same := [each for each in own if each[1].sensors <= self._before]) and same != own:
                    self._add_up(name, same)
                self._add_up(name, own)

    def _add_up(self, name: QuestionId, counted: list[tuple[Report, Contributors]]) -> None:
        """Leaves out each report that shares a sensor with an earlier one.

        What the same sensors have answered to other questions goes in the same file.
        """
        queries, whole, parts = self.questions[name], NOBODY, []
        for report, each in counted:
            if len(report.summaries) == len(queries) and whole.sensors.isdisjoint(each.sensors):
                whole = Contributors(*(a | b for a, b in zip(whole, each, strict=True)))
                parts.append(report)
        with suppress(DecodeError):
            self.files.add(whole, queries, [list(each.summaries) for each in parts])
            self._filed[name] = parts
        if parts and self.calls and self.files.verdict_calls:
            known = ChainMap(*(each.answers for each in self.reports))
            for other in sorted(self.questions.keys() - {name}):
                with suppress(KeyError, IndexError, DecodeError):
                    theirs = [list(known[each.label, other]) for each in parts]
                    self.files.add(whole, self.questions[other], theirs)

    def _pose(self, queries: list[bytes], unheard: bool) -> tuple[Question, frozenset[int]]:
        """A question that has been put before keeps its name, and goes only to those whose answers lack."""
        called = self._called(unheard)
        for name in reversed(() if self.files.excluded - self.withheld else self.questions):
            lacking = called - self.aggregators.of(self._filed.get(name, ()))
            if self.questions[name] == queries and lacking:
                return Question(name, queries), frozenset(lacking if name in self._filed else ())
        # The call may reach one whose report got stuck on its way. Its answer would not fit the others.
        only = called if self.aggregators.unheard(self.reports) - called else ()
        return Question((self._row, self._link.round, self.calls), queries), frozenset(only)

    def _called(self, unheard: bool) -> set[int]:
        aggregators = self.aggregators
        return aggregators.of(self.reports) | (aggregators.unheard(self.reports) if unheard else set())

    def _reach(self, unheard: bool) -> Reach:
        """A stray that is only a copy shows a link whose acknowledgements fail. A call then needs its way, or
        detours. An installer's detours may be as dead as that link."""
        if unheard:
            return Reach.SILENT
        merged = self.aggregators.of(each for each in self.standing if each.stray is None)
        is_guarded = self._link.detours and all(
            each.stray is None or each.label.schedule[1] >= 0 for each in self.reports
        )
        enough = is_guarded and not self.calls and self.aggregators.of(self.reports) <= merged
        return Reach.TRUNK if enough else Reach.STRAYS

    def _height(self, unheard: bool) -> int:
        """The greatest lead in a call's tree."""
        reach = self._reach(unheard)
        heights = (each.height for each in self.reports if reach or each.stray is None)
        return max(self._span * unheard, max(heights, default=0))

    def pass_slots(self, query_bytes: int, unheard: bool = False) -> int:
        """From now until the replies to a call would be in."""
        span, beat = self._height(unheard), self._link.timetable.beat
        if not span:
            return 0
        hop = max(beat, _MEETING_SLOTS) + 1 + query_bytes // FRAGMENT_BYTES
        down = max(trunk.call_due(0, span), span * hop // (beat + 5))
        if (now := self._link.now) in (lull := trunk.lull(self._link.timetable, self.call_due)):
            down += min(lull.stop - now, span * (SLOW_BEAT - 1) * beat // (2 * (beat + 5)))
        return max(0, self.call_due - now) + down + span * self._call_stretch // EVEN + 2 * beat

    def passes_left(self, fading: bool = False) -> int:
        """How many there is time for, if each has to wait for a branch. Fades make each twice as long."""
        slots = self.pass_slots(0, unheard=True)
        waiting = max(trunk.LATE_BEATS * self._link.timetable.beat, slots if fading else 0)
        return (self.deadline - self._link.now) // (slots + waiting)

    def ask(
        self,
        queries: list[bytes],
        unheard: bool,
        patience: int,
        behind: Set[int],
        overrun: Callable[[], None],
    ) -> Steps[None]:
        """`patience` is how long after its time a reply is still awaited. Those `behind` await letters.

        `overrun` is called if the pass is still under way when the downlink is due.
        """
        link, reach, queries = self._link, self._reach(unheard), self.files.on_air(queries)
        branches, span = self.feeders.branches(reach), self._height(unheard)
        carried = [*queries, *(self._unsent.queries if self._unsent else ())]
        top = link.now + self.pass_slots(sum(map(len, carried)), unheard)
        self.calls, self._number = self.calls + 1, self._number + 1
        self._asking, link.is_asked = self._number, True
        question, only = self._pose(queries, unheard)
        # What a node sends when it gives up on a branch needs time to get here, if the pass can spare that.
        late_slots = trunk.LATE_BEATS * link.timetable.beat
        latest = min(self.deadline, max(self.deadline - late_slots, top + 2 * late_slots))
        end = min(top + patience, latest)
        start = min(top, end) - span * self._call_stretch // EVEN
        times = TrunkPass.between(start, end, span, self._call_stretch)
        self.questions[question.name], self._asked, self._before = queries, {question.name}, self.present
        self.cargo.reports, self._longest, self.unfinished = [], 0, set()
        unwanted = self.files.excluded - self.withheld
        outdated = unwanted & self.files.outdated & behind
        call = Call(self._number, question, False, times, unwanted - outdated, only)
        call, end = (
            call._replace(outdated=outdated, reach=reach, plan=self._unsent),
            trunk.late_end(link, times),
        )
        self._offers.make(link, call, branches, self.call_due, times.limit(0))
        self._appoint(times, branches)
        self._awaited, self._unsent = {each.node for each in branches}, None
        wanted = (only or self._called(unheard)) - self._given_up - self.dropped

        def lacking() -> Set[int]:
            return wanted - self.aggregators.of(
                each for each in self.cargo.reports if each.question == question.name
            )

        def is_over() -> bool:
            return not (self._awaited or self.unfinished) or (bool(self.cargo.reports) and not lacking())

        def is_got_round() -> bool:
            return (
                not self.traffic.fading
                and bool(self.cargo.reports)
                and lacking() <= self._passed(self.cargo.reports)
            )

        def wait(until: int, enough: Callable[[], bool]) -> Steps[None]:
            yield from self.listen(min(until, link.timetable.downlink), enough)
            if until > link.timetable.downlink and not enough():
                overrun()
                yield from self.listen(until, enough)

        self.call_due = times.top
        yield from wait(min(end, times.end), lambda: is_over() or is_got_round())
        # What is left without a branch is likely to need a call of its own.
        if times.end < latest and not self._awaited and 2 * len(lacking()) < len(wanted):
            end = min(end, times.end)
        yield from wait(end, lambda: is_over() or is_got_round())
        self.orderly = is_over() or is_got_round()
        # They may be alive after all, and just behind.
        yield from wait(min(end, link.now + detours.period(link.timetable)), is_over)
        self._given_up |= lacking() & self._passed(self.cargo.reports)
        self.dropped = {*lacking(), *self.dropped} - self.aggregators.of(self.cargo.reports)
        self._call_stretch = self._stretch(self._call_stretch)
        self.file()

    def _passed(self, reports: Iterable[Report]) -> set[int]:
        """The nodes of the trunk that one of these reports has had to get round."""
        roles = (self._routes[node].role for node in self._routes.keys() & {each.stray for each in reports})
        return {role.parent for role in roles if role}

    @property
    def may_return(self) -> bool:
        """Whether a pass has lacked aggregators that may well be alive."""
        return bool(self.dropped - self._given_up)

    def lost_branches(self) -> set[int]:
        """The aggregators that have not reported, and may well be alive."""
        return self.aggregators.unheard(self.reports) - self._passed(self.reports)

    @property
    def _is_prompt(self) -> bool:
        return not (self.unfinished or self.feeders.all - self.feeders.prompt)

    def early_calls(self, query_bytes: int) -> tuple[int, int] | None:
        """For an eager trunk that lacks nobody: `pass_slots`, and how many passes fit with some slack."""
        now, start = self._link.now, max(self._link.now, self._link.timetable.trunk_end)
        slots = self.pass_slots(query_bytes) - max(0, self.call_due - now)
        if not (self.eager and self._is_prompt and slots > 0) or self._number:
            return None
        return start - now + slots, (self.deadline - start) * 3 // 4 // slots

    def call_early(self, ready: bool) -> None:
        """An eager trunk is called now, or is told to sleep until the fallback is over."""
        due, self.call_due = self.call_due, self._link.now
        if not (ready and self._is_prompt):
            self._offer_hold(due)

    def hold(self, until: int) -> Steps[None]:
        """Let the trunk sleep until then."""
        self._offer_hold(until)
        yield from self._link.send(*self._offers.outgoing)

    def keep_awake(self, until: int, plan: Question | None) -> Steps[None]:
        """Put the final call off. It may then not get to the trunk's end, so a new plan goes ahead."""
        link, start = self._link, max(self._link.now, self.call_due)
        if plan:
            self._number += 1
            call = Call(self._number, None, False, TrunkPass(start, start, EVEN), plan=plan)
            self._offers.make(link, call, self.feeders.branches(Reach.SILENT), self.call_due, until)
            self.call_due = start
        yield from self.listen(until)

    def _offer_hold(self, until: int) -> None:
        link, self._number = self._link, self._number + 1
        call = Call(self._number, None, False, TrunkPass(until, until, EVEN))
        self._offers.make(
            link, call, self.feeders.branches(Reach.SILENT), self.call_due, (link.now + until) // 2
        )
        self.call_due = until

    def is_held(self, plan: QuestionId) -> bool:
        """By every aggregator but the dead. One that is unheard keeps its last in flash."""
        answered = [each for each in self.reports if not each.question[2]]
        for report in answered:
            self._plans |= dict.fromkeys(self.aggregators.of([report]), report.question)
        unheard = self.aggregators.unheard(self.reports) - self.aggregators.mourned.keys()
        kept = (self._plans.get(node) == plan for node in unheard)
        return {each.question for each in answered} == {plan} and all(kept)

    def end(
        self, plan: Question | None, notice: ScheduleNotice | None, summons: int, in_fleet: bool
    ) -> Steps[None]:
        """The final call, which may bring a new standing plan.

        One that would reach only part of the trunk goes with the next round's first call. Two plans in one
        round cost a further pass, which would make that round late too. But `in_fleet` the other meshes take
        the plan, so to keep the old one is sure to cost that pass.
        """
        link, self._parent.summons = self._link, summons
        late = link.now + self.pass_slots(0) // 2 + 2 * self._lateness + self.fade_slots > link.end
        is_new = plan and all(each.question != plan.name for each in self.standing)
        self._unsent = plan if is_new and late and not in_fleet else None
        unread = frozenset[int]().union(*(self.aggregators.unread(each.label) for each in self.reports))
        call = Call(
            0, None, True, TrunkPass(0, 0, self.stretch), notice=notice, unread=unread, summons=summons
        )
        call = call._replace(eager=self.traffic.eager, plan=None if self._unsent else plan)
        start, timetable = max(link.now, self.call_due), link.timetable
        until = max(timetable.downlink, start + (3 * SLOW_BEAT + 2 * len(self.feeders.all)) * timetable.beat)
        until = min(until, start + timetable.busy_slots // _FINAL_PATIENCE_PART)
        self._offers.make(link, call, self.feeders.branches(Reach.SILENT), self.call_due, until)
        yield from link.send(*self._offers.outgoing)
        self._note_traffic()

    def _note_traffic(self) -> None:
        """A lost branch is one break, however large. A stray that is only a copy is none."""
        merged = self.aggregators.of(each for each in self.standing if each.stray is None)
        needed = (each.stray for each in self.standing if not self.aggregators.of([each]) <= merged)
        broken = {node for node in needed if node is not None} | self.detoured
        unheard, known = self.aggregators.unheard(self.standing), set[int]().union(*self._breaks)
        self._breaks.append(broken | unheard)
        usual = 2 * usual_bytes(self.sensors / 2)
        breaks = max(len(broken - known), bool(unheard - known))
        now = Traffic(1 + self.calls, self._bytes / usual, breaks, self.awaits_fallback)
        if self._value_bytes:  # A usual trunk has two ways. More break more often, though no link fades.
            now = now._replace(breaks=2 * now.breaks / max(2, len(self.feeders.prompt)))
        self._rounds += 1
        memory = _TRAFFIC_MEMORY
        memories = memory, memory, min(memory, 1 - 1 / self._rounds), memory
        self.traffic = Traffic(
            *(m * (a - b) + b for m, a, b in zip(memories, self.traffic, now, strict=True))
        )

    def patience(self, slots: int, unheard: bool) -> int:
        """For a pass of so many: the time for its retries, and for a detour to be woken and to serve.

        Whatever has delayed the standing pass will likely delay the call and its answers too, unless it was
        the wait for the `unheard`.
        """
        link, timetable = self._link, self._link.timetable
        asleep = max(0, escorts.late_call(timetable) - link.now)
        detour = (asleep + 2 * detours.period(timetable)) * bool(link.detours)
        return max(slots // 4, detour) + 2 * self._lateness * (not unheard)

    @property
    def room_bytes(self) -> int:
        """As in an Answer. There is no limit where no call fits the round, as only a plan can then decide."""
        timetable, span = self._link.timetable, self._span
        call_slots = self.pass_slots(0) - max(0, self.call_due - self._link.now)
        if not span or timetable.fallback_end(self._sweeps) + call_slots > timetable.deadline:
            return 0
        slots = self._hop_slots(self._planned_bytes) * (timetable.trunk_end - timetable.backups.stop) / span
        return max(FRAGMENT_BYTES, int((slots - self._hop_slots(0)) / _BYTE_SLOTS))

    @property
    def _planned_bytes(self) -> float:
        """Of the longest report that the gaps allow for."""
        half = self.sensors / 2
        return max(usual_bytes(half), min(SPINE_BYTES, self._value_bytes * half))

    def _hop_slots(self, top_bytes: float) -> float:
        return self._link.timetable.beat + 3 + _BYTE_SLOTS * top_bytes

    def _stretch(self, before: int) -> int:
        """For the next pass of the same kind."""
        if not self._longest:
            return before
        ratio = self._hop_slots(self._longest) / self._hop_slots(self._planned_bytes)
        return min(_MOST_STRETCH, max(EVEN, round(EVEN * ratio), before - 1))
