"""What sensors spend, as they tell it and as the planner prices it."""

from collections import Counter
from math import exp

import numpy as np
import pytest

from harness.sites import random_site
from oddspan.mesh.gateway.mends import Mends
from oddspan.mesh.gateway.shifts import GatewayFlash, Schedule, Shifts
from oddspan.mesh.gateway.trees import Aggregators
from oddspan.mesh.meter import HORIZON_ROUNDS, METER_ROUNDS, Meter, decode_mean_uc
from oddspan.mesh.planner import fallback, repairs, trunk
from oddspan.mesh.planner.clusters import Forest
from oddspan.mesh.planner.estimates import Estimates
from oddspan.mesh.planner.foresight import rehearse
from oddspan.mesh.planner.graph import Graph
from oddspan.mesh.planner.schedule import PlannerInputs, draft, finish
from oddspan.mesh.planner.wear import IDLE_UC, PRICE_UC, SHIFT_ROUNDS, Wear
from oddspan.mesh.routes import TrunkRole
from oddspan.mesh.timetable import Timetable


@pytest.fixture(scope="module")
def graph(tmp_path_factory):
    site = random_site(tmp_path_factory.mktemp("site"), "strip", 900, degree=14)
    return Graph(site.survey(0), Timetable.of(site.round_slots, site.extent))


def readings(rate_uc, count, spent_uc=0):
    meters = [Meter()]
    for number in range(0, (count + 1) * METER_ROUNDS, METER_ROUNDS):
        meters.append(meters[-1].read(number, spent_uc + rate_uc * number))
    return meters[2:]


@pytest.mark.parametrize(("rate_uc", "told"), [(2000, 32), (950, 32), (700, 4), (450, 0)])
def test_only_hard_workers_often_tell_their_meters(rate_uc, told):
    assert sum(each.news >= 1 for each in readings(rate_uc, 32)) == told


def test_neither_an_old_battery_nor_a_new_one_looks_like_hard_work():
    last = readings(400, 600, spent_uc=3 * 10**9)[-1]
    assert last.mean_uc == pytest.approx(400, abs=1)
    assert last.read(last.round + METER_ROUNDS, 400 * METER_ROUNDS).mean_uc == pytest.approx(400, abs=1)


def test_a_report_adds_what_the_gateway_did_not_reckon_with_and_only_once(graph):
    wear, meter = Wear(graph), readings(round(graph.sample_uc[7]) + IDLE_UC + 900, 10)[-1]
    wear.serve(np.full(graph.size, 600.0), meter.round)
    unplanned_uc = 300 * (1 - exp(-meter.round / HORIZON_ROUNDS))
    reckoned_uc = wear.mean_uc[7]
    for _ in range(2):
        wear.note_meter(7, decode_mean_uc(meter.encode()), meter.round)
        assert wear.mean_uc[7] == pytest.approx(reckoned_uc + unplanned_uc, abs=3)


def test_a_new_battery_among_half_spent_ones_is_cheap_and_an_unknown_one_is_not(graph):
    wear = Wear(graph)
    before = wear.excess()
    wear.spent_uc[:], wear.spent_uc[7], wear.spent_uc[8] = 3e9, 0, np.nan
    assert wear.excess()[7] < before[7] - 500 / PRICE_UC
    assert wear.excess()[8] == pytest.approx(before[8])


def test_the_trunk_goes_round_worn_sensors_but_does_not_grow_late_for_them(graph):
    def grown(excess):
        tries, alive = Estimates(graph).tries(), np.ones(graph.size, bool)
        return finish(trunk.grow(graph, tries, excess, alive, trunk.Traffic()))

    excess = np.full(graph.size, -6.0)
    first = grown(excess)
    excess[first >= 0] = 0
    second = grown(excess)
    assert np.sum((first >= 0) & (second >= 0)) < np.sum(first >= 0) / 4
    scattered = grown(np.random.default_rng(0).uniform(-6, 3, graph.size))
    assert max(trunk.depths(scattered)) < 1.6 * max(trunk.depths(first))


def test_a_rehearsal_raises_the_price_of_those_that_later_trunks_will_need(graph):
    wear, tries, alive = Wear(graph), Estimates(graph).tries(), np.ones(graph.size, bool)
    before = wear.excess()
    needed = finish(trunk.grow(graph, tries, before, alive, trunk.Traffic())) >= 0
    finish(rehearse(graph, wear, np.zeros(graph.size), tries, alive, trunk.Traffic()))
    assert (wear.excess() == before).all()
    assert np.median(wear.ahead[needed] - before[needed]) > 1 > np.median(wear.ahead[:-1] - before[:-1])


def shift_rounds(graph, load_uc, parcels_uc=0, rested_uc=600, other_uc=300):
    """Until the next schedule is due, if sensor 7 has this load and all others have none."""
    schedule = Schedule((0, 20), 40, {}, {7: load_uc}, graph.fingerprint())
    shifts = Shifts(graph, GatewayFlash(Schedule.none(graph.addresses[-1]), {}, schedule, measured=True))
    shifts.wear.spend(7, parcels_uc)
    shifts.wear.mean_uc[[7, 8]] = rested_uc, other_uc
    for number in range(40, 40 + SHIFT_ROUNDS):
        shifts.turn(number)
        if shifts._is_due(number):
            return number + shifts._lead - 40


def test_a_shift_ends_the_sooner_the_harder_it_works_one_of_the_worst_off(graph):
    lengths = [shift_rounds(graph, load_uc) for load_uc in (500, 2000, 3000, 20_000)]
    assert lengths[0] == SHIFT_ROUNDS > lengths[1] > lengths[2] > lengths[3] == 120


