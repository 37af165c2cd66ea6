"""One scenario for each fault of the mesh. `played` checks every verdict; the tests check what it cost."""

from itertools import pairwise, product

import numpy as np
import pytest

from harness.chance import rated, usually
from harness.known import known_issue, symptom
from harness.patches import rewritten
from harness.scenes import event, played, power, routes_of, schedule_of, subtree, unreached
from harness.sites import random_readings, random_site, write_site
from oddspan.mesh.gateway.contributions import Contributions
from oddspan.protocol.radio import SCAN_UC
from oddspan.sim.local import play

SENSORS = 700
RELAYS = "gateway's neighbour", "second hop", "end of the spine", "forwarder"
BREAKING = known_issue("where the trunk keeps breaking, the fallback cannot carry all that it drops")


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    return random_site(tmp_path_factory.mktemp("site"), "strip", SENSORS, rounds=60, degree=14, seed=1)


@pytest.fixture(scope="module")
def routes(site):
    return routes_of(site)


@pytest.fixture(scope="module")
def relays(routes):
    def largest(nodes):
        return max(nodes, key=lambda node: (len(subtree(routes, node)), node))

    spine = {node for node in range(SENSORS) if routes[node].spine}
    first = largest(routes[SENSORS].children)
    found = {
        "gateway's neighbour": first,
        "second hop": largest(routes[first].children),
        "end of the spine": largest(node for node in spine if spine.isdisjoint(routes[node].children)),
        "forwarder": largest(set(range(SENSORS)) - spine),
    }
    assert len(set(found.values())) == len(found)
    return found


def lacking(decision):
    return SENSORS if decision.status in ("incomplete", "refused") else len(unreached(decision))


def missing(result):
    return list(map(lacking, result.decisions))


@pytest.mark.parametrize("protocol", ["detector", "packed", "classic"])
def test_a_healthy_mesh_is_covered_whole(site, protocol):
    assert missing(played(site, protocol=protocol, rounds=6)) == [0] * 6


def confirmed_before(site, relay, second):
    """The sensors whose only copies it may hold by then: those behind each family that it has answered."""
    routes, held = schedule_of(site), {relay}
    seats = {node: route.seat for node, route in routes.items() if route.seat}
    found = {
        node
        for node, seat in seats.items()
        if seat.parent == relay and seat.family.confirmation(0) < 100 * second
    }
    while found:
        held |= found
        found = {node for node, seat in seats.items() if seat.parent in found}
    return held


@pytest.mark.parametrize(("second", "which"), list(product([0, 1.0, 3.0], RELAYS)))
def test_a_dead_relay_costs_only_its_own_reading_and_those_that_it_has_confirmed(site, relays, which, second):
    result = played(site, event(site, 3, second, "sensor_off", relays[which]), rounds=7)
    assert [unreached(decision) for decision in result.decisions[4:]] == [{relays[which]}] * 3
    assert max(missing(result)[:3] + missing(result)[4:]) == 1
    assert result.decisions[3].status in ("complete", "partial")
    excused = {relays[which]} if which == "forwarder" else confirmed_before(site, relays[which], second)
    assert unreached(result.decisions[3]) <= excused


@pytest.mark.parametrize(("second", "which"), [(1.0, RELAYS[0]), *product([3.0], RELAYS)])
def test_a_relay_that_dies_with_its_childrens_values_costs_them_no_later_round(site, relays, which, second):
    result = played(site, event(site, 3, second, "sensor_off", relays[which]), rounds=7)
    assert missing(result)[:3] == [0] * 3 and missing(result)[4:] == [1] * 3


@pytest.mark.parametrize("second", [4, 5, 6, 7, 8, 10, 12])
def test_a_relay_that_dies_between_passes_is_taken_out_of_every_count(site, relays, second):
    """Round 0's plan knows nothing of the readings, so it takes several passes."""
    result = played(site, event(site, 0, second, "sensor_off", relays["second hop"]), rounds=3)
    assert result.decisions[0].status != "refused"
    assert missing(result)[1:] == [1, 1]


@pytest.mark.parametrize("which", ["gateway's neighbour", "forwarder"])
def test_a_broken_link_costs_nothing(site, routes, relays, which):
    node = relays[which]
    result = played(site, event(site, 3, 0, "link_loss", node, routes[node].parent, 1.0), rounds=7)
    assert missing(result) == [0] * 7


def rebooted(site, node, away):
    events = event(site, 3, 1, "sensor_off", node), event(site, 3, 1 + 30 * away, "sensor_on", node)
    return missing(played(site, *events, rounds=int(away) + 11))


@pytest.mark.parametrize("which", [*RELAYS[:2], "forwarder"])
@pytest.mark.parametrize("away", [0.01, 1, 6, 20])
def test_a_rebooted_relay_rejoins(site, relays, which, away):
    counts = rebooted(site, relays[which], away)
    assert counts[-2:] == [0, 0]
    assert counts[3] <= (1 if which == "forwarder" else len(confirmed_before(site, relays[which], 1)))
    assert max(counts[:3] + counts[4:]) <= 1


