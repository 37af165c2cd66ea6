"""Many gateways on the planned mesh's timetable, where a further pass takes a third of the round."""

from unittest.mock import patch

import numpy as np

from benchmarks.model_gateway import ModelGateway
from benchmarks.oracle import Oracle
from benchmarks.station_rounds import play_round
from harness.paper_mesh import PaperMesh
from oddspan.detect.query import ChannelQuery
from oddspan.mesh.wire import Ask
from oddspan.site.load import load_site
from oddspan.site.settings import Bridge
from oddspan.site.write import write_generated
from oddspan.station.setup import conductor_for, settings_for
from tests.station.test_conductor import paced


def decisions_of(folder, spans, rounds):
    write_generated(folder, Bridge(spans, seed=1))
    site = load_site(folder)
    settings = settings_for(site, "detector")
    conductor = conductor_for(site, settings, lockstep=False)
    conductor.lead(1, 0)
    gateways = [ModelGateway(site, row, settings.first_plan, 1) for row in range(spans)]
    decisions = [play_round(conductor, gateways, each, settings.round_slots)[0] for each in range(rounds)]
    assert not any(map(Oracle(site).decision_fault, decisions))
    return decisions


def test_a_cold_round_asks_for_no_histogram_that_it_already_has(tmp_path):
    with patch("benchmarks.model_gateway.PASS_SLOTS", 250):
        (decision,) = decisions_of(tmp_path, 16, 1)
    assert decision.status != "incomplete"
    blind, second, *_ = decision.explanation.passes
    assert second.summary_bytes > blind.summary_bytes


def test_meshes_that_no_plan_has_reached_are_asked_the_plan_in_their_one_pass(tmp_path):
    hear = ModelGateway.hear
    with patch.object(ModelGateway, "hear", lambda *told: hear(*told) if isinstance(told[1], Ask) else []):
        decision = decisions_of(tmp_path, 16, 2)[1]
    assert decision.status != "incomplete"
    assert len(decision.explanation.passes) == 2


def test_a_plan_s_buckets_narrow_before_the_top_s_cut_falls_below_them():
    crowd, passes = np.arange(12_000) % 4000, []
    home = np.arange(len(crowd) + 12) % 60
    mesh = PaperMesh([ChannelQuery(2, None, 3)], np.zeros(len(home), int), home, lockstep=False)
    for number in range(12):
        gaps = np.rint(np.linspace(100, 200, 12) * 0.8**number)
        steps = np.append(crowd, 4000 + np.cumsum(gaps))
        passes.append(len(paced(mesh, steps=steps)[0].explanation.passes))
    assert passes[1:] == [1] * 11
