"""What a round's Answers prove, taken together.

Summaries add up only if they answer the same queries and count no sensor twice. So an evaluation is made for
a list of queries from the gateways whose Answers begin with that list; the other gateways' sensors are
unreached.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from functools import cached_property
from typing import NamedTuple

from oddspan.detect.cost import Mesh, Scene
from oddspan.detect.method import assess
from oddspan.detect.query import ChannelQuery, Query
from oddspan.detect.summary import Summary, decode_summary, merge
from oddspan.errors import DecodeError
from oddspan.log.decision import Decision, Explanation, Pass, Status
from oddspan.log.values import encode_values
from oddspan.mesh.wire import Answer
from oddspan.station.coverage import Coverage, Roster
from oddspan.station.explain import histogram, kept_values


class ParsedAnswer:
    """An Answer, decoded when first needed: a station that only listens never pays for that."""

    def __init__(self, answer: Answer, channels: int, roster: Roster, before: "ParsedAnswer | None") -> None:
        self.answer, self._channels, self._roster = answer, channels, roster
        self._decoded: dict[tuple[bytes, bytes], Summary] = before._decoded if before else {}
        self.unmended: ParsedAnswer | None = (
            before if before and before.answer.mending else before and before.unmended
        )
        """What the gateway had before its last repair."""

    @cached_property
    def summaries(self) -> list[Summary] | None:
        """None if the Answer is damaged."""
        answer = self.answer
        if len(answer.queries) != len(answer.summaries) or not self._roster.plausible(answer):
            return None
        pairs = list(zip(answer.queries, answer.summaries, strict=True))
        try:
            for query, summary in pairs:
                if len(Query.decode(query).lanes) != self._channels:
                    return None
                if (query, summary) not in self._decoded:
                    self._decoded[query, summary] = decode_summary(Query.decode(query), summary)
        except DecodeError:
            return None
        return [self._decoded[pair] for pair in pairs]


class Evaluation(NamedTuple):
    queries: list[bytes]
    answers: dict[int, Answer]
    coverage: Coverage
    scenes: list[Scene]

    @property
    def decided(self) -> bool:
        return all(scene.finding.decided for scene in self.scenes)

    @property
    def consistent(self) -> bool:
        """Whether the counts could be those of the covered sensors. Only a faulty gateway makes them not."""
        for scene in self.scenes:
            picture = scene.finding.picture
            counted = picture.count.sum()
            if counted > scene.readings or (counted < scene.readings and not picture.more.any()):
                return False
        return True

    def decision(self, round: int, slot: int, unfinished: str) -> Decision:
        status: Status = "partial" if self.coverage.unreached else "complete"
        passes = [
            Pass(len(query), sum(len(answer.summaries[row]) for answer in self.answers.values()))
            for row, query in enumerate(self.queries)
        ]
        charges = {sensor: parts for answer in self.answers.values() for sensor, parts in answer.charges}
        return Decision(
            round,
            status if self.decided else "incomplete",
            None if self.decided else unfinished,
            slot,
            sum(self.coverage.readings),
            self.coverage.unreached,
            self.coverage.no_reading,
            [scene.finding.verdict for scene in self.scenes],
            Explanation(
                [histogram(scene.finding.picture, len(self.scenes)) for scene in self.scenes], passes
            ),
            values=encode_values(kept_values([scene.finding for scene in self.scenes])),
            charges=sorted(charges.items()),
        )


class Evaluator:
    """Makes evaluations from one round's sound reports, and remembers the last few, as each is dear."""

    def __init__(self, channels: Sequence[ChannelQuery], roster: Roster) -> None:
        self._channels, self._roster = channels, roster
        self._evaluations: dict[tuple[tuple[bytes, ...], tuple[ParsedAnswer, ...]], Evaluation] = {}

    def evaluate(self, queries: list[bytes], reports: Mapping[int, ParsedAnswer]) -> Evaluation | None:
        """From the reports that answer `queries`, less any that repeat another's sensors."""
        answers = {
            g: r.answer for g, r in sorted(reports.items()) if r.answer.queries[: len(queries)] == queries
        }
        for gateway in self._roster.doubles(answers):
            del answers[gateway]
        if not answers or not queries:
            return None
        key = tuple(queries), tuple(reports[gateway] for gateway in answers)
        if key not in self._evaluations:
            self._evaluations = dict(list(self._evaluations.items())[-2:])
            self._evaluations[key] = self._make(queries, answers, key[1])
        return self._evaluations[key]

    def best(self, reports: Mapping[int, ParsedAnswer]) -> Evaluation | None:
        """Exact before incomplete, then the greatest coverage, then the most queries."""
        evaluations = self._sound_evaluations(reports)
        if not any(
            evaluation.decided and len(evaluation.answers) == len(reports) for evaluation in evaluations
        ):
            # The sensors that a late repair brought in may raise doubts that there is no time to settle.
            older = {
                g: r.unmended for g, r in reports.items() if r.unmended and r.unmended.summaries is not None
            }
            evaluations += self._sound_evaluations({**reports, **older}) if older else []
        return max(
            evaluations, key=lambda c: (c.decided, -sum(c.coverage.absent), len(c.queries)), default=None
        )

    def _sound_evaluations(self, reports: Mapping[int, ParsedAnswer]) -> list[Evaluation]:
        lists = Counter(tuple(report.answer.queries) for report in reports.values())
        evaluations = [self.evaluate(list(queries), reports) for queries, _ in sorted(lists.most_common(4))]
        return [evaluation for evaluation in evaluations if evaluation and evaluation.consistent]

    def _make(
        self, queries: list[bytes], answers: dict[int, Answer], reports: Sequence[ParsedAnswer]
    ) -> Evaluation:
        coverage = self._roster.coverage(answers.values())
        answered = [
            (query, merge(query, [(report.summaries or [])[row] for report in reports]))
            for row, query in enumerate(map(Query.decode, queries))
        ]
        sizes = {g: self._roster.sizes[g] - len(a.missing) + len(a.guests) for g, a in answers.items()}
        busiest = max((sizes[g] / a.branches for g, a in answers.items() if a.branches > 0), default=0)
        mesh = Mesh(busiest / max(1, sum(sizes.values())), max(1, *sizes.values()))
        scenes = assess(self._channels, answered, coverage.readings, coverage.absent, mesh)
        return Evaluation(queries, answers, coverage, scenes)