def test_a_sensor_that_was_cut_off_until_it_lost_the_clock_rejoins(site, relays):
    node = relays["forwarder"]
    events = event(site, 2, 0, "link_loss", node, -1, 1.0), event(site, 12, 0, "link_loss", node, -1, 0.05)
    counts = missing(played(site, *events, rounds=26))
    assert counts[2:12] == [1] * 10
    assert counts[-2:] == [0, 0]


def test_thirty_percent_loss_costs_little_coverage(site):
    counts = missing(played(site, event(site, 3, 2, "link_loss", -1, -1, 0.3), rounds=16))
    assert sum(counts) <= 0.005 * 16 * SENSORS


@pytest.mark.parametrize("loss", [0.7, 1.0])
def test_the_mesh_recovers_from_a_storm(site, loss):
    events = event(site, 3, 1, "link_loss", -1, -1, loss), event(site, 5, 1, "link_loss", -1, -1, 0.05)
    assert missing(played(site, *events, rounds=20))[-3:] == [0, 0, 0]


def test_a_round_that_reaches_no_sensor_is_refused(site):
    decision = played(site, event(site, 1, 0, "link_loss", -1, -1, 1.0), rounds=2).decisions[1]
    assert (decision.status, decision.reason) == ("refused", "no sensor was reached")


def test_a_mesh_too_deep_for_a_second_pass_still_gets_its_plan(tmp_path):
    site = random_site(tmp_path, "strip", 3000, rounds=8, degree=6)
    assert max(route.ring for route in routes_of(site).values() if route.spine) > 50
    assert [decision.status for decision in played(site).decisions[-3:]] == ["complete"] * 3


def test_losses_in_bursts_cost_little_coverage(tmp_path):
    site = random_site(tmp_path, "strip", SENSORS, rounds=20, degree=14, burst_slots=20)
    assert sum(missing(played(site))) <= 0.001 * 20 * SENSORS


@pytest.mark.parametrize("away", [1, 8, 30])
def test_the_mesh_recovers_when_its_gateway_returns(site, away):
    events = event(site, 3, 5, "gateway_off", SENSORS), event(site, 3 + away, 9, "gateway_on", SENSORS)
    assert missing(played(site, *events, rounds=away + 16))[-3:] == [0, 0, 0]


@pytest.mark.parametrize("seed", range(8))
def test_all_are_back_ten_rounds_after_a_gateway_that_was_away_for_thirty(site, seed):
    events = event(site, 3, 5, "gateway_off", SENSORS), event(site, 33, 9, "gateway_on", SENSORS)
    assert missing(played(site, *events, rounds=44, seed=seed))[-1] == 0


def test_everything_reboots_at_once(site):
    events = power(site, range(SENSORS + 1), 3, 2, "off") + power(site, range(SENSORS + 1), 3, 7, "on")
    assert missing(played(site, *events, rounds=10))[-3:] == [0, 0, 0]


def test_a_long_outage_does_not_drain_the_sensors(tmp_path):
    site = random_site(tmp_path, "disc", 30, rounds=1100)
    result = played(site, event(site, 1, 0, "gateway_off", 30), warmup=76)
    three_years_uc = 2283
    assert (result.meters.total_uc / result.meters.rounds).max() < three_years_uc < 100 * SCAN_UC


def test_sensors_move_to_another_gateway_and_back(tmp_path):
    site = random_site(tmp_path, "strip", 300, gateways=2, rounds=70, degree=14)
    result = played(site, event(site, 3, 0, "gateway_off", 301), event(site, 40, 0, "gateway_on", 301))
    counts = [len(unreached(decision)) for decision in result.decisions]
    assert counts[3] > 100
    assert counts[37:40] == [0, 0, 0]
    assert max(counts[40:]) <= 10
    assert counts[-3:] == [0, 0, 0]


def test_a_whole_span_that_dies_and_returns_costs_its_neighbours_nothing(tmp_path):
    site = random_site(tmp_path, "strip", 1200, gateways=3, rounds=30, degree=20)
    span = site.share(3, 1).tolist()
    events = power(site, span, 3, 7, "off") + power(site, span, 12, 7, "on")
    decisions = played(site, *events).decisions
    assert all(unreached(decision) <= set(span) for decision in decisions)
    assert [decision.status for decision in decisions[15:]] == ["complete"] * 15


def test_sensors_without_a_reading_are_listed_apart(tmp_path):
    readings = random_readings(SENSORS, 6)
    readings[np.random.default_rng(0).random(readings.shape) < 0.1] = np.nan
    site = random_site(tmp_path, "strip", SENSORS, degree=14, readings=readings)
    for decision, row in zip(played(site).decisions, readings, strict=True):
        assert (decision.status, decision.covered) == ("complete", np.isfinite(row).sum())


