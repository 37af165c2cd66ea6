"""A sensor's part in the passes: as a node of the trunk, or because it has carried a stray report."""

from collections.abc import Iterable, Sequence
from contextlib import suppress
from typing import Final, NamedTuple

from oddspan.errors import DecodeError
from oddspan.mesh.collect.values import Kinds
from oddspan.mesh.planned.collect import cargo as cargoes
from oddspan.mesh.planned.collect import trunk
from oddspan.mesh.planned.collect.cargo import Cargo
from oddspan.mesh.planned.collect.feeders import Feeders
from oddspan.mesh.planned.collect.members import Members
from oddspan.mesh.planned.collect.reports import UNASKED, Question, strayed
from oddspan.mesh.planned.collect.trunk import EVEN, Call, Offers, Pass
from oddspan.mesh.planned.mac import detours, frames
from oddspan.mesh.planned.mac.hopping import SLOW_BEAT, beats_of
from oddspan.mesh.planned.mac.link import Link, Message, Outgoing
from oddspan.mesh.planned.routes import Branch, Role, Route
from oddspan.mesh.radio import Steps

_FINAL_PATIENCE_PART: Final = 4
"""A final call is offered to a child for one part in so many of a round. Longer outlasts more fades."""
_CARRIER_PATIENCE_PART: Final = 5
"""The same for awaiting a first call, where a sensor has only carried another's report."""
_LEAST_BEATS: Final = 3
"""However late it is, a call is awaited and offered for so many slow beats."""
_RIDING_BYTES: Final = 400
"""Longer notes follow the report in a message of their own. With it they would make it late at every hop."""
_DOUBTFUL_BEATS: Final = 5
_DOUBTFUL_ROUNDS: Final = 3
"""A child that has been absent for so many is awaited for those few beats. All above it would wait too."""


class _Turn(NamedTuple):
    """A node's place in one pass."""

    to: int
    lead: int
    gap: int
    times: Pass

    def dues(self, branches: Iterable[Branch]) -> dict[int, int]:
        return {node: self.times.due(self.lead + gap) for node, gap in branches}


