"""Whole runs of the real firmware in one process."""

import random

import numpy as np
import pytest

from harness.sites import SHAPES, random_site, write_site
from oddspan.sim.local import play
from oddspan.site.model import FaultEvent

EVENTS = [
    (1, 0.4, "sensor_off", 30),
    (2, 2.5, "gateway_off", "G0"),
    (2, 20, "gateway_on", "G0"),
    (3, 0, "gateway_off", "G2"),
    (3, 4, "link_loss", None, None, 0.3),
    (4, 7, "sensor_on", 30),
    (5, 0, "gateway_on", "G2"),
]


@pytest.mark.parametrize(("hosts", "cut_across"), [(2, False), (3, True), (8, False)])
def test_faults_give_the_same_verdicts_and_meters_on_any_number_of_hosts(tmp_path, hosts, cut_across):
    site = random_site(tmp_path, sensors=150, gateways=3, rounds=8, events=EVENTS, burst_slots=4)
    one, many = play(site, seed=3), play(site, seed=3, hosts=hosts, cut_across=cut_across)
    assert (many.decisions, many.radio) == (one.decisions, one.radio)
    assert many.meters.total_uc.tolist() == one.meters.total_uc.tolist()
    assert play(site, seed=4).radio != one.radio


def test_rounds_without_a_gateway_are_refused_and_count_no_raw_bytes(tmp_path):
    site = random_site(tmp_path, "star", 10, rounds=4, loss=0)
    played = play(site, events=[FaultEvent(3000, "gateway_off", 10, -1, 0)])
    assert [each.status for each in played.decisions] == ["complete", "refused", "refused", "refused"]
    assert [row.raw_bytes for row in played.radio] == [10 * 53, 0, 0, 0]


def test_raw_bytes_are_those_of_the_covered_sensors_only(tmp_path):
    readings = [[1, 2, np.nan, 4, 5]]
    site = write_site(tmp_path, readings, [(0, 5), (0, 1), (1, 2), (3, 5)], events=[(0, 0, "sensor_off", 3)])
    assert play(site).radio[0].raw_bytes == 53 + 2 * 53


@pytest.mark.parametrize(("warmup", "metered"), [(0, 5), (3, 2), (5, 5)])
def test_meters_leave_out_the_warm_up_unless_nothing_else_is_left(tmp_path, warmup, metered):
    meters = play(random_site(tmp_path, sensors=20), warmup=warmup).meters
    assert meters.rounds == metered
    assert meters.total_uc - meters.radio_uc == pytest.approx([100 * metered] * 20)


def test_bytes_by_purpose_add_up_to_the_air_bytes(tmp_path):
    for airtime in play(
        random_site(tmp_path, sensors=60), purpose=lambda payload: "values" if payload else "confirmations"
    ).meters.airtime:
        assert sum(airtime.purposes.values()) == airtime.air_bytes
        assert airtime.purposes["values"] >= 60 * 23


@pytest.mark.parametrize("seed", range(8))
def test_random_meshes_and_outages_give_the_same_result_however_they_are_shared(tmp_path, seed):
    rng = random.Random(seed)
    gateways = rng.randint(1, 4)
    nodes = [("gateway", f"G{rng.randrange(gateways)}")] * 2 + [
        ("sensor", s) for s in rng.sample(range(40), 6)
    ]
    events = [
        (rng.randrange(8), rng.choice([0, rng.uniform(0, 8), rng.uniform(0, 30)]), kind + turn, node)
        for kind, node in nodes
        for turn in ("_off", "_on")
    ]
    site = random_site(tmp_path, SHAPES[seed % 4], 40, gateways=gateways, rounds=9, events=events, seed=seed)
    one, many = play(site, seed=seed), play(site, seed=seed, hosts=rng.choice([3, 5, 9]), cut_across=seed > 3)
    assert (many.decisions, many.radio) == (one.decisions, one.radio)
    assert many.meters.total_uc.tolist() == one.meters.total_uc.tolist()
