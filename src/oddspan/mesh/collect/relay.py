"""A sensor's part in the passes: as a node of the trunk, or because it has carried a stray report."""

from collections.abc import Iterable, Sequence, Set
from contextlib import suppress
from functools import partial
from typing import Final, NamedTuple

from oddspan.errors import DecodeError
from oddspan.mesh.collect import cargo as cargoes
from oddspan.mesh.collect import trunk
from oddspan.mesh.collect.cargo import Cargo
from oddspan.mesh.collect.feeders import Feeders, Reach
from oddspan.mesh.collect.members import Members
from oddspan.mesh.collect.reports import UNASKED, Question, QuestionId, Report, strayed
from oddspan.mesh.collect.trunk import EVEN, Call, Offers, TrunkPass
from oddspan.mesh.collect.values import Kinds
from oddspan.mesh.mac import detours, frames
from oddspan.mesh.mac.hopping import SLOW_BEAT, beats_of
from oddspan.mesh.mac.link import Link, Message, Outgoing
from oddspan.mesh.routes import Branch, Route, TrunkRole
from oddspan.mesh.timetable import MOST_SWEEPS
from oddspan.protocol.radio import Steps

_FINAL_PATIENCE_PART: Final = 4
"""A final call is offered to a child for one part in so many of a round. Longer outlasts more fades."""
_CARRIER_PATIENCE_PART: Final = 5
"""The same for awaiting a first call, where a sensor has only carried another's report."""
_LEAST_BEATS: Final = 3
"""However late it is, a call is awaited and offered for so many slow beats."""
_RIDING_BYTES: Final = 400
"""Longer notes follow the report in a message of their own. With it they would make it late at every hop."""
_STANDING_BEATS: Final = 20
"""After so many a standing report takes the fallback too, which would else be over. On measured links
it waits twice as long."""
_DEAF_STARTS: Final = 2
"""After so many it listens for a child that has missed its acknowledgement."""
_DOUBTFUL_BEATS: Final = 5
_DOUBTFUL_ROUNDS: Final = 3
"""A child that has been absent for so many is awaited for those few beats. All above it would wait too."""
_FLAKY_LAPSES: Final = 5
_LAPSE_MEMORY: Final = 0.95
"""A child that has been absent in so many of about 20 rounds is offered calls only briefly when it is."""
_RESTING_ROUNDS: Final = 32
"""After so many it is offered no calls until it reports. If it is alive, its branch has gone to rest."""


class _Turn(NamedTuple):
    """A node's place in one pass."""

    to: int
    lead: int
    gap: int
    times: TrunkPass

    def appoint(self, link: Link, branches: Iterable[Branch]) -> dict[int, int]:
        """For its own report, and for those of its branches. Returns when each of theirs is due."""
        dues = {node: self.times.due(self.lead + gap) for node, gap in branches}
        link.appoint(link.node, self.to, self.times.due(self.lead))
        for node, due in dues.items():
            link.appoint(node, link.node, due)
        return dues


def _key_of(report: Report) -> tuple[frozenset[int], QuestionId]:
    return report.label.clusters, report.question


