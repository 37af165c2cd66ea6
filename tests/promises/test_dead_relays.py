"""A dead relay costs only its own reading, also where its repair is long or late."""

from itertools import pairwise

import numpy as np
import pytest

from harness.scenes import event, played, routes_of, subtree, unreached
from harness.sites import random_readings, random_site, write_site
from oddspan.detect.plan import Drafter
from oddspan.settings.schema import Bridge
from oddspan.site.bridge.write import write_generated
from oddspan.site.load import load_site

ROUND = 3
EXACT = "complete", "partial"


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    write_generated(folder := tmp_path_factory.mktemp("late") / "bridge", Bridge(1, 6000, None, 1))
    return load_site(folder)


@pytest.mark.parametrize("seconds", [(1, 2, 5, 11), (1, 4, 7, 11)])
def test_four_neighbours_of_the_gateway_die_in_one_round_and_cost_only_their_own_readings(site, seconds):
    routes = routes_of(site)
    relays = sorted(routes[site.sensors].children, key=lambda relay: -len(subtree(routes, relay)))[:4]
    deaths = (event(site, ROUND, at, "sensor_off", relay) for relay, at in zip(relays, seconds, strict=True))
    during, after = played(site, *deaths, rounds=ROUND + 2).decisions[ROUND:]
    assert during.status == after.status == "partial"
    assert unreached(during) <= set(relays) == unreached(after)


def test_a_mesh_too_deep_for_a_repair_and_a_query_is_mended_once_the_round_is_decided(tmp_path):
    deep = random_site(tmp_path, "strip", 2000, rounds=8, degree=14)
    routes = routes_of(deep)
    sizes = {node: len(subtree(routes, node)) for node in range(deep.sensors)}
    relay = max((node for node in sizes if sizes[node] < deep.sensors // 13), key=sizes.get)
    assert max(route.ring for route in routes.values()) > 30 and sizes[relay] > 100
    decision = played(deep, event(deep, 5, 25, "sensor_off", relay)).decisions[7]
    assert (decision.status, unreached(decision)) == ("partial", {relay})


def test_a_chain_of_40_hops_gets_a_tree_that_can_be_repaired(tmp_path):
    chain = random_site(tmp_path, "chain", 160, rounds=12, degree=8)
    routes = routes_of(chain)
    relay = min(range(chain.sensors), key=lambda node: abs(len(subtree(routes, node)) - 30))
    assert unreached(played(chain, event(chain, 4, 29.9, "sensor_off", relay)).decisions[-1]) == {relay}


def test_a_row_of_orphans_is_back_in_the_round_after_their_parents_death(tmp_path):
    """Only the first of sensor 0's children hears anyone else."""
    row = range(3, 9)
    links = [(9, 0), (9, 1), (1, 2), (2, 3), *((0, node) for node in row), *pairwise(row)]
    small = write_site(tmp_path, random_readings(9, 4), links, events=[(2, 0, "sensor_off", 0)])
    assert unreached(played(small).decisions[3]) == {0}


def among_many_doubts(tmp_path, second):
    rng = np.random.default_rng(0)
    readings = np.rint(rng.uniform(0, 5 * 700, 700) + rng.normal(0, 20, (7, 700)))
    channels = {"strain": {"k": 10, "threshold": 60, "top": 20}}
    even = random_site(tmp_path, "strip", 700, degree=14, seed=1, readings=readings, channels=channels)
    routes = routes_of(even)
    spine = {node for node in range(even.sensors) if routes[node].spine}
    end = max(node for node in spine if spine.isdisjoint(routes[node].children))
    return played(even, event(even, 6, second, "sensor_off", end)).decisions


@pytest.mark.parametrize("second", [4.5, 5.5, 6.5])
def test_a_round_of_even_readings_is_exact_though_the_spines_end_dies_after_its_report(tmp_path, second):
    assert among_many_doubts(tmp_path, second)[-1].status in EXACT


@pytest.mark.parametrize("second", [4.5, 5.5, 6.5])
def test_a_round_of_many_doubts_is_exact_though_the_spines_end_dies_after_its_report(
    tmp_path, second, monkeypatch
):
    """So few readings would all be named at once, so the planner is left only its surveys."""
    monkeypatch.setattr(Drafter, "direct", lambda self, *_: self.survey(6, -99))
    monkeypatch.setattr(Drafter, "two_pass", lambda self: [])
    *_, before, during = among_many_doubts(tmp_path, second)
    assert len(before.explanation.passes) >= 2
    assert during.status in EXACT


@pytest.mark.parametrize("seconds", [(1, 2, 5, 11), (1, 4, 7, 11)])
def test_each_neighbour_that_would_carry_the_mesh_dies_in_turn_and_costs_only_its_own_reading(site, seconds):
    routes, links = routes_of(site), site.links(np.array([site.sensors]))
    living = {*links.a.tolist(), *links.b.tolist()} - {site.sensors}
    deaths, burden = [], {node: len(subtree(routes, node)) for node in routes[site.sensors].children}
    for second in seconds:
        if deaths:
            burden = dict(enumerate(played(site, *deaths, rounds=ROUND + 1, warmup=ROUND).meters.total_uc))
        busiest = max(sorted(living & burden.keys()), key=burden.get)
        living.remove(busiest)
        deaths.append(event(site, ROUND, second, "sensor_off", busiest))
    during, after = played(site, *deaths, rounds=ROUND + 2).decisions[ROUND:]
    assert during.status == after.status == "partial"
    assert unreached(during) <= {each.a for each in deaths} == unreached(after)
