"""Reports of spent charge, and what a battery change does to them and to the rotation."""

from collections import Counter
from itertools import chain, product
from unittest.mock import patch

import numpy as np
import pytest

from harness.chance import rated
from harness.known import known_issue, symptom
from harness.patches import booted, watched
from harness.scenes import event, played, power, routes_of
from harness.sites import random_site
from oddspan.alarms.rules import Tracker
from oddspan.log.decision import Decision
from oddspan.mesh.planner.wear import SHIFT_ROUNDS
from oddspan.protocol.battery import LOW_PARTS, PARTS, Reporter, parts_of, spent_of
from oddspan.protocol.settings import Settings
from oddspan.sim.local import play
from oddspan.sim.meter import PER_UC, Meters
from oddspan.site.load import load_site
from oddspan.site.motion import Motion


def reports(node, spent_uc, sensors=6000, rebooted=False):
    """By round, for a sensor with the default battery that has spent so much by each round."""
    reporter, told = Reporter(node, Settings("detector", 3000, 2, sensors)), {}
    if rebooted:
        reporter.rebooted()
    for number in filter(reporter.has_turn, range(len(spent_uc))):
        next(steps := reporter.report())
        with pytest.raises(StopIteration) as end:
            steps.send(int(spent_uc[number]))
        if end.value.value is not None:
            told[number] = parts_of(spent_of(end.value.value), 7.2e9)
    return told


def test_a_bridge_sends_about_one_report_a_round_evenly():
    spent_uc = 330 * np.arange(1000)
    rounds = Counter(number for node in range(6000) for number in reports(node, spent_uc))
    assert 0.9 < rounds.total() / len(spent_uc) < 1.1
    assert max(rounds.values()) < 8


def test_a_mesh_that_reboots_all_at_once_reports_in_turns():
    rounds = Counter(number for node in range(6000) for number in reports(node, [9] * 300, rebooted=True))
    assert (rounds.total(), max(rounds.values())) == (2 * 6000, 64)


def test_a_low_battery_and_a_new_one_are_each_reported_at_once_and_again():
    low_uc = 7.2e9 * LOW_PARTS / PARTS
    told = reports(3, [0.99 * low_uc] * 5 + [1.01 * low_uc] * 5 + [0] * 5, sensors=10)
    lows = {number: parts >= LOW_PARTS for number, parts in told.items()}
    assert lows == {0: False, 5: True, 6: True, 10: False, 11: False}


@pytest.mark.parametrize("protocol", ["detector", "packed"])
def test_saved_rounds_hold_what_each_sensor_has_spent(tmp_path, protocol):
    site = random_site(tmp_path, "strip", 200, rounds=30, degree=12, capacity_mah=0.02)
    with watched(Meters, "close_round", lambda meters, _: (meters.radio + meters.rest) / PER_UC) as spent_uc:
        decisions = played(site, protocol=protocol).decisions
    saved = [Decision.decode(decision.encode()) for decision in decisions]
    told = [(sensor, each.round, parts) for each in saved for sensor, parts in each.charges]
    assert len({sensor for sensor, _, _ in told}) > 0.95 * site.sensors

    def is_true(sensor, number, parts):
        true_parts = spent_uc[number][sensor] * PARTS / site.battery.capacity_uc
        return abs(parts - true_parts) < 1 + 0.002 * true_parts

    late = [each for each in told if not is_true(*each)]
    assert len(late) < len(told) / 200  # A note that has found no way in its round goes on in the next.
    assert all(number and is_true(sensor, number - 1, parts) for sensor, number, parts in late)


