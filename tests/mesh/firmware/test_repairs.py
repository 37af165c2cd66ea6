"""How the mesh keeps its readings between two schedules: detours, heirs, new seats and a census."""

from unittest.mock import patch

import numpy as np

from harness.chance import rated
from harness.known import known_issue, symptom
from harness.mesh.trunks import SENSORS, cut, installed, long_strip, named, no_new_schedule, schedule_of
from harness.scenes import event, played, power, unreached
from harness.sites import site_with_hubs
from oddspan.detect.plan import Planner
from oddspan.mesh.gateway.gateway import Gateway
from oddspan.mesh.install import Kit


def largest_cluster(routes):
    return max(
        (node for node in routes if routes[node].cluster), key=lambda node: len(routes[node].cluster.members)
    )


def test_fades_cost_no_verdict_though_nearly_each_needs_a_call(tmp_path):
    readings = np.random.default_rng(0).integers(0, 10**6, (70, SENSORS))
    site = long_strip(tmp_path, 70, readings=readings, burst_slots=500)
    with patch.object(Planner, "_review"):
        decisions = played(site).decisions[30:]
    assert np.mean([len(each.explanation.passes) for each in decisions]) > 1.8
    assert {each.status for each in decisions} <= {"complete", "partial"}
    assert sum(each.covered for each in decisions) > 0.999 * SENSORS * len(decisions)


def test_no_pass_for_a_lost_report_delays_the_first_answer(tmp_path):
    def note(gateway, answer):
        first.setdefault(answer.round, gateway.collector.calls)
        calls[answer.round] = gateway.collector.calls
        return tell(gateway, answer)

    first, calls, tell, site = {}, {}, Gateway._tell, long_strip(tmp_path, 7)
    with patch.object(Gateway, "_tell", note):
        played(site, *power(site, [largest_cluster(installed(site))], 6, 5, "off"))
    assert (first[6], calls[6] > 0) == (0, True)


def test_while_many_die_an_aggregator_s_cluster_gets_an_heir_and_takes_it_back_as_a_member(
    tmp_path, firmware
):
    site, counts = long_strip(tmp_path, 40), []
    dead = largest_cluster(routes := installed(site))
    cluster = routes[dead].cluster
    leaves = [node for node in range(SENSORS) if not (routes[node].families or routes[node].role)]
    others = [node for node in leaves if node not in cluster.members][::30]
    events = (
        power(site, others, 0, 0, "off") + power(site, [dead], 6, 0, "off") + power(site, [dead], 22, 0, "on")
    )
    with no_new_schedule():
        result = played(site, *events, on_decision=lambda _: counts.append(named(firmware)))
    (heir,) = (node for node in range(SENSORS) if firmware[node].held.route.cluster == cluster)
    assert heir != dead
    assert 4 * counts[20] < counts[8]
    assert [unreached(each) for each in result.decisions[8:22]] == [{dead, *others}] * 14
    assert unreached(result.decisions[-1]) == set(others)


def lone_death(tmp_path, firmware, seed=0):
    """The aggregator that dies, its cluster, the verdicts, and how many values came by name for each."""
    site, counts = long_strip(tmp_path, 40), []
    dead = largest_cluster(routes := installed(site))
    events = power(site, [dead], 6, 0, "off") + power(site, [dead], 22, 0, "on")
    with no_new_schedule():
        result = played(site, *events, seed=seed, on_decision=lambda _: counts.append(named(firmware)))
    return dead, routes[dead].cluster, result.decisions, counts


OUT_OF_SWEEPS = known_issue("the fallback cannot always carry all of a dead aggregator's cluster")


@OUT_OF_SWEEPS
@rated("seed", range(6), symptoms=3, further=range(6, 28))
def test_an_aggregator_that_dies_alone_costs_only_its_own_reading_until_it_is_back(tmp_path, firmware, seed):
    dead, _, decisions, _ = lone_death(tmp_path, firmware, seed)
    assert decisions[-1].status == "complete"
    whole = [unreached(each) == {dead} for each in decisions[8:22]]
    assert sum(whole) >= 13
    with symptom():
        assert all(whole)


def test_an_aggregator_that_dies_alone_gets_an_heir(tmp_path, firmware):
    dead, cluster, _, counts = lone_death(tmp_path, firmware)
    (heir,) = (node for node in range(SENSORS) if firmware[node].held.route.cluster == cluster)
    assert heir != dead
    assert 4 * counts[20] < counts[8]


