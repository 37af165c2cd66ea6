"""A takeover does not come to a halt, though its adopted mesh has no fallback to the deputy."""

from itertools import combinations, pairwise
from math import dist
from random import Random
from unittest.mock import patch

import numpy as np
import pytest

from harness.scenes import event, played, power, unreached
from harness.sites import random_readings, random_site, write_site
from oddspan.mesh.collect.relay import Relay
from oddspan.mesh.collect.trunk import Offers
from oddspan.mesh.gateway import inward
from oddspan.mesh.gateway.collector import Collector
from oddspan.mesh.gateway.served import ServedSensors
from oddspan.mesh.gateway.shifts import Shifts
from oddspan.mesh.states import SensorState
from oddspan.mesh.timetable import Timetable
from oddspan.site.model import FaultEvent

SENSORS, DEATH = 300, 3
DEPUTY = SENSORS + 1
TAKEOVER_ROUNDS = 8
"""As `test_standby.py` allows a distant deputy for a far larger adopted mesh."""


@pytest.fixture
def site(tmp_path):
    return random_site(tmp_path, "strip", SENSORS, gateways=2, rounds=40, degree=14)


def takeover(site, rounds, *events, **options):
    """Whom each verdict lacks, from the gateway's death on."""
    death = power(site, [SENSORS], DEATH, 0, "off")
    decisions = played(site, *death, *events, rounds=DEATH + rounds, **options).decisions
    return [unreached(each) for each in decisions[DEATH:]]


def way_in(site, firmware):
    """The longest of the graft, from the deputy's own last sensor to the adopted mesh's far end."""
    takeover(site, 2)
    routes, adopted_mesh = firmware[DEPUTY].shifts.ledger.current.routes, site.members(0).tolist()
    way = [max((node for node in adopted_mesh if routes[node].role), key=lambda node: routes[node].role.lead)]
    while way[-1] in adopted_mesh:
        way.append(routes[way[-1]].role.parent)
    return way[::-1]


@pytest.mark.parametrize("dead", ["sensor", "link"])
def test_a_graft_goes_round_what_has_died_with_the_gateway(site, firmware, dead):
    parent, child, *_ = way_in(site, firmware)
    cut = [event(site, DEATH, 0, "link_loss", parent, child, 1)]
    lacking = takeover(site, 12, *(cut if dead == "link" else power(site, [child], DEATH, 0, "off")))
    assert len(lacking[-1]) <= SENSORS // 20


def test_a_graft_goes_round_a_dead_link_that_nobody_can_report(site, firmware):
    parent, child, *_ = way_in(site, firmware)
    with patch("oddspan.mesh.gateway.gateway.decode_neighbours", return_value=[]):
        lacking = takeover(site, 30, event(site, DEATH, 0, "link_loss", parent, child, 1))
    assert len(lacking[-1]) <= SENSORS // 20


@pytest.mark.parametrize("delay", [5, 10])
def test_an_adopted_mesh_is_served_within_eight_rounds_once_its_delayed_graft_can_reach_it(site, delay):
    """All links out of the adopted mesh are dead for so many rounds. It goes to rest after seven."""
    adopted_mesh, links = set(site.members(0).tolist()), site.links(site.members(0))
    cut = [
        event(site, number, 0, "link_loss", a, b, loss)
        for number, loss in [(DEATH, 1), (DEATH + delay, 0)]
        for a, b in zip(links.a.tolist(), links.b.tolist(), strict=True)
        if not {a, b} <= adopted_mesh | {SENSORS}
    ]
    lacking = takeover(site, delay + 20, *cut)
    assert not lacking[-1]
    assert len(lacking[delay + TAKEOVER_ROUNDS]) <= SENSORS // 100


def test_a_graft_avoids_the_long_dead_though_a_whole_adopted_mesh_is_missing_too(site, firmware):
    takeover(site, 2)
    absent = dict.fromkeys(range(150), 90) | {200: 10}
    assert firmware[DEPUTY]._charge._gone(100, absent) == {200: 10}