class Relay:
    __slots__ = (
        "_absent",
        "_call",
        "_cargo",
        "_feeders",
        "_kinds",
        "_late",
        "_link",
        "_offers",
        "_owing",
        "_promised",
        "_route",
        "_served",
        "_taker",
        "detoured",
        "members",
        "plan",
        "stretch",
    )

    def __init__(self, link: Link, kinds: Kinds) -> None:
        self._link, self._kinds, self.members = link, kinds, Members(kinds)
        self.plan, self.stretch = UNASKED, EVEN
        """Those of the standing pass."""
        self.detoured = False
        """Whether its last standing report went by a detour."""
        self._absent: dict[int, int] = {}
        """For how many rounds each child on the trunk has been."""
        self._offers = Offers()
        self.open(Route(), Cargo({}, {}, []))

    def open(self, route: Route, cargo: Cargo) -> None:
        self._route, self._cargo = route, cargo
        self._offers.outgoing = []
        self._feeders: Feeders | None = None
        """Most sensors never see a report."""
        self._call: tuple[int, Call] | None = None
        """One that has come and is yet to be served, with its sender."""
        self._served = 0
        """The number of the last call that it has taken."""
        self._late: dict[int, int] = {}
        """Those from which more of this pass may come, and from which slot on."""
        self._promised: set[int] = set()
        """Those of them that have said so."""
        self._taker: int | None = None
        """Its parent, once that has taken its standing report. A former parent must not end its round."""
        self._owing = False
        """It has said so itself."""
        self.members.open(route)

    @property
    def feeders(self) -> Feeders:
        self._feeders = self._feeders or Feeders(self._route.role, self._link.timetable)
        return self._feeders

    @property
    def is_fed(self) -> bool:
        return bool(self._feeders and self._feeders.all)

    def offer_plan(self, plan: Question) -> None:
        """One that has come in a parcel. A call may have brought a later one meanwhile."""
        self.plan = max(plan, self.plan, key=lambda each: each.name[1])

    def unpack(self, messages: list[Message]) -> bool:
        """Returns whether a call has come."""
        link = self._link
        for sender, kind, body in messages:
            with suppress(DecodeError):
                if kind == frames.CALL:
                    call = Call.decode(body, sender, link.round)
                    if self._taker in (None, sender) if call.final else call.number > self._served:
                        self._call, self._served = (sender, call), call.number
                elif kind == frames.CARGO:
                    load = cargoes.decode(body, sender, self._kinds.count, link.round)
                    if load.reports:
                        load.reports = self.feeders.note(sender, load.reports)
                    self._cargo.add(load)
                    if load.more:
                        self._late[sender] = link.now
                        self._promised.add(sender)
                    else:
                        self._late.pop(sender, None)
                        self._promised.discard(sender)
        return self._call is not None

    def standing_pass(self, role: Role, cells: Sequence[int]) -> Steps[bool]:
        """Returns whether its parent took the report. While it awaits a late child it keeps these `cells`."""
        link = self._link
        self.members.keep(self._cargo.values)
        times = Pass.between(link.timetable.backups.stop, link.timetable.trunk_end, role.span, self.stretch)
        if self._route.detours:
            times = times.extended(detours.slots_needed(link.timetable), role.span)
        turn = _Turn(role.parent, role.lead, role.gap, times)
        doubtful = {node for node, rounds in self._absent.items() if rounds >= _DOUBTFUL_ROUNDS}
        absent = yield from self._gather(turn, turn.dues(role.children), doubtful)
        self._absent = {node: self._absent.get(node, 0) + 1 for node in absent}
        self._late |= {node: link.now for node in absent if node not in doubtful or detours.skips(link, node)}
        detours.send_receipts(link, {each.node for each in role.children})
        self._cargo.reports = self.members.answer(self.plan, self._cargo.reports)
        sent, taken = yield from self._send_up(turn)
        self.detoured = sent.detoured
        if taken:
            self._taker = role.parent if self._route.cluster or self.is_fed else None
            yield from self._follow_up(turn, link.timetable.downlink, cells)
        return not sent.unacknowledged

    def serve_calls(self, role: Role | None, lead: int, free: int) -> Steps[Call | None]:
        """Until the final one. Returns the last that came.

        Unless a pass is under way, it gives up by the slot `free`.
        """
        link, timetable, last = self._link, self._link.timetable, None
        soon = SLOW_BEAT * timetable.beat * _LEAST_BEATS
        start = timetable.fallback_end(self._route.sweeps)
        until = max(free, max(link.now, trunk.call_due(start, lead)) + soon)
        if not role:
            until = min(until, max(start, link.now) + timetable.busy_slots // _CARRIER_PATIENCE_PART)
        link.errands += (self._offers,)
        while heard := (yield from self._await_call(trunk.call_due(start, lead), until)):
            caller, last = heard
            branches = [each for each in self.feeders.branches(last.everyone) if each.node != caller]
            lead, until = last.lead, link.end
            if last.question and last.question.is_standing:
                self.plan = last.question
            if last.final:
                self.stretch = last.times.stretch
                patience = link.now + timetable.busy_slots // _FINAL_PATIENCE_PART
                self._offers.make(link, last, branches, start, min(patience, max(free, link.now + soon)))
                yield from link.send(*self._offers.outgoing)
                return last
            # A call that a fade has held up is still passed on, as late replies are carried.
            end = trunk.late_end(link, last.times) - lead if last.question else 0
            self._offers.make(link, last, branches, start, max(end, last.times.limit(lead)))
            if last.question:
                yield from self._answer(last, last.question, caller, branches)
            start = last.times.top
        self._offers.withdraw()
        return last

    def send_to_rest(self, role: Role) -> Steps[None]:
        link, call = self._link, Call(0, None, True, Pass(0, 0, EVEN), rest=True, lead=role.lead)
        patience = link.timetable.busy_slots // _FINAL_PATIENCE_PART
        self._offers.make(link, call, self.feeders.branches(True), link.now, link.now + patience)
        yield from link.send(*self._offers.outgoing)

    def _await_call(self, due: int, until: int) -> Steps[tuple[int, Call] | None]:
        link = self._link
        while not self._call and (
            messages := (
                yield from link.receive(trunk.call_beats(link, link.node, due, until), for_time=True)
            )
        ):
            self.unpack(messages)
        heard, self._call = self._call, None
        return heard

    def _answer(self, call: Call, question: Question, caller: int, branches: list[Branch]) -> Steps[None]:
        cargo, feeders = self._cargo, self.feeders
        turn, cargo.reports = _Turn(caller, call.lead, call.gap, call.times), []
        self.members.leave_out(call)
        self._late, self._promised = turn.dues(branches), set()
        strays = feeders.all - feeders.prompt
        yield from self._gather(turn, {node: due for node, due in self._late.items() if node not in strays})
        if not call.only or self._link.node in call.only:
            cargo.reports = self.members.answer(question, cargo.reports)
        yield from self._send_up(turn)
        yield from self._follow_up(turn, trunk.late_end(self._link, turn.times))

    def _gather(self, turn: _Turn, awaited: dict[int, int], doubtful: Iterable[int] = ()) -> Steps[set[int]]:
        """Returns those that have not reported."""
        link, beat = self._link, self._link.timetable.beat
        ends = dict.fromkeys(awaited, link.end)
        ends |= {node: awaited[node] + _DOUBTFUL_BEATS * beat for node in doubtful if node in awaited}
        while awaited and not self._call:
            limit = min(turn.times.limit(turn.lead), link.end, max(map(ends.__getitem__, awaited)))
            beats = beats_of(link.node, beat, min(awaited.values()), limit)
            if not (messages := (yield from link.receive(beats))):
                break
            for message in messages:
                if message.kind == frames.CARGO:
                    awaited.pop(message.sender, None)
            self.unpack(messages)
        return set(awaited)

    def _follow_up(self, turn: _Turn, end: int, cells: Sequence[int] = ()) -> Steps[None]:
        """Pass on whatever comes late, and then its long notes.

        Whoever has waited for a child is late itself, so one loss would otherwise split all above it.
        """
        link, late, cargo = self._link, self._late, self._cargo
        while self._owing and not self._call and link.now < end:
            if late:
                until = min(link.end, end if self._promised else trunk.late_end(link, turn.times))
                beats = beats_of(link.node, link.timetable.beat, min(late.values()), until)
                slots = sorted({*beats, *(each for each in cells if each < until)})
                if not (messages := (yield from link.receive(slots))):
                    late.clear()
                    if until >= min(end, link.end):
                        break
                if self.unpack(messages) or (late and not (cargo.values or cargo.reports)):
                    continue
            if not (yield from self._send_up(turn))[1] and not self._served:
                break

    def _send_up(self, turn: _Turn) -> Steps[tuple[Outgoing, bool]]:
        """To its caller, and to its parent too, which may be waiting. Returns whether it was taken."""
        link, cargo, role, times = self._link, self._cargo, self._route.role, turn.times
        urgent = bool(cargo.values or cargo.reports or self._late or self._served)
        rides = not urgent or cargo.note_bytes <= _RIDING_BYTES
        load = Cargo(cargo.values, cargo.notes if rides else {}, cargo.reports)
        self._owing = load.more = bool(self._late) or not (rides or self._served)
        if self._call or (load.more and not role and not load):
            return Outgoing(turn.to, [], ()), True
        # After a call the fallback is over, so it has nothing better to do than to keep trying.
        until = trunk.late_end(link, times) if self._served else times.limit(turn.lead - turn.gap)
        due = times.due(turn.lead)
        if role and role.parent != turn.to:
            self._offers.outgoing.append(trunk.report(link, role.parent, due, until, self._encode(load)))
            load.reports = strayed(load.reports, link.node)
        sent = trunk.report(link, turn.to, due, until, self._encode(load))
        yield from link.send(sent, for_time=True)
        taken, others = sent.detoured, list[Message]()
        if taken:
            link.backlog.append(sent)
        if taken and not self._served:
            taken, others = yield from detours.await_receipt(link)
        if taken := taken or not sent.unacknowledged:
            cargo.values, cargo.notes, cargo.reports = {}, {} if rides else cargo.notes, []
        elif load.reports and not self._served:
            copy = Cargo({}, {}, strayed(load.reports, link.node))
            link.backlog += detours.past(link, turn.to, frames.CARGO, self._encode(copy), link.now)
        self.unpack(others)
        return sent, taken

    def _encode(self, cargo: Cargo) -> bytes:
        return cargoes.encode(cargo, self._link.node, self._kinds.count, self._link.round)
