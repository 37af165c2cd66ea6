"""Stations and gateways agree on whose each sensor is, and a disagreement never passes for exact."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec import structs

from harness.scenes import check, event, unreached
from harness.sites import edit_site, write_site
from oddspan.mesh.gateway.served import ServedSensors
from oddspan.protocol.wire import Answer, roll_of
from oddspan.sim.local import play
from oddspan.site.history import History
from oddspan.site.load import load_site
from oddspan.station.coverage import UNUSED, GatewayRosters

BAND, DEAD, CRACKED = range(2, 62), 5, 6


@pytest.fixture
def site(tmp_path):
    """The band is as near to one gateway as to the other. Round 2 lists the gateways the other way round."""
    readings = np.random.default_rng(1).normal(1000, 10, (12, 62)).round()
    readings[:, CRACKED] = 3000
    links = [(0, 62), (1, 63), *((relay, sensor) for relay in (0, 1) for sensor in BAND)]
    write_site(tmp_path, readings, links, gateways=2, channels={"strain": {"k": 2, "threshold": 200}})
    edit_site(tmp_path, tmp_path / "revisions/2", gateways=lambda rows: rows[::-1])
    return load_site(tmp_path)


def checked(site):
    result = play(site, events=[event(site, 7, 0, "sensor_off", DEAD)])
    for decision in result.decisions:
        check(result.history.sites[decision.revision], decision)
        assert decision.round < 7 or DEAD in unreached(decision)
    return result.decisions


def test_gateways_in_another_order_take_their_sensors_with_them(site):
    assert (
        History.played(site)
        .revisions[1]
        .changes[0]
        .startswith("60 sensors with another gateway: S2 from G0 to G1")
    )
    last = checked(site)[-1]
    assert unreached(last) == {DEAD} and [each.sensor for each in last.channels[0].threshold] == [CRACKED]


def test_gateways_that_mean_other_sensors_than_the_station_cost_only_coverage(site, monkeypatch):
    def keeping_its_sensors(charge, *arguments, survey=ServedSensors._survey):
        survey(charge, *arguments)
        charge.own = first.setdefault(charge, charge.own)

    first = {}
    monkeypatch.setattr(ServedSensors, "_survey", keeping_its_sensors)
    assert {each.status for each in checked(site)[2:]} == {"refused"}


@given(st.lists(st.sampled_from([0, 1, -1, UNUSED]), min_size=1, max_size=30), st.data())
def test_an_answer_stands_only_if_its_lists_give_the_sensors_that_it_heard(homes, data):
    roster = GatewayRosters(np.zeros(len(homes), int), np.array(homes), 2, 1)
    heard, counted = (
        {s for s, home in enumerate(homes) if home != UNUSED and data.draw(st.booleans())} for _ in "ab"
    )
    own = {sensor for sensor, home in enumerate(homes) if home == 1}
    answer = Answer(1, 0, 0, [], [], sorted(own - heard), sorted(heard - own), [], 0, 0)
    assert roster.plausible(structs.replace(answer, roll=roll_of(counted))) == (counted == heard)


def test_a_sensor_that_two_gateways_count_stays_with_the_one_that_has_its_reading():
    roster = GatewayRosters(np.zeros(2, int), np.array([0, 1]), 2, 1)
    home, other = Answer(0, 0, 0, [], [], [], [], [0], 0, 0), Answer(1, 0, 0, [], [], [], [0], [], 0, 0)
    assert roster.doubles({0: home, 1: other}) == {0: [0]}
    assert roster.doubles({0: structs.replace(home, no_reading=[]), 1: other}) == {1: [0]}