def test_a_low_battery_raises_an_alarm_that_a_change_ends_with_or_without_a_reboot(tmp_path):
    """S0 gets a new battery while it still runs, and S1 once it has stopped."""
    site = random_site(tmp_path, "star", 3, rounds=130, loss=0, capacity_mah=0.004)
    first = next(each.round for each in played(site).decisions if each.unreached)
    changes = event(site, first - 2, 9, "battery_change", 0), event(site, first + 9, 9, "battery_change", 1)
    tracker, low = Tracker(), []
    for decision in played(site, *changes, rounds=first + 30).decisions:
        tracker.take(decision, site)
        timers = tracker.timers["low_battery"]
        low.append({sensor for start, stop, _ in timers for sensor in range(start, stop)})
    assert not low[first * 8 // 10]
    assert (low[first - 2], low[first - 1], low[first + 9], low[-1]) == ({0, 1, 2}, {1, 2}, {1, 2}, {2})


def test_reports_are_held_against_the_capacity_of_the_revision_in_force(tmp_path):
    site = random_site(tmp_path, "star", 3, rounds=30, loss=0, capacity_mah=0.004)
    (tmp_path / "revisions/15").mkdir(parents=True)
    (tmp_path / "revisions/15/site.toml").write_text(
        (tmp_path / "site.toml").read_text().replace("0.004", "0.04")
    )
    told = [[parts for _, parts in each.charges] for each in play(load_site(site.folder)).decisions]
    assert max(chain(*told[15:])) < max(chain(*told[:15])) / 3


PASSED_OVER = known_issue("on even links, the noise of one census outweighs the wear of one shift")
CHANGES = *product([0], [60], range(5)), (10, SHIFT_ROUNDS + 60, 0)


@PASSED_OVER
@rated(("changed", "within", "seed"), CHANGES, symptoms=5, further=product([0], [60], range(5, 14)))
def test_a_neighbour_of_the_gateway_with_a_new_battery_takes_the_shifts(tmp_path, changed, within, seed):
    """All start nearly half spent, so it has by far the most to give. Otherwise they would take turns."""
    site = random_site(tmp_path, "strip", 200, rounds=2000, degree=12)
    routes = routes_of(site)
    fresh = next(node for node in routes[site.sensors].children if not routes[node].spine)
    start = Meters.__init__

    def worn(meters, *arguments):
        start(meters, *arguments)
        meters.rest += 3 * 10**9 * PER_UC

    def note(decision):
        sensor = sensors[fresh]
        shifts.append(bool(sensor.held.route.role))

    shifts = []
    with patch.object(Meters, "__init__", worn), booted() as sensors:
        change = event(site, changed, 1, "battery_change", fresh)
        played(site, change, rounds=within + 120, on_decision=note, seed=seed)
    with symptom():
        assert True in shifts[:within] and all(shifts[shifts.index(True) :])


@pytest.mark.parametrize("sensors", [10, 6000])
@pytest.mark.parametrize("news", ["stuck", "low"])
def test_news_that_raises_an_alarm_is_told_again_after_an_outage_of_any_length(sensors, news):
    reporter, told = Reporter(0, Settings("detector", 3000, 2, sensors)), []
    for number in filter(reporter.has_turn, range(4000)):
        next(steps := reporter.report(motion=Motion.STUCK if news == "stuck" else Motion.MOVING))
        with pytest.raises(StopIteration) as end:
            steps.send(7_000_000_000 * (news == "low"))
        told += [number] * (end.value.value is not None)
    assert all(any(outage < each <= 2 * outage + 100 for each in told) for outage in (12, 200, 1500))
    assert len(told) < 12


def test_a_new_battery_that_came_with_a_reboot_is_told_of_again_after_an_outage(tmp_path):
    """Turns lie far apart, as on a bridge, so some sensors read their meters before their next."""
    site, start = random_site(tmp_path, "star", 12, rounds=220, loss=0), Meters.__init__
    sensors, changed = range(site.sensors), 118

    def low(meters, *arguments):
        start(meters, *arguments)
        meters.rest += 67 * 10**8 * PER_UC

    events = [event(site, changed, 3, "battery_change", sensor) for sensor in sensors]
    events += power(site, sensors, changed, 1, "off") + power(site, sensors, changed, 9, "on")
    with patch.object(Meters, "__init__", low), patch("oddspan.protocol.battery._TURN_SENSORS", 1):
        told = [each.charges for each in played(site, *events).decisions]
    assert {sensor for sensor, parts in chain(*told[:changed]) if parts >= LOW_PARTS} == {*sensors}
    assert {sensor for sensor, parts in chain(*told[changed:]) if parts < LOW_PARTS} == {*sensors}
    assert {sensor for sensor, _ in chain(*told[changed + 50 :])} == {*sensors}


@pytest.mark.parametrize(("changed", "noticed"), [(0, False), (2, True)])
def test_batteries_that_are_changed_long_before_their_first_turns_are_reported(tmp_path, changed, noticed):
    """Unless the old one had given less than a round's charge. Its meter then never goes back."""
    site, looks = random_site(tmp_path, "star", 12, rounds=30, loss=0), {}
    events = [event(site, changed, 9, "battery_change", sensor) for sensor in range(site.sensors)]

    def watching(reporter, spent_uc, watch=Reporter.watch):
        looks.setdefault(reporter._node, []).append(spent_uc)
        watch(reporter, spent_uc)

    with patch("oddspan.protocol.battery._TURN_SENSORS", 1), patch.object(Reporter, "watch", watching):
        decisions = played(site, *events).decisions
    assert not any(each.unreached for each in decisions)
    assert [own != sorted(own) for own in looks.values()] == [noticed] * site.sensors
    assert len({sensor for each in decisions for sensor, _ in each.charges}) == site.sensors * noticed


@pytest.mark.parametrize("later", [[0], [0, 3], [14]], ids=["at once", "twice", "after its first reports"])
def test_a_gauge_that_was_mended_with_a_reboot_is_told_of_again_after_an_outage(tmp_path, later):
    readings, mended = np.random.default_rng(0).normal(0, 20, (200, 3)).round(), 100
    readings[60:mended, 0] = 0
    site, reboots = random_site(tmp_path, "star", 3, readings=readings, loss=0), []
    for rounds in later:
        reboots += power(site, [0, 1], mended + rounds, 1, "off") + power(
            site, [0, 1], mended + rounds, 9, "on"
        )
    decisions = played(site, *reboots).decisions
    told, sound = ([dict(each.motions).get(sensor) for each in decisions] for sensor in (0, 1))
    assert True in told[:mended] and False in told[mended:]
    assert False in told[mended + later[-1] + 30 :]
    assert set(sound[mended + later[-1] + 30 :]) == {None}
