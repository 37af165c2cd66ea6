import numpy as np
import pytest

from harness.sites import random_site, write_site
from oddspan.sim.local import play
from oddspan.station.setup import settings_for


@pytest.mark.parametrize(("gateways", "loss"), [(1, 0), (1, 0.05), (2, 0.05), (1, 0.3)])
def test_raw_collection_covers_everyone_for_the_bytes_of_the_formula(tmp_path, gateways, loss):
    played = play(random_site(tmp_path, sensors=200, gateways=gateways, rounds=8, loss=loss), "raw")
    assert {each.status for each in played.decisions} == {"complete"}
    air_bytes, raw_bytes = np.sum([(row.air_bytes, row.raw_bytes) for row in played.radio], axis=0)
    assert air_bytes == pytest.approx(raw_bytes, rel=0.02)
    assert all(row.payload_bytes == 5 * row.frames for row in played.radio)


def test_raw_gives_the_detectors_verdicts_up_to_the_32_bit_limits(tmp_path):
    readings = [[-(2**31), 2**31 - 1, -(2**23), 2**23, 2**23 - 1, np.nan, 0, 1, 2, 3]]
    site = write_site(tmp_path, readings, [(node, node + 1) for node in range(10)])
    raw, detector = (play(site, protocol).decisions[0] for protocol in ("raw", "detector"))
    assert (raw.covered, raw.no_reading, raw.channels) == (9, [(5, 6)], detector.channels)


def test_a_round_is_stretched_to_fit_but_sleep_is_charged_for_the_sites_own(tmp_path):
    site = random_site(tmp_path, "chain", 100, degree=2, rounds=2)
    played = play(site, "raw")
    assert settings_for(site, "raw").round_slots > played.decisions[1].decided_slot > 2 * site.round_slots
    assert played.decisions[1].covered == 100
    assert played.meters.total_uc - played.meters.radio_uc == pytest.approx([2 * (60 + 40)] * 100)


@pytest.mark.parametrize("back", [3, 12])
def test_a_dead_relay_costs_its_subtree_until_it_is_back(tmp_path, back):
    events = [(1, 0, "sensor_off", 2), (back, 0, "sensor_on", 2)]
    site = random_site(tmp_path, "chain", 5, degree=2, rounds=70, events=events, loss=0)
    covered = [each.covered for each in play(site, "raw").decisions]
    assert (covered[0], set(covered[1 : back + 1]), covered[-1]) == (5, {2}, 5)
