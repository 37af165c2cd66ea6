"""A whole region of one mesh goes dark, and comes back."""

from itertools import pairwise

import numpy as np
import pytest

from harness.known import known_issue, symptom
from harness.scenes import event, played, power, routes_of, subtree, unreached
from harness.sites import random_site

SENSORS, START = 1500, 3


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    return random_site(tmp_path_factory.mktemp("outage"), "disc", SENSORS, rounds=30, degree=16)


@pytest.fixture(scope="module")
def region(site):
    """A third of the sensors, at one side."""
    return set(np.argsort(site.positions(np.arange(SENSORS))[:, 0])[: SENSORS // 3].tolist())


def cut_off(site, region, number, broken):
    links = site.links(np.array(sorted(region)))
    across = zip(links.a.tolist(), links.b.tolist(), links.loss.tolist(), strict=True)
    return [
        event(site, number, 6, "link_loss", a, b, 1.0 if broken else loss)
        for a, b, loss in across
        if (a in region) != (b in region)
    ]


OLD_PLAN = known_issue("a region that returns holds an old plan, so its first verdicts take 20 s")


@pytest.mark.parametrize("away", [3, pytest.param(10, marks=OLD_PLAN)])
@pytest.mark.parametrize("fault", ["power", "links"])
def test_an_outage_delays_no_verdict_and_its_end_costs_nothing(site, region, fault, away):
    end = START + away
    if fault == "power":
        events = power(site, region, START, 6, "off") + power(site, region, end, 6, "on")
    else:
        events = cut_off(site, region, START, True) + cut_off(site, region, end, False)
    decisions = played(site, *events, rounds=end + 12).decisions
    lost = list(map(unreached, decisions))
    assert lost[end - 1] >= region
    assert all(len(lost[number] - lost[number - 1]) <= SENSORS // 100 for number in range(end, len(lost)))
    assert all(len(each) <= SENSORS // 100 for each in lost[end + 8 :])
    with symptom():
        assert all(decision.decided_slot < 1500 for decision in decisions[START + 3 : end + 4])


@pytest.mark.parametrize("death", [START + 5, START + 13], ids=["during it", "just after it"])
def test_a_relay_that_dies_far_from_an_outage_costs_only_its_own_reading(site, region, death):
    routes, end = routes_of(site), START + 10
    far = set(np.argsort(site.positions(np.arange(SENSORS))[:, 0])[SENSORS // 2 :].tolist())
    branches = (subtree(routes, node) for node in sorted(far))
    branch = max(filter(far.issuperset, branches), key=len)
    relay, below = branch[0], set(branch)
    assert len(below) > SENSORS // 25
    events = power(site, region, START, 6, "off") + power(site, region, end, 6, "on")
    decisions = played(site, *events, event(site, death, 25, "sensor_off", relay), rounds=death + 2).decisions
    assert unreached(decisions[-1]) & below == {relay}


def test_after_the_gateways_own_outage_each_round_only_gains_until_all_are_back(site):
    inner, end = site.share(3, 1, True).tolist(), START + 7
    assert SENSORS in inner
    events = power(site, inner, START, 6, "off") + power(site, inner, end, 24, "on")
    lost = [unreached(decision) for decision in played(site, *events).decisions[end + 1 :]]
    assert max(len(now - before) for before, now in pairwise(lost)) <= SENSORS // 100
    assert not lost[-1]


def test_scattered_deaths_are_repaired_and_not_taken_for_an_outage(site):
    dead = set(np.random.default_rng(0).choice(SENSORS, SENSORS // 8, replace=False).tolist())
    decisions = played(site, *power(site, dead, START, 6, "off")).decisions
    orphans = [len(unreached(decision) - dead) for decision in decisions[START + 1 :]]
    routes = routes_of(site)
    cut = len({each for node in dead for each in subtree(routes, node)} - dead)
    assert cut > SENSORS // 3
    assert orphans[3] < SENSORS // 3 // 4
    assert max(orphans[10:]) < SENSORS // 3 // 20
