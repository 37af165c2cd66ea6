"""The rules of the cells, and the adoption of orphans."""

from collections import Counter
from unittest.mock import patch

import numpy as np
import pytest

from harness.mesh.trunks import SENSORS, cut, installed, long_strip, no_new_schedule
from harness.patches import booted, overridden
from harness.scenes import event, played, power, unreached
from harness.sites import random_readings, random_site, write_site
from oddspan.mesh.collect.child import Child
from oddspan.mesh.collect.parent import Parent
from oddspan.mesh.collect.seats import Seats
from oddspan.mesh.routes import Family
from oddspan.mesh.timetable import Timetable
from oddspan.protocol.radio import BROADCAST, SEND
from oddspan.site.model import FaultEvent


@pytest.fixture
def sent():
    """The frames of the cells, by round: each with its sender, its frequency and its destination."""
    frames = {}

    def watching(method):
        def watched(side, *arguments):
            steps, result = method(side, *arguments), None
            try:
                while True:
                    if (step := steps.send(result))[0] == SEND:
                        frames.setdefault(side._link.round, []).append((side._link.node, *step[2:4]))
                    result = yield step
            except StopIteration as end:
                return end.value

        return watched

    with (
        overridden(Child, report=watching(Child.report)),
        overridden(Parent, sweep=watching(Parent.sweep)),
    ):
        yield frames


def chain(folder, rounds):
    """From the gateway by S0 and S1 to S2, without loss."""
    return write_site(folder, random_readings(3, rounds), [(3, 0), (0, 1), (1, 2)], loss=0)


def test_a_small_family_is_confirmed_by_its_parents_own_frame(tmp_path, sent):
    with no_new_schedule():
        played(chain(tmp_path, 8))
    assert [(sender, to) for sender, _, to in sent[7]] == [(2, 1), (1, 0), (0, 3), (3, BROADCAST)]


@pytest.mark.parametrize("ends", [(2, 1), (1, 2), (1, 0), (0, 1)])
def test_a_fade_that_outlasts_the_first_sweep_needs_no_other_way(tmp_path, hops, ends):
    site = chain(tmp_path, 8)
    end_s = Timetable.of(site.round_slots, site.extent).late_sweep / 100
    fade = [event(site, 5, second, "one_way_loss", *ends, loss) for second, loss in ((0, 1), (end_s, 0))]
    with no_new_schedule():
        assert {each.status for each in played(site, *fade).decisions} == {"complete"}
    assert not [sensors for _, _, sensors in hops if sensors]


@pytest.mark.parametrize("rebooted", [[], [1], [2]])
def test_a_link_finds_the_frequencies_that_work_and_follows_them(tmp_path, sent, rebooted):
    site, bands = chain(tmp_path, 60), {0: range(5, 9), 30: range(9, 13)}
    events = power(site, rebooted, 10, 20, "off") + power(site, rebooted, 10, 21, "on")
    for number, band in bands.items():
        for loss, taken in (0, range(16)), (1, band):
            events.append(FaultEvent(number * site.round_slots, "frequency_loss", 1, 2, loss, tuple(taken)))
    with no_new_schedule():
        played(site, *events)
    for first, band in bands.items():
        rounds = (sent[number] for number in range(first + 18, first + 30))
        assert not any(next(on for sender, on, _ in each if sender == 2) in band for each in rounds)


def test_a_link_keeps_its_frequency_through_single_losses(tmp_path, sent):
    site = chain(tmp_path, 30)
    losses = [(number + later, loss) for number in range(8, 28, 3) for later, loss in ((0, 1.0), (1, 0.0))]
    with no_new_schedule():
        played(site, *(event(site, number, 0, "one_way_loss", 2, 1, loss) for number, loss in losses))
    assert len({next(on for sender, on, _ in sent[number] if sender == 2) for number in range(6, 30)}) == 1


