"""Clocks that drift, beacons, and scans that are timed by a wrong clock."""

from dataclasses import replace

import numpy as np
import pytest

from harness.rigs import ROUND_SLOTS, STAR, Script, listen, rows_of, run, run_hosts, send, stamped, world_of
from harness.sites import random_site
from oddspan.protocol.radio import BROADCAST, CHARGE, SAMPLE, SCAN, TAKE_TIME
from oddspan.settings.schema import BatterySettings
from oddspan.sim.meter import Meters
from oddspan.sim.node import FirmwareError
from oddspan.sim.world import build_world
from oddspan.station.setup import settings_for

TAKE = (TAKE_TIME,)
REBOOT = [(1, "sensor_off", 0), (2, "sensor_on", 0)]
CHAIN = [(0, 1, 0), (1, 2, 0)]
SLOT_IN_100 = 10_000
"""In ppm: a clock that gains one slot in a hundred."""


class AfterReboot(Script):
    def run(self, slot):
        if slot is None:
            yield from super().run(slot)


def beacon(slot):
    return send(slot, BROADCAST, payload=stamped(slot), ask_ack=False)


def slots_of(part, node, action):
    return [row[0] for row in rows_of(part) if row[1:3] == (node, action)]


def run_apart(world):
    """Each sensor on a host of its own."""
    worlds = [
        replace(world, nodes=[n], meters=Meters(np.zeros(1), 30, BatterySettings())) for n in world.nodes
    ]
    return run_hosts(worlds, [{peer: peer for peer in world.nodes if peer != n} for n in world.nodes])


@pytest.mark.parametrize(
    ("drift_ppm", "last_slot"), [({0: 5, 1: -5}, 11_000), ({0: -5}, 22_000), ({0: 5, 1: 3}, 55_000)]
)
def test_a_listener_hears_until_the_clocks_differ_by_over_1_1_ms(drift_ppm, last_slot):
    slots = last_slot - 1, last_slot + 1
    nodes = [Script(*map(listen, slots)), Script(*map(send, slots))]
    part = run(world_of(nodes, STAR[:1], rounds=300, drift_ppm=drift_ppm))
    assert (nodes[0].results[1], nodes[1].results) == (None, [True, False])
    assert part.radio_uc[0] == pytest.approx(22 + 0.26 * 22 + 16 + 22)


def test_a_gateways_clock_never_drifts():
    nodes = [Script(listen(150)), Script(send(150))]
    run(world_of(nodes, STAR[:1], gateways=1, drift_ppm={1: SLOT_IN_100}))
    assert nodes[1].results == [True]


@pytest.mark.parametrize("step", [TAKE, (CHARGE,)])
def test_a_gateway_neither_takes_the_time_nor_has_a_battery(step):
    with pytest.raises(FirmwareError, match="is a gateway"):
        run(world_of([Script(send(5, to=1)), Script(listen(5), step)], STAR[:1], gateways=1))


def test_a_sender_that_is_out_of_step_still_collides():
    nodes = [Script(listen(50), listen(51)), Script(send(50), send(51)), Script(send(50))]
    run(world_of(nodes, STAR, drift_ppm={2: SLOT_IN_100}))
    assert nodes[1].results == [False, True]


@pytest.mark.parametrize("play", [run, run_apart])
@pytest.mark.parametrize("takes", [False, True])
@pytest.mark.parametrize("way", ["frame", "ack", "beacon"])
def test_taking_the_time_copies_the_senders_error_and_keeps_the_own_rate(way, takes, play):
    """In slot 100 the errors are 0, 0.1 and 0.2 slots. Node 1's grows on from 0.2, or from 0.1."""
    mine, theirs = {
        "frame": (listen(100), send(100, to=1)),
        "ack": (send(100, to=2), listen(100)),
        "beacon": ((SCAN, 0, 150, 3), beacon(100)),
    }[way]
    nodes = [
        Script(listen(105)),
        Script(mine, *[TAKE] * takes, send(105), send(150, to=2), send(250, to=2)),
        Script(theirs, listen(150), listen(250)),
    ]
    play(world_of(nodes, CHAIN, rounds=2, drift_ppm={1: 1000, 2: 2000}))
    assert nodes[1].results[-3:] == [not takes, takes, False]


@pytest.mark.parametrize("play", [run, run_apart])
def test_two_that_take_the_time_from_each_other_in_one_slot_swap_their_errors(play):
    nodes = [Script(listen(100), TAKE), Script(send(100), TAKE, send(101, to=2)), Script(listen(101))]
    play(world_of(nodes, CHAIN, drift_ppm={1: 1000, 2: -1000}))
    assert nodes[1].results == [True, None, True]


def test_taking_the_time_costs_neither_a_slot_nor_charge():
    nodes = [Script(listen(5), (CHARGE,), TAKE, (CHARGE,), send(6, to=1)), Script(send(5), listen(6))]
    run(world_of(nodes, STAR[:1]))
    _, before, _, after, acknowledged = nodes[0].results
    assert (after, acknowledged) == (before, True)


@pytest.mark.parametrize(
    ("mine", "theirs"),
    [
        ([], send(5)),
        ([listen(4)], send(5)),
        ([send(4, to=1)], listen(5)),
        ([send(5, to=1, ask_ack=False)], listen(5)),
        ([listen(5), (SAMPLE, ROUND_SLOTS)], send(5)),
        ([(SCAN, 0, 3, 3)], beacon(5)),
        ([(SCAN, 0, 9, 3)], send(5)),
        ([(SCAN, 0, 9, 3)], send(5, payload=stamped(6))),
        ([(SCAN, 0, 9, 3)], send(5, payload=stamped(5)[-4:])),
    ],
)
def test_the_time_comes_only_from_what_was_just_heard_and_in_a_scan_only_from_a_beacon(mine, theirs):
    with pytest.raises(FirmwareError, match="takes the time"):
        run(world_of([Script(*mine, TAKE), Script(theirs)], STAR[:1], rounds=2))


