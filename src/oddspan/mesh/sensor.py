"""One sensor's firmware: the order of its round. docs/mesh.md has the rules, and the table of its states.

Nearly every round of nearly every sensor is a report, an overheard confirmation and a few idle listens.
Anything more is a `Duty`, which lasts that one round.
"""

from collections.abc import Callable
from functools import partial
from typing import Final

import msgspec

from oddspan.mesh.battery import Reporter
from oddspan.mesh.collect import values, waves
from oddspan.mesh.collect.messages import FIRST_PLAN, Errand, Means, Wave, Way
from oddspan.mesh.collect.relay import Digest, Relay
from oddspan.mesh.collect.sweeps import Sweeps
from oddspan.mesh.collect.values import Kinds
from oddspan.mesh.duty import WEIGHTY_VALUES, Duty, Memory, Reach
from oddspan.mesh.mac import frames, uplink
from oddspan.mesh.mac.frames import STANDING_PASS
from oddspan.mesh.mac.hopping import cells_at
from oddspan.mesh.mac.jobs import PAUSE, Jobs
from oddspan.mesh.mac.link import Link, Route, Standing
from oddspan.mesh.mac.uplink import Feed, Receipt
from oddspan.mesh.radio import FREQUENCIES, LISTEN, SAMPLE, Steps
from oddspan.mesh.routing import beacons, doors, offers
from oddspan.mesh.routing.beacons import Beacon
from oddspan.mesh.routing.flash import Flash
from oddspan.mesh.routing.growth import Growth
from oddspan.mesh.settings import Settings
from oddspan.mesh.timeline import PATIENCE_PERIODS, Timeline

LOST_MISSES: Final = 12
"""A round in doubt is one miss, and a round known to be cut off is two. By this many the clock is unsafe."""
CALLING_ROUNDS: Final = 9
"""How long a sensor that has found the clock sends beacons for its children, which lost it too."""
_REBOOTED_ROUNDS: Final = 2
"""The same after a reboot. Its children have most likely moved on, unless they rebooted too."""
_UNEASY_MISSES: Final = 3
"""From this many on, it looks for beacons besides its usual round."""
_UNEASY_STRANDED: Final = 8
"""The same after so many rounds without a way. It may still overhear a parent that has dropped it."""
_TRUSTING_ROUNDS: Final = 2
"""For so long a sensor that is cut off leaves it to those above it to find a way."""
_SPARED_WINDOWS: Final = 2
"""A sensor that is dear to sample listens in so many, by when most final calls have come."""
_TRAIN_ROUNDS: Final = 8
_MOST_TRAINS: Final = 12
"""A train costs 2,300 µC. A sensor sends one in so many rounds, and can save up so many."""
_BLIND_ERROR_SLOTS: Final = 48
"""A clock that may be further out is no help in timing a scan."""


