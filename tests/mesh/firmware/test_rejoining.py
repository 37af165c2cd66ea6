"""Sensors that have lost the clock are back soon, and cost others nothing."""

from itertools import groupby, pairwise
from unittest.mock import patch

import numpy as np
import pytest

from harness.chance import rated
from harness.known import known_issue, symptom
from harness.mesh.trunks import cut, long_strip, no_new_schedule
from harness.patches import watched
from harness.scenes import event, played, power, routes_of, unreached
from harness.sites import random_readings, random_site, write_site
from oddspan.mesh.collect.cargo import Topic
from oddspan.mesh.gateway.shifts import Shifts
from oddspan.mesh.mac import beacons
from oddspan.mesh.mac.link import Link
from oddspan.mesh.rollcall import RollCall
from oddspan.mesh.timetable import TRAIN_LANES, Timetable
from oddspan.site.model import FaultEvent
from oddspan.site.survey import Extent


@pytest.mark.parametrize("gateway_later", [0, 80])
@pytest.mark.parametrize("mesh", [("strip", 140, 5), ("strip", 300, 12), ("disc", 300, 60), ("chain", 20, 2)])
def test_99_in_100_are_back_within_ten_rounds_of_a_power_cut(tmp_path, mesh, gateway_later):
    (shape, sensors, degree), back = mesh, 9 + gateway_later
    site = random_site(tmp_path, shape, sensors, rounds=back + 14, degree=degree, seed=3)
    events = power(site, range(sensors + 1), 8, 3, "off") + power(site, range(sensors), 9, 5, "on")
    decisions = played(site, *events, *power(site, [sensors], back, 5, "on")).decisions
    assert max(sensors - each.covered for each in decisions[back + 10 :]) <= sensors // 100


@known_issue("not traced")
@rated("seed", range(6), symptoms=3, further=range(6, 10))
def test_a_crew_that_changes_a_twentieth_of_the_batteries_costs_only_those_readings(tmp_path, seed):
    site, rng = random_site(tmp_path, "strip", 600, rounds=60, degree=14), np.random.default_rng(0)
    visits = dict(enumerate(np.sort(rng.choice(600, 30, replace=False)).tolist(), 20))
    events = [
        each
        for number, node in visits.items()
        for each in power(site, [node], number, 20, "off") + power(site, [node], number + 2, 10, "on")
    ]
    decisions = played(site, *events, seed=seed).decisions
    assert set().union(*map(unreached, decisions)) >= {*visits.values()}
    assert decisions[-1].status == "complete"
    assert np.mean([node not in unreached(decisions[number + 4]) for number, node in visits.items()]) > 0.75
    lost = sum(len(unreached(each) - {*visits.values()}) for each in decisions)
    assert lost <= 39
    with symptom():
        assert lost == 0


def test_a_parent_invites_a_child_from_its_first_silent_round_unless_links_fade():
    calm, fading, rounds = RollCall(), RollCall(), ([], [7], [7], [7], [])
    assert [calm.lanes(silent) for silent in rounds] == [0, 1, 1, 2, 0]
    assert [fading.lanes(silent, fading=True) for silent in rounds] == [0, 0, 0, 2, 0]


@pytest.mark.parametrize(("is_off", "trains"), [(False, 2), (True, 9)])
def test_a_parent_stops_inviting_a_child_that_the_gateway_hears(tmp_path, is_off, trains):
    """Its link has died. Only while a sibling is off are the trains of use."""
    site = long_strip(tmp_path, 20, loss=0)
    tree = routes_of(site)
    leaves = {node: [each for each in own.children if not tree[each].children] for node, own in tree.items()}
    parent = next(node for node, own in tree.items() if len(leaves[node]) > 1 and not own.spine)
    child, sibling = leaves[parent][:2]
    events = cut(site, 8, child, parent), *power(site, [sibling] * is_off, 8, 0, "off")
    with no_new_schedule(), patch.object(beacons, "invite", wraps=beacons.invite) as invite:
        decisions = played(site, *events).decisions
    assert set().union(*map(unreached, decisions)) <= {sibling}
    assert sum(each.args[0].node == parent and each.args[-1] for each in invite.call_args_list) == trains


def test_a_child_on_a_poor_link_costs_its_parent_few_invites():
    roll = RollCall()
    assert sum(roll.lanes([7] * bool(number % 3)) for number in range(3000)) <= 40


def test_a_sensor_whose_only_working_link_leads_into_another_mesh_is_invited_from_there(tmp_path):
    links = [(4, 0), (0, 1), (1, 2), (2, 3), (3, 5)]
    site = write_site(tmp_path, random_readings(4, 70), links, gateways=2)
    assert 1 in site.members(0) and 2 in site.members(1)
    reboot = power(site, [1], 6, 0, "off") + power(site, [1], 7, 0, "on")
    decisions = played(site, event(site, 6, 0, "link_loss", 0, 1, 1.0), *reboot).decisions
    assert [unreached(each) for each in (decisions[10], *decisions[-5:])] == [{1}, *[set()] * 5]