@pytest.mark.parametrize("step", [send(50), listen(50), (SAMPLE, ROUND_SLOTS)])
def test_a_rebooted_sensor_can_only_scan_until_it_takes_the_time_from_a_beacon(step):
    def reboot(*steps):
        nodes = [AfterReboot((SCAN, 1, 40, 3), *steps), Script(beacon(9))]
        run(world_of(nodes, STAR[:1], rounds=2, events=REBOOT))
        return nodes[0].results

    with pytest.raises(FirmwareError, match="without the clock"):
        reboot(step)
    heard, _, _ = reboot(TAKE, step)
    assert heard == (6, 1, BROADCAST, stamped(9))


def test_a_sensor_that_has_had_the_clock_may_try_however_old_its_time_is():
    script = Script(send(10**6), listen(10**6 + 1))
    run(world_of([script], [], rounds=5001, drift_ppm={0: 5}))
    assert script.results == [False, None]


def test_a_sensor_without_the_clock_pays_for_the_rounds_reading():
    part = run(world_of([AfterReboot()], [], rounds=3, events=REBOOT, warmup=1))
    assert part.total_uc.tolist() == [2 * (40 + 60)]


@pytest.mark.parametrize(("slots_in_100", "start"), [(0.9, 100), (-0.9, 100), (2.5, 98), (-2.5, 102)])
def test_a_scan_is_early_or_late_by_its_clocks_whole_slots_and_the_next_one_no_more(slots_in_100, start):
    nodes = [Script((SCAN, 100, 9, 3), (SCAN, 0, 2, 3), (SCAN, 2, 1, 3)), Script(send(103))]
    part = run(world_of(nodes, STAR[:1], drift_ppm={0: slots_in_100 * SLOT_IN_100}))
    assert nodes[0].results == [(103 - start, 1, 0, b"hello"), None, None]
    assert slots_of(part, 0, "scan") == [*range(start, 106), 108]


def test_a_scan_is_never_earlier_than_the_end_of_the_step_before_it():
    part = run(world_of([Script(send(100), (SCAN, 1, 2, 3))], [], drift_ppm={0: 5 * SLOT_IN_100}))
    assert slots_of(part, 0, "scan") == [101, 102]


def test_a_sensor_without_the_clock_scans_when_it_says():
    world = world_of([AfterReboot((SCAN, 100, 1, 3))], [], events=REBOOT, drift_ppm={0: 5 * SLOT_IN_100})
    assert slots_of(run(world), 0, "scan") == [102]


@pytest.mark.parametrize("slots_in_100", [3.5, -3.5])
def test_a_beacon_puts_a_sensors_count_of_slots_right(slots_in_100):
    nodes = [
        Script((SCAN, 96, 9, 3), TAKE, send(101, to=1), (SCAN, 5, 1, 3)),
        Script(beacon(100), listen(101)),
    ]
    part = run(world_of(nodes, STAR[:1], drift_ppm={0: slots_in_100 * SLOT_IN_100}))
    assert (nodes[0].results[2], slots_of(part, 0, "scan")[-1]) == (True, 107)


def test_a_late_scan_costs_the_sends_and_cells_that_it_overran_but_not_the_reading():
    steps = (
        (SCAN, 190, 9, 3),
        send(199),
        (SAMPLE, 200),
        listen(200),
        (CHARGE,),
        listen(201, 203, 204),
        send(205),
    )
    script = Script(*steps)
    part = run(world_of([script], [], rounds=2, drift_ppm={0: -2.8 * SLOT_IN_100}))
    assert script.results == [None, False, 101, None, 200 + 9 * 70, None, False]
    assert [row[0] for row in rows_of(part)] == [*range(195, 206)]


def test_a_scan_that_is_over_a_round_late_is_followed_by_the_reading_of_the_round_asked_for():
    script = Script((SCAN, 590, 10, 3), (SAMPLE, 600))
    part = run(world_of([script], [], rounds=5, drift_ppm={0: -50 * SLOT_IN_100}))
    assert (slots_of(part, 0, "scan")[0], script.results) == (885, [None, 103])


def test_a_step_that_is_past_by_the_firmwares_own_count_is_refused_after_a_late_scan_too():
    with pytest.raises(FirmwareError, match="before slot"):
        run(world_of([Script((SCAN, 100, 9, 3), send(108))], [], drift_ppm={0: -3 * SLOT_IN_100}))


def test_rates_follow_the_seed_and_the_number_within_the_sites_limit_and_spare_raw(tmp_path):
    site = random_site(tmp_path, sensors=200)

    def rates(protocol, seed, nodes):
        world = build_world(site, settings_for(site, protocol), nodes, None, {}, seed=seed)
        return [world.drift_ppm(node) for node in world.nodes]

    whole = rates("detector", 1, np.arange(200))
    assert -5 <= min(whole) < -4.5 < 4.5 < max(whole) <= 5
    assert (
        rates("detector", 1, np.arange(100, 200)) == whole[100:] != rates("detector", 2, np.arange(100, 200))
    )
    assert set(rates("raw", 1, np.arange(200))) == {0}