class Relay:
    __slots__ = (
        "_asked",
        "_call",
        "_callers",
        "_cargo",
        "_dropped",
        "_due",
        "_eager",
        "_feeders",
        "_kinds",
        "_lapses",
        "_last",
        "_late",
        "_lead",
        "_link",
        "_offered",
        "_offers",
        "_overdue",
        "_owing",
        "_passed",
        "_promised",
        "_reported",
        "_route",
        "_sending",
        "_standing",
        "_taker",
        "absent",
        "caller",
        "detoured",
        "eager",
        "members",
        "plan",
        "skipped",
        "stretch",
    )

    def __init__(self, link: Link, kinds: Kinds) -> None:
        self._link, self._kinds, self.members = link, kinds, Members(kinds)
        self.plan, self.stretch = UNASKED, EVEN
        """Those of the standing pass."""
        self.eager = True
        """As its last final call said. The first round has no plan, and so is sure to need calls."""
        self._overdue = False
        """Its last standing pass ended before its long notes could follow. They ride with the next report."""
        self.detoured = False
        """Whether its parent never answered its last standing report directly."""
        self.skipped = False
        """Whether a detour has taken that to the node beyond."""
        self.absent: dict[int, int] = {}
        """For how many rounds each child on the trunk has been."""
        self._lapses: dict[int, float] = {}
        self._reported = -1, 0
        """Its parent when a standing report was last taken, and the round after that."""
        self._offers = Offers(self._interrupt)
        self.open(Route(), Cargo({}, {}, []))

    def open(self, route: Route, cargo: Cargo) -> None:
        self._route, self._cargo = route, cargo
        self._offers.cells, self._offers.outgoing = (), []
        self._feeders: Feeders | None = None
        """Most sensors never see a report."""
        self._call: _Turn | None = None
        """Its place in a call that has come and is yet to be served."""
        self._last: Call | None = None
        self.caller: int | None = None
        """The sender of that one."""
        self._callers: set[int] = set()
        """Those that have brought it the last question again. They await its answer too."""
        self._due = self._lead = 0
        """When the next call is due to leave the gateway, and its lead in the last. 0 before the first."""
        self._asked = 0
        """The number of the last call that has put a question. 0 in the standing pass."""
        self._sending: Outgoing | None = None
        self._passed: set[int] = set()
        """The children that a report has got round in this pass. They are likely dead."""
        self._eager = self.eager
        """As in its cargo."""
        self._late: dict[int, int] = {}
        """Those from which more of this pass may come, and from which slot on."""
        self._promised: set[int] = set()
        """Those of them that have said so."""
        self._dropped: set[int] = set()
        """The children that have not answered its last call. The next awaits them only briefly."""
        self._taker: int | None = None
        """Its parent, once that has taken its standing report. No former one may send it to sleep."""
        self._owing = False
        """It has said so itself."""
        self._standing: _Turn | None = None
        self._offered: set[tuple[frozenset[int], QuestionId]] = set()
        """The standing reports that its parent has not acknowledged, and is still offered."""
        self.members.open(route)

    @property
    def feeders(self) -> Feeders:
        self._feeders = self._feeders or Feeders(self._route.role, self._link.timetable)
        return self._feeders

    @property
    def is_fed(self) -> bool:
        return bool(self._feeders and self._feeders.all)

    @property
    def _doubtful(self) -> set[int]:
        return {node for node, rounds in self.absent.items() if rounds >= _DOUBTFUL_ROUNDS}

    def offer_plan(self, plan: Question) -> None:
        """One that has come in a parcel. A call may have brought a later one meanwhile."""
        self.plan = max(plan, self.plan, key=lambda each: each.name[1])

    def unpack(self, messages: list[Message]) -> bool:
        """Returns whether a call has come."""
        link = self._link
        for sender, kind, body in messages:
            with suppress(DecodeError):
                if kind == frames.CALL:
                    self._hear(sender, body)
                elif kind == frames.CARGO:
                    self._take_cargo(sender, cargoes.decode(body, sender, self._kinds.count, link.round))
        return self._call is not None

    def _interrupt(self, message: Message) -> None:
        """Notes give way to a report."""
        sender, kind, body = message
        if kind == frames.CALL:
            self._hear(sender, body)
        elif kind == frames.CARGO and (notes := self._sending) and not self._cargo.reports:
            load = cargoes.decode(body, sender, self._kinds.count, self._link.round)
            if load.reports:
                notes.slots, self._sending = (), None

    def _hear(self, sender: int, body: bytes) -> None:
        """A call is passed on at once, whatever else the sensor is doing."""
        link, timetable, last = self._link, self._link.timetable, self._last
        call = Call.decode(body, sender, link.round)
        if call.question and call.number == self._asked and self._is_retraced:
            self._callers.add(sender)
        if last and (last.final or (call.number <= last.number and not call.final)):
            return
        if not call.question and self._taker not in (None, sender):
            return
        link.is_asked |= call.question is not None
        plan = call.plan or (call.question if call.question and call.question.is_standing else None)
        if call.final:
            until = link.now + timetable.busy_slots // _FINAL_PATIENCE_PART
            self.stretch, self.eager = call.times.stretch, call.eager
        elif plan:  # It may be too late for an answer, but the next round needs it at the trunk's end too.
            until = link.end
        else:  # One that a fade has held up is still passed on, as late replies are carried.
            until = max(call.times.limit(call.lead), trunk.late_end(link, call.times) - call.lead)
        resting = {
            node for node, rounds in self.absent.items() if rounds >= _RESTING_ROUNDS
        } - self.feeders.all
        branches = [each for each in self.feeders.branches(call.reach) if each.node not in (sender, *resting)]
        height = self.feeders.height(branches)
        times = call.times.delayed(trunk.call_due(link.now, height) - call.times.due(call.lead + height))
        flaky = {node for node in self.absent if self._lapses.get(node, 0) > _FLAKY_LAPSES}
        doubtful = (self._doubtful | flaky) - self.feeders.all
        self._offers.make(link, call, branches, self._next_due(), until, doubtful)
        self._last, self._due, self._lead = call, call.times.top, call.lead
        self.caller = sender
        self.plan = plan or self.plan
        if call.question or call.final:
            self._call, self._asked = _Turn(sender, call.lead, call.gap, times), call.number
            self._late, self._promised, self._passed = self._call.appoint(link, branches), set(), set()
            self._callers = set()
            if self._sending:  # It is of no more use, and would hold up the answer.
                self._sending.slots = ()

    def _take_cargo(self, sender: int, load: Cargo) -> None:
        link, late = self._link, self._late
        if load.reports:
            load.reports = self.feeders.note(sender, load.reports)
            self._eager &= load.eager
            self.members.note(load.reports)
        self._cargo.add(load)
        if load.notes:  # Two loads may come in one exchange, and its parent would never have room for both.
            link.has_room(0)
        if not load.call:  # One that is always late must still be waited for.
            self.absent.pop(sender, None)
        if load.call != self._asked:
            return
        self._dropped.discard(sender)
        self._passed |= {child for child in late if sender in self._beyond(child)}
        self._passed |= late.keys() & {each.stray for each in load.reports}
        if self._asked:
            self._offers.note_answer(sender)
        if load.more:
            late[sender] = link.now
            self._promised.add(sender)
        else:
            late.pop(sender, None)
            self._promised.discard(sender)

    @property
    def _is_measured(self) -> bool:
        """Many links of an installer's schedule may be dead, and there the fallback is the surer way."""
        return self._route.schedule[1] >= 0

    @property
    def _is_retraced(self) -> bool:
        """Its report has left an installer's trunk, and a call comes back by each way that it took."""
        return self.detoured and not self._is_measured

    def _beyond(self, child: int) -> set[int]:
        """The nodes whose detours skip it."""
        return {way.nodes[-1] for way in self._route.detours if way.neighbour == child} - {child}

    def _next_due(self) -> int:
        timetable = self._link.timetable
        early = self.eager and self._route.role is not None
        return self._due or (timetable.trunk_end if early else timetable.fallback_end(self._route.sweeps))

    def standing_pass(self, role: TrunkRole, cells: Sequence[int]) -> Steps[bool]:
        """Returns whether its parent took the report. While it awaits a late child it keeps these `cells`."""
        link = self._link
        link.tasks += (self._offers,)
        times = trunk.standing_times(link.timetable, role.span, self.stretch)
        # The gateway awaits a lacking branch for so long anyway, and giving up splits the pass.
        patience = link.timetable.fallback_end(MOST_SWEEPS) - trunk.late_end(link, times)
        times = times.extended(max(patience * self._is_measured, detours.period(link.timetable)), role.span)
        turn = self._standing = _Turn(role.parent, role.lead, role.gap, times)
        doubtful = self._doubtful
        self._late = turn.appoint(link, role.children)
        overlong = link.timetable.is_overrun_by(role.span)  # Its reports then come after the fallback.
        if overlong and self._is_doubted(role):
            yield from self._show_itself(turn, cells)
        absent = yield from self._gather(turn, self._late.keys(), doubtful, cells)
        self.members.keep(self._cargo.values)
        self.absent = {node: self.absent.get(node, 0) + 1 for node in absent | self._passed}
        self._lapses = {
            node: _LAPSE_MEMORY * self._lapses.get(node, 0) + (node in self.absent)
            for node, _ in role.children
        }
        for node, rounds in self.absent.items():  # All above it would wait too, at 2,500 µC each.
            is_dead = rounds > 1 if node in self._passed else node in doubtful
            if is_dead and all(map(link.has_heard, self._beyond(node))):
                self._late.pop(node, None)
        self._cargo.reports = self.members.answer(self.plan, self._cargo.reports)
        self.detoured = self.skipped = False
        if taken := (yield from self._send_up(turn)):
            self._reported = role.parent, link.round + 1
            last = link.timetable.last_call if overlong else link.timetable.downlink
            yield from self._follow_up(turn, last, cells)
        self._overdue = taken and self._cargo.note_bytes > _RIDING_BYTES
        return taken

    def await_early_call(self, role: TrunkRole, cells: Sequence[int]) -> Steps[None]:
        """If its last final call has told it to. Meanwhile it keeps these `cells`."""
        link = self._link
        if self.eager and not self._last:
            end = trunk.call_due(link.timetable.fallback_end(self._route.sweeps), role.lead)
            self._offers.cells = self._call_beats(self._next_due(), role.lead, end)
            if not self._cargo:
                self.unpack((yield from link.receive(sorted({*self._offers.cells, *cells}), for_time=True)))

    def _call_beats(self, start: int, lead: int, until: int) -> list[int]:
        link = self._link
        if role := self._route.role:
            link.appoint(role.parent, link.node, trunk.call_due(start, lead))
        return trunk.call_beats(link, link.node, start, lead, until)

    def _is_doubted(self, role: TrunkRole) -> bool:
        """Whether its parent may have lacked it for so long that it listens only when the report is due."""
        parent, since = self._reported
        return self._link.round - max(self._route.start, since * (parent == role.parent)) >= _DOUBTFUL_ROUNDS

    def _show_itself(self, turn: _Turn, cells: Sequence[int]) -> Steps[None]:
        """If its branch is late, it says on time that more will come."""
        link, due = self._link, turn.times.due(turn.lead)
        prompt = turn._replace(times=turn.times._replace(end=turn.times.top, loose=turn.times.stretch))
        if (yield from self._gather(prompt, self._late.keys(), cells=cells)) and not self._call:
            promise, beat = Cargo({}, {}, []), link.timetable.beat
            promise.more = True
            beats = beats_of(turn.to, beat, max(link.now, due), due + _DOUBTFUL_BEATS * beat)
            yield from link.send(link.prepare(turn.to, frames.CARGO, self._encode(promise), beats))

    @property
    def is_called(self) -> bool:
        """The gateway then lacks nobody, or has stopped waiting for the fallback."""
        return self._call is not None

    def serve_calls(self, lead: int, free: int, latest: int) -> Steps[Call | None]:
        """Until the final one. Returns the last that came.

        Unless a pass is under way, it gives up by the slot `free`, or by `latest` if a call is due later.
        """
        link, timetable = self._link, self._link.timetable
        soon = SLOW_BEAT * timetable.beat * _LEAST_BEATS
        self._due = start = self._due or timetable.fallback_end(self._route.sweeps)
        until = max(free, max(link.now, start + lead) + soon)  # A call with a plan is as slow as a report.
        until = min(until, latest)
        if not self._route.role:
            until = min(until, max(start, link.now) + timetable.busy_slots // _CARRIER_PATIENCE_PART)
        if self._offers not in link.tasks:
            link.tasks += (self._offers,)
        while True:
            if (turn := self._call) and (call := self._last):
                self._call = None
                if not call.question:
                    self._offers.end_by(max(free, link.now + soon))
                    yield from link.send(*self._offers.outgoing)
                    return call
                yield from self._answer(turn, call, call.question)
                continue
            if self._standing and not self._asked:  # Until it is asked, the gateway still awaits them.
                self._cargo.reports = [
                    own for own in self._cargo.reports if _key_of(own) not in self._offered
                ]
                if self._cargo.reports and link.now < timetable.last_call:
                    yield from self._send_up(self._standing)
                    continue
            end = link.end if self._asked or self._due > start else until
            beats = self._call_beats(self._due, self._lead or lead, end)
            if not (messages := (yield from link.receive(beats, for_time=True))):
                if self._asked:  # Its answer may still be on offer to its parent.
                    yield from link.run_tasks(link.end)
                self._offers.withdraw()
                return self._last
            self.unpack(messages)

    def send_to_rest(self, role: TrunkRole) -> Steps[None]:
        link, call = self._link, Call(0, None, True, TrunkPass(0, 0, EVEN), rest=True, lead=role.lead)
        patience = link.timetable.busy_slots // _FINAL_PATIENCE_PART
        self._offers.make(link, call, self.feeders.branches(Reach.SILENT), link.now, link.now + patience)
        yield from link.send(*self._offers.outgoing)

    def _answer(self, turn: _Turn, call: Call, question: Question) -> Steps[None]:
        cargo, feeders = self._cargo, self.feeders
        self.members.leave_out(call)
        cargo.reports = []
        if self._is_retraced:  # Callers that get no acknowledgement would jam the answers.
            link = self._link
            due = min(turn.times.due(turn.lead), link.timetable.busy_slots)
            beats = beats_of(link.node, link.timetable.beat, link.now, due)
            while not self._call and (messages := (yield from link.receive(beats))):
                self.unpack(messages)
        awaited = self._late.keys() - (feeders.all - feeders.prompt)
        self._dropped = yield from self._gather(turn, awaited, self._dropped)
        if not call.only or self._link.node in call.only:
            cargo.reports = self.members.answer(question, cargo.reports)
        yield from self._send_up(turn)
        yield from self._follow_up(turn, trunk.late_end(self._link, turn.times))

    def _gather(
        self, turn: _Turn, children: Set[int], doubtful: Set[int] = frozenset(), cells: Sequence[int] = ()
    ) -> Steps[set[int]]:
        """Returns those that have not reported."""
        link, beat, late, awaited = self._link, self._link.timetable.beat, self._late, set(children)
        while (awaited := awaited & late.keys() - self._promised - self._passed) and not self._call:
            ends = (late[node] + _DOUBTFUL_BEATS * beat if node in doubtful else link.end for node in awaited)
            limit = min(turn.times.limit(turn.lead), link.end, max(ends))
            beats = beats_of(link.node, beat, min(late[node] for node in awaited), limit)
            slots = sorted({*beats, *(each for each in cells if each < limit)})
            if not (messages := (yield from link.receive(slots))):
                break
            self.unpack(messages)
        return awaited

    def _follow_up(self, turn: _Turn, end: int, cells: Sequence[int] = ()) -> Steps[None]:
        """Pass on whatever comes late, and then its long notes.

        Whoever has waited for a child is late itself, so one loss would otherwise split all above it.
        The notes wait for a child only as long as a report would, or the call would come before they left.
        """
        link, late, cargo, limit = self._link, self._late, self._cargo, turn.times.limit(turn.lead)
        while (self._owing or cargo.reports) and not self._call and link.now < end:
            is_impatient = False
            if late and not cargo.reports:
                until = min(link.end, end if self._promised else trunk.late_end(link, turn.times))
                owes_notes = cargo.note_bytes > _RIDING_BYTES and not self._asked  # None follow an answer.
                if is_impatient := owes_notes and max(limit, link.now) < until:
                    until = limit
                beats = beats_of(link.node, link.timetable.beat, min(late.values()), until)
                slots = sorted({*beats, *(each for each in cells if each < until)})
                held = len(cargo.values), len(cargo.reports)
                if messages := (yield from link.receive(slots)):
                    if self.unpack(messages) or (late and held == (len(cargo.values), len(cargo.reports))):
                        continue
                elif not is_impatient:
                    late.clear()
                    if until >= min(end, link.end) or self._call:
                        break
            if not (yield from self._send_up(turn, is_impatient)):
                break

    def _send_up(self, turn: _Turn, is_impatient: bool = False) -> Steps[bool]:
        """To its callers, and to its parent too, which may be waiting. Returns whether it was taken.

        If it `is_impatient`, long notes leave though a child is still awaited.
        """
        link, cargo, role, times = self._link, self._cargo, self._route.role, turn.times
        urgent = bool(cargo.values or cargo.reports or self._asked or (self._late and not is_impatient))
        rides = not urgent or cargo.note_bytes <= _RIDING_BYTES or (self._overdue and not self._asked)
        load = Cargo(cargo.values, cargo.notes if rides else {}, cargo.reports)
        if role and role.parent == turn.to and not self._was_taken:
            load.reports = self.members.in_full(load.reports)
        awaited = link.timetable.last_call if cargo.reports and not self._asked else 0
        self._owing = load.more = bool(self._late) or not (rides or self._asked)
        load.eager, load.call = self._eager, self._asked
        if self._call or (load.more and not role and not load):
            return True
        due, until = times.due(turn.lead), max(awaited, trunk.late_end(link, times))

        def offer(to: int) -> detours.Guarded:
            slots, past = trunk.report_beats(link, to, role, due, until), partial(self._encode_strayed, load)
            return detours.Guarded(link, to, frames.CARGO, self._encode(load), slots, past, (turn.to,))

        if role and role.parent != turn.to:
            if link.has_room(load.size):
                self._offers.add(offer(role.parent))
            load.reports = self._strayed(load.reports)
        if role and (others := self._callers - {turn.to, role.parent}):
            body = self._encode_strayed(load)
            for to in sorted(others):
                beats = trunk.report_beats(link, to, role, due, until)
                self._offers.add(link.prepare(to, frames.CARGO, body, beats))
        sent = self._sending = offer(turn.to)
        slots = sent.slots
        # Deaf while it retries, it would hold up its children, and they theirs.
        if slots and role and role.children:
            start = slots[: 1 if self._late else _DEAF_STARTS][-1]
            self._offers.cells = beats_of(link.node, link.timetable.beat, start + 1, slots[-1])
        if not self._asked:
            patience = _STANDING_BEATS * link.timetable.beat * (1 + self._is_measured)
            sent.slots = [each for each in slots if each < slots[0] + patience]
        if not (yield from link.send(sent, for_time=True)) and not self._call:
            yield from link.run_tasks(sent.receipt_due)
        taken, has_given_way = sent.is_taken, not self._sending
        self._offers.cells, self._sending = (), None
        if not (taken or self._call or self._asked or has_given_way):
            sent.slots = slots if self._is_measured else slots[: 2 * len(sent.slots)]
            if link.has_room(load.size):
                self._offers.add(sent)
            self._offered.update(map(_key_of, cargo.reports))
        if taken:
            cargo.values, cargo.notes, cargo.reports = {}, {} if rides else cargo.notes, []
        if taken and not self._asked and (not sent.takers or turn.to in sent.takers):
            self._taker = turn.to if self._route.cluster or self.is_fed else None
        self.detoured |= bool(load.reports and sent.starts) and not (load.call or sent.answered)
        self.skipped |= bool(load.reports and sent.takers - {turn.to}) and not load.call
        self.unpack((yield from link.receive(())))
        return taken or (has_given_way and (yield from self._send_up(turn)))

    @property
    def _was_taken(self) -> bool:
        """Whether its parent has its standing report. If not, the gateway is likely to have a stray copy."""
        return self._route.role is not None and self._taker == self._route.role.parent

    def _strayed(self, reports: list[Report]) -> list[Report]:
        return strayed(self.members.in_full(reports) if self._was_taken else reports, self._link.node)

    def _encode_strayed(self, load: Cargo) -> bytes:
        """For the node above its parent. The reports are strays, as both may get them."""
        copy = Cargo(load.values, load.notes, self._strayed(load.reports))
        copy.call, copy.more = load.call, load.more
        return self._encode(copy)

    def _encode(self, cargo: Cargo) -> bytes:
        return cargoes.encode(cargo, self._link.node, self._kinds.count, self._link.round)
