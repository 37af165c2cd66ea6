"""A deputy that serves several meshes, some of which lie beyond others."""

from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from harness.scenes import played, power, schedule_of, unreached
from harness.sites import write_site
from oddspan.mesh.gateway.adopted_meshes import AdoptedMeshes
from oddspan.mesh.sensor import Sensor


def in_a_row(folder, sensors, gateways, rounds, ring=False):
    """Sensors in single file, with a gateway amid each run of them."""
    each = sensors // gateways
    links = [(node, node + 1) for node in range(sensors - 1)] + [(0, sensors - 1)] * ring
    links += [(each * row + each // 2, sensors + row) for row in range(gateways)]
    readings = (np.arange(rounds)[:, None] + np.arange(sensors)) % 7
    channels = {"strain": {"k": 3, "threshold": 100}}
    return write_site(folder, readings, links, gateways=gateways, loss=0.02, channels=channels)


def all_but_the_first_die(site, number):
    return power(site, range(site.sensors + 1, site.sensors + site.gateways), number, 0.5, "off")


def test_a_sensor_that_reboots_beyond_the_deputys_neighbours_is_invited(tmp_path):
    """It is off for longer than its parent invites it."""
    site = in_a_row(tmp_path, 18, 3, 50)
    reboot = power(site, [17], 14, 1, "off") + power(site, [17], 26, 1, "on")
    decisions = played(site, *all_but_the_first_die(site, 5), *reboot).decisions
    assert [unreached(decisions[number]) for number in (13, 26, -1)] == [set(), {17}, set()]


def test_a_mesh_stays_on_trial_while_ever_more_sensors_answer_on_the_way_to_it():
    def served_after(counts):
        meshes = AdoptedMeshes([1, 2], 0)
        for number, count in enumerate(counts):
            meshes.review(number, [1, 2], meshes.served(number), {1: count})
        return meshes.served(len(counts))

    assert served_after(range(1, 31)) == (1, 2)
    assert served_after([5, 4] * 15) == (1,)


def test_a_ring_whose_gateways_have_left_no_deposits_is_whole_in_twenty_minutes(tmp_path):
    site = in_a_row(tmp_path, 55, 5, 40, ring=True)
    assert played(site, *all_but_the_first_die(site, 0)).decisions[-1].status == "complete"


def test_a_deputy_awaits_the_strays_that_it_has_sent_routes_and_starts_their_trunk_soon(tmp_path, firmware):
    """They are most of its sensors, and until then have only the fallback."""
    site, lacked, starts = in_a_row(tmp_path, 45, 3, 12), [], []

    def note(decision):
        gateway = firmware[site.sensors]
        lacked.append(gateway.collector.awaits_fallback)
        starts.append(gateway.shifts.notice or gateway.shifts.undeposited)

    played(site, *all_but_the_first_die(site, 0), on_decision=note)
    assert all(lacked[-5:])
    assert starts[-1]


def test_a_relay_that_holds_another_route_than_the_deposit_says_is_sent_its_whole_mend(tmp_path):
    """As one does that has missed a change of shift. It cannot use a role alone."""
    site, run = in_a_row(tmp_path, 24, 2, 24), Sensor.run
    relay = next(node for node in range(13, 18) if not schedule_of(site)[node].role)

    def outdated(sensor, slot):
        if sensor.link.node == relay:
            sensor.held.route = replace(sensor.held.route, schedule=(sensor.held.route.schedule[0], -2))
        return run(sensor, slot)

    with patch.object(Sensor, "run", outdated):
        decisions = played(site, *all_but_the_first_die(site, 5)).decisions
    assert decisions[-1].status == "complete"


@pytest.mark.parametrize("seed", [22, 1])
def test_a_mesh_that_is_tried_again_after_a_change_of_schedule_stays_whole(tmp_path, seed):
    """The last gateway leaves no deposit, and a power cut has its mesh set aside until round 72."""
    places = [(10 * node, 0, 0) for node in range(16)] + [(x, -4, 0) for x in (20, 60, 90, 130)]
    links = [(a, b) for a in range(16) for b in range(a + 1, 20) if abs(places[a][0] - places[b][0]) <= 20]
    readings = (np.arange(130)[:, None] + np.arange(16)) % 7
    channels = {"strain": {"k": 2, "threshold": 50, "top": 2}}
    site = write_site(tmp_path, readings, links, gateways=4, loss=0.02, positions=places, channels=channels)
    late = power(site, [16], 0, 1, "off") + power(site, [16], 4, 1, "on")
    deaths = power(site, [19], 0, 1, "off") + power(site, [17], 4, 1, "off")
    cut = power(site, range(9, 16), 8, 1, "off") + power(site, range(9, 16), 28, 1, "on")
    decisions = played(site, *late, *deaths, *cut, seed=seed).decisions
    assert any(decision.status == "complete" for decision in decisions[72:90])
    assert [decision.round for decision in decisions[90:] if unreached(decision)] == []
