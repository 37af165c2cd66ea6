"""A station's side of each round, from the gateways' first Answers to one Decision. No I/O, no wall clock.

The conductor waits until every gateway that it expects has answered, then takes one step:

1. Gateways that hold another plan than the rest, or that count a sensor twice, are asked again.
2. If the Answers decide every channel, the round ends.
3. If not, one more query goes to the gateways that may hold a reading that it asks for.
4. With no time or nobody left to ask, the round ends with the best record that the Answers prove.

A step depends on the latest Answers alone, so a new leader carries on from those that it overheard.

In lockstep it waits for as long as it takes. When paced, no step waits for a gateway that is mending its
mesh, or that is past its cut-off on the slot clock. Only the verdict may, and only if that gateway matters to
it: most of its mesh would be left out, or it holds readings in doubt, or its repair is worth the wait. It is
sent the queries all the same, and breaks off its repair for them.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from functools import cache
from typing import Any, Final

from msgspec import structs
from numpy.typing import NDArray

from oddspan.detect.crowds import hidden_in, thinned
from oddspan.detect.method import CLASSIC, DETECTOR
from oddspan.detect.query import ChannelQuery, Query
from oddspan.log.decision import UNSEEN, Decision, refused
from oddspan.protocol.radio import EXCHANGE_SLOTS
from oddspan.protocol.settings import Settings
from oddspan.protocol.wire import FEW_GATEWAYS, Answer, Ask, Finish
from oddspan.station.audience import Audience
from oddspan.station.beyond import with_limits
from oddspan.station.coverage import GatewayRosters
from oddspan.station.evidence import Evaluation, Evaluator, ParsedAnswer
from oddspan.station.latecomers import Latecomers
from oddspan.station.watcher import Watcher

KEPT_ROUNDS: Final = 8
"""Rounds of overheard Answers from which a new leader can still decide."""
FIRST_ANSWER: Final = 0.6
"""The part of a round that a gateway may take, repairs included, unless it is known to be slower."""
GRACE: Final = 0.05
"""The part of a round by which a gateway may be later than expected."""
LAST_CALL: Final = 0.98
"""Once there are Answers in hand, at least the rest of the round is left for saving the verdict."""
REFUSAL_CALL: Final = 0.9
"""With no gateway up, a round is refused this early, so that even a failover leaves the refusal on time.

Beyond this part of the round no verdict waits for a review of the plan, which can take over half a second.
"""
SILENT_CALL: Final = 0.84
"""The verdict is held so long for the first Answer of a gateway that has not been slow before."""
STRAGGLER_PART: Final = 100
"""Unheard gateways are stragglers if they are one in so many at most. A large site always has some."""
STRAGGLERS_ANSWER: Final = 0.3
STRAGGLERS_CALL: Final = 0.44
"""For them, these two take the place of FIRST_ANSWER and SILENT_CALL."""
JUDGING_SLOTS: Final = 0.4
"""For each gateway: what a station with one slow core needs to merge, judge, save and serve the Answers."""
MOST_JUDGING: Final = 0.2
"""The part of a round beyond which no more is set aside for that."""
SAVING_SLOTS: Final = 0.01
"""For each gateway: what is left of that work once the wait for a few has ended. Such waits end so much
sooner."""
REPAIR_PART: Final = 1000
"""Beyond FEW_GATEWAYS, a paced verdict waits for all repairs only while they could add one in so many of the
site's sensors."""
BRANCH_PART: Final = 50
BRANCHES_CALL: Final = 0.46
"""A gateway that seeks one in so many of its own sensors lacks a branch, which mostly comes by this part of
the round. The verdict waits so long."""
SLOW_PART: Final = 10
"""While fewer than one gateway in so many is slow, queries and plans are made without regard to them."""
MOST_STEPS: Final = 48
"""Ends a round in which coverage never settles, even if asking takes no time."""

Word = tuple[int, int, Ask | Finish]
"""A gateway's row, the absolute slot of sending, and the message."""


