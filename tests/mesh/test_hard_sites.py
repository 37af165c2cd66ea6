"""Sites and weather on which the mesh is held to the same promises as on the built-in bridge."""

import numpy as np
import pytest

from harness.chance import rated, usually
from harness.known import known_issue, symptom
from harness.mesh.radio_cost import bridge, coverage, share_of_raw
from harness.scenes import event, played, power, routes_of, unreached, wrong_survey
from harness.sites import edit_site, random_site, site_with_hubs
from harness.workloads import WORKLOADS
from oddspan.sim.local import play
from oddspan.site.load import load_site

STORM = {3: 0.25, 5: 0.7, 8: 0.25, 11: 0.5, 13: 0.7, 15: 0.25, 18: 0.7, 21: 0.25}
"""Every link's loss, from these rounds on."""


def test_links_that_follow_distance_are_covered_for_under_a_fifth_of_raw(tmp_path):
    site = site_with_hubs(tmp_path, 3000, 40)
    result = played(site)
    assert coverage(site, result.decisions[30:]) >= 0.99 and share_of_raw(result.radio[30:]) < 0.2


@pytest.mark.parametrize("seed", [0, 1])
def test_a_dead_zone_across_the_deck_costs_only_the_sensors_that_it_cuts_off(tmp_path, seed):
    """It moves in from the bridge's end, and stops short of the gateway."""
    site = bridge(tmp_path, 2000, 22)
    x = site.positions(np.arange(site.sensors))[:, 0]
    reached = 4 + (40 * (x - x.min()) / np.ptp(x)).astype(int)
    events = [
        event(site, number + later, 0, "link_loss", sensor, -1, loss)
        for later, loss in ((1, 0.05), (0, 1.0))
        for sensor, number in enumerate(reached.tolist())
    ]
    decisions = played(site, *events, seed=seed).decisions
    ahead = [
        len(unreached(each) & {*np.flatnonzero(reached > each.round + 1).tolist()}) for each in decisions
    ]
    assert max(ahead) <= site.sensors // 100
    assert {decision.status for decision in decisions} == {"complete", "partial"}


@known_issue("not traced")
@rated("seed", [0], further=[1, 2])
def test_the_mesh_covers_nine_sensors_in_ten_between_a_storms_worst_bursts(tmp_path, seed):
    site = bridge(tmp_path, 2000, 24)
    neighbours = sorted(routes_of(site)[site.sensors].children)[2:]
    events = [event(site, number, 0, "link_loss", -1, -1, loss) for number, loss in STORM.items()]
    events += power(site, neighbours, 6, 5, "off") + power(site, neighbours, 14, 5, "on")
    decisions = played(site, *events, seed=seed).decisions
    covered = coverage(site, [*decisions[8:11], *decisions[15:18], *decisions[21:]])
    assert covered >= 0.87
    with symptom():
        assert covered >= 0.9


def test_evenly_spread_readings_are_decided_in_a_deep_mesh(tmp_path):
    readings = np.tile(np.random.default_rng(0).permutation(3000) * 10.0, (6, 1))
    channels = {"strain": {"k": 5, "threshold": 31, "top": 10}}
    site = random_site(tmp_path, "strip", 3000, degree=14, readings=readings, channels=channels)
    assert played(site).decisions[-1].status == "complete"


FADED_BRANCH = known_issue(
    "under fades, the installed schedule of a wrong survey now and then loses a branch"
)


@FADED_BRANCH
@rated("seed", range(12), symptoms=7, further=range(12, 16))
def test_fades_on_a_wrong_survey_cost_little_coverage(tmp_path, seed):
    site = random_site(tmp_path, "strip", 700, rounds=16, degree=14, burst_slots=500)
    links, rng = site.links(np.arange(site.sensors)), np.random.default_rng(0)
    losses = rng.choice([0.05, 0.4, 1], len(links.a), p=[0.7, 0.2, 0.1]).tolist()
    ends = zip(links.a.tolist(), links.b.tolist(), losses, strict=True)
    events = [event(site, 0, 0, "link_loss", a, b, loss) for a, b, loss in ends]
    with symptom():
        assert coverage(site, played(site, *events, seed=seed).decisions[8:]) >= 0.99


