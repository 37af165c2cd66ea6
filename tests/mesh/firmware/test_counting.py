"""The rules by which no reading is counted twice."""

import pytest

from oddspan.mesh.collect.digest import Digest
from oddspan.mesh.collect.reports import Label, Question, Report, combine
from oddspan.mesh.collect.values import Kinds
from oddspan.mesh.gateway.trees import Aggregators
from oddspan.mesh.notes import ClusterRoster
from oddspan.mesh.routes import SensorCluster

SCHEDULE, QUESTION = (0, 20), Question((0, 30, 0), [])


def label(*clusters, schedule=SCHEDULE, missing=()):
    return Label(schedule, frozenset(clusters), frozenset(missing), frozenset())


def combined(*reports):
    return [report.label for report in combine(label(0), Digest(Kinds(1)), {}, QUESTION, list(reports))]


def test_reports_of_other_clusters_merge():
    report = Report(label(1, 2, missing=[7]), QUESTION.name, ())
    assert combined(report) == [label(0, 1, 2, missing=[7])]


@pytest.mark.parametrize(
    "report",
    [
        Report(label(0, 1), QUESTION.name, ()),
        Report(label(1, schedule=(0, -1)), QUESTION.name, ()),
        Report(label(1), (0, 29, 0), ()),
        Report(label(1), QUESTION.name, (), stray=5),
    ],
    ids=["a shared cluster", "another schedule", "another question", "off the trunk"],
)
def test_a_report_that_could_count_twice_goes_on_by_itself(report):
    assert combined(report) == [label(0), report.label]


def test_a_second_copy_is_not_merged():
    report = Report(label(1), QUESTION.name, ())
    assert combined(report, report) == [label(0, 1), label(1)]


def test_a_label_means_its_members_less_the_missing_and_nothing_if_a_cluster_is_unknown():
    aggregators = Aggregators()
    aggregators.learn(5, ClusterRoster(SCHEDULE, SensorCluster(0, frozenset({4, 5, 6}))))
    assert aggregators.contributors(label(0, missing=[6])).sensors == {4, 5}
    assert aggregators.contributors(label(0, 1)) is None
    assert aggregators.contributors(label(0, schedule=(0, 21))) is None
