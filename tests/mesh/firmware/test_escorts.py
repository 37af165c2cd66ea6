"""What detours cost their escorts, that each hop has them, and what else fades change in a schedule."""

from collections import defaultdict
from contextlib import suppress

import numpy as np
import pytest
from msgspec.structs import replace

from harness.sites import random_site
from oddspan.mesh.mac import detours, frames
from oddspan.mesh.mac.hopping import SLOW_BEAT, beats_of
from oddspan.mesh.mac.link import Link, Message
from oddspan.mesh.planner import escorts, schedule
from oddspan.mesh.planner.clusters import Forest
from oddspan.mesh.planner.estimates import Estimates
from oddspan.mesh.planner.graph import Graph
from oddspan.mesh.planner.trunk import Traffic, depths
from oddspan.mesh.planner.wear import Wear
from oddspan.mesh.routes import Backup, Detour, Route
from oddspan.mesh.timetable import Timetable

CALM, EASING, FADING = Traffic(), Traffic(breaks=0.2), Traffic(breaks=1)


@pytest.fixture(scope="module")
def graph(tmp_path_factory):
    site = random_site(tmp_path_factory.mktemp("site"), "strip", 900, degree=12)
    return Graph(site.survey(0), Timetable.of(site.round_slots, site.extent))


def drafted(graph, traffic):
    alive = np.ones(graph.size, bool)
    givens = schedule.PlannerInputs(Estimates(graph).tries(), alive, ~alive, traffic, {}, 0)
    return schedule.finish(schedule.draft(graph, Wear(graph), givens)).routes


def changes(graph, routes, traffic, excess=0):
    prices = np.zeros(graph.size) + excess
    return schedule.finish(escorts.guard(graph, Estimates(graph).tries(), prices, routes, (), traffic))


def unguarded(routes):
    return {node: replace(route, detours=(), watches=()) for node, route in routes.items()}


def test_where_links_fade_an_escort_listens_about_25_times_a_round(graph):
    watches = [len(each.watches) for each in drafted(graph, FADING).values() if each.watches]
    assert 15 < np.mean(watches) < 26


def test_the_watches_of_a_storm_lapse_once_the_trunk_is_calm_again(graph):
    def watches():
        return sum(len(each.watches) for each in routes.values())

    routes = drafted(graph, CALM)
    routes |= changes(graph, routes, FADING)
    in_the_storm = watches()
    assert not changes(graph, routes, EASING)
    routes |= changes(graph, routes, CALM)
    assert 0 < watches() < 0.45 * in_the_storm


def test_a_hop_keeps_its_detours_where_the_cheapest_ways_round_the_worn_are_too_long(graph):
    def ways(excess):
        return sum(len(each.detours) for each in changes(graph, routes, FADING, excess).values())

    routes = unguarded(drafted(graph, FADING))
    assert ways(np.where(np.random.default_rng(0).random(graph.size) < 0.7, 30, -9)) >= 0.97 * ways(-9)


def test_among_sensors_that_are_all_worn_the_worst_off_are_spared(graph):
    routes, worst = unguarded(drafted(graph, FADING)), np.arange(graph.size) % 3 == 0
    chosen = [node for node, each in changes(graph, routes, FADING, 4 + 8 * worst).items() if each.watches]
    assert worst[chosen].mean() < 0.25


@pytest.mark.parametrize(("fading", "listens"), [(False, range(80, 120)), (True, range(10, 15))])
def test_an_escort_that_has_served_stays_awake_for_the_round_unless_links_only_fade(graph, fading, listens):
    _, task = task_of(graph, 5, Route(backup=Backup(fading=fading)))
    task.take(Message(4, frames.DETOUR, detours.Envelope(4, (6,), frames.CARGO, b"report").encode(5)))
    assert len(task.cells) in listens


def task_of(graph, node, route):
    link = Link(node, graph.timetable)
    link.enter(graph.timetable.backups.stop)
    detours.open_round(link, route)
    return link, link.tasks[0]


def test_an_escort_that_has_served_can_be_woken_at_any_time_of_the_next_round_only(graph):
    route, step = Route(watches=(700,)), detours.watch_step(graph.timetable)
    link, task = task_of(graph, 5, route)
    task.take(Message(4, frames.DETOUR, detours.Envelope(4, (6,), frames.CARGO, b"report").encode(5)))
    for number, watches in (9, range(700, graph.timetable.last_call, step)), (10, [700]):
        link.enter(number * graph.timetable.round_slots)
        detours.open_round(link, route)
        assert list(link.tasks[0].cells) == list(watches)


def test_an_escort_gives_a_wake_up_once_it_would_itself_be_asleep(graph):
    link, task = task_of(graph, 5, Route())
    task.take(Message(4, frames.DETOUR, detours.Envelope(4, (6,), 0, b"\0").encode(5)))
    assert link.now <= task.outgoing[0].slots[-1] <= task.cells[-1] + detours.watch_step(graph.timetable)