@known_issue("the installed schedule follows a wrong survey until the first measured one starts")
@rated("seed", [0], further=range(1, 4))
def test_no_round_passes_a_fifth_of_raw_on_a_wrong_survey_while_relays_reboot(tmp_path, seed):
    site = bridge(tmp_path, 2000, 19)
    events = wrong_survey(site)
    for place, node in enumerate(sorted(routes_of(site)[site.sensors].children)[:3]):
        events += power(site, [node], 10 + 3 * place, 9, "off") + power(site, [node], 12 + 3 * place, 9, "on")
    with symptom():
        assert max(share_of_raw([row]) for row in played(site, *events, seed=seed).radio[10:]) < 0.2


def test_a_star_takes_little_more_than_the_one_frame_that_each_sensor_must_send(tmp_path):
    """That is 24 bytes, where raw collection takes 57 on a link that loses 5%."""
    least = 24 / (28 / 0.95**2 + 25 / 0.95)
    assert least < share_of_raw(played(random_site(tmp_path, "star", 200, rounds=8)).radio[4:]) < 1.4 * least


def test_a_gateways_outage_keeps_its_neighbour_under_a_fifth_of_raw(tmp_path):
    site = random_site(tmp_path, "strip", 800, gateways=2, rounds=40, degree=14)
    radio = played(site, *power(site, [800], 5, 7, "off")).radio
    assert share_of_raw(radio[10:20]) < 0.2
    assert share_of_raw(radio[10:]) < 0.2  # With the mends that give the graft its detours.


LATE_CALL = known_issue("on a wrong survey, a late call has no time for the installed trunk's detours")


def lost_beside_an_outage(folder, seed):
    """The largest share of the other two gateways' sensors that a round lacks."""
    site = random_site(folder, "strip", 1200, gateways=3, rounds=14, degree=16, seed=2)
    events = wrong_survey(site) + power(site, [1201], 10, 3, "off")
    others = set(range(1200)) - set(site.share(3, 1).tolist())
    decisions = played(site, *events, seed=seed).decisions
    return max(len(unreached(each) & others) for each in decisions[10:]) / len(others)


@LATE_CALL
@rated("seed", range(12), symptoms=6, further=range(12, 40))
def test_a_gateways_outage_on_a_wrong_survey_costs_its_neighbours_under_one_sensor_in_a_hundred(
    tmp_path, seed
):
    lost = lost_beside_an_outage(tmp_path, seed)
    with symptom():
        assert lost <= 0.01


@pytest.mark.parametrize("first", [12, 26])
@rated("seed", range(14), misses=6)
def test_a_gateways_outage_on_a_wrong_survey_usually_costs_its_neighbours_little(tmp_path, first, seed):
    """This only keeps the known issue above from getting worse."""
    lost = lost_beside_an_outage(tmp_path, first + seed)
    with usually():
        assert lost <= 0.01


@rated("seed", range(8), misses=1)
def test_a_revision_on_a_wrong_survey_costs_no_sensor_that_it_does_not_touch(tmp_path, seed):
    channels = {"a": {"k": 3, "top": 5}, "b": {"k": 3, "top": 5, "resolution": 2}}
    random_site(tmp_path, "strip", 1000, rounds=24, degree=16, channels=channels)
    edit_site(tmp_path, tmp_path / "revisions/14", toml={"resolution = 2": "resolution = 4"})
    site = load_site(tmp_path)
    decisions = play(site, events=wrong_survey(site), seed=seed).decisions[14:]
    assert not any(sensor % 2 == 0 for sensor in unreached(decisions[-1]))
    with usually():
        assert sum(sensor % 2 == 0 for each in decisions for sensor in unreached(each)) == 0


def test_a_chain_of_100_hops_loses_no_reading_without_a_fault(tmp_path):
    readings = WORKLOADS["4 modes"](np.random.default_rng(201), 400, 78)[2][:12]
    channels = {"c0": {"k": 10, "threshold": 60, "top": 20}}
    site = random_site(tmp_path, "chain", 400, readings=readings, channels=channels)
    assert {decision.status for decision in played(site, seed=201).decisions} == {"complete"}
