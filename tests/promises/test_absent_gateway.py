"""Three spans, of which the middle one's gateway is away for a while."""

from collections import defaultdict
from itertools import pairwise

import pytest

from harness.scenes import event, played, power, routes_of, subtree, unreached
from harness.sites import random_site
from oddspan.protocol.hostlink import Outage
from oddspan.protocol.wire import Answer
from oddspan.settings.schema import Bridge
from oddspan.site.bridge.write import write_generated
from oddspan.site.load import load_site
from oddspan.station.turns import Turns

AWAY_FROM = 3


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    return random_site(tmp_path_factory.mktemp("spans"), "strip", 1200, gateways=3, rounds=30, degree=20)


@pytest.fixture
def wire(monkeypatch):
    """Set `cut` to the rounds in which no station hears gateways `rows`. `guests` are by round."""

    class Wire:
        cut, rows, guests = (), (1,), defaultdict(set)

    put = Turns.put

    def carry(turns, message):
        if isinstance(message, Answer):
            Wire.guests[message.round].update(message.guests)
            if message.gateway in Wire.rows and message.round in Wire.cut:
                message = Outage(message.gateway, message.round * 3000 + message.slot)
        put(turns, message)

    monkeypatch.setattr(Turns, "put", carry)
    return Wire


def span(site, row):
    return set(site.share(3, row).tolist())


def test_a_short_partition_moves_no_sensor_and_costs_nothing_once_it_is_over(site, wire):
    wire.cut = range(AWAY_FROM, AWAY_FROM + 3)
    decisions = played(site, rounds=10).decisions
    assert not any(wire.guests.values())
    assert [decision.status for decision in decisions[wire.cut.stop :]] == ["complete"] * 4


@pytest.mark.parametrize("away", [3, 5, 14])
def test_a_span_that_dies_soon_after_its_neighbours_return_takes_none_but_its_guests(site, wire, away):
    wire.cut = range(AWAY_FROM, AWAY_FROM + away)
    death = wire.cut.stop + 3
    decisions = played(site, *power(site, span(site, 2), death, 3, "off"), rounds=death + 10).decisions
    guests = wire.guests[death - 1] if away > 3 else set()
    assert max(len(unreached(each) - span(site, 2)) for each in decisions[death + 2 :]) <= len(guests) // 100
    assert all(unreached(decision) <= span(site, 2) | guests for decision in decisions[death:])
    assert unreached(decisions[-1]) == span(site, 2) - {site.sensors + 2}


@pytest.mark.parametrize("away", [3, 5, 14])
def test_a_span_that_dies_soon_after_its_neighbours_return_takes_none_of_its_sensors(site, wire, away):
    wire.cut = range(AWAY_FROM, AWAY_FROM + away)
    death = wire.cut.stop + 3
    decisions = played(site, *power(site, span(site, 2), death, 3, "off"), rounds=death + 3).decisions
    assert all(unreached(decision) <= span(site, 2) for decision in decisions[death:])


def long_absence(site, wire, fault):
    """The round in which the middle gateway is back, and every round's decision."""
    back, gateway = AWAY_FROM + 18, site.sensors + 1
    events = [event(site, AWAY_FROM, 0, "gateway_off", gateway), event(site, back, 0, "gateway_on", gateway)]
    if fault == "wire":
        wire.cut, events = range(AWAY_FROM, back), []
    return back, played(site, *events).decisions


@pytest.mark.parametrize("fault", ["wire", "power"])
def test_a_gateway_gets_all_its_sensors_back_at_once(site, wire, fault):
    back, decisions = long_absence(site, wire, fault)
    assert not any(wire.guests[number] for number in range(back + 3, len(decisions)))


@pytest.mark.parametrize("fault", ["wire", "power"])
def test_neighbours_cover_an_absent_gateways_sensors_and_lose_none_of_their_own(site, wire, fault):
    back, decisions = long_absence(site, wire, fault)
    assert len(wire.guests[back - 1]) > len(span(site, 1)) * 0.9
    assert all(unreached(decision) <= span(site, 1) for decision in decisions)
    assert {decision.status for decision in decisions} == {"complete", "partial"}
    assert [decision.status for decision in decisions[back + 5 :]] == ["complete"] * 4


