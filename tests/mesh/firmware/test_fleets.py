"""What one gateway's troubles cost the verdict of many, and what they all cost the stations."""

from collections import Counter
from dataclasses import replace as changed
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from harness.mesh.trunks import SENSORS, busiest_aggregator, cut, installed, long_strip, no_new_schedule
from harness.paced import played_by_the_clock
from harness.scenes import event, power, routes_of, schedule_of, subtree, unreached
from harness.sites import random_site
from oddspan.detect.plan import Planner
from oddspan.detect.query import Query
from oddspan.mesh.gateway import gateway
from oddspan.mesh.gateway.deposits import opened
from oddspan.mesh.gateway.mends import Mends
from oddspan.protocol.wire import Answer, Custody, Deposit, Finish
from oddspan.settings.schema import Bridge
from oddspan.site.bridge.write import write_generated
from oddspan.site.load import load_site
from oddspan.station.deputies import Deputies


def test_among_many_gateways_a_lost_sensor_delays_no_verdict_and_whole_deposits_take_turns(tmp_path):
    write_generated(tmp_path, Bridge(51, 100, 5, 3))
    site = load_site(tmp_path)
    leaf = next(node for node, route in schedule_of(site).items() if not (route.families or route.role))
    decisions, answers = played_by_the_clock(site, event(site, 4, 0, "sensor_off", leaf))
    assert decisions[4].status == "partial"
    assert leaf in unreached(decisions[4])
    assert len(unreached(decisions[4])) <= site.sensors // 1000
    assert decisions[4].decided_slot < decisions[3].decided_slot + 200
    whole = [each for each in answers if each.custody.deposit and each.custody.deposit.links]
    assert {each.gateway for each in whole} == set(range(51))
    assert max(Counter(each.round for each in whole).values()) <= 32


def test_one_of_many_gateways_passes_a_new_plan_on_though_a_report_came_by_the_fallback(tmp_path):
    """The others take it, so with the old one this mesh would cost the next verdict a further pass."""
    site, close, plans = long_strip(tmp_path, 6), gateway.Gateway._close, []

    def replanning(own, finish):
        lanes = Query.decode(finish.plan).lanes
        plans.append(Query(tuple(changed(lane, names=lane.names + len(plans)) for lane in lanes)).encode())
        return close(own, replace(finish, plan=plans[-1]))

    node = busiest_aggregator(routes := installed(site))
    with patch.object(gateway, "FEW_GATEWAYS", 0), patch.object(gateway.Gateway, "_close", replanning):
        _, answers = played_by_the_clock(site, cut(site, 4, node, routes[node].role.parent))
    assert plans.index(next(each for each in answers if each.round == 5).queries[0]) == 4


def test_one_of_many_gateways_tells_of_a_late_branch_at_once_though_another_never_comes(tmp_path):
    """As a deputy's own mesh does, while it awaits an adopted one."""
    site = long_strip(tmp_path, 5)
    tree, neighbours = routes_of(site), site.links(np.array([SENSORS])).a.tolist()
    dead = subtree(tree, installed(site)[SENSORS].role.children[0].node)
    fade = [
        event(site, 4, second, "link_loss", SENSORS, node, loss)
        for node in neighbours
        for second, loss in ((6, 1), (13.5, 0))
    ]
    with patch.object(gateway, "FEW_GATEWAYS", 0):
        _, answers = played_by_the_clock(site, *power(site, dead, 4, 0, "off"), *fade)
    first, *later = (each for each in answers if each.round == 4)
    assert len(first.missing) > len(dead)
    assert next(each.slot for each in later if each.missing == sorted(dead)) < 1500


def test_a_query_breaks_off_a_repair_so_that_one_pass_serves_both(tmp_path):
    readings = np.random.default_rng(0).integers(0, 10**6, (8, 1200))
    site = random_site(tmp_path, "strip", 1200, degree=12, gateways=2, readings=readings)
    routes = schedule_of(site)
    aggregators = (node for node in range(site.sensors) if routes[node].cluster)
    node = max(aggregators, key=lambda each: routes[each].role.lead)
    with patch.object(Planner, "_review"), no_new_schedule():
        (*_, usual, mended), _ = played_by_the_clock(site, event(site, 7, 5, "sensor_off", node))
    assert (mended.status, len(mended.explanation.passes)) == ("partial", 2)
    assert unreached(mended) <= routes[node].cluster.members
    assert mended.decided_slot < usual.decided_slot + 300


def test_a_mend_s_deposit_is_small_and_gives_all_routes(tmp_path, firmware):
    site, station = long_strip(tmp_path, 22), Deputies()
    with no_new_schedule(), patch.object(Mends, "_guard"):
        answers = played_by_the_clock(
            site, cut(site, 12, installed(site)[SENSORS].role.children[0].node, SENSORS)
        )[1]
    for answer in answers:
        station.note(answer)
    deposit = station.holding(0).deposit
    assert 10 * len(deposit.routes) < len(deposit.links)
    routes = opened(deposit)[0].ledger.current.routes
    assert routes == firmware[SENSORS].shifts.ledger.current.routes != installed(site)


def test_a_station_that_has_missed_a_whole_deposit_keeps_the_last_and_asks_again(tmp_path):
    site, station = random_site(tmp_path), Deputies()
    for number, links, base in (0, b"old", 0), (9, b"", 8):
        custody = Custody(number, Deposit(0, [0], 0, number, bytes([number]), links, base))
        station.note(Answer(0, number + 1, 0, [], [], [], [], [], 0, 0, custody=custody))
    assert station.holding(0).deposit.routes == bytes([0])
    ((_, _, finish),) = station.instruct([(0, 0, Finish(10, 1, b""))], site, {0})
    assert finish.mandate.lacking