def test_a_hop_that_was_silent_through_one_message_gets_few_tries_at_the_next(graph):
    def frames_sent(is_alive):
        link.enter(link.base + graph.timetable.round_slots)
        beats = beats_of(6, graph.timetable.beat, 0, 200)
        sending, sent = link.send(detours.Guarded(link, 6, frames.CALL, b"call", beats)), []
        with suppress(StopIteration):
            while True:
                sent.append(sending.send(is_alive if sent else None))
        return len(sent)

    link = Link(5, graph.timetable)
    link.keep_frequencies([6])
    assert frames_sent(True) == 1
    first, second = frames_sent(False), frames_sent(False)
    assert second < first / 2


def test_a_caller_leaves_the_slow_beats_to_an_escort_that_has_its_copy(graph):
    """The hop to 6 is dead, and its report has come by 7. It awaits a late call on its slow beats alone."""
    timetable, way, sent = graph.timetable, Detour(6, (7, 6), (0,)), []
    link = Link(5, timetable)
    link.detours, link.reached = (way,), {way: timetable.last_call}
    beats = beats_of(6, SLOW_BEAT * timetable.beat, 0, 3 * detours.period(timetable))
    sending = link.send(detours.Guarded(link, 6, frames.CALL, b"call", beats))
    with suppress(StopIteration):
        while True:
            _, slot, _, to, *_ = sending.send(sent[-1][1] == 7 if sent else None)
            sent.append((slot, to))
    copied = min(slot for slot, to in sent if to == 7)
    resumed = min(slot for slot, to in sent if to == 6 and slot > copied and slot in beats)
    assert 4 <= len([each for each in beats if copied < each < resumed]) <= 8


def copies_for_a_dead_node(graph, ways, **options):
    """Each copy's slot, by its first escort. 6 has died since its report, and the escorts take all."""
    link, copies, reply = Link(5, graph.timetable), defaultdict(list), None
    link.detours = ways
    link.is_new(6, 0)
    beats = beats_of(6, graph.timetable.beat, 0, 900)
    sending = link.send(detours.Guarded(link, 6, frames.CALL, b"call", beats, **options))
    with suppress(StopIteration):
        while True:
            _, slot, _, to, payload, _ = sending.send(reply)
            if (reply := to != 6) and payload[1] & frames.KIND == frames.CALL:
                copies[to].append(slot)
    return copies


WAYS = (
    Detour(6, (10, 11, 12, 6), (200, 203, 206)),
    Detour(6, (20, 21, 22, 6), (203, 206, 209)),
    Detour(6, (30, 31, 32, 33, 7), (206, 209, 212, 215)),
    Detour(6, (40, 41, 42, 43, 7), (209, 212, 215, 218)),
)


def test_a_call_has_tried_every_way_past_a_dead_node_soon_after_its_first_copy_has_failed(graph):
    firsts = sorted(slots[0] for slots in copies_for_a_dead_node(graph, WAYS).values())
    assert len(firsts) == len(WAYS)
    assert firsts[-1] - firsts[0] < 2 * detours.period(graph.timetable)


def test_no_copy_skips_to_a_node_that_is_called_by_itself(graph):
    assert copies_for_a_dead_node(graph, WAYS, others=[7]).keys() == {10, 20}


def test_a_copy_meets_a_receiver_that_awaits_nothing_more_and_has_only_been_woken(graph):
    for node in range(10, 40):
        _, escort = task_of(graph, 5, Route())
        escort.take(Message(4, frames.DETOUR, detours.Envelope(4, (node,), frames.CARGO).encode(5)))
        link, receiver = task_of(graph, node, Route())
        link.woken = link.now
        assert set(escort.outgoing[0].slots) & set(receiver.cells)


def test_a_receipt_also_tries_the_direct_link_once(graph):
    _, receiver = task_of(graph, 6, Route(detours=(Detour(4, (5, 4), (700,)),)))
    receiver.take(Message(5, frames.DETOUR, detours.Envelope(4, (), frames.CARGO, b"report").encode(6)))
    back, direct = receiver.outgoing
    assert (back.to, direct.to, len(direct.slots), direct.tries) == (5, 4, 1, 1)


def test_where_links_fade_values_take_fewer_hops_to_their_aggregators(graph):
    def mean_hops(fading):
        forest = Forest(graph, Estimates(graph).tries(), excess, heads)
        forest.fading = fading
        schedule.finish(forest.improve(np.random.default_rng(0)))
        return np.mean(depths(forest.parents()))

    heads = [node for node, route in drafted(graph, FADING).items() if route.role]
    excess = np.where(np.isin(graph.nodes, heads), 0.0, -6.0)  # The trunk's duty makes them dear.
    assert mean_hops(True) < 0.95 * mean_hops(False)
