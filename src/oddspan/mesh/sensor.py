"""One sensor's firmware: the order of its round. states.py says what it does in which state."""

from collections.abc import Hashable, Sequence, Set
from typing import Final

import msgspec
from msgspec.structs import replace

from oddspan.mesh import downlink
from oddspan.mesh.census import Census, Probing
from oddspan.mesh.collect.backups import Backups
from oddspan.mesh.collect.cargo import Cargo, Notes, Topic
from oddspan.mesh.collect.carrier import Carrier
from oddspan.mesh.collect.child import CellReceipt
from oddspan.mesh.collect.fallback import Sweeper
from oddspan.mesh.collect.lifelines import SEARCH_ROUNDS, contacts_to_try, gives_way
from oddspan.mesh.collect.reports import FIRST_PLAN, UNASKED, Question
from oddspan.mesh.collect.seats import Seats
from oddspan.mesh.collect.trunk import call_due
from oddspan.mesh.collect.values import Kinds
from oddspan.mesh.config.letters import Letter
from oddspan.mesh.downlink import Forwarder, Heading, Parcel
from oddspan.mesh.mac import beacons, detours, frames, ticks
from oddspan.mesh.mac.beacons import Beacon
from oddspan.mesh.mac.hopping import draw
from oddspan.mesh.mac.link import Link, Message
from oddspan.mesh.medians import MedianKeeper
from oddspan.mesh.memory import Memory
from oddspan.mesh.notes import ClusterRoster, SeatTrouble, encode_neighbours, receipt_for
from oddspan.mesh.recorder import Recorder
from oddspan.mesh.rollcall import RollCall
from oddspan.mesh.routes import (
    UNDECIDED,
    WAKERS,
    Flash,
    Neighbour,
    Route,
    ScheduleNotice,
    TrunkRole,
    notice_of,
)
from oddspan.mesh.states import (
    CONFIRMING,
    PARENT_ONLY,
    SCANNING,
    TAKING,
    Outcome,
    SensorState,
    SensorStateMachine,
)
from oddspan.mesh.timetable import (
    CENSUS_ROUNDS,
    HELPERS_LANE,
    RECOUNT_PERIOD,
    RING_RANKS,
    TRAIN_LANES,
    Timetable,
    last_census,
)
from oddspan.mesh.updates import Invite, Update
from oddspan.protocol.battery import Reporter
from oddspan.protocol.radio import CHARGE, LIVELY, MOTION, RAW, SAMPLE, Steps
from oddspan.protocol.settings import Settings
from oddspan.settings.relays import RELAY
from oddspan.site.learning import Learner

WAKING_ROUNDS: Final = 4
"""In so many rounds a sensor passes a wake-up on. More would jam the downlink, and fewer reach fewer."""
_MOST_INVITES: Final = TRAIN_LANES
"""That it serves at a time. The oldest gives way."""
_DEAF_ROUNDS: Final = 120
"""After so many it tells its gateway that their link is dead. Nearly all that come back do so sooner."""
_UNTOLD_ROUNDS: Final = 6
"""It reports its seat once in so many while it is adrift with a coming route, whose start it may lack."""
_SILENT_GATEWAY_ROUNDS: Final = 6
"""After so many the top of the trunk sends the mesh to rest. A deputy has had its chance by then, and the
clocks may be out of step anyway."""
_CUT_OFF_ROUNDS: Final = 12
_CIRCLING_ROUNDS: Final = 5
"""After so many without its parent, it sends its branch to rest if a complaint has circled for so many."""
_BYPASSING_ROUNDS: Final = 2
"""After so many a sensor takes no time from its parent, which may be cut off and be getting the time
from it."""
_LIFELINE_ROUNDS: Final = (8, 16, 64)
"""After so many it tells the gateway who takes its cargo."""
_ADRIFT_ROUNDS: Final = 4
_ADRIFT_PART: Final = 3
"""After so many it looks for an invite, in one round of so many. Those that acknowledge it may all be cut
off."""
_CALL_HOP_SLOTS: Final = 8
"""What a sensor that is on no trunk takes each hop of its rank to add to its lead."""


