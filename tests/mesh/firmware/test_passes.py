"""Reports and calls while the trunk breaks, is mended, or has much else to carry."""

from contextlib import ExitStack
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from harness.mesh.trunks import SENSORS, busiest_aggregator, cut, installed, long_strip, no_new_schedule
from harness.scenes import event, played, power, unreached
from oddspan.detect.plan import Planner
from oddspan.mesh.collect.cargo import Topic
from oddspan.mesh.downlink import Heading
from oddspan.mesh.gateway.collector import Collector
from oddspan.mesh.gateway.mends import Mends
from oddspan.mesh.sensor import Sensor
from oddspan.mesh.updates import Update
from oddspan.sim.local import play

EXACT = {"complete", "partial"}


def calling(folder, rounds):
    """Under `blind_plans`, each of its verdicts needs a call."""
    return long_strip(folder, rounds, readings=np.random.default_rng(0).integers(0, 10**6, (rounds, SENSORS)))


@pytest.fixture
def blind_plans():
    with ExitStack() as stack:
        stack.enter_context(patch.object(Planner, "_review"))
        stack.enter_context(no_new_schedule())
        yield


def test_calls_follow_the_reports_though_a_mend_has_arrived_only_in_part(tmp_path, blind_plans):
    """As far as the gateway knows, for no receipt reaches it."""
    site = calling(tmp_path, 13)
    node = busiest_aggregator(routes := installed(site))
    with patch.object(Mends, "note_receipts"), patch.object(Mends, "_guard"):
        decisions = played(site, cut(site, 5, node, routes[node].role.parent)).decisions[5:]
    assert all(len(each.explanation.passes) > 1 for each in decisions)
    assert {each.status for each in decisions} == {"complete"}


def test_a_burst_of_notes_delays_no_report(tmp_path):
    def chatty(sensor):
        notes = take(sensor)
        return notes | {(Topic.METER, sensor.link.node): bytes(20)} if sensor.link.round == 8 else notes

    site, take = long_strip(tmp_path, 10), Sensor._take_notes
    with no_new_schedule(), patch.object(Sensor, "_take_notes", chatty):
        usual, burst = played(site).decisions[7:9]
    assert burst.status == "complete"
    assert burst.decided_slot < usual.decided_slot + 150


@pytest.mark.parametrize("second", [7, 10, 11.5, 13])
def test_an_aggregator_that_dies_in_the_middle_of_a_round_costs_no_more_than_its_cluster(
    tmp_path, blind_plans, second
):
    site = calling(tmp_path, 27)
    node = busiest_aggregator(routes := installed(site))
    last = played(site, event(site, 26, second, "sensor_off", node)).decisions[-1]
    assert last.status in EXACT
    assert unreached(last) <= routes[node].cluster.members


def test_a_trunk_that_needs_calls_gets_them_before_the_fallback_is_over(tmp_path, blind_plans, firmware):
    decisions = played(calling(tmp_path, 30)).decisions
    before, after = (min(each.decided_slot for each in part) for part in (decisions[4:9], decisions[20:]))
    assert after < before - 150


def test_a_trunk_whose_gateway_mostly_awaits_the_fallback_gets_no_call_that_only_puts_the_next_off(
    tmp_path, blind_plans
):
    def holding(collector, until):
        held.append(collector._link.round)
        hold(collector, until)

    site, held, hold = calling(tmp_path, 24), [], Collector._offer_hold
    leaves = [node for node, route in installed(site).items() if not (route.families or route.role)]
    deaths = [event(site, number, 0, "sensor_off", node) for number, node in enumerate(leaves[:23], 1)]
    with patch.object(Collector, "_offer_hold", holding):
        decisions = played(site, *deaths).decisions
    assert all(len(each.explanation.passes) > 1 for each in decisions)
    assert max(held, default=0) < 15


def test_every_hop_has_detours_whose_escorts_listen_about_three_times_a_round(tmp_path, firmware):
    played(long_strip(tmp_path, 8))
    routes = firmware[SENSORS].shifts.ledger.coming.routes
    for route in (each for each in routes.values() if each.cluster):
        assert sum(way.nodes[-1] == route.role.parent for way in route.detours) == 2
    watches = [len(each.watches) for each in routes.values() if each.watches]
    assert min(watches) == 3
    assert np.mean(watches) < 6


def test_a_report_gets_round_a_cut_at_once_and_is_still_merged(tmp_path, firmware):
    def note(decision):
        rounds.append((decision.status, {each.stray for each in firmware[SENSORS].collector.standing}))

    site, rounds = long_strip(tmp_path, 7), []
    node = busiest_aggregator(routes := installed(site))
    with no_new_schedule():
        played(site, cut(site, 6, node, routes[node].role.parent), on_decision=note)
    assert rounds[6] == ("complete", {None})


def test_a_link_that_fails_between_two_passes_costs_nothing(tmp_path, blind_plans):
    site = calling(tmp_path, 27)
    node = busiest_aggregator(routes := installed(site))
    failure = event(site, 26, 11, "link_loss", node, routes[node].role.parent, 1.0)
    last = played(site, failure).decisions[-1]
    assert (last.status, len(last.explanation.passes) > 1) == ("complete", True)


def test_an_aggregator_keeps_the_standing_plan_through_a_reboot(tmp_path, firmware):
    site = long_strip(tmp_path, 10)
    node = busiest_aggregator(installed(site))
    with no_new_schedule():
        played(site, *power(site, [node], 9, 28, "off"), *power(site, [node], 9, 29, "on"))
    assert firmware[node]._carrier.relay.plan.queries == firmware[SENSORS]._plan.queries


def test_a_gateway_that_plays_rounds_again_names_no_plan_after_a_round_that_is_still_to_come(
    tmp_path, firmware
):
    """It could lose its flash, come to that round, and give the name again."""
    site = long_strip(tmp_path, 6)
    play(site)
    flash = {node: each.flash() for node, each in firmware.items()}
    play(site, flash=flash, first_round=(first := firmware[SENSORS]._plan.name[1]), rounds=first + 1)
    assert firmware[SENSORS]._plan.name == (0, first, 0)


def test_an_escort_takes_its_changed_route_though_the_schedule_has_started_meanwhile(tmp_path, firmware):
    played(long_strip(tmp_path, 3))
    sensor = firmware[17]
    route = replace(sensor.held.route, mended=1, watches=(700, 826))
    sensor._apply(Update(route).encode(17), Heading(route.schedule, route.start))
    assert sensor.held.route == route
