"""A station's side of each round, from the gateways' first Answers to one Decision. No I/O, no wall clock.

The conductor waits until every gateway that it expects has answered, then takes one step:

1. Gateways that hold other queries than the rest, or that count a sensor twice, are asked again.
2. If the Answers decide every channel, the round ends.
3. If not, all are asked one more query. A gateway that can no longer be asked drops out of every count.
4. With no time or nobody left to ask, the round ends with the best record that the Answers prove.

A step depends on the latest Answers alone, so a new leader carries on from those that it overheard.

In lockstep it waits for as long as it takes. When paced, each gateway has a cut-off on the slot clock, so
that a silent one costs its own sensors and does not make the others late. A gateway that is mending its mesh
is still expected, and the Answer that it gave beforehand stands if no better one comes in time.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from typing import Any, Final

from numpy.typing import NDArray

from oddspan.detect.method import CLASSIC, DETECTOR
from oddspan.detect.query import ChannelQuery, Query
from oddspan.log.decision import Decision, refused
from oddspan.mesh.radio import EXCHANGE_SLOTS
from oddspan.mesh.settings import Settings
from oddspan.mesh.wire import Answer, Ask, Finish
from oddspan.station.audience import Audience
from oddspan.station.coverage import Roster
from oddspan.station.evidence import Evaluation, Evaluator, ParsedAnswer
from oddspan.station.watcher import Watcher

KEPT_ROUNDS: Final = 8
"""Rounds of overheard Answers from which a new leader can still decide."""
FIRST_ANSWER: Final = 0.6
"""The part of a round that a gateway may take, repairs included, unless it is known to be slower."""
GRACE: Final = 0.05
"""The part of a round by which a gateway may be later than expected."""
LAST_CALL: Final = 0.98
"""Once there are Answers in hand, the rest of the round is left for saving the verdict."""
REFUSAL_CALL: Final = 0.9
"""With no gateway up, a round is refused this early, so that even a failover leaves the refusal on time."""
JUDGING_SLOTS: Final = 0.4
"""For each gateway: what a station with one slow core needs to merge, judge, save and serve the Answers."""
MOST_JUDGING: Final = 0.2
"""The part of a round beyond which no more is set aside for that."""
MOST_STEPS: Final = 48
"""Ends a round in which coverage never settles, even if asking takes no time."""

Word = tuple[int, int, Ask | Finish]
"""A gateway's row, the absolute slot of sending, and the message."""


class _Round:
    def __init__(self, number: int, start_slot: int, evaluator: Evaluator) -> None:
        self.number, self.evaluator = number, evaluator
        self.slot = start_slot
        """The latest absolute slot of anything that was waited for, or said."""
        self.steps = 0
        self.queries: list[bytes] = []
        self.asked: dict[int, int] = {}
        """The gateways that owe an Answer to an Ask, and their cut-offs."""
        self.late: set[int] = set()
        self.exclude: dict[int, set[int]] = defaultdict(set)