@pytest.mark.parametrize("fifth", [0, 2, 4])
def test_the_return_of_a_region_costs_no_round_one_sensor_in_a_hundred(site, fifth):
    nodes, back = site.share(5, fifth, True).tolist(), AWAY_FROM + 9
    events = power(site, nodes, AWAY_FROM, 3, "off") + power(site, nodes, back, 9, "on")
    lost = [unreached(decision) for decision in played(site, *events).decisions[back + 1 :]]
    assert max(len(now - before) for before, now in pairwise(lost)) <= site.sensors // 100
    assert not lost[-1]


def test_guests_that_reboot_as_their_gateway_returns_are_woken(site):
    gateway, back = site.sensors + 1, AWAY_FROM + 17
    events = [event(site, AWAY_FROM, 0, "gateway_off", gateway), event(site, back, 0, "gateway_on", gateway)]
    sensors = span(site, 1) - {gateway}
    events += power(site, sensors, back - 2, 3, "off") + power(site, sensors, back - 2, 4, "on")
    lost = [len(unreached(decision)) for decision in played(site, *events).decisions]
    assert lost[back - 3] < len(sensors) // 10
    assert lost[-1] <= site.sensors // 100, lost


def main_relay(site, routes):
    """The neighbour through which the middle gateway hears most."""
    return max(routes[site.sensors + 1].children, key=lambda node: len(subtree(routes, node)))


@pytest.mark.parametrize("away", [3, 4, 8])
def test_a_relay_that_dies_while_no_station_is_up_costs_only_its_own_reading(site, wire, away):
    wire.cut, wire.rows, routes = range(AWAY_FROM, AWAY_FROM + away), (0, 1, 2), routes_of(site)
    relay = main_relay(site, routes)
    assert len(subtree(routes, relay)) > 24
    death = event(site, AWAY_FROM + 1, 20, "sensor_off", relay)
    decisions = played(site, death, rounds=wire.cut.stop + 3).decisions
    assert [unreached(decision) for decision in decisions[wire.cut.stop :]] == [{relay}] * 3


def test_a_relay_that_dies_soon_after_the_stations_return_costs_only_its_own_reading(site, wire):
    wire.cut, wire.rows, routes = range(AWAY_FROM, AWAY_FROM + 4), (0, 1, 2), routes_of(site)
    relay = main_relay(site, routes)
    leaves = [node for node in sorted(span(site, 1)) if not routes[node].children][::4][:14]
    death = event(site, wire.cut.stop + 3, 20, "sensor_off", relay)
    deaths = power(site, leaves, AWAY_FROM + 2, 20, "off")
    decisions = played(site, *deaths, death, rounds=wire.cut.stop + 5).decisions
    assert unreached(decisions[-1]) == {relay, *leaves}


def return_of_a_gateway(folder, seed, away):
    """On a bridge of three spans: the site, and who is unreached in each round from the return on."""
    write_generated(folder / "bridge", Bridge(3, 2000, None, seed))
    site = load_site(folder / "bridge")
    gateway, back = [site.sensors + 1], 4 + away
    events = *power(site, gateway, 4, 6, "off"), *power(site, gateway, back, 6, "on")
    decisions = played(site, *events, seed=seed, rounds=back + 12).decisions
    return site, [unreached(each) for each in decisions[back:]]


@pytest.mark.parametrize(("seed", "away"), [(603, 50), (641, 12), (630, 12), (644, 25), (620, 12), (707, 25)])
def test_no_round_of_a_hand_back_loses_one_sensor_in_a_hundred(tmp_path, seed, away):
    site, lost = return_of_a_gateway(tmp_path, seed, away)
    assert max(len(now - before) for before, now in pairwise(lost[1:])) <= site.sensors // 100
    assert len(lost[-1]) <= site.sensors // 100


def test_the_hand_back_on_a_bridge_is_over_within_twelve_rounds(tmp_path, wire):
    return_of_a_gateway(tmp_path, 641, 12)
    assert not wire.guests[max(wire.guests)]