def test_an_adopted_mesh_gets_the_deputys_plan_though_the_delayed_final_call_comes_too_late(site, firmware):
    end = Collector.end

    def too_late(collector, plan, *more):
        return end(collector, plan if collector.sensors < SENSORS else None, *more)

    with patch.object(Collector, "end", too_late), patch.object(Collector, "deadline", 0):
        takeover(site, 6)
    plans = [
        each._carrier.relay.plan for each in map(firmware.get, range(SENSORS)) if each.held.route.cluster
    ]
    assert {plan.name[0] for plan in plans} == {1}


def test_a_sensor_that_is_owed_a_route_gets_its_part_of_a_graft_with_the_rest(site, firmware):
    owed, review = set(way_in(site, firmware)[:1]), ServedSensors.review

    def owing(charge, *arguments):
        missing = review(charge, *arguments)
        charge.shifts.doubt_routes(owed)
        return missing

    with (
        patch.object(ServedSensors, "review", owing),
        patch.object(inward, "rush", wraps=inward.rush) as rush,
    ):
        takeover(site, 2)
    assert owed <= rush.call_args_list[0].args[4].keys()


def test_a_deputy_sends_no_routes_to_an_adopted_mesh_that_only_awaits_its_graft(site, firmware):
    """Their own gateway would have to undo each of them."""
    far = site.members(0)[:100].tolist()
    takeover(site, 28, *power(site, far, DEATH, 0, "off"))
    assert len(firmware[DEPUTY].shifts.ledger.unmended.intersection(far)) < len(far) // 2