class Sensor:
    __slots__ = (
        "_asked",
        "_battery",
        "_calling",
        "_channel",
        "_first_plan",
        "_growth",
        "_rested",
        "_ringing",
        "_sampled",
        "link",
        "memory",
        "misses",
        "relay",
    )

    def __init__(
        self,
        node: int,
        channel: int,
        flash: Flash,
        timeline: Timeline,
        kinds: Kinds,
        digest: Digest,
        settings: Settings,
    ) -> None:
        self.link = Link(node, flash.route, timeline)
        self.relay = Relay(self.link, kinds)
        self.memory = Memory(flash.around, digest, flash.calibration)
        self.memory.under_aggregator = flash.route.under_aggregator
        self.misses = 0
        self._channel, self._first_plan = channel, settings.first_plan
        self._battery = Reporter(node, settings)
        self._growth = Growth(self.link, flash.around)
        self._growth.route, self._growth.shift = flash.coming, flash.coming_shift
        self._calling = self._ringing = -1
        """The last rounds in which it sends beacons: at the round's end, and in its ring's turn."""
        self._asked = -1
        """The same for a child that the gateway lacks, until one joins."""
        self._sampled = flash.calibration
        """That of this round's reading."""
        self._rested = 0
        """The round by which its trains so far are paid for."""

    def flash(self) -> bytes:
        return msgspec.msgpack.encode(
            Flash(
                self.memory.around,
                self.link.route,
                self.memory.mailbox.calibration,
                self._growth.route,
                self._growth.shift,
            )
        )

    def run(self, slot: int | None) -> Steps[None]:
        link = self.link
        if slot is None:
            self._battery.rebooted()
            yield from self._rejoin((yield from beacons.scan_blindly(link)), _REBOOTED_ROUNDS)
        else:
            link.end = link.synced = slot
        while True:
            start = link.end
            self._sampled = self.memory.mailbox.calibration
            reading = yield SAMPLE, start, self._sampled
            link.enter(start)
            if route := self._growth.due():
                self._move(route)
            if not start:
                yield from self._first_round(reading)
            elif self.misses < LOST_MISSES:
                yield from self._round(reading)
            elif beacons.error_slots(link) > _BLIND_ERROR_SLOTS:
                yield from self._rejoin((yield from beacons.scan_blindly(link)))
            elif (yield from self._knock(reading)):
                yield from self._wake(0, CALLING_ROUNDS)
            elif beacon := (yield from beacons.scan_in_time(link)):
                yield from self._rejoin(beacon)

    def _first_round(self, reading: int | None) -> Steps[None]:
        """If the survey proves badly wrong, a tree is grown at once, and the round starts again."""
        jobs = Jobs()
        self._take_first_plan()
        attempt = jobs.start(self._round(reading))
        jobs.start(self._restart(reading, partial(jobs.stop, attempt)))
        yield from jobs.run(self.link)

    def _restart(self, reading: int | None, joined: Callable[[], None]) -> Steps[None]:
        link = self.link
        yield from self._growth.grow(enumerate(link.timeline.restart), joined)
        if route := self._growth.take():
            self._move(route)
            link.origin = link.timeline.restart.stop
            self._take_first_plan()
            yield from self._round(reading)

    def _take_first_plan(self) -> None:
        self.relay.plan = (FIRST_PLAN, self._first_plan) if self.link.route.spine else None

    def _round(self, reading: int | None) -> Steps[None]:
        link, relay, timeline = self.link, self.relay, self.link.timeline
        kind, value = self._entry(reading)
        feeds = relay.open({link.node * relay.kinds.count + kind: value})
        revised_uc = self._sampled.capacity_uc if self._sampled else 0
        if (
            self._battery.has_turn(link.round)
            and (code := (yield from self._battery.report(revised_uc))) is not None
        ):
            relay.named |= relay.kinds.charge_note(link.node, code)
        if link.route.spine or relay.plan:
            duty: Duty | None = Duty(link, relay, self.memory).aggregate(feeds, None)
        else:
            duty = yield from self._forward(feeds, values.encode_own(kind, value, relay.kinds.count))
        if duty:
            if self._ringing >= link.round and self._misses_a_child() and self._may_train():
                start = link.base + timeline.train(link.route.ring)
                duty.jobs.start(beacons.train(link, start, self.memory.around.links))
            duty.jobs.start(self._grow())
            if duty.aggregator and not self.misses:  # It may await a call for the rest of the round.
                duty.jobs.start(self._train_later(duty))
            yield from duty.jobs.run(link)
        else:
            yield from self._grow()
        self.misses = self.misses + duty.misses if duty and duty.misses else 0
        self.memory.stranded = self.memory.stranded + 1 if duty and duty.stranded else 0
        if duty and duty.is_spent:
            relay.plan = None
        if timeline.doors and not (duty and duty.aggregator):
            yield from self._at_doors(duty.reach if duty else Reach.OPEN)
        yield from self._upkeep(duty.beacons if duty else None)

    def _forward(self, feeds: list[Feed], own: bytes) -> Steps[Duty | None]:
        """Gather and pass on values. Returns what else the round asks of it, if anything."""
        link, relay, memory = self.link, self.relay, self.memory
        if link.timeline.sweeps:
            sweeps = Sweeps(link, relay, feeds, memory.digest.most_forwarded)
            receipt = yield from sweeps.run(own, self.misses > 0)
            if sweeps.aggregator:
                relay.named = {}  # Its parent counts them.
                return Duty(link, relay, memory).aggregate(feeds, None, swept=True)
            return (yield from self._reported(receipt))
        cell, payloads = link.origin + link.route.slot, [own]
        if feeds:
            cell = yield from uplink.gather(link, STANDING_PASS, cell, feeds, link.limit)
            relay.absorb_standing(feeds)
        if relay.reports or len(relay.named) > memory.digest.most_forwarded:
            relay.plan = None if link.round else (FIRST_PLAN, self._first_plan)
            return Duty(link, relay, memory).aggregate(feeds, cell)
        if len(relay.named) > 1 or relay.forwarded:
            named = values.encode(relay.named, link.node * relay.kinds.count)
            payloads = frames.report_frames(STANDING_PASS, uplink.confirmations(feeds) + named)
        parent_cell = link.origin + link.route.parent_slot
        receipt = yield from uplink.report(
            link, STANDING_PASS, cell, payloads, parent_cell, self.misses > 0, PATIENCE_PERIODS + 1
        )
        return (yield from self._reported(receipt))

    def _reported(self, receipt: Receipt) -> Steps[Duty | None]:
        link, relay, memory = self.link, self.relay, self.memory
        memory.note(receipt)
        busy = self._ringing >= link.round or link.timeline.crowded or link.keeps or bool(memory.late)
        busy |= memory.stranded > 0 and link.is_early
        busy |= link.timeline.sweeps > 0 and memory.relays_detours
        if not receipt.confirmed or memory.wave_listens(link.route) > 1 or busy:
            doubt = Reach.ADRIFT if memory.stranded > (len(relay.named) < WEIGHTY_VALUES) else Reach.UNSURE
            return Duty(link, relay, memory, Reach.OPEN if receipt.confirmed else doubt).forward(0, None)
        waved = yield from self._listen_for_waves()
        return Duty(link, relay, memory).forward(*waved) if waved else None

    def _listen_for_waves(self) -> Steps[tuple[int, Wave] | None]:
        """Returns the first that comes, with its window. In a quiet round none does."""
        link = self.link
        parent, windows = link.route.parent, link.timeline.windows
        windows = windows[:_SPARED_WINDOWS] if self.memory.around.spared else windows
        first = link.origin + link.timeline.lag(link.route.parent_slot)
        while cells := cells_at(parent, first, windows, link.now, link.end):
            if not (frame := (yield LISTEN, first, cells)):
                link.now = first + cells[-1] // FREQUENCIES + 1
                break
            link.now = frame[0] + 1
            if wave := (yield from waves.read(link, frame)):
                return windows.index(frame[0] - first), wave
        return None

    def _grow(self) -> Steps[None]:
        """What falls at fixed times, whatever else goes on: the ticks of a long round, and the next tree."""
        link, timeline = self.link, self.link.timeline
        for start in timeline.ticks:
            if (yield from waves.hear(link, start, 1)) or not self.misses:
                yield from waves.send(link, start, Wave(Way.OPEN), int(bool(link.route.children)))
        if steps := timeline.growth(link.round):
            yield from self._growth.grow(steps)

    def _at_doors(self, reach: Reach) -> Steps[None]:
        link, memory = self.link, self.memory
        if (
            reach == Reach.OPEN
            and not memory.around.spared
            and (link.route.parent_ring or link.route.children)
        ):
            yield from doors.keep(link)
        elif reach == Reach.ADRIFT or (reach == Reach.CUT and memory.stranded > _TRUSTING_ROUNDS):
            below = self.relay.kinds.sensors(self.relay.named)
            if route := (
                yield from doors.knock(
                    link, memory.around, below, reach == Reach.CUT or memory.stranded <= _TRUSTING_ROUNDS + 1
                )
            ):
                link.route, memory.under_aggregator, self.misses, memory.stranded = route, False, 0, 0

    def _upkeep(self, errand: Errand | None) -> Steps[None]:
        """The end of the round: beacons, for itself or for the missing."""
        uneasy = self.misses >= _UNEASY_MISSES or self.memory.stranded >= _UNEASY_STRANDED
        if uneasy and (beacon := (yield from beacons.scan_in_time(self.link))):
            yield from self._rejoin(beacon)
        yield from self._train(errand)

    def _train_later(self, duty: Duty) -> Steps[None]:
        yield PAUSE, self.link.base + self.link.timeline.train()
        yield from self._train(duty.beacons)

    def _train(self, errand: Errand | None) -> Steps[None]:
        link, timeline, number = self.link, self.link.timeline, self.link.round
        if errand and errand.means == Means.PARENTS_BEACONS:  # The next round's errand may be lost.
            self._asked = number + _REBOOTED_ROUNDS
        calling = self._calling >= number and self.misses < 2 and self._misses_a_child()
        calling |= self._asked >= number
        if (calling or errand) and (start := link.base + timeline.train()) >= link.now and self._may_train():
            helper = errand is not None and errand.means == Means.BEACONS
            if (yield from beacons.train(link, start, self.memory.around.links, helper)):
                self._asked = -1

    def _move(self, route: Route) -> None:
        """Take its place in a new tree."""
        self.link.route, self.misses = route, 0
        self.memory.under_aggregator, self.memory.unsure_of_plan = route.under_aggregator, self.link.round > 0
        self.memory.sent = self.memory.known = self.relay.plan = None
        self.relay.listed = {}

    def _misses_a_child(self) -> bool:
        return any(child.standing != Standing.PROVEN for child in self.link.route.children.values())

    def _may_train(self) -> bool:
        number = self.link.round
        if self._rested > number + _MOST_TRAINS * _TRAIN_ROUNDS:
            return False
        self._rested = max(self._rested, number) + _TRAIN_ROUNDS
        return True

    def _knock(self, reading: int | None) -> Steps[bool]:
        """A lost sensor still sends its own report, in case its parent can hear it after all."""
        link = self.link
        own = values.encode_own(*self._entry(reading), self.relay.kinds.count)
        receipt = yield from uplink.report(
            link, STANDING_PASS, link.base + link.route.slot, [own], link.end, True, 0
        )
        return receipt.confirmed

    def _entry(self, reading: int | None) -> tuple[int, int]:
        """The kind and the value to report."""
        if self._sampled:
            return self.relay.kinds.stamped(self._sampled.version, self._sampled.lane, reading)
        return (self.relay.kinds.blank, 0) if reading is None else (self._channel, reading)

    def _rejoin(self, beacon: Beacon, rounds: int = CALLING_ROUNDS) -> Steps[None]:
        """Join the sender of a beacon, and pass the clock on to its own children."""
        link = self.link
        keep = link.route if link.route.children else None
        joined = yield from offers.join_any(link, self.memory.around, beacon.join_slot, [beacon[:2]], keep)
        link.route = joined[0] if joined else link.route
        yield from self._wake(0 if joined else _UNEASY_MISSES, rounds)

    def _wake(self, misses: int, rounds: int) -> Steps[None]:
        link, memory = self.link, self.memory
        self.misses, memory.sent, memory.known = misses, None, None
        memory.stranded *= misses > 0
        if link.route.children:
            link.route.doubt_children()
            self._ringing, self._calling = link.round + 1, link.round + rounds
            start = link.base + link.timeline.train(link.route.ring)
            if start >= link.now and self._may_train():
                yield from beacons.train(link, start, memory.around.links)
