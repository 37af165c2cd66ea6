"""What a gateway makes of a round's passes, if not all of them bring the same clusters."""

from types import SimpleNamespace

import pytest

from harness.known import known_issue, symptom
from harness.mesh.decks import LoadedDeck
from harness.scenes import played
from harness.sites import random_site
from oddspan.detect.plan import blind
from oddspan.detect.query import ChannelQuery, Query
from oddspan.mesh.collect import cargo as cargoes
from oddspan.mesh.collect.digest import Digest
from oddspan.mesh.collect.reports import Label, Question, Report
from oddspan.mesh.collect.values import Kinds
from oddspan.mesh.gateway.collector import Collector
from oddspan.mesh.gateway.gateway import Gateway
from oddspan.mesh.mac import frames
from oddspan.mesh.mac.link import Link, Message
from oddspan.mesh.routes import Route, SensorCluster
from oddspan.mesh.timetable import Timetable

PLAN = (0, 0, 0)
QUERIES = [Query((blind(ChannelQuery(k, 20)),)).encode() for k in (5, 50, 500)]


class Passes:
    """A collector with three clusters of one sensor each, whose reports are handed to it."""

    def __init__(self, site):
        link = Link(3, Timetable.of(site.round_slots, site.extent))
        self.collector = Collector(link, Kinds(1), 3, 0)
        self.collector.aggregators.serve(
            {node: Route((0, 0), cluster=SensorCluster(node, frozenset([node]))) for node in range(3)}
        )
        self.collector.questions[PLAN] = QUERIES[:1]

    def hand(self, name, cluster):
        summaries = Digest(Kinds(1)).summaries({cluster: 7}, self.collector.questions[name], [])
        report = Report(Label((0, 0), frozenset([cluster]), frozenset(), frozenset()), name, summaries)
        body = cargoes.encode(cargoes.Cargo({}, {}, [report]), cluster, 1, 0)
        self.collector._unpack([Message(cluster, frames.CARGO, body)])
        self.collector.file()

    def call(self, query, clusters):
        self.collector._link.now = self.collector.call_due
        asking = self.collector.ask([query], False, 0, set(), lambda: None)
        next(asking)
        name = 0, 0, self.collector.calls
        for cluster in clusters:
            self.hand(name, cluster)


@pytest.fixture
def passes(tmp_path):
    passes = Passes(random_site(tmp_path, "strip", 100))
    for cluster in range(3):
        passes.hand(PLAN, cluster)
    return passes


def test_a_late_copy_of_a_standing_report_does_not_pass_for_an_answer(passes):
    passes.call(QUERIES[1], [0, 1])
    passes.hand(PLAN, 2)
    assert passes.collector.present == {0, 1}


def test_the_sensors_that_a_query_was_made_for_have_a_sum_of_their_own_though_more_answer(passes):
    passes.call(QUERIES[1], [0, 1])
    judged = passes.collector.files.latest
    passes.call(QUERIES[2], [2, 0, 1])
    assert passes.collector.present == {0, 1, 2}
    assert (judged.contributors.sensors, QUERIES[2] in judged.summaries) == ({0, 1}, True)


def test_a_branch_that_misses_the_first_call_and_answers_the_second_is_counted(tmp_path):
    deck = LoadedDeck(tmp_path, 120, [44], loss=0.01, seed=0)
    cut = deck.cut(45, 44, 9, until=22)
    decision = played(deck.site, *cut).decisions[44]
    assert (decision.status, len(decision.explanation.passes)) == ("complete", 3)


@known_issue("unless all clusters have answered one plan, all are asked for the newest")
def test_a_cluster_with_an_old_plan_does_not_have_all_others_asked_for_the_newest(passes):
    old, unsent = (0, -5, 0), Question((0, 1, 0), QUERIES[2:])
    passes.collector.questions[old] = QUERIES[1:2]
    passes.hand(old, 2)
    gateway = SimpleNamespace(collector=passes.collector, _plan=unsent)
    with symptom():
        assert Gateway._standing_queries(gateway) == passes.collector.questions[PLAN]
