"""Judging each round under the right revision. No I/O.

Each revision has a Conductor of its own, which hears only the Answers that name that revision. The next takes
over with the first round for which any gateway has answered under it. So the stations follow the gateways,
and a gateway that has not yet learnt of a revision costs its own sensors, never a right answer. A new term
can begin at an earlier round, and then goes back to that round's revision.
"""

from collections import defaultdict

from msgspec import structs

from oddspan.api.backend import Wanted
from oddspan.log.decision import LACKS_REVISION, Decision, Explanation
from oddspan.protocol.settings import Settings
from oddspan.protocol.wire import Answer
from oddspan.site.history import History
from oddspan.station.conductor import KEPT_ROUNDS, Word
from oddspan.station.deputies import Deputies
from oddspan.station.fetch_dispatcher import FetchDispatcher
from oddspan.station.lockstep_alarms import LockstepAlarms
from oddspan.station.setup import conductor_for


class Succession:
    """It stands in for a Conductor."""

    def __init__(self, history: History, settings: Settings, lockstep: bool) -> None:
        self.wanted: Wanted | None = None
        """For the watch list."""
        self.fetch_dispatcher = FetchDispatcher(settings.protocol, lockstep)
        self.alarms = LockstepAlarms() if lockstep and settings.protocol != "classic" else None
        self.answered = 0
        """The latest slot in which an Answer was sent."""
        self._history, self._settings, self._lockstep = history, settings, lockstep
        self._site = history.sites[0]
        self._conductor = conductor_for(self._site, settings, lockstep, self._adopted)
        self._up = set(range(self._site.gateways))
        self.deputies = Deputies()
        self._lead: int | None = None
        self._now = self._judged = 0
        self._heard: dict[int, dict[tuple[int, int, bytes], Answer]] = defaultdict(dict)
        """By round, each gateway's latest Answer under each revision, for a Conductor that is yet to come."""
        self._begun: dict[int, int] = {}
        """By revision, the first round for which a gateway has answered under it."""

    def follow(self, history: History, judged: int) -> None:
        """It begins with the revisions known so far. `judged` is that of the last saved round.

        Later ones than that may be taken back.
        """
        digests, self._history = self._history.digests, history
        self._judged = min(judged, history.site.revision)
        self._begun = {
            revision: first
            for revision, first in self._begun.items()
            if revision > judged and history.has(revision, digests[revision])
        }
        for answer in self._kept():
            self._note(answer)
        if (revision := self._site.revision) and not history.has(revision, digests[revision]):
            self._hand_over(min(self._in_force(), revision - 1), self._conductor.round)

    def lead(self, term: int | None, next_round: int) -> None:
        self._lead = term
        self._conductor.lead(term, next_round)
        if term is not None and (revision := self._in_force()) < self._site.revision:
            self._hand_over(revision, self._conductor.round)

    def rewind(self) -> None:
        """Forget the clock and all its Answers, and go back to tick 0."""
        self._heard.clear()
        self.deputies = Deputies()
        self._begun, self._now, self.answered = {}, 0, 0
        self._hand_over(self._judged, 0)

    def gateway_up(self, gateway: int) -> None:
        if gateway not in self._up and self._has(gateway):
            self._conductor.gateway_up(gateway)
        self._up.add(gateway)

    def gateway_down(self, gateway: int, slot: int) -> None:
        self._up.discard(gateway)
        self._conductor.gateway_down(gateway, slot)

    def tick(self, slot: int) -> None:
        self._now = max(self._now, slot)
        self._conductor.tick(slot)

    def receive(self, answer: Answer) -> None:
        heard, key = self._heard[answer.round], (answer.gateway, answer.revision, answer.digest)
        if answer.slot >= heard.get(key, answer).slot:
            heard[key] = answer
        if len(self._heard) > KEPT_ROUNDS:
            del self._heard[min(self._heard)]
        self.answered = max(self.answered, answer.round * self._settings.round_slots + answer.slot)
        self._note(answer)
        self.deputies.note(answer)
        if self._history.has(answer.revision, answer.digest):
            self.fetch_dispatcher.hear(answer)
        self._pass_on(answer)

    def forget(self, before: int) -> None:
        for number in [each for each in self._heard if each < before]:
            del self._heard[number]
        self._conductor.forget(before)

    def _kept(self) -> list[Answer]:
        return [answer for _, heard in sorted(self._heard.items()) for answer in heard.values()]

    def _note(self, answer: Answer) -> None:
        if self._history.has(answer.revision, answer.digest):
            self._begun[answer.revision] = min(self._begun.get(answer.revision, answer.round), answer.round)

    def _pass_on(self, answer: Answer) -> None:
        if answer.revision == self._site.revision and self._history.has(answer.revision, answer.digest):
            self._conductor.receive(answer)

    def awaited(self) -> set[int]:
        return self._conductor.awaited()

    @property
    def begun(self) -> int:
        """The last revision that is known to have come into force."""
        return max(self._firsts(), default=0)

    @property
    def refusal_call(self) -> int:
        return self._conductor.refusal_call

    @property
    def last_call(self) -> int:
        return self._conductor.last_call

    def leave_slack(self, slots: int) -> None:
        self._conductor.slack_slots = slots

    def instruct(self, words: list[Word]) -> list[Word]:
        """Adds to each Finish whose meshes to serve, and which histories to fetch. It can take seconds."""
        return self.fetch_dispatcher.instruct(self.deputies.instruct(words, self._site, self._up))

    def drain(self, bare: bool = False) -> tuple[list[Word], list[Decision]]:
        """If `bare`, the caller must `instruct` the words, and may first send the verdicts on their way."""
        words, decisions = list[Word](), list[Decision]()
        while True:
            later = (first for revision, first in self._firsts().items() if revision > self._site.revision)
            if self._conductor.watcher:
                self._conductor.watcher.told, self._conductor.watcher.alarms = self.wanted, self.alarms
            said, decided = self._conductor.drain(until=min(later, default=None))
            words += said if bare else self.instruct(said)
            for decision in map(self._published, decided):
                if self.alarms:
                    rises = self.alarms.rises(decision, self._site)
                    self.fetch_dispatcher.follow(decision, self._site, rises)
                decisions.append(decision)
            if (revision := self._in_force()) <= self._site.revision:
                return words, decisions
            self._hand_over(revision, self._conductor.round)

    def _firsts(self) -> dict[int, int]:
        """By revision, the round from which it is known to be in force. In lockstep each comes on time."""
        if self._lockstep:
            return {
                each.number: each.scripted for each in self._history.revisions if each.scripted is not None
            }
        return self._begun | {self._judged: -1}

    def _in_force(self) -> int:
        """In the round that is to be decided next."""
        number = self._conductor.round
        return max((revision for revision, first in self._firsts().items() if first <= number), default=0)

    def _adopted(self, gateway: int) -> list[int]:
        return self.deputies.adopted_by(gateway)

    def _has(self, gateway: int) -> bool:
        site = self._site
        return gateway < site.gateways and bool(site.in_use([site.sensors + gateway])[0])

    def _hand_over(self, revision: int, number: int) -> None:
        before = self._conductor.watcher if revision > self._site.revision else None
        self._site, slack_slots = self._history.sites[revision], self._conductor.slack_slots
        self._conductor = conductor_for(self._site, self._settings, self._lockstep, self._adopted)
        self.leave_slack(slack_slots)
        if before and self._conductor.watcher:
            self._conductor.watcher.succeed(before)
        elif self.alarms:
            self.alarms = LockstepAlarms()  # Its rules cannot go back.
        self._conductor.lead(self._lead, number)
        for gateway in range(self._site.gateways):
            if not (gateway in self._up and self._has(gateway)):
                self._conductor.gateway_down(gateway, 0)
        for answer in self._kept():
            self._pass_on(answer)
        self._conductor.tick(self._now)

    def _published(self, decision: Decision) -> Decision:
        """A Conductor goes by lanes, and the log by the revision's channels."""
        site, explanation = self._site, decision.explanation
        heard = self._heard.get(decision.round, {}).values()
        if decision.status == "refused" and any(each.revision > site.revision for each in heard):
            decision = structs.replace(decision, reason=LACKS_REVISION)
        if not (site.revision or site.has_sides):
            return decision
        histograms = [explanation.histograms[lane] for lane in site.lanes if explanation.histograms]
        return structs.replace(
            decision,
            revision=site.revision,
            unreached=site.side().roster if decision.status == "refused" else decision.unreached,
            channels=[decision.channels[lane] for lane in site.lanes],
            explanation=Explanation(histograms, explanation.passes),
        )