def test_an_aggregator_that_reboots_keeps_its_cluster(tmp_path, firmware):
    site = long_strip(tmp_path, 20)
    node = largest_cluster(routes := installed(site))
    with no_new_schedule():
        played(site, *power(site, [node], 6, 0, "off"), *power(site, [node], 13, 0, "on"))
    assert firmware[node].held.route.cluster == routes[node].cluster


def test_the_death_of_half_of_a_clusters_parents_costs_only_their_own_readings(tmp_path, firmware):
    site, counts = long_strip(tmp_path, 24), []
    members = (routes := installed(site))[largest_cluster(routes)].cluster.members
    dead = [node for node in sorted(members) if routes[node].families and not routes[node].role][::2]
    with no_new_schedule():
        events = power(site, dead, 5, 0, "off")
        result = played(site, *events, on_decision=lambda _: counts.append(named(firmware)))
    assert min(counts[-4:]) == 0
    assert unreached(result.decisions[-1]) == set(dead)


def test_a_sensor_whose_parent_and_helpers_have_died_is_adopted_by_a_neighbour(tmp_path, firmware):
    site = long_strip(tmp_path, 20)
    members = (routes := installed(site))[largest_cluster(routes)].cluster.members
    ways = {node: {way.node for way in routes[node].backup.ways} for node in sorted(members)}
    orphan = next(node for node, own in ways.items() if own and not any(routes[each].role for each in own))
    with no_new_schedule():
        result = played(site, *power(site, ways[orphan], 5, 0, "off"))
    assert firmware[orphan]._seats.seat and not firmware[orphan]._carrier.takers
    assert [unreached(each) for each in result.decisions[-4:]] == [ways[orphan]] * 4


def test_a_schedule_that_loses_an_aggregator_while_it_is_sent_is_made_again(tmp_path, firmware):
    played(long_strip(tmp_path, 7))
    shifts, gateway = firmware[SENSORS].shifts, firmware[SENSORS]
    dead = largest_cluster((first := shifts.ledger.coming).routes)
    for number in range(7, 24):
        shifts.work(number, {dead: 7}, 0, gateway.collector.traffic, gateway._post.config)
    assert shifts.ledger.coming.name != first.name
    assert not shifts.ledger.coming.routes[dead].cluster


def test_a_gateway_that_has_lost_its_flash_measures_before_it_plans(tmp_path, firmware):
    def afresh(kit, configs, row, flash):
        flashes.append(flash)
        return boot(kit, configs, row, flashes[0])

    flashes, boot, site = [], Kit.boot_gateway, long_strip(tmp_path, 100)
    routes = installed(site)
    dead = {frozenset((node, routes[node].seat.parent)) for node in range(0, SENSORS, 8) if routes[node].seat}
    reboot = [event(site, 35, 28, "gateway_off", SENSORS), event(site, 35, 29, "gateway_on", SENSORS)]
    with patch.object(Kit, "boot_gateway", afresh):
        result = played(site, *(cut(site, 0, *link) for link in dead), *reboot)
    seats = {node: route.seat for node, route in schedule_of(firmware).routes.items() if route.seat}
    assert schedule_of(firmware).name[1] > 35
    assert dead.isdisjoint(frozenset((node, seat.parent)) for node, seat in seats.items())
    assert sum(each.covered for each in result.decisions[40:]) > 0.995 * SENSORS * 60
    assert result.decisions[-1].status == "complete"


@known_issue("a dead hub's children keep their seats until the shift ends, and their backups can fail")
@rated("seed", [0], further=range(1, 4))
def test_dead_hubs_cost_only_their_own_readings_from_two_rounds_on(tmp_path, firmware, seed):
    """Those with the largest branches in the first measured schedule die: too few to end its shift."""
    site = site_with_hubs(tmp_path, 1500, 70)
    played(site, rounds=16, seed=seed)
    routes = (schedule := firmware[1500].shifts.latest).routes
    hubs = [node for node, each in routes.items() if each.seat and not each.role and routes[each.parent].role]
    dead = set(sorted(hubs, key=lambda node: -schedule.harm([node]))[:11])
    decisions = played(site, *power(site, dead, 40, 0, "off"), seed=seed).decisions
    with symptom():
        assert sum(len(unreached(each) - dead) for each in decisions[42:]) == 0