def random_faults(site, rng):
    """Links that die or turn poor for some rounds, either way or both, and sensors that reboot."""
    links, events = site.links(np.arange(site.sensors)), []
    for row in rng.integers(len(links.a), size=len(links.a)):
        ends = rng.permutation([links.a[row], links.b[row]]).tolist()
        action, start = rng.choice(["link_loss", "one_way_loss"]), rng.uniform(0, site.rounds)
        for at, loss in (start, rng.choice([0.5, 0.8, 1])), (start + rng.exponential(4), 0.1):
            events.append(event(site, 0, 30 * at, str(action), *ends, float(loss)))
    for node in rng.integers(site.sensors, size=site.sensors // 10).tolist():
        start_s = 30 * rng.uniform(0, site.rounds)
        events += power(site, [node], 0, start_s, "off") + power(site, [node], 0, start_s + 20, "on")
    return events


@pytest.mark.parametrize("seed", range(6))
def test_whatever_is_lost_a_parent_holds_each_value_that_a_child_takes_for_confirmed(tmp_path, seed):
    """And it reads each as it was taken, though most come as changes."""
    site = random_site(tmp_path, "strip", 120, rounds=40, degree=10, loss=0.1, burst_slots=300, seed=seed)
    readings, take, report = site.readings(np.arange(site.sensors)), Parent._take, Child.report
    held, counts = set(), Counter()

    def taking(parent, sender, body, cargo):
        if taken := take(parent, sender, body, cargo):
            link, values = parent._link, parent._received[sender]
            assert all(readings(link.round)[key // parent._kinds] == each for key, each in values.items())
            held.update((link.round, link.node, sender, key) for key in values)
        return taken

    def reporting(child, seat, shift, cargo, *more):
        link, before = child._link, set(cargo.values)
        receipt = yield from report(child, seat, shift, cargo, *more)
        gone = {(link.round, seat.parent, link.node, key) for key in before - cargo.values.keys()}
        assert gone <= held
        counts.update(late=len(gone) * bool(shift), adopted=len(gone) * (child._to != BROADCAST))
        return receipt

    with overridden(Parent, _take=taking), overridden(Child, report=reporting), no_new_schedule():
        played(site, *random_faults(site, np.random.default_rng(seed)), seed=seed)
    assert min(counts["late"], counts["adopted"]) > 20


def inner_parents(routes):
    """Off the trunk, those with most children first."""
    children = Counter(route.seat.parent for route in routes.values() if route.seat)
    return [node for node, _ in children.most_common() if node < SENSORS and not routes[node].role]


@pytest.mark.parametrize("place", range(4))
def test_the_children_of_a_dead_parent_are_seated_again_within_15_rounds(tmp_path, firmware, hops, place):
    site = long_strip(tmp_path, 20, loss=0)
    dead = inner_parents(routes := installed(site))[place]
    orphans = {node for node, route in routes.items() if route.seat and route.seat.parent == dead}
    with no_new_schedule():
        decisions = played(site, *power(site, [dead], 5, 0, "off")).decisions
    assert [unreached(each) for each in decisions[6:]] == [{dead}] * 14
    assert all(firmware[node]._seats.seat for node in orphans)
    assert orphans.isdisjoint(sender for number, sender, held in hops if number == 19 and sender in held)


def test_an_orphan_returns_to_its_planned_parent_once_their_link_is_back(tmp_path, firmware):
    site, seats = long_strip(tmp_path, 20, loss=0), []
    child = inner_parents(routes := installed(site))[0]
    ends = child, routes[child].seat.parent
    events = cut(site, 4, *ends), event(site, 14, 0, "link_loss", *ends, 0)
    with no_new_schedule():
        result = played(site, *events, on_decision=lambda _: seats.append(firmware[child]._seats.seat))
    assert {each.covered for each in result.decisions} == {SENSORS}
    assert seats[12] and not any(seats[16:])


def test_two_orphans_that_propose_the_same_slots_are_not_confirmed_by_one_frame(tmp_path):
    links = [(4, 0), (4, 1), (0, 2), (0, 3), (1, 2), (1, 3)]
    site = write_site(tmp_path, random_readings(4, 30), links, loss=0.1)
    dead = installed(site)[2].seat.parent
    pause = Timetable.of(site.round_slots, site.extent).pause
    with patch.object(Seats, "_propose", lambda *_: Family(pause.start, 1, 3)), no_new_schedule():
        decisions = played(site, *power(site, [dead], 3, 0, "off")).decisions
    assert [unreached(each) for each in decisions[4:]] == [{dead}] * 26


def test_a_child_that_has_missed_its_large_familys_confirmation_tries_again_in_the_same_sweep(tmp_path, sent):
    """A second sweep would cost each of its ancestors another frame."""
    links = [(9, 0), (0, 1), *((1, child) for child in range(2, 9))]
    site = write_site(tmp_path, random_readings(9, 8), links, loss=0)
    with booted() as sensors, no_new_schedule():
        played(site)
        lifted_s = (sensors[2].held.route.seat.family.confirmation(0) + 1.5) / 100
        sent.clear()
        played(site, event(site, 5, 0, "link_loss", 1, 2, 1), event(site, 5, lifted_s, "link_loss", 1, 2, 0))
    assert [sender for sender, _, to in sent[5] if sender < 3 and to != BROADCAST] == [2, 2, 1, 0]


@pytest.mark.parametrize(("missed", "broadcasts"), [((8, 10), False), ((8, 9, 10), True)])
def test_a_small_family_gets_broadcasts_for_lasting_doubts_and_not_for_chance(
    tmp_path, sent, missed, broadcasts
):
    site = chain(tmp_path, 12)
    end_s = Timetable.of(site.round_slots, site.extent).late_sweep / 100
    losses = [(number, second, loss) for number in missed for second, loss in ((0, 1), (end_s, 0))]
    with no_new_schedule():
        played(site, *(event(site, number, at, "one_way_loss", 1, 2, loss) for number, at, loss in losses))
    assert any(sender == 1 and to == BROADCAST for sender, _, to in sent[11]) == broadcasts
