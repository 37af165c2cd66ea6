"""What sensors and gateways make of dead relays."""

from unittest.mock import Mock, patch

import numpy as np

from harness.scenes import played
from harness.sites import write_site
from oddspan.mesh.collect.cargo import Cargo
from oddspan.mesh.collect.fallback import Sweeper
from oddspan.mesh.gateway.shifts import GatewayFlash, Schedule, Shifts
from oddspan.mesh.mac.beacons import Beacon
from oddspan.mesh.mac.link import Link, Message
from oddspan.mesh.planner.graph import Graph
from oddspan.mesh.planner.trunk import Traffic
from oddspan.mesh.routes import Neighbour
from oddspan.mesh.timetable import Timetable

GATEWAY, AHEAD, BEHIND = Neighbour(3, 0), Neighbour(0, 32), Neighbour(2, 96)


def chain(folder):
    site = write_site(folder, np.zeros((1, 3)), [(3, 0), (0, 1), (1, 2)])
    return Graph(site.survey(0), Timetable.of(3000, site.extent))


class Sender:
    """The middle of the chain, with a value to hand on in each round."""

    def __init__(self, folder, *ways):
        self.link, self.ways = Link(1, chain(folder).timetable), list(ways)
        self.sweeper = Sweeper(self.link)

    def first_try(self, dead=None, slot=0, report=False):
        link, cargo, tried = self.link, Cargo({1: 0}, {}, [("label", "question")] * report), []

        def hand_over(node, slot, tries):
            yield
            tried.append(next(way for way in self.ways if way.node == node))
            link.now = slot + tries
            if tried[-1] != dead:
                cargo.clear()
            return not cargo

        link.enter(link.base + link.timetable.round_slots + slot)
        list(self.sweeper.run(64, 0, self.ways, cargo, hand_over, Mock(), [BEHIND] * report))
        assert not cargo
        return tried[0]


def test_a_dead_way_is_seldom_tried_first_and_is_found_again_when_it_is_back(tmp_path):
    sender = Sender(tmp_path, AHEAD, BEHIND)
    assert [sender.first_try(dead=AHEAD) for _ in range(40)].count(AHEAD) < 8
    assert [sender.first_try() for _ in range(20)][16:] == [AHEAD] * 4


def test_a_way_that_has_been_heard_is_not_taken_for_dead(tmp_path):
    other = Neighbour(4, 32)
    sender = Sender(tmp_path, AHEAD, other)
    for _ in range(4):
        sender.first_try(dead=AHEAD)
    sender.sweeper.note([Message(way.node, 0, b"") for way in sender.ways], 64, sender.ways)
    assert sender.first_try() == AHEAD


def test_a_way_is_not_taken_for_dead_by_tries_after_its_last_sweep(tmp_path):
    sender = Sender(tmp_path, AHEAD, Neighbour(4, 32))
    for _ in range(4):
        sender.first_try(dead=AHEAD, slot=sender.link.timetable.fallback_cells(AHEAD.rank, 4)[-1])
    assert sender.first_try() == AHEAD


def test_a_load_that_returns_in_a_circle_of_three_takes_another_way(tmp_path):
    link, cargo, tried = Link(1, chain(tmp_path).timetable), Cargo({1: 0}, {}, []), []

    def hand_over(node, slot, tries):
        yield
        tried.append(node)
        link.now = slot + 1
        cargo.clear()
        return True

    def receive(link, slots):
        yield
        return [Message(9, 0, b"")] * (not cargo and tried[-1] == BEHIND.node)

    with patch.object(Link, "receive", receive):
        ways = [BEHIND, Neighbour(4, 96)]
        list(Sweeper(link).run(64, 8, ways, cargo, hand_over, lambda messages: cargo.values.update({1: 0})))
    assert tried == [BEHIND.node, 4]


def test_a_way_that_has_brought_a_call_back_is_tried_first_until_it_brings_none(tmp_path):
    sender = Sender(tmp_path, AHEAD, BEHIND)
    sender.first_try(dead=AHEAD, report=True)
    sender.sweeper.note_caller(BEHIND.node)
    assert sender.first_try(report=True) == BEHIND
    sender.sweeper.note_caller(None)
    assert sender.first_try(report=True) == AHEAD


def test_a_gateway_is_tried_first_however_long_it_has_been_silent(tmp_path):
    sender = Sender(tmp_path, GATEWAY, BEHIND)
    assert {sender.first_try(dead=GATEWAY) for _ in range(20)} == {GATEWAY}


def test_a_shift_ends_early_though_some_rounds_lose_all_the_strained_sensors(tmp_path):
    shifts = Shifts(graph := chain(tmp_path), GatewayFlash(Schedule.none(3), {}, measured=True))
    shifts.ledger.current.graph = graph.fingerprint()
    for number in range(40):
        missing = {} if number % 10 else {1: number, 2: number}
        shifts.work(number, missing, 2 - len(missing), Traffic(), Mock())
    assert shifts.ledger.coming


def test_a_shift_ends_early_though_some_rounds_lose_a_strained_minority(tmp_path):
    site = write_site(tmp_path, np.zeros((1, 20)), [(20, node) for node in range(20)])
    graph = Graph(site.survey(0), Timetable.of(site.round_slots, site.extent))
    shifts = Shifts(graph, GatewayFlash(Schedule.none(20), {}, measured=True))
    shifts.ledger.current.graph = graph.fingerprint()
    for number in range(40):
        missing = {} if number % 10 else {1: number, 2: number}
        shifts.work(number, missing, 2 - len(missing), Traffic(), Mock())
    assert shifts.ledger.coming


def test_an_invite_over_a_link_that_takes_no_cargo_does_not_replace_a_helper_that_does(tmp_path, firmware):
    played(write_site(tmp_path, np.zeros((1, 3)), [(3, 0), (0, 1), (1, 2)]))
    sensor = firmware[1]
    with patch.object(Sweeper, "has_failed", lambda _, way: way == BEHIND):
        for sender in BEHIND, AHEAD, BEHIND:
            list(sensor._wake(Beacon(sender, spread=False, invite=True, error=0)))
    assert sensor._helper == AHEAD