class Sensor:
    __slots__ = (
        "_backups",
        "_battery",
        "_bypassing",
        "_carrier",
        "_census",
        "_channel",
        "_complained",
        "_dated",
        "_dozing_slots",
        "_first_plan",
        "_forwarder",
        "_helper",
        "_invites",
        "_kinds",
        "_memory",
        "_missed",
        "_notes",
        "_recorder",
        "_report_round",
        "_roll_call",
        "_seats",
        "_sweeper",
        "_uncalled",
        "_unheard",
        "_waking",
        "_waking_error",
        "_woken",
        "held",
        "link",
        "medians",
        "standing",
    )

    def __init__(
        self,
        node: int,
        channel: int,
        flash: Flash,
        timetable: Timetable,
        kinds: Kinds,
        settings: Settings,
    ) -> None:
        self.link, self.held, self.standing = (
            Link(node, timetable),
            flash,
            SensorStateMachine(SensorState.ATTACHED),
        )
        self._channel, self._kinds, self._first_plan = channel, kinds, settings.first_plan
        self._seats = Seats(self.link, kinds)
        self._carrier = Carrier(self.link, kinds)
        self._sweeper = Sweeper(self.link)
        self._backups = Backups(self.link, kinds.count, self._seats.parent, self._sweeper.alert)
        self._battery, self._forwarder = (
            Reporter(node, settings, flash.meter.spent_uc, flash.news, flash.capacity_uc),
            Forwarder(self.link, flash.depth, self._apply),
        )
        self._memory = Memory(self.link, self._carrier, self._forwarder, self._history_bytes)
        self.link.make_room = self._memory.make_room
        self._roll_call = RollCall()
        self._recorder = Recorder(timetable.round_slots, flash.archive)
        self.medians = MedianKeeper(flash.medians, timetable.round_slots) if flash.medians else None
        self._census: Census | None = None
        self._report_round = -1
        """Of its census."""
        self._notes: Notes = {}
        self._dozing_slots: list[int] | None = None
        """They hold for as long as it dozes through every round."""
        self._dated: Route | None = None
        """A mend that has come ahead of its round."""
        self._invites: list[tuple[int, Invite]] = []
        """Each with the round in which it came."""
        self._helper: Neighbour | None = None
        """One more way, until its route works again: a lifeline, or the sender of the last beacon unless
        that one's own way leads through this sensor."""
        self._waking, self._waking_error = -1, 0
        """The last round in which it sends a wake-up, and for what clocks: others lost theirs when it did."""
        self._bypassing = 0
        """In how many rounds running it has handed cargo to another than its parent."""
        self._missed = 0
        """In how many rounds running it has tried every way in vain. An invite does not end that."""
        self._complained = 0
        """The last round in which it reported trouble with its seat."""
        self._uncalled = 0
        """In how many rounds running it has awaited a call in vain."""
        self._woken = -1
        """The last round in which it was. A deputy's parcel from before may have outwaited the absence."""
        self._unheard: Set[int] = frozenset()
        """Neighbours that the census found dead. It leaves them out of its ways until the gateway has too."""

    def flash(self) -> bytes:
        plan = self._carrier.relay.plan if self.held.route.cluster else None
        held = replace(self.held, plan=plan, archive=self._recorder.archive(), news=self._battery.news)
        held.last_round = max(self.link.round, held.last_round)
        return msgspec.msgpack.encode(held)

    def _history_bytes(self) -> int:
        learned = len(learner.readings) + len(learner.hours) if (learner := self.held.learner) else 0
        return self._recorder.size + learned + (self.medians.size if self.medians else 0)

    def run(self, slot: int | None) -> Steps[None]:
        link, held, standing, start = self.link, self.held, self.standing, slot or 0
        if slot is None:
            self._battery.rebooted()
            standing.state = SensorState.BLIND
            self._carrier.relay.plan = Question(*held.plan) if held.plan else UNASKED
        elif slot:
            link.synced = slot // link.timetable.round_slots
        elif held.route.cluster:
            self._carrier.relay.plan = Question(FIRST_PLAN, [self._first_plan])
        while True:
            if standing.state is SensorState.BLIND:
                known = max(link.round, held.last_round)
                blind = beacons.scan_blindly(link, held.fallback.rank, len(held.links.neighbours), known)
                yield from self._wake(beacon := (yield from blind))
                if (held.route.families or held.route.role) and not beacon.spread:  # For its children.
                    yield from beacons.invite(
                        link, HELPERS_LANE, held.fallback.rank, True, local=beacon.local
                    )
                start = link.base + link.timetable.round_slots
            calibration = held.calibration
            reading = yield SAMPLE, start, calibration
            link.enter(start)
            if held.coming and held.coming.start <= link.round:
                self._move(held.coming)
            if held.route.recount and not link.round % RECOUNT_PERIOD:
                link.census = max(link.census, link.round)
            if (dated := self._dated) and dated.issued <= link.round:
                self._dated = self._dozing_slots = None
                self._mend(dated, False, None)
            if not calibration.resolution if calibration else self._channel == RELAY:
                kind, value = self._kinds.presence(calibration.version if calibration else 0)
            elif calibration:
                kind, value = self._kinds.stamped(calibration.version, calibration.lane, reading)
            else:
                kind, value = (self._kinds.blank, 0) if reading is None else (self._channel, reading)
            self._recorder.take(link.round, reading, calibration.version if calibration else 0)
            if self._recorder.orders or self._recorder.summons:
                self._notes |= self._recorder.reply(link.node)
                self._seats.parent.summons = self._recorder.summons
            revised_uc = calibration.capacity_uc if calibration else 0
            heard = standing.state is not SensorState.LOST  # A whole mesh's notes would jam its return.
            self._battery.watch((yield (CHARGE,)))
            if heard and self._battery.has_turn(link.round):
                held.is_lively = yield LIVELY, held.is_lively
                motion = yield (MOTION,)
                code = yield from self._battery.report(revised_uc, motion)
                if code is not None:
                    self._notes[Topic.CHARGE, link.node] = code.to_bytes(2)
            raw, celsius, blocks = yield (RAW,)
            if (medians := self.medians) and blocks:
                medians.take(raw, celsius, blocks, calibration)
                if heard and (note := medians.note(link.node, link.round)) is not None:
                    self._notes[Topic.MEDIANS, link.node] = note
            if learner := held.learner:
                if learner.is_open:
                    learner.take(raw, celsius)
                elif line := learner.report(self._battery.has_turn(link.round)):
                    self._notes[Topic.LINE, link.node] = bytes([learner.changes % 256]) + line
            if heard and held.meter.is_due(link.node, link.round):
                held.meter = held.meter.read(link.round, (yield (CHARGE,)))
                if held.meter.news >= 1:
                    self._notes[Topic.METER, link.node] = held.meter.encode()
            cargo = Cargo({link.node * self._kinds.count + kind: value}, self._take_notes(), [])
            receipt = yield from self._use_cells(cargo)
            last = not (
                self._invites or held.coming or link.timetable.busy_slots < link.timetable.round_slots
            )
            quiet = receipt is CellReceipt.CONFIRMED and self._is_quiet(cargo)
            if quiet and not (yield from link.doze(self._dozing_slots or self._plan_doze(), last)):
                standing.note(Outcome.REACHED)
                self._missed = 0
                self._note_bypass(False)
                if not last:
                    yield from self._send_beacons()
            else:
                standing.note(outcome := (yield from self._collect(cargo, receipt)))
                # An aggregator that nobody hears may well go on hearing calls.
                is_unheard = held.route.role and self._carrier.relay.detoured and not self._carrier.takers
                is_trying = (outcome is Outcome.MISSED or is_unheard) and standing.state not in PARENT_ONLY
                self._missed = self._missed + 1 if is_trying else 0
                is_sure = outcome is Outcome.REACHED and (
                    receipt is CellReceipt.CONFIRMED or not held.route.seat
                )
                self._seats.close(held.route, cargo, self._carrier.own_taker, is_sure)
                self._notes = cargo.notes = cargo.notes | self._notes
                cargo.values, cargo.reports = {}, []
                yield from self._upkeep()
                yield from self._carrier.keep_notes()
            if link.timetable.busy_slots < link.timetable.round_slots and standing.state in CONFIRMING:
                yield from ticks.keep_time(link, self._seats.route(held.route))
            start = link.base + link.timetable.round_slots

    def _use_cells(self, cargo: Cargo) -> Steps[CellReceipt]:
        route, state = self.held.route, self.standing.state
        self._carrier.open(route, cargo)
        is_led = self._seats.seat or (self._bypassing < _BYPASSING_ROUNDS and not route.role)
        for_time = state is SensorState.LOST or bool(is_led)
        receipt = yield from self._seats.run(route, cargo, self._notice(), state, for_time)
        if self._seats.is_stormy:
            self._sweeper.alert()
        child = self._seats.child
        self._heed(child.notice)
        if child.summons:
            self._recorder.summon(child.summons, self.link.node)
            child.summons = 0
        if receipt is CellReceipt.CONFIRMED and child is self._seats.planned:
            self._helper = None
        if (route.families or route.role) and state is SensorState.ATTACHED:
            self._call_roll()
        return receipt

    def _is_quiet(self, cargo: Cargo) -> bool:
        """Whether it will only listen in its own slots from here to the downlink, unless it hears a frame."""
        link, route, ways = self.link, self.held.route, self.held.fallback.ways
        has_duties = route.role or route.watches or (ways and not ways[0].rank)
        is_busy = cargo or link.in_census or self._waking >= link.round or not self._forwarder.is_idle
        is_alert = self._sweeper.is_busy or (route.backup.thrifty and self._seats.parent.lacks)
        is_alert |= link.node in cargo.complainers
        return self.standing.state is SensorState.ATTACHED and not (has_duties or is_busy or is_alert)

    def _plan_doze(self) -> list[int]:
        """Those slots. Most sensors end most rounds in them, and one step for all spares the simulator."""
        slots = self._backups.slots(self.held.route.backup, self.link.timetable.backups.stop)
        swept = self._fallback_cells(self._sweeper.sweeps(self.held.route))
        for phase in swept, self._forwarder.own_slots(self.held.fallback.rank):
            slots += [slot for slot in phase if not slots or slot > slots[-1]]
        if not (self._backups.is_busy or self._forwarder.is_busy):
            self._dozing_slots = slots
        return slots

    def _collect(self, cargo: Cargo, receipt: CellReceipt) -> Steps[Outcome]:
        """From the backups to the last call."""
        route, carrier, state = self.held.route, self._carrier, self.standing.state
        self._dozing_slots = None
        if receipt is CellReceipt.TOLD_TO_REST or self._is_cut_off(cargo):
            return Outcome.TOLD_TO_REST
        role = route.role if state in CONFIRMING else None
        if receipt is not CellReceipt.CONFIRMED and state in PARENT_ONLY and not role:
            return Outcome.MISSED
        # A parent that has only just fallen silent most likely has the cargo, and will drop the copy.
        child = self._seats.child
        refused = bool(route.seat and cargo) and (child.is_lacked or self._seats.planned.silent_rounds > 1)
        helps = state in TAKING or (state is SensorState.BLOCKED and not refused)
        backup = route.backup if helps else route.backup._replace(width=0)
        shunned = *self._seats.shunned, route.parent if refused else None
        taken = yield from self._backups.run(backup, child, shunned, cargo, carrier.hand_over)
        if route.seat and carrier.own_taker == route.seat.parent:
            self._seats.note_backup(cargo)
        if role or (route.watches and state not in SCANNING):
            detours.open_round(self.link, route)
        if role or self._forwarder.receivers():  # It would else acknowledge a parcel on a beat, and drop it.
            self._open_downlink()
        if role and self._waking >= self.link.round:
            self.link.tasks += (beacons.Waking(self.link, self.held.fallback.rank, self._waking_error),)
        cells = self._fallback_cells(route.sweeps)  # On the trunk it keeps them only while it lacks a child.
        delivered = role is None or (yield from carrier.relay.standing_pass(role, cells))
        if role and (carrier.relay.absent or carrier.relay.feeders.has_strays):
            self._sweeper.alert()  # A dead aggregator's cluster may be on its way.
        if role:
            yield from carrier.relay.await_early_call(role, self._fallback_cells(self._sweeper.sweeps(route)))
        if role and delivered:
            self._helper = None
        # The top of a trunk that has lost its gateway must pass that on while the rest still listen.
        is_top = role is not None and role.lead == role.gap
        forsaken = is_top and not delivered and self._uncalled >= _SILENT_GATEWAY_ROUNDS
        if not carrier.relay.is_called:
            taken |= yield from self._fall_back(state in TAKING and not forsaken)
        self._note_bypass(taken)
        if (role or carrier.relay.is_fed) and (outcome := (yield from self._serve_calls(role, forsaken))):
            return self._uncalled_outcome() if outcome is Outcome.NO_CALL and delivered else outcome
        if self._is_cut_off(cargo) or self._misses_its_gateway(cargo):
            return Outcome.TOLD_TO_REST
        if not cargo.values:
            return Outcome.REACHED
        return Outcome.STUCK if taken or receipt is CellReceipt.CONFIRMED else Outcome.MISSED

    def _note_bypass(self, taken: bool) -> None:
        """`taken` is whether the backups or the fallback have carried its cargo."""
        link, seat = self.link, self._seats.seat
        self._bypassing = self._bypassing + 1 if taken or seat else 0
        if self._bypassing in _LIFELINE_ROUNDS:
            takers = [seat.parent] if seat else self._carrier.takers
            self._notes[Topic.LIFELINES, link.node] = encode_neighbours(takers, link.node)

    def _uncalled_outcome(self) -> Outcome:
        """For an aggregator whose report was taken."""
        if self._is_beyond_calls():
            return Outcome.REACHED
        serves = self._is_on_a_long_trunk() and self.standing.state is SensorState.UNCALLED
        return Outcome.STILL_SERVING if serves else Outcome.NO_CALL

    def _is_on_a_long_trunk(self) -> bool:
        """There every call is late, and most of all one that brings a plan."""
        role = self.held.route.role
        return role is not None and self.link.timetable.is_overrun_by(role.span)

    def _is_beyond_calls(self) -> bool:
        """Whether the round is over before one could get this far down the trunk."""
        route, timetable = self.held.route, self.link.timetable
        lead = route.role.lead if route.role else 0
        return call_due(timetable.fallback_end(route.sweeps), lead) >= timetable.busy_slots

    def _is_cut_off(self, cargo: Cargo) -> bool:
        """A branch with no way out would go on confirming itself, and so never look for an invite.

        Notes are kept until they are handed on. So one of its own that is still about has found no way out.
        """
        is_old = self.link.round >= self._complained + _CIRCLING_ROUNDS
        is_about = (Topic.TROUBLE, self.link.node) in cargo.notes or self.link.node in cargo.complainers
        return is_old and is_about and self._seats.planned.silent_rounds >= _CUT_OFF_ROUNDS

    def _misses_its_gateway(self, cargo: Cargo) -> bool:
        """The gateway's own cluster has no aggregator to send it to rest, so each of its children does.

        The sign is its own value, untaken or come back. Silence alone may only be a dead link.
        """
        seat, ways = self.held.route.seat, self.held.fallback.ways
        silent = self._seats.planned.silent_rounds >= _SILENT_GATEWAY_ROUNDS
        unwanted = self.link.node in self._kinds.sensors(cargo.values)
        return silent and unwanted and seat is not None and Neighbour(seat.parent, 0) in ways

    def _serve_calls(self, role: TrunkRole | None, forsaken: bool) -> Steps[Outcome | None]:
        """Returns the round's outcome, if it is an aggregator."""
        link, held, relay = self.link, self.held, self._carrier.relay
        lead = role.lead if role else held.fallback.rank * _CALL_HOP_SLOTS // RING_RANKS
        # One that scans must be free in time for the wake-ups. Any other stays for a late call.
        calm = self.standing.state is SensorState.ATTACHED
        hopeful = self._is_on_a_long_trunk() or (calm and self._uncalled < _SILENT_GATEWAY_ROUNDS)
        stays = self._open_downlink() and hopeful
        if link.in_census:
            stays, link.tasks = False, (*link.tasks, Probing(link))
        cell = link.timetable.downlink_cell(min(held.depth, held.fallback.rank))
        early = link.timetable.downlink - link.timetable.train_slots
        trains = link.timetable.trains - link.timetable.train_slots
        free = trains if stays else cell if calm else early
        # Whoever needs its invites has no other way back, and nobody could answer so late a call.
        latest = trains if self._invites else link.timetable.busy_slots
        call = yield from relay.serve_calls(lead, 0 if forsaken else free - 2, latest)
        self._sweeper.note_caller(relay.caller if call and not call.rest else None)
        self._heed(call.notice if call else None)
        if call and call.summons:
            self._recorder.summon(call.summons, link.node)
        self._uncalled = 0 if call else self._uncalled + 1
        if not (role and held.route.cluster):
            return None
        if call:
            if held.route.cluster.number in call.unread:
                roster = ClusterRoster(held.route.schedule, held.route.cluster)
                self._notes[Topic.CLUSTER, link.node] = roster.encode(link.node)
            return Outcome.TOLD_TO_REST if call.rest else Outcome.REACHED
        if forsaken:
            yield from relay.send_to_rest(role)
            return Outcome.TOLD_TO_REST
        return Outcome.NO_CALL

    def _fallback_cells(self, sweeps: int) -> Sequence[int]:
        return self._sweeper.cells(self.held.fallback.rank, sweeps)

    def _chance_cells(self) -> list[int]:
        """Those of a detour or the downlink that a late sweep meets. A load is acknowledged there too."""
        route, rank = self.held.route, self.held.fallback.rank
        own = () if route.role else (*route.watches, *self._forwarder.own_slots(rank))
        return sorted({*self._sweeper.comb(rank)}.intersection(own)) if own else []

    def _fall_back(self, listens: bool) -> Steps[bool]:
        link, carrier, (rank, _, planned) = self.link, self._carrier, self.held.fallback
        messages, sweeps = [], self.held.route.sweeps * listens
        if sweeps and planned and not planned[0].rank and not carrier.cargo:
            sweeps = yield from self._sweeper.hear_lack(planned[0].node, sweeps)
        if not carrier.cargo:  # Readings go first.
            self._forwarder.retry_in_fallback()
            opened = min(sweeps, self._sweeper.sweeps(self.held.route))
            messages = yield from link.receive(self._fallback_cells(opened))
            if not (messages := messages or (yield from link.receive(self._chance_cells()))):
                return False
        ways = [self._helper, *planned] if self._helper else list(planned)
        if gives_way(link.node, link.round, self._missed) and not carrier.cargo.reports:
            return False
        contacts = contacts_to_try(self.held.contacts, link.round) if self._missed >= SEARCH_ROUNDS else []
        known = {way.node for way in ways}
        contacts = [way for way in contacts if way.node not in known]
        ways = [way for way in (*ways, *contacts) if way.node not in self._unheard] or ways
        if carrier.cargo.reports and (role := self.held.route.role):
            self._sweeper.shun(role.parent)
        if self._seats.planned.silent_rounds and (seat := self.held.route.seat):
            self._sweeper.shun(seat.parent)
        # With another rank than its depth, its neighbours have others too, which it does not know.
        installed = self.held.spares if rank == self.held.depth else ()
        spares = [each for each in installed if each.node not in self._unheard]
        if messages:
            self._sweeper.note(messages, rank, [*ways, *spares])
            if self._unpack(messages):
                return False
        taken = yield from self._sweeper.run(
            rank, sweeps, ways, carrier.cargo, carrier.hand_over, self._unpack, spares, bool(contacts)
        )
        self._helper = next((way for way in contacts if way.node in carrier.takers), self._helper)
        return taken

    def _unpack(self, messages: list[Message]) -> bool:
        """A parcel that goes against the downlink's order comes in the fallback."""
        for message in messages:
            if message.kind == frames.PARCEL and self._open_downlink():
                self._forwarder.take(message)
        return self._carrier.unpack(messages)

    def _take_notes(self) -> Notes:
        link, child, route = self.link, self._seats.planned, self.held.route
        notes, self._notes = self._notes, {}
        unsure = self.held.coming and self._is_adrift and not (link.round + link.node) % _UNTOLD_ROUNDS
        if (
            self.standing.state is SensorState.LOST
        ):  # Its whole region may rest, which says nothing of its seat.
            child.rounds = child.failures = 0
            notes = {name: body for name, body in notes.items() if name[0] != Topic.TROUBLE}
        elif child.tells_trouble(self._seats.is_adopted) or unsure:
            self._complained = link.round
            notes[Topic.TROUBLE, link.node] = SeatTrouble(
                route.schedule, child.rounds, child.failures, child.is_newly_silent
            ).encode()
        if self._sweeper.deaf_rounds >= _DEAF_ROUNDS:
            self._sweeper.deaf_rounds, gateway = 0, [way.node for way in self.held.fallback.ways[:1]]
            notes[Topic.BLOCKED, link.node] = encode_neighbours(gateway, link.node)
        if self._census and link.round == self._report_round:
            notes[Topic.CENSUS, link.node] = self._census.report()
        if route.role and self._carrier.relay.detoured:
            notes[Topic.DETOURED, link.node] = bytes(self._carrier.relay.skipped)
        return notes

    def _upkeep(self) -> Steps[None]:
        """The end of the round: the downlink or the census, and beacons."""
        link, state = self.link, self.standing.state
        # One whose reports are taken has the time, and can give it.
        scans = state in SCANNING and not (self._invites and self.standing.is_still_serving)
        self._open_downlink()
        if link.in_census and state is not SensorState.LOST:
            report_round = last_census(link.round, link.census) + CENSUS_ROUNDS + self.held.links.turn
            if not self._census or report_round != self._report_round:
                self._census, self._report_round = Census(self.held.links.neighbours), report_round
            yield from link.run_tasks(link.timetable.census)
            yield from self._census.take_part(link)
            self._unheard = self._census.unheard() if self.held.route.schedule[1] < 0 else self._unheard
        if self._waking >= link.round:
            yield from beacons.wake_up(link, self.held.fallback.rank, self._waking_error)
        if state is SensorState.LOST and beacons.has_drifted(link):
            self.standing.note(Outcome.DRIFTED)
        elif scans and (beacon := (yield from beacons.scan_in_time(link, self.held.fallback.ways))):
            yield from self._wake(beacon)
        if self._forwarder.is_open:
            yield from self._finish_downlink()
        if not scans:
            yield from self._send_beacons()

    def _send_beacons(self) -> Steps[None]:
        """Or hear those that it may need."""
        link = self.link
        if self._invites:
            yield from self._invite()
        elif self._is_adrift and not self._seats.is_adopted and not draw(_ADRIFT_PART, link.node, link.round):
            if not self._is_served() and (beacon := (yield from beacons.scan_in_time(link, ()))):
                yield from self._wake(beacon)
        elif self.held.coming:
            yield from self._spread_notice()

    @property
    def _is_adrift(self) -> bool:
        return max(self._bypassing, self._seats.planned.silent_rounds) >= _ADRIFT_ROUNDS

    def _open_downlink(self) -> bool:
        """Returns whether it takes part in this round's."""
        if self.standing.state is not SensorState.LOST:
            self._forwarder.open(self.held.fallback.rank)
        return self._forwarder.is_open

    def _finish_downlink(self) -> Steps[None]:
        link, forwarder = self.link, self._forwarder
        yield from forwarder.finish()
        if forwarder.blocked:
            self._notes[Topic.BLOCKED, link.node] = encode_neighbours(forwarder.blocked, link.node)
        if forwarder.answered:
            self._notes[Topic.ANSWERED, link.node] = encode_neighbours(forwarder.answered, link.node)
        if forwarder.undelivered:
            self._notes[Topic.UNDELIVERED, link.node] = encode_neighbours(forwarder.undelivered, link.node)
            forwarder.undelivered = []
        if forwarder.asleep:
            # The first lane leaves most time for passing it on. An invite that has failed may have collided.
            is_first = forwarder.sleepers and not self._invites
            lane = 0 if is_first else draw(TRAIN_LANES, link.node, link.round)
            self._take_on(Invite(lane, period=1, rounds=1, spread=True))

    def _notice(self) -> ScheduleNotice | None:
        coming = self.held.coming
        return notice_of(coming.schedule, coming.start) if coming and coming.start > self.link.round else None

    def _heed(self, notice: ScheduleNotice | None) -> None:
        if notice and (coming := self.held.coming) and notice == notice_of(coming.schedule, notice.start):
            self.held.coming = replace(coming, start=notice.start)

    def _spread_notice(self) -> Steps[None]:
        """For those whose parents do not tell them."""
        link, fallback = self.link, self.held.fallback
        if not self._notice() and (ways := fallback.ways[:WAKERS]):
            self._heed((yield from downlink.hear_notice(link, ways[link.round % len(ways)])))
        if fallback.wakes and (notice := self._notice()):
            yield from downlink.announce(link, fallback.rank, notice)

    def _call_roll(self) -> None:
        """Only while it is sure of its own way, and so of the time."""
        route = self.held.route
        silent: list[Hashable] = [*self._carrier.relay.absent] if route.role else []
        silent += [(each.start, cell) for each in route.families for cell in self._seats.parent.vacant(each)]
        lanes = self._roll_call.lanes(silent, self.held.route.backup.fading)
        if lanes and not (self._seats.planned.silent_rounds or self._uncalled):
            for lane in range(lanes):
                self._take_on(self._own_invite(lane))

    def _own_invite(self, lane: int) -> Invite:
        return Invite(lane, period=1, rounds=1, spread=False, local=not self.held.route.role)

    def _invite(self) -> Steps[None]:
        link, onward = self.link, self._forwarder.sleepers
        for came, invite in self._invites:
            if invite.knock and came == link.round:
                self._forwarder.knock(invite.knock)
        self._invites = [
            (came, each) for came, each in self._invites if link.round < came + each.period * each.rounds
        ]
        for came, invite in sorted(self._invites, key=lambda entry: entry[1].lane):
            if not (link.round - came) % invite.period:
                yield from beacons.invite(
                    link, invite.lane, self.held.fallback.rank, invite.spread, onward, invite.local
                )

    def _wake(self, beacon: Beacon) -> Steps[None]:
        link, fallback = self.link, self.held.fallback
        self._roll_call.wake()
        # A branch of the trunk has gone to rest with it, whoever the beacon was meant for.
        spreads = beacon.spread or (self.standing.state is SensorState.LOST and bool(self.held.route.role))
        if not beacon.local or self.standing.state is SensorState.BLIND:
            if self.standing.state in (SensorState.LOST, SensorState.BLIND):
                self._woken = link.round
            self.standing.note(Outcome.BEACON)
            self._seats.planned.silent_rounds = self._uncalled = 0
        has_failed, helper = self._sweeper.has_failed, self._helper
        is_worse = helper and has_failed(beacon.sender) and not has_failed(helper)
        is_below = beacon.sender.node in self._kinds.sensors(self._seats.child.sent_first)
        if not (
            beacon.invite and (is_worse or is_below or self._carrier.may_have_carried(beacon.sender.node))
        ):
            self._helper = beacon.sender if beacon.invite else None
        if spreads and fallback.wakes and not beacon.local:
            self._waking, self._waking_error = link.round + WAKING_ROUNDS - 1, beacon.error
            yield from beacons.wake_up(link, fallback.rank, beacon.error)
        yield from beacons.pass_on(link, fallback.rank, beacon.onward)

    def _apply(self, body: bytes, heading: Heading) -> list[Parcel]:
        held, link = self.held, self.link
        update = Update.decode(body, heading, link.node)
        if update.route and not (held.coming and heading.is_overtaken(held.coming.schedule, link.round)):
            held.fallback = update.fallback or held.fallback
            if (receipt := receipt_for(update.route, held.fallback)) != update.receipt:
                self._notes[Topic.RECEIPT, link.node] = receipt
            if held.coming and held.coming.schedule == heading.schedule:
                latest = max(held.coming, update.route, key=lambda route: route.mended)
                held.coming = replace(
                    latest, start=held.coming.start if heading.start == UNDECIDED else heading.start
                )
            elif heading.schedule != held.route.schedule:
                held.coming = update.route
            elif update.route.mended > held.route.mended:
                self._mend(update.route, False, update.plan)
        if update.plan:
            held.briefing, self._notes[Topic.PLANNED, link.node] = update.plan, b""
        stale = heading.deputed is not None and heading.deputed <= self._woken
        if update.mend and not (stale or (update.polite and self._is_served())):
            self._mend(update.mend, update.recast, update.plan)
        if update.links:
            held.links, self._census = update.links, None
        if update.letter:
            offered = Letter.decode(update.letter).calibration
            if offered.version > (held.calibration.version if held.calibration else 0):
                held.calibration, held.learner = offered, Learner.after(held.learner, offered.learning)
        if update.fetch:
            self._recorder.order(self.medians.order(update.fetch) if self.medians else update.fetch)
        if update.census:
            link.census, self._notes[Topic.ORDERED, link.node] = update.census, b""
        if update.all_heard:
            self._roll_call.end()
            self._invites = [each for each in self._invites if each[1] != self._own_invite(each[1].lane)]
        if update.invite:
            self._take_on(update.invite)
        return update.parcels(held.depth)

    def _is_served(self) -> bool:
        """Whether it still hears from its gateway, if it is one that would."""
        route, ways = self.held.route, self.held.fallback.ways
        if route.seat and Neighbour(route.seat.parent, 0) in ways:
            return not self._seats.planned.silent_rounds
        return bool(route.role) and not self._uncalled

    def _mend(self, route: Route, recast: bool, plan: Question | None) -> None:
        """Two mends may arrive in either order, and from two gateways."""
        held, coming = self.held.route, self.held.coming
        if coming and coming.schedule == route.schedule and route.issued > self.link.round:
            held = coming
        if recast:
            if held.schedule != route.schedule:
                return
            route = replace(held, role=route.role, mended=route.mended)
        elif route.cluster and not route.cluster.members:
            if not held.cluster or (held.schedule, held.cluster.number) != (
                route.schedule,
                route.cluster.number,
            ):
                return
            route = replace(route, cluster=held.cluster)
        self._notes[Topic.MENDED, self.link.node] = receipt_for(route)
        if route.schedule[1] + route.mended > self.link.round:
            self._dated = max(route, self._dated or route, key=lambda each: each.issued)
        elif route.issued >= held.issued:
            if route.seat != held.seat:
                self._seats.move()
            if route.families != held.families or route.role != held.role:
                self._roll_call.move()
            self.held.route = route
            self._carrier.relay.offer_plan(plan or UNASKED)

    def _take_on(self, invite: Invite) -> None:
        self._invites = [*self._invites[1 - _MOST_INVITES :], (self.link.round, invite)]

    def _move(self, route: Route) -> None:
        """Take its place in a new schedule."""
        self.held.route, self.held.coming = route, None
        self._seats.move()
        self._seats.parent.move()
        self._dozing_slots = None
        self._roll_call.move()
        if route.wants_census and self._report_round < self.link.round:
            self._report_round = self.link.round + 1 + self.held.links.turn
        self._uncalled = 0
        if self.held.briefing:  # Even in place of a later plan, as the others begin with it too.
            self._carrier.relay.plan = Question(*self.held.briefing)
        self.held.briefing, self._unheard = None, frozenset()
