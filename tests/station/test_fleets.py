"""Many gateways, for which a further pass takes a third of the round."""

from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from harness.paper_mesh import PaperMesh
from harness.station.rounds import STEPS, cold, mend, paced
from oddspan.detect.cost import Mesh
from oddspan.detect.method import assess
from oddspan.detect.plan import blind
from oddspan.detect.query import COUNT, VALUES, ChannelQuery, Query
from oddspan.detect.refine import refinements
from oddspan.detect.summary import decode_summary, encode_summary, summarize


def test_no_refinement_asks_for_a_histogram_that_is_known_already():
    readings, query = [(sensor, 0, sensor % 10_000) for sensor in range(50_000)], ChannelQuery(10, None, 10)

    def scene_after(*lanes):
        queries = [Query((lane,)) for lane in lanes]
        answered = [(q, decode_summary(q, encode_summary(q, summarize(q, readings)))) for q in queries]
        return assess([query], answered, [len(readings)], [0], Mesh(0.1, 5000))[0]

    first = blind(query)
    known = scene_after(first)
    for lane in refinements(known):
        assert len(scene_after(first, lane).finding.histogram.low) > len(known.finding.histogram.low)
    assert refinements(known)


def test_meshes_that_no_plan_has_reached_are_asked_the_plan_in_their_one_pass():
    mesh = cold(np.arange(len(STEPS)) % 3, STEPS)
    with patch.object(type(mesh.gateways[0]), "finish"):
        paced(mesh)
    plan = mesh.conductor._plan()
    decision, said = paced(mesh)
    assert (decision.status, said[0][2].queries[1:]) == ("complete", [plan])


def test_a_fleet_that_no_plan_has_reached_is_asked_the_plan_though_its_one_pass_leaves_no_slack():
    steps = np.random.default_rng(0).normal(0, 3000, 60_000).round()
    mesh = cold(np.arange(len(steps)) % 60, steps)
    with patch.object(type(mesh.gateways[0]), "finish"):
        paced(mesh, steps=steps)
    plan = mesh.conductor._plan()
    said = paced(mesh, steps=steps, alter=lambda answer: replace(answer, pass_slots=2200))[1]
    assert said[0][2].queries[1:] == [plan]


@pytest.mark.parametrize(
    ("fleet_readings", "spare", "unnamed"), [(50_000, 1000, False), (50_000, 0, True), (500_000, 1000, True)]
)
def test_only_a_fleets_plan_names_all_its_values_and_only_if_they_are_few(
    monkeypatch, fleet_readings, spare, unnamed
):
    monkeypatch.setattr("oddspan.detect.plan._SPARE_NAMES", spare)
    monkeypatch.setattr("oddspan.detect.plan.STATION_NAMES", fleet_readings)
    steps, home = np.random.default_rng(0).normal(0, 300, 60_000).round(), np.arange(60_000) % 60
    mesh = PaperMesh([ChannelQuery(10, None, 10)], np.zeros(len(home), int), home, lockstep=False)
    for _ in range(2):
        paced(mesh, steps=steps)
    kinds = Query.decode(mesh.conductor._plan()).lanes[0].kinds
    assert COUNT in kinds and (VALUES in kinds) == unnamed


def test_a_lost_branch_is_waited_for_until_nearly_half_of_the_round_and_a_lost_sensor_is_not():
    steps = np.random.default_rng(0).normal(0, 3000, 60_000).round()
    mesh, branch = cold(np.arange(len(steps)) % 60, steps), range(2, 1800, 60)
    paced(mesh, steps=steps)
    assert mend(mesh, [2], 1300, steps=steps).decided_slot < 1000
    assert mend(mesh, branch, 1300, steps=steps).status == "complete"
    assert 1300 < mend(mesh, branch, 2000, steps=steps).decided_slot < 1450


def test_a_plan_s_buckets_narrow_before_the_top_s_cut_falls_below_them():
    crowd, passes = np.arange(12_000) % 4000, []
    home = np.arange(len(crowd) + 12) % 60
    mesh = PaperMesh([ChannelQuery(2, None, 3)], np.zeros(len(home), int), home, lockstep=False)
    for number in range(12):
        gaps = np.rint(np.linspace(100, 200, 12) * 0.8**number)
        steps = np.append(crowd, 4000 + np.cumsum(gaps))
        passes.append(len(paced(mesh, steps=steps)[0].explanation.passes))
    assert passes[1:] == [1] * 11


def test_a_straggler_whose_first_answer_is_a_mending_one_gets_the_query_that_the_others_have():
    steps = np.random.default_rng(0).normal(0, 3000, 60_000).round()
    mesh = cold(np.arange(len(steps)) % 100, steps)
    mesh.begin(steps)
    straggler, *others = mesh.gateways
    for gateway in others:
        mesh.conductor.receive(gateway.answer())
    mesh.conductor.tick(1100)
    ask = mesh.conductor.drain()[0][0][2]
    mesh.conductor.receive(replace(straggler.answer(), slot=1137, mending=True))
    assert [(row, word) for row, _, word in mesh.conductor.drain()[0]] == [(0, ask)]