def test_a_shift_goes_on_while_its_hardest_worker_is_still_well_off(graph):
    assert shift_rounds(graph, 2000, rested_uc=0) == SHIFT_ROUNDS > shift_rounds(graph, 2000)


def test_a_shift_goes_on_while_another_is_far_worse_off_than_its_hardest_worker(graph):
    assert shift_rounds(graph, 2000, other_uc=1100) == SHIFT_ROUNDS > shift_rounds(graph, 2000)


def test_a_shift_lasts_longer_where_the_worst_off_pay_much_for_new_routes(graph):
    assert shift_rounds(graph, 3000, parcels_uc=20_000) > 1.3 * shift_rounds(graph, 3000)


def seats_tries(graph, tries, excess, fading=False):
    forest = Forest(graph, tries, excess, [graph.root, *range(0, graph.root, 30)])
    forest.fading = fading
    finish(forest.improve(np.random.default_rng(0)))
    return tries[forest.parents()[graph.tails] == graph.heads]


def test_no_sensor_is_spared_at_the_price_of_very_poor_seats(graph):
    worn = np.arange(graph.size) % 2 == 0
    tries = np.where(worn[graph.heads], 1.05, 4)
    assert np.mean(seats_tries(graph, tries, np.where(worn, 6.0, -6.0)) > 2) < 0.05


def test_where_links_fade_a_sensor_goes_further_for_a_clean_link(graph):
    tries = np.where((graph.tails + graph.heads) % 2, 1.02, 1.15)
    calm, fading = (seats_tries(graph, tries, np.full(graph.size, -6.0), each) for each in (False, True))
    assert np.mean(fading > 1.1) < 0.7 * np.mean(calm > 1.1)


def test_a_mend_spares_a_sensor_that_a_relay_s_work_would_make_one_of_the_worst_off(graph):
    ring, tries = graph.neighbours(graph.root), Estimates(graph).tries()
    node = max(set(range(graph.root)) - set(ring), key=lambda each: len({*graph.neighbours(each)} & {*ring}))
    top, fresh, *others = sorted({*graph.neighbours(node)} & {*ring})
    roles = {graph.root: TrunkRole(graph.root, 0, 0, 30, ()), node: TrunkRole(top, 30, 15, 30, ())}
    excess = np.full(graph.size, -1.0)
    excess[fresh], tries[graph.edge(node, fresh)] = -14, 1.25
    assert others
    assert repairs.reattach(graph, tries, excess, roles, node, [graph.root], [top])[node].parent == fresh


def test_all_near_the_worst_off_are_thrifty_however_many_they_are(graph):
    wear, alive, dear = Wear(graph), np.ones(graph.size, bool), range(0, graph.root, 4)
    wear.mean_uc[dear] += 300
    givens = PlannerInputs(Estimates(graph).tries(), alive, ~alive, trunk.Traffic(), {}, 0)
    routes = finish(draft(graph, wear, givens)).routes
    assert all(routes[node].backup.thrifty for node in dear)
    assert sum(each.backup.thrifty for each in routes.values()) < graph.size / 2


def test_watches_for_fades_that_end_before_their_schedule_starts_are_taken_back(graph):
    alive = np.ones(graph.size, bool)
    givens = PlannerInputs(Estimates(graph).tries(), alive, ~alive, trunk.Traffic(), {}, 0)
    routes = finish(draft(graph, Wear(graph), givens)).routes
    coming = Schedule((0, 20), 40, routes, {}, graph.fingerprint())
    shifts = Shifts(graph, GatewayFlash(Schedule.none(graph.addresses[-1]), {}, coming, measured=True))

    def watches():
        return sum(len(each.watches) for each in routes.values())

    planned = watches()
    Mends(shifts, Aggregators())._guard({}, trunk.Traffic(breaks=1))
    guarded = watches()
    shifts.turn(40)
    Mends(shifts, Aggregators())._guard({}, trunk.Traffic())
    assert planned <= watches() < (planned + guarded) / 2


def led_by_fallback(graph, fallbacks):
    """By address: how many sensors' best ways lead through it. All of them must reach the gateway."""
    led = Counter()
    for node in fallbacks:
        passed = []
        while (node := fallbacks[node].ways[0].node) != graph.addresses[-1]:
            assert node not in passed
            passed.append(node)
        led.update(passed)
    return led


def test_a_worn_hub_of_the_fallback_is_relieved_by_new_ways_for_a_few_sensors(graph):
    tries, excess = Estimates(graph).tries(), np.full(graph.size, -3.0)
    held = fallback.choose(graph, tries, excess, {})
    [(hub, before)] = led_by_fallback(graph, held).most_common(1)
    assert fallback.choose(graph, tries, excess, held) == held
    excess[hub] = 2
    new = fallback.choose(graph, tries, excess, held)
    assert led_by_fallback(graph, new)[hub] < before / 2
    assert sum(new[node].ways != held[node].ways for node in held) < graph.size / 10


@pytest.mark.parametrize("seed", range(5))
def test_ways_of_the_fallback_that_are_of_different_ages_form_no_circle(graph, seed):
    rng, held = np.random.default_rng(seed), {}
    tries = 1 + rng.exponential(0.2, len(graph.heads))
    for _ in range(8):
        held = fallback.choose(graph, tries + tries[graph.reverse] - 1, rng.normal(-1, 2, graph.size), held)
        assert led_by_fallback(graph, held)