def test_a_region_that_stays_lost_is_owed_its_routes_again(tmp_path, firmware):
    """A deputy may have given it others, and then have dropped them."""
    site, region = random_site(tmp_path, "strip", 60, rounds=60, degree=10), {*range(15)}
    with patch.object(Shifts, "_is_due", return_value=False):
        played(site, *power(site, region, 30, 0, "off"))
    ledger = firmware[60].shifts.ledger
    assert {*range(10)} <= ledger.owed & ledger.owed_fallback <= region


def test_a_mesh_that_has_rested_for_long_wakes_with_no_backlog_of_notes(tmp_path, firmware):
    """Those of 6,000 sensors jam the trunk for two rounds, and blame every seat for the gateway's absence."""
    site, notes = random_site(tmp_path, "strip", 130, rounds=240, degree=12, loss=0), []
    events = power(site, [130], 40, 7, "off") + power(site, [130], 180, 11, "on")

    def keep(decision):
        notes.append([topic for topic, _ in firmware[130].collector.cargo.notes])

    assert played(site, *events, on_decision=keep).decisions[181].status == "complete"
    assert len(notes[181]) <= 130 // 4
    assert not any(Topic.TROUBLE in each for each in notes[182:])


@pytest.mark.parametrize("ahead", [12, 11, 10, 9])
def test_a_mesh_is_on_one_schedule_20_rounds_after_an_outage_that_cut_an_announcement(
    tmp_path, firmware, ahead
):
    site = random_site(tmp_path, "strip", 130, rounds=130, degree=14)
    played(site, rounds=18)
    death = firmware[130].shifts.ledger.coming.start - ahead
    events = power(site, [130], death, 0, "off") + power(site, [130], death + 12, 0, "on")
    played(site, *events, rounds=death + 12 + 20)
    held = {firmware[node].held.route.schedule for node in range(130)}
    assert held == {firmware[130].shifts.ledger.current.name}


@pytest.mark.parametrize("seed", range(6))
def test_a_rebooted_sensor_is_back_though_it_has_lost_both_common_frequencies_and_others(tmp_path, seed):
    rng, site = np.random.default_rng(seed), random_site(tmp_path, "strip", 24, rounds=400, seed=seed)
    node, off, lost = (
        int(rng.integers(24)),
        int(rng.integers(10, 40)),
        {4, 14, *rng.choice(16, seed).tolist()},
    )
    jam = FaultEvent(0, "frequency_loss", node, -1, 1.0, tuple(lost))
    reboot = power(site, [node], off, 5, "off") + power(site, [node], off + 1, 5, "on")
    decisions = played(site, jam, *reboot).decisions
    assert np.mean([node in unreached(each) for each in decisions[-50:]]) < 0.1


@known_issue("after a long time off it must guess on which of fourteen frequencies the beacons come")
@rated("seed", [0], further=range(1, 6))
def test_a_sensor_that_was_long_off_is_back_within_an_hour_without_both_common_frequencies(tmp_path, seed):
    node, on = 7, 80
    site = random_site(tmp_path, "chain", 8, rounds=on + 120, degree=4, loss=0)
    jam = FaultEvent(0, "frequency_loss", node, -1, 1.0, (4, 14))
    reboot = power(site, [node], 10, 5, "off") + power(site, [node], on, 5, "on")
    decisions = played(site, jam, *reboot, seed=seed).decisions
    assert any(node not in unreached(each) for each in decisions[:10])
    with symptom():
        assert any(node not in unreached(each) for each in decisions[on:])


@pytest.mark.parametrize("round_seconds", [20, 30, 60, 120])
def test_a_sensor_that_has_long_scanned_blindly_meets_every_lane_of_rare_trains(round_seconds):
    """Those come in one round of six. Its pause may divide the round, or twice the round."""
    timetable = Timetable.of(100 * round_seconds, Extent(5, 8, 8, 8))
    scans, slot, met = beacons.scan_blindly(Link(7, timetable), 100, 8, 0), 0, set()
    while slot < 300 * timetable.round_slots:
        _, delay, slots, _ = next(scans)
        number, offset = divmod(slot := slot + delay + slots, timetable.round_slots)
        if number > 70 and not number % 6:
            met.add((offset - 1 - timetable.trains) // timetable.train_slots)
    assert met >= set(range(TRAIN_LANES))


def test_the_rare_trains_for_a_sensor_that_has_long_been_off_take_each_lane_in_turn(tmp_path):
    """It may hear only some, and the last is of use only if it knows for how long it was off."""
    site = random_site(tmp_path, "chain", 8, rounds=190, degree=4, loss=0)
    with watched(beacons, "invite", lambda link, lane, *_: (link.round, lane)) as trains:
        played(site, *power(site, [7], 5, 1, "off"))
    lanes = [lane for number, lane in trains if number > 90]
    turns = [lane for lane, _ in groupby(lanes)]
    assert len(turns) >= TRAIN_LANES
    assert all((later - lane) % TRAIN_LANES == 1 for lane, later in pairwise(turns))
