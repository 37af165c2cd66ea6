"""One gateway's firmware: it runs the passes of its mesh, and answers the stations from them.

Each pass ends in a Coverage, under which its summaries are filed (files.py). If the coverage changes between
passes, the earlier queries are simply asked again.
"""

from collections import deque
from collections.abc import Container
from statistics import median_low
from typing import Final, NamedTuple

import msgspec
from msgspec.structs import replace

from oddspan.detect.query import Query
from oddspan.detect.summary import encode_summary
from oddspan.mesh import cells, desk, frames, timing
from oddspan.mesh.budget import Budget
from oddspan.mesh.census import Census, Coverage
from oddspan.mesh.files import Files
from oddspan.mesh.messages import Call, Mail
from oddspan.mesh.radio import BROADCAST, EXCHANGE_SLOTS, TELL, Steps
from oddspan.mesh.relay import Outcome, Relay
from oddspan.mesh.route import Settings
from oddspan.mesh.routing.router import Router
from oddspan.mesh.upkeep import Upkeep
from oddspan.mesh.wire import Answer, Ask, Finish
from oddspan.site.survey import Survey

_CLOSING_SLOTS: Final = 4 * EXCHANGE_SLOTS
"""Kept free at the end of a round, for the last Answer and the verdict."""
_LONGEST_LAG_SLOTS: Final = 150
_LATER_LAG_SLOTS: Final = 40
"""After the first query all gateways start together, so none waits long for the rest."""
_LARGE_PART: Final = 50
"""More than one sensor in this many is worth another pass."""
_RISKED_PART: Final = 12
"""More than one in this many is worth a repair that leaves time for only one more."""


class Flash(msgspec.Struct, array_like=True):
    router: bytes
    owed: list[int]
    reply_slot: int
    call_slot: int


class Repair(NamedTuple):
    last_try_slot: int
    large: bool