def _is_blind(plan: Query) -> bool:
    return all(len(lane.zones) == 1 for lane in plan.lanes)


class _Round:
    def __init__(self, number: int, start_slot: int, evaluator: Evaluator) -> None:
        self.number, self.evaluator = number, evaluator
        self.slot = start_slot
        """The latest absolute slot of anything that was waited for, or said."""
        self.steps = 0
        self.queries: list[bytes] = []
        self.asked: dict[int, int] = {}
        """The gateways that owe an Answer to an Ask, and their cut-offs."""
        self.sent: dict[int, Ask] = {}
        """The Asks that mending gateways have yet to answer."""
        self.late: set[int] = set()
        self.held: set[int] = set()
        """The gateways that the verdict waits for, but that could not be asked at the last step."""
        self.branching: set[int] = set()
        """Those of them that it waits for only because they lack a branch."""
        self.news = False
        """One that is held, or that was asked, has answered since."""
        self.interim = False
        """A mending gateway has answered, and that has yet to be judged."""
        self.exclude: dict[int, set[int]] = defaultdict(set)
        self.unfetched: Evaluation | None = None
        """The verdict that it had when it asked for watched values that the plan lacked."""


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
        order: NDArray[Any] | None = None,
        capacity_uc: Callable[[int], float] | None = None,
    ) -> None:
        """`neighbours` gives the gateways that might reach a gateway's sensors; by default, the next rows.

        `order` is each sensor's place in the roster, unless that is its number. `capacity_uc` gives a
        sensor's battery, unless all have that of the `settings`.
        """
        self._order = order
        self._channels = [channel.within(len(home)) for channel in channels]
        self._lockstep, self._round_slots = lockstep, settings.round_slots
        self._capacity_uc = capacity_uc or (lambda _: settings.capacity_uc)
        judging_slots = min(JUDGING_SLOTS * (gateways - 1), MOST_JUDGING * settings.round_slots)
        self._judging_slots = 0 if lockstep else int(judging_slots)
        self.slack_slots = 0
        """What this station has lately needed after a last call."""
        self._roster = GatewayRosters(channel_of, home, gateways, len(channels))
        self._neighbours = neighbours or (lambda gateway: [gateway - 1, gateway + 1])
        self._strategy = CLASSIC if settings.protocol == "classic" else DETECTOR
        self._planner = self._strategy.planner(self._channels)
        self.watcher = watcher
        self._full_rolls: set[int] = set()
        """The lanes in which the last round had a large group beyond a limit."""
        self._inherit = True
        self._standing = b""
        """The plan of the last Finish. A late gateway gets it too, even if a review has made another."""
        self._deferred = self._overran = False
        self._term: int | None = None
        self._now = 0
        self._up = set(range(gateways))
        self._reports: dict[int, dict[int, ParsedAnswer]] = defaultdict(dict)
        self._arrivals: dict[int, dict[int, int]] = defaultdict(dict)
        """For each round, how far into it each gateway's first Answer came."""
        self._judged: list[ParsedAnswer] = []
        """Those of the rounds that it has left, until their verdicts are on their way."""
        self._latecomers = Latecomers()
        self._round = self._open(0)
        self._words: list[Word] = []

    def lead(self, term: int | None, next_round: int) -> None:
        """Conduct under `term` from `next_round` on. With None, only listen."""
        if term != self._term:
            self._words.clear()
            self._inherit = True
        if term != self._term or next_round > self._round.number:
            self._go_to(next_round)
        self._term = term

    def gateway_up(self, gateway: int) -> None:
        self._up.add(gateway)

    def gateway_down(self, gateway: int, slot: int) -> None:
        if gateway in self._up and self._is_awaited(gateway):
            self._round.slot = max(self._round.slot, slot)
        self._round.news |= self._round.asked.pop(gateway, None) is not None or gateway in self._round.held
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
        report = ParsedAnswer(answer, len(self._channels), self._roster, before)
        self._reports[answer.round][gateway] = report
        self._latecomers.note(answer)
        self._arrivals[answer.round].setdefault(gateway, max(slot, self._now) - start)
        if answer.round == self._round.number:
            self._note(report)
        elif answer.round < self._round.number and self._term is not None and not self._inherit:
            finish = Finish(answer.round, self._term, self._standing or self._plan())
            self._words.append((gateway, slot + EXCHANGE_SLOTS, finish))
        for kept in self._reports, self._arrivals:
            while len(kept) > KEPT_ROUNDS:
                del kept[min(kept)]

    def forget(self, before: int) -> None:
        """The Answers of those rounds, which are saved."""
        for number in [each for each in self._reports if each < before]:
            del self._reports[number]

    def _note(self, report: ParsedAnswer) -> None:
        """A leader decodes it now, while it waits for others. One that was held for is asked at once."""
        this, gateway = self._round, report.answer.gateway
        this.news |= this.asked.pop(gateway, None) is not None or gateway in this.held
        this.late.discard(gateway)
        this.interim |= report.answer.mending
        if not report.answer.mending and gateway in this.sent and not self._behind(report):
            del this.sent[gateway]
        if self._term is None or report.summaries is None or gateway not in this.held:
            return
        slot = max(this.slot, self._now) + EXCHANGE_SLOTS
        audience = Audience.of({gateway: report.answer}, self._up, self._due - slot - EXCHANGE_SLOTS)
        if not (this.queries and self._behind(report)):
            return
        if audience.mending:
            self._send_ask(self._term, gateway, slot, None)
        elif audience.able:
            this.held.remove(gateway)
            self._send_ask(self._term, gateway, slot, self._cut_off(slot, audience))

    def _behind(self, report: ParsedAnswer) -> bool:
        first, *later = self._round.queries
        return report.answer.queries[:1] != [first] or any(map(report.owes, later))

    def _cut_off(self, slot: int, audience: Audience) -> int:
        """A gateway that goes silent is waited for while there is still time to go on without it."""
        grace, pass_slots = round(GRACE * self._round_slots), audience.pass_slots
        return max(slot + 2 * pass_slots + grace, self._due - pass_slots - 2 * grace)

    def _send_ask(self, term: int, gateway: int, slot: int, cut_off: int | None) -> None:
        """With no `cut_off`, no step waits for the Answer."""
        this = self._round
        until = None if self._lockstep else self.last_call - this.number * self._round_slots
        ask = Ask(this.number, term, this.queries, sorted(this.exclude.get(gateway, ())), until)
        if this.sent.pop(gateway, None) != ask:
            self._words.append((gateway, slot, ask))
        if cut_off is None:
            this.sent[gateway] = ask
        else:
            this.asked[gateway] = cut_off

    def awaited(self) -> set[int]:
        """The gateways whose Answers it needs before it next speaks."""
        if self._term is None:
            return set()
        this, heard = self._round, self._heard
        owing = (self._up - heard.keys()).union(this.asked) - this.late
        if self._lockstep:
            owing.update(gateway for gateway, report in heard.items() if report.answer.mending)
        return (owing if owing or this.news else this.held) & self._up

    def _is_awaited(self, gateway: int) -> bool:
        """As `in awaited()`, but at once for most: ten thousand gateways may go down together."""
        this, report = self._round, self._heard.get(gateway)
        if self._term is not None and gateway not in this.late and (report is None or gateway in this.asked):
            return True
        return (gateway in this.held or self._lockstep) and gateway in self.awaited()

    @property
    def round(self) -> int:
        """The one that it will decide next."""
        return self._round.number

    def drain(self, until: int | None = None) -> tuple[list[Word], list[Decision]]:
        """It takes no step in round `until`, or later."""
        decisions = []
        while self._judged:
            self._judged.pop().forget()
        if self._term is not None:
            self._planner.idle()
        while self._term is not None and (until is None or self.round < until) and self._ready():
            if not (decision := self._step(self._term)):
                break
            decisions.append(decision)
            self._go_to(decision.round + 1)
        if self._term is not None and (until is None or self.round < until):
            self._hurry(self._term)
        words, self._words = self._words, []
        return words, decisions

    def _hurry(self, term: int) -> None:
        """Judge what mending gateways have so far. If that needs a pass, an Ask for nothing new tells them.

        A query for that set of readings would be wasted if their repairs added to it. In a fleet the others
        are asked at once, and they with them.
        """
        this, heard = self._round, self._heard
        if (
            not this.interim
            or self._roster.gateways > FEW_GATEWAYS
            or this.queries
            or self._up - heard.keys()
        ):
            return
        this.interim, reports = False, self._sound()
        queries = self._opening([report.answer.queries for report in reports.values()])
        if (evaluation := this.evaluator.evaluate(queries, reports)) and not evaluation.decided:
            slot = self._next_slot()
            for gateway, answer in evaluation.answers.items():
                if answer.mending and gateway in self._up:
                    self._words.append((gateway, slot, Ask(this.number, term, answer.queries)))

    def _go_to(self, number: int) -> None:
        self._judged += self._heard.values()
        self._round = self._open(number)

    def _open(self, number: int) -> _Round:
        return _Round(
            number, number * self._round_slots, Evaluator(self._channels, self._roster, self._order)
        )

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
    def last_call(self) -> int:
        """The slot after which a paced round waits only for a first Answer from a gateway that is up."""
        usual = self._due - round((1 - LAST_CALL) * self._round_slots)
        return max(min(usual, self._end - self.slack_slots), self.refusal_call)

    def _ready(self) -> bool:
        """Whether the wait is over. Gateways past their cut-offs are given up here."""
        if self._now >= self._end:
            return True
        if not self._heard:
            return not (self._up or self._lockstep) and self._now >= self.refusal_call
        awaited, this = self.awaited(), self._round
        if self._lockstep or not awaited:
            return not awaited
        if awaited <= this.held:
            return not self._still_held(awaited)
        if self._now < self.last_call and not all(map(self._overdue(), awaited)):
            return False
        this.late |= awaited
        return True

    def _overdue(self) -> Callable[[int], bool]:
        """A test of gateways that owe an Answer."""
        this, slots = self._round, self._round_slots
        start, grace = this.number * slots, round(GRACE * slots)
        latest = cache(lambda: max(self._arrivals[this.number].values()))
        # A pass costs wired gateways nothing, so theirs is not put off for one that is known to be slow.
        by_radio = cache(lambda: any(report.answer.branches for report in self._heard.values()))
        usual = round((STRAGGLERS_ANSWER if self._straggling else FIRST_ANSWER) * slots)

        def is_overdue(gateway: int) -> bool:
            if gateway in this.asked:
                return self._now >= this.asked[gateway]
            if (took := self._took(gateway)) >= slots:
                return self._now >= start + latest() + grace
            return self._now >= start + max(usual, by_radio() * took + 2 * grace)

        return is_overdue

    @property
    def _straggling(self) -> bool:
        """Whether all but a few gateways have answered. Those that are down are not missed."""
        if len(self._up) < STRAGGLER_PART or (len(self._up) - len(self._heard)) * STRAGGLER_PART > len(
            self._up
        ):
            return False
        return len(self._up - self._heard.keys()) * STRAGGLER_PART <= len(self._up)

    def _took(self, gateway: int) -> int:
        """For its first Answer in the last round: all of that round, if it was silent throughout."""
        before = self._arrivals.get(self._round.number - 1)
        return before.get(gateway, self._round_slots) if before else 0

    def _still_held(self, gateways: set[int]) -> set[int]:
        straggling = self._straggling
        return {gateway for gateway in gateways if self._now < self._held_until(gateway, straggling)}

    def _held_until(self, gateway: int, straggling: bool) -> int:
        if gateway in self._round.branching:
            return self._in_time_for(BRANCHES_CALL)
        if gateway not in self._round.late:
            return self.last_call
        slots, took = self._round_slots, 0 if gateway in self._heard else self._took(gateway)
        if straggling and 0 < took <= (STRAGGLERS_CALL - 2 * GRACE) * slots:
            return self._in_time_for(STRAGGLERS_CALL)
        return self._due - round((1 - SILENT_CALL) * slots) if 0 < took <= slots // 2 else self.refusal_call

    def _in_time_for(self, part: float) -> int:
        """When to stop waiting, if the verdict is to be saved by this part of the round."""
        return self._end - round((1 - part) * self._round_slots) - int(SAVING_SLOTS * self._roster.gateways)

    def _sound(self) -> dict[int, ParsedAnswer]:
        return {g: report for g, report in sorted(self._heard.items()) if report.summaries is not None}

    def _step(self, term: int) -> Decision | None:
        """Ask, or end the round."""
        this, start = self._round, self._end - self._round_slots
        passed = self._now >= self._end
        self._planner.idle()
        reports = self._sound()
        if not passed:
            asked = self._ask(term, reports)
            this.held, this.news = set() if self._lockstep else self._worth_holding(reports), False
            if asked or this.held:
                return None
        this.slot = self._next_slot()
        is_overdue = self._overdue()
        alive = self._up - {gateway for gateway in this.late if is_overdue(gateway)}
        evaluation = this.evaluator.best(this.queries, reports, alive)
        if kept := this.unfetched:
            evaluation = max(evaluation or kept, kept, key=lambda each: each.rank(alive))
        slot = min(this.slot, self._end) - start if self._heard or not passed else self._round_slots
        if evaluation and not evaluation.reached:
            outdated = any(answer.outdated for answer in evaluation.answers.values())
            reason = (
                "no sensor has had its letter of the revision yet" if outdated else "no sensor was reached"
            )
            decision = refused(this.number, reason, self._roster.sensors, len(self._channels), slot)
        elif evaluation:
            unfinished = "the round ended with readings still in doubt"
            wanted = self.watcher.saved(evaluation.beyond.breaches) if self.watcher else []
            failed = self.watcher.failed if self.watcher else [{}] * len(self._channels)
            hidden = [*map(hidden_in, evaluation.scenes, failed)]
            decision = evaluation.decision(this.number, slot, unfinished, self._capacity_uc, wanted, hidden)
            if self._strategy is CLASSIC:  # It watches nobody, so no alarm may wait for a value.
                decision = structs.replace(decision, values=b"")
            self._full_rolls = evaluation.beyond.large_groups
            if not self._inherit or self._adopt_plan(evaluation.queries):
                overdue = (
                    not (self._lockstep or passed) and self._now >= start + REFUSAL_CALL * self._round_slots
                )
                scenes = [*map(thinned, evaluation.scenes, failed)]
                self._planner.observe(scenes, self._slow(evaluation), overdue)
                if self.watcher:
                    self.watcher.review(decision, evaluation.scenes, self._planner.plan)
        else:
            reason = self._why_not(reports)
            decision = refused(this.number, reason, self._roster.sensors, len(self._channels), slot)
        self._overran = passed and (self._overran or evaluation is not None)
        if not passed:
            self._finish(term, evaluation)
        return decision

    def _worth_holding(self, reports: dict[int, ParsedAnswer]) -> set[int]:
        this = self._round
        this.branching = set()
        mending = {g for g, report in reports.items() if report.answer.mending}
        # One that was silent throughout the last round is most likely broken.
        silent = {g for g in this.late if g in self._heard or self._took(g) < self._round_slots}
        if not (busy := self._still_held((mending | silent) & self._up)):
            return busy
        evaluation = this.evaluator.evaluate(this.queries, reports)
        if not evaluation or not (evaluation.decided or evaluation.owing):
            return busy
        roster, sought = self._roster, {g: self._latecomers.sought(reports[g].answer) for g in mending & busy}
        worthwhile = roster.gateways <= FEW_GATEWAYS or sum(sought.values()) * REPAIR_PART >= roster.sensors
        needed = {
            gateway
            for gateway in busy
            if gateway not in evaluation.answers
            or 2 * sought.get(gateway, 0) > roster.sizes[gateway]
            or (gateway in evaluation.owing and not evaluation.decided)
            or (gateway in mending and (worthwhile or self._latecomers.lacks_a_regular(gateway)))
        }
        this.branching = {g for g, count in sought.items() if count * BRANCH_PART > roster.sizes[g]} - needed
        return needed | self._still_held(this.branching)

    def _slow(self, evaluation: Evaluation) -> bool:
        """Whether a further pass would come late: after slow standing passes, or after somebody's repair."""
        if self._roster.gateways > FEW_GATEWAYS:
            return True
        arrivals, most = self._arrivals[self._round.number], FIRST_ANSWER * self._round_slots
        by_radio = ((arrivals[g], self._heard[g]) for g, each in evaluation.answers.items() if each.branches)
        slow = sum(slot > min(most, self._round_slots - each.first_pass_slots) for slot, each in by_radio)
        return self._round.number > 0 and slow * SLOW_PART >= len(evaluation.answers)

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
        if not audience.willing or this.steps >= MOST_STEPS:
            return False
        voters = audience.able or answers.keys() - audience.willing or audience.willing
        # A deputy votes twice, however late. Its pass takes twice as long, and two meshes go with it.
        deputies = [g for g, each in answers.items() if 2 * len(each.guests) > self._roster.sizes[g]]
        votes = (*sorted({*voters, *deputies}), *deputies)
        queries = this.queries or self._opening([answers[g].queries for g in votes])
        # One with another plan would be left out of the verdict, so it is asked however late it is.
        asked = {g for g in audience.willing if answers[g].queries[:1] != queries[:1]}
        if not (asked or audience.able):
            return False
        this.queries = queries
        asked |= self._out_of_step(answers, audience)
        if audience.able and len(asked) * SLOW_PART <= len(answers):
            asked |= self._in_doubt(reports, audience)
        if asked or not ((known := this.evaluator.evaluate(this.queries, reports)) and known.decided):
            for gateway in sorted(each for each in audience.mending if self._behind(reports[each])):
                self._send_ask(term, gateway, slot, None)
        if not asked:
            return False
        this.slot, this.steps = slot, this.steps + 1
        cut_off = self._cut_off(slot, audience) if len(answers) > 1 else self._end
        for gateway in sorted(asked):
            self._send_ask(term, gateway, slot, cut_off)
        return True

    def _out_of_step(self, answers: dict[int, Answer], audience: Audience) -> set[int]:
        """The gateways that lack the round's first query, or must now leave out a sensor."""
        first, able = self._round.queries[:1], audience.able
        behind = {gateway for gateway, each in answers.items() if each.queries[:1] != first}
        current = {g: answer for g, answer in answers.items() if g in able or g not in behind}
        doubles = self._roster.doubles(current, fixed=current.keys() - able)
        for gateway, sensors in doubles.items():
            self._round.exclude[gateway].update(sensors)
        return able & (behind | doubles.keys())

    def _in_doubt(self, reports: dict[int, ParsedAnswer], audience: Audience) -> set[int]:
        """The gateways that can settle a doubt, by a query that they owe or by a new one."""
        this, able = self._round, audience.able
        evaluation = this.evaluator.evaluate(this.queries, reports)
        if not evaluation or evaluation.decided:
            return self._fetch_values(evaluation, reports, audience) if evaluation else set()
        if (owing := evaluation.owing & able) and len(owing) * SLOW_PART > len(evaluation.answers):
            return owing
        # No new query can settle what lies near their readings, so it is planned without them.
        if evaluation.owing:
            others = {g: report for g, report in reports.items() if g not in evaluation.owing}
            evaluation = this.evaluator.evaluate(this.queries, others)
        if not evaluation or evaluation.decided or not evaluation.consistent:
            return owing
        # A Finish that came too late has left them without a plan, so that goes out now. Its replies are
        # longer than a refinement's, so they need time to spare. But a fleet's plan is made to decide alone.
        unplanned = _is_blind(Query.decode(this.queries[0])) and not _is_blind(self._planner.plan)
        unplanned &= audience.has_slack or self._roster.gateways > FEW_GATEWAYS
        if not (self._overran or unplanned) or (query := self._plan()) in this.queries:
            refinement = self._strategy.next_query(evaluation.scenes, audience.passes_left)
            query = evaluation.beyond.settled_by(refinement).encode()
        this.queries = [*this.queries, query]
        return owing | able & ({g for g in {*evaluation.answers, *owing} if reports[g].owes(query)} or able)

    def _fetch_values(
        self, evaluation: Evaluation, reports: dict[int, ParsedAnswer], audience: Audience
    ) -> set[int]:
        """The gateways that have a watched value, or a name near a failed member, which no query asked for.

        A pass can lose readings and so reopen the verdict. The present one then stands.
        """
        this, coverage = self._round, evaluation.coverage
        if not self.watcher or this.unfetched or not audience.has_slack:
            return set()
        absent = [*coverage.unreached, *coverage.no_reading]
        lacking = self.watcher.lacking(evaluation.scenes, evaluation.beyond.breaches, absent, self._inherit)
        homes, naming = set(self._roster.home[lacking].tolist()), self.watcher.naming(evaluation.scenes)
        names = naming.encode() if any(lane.zones for lane in naming.lanes) else None
        holders = {
            gateway
            for gateway, answer in evaluation.answers.items()
            if gateway in homes
            or any(each in answer.guests for each in lacking)
            or (names and reports[gateway].owes(names))
        } & audience.able
        if holders:
            this.queries = [*this.queries, self.watcher.query_for(lacking, naming).encode()]
            this.unfetched = evaluation
        return holders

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
        plan = self.watcher.attach(self._planner.plan) if self.watcher else self._planner.plan
        limits = {lane: channel.limits for lane, channel in enumerate(self._channels)}
        return with_limits(plan, limits, self._full_rolls).encode()

    def _next_plan(self) -> bytes:
        """A change waits one round if it could reach only part of a mesh, as the rest would need a pass."""
        needed = max((report.answer.plan_slots for report in self._heard.values()), default=0)
        plan, late = self._plan(), needed > 0 and self._round.slot + needed > self._end
        self._deferred = late and not self._deferred and self._standing not in (b"", plan)
        return self._standing if self._deferred else plan

    def _adopt_plan(self, queries: list[bytes]) -> bool:
        """A new leader keeps the plan that the mesh already holds."""
        plan = with_limits(Query.decode(queries[0]), {})
        if all(lane.whole for lane in plan.lanes):
            self._planner.plan, self._inherit = self.watcher.adopt(plan) if self.watcher else plan, False
        return not self._inherit

    def _finish(self, term: int, evaluation: Evaluation | None) -> None:
        plan, by_home = (
            self._next_plan(),
            self._roster.by_home(evaluation.coverage.unreached if evaluation else []),
        )
        self._standing = plan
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
        if not (self._heard or self._lockstep) and self._now >= self._end + self._round_slots:
            return UNSEEN
        if not (self._heard or self._up):
            return "no gateway was up: each had lost power, or its host was down, paused or cut off"
        if not self._heard:
            return "no gateway's answer reached a station in time"
        if not reports:
            return "the gateways' answers were damaged"
        if not any(report.answer.queries for report in reports.values()):
            return "the round ended before any readings were counted"
        return "the gateways' counts do not match the sensors that they list"
