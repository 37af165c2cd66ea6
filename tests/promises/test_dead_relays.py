"""Relays that die one after another, so that the last repair leaves no time to refine."""

import pytest

from harness.scenes import event, played, routes_of, subtree, unreached
from harness.sites import random_site
from oddspan.site.load import load_site
from oddspan.site.settings import Bridge
from oddspan.site.write import write_generated

ROUND = 3


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    write_generated(folder := tmp_path_factory.mktemp("late") / "bridge", Bridge(1, 6000, None, 1))
    return load_site(folder)


@pytest.mark.parametrize("seconds", [(1, 2, 5, 11), (1, 4, 7, 11)])
def test_four_neighbours_of_the_gateway_die_in_one_round_and_cost_only_their_own_readings(site, seconds):
    routes = routes_of(site)
    relays = sorted(routes[site.sensors].children, key=lambda relay: -len(subtree(routes, relay)))[:4]
    deaths = (event(site, ROUND, at, "sensor_off", relay) for relay, at in zip(relays, seconds, strict=True))
    decision = played(site, *deaths, rounds=ROUND + 1).decisions[-1]
    # One that dies after its report has not even lost its own reading.
    unsent = {relay for relay, at in zip(relays, seconds, strict=True) if 100 * at <= routes[relay].slot}
    assert (decision.status, unreached(decision)) == ("partial", unsent)


def test_a_mesh_too_deep_for_a_repair_and_a_query_is_mended_once_the_round_is_decided(tmp_path):
    deep = random_site(tmp_path, "strip", 2000, rounds=8, degree=14)
    routes = routes_of(deep)
    sizes = {node: len(subtree(routes, node)) for node in range(deep.sensors)}
    relay = max((node for node in sizes if sizes[node] < deep.sensors // 13), key=sizes.get)
    assert max(route.ring for route in routes.values()) > 30 and sizes[relay] > 100
    decision = played(deep, event(deep, 5, 25, "sensor_off", relay)).decisions[7]
    assert (decision.status, unreached(decision)) == ("partial", {relay})