class Conductor:
    def __init__(
        self,
        channels: Sequence[ChannelQuery],
        channel_of: NDArray[Any],
        home: NDArray[Any],
        gateways: int,
        settings: Settings,
        lockstep: bool,
        neighbours: Callable[[int], list[int]] | None = None,
        watcher: Watcher | None = None,
    ) -> None:
        """`neighbours` gives the gateways that might reach a gateway's sensors; by default, the next rows."""
        self._channels = [channel.within(len(home)) for channel in channels]
        self._lockstep, self._round_slots = lockstep, settings.round_slots
        judging_slots = min(JUDGING_SLOTS * (gateways - 1), MOST_JUDGING * settings.round_slots)
        self._judging_slots = 0 if lockstep else int(judging_slots)
        self._roster = Roster(channel_of, home, gateways, len(channels))
        self._neighbours = neighbours or (lambda gateway: [gateway - 1, gateway + 1])
        self._strategy = CLASSIC if settings.protocol == "classic" else DETECTOR
        self._planner = self._strategy.planner(self._channels)
        self.watcher = watcher
        self._inherit = True
        self._term: int | None = None
        self._now = 0
        self._up = set(range(gateways))
        self._reports: dict[int, dict[int, ParsedAnswer]] = defaultdict(dict)
        self._arrivals: dict[int, dict[int, int]] = defaultdict(dict)
        """For each round, how far into it each gateway's first Answer came."""
        self._round = self._open(0)
        self._words: list[Word] = []

    def lead(self, term: int | None, next_round: int) -> None:
        """Conduct under `term` from `next_round` on. With None, only listen."""
        if term != self._term:
            self._words.clear()
            self._inherit = True
        if term != self._term or next_round > self._round.number:
            self._round = self._open(next_round)
        self._term = term

    def gateway_up(self, gateway: int) -> None:
        self._up.add(gateway)

    def gateway_down(self, gateway: int, slot: int) -> None:
        if gateway in self.awaited():
            self._round.slot = max(self._round.slot, slot)
        self._round.asked.pop(gateway, None)
        self._up.discard(gateway)

    def tick(self, slot: int) -> None:
        self._now = max(self._now, slot)

    def receive(self, answer: Answer) -> None:
        gateway, start = answer.gateway, answer.round * self._round_slots
        if not (0 <= gateway < self._roster.gateways and answer.round >= 0 and answer.slot >= 0):
            return
        before = self._reports[answer.round].get(gateway)
        if before and answer.slot < before.answer.slot:
            return
        slot = start + min(answer.slot, self._round_slots - 1)
        if not self._lockstep:
            self.tick(slot)
        self._reports[answer.round][gateway] = ParsedAnswer(answer, len(self._channels), self._roster, before)
        self._arrivals[answer.round].setdefault(gateway, max(slot, self._now) - start)
        if answer.round == self._round.number:
            self._round.asked.pop(gateway, None)
            if gateway in self._round.late:
                self._round.late.remove(gateway)
                self._catch_up(answer)
        elif answer.round < self._round.number and self._term is not None and not self._inherit:
            finish = Finish(answer.round, self._term, self._plan())
            self._words.append((gateway, slot + EXCHANGE_SLOTS, finish))
        for kept in self._reports, self._arrivals:
            while len(kept) > KEPT_ROUNDS:
                del kept[min(kept)]

    def _catch_up(self, answer: Answer) -> None:
        """A late gateway gets the queries that the others are answering, without waiting for their pass."""
        this, gateway, slot = self._round, answer.gateway, self._next_slot()
        able = Audience.of({gateway: answer}, self._up, self._due - slot - EXCHANGE_SLOTS).able
        behind = answer.queries[: len(this.queries)] != this.queries
        if self._term is not None and this.asked and able and behind:
            self._send_ask(self._term, gateway, slot, max(this.asked.values()))

    def _send_ask(self, term: int, gateway: int, slot: int, cut_off: int) -> None:
        this = self._round
        this.asked[gateway] = cut_off
        ask = Ask(this.number, term, this.queries, sorted(this.exclude.get(gateway, ())))
        self._words.append((gateway, slot, ask))

    def awaited(self) -> set[int]:
        """The gateways whose Answers it needs before it next speaks."""
        if self._term is None:
            return set()
        mending = [gateway for gateway, report in self._heard.items() if report.answer.mending]
        owing = (self._up - self._heard.keys()).union(self._round.asked, mending)
        return (owing & self._up) - self._round.late

    def drain(self) -> tuple[list[Word], list[Decision]]:
        decisions = []
        if self._term is not None:
            self._planner.idle()
        while self._term is not None and self._ready() and (decision := self._step(self._term)):
            decisions.append(decision)
            self._round = self._open(decision.round + 1)
        words, self._words = self._words, []
        return words, decisions

    def _open(self, number: int) -> _Round:
        return _Round(number, number * self._round_slots, Evaluator(self._channels, self._roster))

    @property
    def _heard(self) -> dict[int, ParsedAnswer]:
        return self._reports.get(self._round.number, {})

    @property
    def _end(self) -> int:
        return (self._round.number + 1) * self._round_slots

    @property
    def _due(self) -> int:
        """The slot by which the radios must be done, if the round is to be saved before its end."""
        return self._end - self._judging_slots

    @property
    def refusal_call(self) -> int:
        """The slot in which a paced round is refused, if no gateway is up or has answered."""
        return self._due - round((1 - REFUSAL_CALL) * self._round_slots)

    @property
    def _last_call(self) -> int:
        """The slot after which a paced round waits only for a first Answer from a gateway that is up."""
        return self._due - round((1 - LAST_CALL) * self._round_slots)

    def _ready(self) -> bool:
        """Whether the wait is over. Gateways past their cut-offs are given up here."""
        if self._now >= self._end:
            return True
        if not self._heard:
            return not (self._up or self._lockstep) and self._now >= self.refusal_call
        awaited = self.awaited()
        if awaited and not self._lockstep and self._overdue(awaited):
            self._round.late |= awaited
            return True
        return not awaited

    def _overdue(self, awaited: set[int]) -> bool:
        """Whether every one of these gateways is past its cut-off."""
        slots, number, asked = self._round_slots, self._round.number, self._round.asked
        start, grace = number * slots, round(GRACE * slots)
        if self._now >= self._last_call:
            return True
        before = self._arrivals.get(number - 1)
        others = max(self._arrivals[number].values())

        def cut_off(gateway: int) -> int:
            if gateway in asked:
                return asked[gateway]
            took = before.get(gateway, slots) if before else 0
            if took >= slots:  # It was silent throughout the last round.
                return start + others + grace
            return start + max(round(FIRST_ANSWER * slots), took + 2 * grace)

        mending = (awaited & self._heard.keys()) - asked.keys()
        if any(self._now < cut_off(gateway) for gateway in awaited - mending):
            return False
        if not mending:
            return True
        # A repair is waited for until the other gateways would lose their last pass, if they need one.
        answers = (report.answer for report in self._heard.values())
        passes = [answer.pass_slots for answer in answers if not (answer.mending or answer.last)]
        if not passes or self._now < self._due - max(passes) - 2 * grace:
            return False
        evaluation = self._round.evaluator.best(self._sound())
        return not (evaluation and evaluation.decided)

    def _sound(self) -> dict[int, ParsedAnswer]:
        return {g: report for g, report in sorted(self._heard.items()) if report.summaries is not None}

    def _step(self, term: int) -> Decision | None:
        """Ask, or end the round."""
        this, start = self._round, self._end - self._round_slots
        passed = self._now >= self._end
        self._planner.idle()
        reports = self._sound()
        if not passed and self._ask(term, reports):
            return None
        this.slot = self._next_slot()
        evaluation = this.evaluator.best(reports)
        slot = min(this.slot, self._end) - start if self._heard or not passed else self._round_slots
        if evaluation and not (any(evaluation.coverage.readings) or evaluation.coverage.no_reading):
            decision = refused(
                this.number, "no sensor was reached", self._roster.sensors, len(self._channels), slot
            )
        elif evaluation:
            decision = evaluation.decision(this.number, slot, "the round ended with readings still in doubt")
            if not self._inherit or self._adopt_plan(evaluation.queries):
                self._planner.observe(evaluation.scenes, self._slow(evaluation))
                if self.watcher:
                    self.watcher.review(decision, evaluation.scenes, self._planner.plan)
        else:
            reason = self._why_not(reports)
            decision = refused(this.number, reason, self._roster.sensors, len(self._channels), slot)
        if not passed:
            self._finish(term, evaluation)
        return decision

    def _slow(self, evaluation: Evaluation) -> bool:
        """Whether some gateway's standing pass took so long that the round could seldom hold another."""
        arrivals, asked = (
            self._arrivals[self._round.number],
            (g for g, a in evaluation.answers.items() if a.branches),
        )
        return self._round.number > 0 and any(arrivals[g] > FIRST_ANSWER * self._round_slots for g in asked)

    def _next_slot(self) -> int:
        """When its next words arrive."""
        start, passed = self._end - self._round_slots, self._now >= self._end
        waited = [start + report.answer.slot for report in self._heard.values()]
        return max(self._round.slot, *waited, 0 if self._lockstep or passed else self._now) + EXCHANGE_SLOTS

    def _ask(self, term: int, reports: dict[int, ParsedAnswer]) -> bool:
        """Send the next Asks, if any can help."""
        this, slot = self._round, self._next_slot()
        answers = {gateway: report.answer for gateway, report in reports.items()}
        audience = Audience.of(answers, self._up - this.late, self._due - slot - EXCHANGE_SLOTS)
        if not audience.able or this.steps >= MOST_STEPS:
            return False
        this.queries = this.queries or self._opening([answers[g].queries for g in sorted(audience.able)])
        asked = self._out_of_step(answers, audience)
        if not asked and (query := self._next_query(reports, audience)):
            this.queries, asked = [*this.queries, query], audience.able
        if not asked:
            return False
        this.slot, this.steps = slot, this.steps + 1
        # A gateway that goes silent is waited for while there is still time to go on without it.
        grace, pass_slots = round(GRACE * self._round_slots), audience.pass_slots
        cut_off = max(slot + 2 * pass_slots + grace, self._due - pass_slots - 2 * grace)
        for gateway in sorted(asked):
            self._send_ask(term, gateway, slot, cut_off if len(audience.able) > 1 else self._end)
        return True

    def _out_of_step(self, answers: dict[int, Answer], audience: Audience) -> set[int]:
        """The gateways that lack one of the round's queries, or must now leave out a sensor."""
        queries, able = self._round.queries, audience.able
        behind = {gateway for gateway, each in answers.items() if each.queries[: len(queries)] != queries}
        current = {g: answer for g, answer in answers.items() if g in able or g not in behind}
        doubles = self._roster.doubles(current, fixed=current.keys() - able)
        for gateway, sensors in doubles.items():
            self._round.exclude[gateway].update(sensors)
        return able & (behind | doubles.keys())

    def _next_query(self, reports: dict[int, ParsedAnswer], audience: Audience) -> bytes | None:
        """None if the round is decided, or no query could decide it."""
        queries, evaluator = self._round.queries, self._round.evaluator
        evaluation = evaluator.evaluate(queries, reports)
        if evaluation and not evaluation.decided:
            evaluation = evaluator.evaluate(queries, {g: reports[g] for g in audience.able})
        if not evaluation or evaluation.decided or not evaluation.consistent:
            return None
        return self._strategy.next_query(evaluation.scenes, audience.passes_left).encode()

    def _opening(self, held: list[list[bytes]]) -> list[bytes]:
        """The queries that cost least to complete: the longest list that begins with the commonest plan."""
        plan = self._plan()
        votes = Counter(queries[0] for queries in held if queries)
        usable = [first for first in votes if all(lane.whole for lane in Query.decode(first).lanes)]
        if not usable:
            return [plan]
        first = max(usable, key=lambda first: (votes[first], first == plan))
        return max((queries for queries in held if queries[:1] == [first]), key=len)

    def _plan(self) -> bytes:
        return (self.watcher.attach(self._planner.plan) if self.watcher else self._planner.plan).encode()

    def _adopt_plan(self, queries: list[bytes]) -> bool:
        """A new leader keeps the plan that the mesh already holds."""
        plan = Query.decode(queries[0])
        if all(lane.whole for lane in plan.lanes):
            self._planner.plan, self._inherit = self.watcher.adopt(plan) if self.watcher else plan, False
        return not self._inherit

    def _finish(self, term: int, evaluation: Evaluation | None) -> None:
        plan, by_home = (
            self._plan(),
            self._roster.by_home(evaluation.coverage.unreached if evaluation else []),
        )
        for gateway in sorted(self._heard.keys() & self._up):
            held = self._heard[gateway].answer.queries
            standing = held[0] if self._inherit and held else plan
            near = [gateway, *self._neighbours(gateway)] if by_home else []
            unreached = (
                sorted({each for row in near for each in by_home.get(row, ())}) if evaluation else None
            )
            self._words.append(
                (gateway, self._round.slot, Finish(self._round.number, term, standing, unreached))
            )

    def _why_not(self, reports: dict[int, ParsedAnswer]) -> str:
        if not (self._heard or self._up):
            return "no gateway was up: each had lost power, or its host was down, paused or cut off"
        if not self._heard:
            return "no gateway's answer reached a station in time"
        if not reports:
            return "the gateways' answers were damaged"
        if not any(report.answer.queries for report in reports.values()):
            return "the round ended before any readings were counted"
        return "the gateways' counts do not match the sensors that they list"
