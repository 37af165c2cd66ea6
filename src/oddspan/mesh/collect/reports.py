"""Summaries, with a label that says exactly whose readings they count.

Nothing is counted twice, because:

1. A value is counted only by the aggregator whose list of members has its sensor. One schedule's lists are
   disjoint. Anywhere else the value stays named, and the gateway adds it only if no summary has it.
2. Reports merge only if they are of one schedule, answer one question, and share no cluster.
3. A node sends one message up the trunk in a pass. A copy that leaves the trunk is never merged, so of any
   two reports of a pass either one holds the other, or they share nothing.

Capped counts cannot be subtracted. So a report that has lost a branch since the last pass also answers the
round's earlier questions again, and the gateway has a whole set of answers for the sensors that are left.
"""

from typing import Final, NamedTuple

from oddspan.detect.bits import Reader, Writer
from oddspan.errors import DecodeError
from oddspan.mesh.collect.digest import Digest, Summaries
from oddspan.mesh.collect.values import Kinds, Values
from oddspan.mesh.marks import SENSOR_MASK
from oddspan.mesh.routes import ScheduleId, SensorCluster, read_marks, write_marks

QuestionId = tuple[int, int, int]
"""Who asked, in which round, and the call's number: 0 for a standing plan.

A plan is kept, so it has an author, like a schedule. A call lasts one round, and has its gateway's row.
"""
_OLDEST_ROUNDS: Final = 1 << 31
FIRST_PLAN: Final = (0, -1, 0)
"""The installer's, which needs no knowledge of the readings."""
NO_PLAN: Final = (0, -2, 0)
_MOST_CLUSTERS: Final = 1 << 16


class Question(NamedTuple):
    name: QuestionId
    queries: list[bytes]

    @property
    def is_standing(self) -> bool:
        return not self.name[2]


UNASKED: Final = Question(NO_PLAN, [])


class Label(NamedTuple):
    """The members of these clusters, less the missing and the withheld."""

    schedule: ScheduleId
    clusters: frozenset[int]
    missing: frozenset[int]
    blank: frozenset[int]
    """Those that had no reading."""
    marks: frozenset[int] = frozenset()
    """The versions that are not as their clusters list them."""
    withheld: frozenset[int] = frozenset()
    """Those that were heard, with versions that a call has called outdated."""


Earlier = tuple[tuple[QuestionId, Summaries], ...]


class Report(NamedTuple):
    label: Label
    question: QuestionId
    summaries: Summaries
    stray: int | None = None
    """The node at which it left the trunk."""
    height: int = 0
    """The sum of the gaps along its longest way so far. That is how long a call's answer will take."""
    earlier: Earlier = ()
    """The same sensors' answers to the round's earlier questions, if those came under another label."""

    @property
    def answers(self) -> dict[tuple[Label, QuestionId], Summaries]:
        return {(self.label, name): each for name, each in (*self.earlier, (self.question, self.summaries))}


def strayed(reports: list[Report], node: int) -> list[Report]:
    """As they leave the trunk at this node, unless they have left it before."""
    return [each._replace(stray=node) if each.stray is None else each for each in reports]


def label_of(
    schedule: ScheduleId, cluster: SensorCluster, kept: Values, withheld: Values, kinds: Kinds
) -> Label:
    heard, marks = kinds.sensors(kept | withheld), kinds.marks(kept | withheld)
    if cluster.marks:
        unstamped = heard - {mark & SENSOR_MASK for mark in marks}
        marks = marks - cluster.marks | unstamped & {mark & SENSOR_MASK for mark in cluster.marks}
    blank, outdated = frozenset(kinds.blanks(kept)), frozenset(kinds.sensors(withheld))
    return Label(schedule, frozenset([cluster.number]), cluster.members - heard, blank, marks, outdated)


def combine(
    label: Label, digest: Digest, kept: Values, question: Question, reports: list[Report]
) -> list[Report]:
    """An aggregator's own report, with those merged into it that may be, and then the others as they are."""
    whole, parts, others, height = label, [], [], 0
    for report in reports:
        fits = report.question == question.name and len(report.summaries) == len(question.queries)
        theirs = report.label
        if (
            fits
            and report.stray is None
            and theirs.schedule == label.schedule
            and not theirs.clusters & whole.clusters
        ):
            whole = Label(label.schedule, *(a | b for a, b in zip(whole[1:], theirs[1:], strict=True)))
            parts.append(report.summaries)
            height = max(height, report.height)
        else:
            others.append(report)
    try:
        return [
            Report(whole, question.name, digest.summaries(kept, question.queries, parts), None, height),
            *others,
        ]
    except DecodeError:
        return [Report(label, NO_PLAN, ()), *others]


def _write_round(out: Writer, named: int, number: int, order: int) -> None:
    """As its age. That can be negative where a restarted host plays some rounds again."""
    out.number((number - named) % (2 * _OLDEST_ROUNDS), order)


def _read_round(source: Reader, number: int, order: int) -> int:
    age = source.number(order)
    return number - (age if age < _OLDEST_ROUNDS else age - 2 * _OLDEST_ROUNDS)


def _write_name(out: Writer, name: QuestionId, number: int) -> None:
    out.number(name[0])
    _write_round(out, name[1], number, 3)
    out.number(name[2])


def _read_name(source: Reader, number: int) -> QuestionId:
    return source.number(), _read_round(source, number, 3), source.number()


def write_question(out: Writer, question: Question, number: int) -> None:
    _write_name(out, question.name, number)
    out.number(len(question.queries))
    for query in question.queries:
        out.blob(query)


def read_question(source: Reader, number: int) -> Question:
    return Question(_read_name(source, number), [source.blob() for _ in range(source.number())])


def write_report(out: Writer, report: Report, sender: int, number: int) -> None:
    label = report.label
    out.number(label.schedule[0])
    _write_round(out, label.schedule[1], number, 8)
    out.runs(sorted(label.clusters), 0)
    out.rising(label.missing, sender)
    out.rising(label.blank, sender)
    write_marks(out, label.marks, sender)
    out.rising(label.withheld, sender)
    out.number(len(report.earlier))
    for name, summaries in (*report.earlier, (report.question, report.summaries)):
        _write_name(out, name, number)
        out.number(len(summaries))
        for summary in summaries:
            out.blob(summary)
    out.number(report.height, 6)
    out.flag(report.stray is not None)
    if report.stray is not None:
        out.signed(report.stray - sender, 9)


def read_report(source: Reader, sender: int, number: int) -> Report:
    schedule = source.number(), _read_round(source, number, 8)
    clusters = frozenset(source.runs(0, _MOST_CLUSTERS))
    missing, blank = (frozenset(source.rising(sender)) for _ in range(2))
    label = Label(
        schedule, clusters, missing, blank, read_marks(source, sender), frozenset(source.rising(sender))
    )
    *earlier, (question, summaries) = (
        (_read_name(source, number), tuple(source.blob() for _ in range(source.number())))
        for _ in range(1 + source.number())
    )
    height = source.number(6)
    stray = sender + source.signed(9) if source.flag() else None
    return Report(label, question, summaries, stray, height, tuple(earlier))
