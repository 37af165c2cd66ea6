"""Sites and weather on which the mesh is held to the same promises as on the built-in bridge."""

import numpy as np

from harness.known import known_issue
from harness.scenes import event, played, power, routes_of, unreached
from harness.sites import random_site, site_with_hubs
from oddspan.site.load import load_site
from oddspan.site.settings import Bridge
from oddspan.site.write import write_generated

STORM = {3: 0.25, 5: 0.7, 8: 0.25, 11: 0.5, 13: 0.7, 15: 0.25, 18: 0.7, 21: 0.25}
"""Every link's loss, from these rounds on."""


def bridge(folder, sensors, rounds):
    write_generated(folder / "bridge", Bridge(1, sensors, rounds, 1))
    return load_site(folder / "bridge")


def share_of_raw(radio):
    return sum(row.air_bytes for row in radio) / sum(row.raw_bytes for row in radio)


def coverage(site, decisions):
    return 1 - np.mean([len(unreached(decision)) for decision in decisions]) / site.sensors


def test_links_that_follow_distance_are_covered_for_under_a_fifth_of_raw(tmp_path):
    site = site_with_hubs(tmp_path, 3000, 40)
    result = played(site)
    assert coverage(site, result.decisions[30:]) >= 0.99 and share_of_raw(result.radio[30:]) < 0.2


@known_issue("a search cannot keep up with the zone")
def test_a_dead_zone_across_the_deck_costs_only_the_sensors_that_it_cuts_off(tmp_path):
    """It moves in from the bridge's end, and stops short of the gateway."""
    site = bridge(tmp_path, 2000, 22)
    x = site.positions(np.arange(site.sensors))[:, 0]
    reached = 4 + (40 * (x - x.min()) / np.ptp(x)).astype(int)
    events = [
        event(site, number + later, 0, "link_loss", sensor, -1, loss)
        for later, loss in ((1, 0.05), (0, 1.0))
        for sensor, number in enumerate(reached.tolist())
    ]
    decisions = played(site, *events).decisions
    ahead = [
        len(unreached(each) & {*np.flatnonzero(reached > each.round + 1).tolist()}) for each in decisions
    ]
    assert max(ahead) <= site.sensors // 100
    assert {decision.status for decision in decisions} == {"complete", "partial"}


@known_issue("at heavy loss, rescues fail faster than they mend")
def test_the_mesh_covers_nine_sensors_in_ten_between_a_storms_worst_bursts(tmp_path):
    site = bridge(tmp_path, 2000, 24)
    neighbours = sorted(routes_of(site)[site.sensors].children)[2:]
    events = [event(site, number, 0, "link_loss", -1, -1, loss) for number, loss in STORM.items()]
    events += power(site, neighbours, 6, 5, "off") + power(site, neighbours, 14, 5, "on")
    decisions = played(site, *events).decisions
    assert coverage(site, [*decisions[8:11], *decisions[15:18], *decisions[21:]]) >= 0.9


@known_issue("the passes that such readings need do not fit a round")
def test_evenly_spread_readings_are_decided_in_a_deep_mesh(tmp_path):
    readings = np.tile(np.random.default_rng(0).permutation(3000) * 10.0, (6, 1))
    channels = {"strain": {"k": 5, "threshold": 31, "top": 10}}
    site = random_site(tmp_path, "strip", 3000, degree=14, readings=readings, channels=channels)
    assert played(site).decisions[-1].status == "complete"


@known_issue("fades and a wrong survey together leave too few ways")
def test_fades_on_a_wrong_survey_cost_little_coverage(tmp_path):
    site = random_site(tmp_path, "strip", 700, rounds=16, degree=14, burst_slots=500)
    links, rng = site.links(np.arange(site.sensors)), np.random.default_rng(0)
    losses = rng.choice([0.05, 0.4, 1], len(links.a), p=[0.7, 0.2, 0.1]).tolist()
    ends = zip(links.a.tolist(), links.b.tolist(), losses, strict=True)
    events = [event(site, 0, 0, "link_loss", a, b, loss) for a, b, loss in ends]
    assert coverage(site, played(site, *events).decisions[8:]) >= 0.99
