"""What the worst-off sensors are spared: news that is none, plans that all hold, and needless guards."""

from unittest.mock import patch

import numpy as np
import pytest

from harness.chance import rated
from harness.known import known_issue, symptom
from harness.patches import overridden
from harness.scenes import event, played, power, schedule_of, unreached
from harness.sites import random_site
from oddspan.mesh import sensor
from oddspan.mesh.collect.child import Child
from oddspan.mesh.collect.relay import Relay
from oddspan.mesh.gateway.absences import AbsenceTracker
from oddspan.mesh.gateway.collector import Collector
from oddspan.mesh.gateway.gateway import Gateway
from oddspan.mesh.mac.link import Link
from oddspan.mesh.planner import repairs, trunk
from oddspan.mesh.planner.estimates import Estimates
from oddspan.mesh.planner.graph import Graph
from oddspan.mesh.planner.schedule import finish
from oddspan.mesh.routes import TrunkRole
from oddspan.mesh.timetable import MOST_SWEEPS, USUAL_SWEEPS, Timetable


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    return random_site(tmp_path_factory.mktemp("site"), "strip", 300, degree=12, rounds=130)


@pytest.fixture(scope="module")
def graph(site):
    return Graph(site.survey(0), Timetable.of(site.round_slots, site.extent))


@pytest.fixture
def link(graph):
    return Link(7, graph.timetable)


def watched(site, look, *events, rounds, seed=0):
    """The result, and what `look` makes of the gateway at the end of each round."""
    seen, close = [], Gateway._close

    def closing(gateway, finish):
        seen.append(look(gateway))
        return close(gateway, finish)

    with patch.object(Gateway, "_close", closing):
        return played(site, *events, rounds=rounds, seed=seed), seen


def measured_routes(site, seed=0):
    """Of the first measured schedule, which serves by round 40."""
    return watched(site, lambda gateway: gateway.shifts.ledger.current.routes, rounds=40, seed=seed)[1][-1]


@pytest.fixture(scope="module")
def routes(site):
    return measured_routes(site)


def troubles(link, failed):
    child, told = Child(link, 1), 0
    for link.round, failure in enumerate(failed):
        child.rounds, child.failures = child.rounds + 1, child.failures + failure
        told += child.tells_trouble()
    return told


def test_sound_seats_are_hardly_ever_reported(link):
    shifts = np.random.default_rng(0).random((1000, 360)) < 1 - 0.95**2
    assert sum(troubles(link, each) for each in shifts.tolist()) < 5


@pytest.mark.parametrize(
    ("failed", "told"),
    [([1, 0, 0, 0] * 90, 1), ([1, 0, 0, 0] * 60 + [1, 0] * 60, 2), ([1] * 360, 3)],
    ids=["poor", "worsening", "dead"],
)
def test_a_seat_is_reported_again_only_if_it_is_worse_or_dead(link, failed, told):
    assert troubles(link, failed) == told


def far_aggregator(routes):
    middle = (node for node, each in routes.items() if each.cluster and each.role.children)
    return max(middle, key=lambda node: routes[node].role.lead)


def after_an_aggregators_death(site, routes, number=42, seed=0):
    """The plans that are sent from then on, and the rounds in which a relay waits."""
    plans, waits, end = [], [], Collector.end

    def ending(collector, plan, *rest):
        plans.append(plan and plan.name)
        return end(collector, plan, *rest)

    def following(relay, *arguments, follow=Relay._follow_up):
        waits.extend([relay._link.round] * relay._owing)
        return follow(relay, *arguments)

    with patch.object(Collector, "end", ending), patch.object(Relay, "_follow_up", following):
        played(site, *power(site, [far_aggregator(routes)], number, 0, "off"), rounds=number + 6, seed=seed)
    return list(filter(None, plans[number:])), waits


@pytest.fixture(scope="module")
def new_plan(site):
    """The last round before 60 that brings the trunk one, its routes, and the plan's name."""

    def look(gateway):
        return {each.question for each in gateway.collector.standing}, gateway.shifts.ledger.current.routes

    seen = watched(site, look, rounds=60)[1]
    (name,) = seen[-1][0]
    number = max(at for at, (held, _) in enumerate(seen) if held != {name})
    return number, seen[number][1], name


def test_a_new_plan_is_not_sent_again_once_the_aggregator_that_lacks_it_is_seen_to_be_dead(site, new_plan):
    number, routes, name = new_plan
    sent, _ = after_an_aggregators_death(site, routes, number + 1)
    assert sent.count(name) <= 1


def test_an_aggregator_that_was_off_when_a_plan_came_is_covered_and_holds_it_once_it_is_back(site, new_plan):
    number, routes, _ = new_plan
    away = [far_aggregator(routes)]
    events = power(site, away, number, 14, "off") + power(site, away, number + 3, 0, "on")

    def look(gateway):
        return gateway._plan.name, {each.question for each in gateway.collector.standing}

    result, seen = watched(site, look, *events, rounds=number + 9)
    assert any(held - {plan} for plan, held in seen[number + 3 :])
    assert {each.status for each in result.decisions[number + 6 :]} == {"complete"}
    assert all(held == {plan} for plan, held in seen[number + 7 :])