class Gateway(Relay):
    time_sources: Container[int] = ()

    def __init__(self, survey: Survey, flash: Flash, settings: Settings) -> None:
        self.router = Router(survey, settings, flash.router)
        node = survey.gateway
        super().__init__(node, self.router.route(node), settings, flash.reply_slot, flash.call_slot)
        self.row = node - settings.sensors
        self.end = max(1, settings.active_slots - _CLOSING_SLOTS)
        self.upkeep = Upkeep(self.router, survey, flash.owed)
        self.census = Census(node)
        self.shape = timing.Shape.of(self.router.route, node)
        self.lags: deque[int] = deque([EXCHANGE_SLOTS] * 5, 5)
        """How long the stations took to speak, in the last rounds."""
        self.overruns: deque[int] = deque([0], 2)
        """How late the last passes ended."""
        self.roomy = False
        """Whether the standing pass left time for a large repair."""
        self.number = 0
        """Of the round's latest pass."""
        self.coverage: Coverage | None = None
        """Of that pass."""
        self.files = Files()
        self.forget: dict[int, frozenset[int]] = {}
        self.excluded: frozenset[int] = frozenset()
        self.spoken_to: int | None = None
        self.wide = b""
        """The stations' query for a pass that may be the round's last, if they have one."""

    def flash(self) -> bytes:
        flash = Flash(
            self.router.save(), sorted(self.upkeep.orders.owed), self.reply_slot, self.first_call_slot
        )
        return msgspec.msgpack.encode(flash)

    def run(self, slot: int | None) -> Steps[None]:
        round_slots = self.settings.round_slots
        base, now = divmod(slot or 0, round_slots)
        base *= round_slots
        if slot:
            self.upkeep.rebooted(base // round_slots)
        if now:
            self._open(base)
            self.now = now
            yield TELL, base + now, self._answer([], last=True)
            yield from self._rouse()
            base += round_slots
        while True:
            self._open(base)
            yield from self._round()
            base += round_slots

    def _open(self, base: int) -> None:
        self.forget_values(base)
        self.forget_passes()
        self.upkeep.open_round(self.round)
        self.number, self.coverage, self.spoken_to = frames.STANDING_PASS, None, None
        self.files, self.forget, self.excluded = Files(), {}, frozenset()

    def _round(self) -> Steps[None]:
        yield from self.say_all_in((yield from self.gather(None)))
        plan = [] if self.plan is None else [self.plan[2]]
        _, outcome = yield from self.standing_pass(None)
        self.overruns.append(max(0, self.now - self.reply_slot) * 2)
        self._file(plan, outcome)
        if self.upkeep.replant_if_cramped(passless=not self._budget().passes_left):
            self.shape = timing.Shape.of(self.router.route, self.node)
        first = yield from self._settle(plan)
        until = self.end - (self.shape.down_slots * 2 if self.route.limbs else 0)
        served = yield from desk.serve(self.base, first, until, self._asked, self.active_slots - 1)
        self.now, finish, said = served
        self.upkeep.loans.note_contact(bool(said) or first.slot > until // 2)
        for word in said:
            if isinstance(word, Finish):
                self.upkeep.note_borders(word)
        if finish is not None and self.spoken_to is None:
            self.spoken_to = self.now
        if self.spoken_to is not None:
            self.lags.append(min(self.spoken_to - first.slot, _LONGEST_LAG_SLOTS))
        yield from self._close(finish)
        yield from self.tick(self.base + self.active_slots)

    def _asked(self, ask: Ask, now: int) -> Steps[Answer]:
        self.now, self.wide = now, ask.wide
        if self.spoken_to is None:
            self.spoken_to = now
        if ask.exclude:
            self.excluded = self.excluded.union(ask.exclude)
        return (yield from self._settle(ask.queries, safe=ask.mend))

    def _settle(self, queries: list[bytes], safe: bool = False) -> Steps[Answer]:
        """Make passes until one set of readings answers every query, or time is short.

        If `safe`, the last Answer decides the round.
        """
        while True:
            coverage, budget = self.coverage, self._budget()
            spoilt = coverage is None or self._disown(coverage)
            repair, safe = self._repair(safe), False
            filed, _, answered = self.files.best(queries, self.excluded)
            at_hand = len(self.router.parent) if coverage is None else len(coverage.heard)
            gain = at_hand - len(filed.heard) - len(self.excluded) if spoilt else 0
            again = gain > 0 and budget.passes_left > (gain * _LARGE_PART <= at_hand)
            if budget.passes_left < 1 or (answered == len(queries) and not (repair or again)):
                hopeful = budget.passes_left > 0 and self._repair(safe=True) is not None
                return replace(self._answer(queries, last=budget.passes_left < 1), hopeful=hopeful)
            same_readings = not (spoilt or repair)
            asked = queries
            if same_readings and budget.passes_left >= 2 and coverage is not None:
                asked = [query for query in queries if query not in self.files.folder(coverage)]
            # The coverage is changing, and may do so again when there is no time left to refine.
            unsettled = len(self.files) > 1 and budget.passes_left <= 2
            troubled = spoilt or unsettled or budget.rough or (repair and repair.large)
            wide = self.wide if troubled and self.wide not in queries else b""
            if repair:
                answer = replace(self._answer(queries, last=False), mending=True, ready=wide)
                yield TELL, self.base + self.now, answer
            yield from self._pass([*asked, wide] if wide else asked, repair, same_readings)

    def _disown(self, coverage: Coverage) -> bool:
        """Have sensors that are counted twice forgotten in one place. Returns whether there were any."""
        unwanted = [*coverage.repeats.items(), *coverage.holders(self.excluded).items()]
        self._forget(unwanted)
        return bool(unwanted)

    def _forget(self, unwanted: list[tuple[int, frozenset[int]]]) -> None:
        for keeper, sensors in unwanted:
            self.forget[keeper] = sensors.union(self.forget.get(keeper, ()))

    def _budget(self, shape: timing.Shape | None = None) -> Budget:
        height = self.router.trunk_height if self.route.limbs else 0
        times = self.now, self.end, self.active_slots, self.number, self.call_slot
        return Budget(*times, shape or self.shape, height, max(self.overruns))

    def _repair(self, safe: bool) -> Repair | None:
        """The next pass, if it is to be a repair."""
        if (coverage := self.coverage) is None:
            return None
        standing = self.number == frames.STANDING_PASS
        starved = standing and self.upkeep.starved()
        at_stake, heard = self.upkeep.at_stake(), len(coverage.heard)
        # Once a station is asking, other gateways are waiting too.
        pressing = standing and self.spoken_to is None and self.upkeep.is_pressing()
        if not (starved or pressing or at_stake * _LARGE_PART > heard):
            return None
        large = starved or at_stake * _RISKED_PART > heard
        mended = timing.Shape.of(self.upkeep.live_route, self.node)
        budget = self._budget(mended)
        until = budget.mending_until(large, bool(self.wide))
        if until is None and safe:
            until = budget.mending_until(large=True, wide=True)
        if until is None and large and self.files.answers([self.wide], self.excluded):
            until = budget.last_chance()
        until = until or starved * self.active_slots * 3 // 4
        return Repair(until, large) if until else None

    def _pass(self, queries: list[bytes], repair: Repair | None, same_readings: bool) -> Steps[None]:
        call = self._begin_call(self.upkeep.mail(final=False) if repair else None, queries)
        call.same_readings, call.last_try_slot = same_readings, repair.last_try_slot if repair else 0
        if call.mail is not None:
            self._forget(self.upkeep.orders.left_behind())
        if not same_readings:
            call.forget = [(keeper, sorted(sensors)) for keeper, sensors in self.forget.items()]
        outcome = yield from self.called_pass(call, self.number, list(map(Query.decode, queries)), None)
        if not repair:
            self.overruns.append(max(0, self.now - (call.reply_slot or 0)))
        self._file(queries, outcome)

    def _begin_call(self, mail: Mail | None, queries: list[bytes]) -> Call:
        if mail is not None or self.route.limbs:
            self.number += 1
        if mail is not None:
            mail.route = self.router.route(self.node)
            self.shape = timing.Shape.of(self.upkeep.live_route, self.node)
        call_frames = sum(map(len, queries)) // 100
        reply_slot = self._budget().reply_slot + call_frames * self.router.trunk_height
        valid = self.coverage is not None
        next_call_slot = timing.call_after(reply_slot, min(median_low(self.lags), _LATER_LAG_SLOTS))
        return Call(self.row, reply_slot, next_call_slot, None, valid, False, not valid, queries, mail=mail)

    def _file(self, queries: list[bytes], outcome: Outcome) -> None:
        decoded = list(map(Query.decode, queries))
        summaries, roll = self.summarize(decoded, outcome)
        self.coverage = coverage = self.census.count(roll, outcome.news)
        silent = self.upkeep.hear(outcome.notes + self.take_notes())
        if coverage is None:
            return
        if not coverage.repeats:
            encoded = (encode_summary(*pair, wired=True) for pair in zip(decoded, summaries, strict=False))
            self.files.folder(coverage).update(zip(queries, encoded, strict=False))
        if self.number == frames.STANDING_PASS:
            self.upkeep.welcome(coverage)
        self.upkeep.note_heard(coverage.heard)
        if self.now < self.end - cells.ATTENTIVE_SLOTS:
            # A round that could be mended only by a last, wide pass is too slow to risk changing the tree.
            in_time = self._budget().mending_until(large=True, wide=False) is not None
            self.roomy = in_time if self.number == frames.STANDING_PASS else self.roomy
            # A sensor that a keeper was told to forget may be unheard for that reason alone.
            excused = frozenset().union(*self.forget.values()) - silent
            self.upkeep.review(coverage.heard | excused, silent, in_time)

    def _answer(self, queries: list[bytes], last: bool) -> Answer:
        coverage, folder, answered = self.files.best(queries, self.excluded)
        wide = b"" if self.wide in queries else self.wide
        ready = wide if wide and self.files.answers([*queries, wide], self.excluded) else b""
        queries, own = queries[: max(0, answered)], self.router.own
        return Answer(
            gateway=self.row,
            round=self.round,
            slot=self.now,
            queries=queries,
            summaries=[folder[query] for query in queries],
            missing=sorted(own - coverage.heard),
            guests=sorted(coverage.heard - own),
            no_reading=sorted(coverage.blank),
            branches=len(self.route.limbs),
            pass_slots=self._budget().pass_slots,
            last=last,
            recall=self.upkeep.loans.recall,
            ready=ready,
            needed=self.upkeep.loans.needed(),
            parting=sorted(self.upkeep.orders.parting() & coverage.heard),
        )

    def _close(self, finish: Finish | None) -> Steps[None]:
        """The last call confirms the rolls, hands out plan, times and orders, and ends the trunk's round."""
        if finish is not None and finish.plan and (self.plan is None or finish.plan != self.plan[2]):
            self.plan = self.row, self.round, finish.plan
        if finish is not None:
            self.wide = finish.wide
        self.router.account(self.number, self.reply_bytes)
        self.upkeep.release(self.excluded)
        mail = None
        _, gap, last_bell = cells.bell_span(self.active_slots)
        if self.now + self.shape.down_slots + gap < last_bell:
            self.upkeep.plan_ahead(self.roomy)
            mail = self.upkeep.mail(final=True)
        call = self._begin_call(mail, [])
        # A wake-up follows the reply, so there must be time for both.
        latest = max(0, self.end - cells.WAKE_SLOTS)
        call.reply_slot = None if mail is None else min(call.reply_slot or 0, latest)
        call.last_try_slot = self.end - (self.shape.pass_slots - self.shape.down_slots)
        call.next_reply_slot = self.shape.standing_slot(self.reply_slot)
        call.next_call_slot = timing.call_after(call.next_reply_slot, median_low(self.lags))
        outcome = yield from self.called_pass(call, frames.LAST_PASS, [], None)
        self.upkeep.hear(outcome.notes)
        if (mail is not None and mail.wake) or (self.coverage is not None and not self.coverage.heard):
            yield from self._rouse()

    def _rouse(self) -> Steps[None]:
        """Give the clock to neighbours that are scanning, whichever way they do it."""
        for _ in range(cells.SPARSE_PERIODS):
            yield from self.send(self.now, self.route.cell & 15, BROADCAST, b"")
        yield from self.wake_neighbours()
