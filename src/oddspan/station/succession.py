"""Judging each round under the right revision. No I/O.

Each revision has a Conductor of its own, which hears only the Answers that name that revision. The next takes
over with the first round for which any gateway has answered under it. So the stations follow the gateways,
and a gateway that has not yet learnt of a revision costs its own sensors, never a right answer.
"""

from collections import defaultdict

from msgspec import structs

from oddspan.api.backend import Wanted
from oddspan.log.decision import LACKS_REVISION, Decision, Explanation
from oddspan.mesh.settings import Settings
from oddspan.mesh.wire import Answer
from oddspan.site.history import History
from oddspan.station.conductor import KEPT_ROUNDS, Word
from oddspan.station.setup import conductor_for


class Succession:
    """It stands in for a Conductor."""

    def __init__(self, history: History, settings: Settings, lockstep: bool) -> None:
        self.wanted: Wanted | None = None
        """For the watch list. Any thread may set it."""
        self._history, self._settings, self._lockstep = history, settings, lockstep
        self._site = history.sites[0]
        self._conductor = conductor_for(self._site, settings, lockstep)
        self._up = set(range(self._site.gateways))
        self._lead: int | None = None
        self._now = self._judged = 0
        self._early: dict[int, list[Answer]] = defaultdict(list)
        """By round, the Answers under later revisions."""

    def follow(self, history: History, judged: int) -> None:
        """It begins with the revisions known so far. `judged` is that of the last saved round."""
        self._history, self._judged = history, min(judged, history.site.revision)

    def lead(self, term: int | None, next_round: int) -> None:
        self._lead = term
        self._conductor.lead(term, next_round)

    def gateway_up(self, gateway: int) -> None:
        self._up.add(gateway)
        if self._has(gateway):
            self._conductor.gateway_up(gateway)

    def gateway_down(self, gateway: int, slot: int) -> None:
        self._up.discard(gateway)
        self._conductor.gateway_down(gateway, slot)

    def tick(self, slot: int) -> None:
        self._now = max(self._now, slot)
        self._conductor.tick(slot)

    def receive(self, answer: Answer) -> None:
        if answer.revision == self._site.revision and self._history.has(answer.revision, answer.digest):
            self._conductor.receive(answer)
        elif answer.revision > self._site.revision:
            self._early[answer.round].append(answer)
            if len(self._early) > KEPT_ROUNDS:
                del self._early[min(self._early)]

    def awaited(self) -> set[int]:
        return self._conductor.awaited()

    @property
    def refusal_call(self) -> int:
        return self._conductor.refusal_call

    @property
    def last_call(self) -> int:
        return self._conductor.last_call

    def drain(self) -> tuple[list[Word], list[Decision]]:
        words, decisions = list[Word](), list[Decision]()
        while True:
            changes = self._changes()
            if self._conductor.watcher:
                self._conductor.watcher.told = self.wanted
            said, decided = self._conductor.drain(until=min(changes, default=None))
            words += said
            decisions += map(self._published, decided)
            due = [revision for first, revision in changes.items() if first <= self._conductor.round]
            if not due:
                return words, decisions
            self._hand_over(max(due))

    def _changes(self) -> dict[int, int]:
        """The later revisions that it knows to be in force, by round. In lockstep each comes on time."""
        if self._lockstep:
            later = self._history.revisions[self._site.revision + 1 :]
            return {each.scripted: each.number for each in later if each.scripted is not None}
        named = {
            number: [each.revision for each in answers if self._history.has(each.revision, each.digest)]
            for number, answers in self._early.items()
        }
        changes = {number: max(revisions) for number, revisions in named.items() if revisions}
        return changes | {-1: self._judged} if self._judged > self._site.revision else changes

    def _has(self, gateway: int) -> bool:
        site = self._site
        return gateway < site.gateways and bool(site.in_use([site.sensors + gateway])[0])

    def _hand_over(self, revision: int) -> None:
        number, self._site = self._conductor.round, self._history.sites[revision]
        before = self._conductor.watcher
        self._conductor = conductor_for(self._site, self._settings, self._lockstep)
        if before and self._conductor.watcher:
            self._conductor.watcher.succeed(before)
        self._conductor.lead(self._lead, number)
        for gateway in range(self._site.gateways):
            if not (gateway in self._up and self._has(gateway)):
                self._conductor.gateway_down(gateway, 0)
        early, self._early = self._early, defaultdict(list)
        for answer in (answer for _, answers in sorted(early.items()) for answer in answers):
            self.receive(answer)
        self._conductor.tick(self._now)

    def _published(self, decision: Decision) -> Decision:
        """A Conductor goes by lanes, and the log by the revision's channels."""
        site, explanation = self._site, decision.explanation
        if decision.status == "refused" and decision.round in self._early:
            decision = structs.replace(decision, reason=LACKS_REVISION)
        if not site.revision:
            return decision
        histograms = [explanation.histograms[lane] for lane in site.lanes if explanation.histograms]
        return structs.replace(
            decision,
            revision=site.revision,
            unreached=site.roster if decision.status == "refused" else decision.unreached,
            channels=[decision.channels[lane] for lane in site.lanes],
            explanation=Explanation(histograms, explanation.passes),
        )