@known_issue("relays wait for children that a mend is moving")
@rated("seed", [0], further=range(1, 10))
def test_a_dead_aggregator_costs_the_trunk_neither_a_plan_nor_a_wait_in_each_round(site, seed):
    sent, waits = after_an_aggregators_death(site, measured_routes(site, seed), seed=seed)
    with symptom():
        assert all(name[1] >= 42 for name in sent) and {each for each in waits if each >= 42} == {42}


@pytest.mark.parametrize("seed", range(2))
def test_a_dead_aggregator_costs_the_trunk_no_old_plan_and_no_wait_in_the_next_two_rounds(site, seed):
    sent, waits = after_an_aggregators_death(site, measured_routes(site, seed), seed=seed)
    assert all(name[1] >= 41 for name in sent)
    assert {42, 43, 44} & set(waits) == {42}  # After those, a mend moves the trunk.


def test_a_schedule_that_guards_against_deaths_ends_once_the_missing_are_back(site):
    leaves = [node for node, each in schedule_of(site).items() if each.seat and not each.families][::20]
    events = *power(site, leaves, 4, 0, "off"), *power(site, leaves, 12, 0, "on")
    result, sweeps = watched(
        site, lambda gateway: gateway.shifts.ledger.current.routes[site.sensors].sweeps, *events, rounds=110
    )
    assert (sweeps[40], sweeps[-1]) == (MOST_SWEEPS, USUAL_SWEEPS)
    assert not unreached(result.decisions[-1])


def test_the_gateway_learns_that_a_link_of_its_own_has_died_though_no_seat_uses_it(site, graph, routes):
    def tries(gateway):
        gateway.shifts.estimates.dead = []  # Only a seat shows those.
        return gateway.shifts.estimates.tries()[graph.edge(neighbour, graph.root)]

    neighbour = next(node for node in graph.neighbours(graph.root) if not routes[node].role)
    cut = event(site, 42, 0, "link_loss", neighbour, site.sensors, 1.0)
    with patch.object(sensor, "_DEAF_ROUNDS", 10), overridden(Child, tells_trouble=lambda *_: False):
        _, seen = watched(site, tries, cut, rounds=58)
    assert seen[50] < 2 and seen[-1] > 5


def test_a_link_of_the_gateway_that_is_heard_again_is_soon_trusted_again(graph):
    estimates, (back, away, *_) = Estimates(graph), graph.neighbours(graph.root)
    for node in back, away:
        estimates.note_trouble(node, graph.root, 0.9)
    for _ in range(100):
        estimates.note_heard({back})
    tries = estimates.tries()
    assert tries[graph.edge(back, graph.root)] < 1.25 and tries[graph.edge(away, graph.root)] > 5


def grown(graph, tries, excess):
    return finish(trunk.grow(graph, tries, excess, np.ones(graph.size, bool), trunk.Traffic()))


def test_no_branch_is_grown_to_a_sensor_that_has_only_poor_links(graph):
    tries = np.where((graph.tails == 40) | (graph.heads == 40), 8, Estimates(graph).tries())
    assert grown(graph, tries, np.zeros(graph.size))[40] < 0


def test_a_rested_neighbour_of_the_gateway_takes_its_turn_on_a_poorer_link(graph):
    tries, excess, ring = Estimates(graph).tries(), np.full(graph.size, -4.0), graph.neighbours(graph.root)
    excess[list(ring)], excess[ring[0]] = 9, 4
    tries[[graph.edge(ring[0], graph.root), graph.edge(graph.root, ring[0])]] = 1.8
    assert grown(graph, tries, excess)[ring[0]] == graph.root


def test_invites_for_the_long_dead_are_asked_for_together(graph):
    absences, tries, asked = AbsenceTracker(graph), Estimates(graph).tries(), []
    deaths = {node: node // 3 for node in range(10, 120, 15)}
    for number in range(360):
        absences.close_round(number, absences.own - {node for node in deaths if deaths[node] <= number}, None)
        asked.append(len(absences.invites(number, tries, np.zeros(graph.size), ())))
    assert (np.count_nonzero(asked[120:]), sum(asked[120:])) == (10, 10 * len(deaths))


def test_a_mend_at_the_top_takes_the_least_worn_of_the_gateway_s_dear_neighbours(graph):
    ring, tries = graph.neighbours(graph.root), Estimates(graph).tries()
    node = max(set(range(graph.root)) - set(ring), key=lambda each: len({*graph.neighbours(each)} & {*ring}))
    top, *others = sorted({*graph.neighbours(node)} & {*ring})
    roles = {graph.root: TrunkRole(graph.root, 0, 0, 30, ()), node: TrunkRole(top, 30, 15, 30, ())}
    assert len(others) > 1
    for rested in others:
        excess = np.full(graph.size, -4.0)
        excess[list(ring)], excess[rested] = 10, 7
        assert repairs.reattach(graph, tries, excess, roles, node, [graph.root], [top])[node].parent == rested
