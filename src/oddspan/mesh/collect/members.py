"""An aggregator's own readings in a round: those of its cluster's members."""

from collections.abc import Iterator
from contextlib import suppress
from typing import Final

from oddspan.errors import DecodeError
from oddspan.mesh.collect.digest import Digest, Summaries
from oddspan.mesh.collect.reports import Label, Question, QuestionId, Report, combine, label_of
from oddspan.mesh.collect.trunk import Call
from oddspan.mesh.collect.values import Kinds, Values
from oddspan.mesh.routes import Route

_KNOWN_BYTES: Final = 2000
"""Of its children's summaries, it keeps so many through the round."""
MOST_ANSWER_BYTES: Final = 7400
"""No sensor's pool has room for a longer one. Its members give way, so that its children's can go on."""
_DESERTED_PART: Final = 4
"""With under one member in so many it has likely missed a new schedule, and lets their values go on by name.
Another aggregator may have counted a copy of one, and the gateway could then use none of them."""


class Members:
    __slots__ = (
        "_answered",
        "_kinds",
        "_label",
        "_outdated",
        "_parts",
        "_route",
        "_withheld",
        "digest",
        "kept",
        "known",
    )

    def __init__(self, kinds: Kinds) -> None:
        self._kinds, self.digest = kinds, Digest(kinds)
        self._outdated: dict[int, int] = {}
        """Those whose readings a call has called outdated, with their versions then."""
        self.open(Route())

    def open(self, route: Route) -> None:
        self._route = route
        self.kept: Values = {}
        self._withheld: Values = {}
        self._answered: list[Question] = []
        self.known: dict[tuple[Label, QuestionId], Summaries] = {}
        """Its children's answers to those."""
        self._label: Label | None = None
        self._parts: list[Label] = []
        """These two are of its own last report, and of its children's that went into that."""

    @property
    def known_bytes(self) -> int:
        return sum(len(each) for summaries in self.known.values() for each in summaries)

    def note(self, reports: list[Report]) -> None:
        """As they come. Only those that are still on the trunk can be merged with later ones."""
        if self._route.cluster and self.digest.builds_on_earlier:
            for report in (each for each in reports if each.stray is None):
                self.known = {
                    (label, name): summaries
                    for (label, name), summaries in self.known.items()
                    if label == report.label or label.clusters.isdisjoint(report.label.clusters)
                } | report.answers
        if self.known_bytes > _KNOWN_BYTES:
            self.forget()

    def forget(self) -> None:
        """A branch that is lost then costs a further pass."""
        self.known = {}

    def keep(self, held: Values) -> None:
        """Take its members' values out of these."""
        cluster, count, outdated = self._route.cluster, self._kinds.count, self._outdated
        if not cluster:
            return
        own = [key for key in held if key // count in cluster.members]
        if len(own) * _DESERTED_PART < len(cluster.members):
            return
        self.kept = {key: held.pop(key) for key in own}
        # Otherwise every round would need a further pass, until the last letter of a revision has come.
        self._outdated = {sensor: each for sensor, each in outdated.items() if sensor in cluster.members}
        for key in [key for key in self.kept if key // count in outdated] if outdated else ():
            if self._kinds.version(self.kept[key]) == outdated[key // count]:
                self._withheld[key] = self.kept.pop(key)
            else:
                del self._outdated[key // count]

    def leave_out(self, call: Call) -> None:
        count = self._kinds.count
        self.kept = {key: value for key, value in self.kept.items() if key // count not in call.forget}
        for key in [key for key in self.kept if key // count in call.outdated]:
            value = self._withheld[key] = self.kept.pop(key)
            self._outdated[key // count] = self._kinds.version(value)

    def answer(self, question: Question, reports: list[Report]) -> list[Report]:
        """As `combine`. A relay has no members, and leaves the reports as they are."""
        route = self._route
        if not route.cluster:
            return reports
        label = label_of(route.schedule, route.cluster, self.kept, self._withheld, self._kinds)
        own, *others = combine(label, self.digest, self.kept, question, reports)
        if self.kept and sum(map(len, own.summaries)) > MOST_ANSWER_BYTES:
            self.kept = {}
            return self.answer(question, reports)
        if not self.digest.builds_on_earlier or own.question != question.name:
            return [own, *others]
        before, self._label = self._label, own.label
        self._parts = [each.label for each in reports if id(each) not in map(id, others)]
        self._answered.append(question)
        return [own, *others] if before in (None, own.label) else self.in_full([own, *others])

    def in_full(self, reports: list[Report]) -> list[Report]:
        """For a receiver that has not had its earlier answers. They are made anew, which saves their room."""
        last = self._answered and (self._label, self._answered[-1].name)
        return [
            each._replace(earlier=tuple(self._earlier())) if each[:2] == last else each for each in reports
        ]

    def _earlier(self) -> Iterator[tuple[QuestionId, Summaries]]:
        for name, queries in self._answered:
            if not {*queries} <= {*self._answered[-1].queries}:
                with suppress(KeyError, IndexError, DecodeError):
                    theirs = [self.known[label, name] for label in self._parts]
                    yield name, self.digest.summaries(self.kept, queries, theirs)