def test_a_child_that_its_parent_has_given_up_on_speaks_on_time_though_its_branch_is_late(tmp_path):
    """The parent listens for it only then. In an adopted mesh it gets no second chance in the fallback."""
    site = write_site(tmp_path, random_readings(20, 10), [(20, 0), *pairwise(range(20))])
    (parent, child, below), first_heard, take = (1, 2, 3), {}, Relay._take_cargo

    def note(relay, sender, load):
        if sender == child:
            first_heard.setdefault(relay._link.round, relay._link.now // relay._link.timetable.beat)
        take(relay, sender, load)

    cut = [event(site, number, 0, "link_loss", parent, child, loss) for number, loss in [(6, 1), (9, 0)]]
    with (
        patch.object(Relay, "_take_cargo", note),
        patch.object(Timetable, "is_overrun_by", return_value=True),
    ):
        played(site, *cut, *power(site, [below], 9, 0, "off"))
    assert first_heard[9] < first_heard[5] + 5


def test_a_long_trunk_that_no_call_gets_through_does_not_go_to_rest(tmp_path, firmware):
    site, make = write_site(tmp_path, random_readings(20, 40), [(20, 0), *pairwise(range(20))]), Offers.make

    def too_late(offers, link, call, branches, *more):
        make(offers, link, call, [] if link.node == 5 and link.round > 5 else branches, *more)

    with (
        patch.object(Offers, "make", too_late),
        patch.object(Timetable, "is_overrun_by", return_value=True),
        patch.object(Shifts, "_is_due", return_value=False),
    ):
        played(site)
    assert firmware[10].standing.state is SensorState.UNCALLED


def ladder(folder, readings, gateways, range_m, **more):
    """Two rows of sensors, 10 m apart."""
    sensors = readings.shape[1]
    places = [(10 * (node // 2), 10 * (node % 2), 0) for node in range(sensors)] + gateways
    pairs = combinations(range(len(places)), 2)
    links = [(a, b) for a, b in pairs if a < sensors and dist(places[a], places[b]) <= range_m]
    channels = {"a": {"k": 3, "threshold": 600, "top": 5, "high_high": 50_000}}
    return write_site(
        folder, readings, links, gateways=len(gateways), positions=places, channels=channels, **more
    )


def noise(sensors, rounds):
    return np.random.default_rng(0).normal(0, 100, (rounds, sensors)).round()


def early_outage(folder, back, rounds):
    """How many sensors each verdict lacks, if a gateway goes off before it has left a deposit."""
    site = ladder(folder, noise(60, rounds), [(-10, 5, 0), (300, 5, 0), (150, -10, 0)], 23, loss=0.05)
    outage = power(site, [site.sensors], 0, 29, "off") + power(site, [site.sensors], back, 3, "on")
    return [len(unreached(each)) for each in played(site, *outage, seed=2).decisions]


def test_a_mesh_stays_whole_after_a_hand_back_from_a_deputy_without_a_deposit(tmp_path):
    assert not any(early_outage(tmp_path, 4, 30)[5:])


@pytest.mark.parametrize("back", [5, 9, 11])
def test_a_gateway_wins_back_the_sensors_that_a_deputy_has_taken_in_as_strays(tmp_path, back):
    assert not any(early_outage(tmp_path, back, 40)[back + TAKEOVER_ROUNDS :])


def test_a_deputy_owes_no_routes_to_an_adopted_mesh_that_it_has_handed_back(site, firmware):
    """A schedule that was announced for both meshes starts all the same, and may be changed until then."""
    turn, adopted_mesh, routeless = ServedSensors.turn, set(site.members(0).tolist()), []

    def changed(charge, number, *more):
        ledger = charge.shifts.ledger
        joint = ledger.coming and ledger.coming.start == number and len(ledger.coming.routes) > SENSORS
        ledger.owed |= adopted_mesh if joint else set()
        turned = turn(charge, number, *more)
        if joint and not ledger.adopted_meshes:
            routeless.append(ledger.owed - ledger.current.routes.keys())
        return turned

    with patch.object(ServedSensors, "turn", changed):
        outage = power(site, [SENSORS], 0, 29, "off") + power(site, [SENSORS], 14, 3, "on")
        for seed in range(10):  # About every second one has such a start after the hand-back.
            played(site, *outage, seed=seed)
            if routeless:
                break
    assert routeless == [set()]


def test_the_far_end_of_a_long_adopted_mesh_is_served_though_a_new_plan_comes_during_the_takeover(tmp_path):
    (draws := Random(606)).getrandbits(832)  # Few draws show it.
    readings = np.reshape([round(draws.gauss(0, 10), 2) for _ in range(70 * 200)], (70, 200))
    readings[21, 190] += 9000
    site = ladder(
        tmp_path, np.rint(readings / 0.1), [(-10, 5, 0), (1000, 5, 0)], 25, loss=0.1, round_seconds=10
    )
    death = power(site, [site.sensors + 1], 17, 1.62, "off")
    lacking = [len(unreached(each)) for each in played(site, *death, seed=606).decisions]
    assert not lacking[16] and not lacking[-1]


@pytest.mark.parametrize("seed", [2, 3])
def test_the_far_end_of_a_long_adopted_mesh_is_served_though_it_was_cut_off_during_the_takeover(
    tmp_path, seed
):
    site = ladder(tmp_path, noise(200, 100), [(-10, 5, 0), (1000, 5, 0)], 25, loss=0.1, round_seconds=10)
    links = site.links(site.members(1))
    cut = [
        event(site, number, 0, "link_loss", a, b, loss)
        for number, loss in [(17, 1), (45, 0.1)]
        for a, b in zip(links.a.tolist(), links.b.tolist(), strict=True)
        if min(a, b) < 170 <= max(a, b)
    ]
    death = power(site, [site.sensors + 1], 17, 1.62, "off")
    assert not unreached(played(site, *death, *cut, seed=seed).decisions[-1])


def test_a_mesh_is_whole_ten_minutes_after_a_hand_back_that_follows_a_storm(tmp_path):
    site = random_site(tmp_path, "strip", 1000, gateways=2, rounds=56, degree=14, seed=2)
    storm = [
        FaultEvent(number * site.round_slots, "frequency_loss", -1, -1, loss, tuple(range(16)))
        for number, loss in [(3, 0.5), (30, 0)]
    ]
    outage = power(site, [1000], 3, 0, "off") + power(site, [1000], 34, 0, "on")
    lacking = [unreached(each) for each in played(site, *outage, *storm, seed=2).decisions]
    assert len(lacking[54]) <= 1000 // 100
