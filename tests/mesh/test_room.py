"""Where a family or a joined trunk does not fit the round, the mesh serves as much of it as does."""

from unittest.mock import patch

import numpy as np
import pytest

from harness.chance import rated
from harness.known import known_issue, symptom
from harness.scenes import played, power, schedule_of, unreached
from harness.sites import random_readings, write_site
from harness.soak.shapes import girder
from oddspan.mesh.collect.trunk import EVEN, standing_times
from oddspan.mesh.mac.link import Link
from oddspan.mesh.timetable import Timetable
from oddspan.site.model import Site
from oddspan.site.survey import Extent


def in_a_file(folder, each, gateways, rounds, **more):
    """Sensors in single file, with a gateway amid each run of them. No verdict needs a call."""
    sensors = each * gateways
    links = [(node, node + 1) for node in range(sensors - 1)]
    links += [(each * row + each // 2, sensors + row) for row in range(gateways)]
    readings = (np.arange(rounds)[:, None] + np.arange(sensors)) % 7
    channels = {"strain": {"k": 3, "threshold": 100}}
    return write_site(folder, readings, links, gateways=gateways, loss=0.05, channels=channels, **more)


def with_one_gateway_left(site, seed=0):
    dead = range(site.sensors + 1, site.sensors + site.gateways)
    return played(site, *power(site, dead, 5, 0.5, "off"), seed=seed).decisions


def in_a_girder(folder, gauges, hubs, rounds):
    return write_site(
        folder, random_readings(hubs + gauges, rounds), girder(hubs + gauges, hubs)[1], loss=0.03
    )


def test_a_message_has_no_chance_beyond_the_rounds_end():
    link = Link(0, Timetable.of(3000, Extent(5, 8, 8, 8)))
    assert link.next_chance([link.prepare(1, 0, b"late", range(3000, 3030, 7))]) is None


@pytest.mark.parametrize("round_seconds", [1, 5, 30, 120])
@pytest.mark.parametrize("hops", [1, 12, 60, 300])
def test_a_standing_pass_over_any_trunk_ends_by_the_downlink(round_seconds, hops):
    timetable = Timetable.of(100 * round_seconds, Extent(hops, 8, 8, 8))
    for span in 0, 100, 1000, 3000, 100_000:
        times = standing_times(timetable, span, EVEN)
        assert times.top <= times.end <= max(timetable.downlink, timetable.trunk_end)


@pytest.mark.parametrize(("each", "gateways", "round_seconds"), [(80, 3, 30), (24, 4, 10)])
def test_a_deputy_keeps_its_own_mesh_under_a_trunk_that_is_too_long(tmp_path, each, gateways, round_seconds):
    site = in_a_file(tmp_path, each, gateways, 14, round_seconds=round_seconds)
    decisions = with_one_gateway_left(site)
    lost = [len(unreached(decision).intersection(range(each))) for decision in decisions]
    assert max(lost) < each / 2
    assert lost[-3:] == [0, 0, 0]
    assert decisions[-1].covered > 1.5 * each


def test_one_gateway_serves_the_small_meshes_of_five_dead_ones(tmp_path):
    assert with_one_gateway_left(in_a_file(tmp_path, 6, 6, 30))[-1].status == "complete"


@known_issue("the deputy sends its mends so far down only now and then")
@rated("seed", [0], further=range(1, 8))
def test_a_deputy_wakes_a_sensor_that_rests_120_hops_away(tmp_path, seed):
    decisions = with_one_gateway_left(in_a_file(tmp_path, 40, 4, 50), seed)
    assert decisions[35].covered > 120
    assert decisions[-1].status == "complete"
    with symptom():
        assert decisions[35].status == "complete"


def test_a_hub_takes_all_the_gauges_of_a_dead_one(tmp_path):
    site = in_a_girder(tmp_path, 140, 2, 100)
    assert {0} in map(unreached, played(site, *power(site, [0], 5, 0, "off")).decisions[-5:])


@known_issue("the dead hub's gauges have no seats until a new schedule, and jam the fallback")
def test_a_dead_hub_costs_under_a_tenth_of_its_girder_s_gauges_after_twenty_minutes(tmp_path):
    site = in_a_girder(tmp_path, 100, 2, 50)
    lost = [len(unreached(each)) for each in played(site, *power(site, [0], 5, 0, "off")).decisions]
    assert min(lost[:5]) == 0 and np.median(lost[-5:]) <= 51
    with symptom():
        assert np.median(lost[-5:]) < 10


def test_a_hub_with_more_children_than_the_timetable_expects_seats_as_many_as_fit(tmp_path):
    """As when a revision adds them, which leaves the timetable as it is."""
    site = in_a_girder(tmp_path, 140, 1, 12)
    with patch.object(Site, "extent", Extent(2, 2, 71, 2)):
        seats = [route.seat for route in schedule_of(site).values() if route.seat and route.seat.parent == 0]
        covered = [decision.covered for decision in played(site).decisions]
    assert max(seat.family.end for seat in seats) <= Timetable.of(3000, Extent(2, 2, 71, 2)).pause.start
    assert 85 <= len(seats) < 140
    assert np.median(covered) >= len(seats)


@pytest.mark.parametrize("seed", [2, 7, 9])
def test_a_file_of_75_hops_is_whole_ten_minutes_after_its_gateways_return(tmp_path, seed):
    links = [(0, 75), *((node, node + 1) for node in range(74))]
    site = write_site(tmp_path, random_readings(75, 46), links, loss=0.05)
    outage = power(site, [75], 5, 0.5, "off") + power(site, [75], 25, 0.5, "on")
    assert "complete" in {decision.status for decision in played(site, *outage, seed=seed).decisions[-3:]}