@known_issue("not traced")
@rated("seed", range(8), symptoms=3, further=range(8, 60))
def test_a_sensor_whose_link_to_the_gateway_dies_stays_covered_through_its_neighbour(tmp_path, seed):
    links, events = [(3, 0), (3, 1), (0, 1), (1, 2)], [(10, 0, "link_loss", 3, 0, 1)]
    site = write_site(tmp_path, random_readings(3, 200), links, loss=0.05, events=events)
    assert routes_of(site)[0].parent == 3
    counts = missing(played(site, seed=seed))
    assert len(counts) == 200 and not any(counts[100:])
    with symptom():
        assert np.count_nonzero(counts) == 0


def without_most_of_the_gateways_links(site, routes, rounds, seed=0):
    """The busiest three at once, and then all but two. The run goes on into the next shift."""
    busiest = sorted(routes[SENSORS].children, key=lambda node: -len(subtree(routes, node)))
    assert len(busiest) > 8
    deaths = [(3, node) for node in busiest[:3]] + [(8, node) for node in busiest[3:-2]]
    events = (event(site, number, 0, "link_loss", node, SENSORS, 1.0) for number, node in deaths)
    return missing(played(site, *events, rounds=rounds, seed=seed))


def test_the_death_of_the_gateways_three_busiest_links_costs_nothing(site, routes):
    assert without_most_of_the_gateways_links(site, routes, 8) == [0] * 8


@known_issue("not traced")
@rated("seed", range(4), misses=1, symptoms=3, further=range(4, 16))
def test_several_of_the_gateways_links_die_and_cost_nothing(site, routes, seed):
    counts = without_most_of_the_gateways_links(site, routes, 40, seed)
    assert len(counts) == 40
    with usually():
        assert sum(counts) <= 1
    with symptom():
        assert not any(counts)


def test_the_gateways_last_links_are_found_by_every_value(tmp_path):
    site = random_site(tmp_path, "strip", SENSORS, rounds=60, degree=14, seed=4)
    counts = without_most_of_the_gateways_links(site, routes_of(site), 20)
    assert not any(counts)


def test_a_gateway_that_loses_most_of_its_links_soon_has_its_mesh_back_and_starts_no_trunk_on_them(
    site, routes
):
    assert max(without_most_of_the_gateways_links(site, routes, 60)[24:]) <= SENSORS // 100


@BREAKING
def test_a_dead_zone_that_moves_costs_only_the_sensors_in_it(site):
    """As a ship's would. It blocks a third of the strip's width, and moves by half its length a round."""
    x, y, _ = site.positions(np.arange(SENSORS)).T
    edges, side = np.linspace(x.min(), x.max(), 21), y < np.quantile(y, 1 / 3)
    zones = [
        set(np.flatnonzero(side & (a <= x) & (x < b)).tolist())
        for a, b in zip(edges, edges[2:], strict=False)
    ]
    zones = [set(), set(), *zones, *[set()] * 3]
    events = []
    for number, (before, zone) in enumerate(pairwise(zones), 1):
        events += [event(site, number, 0, "link_loss", node, -1, 0.05) for node in sorted(before - zone)]
        events += [event(site, number, 0, "link_loss", node, -1, 1.0) for node in sorted(zone)]
    decisions = played(site, *events, rounds=len(zones)).decisions
    assert all(unreached(decision) >= zone for decision, zone in zip(decisions, zones, strict=True))
    outside = [count - len(zone) for count, zone in zip(map(lacking, decisions), zones, strict=True)]
    assert outside[-1] == 0
    with symptom():
        assert sum(outside) <= 0.005 * len(zones) * SENSORS


def test_a_named_value_is_counted_only_if_no_summary_has_counted_it(tmp_path):
    """Some leaves hear nothing, so they send their values every way. Only a lone reading is an outlier."""
    readings, channels = [np.arange(400) * 100] * 3, {"strain": {"k": 1, "threshold": 50}}
    site = random_site(tmp_path, "strip", 400, degree=14, loss=0, readings=readings, channels=channels)
    leaves = [node for node, place in routes_of(site).items() if not place.children][::10]
    links = site.links(np.array(sorted(leaves)))
    pairs = zip(links.a.tolist(), links.b.tolist(), strict=True)
    inward = ((a, b) for pair in pairs for a, b in (pair, pair[::-1]) if b in leaves)
    events = [event(site, 2, 0, "one_way_loss", a, b, 1.0) for a, b in inward]

    def outliers():
        return len(play(site, events=events).decisions[2].channels[0].threshold)

    assert outliers() == site.sensors
    with rewritten(Contributions.answer, "key // count not in counted", "True"):
        assert outliers() < site.sensors
